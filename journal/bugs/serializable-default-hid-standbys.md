# A default of `serializable` failed every statement on a standby

Found by the independent test of the core, by a model.

**How it showed.** A node disconnected its devices while the primary was down, because it could not ask the standby.

**Cause.** Only the pools and the control connections set their isolation level.

**Fix.** Every connection sets it as a startup option.

**Cost.** None.

**Tests.** `serializable_default_hides_standby.py`.
