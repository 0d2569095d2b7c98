# A trigger's silent skip permitted an overwrite

An independent test of 0.4.0, by a model, found it.

**How it showed.** a trigger silently skips a stale write to another table, and the device's next write overwrites the office's text.

**Cause.** the first write is applied and changes its own row, so nothing puts the second in doubt.

**Fix.** Undeclared code that scans a table and changes none of its rows is a possible skip. A later change of that table by the same code
needs a seen version.

**Cost.** Each write with undeclared code reads the session's statistics twice. The later write needs a trace.

**Test.** `trigger_skips_other_table_overwrites.py`
