-- Reads the rows that a mutation's statements name, for its trials. A target is a JSON object with the name of its
-- `table` and the text of each column of its `key`.

CREATE OR REPLACE FUNCTION muster.list_targets(mutation_id bigint, keys jsonb) RETURNS jsonb
LANGUAGE sql STABLE AS $$
    SELECT coalesce(jsonb_agg(
        jsonb_build_object('table', statement -> 'table', 'key', key)
        ORDER BY number), '[]')
    FROM muster.find_mutation(mutation_id), ROWS FROM (jsonb_array_elements(statements), jsonb_array_elements(keys))
         WITH ORDINALITY AS s (statement, key, number)
    WHERE key <> '{}'
$$;

-- The condition that each column in `columns` has its value.
CREATE OR REPLACE FUNCTION muster.format_condition(columns jsonb) RETURNS text LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN
    RETURN (SELECT coalesce(string_agg(format('%I = %L', key, value), ' AND '), 'true') FROM jsonb_each_text(columns));
END $$;

-- The hash of each value of `target`, or NULL if the row does not exist.
CREATE OR REPLACE FUNCTION muster.hash_target(target jsonb, OUT value_hashes jsonb)
LANGUAGE plpgsql SET timezone = 'UTC' SET extra_float_digits = 1 SET intervalstyle = 'postgres' AS $$
BEGIN
    EXECUTE format('SELECT jsonb_object_agg(name, hashtextextended(value::text COLLATE "C", 0))
                    FROM (SELECT to_jsonb(target.*) FROM %s AS target WHERE %s) AS rows (content), jsonb_each(content) AS c (name, value)',
                   (target ->> 'table')::regclass, muster.format_condition(target -> 'key'))
    INTO value_hashes;
END $$;
