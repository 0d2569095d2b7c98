-- Records what a mutation did if its arguments do not determine that, and holds its replay to it.
-- An effect is a JSON object with:
--   counts  per table, the number of rows inserted and the number of all rows changed
--   keys    per table and column, the first and the last key that a sequence gave to the inserted rows
--   rows    a hash of the keys of the rows that statements without a key have updated or deleted

-- Whether a statement in a WITH clause can return the `key_columns` of its table.
CREATE OR REPLACE FUNCTION muster.can_return_keys(table_name text, key_columns name[]) RETURNS boolean
LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN cardinality(key_columns) = (
        SELECT count(*) FROM pg_class JOIN pg_attribute ON attrelid = oid
        WHERE oid = to_regclass(table_name) AND NOT relhasrules AND attname = ANY (key_columns)
          AND has_column_privilege(oid, attnum, 'SELECT'));
END $$;

-- Per table id, the session's counts. A call may change any table.
CREATE OR REPLACE FUNCTION muster.read_effect_counters(statements jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
    root_ids oid[];
    member_ids oid[];
BEGIN
    IF statements @> '[{"action": "Call"}]' THEN
        SELECT array_agg(coalesce(pg_partition_root(oid), oid)), array_agg(oid) INTO root_ids, member_ids FROM pg_class
        WHERE oid >= 16384 AND relkind = 'r' AND relpersistence <> 't' AND relnamespace <> 'muster'::regnamespace
          AND pg_stat_get_xact_tuples_inserted(oid) + pg_stat_get_xact_tuples_updated(oid)
              + pg_stat_get_xact_tuples_deleted(oid) > 0;
    ELSE
        WITH RECURSIVE members (root_id, member_id) AS (
            SELECT id, id FROM jsonb_array_elements(statements) AS own, CAST(to_regclass(own ->> 'table') AS oid) AS id
            WHERE id IS NOT NULL
            UNION SELECT root_id, inhrelid FROM members JOIN pg_inherits ON inhparent = member_id)
        SELECT array_agg(root_id), array_agg(member_id) INTO root_ids, member_ids FROM members;
    END IF;
    RETURN (
        SELECT jsonb_object_agg(root_id, counts) FROM (
            SELECT root_id, ARRAY[
                sum(pg_stat_get_xact_tuples_inserted(id)),
                sum(pg_stat_get_xact_tuples_inserted(id) + pg_stat_get_xact_tuples_updated(id) + pg_stat_get_xact_tuples_deleted(id))]
            FROM unnest(root_ids, member_ids) AS own (root_id, id) GROUP BY root_id) AS sums (root_id, counts));
END $$;

-- Runs the mutation. Its `effect` is NULL if trials would be counted with it.
CREATE OR REPLACE FUNCTION muster.measure_mutation(
    mutation_id bigint, arguments text[], argument_offset integer, checks jsonb, OUT no_row_reason text, OUT effect jsonb)
LANGUAGE plpgsql AS $$
DECLARE
    own_statements jsonb;
    old_counters jsonb;
    own record;
BEGIN
    IF checks ?| '{rejected_writes, recorded_arguments}' OR NOT checks ?| '{cursor, effect}'
        OR NOT current_setting('track_counts')::boolean
    THEN
        no_row_reason := muster.run_after_trials(mutation_id, arguments, argument_offset, checks);
        RETURN;
    END IF;
    own_statements := (SELECT statements FROM muster.mutations WHERE id = mutation_id);
    old_counters := muster.read_effect_counters(own_statements);
    PERFORM set_config('muster.row_hashes', '', true);
    no_row_reason := muster.run_after_trials(mutation_id, arguments, argument_offset, checks);
    IF no_row_reason IS NOT NULL THEN
        RETURN;
    END IF;
    effect := jsonb_build_object('counts', '{}'::jsonb, 'rows', nullif(current_setting('muster.row_hashes'), ''));
    FOR own IN
        SELECT key::oid AS id, (pg_identify_object('pg_class'::regclass, key::oid, 0)).identity AS name,
               (value -> 0)::bigint - coalesce((old_counters -> key -> 0)::bigint, 0) AS inserted_count,
               (value -> 1)::bigint - coalesce((old_counters -> key -> 1)::bigint, 0) AS row_count
        FROM jsonb_each(muster.read_effect_counters(own_statements)) WHERE value IS DISTINCT FROM old_counters -> key
    LOOP
        effect['counts'][own.name] := to_jsonb(ARRAY[own.inserted_count, own.row_count]);
        IF own.inserted_count > 0 THEN
            effect['keys'][own.name] := muster.read_generated_keys(own.id, own.inserted_count);
        END IF;
    END LOOP;
    effect := jsonb_strip_nulls(effect);
END $$;

-- Has the result of muster.run_mutation. A node puts the effect into the mutation's receipt.
CREATE OR REPLACE FUNCTION muster.run_recorded_mutation(
    mutation_id bigint, arguments text[], argument_offset integer, checks jsonb, device uuid)
RETURNS text LANGUAGE plpgsql AS $$
DECLARE
    result record := muster.measure_mutation(mutation_id, arguments, argument_offset, checks);
    own_subject text := checks #>> '{cursor,subject}';
BEGIN
    IF result.effect IS NOT NULL THEN
        DELETE FROM muster.write_effects
        WHERE (subject, device_id) = (own_subject, device) AND recorded_at < now() - interval '8 days';
        INSERT INTO muster.write_effects
        VALUES (own_subject, device, (checks #>> '{cursor,stream_id}')::uuid, (checks #> '{cursor,sequence}')::bigint, result.effect)
        ON CONFLICT (subject, device_id, stream_id, sequence) DO UPDATE SET effect = excluded.effect;
    END IF;
    RETURN result.no_row_reason;
END $$;

-- An upsert may update a row that it first inserted: the deletion between is then superseded. It may
-- not insert one that it first updated, because another writer may have deleted that since the restore.
-- `first_effect` is JSON's null if the receipt has none.
CREATE OR REPLACE FUNCTION muster.check_effect(mutation_id bigint, first_effect jsonb, effect jsonb)
RETURNS void LANGUAGE plpgsql STRICT AS $$
BEGIN
    IF (CASE
        -- An older replay may yet change the rows that it would have changed.
        WHEN first_effect = 'null' THEN effect -> 'counts' = '{}' AND EXISTS (
            SELECT FROM muster.mutations, jsonb_array_elements(statements) AS own
            WHERE id = mutation_id AND (own ->> 'action' = 'Update' OR own -> 'key' = 'null'))
        ELSE first_effect -> 'rows' <> effect -> 'rows' OR EXISTS (
            SELECT FROM jsonb_each(first_effect -> 'counts') AS first FULL JOIN jsonb_each(effect -> 'counts') AS own USING (key)
            WHERE own.value -> 1 IS DISTINCT FROM first.value -> 1 OR own.value -> 0 > first.value -> 0)
        END)
    THEN
        RAISE 'the database lost this write in a restore, and applying it again would not change the same rows'
        USING ERRCODE = 'MU003';
    END IF;
END $$;
