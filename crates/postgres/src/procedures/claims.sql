-- Finds the application's SQL through which a mutation can read `request.jwt.claims`. The body of a
-- function is only text, so this follows every word that is the name of a function or a table.

-- The text of `code`, and of all functions, triggers, defaults, constraints, rules and policies that it can reach.
CREATE OR REPLACE FUNCTION muster.list_reachable_code(code text[], includes_policies boolean)
RETURNS TABLE (source text, can_write boolean) LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    known_words name[] := '{}';
    words name[];
    found_code record;
BEGIN
    RETURN QUERY SELECT own, false FROM unnest(code) AS own;
    WHILE cardinality(code) > 0 LOOP
        words := ARRAY(
            SELECT word::name FROM unnest(code) AS own, LATERAL (
                SELECT lower(match[1]) FROM regexp_matches(own, '[\w$]+', 'g') AS match
                UNION ALL SELECT match[1] FROM regexp_matches(own, '"(?=([^"]+)")', 'g') AS match) AS matches (word)
            EXCEPT SELECT unnest(known_words));
        known_words := known_words || words;
        code := '{}';
        FOR found_code IN
            WITH tables AS (SELECT oid FROM pg_class WHERE relname = ANY (words) AND oid >= 16384 AND relnamespace <> 'muster'::regnamespace)
            SELECT coalesce(pg_get_function_sqlbody(oid), prosrc) AS source, provolatile = 'v' AS is_volatile
            FROM pg_proc AS own WHERE proname = ANY (words) AND NOT muster.is_native(own) AND pronamespace <> 'muster'::regnamespace
            UNION ALL SELECT pg_get_triggerdef(oid), false FROM pg_trigger WHERE tgrelid IN (TABLE tables) AND NOT tgisinternal
            UNION ALL SELECT pg_get_expr(adbin, adrelid), false FROM pg_attrdef WHERE adrelid IN (TABLE tables)
            UNION ALL SELECT pg_get_constraintdef(oid), false FROM pg_constraint WHERE conrelid IN (TABLE tables) AND contype = 'c'
            UNION ALL SELECT pg_get_ruledef(oid), ev_type <> '1' FROM pg_rewrite WHERE ev_class IN (TABLE tables)
            UNION ALL SELECT concat_ws(' ', pg_get_expr(polqual, polrelid), pg_get_expr(polwithcheck, polrelid)), false
            FROM pg_policy WHERE polrelid IN (TABLE tables) AND includes_policies
            UNION ALL SELECT concat_ws(' ', typdefault, (SELECT string_agg(pg_get_constraintdef(oid), ' ') FROM pg_constraint WHERE contypid = t.oid)), false
            FROM pg_attribute JOIN pg_type AS t ON t.oid = atttypid WHERE attrelid IN (TABLE tables) AND typtype = 'd'
            UNION ALL SELECT inhrelid::regclass::text, false FROM pg_inherits WHERE inhparent IN (TABLE tables)
            UNION ALL SELECT conrelid::regclass::text, true FROM pg_constraint
            WHERE confrelid IN (TABLE tables) AND (confupdtype NOT IN ('a', 'r') OR confdeltype NOT IN ('a', 'r'))
        LOOP
            source := found_code.source;
            can_write := found_code.is_volatile;
            code := code || source;
            RETURN NEXT;
        END LOOP;
    END LOOP;
END $$;

-- `all_code` is what the mutation can run, and `writing_code` the part that can write other rows than
-- those of its statements, which no trial compares. Both are empty if it cannot read the claims.
CREATE OR REPLACE FUNCTION muster.find_claim_readers(mutation_id bigint, OUT all_code text, OUT writing_code text)
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    statements jsonb := (SELECT m.statements FROM muster.mutations AS m WHERE id = mutation_id);
    own_code text[] := ARRAY(SELECT own ->> 'sql' FROM jsonb_array_elements(statements) AS own);
    candidates text[];
    writers text[];
BEGIN
    SELECT string_agg(source, E'\n'), array_agg(source) FILTER (WHERE can_write) INTO all_code, candidates
    FROM muster.list_reachable_code(own_code, statements #> '{0,role}' <> 'null');
    IF all_code IS NULL OR all_code !~* 'request\.jwt' THEN
        SELECT '', '' INTO all_code, writing_code;
        RETURN;
    END IF;
    -- A function can also pass a claim to another that writes, and so can a statement or a trigger's definition.
    writers := ARRAY(
        SELECT own FROM unnest(candidates) AS own WHERE EXISTS (
            SELECT FROM muster.list_reachable_code(ARRAY[own], false)
            WHERE (can_write OR source = own) AND source ~* '\m(insert|update|delete|merge|execute)\M'));
    IF cardinality(writers) > 0 THEN
        writers := writers || ARRAY(SELECT own ->> 'sql' FROM jsonb_array_elements(statements) AS own WHERE own ->> 'action' = 'Call')
            || ARRAY(SELECT match[1] FROM regexp_matches(all_code, '^CREATE .*TRIGGER .* EXECUTE FUNCTION [^(]*(\(.+\))$', 'gn') AS match);
    END IF;
    SELECT coalesce(string_agg(source, E'\n'), '') INTO writing_code FROM muster.list_reachable_code(writers, false);
END $$;
