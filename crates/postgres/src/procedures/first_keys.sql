-- Gives the rows of a replayed insert their first keys, by making the sequences issue those again, or
-- by supplying them in place of a default.

-- Whether statement `index` of a replay should supply the first values of `key_columns`. No other row
-- can have got those, because they are not generated keys.
CREATE OR REPLACE FUNCTION muster.can_supply_key(index integer, table_id regclass, key_columns name[])
RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
    RETURN jsonb_array_length(nullif(current_setting('muster.first_keys', true), '')::jsonb -> index::text) = 1
        AND NOT EXISTS (SELECT FROM muster.list_generated_keys(table_id) WHERE column_name = ANY (key_columns))
        AND cardinality(key_columns) = (
            SELECT count(*) FROM pg_attribute JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum)
            WHERE attrelid = table_id AND attname = ANY (key_columns) AND has_column_privilege(table_id, attnum, 'INSERT')
              AND CASE attgenerated WHEN '' THEN muster.append_called_code(pg_get_expr(adbin, 0)) ~* 'random|uuid|\mnow\M|_timestamp' END);
END $$;

-- A policy's role may be unable to read the row that it inserts. If the default of `key_column` is a random
-- UUID, this adds one to `keys` for statement `index` to supply: the first one in a replay, or else a new one.
CREATE OR REPLACE FUNCTION muster.add_random_key(keys jsonb, index integer, table_id regclass, key_column name, role_name name)
RETURNS jsonb LANGUAGE plpgsql AS $$
BEGIN
    IF EXISTS (
        SELECT FROM pg_attribute JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum), pg_roles AS own
        WHERE (attrelid, attname, rolname) = (table_id, key_column, role_name) AND has_column_privilege(own.oid, table_id, attnum, 'INSERT')
          AND pg_get_expr(adbin, adrelid) ~ '^((pg_catalog|public|extensions)\.)?(gen_random_uuid|uuid_generate_v4|uuidv4)\(\)$')
    THEN
        keys := coalesce(keys, '{}') || jsonb_build_object(index, coalesce(
            nullif(current_setting('muster.first_keys', true), '')::jsonb -> index::text,
            jsonb_build_array(jsonb_build_object(key_column, pg_catalog.gen_random_uuid()))));
        PERFORM set_config('muster.inserted_keys', keys::text, true);
    END IF;
    RETURN keys;
END $$;

-- Keeps other transactions from the sequence until the commit. Unlike those of setval, the effects of
-- ALTER SEQUENCE are undone by a rollback. Returns false if the sequence cannot be altered.
CREATE OR REPLACE FUNCTION muster.lock_sequence(sequence_id regclass) RETURNS boolean LANGUAGE plpgsql
SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM muster.check_node_role();
    EXECUTE format('ALTER SEQUENCE %s INCREMENT %s', sequence_id, (SELECT seqincrement FROM pg_sequence WHERE seqrelid = sequence_id));
    RETURN true;
EXCEPTION WHEN insufficient_privilege THEN
    RETURN false;
END $$;

-- Whether no row has a key from `first_key` to `last_key`, in `table_ids` or any table whose default uses the sequence.
CREATE OR REPLACE FUNCTION muster.are_keys_free(id regclass, table_ids oid[], first_key bigint, last_key bigint)
RETURNS boolean LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET row_security = off AS $$
DECLARE
    key record;
    is_taken boolean := false;
BEGIN
    PERFORM muster.check_node_role();
    FOR key IN
        SELECT table_id::regclass, column_name FROM (
            SELECT unnest(table_ids)
            UNION SELECT coalesce(pg_partition_root(adrelid)::oid, adrelid) FROM pg_depend JOIN pg_attrdef AS own ON own.oid = objid
            WHERE (refclassid, refobjid, classid) = ('pg_class'::regclass, id, 'pg_attrdef'::regclass)
        ) AS tables (table_id), muster.list_generated_keys(table_id) WHERE sequence_id = id AND is_integer
    LOOP
        EXECUTE format('SELECT EXISTS (SELECT FROM %s WHERE %I BETWEEN $1 AND $2)', key.table_id, key.column_name)
        INTO is_taken USING least(first_key, last_key), greatest(first_key, last_key);
        EXIT WHEN is_taken;
    END LOOP;
    RETURN NOT is_taken;
EXCEPTION WHEN insufficient_privilege THEN
    RETURN false;
END $$;

-- Makes the locked sequence issue `first_key` next. Returns the argument of muster.resume_sequence.
CREATE OR REPLACE FUNCTION muster.rewind_sequence(sequence_id regclass, first_key bigint) RETURNS bigint
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    issued_key bigint;
BEGIN
    PERFORM muster.check_node_role();
    EXECUTE format('SELECT last_value - (NOT is_called)::integer * seqincrement FROM %s, pg_sequence WHERE seqrelid = $1', sequence_id)
    INTO issued_key USING sequence_id;
    EXECUTE format('ALTER SEQUENCE %s RESTART %s', sequence_id, first_key);
    RETURN issued_key;
END $$;

-- Makes the sequence continue after `issued_key`, unless it is further.
CREATE OR REPLACE FUNCTION muster.resume_sequence(sequence_id regclass, issued_key bigint)
RETURNS void LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM muster.check_node_role();
    EXECUTE format('SELECT setval($1, CASE WHEN seqincrement > 0 THEN greatest(last_value, $2) ELSE least(last_value, $2) END)
                    FROM %s, pg_sequence WHERE seqrelid = $1', sequence_id) USING sequence_id, issued_key;
END $$;

-- Runs a replay as muster.measure_mutation does. `ranges` has, by the id of a locked sequence, the
-- first and the last value that it should issue. `repeated_ranges` are those that it did.
CREATE OR REPLACE FUNCTION muster.run_with_ranges(
    mutation_id bigint, arguments text[], argument_offset integer, checks jsonb, ranges jsonb,
    OUT no_row_reason text, OUT effect jsonb, OUT repeated_ranges jsonb)
LANGUAGE plpgsql AS $$
DECLARE
    issued_keys jsonb := (SELECT jsonb_object_agg(key, muster.rewind_sequence(key::oid, (value -> 0)::bigint)) FROM jsonb_each(ranges));
BEGIN
    -- An earlier attempt may have left the same currval.
    DISCARD SEQUENCES;
    SELECT * INTO no_row_reason, effect FROM muster.measure_mutation(mutation_id, arguments, argument_offset, checks);
    repeated_ranges := (SELECT jsonb_object_agg(key, value) FROM jsonb_each(ranges)
                        WHERE value -> 1 = effect -> 'sequences' -> muster.format_relation(key::oid) -> 1);
    PERFORM muster.resume_sequence(key::oid, value::bigint) FROM jsonb_each(issued_keys);
END $$;

-- The effect of muster.run_with_ranges, which is rolled back, or NULL if the mutation fails.
CREATE OR REPLACE FUNCTION muster.probe_ranges(
    mutation_id bigint, arguments text[], argument_offset integer, checks jsonb, ranges jsonb)
RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
    own_effect jsonb;
BEGIN
    SELECT effect INTO own_effect FROM muster.run_with_ranges(mutation_id, arguments, argument_offset, checks, ranges);
    RAISE USING ERRCODE = 'MU000';
EXCEPTION
WHEN lock_not_available OR transaction_rollback OR insufficient_resources THEN
    RAISE;
WHEN OTHERS OR assert_failure THEN
    RETURN own_effect;
END $$;

-- The argument of muster.run_with_ranges. Other writers may have had some of the values between those
-- that the first effect has, so those are known only if the mutation takes one value, or all of them.
CREATE OR REPLACE FUNCTION muster.find_first_ranges(mutation_id bigint, arguments text[], argument_offset integer, checks jsonb)
RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
    scope jsonb := muster.get_cached_state(mutation_id) -> 'effect_scope';
    own record;
    probed_effect jsonb;
    probed_range jsonb;
    first_key bigint;
    ranges jsonb := '{}';
    indirect_ids text[];
BEGIN
    FOR own IN
        SELECT seqrelid AS id, name, CASE seqcache WHEN 1 THEN (range -> 0)::bigint END AS first_key, (range -> 1)::bigint AS last_key
        FROM pg_sequence, muster.format_relation(seqrelid) AS name, jsonb_extract_path(checks, 'effect', 'sequences', name) AS range
        WHERE seqrelid = ANY ((scope ->> 'sequence_ids')::oid[]) AND range IS NOT NULL ORDER BY seqrelid
    LOOP
        CONTINUE WHEN NOT muster.lock_sequence(own.id);
        first_key := own.last_key;
        IF own.first_key IS DISTINCT FROM own.last_key THEN
            probed_range := muster.probe_ranges(mutation_id, arguments, argument_offset, checks, '{}') -> 'sequences' -> own.name;
            first_key := own.last_key - ((probed_range -> 1)::bigint - (probed_range -> 0)::bigint);
            CONTINUE WHEN (first_key IN (own.first_key, own.last_key)) IS NOT TRUE;
        END IF;
        IF muster.are_keys_free(own.id, (scope ->> 'inserted_ids')::oid[], first_key, own.last_key) THEN
            ranges[own.id::text] := to_jsonb(ARRAY[first_key, own.last_key]);
        END IF;
    END LOOP;
    -- Only an attempt shows whether a key that is computed from a sequence's value is free.
    indirect_ids := ARRAY(SELECT id FROM unnest((scope ->> 'indirect_sequence_ids')::text[]) AS id WHERE ranges ? id);
    IF indirect_ids <> '{}' THEN
        probed_effect := muster.probe_ranges(mutation_id, arguments, argument_offset, checks, ranges);
        IF probed_effect IS NULL OR probed_effect -> 'counts' IS DISTINCT FROM checks #> '{effect,counts}' THEN
            RETURN ranges - indirect_ids;
        END IF;
    END IF;
    RETURN ranges;
END $$;

-- Runs a replay as muster.measure_mutation does. `targets` are the rows that got their first keys.
CREATE OR REPLACE FUNCTION muster.run_with_first_keys(
    mutation_id bigint, arguments text[], argument_offset integer, checks jsonb,
    OUT no_row_reason text, OUT effect jsonb, OUT targets jsonb)
LANGUAGE plpgsql AS $$
DECLARE
    ranges jsonb;
BEGIN
    PERFORM set_config('muster.first_keys', coalesce(checks #>> '{effect,keys}', ''), true);
    SELECT * INTO no_row_reason, effect, ranges
    FROM muster.run_with_ranges(mutation_id, arguments, argument_offset, checks, checks -> 'first_ranges');
    PERFORM set_config('muster.first_keys', '', true);
    targets := '[]';
    IF (effect ?| '{keys, sequences}') IS NOT TRUE THEN
        RETURN;
    END IF;
    WITH inserted AS MATERIALIZED (
        SELECT to_regclass(statements -> number::integer ->> 'table')::oid AS table_id, key,
               keys = checks #> ARRAY['effect', 'keys', number] AS is_first
        FROM muster.mutations, jsonb_each(effect -> 'keys') AS own (number, keys), jsonb_array_elements(keys) AS key
        WHERE id = mutation_id),
    recorded AS MATERIALIZED (
        SELECT table_id, muster.record_key(table_id, column_name, own.key, 0, (checks #> '{effect,epoch}')::bigint) AS key
        FROM unnest((muster.get_cached_state(mutation_id) #>> '{effect_scope,inserted_ids}')::oid[]) AS tables (table_id),
             muster.list_generated_keys(table_id), jsonb_extract_path(ranges, sequence_id::text) AS range, LATERAL (
                 SELECT key FROM inserted
                 WHERE inserted.table_id = tables.table_id AND (is_first AND key ? column_name OR range IS NOT NULL)
                 UNION ALL
                 SELECT jsonb_build_object(column_name, value::text)
                 FROM pg_sequence, generate_series((range -> 0)::bigint, (range -> 1)::bigint, seqincrement) AS value
                 WHERE seqrelid = sequence_id AND is_integer
                   AND NOT EXISTS (SELECT FROM inserted WHERE inserted.table_id = tables.table_id AND key ->> column_name = value::text)) AS own)
    SELECT coalesce(jsonb_agg(target || jsonb_build_object('old', jsonb_build_object(
        'row_id', (muster.read_target(target, false)).row_id, 'version', NULL))), '[]')
    INTO targets FROM (TABLE recorded UNION SELECT table_id, key FROM inserted WHERE is_first) AS own,
        jsonb_build_object('table', muster.format_relation(table_id), 'key', key) AS target
    WHERE key <> '{}' AND has_table_privilege(table_id, 'SELECT');
END $$;
