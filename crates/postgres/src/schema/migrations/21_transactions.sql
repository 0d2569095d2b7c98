-- Per statement, what turns it into one of a transaction: further `members`, and the `paths` of its values that depend on its position.
ALTER TABLE muster.mutations ADD call_forms jsonb;
