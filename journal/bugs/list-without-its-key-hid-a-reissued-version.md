# A list without its key hid a reissued version

Found by the independent test of the clients, by a model.

**How it showed.** An edit whose version came from a list from before a restore silently overwrote another writer.

**Cause.** [An earlier fix](cached-list-put-a-new-version-in-doubt.md) took any value of the key's type for the row's key.
The version itself is an integer.

**Fix.** The query's plan says whether it selects the key. A joined table, and a derived or composed query, count as
omitting it.

**Cost.** While such a list from before a restore is open, an edit of another row with an equal version is in doubt too.

**Test.** `cached_list_hides_reissued_version.py`.
