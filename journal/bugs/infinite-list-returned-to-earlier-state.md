# An infinite list returned to an earlier state

**Found by** an independent test, by a model.

**How it showed.** `loadMoreRows` offline brought back a row that the first page had shown as reassigned.

**Cause.** The parts of 25 and 100 rows had their own positions, and a page took the smallest.

**Fix.** A page takes the newest part with enough rows, and then the largest. So all pages stay on one part. An older store can still have a larger part that is behind, until a page has used it online.

**Cost.** A device that has once shown a long page keeps subscribing to that part.

**Test.** `infinite_list_returns_to_earlier_state.py`.
