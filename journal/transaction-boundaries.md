# Which writes share a transaction

## Problem

Version 0.3.0 ran a write in one of four ways: shared with other devices, as a set-based statement, as a *leading* write, or alone. Regular
expressions over PL/pgSQL decided the third, and each had a counterexample: a quoted table name, a copy of the whole row, a time that a
trigger passed on. The node learned the way by failing with `MU102`. Errors were classified by their message and their context, in any language.

## Boundaries

| Option | Outcome |
|---|---|
| Keep the proof from source text, and add cases | Rejected. A function's body is only text, so the list of counterexamples does not end |
| One call per backlog that commits between writes | Not built. `statement_timestamp()`, `statement_timeout` and the session's state would then span writes that are meant to be alone |
| **One call per transaction. The database stops before a write that must commit alone, and reports it** | Chosen. With declarations a backlog is one call. The node's knowledge only saves bytes and locks |

An *observer* comes from the system catalogs alone. Sequences, `current_setting`, cascades, partitions, views, domains and policy roles used to
end a transaction. They no longer do by themselves, because one transaction has one device's claims, and no write runs twice in it.

## What a declaration is bound to

| Option | Outcome |
|---|---|
| The named functions' definitions | Too weak. A helper that they call, or a new trigger on a table that they write, could then observe the transaction |
| A hash of all code | Each new table or function would halve the throughput until the next deployment |
| **The functions and tables that existed at the deployment** | Chosen. Deployed code can reach a new object only by dynamic SQL, or through a change of an old one |

A write of a declared mutation that fails after others runs again alone. So a wrong declaration cannot cause a rejection by an error, although it
can store equal times. `push_declarations.rs` and the differential test change a function, a helper, a trigger and a default under a declaration.

## Errors

PL/pgSQL cannot read an error's `routine`, `file` or position. Only the client gets them, and only if the error ends the transaction. So the
database commits the earlier writes, the node classifies the error of the write alone, and repeats the call with a test. The second call is needed
even where no test is: the node cannot tell the write's error from one of the procedure's own statements. A violation without any function,
`P0001` and Muster's own verdicts need no second call.

| 0.3.0 read from the message | Now |
|---|---|
| Whether the innermost frame says `RAISE` | The routine `exec_stmt_raise` |
| "violates row-level security policy" | The routine `ExecWithCheckOptions` |
| Whether a quoted name is an argument, or an enum label | A suffix on the argument appears in the same error |
| "tsquery", "jsonpath", "supported for type" | The source file, and no position in a statement |
| Whether a frame names a function of the application | Whether the catalogs show that the mutation can run one, and which columns it assigns |

A wrong guess: I first wanted one test for everything, that the write succeeds with a trivial argument. But a trigger often reaches a renamed table only in
one branch, and a trivial argument skips that branch. That would reject a valid write for a condition of the database. The test is therefore
used only for limits, internal errors and the syntax errors of extensions. It never replaces the key of an existing row either.

Another: treating every mutation with a domain column as indirect made a failing default of an *assigned* column count. A test found that.

## Left

- `has_failing_argument` and its relatives know a claim by the prefix `auth_`, which is the language's own rule for claims.
- A `CALL` cannot be declared, because PostgreSQL stores no parsed form of it.
- `runTransaction` needs a group of writes under one savepoint. In `muster.apply_push` that is the `BEGIN` block around one write, and
  `Backlog::select_writes` must not end a transaction inside a group.
