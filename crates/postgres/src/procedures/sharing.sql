-- What a mutation can observe of its transaction: its time, id, settings, modes of constraints, temporary tables or locks.
-- Only the system catalogs decide, with the parsed expressions in them, and no function's source is read.
--
-- An *observer* is a JSON object, and one of these:
--   {"schema", "name"}  a function that could observe it, unless the mutation declares that it tolerates sharing
--   {"obstacle"}        the description of something else that could, which nobody can declare. That of a procedure has the names of its `calls`.
--   {}                  something that cannot, but needs the claims, the reset of the session, or the catalogs of other objects
-- A mutation without any is *plain*, and any other is *exclusive*.
--
-- `muster check` creates these functions as temporary ones, so they use no other object of Muster's.

-- The functions that the pg_node_tree `tree` calls, also as operators, casts and aggregates.
CREATE OR REPLACE FUNCTION muster.list_called_functions(tree text) RETURNS SETOF pg_proc
LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN QUERY SELECT * FROM pg_proc WHERE oid = ANY (ARRAY(
        SELECT own[1]::oid FROM regexp_matches(tree, ':(?:funcid|opfuncid|aggfnoid|winfnoid) (\d+)', 'g') AS own
        UNION SELECT oprcode::oid FROM regexp_matches(tree, ':opno (\d+)', 'g') AS own
        JOIN pg_operator ON oid = own[1]::oid));
END $$;

-- Whether the function is written in C. Any other can do more than its volatility declares.
CREATE OR REPLACE FUNCTION muster.is_native(routine pg_proc) RETURNS boolean LANGUAGE sql STABLE
RETURN (routine).oid < 16384 OR (routine).prokind = 'f'
    AND (routine).prolang IN (SELECT oid FROM pg_language WHERE lanname IN ('c', 'internal'));

-- Whether the function provably uses no state of the transaction or the session, apart from the settings of formats.
CREATE OR REPLACE FUNCTION muster.is_shareable_function(routine pg_proc) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
    IF routine.oid >= 16384 THEN
        RETURN muster.is_native(routine) AND (routine.provolatile = 'i' OR (routine.probin, routine.prosrc) IN (
            ('$libdir/uuid-ossp', 'uuid_generate_v4'), ('$libdir/pgcrypto', 'pg_random_uuid'))) IS TRUE;
    ELSIF routine.provolatile = 'i' OR routine.proname = ANY ('{array_to_json, array_to_string, clock_timestamp, concat, concat_ws,
        date_part, date_trunc, extract, format, gen_random_uuid, json_agg, json_build_array, json_build_object, json_object_agg, jsonb_agg,
        jsonb_build_array, jsonb_build_object, jsonb_object_agg, jsonb_to_tsvector, json_to_tsvector, make_timestamptz, phraseto_tsquery,
        plainto_tsquery, random, row_to_json, timezone, to_char, to_json, to_jsonb, to_tsquery, to_tsvector, uuidv4, uuidv7,
        websearch_to_tsquery}')
    THEN
        RETURN true;
    END IF;
    RETURN routine.provolatile = 's' AND (
        EXISTS (SELECT FROM pg_operator WHERE oprcode = routine.oid AND oid < 16384)
        OR EXISTS (SELECT FROM pg_cast WHERE castfunc = routine.oid AND oid < 16384));
END $$;

CREATE OR REPLACE FUNCTION muster.describe_observer(routine pg_proc) RETURNS jsonb LANGUAGE sql STABLE
RETURN CASE
    -- Sequences are outside transactions, and a transaction has the claims of one device.
    WHEN (routine).oid < 16384 AND (routine).proname IN ('nextval', 'current_setting') THEN '{}'
    ELSE jsonb_build_object('schema', (SELECT nspname FROM pg_namespace WHERE oid = (routine).pronamespace), 'name', (routine).proname) END;

-- The observers of the pg_node_trees in `tree`. A domain is `{"is_domain": true}`.
CREATE OR REPLACE FUNCTION muster.list_expression_observers(tree text) RETURNS SETOF jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN QUERY
    SELECT muster.describe_observer(routine) FROM muster.list_called_functions(tree) AS routine WHERE NOT muster.is_shareable_function(routine)
    UNION SELECT observer::jsonb FROM (VALUES
        -- The operations below 9 are CURRENT_DATE to LOCALTIMESTAMP. A cast through text can parse 'now'.
        ('{"schema": "pg_catalog", "name": "now"}', tree ~ '\{SQLVALUEFUNCTION :op [0-8] ' OR EXISTS (
            SELECT FROM regexp_matches(tree, ':resulttype (\d+) :resultcollid \d+ :coerceformat', 'g') AS cast_type
            JOIN pg_type AS t ON t.oid = cast_type[1]::oid
            LEFT JOIN pg_type AS element ON element.oid = t.typelem AND t.typcategory = 'A'
            WHERE coalesce(element.typcategory, t.typcategory) NOT IN ('B', 'E', 'N', 'S', 'U'))),
        -- A system column has a negative number.
        ('{"obstacle": "it reads a system column"}', strpos(tree, ':varattno -') > 0),
        ('{"is_domain": true}', strpos(tree, '{COERCETODOMAIN ') > 0),
        ('{}', strpos(tree, '{SQLVALUEFUNCTION ') + strpos(tree, '{NEXTVALUEEXPR ') > 0)
    ) AS nodes (observer, is_present) WHERE is_present;
END $$;

-- The expressions that the table of `statement` adds to it, as one text of pg_node_trees.
CREATE OR REPLACE FUNCTION muster.list_table_expressions(statement jsonb) RETURNS text
LANGUAGE plpgsql STABLE AS $$
DECLARE
    table_id oid := to_regclass(statement ->> 'table');
BEGIN
    RETURN (SELECT coalesce(string_agg(tree, ' '), '') FROM (
        SELECT CASE WHEN attidentity = '' THEN adbin::text ELSE '{NEXTVALUEEXPR }' END
        FROM pg_attribute LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum)
        -- The columns that a conflict assigns may still get their defaults from the insert.
        WHERE attrelid = table_id AND (attgenerated <> '' OR statement #> '{names,words}' ? 'default'
            OR statement ->> 'action' = 'Insert' AND (NOT statement -> 'assigned' ? attname OR statement -> 'updated' ? attname))
        UNION ALL SELECT conbin::text FROM pg_constraint WHERE conrelid = table_id
        UNION ALL SELECT concat(indexprs, indpred) FROM pg_index WHERE indrelid = table_id
        UNION ALL SELECT partexprs::text FROM pg_partitioned_table WHERE partrelid = table_id
    ) AS expressions (tree) WHERE statement ->> 'action' <> 'Delete');
END $$;

-- The bits of pg_trigger.tgtype for the changes that `statement` makes.
CREATE OR REPLACE FUNCTION muster.get_events(statement jsonb) RETURNS integer LANGUAGE sql IMMUTABLE
RETURN CASE statement ->> 'action' WHEN 'Delete' THEN 8 WHEN 'Update' THEN 16
       ELSE CASE statement -> 'updated' WHEN '[]' THEN 4 ELSE 4 | 16 END END;

-- A cascade is none, because it reaches the triggers of other tables.
CREATE OR REPLACE FUNCTION muster.is_checking_trigger(is_internal boolean, function_name name) RETURNS boolean LANGUAGE sql IMMUTABLE
RETURN is_internal AND function_name = ANY ('{RI_FKey_check_ins, RI_FKey_check_upd, RI_FKey_noaction_del, RI_FKey_noaction_upd,
    RI_FKey_restrict_del, RI_FKey_restrict_upd, unique_key_recheck}');

CREATE OR REPLACE FUNCTION muster.is_plain_table(table_id oid) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN NOT EXISTS (SELECT FROM pg_class WHERE oid = table_id AND (relkind <> 'r' OR relhasrules OR relhassubclass OR relispartition));
END $$;

-- The relations that `statement` reaches, also through partitions, cascades, views, rules and policies, with the `events` on each.
-- `binding` is the result of muster.resolve_statement.
CREATE OR REPLACE FUNCTION muster.list_reached_tables(statement jsonb, binding jsonb) RETURNS TABLE (table_id oid, events integer)
LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN QUERY
    WITH RECURSIVE tables (id, bits) AS (
        SELECT to_regclass(named ->> 'identity')::oid, 0 FROM jsonb_array_elements(binding -> 'tables') AS named
        UNION SELECT to_regclass(statement ->> 'table'), muster.get_events(statement) WHERE statement -> 'table' <> 'null'
        UNION SELECT reached.* FROM tables, LATERAL (
            -- An update can move a row to another partition.
            SELECT inhrelid, CASE WHEN bits & 16 <> 0 THEN 4 | 8 | 16 ELSE bits END FROM pg_inherits WHERE inhparent = id
            UNION ALL
            SELECT conrelid, CASE WHEN tgtype & 8 <> 0 AND confdeltype = 'c' THEN 8 ELSE 16 END
            FROM pg_trigger JOIN pg_proc AS p ON p.oid = tgfoid JOIN pg_constraint AS c ON c.oid = tgconstraint
            WHERE tgrelid = id AND tgtype & bits <> 0 AND tgisinternal AND NOT muster.is_checking_trigger(tgisinternal, proname)
            UNION ALL
            SELECT refobjid, CASE bits WHEN 0 THEN 0 ELSE 4 | 8 | 16 END
            FROM pg_rewrite AS rule JOIN pg_depend ON (classid, objid, refclassid) = (rule.tableoid, rule.oid, 'pg_class'::regclass)
            WHERE ev_class = id AND (ev_type = '1' OR bits <> 0)
            UNION ALL
            SELECT refobjid, 0
            FROM pg_policy AS policy JOIN pg_depend ON (classid, objid, refclassid) = (policy.tableoid, policy.oid, 'pg_class'::regclass)
            WHERE polrelid = id AND statement -> 'role' <> 'null') AS reached)
    TABLE tables;
END $$;

-- The observers that the relation `table_id` adds to `statement`, which causes `events` on it.
CREATE OR REPLACE FUNCTION muster.list_table_observers(statement jsonb, table_id oid, events integer) RETURNS SETOF jsonb
LANGUAGE plpgsql STABLE AS $$
DECLARE
    trees text := concat(
        (SELECT string_agg(concat(ev_qual, ev_action), ' ') FROM pg_rewrite WHERE ev_class = table_id AND (ev_type = '1' OR events <> 0)),
        (SELECT string_agg(concat(polqual, polwithcheck), ' ') FROM pg_policy WHERE polrelid = table_id AND statement -> 'role' <> 'null'));
    fired record;
BEGIN
    IF NOT muster.is_plain_table(table_id) THEN
        RETURN QUERY SELECT CASE relkind WHEN 'f' THEN jsonb_build_object('obstacle', 'it uses the foreign table ' || relname) ELSE '{}' END
        FROM pg_class WHERE oid = table_id;
    END IF;
    FOR fired IN
        SELECT tgqual, tgisinternal, routine FROM pg_trigger JOIN pg_proc AS routine ON routine.oid = tgfoid
        WHERE tgrelid = table_id AND tgtype & events <> 0 AND NOT muster.is_checking_trigger(tgisinternal, proname)
          AND pronamespace IS DISTINCT FROM to_regnamespace('muster')
    LOOP
        RETURN NEXT CASE WHEN fired.tgisinternal THEN '{}' ELSE muster.describe_observer(fired.routine) END;
        trees := concat(trees, fired.tgqual);
    END LOOP;
    IF events & (4 | 16) <> 0 THEN
        IF (table_id, events) IS DISTINCT FROM (to_regclass(statement ->> 'table')::oid, muster.get_events(statement)) THEN
            statement := jsonb_build_object('table', table_id::regclass, 'assigned', '[]'::jsonb, 'action', CASE
                WHEN events & 4 <> 0 OR EXISTS (SELECT FROM pg_constraint WHERE conrelid = table_id AND 'd' IN (confupdtype, confdeltype))
                THEN 'Insert' ELSE 'Update' END);
        END IF;
        trees := trees || muster.list_table_expressions(statement);
        -- A composite type or a range can contain a domain.
        RETURN QUERY SELECT '{"is_domain": true}'::jsonb
        FROM pg_attribute JOIN pg_type AS declared ON declared.oid = atttypid JOIN pg_type AS t ON t.oid IN (declared.oid, declared.typelem)
        WHERE attrelid = table_id AND t.oid >= 10000 AND t.typtype NOT IN ('b', 'e') LIMIT 1;
    END IF;
    IF trees <> '' THEN
        RETURN QUERY SELECT muster.list_expression_observers(trees);
    END IF;
END $$;

-- The distinct observers of `statement`.
CREATE OR REPLACE FUNCTION muster.list_observers(statement jsonb, binding jsonb) RETURNS jsonb[] LANGUAGE plpgsql STABLE AS $$
DECLARE
    observers jsonb[] := ARRAY(
        SELECT jsonb_array_elements(coalesce(binding -> 'observers', jsonb_build_array(jsonb_build_object(
            'obstacle', 'it calls a procedure', 'calls', statement #> '{names,calls}'))))
        UNION SELECT muster.list_table_observers(statement, table_id, events) FROM muster.list_reached_tables(statement, binding)
        UNION SELECT '{"schema": "pg_catalog", "name": "now"}' WHERE statement #> '{names,has_time_literal}' = 'true'
        UNION SELECT '{}' WHERE statement -> 'role' <> 'null');
BEGIN
    IF '{"is_domain": true}' = ANY (observers) THEN
        -- A domain can contain others, so all count.
        RETURN ARRAY(
            SELECT observer - 'is_domain' FROM (
                SELECT unnest(observers) UNION SELECT muster.list_expression_observers(concat(
                    (SELECT string_agg(conbin::text, ' ') FROM pg_constraint WHERE contypid >= 16384),
                    (SELECT string_agg(typdefaultbin::text, ' ') FROM pg_type WHERE oid >= 16384 AND typtype = 'd')))
            ) AS all_observers (observer) GROUP BY 1);
    END IF;
    RETURN observers;
END $$;

-- Those of `observers` for which a write commits alone. Each of `declared_names` is a JSON array with a function's name,
-- possibly after that of its schema.
CREATE OR REPLACE FUNCTION muster.list_undeclared_observers(observers jsonb[], declared_names jsonb) RETURNS SETOF jsonb
LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN
    RETURN QUERY SELECT DISTINCT observer FROM unnest(observers) AS observer WHERE observer <> '{}' AND NOT EXISTS (
        SELECT FROM jsonb_array_elements(declared_names) AS declared
        WHERE declared IN (jsonb_build_array(observer -> 'name'), jsonb_build_array(observer -> 'schema', observer -> 'name')));
END $$;

-- Those of `observers` that can compare or change a version unless they are among `declared_names`, each with `is_trigger`. A function
-- cannot if it is IMMUTABLE or written in C, or if it is STABLE and takes no argument. A trigger's function always can.
CREATE OR REPLACE FUNCTION muster.list_undeclared_code(observers jsonb[], declared_names jsonb) RETURNS SETOF jsonb LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN QUERY
    SELECT observer || jsonb_build_object('is_trigger', is_trigger IS TRUE)
    FROM muster.list_undeclared_observers(observers, declared_names) AS observer, LATERAL (
        SELECT bool_and(prorettype = 'trigger'::regtype), bool_or(prorettype = 'trigger'::regtype
            OR NOT muster.is_native(routine) AND (provolatile = 'v' OR provolatile = 's' AND pronargs > 0))
        FROM pg_proc AS routine JOIN pg_namespace AS n ON n.oid = pronamespace
        WHERE (nspname, proname) = ((observer ->> 'schema')::name, (observer ->> 'name')::name) AND routine.oid >= 16384) AS functions (is_trigger, is_opaque)
    WHERE is_opaque OR observer ? 'obstacle' AND (observer -> 'calls' <> '[]') IS NOT TRUE
    UNION
    SELECT jsonb_build_object('name', name, 'is_trigger', false) FROM unnest(observers) AS observer, jsonb_array_elements(observer -> 'calls') AS name
    WHERE NOT EXISTS (SELECT FROM jsonb_array_elements(declared_names) AS declared WHERE declared -> -1 = name)
    ORDER BY 1;
END $$;
