# One damaged page emptied a large set

**Found by** a model that compared the manual's pages with each other.

**Symptom.** After one flipped bit or one zeroed sector in a stored page, the set and its derived queries had no rows until
the device was online. A zeroed sector also reset every other stored query.

**Cause.** The device had one copy of each page.

**Fix.** A page's compressed rows, edits and description are members of XOR parity groups (`store/parity.rs`). A read
that fails restores the member from the others. It does not depend on writing the repair back, because SQLite cannot update
a row whose overflow chain is broken. Stores of earlier releases get their parity in the background.

**Rejected.** Showing the other pages. They are no membership that a server has confirmed, a count over them is too low, and
`get_row` would deny a row that exists.

**Cost.** The parity of 600,000 rows in 469 pages took 1.08 MB beside 13.47 MB, or 8%. It is the first data that a full
disk evicts. Each changed page rewrites two or three groups in the background. No time was measured.

**Limit.** No redundancy survives every loss. With two damaged members of one group, or damage to SQLite's own structures,
the device no longer has the confirmed membership, and P2 allows only `loading`.

**Tests.** `damaged_sector_empties_set.py`; `a_set_with_a_damaged_page_keeps_its_rows_offline` and the two tests after it.
