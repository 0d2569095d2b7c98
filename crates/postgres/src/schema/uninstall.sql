DROP PUBLICATION IF EXISTS muster;

DO $$
DECLARE
    member record;
BEGIN
    FOR member IN
        SELECT member_id::regclass AS id,
               CASE WHEN member_id = root_id OR previous_identity NOT LIKE 'USING%'
                    THEN previous_identity ELSE 'DEFAULT' END AS identity
        FROM muster.table_members JOIN muster.tables USING (schema_name, table_name)
        WHERE schema_name <> 'muster' AND previous_identity IS NOT NULL
    LOOP
        BEGIN
            EXECUTE format('ALTER TABLE %s REPLICA IDENTITY %s', member.id, member.identity);
        EXCEPTION WHEN undefined_object THEN
            EXECUTE format('ALTER TABLE %s REPLICA IDENTITY DEFAULT', member.id);
        END;
    END LOOP;
END $$;

-- The event trigger and the partitions' triggers go with their functions.
DROP SCHEMA muster CASCADE;
