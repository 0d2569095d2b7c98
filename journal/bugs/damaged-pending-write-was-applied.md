# A pending write with a flipped bit was applied with other arguments

**Found by** the independent test of damaged stores, by a model.

**Symptom.** `pay 1000` was shown, pushed and stored as `pay 9000`. A flipped bit in a stream's id or in a page's cell
count could also give a write another identity, or drop it.

**Cause.** SQLite has no checksums in a database file, and the queue had none of its own.

**Fix.** A write's parameters, its images, its plan and the catalog have checksums (`store/damage.rs`).

| Damage to | Outcome |
|---|---|
| Parameters | They are unknown. The write is pushed as a discard, and reported as `damaged`. |
| Images | The write continues without them, as after signing out. |
| A plan | The catalog replaces it. If the catalog lacks it, `StoreCorrupt`. |
| The catalog | It is downloaded again. |
| Ids, streams, verdicts, discards, or the structure of their tables | An index has a second copy, which `integrity_check` compares. That gave `StoreCorrupt` until [a third](flipped-bit-kept-the-store-closed.md) was added. |

The node decides the discard, because an earlier push may have applied the intact write.

**Failed attempt.** An unknown key was encoded like any other, so the edit that followed a damaged one did not depend on
it, and overwrote another writer. Such a write now counts as one without a key.

**Rejected.** Reporting the damaged arguments: an application that retries a rejection would apply them. A checksum per
page: one bit would then cost the whole queue.

**Cost.** 28 kB per store, one more page per write, and each opening reads the pages of the retained writes once. The
pending writes of 5416902 get their checksums at the upgrade, so earlier damage to them stays unnoticed.

**Tests.** `damaged_pending_write_is_applied.py`, and `damaged_queues.rs`, which flips a bit in every used byte of three
tables.
