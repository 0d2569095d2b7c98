# A page returned to an earlier state

**Found by** an independent test, by a model.

**How it showed.** A page of 20 had followed a part of 100 rows. After a restart it showed an older part of 25, with a reassigned row.

**Cause.** Another page had created the smaller part meanwhile, and a page takes the smallest.

**Fix.** [A page takes the newest part](infinite-list-returned-to-earlier-state.md). The first fix only kept a smaller part from arising, which missed one that was already stored.

**Test.** `page_returns_to_earlier_state.py`.
