# `row_security = off` failed a trigger's owner

Found by an independent test, by a model. A SECURITY DEFINER trigger could not insert a row that its policy allows. With a handler the write was confirmed without its history row, and without one it waited.

## Cause

The setting keeps a policy from silently filtering the nodes' role, but applies to every role.

## Fix

A write that runs the application's code has it `on`, unless a policy applies to the nodes' role on a table for which that has a privilege. That role then needs `BYPASSRLS`, as the manual asks. Cost: one read of `pg_roles` per such transaction, and one of `pg_class` for a role without `BYPASSRLS`.

Tests: `definer_trigger_fails_under_row_security_off.py`.
