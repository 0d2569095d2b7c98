# A definition of 0.3.0 whose device chooses a JSON key stayed served

Found by reading, by a model. `data ->> reverse(:key)::text = :auth_team` was not suspended if only a catalog of 0.3.0 had it.

## Cause

Such a catalog lacks its annotations, so the check infers them from what the earlier rules refuse. Those shared the present test of a constant, so it inferred an exemption.

## Fix

The earlier rules take any expression of the server for a constant, as a JSON key and as a polymorphic type.

Tests: the case `chosen_json_key` of `upgrade_checks_earlier_catalog_cases.py`.
