-- PostgreSQL resolves the names of a statement again after each change of the schema. A *binding*
-- records what they meant at the deployment, and the mutation waits while they mean something else.
-- `muster.mutations.bindings` has one per statement, with:
--   tables        the `identity`, `name`, `schema` and `id` of each relation
--   columns       the type of each column that a name in the text stands for, by `table.column`
--   positions     for `INSERT ... SELECT *`, all columns in their order
--   objects       the `identity`, `name`, `schema` and `kind` of each function, operator and type that
--                 is not built in
--   fingerprint   the result of muster.hash_candidates
--   observers     those of its text (sharing.sql), unless it is a CALL
--   zone_conversions    the result of muster.count_zone_conversions
--   has_volatile_calls, has_application_calls    which functions it calls

-- A hash of all that the names could resolve to. While it is unchanged, so is the binding.
CREATE OR REPLACE FUNCTION muster.hash_candidates(names jsonb, tables jsonb) RETURNS text
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    words name[] := ARRAY(SELECT jsonb_array_elements_text(names -> 'words'));
BEGIN
    RETURN (SELECT encode(sha256(convert_to(coalesce(string_agg(line, E'\n' ORDER BY line COLLATE "C"), ''), 'UTF8')), 'hex') FROM (
        SELECT concat(oid::regclass, ' ', relkind) FROM pg_class WHERE relname = ANY (words) AND relpersistence <> 't'
        UNION ALL
        SELECT concat_ws(' ', attrelid::regclass, attname, atttypid::regtype,
                         CASE WHEN names -> 'has_wildcard' = 'true' THEN attnum END)
        FROM jsonb_array_elements(tables) AS own JOIN pg_attribute ON attrelid = to_regclass(own ->> 'identity')
        WHERE attnum > 0 AND NOT attisdropped
          AND (attname = ANY (words) OR 'natural' = ANY (words) OR names -> 'has_wildcard' = 'true')
        UNION ALL
        SELECT concat_ws(' ', oid::regprocedure, pronargdefaults, proargnames, prorettype::regtype, provolatile, muster.is_native(own))
        FROM pg_proc AS own WHERE proname = ANY (words) AND oid >= 16384
        UNION ALL SELECT oid::regtype::text FROM pg_type WHERE typname = ANY (words) AND oid >= 16384
        UNION ALL SELECT oid::regoperator::text FROM pg_operator WHERE oid >= 16384
        UNION ALL SELECT concat_ws(' ', castsource::regtype, casttarget::regtype, castcontext) FROM pg_cast WHERE oid >= 16384
    ) AS lines (line));
END $$;

CREATE OR REPLACE FUNCTION muster.describe_object(class_id oid, object_id oid) RETURNS jsonb LANGUAGE sql STABLE
RETURN (SELECT jsonb_build_object('kind', type, 'schema', schema, 'name', split_part(identity, '(', 1), 'identity', identity)
        FROM pg_identify_object(class_id, object_id, 0));

-- The numbers of the columns of `table_id` for which `tree` needs a privilege, with 0 for the whole
-- row. An upsert depends on all columns, whether it names them or not.
CREATE OR REPLACE FUNCTION muster.list_used_columns(tree text, table_id oid) RETURNS integer[] LANGUAGE sql IMMUTABLE
RETURN (
    -- A set of columns begins with the system columns.
    SELECT array_agg(number::integer - 7)
    FROM string_to_table(tree, ':relid ') AS part,
        regexp_match(part, ':selectedCols \(b([^)]*)\) :insertedCols \(b([^)]*)\) :updatedCols \(b([^)]*)\)') AS sets,
        string_to_table(trim(array_to_string(sets, '')), ' ') AS number
    WHERE starts_with(part, table_id || ' '));

-- By function, how often `tree` converts between `timestamp` and `timestamptz`, or compares them, in the session's time zone.
CREATE OR REPLACE FUNCTION muster.count_zone_conversions(tree text) RETURNS jsonb LANGUAGE sql STABLE
RETURN (
    SELECT coalesce(jsonb_object_agg(function_name, call_count), '{}') FROM (
        SELECT proname, count(*) FROM regexp_matches(tree, ':(?:funcid|opfuncid) (\d+)', 'g') AS own JOIN pg_proc ON oid = own[1]::oid
        WHERE oid < 16384 AND provolatile = 's' AND (proargtypes::oid[] || prorettype)::regtype[] @> '{timestamp,timestamptz}'
        GROUP BY proname) AS calls (function_name, call_count));

-- The binding that statement `number` has now. PostgreSQL resolves it as the body of a function,
-- whose creation is rolled back. `types` has the type of each use of a parameter.
CREATE OR REPLACE FUNCTION muster.resolve_statement(mutation_id bigint, number integer, types regtype[]) RETURNS jsonb
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET check_function_bodies = off AS $$
DECLARE
    mutation muster.mutations := (SELECT own FROM muster.mutations AS own WHERE id = mutation_id);
    names jsonb := mutation.statements -> (number - 1) -> 'names';
    probe_name text := 'muster.probe_' || pg_backend_pid();
    column_list text := nullif(mutation.column_lists[number], (muster.format_column_lists(mutation.statements))[number]);
    probe_sql text := format(names ->> 'probe', VARIADIC array_prepend(column_list, types::text[]));
    probe_id oid;
    tree text;
    schemas name[];
    binding jsonb;
BEGIN
    -- No such body can have a CALL, which names no table.
    IF names -> 'is_procedure_call' = 'true' THEN
        PERFORM set_config('search_path', mutation.search_path, true);
        schemas := pg_catalog.current_schemas(false);
        PERFORM pg_catalog.set_config('search_path', 'pg_catalog, pg_temp', true);
        RETURN jsonb_build_object(
            'tables', '[]'::jsonb, 'columns', '{}'::jsonb, 'has_application_calls', true,
            'fingerprint', muster.hash_candidates(names, '[]'), 'objects', ARRAY(
                SELECT muster.describe_object(p.tableoid, p.oid) || jsonb_build_object(
                    'argument_count', pronargs, 'is_exact', proargtypes::text = array_to_string(types::oid[], ' ')
                        AND names -> 'passes_only_parameters' = 'true')
                FROM pg_proc AS p JOIN pg_namespace AS n ON n.oid = pronamespace
                WHERE names -> 'calls' ? proname AND p.oid >= 16384 AND (nspname = ANY (schemas) OR names -> 'words' ? nspname)));
    END IF;
    probe_sql := format('CREATE FUNCTION %s() RETURNS void LANGUAGE sql BEGIN ATOMIC %s; END', probe_name, probe_sql);
    BEGIN
        PERFORM set_config('muster.is_handling_ddl', 'on', true), set_config('search_path', mutation.search_path, true);
        EXECUTE probe_sql;
        PERFORM pg_catalog.set_config('search_path', 'pg_catalog, pg_temp', true);
        SELECT oid, prosqlbody INTO probe_id, tree FROM pg_proc WHERE oid = probe_name::regproc;
        WITH uses AS (SELECT * FROM pg_depend WHERE classid = 'pg_proc'::regclass AND objid = probe_id),
        tables AS (SELECT DISTINCT c.oid, relname FROM uses JOIN pg_class AS c ON (refclassid, refobjid) = (c.tableoid, c.oid)),
        columns AS (
            SELECT format('%s.%I', CASE WHEN (SELECT count(*) FROM tables WHERE relname = c.relname) > 1
                                        THEN c.oid::regclass::text ELSE quote_ident(relname) END, attname) AS name,
                   attname, attnum, relname, atttypid::regtype::text AS type_name
            FROM uses JOIN tables AS c ON (refclassid, refobjid) = ('pg_class'::regclass, c.oid)
            JOIN pg_attribute ON (attrelid, attnum) = (c.oid, refobjsubid)
            WHERE muster.list_used_columns(tree, c.oid) && ARRAY[0, attnum] IS NOT FALSE)
        SELECT jsonb_build_object(
            'tables', ARRAY(
                SELECT DISTINCT muster.describe_object(refclassid, refobjid) - 'kind' || jsonb_build_object('id', refobjid, 'name', relname)
                FROM uses JOIN pg_class AS c ON (refclassid, refobjid) = (c.tableoid, c.oid)),
            'columns', (SELECT coalesce(jsonb_object_agg(name, type_name), '{}') FROM columns
                        WHERE names -> 'words' ?| ARRAY[attname::text, 'natural']),
            'positions', ARRAY(SELECT name FROM columns WHERE names -> 'has_wildcard' = 'true' ORDER BY relname, attnum, name),
            'objects', ARRAY(
                SELECT DISTINCT muster.describe_object(refclassid, refobjid) FROM uses
                WHERE refclassid IN ('pg_proc'::regclass, 'pg_operator'::regclass, 'pg_type'::regclass) AND refobjid >= 16384),
            'observers', ARRAY(SELECT muster.list_expression_observers(tree) ORDER BY 1),
            'zone_conversions', muster.count_zone_conversions(tree),
            'has_volatile_calls', bool_or(provolatile = 'v'), 'has_application_calls', bool_or(NOT muster.is_native(own)))
        INTO binding FROM muster.list_called_functions(tree) AS own;
        binding := binding || jsonb_build_object('fingerprint', muster.hash_candidates(names, binding -> 'tables'));
        RAISE USING ERRCODE = 'MU100';
    EXCEPTION WHEN SQLSTATE 'MU100' THEN
        RETURN binding;
    END;
END $$;

-- The role of a node can create no function.
CREATE OR REPLACE FUNCTION muster.resolve_statement_as_owner(mutation_id bigint, number integer, types regtype[])
RETURNS jsonb LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN muster.resolve_statement(mutation_id, number, types);
END $$;

-- The `types` of muster.resolve_statement, under the mutation's search_path.
CREATE OR REPLACE FUNCTION muster.list_argument_types(statement jsonb) RETURNS regtype[] LANGUAGE plpgsql AS $$
BEGIN
    RETURN ARRAY(SELECT muster.resolve_argument_type(own)::regtype
                 FROM jsonb_array_elements(statement #> '{names,parameter_uses}') WITH ORDINALITY AS u (own, number)
                 ORDER BY number);
END $$;

CREATE OR REPLACE FUNCTION muster.has_object(object jsonb) RETURNS boolean
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN CASE
        WHEN object ? 'id' THEN to_regclass(object ->> 'identity') IS NOT NULL
        WHEN object ->> 'kind' = 'operator' THEN to_regoperator(object ->> 'identity') IS NOT NULL
        WHEN object ->> 'kind' = 'type' THEN to_regtype(object ->> 'identity') IS NOT NULL
        ELSE to_regprocedure(object ->> 'identity') IS NOT NULL END;
EXCEPTION WHEN undefined_object OR invalid_schema_name THEN
    RETURN false;
END $$;

-- Why a statement with the binding `present` does not have the meaning that it had with `deployed`:
-- a `code` and a `message`, and `is_gone` if the earlier object no longer exists. NULL if it has.
-- A table can be replaced under its name or move to another schema, and a function can be replaced
-- with another signature. A column's new type can bring its own operators and functions.
CREATE OR REPLACE FUNCTION muster.compare_bindings(deployed jsonb, present jsonb) RETURNS jsonb
LANGUAGE plpgsql STABLE STRICT SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    has_new_types boolean := deployed -> 'columns' <> present -> 'columns';
BEGIN
    RETURN (
        WITH old AS (SELECT own, muster.has_object(own) AS is_present FROM jsonb_array_elements(deployed -> 'objects') AS own),
        new AS (SELECT own FROM jsonb_array_elements(present -> 'objects') AS own)
        SELECT jsonb_build_object('code', code, 'message', message, 'is_gone', is_gone) FROM (
            SELECT 1, '42P01', format('the mutation was deployed for table %s, and would now use another', own ->> 'identity'),
                   NOT muster.has_object(own)
            FROM jsonb_array_elements(deployed -> 'tables') AS own
            WHERE NOT present -> 'tables' @> jsonb_build_array(own - 'id')
              AND NOT present -> 'tables' @> jsonb_build_array(own - 'identity' - 'schema')
            UNION ALL
            SELECT 2, '42703', format('the mutation was deployed for column %s, and would now use another', name), false
            FROM jsonb_object_keys(deployed -> 'columns') AS name WHERE NOT present -> 'columns' ? name
            UNION ALL
            SELECT 3, '42703', format('the mutation would now use column %s, for which it was not deployed', name), false
            FROM jsonb_object_keys(present -> 'columns') AS name WHERE NOT deployed -> 'columns' ? name
            UNION ALL
            SELECT 4, '42703', 'the * of the mutation would now select or fill other columns', false
            WHERE deployed -> 'positions' <> present -> 'positions'
            UNION ALL
            SELECT 5, '42883', format('the mutation was deployed for %s %s, and would now use another', own ->> 'kind', own ->> 'identity'),
                   NOT is_present
            FROM old WHERE own NOT IN (TABLE new) AND NOT own ? 'argument_count' AND CASE
                -- The statement is valid without a type that is gone, so only an argument had it.
                WHEN own ->> 'kind' = 'type' AND NOT is_present THEN false
                WHEN own ->> 'kind' IN ('operator', 'type') THEN NOT has_new_types
                WHEN is_present AND NOT has_new_types THEN true
                ELSE NOT EXISTS (SELECT FROM new WHERE new.own -> 'name' = old.own -> 'name') AND NOT has_new_types END
            UNION ALL
            SELECT 6, '42883', format('the mutation would now use %s %s, for which it was not deployed', own ->> 'kind', own ->> 'identity'),
                   EXISTS (SELECT FROM old WHERE NOT is_present)
            FROM new WHERE own NOT IN (SELECT own FROM old)
              AND NOT (has_new_types AND (own ->> 'kind' IN ('operator', 'type') OR EXISTS (
                  SELECT FROM pg_proc AS p WHERE oid = to_regprocedure(CASE WHEN own ->> 'kind' NOT IN ('operator', 'type') THEN own ->> 'identity' END)
                  AND muster.is_native(p))))
              AND NOT EXISTS (SELECT FROM old WHERE old.own -> 'name' = new.own -> 'name' AND (NOT is_present OR has_new_types))
              -- The objects of a CALL are all its candidates, and one with other arguments is no rival.
              AND NOT (own @> '{"is_exact": false}' AND EXISTS (SELECT FROM old WHERE old.own @> '{"is_exact": true}' AND old.own IN (TABLE new)))
              AND NOT (own ? 'argument_count' AND NOT EXISTS (
                  SELECT FROM old WHERE NOT is_present OR old.own -> 'argument_count' = new.own -> 'argument_count'))
            UNION ALL
            SELECT 7, '42804', format('the mutation would now convert a timestamp in the time zone %s, and not as UTC', current_setting('TimeZone')), true
            FROM jsonb_each(present -> 'zone_conversions') AS calls (function_name, call_count)
            WHERE has_new_types AND deployed ? 'zone_conversions' AND call_count > coalesce(deployed -> 'zone_conversions' -> function_name, '0')
              AND EXISTS (SELECT FROM generate_series(now() - interval '1 year', now(), '1 month') AS instant WHERE date_part('timezone', instant) <> 0)
        ) AS changes (rank, code, message, is_gone) ORDER BY rank, message LIMIT 1);
END $$;

-- Records the search_path and the bindings of each mutation that has none, and renews those that
-- still hold. `compiled_ids` are the mutations of this deployment. Pending writes of the same
-- definition may exist, so it fails if one of them now has another meaning.
CREATE OR REPLACE PROCEDURE muster.bind_mutations(compiled_ids bigint[])
LANGUAGE plpgsql SET search_path FROM CURRENT AS $$
DECLARE
    deployed_path text := current_setting('search_path');
    mutation muster.mutations;
    is_compiled boolean;
    present jsonb;
    change jsonb;
BEGIN
    UPDATE muster.mutations SET schema_hash = (SELECT muster.record_schema()) WHERE schema_hash IS NULL;
    FOR mutation IN SELECT * FROM muster.mutations WHERE statements -> 0 ? 'names' LOOP
        is_compiled := mutation.id = ANY (compiled_ids);
        IF is_compiled OR mutation.search_path IS NULL THEN
            PERFORM set_config('search_path', deployed_path, true);
            -- An earlier version stored only the last deployment's path, but a plan names the schema of its target.
            SELECT concat_ws(', ', string_agg(DISTINCT relnamespace::regnamespace::text, ', '), nullif(deployed_path, ''))
            INTO mutation.search_path FROM jsonb_array_elements(mutation.statements) AS own
            JOIN pg_class ON oid = to_regclass(own ->> 'table')
            WHERE oid IS DISTINCT FROM to_regclass(own #>> '{names,target}');
            UPDATE muster.mutations SET search_path = mutation.search_path WHERE id = mutation.id;
        END IF;
        PERFORM set_config('search_path', mutation.search_path, true);
        BEGIN
            SELECT jsonb_agg(muster.resolve_statement(mutation.id, number::integer, muster.list_argument_types(own)) ORDER BY number)
            INTO present FROM jsonb_array_elements(mutation.statements) WITH ORDINALITY AS s (own, number);
        EXCEPTION WHEN syntax_error_or_access_rule_violation OR invalid_schema_name OR data_exception OR feature_not_supported THEN
            CONTINUE;  -- Its writes wait until its SQL is valid.
        END;
        SELECT own INTO change FROM generate_series(0, jsonb_array_length(present) - 1) AS index,
            muster.compare_bindings(mutation.bindings -> index, present -> index) AS own
        WHERE own IS NOT NULL AND NOT (is_compiled AND own -> 'is_gone' = 'true') LIMIT 1;
        IF change IS NULL THEN
            UPDATE muster.mutations SET bindings = present WHERE id = mutation.id AND bindings IS DISTINCT FROM present;
        ELSIF is_compiled THEN
            RAISE 'mutation % is deployed already, and its pending writes would change their meaning: %. Qualify that '
                  'name with its table or schema, or cast the arguments of a function', mutation.name, change ->> 'message'
            USING ERRCODE = change ->> 'code';
        END IF;
    END LOOP;
END $$;
