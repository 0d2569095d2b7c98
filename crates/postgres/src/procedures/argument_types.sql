-- A mutation's function casts its arguments to the types that it was compiled for. If a column that
-- an argument is assigned to or compared with has changed its type since, PostgreSQL would convert
-- the argument, a timestamp through the session's time zone, or refuse it, as with a replaced enum.
-- The statements then run dynamically, and the column's current type parses the argument's text. They
-- also do so if the columns of an insert without a column list have other positions.

-- The type for one occurrence of a parameter. Numbers convert exactly, and so does text, but a wider
-- type would show the rounding of a float.
CREATE OR REPLACE FUNCTION muster.resolve_argument_type(parameter_use jsonb) RETURNS text
LANGUAGE plpgsql AS $$
DECLARE
    compiled regtype := to_regtype(parameter_use ->> 'type');
    current record;
BEGIN
    -- The query below takes half a millisecond.
    IF parameter_use -> 'tables' -> 1 IS NULL AND EXISTS (
        SELECT FROM pg_attribute JOIN pg_type AS t ON t.oid = atttypid
        WHERE attrelid = to_regclass(parameter_use #>> '{tables,0}') AND attname = (parameter_use ->> 'column')::name
          AND atttypid = compiled AND typtype <> 'd' AND typcategory <> 'A')
    THEN
        RETURN parameter_use ->> 'type';
    END IF;
    WITH RECURSIVE types (id, depth) AS (
        SELECT atttypid, 0 FROM jsonb_array_elements_text(parameter_use -> 'tables') AS name
        JOIN pg_attribute ON attrelid = to_regclass(name) AND attname = (parameter_use ->> 'column')::name
        UNION ALL
        SELECT CASE typtype WHEN 'd' THEN typbasetype ELSE typelem END, depth + 1
        FROM types JOIN pg_type ON oid = id WHERE typtype = 'd' OR typcategory = 'A')
    SELECT oid, typcategory INTO current FROM types JOIN pg_type ON oid = id ORDER BY depth DESC LIMIT 1;
    RETURN CASE
        WHEN current.oid IS NULL OR current.oid = compiled OR current.typcategory IN ('N', 'S')
         AND current.typcategory = (SELECT typcategory FROM pg_type WHERE oid = compiled)
         AND NOT (compiled = ANY ('{real,float8}'::regtype[]) AND current.oid::regtype = ANY ('{float8,numeric}'::regtype[]))
            THEN CASE WHEN compiled IS NULL THEN 'text' ELSE parameter_use ->> 'type' END
        ELSE format_type(current.oid, -1)
    END;
END $$;

CREATE OR REPLACE FUNCTION muster.check_argument_types(mutation_id bigint) RETURNS boolean
LANGUAGE plpgsql VOLATILE AS $$
BEGIN
    RETURN NOT EXISTS (
        SELECT FROM muster.mutations, jsonb_path_query(statements, '$[*].names.parameter_uses[*]') AS parameter_use
        WHERE id = mutation_id AND muster.resolve_argument_type(parameter_use) <> parameter_use ->> 'type'
    ) AND NOT EXISTS (
        SELECT FROM muster.mutations WHERE id = mutation_id AND column_lists <> muster.format_column_lists(statements));
END $$;

-- A timestamp without a zone is UTC, as it is on the device.
CREATE OR REPLACE FUNCTION muster.format_argument(parameter_use jsonb, argument text) RETURNS text LANGUAGE plpgsql AS $$
BEGIN
    RETURN (
        SELECT format(
            '(%L::%s%s)',
            CASE WHEN parameter_use ->> 'type' = 'timestamp' AND type_name LIKE 'timestamp%'
                 THEN regexp_replace(argument, '(\d\d:\d\d:[\d.]+)', '\1+00', 'g') ELSE argument END,
            type_name, parameter_use ->> 'dimensions')
        FROM muster.resolve_argument_type(parameter_use) AS type_name);
END $$;

-- What follows a timestamp from an element (timestamps.rs), so that it counts as UTC too.
CREATE OR REPLACE FUNCTION muster.format_element_conversion(element_use jsonb) RETURNS text LANGUAGE plpgsql AS $$
BEGIN
    RETURN CASE WHEN ARRAY[(element_use ->> 'type')::regtype, muster.resolve_argument_type(element_use)::regtype]
        @> '{timestamp,timestamptz}' THEN 'AT TIME ZONE ''UTC''' ELSE '' END;
END $$;

-- The SQL of `part`, which has `uses` and a `suffix`. Only the text of a trial needs `assumptions`.
CREATE OR REPLACE FUNCTION muster.format_statement(part jsonb, arguments text[], assumptions jsonb, column_list text)
RETURNS text LANGUAGE plpgsql AS $$
BEGIN
    RETURN (
        SELECT coalesce(string_agg((own ->> 'prefix') || CASE
            WHEN own ? 'number' THEN muster.format_argument(own, arguments[(own ->> 'number')::integer])
            WHEN own ? 'is_element' THEN muster.format_element_conversion(own)
            WHEN own ? 'is_column_list' THEN coalesce(column_list, '')
            WHEN own ? 'assumed_comparison' THEN (assumptions -> 'true_comparisons' ? (own ->> 'assumed_comparison'))::text
            WHEN own ? 'traced_columns' THEN muster.format_trial_relation(own, assumptions)
            WHEN muster.is_traced(own, assumptions) THEN 'false'
            WHEN own -> 'open_comparison' = 'null' AND assumptions -> 'keeps_equalities' = 'true' THEN 'false'
            ELSE coalesce(muster.format_written_test(own, arguments, assumptions -> 'rejected_statements'), 'false')
        END, '' ORDER BY position), '') || (part ->> 'suffix')
        FROM jsonb_array_elements(part -> 'uses') WITH ORDINALITY AS u (own, position));
END $$;

-- muster.list_secured_tables returns the schema and the name of each table that had row-level security at the last deployment.
DO $$ BEGIN
    EXECUTE format('CREATE OR REPLACE FUNCTION muster.list_secured_tables() RETURNS name[] LANGUAGE sql STABLE RETURN %L::name[]', (
        SELECT array_agg(ARRAY[nspname, relname] ORDER BY nspname, relname)
        FROM pg_class JOIN pg_namespace AS n ON n.oid = relnamespace WHERE relrowsecurity));
END $$;

-- Changes to a mutation's role and returns the previous one. The mutation waits while the role is missing, or a table
-- that only policies restrict has none in force. If a function of it may use such a table, the role stays as it is,
-- the result is NULL, and the caller must repeat itself through muster.run_observed_mutation.
CREATE OR REPLACE FUNCTION muster.assume_role(policy_role jsonb) RETURNS text LANGUAGE plpgsql STRICT AS $$
DECLARE
    previous_role text := current_setting('role');
    table_name text;
    secured_names name[] := CASE WHEN policy_role -> 'has_calls' = 'true' THEN muster.list_secured_tables() END;
    previous_security text := current_setting('row_security');
    table_ids oid[];
BEGIN
    IF to_regrole(quote_ident(policy_role ->> 'name')) IS NULL THEN
        RAISE 'role % of the mutation does not exist', policy_role ->> 'name' USING ERRCODE = 'MU101';
    END IF;
    PERFORM set_config('role', policy_role ->> 'name', true), set_config('row_security', 'on', true);
    FOR index IN 0 .. jsonb_array_length(policy_role -> 'tables') - 1 LOOP
        table_name := policy_role -> 'tables' ->> index;
        IF NOT row_security_active(table_name) THEN
            RAISE 'the policies of % do not apply to role %', table_name, current_user USING ERRCODE = 'MU101';
        END IF;
    END LOOP;
    -- A function can use any table on which the role has a privilege.
    IF secured_names IS NOT NULL AND coalesce(current_setting('muster.observed_tables', true), '') = '' THEN
        SELECT array_agg(c.oid) INTO table_ids
        FROM generate_series(1, array_length(secured_names, 1)) AS index
        JOIN pg_namespace AS n ON nspname = secured_names[index][1]
        JOIN pg_class AS c ON (relname, relnamespace) = (secured_names[index][2], n.oid)
        WHERE CASE WHEN NOT row_security_active(c.oid) THEN
            has_any_column_privilege(c.oid, 'SELECT, INSERT, UPDATE') OR has_table_privilege(c.oid, 'DELETE') END;
        IF table_ids IS NOT NULL THEN
            PERFORM set_config('muster.observed_tables', table_ids::text, true),
                    set_config('role', previous_role, true), set_config('row_security', previous_security, true);
            RETURN NULL;
        END IF;
    END IF;
    RETURN previous_role;
END $$;

-- Makes the write wait if it has used one of `table_ids` since `old_counters`. A rollback releases locks, and keeps the counts.
CREATE OR REPLACE FUNCTION muster.refuse_observed_tables(table_ids oid[], old_counters jsonb) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    table_name text;
BEGIN
    WITH RECURSIVE members (root_id, id) AS (
        SELECT own, own FROM unnest(table_ids) AS own UNION SELECT root_id, inhrelid FROM members JOIN pg_inherits ON inhparent = id)
    SELECT muster.format_relation(root_id) INTO table_name FROM members WHERE id IN (
        SELECT table_id FROM muster.list_accesses(old_counters) UNION ALL SELECT relation FROM pg_locks WHERE pid = pg_backend_pid());
    IF FOUND THEN
        RAISE 'a function of the mutation uses %, whose policies do not apply to its role', table_name USING ERRCODE = 'MU101';
    END IF;
END $$;

-- Runs `call_sql`, which has the other parameters as $1 and $2, after muster.assume_role has returned NULL. Neither its
-- result nor its error counts if it has used a table without that table's policies.
CREATE OR REPLACE FUNCTION muster.run_observed_mutation(call_sql text, arguments text[], assumptions jsonb)
RETURNS text LANGUAGE plpgsql AS $$
DECLARE
    table_ids oid[] := current_setting('muster.observed_tables');
    old_counters jsonb := muster.read_access_counters();
    result text;
BEGIN
    BEGIN
        EXECUTE call_sql INTO result USING arguments, assumptions;
    EXCEPTION WHEN OTHERS OR assert_failure THEN
        PERFORM muster.refuse_observed_tables(table_ids, old_counters);
        RAISE;
    END;
    PERFORM muster.refuse_observed_tables(table_ids, old_counters), set_config('muster.observed_tables', '', true);
    RETURN result;
END $$;

CREATE OR REPLACE FUNCTION muster.sort_rows(written_rows jsonb, omitted_columns text[]) RETURNS jsonb LANGUAGE sql IMMUTABLE
RETURN (SELECT jsonb_agg(own - omitted_columns ORDER BY own - omitted_columns) FROM jsonb_array_elements(written_rows) AS own);

-- For each column of the JSON array `written_rows`, its sorted values under the name `prefix column`. Those do not show
-- which values share a row, so several rows are also given whole, as `rows prefix`.
CREATE OR REPLACE FUNCTION muster.group_by_column(prefix text, written_rows jsonb) RETURNS jsonb LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN
    RETURN (SELECT coalesce(jsonb_object_agg(prefix || ' ' || key, column_values), '{}') FROM (
        SELECT key, jsonb_agg(field.value ORDER BY field.value) AS column_values
        FROM jsonb_array_elements(written_rows) AS written_row, jsonb_each(written_row) AS field GROUP BY key) AS columns)
        || CASE WHEN written_rows -> 1 IS NULL THEN '{}' ELSE jsonb_build_object('rows ' || prefix, muster.sort_rows(written_rows, '{}')) END;
END $$;

-- The key of whose values `statement` records a hash, or NULL.
CREATE OR REPLACE FUNCTION muster.list_returned_key(statement jsonb) RETURNS name[] LANGUAGE plpgsql STABLE AS $$
DECLARE
    names name[] := (SELECT array_agg(own) FROM jsonb_array_elements_text(nullif(statement -> 'returned_key', 'null')) AS own);
BEGIN
    RETURN CASE WHEN names IS NOT NULL AND muster.can_return_keys(to_regclass(statement ->> 'table'), names) THEN names END;
END $$;

-- Has the result of muster.run_mutation. With `records_effects`, it leaves a JSON object in the
-- setting muster.effects, with each row count, each call, and the values that each statement without a
-- key has written to each column.
CREATE OR REPLACE FUNCTION muster.run_mutation_dynamically(
    mutation_id bigint, arguments text[], records_effects boolean, assumptions jsonb)
RETURNS text LANGUAGE plpgsql AS $$
DECLARE
    mutation record;
    muster_role text := current_setting('role');
    statement jsonb;
    row_count bigint;
    key_count bigint;
    written_rows jsonb;
    effects jsonb := '{}';
    returned_rows jsonb[];
    failed_number integer;
    returns_rows boolean;
    key_names name[];
    row_hash bigint;
    combined_texts text[];
    stop_marker text;
    -- The results of the parts of a combined statement that are not processed yet.
    results jsonb := '[]';
    -- Per statement, the result of muster.describe_suppression with its `sql`.
    suppressions jsonb[];
    plan jsonb;
    call_counts jsonb;
BEGIN
    SELECT name, statements, column_lists, parts.* INTO mutation FROM muster.find_mutation(mutation_id), LATERAL (
        SELECT array_agg(muster.format_statement(part, arguments, assumptions, column_lists[number]) ORDER BY number) AS texts,
               array_agg(muster.format_statement(part -> 'source', arguments, assumptions, NULL) ORDER BY number) AS sources,
               array_agg(muster.format_statement(part -> 'key_count', arguments, NULL, NULL) ORDER BY number) AS key_counts
        FROM jsonb_array_elements(statements) WITH ORDINALITY AS s (own, number),
            LATERAL (SELECT CASE WHEN assumptions IS NULL THEN own ELSE own -> 'trial' END) AS p (part)) AS parts;
    -- In a trial, a later part reads the row of an earlier one from its table.
    IF assumptions IS NULL AND mutation.statements @? '$[*].combined' THEN
        stop_marker := gen_random_uuid();
        combined_texts := muster.format_combined_statements(mutation.statements, mutation.column_lists, arguments, records_effects, stop_marker);
    END IF;
    suppressions := ARRAY(
        SELECT CASE WHEN suppression IS NOT NULL THEN suppression || jsonb_build_object(
                   'sql', muster.format_explained_statement(own, mutation.texts[number], records_effects AND own -> 'has_unknown_targets' = 'true')) END
        FROM jsonb_array_elements(mutation.statements) WITH ORDINALITY AS s (own, number), muster.describe_suppression(own) AS suppression ORDER BY number);
    IF mutation.statements -> 0 -> 'role' <> 'null' THEN
        IF muster.assume_role(mutation.statements -> 0 -> 'role') IS NULL THEN
            RETURN muster.run_observed_mutation(
                format('SELECT muster.run_mutation_dynamically(%L, $1, %L, $2)', mutation_id, records_effects), arguments, assumptions);
        END IF;
    END IF;
    FOR position IN 1 .. cardinality(mutation.texts) LOOP
        statement := mutation.statements -> (position - 1);
        IF statement ->> 'search_path' <> current_setting('search_path') THEN
            PERFORM set_config('search_path', statement ->> 'search_path', true);
        END IF;
        written_rows := CASE statement ->> 'action' WHEN 'Guard' THEN '[]'
            WHEN 'Call' THEN jsonb_build_array(jsonb_build_object('call', mutation.texts[position])) END;
        returns_rows := records_effects AND statement -> 'has_unknown_targets' = 'true' AND written_rows IS NULL;
        -- The keys are recorded as in returned_keys.rs. A statement under a role has none, and may call no function here.
        key_names := NULL;
        IF statement -> 'returned_key' <> 'null' THEN
            key_names := muster.list_returned_key(statement);
        END IF;
        IF combined_texts[position] IS NOT NULL THEN
            BEGIN
                EXECUTE combined_texts[position] INTO results;
            EXCEPTION WHEN invalid_text_representation THEN
                results := substring(SQLERRM FROM stop_marker || '([][0-9, ]+)');
                IF results IS NULL THEN
                    RAISE;
                END IF;
            END;
        ELSIF results = '[]' AND suppressions[position] IS NOT NULL THEN
            EXECUTE suppressions[position] ->> 'sql' INTO plan;
            results := jsonb_build_array(current_setting('muster.returned_rows')::jsonb);
            call_counts := (SELECT jsonb_object_agg(own ->> 'Trigger Name', own -> 'Calls') FROM jsonb_array_elements(plan #> '{0,Triggers}') AS own);
            results[0][0] := to_jsonb(coalesce((call_counts -> (suppressions[position] ->> 'name'))::bigint, 0) + CASE
                WHEN suppressions[position] ? 'next_name'
                THEN (results #> '{0,0}')::bigint - coalesce((call_counts -> (suppressions[position] ->> 'next_name'))::bigint, 0)
                ELSE coalesce(jsonb_path_query_first(plan, '$.**."Tuples Inserted"')::bigint, 0) END);
        END IF;
        IF results <> '[]' THEN
            row_count := results #> '{0,0}';
            written_rows := coalesce(nullif(results #> '{0,1}', 'null'), written_rows);
            PERFORM set_config('muster.row_hashes', concat(current_setting('muster.row_hashes', true), to_hex((results #>> '{0,2}')::bigint), ' '), true)
            WHERE key_names IS NOT NULL;
            results := results - 0;
        ELSIF key_names IS NOT NULL THEN
            EXECUTE (SELECT format(
                'WITH muster_rows AS (%s RETURNING %s) SELECT count(*), jsonb_agg(muster_rows.*) FILTER (WHERE $1),
                     bit_xor(hashtextextended(ROW(%s)::text COLLATE "C", 0)) FROM muster_rows',
                mutation.texts[position],
                CASE WHEN returns_rows THEN format('%I.*', statement ->> 'alias') ELSE string_agg(format('%I.%I', statement ->> 'alias', own), ', ') END,
                string_agg(quote_ident(own), ', ')) FROM unnest(key_names) AS own)
            INTO row_count, written_rows, row_hash USING returns_rows;
            PERFORM set_config('muster.row_hashes', concat(current_setting('muster.row_hashes', true), to_hex(row_hash), ' '), true);
        ELSIF returns_rows THEN
            EXECUTE format(
                'WITH %s muster_rows AS (%s RETURNING %I.*)
                 SELECT (SELECT count(*) FROM %s), jsonb_agg(muster_rows.*) FROM muster_rows',
                'muster_source AS MATERIALIZED (' || mutation.sources[position] || '),',
                mutation.texts[position], statement ->> 'alias',
                CASE WHEN mutation.sources[position] IS NULL THEN 'muster_rows' ELSE 'muster_source' END)
            INTO row_count, written_rows;
        ELSIF mutation.sources[position] IS NOT NULL THEN
            EXECUTE format('WITH muster_source AS MATERIALIZED (%s), muster_insert AS (%s) SELECT count(*) FROM muster_source',
                           mutation.sources[position], mutation.texts[position]) INTO row_count;
        ELSE
            EXECUTE mutation.texts[position];
            GET DIAGNOSTICS row_count = ROW_COUNT;
        END IF;
        effects := effects || jsonb_build_object(concat('row count ', position), row_count);
        returned_rows[position] := written_rows;
        IF statement -> 'skippable_columns' <> '[]' THEN
            PERFORM set_config('muster.row_counts', concat_ws(' ', nullif(current_setting('muster.row_counts', true), ''), row_count), true);
        END IF;
        IF row_count = 0 AND statement ? 'undecided_message' THEN
            RAISE object_in_use USING MESSAGE = statement ->> 'undecided_message', CONSTRAINT = 'muster_wait';
        END IF;
        key_count := NULL;
        IF mutation.key_counts[position] IS NOT NULL THEN
            EXECUTE mutation.key_counts[position] INTO key_count;
        END IF;
        IF row_count <> key_count OR row_count <> 1 AND statement -> 'row_count' = 'null' OR row_count = 0 AND statement ->> 'row_count' <> 'Any' THEN
            failed_number := position;
            EXIT;
        END IF;
    END LOOP;
    IF current_setting('role') <> muster_role OR mutation.statements -> 0 -> 'role' <> 'null' THEN
        IF failed_number IS NULL THEN
            SET CONSTRAINTS ALL IMMEDIATE;
        END IF;
        PERFORM set_config('role', muster_role, true), set_config('row_security', 'off', true);
    END IF;
    FOR position IN 1 .. cardinality(returned_rows) LOOP
        effects := effects || muster.group_by_column('statement ' || position, returned_rows[position]);
    END LOOP;
    PERFORM set_config('muster.effects', effects::text, true);
    IF failed_number IS NULL THEN
        RETURN NULL;
    ELSIF statement ? 'call_number' THEN
        mutation.name := statement ->> 'call_name';
        failed_number := statement -> 'call_statement';
    END IF;
    RETURN muster.format_code(statement ->> 'rejection_code') || muster.report_call(
        CASE WHEN key_count IS NULL THEN muster.report_row_count(mutation.name, failed_number, row_count)
             ELSE muster.report_key_count(mutation.name, failed_number, row_count, key_count) END,
        (statement -> 'call_number')::bigint);
END $$;

