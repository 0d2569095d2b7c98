# A function of a write runs twice

**Found by** the independent tests of SQL and of pushes, each by a model.

**How it showed.** A withdrawal in the source of `INSERT ... SELECT ... ON CONFLICT DO NOTHING` happened twice. So did a
function of a claim in a guard.

**Cause.** The source ran a second time to count its rows. `order_guards` copied each condition with a claim into the
`CASE` that protects a condition that can fail.

**Fix.** The source is a materialized common table expression that feeds the insert and the count. A plain `SELECT *` from it
would turn untyped literals into text, so the insert repeats those. If a statement calls a volatile function, it runs
dynamically, with such conditions moved into the `CASE` and not copied.

**Cost.** No index serves a moved condition. That also holds for stable functions whenever a mutation runs dynamically.

**Tests.** `push_differential.rs`, and the scripts `do_nothing_runs_source_twice` and `guard_function_runs_twice`.
