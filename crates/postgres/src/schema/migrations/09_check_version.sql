-- The version of the access check that the definition has passed. Nodes check a definition
-- themselves unless it is theirs.
ALTER TABLE muster.definitions ADD COLUMN check_version integer;
