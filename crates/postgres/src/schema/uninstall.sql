-- The schema can have objects of the application: for a role named muster, it is first in the
-- default search_path. `muster.own_names` lists the names that Muster's own SQL has.
DO $$
DECLARE
    foreign_objects text;
BEGIN
    WITH members AS (
        SELECT d.classid, d.objid, object.*
        FROM pg_depend AS d, pg_identify_object(d.classid, d.objid, 0) AS object
        WHERE (d.refclassid, d.refobjid) = ('pg_namespace'::regclass, 'muster'::regnamespace) AND deptype = 'n'
          -- A serial column's sequence belongs to its table.
          AND NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid) = (d.classid, d.objid) AND deptype IN ('a', 'i')))
    SELECT string_agg(DISTINCT concat(type, ' ', identity), ', ') INTO foreign_objects FROM (
        SELECT type, identity FROM members, substring(identity FROM '^muster\.(\w+)') AS own_name
        WHERE (own_name = ANY (string_to_array(current_setting('muster.own_names'), ' '))
               OR type IN ('function', 'procedure') AND own_name ~ '[0-9a-f]{16}') IS NOT TRUE
        UNION ALL
        SELECT object.type, object.identity
        FROM pg_depend AS d, pg_identify_object(d.classid, d.objid, d.objsubid) AS object
        WHERE deptype = 'n' AND (pg_identify_object(d.refclassid, d.refobjid, 0)).schema = 'muster'
          AND object.identity !~ ' muster\.|^muster\.'
          AND NOT (object.type IN ('trigger', 'event trigger') AND starts_with(object.identity, 'muster_'))) AS objects;
    IF foreign_objects IS NOT NULL THEN
        RAISE dependent_objects_still_exist USING MESSAGE = format(
            'these objects are not Muster''s, and would be dropped with its schema: %s; drop them, or '
            'move them with ALTER ... SET SCHEMA', foreign_objects);
    END IF;
END $$;

DO $$
BEGIN
    IF EXISTS (SELECT FROM muster.attachments WHERE size IS NOT NULL) THEN
        RAISE dependent_objects_still_exist USING MESSAGE =
            'the schema holds attachments, which would be lost; save those that you need with '
            'muster.read_attachment(hash), and then run TRUNCATE muster.attachments CASCADE';
    END IF;
END $$;

-- A renamed table has its earlier replica identity under its first name.
INSERT INTO muster.tables (schema_name, table_name, previous_identity, previous_identities)
SELECT nspname, relname, previous_identity, previous_identities
FROM muster.table_origins JOIN muster.tables USING (schema_name, table_name)
JOIN pg_publication_rel AS entry ON (entry.oid, prrelid) = (entry_id, table_id)
JOIN pg_class AS c ON c.oid = table_id JOIN pg_namespace AS n ON n.oid = relnamespace
WHERE (nspname, relname) <> (schema_name::name, table_name::name)
ON CONFLICT (schema_name, table_name) DO UPDATE SET previous_identity = excluded.previous_identity, previous_identities = excluded.previous_identities;

SELECT muster.wait_for_table_users(
    ARRAY(SELECT member_id FROM muster.table_members WHERE schema_name <> 'muster'));
DROP PUBLICATION IF EXISTS muster;

DO $$
DECLARE
    restoration text;
BEGIN
    FOR restoration IN
        SELECT statement FROM muster.identity_restorations
        UNION ALL SELECT format('ALTER TABLE %s DROP CONSTRAINT %I', conrelid::regclass, conname)
        FROM pg_constraint WHERE conname ~ '^muster_moved_key_[0-9a-f]{16}$' AND conislocal
    LOOP
        EXECUTE restoration;
    END LOOP;
END $$;

-- The event triggers go with their functions.
DROP SCHEMA muster CASCADE;
