# `uninstall` dropped an application's objects

An independent tester's lead, by a model, found it. A function in a schema such as `muster_reports` went with Muster's tables.

**Cause.** Every dependent object whose identity began with `muster_` counted as Muster's.

**Fix.** Only triggers do.

**Cost.** None.

**Tests.** `uninstall_keeps_similarly_named_function.py`.
