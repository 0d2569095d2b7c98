-- Records what a mutation did if its arguments do not determine that, and holds its replay to it.
-- An effect is a JSON object with:
--   counts     per table, the number of rows inserted and the number of all rows changed, unless
--              each statement changes exactly one
--   rows       a hash of the keys of the rows that statements without a key have updated or deleted
--   skipped_write  the result of muster.describe_skipped_write, which no receipt has
-- Recording reads no table of the application.

-- Whether a statement in a WITH clause can return the `key_columns` of its table. It is evaluated once
-- per plan, as muster.cache_table_versions is.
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

-- What muster.measure_mutation reads for `statements`, or NULL if they have no recorded effect:
--   counts_every_table  a function can change any table
--   counted_ids         otherwise, the tables whose rows it counts
--   has_members         one of those can have partitions or children
--   names               those of these tables
CREATE OR REPLACE FUNCTION muster.describe_effect_scope(statements jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
    counted_ids oid[];
BEGIN
    IF statements @> '[{"action": "Call"}]' THEN
        RETURN '{"counts_every_table": true}';
    END IF;
    SELECT CASE WHEN bool_or(own -> 'row_count' <> 'null' OR own -> 'has_conflict_clause' = 'true') THEN array_agg(DISTINCT id) END
    INTO counted_ids
    FROM jsonb_array_elements(statements) AS own, CAST(to_regclass(own ->> 'table') AS oid) AS id WHERE id IS NOT NULL;
    IF counted_ids IS NULL AND NOT statements @> '[{"key": null}]' THEN
        RETURN NULL;
    END IF;
    RETURN (
        SELECT jsonb_build_object(
            'counted_ids', counted_ids::text, 'has_members', bool_or(relkind = 'p' OR relhassubclass),
            'names', array_agg(relname ORDER BY relname)::text)
        FROM pg_class WHERE oid = ANY (counted_ids));
END $$;

CREATE OR REPLACE FUNCTION muster.read_table_ids() RETURNS oid[] LANGUAGE plpgsql VOLATILE AS $$
BEGIN
    RETURN ARRAY(SELECT oid FROM pg_class WHERE oid >= 16384 AND relkind = 'r' AND relpersistence <> 't' AND relnamespace <> 'muster'::regnamespace);
END $$;

-- For each of `table_ids` that this session has changed, the number of rows `inserted`, `written` and `deleted`. The written
-- ones are inserted or updated. NULL stands for every table of the application.
CREATE OR REPLACE FUNCTION muster.count_session_changes(table_ids oid[] DEFAULT NULL) RETURNS jsonb LANGUAGE plpgsql AS $$
BEGIN
    table_ids := coalesce(table_ids, muster.read_table_ids());
    RETURN (
        SELECT coalesce(jsonb_object_agg(id, jsonb_build_object('inserted', inserted, 'written', inserted + updated, 'deleted', deleted)), '{}')
        FROM (SELECT id, pg_stat_get_xact_tuples_inserted(id), pg_stat_get_xact_tuples_updated(id), pg_stat_get_xact_tuples_deleted(id)
              FROM unnest(table_ids) AS id) AS counts (id, inserted, updated, deleted)
        WHERE inserted + updated + deleted > 0);
END $$;

-- The changes since muster.count_session_changes has returned `old_counts` for the same `table_ids`.
CREATE OR REPLACE FUNCTION muster.list_new_changes(old_counts jsonb, table_ids oid[] DEFAULT NULL)
RETURNS TABLE (id oid, inserted bigint, written bigint, deleted bigint) LANGUAGE plpgsql AS $$
BEGIN
    RETURN QUERY
    SELECT key::oid, (value -> 'inserted')::bigint - coalesce((old_counts -> key -> 'inserted')::bigint, 0),
           (value -> 'written')::bigint - coalesce((old_counts -> key -> 'written')::bigint, 0),
           (value -> 'deleted')::bigint - coalesce((old_counts -> key -> 'deleted')::bigint, 0)
    FROM jsonb_each(muster.count_session_changes(table_ids)) WHERE value IS DISTINCT FROM old_counts -> key;
END $$;

-- The number of rows of the table that this session has inserted, updated or deleted since it last reported its statistics.
CREATE OR REPLACE FUNCTION muster.count_changed_rows(table_id oid) RETURNS bigint LANGUAGE sql
RETURN pg_stat_get_xact_tuples_inserted(table_id) + pg_stat_get_xact_tuples_updated(table_id) + pg_stat_get_xact_tuples_deleted(table_id);

-- Runs the mutation once, without its trials. Its `effect` is NULL unless `checks` records or compares it.
CREATE OR REPLACE FUNCTION muster.measure_mutation(
    mutation_id bigint, arguments text[], argument_offset integer, checks jsonb, OUT no_row_reason text, OUT effect jsonb)
LANGUAGE plpgsql AS $$
DECLARE
    scope jsonb := muster.get_cached_state(mutation_id) -> 'effect_scope';
    root_ids oid[] := scope ->> 'counted_ids';
    member_ids oid[] := root_ids;
    is_counted boolean := root_ids IS NOT NULL OR scope ? 'counts_every_table';
    -- Per element of `member_ids`, the results of pg_stat_get_xact_tuples_inserted and muster.count_changed_rows.
    old_inserted_counts bigint[];
    old_changed_counts bigint[];
    name text;
    skipped_write jsonb;
    unused text;
BEGIN
    IF NOT checks ?| '{cursor, effect}' OR NOT current_setting('track_counts')::boolean THEN
        no_row_reason := muster.run_statements(mutation_id, arguments, argument_offset, checks);
        RETURN;
    END IF;
    IF scope ? 'counts_every_table' THEN
        member_ids := muster.get_cached_table_ids();
    ELSIF scope -> 'has_members' = 'true' AND root_ids IS NOT NULL THEN
        WITH RECURSIVE members (root_id, member_id) AS (
            SELECT id, id FROM unnest(root_ids) AS id
            UNION SELECT root_id, inhrelid FROM members JOIN pg_inherits ON inhparent = member_id)
        SELECT array_agg(root_id), array_agg(member_id) INTO root_ids, member_ids FROM members;
    END IF;
    -- Most writes count one or two tables, for which starting a query costs more than these loops.
    FOR index IN 1 .. coalesce(cardinality(member_ids), 0) LOOP
        old_inserted_counts[index] := pg_stat_get_xact_tuples_inserted(member_ids[index]);
        old_changed_counts[index] := muster.count_changed_rows(member_ids[index]);
    END LOOP;
    unused := set_config('muster.row_hashes', '', true) || set_config('muster.row_counts', '', true);
    no_row_reason := muster.run_statements(mutation_id, arguments, argument_offset, checks);
    IF no_row_reason IS NOT NULL THEN
        RETURN;
    END IF;
    effect := jsonb_strip_nulls(jsonb_build_object(
        'counts', CASE WHEN is_counted THEN '{}'::jsonb END, 'rows', nullif(current_setting('muster.row_hashes'), '')));
    IF current_setting('muster.row_counts') <> '' THEN
        skipped_write := muster.describe_skipped_write(mutation_id, arguments[argument_offset + 1:],
            string_to_array(current_setting('muster.row_counts'), ' ')::bigint[], (checks ->> 'call_ids')::bigint[]);
        IF skipped_write IS NOT NULL THEN
            effect['skipped_write'] := skipped_write;
            unused := set_config('muster.has_skipped', 'on', true);
        END IF;
    END IF;
    FOR index IN 1 .. coalesce(cardinality(member_ids), 0) LOOP
        CONTINUE WHEN muster.count_changed_rows(member_ids[index]) = old_changed_counts[index];
        name := muster.format_relation(coalesce(root_ids[index], pg_partition_root(member_ids[index]), member_ids[index]));
        effect['counts'][name] := to_jsonb(ARRAY[
            coalesce((effect -> 'counts' -> name -> 0)::bigint, 0) + pg_stat_get_xact_tuples_inserted(member_ids[index]) - old_inserted_counts[index],
            coalesce((effect -> 'counts' -> name -> 1)::bigint, 0) + muster.count_changed_rows(member_ids[index]) - old_changed_counts[index]]);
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
        -- One write in 64 expires the device's effects. A skip stays as a rejection does, because the device may be offline without its verdict.
        IF random() * 64 < 1 THEN
            DELETE FROM muster.write_effects
            WHERE (subject, device_id) = (own_subject, device) AND recorded_at < now() - interval '8 days' AND NOT effect ? 'skipped_write';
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
