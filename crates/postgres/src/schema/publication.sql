DO $$
DECLARE
    options text := 'publish = ''insert, update, delete, truncate'', publish_via_partition_root';
BEGIN
    IF current_setting('server_version_num')::integer >= 180000 THEN
        options := options || ', publish_generated_columns = stored';
    END IF;
    IF EXISTS (SELECT FROM pg_publication WHERE pubname = 'muster') THEN
        EXECUTE format('ALTER PUBLICATION muster SET (%s)', options);
    ELSE
        EXECUTE format('CREATE PUBLICATION muster WITH (%s)', options);
    END IF;
END $$;

DO $$
BEGIN
    CREATE EVENT TRIGGER muster_ddl ON ddl_command_end
    WHEN TAG IN ('CREATE TABLE', 'ALTER TABLE', 'DROP TABLE', 'ALTER TYPE', 'DROP TYPE',
                 'DROP DOMAIN', 'ALTER SCHEMA', 'DROP SCHEMA', 'ALTER PUBLICATION',
                 'DROP PUBLICATION', 'DROP OWNED', 'DROP INDEX')
    EXECUTE FUNCTION muster.handle_ddl();
    ALTER EVENT TRIGGER muster_ddl ENABLE ALWAYS;
EXCEPTION WHEN duplicate_object OR insufficient_privilege THEN
    NULL;  -- Only a superuser can create it. Without it, nodes poll for DDL.
END $$;

CALL muster.publish_table('muster', 'write_streams');
CALL muster.publish_table('muster', 'rejections');
