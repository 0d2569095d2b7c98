# A backlog from before a restore missed its 30 seconds

**Found by** the quick promise check, which a model ran in a loop. Four runs violated `Convergence`, at a load average near 200 on 32 cores.

**Symptom.** A backlog of 160 to 280 writes drained at 5 to 8 writes per second.

**Cause.** With `track_functions`, a push took 60 to 90 ms after the restore, and about 10 ms in a run that had not reached it. Over a third of that was `list_key_arguments`. The planner
estimates a million rows for its recursive query, so each call cleared hash tables of several megabytes. Another third was `list_version_columns`, which called
`get_integer_limit` for every column in the database.

**Fix.** `list_key_arguments` sets a small `work_mem`. One call for each of 13 mutations took 508 ms before and 104 ms after, once, at a load average near 110.

**Cost.** None. Its tables have tens of rows.

**Test.** Only the promise check under load. A test of the time would depend on the machine.
