-- Finds the keys that the database generates. A restore sets sequences and counters back, so they
-- issue the keys of lost rows again.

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

-- The tables that `code` can read or write.
CREATE OR REPLACE FUNCTION muster.list_reachable_tables(code text) RETURNS oid[] LANGUAGE plpgsql STABLE AS $$
BEGIN
    IF muster.has_dynamic_sql(code) THEN
        RETURN ARRAY(SELECT oid FROM pg_class WHERE oid >= 16384 AND relkind IN ('r', 'p') AND NOT relispartition
                     AND relpersistence <> 't' AND relnamespace <> 'muster'::regnamespace ORDER BY 1);
    END IF;
    RETURN muster.list_named_relations(code, '{r, p}');
END $$;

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

-- The code that can compute the column of a new row: its default, a trigger that assigns it, or else,
-- for an integer in the primary key, a mutation or a function that inserts the row and counts, or a program
-- that uses the column's own sequence or one with Hibernate's default name.
CREATE OR REPLACE FUNCTION muster.read_key_source(key pg_attribute, is_integer boolean) RETURNS text
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    field_pattern text := format('new\s*\.\s*"?%s\M"?', regexp_replace(key.attname, '\W', '.', 'g'));
    code text := nullif(concat_ws(E'\n',
        coalesce((SELECT pg_get_expr(adbin, 0) FROM pg_attrdef WHERE (adrelid, adnum) = (key.attrelid, key.attnum)
                  AND key.attgenerated = '' AND adbin::text ~ 'FUNCEXPR :funcid \d+ [^{]*:funcformat 0'),
                 (SELECT typdefault FROM pg_type WHERE oid = key.atttypid AND typdefault ~ '\(')),
        (SELECT string_agg(prosrc, E'\n') FROM pg_trigger JOIN pg_proc AS own ON own.oid = tgfoid
         WHERE tgrelid = key.attrelid AND tgtype & 7 = 7
           AND prosrc ~* format('%1$s\s*:=|(;|\m(begin|then|else))\s*%1$s\s*=|\minto\s+(strict\s+)?%1$s', field_pattern)
           AND (is_integer OR muster.append_called_code(prosrc) ~* '\m(nextval|from|update)\M')
           OR tgrelid = key.attrelid AND tgtype & 6 = 4
           AND prosrc ~* format('\mset\s+"?%s\M"?\s*=[^;]*\m(nextval|max)\M', regexp_replace(key.attname, '\W', '.', 'g')))), '');
    insert_pattern text;
BEGIN
    IF code IS NULL AND is_integer
        AND EXISTS (SELECT FROM pg_index WHERE indrelid = key.attrelid AND indisprimary AND key.attnum = ANY (indkey))
        AND NOT EXISTS (SELECT FROM pg_constraint WHERE conrelid = key.attrelid AND contype = 'f' AND key.attnum = ANY (conkey))
    THEN
        insert_pattern := (SELECT format('\minsert\s+into\s+(\S+\.)?"?%s\M', regexp_replace(relname, '\W', '.', 'g'))
                           FROM pg_class WHERE oid = key.attrelid);
        code := (
            SELECT string_agg(source, E'\n') FROM (
                SELECT source FROM pg_proc, coalesce(pg_get_function_sqlbody(oid), prosrc) AS source
                WHERE oid >= 16384 AND pronamespace <> 'muster'::regnamespace AND source ~* insert_pattern
                UNION
                SELECT own ->> 'sql' FROM muster.mutations, jsonb_array_elements(statements) AS own, pg_class AS c
                JOIN pg_namespace AS n ON n.oid = relnamespace
                WHERE c.oid = key.attrelid AND parse_ident(own ->> 'table')::name[] = ARRAY[nspname, relname]
                  AND own @> '{"action": "Insert", "key": null}' AND own #>> ARRAY['inserted', key.attname::text] IS NULL
                OFFSET 0) AS inserts
            WHERE muster.append_called_code(source) ~* '\m(nextval|max|count)\s*\(|\+\s*1\M[^;]*\mreturning\M');
        code := coalesce(code, (
            SELECT 'nextval ' || min(own.oid::regclass::text) FROM pg_class AS c, pg_class AS own
            WHERE c.oid = key.attrelid AND own.relkind = 'S' AND own.relnamespace = c.relnamespace
              AND own.relname = ANY (ARRAY[c.relname || '_seq', concat_ws('_', c.relname, key.attname, 'seq'), 'hibernate_sequence']::name[] || ARRAY(
                  SELECT relname FROM pg_depend JOIN pg_class ON (classid, objid) = ('pg_class'::regclass, oid)
                  WHERE (refclassid, refobjid, refobjsubid) = (classid, key.attrelid, key.attnum)))
              AND EXISTS (SELECT FROM pg_index WHERE indrelid = key.attrelid AND indisprimary AND indnkeyatts = 1)));
    END IF;
    RETURN muster.append_called_code(code);
END $$;

-- The column with a sequence or a counter from which a generation expression or an insert's trigger computes `key`.
CREATE OR REPLACE FUNCTION muster.find_base_column(key pg_attribute) RETURNS name
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    tree text := (SELECT adbin FROM pg_attrdef WHERE (adrelid, adnum) = (key.attrelid, key.attnum) AND key.attgenerated <> '');
    code text := (
        SELECT string_agg(prosrc, E'\n') FROM pg_trigger JOIN pg_proc AS own ON own.oid = tgfoid
        WHERE tgrelid = key.attrelid AND tgtype & 4 = 4 AND NOT tgisinternal AND prosrc ~* format(
            '%1$s%2$s\s*:=|(;|\m(begin|then|else))\s*%1$s%2$s\s*=|\minto\s+(strict\s+)?%1$s%2$s|\mset\s+%2$s\s*=',
            'new\s*\.\s*', format('"?%s\M"?', regexp_replace(key.attname, '\W', '.', 'g'))));
    base pg_attribute;
BEGIN
    IF tree IS NULL AND code IS NULL THEN
        RETURN NULL;
    END IF;
    FOR base IN
        SELECT * FROM pg_attribute WHERE attrelid = key.attrelid AND attnum > 0 AND attnum <> key.attnum AND atttypid IN (20, 21, 23, 1700)
        AND (tree ~ format(':varattno %s ', attnum) OR code ~* format('new\s*\.\s*"?%s\M', regexp_replace(attname, '\W', '.', 'g'))) ORDER BY attnum
    LOOP
        IF base.attidentity <> '' OR muster.read_key_source(base, true) ~* '\m(nextval|max|count|update)\M' THEN
            RETURN base.attname;
        END IF;
    END LOOP;
    RETURN NULL;
END $$;

-- The columns of unique indexes whose values the database computes, other than at random. `is_direct`
-- says that the values are those of the sequence. `scope_columns` are the others of the index within
-- which a value identifies a row; the values of a sequence need none. A value with a `base_column` follows from that.
CREATE OR REPLACE FUNCTION muster.list_generated_keys(table_id oid)
RETURNS TABLE (column_name name, is_integer boolean, sequence_id oid, is_direct boolean, scope_columns name[], base_column name)
LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp SET jit = off ROWS 1 AS $$
DECLARE
    key pg_attribute;
    code text;
BEGIN
    FOR key IN
        SELECT * FROM pg_attribute WHERE attrelid = table_id AND atttypid <> 'uuid'::regtype AND attnum IN (
            SELECT unnest(indkey) FROM pg_index WHERE indrelid = table_id AND indisunique) ORDER BY attnum
    LOOP
        column_name := key.attname;
        SELECT coalesce(nullif(typbasetype, 0), oid) IN (20, 21, 23, 1700) INTO is_integer
        FROM pg_type WHERE oid = key.atttypid AND typcategory IN ('N', 'S');
        CONTINUE WHEN NOT FOUND;
        base_column := NULL;
        IF key.attidentity <> '' THEN
            SELECT objid, true INTO sequence_id, is_direct FROM pg_depend
            WHERE (refclassid, refobjid, refobjsubid) = ('pg_class'::regclass, table_id, key.attnum)
              AND classid = refclassid AND deptype = 'i';
        ELSE
            code := muster.read_key_source(key, is_integer);
            -- Code that reads no table and no sequence has no state that a restore could set back.
            IF (code ~* '\mnextval\M' OR code !~* 'random|uuid_generate' AND muster.list_reachable_tables(code) <> '{}'
                                        AND (code !~* 'current_setting' OR code ~* '\m(max|count|update)\M')) IS NOT TRUE
            THEN
                base_column := muster.find_base_column(key);
                CONTINUE WHEN base_column IS NULL;
                code := '';
            END IF;
            sequence_id := (SELECT min(id) FROM unnest(muster.list_named_relations(code, '{S}')) AS id HAVING count(*) = 1);
            is_direct := is_integer AND code ~ '^nextval\(''([^'']|'''')+''::regclass\)$';
            -- Several schemas can have a sequence of one name.
            sequence_id := coalesce(sequence_id, (
                SELECT min(seqrelid) FROM pg_attrdef AS own JOIN pg_depend ON (classid, objid) = ('pg_attrdef'::regclass, own.oid)
                JOIN pg_sequence ON (refclassid, refobjid) = ('pg_class'::regclass, seqrelid)
                WHERE (adrelid, adnum) = (table_id, key.attnum)));
        END IF;
        scope_columns := ARRAY(
            SELECT attname FROM pg_attribute WHERE sequence_id IS NULL AND attrelid = table_id AND attnum <> key.attnum AND attnum = ANY ((
                SELECT (indkey::smallint[])[:indnkeyatts - 1] FROM pg_index
                WHERE indrelid = table_id AND indisunique AND key.attnum = ANY (indkey) ORDER BY indnkeyatts LIMIT 1)::smallint[]));
        RETURN NEXT;
    END LOOP;
END $$;
