-- Whether a mutation may share its transaction with others. It may only if it provably neither reads
-- nor changes any state of the transaction or the session: its time, id, settings, modes of
-- constraints, temporary tables or locks. Any other mutation is *exclusive*.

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

CREATE OR REPLACE FUNCTION muster.is_shareable_function(routine pg_proc) RETURNS boolean LANGUAGE sql STABLE
RETURN muster.is_native(routine) AND ((routine).provolatile = 'i' OR (routine).proname ~ (
    '^((timestamptz|timestamp|date|interval)(_(pl|mi|eq|ne|lt|le|gt|ge|trunc|part)\w*)?'
    '|extract|timezone|make_timestamptz|concat(_ws)?|format|textanycat|anytextcat|to_char'
    '|(to_jsonb?|jsonb?_(build_\w+|agg|object_agg))|array_to_string|\w*to_ts(vector|query)'
    '|gen_random_uuid|uuid_generate_v4|uuidv[47]|random|clock_timestamp)$'));

CREATE OR REPLACE FUNCTION muster.is_shareable_expression(tree text) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
    -- A system column such as xmin has a negative number.
    RETURN tree !~ '\{(SQLVALUEFUNCTION|COERCETODOMAIN|NEXTVALUEEXPR|TABLESAMPLECLAUSE) |:varattno -' AND NOT EXISTS (
        SELECT FROM muster.list_called_functions(tree) AS own WHERE NOT muster.is_shareable_function(own)
    ) AND NOT EXISTS (
        -- A cast through text can parse 'now'.
        SELECT FROM regexp_matches(tree, ':resulttype (\d+) :resultcollid \d+ :coerceformat', 'g') AS own
        JOIN pg_type AS t ON t.oid = own[1]::oid
        LEFT JOIN pg_type AS element ON element.oid = t.typelem AND t.typcategory = 'A'
        WHERE coalesce(element.typcategory, t.typcategory) NOT IN ('B', 'E', 'N', 'S', 'U'));
END $$;

-- The expressions that the table of `statement` adds to it, as one text of pg_node_trees. It omits
-- a default of `time_columns` that is only the time.
CREATE OR REPLACE FUNCTION muster.list_table_expressions(statement jsonb, time_columns name[]) RETURNS text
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
          AND (attname = ANY (time_columns) AND adbin::text ~ '^\{(FUNCEXPR :funcid 1299|SQLVALUEFUNCTION) [^{]*$') IS NOT TRUE
        UNION ALL SELECT conbin::text FROM pg_constraint WHERE conrelid = table_id
        UNION ALL SELECT concat(indexprs, indpred) FROM pg_index WHERE indrelid = table_id
    ) AS expressions (tree) WHERE statement ->> 'action' <> 'Delete');
END $$;

-- The bits of pg_trigger.tgtype for the changes that `statement` makes.
CREATE OR REPLACE FUNCTION muster.get_events(statement jsonb) RETURNS integer LANGUAGE sql IMMUTABLE
RETURN CASE statement ->> 'action' WHEN 'Delete' THEN 8 WHEN 'Update' THEN 16
       ELSE CASE statement -> 'updated' WHEN '[]' THEN 4 ELSE 4 | 16 END END;

-- A cascade is none, because it reaches the triggers of other tables. The trigger of a shard key's move changes nothing that a write can read.
CREATE OR REPLACE FUNCTION muster.is_checking_trigger(is_internal boolean, function_name name) RETURNS boolean LANGUAGE sql IMMUTABLE
RETURN is_internal AND function_name ~ '^(RI_FKey_(check|noaction|restrict)_|unique_key_recheck$)' OR function_name ~ '^record_move_[0-9a-f]{16}_[0-9]+$';

CREATE OR REPLACE FUNCTION muster.is_plain_table(table_id oid) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN NOT EXISTS (SELECT FROM pg_class WHERE oid = table_id AND (relkind <> 'r' OR relhasrules OR relhassubclass OR relispartition));
END $$;

-- A domain can get a constraint or a default with no change to the table.
CREATE OR REPLACE FUNCTION muster.has_complex_column(table_id oid) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN EXISTS (
        SELECT FROM pg_attribute JOIN pg_type AS own ON own.oid = atttypid JOIN pg_type AS t ON t.oid IN (own.oid, own.typelem)
        WHERE attrelid = table_id AND t.oid >= 10000 AND t.typtype NOT IN ('b', 'e'));
END $$;

-- Whether the statement is shareable, apart from what its target adds. `binding` is the result of muster.resolve_statement.
CREATE OR REPLACE FUNCTION muster.has_shareable_text(statement jsonb, binding jsonb) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN to_regclass(statement ->> 'table') IS NOT NULL AND statement -> 'role' = 'null'
        AND statement #> '{names,has_time_literal}' = 'false' AND binding -> 'is_shareable' = 'true' AND NOT EXISTS (
            SELECT FROM jsonb_array_elements(binding -> 'tables') AS own WHERE NOT muster.is_plain_table(to_regclass(own ->> 'identity')));
END $$;

-- Everything that this reads belongs to the target, so that a change discards the plans which name it.
CREATE OR REPLACE FUNCTION muster.has_shareable_target(statement jsonb) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
DECLARE
    table_id oid := to_regclass(statement ->> 'table');
BEGIN
    RETURN muster.is_shareable_expression(muster.list_table_expressions(statement, '{}'))
        AND NOT EXISTS (
            SELECT FROM pg_trigger JOIN pg_proc AS p ON p.oid = tgfoid
            WHERE tgrelid = table_id AND tgtype & muster.get_events(statement) <> 0 AND NOT muster.is_checking_trigger(tgisinternal, proname)
              AND tgfoid <> 'muster.record_deletion'::regproc)
        AND (statement ->> 'action' = 'Delete' OR NOT muster.has_complex_column(table_id));
END $$;

-- Lets the application's SQL read the claims, in both forms that PostgREST has had, or clears them.
CREATE OR REPLACE FUNCTION muster.set_claims(claims text, is_cleared boolean) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    PERFORM set_config('request.jwt.claims', claims, true);
    -- PostgreSQL cannot convert this escape to text. The names of settings ignore letter case.
    IF claims LIKE '{%' AND strpos(claims, '\u0000') = 0 THEN
        PERFORM set_config('request.jwt.claim.' || key, CASE WHEN is_cleared THEN '' ELSE value END, true)
        FROM (SELECT * FROM json_each_text(claims::json) ORDER BY key COLLATE "C" OFFSET 0) AS own
        WHERE key ~ '^[A-Za-z_][A-Za-z0-9_]*$';
    END IF;
END $$;

-- Releases what an exclusive mutation can keep in its session. DISCARD ALL would also discard the
-- node's prepared statements and all plans.
CREATE OR REPLACE FUNCTION muster.release_session_state() RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    statement_name text;
BEGIN
    PERFORM pg_advisory_unlock_all();
    UNLISTEN *;
    DISCARD TEMP;
    DISCARD SEQUENCES;
    FOR statement_name IN SELECT name FROM pg_prepared_statements WHERE from_sql AND NOT starts_with(name, 'muster_columns_') LOOP
        EXECUTE format('DEALLOCATE %I', statement_name);
    END LOOP;
END $$;
