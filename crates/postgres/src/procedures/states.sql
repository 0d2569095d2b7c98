-- How a mutation must run in the schema as it is now. A *state* has:
--   search_path           that of its deployment
--   change                the `code`, the `message` and possibly the `detail` with which it waits
--   is_exclusive          it has an observer (sharing.sql), whether declared or not
--   has_observing_function    present if one of its observers is a function or an obstacle
--   commits_alone         present if each of its writes begins a transaction, and no write with `has_observing_function` may follow
--   code_version          if it rests on a declaration, the result of muster.get_code_version for which that holds
--   constraint_modes_sql  the result of muster.format_constraint_modes
--   is_outdated           it must run dynamically
--   has_role              present if it has a policy role
--   has_code              present if it can run a trigger, a cascade or a function of the application
--   undeclared_code       the result of muster.list_undeclared_code, unless that is empty
--   guards                that of muster.list_guards, unless that is empty
--   conditions            those of the kind `condition`, if it has any and can update or delete a row
--   scopes                those of divergences.sql
--   updated_ids           the tables whose rows it can update, or 0 for any
--   updating_count        the number of its statements that can update or delete a row
--   keyed_statements      if one of those has a key, what seen_versions.sql needs of all its statements
--   has_static_targets    present if muster.lock_static_targets can lock the rows of those
--   rejects_without_changes    present if its function has changed nothing when it reports a missing row, unless it runs code
--   precedes_guards       present if any deployed mutation can be in doubt without a condition or constraint that shows it
--   updates_guarded_table    present if it can update a table of muster.list_guarded_tables
--   may_skip, inexact_scopes, has_conditional_version    described in skipped_rows.sql
--   effect_scope          the result of muster.describe_effect_scope
--   name_version          the result of muster.read_name_version for `words` and `has_application_calls`
-- muster.read_transaction_state combines those of a transaction's calls, so it must know each member. muster.read_schema_version must
-- change with all that a state depends on.

-- The SQL that gives the deferrable constraints which `statements` can reach their initial modes, or NULL if there are none.
CREATE OR REPLACE FUNCTION muster.format_constraint_modes(statements jsonb, reaches_any_table boolean) RETURNS text
LANGUAGE plpgsql STABLE AS $$
DECLARE
    names name[] := CASE WHEN reaches_any_table THEN ARRAY(SELECT conname FROM pg_constraint WHERE condeferrable) ELSE ARRAY(
        SELECT (SELECT conname FROM pg_constraint WHERE oid = tgconstraint) FROM jsonb_array_elements(statements) AS statement
        JOIN pg_trigger ON tgrelid = to_regclass(statement ->> 'table') WHERE tgdeferrable) END;
BEGIN
    IF names = '{}' THEN
        RETURN NULL;
    END IF;
    RETURN (
        SELECT concat('SET CONSTRAINTS ALL DEFERRED', '; SET CONSTRAINTS ' || string_agg(name, ', ' ORDER BY name) || ' IMMEDIATE') FROM (
            SELECT format('%s.%I', connamespace::regnamespace, conname) FROM pg_constraint
            WHERE condeferrable AND conname = ANY (names) AND has_schema_privilege(connamespace, 'USAGE')
            -- SET CONSTRAINTS acts on every constraint of a name, so a name stays deferred if one of them is.
            GROUP BY connamespace, conname HAVING NOT bool_or(condeferred)) AS constraints (name));
END $$;

CREATE OR REPLACE FUNCTION muster.read_state(mutation_id bigint) RETURNS jsonb
LANGUAGE plpgsql VOLATILE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    mutation muster.mutations := (SELECT own FROM muster.mutations AS own WHERE id = mutation_id);
    statement jsonb;
    binding jsonb;
    bindings jsonb[];
    change jsonb;
    observers jsonb[] := '{}';
    is_exclusive boolean;
    code_version text;
    commits_alone boolean;
    has_declared_code boolean := false;
    has_code boolean;
    undeclared_code jsonb;
    scopes jsonb;
    guarded_ids oid[];
    dependency_state jsonb := '{}';
    is_outdated boolean;
    has_application_calls boolean := false;
    words name[] := '{}';
    effect_scope jsonb;
BEGIN
    IF mutation.search_path IS NULL THEN
        RETURN '{"change": {"code": "42883", "message": "the mutation is not deployed"}}';
    END IF;
    PERFORM set_config('search_path', mutation.search_path, true);
    is_outdated := NOT muster.check_argument_types(mutation_id) OR EXISTS (SELECT FROM muster.list_combined_ranges(mutation.statements));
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
        bindings := bindings || binding;
        observers := observers || muster.list_observers(statement, binding);
        -- Its function parses a literal only once, and has copies of the conditions with claims.
        is_outdated := is_outdated OR statement #> '{names,has_time_literal}' = 'true' OR muster.describe_suppression(statement) IS NOT NULL
            OR (statement #> '{names,has_repeated_calls}' = 'true' AND binding -> 'has_volatile_calls' = 'true') IS TRUE;
        has_application_calls := has_application_calls OR (binding -> 'has_application_calls' = 'true') IS TRUE OR EXISTS (
            SELECT FROM muster.list_called_functions(muster.list_table_expressions(statement)) AS own
            WHERE NOT muster.is_native(own));
        words := ARRAY(SELECT unnest(words) UNION SELECT jsonb_array_elements_text(statement #> '{names,calls}')
                       UNION SELECT own ->> 'name' FROM jsonb_array_elements(binding -> 'tables') AS own ORDER BY 1);
    END LOOP;
    is_exclusive := observers <> '{}';
    commits_alone := EXISTS (SELECT FROM muster.list_undeclared_observers(observers, mutation.shared_functions));
    IF is_exclusive AND (NOT commits_alone OR mutation.versionless_functions <> '[]') AND change IS NULL THEN
        -- The version is read before all that it stands for.
        code_version := muster.get_code_version();
        observers := ARRAY(
            SELECT unnest(muster.list_observers(mutation.statements -> (number::integer - 1), resolved))
            FROM unnest(bindings) WITH ORDINALITY AS b (resolved, number));
        has_declared_code := muster.has_declared_code(mutation_id, observers);
        commits_alone := NOT has_declared_code OR EXISTS (SELECT FROM muster.list_undeclared_observers(observers, mutation.shared_functions));
    END IF;
    IF change IS NULL THEN
        IF is_exclusive THEN
            undeclared_code := (SELECT jsonb_agg(own) FROM muster.list_undeclared_code(
                observers, CASE WHEN has_declared_code THEN mutation.versionless_functions ELSE '[]' END) AS own);
        END IF;
        scopes := (SELECT coalesce(jsonb_agg(DISTINCT scope), '[]') FROM muster.list_scopes(mutation, bindings) AS scope);
        -- A rule can write any table, and so can a function that a statement calls.
        IF undeclared_code IS NOT NULL OR mutation.statements @> '[{"action": "Call"}]' AND has_application_calls OR muster.reaches_rule(scopes) THEN
            scopes := scopes || '[{}]';
        END IF;
        has_code := scopes @? '$[*] ? (@.has_code == true || !exists (@.table_id))' OR is_exclusive AND EXISTS (SELECT FROM muster.list_undeclared_code(observers, '[]'));
        dependency_state := muster.describe_skips(mutation) || jsonb_build_object(
            'undeclared_code', undeclared_code, 'scopes', scopes, 'has_code', nullif(has_code, false),
            'guards', (SELECT jsonb_agg(DISTINCT guard) FROM muster.list_guards(mutation_id, undeclared_code, scopes) AS guard),
            'precedes_guards', nullif(muster.has_cached_hidden_guard(), false))
            || muster.describe_updates(mutation.statements, has_code);
        IF dependency_state -> 'updating_count' <> '0' THEN
            dependency_state['conditions'] := nullif(jsonb_path_query_array(dependency_state, '$.guards[*] ? (@.kind == "condition")'), '[]');
        END IF;
        guarded_ids := muster.list_cached_guarded_tables();
        IF guarded_ids <> '{}' AND (dependency_state ->> 'updated_ids')::oid[] && (guarded_ids || 0::oid) THEN
            dependency_state['updates_guarded_table'] := 'true';
        END IF;
        effect_scope := muster.describe_effect_scope(mutation.statements);
        words := ARRAY(SELECT DISTINCT unnest(words || (effect_scope ->> 'names')::name[]) ORDER BY 1);
    END IF;
    RETURN jsonb_strip_nulls(dependency_state || jsonb_build_object(
        'effect_scope', effect_scope - 'names', 'has_role', nullif(mutation.statements #> '{0,role}' <> 'null', false),
        'search_path', mutation.search_path, 'change', change, 'is_exclusive', is_exclusive, 'is_outdated', is_outdated,
        'has_observing_function', nullif('{}' <> ANY (observers), false),
        'commits_alone', nullif(commits_alone, false), 'code_version', CASE WHEN has_declared_code THEN code_version END,
        'constraint_modes_sql', CASE WHEN NOT commits_alone THEN muster.format_constraint_modes(mutation.statements, is_exclusive) END,
        'words', words::text, 'has_application_calls', has_application_calls,
        'name_version', muster.read_name_version(words, has_application_calls)));
END $$;

-- Evaluated once per plan, as muster.cache_table_versions is.
CREATE OR REPLACE FUNCTION muster.cache_state(mutation_id bigint, VARIADIC tables regclass[])
RETURNS jsonb LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN
    RETURN muster.load_state(mutation_id);
END $$;

-- The present state. An error in reading it is its `change`.
CREATE OR REPLACE FUNCTION muster.get_state(mutation_id bigint) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
    state jsonb;
BEGIN
    state := muster.get_cached_state(mutation_id);
    IF state ->> 'name_version' <> muster.read_name_version((state ->> 'words')::name[], (state -> 'has_application_calls')::boolean) THEN
        DISCARD PLANS;
        state := muster.get_cached_state(mutation_id);
    END IF;
    RETURN state;
EXCEPTION WHEN OTHERS THEN
    -- No row of the application has been read, so the message quotes none.
    RETURN jsonb_build_object('change', jsonb_build_object('code', SQLSTATE, 'detail', SQLERRM, 'message',
        CASE WHEN left(SQLSTATE, 2) = '42' AND SQLSTATE NOT IN ('42501', '42703', '42804')
             THEN 'the mutation does not fit the schema of the database' ELSE SQLERRM END));
END $$;

-- Whether the writes of `mutation_ids` would not have run as they have with `states`.
CREATE OR REPLACE FUNCTION muster.has_changed_state(mutation_ids bigint[], states jsonb[], is_shared boolean) RETURNS boolean
LANGUAGE plpgsql AS $$
DECLARE
    state jsonb;
BEGIN
    FOR index IN 1 .. coalesce(cardinality(mutation_ids), 0) LOOP
        state := muster.get_cached_state(mutation_ids[index]);
        CONTINUE WHEN state = states[index];
        IF state ? 'change' OR state -> 'is_outdated' <> states[index] -> 'is_outdated'
            OR is_shared AND NOT states[index] ? 'commits_alone' AND state - 'name_version' <> states[index] - 'name_version'
        THEN
            RETURN true;
        END IF;
    END LOOP;
    RETURN false;
END $$;
