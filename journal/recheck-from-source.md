# Checking the definitions of 0.4.0 again

## Problem

Release 0.4.0 deployed definitions that leak, and installed applications go on using them. A deployment must suspend those, and no
definition whose annotations allow what it does.

## Options

| Option | Result |
|---|---|
| Recover the annotations with the earlier rules, as for 0.2.0 and 0.3.0 | Each new rule needs a switch that turns it off. A stored plan does not show which conditions come from a policy. Not built. |
| Raise `check_version` | Running nodes of 0.4.0 would take every new definition for an unchecked one. |
| Compile the stored SQL again | Chosen. 0.4.0 keeps both SQL files and `access.conf` beside each catalog, so the verdict is that of `muster check`. |

## Decisions

- Only a refusal by the access check suspends. If the old SQL no longer compiles for another reason, the definition keeps its state, and each later deployment tries again.
- The old file's lines apply beside the new one's, so that adding a true declaration resumes the definition.
- A definition that passes gets `recheck_version` 4. One that fails keeps 3, the only value with which nodes of 0.4.0 read a suspension. No migration is needed.

## What is left

A definition that only a catalog of 0.3.0 has lacks its SQL, so [the first option](bugs/earlier-catalog-escaped-new-checks.md) was built for it later. Each old catalog is checked by itself, so
an old mutation is not checked against the references of a new query.

`upgrade_suspends_leaking_definitions.py` is the test.
