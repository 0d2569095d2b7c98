# Claims and errors without source text

## Problem

Muster searched the bodies of functions for the claims that they read, and for the cause of an error. Each search had a
counterexample: a claim's name from a table stored the wrong depot, and `nextval('num' || 'bers')` hid a sequence. Fixed lists of
codes rejected a write for a missing role, and blocked a device for deeply nested JSON.

## Claims

| Option | Outcome, by reading unless it was chosen |
|---|---|
| Reject each call and each write with other rows if any claim has changed | A new session id rejects every audited write, unless the application lists its claims. |
| Make the setting unparsable, and see whether the write fails | `EXCEPTION WHEN OTHERS` hides it, and `request.jwt.claim.NAME` is never parsed. |
| Temporary triggers that capture the written rows | They lock the tables. |
| Compare all written rows, found by the session's counters and their `xmin` | Chosen. Every existing script passes without a list. |

No index finds a row by its `xmin`, so the search starts at the table's end, and rejects after 0.5 s. A `STABLE` function finds the
deleted rows in the snapshot from before the trial. `auth.database_claims` avoids both searches.

The first version skipped the trials, and ran the write without claims, if no function's source had `current_setting` or `request.jwt`.
`EXECUTE 'SHOW request' || ...` then got an empty setting. PostgreSQL reports no read of a setting, so the trials now always run. The
price: without `database_claims`, a new session id rejects a write whose trigger updates a row of a very large table. Predicate
locks would name that row's page, but need a `SERIALIZABLE` transaction. That was not built.

A value from a sequence differs in every trial, and could hide a claim, as in `depot || '-' || nextval(...)`. The trials therefore
run under the old, the new and the old claims. A number or a time must lie between its neighbours. Comparing whole texts fails, since
`2-4` lies between `1-3` and `3-3`, and patterns for the parts of a text were a guess. A text must now be the same once each trial's
`currval` is put in.

The 30 days in which unrecorded claims counted as proven are gone. So is the inference of claims for the SDK of 0.2.0, which nodes no
longer serve. A migrated store does not need it: it records each later change of its claims itself.

## Errors

| Question | Was | Is |
|---|---|---|
| Does an argument cause 54000, 54001 or XX000? | English messages and a size | The error recurs, and the write succeeds with a trivial argument. |
| Is a sequence behind its table? | `nextval` in the source | The catalogs, or a further attempt has another key. |
| Did a function omit a NOT NULL column? | Its `INSERT` | The column was needed at the deployment, or replacing a NULL argument helps. |
| Is it the function's own `RAISE`? | The code in the source | The error's routine, which only the node sees. |
| Can a handler catch the lock timeout? | `OTHERS` in the source | Every exclusive write counts. |
| Can a function keep an old type? | `%TYPE` in the source | Every exclusive write counts. A prepared statement caches the check until DDL discards its plan. |

Success with other arguments is no proof by itself: a branch can skip a missing table, and a call with the id 0 can do nothing.
So it decides only those codes, and the write must change as many rows.

Two mistakes showed only in upgrade tests. Replaced functions stayed in an upgraded schema, and a parameter of type
`muster.mutations` kept `pg_restore --clean` from dropping that table.

## Lists of keys

`id = ANY (:ids)` changed the rows that still matched, and reported nothing. `-- rows: all` compares the row count with the number of
distinct keys, so it needs a unique key. Checking each key through `RETURNING` would allow any column, but fails on tables with
rules. A NULL rejects the write, because it is most likely a key that the server has yet to generate. The plan keeps the count
`Any` and adds a field, so devices of 0.3.0 can read it.
