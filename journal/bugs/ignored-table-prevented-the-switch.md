# Truncating an ignored table prevented the switch

An independent test, by a model, found it. Each attempt compared all rows again.

**Cause.** The schema's version covered every table.

**Fix.** It omits the ignored ones.

**Cost.** None.

**Tests.** `truncating_ignored_table_prevents_switch.py`.
