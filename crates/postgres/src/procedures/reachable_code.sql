-- Searches the text of mutations and functions for the code and the tables that they can reach.

-- The body of a function, and the defaults of its parameters.
CREATE OR REPLACE FUNCTION muster.get_function_code(routine pg_proc) RETURNS text LANGUAGE sql STABLE
RETURN concat_ws(E'\n', coalesce(pg_get_function_sqlbody((routine).oid), (routine).prosrc), pg_get_expr((routine).proargdefaults, 0));

-- The tables and sequences that `code` names. A partition stands for its root.
CREATE OR REPLACE FUNCTION muster.list_named_relations(code text, kinds "char"[]) RETURNS oid[]
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    words name[] := ARRAY(SELECT muster.list_words(code));
BEGIN
    RETURN ARRAY(
        SELECT DISTINCT coalesce(pg_partition_root(oid)::oid, oid) FROM pg_class
        WHERE relname = ANY (words) AND relkind = ANY (kinds) AND oid >= 16384 AND relpersistence <> 't'
          AND relnamespace <> 'muster'::regnamespace ORDER BY 1);
END $$;

-- The text of `statements` and of the functions that they can run, and the names of the relations that
-- they reach through rules and cascades.
CREATE OR REPLACE FUNCTION muster.read_reachable_code(statements jsonb) RETURNS text
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET jit = off AS $$
DECLARE
    own_code text := (SELECT string_agg(own ->> 'sql', E'\n') FROM jsonb_array_elements(statements) AS own);
    code text;
    known_ids oid[];
    ids oid[] := '{}';
BEGIN
    WHILE ids IS DISTINCT FROM known_ids LOOP
        known_ids := ids;
        code := muster.append_called_code(concat_ws(E'\n', own_code, (SELECT string_agg(name, E'\n') FROM (
            SELECT tgfoid::regproc || '()' FROM pg_trigger
            WHERE NOT tgisinternal AND coalesce(pg_partition_root(tgrelid)::oid, tgrelid) = ANY (ids)
            UNION SELECT refobjid::regproc || '()' FROM pg_attrdef JOIN pg_depend ON (classid, objid) = ('pg_attrdef'::regclass, oid)
            WHERE adrelid = ANY (ids) AND refclassid = 'pg_proc'::regclass
            UNION SELECT refobjid::regclass::text FROM pg_rewrite JOIN pg_depend ON (classid, objid) = ('pg_rewrite'::regclass, oid)
            WHERE ev_class = ANY (ids) AND refclassid = 'pg_class'::regclass
            UNION SELECT conrelid::regclass::text FROM pg_constraint
            WHERE confrelid = ANY (ids) AND (confupdtype NOT IN ('a', 'r') OR confdeltype NOT IN ('a', 'r'))) AS names (name))));
        ids := muster.list_named_relations(code, '{r, p, v}');
    END LOOP;
    RETURN code;
END $$;

CREATE OR REPLACE FUNCTION muster.has_dynamic_sql(code text) RETURNS boolean LANGUAGE sql IMMUTABLE
RETURN code ~* '\mexecute\M';

-- `code` and the bodies of the application's functions that it calls, at any depth.
CREATE OR REPLACE FUNCTION muster.append_called_code(code text) RETURNS text
LANGUAGE plpgsql STABLE STRICT SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN (
        WITH RECURSIVE bodies (body) AS (
            SELECT code COLLATE "C"
            UNION
            SELECT muster.get_function_code(own) COLLATE "C" FROM bodies, pg_proc AS own
            WHERE oid >= 16384 AND pronamespace <> 'muster'::regnamespace AND proname = ANY (ARRAY(
                SELECT coalesce(replace(names[1], '""', '"'), lower(names[2]))::name
                FROM regexp_matches(body, '"((?:[^"]|"")+)"\s*\(|((?:[\w$]|[^[:ascii:]])+)\s*\(', 'g') AS names)))
        SELECT string_agg(body, E'\n') FROM bodies);
END $$;
