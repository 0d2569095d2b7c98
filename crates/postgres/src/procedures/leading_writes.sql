-- An exclusive mutation is *leading* if its triggers and defaults provably use their transaction only to
-- draw from sequences and to set the modification time of its own target. Such a write can be its device's
-- first in a shared transaction, so each device's times still ascend. Different rows of different devices then
-- get equal times, as they can in concurrent transactions.

CREATE OR REPLACE FUNCTION muster.list_words(code text) RETURNS SETOF name LANGUAGE sql IMMUTABLE BEGIN ATOMIC
    -- PostgreSQL takes every non-ASCII character for a letter, and folds the case of none.
    SELECT lower(match[1] COLLATE "C")::name FROM regexp_matches(code COLLATE "C", '(?:[\w$]|[^[:ascii:]])+', 'g') AS match
    UNION SELECT replace(part, E'\x01', '"')::name FROM string_to_table(replace(code, '""', E'\x01'), '"') AS part
    UNION SELECT part::name FROM string_to_table(code, '"') AS part;
END;

-- `code` without comments and the contents of literals, or NULL if it has a form that this cannot split into tokens.
CREATE OR REPLACE FUNCTION muster.strip_code(code text) RETURNS text LANGUAGE sql IMMUTABLE
RETURN CASE WHEN code !~* '/\*|\\|\$\w*\$|\mu&|\r(?!\n)' THEN (
    SELECT string_agg(CASE left(part[1], 1) WHEN '''' THEN '''''' ELSE regexp_replace(part[1], '^--.*', ' ') END, '' ORDER BY number)
    FROM regexp_matches(code, '''[^'']*''|"[^"]*"|--[^\n]*|[^''"-]+|.', 'g') WITH ORDINALITY AS m (part, number)) END;

-- Whether the result of muster.strip_code has only queries, changes of rows and PL/pgSQL's control flow without handlers.
CREATE OR REPLACE FUNCTION muster.has_only_plain_statements(code text) RETURNS boolean LANGUAGE sql IMMUTABLE
-- muster.list_words would split a name with a quote or, in some locales, with a non-ASCII letter.
RETURN code !~ '""|[^[:ascii:]]'
    AND code !~* '\m(current_(date|time|timestamp)|localtime(stamp)?|[xc](min|max)|pg_\w+|muster|information_schema)\M'
    AND regexp_replace(code, '\m(do\s+nothing|do\s+update\s+set|update(\s+[\w."]+){1,4}\s+set|raise\s+exception)\M', ' ', 'gi')
    !~* ('(?<!\.)\m(abort|alter|analy[sz]e|call|checkpoint|close|cluster|comment|commit|copy|create|(ref)?cursor|deallocate'
         '|discard|do|drop|exception|execute|explain|fetch|grant|import|(un)?listen|load|lock|move|notify|open|prepare|reassign'
         '|refresh|reindex|release|reset|revoke|rollback|savepoint|security|set|show|tablesample|temp(orary)?|truncate|vacuum)\M');

-- Whether the pg_node_tree `tree` is shareable, apart from its calls of nextval.
CREATE OR REPLACE FUNCTION muster.is_leading_expression(tree text) RETURNS boolean LANGUAGE sql STABLE
RETURN muster.is_shareable_expression(regexp_replace(tree, 'NEXTVALUEEXPR |:funcid 1574 ', '', 'g'));

-- Changes with each object that muster.prove_leading has read, or would read now.
CREATE OR REPLACE FUNCTION muster.read_proof_version(proof jsonb) RETURNS text LANGUAGE plpgsql STABLE STRICT AS $$
DECLARE
    words name[] := proof ->> 'words';
    table_ids oid[] := proof ->> 'table_ids';
BEGIN
    RETURN (SELECT concat(count(*), ' ', sum(hashtext(xmin::text))) FROM (
        SELECT xmin FROM pg_class WHERE relname = ANY (words) AND relpersistence <> 't'
        UNION ALL SELECT xmin FROM pg_proc WHERE proname = ANY (words)
        UNION ALL SELECT xmin FROM pg_type WHERE typname = ANY (words) AND typrelid = 0
        UNION ALL SELECT xmin FROM pg_attribute WHERE attrelid = ANY (table_ids) AND attnum > 0
        UNION ALL SELECT xmin FROM pg_attrdef WHERE adrelid = ANY (table_ids)
        UNION ALL SELECT xmin FROM pg_constraint WHERE conrelid = ANY (table_ids)
        UNION ALL SELECT xmin FROM pg_index WHERE indrelid = ANY (table_ids)
        UNION ALL SELECT xmin FROM pg_trigger WHERE tgrelid = ANY (table_ids)
        UNION ALL SELECT xmin FROM pg_proc WHERE oid = ANY (ARRAY(SELECT tgfoid FROM pg_trigger WHERE tgrelid = ANY (table_ids) AND NOT tgisinternal))
        UNION ALL SELECT xmin FROM pg_operator WHERE oid >= 16384
        UNION ALL SELECT xmin FROM pg_cast WHERE oid >= 16384) AS objects);
END $$;

-- NULL unless the mutation is leading. Otherwise the `words` and the `table_ids` that its triggers can reach.
-- A function's body is only text, so each word stands for all functions, types and tables of that name.
CREATE OR REPLACE FUNCTION muster.prove_leading(statements jsonb) RETURNS jsonb
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    time_pattern CONSTANT text := '\mnew\.(?:"([^"]+)"|(\w+))\s*:?=\s*(?:(?:pg_catalog\.)?'
        '(?:now|transaction_timestamp|statement_timestamp)\s*\(\s*\)|current_timestamp|localtimestamp)\s*;';
    -- Each has a table's `id` and the `events` on it, as in pg_trigger.tgtype. A target also has its `statement`.
    tables jsonb[] := ARRAY(
        SELECT jsonb_build_object('id', to_regclass(own ->> 'table')::oid, 'events', muster.get_events(own), 'statement', own)
        FROM jsonb_array_elements(statements) AS own);
    table_count integer := 0;
    codes text[] := '{}';
    code_count integer := 0;
    all_words name[] := '{}';
    words name[];
    table_id oid;
    events integer;
    statement jsonb;
    time_columns name[];
    all_time_columns name[] := '{}';
    code text;
    own_trigger record;
BEGIN
    IF EXISTS (
        SELECT FROM pg_proc AS own WHERE (NOT muster.is_native(own) OR provolatile = 'v') AND oid = ANY (ARRAY(
            SELECT oprcode::oid FROM pg_operator WHERE oid >= 16384 UNION SELECT castfunc FROM pg_cast WHERE oid >= 16384)))
    THEN
        RETURN NULL;
    END IF;
    WHILE table_count < cardinality(tables) LOOP
        table_count := table_count + 1;
        SELECT own ->> 'id', own -> 'events', own -> 'statement', '{}' INTO table_id, events, statement, time_columns
        FROM (SELECT tables[table_count]) AS t (own);
        FOR own_trigger IN
            SELECT tgtype, tgqual, prosrc, lanname FROM pg_trigger JOIN pg_proc AS p ON p.oid = tgfoid JOIN pg_language AS l ON l.oid = prolang
            WHERE tgrelid = table_id AND NOT muster.is_checking_trigger(tgisinternal, proname)
              AND tgfoid <> 'muster.record_deletion'::regproc
        LOOP
            code := muster.strip_code(own_trigger.prosrc);
            IF statement IS NOT NULL AND own_trigger.tgtype & 19 = 19 THEN  -- BEFORE UPDATE FOR EACH ROW
                time_columns := time_columns || ARRAY(SELECT coalesce(own[1], lower(own[2]))::name FROM regexp_matches(code, time_pattern, 'gi') AS own);
                code := regexp_replace(code, time_pattern, ';', 'gi');
            END IF;
            CONTINUE WHEN own_trigger.tgtype & events = 0;
            IF own_trigger.lanname <> 'plpgsql' OR NOT muster.is_leading_expression(concat(own_trigger.tgqual)) THEN
                RETURN NULL;
            END IF;
            codes := codes || ARRAY(SELECT code EXCEPT SELECT unnest(codes));
        END LOOP;
        all_time_columns := all_time_columns || time_columns;
        IF NOT muster.is_plain_table(table_id) OR events & 20 <> 0 AND (
            muster.has_complex_column(table_id) OR NOT muster.is_leading_expression(muster.list_table_expressions(coalesce(
                statement, jsonb_build_object('table', table_id::regclass, 'action', 'Insert', 'assigned', '[]'::jsonb)), time_columns)))
        THEN
            RETURN NULL;
        END IF;
        WHILE code_count < cardinality(codes) LOOP
            code_count := code_count + 1;
            code := codes[code_count];
            words := ARRAY(SELECT muster.list_words(code));
            IF muster.has_only_plain_statements(code) IS NOT TRUE OR EXISTS (
                SELECT FROM pg_type WHERE typname = ANY (words) AND oid >= 16384 AND typtype NOT IN ('b', 'c', 'e')
            ) OR EXISTS (
                SELECT FROM pg_proc AS own JOIN pg_language AS l ON l.oid = prolang
                WHERE proname = ANY (words) AND pronamespace <> 'muster'::regnamespace AND CASE
                    -- Columns and types have these names, and one overload of each is only STABLE.
                    WHEN own.oid < 16384 AND proname IN ('length', 'money', 'numeric', 'row_to_json', 'time', 'version') THEN false
                    WHEN muster.is_native(own) THEN NOT muster.is_shareable_function(own)
                    ELSE prokind <> 'f' OR lanname NOT IN ('plpgsql', 'sql') END)
            THEN
                RETURN NULL;
            END IF;
            all_words := all_words || words;
            events := CASE WHEN 'insert' = ANY (words) THEN 4 ELSE 0 END | CASE WHEN 'delete' = ANY (words) THEN 8 ELSE 0 END
                | CASE WHEN 'update' = ANY (words) THEN 16 ELSE 0 END;
            codes := codes || ARRAY(
                SELECT muster.strip_code(concat_ws(
                    E'\n', pg_get_function_arguments(oid), pg_get_function_result(oid), coalesce(pg_get_function_sqlbody(oid), prosrc))) COLLATE "default"
                FROM pg_proc AS own WHERE proname = ANY (words) AND pronamespace <> 'muster'::regnamespace AND NOT muster.is_native(own)
                EXCEPT SELECT unnest(codes));
            tables := tables || ARRAY(
                SELECT jsonb_build_object('id', oid, 'events', events) FROM pg_class
                WHERE relname = ANY (words) AND oid >= 16384 AND relnamespace <> 'muster'::regnamespace AND relpersistence <> 't'
                EXCEPT SELECT unnest(tables));
            -- The version is read twice in each shared transaction.
            IF cardinality(tables) > 64 THEN
                RETURN NULL;
            END IF;
        END LOOP;
    END LOOP;
    -- Other code could copy the time to a row that several devices write. A copy of the whole row is harmless
    -- if an equal time can only raise an error, because the write is then repeated alone.
    IF all_time_columns && all_words OR all_time_columns <> '{}' AND all_words && '{conflict,merge}' AND regexp_replace(
        array_to_string(codes, ' '), '\mreturn\s+(new|old)\M|\(\s*\*\s*\)', '', 'gi') ~* '\*|\m(new|old)\M(?!\s*\.\s*[\w"])'
    THEN
        RETURN NULL;
    END IF;
    RETURN (
        SELECT proof || jsonb_build_object('version', muster.read_proof_version(proof)) FROM jsonb_build_object(
            'words', ARRAY(SELECT DISTINCT unnest(all_words) ORDER BY 1)::text,
            'table_ids', ARRAY(SELECT DISTINCT (own ->> 'id')::oid FROM unnest(tables) AS own ORDER BY 1)::text) AS proof);
END $$;
