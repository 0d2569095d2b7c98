-- NULL for the catalogs of earlier releases, some of whose plans do not mean what their SQL does.
ALTER TABLE muster.catalogs ADD compiler_version integer;

-- Search paths ------------------------------------------------------------------------------------

-- The schemas in which the deployment resolved names. The nodes call its functions with them.
ALTER TABLE muster.catalogs ADD search_path name[] NOT NULL DEFAULT current_schemas(false);

-- The push function has kept the path of the last deployment.
DO $$
DECLARE
    own_path text := current_setting('search_path');
BEGIN
    PERFORM set_config('search_path', replace(substr(setting, length('search_path=') + 1),
                                              '"$user"', proowner::regrole::text), true)
    FROM pg_proc, unnest(proconfig) AS setting
    WHERE pronamespace = 'muster'::regnamespace AND proname = 'apply_pushes' AND setting LIKE 'search_path=%';
    UPDATE muster.catalogs SET search_path = DEFAULT;
    PERFORM set_config('search_path', own_path, true);
END $$;

-- Generated columns -------------------------------------------------------------------------------

-- By column, the result of muster.get_generation_version for which the stored values are right.
ALTER TABLE muster.tables ADD generation_versions jsonb NOT NULL DEFAULT '{}';

-- A hash of the application's functions that a generated column calls, or NULL if it calls none.
-- PostgreSQL does not record the calls in a function's text, so each name in it counts.
CREATE FUNCTION muster.get_generation_version(table_id oid, column_name name) RETURNS text
LANGUAGE sql STABLE SET search_path = pg_catalog, pg_temp AS $$
    WITH RECURSIVE functions (id, body) AS (
        SELECT p.oid, coalesce(pg_get_function_sqlbody(p.oid), prosrc) COLLATE "C"
        FROM pg_attribute JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum),
            regexp_matches(adbin::text, ':(?:op)?funcid (\d+)', 'g') AS ids
            JOIN pg_proc AS p ON p.oid = ids[1]::oid
        WHERE attrelid = table_id AND attname = column_name AND p.oid >= 16384
        UNION
        SELECT p.oid, coalesce(pg_get_function_sqlbody(p.oid), prosrc) COLLATE "C"
        FROM functions, regexp_matches(body, '"([^"]+)"\s*\(|([^][\s".,;:()+*/<>=|-]+)\s*\(', 'g') AS names
            JOIN pg_proc AS p ON proname = coalesce(names[1], lower(names[2]))::name
        WHERE p.oid >= 16384 AND pronamespace <> 'muster'::regnamespace)
    SELECT md5(string_agg(body, ';' ORDER BY body)) FROM functions
$$;

UPDATE muster.tables SET generation_versions = (
    SELECT coalesce(jsonb_object_agg(attname, muster.get_generation_version(attrelid, attname)), '{}')
    FROM pg_attribute
    WHERE attrelid = to_regclass(format('%I.%I', schema_name, table_name)) AND attgenerated <> '');

-- PostgreSQL keeps the stored values when a function is redefined, and the nodes compute them. This
-- reads the whole table if the column's functions are not those of the last deployment.
CREATE FUNCTION muster.verify_generated_column(own_schema text, own_table text, column_name name)
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    id regclass := format('%I.%I', own_schema, own_table)::regclass;
    has_difference boolean;
BEGIN
    IF muster.get_generation_version(id, column_name) <> (
        SELECT coalesce(generation_versions ->> column_name, '')
        FROM muster.tables WHERE (schema_name, table_name) = (own_schema, own_table))
    THEN
        EXECUTE (
            SELECT format('SELECT EXISTS (SELECT FROM %s WHERE %I::text COLLATE "C" IS DISTINCT FROM CAST(%s AS %s)::text COLLATE "C")',
                          id, attname, pg_get_expr(adbin, adrelid), format_type(atttypid, atttypmod))
            FROM pg_attribute JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum)
            WHERE attrelid = id AND attname = column_name)
        INTO has_difference;
    END IF;
    IF has_difference THEN
        RAISE 'the generated column %.% has values from an earlier definition of a function; assign '
              'a column of its expression to itself in every row, and deploy again', id, column_name;
    END IF;
END $$;

-- Open writers ------------------------------------------------------------------------------------

-- The transactions that had written to the table when its state was recorded, and are still open.
-- The stream omits what they wrote while the table was unpublished, and has their old enum labels.
ALTER TABLE muster.tables ADD writer_ids text[] NOT NULL DEFAULT '{}';

-- The result of muster.list_label_ids for each state that the writers of `writer_ids`, or later ones, have seen.
ALTER TABLE muster.tables ADD label_ids jsonb NOT NULL DEFAULT '{}';

-- The OID of each enum label that `facts` may name, by its type and text.
CREATE FUNCTION muster.list_label_ids(facts text) RETURNS jsonb LANGUAGE sql STABLE
SET search_path = pg_catalog, pg_temp AS $$
    SELECT coalesce(jsonb_object_agg(concat(enumtypid, ' ', enumlabel), e.oid), '{}')
    FROM pg_enum AS e JOIN pg_type AS t ON t.oid = enumtypid
    WHERE typname IN (SELECT jsonb_path_query(facts::jsonb, '$.columns.*.type.enum_type.name.name') #>> '{}')
$$;
UPDATE muster.tables SET label_ids = muster.list_label_ids(facts::text);

CREATE FUNCTION muster.list_writers(member_ids oid[]) RETURNS text[] LANGUAGE sql
SET search_path = pg_catalog, pg_temp AS $$
    WITH locks AS MATERIALIZED (SELECT * FROM pg_locks WHERE granted AND pid IS DISTINCT FROM pg_backend_pid())
    SELECT ARRAY(
        SELECT transactionid::text FROM locks
        WHERE locktype = 'transactionid' AND mode = 'ExclusiveLock' AND virtualtransaction IN (
            SELECT virtualtransaction FROM locks
            WHERE relation = ANY (member_ids) AND mode = 'RowExclusiveLock'
              AND database = (SELECT oid FROM pg_database WHERE datname = current_database())))
$$;

-- Each node calls this once a second, and when a fetch finds a state that is not recorded.
CREATE OR REPLACE FUNCTION muster.record_table_states() RETURNS void LANGUAGE plpgsql
SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
    writer_problem CONSTANT text :=
        'a transaction that may have written to it outside publication muster, or with an earlier enum label, is still open';
    changed record;
BEGIN
    -- Otherwise an older state could overwrite a newer one.
    PERFORM pg_advisory_xact_lock('muster.tables'::regclass::oid::integer, 0);
    FOR changed IN
        UPDATE muster.tables SET (writer_ids, problem) = (
            SELECT coalesce(array_agg(id), '{}'),
                   CASE count(*) WHEN 0 THEN nullif(problem, writer_problem) ELSE problem END
            FROM unnest(muster.list_writers(member_ids)) AS id WHERE id = ANY (writer_ids))
        WHERE CASE WHEN writer_ids <> '{}' THEN NOT writer_ids <@ muster.list_writers(member_ids) END
        RETURNING schema_name, table_name
    LOOP
        PERFORM muster.invalidate_table(changed.schema_name, changed.table_name);
    END LOOP;
    FOR changed IN
        WITH reported AS (DELETE FROM muster.table_changes RETURNING *),
        updated AS (
            UPDATE muster.tables AS t
            SET (version, facts, member_ids) = (s.version, s.facts, s.member_ids), (writer_ids, problem, label_ids) = (
                -- The decoder notices an old label only if no other value has taken it.
                SELECT ids, coalesce(s.problem, CASE WHEN ids <> '{}' AND (t.problem LIKE '%publication muster%'
                                                     OR t.label_ids || labels <> labels || t.label_ids) THEN writer_problem END),
                       CASE ids WHEN '{}' THEN labels ELSE t.label_ids || labels END
                FROM muster.list_writers(s.member_ids) AS ids, muster.list_label_ids(s.facts::text) AS labels)
            FROM muster.table_states AS s
            WHERE (t.schema_name, t.table_name) = (s.schema_name, s.table_name)
              -- DDL that has been undone may have failed queries too. The new row tells the nodes.
              AND ((t.version, nullif(t.problem, writer_problem)) IS DISTINCT FROM (s.version, s.problem)
                   OR (t.schema_name, t.table_name) IN (TABLE reported))
            RETURNING t.schema_name, t.table_name)
        -- No fetch of a reported table has succeeded since its invalidation.
        TABLE updated EXCEPT TABLE reported
    LOOP
        PERFORM muster.invalidate_table(changed.schema_name, changed.table_name);
    END LOOP;
END $$;

-- The clock ---------------------------------------------------------------------------------------

-- The caller's own time zone counts only if the database has none. Its session may be older than
-- the setting, and its role may have another.
CREATE OR REPLACE FUNCTION muster.advance_clock() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    own_zone text := current_setting('TimeZone');
BEGIN
    PERFORM set_config('TimeZone', substr(setting, length('TimeZone=') + 1), true) FROM (
        SELECT setting FROM pg_db_role_setting, unnest(setconfig) AS setting
        WHERE setrole = 0 AND setting ILIKE 'TimeZone=%'
          AND setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
        ORDER BY setdatabase DESC LIMIT 1) AS settings;
    UPDATE muster.clock
    SET instant = date_trunc(unit, now()), local_time = date_trunc(unit, localtimestamp), local_date = current_date
    WHERE unit IN (SELECT unit FROM muster.clock
                   WHERE (instant, local_time) <> (date_trunc(unit, now()), date_trunc(unit, localtimestamp))
                   -- A caller that started just before the minute ended must not set the clock back.
                   AND date_trunc(unit, now()) = date_trunc(unit, clock_timestamp()) FOR UPDATE SKIP LOCKED);
    PERFORM set_config('TimeZone', own_zone, true);
END $$;
