# A dump of 0.4.0 blocked the deployment

Found by an independent test, by a model. After `pg_restore --clean` of a dump from before the upgrade, `muster deploy`, `restore` and `uninstall` failed with 42725. No release has this.

**Cause.** The load left the new functions beside the old ones, and migration 24 dropped functions by name without a signature.

**Fix.** It drops every form of those names.

**Test.** `dump_of_last_release_blocks_deployment.py`
