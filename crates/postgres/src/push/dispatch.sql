-- muster.run_mutation calls the function of any deployed mutation.
DO $$
BEGIN
    EXECUTE format(
        'CREATE OR REPLACE FUNCTION muster.run_mutation(
             mutation_id bigint, arguments text[], argument_offset integer)
         RETURNS boolean LANGUAGE plpgsql AS %L',
        concat('BEGIN ',
               (SELECT string_agg(format('IF mutation_id = %L::bigint THEN RETURN %s; END IF;',
                                         id, call_sql), E'\n') FROM muster.mutations),
               ' RAISE undefined_function USING MESSAGE = ''the mutation is not deployed''; END'));
END $$;

-- The statements find their tables as they did when they were checked, whatever a node's role.
SELECT set_config('search_path', coalesce(string_agg(quote_ident(name), ', '), ''), true)
FROM unnest(current_schemas(false)) AS name;

