# An older suspended version could only be retired

**Found by** the independent test of SQL and access, by a model.

**How it showed.** With two deployed versions of a safe mutation, the upgrade needed `--retire-old`, which rejected valid
offline writes. Older queries stayed failed.

**Cause.** Only a definition with the same id was approved by a deployment's annotations.

**Fix.** `--keep-old=NAME` resumes a suspended version. `--keep-old` alone does if the new version, checked without its
annotations, has exactly the same reasons. A suspension now lists every reason, so that the first cannot hide another.

**Cost.** A deployment loads the schema once more while something is suspended.

**Tests.** `older_safe_mutation_cannot_be_resumed.py`, `suspended_versions_resume_by_name.py`.
