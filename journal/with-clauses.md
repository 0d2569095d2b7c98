# WITH in a mutation

## Problem

A statement with WITH is lowered to several, so that the access check, the prediction and the row counts read only forms that they know. Independent tests
found three confirmed writes that differed from psql. A generator then found a fourth within its first ten statements: a value that an AFTER trigger had changed.

## Options

| Option | Outcome |
|---|---|
| Run the statement as written, and lower it only for the analyses | Not built at first. It is the only one that also gives PostgreSQL's order of triggers. But each way to run a statement (its function, the dynamic form, the counted source, the hash of keys) would need a form for a group, and a failed guard must end the statement before the rest can raise an error that reveals a row. |
| Refuse to read RETURNING from a table with a trigger | Not built. It refuses every table with `updated_at`, and misses a trigger that is created after the deployment. |
| Test at run time that the row by its key is the returned one | Not built. It rejects a write that succeeds in psql. |
| Pass the returned row in a transaction's setting | Chosen. It changes one clause of each statement that runs, and no analysis. |

The text form of the row is read back as the table's row type. The consumer names the table as a `regclass`, so that a cached plan does not outlive a change of
the columns. That is by reading PostgreSQL's plan cache: the test changes the columns between its two rounds, but was not run without that term.

## Combined parts

Separate parts run a WITH query's AFTER triggers too early, and a row's text meets its domains' constraints again. A refusal of the triggers hit audit logs, and missed later ones.

| Option | Outcome |
|---|---|
| Let the write wait if such a trigger appears | Not built. A new audit trigger would block every installed application. |
| Run the rest in a function inside the WITH query's statement | Not built. The rest's triggers would run first, and a role may not call that function. |
| Always run one statement | Not built. Release 0.4.0 documents that the rest's policies see the change, and applications with policies on a child table rely on that. |
| Run one statement where the catalogs show that it can differ | Chosen. It exists only in the dynamic form, so the ordinary mutation's function is unchanged. |

A combined insert of an order and a line takes 1.8 to 1.9 ms of PostgreSQL's CPU time, and a separate one 0.06 to 0.24 ms (three backlogs of 500 each, on a busy machine).

PostgreSQL completes every WITH query that changes rows, so a failed guard can stop the rest only by an error. A role may call no function of the `muster` schema, so the statement
raises it by parsing a text with a random marker and the row counts. A device cannot forge that marker through an argument.

## What remains

Separate parts check the constraints of a WITH query before the rest of the statement, and PostgreSQL after it. Under a role, a session notices a new trigger on a cascade's table, or a new
`NOT VALID` constraint of a domain, only when it next reads the mutation's state.
