# A cached list gave a write the wrong position

**Found by** the independent test of the fixes for reissued keys, by a model. An unrelated list from before a restore
made valid writes `superseded`, and a key from a list that had just closed escaped the check.

**Cause.** A write took the older epoch of any open query, and of no closed one.

**Fix.** It takes that of a result which has one of its arguments, among the open ones and the last four that closed.

**Cost.** A large set or a JSON value of an older epoch counts as having every argument. A key that the application
keeps for longer, as in a saved draft, counts as new.

**Test.** `failed_list_lets_write_use_reissued_key.py`,
`cached_list_rejects_write_made_after_restore.py` and `cached_list_lets_write_use_reissued_key.py`.
