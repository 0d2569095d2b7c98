-- Finds what has caused an error, in any language of `lc_messages`: from the catalogs, from what was
-- recorded at the deployment, and by provoking the same error. Translations keep names and their quotes.

-- The enum labels and the NOT NULL columns of the database. Returns the key of their record.
CREATE OR REPLACE FUNCTION muster.record_schema() RETURNS bytea LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    content jsonb := jsonb_build_object(
        'labels', (SELECT coalesce(jsonb_object_agg(typname, labels), '{}') FROM (
            SELECT typname, jsonb_agg(DISTINCT enumlabel) AS labels FROM pg_enum JOIN pg_type AS t ON t.oid = enumtypid
            GROUP BY typname) AS enums),
        'required', (SELECT coalesce(jsonb_object_agg(relname, names), '{}') FROM (
            SELECT relname, jsonb_agg(DISTINCT attname) AS names FROM pg_class AS c JOIN pg_attribute ON attrelid = c.oid
            WHERE c.oid >= 16384 AND relkind IN ('r', 'p') AND NOT relispartition AND attnum > 0 AND attnotnull
            GROUP BY relname) AS tables));
BEGIN
    INSERT INTO muster.schema_records VALUES (sha256(convert_to(content::text, 'UTF8')), content) ON CONFLICT DO NOTHING;
    RETURN sha256(convert_to(content::text, 'UTF8'));
END $$;

CREATE OR REPLACE FUNCTION muster.has_word(content text, word text) RETURNS boolean LANGUAGE sql IMMUTABLE
RETURN strpos(lower(content), lower(word)) > 0
    AND content ~* format('(?<![\w$])%s(?![\w$])', regexp_replace(word, '[[:punct:]]', '\\\&', 'g'));

CREATE OR REPLACE FUNCTION muster.has_quoted_name(message text, name text) RETURNS boolean LANGUAGE sql IMMUTABLE
RETURN name <> '' AND strpos(lower(message), lower(name)) > 0
    AND strpos(lower(regexp_replace(message, '\s?[\u00ab\u00bb\u201c-\u201e\u300c\u300d]\s?', '"', 'g')), lower('"' || name || '"')) > 0;

-- The source of the application's functions that the innermost frames of `context` name.
CREATE OR REPLACE FUNCTION muster.find_failed_source(context text) RETURNS text LANGUAGE plpgsql STABLE AS $$
DECLARE
    line text;
    source text;
BEGIN
    FOREACH line IN ARRAY string_to_array(context, E'\n') LOOP
        SELECT string_agg(coalesce(pg_get_function_sqlbody(oid), prosrc), E'\n') INTO source FROM pg_proc AS own
        WHERE oid >= 16384 AND pronamespace <> 'muster'::regnamespace AND CASE
            WHEN prolang = (SELECT oid FROM pg_language WHERE lanname = 'sql') THEN muster.has_quoted_name(line, proname)
            ELSE strpos(line, 'PL/pgSQL') > 0 AND strpos(line, quote_ident(proname) || '(') > 0 AND muster.has_word(line, proname) END;
        EXIT WHEN source IS NOT NULL;
    END LOOP;
    RETURN source;
END $$;

-- Whether the error is that of a PL/pgSQL function's own RAISE or ASSERT, and not one in evaluating
-- their expressions. No translation of the innermost frame of `context` changes the keyword.
CREATE OR REPLACE FUNCTION muster.is_own_error(state text, context text) RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
    frame text := split_part(context, E'\n', 1);
    source text;
    condition text;
BEGIN
    IF frame !~ '^[^"]*PL/pgSQL.*\mRAISE\M' THEN
        RETURN state = 'P0004' AND frame ~ '^[^"]*PL/pgSQL.*\mASSERT\M';
    END IF;
    source := muster.find_failed_source(frame);
    IF state !~ '^(0A|2[12F]|3F|42|54|55)' OR source IS NULL OR strpos(source, '''' || state || '''') > 0
        -- The code is computed.
        OR state !~ '^22' AND source ~* 'errcode\s*:?=\s*[^\s'']'
    THEN
        RETURN true;
    END IF;
    FOR condition IN
        SELECT own[1] FROM regexp_matches(source, '(?:\mraise\s+(?:exception\s+)?|errcode\s*:?=\s*'')(\w+_\w+)', 'gi') AS own
    LOOP
        BEGIN
            EXECUTE format('DO %L', format('BEGIN RAISE USING ERRCODE = %L; END', lower(condition)));
        EXCEPTION WHEN OTHERS OR query_canceled OR assert_failure THEN
            IF SQLSTATE = state THEN
                RETURN true;
            END IF;
        END;
    END LOOP;
    RETURN false;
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

