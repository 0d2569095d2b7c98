# A comparison of two columns put writes of other rows in doubt

A profile of Wicklow's storm without `-- after restore:` found it: 29 of 300 backlogs traced a `claim_job`.

**Cause.** `required_skills <@ (SELECT skills ...)` is a guard, and had no key although it reads the statement's own row. So any
rejected write of `jobs` put it in doubt, and it was rejected if the office had changed its row.

**Fix.** Such a guard has the statement's key if the column is its target's, and that is a plain table.

**Test.** `backlog_check_cases.py:comparison_of_columns_concerns_only_its_row`
