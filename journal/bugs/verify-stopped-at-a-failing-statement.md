# One failing statement ended `muster verify`

Found by the independent test of the operator's tools, by a model.

**How it showed.** A cast that failed on a row outside one view left the node's other views unchecked, and the error
named no query.

**Cause.** The first error ended the loop.

**Fix.** The report names the query and its error, and the check continues. The command still fails.

**Cost.** None.

**Tests.** `verify_stops_at_failing_statement.py`.
