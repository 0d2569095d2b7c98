-- A device names every earlier write that a guard may rest on. If one is rejected, an argument may be
-- the value that it predicted, and match the row only by accident. A *trial* runs the mutation as if
-- the arguments differed from each such value. The mutation is independent if that changes nothing.
-- A trial never makes an equality true, so it reaches no row that the claims exclude.
-- These functions are PL/pgSQL, because PostgreSQL before 18 plans an SQL function at each call.

-- The key of a statement's target, or `{}` without one. A value that is not a plain argument is NULL.
CREATE OR REPLACE FUNCTION muster.create_key(statement jsonb, arguments text[]) RETURNS jsonb
LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN
    RETURN (SELECT coalesce(jsonb_object_agg(key, arguments[value::integer]), '{}')
            FROM jsonb_each_text(nullif(statement -> 'key', 'null')));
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

-- The `table`, the known columns of a `key`, and the `written` columns of each statement of
-- `rejections`. A rejection names its mutation, so each version with those parameters counts. Without
-- one, the object is empty and stands for any value. A device lists at most 128 rejected writers of a
-- column, so that many stand for every row.
CREATE OR REPLACE FUNCTION muster.list_rejected_statements(rejections jsonb) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN (
        SELECT jsonb_agg(DISTINCT jsonb_strip_nulls(jsonb_build_object(
            'table', statement -> 'table', 'written', statement -> 'written', 'key', key, 'is_approximate', is_approximate)))
        FROM jsonb_array_elements(rejections) AS rejection
        LEFT JOIN muster.mutations ON name = rejection ->> 'mutation' AND rejection -> 'arguments' ?& parameter_names
        LEFT JOIN jsonb_array_elements(statements) AS statement ON true,
        LATERAL (SELECT ARRAY(SELECT rejection -> 'arguments' ->> own_name FROM unnest(parameter_names) AS own_name)) AS a (own),
        LATERAL (
            SELECT NULL::jsonb, false WHERE jsonb_array_length(rejections) >= 128
            UNION ALL
            SELECT muster.create_key(statement, own), false
            WHERE (statement ->> 'action' = 'Insert' AND statement -> 'key' = 'null') IS NOT TRUE
            UNION ALL
            SELECT muster.list_unique_keys(statement, own), true) AS k (key, is_approximate));
END $$;

-- The condition that a rejected statement would have written the column of `column_use` in the
-- current row. NULL if that holds for no row.
CREATE OR REPLACE FUNCTION muster.format_written_test(column_use jsonb, arguments text[], rejected_statements jsonb)
RETURNS text LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN (
        SELECT '((' || string_agg(DISTINCT coalesce(
            (SELECT string_agg(format(
                 CASE WHEN statement -> 'is_approximate' = 'true'
                      THEN '(%1$I.%2$I = %3$L OR lower(btrim(%1$I.%2$I::text)) = lower(btrim(%3$L)))'
                      ELSE '%I.%I = %L' END,
                 column_use ->> 'alias', key, value), ' AND ')
             FROM jsonb_each_text(statement -> 'key')), 'true'), ' OR ') || ') IS TRUE)'
        FROM jsonb_array_elements(rejected_statements) AS statement
        -- The table's own name stands for its whole row.
        WHERE (statement -> 'written' ? (column_use ->> 'written_column') OR column_use -> 'written_column' = column_use -> 'alias') IS NOT FALSE
          AND (to_regclass(statement ->> 'table') = to_regclass(column_use ->> 'table')) IS NOT FALSE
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
             FROM muster.mutations, jsonb_path_query(statements, '$[*].trial.uses[*] ? (@.open_comparison != null)') AS column_use
             WHERE id = mutation_id AND muster.format_written_test(column_use, arguments, rejected_statements) IS NOT NULL
         ) OFFSET 0) AS own (open_ids),
         generate_series(0, (1 << least(cardinality(open_ids), 4)) - 1) AS combination,
         (VALUES (false), (true)) AS modes (keeps_equalities)
    WHERE NOT keeps_equalities OR open_ids <> '{}';
END $$;

