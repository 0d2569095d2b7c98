-- A trigger, rule or policy can compare each argument that a statement stores, whatever its format. Such an argument therefore
-- counts as a version, unless trials show that the write has the same outcome with other values in its place.

-- A lower value of the same form, for a `variant` from 1 to 4. An equality guard refuses any other value, and an ordering guard
-- a lower one. There are several because a guard may exempt 0, or extract the version from a longer text.
CREATE OR REPLACE FUNCTION muster.create_lower_text(value text, variant integer) RETURNS text LANGUAGE sql IMMUTABLE
RETURN CASE variant
    WHEN 1 THEN regexp_replace(value, '[0-9]+', '0', 'g')
    WHEN 2 THEN regexp_replace(value, '[0-9]+', '1', 'g')
    WHEN 3 THEN translate(value, 'BCDEFGHIJKLMNOPQRSTUVWXYZbcdefghijklmnopqrstuvwxyz', repeat('A', 25) || repeat('a', 25))
    ELSE '0' END;

-- `value` with muster.create_lower_text of each number and string.
CREATE OR REPLACE FUNCTION muster.create_lower_json(value jsonb, variant integer) RETURNS jsonb LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN
    RETURN CASE jsonb_typeof(value)
        WHEN 'object' THEN (SELECT coalesce(jsonb_object_agg(key, muster.create_lower_json(own.value, variant)), '{}') FROM jsonb_each(value) AS own)
        WHEN 'array' THEN to_jsonb(ARRAY(SELECT muster.create_lower_json(own.value, variant) FROM jsonb_array_elements(value) AS own))
        WHEN 'number' THEN muster.create_lower_text(value::text, variant)::jsonb
        WHEN 'string' THEN to_jsonb(muster.create_lower_text(value #>> '{}', variant))
        ELSE value END;
END $$;

-- The lower values for an argument of `type_name`. There is none if it holds no value, as an empty array does. NULL if the
-- argument cannot be read.
CREATE OR REPLACE FUNCTION muster.list_lower_values(argument text, type_name text) RETURNS text[] LANGUAGE plpgsql STABLE AS $$
BEGIN
    IF type_name IN ('json', 'jsonb') THEN
        RETURN ARRAY(SELECT DISTINCT own::text FROM generate_series(1, 4) AS variant, muster.create_lower_json(argument::jsonb, variant) AS own
                     WHERE own <> argument::jsonb);
    ELSIF EXISTS (SELECT FROM pg_enum WHERE enumtypid = to_regtype(type_name)) THEN
        RETURN ARRAY(SELECT enumlabel::text FROM pg_enum WHERE enumtypid = to_regtype(type_name) AND enumlabel <> argument ORDER BY enumsortorder LIMIT 2);
    END IF;
    RETURN ARRAY(SELECT DISTINCT own FROM generate_series(1, 4) AS variant, muster.create_lower_text(argument, variant) AS own
                 WHERE own <> argument AND NOT (argument = '{}' AND right(type_name, 2) = '[]'));
EXCEPTION WHEN data_exception OR program_limit_exceeded THEN
    RETURN NULL;
END $$;

-- For a constraint that refuses every lower value: up to two others that the columns of argument `number` have in some rows, and
-- the neighbours of a number.
CREATE OR REPLACE FUNCTION muster.list_nearby_values(statements jsonb, number integer, argument text, OUT nearby_values text[])
LANGUAGE plpgsql STABLE AS $$
BEGIN
    EXECUTE format('SELECT ARRAY(SELECT DISTINCT value FROM (%s) AS sample (value) WHERE value <> $1 ORDER BY 1 LIMIT 2)', (
        SELECT coalesce(string_agg(format('(SELECT %I::text FROM %s LIMIT 100)', key, (own ->> 'table')::regclass), ' UNION ALL '), 'SELECT NULL')
        FROM jsonb_array_elements(statements) AS s (own), jsonb_each(own -> 'inserted_arguments') WHERE value = to_jsonb(number)))
    INTO nearby_values USING argument;
    nearby_values := ARRAY(SELECT unnest(nearby_values) UNION SELECT (argument::numeric + step)::text FROM unnest('{-1, 1, 2}'::integer[]) AS step);
EXCEPTION WHEN insufficient_privilege OR data_exception THEN
    nearby_values := coalesce(nearby_values, '{}');
END $$;

-- Whether `failed_constraint` refuses `arguments` whatever the row had: it is a key of a target, or a check of a target or of a
-- column's domain that fails for the stored arguments alone. Any other can be a guard, since a trigger can set the columns that
-- it reads, or raise its error.
CREATE OR REPLACE FUNCTION muster.is_refused_by_value(statements jsonb, arguments text[], failed_table text, failed_constraint text)
RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
    own jsonb;
    target oid;
    failed_id oid;
    condition text;
    is_refused boolean;
BEGIN
    FOR own IN SELECT jsonb_array_elements(statements) LOOP
        target := to_regclass(own ->> 'table');
        SELECT oid INTO failed_id FROM pg_class WHERE relname = failed_table::name AND target IN (oid, pg_partition_root(oid));
        IF EXISTS (SELECT FROM pg_constraint WHERE conrelid = failed_id AND conname = failed_constraint::name AND contype = 'f')
            OR EXISTS (SELECT FROM pg_index JOIN pg_class ON oid = indexrelid WHERE indrelid = failed_id AND relname = failed_constraint::name)
        THEN
            RETURN true;
        END IF;
        SELECT pg_get_expr(conbin, conrelid) INTO condition FROM pg_constraint WHERE conrelid = failed_id AND conname = failed_constraint::name;
        BEGIN
            -- The row is in the select list so that its casts run.
            EXECUTE format('SELECT (%s) IS FALSE, stored FROM (SELECT %s) AS stored', coalesce(condition, 'true'), (
                SELECT string_agg(format('%L::%s AS %I', arguments[value::integer], format_type(atttypid, atttypmod), key), ', ')
                FROM jsonb_each(own -> 'inserted_arguments') JOIN pg_attribute ON attrelid = target AND attname = key::name
                WHERE jsonb_typeof(value) = 'number'))
            INTO is_refused;
        EXCEPTION
        WHEN check_violation THEN
            is_refused := true;
        WHEN OTHERS THEN
            is_refused := false;
        END;
        IF is_refused THEN
            RETURN true;
        END IF;
    END LOOP;
    RETURN false;
END $$;

-- Runs the mutation and rolls it back. Without an error, `written_values` has the result of muster.add_indirect_effect, `counts`
-- the number of changed rows by table, and `updated_prefixes` the statements and tables with updated rows.
-- `is_invalid` says that `type_name` or muster.is_refused_by_value refuses the `substitute` of argument `number`. That is NULL
-- for the write's own arguments, whose serialization failure is raised so that the node repeats the write. `table_ids` are the application's tables.
CREATE OR REPLACE FUNCTION muster.run_guard_trial(
    mutation_id bigint, own_arguments text[], table_ids oid[], number integer, substitute text, type_name text,
    OUT written_values jsonb, OUT counts jsonb, OUT updated_prefixes text[], OUT is_invalid boolean, OUT has_serialization_failure boolean)
LANGUAGE plpgsql AS $$
DECLARE
    statements jsonb := (SELECT own.statements FROM muster.find_mutation(mutation_id) AS own);
    old_counts jsonb := muster.count_session_changes(table_ids);
    arguments text[] := own_arguments;
    failed_table text;
    failed_constraint text;
BEGIN
    IF number IS NOT NULL THEN
        arguments[number] := substitute;
        is_invalid := true;
        EXECUTE format('SELECT %L::%s', substitute, type_name);
    END IF;
    is_invalid := false;
    written_values := muster.read_direct_effect(mutation_id, arguments);
    WITH changes AS (SELECT * FROM muster.list_new_changes(old_counts, table_ids))
    SELECT (SELECT coalesce(jsonb_object_agg(id, written + deleted), '{}') FROM changes), ARRAY(
        SELECT 'table ' || id FROM changes WHERE written > inserted
        UNION SELECT 'statement ' || index FROM changes, jsonb_array_elements(statements) WITH ORDINALITY AS s (own, index)
        WHERE written > inserted AND to_regclass(own ->> 'table') IN (id, pg_partition_root(id)))
    INTO counts, updated_prefixes;
    written_values := muster.add_indirect_effect(written_values, statements, old_counts, table_ids);
    IF written_values ? 'is_unknown' THEN
        written_values := NULL;
    END IF;
    RAISE USING ERRCODE = 'MU100';
EXCEPTION
WHEN SQLSTATE 'MU100' THEN
    RETURN;
WHEN lock_not_available OR insufficient_resources THEN
    RAISE;
WHEN OTHERS OR assert_failure THEN
    GET STACKED DIAGNOSTICS failed_table = TABLE_NAME, failed_constraint = CONSTRAINT_NAME;
    IF SQLSTATE = '40001' AND number IS NULL THEN
        RAISE;
    ELSIF SQLSTATE = '40001' THEN
        -- A guard can raise this code too, but only a conflict with another transaction recurs with the write's own arguments.
        PERFORM muster.run_guard_trial(mutation_id, own_arguments, table_ids, NULL, NULL, NULL);
        has_serialization_failure := true;
    END IF;
    written_values := NULL;
    is_invalid := is_invalid OR failed_constraint <> '' AND muster.is_refused_by_value(statements, arguments, failed_table, failed_constraint);
END $$;

-- The statement or table in the name of a written column.
CREATE OR REPLACE FUNCTION muster.get_name_prefix(name text) RETURNS text LANGUAGE sql IMMUTABLE
RETURN split_part(name, ' ', 1) || ' ' || split_part(name, ' ', 2);

-- Whether each of `column_values` is a number, a time, a uuid or null.
CREATE OR REPLACE FUNCTION muster.are_amounts_or_stamps(column_values jsonb) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN jsonb_typeof(column_values) = 'array' AND NOT EXISTS (
        SELECT FROM jsonb_array_elements(column_values) WHERE jsonb_typeof(value) NOT IN ('number', 'null') AND NOT EXISTS (
            SELECT FROM unnest('{timestamptz, timestamp, uuid}'::text[]) AS name
            WHERE muster.are_successive_values(array_fill(value #>> '{}', '{3}'), name)));
END $$;

-- Whether a comparison may account for a column outside `ignored_names` in `outcomes`, the trials of different arguments. It has
-- two results, whereas an audit row, a total or a clock differs in every trial. In an updated row, only an amount or a stamp may
-- differ at all. Two trials cannot show the difference, and suffice only for inserted rows, and only if they `are_all`.
CREATE OR REPLACE FUNCTION muster.may_show_comparison(outcomes jsonb[], ignored_names text[], updated_prefixes text[], are_all boolean)
RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN EXISTS (
        SELECT FROM (SELECT jsonb_object_keys(own) FROM unnest(outcomes) AS own EXCEPT SELECT unnest(ignored_names)) AS names (name),
        LATERAL (SELECT array_agg(DISTINCT coalesce(own -> name, 'null')) FROM unnest(outcomes) AS own) AS found (column_values)
        WHERE CASE
            WHEN cardinality(column_values) = 1 THEN false
            WHEN cardinality(column_values) < cardinality(outcomes) THEN true
            WHEN muster.get_name_prefix(name) <> ALL (updated_prefixes) THEN cardinality(outcomes) = 2 AND NOT are_all
            -- A clock differs between two trials whatever their arguments.
            ELSE EXISTS (SELECT FROM unnest(column_values) AS own WHERE NOT muster.are_amounts_or_stamps(own)
                         OR cardinality(outcomes) = 2 AND (NOT are_all OR own @? '$[*] ? (@.type() == "number")')) END);
END $$;

-- Whether argument `number` decides nothing but its own columns. With each valid substitute the mutation must succeed, change
-- as many rows, give its other assignments the same values, and store the argument, and its triggers must show no comparison.
-- Without a valid substitute, nothing is shown. `original` is the result of muster.run_guard_trial for the write's own arguments.
CREATE OR REPLACE FUNCTION muster.is_only_stored(mutation_id bigint, arguments text[], table_ids oid[], number integer, original record)
RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
    statements jsonb := (SELECT own.statements FROM muster.find_mutation(mutation_id) AS own);
    type_name text := (
        SELECT concat(own ->> 'type', own ->> 'dimensions') FROM jsonb_path_query(statements, '$[*].names.parameter_uses[*]') AS own
        WHERE own -> 'number' = to_jsonb(number) LIMIT 1);
    substitutes text[] := muster.list_lower_values(arguments[number], type_name);
    substitute text;
    own_names text[];
    other_names text[];
    ignored_names text[];
    attempt record;
    outcomes jsonb[];
BEGIN
    IF substitutes IS NULL OR substitutes = '{}' THEN
        RETURN substitutes IS NOT NULL;
    END IF;
    SELECT array_agg(name) FILTER (WHERE own -> 'inserted_arguments' -> key = to_jsonb(number)),
           array_agg(name) FILTER (WHERE NOT value @> to_jsonb(number)), array_agg(name) INTO own_names, other_names, ignored_names
    FROM jsonb_array_elements(statements) WITH ORDINALITY AS s (own, index), jsonb_each(own -> 'assigned_parameters'),
         concat_ws(' ', 'statement', index, key) AS name;
    IF original.written_values IS NULL THEN
        RETURN false;
    END IF;
    outcomes := ARRAY[original.written_values];
    FOR round IN 1 .. 2 LOOP
        FOREACH substitute IN ARRAY substitutes LOOP
            attempt := muster.run_guard_trial(mutation_id, arguments, table_ids, number, substitute, type_name);
            -- The conflicting transaction may have ended meanwhile, whereas a guard refuses `substitute` again.
            IF attempt.has_serialization_failure THEN
                attempt := muster.run_guard_trial(mutation_id, arguments, table_ids, number, substitute, type_name);
            END IF;
            CONTINUE WHEN attempt.is_invalid;
            IF attempt.written_values IS NULL OR muster.list_differences(original.written_values, attempt.written_values) && other_names
                OR EXISTS (SELECT FROM jsonb_each(original.counts) WHERE value > coalesce(attempt.counts -> key, '0'))
                OR EXISTS (SELECT FROM unnest(outcomes) AS own WHERE NOT muster.list_differences(own, attempt.written_values) && own_names)
            THEN
                RETURN false;
            END IF;
            outcomes := outcomes || attempt.written_values;
        END LOOP;
        FOR pass IN 1 .. CASE WHEN cardinality(outcomes) > 1 THEN 2 ELSE 0 END LOOP
            -- A column of an inserted row that differs for the same argument has something else, such as a clock in seconds.
            IF pass = 2 THEN
                attempt := muster.run_guard_trial(mutation_id, arguments, table_ids, NULL, NULL, NULL);
                ignored_names := ignored_names || ARRAY(
                    SELECT name FROM unnest(muster.list_differences(original.written_values, attempt.written_values)) AS name
                    WHERE muster.get_name_prefix(name) <> ALL (original.updated_prefixes));
            END IF;
            IF NOT muster.may_show_comparison(outcomes, ignored_names, original.updated_prefixes, round = 2) THEN
                RETURN true;
            END IF;
        END LOOP;
        EXIT WHEN cardinality(outcomes) > 2 OR round = 2;
        substitutes := ARRAY(SELECT unnest(muster.list_nearby_values(statements, number, arguments[number])) EXCEPT SELECT unnest(substitutes));
    END LOOP;
    RETURN false;
END $$;

-- Whether muster.is_only_stored holds for each argument of the JSON array `numbers`. Generic plans halve the cost of a trial.
CREATE OR REPLACE FUNCTION muster.are_only_stored(mutation_id bigint, arguments text[], numbers jsonb) RETURNS boolean
LANGUAGE plpgsql SET plan_cache_mode = force_generic_plan AS $$
DECLARE
    table_ids oid[] := muster.get_cached_table_ids();
    original record := muster.run_guard_trial(mutation_id, arguments, table_ids, NULL, NULL, NULL);
BEGIN
    FOR index IN 0 .. jsonb_array_length(numbers) - 1 LOOP
        IF NOT muster.is_only_stored(mutation_id, arguments, table_ids, (numbers -> index)::integer, original) THEN
            RETURN false;
        END IF;
    END LOOP;
    RETURN true;
END $$;

-- Has the result of muster.run_mutation, for a write in doubt. With `trigger_arguments` in `checks`, it is in doubt only if a trigger
-- compares one of those. Trials are costly, so they run only if the write meets a row that its device had not seen.
CREATE OR REPLACE FUNCTION muster.run_doubtful_mutation(mutation_id bigint, arguments text[], checks jsonb, device uuid) RETURNS text
LANGUAGE plpgsql AS $$
BEGIN
    RETURN muster.run_checked_mutation(mutation_id, arguments, 0, checks, device);
EXCEPTION WHEN SQLSTATE 'MU004' THEN
    IF checks ? 'lost_at_us' OR NOT checks ? 'trigger_arguments' OR NOT muster.are_only_stored(mutation_id, arguments, checks -> 'trigger_arguments') THEN
        RAISE;
    END IF;
    RETURN muster.run_checked_mutation(mutation_id, arguments, 0, checks - 'is_in_doubt' || '{"is_current": true}', device);
END $$;
