# A flipped bit beside a page hid rows

**Found by** the independent tests of damaged stores.

**Symptom.** Damage to a page's key range or index entry, or to a segment's size, gave a `current` and complete result
without some rows. Damage to the second half of its digest left the set in `error`. A damaged watermark applied a
confirmed increment twice.

**Cause.** The digests cover only the entries.

**Fix.** These rows have checksums. A damaged page is downloaded again, a damaged index entry is built again, and a
damaged checkpoint resets the confirmed data. Rows that 5416902 wrote are unverified until they are replaced.

**Cost.** One checksum of 8 bytes per page, segment and checkpoint. No time was measured.

**Tests.** `a_damaged_description_of_a_page_or_an_index_hides_no_row`, `a_damaged_watermark_applies_no_write_twice`.
