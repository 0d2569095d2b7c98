# A moved type of a retired mutation blocked the upgrade

Found by the independent test of the operator's tools, by a model.

**How it showed.** `muster deploy` and new nodes failed with `type public.citext does not exist`.

**Cause.** The migration creates the function of every deployed mutation again, and a signature needs its types.

**Fix.** It skips a function whose type is missing. That mutation's writes wait, as before the upgrade.

**Cost.** None.

**Tests.** `dropped_type_blocks_upgrade.py`.
