-- A write whose claims have changed is applied only if it has the same effect under both sets of claims. Its trials
-- show that, so it does not matter which code reads which claim. An *effect* here is a JSON object with the written
-- values by statement or table, and by column.

-- The rows of `table_id` that this transaction has written, or with `is_removed` updated or deleted since the caller's snapshot,
-- of which there are at most `row_count`. No index leads to them, so this searches from the table's end, where new rows mostly are.
-- NULL if they are not among its last 16,384 pages, or if it may not read them.
CREATE OR REPLACE FUNCTION muster.find_changed_rows(table_id regclass, row_count bigint, is_removed boolean) RETURNS jsonb
LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET row_security = off SET jit = off AS $$
DECLARE
    end_page bigint := pg_relation_size(table_id) / current_setting('block_size')::integer;
    first_page CONSTANT bigint := greatest(end_page - 16384, 0);
    page_count integer := 1;
    changed_rows jsonb := '[]';
    found_rows jsonb;
BEGIN
    PERFORM muster.check_node_role();
    LOOP
        EXECUTE format('SELECT coalesce(jsonb_agg(to_jsonb(changed.*)), ''[]'') FROM ONLY %s AS changed WHERE ctid >= $1 AND ctid < $2 AND %s', table_id, CASE
            -- The xmax of a changed row is recent, or a MultiXact.
            WHEN is_removed THEN 'CASE WHEN xmax <> 0 AND (age(xmax) <= 0 OR mxid_age(xmax) BETWEEN 1 AND 1000000)
                                  THEN NOT muster.has_row_now(tableoid, format(''ctid = %L'', ctid)) END'
            -- A visible row whose transaction is still running is this transaction's.
            ELSE 'CASE WHEN age(xmin) BETWEEN -1000000 AND 0 THEN pg_xact_status(($3 - age(xmin))::text::xid8) = ''in progress'' END' END)
        INTO found_rows USING format('(%s,0)', greatest(end_page - page_count, first_page))::tid, format('(%s,0)', end_page)::tid,
            pg_current_xact_id()::text::bigint + age(pg_current_xact_id()::xid);
        SELECT changed_rows || found_rows, end_page - page_count, least(8 * page_count, 1024) INTO changed_rows, end_page, page_count;
        IF jsonb_array_length(changed_rows) >= row_count THEN
            RETURN changed_rows;
        ELSIF end_page <= first_page THEN
            RETURN CASE WHEN first_page = 0 THEN changed_rows END;
        END IF;
    END LOOP;
EXCEPTION WHEN insufficient_privilege THEN
    RETURN NULL;
END $$;

-- Runs the mutation. Returns the values that its statements have written, as `statement NUMBER COLUMN`, or NULL if one finds no row.
-- If a statement's row is not at its key, which a trigger or a type modifier can change, its `row count` is 0, so that
-- muster.add_indirect_effect searches for it.
CREATE OR REPLACE FUNCTION muster.read_direct_effect(mutation_id bigint, arguments text[], keys jsonb DEFAULT NULL) RETURNS jsonb
LANGUAGE plpgsql SET extra_float_digits = 1 AS $$
DECLARE
    node_role text := current_setting('role');
    statements jsonb := (SELECT own.statements FROM muster.find_mutation(mutation_id) AS own);
    -- The mutation's function has cached plans, but records no effect. It needs none if each statement changes one row by its key.
    is_dynamic boolean := muster.get_cached_state(mutation_id) -> 'is_outdated' IS DISTINCT FROM 'false' OR statements @?
        '$[*] ? (@.has_unknown_targets == true || @.action == "Call" || @.row_count != null || @.has_conflict_clause == true)';
    statement jsonb;
    target_key jsonb;
    content jsonb;
    is_written boolean;
    effect jsonb;
BEGIN
    IF (CASE WHEN is_dynamic THEN muster.run_mutation_dynamically(mutation_id, arguments, true, NULL)
             ELSE muster.run_mutation(mutation_id, arguments, 0) END) IS NOT NULL
    THEN
        RETURN NULL;
    END IF;
    SET CONSTRAINTS ALL IMMEDIATE;
    PERFORM set_config('role', node_role, true);
    effect := CASE WHEN is_dynamic THEN current_setting('muster.effects') ELSE '{}' END;
    FOR number IN 1 .. jsonb_array_length(statements) LOOP
        statement := statements -> (number - 1);
        effect := jsonb_build_object('row count ' || number, 1) || effect;
        target_key := coalesce(keys -> (number - 1), muster.create_key(statement, arguments));
        CONTINUE WHEN target_key = '{}';
        EXECUTE format('SELECT jsonb_agg(target.*), bool_or(age(target.xmin) <= 0) FROM %s AS target WHERE %s',
                       (statement ->> 'table')::regclass, muster.format_condition(target_key))
        INTO content, is_written;
        IF is_written IS NOT TRUE AND statement ->> 'action' <> 'Delete' THEN
            effect := effect || jsonb_build_object('row count ' || number, 0);
        END IF;
        effect := muster.group_by_column('statement ' || number, content) || effect;
    END LOOP;
    RETURN effect;
END $$;

-- Adds to `effect` that of functions, triggers and cascades since muster.count_session_changes has returned `old_counts` for `table_ids`.
-- The result has `is_unknown` if a written row was not found. `removed_counts` has the number of replaced and deleted rows
-- of each table from which they have deleted one.
CREATE OR REPLACE FUNCTION muster.add_indirect_effect(effect jsonb, statements jsonb, old_counts jsonb, table_ids oid[]) RETURNS jsonb
LANGUAGE plpgsql STRICT AS $$
DECLARE
    changed record;
    written_rows jsonb;
BEGIN
    IF NOT current_setting('track_counts')::boolean THEN
        RETURN '{"is_unknown": true}';
    END IF;
    FOR changed IN
        WITH counts AS (SELECT *, coalesce(pg_partition_root(id), id) AS root_id FROM muster.list_new_changes(old_counts, table_ids)),
        direct AS (
            SELECT to_regclass(statement ->> 'table') AS root_id, statement ->> 'action' = 'Delete' AS is_deletion,
                   (effect -> ('row count ' || number))::bigint AS row_count
            FROM jsonb_array_elements(statements) WITH ORDINALITY AS s (statement, number))
        SELECT id, written, written - inserted + deleted AS removed,
               sum(written) OVER tables > (SELECT coalesce(sum(row_count), 0) FROM direct WHERE direct.root_id = counts.root_id AND NOT is_deletion) AS has_writes,
               sum(deleted) OVER tables > (SELECT coalesce(sum(row_count), 0) FROM direct WHERE direct.root_id = counts.root_id AND is_deletion) AS has_deletions
        FROM counts WINDOW tables AS (PARTITION BY root_id)
    LOOP
        written_rows := CASE WHEN changed.has_writes AND changed.written > 0 THEN muster.find_changed_rows(changed.id, changed.written, false) ELSE '[]' END;
        IF written_rows IS NULL THEN
            RETURN '{"is_unknown": true}';
        ELSIF changed.has_deletions THEN
            effect['removed_counts'] := coalesce(effect -> 'removed_counts', '{}') || jsonb_build_object(changed.id, changed.removed);
        END IF;
        effect := effect || muster.group_by_column('table ' || changed.id, written_rows);
    END LOOP;
    RETURN effect;
END $$;

-- Adds the rows of `removed_counts` to `effect`. Being STABLE, it has the snapshot from before the write if its argument runs that.
CREATE OR REPLACE FUNCTION muster.add_removed_rows(effect jsonb) RETURNS jsonb LANGUAGE plpgsql STABLE STRICT AS $$
DECLARE
    table_id oid;
    removed_rows jsonb;
BEGIN
    FOR table_id, removed_rows IN SELECT key::oid, muster.find_changed_rows(key::oid, value::bigint, true) FROM jsonb_each(effect -> 'removed_counts') LOOP
        effect := effect || CASE WHEN removed_rows IS NULL THEN '{"is_unknown": true}' ELSE jsonb_build_object(
            'removed ' || table_id, md5(ARRAY(SELECT jsonb_array_elements(removed_rows) ORDER BY 1)::text)) END;
    END LOOP;
    RETURN effect - 'removed_counts';
END $$;

-- The last value that this session has drawn from each sequence that the transaction has used.
CREATE OR REPLACE FUNCTION muster.read_drawn_values() RETURNS jsonb LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    sequence_id oid;
    drawn_values jsonb := '{}';
BEGIN
    FOR sequence_id IN SELECT DISTINCT seqrelid FROM pg_locks JOIN pg_sequence ON seqrelid = relation WHERE pid = pg_backend_pid() LOOP
        BEGIN
            drawn_values := drawn_values || jsonb_build_object(sequence_id, currval(sequence_id));
        EXCEPTION WHEN object_not_in_prerequisite_state OR insufficient_privilege THEN
            NULL;
        END;
    END LOOP;
    RETURN drawn_values;
END $$;

-- The `effect` that the mutation would have, or NULL if it would fail, and the result of muster.read_drawn_values. `claims` is what
-- its SQL reads, and NULL if no claim that SQL can read has changed. The device no longer has its recorded claims, so nothing of
-- a trial is reported.
CREATE OR REPLACE FUNCTION muster.run_claims_trial(
    mutation_id bigint, arguments text[], keys jsonb, claims text, OUT effect jsonb, OUT drawn_values jsonb)
LANGUAGE plpgsql SET extra_float_digits = 1 AS $$
DECLARE
    statements jsonb := (SELECT own.statements FROM muster.find_mutation(mutation_id) AS own);
    table_ids oid[] := CASE WHEN claims IS NOT NULL THEN muster.read_table_ids() ELSE ARRAY(
        SELECT DISTINCT coalesce(relid, root_id)::oid FROM jsonb_array_elements(statements) AS own
        JOIN to_regclass(own ->> 'table') AS root_id ON root_id IS NOT NULL LEFT JOIN pg_partition_tree(root_id) ON true) END;
    old_counts jsonb := muster.count_session_changes(table_ids);
BEGIN
    IF claims IS NULL THEN
        effect := muster.read_direct_effect(mutation_id, arguments, keys);
        IF effect @? '$.keyvalue() ? (@.key starts with "row count " && @.value == 0)' THEN
            effect := muster.add_indirect_effect(effect, statements, old_counts, table_ids) - 'removed_counts';
        END IF;
    ELSE
        PERFORM muster.set_claims(current_setting('request.jwt.claims', true), true);
        PERFORM muster.set_claims(claims, false);
        SELECT muster.add_removed_rows(muster.add_indirect_effect(muster.read_direct_effect(mutation_id, arguments, keys), statements, old_counts, table_ids))
        INTO effect;
    END IF;
    drawn_values := muster.read_drawn_values();
    RAISE USING ERRCODE = 'MU100';
EXCEPTION
WHEN SQLSTATE 'MU100' THEN
    RETURN;
WHEN lock_not_available OR transaction_rollback OR insufficient_resources THEN
    RAISE;
WHEN OTHERS OR assert_failure THEN
    effect := NULL;
END $$;

-- Whether each of the three `texts` is PostgreSQL's output for a value of `type_name`, and the second lies between the others.
CREATE OR REPLACE FUNCTION muster.are_successive_values(texts text[], type_name text, OUT is_successive boolean) LANGUAGE plpgsql STABLE AS $$
BEGIN
    EXECUTE format('SELECT bool_and(own IN (own::%1$s::text, to_jsonb(own::%1$s) #>> ''{}'')) AND $1[2]::%1$s BETWEEN $1[1]::%1$s AND $1[3]::%1$s
                    FROM unnest($1) AS own', type_name) INTO is_successive USING texts;
EXCEPTION WHEN data_exception THEN
    is_successive := false;
END $$;

-- Whether a sequence, a clock or a random uuid accounts for the differences between the values of three successive trials, of which
-- the first and the last have the same claims. Any other difference may be a claim's. `drawn_values` has an element for each trial.
CREATE OR REPLACE FUNCTION muster.is_generated_difference(first jsonb, middle jsonb, last jsonb, drawn_values jsonb[]) RETURNS boolean
LANGUAGE plpgsql STABLE AS $$
DECLARE
    kind text := jsonb_typeof(middle);
    texts text[] := ARRAY[first #>> '{}', middle #>> '{}', last #>> '{}'];
BEGIN
    IF middle = first OR (first <> last AND kind = jsonb_typeof(first) AND kind = jsonb_typeof(last)) IS NOT TRUE THEN
        RETURN middle IS NOT DISTINCT FROM first;
    END IF;
    RETURN CASE kind
        WHEN 'array' THEN NOT EXISTS (
            SELECT FROM ROWS FROM (jsonb_array_elements(first), jsonb_array_elements(middle), jsonb_array_elements(last)) AS own (a, b, c)
            WHERE NOT muster.is_generated_difference(a, b, c, drawn_values))
        WHEN 'object' THEN NOT EXISTS (
            SELECT FROM jsonb_object_keys(first || middle) AS key
            WHERE NOT muster.is_generated_difference(first -> key, middle -> key, last -> key, drawn_values))
        WHEN 'number' THEN middle BETWEEN SYMMETRIC first AND last
        -- A text that has the value of a sequence must be the same with each trial's value.
        ELSE EXISTS (
                SELECT FROM jsonb_object_keys(drawn_values[2]) AS id, unnest('{1, 3}'::integer[]) AS base
                WHERE texts = ARRAY(SELECT replace(texts[base], drawn_values[base] ->> id, own ->> id) FROM unnest(drawn_values) AS own))
            -- The versions of RFC 9562 that come from a clock or from chance, and not from a name.
            OR (SELECT bool_and(own ~ '^[0-9a-f]{8}-[0-9a-f]{4}-[1467][0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12}$') FROM unnest(texts) AS own)
            OR EXISTS (SELECT FROM unnest('{timestamptz, timestamp, time}'::text[]) AS name WHERE muster.are_successive_values(texts, name)) END;
END $$;

-- The names of an effect whose values come from a default that cannot have a claim. With `may_read_claims`, that needs a
-- default of built-in functions other than current_setting, and a table without triggers.
CREATE OR REPLACE FUNCTION muster.list_plain_defaults(statements jsonb, may_read_claims boolean) RETURNS text[] LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN ARRAY(
        SELECT concat_ws(' ', 'statement', number, attname) FROM jsonb_array_elements(statements) WITH ORDINALITY AS s (own, number)
        JOIN pg_attribute ON attrelid = to_regclass(own ->> 'table') AND attnum > 0 LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum)
        WHERE NOT own -> 'assigned' ? attname AND (NOT may_read_claims OR adbin IS NOT NULL AND attgenerated = ''
            AND NOT muster.has_triggers(attrelid, muster.get_events(own)) AND NOT EXISTS (
                SELECT FROM muster.list_called_functions(adbin::text) AS routine WHERE NOT muster.is_native(routine) OR proname = 'current_setting')));
END $$;

-- Whether two lists of rows under `prefix` are equal apart from the columns of `different_names`, which are judged by themselves.
CREATE OR REPLACE FUNCTION muster.have_equal_rows(first_rows jsonb, second_rows jsonb, prefix text, different_names text[])
RETURNS boolean LANGUAGE plpgsql IMMUTABLE AS $$
DECLARE
    columns text[] := ARRAY(SELECT substr(name, length(prefix) + 2) FROM unnest(different_names) AS name WHERE name ^@ (prefix || ' '));
BEGIN
    RETURN muster.sort_rows(first_rows, columns) = muster.sort_rows(second_rows, columns);
END $$;

-- Compares the mutation's effect under the claims that `checks` records with that under the token's. The result is `same`,
-- `different`, or `fails` if it fails under both.
CREATE OR REPLACE FUNCTION muster.compare_claims(mutation_id bigint, arguments text[], checks jsonb) RETURNS text
LANGUAGE plpgsql AS $$
DECLARE
    mutation record := (SELECT deployed FROM muster.find_mutation(mutation_id) AS deployed);
    recorded_arguments text[] := arguments;
    recorded_claims text := checks ->> 'recorded_claims';
    claims text := current_setting('request.jwt.claims', true);
    earlier record;
    present record;
    later record;
    default_names text[];
    different_names text[];
BEGIN
    -- A mutation that can share its transaction reads no setting.
    IF recorded_claims IS NULL OR muster.get_cached_state(mutation_id) -> 'is_exclusive' = 'false' THEN
        SELECT NULL, NULL INTO recorded_claims, claims;
    ELSIF checks ? 'lacks_claim_proof' THEN
        RAISE 'the claims have changed since the write was made, and no node has seen the earlier ones' USING ERRCODE = 'MU002';
    END IF;
    IF checks ? 'recorded_arguments' THEN
        recorded_arguments := ARRAY(SELECT jsonb_array_elements_text(checks -> 'recorded_arguments'));
    ELSIF recorded_claims IS NULL THEN
        RETURN 'same';
    END IF;
    earlier := muster.run_claims_trial(mutation_id, recorded_arguments, checks -> 'keys', recorded_claims);
    present := muster.run_claims_trial(mutation_id, arguments, checks -> 'keys', claims);
    IF earlier.effect IS NULL OR present.effect IS NULL THEN
        RETURN CASE WHEN coalesce(earlier.effect, present.effect) IS NULL THEN 'fails' ELSE 'different' END;
    ELSIF (earlier.effect || present.effect) ? 'is_unknown' THEN
        RAISE 'the claims have changed since the write was made, and the rows that its functions or triggers change cannot be compared; '
              'the setting auth.database_claims can exclude the claims that they do not read' USING ERRCODE = 'MU002';
    ELSIF earlier.effect = present.effect THEN
        RETURN 'same';
    END IF;
    later := muster.run_claims_trial(mutation_id, recorded_arguments, checks -> 'keys', recorded_claims);
    default_names := muster.list_plain_defaults(mutation.statements, claims IS NOT NULL);
    different_names := muster.list_differences(earlier.effect, present.effect);
    RETURN CASE WHEN later.effect IS NOT NULL AND NOT EXISTS (
        SELECT FROM unnest(different_names) AS name
        WHERE CASE WHEN name ^@ 'rows ' THEN muster.have_equal_rows(earlier.effect -> name, present.effect -> name, substr(name, 6), different_names)
            ELSE name = ANY (default_names) AND earlier.effect -> name <> later.effect -> name OR muster.is_generated_difference(
                earlier.effect -> name, present.effect -> name, later.effect -> name,
                ARRAY[earlier.drawn_values, present.drawn_values, later.drawn_values]) END IS NOT TRUE)
    THEN 'same' ELSE 'different' END;
END $$;

-- Has the result of muster.run_mutation, or raises MU002.
CREATE OR REPLACE FUNCTION muster.run_with_changed_claims(
    mutation_id bigint, arguments text[], argument_offset integer, checks jsonb, device uuid)
RETURNS text LANGUAGE plpgsql AS $$
DECLARE
    comparison text := muster.compare_claims(mutation_id, arguments[argument_offset + 1:], checks);
    -- If the write fails, its own error decides between a wait and a rejection.
    no_row_reason text := muster.run_new_mutation(
        mutation_id, arguments, argument_offset, checks - '{recorded_arguments, recorded_claims}'::text[], device);
BEGIN
    IF comparison = 'same' OR comparison = 'fails' AND no_row_reason IS NOT NULL AND NOT checks ? 'recorded_arguments' THEN
        RETURN no_row_reason;
    END IF;
    RAISE 'the claims have changed since the write was made, and it would not have the same effect' USING ERRCODE = 'MU002';
END $$;
