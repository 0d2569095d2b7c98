-- Cheap tests of whether the schema has changed since a session has read it.

-- Changes with the DDL that discards no plan: a new table or function of one of the names, and the
-- redefinition of a function whose result is a constant of a plan through an inlined one.
CREATE OR REPLACE FUNCTION muster.read_name_version(words name[], has_application_calls boolean) RETURNS text
LANGUAGE plpgsql STABLE AS $$
DECLARE
    version text;
BEGIN
    -- Each push runs this for each of its mutations. Starting an aggregate would cost more than the lookups.
    version := ARRAY(
        SELECT oid::bigint << 31 # relnamespace::bigint FROM pg_class WHERE relname = ANY (words) AND relpersistence <> 't'
        UNION ALL SELECT xmin::text::bigint FROM pg_proc WHERE proname = ANY (words));
    IF has_application_calls THEN
        version := version || (SELECT sum(xmin::text::bigint) FROM pg_proc WHERE oid >= 16384);
    END IF;
    RETURN version;
END $$;

-- Changes with the type of any column.
CREATE OR REPLACE FUNCTION muster.read_column_version() RETURNS text LANGUAGE sql VOLATILE
RETURN (SELECT sum(hashtext(concat_ws(' ', attrelid, attnum, atttypid, atttypmod)))::text
        FROM pg_attribute JOIN pg_class AS c ON c.oid = attrelid
        WHERE attrelid >= 16384 AND attnum > 0 AND relkind IN ('r', 'p', 'c') AND NOT relispartition AND relpersistence <> 't');

-- The result of muster.read_column_version, a text that changes with the code that any table adds to a statement,
-- whether the application has a deferrable trigger, and the result of muster.list_counted_tables.
CREATE OR REPLACE FUNCTION muster.read_table_versions() RETURNS text[] LANGUAGE plpgsql VOLATILE AS $$
BEGIN
    RETURN ARRAY[muster.read_column_version(), (
        SELECT concat(count(*), ' ', sum(hashtext(objects.xmin::text))) FROM (
            SELECT tgrelid, xmin FROM pg_trigger
            UNION ALL SELECT adrelid, xmin FROM pg_attrdef
            UNION ALL SELECT conrelid, xmin FROM pg_constraint
            UNION ALL SELECT indrelid, xmin FROM pg_index WHERE indexprs IS NOT NULL OR indpred IS NOT NULL
            UNION ALL SELECT ev_class, xmin FROM pg_rewrite
            UNION ALL SELECT polrelid, xmin FROM pg_policy
            UNION ALL SELECT inhrelid, xmin FROM pg_inherits) AS objects (table_id, xmin)
        JOIN pg_class AS c ON c.oid = table_id WHERE table_id >= 16384 AND relpersistence <> 't'),
        EXISTS (SELECT FROM pg_trigger WHERE tgdeferrable AND NOT tgisinternal)::text, muster.list_counted_tables()::text];
END $$;

-- IMMUTABLE makes the planner evaluate a call once. DDL on a table that the call names as a regclass constant, or on anything
-- else that the calling statement uses, discards that plan. The VOLATILE function then reads the catalogs in a new snapshot.
CREATE OR REPLACE FUNCTION muster.cache_table_versions(VARIADIC tables regclass[]) RETURNS text[] LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN
    RETURN muster.read_table_versions();
END $$;

CREATE OR REPLACE FUNCTION muster.cache_table_ids() RETURNS oid[] LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN
    RETURN muster.read_table_ids();
END $$;

-- The result of muster.read_table_ids, from the statement that muster.get_table_versions has prepared for an exclusive mutation.
CREATE OR REPLACE FUNCTION muster.get_cached_table_ids() RETURNS oid[] LANGUAGE plpgsql AS $$
DECLARE
    statement_name text := (SELECT name FROM pg_prepared_statements WHERE starts_with(name, 'muster_columns_'));
    cached record;
BEGIN
    IF statement_name IS NULL THEN
        RETURN muster.read_table_ids();
    END IF;
    EXECUTE 'EXECUTE ' || statement_name INTO cached;
    RETURN cached.table_ids;
END $$;

-- The result of muster.read_table_versions, from a prepared statement whose plan DDL on any table discards. The statement's
-- name has the newest table, so a new one is prepared for a later table.
CREATE OR REPLACE FUNCTION muster.get_table_versions() RETURNS text[] LANGUAGE plpgsql AS $$
DECLARE
    statement_name text := 'muster_columns_' || (
        SELECT oid FROM pg_class WHERE relkind IN ('r', 'p', 'c', 'v', 'f') AND relpersistence <> 't' ORDER BY oid DESC LIMIT 1);
    versions text[];
BEGIN
    EXECUTE 'EXECUTE ' || statement_name INTO versions;
    RETURN versions;
EXCEPTION WHEN invalid_sql_statement_name THEN
    EXECUTE concat((SELECT format('DEALLOCATE %s;', name) FROM pg_prepared_statements WHERE starts_with(name, 'muster_columns_')), format(
        'PREPARE %s AS SELECT muster.cache_table_versions(VARIADIC ARRAY[%s]), muster.cache_table_ids() AS table_ids', statement_name, (
        SELECT string_agg(format('%L::pg_catalog.regclass', oid), ', ') FROM pg_class
        WHERE oid >= 16384 AND relkind IN ('r', 'p', 'c', 'v', 'f') AND relpersistence <> 't')));
    EXECUTE 'EXECUTE ' || statement_name INTO versions;
    RETURN versions;
END $$;

-- Changes with every trigger, default, constraint, rule and policy of the application, and with every function that has a name of
-- muster.list_function_names. One with another name can only become an observer by a change of those, or of muster.read_name_version.
CREATE OR REPLACE FUNCTION muster.get_code_version() RETURNS text LANGUAGE plpgsql AS $$
BEGIN
    RETURN muster.read_code_version(muster.get_table_versions());
END $$;

-- The same, for a caller that has the result of muster.get_table_versions.
CREATE OR REPLACE FUNCTION muster.read_code_version(table_versions text[]) RETURNS text LANGUAGE plpgsql AS $$
BEGIN
    RETURN concat(table_versions[2], ' ', (
        SELECT concat(count(*), ' ', sum(hashtext(row_xid::text))) FROM (
            SELECT xmin FROM pg_proc WHERE proname = ANY (muster.list_function_names()) AND pronamespace <> 'muster'::regnamespace
            UNION ALL SELECT xmin FROM pg_constraint WHERE contypid >= 16384) AS objects (row_xid)));
END $$;

-- Whether the results of muster.get_code_version and muster.read_column_version differ from these, of which a NULL does not count.
CREATE OR REPLACE FUNCTION muster.has_changed_code(code_version text, column_version text) RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
    table_versions text[];
BEGIN
    IF code_version IS NULL THEN
        RETURN false;
    END IF;
    table_versions := muster.get_table_versions();
    RETURN (column_version <> table_versions[1]) IS TRUE OR code_version <> muster.read_code_version(table_versions);
END $$;

-- PL/pgSQL keeps the types of `NEW.x` and `%TYPE` for as long as its session lasts, and then fails
-- or rounds. The node sets muster.column_version before a session's first push.
CREATE OR REPLACE FUNCTION muster.check_column_version() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    IF (muster.get_table_versions())[1] <> current_setting('muster.column_version', true) THEN
        RAISE 'a column has changed, and the node will repeat the push in a new session' USING ERRCODE = 'MU103';
    END IF;
END $$;
