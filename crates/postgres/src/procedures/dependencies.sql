-- A device names every earlier write that a guard may rest on. If one is rejected, an argument may be
-- the value that it predicted, and match the row only by accident. A *trial* runs the mutation as if
-- the arguments differed from each such value. The mutation is independent if that changes nothing.
-- A trial never makes an equality true, so it reaches no row that the claims exclude.
-- These functions are PL/pgSQL, because PostgreSQL before 18 plans an SQL function at each call.

-- The types whose equal values have equal texts, under a deterministic collation.
CREATE OR REPLACE FUNCTION muster.list_canonical_types() RETURNS regtype[] LANGUAGE sql IMMUTABLE
RETURN '{smallint, integer, bigint, uuid, text, varchar, date}'::regtype[];

-- The key of a statement's target, or `{}` without one. A value that is not a plain argument is NULL.
CREATE OR REPLACE FUNCTION muster.create_key(statement jsonb, arguments text[]) RETURNS jsonb
LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN
    RETURN (SELECT coalesce(jsonb_object_agg(key, arguments[value::integer]), '{}')
            FROM jsonb_each_text(nullif(statement -> 'key', 'null')));
END $$;

-- The values that all rows of an update or delete have before and after it.
CREATE OR REPLACE FUNCTION muster.create_selection(statement jsonb, arguments text[]) RETURNS jsonb LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN
    RETURN muster.create_key(jsonb_build_object('key', statement -> 'exact_equalities'), arguments)
        - ARRAY(SELECT jsonb_array_elements_text(statement -> 'written'));
END $$;

-- The known values that an insert has in each unique index. The row that already has them is the one
-- that an upsert updates, and the one that a later guard finds in place of the inserted row.
CREATE OR REPLACE FUNCTION muster.list_unique_keys(statement jsonb, arguments text[]) RETURNS SETOF jsonb
LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN QUERY
    SELECT coalesce(jsonb_object_agg(attname, argument) FILTER (WHERE is_plain OR typcategory = 'S'), '{}')
    FROM pg_index JOIN pg_attribute ON attrelid = indrelid JOIN pg_type AS t ON t.oid = atttypid, LATERAL (
        SELECT attnum = ANY (indkey[0 : indnkeyatts - 1]), (statement -> 'inserted' ->> attname)::integer
    ) AS own (is_plain, number), LATERAL (SELECT arguments[number]) AS a (argument)
    WHERE statement ->> 'action' = 'Insert' AND indrelid = to_regclass(statement ->> 'table') AND indisunique
      AND NOT (indisprimary AND statement -> 'key' <> 'null')
      AND (is_plain OR indexprs::text ~ (':varattno ' || attnum || ' '))
    GROUP BY indexrelid
    -- A NULL or a value that the server generates equals no other.
    HAVING bool_and(statement -> 'inserted' ? attname AND (number IS NULL OR argument IS NOT NULL OR indnullsnotdistinct));
END $$;

-- Each statement of `rejections`, with its arguments and the row for which the device predicted it. A rejection
-- names its mutation, so each version with those parameters counts. Without one, the statement is NULL.
CREATE OR REPLACE FUNCTION muster.list_rejected_calls(rejections jsonb)
RETURNS TABLE (code text, statement jsonb, arguments text[], shown_row jsonb) LANGUAGE plpgsql STABLE AS $$
BEGIN
    rejections := muster.split_transactions(rejections);
    RETURN QUERY
    WITH definitions AS MATERIALIZED (
        SELECT name, parameter_names, own - '{trial, uses, names}'::text[] || jsonb_build_object('calls', own #> '{names,calls}') AS part
        FROM muster.mutations LEFT JOIN jsonb_array_elements(statements) AS own ON true
        WHERE name IN (SELECT jsonb_array_elements(rejections) ->> 'mutation'))
    SELECT rejection ->> 'code', part, own, (
        SELECT shown FROM jsonb_array_elements(nullif(rejection -> 'shown_rows', 'null')) AS shown
        WHERE shown -> 'table' = part -> 'table' AND CASE
            WHEN shown -> 'predicted_key' <> '{}' THEN part -> 'key' = 'null' AND part ->> 'action' <> 'Insert'
            WHEN part -> 'key' = 'null' THEN shown -> 'values' @> muster.create_selection(part, own)
            ELSE part -> 'has_unknown_targets' = 'false' AND shown -> 'values' @> muster.create_key(part, own) END
        ORDER BY shown -> 'predicted_key' = '{}' LIMIT 1)
    FROM jsonb_array_elements(rejections) AS rejection
    LEFT JOIN definitions ON name = rejection ->> 'mutation' AND rejection -> 'arguments' ?& parameter_names,
    LATERAL (SELECT ARRAY(SELECT rejection -> 'arguments' ->> own_name FROM unnest(parameter_names) AS own_name)) AS a (own);
END $$;

-- The `table`, the known columns of a `key`, and the `written` columns of each statement of `rejections`. An empty
-- object stands for any value. Inserts and deletes also write `*`, which rows the table has. A statement without a key
-- stands for the row for which it was predicted, and for those that have the values of its equalities now.
CREATE OR REPLACE FUNCTION muster.list_rejected_statements(rejections jsonb) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN (
        SELECT jsonb_agg(DISTINCT jsonb_strip_nulls(jsonb_build_object(
            'table', statement -> 'table', 'key', key, 'is_approximate', is_approximate,
            'inserted', CASE WHEN statement -> 'has_conflict_clause' = 'false' AND statement ->> 'action' = 'Insert' AND code <> '23505'
                THEN muster.create_key(jsonb_build_object('key', statement -> 'inserted'), arguments) END,
            'written', CASE WHEN is_row_set THEN '["*"]' ELSE statement -> 'written' END)))
        FROM muster.list_rejected_calls(rejections), LATERAL (
            SELECT NULL::jsonb, false, true WHERE statement ->> 'action' IN ('Insert', 'Delete')
            UNION ALL
            SELECT coalesce(shown_row -> 'predicted_key', '{}') || muster.create_key(statement, arguments), false, false
            WHERE (statement ->> 'action' = 'Insert' AND statement -> 'key' = 'null') IS NOT TRUE
            UNION ALL
            SELECT muster.create_key(jsonb_build_object('key', statement -> 'equalities'), arguments), true, false
            WHERE shown_row -> 'predicted_key' <> '{}'
            UNION ALL
            SELECT muster.list_unique_keys(statement, arguments), true, false
            WHERE statement ->> 'action' = 'Insert') AS k (key, is_approximate, is_row_set));
END $$;

-- The `rejected_writes` of a mutation whose rejected dependencies are `listed`. A device lists only the first 128
-- rejected writers of a column, so that many stand for all its rejections since, and too many of those for any value.
CREATE OR REPLACE FUNCTION muster.describe_rejections(listed jsonb) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
    IF jsonb_array_length(listed) >= 128 THEN
        WITH streams AS MATERIALIZED (
            SELECT stream_id, min(sequence) AS first_sequence, min(rejected_at) AS first_time
            FROM jsonb_populate_recordset(NULL::muster.rejections, listed) GROUP BY 1)
        SELECT CASE WHEN count(*) < 2000 THEN jsonb_agg(later) ELSE '[{}]' END INTO listed FROM (
            SELECT own.* FROM muster.rejections AS own LEFT JOIN streams USING (stream_id)
            WHERE (subject, device_id) = (listed #>> '{0,subject}', (listed #>> '{0,device_id}')::uuid)
              -- The margin is for the clock of another primary.
              AND (sequence >= first_sequence OR rejected_at >= (
                  SELECT min(other.first_time) - interval '1 hour' FROM streams AS other WHERE other.stream_id <> own.stream_id))
            LIMIT 2000) AS later;
    END IF;
    RETURN (SELECT jsonb_agg(own) FROM jsonb_to_recordset(listed) AS own (code text, mutation text, arguments jsonb, shown_rows jsonb));
END $$;

-- Whether a rejected statement or row writes the column, which is NULL for the whole row.
CREATE OR REPLACE FUNCTION muster.writes_column(statement jsonb, table_id oid, column_name text) RETURNS boolean LANGUAGE sql STABLE
RETURN coalesce(statement -> 'written' ? column_name, statement -> 'written' <> '["*"]', true)
    AND (to_regclass(statement ->> 'table') = table_id) IS NOT FALSE;

-- The query of a view's pg_node_tree, or each branch of its set operation. `origins` has for each column the `table`
-- and the `number` of the column that it shows, or null if it is computed or depends on other rows.
CREATE OR REPLACE FUNCTION muster.list_view_branches(view_id oid, view_tree text)
RETURNS TABLE (tree text, origins jsonb) LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN QUERY
    WITH parts AS (
        SELECT own[1] AS part, number, sum(CASE left(own[1], 1) WHEN '{' THEN 1 ELSE -1 END) OVER (ORDER BY number) AS depth
        FROM regexp_matches(view_tree, '[{}](?:[^{}\\]|\\.)*', 'g') WITH ORDINALITY AS m (own, number)),
    numbered AS (
        SELECT part, number, depth - query_depth AS depth,
               count(*) FILTER (WHERE depth = query_depth AND starts_with(part, '{QUERY ')) OVER (ORDER BY number) AS branch
        FROM parts, (SELECT CASE WHEN bool_or(depth = 1 AND part LIKE '%:setOperations ') THEN 3 ELSE 1 END FROM parts) AS q (query_depth)),
    branches AS (
        SELECT string_agg(part, '' ORDER BY number) AS content,
               string_agg(part, '' ORDER BY number) FILTER (WHERE depth IN (0, 1)) AS own_content
        FROM numbered WHERE branch > 0 GROUP BY branch)
    SELECT content, (
        SELECT jsonb_object_agg(attname, CASE
            WHEN entry[3] <> '0' AND content !~ ':hasWindowFuncs true|:limit(Count|Offset) \{|:groupingSets \('
             AND regexp_count(content, ':hasDistinctOn true') = (own_content ~ ':hasDistinctOn true'
                 AND own_content ~ (':distinctClause \([^)]*:tleSortGroupRef ' || entry[1] || ' '))::integer
            THEN jsonb_build_object('table', entry[2], 'number', entry[3]) END)
        FROM pg_attribute, regexp_match(
            own_content, ':resno ' || attnum || ' :resname \S+ :ressortgroupref (\d+) :resorigtbl (\d+) :resorigcol (\d+)') AS entry
        WHERE attrelid = view_id AND attnum > 0)
    FROM branches;
END $$;

-- The number of range table entries for `table_id` in the pg_node_tree `tree`.
CREATE OR REPLACE FUNCTION muster.count_table_uses(tree text, table_id oid) RETURNS integer LANGUAGE sql STABLE
RETURN regexp_count(tree, ':relid ' || table_id || ' (:inh \w+ )?:relkind');

-- The columns of tables that a relation shows as `column_name`. That can be `*` for which rows it has, or NULL for
-- its whole row. `key_names` has the relation's name for each column of the same row, and is NULL if they are equal.
CREATE OR REPLACE FUNCTION muster.list_column_origins(relation_id oid, column_name text)
RETURNS TABLE (table_id oid, origin_name text, key_names jsonb) LANGUAGE plpgsql STABLE AS $$
DECLARE
    rule record;
    branch_tree text;
    origins jsonb;
    origin jsonb;
BEGIN
    SELECT oid, ev_action::text AS tree INTO rule FROM pg_rewrite WHERE ev_class = relation_id AND ev_type = '1';
    IF NOT FOUND THEN
        RETURN QUERY
        WITH RECURSIVE members (id) AS (SELECT relation_id UNION SELECT inhrelid FROM members JOIN pg_inherits ON inhparent = id)
        SELECT id, column_name, NULL::jsonb FROM (TABLE members UNION SELECT pg_partition_ancestors(relation_id)::oid) AS own;
        RETURN;
    END IF;
    FOR branch_tree, origins IN SELECT * FROM muster.list_view_branches(relation_id, rule.tree) LOOP
        origin := nullif(origins -> column_name, 'null');
        RETURN QUERY SELECT DISTINCT source.table_id, source.origin_name, (
            SELECT coalesce(jsonb_object_agg(coalesce(inner_name.key, attname), own.key), '{}')
            FROM jsonb_each(origins) AS own
            JOIN pg_attribute ON (attrelid, attnum) = ((own.value ->> 'table')::oid, (own.value ->> 'number')::smallint)
            LEFT JOIN jsonb_each_text(source.key_names) AS inner_name ON inner_name.value = attname
            WHERE attrelid = inputs.id AND (source.key_names IS NULL OR inner_name.key IS NOT NULL)
              -- Two uses of a table can show different rows.
              AND muster.count_table_uses(branch_tree, inputs.id) = 1 AND strpos(branch_tree, ':cteList (') = 0)
        FROM (
            -- A computed column may depend on all that the view reads.
            SELECT DISTINCT refobjid, unnest(ARRAY[attname::text, CASE WHEN origin IS NULL THEN '*' END])
            FROM pg_depend LEFT JOIN pg_attribute ON (attrelid, attnum) = (refobjid, refobjsubid)
            WHERE (classid, objid, refclassid) = ('pg_rewrite'::regclass, rule.oid, 'pg_class'::regclass) AND refobjid <> relation_id
              AND (origins ? column_name OR column_name = '*') IS NOT FALSE
              AND (origin = jsonb_build_object('table', refobjid::text, 'number', refobjsubid::text)) IS NOT FALSE
        ) AS inputs (id, name), muster.list_column_origins(id, name) AS source WHERE name IS NOT NULL;
    END LOOP;
END $$;

-- Whether the JSON array `column_names` includes a unique key of the relation.
CREATE OR REPLACE FUNCTION muster.has_unique_key(relation_id oid, column_names jsonb) RETURNS boolean
LANGUAGE plpgsql STABLE STRICT AS $$
BEGIN
    RETURN EXISTS (
        SELECT FROM muster.list_column_origins(relation_id, column_names ->> 0) JOIN pg_index ON indrelid = table_id
        WHERE indisunique AND indpred IS NULL AND indexprs IS NULL AND NOT EXISTS (
            SELECT FROM pg_attribute WHERE attrelid = indrelid AND attnum = ANY (indkey[0 : indnkeyatts - 1])
            AND (column_names ? CASE WHEN key_names IS NULL THEN attname ELSE key_names ->> attname END) IS NOT TRUE));
END $$;

-- Those of `rejections` whose rows the mutation may read, or NULL. A device lists every writer for a guard through a view. One is left
-- out if it only updates rows by key, and each relation that shows their table has a column of that key equated with another value.
CREATE OR REPLACE FUNCTION muster.filter_rejections(mutation_id bigint, arguments text[], rejections jsonb) RETURNS jsonb
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET jit = off AS $$
BEGIN
    RETURN (
        WITH reads AS MATERIALIZED (
            SELECT table_id, key_names, (
                       SELECT jsonb_object_agg(key, arguments[value::text::integer]) FROM jsonb_each(relation -> 'equalities')
                       WHERE to_regtype(muster.find_argument_type(statement, value)) = ANY (muster.list_canonical_types())) AS texts
            FROM muster.find_mutation(mutation_id), jsonb_array_elements(statements) AS statement, jsonb_array_elements(statement -> 'relations') AS relation,
                 muster.list_column_origins(to_regclass(relation ->> 'table'), NULL)),
        -- A rejection of `name` is relevant if it has the `texts` of one of these, by parameter.
        matches AS MATERIALIZED (
            SELECT name, coalesce((
                       SELECT jsonb_strip_nulls(jsonb_object_agg(value, texts -> CASE WHEN key_names IS NULL THEN key ELSE key_names ->> key END))
                       FROM jsonb_each_text(muster.describe_key(statement, parameter_names) -> 'parameters') WHERE is_update AND NOT statement -> 'written' ? key), '{}') AS texts
            FROM muster.mutations CROSS JOIN jsonb_array_elements(statements) AS statement CROSS JOIN to_regclass(statement ->> 'table') AS written_id
            CROSS JOIN LATERAL (SELECT statement ->> 'action' = 'Update' AND muster.is_plain_table(written_id) OFFSET 0) AS kinds (is_update)
            LEFT JOIN reads ON table_id = written_id
            WHERE name = ANY (ARRAY(SELECT DISTINCT jsonb_array_elements(rejections) ->> 'mutation')) AND (table_id IS NOT NULL OR is_update IS NOT TRUE))
        SELECT jsonb_agg(rejection) FROM jsonb_array_elements(rejections) AS rejection
        WHERE (rejection ->> 'mutation' = ANY (ARRAY(SELECT name FROM muster.mutations))) IS NOT TRUE OR EXISTS (
            SELECT FROM matches WHERE name = rejection ->> 'mutation'
              AND NOT EXISTS (SELECT FROM jsonb_each_text(texts) WHERE rejection -> 'arguments' ->> key <> value)));
END $$;

-- False only if no row of the table has the values of `key`.
CREATE OR REPLACE FUNCTION muster.may_have_row(table_id regclass, key jsonb, OUT is_found boolean) LANGUAGE plpgsql STABLE AS $$
BEGIN
    EXECUTE format('SELECT EXISTS (SELECT FROM %s WHERE %s)', table_id, coalesce(
        (SELECT string_agg(format('%I = %L', own.key, value), ' AND ') FROM jsonb_each_text(key) AS own), 'true')) INTO is_found;
EXCEPTION WHEN data_exception OR syntax_error_or_access_rule_violation THEN
    is_found := true;
END $$;

-- The condition that a rejected statement would have written the column of `column_use` in the
-- current row, or with `is_any_row` in any. NULL if that holds for no row.
CREATE OR REPLACE FUNCTION muster.format_written_test(column_use jsonb, arguments text[], rejected_statements jsonb)
RETURNS text LANGUAGE plpgsql STABLE AS $$
DECLARE
    relation_id oid := to_regclass(column_use ->> 'table');
BEGIN
    -- A name that is no relation's is that of a WITH query, whose tables have their own tests.
    IF relation_id IS NULL AND column_use -> 'is_traceable' = 'false'
        OR muster.has_unique_key(relation_id, nullif(column_use -> 'equated_columns', 'null'))
    THEN
        RETURN NULL;
    END IF;
    RETURN (
        SELECT '((' || string_agg(DISTINCT coalesce(
            (SELECT string_agg(format(
                 CASE WHEN statement -> 'is_approximate' = 'true' OR lacks_key
                      THEN '(%1$I.%2$I = %3$L OR lower(btrim(%1$I.%2$I::text)) = lower(btrim(%3$L)))'
                      ELSE '%I.%I = %L' END,
                 column_use ->> 'alias', coalesce(key_names ->> key, key), value), ' AND ')
             -- A view without the key shows an inserted row with its inserted values, unless another row has its key.
             FROM (SELECT CASE WHEN statement ? 'inserted' AND column_use -> 'is_any_row' = 'false'
                                AND NOT key_names ?| ARRAY(SELECT jsonb_object_keys(statement -> 'key'))
                               THEN NOT muster.may_have_row(table_id, statement -> 'key') END OFFSET 0) AS v (lacks_key),
                  jsonb_each_text(statement -> CASE WHEN lacks_key THEN 'inserted' ELSE 'key' END)
             WHERE column_use -> 'is_any_row' = 'false' AND (key_names ? key) IS NOT FALSE), 'true'), ' OR ') || ') IS TRUE)'
        -- The table's own name stands for its whole row.
        FROM muster.list_column_origins(relation_id, nullif(column_use ->> 'written_column', column_use ->> 'alias')),
             jsonb_array_elements(rejected_statements) AS statement
        WHERE muster.writes_column(statement, table_id, origin_name)
          AND NOT EXISTS (
              SELECT FROM jsonb_array_elements_text(column_use -> 'inner_tables') AS inner_table, pg_attribute
              WHERE attrelid = to_regclass(inner_table) AND attname = (column_use ->> 'written_column')::name)
          AND (column_use -> 'optional_number' = 'null' OR arguments[(column_use ->> 'optional_number')::integer] IS NOT NULL));
END $$;

-- The assumptions of each trial. A comparison such as `<` is *open*: another value can give it either
-- result, so each combination has a trial. Beyond the first four, open comparisons share results.
-- Each is also tried with unchanged equalities, since a false one would hide it under NOT EXISTS.
CREATE OR REPLACE FUNCTION muster.list_assumptions(mutation_id bigint, arguments text[], rejections jsonb)
RETURNS SETOF jsonb LANGUAGE plpgsql STABLE STRICT AS $$
BEGIN
    RETURN QUERY
    SELECT jsonb_build_object('rejected_statements', rejected_statements, 'keeps_equalities', keeps_equalities, 'true_comparisons', ARRAY(
        SELECT open_id FROM unnest(open_ids) WITH ORDINALITY AS o (open_id, number)
        WHERE combination >> ((number - 1) % 4)::integer & 1 = 1))
    FROM muster.list_rejected_statements(rejections) AS rejected_statements, LATERAL (SELECT ARRAY(
             SELECT DISTINCT column_use ->> 'open_comparison'
             FROM muster.find_mutation(mutation_id), jsonb_path_query(statements, '$[*].trial.**.uses[*] ? (@.open_comparison != null)') AS column_use
             WHERE muster.format_written_test(column_use, arguments, rejected_statements) IS NOT NULL
         ) OFFSET 0) AS own (open_ids),
         generate_series(0, (1 << least(cardinality(open_ids), 4)) - 1) AS combination,
         (VALUES (false), (true)) AS modes (keeps_equalities)
    WHERE NOT keeps_equalities OR open_ids <> '{}';
END $$;

