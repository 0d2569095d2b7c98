# A following write released a trigger's advisory lock before the commit

- **Found by** an independent test, by a model. No release had it.
- **How it showed:** a trigger took `pg_advisory_lock` and numbered an invoice. While a later plain write of the backlog waited for a row, the office got the lock and the same number.
- **Cause:** the reset between a write that commits alone and [the writes that follow it](../transaction-costs.md) included `pg_advisory_unlock_all`. I had asked only what the later writes can
  observe, and not what the first write's commit still needs.
- **Fix:** the locks are released only after the call. The same mistake would have undone a trigger's `SET LOCAL synchronous_commit`, so no write follows one that has changed it.
- **Cost:** two more expressions per transaction, which were not timed.
- **Tests:** `following_write_releases_advisory_lock_early.py`, and `no_write_follows_one_that_has_chosen_the_mode_of_its_commit`.
