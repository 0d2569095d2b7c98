-- Observes what has caused an error: by comparing the schema with a record from the deployment, and by running the write again
-- with other arguments. A message is only ever compared with that of another run, so `lc_messages` does not matter.

-- The enum `labels` of the database, the names of its `checks`, and by table its NOT NULL columns as `required`. The `needed` ones
-- are those without a default, and those of a domain that has none. Returns the key of their record.
CREATE OR REPLACE FUNCTION muster.record_schema() RETURNS bytea LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    content jsonb := jsonb_build_object(
        'labels', (SELECT coalesce(jsonb_object_agg(typname, labels), '{}') FROM (
            SELECT typname, jsonb_agg(DISTINCT enumlabel) AS labels FROM pg_enum JOIN pg_type AS t ON t.oid = enumtypid
            GROUP BY typname) AS enums),
        'required', (SELECT coalesce(jsonb_object_agg(relname, names), '{}') FROM (
            SELECT relname, jsonb_agg(DISTINCT attname) AS names FROM pg_class AS c JOIN pg_attribute ON attrelid = c.oid
            WHERE c.oid >= 16384 AND relkind IN ('r', 'p') AND NOT relispartition AND attnum > 0 AND attnotnull
            GROUP BY relname) AS tables),
        'needed', (SELECT coalesce(jsonb_object_agg(relname, names), '{}') FROM (
            SELECT relname, jsonb_agg(DISTINCT attname) AS names
            FROM pg_class AS c JOIN pg_attribute ON attrelid = c.oid JOIN pg_type AS t ON t.oid = atttypid
            WHERE c.oid >= 16384 AND relkind IN ('r', 'p') AND NOT relispartition AND attnum > 0
              AND (attnotnull OR typtype = 'd') AND NOT atthasdef AND typdefaultbin IS NULL
            GROUP BY relname) AS tables),
        'checks', ARRAY(SELECT DISTINCT conname FROM pg_constraint WHERE contype = 'c' AND conrelid >= 16384 ORDER BY 1));
BEGIN
    INSERT INTO muster.schema_records VALUES (sha256(convert_to(content::text, 'UTF8')), content) ON CONFLICT DO NOTHING;
    RETURN sha256(convert_to(content::text, 'UTF8'));
END $$;

-- The columns to which every insert had to give a value when `schema_record` was made. A record of 0.3.0 has no `needed`.
CREATE OR REPLACE FUNCTION muster.list_needed_columns(schema_record jsonb, table_name text) RETURNS jsonb LANGUAGE sql IMMUTABLE
RETURN coalesce(coalesce(schema_record -> 'needed', schema_record -> 'required') -> table_name, '[]');

-- Runs the mutation and rolls it back. `state` is NULL without an error, and `change_count` is the number of rows that it has changed.
CREATE OR REPLACE FUNCTION muster.try_mutation(
    mutation_id bigint, arguments text[], OUT state text, OUT message text, OUT detail text, OUT change_count bigint)
LANGUAGE plpgsql AS $$
DECLARE
    old_counts jsonb := muster.count_session_changes();
BEGIN
    BEGIN
        IF muster.run_mutation_dynamically(mutation_id, arguments, false, NULL) IS NOT NULL THEN
            RAISE USING ERRCODE = 'MU000';
        END IF;
        SET CONSTRAINTS ALL IMMEDIATE;
        RAISE USING ERRCODE = 'MU100';
    EXCEPTION
    WHEN SQLSTATE 'MU100' THEN NULL;
    WHEN OTHERS OR assert_failure THEN
        GET STACKED DIAGNOSTICS state = RETURNED_SQLSTATE, message = MESSAGE_TEXT, detail = PG_EXCEPTION_DETAIL;
    END;
    change_count := (SELECT coalesce(sum(written + deleted), 0) FROM muster.list_new_changes(old_counts));
END $$;

-- Whether a duplicate in `table_id` is that of a new value, as from a sequence that is behind, with a row that existed before.
-- Its key then differs between attempts. So does that of two children of a new parent, but those fail at the same later row each time.
CREATE OR REPLACE FUNCTION muster.has_repeated_new_value(mutation_id bigint, arguments text[], table_id oid) RETURNS boolean
LANGUAGE plpgsql AS $$
DECLARE
    attempt record;
    details text[];
    row_count bigint;
    row_counts bigint[];
BEGIN
    FOR index IN 1 .. 2 LOOP
        row_count := pg_stat_get_xact_tuples_inserted(table_id);
        attempt := muster.try_mutation(mutation_id, arguments);
        IF attempt.state IS NULL THEN
            RETURN true;
        END IF;
        details[index] := concat_ws(' ', attempt.state, attempt.message, attempt.detail);
        row_counts[index] := pg_stat_get_xact_tuples_inserted(table_id) - row_count;
    END LOOP;
    RETURN details[1] <> details[2] AND (row_counts[1] < 2 OR row_counts[1] <> row_counts[2]);
END $$;

-- Whether the arguments cause the error with `state`: it recurs with them, and with trivial values in their place the mutation succeeds
-- and changes no fewer rows. A claim is never replaced, so these are writes that the device could have made. Nor is the
-- key of an existing row, because another row proves nothing.
CREATE OR REPLACE FUNCTION muster.has_failing_argument(mutation_id bigint, arguments text[], state text, replaces_only_nulls boolean)
RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
    mutation record := (SELECT deployed FROM muster.find_mutation(mutation_id) AS deployed);
    failure record := muster.try_mutation(mutation_id, arguments);
    -- A recursive trigger changes rows until the stack overflows, as over a cycle, so only one row per statement counts then.
    required_count bigint := greatest(1, least(failure.change_count, CASE state WHEN '54001' THEN jsonb_array_length(mutation.statements) END));
    attempt record;
    replaces_several boolean;
    substitute text;
    changed_arguments text[];
BEGIN
    -- A trivial value in place of a harmless argument can cause another error, so each is first replaced alone.
    FOREACH replaces_several IN ARRAY ARRAY[false, true] LOOP
        FOR index IN 1 .. CASE WHEN failure.state = state THEN cardinality(mutation.parameter_names) ELSE 0 END LOOP
            CONTINUE WHEN starts_with(mutation.parameter_names[index], 'auth_') OR replaces_only_nulls AND arguments[index] IS NOT NULL
                OR jsonb_path_query_array(mutation.statements, '$[*] ? (@.action != "Insert").key.*') @> to_jsonb(index);
            changed_arguments := arguments;
            FOREACH substitute IN ARRAY ARRAY['0', '1', '{}', 'epoch', '00000000-0000-0000-0000-000000000000', '', NULL] LOOP
                changed_arguments[index] := substitute;
                attempt := muster.try_mutation(mutation_id, changed_arguments);
                IF attempt.state IS NULL AND attempt.change_count >= required_count THEN
                    RETURN true;
                ELSIF attempt.state = state AND replaces_several THEN
                    arguments := changed_arguments;
                    EXIT;
                END IF;
            END LOOP;
        END LOOP;
    END LOOP;
    RETURN false;
END $$;

-- The argument, or the word of one, that the error with `state` is about, or NULL. With a suffix on it, the write
-- has the same error with that suffix.
CREATE OR REPLACE FUNCTION muster.find_reported_argument(mutation_id bigint, arguments text[], state text) RETURNS text
LANGUAGE plpgsql AS $$
DECLARE
    suffix CONSTANT text := 'qzq';
    failure record := muster.try_mutation(mutation_id, arguments);
    attempt record;
    index integer;
    part text;
    changed_arguments text[];
BEGIN
    FOR index, part IN
        SELECT number, candidate FROM muster.find_mutation(mutation_id), unnest(arguments, parameter_names) WITH ORDINALITY AS parameters (argument, parameter_name, number),
            LATERAL (SELECT argument UNION SELECT (regexp_matches(argument, '\w+', 'g'))[1]) AS candidates (candidate)
        WHERE failure.state = state AND NOT starts_with(parameter_name, 'auth_')
          AND strpos(lower(failure.message), lower(candidate)) > 0
        ORDER BY length(candidate) DESC LIMIT 32
    LOOP
        changed_arguments := arguments;
        changed_arguments[index] := CASE part WHEN arguments[index] THEN part || suffix
            ELSE regexp_replace(arguments[index], '\m' || part || '\M', part || suffix, 'g') END;
        attempt := muster.try_mutation(mutation_id, changed_arguments);
        IF attempt.state = state AND attempt.message <> failure.message AND replace(lower(attempt.message), suffix, '') = replace(lower(failure.message), suffix, '') THEN
            RETURN part;
        END IF;
    END LOOP;
    RETURN NULL;
END $$;

-- Whether the error with `state` is about an argument, and that is no table or enum label which a migration has removed.
CREATE OR REPLACE FUNCTION muster.has_unknown_name(mutation_id bigint, arguments text[], state text, statements jsonb, schema_record jsonb)
RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
    part text := lower(muster.find_reported_argument(mutation_id, arguments, state));
BEGIN
    RETURN part IS NOT NULL AND NOT EXISTS (
        SELECT FROM unnest(arguments) AS argument, (
            SELECT lower(name) FROM jsonb_object_keys(schema_record -> 'required') AS name WHERE state = '42P01'
            UNION ALL SELECT label FROM jsonb_array_elements_text(jsonb_path_query_array(statements, '$[*].names.labels[*]')) AS label WHERE state = '22P02'
            UNION ALL SELECT label FROM jsonb_each(schema_record -> 'labels') AS enums (name, labels), jsonb_array_elements_text(labels) AS label
            WHERE state = '22P02' AND NOT EXISTS (
                SELECT FROM pg_enum JOIN pg_type AS t ON t.oid = enumtypid WHERE typname = enums.name::name AND enumlabel = label::name)
        ) AS names (name)
        WHERE (part = lower(name) OR part IN (SELECT (regexp_matches(lower(name), '\w+', 'g'))[1]))
          AND (strpos(CASE state WHEN '42P01' THEN lower(argument) ELSE argument END, name) > 0
               OR strpos(argument, trim('"' FROM to_json(name)::text)) > 0));
END $$;

-- The message of the error with `state` that reading `input` as `type_id` raises, if it does.
CREATE OR REPLACE FUNCTION muster.provoke_input_error(input text, type_id regtype, state text) RETURNS text LANGUAGE plpgsql AS $$
BEGIN
    EXECUTE format('SELECT %L::%s', input, type_id);
    RETURN NULL;
EXCEPTION WHEN OTHERS THEN
    RETURN CASE WHEN SQLSTATE = state THEN SQLERRM END;
END $$;

-- Whether `message` is the error for an enum label that existed when the mutation was deployed.
CREATE OR REPLACE FUNCTION muster.has_removed_label(message text, statements jsonb, schema_record jsonb) RETURNS boolean
LANGUAGE plpgsql AS $$
BEGIN
    RETURN EXISTS (
        SELECT FROM pg_type AS t, jsonb_array_elements_text(jsonb_path_query_array(statements, '$[*].names.labels[*]') || coalesce(
            schema_record -> 'labels' -> typname::text, jsonb_path_query_array(schema_record, '$.labels.*[*]'), '[]')) AS label
        WHERE typtype = 'e' AND CASE WHEN strpos(message, label) > 0 THEN muster.provoke_input_error(label, t.oid, '22P02') = message END);
END $$;

-- Whether a type of an extension gives this error for an argument, or for a string in one.
CREATE OR REPLACE FUNCTION muster.has_unreadable_argument(state text, message text, arguments text[]) RETURNS boolean
LANGUAGE plpgsql AS $$
BEGIN
    RETURN EXISTS (
        SELECT FROM pg_type WHERE oid >= 16384 AND typtype = 'b' AND typelem = 0 AND EXISTS (
            SELECT FROM (SELECT unnest(arguments) UNION ALL
                         SELECT regexp_replace(quoted[1], '\\(.)', '\1', 'g')
                         FROM unnest(arguments) AS argument, regexp_matches(argument, '"((?:[^"\\]|\\.)*)"', 'g') AS quoted
                         LIMIT 200) AS inputs (input)
            WHERE muster.provoke_input_error(input, oid, state) = message));
END $$;
