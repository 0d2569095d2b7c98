# A query that was confirmed can be `loading`

**Found by** a model that compared the manual's pages with each other.

**A set with a damaged page.** The set and its derived queries have no rows until that page is downloaded again. This is open.

The device has one copy of each page, so offline it no longer has the confirmed membership. Any result with rows would
break P2: the other pages are no membership that a server has confirmed, a count over them is too low, and `get_row` would
deny a row that exists. So the choice is between no result and a wrong one. Only a redundant copy would avoid it, and none
helps against a lost file. `a_set_with_a_damaged_page_keeps_its_other_rows_offline` is expected to fail.

**A derived query that is still scanning.** This is no wrong answer. `loading` claims no rows, is never complete, and ends
without a network. A query that has rows keeps them while its parent changes, because the next scan precedes the change.

The first result could only be replaced by a wait in `subscribe`. A device answers its requests in order, so every write
would then wait for the scan of a set of up to 2 GB. That was rejected without being built.
