-- Finds what has caused an error, in any language of `lc_messages`: from the catalogs, from what was
-- recorded at the deployment, and by provoking the same error. Translations keep names and their quotes.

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

CREATE OR REPLACE FUNCTION muster.has_word(content text, word text) RETURNS boolean LANGUAGE sql IMMUTABLE
RETURN strpos(lower(content), lower(word)) > 0
    AND content ~* format('(?<![\w$])%s(?![\w$])', regexp_replace(word, '[[:punct:]]', '\\\&', 'g'));

-- `message` in lower case, with the quotes of every translation replaced by those of ASCII.
CREATE OR REPLACE FUNCTION muster.normalize_message(message text) RETURNS text LANGUAGE sql IMMUTABLE
RETURN lower(regexp_replace(message, '\s?[\u00ab\u00bb\u201c-\u201e\u300c\u300d]\s?', '"', 'g'));

CREATE OR REPLACE FUNCTION muster.has_quoted_name(message text, name text) RETURNS boolean LANGUAGE sql IMMUTABLE
RETURN name <> '' AND strpos(lower(message), lower(name)) > 0 AND strpos(muster.normalize_message(message), lower('"' || name || '"')) > 0;

CREATE OR REPLACE FUNCTION muster.list_quoted_names(message text) RETURNS text[] LANGUAGE sql IMMUTABLE
RETURN ARRAY(SELECT parts[1] FROM regexp_matches(muster.normalize_message(message), '"([^"]*)"', 'g') AS parts);

-- Whether a frame of an error's `context` is that of a function of the application.
CREATE OR REPLACE FUNCTION muster.is_in_application_code(context text) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN EXISTS (
        SELECT FROM pg_proc, string_to_table(context, E'\n') AS frame
        WHERE oid >= 16384 AND pronamespace <> 'muster'::regnamespace AND strpos(context, proname) > 0 AND CASE
            WHEN prolang = (SELECT oid FROM pg_language WHERE lanname = 'sql') THEN muster.has_quoted_name(frame, proname)
            ELSE strpos(frame, 'PL/pgSQL') > 0 AND strpos(frame, quote_ident(proname) || '(') > 0 AND muster.has_word(frame, proname) END);
END $$;

-- Whether the error is that of a PL/pgSQL function's own RAISE or ASSERT, and not one in evaluating their expressions. No
-- translation of the innermost frame of `context` changes the keyword. For the classes that an expression can raise, only
-- the error's routine tells, and only the node sees that. The result is NULL until the node has set `muster.raised_errors`.
CREATE OR REPLACE FUNCTION muster.is_own_error(state text, context text) RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
    frame text := split_part(context, E'\n', 1);
BEGIN
    RETURN CASE
        WHEN frame !~ '^[^"]*PL/pgSQL.*\mRAISE\M' THEN state = 'P0004' AND frame ~ '^[^"]*PL/pgSQL.*\mASSERT\M'
        WHEN state !~ '^(0A|2[12F]|3F|42|54|55)' OR state IN ('55006', '55P03') THEN true
        ELSE (nullif(current_setting('muster.raised_errors', true), '')::jsonb -> state)::boolean END;
END $$;

-- Runs the mutation and rolls it back. `state` is NULL without an error, and `change_count` is the number of rows that it has changed.
-- The error `is_declared` if it comes from a constraint or a type, and not from the application's code.
CREATE OR REPLACE FUNCTION muster.try_mutation(
    mutation_id bigint, arguments text[], OUT state text, OUT message text, OUT detail text, OUT is_declared boolean,
    OUT change_count bigint)
LANGUAGE plpgsql AS $$
DECLARE
    old_counts jsonb := muster.count_session_changes();
    context text;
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
        GET STACKED DIAGNOSTICS state = RETURNED_SQLSTATE, message = MESSAGE_TEXT, detail = PG_EXCEPTION_DETAIL, context = PG_EXCEPTION_CONTEXT;
        is_declared := left(state, 2) IN ('22', '23') AND NOT muster.is_in_application_code(context);
    END;
    change_count := (SELECT coalesce(sum(written + deleted), 0) FROM muster.list_new_changes(old_counts));
END $$;

-- Whether two further attempts fail with the same error for the same values.
CREATE OR REPLACE FUNCTION muster.has_repeatable_error(mutation_id bigint, arguments text[]) RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
    attempt record := muster.try_mutation(mutation_id, arguments);
BEGIN
    RETURN attempt.state IS NOT NULL AND attempt = muster.try_mutation(mutation_id, arguments);
END $$;

-- Whether the arguments cause the error with `state`: it recurs with them, and with trivial values in their place the mutation succeeds
-- and changes no fewer rows. A claim is never replaced, so these are writes that the device could have made.
CREATE OR REPLACE FUNCTION muster.has_failing_argument(mutation_id bigint, arguments text[], state text, replaces_only_nulls boolean)
RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
    mutation muster.mutations := (SELECT deployed FROM muster.mutations AS deployed WHERE id = mutation_id);
    failure record := muster.try_mutation(mutation_id, arguments);
    attempt record;
    substitute text;
    changed_arguments text[];
BEGIN
    FOR index IN 1 .. CASE WHEN failure.state = state THEN cardinality(mutation.parameter_names) ELSE 0 END LOOP
        CONTINUE WHEN starts_with(mutation.parameter_names[index], 'auth_') OR replaces_only_nulls AND arguments[index] IS NOT NULL;
        changed_arguments := arguments;
        FOREACH substitute IN ARRAY ARRAY['0', '1', '{}', 'epoch', '00000000-0000-0000-0000-000000000000', NULL] LOOP
            changed_arguments[index] := substitute;
            attempt := muster.try_mutation(mutation_id, changed_arguments);
            IF attempt.state IS NULL AND attempt.change_count >= greatest(failure.change_count, 1) THEN
                RETURN true;
            ELSIF attempt.state = state THEN
                -- Several arguments may cause the error, so this one stays replaced.
                arguments := changed_arguments;
                EXIT;
            END IF;
        END LOOP;
    END LOOP;
    RETURN false;
END $$;

-- Whether the error with `message` goes away if the arguments that it quotes have another value.
CREATE OR REPLACE FUNCTION muster.has_other_error_without(mutation_id bigint, arguments text[], message text) RETURNS boolean
LANGUAGE plpgsql AS $$
DECLARE
    mutation muster.mutations := (SELECT deployed FROM muster.mutations AS deployed WHERE id = mutation_id);
BEGIN
    RETURN message IS DISTINCT FROM (muster.try_mutation(mutation_id, ARRAY(
        SELECT CASE WHEN muster.has_quoted_name(message, argument) AND NOT starts_with(name, 'auth_') THEN '0' ELSE argument END
        FROM unnest(arguments, mutation.parameter_names) AS parameters (argument, name)))).message;
END $$;

-- The columns of `table_id`, or of any table, whose sequences this write has drawn from, with the
-- last value. A node discards the values after each exclusive write.
CREATE OR REPLACE FUNCTION muster.list_drawn_values(table_id oid) RETURNS TABLE (number smallint, type_id oid, value bigint)
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    sequence_id oid;
BEGIN
    FOR number, type_id, sequence_id IN
        SELECT attnum, atttypid, seqrelid FROM pg_sequence, LATERAL (
            SELECT adrelid, adnum FROM pg_depend JOIN pg_attrdef AS d ON (classid, objid) = (d.tableoid, d.oid)
            WHERE (refclassid, refobjid) = ('pg_class'::regclass, seqrelid)
            UNION SELECT refobjid, refobjsubid FROM pg_depend WHERE (classid, objid, deptype) = ('pg_class'::regclass, seqrelid, 'i')
        ) AS uses (owner_id, owner_number) JOIN pg_attribute ON (attrelid, attnum) = (owner_id, owner_number)
        WHERE table_id IS NULL OR attrelid = table_id
    LOOP
        BEGIN
            value := currval(sequence_id);
            RETURN NEXT;
        EXCEPTION
        WHEN object_not_in_prerequisite_state THEN NULL;
        WHEN insufficient_privilege THEN value := NULL; RETURN NEXT;
        END;
    END LOOP;
END $$;

-- The message of the error with `state` that reading `input` as `type_id` raises, if it does.
CREATE OR REPLACE FUNCTION muster.provoke_input_error(input text, type_id regtype, state text) RETURNS text LANGUAGE plpgsql AS $$
BEGIN
    EXECUTE format('SELECT %L::%s', input, type_id);
    RETURN NULL;
EXCEPTION WHEN OTHERS THEN
    RETURN CASE WHEN SQLSTATE = state THEN SQLERRM END;
END $$;

-- The enum and the label that `message` reports as missing from it, if it is such a message.
CREATE OR REPLACE FUNCTION muster.find_missing_label(message text, OUT enum_name text, OUT label text) LANGUAGE plpgsql AS $$
BEGIN
    SELECT typname, substr(message, length(parts[1]) + 1, greatest(length(message) - length(parts[1] || parts[2]), 0))
    INTO enum_name, label FROM pg_type, LATERAL (SELECT CASE WHEN typtype = 'e' AND strpos(message, typname) > 0
        THEN string_to_array(muster.provoke_input_error('muster_label', oid, '22P02'), 'muster_label') END) AS template (parts)
    WHERE starts_with(message, parts[1]) AND right(message, length(parts[2])) = parts[2];
END $$;

-- Whether a type of an extension gives this error for an argument, or for a string in one.
CREATE OR REPLACE FUNCTION muster.has_unreadable_argument(state text, message text, arguments text[]) RETURNS boolean
LANGUAGE plpgsql AS $$
BEGIN
    RETURN EXISTS (
        SELECT FROM pg_type WHERE oid >= 16384 AND typtype = 'b' AND typelem = 0 AND (
            state = '42601' AND muster.has_word(regexp_replace(message, '".*"', ''), typname) AND NOT muster.has_quoted_name(message, typname)
            OR EXISTS (
                SELECT FROM (SELECT unnest(arguments) UNION ALL
                             SELECT regexp_replace(own[1], '\\(.)', '\1', 'g')
                             FROM unnest(arguments) AS argument, regexp_matches(argument, '"((?:[^"\\]|\\.)*)"', 'g') AS own
                             LIMIT 200) AS inputs (input)
                WHERE muster.provoke_input_error(input, oid, state) = message)));
END $$;

