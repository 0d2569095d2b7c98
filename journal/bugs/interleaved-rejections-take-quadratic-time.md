# Interleaved rejections took quadratic time

An independent test of 0.4.0, by a model, found it.

**How it showed.** a long backlog of plain inserts, of which every second is rejected, settles within 30 s on an idle server. Offline, a
device adds 7,000 tasks to two jobs in turn, and one of the jobs is reassigned. There is no trigger, function or view. The first push of 500
writes takes 1 s, and the twelfth 6 s.

**Cause.** `muster.apply_push` (postgres/src/procedures/apply_push.sql) forgets `doubts` at each rejection, and
`muster.list_unknown_rejections` (hidden_dependencies.sql) then aggregates every earlier rejection of the backlog again.

**Fix.** A mutation without a guard reads no rejection. The others read the distinct names and codes once per transaction.

**Cost.** None.

**Test.** `interleaved_rejections_take_quadratic_time.py`
