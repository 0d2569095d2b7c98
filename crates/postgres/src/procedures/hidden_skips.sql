-- Undeclared code can answer a stale version by updating the row with its old values, which looks like an update of a total. So a write
-- records in muster.unseen_rows the columns that its code has changed in each row that the device had not seen (replaced_rows.sql).
-- Until the device has that verdict, a later write may change those columns again: it replaces only its own device's values.
-- It may change a *further* column if a *probe* shows that the column is no version. The probe gives the column its new value beforehand,
-- and runs the write, which must still make its other changes. It is rolled back.
--
-- A *context* is a JSON object with the `subject`, `device`, `stream_id` and `sequence` of a write, and with:
--   basis          its own (divergences.sql)
--   functions      its undeclared code
--   guards         its guards of the kind `condition`, if it compares a value that the device did not show
-- A *change* is an element of the `unseen_rows` of muster.find_replaced_rows, with:
--   condition      for the row's primary key
--   row_hash       of that condition
--   names          the columns that the write has changed
--   value_count    how many of those are no time
--   is_target      a statement names the row by its key
--   is_contested   another writer has changed the row. Otherwise that is unknown.
--   further_names  those of `names` that the device has not changed before
--   compared_names those of `names` that an argument equals, or that one of `guards` compares
--   suspect_names  those that need a probe
--   is_refused     the same code has just changed nothing at all, so no probe can clear it

-- The condition for the primary key of the row with the literals `row_values`, or NULL without such a key.
CREATE OR REPLACE FUNCTION muster.format_key_condition(table_id oid, row_values jsonb) RETURNS text LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN (SELECT string_agg(quote_ident(attname) || ' = ' || (row_values ->> attname), ' AND ' ORDER BY attname)
            FROM pg_index, LATERAL (SELECT attname FROM pg_attribute WHERE attrelid = indrelid AND attnum = ANY (indkey[0 : indnkeyatts - 1]) OFFSET 0) AS keys
            WHERE indrelid = table_id AND indisprimary HAVING bool_and(row_values ? attname));
END $$;

-- The name by which muster.unseen_rows knows the table.
CREATE OR REPLACE FUNCTION muster.format_root(table_id oid) RETURNS text LANGUAGE sql STABLE
RETURN muster.format_relation(coalesce(pg_partition_root(table_id), table_id));

-- The records of `own_table` whose verdicts the device may not have had when it made the write of `context`. It is inlined.
CREATE OR REPLACE FUNCTION muster.list_unseen_rows(context jsonb, seen_at_us bigint, own_table text) RETURNS SETOF muster.unseen_rows LANGUAGE sql STABLE AS $$
    SELECT * FROM muster.unseen_rows
    WHERE (subject, device_id, table_name) = (context ->> 'subject', (context ->> 'device')::uuid, own_table) AND CASE
        WHEN stream_id = (context ->> 'stream_id')::uuid THEN sequence >= (context #> '{basis,first_sequence}')::bigint
        ELSE context #> '{basis,first_sequence}' = '0' AND muster.get_microseconds(recorded_at + interval '1 minute') > seen_at_us END
$$;

-- The tables of `targets` in which an earlier write may have skipped a row.
CREATE OR REPLACE FUNCTION muster.list_recorded_tables(targets jsonb, context jsonb, seen_at_us bigint) RETURNS oid[]
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET enable_seqscan = off SET jit = off AS $$
DECLARE
    skips jsonb := muster.list_possible_skips(context -> 'basis', context ->> 'subject', (context ->> 'device')::uuid, (context ->> 'stream_id')::uuid);
BEGIN
    RETURN ARRAY(
        SELECT row_table_id FROM jsonb_to_recordset(targets) AS keyed (row_table_id oid)
        WHERE EXISTS (SELECT FROM muster.list_unseen_rows(context, seen_at_us, muster.format_root(row_table_id)) OFFSET 0)
           OR EXISTS (SELECT FROM jsonb_to_recordset(skips) AS skip (table_id oid, functions jsonb) WHERE functions IS NOT NULL AND (table_id = row_table_id) IS NOT FALSE));
END $$;

-- The changes for the result `run` of muster.find_replaced_rows, for a write with `targets`. A row without a primary key has none.
CREATE OR REPLACE FUNCTION muster.describe_changes(run jsonb, targets jsonb, context jsonb, seen_at_us bigint) RETURNS SETOF jsonb
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET enable_seqscan = off SET jit = off AS $$
DECLARE
    literals text[] := ARRAY(SELECT quote_literal(jsonb_array_elements_text(run -> 'values')));
    skips jsonb := muster.list_possible_skips(context -> 'basis', context ->> 'subject', (context ->> 'device')::uuid, (context ->> 'stream_id')::uuid);
    replaced record;
    condition text;
    own_hash bytea;
    names text[];
    value_count integer;
    compared_names text[];
    records muster.unseen_rows[];
    is_contested boolean;
    earlier record;
    further_names text[];
    suspect_names text[];
    is_refused boolean;
    is_deleted boolean;
BEGIN
    FOR replaced IN
        SELECT member, own.* FROM jsonb_array_elements(run -> 'unseen_rows') AS member, jsonb_to_record(member) AS own (table_id oid, kind text, old_values jsonb, new_values jsonb)
    LOOP
        condition := muster.format_key_condition(replaced.table_id, replaced.old_values);
        CONTINUE WHEN condition IS NULL;
        own_hash := sha256(convert_to(condition, 'UTF8'));
        is_deleted := replaced.new_values IS NULL;
        -- An argument can have been compared with these. The probe of a deletion has a new value only for an integer.
        SELECT coalesce(array_agg(attname), '{}'), count(*) FILTER (WHERE atttypid NOT IN ('timestamptz'::regtype, 'timestamp'::regtype)),
               array_agg(attname) FILTER (WHERE CASE
                   WHEN is_deleted AND atttypid <> ALL ('{smallint, integer, bigint}'::regtype[]) THEN false
                   WHEN replaced.old_values ->> attname = ANY (literals)
                     OR context -> 'guards' @> jsonb_build_array(jsonb_build_object('table_id', attrelid, 'column_name', attname))
                   THEN NOT muster.is_identifier(attrelid, attnum) END)
        INTO names, value_count, compared_names
        FROM pg_attribute WHERE attrelid = replaced.table_id AND attnum > 0 AND replaced.old_values -> attname IS DISTINCT FROM replaced.new_values -> attname;
        records := ARRAY(SELECT own FROM muster.list_unseen_rows(context, seen_at_us, muster.format_root(replaced.table_id)) AS own WHERE row_hash = own_hash);
        is_contested := replaced.kind = 'unseen' OR EXISTS (SELECT FROM unnest(records) AS own WHERE own.is_contested);
        SELECT '{}', '{}', false INTO further_names, suspect_names, is_refused;
        FOR earlier IN
            -- Code that has read the table and changed none of its rows can have skipped any.
            SELECT context -> 'functions' @> functions AS is_same_code, has_change, changed_names, ARRAY(
                       SELECT unnest(names) EXCEPT SELECT unnest(changed_names || cleared_names) EXCEPT
                       SELECT unnest(own.changed_names) FROM unnest(records) AS own WHERE is_table OR NOT context -> 'functions' @> candidates.functions) AS names
            FROM (SELECT functions, has_change, changed_names, cleared_names, false AS is_table FROM unnest(records)
                  UNION ALL
                  SELECT functions, true, '{}', '{}', true FROM jsonb_to_recordset(skips) AS skip (table_id oid, functions jsonb, skipped_at_us bigint)
                  WHERE functions IS NOT NULL AND (table_id = replaced.table_id) IS NOT FALSE AND (is_contested OR context -> 'functions' @> functions)) AS candidates
        LOOP
            further_names := further_names || earlier.names;
            is_refused := is_refused OR is_contested AND earlier.is_same_code AND NOT earlier.has_change AND earlier.changed_names = '{}' AND earlier.names <> '{}';
            suspect_names := suspect_names || CASE
                WHEN NOT is_deleted AND (earlier.is_same_code AND context -> 'functions' <> '[]' OR is_contested AND NOT earlier.has_change) THEN earlier.names
                WHEN is_contested THEN ARRAY(SELECT unnest(earlier.names) INTERSECT SELECT unnest(compared_names)) END;
        END LOOP;
        RETURN NEXT replaced.member || jsonb_build_object(
            'condition', condition, 'row_hash', own_hash, 'names', names, 'value_count', value_count, 'is_contested', is_contested, 'is_refused', is_refused,
            'is_target', targets @> jsonb_build_array(jsonb_build_object('row_table_id', replaced.table_id, 'row_tid', replaced.member -> 'old_tid')),
            'further_names', ARRAY(SELECT DISTINCT unnest(further_names)), 'suspect_names', ARRAY(SELECT DISTINCT unnest(suspect_names)),
            'compared_names', coalesce(compared_names, '{}'));
    END LOOP;
END $$;

-- Locks the rows of `changes`, as far as the deploying role may.
CREATE OR REPLACE FUNCTION muster.lock_unseen_rows(changes jsonb[]) RETURNS void
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET row_security = off AS $$
DECLARE
    query text;
BEGIN
    PERFORM muster.check_node_role();
    FOR query IN
        SELECT format('SELECT FROM ONLY %s WHERE %s FOR NO KEY UPDATE', table_id::regclass, condition)
        FROM unnest(changes) AS change, jsonb_to_record(change) AS own (table_id oid, condition text) WHERE has_any_column_privilege(table_id, 'UPDATE') ORDER BY 1
    LOOP
        EXECUTE query;
    END LOOP;
END $$;

-- Whether the write still makes its other changes if the column `name` of the rows of `changes` has another value. They are of one table, and
-- `accesses` are those of the write. If the table refuses that value, the column is a version if an argument equals it.
CREATE OR REPLACE FUNCTION muster.probe_column(
    changes jsonb[], name text, accesses jsonb, mutation_id bigint, arguments text[], checks jsonb, fires_deferred_triggers boolean, OUT is_cleared boolean)
LANGUAGE plpgsql AS $$
DECLARE
    probed_id oid := changes[1] ->> 'table_id';
    change jsonb;
    run jsonb;
BEGIN
    is_cleared := NOT EXISTS (SELECT FROM unnest(changes) AS own WHERE own -> 'compared_names' ? name);
    FOREACH change IN ARRAY changes LOOP
        EXECUTE format('UPDATE ONLY %s SET %I = %s WHERE %s', probed_id::regclass, name,
                       coalesce(change -> 'new_values' ->> name, quote_ident(name) || ' + 1'), change ->> 'condition');
    END LOOP;
    is_cleared := false;
    run := muster.run_counted_mutation(mutation_id, arguments, checks, NULL, fires_deferred_triggers);
    -- A row that has all its new values already needs no update.
    is_cleared := run ? 'accesses' AND NOT EXISTS (
        SELECT FROM jsonb_to_recordset(accesses) AS own (table_id oid, updated bigint, deleted bigint)
        LEFT JOIN jsonb_to_recordset(run -> 'accesses') AS probed (table_id oid, updated bigint, deleted bigint) USING (table_id)
        WHERE coalesce(probed.updated + probed.deleted, 0) + CASE table_id WHEN probed_id THEN cardinality(changes) ELSE 0 END < own.updated + own.deleted
    ) AND NOT EXISTS (
        SELECT FROM unnest(changes) AS own, muster.read_row_now(probed_id, own ->> 'condition') AS present, jsonb_array_elements_text(own -> 'further_names') AS other
        WHERE other <> name AND present -> other = own -> 'old_values' -> other);
    RAISE USING ERRCODE = 'MU100';
EXCEPTION
WHEN lock_not_available OR transaction_rollback OR insufficient_resources THEN
    RAISE;
WHEN OTHERS OR assert_failure THEN
    RETURN;
END $$;

-- Records the `changes` of a write with `accesses`. The record of a row that another writer has changed since starts anew.
CREATE OR REPLACE FUNCTION muster.record_changes(changes jsonb[], accesses jsonb, context jsonb) RETURNS void
LANGUAGE plpgsql SET plan_cache_mode = force_generic_plan AS $$
DECLARE
    own_subject text := context ->> 'subject';
    device uuid := context ->> 'device';
    stream uuid := context ->> 'stream_id';
    first_sequence bigint := context #> '{basis,first_sequence}';
    has_other_change boolean := (SELECT sum(inserted + updated + deleted) FROM jsonb_to_recordset(accesses) AS own (inserted bigint, updated bigint, deleted bigint))
        > (SELECT count(*) FROM unnest(changes) AS change WHERE change -> 'value_count' = '0');
    own record;
BEGIN
    FOR own IN
        SELECT members.* FROM unnest(changes) AS change, jsonb_to_record(change) AS members (
            table_id oid, row_hash bytea, kind text, names text[], suspect_names text[], value_count integer, new_values jsonb,
            is_raced boolean, is_target boolean, is_contested boolean)
        WHERE new_values IS NOT NULL AND NOT is_target AND (is_contested OR value_count = 0)
    LOOP
        -- The columns of a raced change can be the other writer's, and a version with its value needs two.
        INSERT INTO muster.unseen_rows AS old
        VALUES (own_subject, device, muster.format_root(own.table_id), own.row_hash, sha256(convert_to(context ->> 'functions', 'UTF8')), context -> 'functions',
                CASE WHEN own.is_raced AND own.value_count > 1 THEN '{}' ELSE own.names END, own.suspect_names, has_other_change, own.is_contested,
                stream, (context -> 'sequence')::bigint, clock_timestamp())
        ON CONFLICT (subject, device_id, table_name, row_hash, code_hash) DO UPDATE
        SET (changed_names, cleared_names, has_change, is_contested, stream_id, sequence, recorded_at) = (
            SELECT ARRAY(SELECT unnest(excluded.changed_names) UNION SELECT unnest(old.changed_names) WHERE is_current AND own.kind <> 'unseen'),
                   ARRAY(SELECT unnest(excluded.cleared_names) UNION SELECT unnest(old.cleared_names) WHERE is_current),
                   excluded.has_change OR is_current AND old.has_change AND own.kind <> 'unseen',
                   excluded.is_contested, stream, excluded.sequence, excluded.recorded_at
            FROM (SELECT old.stream_id = stream AND old.sequence >= first_sequence) AS ages (is_current));
    END LOOP;
    IF FOUND AND first_sequence > 0 AND random() * 32 < 1 THEN
        DELETE FROM muster.unseen_rows
        WHERE (subject, device_id) = (own_subject, device) AND (stream_id <> stream OR sequence < first_sequence) AND recorded_at < now() - interval '1 hour';
    END IF;
END $$;

-- Has the result of muster.find_replaced_rows, for a write that it runs. It rejects the write if that may compare a version which
-- an earlier one has silently failed to raise.
CREATE OR REPLACE FUNCTION muster.run_inspected_mutation(
    mutation_id bigint, arguments text[], checks jsonb, fires_deferred_triggers boolean, targets jsonb, searched_ids oid[], context jsonb,
    seen_at_us bigint, unchecked_ids oid[], unseen_xids xid[], OUT run jsonb)
LANGUAGE plpgsql AS $$
DECLARE
    device uuid := context ->> 'device';
    changes jsonb[];
    is_locked boolean := false;
    is_probed boolean := false;
    suspect record;
BEGIN
    LOOP
        BEGIN
            SELECT muster.find_replaced_rows(muster.run_counted_mutation(mutation_id, arguments, checks, device, fires_deferred_triggers),
                                             arguments, targets, searched_ids, device, seen_at_us, unchecked_ids, unseen_xids) INTO run;
            IF run -> 'unseen_rows' -> 0 IS NULL THEN
                RETURN;
            END IF;
            changes := ARRAY(SELECT muster.describe_changes(run, targets, context, seen_at_us));
            IF is_probed OR NOT EXISTS (SELECT FROM unnest(changes) AS change WHERE change -> 'suspect_names' <> '[]' OR change -> 'is_refused' = 'true') THEN
                PERFORM muster.record_changes(changes, run -> 'accesses', context) WHERE context -> 'functions' <> '[]';
                RETURN;
            END IF;
            RAISE USING ERRCODE = 'MU107';
        EXCEPTION WHEN SQLSTATE 'MU107' THEN
            PERFORM muster.lock_unseen_rows(changes);
        END;
        -- Under the locks, a run shows only its own changes.
        is_probed := is_locked OR NOT EXISTS (SELECT FROM unnest(changes) AS change WHERE change -> 'is_raced' = 'true');
        is_locked := true;
        CONTINUE WHEN NOT is_probed;
        PERFORM muster.reject_dependent_write((change ->> 'table_id')::oid) FROM unnest(changes) AS change WHERE change -> 'is_refused' = 'true';
        FOR suspect IN
            SELECT (change ->> 'table_id')::oid AS table_id, name, array_agg(change) AS changes
            FROM unnest(changes) AS change, jsonb_array_elements_text(change -> 'suspect_names') AS name GROUP BY 1, 2
        LOOP
            IF NOT muster.probe_column(suspect.changes, suspect.name, run -> 'accesses', mutation_id, arguments,
                                       CASE WHEN checks ? 'is_outdated' THEN '{"is_outdated": true}'::jsonb END, fires_deferred_triggers)
            THEN
                PERFORM muster.reject_dependent_write(suspect.table_id);
            END IF;
        END LOOP;
    END LOOP;
END $$;

-- Runs the calls of the present transaction as writes of their own, and rolls them back. It rejects the transaction if one of them would
-- be rejected for a skip of an earlier one. The parameters are those of muster.run_observed_mutation.
CREATE OR REPLACE FUNCTION muster.check_calls(
    arguments text[], own_subject text, device uuid, stream uuid, own_sequence bigint, basis jsonb, seen_at_us bigint)
RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    unchecked_ids oid[] := '{}';
    unseen_xids xid[] := '{}';
    call record;
    state jsonb;
    checks jsonb;
    divergences jsonb := '[]';
    observation record;
BEGIN
    basis := basis || jsonb_build_object('first_sequence', own_sequence);
    FOR call IN SELECT * FROM muster.list_calls() LOOP
        state := muster.get_state(call.call_id);
        checks := jsonb_strip_nulls(jsonb_build_object('is_call', true, 'is_outdated', nullif(state -> 'is_outdated', 'false'), 'doubt', muster.find_doubt(
            muster.match_guards(state, divergences, true), arguments[call.call_offset + 1:], basis, own_subject, device, stream)));
        PERFORM set_config('search_path', state ->> 'search_path', true);
        observation := muster.run_observed_mutation(
            call.call_id, arguments[call.call_offset + 1:], 0, checks, state, own_subject, device, stream, own_sequence + call.call_number,
            basis, true, seen_at_us, NULL, true, unchecked_ids, unseen_xids);
        EXIT WHEN observation.no_row_reason IS NOT NULL;
        SELECT observation.unchecked_ids, observation.unseen_xids INTO unchecked_ids, unseen_xids;
        IF observation.has_skip THEN
            divergences := jsonb_path_query_array(muster.list_divergences(basis, own_subject, device, stream), '$[*] ? (@.code == "skipped")');
        END IF;
    END LOOP;
    RAISE USING ERRCODE = 'MU100';
EXCEPTION
WHEN SQLSTATE 'MU105' THEN
    RAISE 'a call of the transaction has skipped a row whose version a later call may compare' USING ERRCODE = 'MU004';
WHEN SQLSTATE 'MU004' OR lock_not_available OR transaction_rollback OR insufficient_resources THEN
    RAISE;
-- The transaction's own run reports its errors.
WHEN OTHERS OR assert_failure THEN
    RETURN;
END $$;

-- Has the parameters and the results of muster.run_observed_mutation, for a transaction of the application, which is the first write of
-- its own. If that meets an unseen row, one of its calls can have skipped it, so it is repeated after muster.check_calls.
CREATE OR REPLACE FUNCTION muster.run_observed_transaction(
    arguments text[], checks jsonb, state jsonb, own_subject text, device uuid, stream uuid, own_sequence bigint,
    basis jsonb, has_unshown_guard boolean, seen_at_us bigint, checks_targets boolean,
    OUT unchecked_ids oid[], OUT unseen_xids xid[], OUT no_row_reason text, OUT has_skip boolean, OUT has_unseen_row boolean)
LANGUAGE plpgsql AS $$
DECLARE
    is_checked boolean := cardinality((checks ->> 'call_ids')::bigint[]) < 2 OR NOT (state ? 'has_conditional_version' OR state -> 'guards' <> '[]');
BEGIN
    LOOP
        BEGIN
            SELECT * INTO unchecked_ids, unseen_xids, no_row_reason, has_skip, has_unseen_row FROM muster.run_observed_mutation(
                0, arguments, 0, checks, state, own_subject, device, stream, own_sequence, basis, has_unshown_guard, seen_at_us, NULL, checks_targets, '{}', '{}');
            EXIT WHEN is_checked OR has_unseen_row IS NOT TRUE;
            RAISE USING ERRCODE = 'MU108';
        EXCEPTION WHEN SQLSTATE 'MU108' THEN
            is_checked := true;
        END;
        PERFORM muster.check_calls(arguments, own_subject, device, stream, own_sequence, basis, seen_at_us);
    END LOOP;
END $$;
