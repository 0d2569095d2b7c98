-- Records what a mutation did if its arguments do not determine that, and holds its replay to it.
-- An effect is a JSON object with:
--   counts     per table, the number of rows inserted and the number of all rows changed, unless
--              each statement changes exactly one
--   rows       a hash of the keys of the rows that statements without a key have updated or deleted
-- Recording reads no table of the application, and the search of the catalogs is part of the cached state.

-- Whether a statement in a WITH clause can return the `key_columns` of its table. It is evaluated once
-- per plan, as muster.are_calls_independent is.
CREATE OR REPLACE FUNCTION muster.can_return_keys(table_id regclass, key_columns name[]) RETURNS boolean
LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN
    RETURN cardinality(key_columns) = (
        SELECT count(*) FROM pg_class AS own JOIN pg_attribute ON attrelid = own.oid
        WHERE own.oid = table_id AND NOT relhasrules AND attname = ANY (key_columns)
          AND has_column_privilege(own.oid, attnum, 'SELECT'));
END $$;

CREATE OR REPLACE FUNCTION muster.format_relation(id oid) RETURNS text LANGUAGE sql STABLE
RETURN (pg_identify_object('pg_class'::regclass, id, 0)).identity;

-- Those of the relations `ids` whose schemas `code` can reach under the current search_path. With a schema per
-- tenant, thousands of others have the same names.
CREATE OR REPLACE FUNCTION muster.filter_by_schema(ids oid[], code text) RETURNS oid[] LANGUAGE plpgsql STABLE AS $$
DECLARE
    paths text := concat_ws(' ', current_setting('search_path'), (
        SELECT string_agg(array_to_string(proconfig, ' '), ' ') FROM pg_proc WHERE proname = ANY (ARRAY(SELECT muster.list_words(code)))));
BEGIN
    IF muster.has_dynamic_sql(code) OR code ~* '\m(search_path|set_config|schema)\M' OR paths ~ '\$user' THEN
        RETURN ids;
    END IF;
    RETURN ARRAY(SELECT c.oid FROM pg_class AS c JOIN pg_namespace AS n ON n.oid = relnamespace
                 WHERE c.oid = ANY (ids) AND (relkind = 'p' OR nspname !~ '^[a-z0-9_]+$'
                     OR nspname = ANY (ARRAY(SELECT muster.list_words(code || ' ' || paths))))
                 ORDER BY 1);
END $$;

-- What muster.measure_mutation reads for `statements`, or NULL if they have no recorded effect:
--   counted_ids  the tables whose rows it counts, unless it `counts_every_table`
--   has_members  one of those can have partitions or children
--   names        those of these tables
CREATE OR REPLACE FUNCTION muster.describe_effect_scope(statements jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
    code text;
    counted_ids oid[];
BEGIN
    IF statements @> '[{"action": "Call"}]' THEN
        code := muster.read_reachable_code(statements);
        counted_ids := muster.filter_by_schema(muster.list_named_relations(code, '{r, p}'), code);
    ELSE
        SELECT CASE WHEN bool_or(own -> 'row_count' <> 'null' OR own -> 'has_conflict_clause' = 'true') THEN array_agg(DISTINCT id) END
        INTO counted_ids
        FROM jsonb_array_elements(statements) AS own, CAST(to_regclass(own ->> 'table') AS oid) AS id WHERE id IS NOT NULL;
        IF counted_ids IS NULL AND NOT statements @> '[{"key": null}]' THEN
            RETURN NULL;
        END IF;
    END IF;
    RETURN (
        SELECT jsonb_build_object(
            'counted_ids', counted_ids::text, 'counts_every_table', muster.has_dynamic_sql(code),
            'has_members', bool_or(relkind = 'p' OR relhassubclass), 'names', array_agg(relname ORDER BY relname)::text)
        FROM pg_class WHERE oid = ANY (counted_ids));
END $$;

-- For each table in turn, the number of rows that the session has inserted, and of all that it has changed.
CREATE OR REPLACE FUNCTION muster.read_effect_counters(table_ids oid[]) RETURNS bigint[] LANGUAGE plpgsql STRICT AS $$
DECLARE
    id oid;
    counters bigint[] := '{}';
    inserted_count bigint;
BEGIN
    FOREACH id IN ARRAY table_ids LOOP
        inserted_count := pg_stat_get_xact_tuples_inserted(id);
        counters := array_append(counters, inserted_count);
        counters := array_append(counters, inserted_count + pg_stat_get_xact_tuples_updated(id) + pg_stat_get_xact_tuples_deleted(id));
    END LOOP;
    RETURN counters;
END $$;

-- Runs the mutation once, without its trials. Its `effect` is NULL unless `checks` records or compares it.
CREATE OR REPLACE FUNCTION muster.measure_mutation(
    mutation_id bigint, arguments text[], argument_offset integer, checks jsonb, OUT no_row_reason text, OUT effect jsonb)
LANGUAGE plpgsql AS $$
DECLARE
    scope jsonb := muster.get_cached_state(mutation_id) -> 'effect_scope';
    root_ids oid[] := scope ->> 'counted_ids';
    member_ids oid[] := root_ids;
    old_counters bigint[];
    present bigint[];
    name text;
    unused text;
BEGIN
    IF NOT checks ?| '{cursor, effect}' OR NOT current_setting('track_counts')::boolean THEN
        no_row_reason := muster.run_statements(mutation_id, arguments, argument_offset, checks);
        RETURN;
    END IF;
    IF scope -> 'counts_every_table' = 'true' THEN
        SELECT array_agg(coalesce(pg_partition_root(oid), oid)), array_agg(oid) INTO root_ids, member_ids FROM pg_class
        WHERE oid >= 16384 AND relkind = 'r' AND relpersistence <> 't' AND relnamespace <> 'muster'::regnamespace;
    ELSIF scope -> 'has_members' = 'true' AND root_ids IS NOT NULL THEN
        WITH RECURSIVE members (root_id, member_id) AS (
            SELECT id, id FROM unnest(root_ids) AS id
            UNION SELECT root_id, inhrelid FROM members JOIN pg_inherits ON inhparent = member_id)
        SELECT array_agg(root_id), array_agg(member_id) INTO root_ids, member_ids FROM members;
    END IF;
    old_counters := muster.read_effect_counters(member_ids);
    unused := set_config('muster.row_hashes', '', true);
    no_row_reason := muster.run_statements(mutation_id, arguments, argument_offset, checks);
    IF no_row_reason IS NOT NULL THEN
        RETURN;
    END IF;
    effect := jsonb_strip_nulls(jsonb_build_object(
        'counts', CASE WHEN root_ids IS NOT NULL THEN '{}'::jsonb END, 'rows', nullif(current_setting('muster.row_hashes'), '')));
    present := muster.read_effect_counters(member_ids);
    FOR index IN 1 .. coalesce(cardinality(member_ids), 0) LOOP
        CONTINUE WHEN present[2 * index] = old_counters[2 * index];
        name := muster.format_relation(root_ids[index]);
        effect['counts'][name] := to_jsonb(ARRAY[
            coalesce((effect -> 'counts' -> name -> 0)::bigint, 0) + present[2 * index - 1] - old_counters[2 * index - 1],
            coalesce((effect -> 'counts' -> name -> 1)::bigint, 0) + present[2 * index] - old_counters[2 * index]]);
    END LOOP;
END $$;

-- Has the result of muster.run_mutation. A node puts the effect into the mutation's receipt.
CREATE OR REPLACE FUNCTION muster.run_recorded_mutation(
    mutation_id bigint, arguments text[], argument_offset integer, checks jsonb, device uuid)
RETURNS text LANGUAGE plpgsql AS $$
DECLARE
    result record := muster.measure_mutation(mutation_id, arguments, argument_offset, checks);
    own_subject text := checks #>> '{cursor,subject}';
BEGIN
    IF result.effect <> '{}' THEN
        -- One write in 64 expires the device's effects.
        IF random() * 64 < 1 THEN
            DELETE FROM muster.write_effects
            WHERE (subject, device_id) = (own_subject, device) AND recorded_at < now() - interval '8 days';
        END IF;
        INSERT INTO muster.write_effects
        VALUES (own_subject, device, (checks #>> '{cursor,stream_id}')::uuid, (checks #> '{cursor,sequence}')::bigint, result.effect)
        ON CONFLICT (subject, device_id, stream_id, sequence) DO UPDATE SET effect = excluded.effect;
    END IF;
    RETURN result.no_row_reason;
END $$;

-- An upsert may update a row that it first inserted: the deletion between is then superseded. It may
-- not insert one that it first updated, because another writer may have deleted that since the restore.
-- `first_effect` is JSON's null if the receipt has none.
CREATE OR REPLACE FUNCTION muster.check_effect(first_effect jsonb, effect jsonb)
RETURNS void LANGUAGE plpgsql STRICT AS $$
BEGIN
    IF (CASE
        -- An older replay may yet change the rows that it would have changed.
        WHEN first_effect = 'null' THEN effect -> 'counts' = '{}'
        ELSE first_effect -> 'rows' <> effect -> 'rows' OR EXISTS (
            SELECT FROM jsonb_each(first_effect -> 'counts') AS first FULL JOIN jsonb_each(effect -> 'counts') AS own USING (key)
            WHERE own.value -> 1 IS DISTINCT FROM first.value -> 1 OR own.value -> 0 > first.value -> 0)
        END)
    THEN
        RAISE 'the database lost this write in a restore, and applying it again would not change the same rows'
        USING ERRCODE = 'MU003';
    END IF;
END $$;
