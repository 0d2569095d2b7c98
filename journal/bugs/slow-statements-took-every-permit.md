# One user's slow or abandoned statements took every connection

Found by the independent test of overload, by a model.

**How it showed.** Two slow delegated expressions stopped every collated list. Three slow searches whose user had left
kept every query over 100 ms loading.

**Cause.** Evaluations had two connections and no time slice. One subject could hold all three slow permits for fetches,
and nothing ended a statement that no device waited for.

**Fix.** Evaluations use the fair pool, with three connections. Each statement has an owner, the subject of its view's
first subscriber, who gets at most all slow permits but one, in the pool and in each partition's slots. A slow
statement ends when its view is unsubscribed, or has had no subscriber for 15 s. The node closes its connection, and
`client_connection_check_interval` makes PostgreSQL notice.

**Rejected.** One permit per owner: a user's own long query would then block that user's short ones. Ending a statement
as soon as its device disconnects: on a bad link, a query of 20 s would never finish.

A limit per owner alone still let two users hold every permit, and a limit per query would have blocked other users of
that query. So all slow statements but one run to their end, and the last gives way after 5 s if another waits.

With a fixed turn, a statement that needed over 5 s waited until another permit's holder ended, after up to 300 s. Each turn is therefore twice as long as
the last, but no longer than that of a waiting owner. Beside three endless statements, one of 8 s ends after 28 s and one of 30 s after 140 s, and a shorter one still waits 5 s for
each slow session ahead of it (`long_statement_ends_while_endless_ones_hold_every_slow_connection`).

**Cost.** A statement that gives way starts again. Two more connections per node. A view that takes over 15 s to fetch is not prefetched.

**Tests.** `slow_evaluation_stalls_collated_lists.py`; `abandoned_fetches_block_other_queries.py`;
`slow_statements_of_one_user.py`; `slow_statements_of_several_users.py`.
