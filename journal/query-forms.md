# Aggregates, children, the time, and other functions

## Where a total is computed

| Option | Pending writes show | The device receives | Cost of building it |
|---|---|---|---|
| The node runs the whole query again after each change to its tables | No | Only the result | Small, and it would cover `UNION` and window functions |
| The node maintains each aggregate, and the device adds a delta | Only for `sum` and `count`, and only if the device has the written row's old values | The result | A second overlay with its own display rules |
| **The device computes the result from ordinary lists** | Yes | The inputs | No change to the node, the protocol or the store |

Only the third was built. The first would hide an offline edit for hours, which is the fault that the product exists to prevent. The third
reuses membership, rejections, retention and status unchanged, so the checks of lists cover its inputs.

Its price is that a device gets the single values of a sum. That is a leak if only the total may be known, so the check refuses such a query until
it has `-- inputs:`. The first option is still the right one for those queries and for the refused forms, and is not built.

## Maintaining the result

The first version computed the result whole after each change: 40 to 85 ms per write at 50,000 rows. Now each clause takes removed and added tuples, and keeps its input in one ordered map.
The changes of a part are the differences between two of its results, which share their unchanged chunks.

| Option for a sum | Outcome |
|---|---|
| Compute the changed group again | Not built. A dashboard's total is one group, so it would gain nothing there. |
| Subtract the removed value | Not built. It cannot undo a NaN or a float's rounding, and a `numeric` keeps the scale of a rejected write. |
| Cached sums in a trie over the hashes of the keys | Chosen. The result does not depend on the history, so a restart changes no digit. |

33caec6 and b402362 ran `measure_query_forms` alternately, three times each, on an idle 32-core AMD EPYC. These are the ranges in ms at 50,000 rows:

| Form | Median write, before | After | First result, before | After |
|---|---|---|---|---|
| Four aggregates | 60-70 | 0.8-0.9 | 234-240 | 304-335 |
| `DISTINCT ON` | 45-55 | 0.7-0.9 | 214-254 | 253-264 |
| A count of children | 22-26 | 1.0-1.2 | 218-311 | 290-482 |
| The latest child | 39-60 | 0.7-0.9 | 257-333 | 279-371 |
| `json_agg` of children | 39-54 | 13-16 | 362-399 | 405-546 |

The first result pays for the maps, whose memory was not measured. The slowest of 21 writes took 8 to 39 ms, which misses T7's 16 ms. It was not profiled; a call, which searches no row, has no such outlier,
so the overlay's first search of a part is the likely cause. `muster device` prints the whole `json_agg` result after each write, and that share was not separated.

A checkpoint that named only some parts used to advance those. With a lock on the children's table, a new parent would then show a total of nothing, and an offline restart no rows.
The device now keeps their changes staged until a checkpoint names all parts.

## WITH, UNION and window functions

A subquery that only filters and joins is merged into its query, which often stays an ordinary one. A joined subquery with one row per outer row becomes scalar subqueries, as `LATERAL` did.
Any other is a block whose input is another block, and a `UNION ALL` is the same with several. An unread column is never bound, so a set-returning function or an unknown aggregate in it would have
changed the row count silently; the compiler asks `pg_proc` about each name.

Views are still refused. Inlining one is easy now, but a replaced view must fail its queries, and nothing tracks that.

## Functions

A list of functions written in Rust would never be complete, and would differ from PostgreSQL in corners. Calls are therefore delegated through the mechanism of
`collations.md`. A prepared statement does not tell which functions it calls, so the compiler creates a temporary SQL function in a transaction that it
rolls back, and reads the volatility of every function in the stored tree.

`date_trunc`, `to_char` and casts of `timestamptz` are only stable, and ordinary screens need them. The plan pins the four settings that they read.

## The time

The time is a row of `muster.clock`, and a condition on it becomes `EXISTS` on that row. A clock inside the view engine would have needed its own
rules for checkpoints, digests and resumption; a row has them already. The cost is that the node holds the rows that match the other conditions.

## How much compiles

A model wrote 100 definitions for three schemas (`crates/cli/tests/applications`) before compiling any. It knew the manual and the forms that it meant to add, so
the share overstates what another team would get.

95 compiled then, and 98 do now. A second model wrote 60 more (`django`, `helpdesk`), many of them as Django and Prisma emit SQL, before it had read the compiler or the manual.
It had been told that `WITH`, `UNION` and window functions were refused.

| Of the 60 | Queries, of 40 | Mutations, of 20 |
|---|---|---|
| First attempt | 25 | 10 |
| After the forms that they prompted | 37 | 12 |
| With the `-- unrestricted:` line that five refusals of a foreign key suggest | 37 | 17 |

The last two rows are no longer an independent sample. Still refused: a view, two restrictions that the access check does not follow (an `OR` across a `LEFT JOIN`, and `id = (SELECT ... LIMIT 1)`), Prisma's
cursor subquery, which does read any tenant's row, a data-modifying `WITH`, and `VALUES` with two rows. All counts need `-- default inputs: all`.

## Checking them over time

The checker identifies a row by the primary key of a root table, which a composed result lacks. `ResultStep` judges such a result from PostgreSQL's rows with and without the pending writes.
The fleet's checker uses it for `examples/deliveries`, and the application tests for every definition. Those tests put a write that waits before each real one, so that checkpoints arrive between verdicts.

| Finding | Fix |
|---|---|
| `string_agg(name ORDER BY name)` had a pending row in an estimated position, unmarked | Such a value is predicted |
| A row with an unknown total pushed a shown row out of a top 10 | It does not count towards the limit, and the rows that it may displace are marked |
| A `DELETE` or an upsert by a unique key missed a pending row with a serial key, so "like, unlike" stayed liked offline | Such rows are found |
| `ON CONFLICT DO NOTHING` expected a conflict on the serial key, so every value was a guess and the row joined nothing (seeds 11 and 17 of `django`, the only failures in 52 histories of 80 steps) | A generated key is no conflict target. Seed 17 still failed. |

At 2d59ce6, seeds 101 to 112 ran on all eight tests with 80 steps. 80 histories passed and one failed; the other 15 gave no verdict within the sweep's time limit. `workloads/deliveries.toml` passed 36 of 36 runs.

It accepts these, which the checker of lists does not:

- A pending upsert, call or statement on many rows is not applied to a row that arrives later, or whose condition the device cannot test. Such a row can leave and return while the result awaits confirmation.
- After another writer's commit, a marked total may have any value, because it can include a row that a write keeps.
- A marked row that was shown may stay while any write is pending, also one that does not concern it.
- Rows without an `id` column have no identity, so any marked row excuses a missing one unless the result must be exact.

## The storm on a second application

`workloads/storm_deliveries.toml` at b402362, with 400,000 rows and 400 devices, of which 200 reconnected within 1 s. One idle 32-core AMD EPYC ran it: three nodes on 6 cores, and PostgreSQL on 8.

| Seed | Lists p50 | p99 | Node CPU in 4 s | Database CPU | Results checked | Violations |
|---|---|---|---|---|---|---|
| 21 | 226 ms | 573 ms | 3.8 s | 7.5 s | 9,586 | 0 |
| 22 | 209 ms | 306 ms | 3.6 s | 5.9 s | 9,574 | 0 |
| 23 | 217 ms | 325 ms | 3.8 s | 6.5 s | 9,504 | 0 |

It was not run at its full size, and not profiled.
