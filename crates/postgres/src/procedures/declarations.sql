-- Binds `-- shared transaction:` and `-- no version:` to the code that its author has seen. The catalogs do not say what a function calls or
-- which tables it writes, so a declaration holds only while all functions and tables of its deployment run no other code.

-- By the name of each function and table, a JSON array that describes its code. A dump and its restore keep the result.
CREATE OR REPLACE FUNCTION muster.describe_code() RETURNS jsonb LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN (
        SELECT jsonb_object_agg(name, parts) FROM (
            SELECT proname || '()', jsonb_agg(DISTINCT encode(sha256(convert_to(concat_ws(E'\n',
                pg_get_function_arguments(p.oid), prosrc, pg_get_function_sqlbody(p.oid), proconfig, prosecdef), 'UTF8')), 'base64'))
            FROM pg_proc AS p JOIN pg_namespace AS n ON n.oid = pronamespace
            WHERE p.oid >= 16384 AND nspname <> 'muster' AND NOT starts_with(nspname, 'pg_temp_') AND probin IS NULL
            GROUP BY proname
            UNION ALL
            SELECT coalesce(pg_partition_root(c.oid), c.oid)::regclass::text, coalesce(jsonb_agg(DISTINCT part) FILTER (WHERE part IS NOT NULL), '[]')
            FROM pg_class AS c LEFT JOIN (
                SELECT tgrelid, concat_ws(' ', tgfoid::regproc, tgtype) FROM pg_trigger JOIN pg_proc AS p ON p.oid = tgfoid
                WHERE NOT muster.is_checking_trigger(tgisinternal, proname) AND pronamespace <> 'muster'::regnamespace
                UNION ALL
                SELECT adrelid, pg_get_expr(adbin, 0) FROM pg_attrdef JOIN pg_attribute ON (attrelid, attnum) = (adrelid, adnum)
                WHERE attgenerated = '' AND NOT starts_with(adbin, '{CONST ')
                UNION ALL
                SELECT ev_class, concat_ws(' ', rulename, ARRAY(SELECT DISTINCT proname FROM muster.list_called_functions(ev_action) ORDER BY 1))
                FROM pg_rewrite WHERE ev_class >= 16384 AND ev_class NOT IN (SELECT oid FROM pg_class WHERE relnamespace = 'muster'::regnamespace)
                UNION ALL
                SELECT conrelid, refobjid::regproc::text FROM pg_constraint AS checked
                JOIN pg_depend ON (classid, objid, refclassid) = (checked.tableoid, checked.oid, 'pg_proc'::regclass)
            ) AS code (table_id, part) ON table_id = c.oid
            WHERE c.oid >= 16384 AND relkind IN ('r', 'p', 'v', 'f') AND relpersistence <> 't' AND relnamespace <> 'muster'::regnamespace
            GROUP BY 1) AS objects (name, parts));
END $$;

-- Binds the declarations of `mutation_ids` to the present code.
CREATE OR REPLACE PROCEDURE muster.bind_declarations(mutation_ids bigint[]) LANGUAGE plpgsql AS $$
DECLARE
    content jsonb;
BEGIN
    IF EXISTS (SELECT FROM muster.mutations WHERE id = ANY (mutation_ids) AND shared_functions || versionless_functions <> '[]') THEN
        content := muster.describe_code();
        INSERT INTO muster.schema_records VALUES (sha256(convert_to(content::text, 'UTF8')), content) ON CONFLICT DO NOTHING;
    END IF;
    UPDATE muster.mutations SET code_hash = sha256(convert_to(content::text, 'UTF8')) WHERE id = ANY (mutation_ids);
    -- The names of the application's functions, and of those to which an earlier declaration is bound.
    EXECUTE format('CREATE OR REPLACE FUNCTION muster.list_function_names() RETURNS name[] LANGUAGE sql STABLE RETURN %L::name[]', ARRAY(
        SELECT proname FROM pg_proc AS p JOIN pg_namespace AS n ON n.oid = pronamespace
        WHERE p.oid >= 16384 AND nspname <> 'muster' AND NOT starts_with(nspname, 'pg_temp_')
        UNION SELECT left(key, -2)::name FROM muster.schema_records AS records, jsonb_object_keys(records.content) AS key
        WHERE hash IN (SELECT code_hash FROM muster.mutations) AND right(key, 2) = '()' ORDER BY 1));
END $$;

-- Whether the declarations of the mutation, which has `observers`, still describe their code.
CREATE OR REPLACE FUNCTION muster.has_declared_code(mutation_id bigint, observers jsonb[]) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
DECLARE
    deployed_code jsonb := (SELECT content FROM muster.mutations JOIN muster.schema_records ON hash = code_hash WHERE id = mutation_id);
BEGIN
    IF NOT EXISTS (SELECT FROM unnest(observers) AS observer WHERE observer ->> 'schema' <> 'pg_catalog' OR observer ? 'calls') THEN
        RETURN true;
    END IF;
    RETURN deployed_code IS NOT NULL AND NOT EXISTS (
        SELECT FROM jsonb_each(muster.describe_code()) AS present
        WHERE NOT deployed_code -> key @> value OR NOT deployed_code ? key AND EXISTS (
            SELECT FROM unnest(observers) AS observer WHERE (observer ->> 'name') || '()' = key));
END $$;
