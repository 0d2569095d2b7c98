# A write that ran DDL was repeated for ever

**Found by** an independent test of the core, by a model. It was a regression.

**How it showed.** A function that created a tenant's schema blocked its device, with no `blocked_write`.

**Cause.** A push fails if a mutation's state changes while it runs. The write's own table changed the scope of its recorded effect.

**Fix.** A write that is alone fails only if its names or argument types have changed, and that failure is reported as a wait.

**Cost.** None expected: it compares less.

**Test.** `own_ddl_repeats_push_forever.py`.
