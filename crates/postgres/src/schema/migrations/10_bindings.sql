-- What the names of each mutation meant at its deployment. muster.bind_mutations fills both columns.
ALTER TABLE muster.mutations ADD search_path text, ADD bindings jsonb;

-- The push functions are created again after the migrations.
DROP FUNCTION IF EXISTS muster.has_current_types, muster.are_argument_types_current, muster.describe_error,
    muster.is_raised, muster.has_caused_violation, muster.has_failing_default;

-- What the schema was like when a mutation was first deployed, to tell its own errors from later changes.
CREATE TABLE muster.schema_records (hash bytea PRIMARY KEY, content jsonb NOT NULL);
ALTER TABLE muster.mutations ADD schema_hash bytea;

-- The claims with which each device has connected, without those that differ in every token. They
-- prove the claims that a device has recorded with a write.
CREATE TABLE muster.claim_sets (
    subject      text COLLATE "C" NOT NULL,
    device_id    uuid NOT NULL,
    hash         bytea NOT NULL,
    claims       text NOT NULL,
    presented_at timestamptz NOT NULL DEFAULT now(),
    PRIMARY KEY (subject, device_id, hash)
);

-- Has a row if devices could connect before claims were recorded.
CREATE TABLE muster.claim_set_gaps (ended_at timestamptz PRIMARY KEY);
INSERT INTO muster.claim_set_gaps SELECT now() WHERE EXISTS (SELECT FROM muster.catalogs);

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
        EXECUTE format('GRANT SELECT ON muster.schema_records, muster.claim_set_gaps TO %1$s;
                        GRANT SELECT, INSERT, DELETE ON muster.claim_sets TO %1$s', node_role);
    END LOOP;
END $$;
