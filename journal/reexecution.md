# Re-executed queries

## The sample

`testing/reproducers/applications` has 100 definitions over four schemas, written by a model before any of this work, in the styles of ActiveRecord,
Prisma and Drizzle, Django, and PostgREST with row-level security. Each application has one `access.conf`, and no definition has an
annotation. `muster check` accepted **39**: 27 of 84 queries and 12 of 16 mutations.

It now accepts **91**, all with unchanged SQL. One of them needs a new line in `access.conf`, for a function in PL/pgSQL, so 90 compile with no change at all.
The same model wrote the sample and then the code, so another application will do worse. `sample_application_cases.py` compares every accepted query with PostgreSQL under random changes.

| Refused | Why |
|---|---|
| `show_ticket`, `add_comment`, `tasks_of_projects`, `market_prices`, `all_clinics` | No claim restricts them, as intended |
| `patient_visit_counts` | A mistake in the sample: PostgreSQL refuses it too |
| `orders_with_customer` | Two result columns have one name, and a row is an object. Django's `select_related` always does that. |
| `archive_project`, `create_customers` | Mutations with `WITH` and with `unnest` |

## Design

- **No second parser.** The compiler has PostgreSQL analyze the statement as the body of a temporary function, and translates the stored `pg_node_tree` to the
  relations and conditions of the existing access check. An unknown expression node is an unknown value whose subqueries are still checked. An unknown kind of `FROM` item is refused.
- **A fallback, and no annotation.** Any query that the first compiler refuses is tried this way, and must pass the access check by itself. A query that only lacked
  `-- inputs:` or `-- keys:` is therefore now accepted, and sends neither.
- **A plan with a virtual table.** Its result travels, and is stored, like any list. The table's schema is a sentence, which a node of 0.3.0 quotes in its error.
- **A checkpoint never waits for a run.** Waiting would let one slow query delay all lists of a device, and on a busy table no run is ever the latest. A result has
  its own time (`ResultTimes`), and a checkpoint names it only if it has every write that is decided for that device. Until then the device keeps applying those writes to it.
- **Definitions can change after the check.** Each run compares a fingerprint of its views, functions and policies while it holds their locks, and for a function
  without a tree it reads the tables from `pg_locks`.
- **The tree does not name every call.** A second model found that an application's aggregate is always marked immutable, and that `to_json` calls a cast
  without a node for it (`aggregate_reads_table.py`). Both now count by the volatility of the hidden function.

## Next

- Send each result's own position. A write's basis is now 0 once the device has shown a re-executed result, because the checkpoint's position
  let an edit overwrite a version that a lagging result had not shown (`lagging_reexecuted_result_hides_newer_version.py`). That rejects more than it must.
- A table that is reached only through a join wakes every view of the query. Recording the join keys that a run has read would narrow that.
- Teach the checker and the deterministic simulation such a query. Only the reproducers cover it. In a small storm with one, every result equalled
  PostgreSQL's at the end, but the checker applied the rules of a maintained list to it: it expects the rows at each checkpoint's position, and every
  effect of a pending write. The fleet also counts it among the lists that must settle.
- `muster grants` does not print `EXECUTE`, and there is no metric for the budget.

## A statement runs only as it was checked

Four bugs had one cause: the check compared printed texts, in the run's snapshot.

| Problem | Rejected | Chosen |
|---|---|---|
| A definition changes during a run | `LOCK TABLE` before the snapshot needs a privilege on the whole table, and no lock covers a function | The `xmin` of the catalog rows, in the snapshot and after the transaction |
| A text body resolves its names at each call | Analyzing it again on the node needs `TEMPORARY` and a writing transaction, and a new column would fail each `SELECT *` | The objects whose names occur in the body |
| A dump prints a view differently | Comparing trees does not help, since the tree differs too | The deployment reloads each text into a temporary copy, and records what results |
| A deployment changes a setting | Settings in the plan's id would give development and production different catalogs | It invalidates the query's virtual table |
| A kept version's view changes | Compiling on the node would accept a change that nobody has deployed | The deployment compiles it, and nodes serve it as an adapted plan |

These options were compared by reading, not built. A statement keeps the fingerprint of release 0.4.0 beside the facts, for that release's nodes during an upgrade.
