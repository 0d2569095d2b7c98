# A ranking within one tenant sends spare rows

**Found by** the caveats of the manual, by a model.

**Symptom.** A device stores at least 25 rows after the `LIMIT` of a region's top three.

**Cause.** A list that a claim restricts gets spare rows, so that it can be refilled offline.

**Fix.** Since 0.4.0 a table sends spare rows only if it is [declared](../declared-access.md). Before, none seemed possible: the manual promises those spare rows to every list that a claim restricts. The ranking and "my open jobs, top 50" are the same SQL with other names. Without spare rows by default, every such list would shrink offline, and
refusing both until they have `-- spare rows:` breaks nearly every application. `-- spare rows: 0` is the remedy for a ranking.

Sending none while no deployed mutation writes the query's tables was worked out as far as `with_spare_counts`, and not built. An application update that adds the first
such mutation, and is first used offline, would find its lists stored without spare rows, so they would shrink, which the manual promises that they do not.

**Cost.** None.

**Tests.** `ranking_sends_spare_rows.py`.
