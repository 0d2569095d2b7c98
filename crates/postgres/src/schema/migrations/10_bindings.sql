-- What the names of each mutation meant at its deployment. muster.bind_mutations fills both columns.
ALTER TABLE muster.mutations ADD search_path text, ADD bindings jsonb;

DROP FUNCTION IF EXISTS muster.has_current_types, muster.are_argument_types_current;
