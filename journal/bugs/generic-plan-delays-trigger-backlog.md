# Triggers get generic plans, and scan tables

Found by an independent test, by a model. 500 writes that psql runs in 0.7 s took minutes.

## Cause

A node's sessions have `plan_cache_mode = force_generic_plan`, which reaches the application's functions.

## State

Open. Not attempted. The setting saves planning in every push, so its removal must be measured in a storm.

Tests: `generic_plan_delays_trigger_backlog.py`, which is expected to fail.
