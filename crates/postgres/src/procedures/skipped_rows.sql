-- A statement with `-- rows: any` or `-- rows: at least one` can skip a row whose new version its device has predicted. The write is
-- applied, but counts as a rejection with the code `skipped` for the writes that were made before its verdict (hidden_dependencies.sql).

CREATE OR REPLACE FUNCTION muster.has_skipping_statement() RETURNS boolean LANGUAGE sql STABLE
RETURN muster.get_cached_outlines() @? '$[*].skippable_columns[*] ? (@ != null)';

-- The columns that `statements` may fail to change. One that they only compare counts if a trigger can assign it.
CREATE OR REPLACE FUNCTION muster.list_skippable_columns(statements jsonb) RETURNS TABLE (table_id oid, column_name text)
LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN QUERY
    SELECT DISTINCT to_regclass(statement ->> 'table')::oid, name
    FROM jsonb_array_elements(statements) AS statement, jsonb_array_elements_text(nullif(statement -> 'skippable_columns', 'null')) AS name
    WHERE statement -> 'updated' ? name OR muster.has_triggers(to_regclass(statement ->> 'table'), muster.get_events(statement));
END $$;

-- The columns of tables that `statements` compare with an argument. `is_target` says that only the target's row is compared.
CREATE OR REPLACE FUNCTION muster.list_compared_columns(statements jsonb) RETURNS TABLE (table_id oid, column_name text, is_target boolean)
LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN QUERY
    SELECT origin.table_id, origin_name, compared -> 'is_target' = 'true'
    FROM (SELECT DISTINCT jsonb_path_query(statements, '$[*].compared_columns[*] ? (@ != null)')) AS columns (compared),
         muster.list_column_origins(to_regclass(compared ->> 'table'), compared ->> 'name') AS origin;
END $$;

-- The write as one of muster.list_unknown_rejections, or NULL unless a statement has changed fewer rows than its `list_arguments`
-- have elements, or none without those, and a deployed statement compares its column. `row_counts` has a number for each statement with `skippable_columns`.
CREATE OR REPLACE FUNCTION muster.describe_skipped_write(mutation_id bigint, arguments text[], row_counts bigint[], call_ids bigint[])
RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
DECLARE
    mutation record := (SELECT deployed FROM muster.find_mutation(mutation_id) AS deployed);
    statement jsonb;
    row_count bigint;
BEGIN
    FOR statement, row_count IN
        SELECT * FROM ROWS FROM (jsonb_path_query(mutation.statements, '$[*] ? (exists (@.skippable_columns[*]))'), unnest(row_counts))
    LOOP
        CONTINUE WHEN row_count >= (
            SELECT coalesce(max(CASE WHEN member -> 'is_json' = 'false' THEN cardinality(argument::text[])
                                     WHEN json_typeof(argument::json) = 'array' THEN json_array_length(argument::json) END), 1)
            FROM jsonb_array_elements(statement -> 'list_arguments') AS member, LATERAL (SELECT arguments[(member -> 'number')::integer]) AS a (argument));
        IF EXISTS (SELECT FROM muster.list_skippable_columns(jsonb_build_array(statement))
                   JOIN muster.list_compared_columns(muster.get_cached_outlines()) USING (table_id, column_name))
        THEN
            RETURN jsonb_build_object('code', 'skipped', 'mutation', mutation.name, 'arguments', CASE
                WHEN mutation_id = 0 THEN muster.describe_calls(call_ids, arguments)
                ELSE jsonb_object(mutation.parameter_names, arguments[: cardinality(mutation.parameter_names)]) END);
        END IF;
    END LOOP;
    RETURN NULL;
END $$;

-- Like muster.list_unknown_rejections, for the writes that have skipped a row.
CREATE OR REPLACE FUNCTION muster.list_unknown_skips(basis jsonb, own_subject text, device uuid, stream uuid) RETURNS jsonb
LANGUAGE plpgsql STABLE AS $$
DECLARE
    first_sequence bigint := basis -> 'first_sequence';
    seen_at_us bigint := CASE WHEN first_sequence = 0 THEN muster.find_seen_time(basis) END;
BEGIN
    RETURN (
        SELECT jsonb_agg(effect -> 'skipped_write') FROM (
            SELECT effect FROM muster.write_effects
            WHERE (subject, device_id, stream_id) = (own_subject, device, stream) AND sequence >= first_sequence
            UNION ALL
            SELECT effect FROM muster.write_effects
            WHERE first_sequence = 0 AND (subject, device_id) = (own_subject, device) AND stream_id <> stream
              AND (muster.get_microseconds(muster.find_commit_time(xmin)) <= seen_at_us) IS NOT TRUE) AS effects
        WHERE effect ? 'skipped_write');
END $$;
