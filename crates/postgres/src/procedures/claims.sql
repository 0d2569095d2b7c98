-- Finds the application's SQL through which a mutation can read `request.jwt.claims`. The body of a
-- function is only text, so this follows every word that is the name of a function or a table.

CREATE OR REPLACE FUNCTION muster.list_words(code text) RETURNS SETOF name LANGUAGE sql IMMUTABLE BEGIN ATOMIC
    -- PostgreSQL takes every non-ASCII character for a letter, and folds the case of none.
    SELECT lower(match[1] COLLATE "C")::name FROM regexp_matches(code COLLATE "C", '(?:[\w$]|[^[:ascii:]])+', 'g') AS match
    UNION SELECT replace(part, E'\x01', '"')::name FROM string_to_table(replace(code, '""', E'\x01'), '"') AS part
    UNION SELECT part::name FROM string_to_table(code, '"') AS part;
END;

-- The body of a function, and the defaults of its parameters.
CREATE OR REPLACE FUNCTION muster.get_function_code(routine pg_proc) RETURNS text LANGUAGE sql STABLE
RETURN concat_ws(E'\n', coalesce(pg_get_function_sqlbody((routine).oid), (routine).prosrc), pg_get_expr((routine).proargdefaults, 0));

-- The functions of the operators, casts and aggregates of `code`, which has `words`.
CREATE OR REPLACE FUNCTION muster.list_implied_functions(code text, words name[]) RETURNS SETOF name
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN QUERY SELECT proname FROM pg_proc AS own WHERE NOT muster.is_native(own) AND oid = ANY (ARRAY(
        SELECT oprcode::oid FROM pg_operator WHERE oid >= 16384 AND strpos(code COLLATE "C", oprname) > 0
        UNION ALL SELECT castfunc FROM pg_cast AS c JOIN pg_type AS t ON t.oid IN (castsource, casttarget)
        WHERE c.oid >= 16384 AND (typname = ANY (words) OR castcontext <> 'e')
        UNION ALL SELECT unnest(ARRAY[aggtransfn, aggfinalfn])::oid FROM pg_aggregate JOIN pg_proc AS p ON p.oid = aggfnoid
        WHERE p.oid >= 16384 AND p.proname = ANY (words)));
END $$;

-- The tables whose names the dynamic SQL in `code` can build from its literals, one of `words` that is a table, and a number.
CREATE OR REPLACE FUNCTION muster.list_computed_tables(code text, words name[]) RETURNS SETOF name
LANGUAGE plpgsql STABLE STRICT SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    all_names text := (SELECT lower(string_agg(DISTINCT relname, ' ')) FROM pg_class WHERE oid >= 16384 AND relkind IN ('r', 'p', 'v'));
    -- A pattern with thousands of alternatives would take seconds to compile.
    literal_pattern text := (
        SELECT concat('(?:', string_agg(DISTINCT literal, '|'), ')')
        FROM regexp_matches(regexp_replace(code COLLATE "C", '%[\d$]*[sI]', '''', 'g'), '(?<='')(\w+)|(\w+)(?='')', 'g') AS own,
            lower(coalesce(own[1], own[2])) AS literal
        WHERE strpos(all_names, literal) > 0);
    table_pattern text := (
        SELECT concat('(?:', string_agg(DISTINCT regexp_replace(relname, '\W', '.', 'g'), '|'), ')')
        FROM pg_class WHERE relname = ANY (words) AND oid >= 16384);
    schema_names name[] := ARRAY(SELECT muster.list_words(code));
BEGIN
    RETURN QUERY SELECT relname FROM pg_class AS c JOIN pg_namespace AS n ON n.oid = relnamespace
    WHERE c.oid >= 16384 AND relkind IN ('r', 'p', 'v')
      AND relname ~* format('^%1$s*%2$s?(%1$s+(\d\w*)?)?$', literal_pattern, table_pattern)
      -- A trigger passes on its own table's name for a table in another schema.
      AND (relname <> ALL (words) OR relname ~* format('^%1$s+%2$s|%2$s%1$s+$', literal_pattern, table_pattern)
           OR nspname = ANY (schema_names) AND EXISTS (SELECT FROM pg_class AS other WHERE other.relname = c.relname AND other.oid <> c.oid));
END $$;

-- Whether `code` names a setting with the claims, or reads one whose name it computes.
CREATE OR REPLACE FUNCTION muster.may_read_claims(code text) RETURNS boolean LANGUAGE sql IMMUTABLE
RETURN code ~* 'request\.jwt|\mcurrent_setting\s*\((?!\s*''[^'']*''(::text)?\s*[,)])';

-- The text of `code`, and of all functions, triggers, defaults, constraints, rules and policies that it can reach.
-- `object_name` is the name of the function or table through which it does. `trigger_tables` are those for which `code` can fire.
CREATE OR REPLACE FUNCTION muster.list_reachable_code(code text[], includes_policies boolean, trigger_tables name[] DEFAULT '{}')
RETURNS TABLE (source text, can_write boolean, object_name name) LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    known_words name[] := '{}';
    words name[];
    new_code text;
    dynamic_code text;
    found_code record;
BEGIN
    RETURN QUERY SELECT own, false, NULL::name FROM unnest(code) AS own;
    WHILE cardinality(code) > 0 LOOP
        new_code := array_to_string(code, E'\n');
        -- The definition of a trigger also has EXECUTE.
        SELECT string_agg(own, E'\n') INTO dynamic_code FROM unnest(code || dynamic_code) AS own WHERE own ~* '\mexecute\M(?!\s+function\M)';
        words := ARRAY(SELECT muster.list_words(own) FROM unnest(code) AS own);
        words := ARRAY(SELECT unnest(words) UNION SELECT muster.list_implied_functions(new_code, words)
                       UNION SELECT muster.list_computed_tables(dynamic_code, words || known_words || trigger_tables)
                       EXCEPT SELECT unnest(known_words));
        RETURN QUERY SELECT string_agg(attname, ' '), false, NULL::name
        FROM regexp_matches(new_code, 'populate_record\w*\s*\(\s*((\w*)[^,]*)', 'gi') AS argument, LATERAL (
            -- The argument names its type, or is a variable.
            SELECT argument[1] UNION SELECT own[1] FROM regexp_matches(new_code, '\m' || argument[2] || '\s+([^\s;,]+)', 'gi') AS own
            WHERE lower(argument[2]) NOT IN ('', 'null')
        ) AS types (type_name), muster.list_words(type_name) AS word
        JOIN pg_class AS c ON relname = word JOIN pg_attribute ON attrelid = c.oid AND attnum > 0 GROUP BY c.oid;
        known_words := known_words || words;
        code := '{}';
        FOR found_code IN
            SELECT muster.get_function_code(own) AS source, provolatile = 'v' AS is_volatile, proname AS name
            FROM pg_proc AS own WHERE proname = ANY (words) AND NOT muster.is_native(own) AND pronamespace <> 'muster'::regnamespace
            UNION ALL
            SELECT pg_get_constraintdef(k.oid), false, typname FROM pg_type AS t JOIN pg_constraint AS k ON contypid = t.oid
            WHERE typname = ANY (words) AND t.oid >= 16384
            UNION ALL
            SELECT parts.*, relname FROM pg_class AS c, LATERAL (
                SELECT pg_get_triggerdef(oid), false FROM pg_trigger WHERE tgrelid = c.oid AND NOT tgisinternal
                UNION ALL SELECT pg_get_expr(adbin, adrelid), false FROM pg_attrdef WHERE adrelid = c.oid
                UNION ALL SELECT pg_get_constraintdef(oid), false FROM pg_constraint WHERE conrelid = c.oid AND contype = 'c'
                UNION ALL SELECT pg_get_ruledef(oid), ev_type <> '1' FROM pg_rewrite WHERE ev_class = c.oid
                UNION ALL SELECT concat_ws(' ', pg_get_expr(polqual, polrelid), pg_get_expr(polwithcheck, polrelid)), false
                FROM pg_policy WHERE polrelid = c.oid AND includes_policies
                UNION ALL SELECT concat_ws(' ', typdefault, (SELECT string_agg(pg_get_constraintdef(oid), ' ') FROM pg_constraint WHERE contypid = t.oid)), false
                FROM pg_attribute JOIN pg_type AS t ON t.oid = atttypid WHERE attrelid = c.oid AND typtype = 'd'
                UNION ALL SELECT inhrelid::regclass::text, false FROM pg_inherits WHERE inhparent = c.oid
                UNION ALL SELECT DISTINCT conrelid::regclass::text, true FROM pg_trigger JOIN pg_constraint AS k ON k.oid = tgconstraint
                WHERE tgrelid = c.oid AND confrelid = c.oid AND (confupdtype NOT IN ('a', 'r') OR confdeltype NOT IN ('a', 'r'))
            ) AS parts WHERE relname = ANY (words) AND c.oid >= 16384 AND relnamespace <> 'muster'::regnamespace
        LOOP
            source := found_code.source;
            can_write := found_code.is_volatile;
            object_name := found_code.name;
            code := code || source;
            RETURN NEXT;
        END LOOP;
    END LOOP;
END $$;

-- `all_code` is what the mutation can run, and `writing_code` the part that can write other rows than
-- those of its statements, which no trial compares. Both are empty if it cannot read the claims.
-- Printing a default needs a lock on its table, and the caller's connection also reads the revocations.
CREATE OR REPLACE FUNCTION muster.find_claim_readers(mutation_id bigint, OUT all_code text, OUT writing_code text)
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET lock_timeout = '10ms' AS $$
DECLARE
    statements jsonb := (SELECT m.statements FROM muster.mutations AS m WHERE id = mutation_id);
    own_code text[] := ARRAY(SELECT own ->> 'sql' FROM jsonb_array_elements(statements) AS own);
    has_role boolean := statements #> '{0,role}' <> 'null';
    -- A keyword before a quote ends a literal, as in TG_OP = 'INSERT'. A setting can reach another function.
    write_pattern CONSTANT text := '\m((insert|merge)\M(?!'')[^;]*\minto|delete\M(?!'')[^;]*\mfrom|'
        'update\M(?!'')[^;]*\mset|truncate(?!'')|execute|set_config|set\s+(\w+\s+)?[\w"]+\.\w+)\M';
    writers text[];
    trigger_tables name[];
BEGIN
    -- A function can also pass a claim to another that writes, and so can a statement or a trigger's definition.
    WITH RECURSIVE code AS (SELECT * FROM muster.list_reachable_code(own_code, has_role) WITH ORDINALITY),
    uses AS MATERIALIZED (SELECT ordinality, object_name, muster.list_words(source) AS word FROM code),
    callers AS (
        SELECT ordinality, object_name FROM code WHERE can_write AND source ~* write_pattern
        UNION SELECT uses.ordinality, uses.object_name FROM callers JOIN uses ON word = callers.object_name)
    SELECT string_agg(source, E'\n'), array_agg(DISTINCT source) FILTER (WHERE can_write AND ordinality IN (SELECT ordinality FROM callers)),
           array_agg(DISTINCT object_name) FILTER (WHERE source ~ '^CREATE (CONSTRAINT )?TRIGGER ')
    INTO all_code, writers, trigger_tables FROM code;
    IF all_code IS NULL OR NOT muster.may_read_claims(all_code) THEN
        SELECT '', '' INTO all_code, writing_code;
        RETURN;
    END IF;
    IF cardinality(writers) > 0 THEN
        writers := writers || ARRAY(SELECT own ->> 'sql' FROM jsonb_array_elements(statements) AS own WHERE own ->> 'action' = 'Call')
            || ARRAY(SELECT match[1] FROM regexp_matches(all_code, '^CREATE .*TRIGGER .* EXECUTE FUNCTION [^(]*(\(.+\))$', 'gn') AS match);
    END IF;
    SELECT coalesce(string_agg(source, E'\n'), '') INTO writing_code FROM muster.list_reachable_code(writers, has_role, trigger_tables);
EXCEPTION WHEN lock_not_available THEN
    all_code := NULL;
END $$;
