-- Lets PostgreSQL itself show that a guard does not read what a rejected write would have written. A
-- *traced* trial reads each table with the rows that the device predicted, and fails when it evaluates
-- one of their written or unknown values, or when such a row passes all conditions. If it ends, its
-- result cannot depend on those values, whatever views, aggregates and WITH queries lie between.

-- Each row that a statement of `rejections` would have written: its `table`, the `written` columns and its
-- known `values`. An updated row also has the `updated` columns, and its `key`, which is empty if it is unknown.
CREATE OR REPLACE FUNCTION muster.list_rejected_rows(rejections jsonb) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN (
        SELECT jsonb_agg(DISTINCT jsonb_strip_nulls(jsonb_build_object('table', statement -> 'table') || own))
        FROM muster.list_rejected_calls(rejections), LATERAL (
            SELECT CASE WHEN statement -> 'has_unknown_targets' = 'false' THEN jsonb_strip_nulls(muster.create_key(statement, arguments))
                        WHEN shown_row -> 'predicted_key' = '{}' THEN muster.create_selection(statement, arguments)
                        ELSE coalesce(shown_row -> 'predicted_key', '{}') END,
                   ARRAY(SELECT jsonb_array_elements_text(statement -> 'updated' || (statement -> 'generated'))),
                   CASE WHEN statement -> 'has_unknown_targets' = 'false' OR shown_row -> 'predicted_key' <> '{}'
                        THEN coalesce(shown_row -> 'values', '{}') ELSE '{}' END OFFSET 0
        ) AS target (key, updated, known), LATERAL (
            SELECT jsonb_build_object(
                'written', statement -> 'written' || '"*"',
                'values', muster.create_key(jsonb_build_object('key', statement -> 'inserted_arguments'), arguments))
            WHERE statement ->> 'action' = 'Insert'
            UNION ALL
            SELECT jsonb_build_object('written', '["*"]'::jsonb, 'values', known || key)
            WHERE statement ->> 'action' = 'Delete'
            UNION ALL
            SELECT jsonb_build_object(
                'written', updated, 'updated', updated, 'key', key, 'values', (known || key) - updated)
            WHERE statement -> 'updated' <> '[]'
            UNION ALL
            SELECT '{"values": {}}' WHERE statement IS NULL) AS r (own));
END $$;

-- A condition that fails for every value of `input_sql`. The planner evaluates cheaper conditions first. It calls
-- no function of the schema muster, which a policy role cannot use.
CREATE OR REPLACE FUNCTION muster.format_failing_condition(input_sql text) RETURNS text LANGUAGE sql IMMUTABLE
RETURN 'pg_catalog.to_tsvector(''pg_catalog.simple'', pg_catalog.concat(' || input_sql || '))::text::boolean';

-- A query for the table with `rejected_rows`. Rows with the same known columns share a branch, so that
-- the planner knows which conditions are cheap.
CREATE OR REPLACE FUNCTION muster.format_traced_table(table_id regclass, rejected_rows jsonb) RETURNS text
LANGUAGE plpgsql STABLE STRICT AS $$
BEGIN
    RETURN (
        WITH columns AS (SELECT * FROM pg_attribute WHERE attrelid = table_id AND attnum > 0 AND NOT attisdropped),
        groups AS (
            SELECT jsonb_agg(own -> 'values') AS members FROM jsonb_array_elements(rejected_rows) AS own
            GROUP BY ARRAY(SELECT jsonb_object_keys(own -> 'values'))),
        updates AS (
            SELECT name, string_agg(DISTINCT coalesce(condition, 'true'), ' OR ') AS condition
            FROM jsonb_array_elements(rejected_rows) AS own, jsonb_array_elements_text(own -> 'updated') AS name,
                 LATERAL (SELECT string_agg(format('%I = %L', key, value), ' AND ') FROM jsonb_each_text(own -> 'key')) AS k (condition)
            GROUP BY name)
        SELECT string_agg(format(
            'SELECT %s FROM pg_catalog.jsonb_array_elements(%L) AS muster_row WHERE %s UNION ALL ', (
                SELECT string_agg(format(
                    CASE WHEN members -> 0 ? attname THEN '(muster_row ->> %1$L)::%2$s AS %1$I' ELSE '(%3$s)::text::%2$s AS %1$I' END,
                    attname, format_type(atttypid, atttypmod), muster.format_failing_condition('muster_row')), ', ' ORDER BY attnum)
                FROM columns),
            members, muster.format_failing_condition('muster_row')), '') || (
                SELECT format('SELECT %s FROM %s', string_agg(format(
                    CASE WHEN condition IS NULL THEN '%I' ELSE 'CASE WHEN CASE WHEN %2$s THEN %3$s ELSE true END THEN %1$I END' END,
                    attname, condition, muster.format_failing_condition(quote_ident(attname))), ', ' ORDER BY attnum), table_id)
                FROM columns LEFT JOIN updates ON name = attname)
        FROM groups);
END $$;

-- A query for a table or view with `rejected_rows`. Each has the `table_ids` in which a guard can read it. The result
-- is NULL if the relation has none of them, and it fails if the relation's definition cannot stand in for it.
CREATE OR REPLACE FUNCTION muster.format_traced_relation(relation_id regclass, rejected_rows jsonb, has_role boolean) RETURNS text
LANGUAGE plpgsql STABLE STRICT SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    rule_id oid := (SELECT oid FROM pg_rewrite WHERE ev_class = relation_id AND ev_type = '1');
    definition text;
    input record;
    pattern text;
    input_queries text[] := '{}';
BEGIN
    IF rule_id IS NULL THEN
        RETURN muster.format_traced_table(relation_id, (
            SELECT jsonb_agg(own) FROM jsonb_array_elements(rejected_rows) AS own
            WHERE own -> 'table_ids' ?| ARRAY(SELECT table_id::text FROM muster.list_column_origins(relation_id, '*'))));
    END IF;
    -- Under this search_path, every table has its schema. Keywords are in upper case, and aliases are not.
    definition := replace(rtrim(pg_get_viewdef(relation_id), ';'), '%', '%%');
    FOR input IN
        SELECT c.oid AS id, c.oid::regclass::text AS name, relname, muster.format_traced_relation(c.oid, rejected_rows, has_role) AS query
        FROM pg_class AS c WHERE c.oid <> relation_id AND c.oid = ANY (ARRAY(
            SELECT refobjid FROM pg_depend WHERE (classid, objid, refclassid) = ('pg_rewrite'::regclass, rule_id, 'pg_class'::regclass)))
    LOOP
        CONTINUE WHEN input.query IS NULL;
        pattern := '(?<=[ (])' || regexp_replace(replace(input.name, '%', '%%'), '[[:punct:]]', '\\\&', 'g');
        -- A view reads with the policies of its owner, and a materialized view has older rows. The range tables of the
        -- rule must have the input exactly as often as the text has its name, or a replacement would miss or invent a use.
        IF has_role OR (SELECT relkind <> 'v' FROM pg_class WHERE oid = relation_id)
            OR regexp_count(definition, pattern || '(?![\w$"])') IS DISTINCT FROM
               (SELECT nullif(muster.count_table_uses(ev_action, input.id), 0) FROM pg_rewrite WHERE oid = rule_id)
        THEN
            RAISE 'view % cannot be traced', relation_id USING ERRCODE = 'MU000';
        END IF;
        input_queries := input_queries || ARRAY[input.query, input.relname::text];
        definition := regexp_replace(definition, pattern || '(?= [a-z_"])', format('(%%%s$s)', cardinality(input_queries) - 1), 'g');
        definition := regexp_replace(definition, pattern || '(?![\w$"])',
                                     format('(%%%s$s) %%%s$I', cardinality(input_queries) - 1, cardinality(input_queries)), 'g');
    END LOOP;
    RETURN CASE WHEN input_queries <> '{}' THEN format(definition, VARIADIC input_queries) END;
END $$;

-- Whether a trial traces the relation of a use. Otherwise a condition on its current row tells which rows it reads.
CREATE OR REPLACE FUNCTION muster.is_traced(relation_use jsonb, assumptions jsonb) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
    IF NOT assumptions ? 'rejected_rows' OR relation_use -> 'is_traceable' IS DISTINCT FROM 'true' THEN
        RETURN false;
    END IF;
    RETURN relation_use -> 'reads_other_rows' = 'true'
        OR EXISTS (SELECT FROM pg_class WHERE oid = to_regclass(relation_use ->> 'table') AND relkind = 'v');
END $$;

-- What a trial has in place of a relation's name. `traced_columns` are those of its comparisons.
CREATE OR REPLACE FUNCTION muster.format_trial_relation(relation_use jsonb, assumptions jsonb) RETURNS text
LANGUAGE plpgsql STABLE AS $$
DECLARE
    relation_id oid;
    rejected_rows jsonb;
    query text;
BEGIN
    IF NOT muster.is_traced(relation_use, assumptions) THEN
        RETURN relation_use ->> 'table';
    END IF;
    relation_id := to_regclass(relation_use ->> 'table');
    WITH origins AS MATERIALIZED (
        SELECT DISTINCT table_id, origin_name FROM jsonb_array_elements_text(relation_use -> 'traced_columns') AS name,
            muster.list_column_origins(relation_id, nullif(name, relation_use ->> 'alias')))
    SELECT jsonb_agg(own || jsonb_build_object('table_ids', ids)) INTO rejected_rows
    FROM jsonb_array_elements(assumptions -> 'rejected_rows') AS own,
         LATERAL (SELECT array_agg(table_id::text) FROM origins WHERE muster.writes_column(own, table_id, origin_name)) AS t (ids)
    WHERE ids IS NOT NULL;
    query := muster.format_traced_relation(relation_id, rejected_rows, relation_use -> 'has_role' = 'true');
    IF query IS NULL AND rejected_rows IS NOT NULL THEN
        RAISE 'relation % cannot be traced', relation_id::regclass USING ERRCODE = 'MU000';
    END IF;
    RETURN coalesce('(' || query || ')', relation_use ->> 'table');
END $$;
