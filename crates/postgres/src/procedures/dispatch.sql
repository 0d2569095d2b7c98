-- PL/pgSQL that finds `mutation_id` among the ascending `ids` by bisection, and returns the matching
-- one of `calls`. It falls through if there is none.
CREATE OR REPLACE FUNCTION muster.create_dispatch_sql(ids bigint[], calls text[]) RETURNS text
LANGUAGE plpgsql IMMUTABLE AS $$
DECLARE
    half integer := cardinality(ids) / 2;
BEGIN
    RETURN CASE
        WHEN half > 0 THEN format(
            E'IF mutation_id <= %L::bigint THEN\n%sELSE\n%sEND IF;\n', ids[half],
            muster.create_dispatch_sql(ids[:half], calls[:half]),
            muster.create_dispatch_sql(ids[half + 1:], calls[half + 1:]))
        WHEN half = 0 THEN format(E'IF mutation_id = %L::bigint THEN RETURN %s; END IF;\n', ids[1], calls[1])
    END;
END $$;

-- muster.run_mutation calls the function of any deployed mutation, and muster.get_cached_state has the result of muster.read_state.
DO $$
BEGIN
    EXECUTE format(
        'CREATE OR REPLACE FUNCTION muster.run_mutation(
             mutation_id bigint, arguments text[], argument_offset integer)
         RETURNS text LANGUAGE plpgsql AS %L',
        concat('BEGIN ',
               (SELECT muster.create_dispatch_sql(array_agg(id ORDER BY id), array_agg(call_sql ORDER BY id))
                FROM muster.mutations),
               ' IF mutation_id = 0 THEN RETURN muster.run_transaction(arguments, argument_offset); END IF;',
               ' RAISE undefined_function USING MESSAGE = ''the mutation is not deployed'', CONSTRAINT = ''muster_wait''; END'));
    EXECUTE format(
        'CREATE OR REPLACE FUNCTION muster.get_cached_state(mutation_id bigint)
         RETURNS jsonb LANGUAGE plpgsql AS %L',
        concat('BEGIN ',
               (SELECT muster.create_dispatch_sql(array_agg(id ORDER BY id), array_agg(
                    format('muster.cache_state(%L, %s)', id, tables_sql) ORDER BY id))
                FROM muster.mutations, LATERAL (
                    SELECT string_agg(DISTINCT format('%L::regclass', table_sql), ', ')
                    FROM jsonb_array_elements_text(
                        jsonb_path_query_array(bindings, '$[*].tables[*].identity') || '"muster.mutations"') AS table_sql
                ) AS t (tables_sql)
                WHERE bindings IS NOT NULL),
               ' IF mutation_id = 0 THEN RETURN muster.read_transaction_state(); END IF;',
               ' RETURN muster.read_state(mutation_id); END'));
END $$;

