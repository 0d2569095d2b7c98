# The debug log had rows, arguments and claims

Found by the independent test of access, by a model.

**How it showed.** With `MUSTER_LOG=debug`, the PostgreSQL client logged each statement's parameters. It also logs a
trigger's `RAISE NOTICE` at the default level.

**Cause.** The level applied to libraries too.

**Fix.** Libraries log only warnings and errors, whatever `MUSTER_LOG` says.

**Cost.** Libraries' debug logs are no longer available.

**Test.** `debug_log_contains_rows.py`.
