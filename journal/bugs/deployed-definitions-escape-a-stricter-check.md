# Deployed definitions escaped a stricter access check

**Found by** reading, by a model, while the check was made stricter.

**Symptom.** A definition that 5416902 had deployed was marked as checked for good, so a cross-tenant write stayed served after an upgrade.

**Cause.** `muster.definitions.is_checked` did not say which check it had passed.

**Fix.** A new column has the check's version, and nodes check the others again. A catalog has no annotations. Checking without them, as for 0.1.0, would
suspend every annotated definition until the next deployment, and would force `--retire-old` on old versions, which rejects valid pending writes. So the
old rules remain behind `AccessRules::is_lenient`, only to recover the annotations that a definition must have had. It is suspended if today's rules need more.

**Cost.** One migration. A node compiles the catalogs of 5416902 a few times whenever it reloads its catalogs, until they are retired or deployed again; not measured.

**Tests.** `unsafe_definition_survives_upgrade.py`, which deploys with the released binary, and `access_proofs.rs`.
