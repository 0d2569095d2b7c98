# One user could hold the only slow permit of a small pool

**Found by** the independent test of the server's fixes, by a model. 5416902 has it too.

**How it showed.** With `fetch_connection_count` at 5 or less, one user's slow search kept another's search of 0.4 s `loading` for over 30 s.

**Cause.** Such a pool had one slow permit, and one slow statement always runs to its end.

**Fix.** A pool of three to five connections for fetches has two slow permits, and a user gets one of them.

**With one or two connections,** a second permit would leave no connection to quick fetches, and with a fixed turn two slow fetches would
cancel each other for ever. So the only slow fetch gives way after 1 s, and each of its owner's further turns is twice as long.

**Cost.** While two users have slow fetches, such a pool has one connection less for quick ones.

**Tests.** `small_fetch_pool_starves_other_user.py` and `two_fetch_connections_starve_other_user.py`.
