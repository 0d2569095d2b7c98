-- The result of muster.read_state for a role, while muster.read_schema_version returns `schema_version`. A row from a
-- loaded dump has another xmin than `own_xid`, and does not count.
CREATE TABLE muster.mutation_states (
    mutation_id    bigint,
    role_name      text COLLATE "C",
    schema_version text NOT NULL,
    state          jsonb NOT NULL,
    own_xid        xid NOT NULL,
    PRIMARY KEY (mutation_id, role_name)
);

-- The roles of existing nodes keep working.
DO $$
DECLARE
    node_role text;
BEGIN
    FOR node_role IN
        SELECT grantee::regrole FROM pg_class, aclexplode(relacl)
        WHERE oid = 'muster.rejections'::regclass AND privilege_type = 'INSERT' AND grantee NOT IN (0, relowner)
    LOOP
        EXECUTE format('GRANT SELECT, INSERT, UPDATE ON muster.mutation_states TO %s', node_role);
    END LOOP;
END $$;
