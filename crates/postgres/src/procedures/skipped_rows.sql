-- An applied write can skip a row whose new version its device has predicted. It then diverges (divergences.sql), and is a *skip* if:
--   a row count shows it, for a statement with `-- rows: any` or `-- rows: at least one` (the state has `may_skip`);
--   it meets an unseen version of a statement's row, and assigns a compared column conditionally (`has_conditional_version`);
--   it meets such a version, and undeclared code keeps a value that the statement replaces.
-- A skip counts as a rejection with the code `skipped`. A write is a *possible skip* if nothing can show that:
--   a statement may leave out any rows (`inexact_scopes`), unless it `is_only_insert` of its table and that has got a row;
--   it has undeclared code, and reads a table of which it changes no row. The scope then has the `functions` that did.
-- That is common without any conflict, so it rejects no write for a version of the device's own, or one that is newer than the skip.

-- The columns that `statements` may fail to change. One that they only compare counts if a trigger can assign it.
CREATE OR REPLACE FUNCTION muster.list_skippable_columns(statements jsonb) RETURNS TABLE (table_id oid, column_name text)
LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN QUERY
    SELECT DISTINCT to_regclass(statement ->> 'table')::oid, name
    FROM jsonb_array_elements(statements) AS statement, jsonb_array_elements_text(nullif(statement -> 'skippable_columns', 'null')) AS name
    WHERE statement -> 'updated' ? name OR muster.has_triggers(to_regclass(statement ->> 'table'), muster.get_events(statement));
END $$;

-- The columns of tables that `statements` compare with an argument, or also with another column, in which one can be stored.
-- `is_target` says that only the target's row is compared.
CREATE OR REPLACE FUNCTION muster.list_compared_columns(statements jsonb, includes_pairs boolean)
RETURNS TABLE (table_id oid, column_name text, is_target boolean) LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN QUERY
    SELECT origin.table_id, origin_name, compared -> 'is_target' = 'true'
    FROM (SELECT DISTINCT jsonb_path_query(statements, '$[*].compared_columns[*] ? (@ != null)')
          UNION SELECT jsonb_path_query(statements, '$[*].paired_columns[*] ? (@ != null)') WHERE includes_pairs) AS columns (compared),
         muster.list_column_origins(to_regclass(compared ->> 'table'), compared ->> 'name') AS origin;
END $$;

-- The members of the state of `mutation` that this file describes. Only a column that a deployed statement compares can be a version.
CREATE OR REPLACE FUNCTION muster.describe_skips(mutation record) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
    IF mutation.applies_after_restore OR NOT mutation.statements @?
        '$[*] ? (exists (@.skippable_columns[*]) || exists (@.inexact_columns[*]) || exists (@.conditional[*]))'
    THEN
        RETURN jsonb_build_object('may_skip', nullif(mutation.statements @? '$[*].skippable_columns[*]', false));
    END IF;
    RETURN (
        WITH compared AS MATERIALIZED (
            SELECT DISTINCT table_id, column_name
            FROM jsonb_array_elements(muster.get_cached_outlines()) AS outline, muster.list_compared_columns(jsonb_build_array(outline), false)
            WHERE outline -> 'compared_columns' <> '[]' AND CASE WHEN is_target THEN muster.has_version_form(outline, column_name) END),
        assigned AS (
            SELECT kind, table_id, column_name, statement ->> 'action' = 'Insert' AND (statement -> 'row_count' = 'null' OR statement -> 'key' <> 'null') AND 1 = (
                       SELECT count(*) FROM jsonb_array_elements(mutation.statements) AS other WHERE other -> 'table' = statement -> 'table') AS is_only_insert
            FROM jsonb_array_elements(mutation.statements) AS statement, unnest('{inexact_columns, conditional}'::text[]) AS kind,
                 jsonb_array_elements_text(statement -> kind) AS name, muster.list_column_origins(to_regclass(statement ->> 'table'), name) AS origin
            JOIN compared USING (table_id) WHERE column_name = origin_name)
        SELECT jsonb_build_object(
            'may_skip', nullif(mutation.statements @? '$[*].skippable_columns[*]', false),
            'has_conditional_version', (SELECT true FROM assigned WHERE kind = 'conditional' LIMIT 1),
            'inexact_scopes', (SELECT jsonb_agg(DISTINCT jsonb_build_object('table_id', table_id, 'columns', ARRAY[column_name], 'is_only_insert', is_only_insert))
                               FROM assigned WHERE kind = 'inexact_columns')));
END $$;

-- The `skipped_write` of an effect.
CREATE OR REPLACE FUNCTION muster.describe_skip(mutation_id bigint, arguments text[], call_ids bigint[]) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN (SELECT jsonb_build_object('code', 'skipped', 'mutation', name, 'arguments', CASE
                WHEN mutation_id = 0 THEN muster.describe_calls(call_ids, arguments)
                ELSE jsonb_object(parameter_names, arguments[: cardinality(parameter_names)]) END)
            FROM muster.find_mutation(mutation_id));
END $$;

-- `write` is described at muster.run_observed_mutation.
CREATE OR REPLACE FUNCTION muster.record_skip(write jsonb, skip jsonb) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO muster.write_effects AS old
    VALUES (write ->> 'subject', (write ->> 'device')::uuid, (write ->> 'stream_id')::uuid, (write -> 'sequence')::bigint, jsonb_build_object('skipped_write', skip))
    ON CONFLICT (subject, device_id, stream_id, sequence) DO UPDATE SET effect = old.effect || excluded.effect;
END $$;

CREATE OR REPLACE FUNCTION muster.record_possible_skips(write jsonb, scopes jsonb, start_time timestamptz) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO muster.possible_skips AS old
    SELECT write ->> 'subject', (write ->> 'device')::uuid, sha256(convert_to((scope || named)::text, 'UTF8')),
           scope || named || jsonb_build_object('file_id', pg_relation_filenode(table_id), 'numbers', coalesce(write -> 'numbers', '[]')),
           (write ->> 'stream_id')::uuid, (write -> 'sequence')::bigint, start_time
    FROM jsonb_array_elements(scopes) AS scope, CAST(scope ->> 'table_id' AS oid) AS table_id, jsonb_build_object('table', muster.format_relation(table_id)) AS named
    ON CONFLICT (subject, device_id, scope_hash) DO UPDATE
    SET scope = jsonb_set(excluded.scope, '{numbers}', to_jsonb(muster.merge_numbers(ARRAY(SELECT jsonb_array_elements_text(write -> 'numbers')), ARRAY(
            SELECT jsonb_array_elements_text(old.scope -> 'numbers')
            WHERE write #> '{basis,first_sequence}' = '0' OR old.stream_id = excluded.stream_id AND to_jsonb(old.sequence) >= write #> '{basis,first_sequence}')))),
        stream_id = excluded.stream_id, sequence = excluded.sequence, started_at = excluded.started_at;
END $$;

-- The length of the longest of the statement's `list_arguments`, or 1 without one.
CREATE OR REPLACE FUNCTION muster.count_elements(statement jsonb, arguments text[]) RETURNS integer LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN
    RETURN (
        SELECT coalesce(max(CASE WHEN member -> 'is_json' = 'false' THEN cardinality(argument::text[])
                                 WHEN json_typeof(argument::json) = 'array' THEN json_array_length(argument::json) END), 1)
        FROM jsonb_array_elements(statement -> 'list_arguments') AS member, LATERAL (SELECT arguments[(member -> 'number')::integer]) AS a (argument));
END $$;

-- The result of muster.describe_skip, or NULL unless a statement has changed fewer rows than its `list_arguments` have elements, or none
-- without those, and a deployed statement compares its column. `row_counts` has a number for each statement with `skippable_columns`.
-- It rejects a transaction if a later call of it may compare that row.
CREATE OR REPLACE FUNCTION muster.describe_skipped_write(mutation_id bigint, arguments text[], row_counts bigint[], call_ids bigint[])
RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
DECLARE
    mutation record := (SELECT deployed FROM muster.find_mutation(mutation_id) AS deployed);
    statement jsonb;
    row_count bigint;
    is_skip boolean := false;
BEGIN
    FOR statement, row_count IN
        SELECT * FROM ROWS FROM (jsonb_path_query(mutation.statements, '$[*] ? (exists (@.skippable_columns[*]))'), unnest(row_counts))
    LOOP
        CONTINUE WHEN row_count >= muster.count_elements(statement, arguments);
        CONTINUE WHEN NOT EXISTS (SELECT FROM muster.list_skippable_columns(jsonb_build_array(statement))
                                  JOIN muster.list_compared_columns(muster.get_cached_outlines(), true) USING (table_id, column_name));
        is_skip := true;
        IF EXISTS (
            SELECT FROM jsonb_array_elements(mutation.statements) AS later
            WHERE later -> 'call_number' > statement -> 'call_number' AND NOT EXISTS (
                SELECT FROM jsonb_each_text(muster.describe_key(statement) -> 'parameters')
                WHERE later -> 'table' = statement -> 'table' AND arguments[value::integer] <> arguments[(muster.describe_key(later) -> 'parameters' ->> key)::integer])
              AND EXISTS (SELECT FROM muster.list_skippable_columns(jsonb_build_array(statement))
                          JOIN muster.list_compared_columns(jsonb_build_array(later), true) USING (table_id, column_name)))
        THEN
            RAISE 'call % of the transaction has skipped a row whose version a later call compares', statement -> 'call_number' USING ERRCODE = 'MU004';
        END IF;
    END LOOP;
    RETURN CASE WHEN is_skip THEN muster.describe_skip(mutation_id, arguments, call_ids) END;
END $$;
