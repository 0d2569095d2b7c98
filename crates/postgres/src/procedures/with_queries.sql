-- A mutation's function runs the parts of a statement with WITH one after another. Where the schema can make that differ from
-- PostgreSQL's result, the mutation runs dynamically, and the parts *combined* as one statement.

-- Whether the WITH query `statement` can differ on its own: an AFTER trigger would run before the rest, or the text form of its row
-- would meet a constraint of a domain. A change of another table or of a domain discards no cached state, so it suffices that one can
-- get a trigger or a constraint. That does not hold under a role, whose policies see the change of a separate part.
CREATE OR REPLACE FUNCTION muster.needs_combination(statement jsonb) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
DECLARE
    target_id oid := to_regclass(statement ->> 'table');
    has_role boolean := statement -> 'role' <> 'null';
BEGIN
    RETURN EXISTS (
        SELECT FROM muster.list_reached_tables(statement, NULL) WHERE events <> 0 AND (table_id <> target_id AND NOT has_role OR EXISTS (
            -- The bits 2 and 64 are BEFORE and INSTEAD OF.
            SELECT FROM pg_trigger JOIN pg_proc AS p ON p.oid = tgfoid
            WHERE tgrelid = table_id AND tgtype & 66 = 0 AND tgtype & events <> 0 AND NOT tgisinternal AND NOT tginitdeferred
              AND tgenabled <> 'D' AND pronamespace <> 'muster'::regnamespace))
    ) OR statement #> '{combined,is_read}' = 'true' AND EXISTS (
        SELECT FROM pg_attribute JOIN pg_type AS t ON t.oid = atttypid LEFT JOIN pg_type AS element ON element.oid = t.typelem
        WHERE attrelid = target_id AND attnum > 0 AND coalesce(element.typtype, t.typtype) IN ('d', 'c')
    ) AND (NOT has_role OR EXISTS (SELECT FROM pg_constraint WHERE contypid <> 0 AND NOT convalidated));
END $$;

-- The first and the last number of the parts of each statement that must run combined. PostgreSQL allows no rule in such a one.
CREATE OR REPLACE FUNCTION muster.list_combined_ranges(statements jsonb) RETURNS TABLE (first_number integer, last_number integer)
LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN QUERY
    SELECT min(number)::integer, max(number)::integer FROM (
        SELECT statement, number, count(*) FILTER (WHERE statement #> '{combined,is_continued}' = 'false') OVER (ORDER BY number DESC) AS group_number
        FROM jsonb_array_elements(statements) WITH ORDINALITY AS s (statement, number) WHERE statement ? 'combined') AS parts
    GROUP BY group_number
    HAVING bool_or(CASE WHEN statement #> '{combined,is_continued}' = 'true' THEN muster.needs_combination(statement) END)
       AND NOT bool_or(EXISTS (SELECT FROM pg_rewrite WHERE ev_class = to_regclass(statement ->> 'table') AND ev_type <> '1'));
END $$;

-- By the number of its first part, the SQL of each combined statement. It returns a JSON array with the row count, the written rows
-- and the hash of the keys of each part. A part with a wrong row count must keep the later ones from running, because their errors
-- could reveal a row. Only an error can, so the statement then fails to parse a text with `stop_marker` and the counts so far.
CREATE OR REPLACE FUNCTION muster.format_combined_statements(
    statements jsonb, column_lists text[], arguments text[], records_effects boolean, stop_marker text)
RETURNS text[] LANGUAGE plpgsql AS $$
DECLARE
    parts record;
    statement jsonb;
    texts text[];
    sql text;
    source_sql text;
    rows_name text;
    count_sql text;
    key_sql text;
    returns_rows boolean;
    queries text[];
    counts text[];
    results text[];
    branches text;
BEGIN
    FOR parts IN SELECT * FROM muster.list_combined_ranges(statements) LOOP
        SELECT '{}', '{}', '{}', '' INTO queries, counts, results, branches;
        FOR number IN parts.first_number .. parts.last_number LOOP
            statement := statements -> (number - 1);
            sql := muster.format_statement(statement -> 'combined', arguments, NULL, column_lists[number]);
            source_sql := muster.format_statement(statement #> '{combined,source}', arguments, NULL, NULL);
            rows_name := concat('muster_rows_', number - parts.first_number);
            count_sql := format('(SELECT count(*) FROM %s)', rows_name);
            key_sql := (SELECT string_agg(format('%I.%I', statement ->> 'alias', own), ', ') FROM unnest(muster.list_returned_key(statement)) AS own);
            returns_rows := records_effects AND statement -> 'has_unknown_targets' = 'true' AND statement ->> 'action' NOT IN ('Guard', 'Call');
            IF source_sql IS NOT NULL THEN
                queries := queries || format('%s_source AS MATERIALIZED (%s)', rows_name, source_sql);
                sql := format('WITH muster_source AS (TABLE %s_source) %s', rows_name, sql);
                count_sql := format('greatest(%s, (SELECT count(*) FROM %s_source))', count_sql, rows_name);
            END IF;
            queries := queries || format('%s AS MATERIALIZED (%s %s)', rows_name, sql, 'RETURNING ' || CASE
                WHEN statement ->> 'action' IN ('Guard', 'Call') THEN NULL
                WHEN returns_rows OR statement #> '{combined,is_read}' = 'true' THEN format('%I.*', statement ->> 'alias')
                ELSE coalesce(key_sql, '1') END);
            counts := counts || count_sql;
            results := results || format('jsonb_build_array(%s, %s, %s)', count_sql,
                CASE WHEN returns_rows THEN format('(SELECT jsonb_agg(%s.*) FROM %1$s)', rows_name) ELSE 'NULL' END,
                CASE WHEN key_sql IS NULL THEN 'NULL' ELSE format(
                    '(SELECT bit_xor(hashtextextended(ROW(%s)::text COLLATE "C", 0)) FROM %s AS %I)', key_sql, rows_name, statement ->> 'alias') END);
            branches := branches || format('WHEN %1$s %2$s OR %1$s <> (%3$s) THEN to_jsonb(concat(%4$L, jsonb_build_array(jsonb_build_array(%5$s)))::integer) ',
                count_sql, CASE statement ->> 'row_count' WHEN 'Any' THEN '< 0' WHEN 'AtLeastOne' THEN '= 0' ELSE '<> 1' END,
                coalesce(muster.format_statement(statement -> 'key_count', arguments, NULL, NULL), 'NULL'),
                stop_marker, array_to_string(counts, '), jsonb_build_array('));
        END LOOP;
        texts[parts.first_number] := format('WITH %s SELECT CASE %s ELSE jsonb_build_array(%s) END',
            array_to_string(queries, ', '), branches, array_to_string(results, ', '));
    END LOOP;
    RETURN texts;
END $$;
