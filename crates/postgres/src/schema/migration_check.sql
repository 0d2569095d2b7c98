-- Raises the error with which the writes of the mutation `muster.checked_mutation` would wait, although its names have their
-- meanings. Nothing is executed.
DO $$
DECLARE
    mutation muster.mutations := (SELECT own FROM muster.mutations AS own WHERE id = current_setting('muster.checked_mutation')::bigint);
    labels jsonb := (SELECT content -> 'labels' FROM muster.schema_records WHERE hash = mutation.schema_hash);
    column_lists text[] := muster.format_column_lists(mutation.statements);
    own_role text := current_setting('role');
    statement jsonb;
    number integer;
    types regtype[];
    query text;
    plan jsonb;
BEGIN
    PERFORM set_config('search_path', mutation.search_path, true);
    FOR statement, number IN SELECT * FROM jsonb_array_elements(mutation.statements) WITH ORDINALITY LOOP
        types := muster.list_argument_types(statement);
        -- An installed application can send each label that an argument's enum had.
        FOR query IN
            SELECT format('SELECT %L::%s', label, types[index])
            FROM jsonb_array_elements(statement #> '{names,parameter_uses}') WITH ORDINALITY AS uses (own, index),
                 jsonb_array_elements_text(labels -> (parse_ident(own ->> 'type', false))[2]) AS label
            WHERE statement #> '{names,labels}' ? label
        LOOP
            EXECUTE query;
        END LOOP;
        CONTINUE WHEN statement #> '{names,is_procedure_call}' = 'true';
        -- PostgreSQL finds a generated column or a view without an update when it rewrites, and a conflict's index when it plans.
        query := format(statement #>> '{names,probe}', VARIADIC array_prepend(nullif(mutation.column_lists[number], column_lists[number]), types::text[]));
        PERFORM set_config('role', rolname, true) FROM pg_roles WHERE rolname = statement #>> '{role,name}' AND pg_has_role(session_user, oid, 'MEMBER');
        BEGIN
            EXECUTE 'EXPLAIN (FORMAT JSON) ' || query INTO plan;
            PERFORM FROM jsonb_path_query(plan, 'strict $.** ? (exists(@."Conflict Resolution"))') AS node,
                         pg_index JOIN pg_class ON pg_class.oid = indexrelid
            WHERE indrelid = to_regclass(statement ->> 'table') AND NOT indimmediate AND (node -> 'Conflict Arbiter Indexes' ? relname) IS NOT FALSE;
            IF FOUND THEN
                RAISE object_not_in_prerequisite_state USING MESSAGE = 'ON CONFLICT does not support a deferrable constraint';
            END IF;
        EXCEPTION WHEN not_null_violation OR check_violation OR raise_exception OR null_value_not_allowed THEN
            NULL;  -- The planner has evaluated an expression of the arguments, which are NULL.
        END;
        PERFORM set_config('role', own_role, true);
    END LOOP;
END $$
