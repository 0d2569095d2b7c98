# An insert with DO NOTHING counted as a skip

A review of [the rule](../dependent-write-rule.md), by a model, found it before a release.

**What failed, and why.** An edit whose guard holds is applied after an applied insert of another row (P1, DW2). It was on 0.4.0. There is
no trigger or function. `ON CONFLICT DO NOTHING` always records a possible skip without a key (`inexact_scopes` in skipped_rows.sql), even
if it has inserted its row. Each later write of the backlog that compares an inserted column with an argument is then `dependency_rejected`,
if anybody has changed any column of its row. A keyless `-- rows: any` does the same.

**Fix.** A single insert that has added its row is no skip. One that finds its row, and a keyless `-- rows: any`, still concern every row of
the table.

**Test.** `idempotent_insert_rejects_edit_of_other_row.py`
