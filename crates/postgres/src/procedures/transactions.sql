-- A transaction of the application is one write, whose mutation has the id 0. It has the parameters and the statements of all its
-- calls, so each rule for a mutation holds for it. It commits alone, and the setting muster.call_ids has the mutations that it calls.

-- The mutations of `call_ids`, in order, each with the number of the arguments before its own.
CREATE OR REPLACE FUNCTION muster.list_calls(call_ids bigint[] DEFAULT nullif(current_setting('muster.call_ids', true), '')::bigint[])
RETURNS TABLE (call_id bigint, call_number bigint, call_offset integer) LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN QUERY
    SELECT own_id, number, (sum(parameter_count) OVER (ORDER BY number) - parameter_count)::integer
    FROM unnest(call_ids) WITH ORDINALITY AS calls (own_id, number),
         LATERAL (SELECT (SELECT cardinality(parameter_names) FROM muster.mutations WHERE id = own_id) OFFSET 0) AS own (parameter_count)
    ORDER BY number;
END $$;

-- `statement` as one of the call with `call_number`. `call_form` is its element of muster.mutations.call_forms.
CREATE OR REPLACE FUNCTION muster.move_statement(statement jsonb, call_form jsonb, call_number bigint, call_offset integer)
RETURNS jsonb LANGUAGE plpgsql IMMUTABLE AS $$
DECLARE
    path text[];
BEGIN
    statement := statement || (call_form -> 'members') || jsonb_build_object('call_number', call_number);
    FOR path IN SELECT jsonb_array_elements_text(call_form -> 'paths')::text[] WHERE call_number > 1 LOOP
        statement := jsonb_set(statement, path, CASE jsonb_typeof(statement #> path)
            WHEN 'number' THEN to_jsonb((statement #> path)::integer + call_offset)
            ELSE to_jsonb(concat(call_number, ' ', statement #>> path)) END);
    END LOOP;
    RETURN statement;
END $$;

-- The columns of muster.find_mutation for the present transaction. Only a trial, a check or an error needs them.
CREATE OR REPLACE FUNCTION muster.compose_transaction() RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
DECLARE
    composed jsonb := nullif(current_setting('muster.composed_transaction', true), '');
BEGIN
    IF composed IS NOT NULL THEN
        RETURN composed;
    END IF;
    WITH calls AS MATERIALIZED (SELECT * FROM muster.list_calls() JOIN muster.mutations ON id = call_id)
    SELECT jsonb_build_object(
        'name', '$transaction',
        'parameter_names', ARRAY(SELECT own FROM calls, unnest(parameter_names) WITH ORDINALITY AS p (own, number) ORDER BY call_number, number),
        'statements', jsonb_agg(muster.move_statement(statement, call_form, call_number, call_offset) || jsonb_build_object('search_path', search_path)
                                ORDER BY call_number, number),
        'column_lists', jsonb_agg(column_lists[number] ORDER BY call_number, number),
        'bindings', jsonb_agg(binding ORDER BY call_number, number),
        'applies_after_restore', bool_and(applies_after_restore),
        -- An application that has all the calls was compiled for the newest of their schemas.
        'schema_hash', (SELECT hash FROM muster.schema_records WHERE hash IN (SELECT schema_hash FROM calls) ORDER BY age(xmin) LIMIT 1))
    INTO composed
    FROM calls, ROWS FROM (jsonb_array_elements(statements), jsonb_array_elements(call_forms), jsonb_array_elements(bindings))
         WITH ORDINALITY AS s (statement, call_form, binding, number);
    -- The role of the first statement stands for all.
    composed := jsonb_set(composed, '{statements,0,role,tables}', jsonb_path_query_array(composed, '$.statements[*].role.tables[*]'));
    PERFORM set_config('muster.composed_transaction', composed::text, true);
    RETURN composed;
END $$;

-- The row of muster.mutations, or what stands for it in a transaction. A push reads its mutation only through this function, which is inlined.
CREATE OR REPLACE FUNCTION muster.find_mutation(mutation_id bigint)
RETURNS TABLE (name text, parameter_names text[], statements jsonb, column_lists text[], bindings jsonb, applies_after_restore boolean, schema_hash bytea)
LANGUAGE sql STABLE ROWS 1 AS $$
    SELECT name, parameter_names, statements, column_lists, bindings, applies_after_restore, schema_hash FROM muster.mutations WHERE id = mutation_id
    UNION ALL
    SELECT * FROM jsonb_to_record(muster.compose_transaction()) AS own (
        name text, parameter_names text[], statements jsonb, column_lists text[], bindings jsonb, applies_after_restore boolean, schema_hash bytea)
    WHERE mutation_id = 0
$$;

-- The state of the present transaction, from those of its calls.
CREATE OR REPLACE FUNCTION muster.read_transaction_state() RETURNS jsonb LANGUAGE plpgsql AS $$
BEGIN
    RETURN (
        WITH calls AS MATERIALIZED (SELECT * FROM muster.list_calls()),
        states AS MATERIALIZED (
            SELECT call_id, muster.get_state(call_id) AS state FROM (SELECT DISTINCT call_id FROM calls) AS own)
        SELECT jsonb_strip_nulls(jsonb_build_object(
            'change', CASE
                WHEN count(*) = 0 THEN '{"code": "42883", "message": "the transaction has no call"}'
                -- The types of all calls' arguments would be resolved under one path.
                WHEN count(DISTINCT state -> 'search_path') > 1 AND bool_or(state -> 'is_outdated' = 'true')
                THEN '{"code": "42883", "message": "the calls of the transaction were deployed with different values of search_path, and one for another schema"}'
                ELSE jsonb_agg(state -> 'change') FILTER (WHERE state ? 'change') -> 0 END,
            'search_path', min(state ->> 'search_path'),
            'commits_alone', true,
            'is_exclusive', bool_or(state -> 'is_exclusive' = 'true'),
            -- The function of a mutation with a policy role would check the deferred constraints at its own end.
            'is_outdated', bool_or(state -> 'is_outdated' = 'true' OR state ? 'has_role'),
            -- With it, the deferred constraints are checked before the commit.
            'constraint_modes_sql', CASE WHEN bool_or(state ?| '{constraint_modes_sql,commits_alone}') THEN '' END,
            'has_code', nullif(bool_or(state ? 'has_code'), false),
            'undeclared_code', (SELECT jsonb_agg(DISTINCT own) FROM states, jsonb_array_elements(state -> 'undeclared_code') AS own),
            -- muster.list_guards has them with the transaction's own arguments, and one call's key can protect another's row.
            'guards', CASE WHEN bool_or(state -> 'guards' @> '[{"kind": "code"}]') THEN '[{"kind": "code"}]'::jsonb ELSE '[]' END,
            'conditions', (SELECT jsonb_agg(DISTINCT own - 'key') FROM states, jsonb_array_elements(state -> 'conditions') AS own),
            'scopes', (SELECT coalesce(jsonb_agg(DISTINCT own - 'key'), '[]') FROM states, jsonb_array_elements(state -> 'scopes') AS own),
            'updated_ids', ARRAY(SELECT DISTINCT unnest((state ->> 'updated_ids')::oid[]) FROM states)::text,
            'updating_count', (SELECT sum((state -> 'updating_count')::integer) FROM calls JOIN states USING (call_id)),
            'precedes_guards', nullif(bool_or(state ? 'precedes_guards'), false),
            'updates_guarded_table', nullif(bool_or(state ? 'updates_guarded_table'), false),
            'may_skip', nullif(bool_or(state ? 'may_skip'), false),
            'has_conditional_version', nullif(bool_or(state ? 'has_conditional_version'), false),
            'inexact_scopes', (SELECT jsonb_agg(DISTINCT own) FROM states, jsonb_array_elements(state -> 'inexact_scopes') AS own),
            'effect_scope', CASE
                WHEN bool_or(state -> 'effect_scope' ? 'counts_every_table') THEN '{"counts_every_table": true}'
                WHEN bool_or(state ? 'effect_scope') THEN jsonb_build_object(
                    'has_members', bool_or((state #> '{effect_scope,has_members}')::boolean),
                    'counted_ids', (SELECT array_agg(DISTINCT id)::text FROM states, unnest((state #>> '{effect_scope,counted_ids}')::oid[]) AS id)) END))
        FROM states);
END $$;

-- Has the result of muster.run_mutation.
CREATE OR REPLACE FUNCTION muster.run_transaction(arguments text[], argument_offset integer) RETURNS text LANGUAGE plpgsql AS $$
DECLARE
    call record;
    no_row_reason text;
BEGIN
    FOR call IN SELECT *, (SELECT search_path FROM muster.mutations WHERE id = call_id) FROM muster.list_calls() LOOP
        IF call.search_path <> current_setting('search_path') THEN
            PERFORM set_config('search_path', call.search_path, true);
        END IF;
        no_row_reason := muster.run_mutation(call.call_id, arguments, argument_offset + call.call_offset);
        IF no_row_reason IS NOT NULL THEN
            RETURN muster.report_call(no_row_reason, call.call_number);
        END IF;
    END LOOP;
    IF NOT FOUND THEN
        RAISE undefined_function USING MESSAGE = 'the transaction has no call', CONSTRAINT = 'muster_wait';
    END IF;
    RETURN NULL;
END $$;

-- `reason` for a statement of the call with `call_number`, which is NULL outside a transaction.
CREATE OR REPLACE FUNCTION muster.report_call(reason text, call_number bigint) RETURNS text LANGUAGE sql IMMUTABLE
RETURN reason || coalesce(', in call ' || call_number::text || ' of the transaction', '');

-- The `arguments` of a transaction's row in muster.rejections.
CREATE OR REPLACE FUNCTION muster.describe_calls(call_ids bigint[], arguments text[]) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN (
        SELECT jsonb_build_object('calls', jsonb_agg(jsonb_build_object('mutation', name, 'arguments',
            jsonb_object(parameter_names, arguments[call_offset + 1 : call_offset + cardinality(parameter_names)])) ORDER BY call_number))
        FROM muster.list_calls(call_ids) LEFT JOIN muster.mutations ON id = call_id);
END $$;

-- `rejections`, with one element for each call in place of a transaction.
CREATE OR REPLACE FUNCTION muster.split_transactions(rejections jsonb) RETURNS jsonb LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN
    IF NOT rejections @> '[{"mutation": "$transaction"}]' THEN
        RETURN rejections;
    END IF;
    RETURN (
        SELECT jsonb_agg(rejection - 'arguments' || call)
        FROM jsonb_array_elements(rejections) AS rejection, jsonb_array_elements(coalesce(
            CASE WHEN rejection ->> 'mutation' = '$transaction' THEN nullif(rejection #> '{arguments,calls}', 'null') END,
            jsonb_build_array(rejection))) AS call);
END $$;
