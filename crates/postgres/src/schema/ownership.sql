-- Everything belongs to the owner of the schema, who can therefore deploy after a superuser has.
DO $$
DECLARE
    statement text;
BEGIN
    FOR statement IN
        SELECT format('ALTER %s OWNER TO %s', object, nspowner::regrole)
        FROM pg_namespace AS n, LATERAL (
            SELECT 'TABLE ' || oid::regclass, relowner FROM pg_class
            WHERE relnamespace = n.oid AND relkind IN ('r', 'p', 'v', 'S')
            UNION ALL SELECT 'ROUTINE ' || oid::regprocedure, proowner FROM pg_proc
            -- The trigger of a move reads tables with the privileges of the role that began the move.
            WHERE pronamespace = n.oid AND proname !~ '^(record_move|guard_key)_[0-9a-f]{16}_[0-9]+$'
            UNION ALL SELECT 'PUBLICATION muster', pubowner FROM pg_publication WHERE pubname = 'muster'
        ) AS objects (object, owner_id)
        WHERE nspname = 'muster' AND owner_id <> nspowner
    LOOP
        EXECUTE statement;
    END LOOP;
END $$;

-- The roles of existing nodes can run new routines, also if the default privileges exclude PUBLIC.
DO $$
DECLARE
    node_role oid;
BEGIN
    FOR node_role IN
        SELECT grantee FROM pg_class, aclexplode(relacl)
        WHERE oid = 'muster.rejections'::regclass AND privilege_type = 'INSERT' AND grantee NOT IN (0, relowner)
          AND EXISTS (SELECT FROM pg_proc WHERE pronamespace = relnamespace AND NOT has_function_privilege(grantee, oid, 'EXECUTE'))
    LOOP
        EXECUTE format('GRANT EXECUTE ON ALL ROUTINES IN SCHEMA muster TO %s', node_role::regrole);
    END LOOP;
END $$;
