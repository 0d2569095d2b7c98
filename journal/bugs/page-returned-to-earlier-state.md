# A page returned to an earlier state

**Found by** an independent test, by a model.

**How it showed.** A page of 20 had followed a part of 100 rows. After a restart it showed an older part of 25, with a reassigned row.

**Cause.** Another page had created the smaller part meanwhile, and a page takes the smallest.

**Fix.** [The same](page-was-emptied-at-reconnect.md): no smaller part arises beside a larger one. Choosing the newest part was not built, because a device would then keep its largest part for good.

**Test.** `page_returns_to_earlier_state.py`.
