-- What the names of each mutation meant at its deployment. muster.bind_mutations fills both columns.
ALTER TABLE muster.mutations ADD search_path text, ADD bindings jsonb;

-- The push functions are created again after the migrations.
DROP FUNCTION IF EXISTS muster.has_current_types, muster.are_argument_types_current, muster.describe_error,
    muster.is_raised, muster.has_caused_violation, muster.has_failing_default;

-- What the schema was like when a mutation was first deployed, to tell its own errors from later changes.
CREATE TABLE muster.schema_records (hash bytea PRIMARY KEY, content jsonb NOT NULL);
ALTER TABLE muster.mutations ADD schema_hash bytea;

-- The roles of existing nodes keep working.
DO $$
DECLARE
    node_role text;
BEGIN
    FOR node_role IN
        SELECT grantee::regrole FROM pg_class, aclexplode(relacl)
        WHERE oid = 'muster.rejections'::regclass AND privilege_type = 'INSERT'
          AND grantee NOT IN (0, relowner)
    LOOP
        EXECUTE format('GRANT SELECT ON muster.schema_records TO %s', node_role);
    END LOOP;
END $$;
