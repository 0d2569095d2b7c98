# An insert with an unknown key made a list exceed its limit

**Found by** the independent test of clients, by a model.

**Cause.** The key is the last sort value, and a row with any unknown sort value pushed no other row out.

**Fix.** An unknown value sorts last, so the row precedes every row after it, whatever that value is. If its first sort value is known, it now pushes those out.

**Cost.** None was measured. **Test.** `list_without_its_key_keeps_its_limit_after_an_insertion`.
