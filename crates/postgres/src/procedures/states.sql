-- How a mutation must run in the schema as it is now. A *state* has:
--   search_path    that of its deployment
--   change         the result of muster.compare_bindings, for which it waits
--   is_exclusive   it needs a transaction of its own
--   leading_proof  the result of muster.prove_leading, with which it can share one after all
--   is_outdated    it must run dynamically
--   hidden_guards  the result of muster.describe_hidden_guards
--   effect_scope   the result of muster.describe_effect_scope
--   name_version   the result of muster.read_name_version for `words` and `has_application_calls`
--   column_version the result of muster.get_column_version, which muster.get_state adds if it is exclusive

-- Changes with the DDL that discards no plan: a new table or function of one of the names, and the
-- redefinition of a function whose result is a constant of a plan through an inlined one.
CREATE OR REPLACE FUNCTION muster.read_name_version(words name[], has_application_calls boolean) RETURNS text
LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN (SELECT concat(
        (SELECT sum(oid::bigint + relnamespace::bigint) FROM pg_class WHERE relname = ANY (words) AND relpersistence <> 't'), ' ',
        (SELECT sum(xmin::text::bigint) FROM pg_proc WHERE proname = ANY (words)), ' ',
        (SELECT sum(xmin::text::bigint) FROM pg_proc WHERE has_application_calls AND oid >= 16384)));
END $$;

-- Changes with the type of any column.
CREATE OR REPLACE FUNCTION muster.read_column_version() RETURNS text LANGUAGE sql VOLATILE
RETURN (SELECT sum(hashtext(concat_ws(' ', attrelid, attnum, atttypid, atttypmod)))::text
        FROM pg_attribute JOIN pg_class AS c ON c.oid = attrelid
        WHERE attrelid >= 16384 AND attnum > 0 AND relkind IN ('r', 'p', 'c') AND NOT relispartition AND relpersistence <> 't');

-- Evaluated once per plan, as muster.are_calls_independent is. The VOLATILE function has a new snapshot.
CREATE OR REPLACE FUNCTION muster.cache_column_version(VARIADIC tables regclass[]) RETURNS text LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN
    RETURN muster.read_column_version();
END $$;

CREATE OR REPLACE FUNCTION muster.cache_table_ids() RETURNS oid[] LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN
    RETURN muster.read_table_ids();
END $$;

-- The result of muster.read_table_ids, from the statement that muster.get_column_version has prepared for an exclusive mutation.
CREATE OR REPLACE FUNCTION muster.get_cached_table_ids() RETURNS oid[] LANGUAGE plpgsql AS $$
DECLARE
    statement_name text := (SELECT name FROM pg_prepared_statements WHERE starts_with(name, 'muster_columns_'));
    cached record;
BEGIN
    IF statement_name IS NULL THEN
        RETURN muster.read_table_ids();
    END IF;
    EXECUTE 'EXECUTE ' || statement_name INTO cached;
    RETURN cached.table_ids;
END $$;

-- The result of muster.read_column_version, from a prepared statement whose plan DDL on any table discards. The statement's
-- name has the newest table, so a new one is prepared for a later table.
CREATE OR REPLACE FUNCTION muster.get_column_version() RETURNS text LANGUAGE plpgsql AS $$
DECLARE
    statement_name text := 'muster_columns_' || (
        SELECT oid FROM pg_class WHERE relkind IN ('r', 'p', 'c') AND NOT relispartition AND relpersistence <> 't' ORDER BY oid DESC LIMIT 1);
    old_name text := (SELECT name FROM pg_prepared_statements WHERE starts_with(name, 'muster_columns_'));
    version text;
BEGIN
    IF old_name IS DISTINCT FROM statement_name THEN
        EXECUTE concat('DEALLOCATE ' || old_name || ';', format(
            'PREPARE %s AS SELECT muster.cache_column_version(VARIADIC ARRAY[%s]), muster.cache_table_ids() AS table_ids', statement_name, (
            SELECT string_agg(format('%L::pg_catalog.regclass', oid), ', ') FROM pg_class
            WHERE oid >= 16384 AND relkind IN ('r', 'p', 'c') AND NOT relispartition AND relpersistence <> 't')));
    END IF;
    EXECUTE 'EXECUTE ' || statement_name INTO version;
    RETURN version;
END $$;

-- PL/pgSQL keeps the types of `NEW.x` and `%TYPE` for as long as its session lasts, and then fails
-- or rounds. The node sets muster.column_version before a session's first push.
CREATE OR REPLACE FUNCTION muster.check_column_version(column_version text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    IF column_version <> current_setting('muster.column_version', true) THEN
        RAISE 'a column has changed, and the node will repeat the push in a new session' USING ERRCODE = 'MU103';
    END IF;
END $$;

CREATE OR REPLACE FUNCTION muster.read_state(mutation_id bigint) RETURNS jsonb
LANGUAGE plpgsql VOLATILE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    mutation muster.mutations := (SELECT own FROM muster.mutations AS own WHERE id = mutation_id);
    statement jsonb;
    binding jsonb;
    change jsonb;
    is_exclusive boolean := false;
    may_lead boolean := true;
    is_outdated boolean;
    has_application_calls boolean := false;
    words name[] := '{}';
    effect_scope jsonb;
BEGIN
    IF mutation.search_path IS NULL THEN
        RAISE undefined_function USING MESSAGE = 'the mutation is not deployed';
    END IF;
    PERFORM set_config('search_path', mutation.search_path, true);
    is_outdated := NOT muster.check_argument_types(mutation_id);
    FOR index IN 0 .. jsonb_array_length(mutation.statements) - 1 LOOP
        statement := mutation.statements -> index;
        binding := mutation.bindings -> index;
        -- The search skips a schema that the role may not use, and could find the name in another.
        change := coalesce(change, (
            SELECT jsonb_build_object('code', '42501', 'message', 'permission denied for schema ' || (own ->> 'schema'))
            FROM jsonb_array_elements(binding -> 'tables' || (binding -> 'objects')) AS own
            WHERE own ->> 'kind' IS DISTINCT FROM 'type' AND NOT own ? 'argument_count' AND NOT has_schema_privilege(
                coalesce(statement #>> '{role,name}', current_user), to_regnamespace(own ->> 'schema'), 'USAGE') LIMIT 1));
        EXIT WHEN change IS NOT NULL;
        IF binding ->> 'fingerprint' IS DISTINCT FROM muster.hash_candidates(statement -> 'names', binding -> 'tables') THEN
            binding := muster.resolve_statement_as_owner(mutation_id, index + 1, muster.list_argument_types(statement));
            change := muster.compare_bindings(mutation.bindings -> index, binding);
        END IF;
        IF muster.has_shareable_text(statement, binding) THEN
            is_exclusive := is_exclusive OR muster.has_shareable_target(statement) IS NOT TRUE;
            -- A node keeps the leading writes of one row apart by its key.
            may_lead := may_lead AND statement -> 'has_unknown_targets' = 'false';
        ELSE
            SELECT true, false INTO is_exclusive, may_lead;
        END IF;
        -- Its function parses a literal only once, and has copies of the conditions with claims.
        is_outdated := is_outdated OR statement #> '{names,has_time_literal}' = 'true'
            OR (statement #> '{names,has_repeated_calls}' = 'true' AND binding -> 'has_volatile_calls' = 'true') IS TRUE;
        has_application_calls := has_application_calls OR (binding -> 'has_application_calls' = 'true') IS TRUE OR EXISTS (
            SELECT FROM muster.list_called_functions(muster.list_table_expressions(statement, '{}')) AS own
            WHERE NOT muster.is_native(own));
        words := ARRAY(SELECT unnest(words) UNION SELECT jsonb_array_elements_text(statement #> '{names,calls}')
                       UNION SELECT own ->> 'name' FROM jsonb_array_elements(binding -> 'tables') AS own ORDER BY 1);
    END LOOP;
    IF change IS NULL THEN
        effect_scope := muster.describe_effect_scope(mutation.statements);
        words := ARRAY(SELECT DISTINCT unnest(words || (effect_scope ->> 'names')::name[]) ORDER BY 1);
    END IF;
    RETURN jsonb_strip_nulls(jsonb_build_object(
        'effect_scope', effect_scope - 'names',
        'search_path', mutation.search_path, 'change', change, 'is_exclusive', is_exclusive, 'is_outdated', is_outdated,
        'leading_proof', CASE WHEN is_exclusive AND may_lead AND change IS NULL THEN muster.prove_leading(mutation.statements) END,
        'hidden_guards', CASE WHEN is_exclusive AND change IS NULL THEN muster.describe_hidden_guards(mutation_id) END,
        'words', words::text, 'has_application_calls', has_application_calls,
        'name_version', muster.read_name_version(words, has_application_calls)));
END $$;

-- Evaluated once per plan, as muster.are_calls_independent is.
CREATE OR REPLACE FUNCTION muster.cache_state(mutation_id bigint, VARIADIC tables regclass[])
RETURNS jsonb LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN
    RETURN muster.read_state(mutation_id);
END $$;

-- The present state, or the error with which the mutation waits. Only a shared transaction rests on its `leading_proof`.
CREATE OR REPLACE FUNCTION muster.get_state(mutation_id bigint, is_shared boolean) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
    state jsonb;
BEGIN
    state := muster.get_cached_state(mutation_id);
    IF state ->> 'name_version' <> muster.read_name_version(
        (state ->> 'words')::name[], (state -> 'has_application_calls')::boolean)
        OR is_shared AND state #>> '{leading_proof,version}' <> muster.read_proof_version(state -> 'leading_proof')
    THEN
        DISCARD PLANS;
        state := muster.get_cached_state(mutation_id);
    END IF;
    IF state ? 'change' THEN
        RAISE USING ERRCODE = state #>> '{change,code}', MESSAGE = state #>> '{change,message}';
    ELSIF state -> 'is_exclusive' = 'true' THEN
        state['column_version'] := to_jsonb(muster.get_column_version());
    END IF;
    RETURN state;
EXCEPTION WHEN OTHERS OR query_canceled THEN
    RAISE USING ERRCODE = SQLSTATE, MESSAGE = muster.describe_error(SQLSTATE, SQLERRM, '', false),
                DETAIL = SQLERRM, CONSTRAINT = 'muster_wait';
END $$;
