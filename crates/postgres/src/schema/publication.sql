-- Without publish_via_partition_root, the stream has a partition's truncations and tells which of
-- its old rows are whole. A publication that is correct stays untouched, as do the nodes' views.
DO $$
DECLARE
    options text := 'publish = ''insert, update, delete, truncate'', publish_via_partition_root = false';
BEGIN
    IF current_setting('server_version_num')::integer >= 180000 THEN
        options := options || ', publish_generated_columns = stored';
    END IF;
    IF NOT EXISTS (SELECT FROM pg_publication WHERE pubname = 'muster') THEN
        EXECUTE format('CREATE PUBLICATION muster WITH (%s)', options);
    ELSIF NOT EXISTS (
        SELECT FROM pg_publication AS p
        WHERE pubname = 'muster' AND pubinsert AND pubupdate AND pubdelete AND pubtruncate
          AND NOT pubviaroot AND to_jsonb(p) ->> 'pubgencols' IS DISTINCT FROM 'n') THEN
        EXECUTE format('ALTER PUBLICATION muster SET (%s)', options);
    END IF;
END $$;

-- They fire in the order of their names.
DO $$
DECLARE
    name text;
    function_name text;
BEGIN
    IF (SELECT count(*) < 2 FROM pg_event_trigger WHERE evtname IN ('muster_ddl', 'muster_repair')) THEN
        FOR name, function_name IN VALUES ('muster_ddl', 'handle_ddl'), ('muster_repair', 'handle_repairs') LOOP
            EXECUTE format($sql$
                DROP EVENT TRIGGER IF EXISTS %1$I;
                CREATE EVENT TRIGGER %1$I ON ddl_command_end
                WHEN TAG IN ('CREATE TABLE', 'ALTER TABLE', 'DROP TABLE', 'CREATE FOREIGN TABLE',
                    'CREATE INDEX', 'ALTER INDEX', 'DROP INDEX', 'ALTER TYPE', 'DROP TYPE',
                    'DROP DOMAIN', 'ALTER COLLATION', 'DROP COLLATION', 'CREATE SCHEMA',
                    'ALTER SCHEMA', 'DROP SCHEMA', 'CREATE PUBLICATION', 'ALTER PUBLICATION',
                    'DROP PUBLICATION', 'DROP OWNED', 'CREATE POLICY', 'ALTER POLICY', 'DROP POLICY',
                    'GRANT', 'REVOKE')
                EXECUTE FUNCTION muster.%2$I();
                ALTER EVENT TRIGGER %1$I ENABLE ALWAYS$sql$, name, function_name);
        END LOOP;
    END IF;
EXCEPTION WHEN insufficient_privilege THEN
    NULL;  -- Only a superuser can create them. Without them, nodes poll for DDL.
END $$;

CALL muster.publish_table('muster', 'write_streams');
CALL muster.publish_table('muster', 'rejections');
