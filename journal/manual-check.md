# Checking the manual and the installations of 0.4.0

Each check ran once, with PostgreSQL 15, on a machine at a load of 100 to 290.

| Check | Commit | Result |
|---|---|---|
| `cargo xtask demo` | 9abc0bae | 0 violations in 73,391 results |
| `cargo xtask check-install` | 9abc0bae | Both release builds pass their 17 tests. They shared compiled dependencies with the demo. |
| `cargo xtask check-upgrade` | 9abc0bae, f0dd463b | 5 of 5 tests each time |
| The tutorial of 0.3.0, unchanged, with the new SDK and program | f0dd463b | Its own browser test passes. |
| The same with the web SDK and the generated code of 0.3.0, against a new node | f0dd463b | The same |
| The tutorial and the recipes, from the pages' code blocks | f0dd463b | They work. The outbox's backend answered 500, 200 and 422, with two workers. |

Not run: `check-sdks` by itself, the container image (there was no Docker daemon), the systemd unit, and any ORM but Drizzle.
CI runs the tutorial, but not the recipes.

## What reading found

- Tests had kept the tutorial working, but not readable. Its query printed an index warning, and its conflict read "statement 1 of
  edit_note affected 0 rows instead of 1". The test now fails on a warning, and does on the old page.
- Two pages had outlived their code: the advice for `logical_decoding_work_mem`, which nodes now set themselves, and "about 40 connections" per node.
- The changelog had steps among its fixes: `verify-ca`, composite `IS NULL`, overloads, public columns and the connection budget.
  The audit read each commit's message and the differences of the settings and format versions, and not each commit's code.
- On Wicklow of 0.3.0, the lines that `muster check` prints keep every id but that of `depot_stock_by_part_name`.
