# The code against the documentation of PostgreSQL, SQLite and JWT

A reader who wrote none of the code listed what `postgres`, `plan`, `catalog`, the device store and the token checks assume.
The reader was a model. It used the manuals of PostgreSQL 15 and SQLite 3.40, experiments on PostgreSQL 15 to 18, and the source
of `jsonwebtoken`, `sqlparser`, `pgwire-replication` and `libsqlite3-sys`. It did not open the RFCs or the manuals of PostgreSQL 16
to 18, so what rests on those alone rests on its knowledge of them.

## Mismatches, all fixed with a test

| Assumption | What really happens | Effect | Fix |
|---|---|---|---|
| A change to `muster.tables` reaches the node | Only while that table is published | After `ALTER PUBLICATION ... SET TABLE` or `SET (publish = 'insert')`, heartbeats continued and lists stayed `current` without changes | A logical message, which needs no publication |
| `REPLICA IDENTITY FULL` only costs WAL | If another publication has a column list, PostgreSQL accepts it and then refuses every UPDATE and DELETE | A deployment stopped the application's writes | `EXPLAIN UPDATE` and `EXPLAIN DELETE` in the deployment |
| Keys, NOT NULL and collations stay as compiled | They can be dropped without a change of type | Merged rows, a wrong `count(column)`, a wrong `NOT IN` | A fetch checks what its plan relies on |
| A restore begins an epoch | `pg_dump` copies unlogged tables, and a restore into the running server keeps its start time | The epoch check of pushes passed | The epoch's key includes OIDs |
| `textsend` gives a name's bytes | It converts to the client's encoding | DDL from a LATIN1 session could fail in the event trigger | `convert_to` |
| An enum is at most one level inside a column's type | Domains and arrays nest | A renamed label was not noticed | A recursive lookup |
| The session settings cover the database's defaults | `search_path` and `transaction_timeout` were missing | A function in `public` could replace a built-in one in a fetch; the timeout ended slot creation | Both are set |
| A constraint's name is unique in its schema | Only in its table, and `SET CONSTRAINTS` acts on every match | A deferred constraint became immediate, and a valid write was rejected | Such a name stays deferred until the mutation's end |
| `sslrootcert=system` only selects roots | In libpq it also implies `verify-full` | No verification | libpq's rule |
| `sqlparser` and PostgreSQL agree on what both accept | Six forms differ (`catalog.md`) | Wrong values, and one hole in the access check | Refused |
| A cast to a domain takes the domain's collation | An operand's own `COLLATE` stays on top | Wrong comparison | PostgreSQL's rule |
| `max_page_count` limits new writes | It limits every statement | A full queue could not store verdicts, so it never shrank | The size is checked in `mutate` |
| Damage gives `SQLITE_CORRUPT` or `SQLITE_NOTADB` | A header byte gives `SQLITE_READONLY` or a generic error | One bad byte in the confirmed file kept the whole store from opening | Those reset the file too |
| `jsonwebtoken` validates keys | It checks neither size nor curve, and slices an Ed25519 key unchecked | RSA below 2,048 bits was accepted; a short key panicked; a key of another curve ended the search | Checked when a key is loaded |
| `iss` is a string | The library also accepts an array | | Refused |
| A key set without usable keys is an outage | The issuer has withdrawn them | A withdrawn key stayed valid | It withdraws all keys |

The eight new tests of the stream, the schema and the store were run on the code before the fixes, and each failed there.

Failing every query on a column that became nullable would be simpler. It would break old applications for weeks after a
harmless migration, so a plan lists the columns that its meaning depends on.

## Differences that remain, and are documented

| Difference | Why it stays |
|---|---|
| ICU4X always normalizes, and PostgreSQL only under `kk-true`. Combining marks out of canonical order can sort differently | ICU4X has no switch. Locales with `kk-true` are now accepted and are exact |
| Muster's Unicode data can be newer or older than the server's ICU | Inherent in sorting on a device |
| After an upgrade to PostgreSQL 18, a published table with a stored generated column refuses updates until `muster deploy` | The option that it needs does not exist before 18 |
| A `mutate` that fails at the sync may be recovered after a crash | SQLite cannot tell what a failed sync wrote |
| PostgreSQL on Windows refuses `client_connection_check_interval` | Not supported |

## Agrees

| Area | Checked |
|---|---|
| pgoutput | Tuple kinds, `K` and `O`, unchanged TOAST values, TRUNCATE, the partition's root, a start at a commit's own LSN. `pgwire-replication` never acknowledges by itself and asks for UTF8 (source) |
| Snapshots | Top-level xids only, the statement's own snapshot, 32-bit comparison across wraparound (`stream.rs` tests) |
| Standbys | The grammar of `synchronous_standby_names`, `sync_state`, the privilege for flush positions |
| Slots | Copying, invalidation, `FAILOVER`, synchronized slots; a fast shutdown does not wait for a node |
| Errors | The classes in `errcodes.txt` of 15, 16, 17 and 18 are all classified. `WHEN OTHERS` does not catch a cancellation |
| Values | Binary formats, type modifiers, interval text under every `IntervalStyle`, operators and casts (differential tests) |
| Catalogs | The locale columns of each version, deferrable and `WITHOUT OVERLAPS` keys, unvalidated constraints |
| SQLite | WAL with an exclusive lock, `synchronous` outside transactions, `fullfsync`, `auto_vacuum` before the first table, the reset of a damaged file, temporary files on Android (source) |
| JWT | The algorithm list, `none` and HMAC, `crit`, unknown header parameters, keys in the header, `aud`, `exp` and `nbf` with fractions, `use`, `key_ops`, duplicate claims (source) |

## PostgreSQL 16 and 17

| Version | Run | Result |
|---|---|---|
| 17.10 | The tests of `postgres`, `plan`, `catalog`, `cluster` and `cli` | Pass, after the fix below |
| 16.14, a build without ICU | The tests of `postgres` and `cluster`, and the failover of `muster dev` | Pass, except three that create an ICU collation |
| | Those of `plan`, with `"C"` in place of each ICU collation | Pass, except one about a Turkish locale |

No build of 16 with ICU was available, so ICU on 16 is untested.

`nodes_follow_an_automatic_failover_without_a_restart` failed on 17 in 10 of 10 runs. It killed the postmaster, wrote, and
expected a new primary. The write was confirmed within 7 ms by the processes that outlive a postmaster, before any failover, and
it survived. The same happens on 16 and 18. The test now also waits for the promotion and writes again.

## Second reading

Another reader, also a model that wrote none of the code, read the fixes above and what was added after them: set-based statements, push
groups, the relay, view hints, the epoch of a push, the Bloom indexes and the web store's file system. It used the manuals of PostgreSQL 15 and
SQLite 3.40, experiments on PostgreSQL 15, the tests of sets and the relay on 18, and the source of `pgwire-replication`, `sqlite-wasm-rs` and
`rsqlite-vfs`. Of the later manuals it read only the entry on copying a slot, and of the RFCs only quotations of the RSA key size.

| Assumption | What really happens | Effect | Fix |
|---|---|---|---|
| DDL discards the cached independence check | Only DDL on what that one expression names, which is the targets | After a guard's function was replaced, or its table became a view of the target, a set passed a guard that single calls fail | The check is also a constant in each statement, whose plan depends on all that it reads |
| `muster_2` is the parameter | Under `#variable_conflict use_column`, and in a subquery, a column of that name wins | A claim in a guard was replaced by the column: a device deleted another's rows | Such a table's calls run singly |
| An IMMUTABLE function reads no table | `CREATE AGGREGATE` marks every aggregate IMMUTABLE | A wrong value | A user's aggregate runs singly |
| Only `nextval` in a column's default shows the order of rows | So do a domain's default and `clock_timestamp()` | Rows could be numbered out of device order under a join | Any volatile default but a random one runs singly |
| `UPDATE ... WHERE key IN (SELECT ... LIMIT 16 FOR UPDATE)` updates 16 rows | With statistics of one row, the subquery is the inner side of a nested loop, and each scan skips the rows just updated | 59 and 99 hints at once in two experiments, so no bound on prefetching | A materialized CTE |
| A bind parameter is private | `log_statement` and `log_min_duration_statement` log it | A relay's token, which opens the change stream, was in the server's log | The node sends only the hash |
| `pg_replication_slots` is this database's | It is the server's | A copy of a database on the same server took the original's offers for live, and could not relay. It could not read them | A condition on the database |
| `verify-ca` authenticates the server | Without `sslrootcert` it trusted every public authority, and checks no name. libpq has no such default | Anyone with a public certificate could pose as the server | Refused |
| Names are compared whole | PostgreSQL keeps 63 bytes | Two aliases were one for the server | Refused |
| 256 bytes are 2,048 bits | They can be 2,041 | A slightly short RSA key was loaded | Bits are counted |
| A request to loopback stays there | `reqwest` follows `HTTP_PROXY` | The issuer's keys came in plaintext from a proxy | No proxy for `http://` |

Each has a test. Those of the first seven were run before their fixes and failed; the other four were found by reading.

Checking independence at every call would also have fixed the first, at the price of catalog scans per set. An event trigger would
not, since it needs a superuser. The first test of the hints passed on the old statement: the node's own start had rewritten the
rows onto a second page, which doubled the estimate and changed the plan.

One difference remains: a function in a CHECK constraint that is redefined to read the target is noticed only at the next DDL or
ANALYZE of that table. PostgreSQL does not support constraints that read other rows.

| Area | Agrees |
|---|---|
| Sets | Row counts, `ON CONFLICT DO NOTHING`, aggregates of parameters, foreign keys between targets, deferred constraints, the privilege for `LOCK`. The compiler refuses `OFFSET`, `HAVING`, right joins and locking clauses, which the rewrite would get wrong |
| Push groups | One order of advisory locks, their number against the lock table, one epoch per group |
| Relay | TLS 1.3 on every address, a pinned certificate per offer, a token before any data, bounded connections and backlog. A copied slot that starts too late fails the comparison of its first commit |
| Hints | They never select what a device gets. 32 kB per subject, a day's retention, within `view_memory_mb`, the printed privileges, removal with the schema |
| Epochs | A push is compared with the epoch of its connection. Only a dump restored under running nodes outlasts a connection, for up to a second, and the manual says to stop them |
| Bloom indexes | Folding keeps substrings, so a lookup is a superset. A damaged block excludes nothing, and a rollback drops the segment in progress |
| Web store | Writes are reordered only between two syncs of one file, which SQLite allows of a VFS that declares no characteristics. The queue is not buffered. Temporary files are in memory |

The reading also found that `mutate` lacked the node's limit on decoded arguments, so such a write was queued and then rejected.
