# An audit of the decisions by name, size and text

No decision about access, verdicts or restores should rest on a name, a size threshold or a regular expression over source text. This covers
every `regexp_`, `~`, `LIKE`, `starts_with`, `strpos` and `prosrc` in `crates/postgres/src/procedures`.

## Replaced

| Where | It decided | By | Now |
|---|---|---|---|
| `trigger_guards.sql` | Whether 40001 in a trial is a guard's or a conflict | The detail `Reason code: `. A guard with that detail blocked its queue, and a concurrent update, which has none, rejected a valid write | The trial is repeated with the write's own arguments. Only a conflict recurs (`guard_raises_serialization_failure.py`) |
| `bindings.sql` | Whether a statement is a `CALL` of only parameters, and which `*` reads no column | Three patterns over the statement, which also matched inside literals | The tokens of the SQL parser (`statement_text.rs`) |
| `read_tracing.sql` | Whether a view's trial reads the rejected rows | Replacements in `pg_get_viewdef`, checked by another pattern | The replacements remain, but their number must equal that of the rule's range table entries for that table. Otherwise the write is rejected |

## Patterns that remain

| Where | Its input | Why it is no guess about source text |
|---|---|---|
| `dependencies.sql`, `sharing.sql`, `bindings.sql`, `sequences.sql`, `unique_keys.sql`, `declarations.sql` | `pg_node_tree` columns | That is the catalogs' parsed form. PostgreSQL escapes the spaces and braces of identifiers and prints constants as bytes, so no application text can imitate a field. The format is undocumented, and the tests run on 15 and 18 |
| `declarations.sql` | `prosrc` | It is only hashed, so that a declaration lapses when the code changes |
| `sharing.sql` | `probin` and `prosrc` of a C function, and names of built-in functions | They identify a library's symbol or an object of `pg_catalog`. Any other function commits alone |
| `trigger_guards.sql`, `error_causes.sql` | The write's arguments | They choose the values of trials. PostgreSQL's outcome decides, and without one the write is in doubt or waits |
| `error_causes.sql` | The prefix `auth_` of a parameter | It is the syntax that declares a claim |
| `argument_types.sql` | A timestamp that the node has formatted | It appends the zone |
| `sessions.sql`, `schema_versions.sql` | The keys of claims, and Muster's own prepared statements | They test for a valid name of a setting, and for names that Muster has given |

## Thresholds that remain

Both can turn a valid write into a reported rejection. Neither can let a write be applied.

| Where | Limit |
|---|---|
| `find_changed_rows` | A row that a trigger wrote is searched in the last 16,384 pages of its table |
| `find_conflict` | A table that a write has read without a row's predicate lock is checked for 3 s |

PostgreSQL reports how many rows a transaction has written, but not where. Predicate locks name only rows that were read, and only under
`SERIALIZABLE`. `pg_walinspect` and `pg_visibility` are extensions that need a superuser. Without a bound the search would reach the push's time limit of 10 s,
which is a threshold too, and the write would wait for ever with its device's later writes behind it. An application avoids the first search by declaring
`auth.database_claims` or `-- after restore: apply`.

Outside the procedures, `shown_positions.rs` takes a write to be as old as an earlier epoch's list if an argument equals one of its values, and
remembers four closed lists. That is a guess too, and [a stated condition](../docs/restores.md#what-a-replay-does).
