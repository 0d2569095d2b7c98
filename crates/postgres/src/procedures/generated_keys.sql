-- A restore sets the sequences back, so the key of a lost row can be issued to another one. A replayed
-- insert gets its first key if that is free, and no older write may use a key that is in doubt.

-- Runs a replay as muster.measure_mutation does. `targets` are the rows that got their first keys.
CREATE OR REPLACE FUNCTION muster.run_with_first_keys(
    mutation_id bigint, arguments text[], argument_offset integer, checks jsonb,
    OUT no_row_reason text, OUT effect jsonb, OUT targets jsonb)
LANGUAGE plpgsql AS $$
DECLARE
    rewound jsonb := to_jsonb(ARRAY(
        SELECT jsonb_build_object('table', own.key, 'name', c.key, 'keys', c.value, 'issued_key', issued_key)
        FROM jsonb_each(checks #> '{effect,keys}') AS own, jsonb_each(own.value) AS c,
             muster.rewind_sequence(to_regclass(own.key), c.key::name, (c.value -> 0)::bigint, (c.value -> 1)::bigint) AS issued_key
        WHERE issued_key IS NOT NULL));
    own record;
BEGIN
    SELECT * INTO no_row_reason, effect FROM muster.measure_mutation(mutation_id, arguments, argument_offset, checks);
    targets := '[]';
    FOR own IN SELECT * FROM jsonb_to_recordset(rewound) AS r ("table" text, name text, keys jsonb, issued_key bigint) LOOP
        PERFORM muster.resume_sequence(own.table::regclass, own.name::name, own.issued_key);
        CONTINUE WHEN effect -> 'keys' -> own.table -> own.name IS DISTINCT FROM own.keys;
        INSERT INTO muster.replayed_keys
        SELECT sequence_name, key
        FROM muster.list_generated_keys(own.table::regclass), generate_series((own.keys -> 0)::bigint, (own.keys -> 1)::bigint) AS key
        WHERE column_name = own.name ON CONFLICT DO NOTHING;
        CONTINUE WHEN NOT has_table_privilege(own.table, 'SELECT');
        targets := targets || to_jsonb(ARRAY(
            SELECT target || jsonb_build_object('old', jsonb_build_object(
                'row_id', (muster.read_target(target, false)).row_id, 'version', NULL))
            FROM generate_series((own.keys -> 0)::bigint, (own.keys -> 1)::bigint) AS key,
                 jsonb_build_object('table', own.table, 'key', jsonb_build_object(own.name, key::text)) AS target));
    END LOOP;
END $$;

-- Whether a row has `value` in a generated column, and may not be the row that had it at `known_at_us`.
CREATE OR REPLACE FUNCTION muster.is_key_in_doubt(table_id regclass, key_column name, value text, known_at_us bigint)
RETURNS boolean LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET row_security = off AS $$
DECLARE
    source record;
    present record;
    is_older boolean;
BEGIN
    PERFORM muster.check_node_role();
    SELECT * INTO source FROM muster.list_generated_keys(table_id) WHERE column_name = key_column;
    IF source.is_integer AND source.increment > 0 THEN
        IF value::bigint <= (SELECT last_value FROM muster.sequence_marks
                             WHERE sequence_name = source.sequence_name AND muster.get_microseconds(marked_at) <= known_at_us
                             ORDER BY marked_at DESC LIMIT 1)
            OR EXISTS (SELECT FROM muster.replayed_keys WHERE sequence_name = source.sequence_name AND key = value::bigint)
        THEN
            RETURN false;
        END IF;
    END IF;
    present := muster.read_target(jsonb_build_object('table', table_id, 'key', jsonb_build_object(key_column, value)), false);
    IF present.version IS NULL OR muster.find_version_time(present.row_xid, present.table_id) <= known_at_us
        OR EXISTS (SELECT FROM muster.replayed_rows
                   WHERE row_id = present.row_id AND value_hashes ? key_column AND written_by_us <= known_at_us)
    THEN
        RETURN false;
    END IF;
    -- A backup of an earlier version has no marks of its sequences, but it may have a row with a later key.
    IF source.is_integer AND source.increment > 0 THEN
        EXECUTE format('SELECT true FROM (SELECT xmin, tableoid FROM %1$s WHERE %2$I > $1 ORDER BY %2$I LIMIT 100) AS later
                        WHERE muster.find_version_time(xmin, tableoid) <= $2 LIMIT 1', table_id, key_column)
        INTO is_older USING value::bigint, known_at_us;
    END IF;
    RETURN is_older IS NULL;
EXCEPTION
WHEN data_exception THEN
    RETURN false;  -- The column cannot hold the value.
WHEN insufficient_privilege THEN
    RETURN true;
END $$;

-- Rejects a mutation whose arguments have a generated key that is in doubt. An argument stands for the
-- keys of its column and of those that it references. One without a column may stand for any column
-- of a table that the mutation changes.
CREATE OR REPLACE FUNCTION muster.check_key_arguments(
    mutation_id bigint, arguments text[], argument_offset integer, checks jsonb, known_at_us bigint)
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    table_name regclass;
BEGIN
    WITH RECURSIVE statements AS MATERIALIZED (
        SELECT own FROM muster.mutations, jsonb_array_elements(statements) AS own WHERE id = mutation_id),
    uses AS (
        SELECT (usage -> 'number')::integer AS number, usage FROM statements, jsonb_array_elements(own -> 'uses') AS usage
        WHERE usage ? 'number'),
    changed_tables (id) AS (
        SELECT to_regclass(own ->> 'table')::oid FROM statements
        UNION SELECT to_regclass(jsonb_object_keys(checks #> '{effect,counts}'))
        UNION SELECT oid FROM pg_class
        WHERE checks #> '{effect,counts}' IS NULL AND EXISTS (SELECT FROM statements WHERE own ->> 'action' = 'Call')
          AND oid >= 16384 AND relkind IN ('r', 'p') AND NOT relispartition AND relpersistence <> 't'
          AND relnamespace <> 'muster'::regnamespace),
    columns (number, table_id, column_number) AS (
        SELECT number, attrelid, attnum FROM uses, jsonb_array_elements_text(usage -> 'tables') AS name, pg_attribute
        WHERE attrelid = to_regclass(name) AND attname = (usage ->> 'column')::name
        UNION
        SELECT number, attrelid, attnum FROM uses AS own, changed_tables JOIN pg_attribute ON attrelid = id
        WHERE to_regtype(usage ->> 'type') = ANY ('{int2, int4, int8, numeric, json, jsonb}'::regtype[])
          AND atttypid = ANY ('{int2, int4, int8, numeric}'::regtype[]) AND attnum > 0
          AND NOT EXISTS (SELECT FROM uses WHERE number = own.number AND usage ->> 'column' IS NOT NULL)
        UNION
        SELECT number, confrelid, confkey[array_position(conkey, column_number)]
        FROM columns JOIN pg_constraint ON conrelid = table_id AND contype = 'f' AND column_number = ANY (conkey)),
    keys AS MATERIALIZED (
        SELECT DISTINCT table_id, column_name, value
        FROM columns JOIN pg_attribute ON (attrelid, attnum) = (table_id, column_number), muster.list_generated_keys(table_id),
             LATERAL (SELECT arguments[argument_offset + number]) AS a (argument), LATERAL (
                 SELECT (regexp_matches(argument, '-?\d+', 'g'))[1] WHERE is_integer
                 UNION ALL SELECT argument WHERE NOT is_integer
                 UNION ALL SELECT unnest(CASE WHEN NOT is_integer AND EXISTS (
                     SELECT FROM uses WHERE uses.number = columns.number AND usage ->> 'dimensions' = '[]')
                     THEN argument::text[] END)) AS v (value)
        WHERE column_name = attname AND value IS NOT NULL)
    SELECT table_id INTO table_name FROM keys WHERE muster.is_key_in_doubt(table_id, column_name, value, known_at_us) LIMIT 1;
    IF table_name IS NOT NULL THEN
        RAISE 'this write is older than a restore of the database, after which its key in % may belong to another row',
            table_name USING ERRCODE = 'MU003';
    END IF;
END $$;

-- The last mark from before the last restore, for a write whose own time is unknown.
CREATE OR REPLACE FUNCTION muster.find_backup_time() RETURNS timestamptz LANGUAGE sql AS $$
    SELECT max(marked_at) FROM muster.clock_marks
    WHERE NOT is_start AND marked_at < (SELECT max(declared_at) FROM muster.restores) AND epoch <> muster.get_epoch()
$$;

-- muster.check_key_arguments for a mutation that was pending at a restore. Its device had seen only
-- `known_epoch`. The database lacks that if the backup is older, or if it is another shard's.
CREATE OR REPLACE FUNCTION muster.check_pending_keys(
    mutation_id bigint, arguments text[], argument_offset integer, checks jsonb)
RETURNS void LANGUAGE sql AS $$
    SELECT muster.check_key_arguments(mutation_id, arguments, argument_offset, checks, muster.get_microseconds(known_at))
    FROM coalesce(
        (SELECT marked_at FROM muster.clock_marks WHERE epoch = (checks -> 'known_epoch')::bigint AND NOT is_start),
        (SELECT muster.find_backup_time() WHERE NOT EXISTS (SELECT FROM muster.shard_keys))) AS known_at
    WHERE known_at < (SELECT max(declared_at) FROM muster.restores)
$$;
