-- A row stands for a migration that a program must know in order to run. `extended_to` is the last of the
-- compatible migrations that followed it.
ALTER TABLE muster.migrations ADD extended_to integer;

-- A release up to 0.4.0 does not see compatible migrations. It would repeat those that it knows, or install its own push functions.
CREATE FUNCTION muster.refuse_earlier_deployment() RETURNS trigger LANGUAGE plpgsql
SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RAISE object_not_in_prerequisite_state USING MESSAGE =
        'a later release has upgraded the muster schema; upgrade this program';
END $$;

DO $$
DECLARE
    name text;
BEGIN
    FOREACH name IN ARRAY '{catalogs, migrations, tables}'::text[] LOOP
        EXECUTE format($sql$
            CREATE TRIGGER refuse_earlier_deployment BEFORE INSERT ON muster.%I FOR EACH STATEMENT
            WHEN (current_setting('muster.is_handling_ddl', true) = 'on'
                  AND current_setting('muster.reads_extended_version', true) IS DISTINCT FROM 'on')
            EXECUTE FUNCTION muster.refuse_earlier_deployment()$sql$, name);
    END LOOP;
END $$;
