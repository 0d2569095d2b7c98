# WITH in a mutation

## Problem

A statement with WITH is lowered to several, so that the access check, the prediction and the row counts read only forms that they know. Independent tests
found three confirmed writes that differed from psql. A generator then found a fourth within its first ten statements: a value that an AFTER trigger had changed.

## Options

| Option | Outcome |
|---|---|
| Run the statement as written, and lower it only for the analyses | Not built. It is the only one that also gives PostgreSQL's order of triggers. But each way to run a statement (its function, the dynamic form, the counted source, the hash of keys) would need a form for a group, and a failed guard must end the statement before the rest can raise an error that reveals a row. |
| Refuse to read RETURNING from a table with a trigger | Not built. It refuses every table with `updated_at`, and misses a trigger that is created after the deployment. |
| Test at run time that the row by its key is the returned one | Not built. It rejects a write that succeeds in psql. |
| Pass the returned row in a transaction's setting | Chosen. It changes one clause of each statement that runs, and no analysis. |

The text form of the row is read back as the table's row type. The consumer names the table as a `regclass`, so that a cached plan does not outlive a change of
the columns. That is by reading PostgreSQL's plan cache: the test changes the columns between its two rounds, but was not run without that term.

## What remains

The constraints of a WITH query are checked before the rest of the statement, and in PostgreSQL after it. The same would hold for its AFTER triggers, so such a statement is [refused](bugs/with-query-fires-trigger-early.md).
