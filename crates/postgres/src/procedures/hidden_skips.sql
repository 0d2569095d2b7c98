-- Undeclared code can answer a stale version by updating the row with its old values, which looks like an update of a total. So a write
-- records in muster.unseen_rows the columns that its code has changed in each row that the device had not seen (replaced_rows.sql).
-- Until the device has that verdict, a later write may change those columns again: it replaces only its own device's values.
-- A device counts versions, so a *further* column is a *suspect* if the write raises it by one, has its old or new value as an argument, and the
-- earlier write had that argument's predecessor. A *probe* must then show that it is no version.
-- The probe gives the column its new value beforehand, and runs the write, which must still make its other changes. It is rolled back.
--
-- A *context* is a JSON object with the `subject`, `device`, `stream_id` and `sequence` of a write, and with:
--   basis          its own (divergences.sql)
--   functions      its undeclared code
--   guards         its guards of the kind `condition`, if it compares a value that the device did not show
--   shown_guards   those guards otherwise
--   numbers        the result of muster.list_numbers, where it is recorded
--   scopes         those of its statements, unless it calls a function
-- A *change* is an element of the `unseen_rows` of muster.find_replaced_rows, with:
--   condition      for the row's key
--   row_hash       of that key's values
--   names          the columns that the write has changed
--   value_count    how many of those are no time
--   is_target      a statement names the row by its key
--   is_contested   another writer has changed the row. Otherwise that is unknown.
--   further_names  those of `names` that the device has not changed before
--   suspect_names  those that need a probe
--   is_refused     a suspect is a JSON document with its own version, which no probe can separate from its other members

-- The `condition` and the `hash` of the key of the row with the literals `row_values`. They are NULL if it has no unique key without a NULL.
CREATE OR REPLACE FUNCTION muster.describe_row_key(table_id oid, row_values jsonb, OUT condition text, OUT hash bytea) LANGUAGE plpgsql STABLE AS $$
BEGIN
    SELECT keys.* INTO condition, hash FROM pg_index, LATERAL (
        SELECT string_agg(format('%s OPERATOR(%s.%s) %s', operand, oprnamespace::regnamespace, oprname, row_values ->> attname), ' AND '),
               sha256(convert_to(string_agg(row_values ->> attname, ' ' ORDER BY number), 'UTF8'))
        FROM muster.list_index_operands(indexrelid), LATERAL (SELECT attname FROM pg_attribute WHERE (attrelid, attnum) = (indrelid, indkey[number]) OFFSET 0) AS attribute,
             LATERAL (SELECT oprnamespace, oprname FROM pg_opclass AS class
                      JOIN pg_amop ON (amopfamily, amoplefttype, amoprighttype, amopstrategy) = (opcfamily, opcintype, opcintype, 3)
                      JOIN pg_operator AS own ON own.oid = amopopr WHERE class.oid = indclass[number] OFFSET 0) AS equality
        WHERE row_values ->> attname <> 'NULL' HAVING count(*) = indnkeyatts) AS keys
    WHERE indrelid = table_id AND indisunique AND indpred IS NULL AND pg_index_column_has_property(indexrelid, 1, 'orderable')
    ORDER BY indisprimary DESC, indexrelid LIMIT 1;
END $$;

-- The integers among `arguments`, which can be the versions that the write has expected.
CREATE OR REPLACE FUNCTION muster.list_numbers(arguments text[]) RETURNS text[] LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN
    RETURN ARRAY(SELECT own FROM unnest(muster.list_argument_values(arguments)) AS own WHERE length(own) <= 18 AND own ~ '^[0-9]+$');
END $$;

-- Those of a write, and the latest of the earlier ones.
CREATE OR REPLACE FUNCTION muster.merge_numbers(new_numbers text[], old_numbers text[]) RETURNS text[] LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN
    RETURN new_numbers || ARRAY(SELECT own FROM unnest(old_numbers) AS own WHERE own <> ALL (new_numbers) LIMIT 256);
END $$;

-- The value of an SQL literal of format().
CREATE OR REPLACE FUNCTION muster.parse_literal(literal text) RETURNS text LANGUAGE sql IMMUTABLE
RETURN CASE left(literal, 1) WHEN '''' THEN replace(substr(left(literal, -1), 2), '''''', '''')
                             WHEN 'E' THEN replace(replace(substr(left(literal, -1), 3), '''''', ''''), E'\\\\', E'\\') END;

-- The old and the new text of each number that two values of the type show as raised by one: the value itself, or a member of a JSON object.
-- No other writer has raised a version that is 0.
CREATE OR REPLACE FUNCTION muster.list_raised_numbers(type_id oid, old_text text, new_text text) RETURNS SETOF text LANGUAGE plpgsql STABLE STRICT ROWS 1 AS $$
BEGIN
    IF type_id = 'jsonb'::regtype AND left(old_text, 1) = '{' THEN
        RETURN QUERY SELECT muster.list_raised_numbers('numeric'::regtype, value, new_text::jsonb ->> key) FROM jsonb_each_text(old_text::jsonb);
    ELSIF length(old_text) <= 18 AND old_text ~ '^[1-9][0-9]*$' THEN
        RETURN QUERY SELECT unnest(ARRAY[old_text, new_text]) WHERE new_text = (old_text::bigint + 1)::text;
    END IF;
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

-- Those of `table_ids` in which an earlier write may have skipped a row.
CREATE OR REPLACE FUNCTION muster.list_recorded_tables(table_ids oid[], context jsonb, seen_at_us bigint) RETURNS oid[]
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET enable_seqscan = off SET jit = off AS $$
DECLARE
    skips jsonb := muster.list_possible_skips(context -> 'basis', context ->> 'subject', (context ->> 'device')::uuid, (context ->> 'stream_id')::uuid);
BEGIN
    RETURN ARRAY(
        SELECT row_table_id FROM unnest(table_ids) AS row_table_id
        WHERE EXISTS (SELECT FROM muster.list_unseen_rows(context, seen_at_us, muster.format_root(row_table_id)) OFFSET 0)
           OR EXISTS (SELECT FROM jsonb_to_recordset(skips) AS skip (table_id oid, functions jsonb) WHERE functions IS NOT NULL AND (table_id = row_table_id) IS NOT FALSE));
END $$;

-- The changes for the result `run` of muster.find_replaced_rows, for a write with `targets`. A row without a key has none.
CREATE OR REPLACE FUNCTION muster.describe_changes(run jsonb, targets jsonb, context jsonb, seen_at_us bigint) RETURNS SETOF jsonb
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan SET enable_seqscan = off SET jit = off AS $$
DECLARE
    skips jsonb := muster.list_possible_skips(context -> 'basis', context ->> 'subject', (context ->> 'device')::uuid, (context ->> 'stream_id')::uuid);
    replaced record;
    row_key record;
    names text[];
    value_count integer;
    -- By name of a raised column, the predecessors of the arguments that equal it.
    predecessors jsonb;
    document_names text[];
    records muster.unseen_rows[];
    is_contested boolean;
    earlier record;
    further_names text[];
    suspect_names text[];
    is_deleted boolean;
BEGIN
    FOR replaced IN
        SELECT member, own.* FROM jsonb_array_elements(run -> 'unseen_rows') AS member,
             jsonb_to_record(member) AS own (table_id oid, kind text, old_values jsonb, new_values jsonb)
    LOOP
        row_key := muster.describe_row_key(replaced.table_id, replaced.old_values);
        CONTINUE WHEN row_key.condition IS NULL;
        is_deleted := replaced.new_values IS NULL;
        -- A deletion can have compared any integer.
        SELECT coalesce(array_agg(attname), '{}'), count(*) FILTER (WHERE atttypid NOT IN ('timestamptz'::regtype, 'timestamp'::regtype)),
               jsonb_object_agg(attname, numbers) FILTER (WHERE CASE WHEN numbers IS NOT NULL THEN NOT muster.is_identifier(attrelid, attnum)
                   AND NOT context -> 'shown_guards' @> jsonb_build_array(jsonb_build_object('table_id', attrelid, 'column_name', attname)) END),
               array_agg(attname) FILTER (WHERE atttypid = 'jsonb'::regtype)
        INTO names, value_count, predecessors, document_names
        FROM pg_attribute, LATERAL (
            SELECT array_agg((number::numeric - 1)::text) FILTER (WHERE run -> 'values' ? number) AS numbers
            FROM (SELECT muster.list_raised_numbers(atttypid, muster.parse_literal(replaced.old_values ->> attname), muster.parse_literal(replaced.new_values ->> attname))
                  UNION ALL SELECT muster.parse_literal(replaced.old_values ->> attname) WHERE is_deleted AND atttypid = ANY ('{smallint, integer, bigint}'::regtype[])
            ) AS raised (number)) AS kinds
        WHERE attrelid = replaced.table_id AND attnum > 0 AND replaced.old_values -> attname IS DISTINCT FROM replaced.new_values -> attname;
        records := ARRAY(SELECT own FROM muster.list_unseen_rows(context, seen_at_us, muster.format_root(replaced.table_id)) AS own WHERE row_hash = row_key.hash);
        is_contested := replaced.kind = 'unseen' OR EXISTS (SELECT FROM unnest(records) AS own WHERE own.is_contested);
        further_names := '{}';
        suspect_names := '{}';
        FOR earlier IN
            -- Code that has read the table and changed none of its rows can have skipped any.
            SELECT numbers, ARRAY(
                       SELECT unnest(names) EXCEPT SELECT unnest(changed_names || cleared_names) EXCEPT
                       SELECT unnest(own.changed_names) FROM unnest(records) AS own WHERE is_table OR NOT context -> 'functions' @> candidates.functions) AS names
            FROM (SELECT functions, numbers, changed_names, cleared_names, false AS is_table FROM unnest(records)
                  UNION ALL
                  SELECT functions, numbers, '{}', '{}', true FROM jsonb_to_recordset(skips) AS skip (table_id oid, functions jsonb, numbers text[])
                  WHERE functions IS NOT NULL AND (table_id = replaced.table_id) IS NOT FALSE) AS candidates
            WHERE predecessors IS NOT NULL AND (is_contested OR context -> 'functions' @> functions)
        LOOP
            further_names := further_names || earlier.names;
            suspect_names := suspect_names || ARRAY(SELECT name FROM unnest(earlier.names) AS name WHERE predecessors -> name ?| earlier.numbers);
        END LOOP;
        RETURN NEXT replaced.member || jsonb_build_object(
            'condition', row_key.condition, 'row_hash', row_key.hash, 'names', names, 'value_count', value_count, 'is_contested', is_contested,
            'is_refused', (suspect_names && document_names) IS TRUE,
            'is_target', targets @> jsonb_build_array(jsonb_build_object('row_table_id', replaced.table_id, 'row_tid', replaced.member -> 'old_tid')),
            'further_names', ARRAY(SELECT DISTINCT unnest(further_names)), 'suspect_names', ARRAY(SELECT DISTINCT unnest(suspect_names)));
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
-- `accesses` are those of the write.
CREATE OR REPLACE FUNCTION muster.probe_column(
    changes jsonb[], name text, accesses jsonb, mutation_id bigint, arguments text[], checks jsonb, fires_deferred_triggers boolean, OUT is_cleared boolean)
LANGUAGE plpgsql AS $$
DECLARE
    probed_id oid := changes[1] ->> 'table_id';
    change jsonb;
    run jsonb;
BEGIN
    is_cleared := false;
    FOREACH change IN ARRAY changes LOOP
        EXECUTE format('UPDATE ONLY %s SET %I = %s WHERE %s', probed_id::regclass, name,
                       coalesce(change -> 'new_values' ->> name, quote_ident(name) || ' + 1'), change ->> 'condition');
        -- A trigger can compute the version itself.
        IF muster.read_row_now(probed_id, change ->> 'condition') -> name = change -> 'old_values' -> name THEN
            RAISE USING ERRCODE = 'MU100';
        END IF;
    END LOOP;
    run := muster.run_counted_mutation(mutation_id, arguments, checks, NULL, fires_deferred_triggers);
    -- A row that has all its new values already needs no update.
    is_cleared := run ? 'accesses' AND NOT EXISTS (
        SELECT FROM jsonb_to_recordset(accesses) AS own (table_id oid, inserted bigint, updated bigint, deleted bigint)
        LEFT JOIN jsonb_to_recordset(run -> 'accesses') AS probed (table_id oid, inserted bigint, updated bigint, deleted bigint) USING (table_id)
        WHERE coalesce(probed.updated + probed.deleted, 0) + CASE table_id WHEN probed_id THEN cardinality(changes) ELSE 0 END < own.updated + own.deleted
           OR coalesce(probed.inserted, 0) < own.inserted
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

-- Records the `changes` of a write. The record of a row that another writer has changed since starts anew.
CREATE OR REPLACE FUNCTION muster.record_changes(changes jsonb[], context jsonb) RETURNS void
LANGUAGE plpgsql SET plan_cache_mode = force_generic_plan AS $$
DECLARE
    own_subject text := context ->> 'subject';
    device uuid := context ->> 'device';
    stream uuid := context ->> 'stream_id';
    first_sequence bigint := context #> '{basis,first_sequence}';
    new_numbers text[] := ARRAY(SELECT jsonb_array_elements_text(context -> 'numbers'));
    own record;
BEGIN
    FOR own IN
        SELECT members.* FROM unnest(changes) AS change, jsonb_to_record(change) AS members (
            table_id oid, row_hash bytea, kind text, names text[], suspect_names text[], value_count integer, new_values jsonb,
            is_raced boolean, is_target boolean, is_contested boolean)
        WHERE new_values IS NOT NULL AND NOT is_target
          -- A statement's own change of a row is no skip.
          AND (value_count = 0 OR is_contested AND NOT context -> 'scopes' @> jsonb_build_array(jsonb_build_object('table_id', table_id)))
    LOOP
        -- The columns of a raced change can be the other writer's, and a version with its value needs two.
        INSERT INTO muster.unseen_rows AS old
        VALUES (own_subject, device, muster.format_root(own.table_id), own.row_hash, sha256(convert_to(context ->> 'functions', 'UTF8')), context -> 'functions',
                CASE WHEN own.is_raced AND own.value_count > 1 THEN '{}' ELSE own.names END, own.suspect_names, new_numbers, own.is_contested,
                stream, (context -> 'sequence')::bigint, clock_timestamp())
        ON CONFLICT (subject, device_id, table_name, row_hash, code_hash) DO UPDATE
        SET (changed_names, cleared_names, numbers, is_contested, stream_id, sequence, recorded_at) = (
            SELECT ARRAY(SELECT unnest(excluded.changed_names) UNION SELECT unnest(old.changed_names) WHERE is_current AND own.kind <> 'unseen'),
                   ARRAY(SELECT unnest(excluded.cleared_names) UNION SELECT unnest(old.cleared_names) WHERE is_current),
                   muster.merge_numbers(new_numbers, CASE WHEN is_current THEN old.numbers END),
                   excluded.is_contested, stream, excluded.sequence, excluded.recorded_at
            FROM (SELECT first_sequence = 0 OR old.stream_id = stream AND old.sequence >= first_sequence) AS ages (is_current));
    END LOOP;
    IF FOUND AND first_sequence > 0 AND random() * 32 < 1 THEN
        DELETE FROM muster.unseen_rows
        WHERE (subject, device_id) = (own_subject, device) AND (stream_id <> stream OR sequence < first_sequence) AND recorded_at < now() - interval '1 hour';
    END IF;
END $$;

-- Has the result of muster.find_replaced_rows, for a write that it runs. It rejects the write if that may compare a version which
-- an earlier one has silently failed to raise. `may_raise_version` says that it has changed a document, or a number that an argument equals or succeeds.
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
            IF is_probed OR NOT EXISTS (SELECT FROM unnest(changes) AS change WHERE change -> 'suspect_names' <> '[]') THEN
                run['may_raise_version'] := to_jsonb(EXISTS (
                    SELECT FROM unnest(changes) AS change, jsonb_array_elements_text(change -> 'names') AS name, muster.parse_literal(change -> 'old_values' ->> name) AS number
                    WHERE CASE WHEN length(number) <= 18 AND number ~ '^[0-9]+$' THEN run -> 'values' ?| ARRAY[number, (number::bigint + 1)::text] ELSE left(number, 1) = '{' END));
                PERFORM muster.record_changes(changes, context || jsonb_build_object('numbers', muster.list_numbers(arguments))) WHERE context -> 'functions' <> '[]';
                RETURN;
            END IF;
            RAISE USING ERRCODE = 'MU107';
        EXCEPTION WHEN SQLSTATE 'MU107' THEN
            PERFORM muster.lock_unseen_rows(changes);
        END;
        -- Only a run under the locks shows its own changes, and the values that a probe will meet.
        is_probed := is_locked;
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
