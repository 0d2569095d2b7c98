SET statement_timeout = 0;
SET lock_timeout = 0;
SET idle_in_transaction_session_timeout = 0;
SET client_encoding = 'UTF8';
SET standard_conforming_strings = on;
SELECT pg_catalog.set_config('search_path', '', false);
SET check_function_bodies = false;
SET xmloption = content;
SET client_min_messages = warning;
SET row_security = off;
CREATE SCHEMA muster;
COMMENT ON SCHEMA public IS '';
CREATE TYPE public.urgency AS ENUM (
    'low',
    'high'
);
CREATE FUNCTION muster.accept_load() RETURNS void
    LANGUAGE sql
    AS $$
    DELETE FROM muster.accepted_load WHERE NOT muster.is_load_accepted();
    INSERT INTO muster.accepted_load SELECT 'muster.accepted_load'::regclass, system_identifier
    FROM pg_control_system() WHERE NOT muster.is_load_accepted();
$$;
CREATE FUNCTION muster.acquire_device(device_subject text, device uuid, new_ballot bigint, key text, verdicts text[]) RETURNS bigint
    LANGUAGE plpgsql
    AS $$
DECLARE
    highest_ballot bigint;
    own_verdicts text;
BEGIN
    -- Fencing takes this lock exclusively, so it sees every device that was acquired for the key.
    PERFORM pg_advisory_xact_lock_shared('muster.shard_keys'::regclass::oid::integer, 0);
    IF NOT EXISTS (SELECT FROM muster.shard_keys WHERE shard_key = key AND NOT is_fenced) THEN
        RETURN NULL;
    END IF;
    INSERT INTO muster.shard_devices AS d VALUES (device_subject, device, new_ballot)
    ON CONFLICT (subject, device_id) DO UPDATE SET ballot = greatest(d.ballot, new_ballot)
    RETURNING d.ballot INTO highest_ballot;
    IF highest_ballot = new_ballot THEN
        -- The writes from before the database was split belong to the device's first key.
        UPDATE muster.shard_devices SET last_key = key
        WHERE (subject, device_id) = (device_subject, device) AND coalesce(last_key, shard_key) IS NULL
          AND NOT EXISTS (SELECT FROM unnest(verdicts) AS shard WHERE shard::jsonb -> 'streams' <> '[]');
        own_verdicts := muster.export_verdicts(device_subject, device);
        UPDATE muster.shard_devices SET is_owned = true, shard_key = key, last_key = key, acquired_at = now()
        WHERE (subject, device_id) = (device_subject, device);
        PERFORM muster.import_verdicts(verdicts);
        PERFORM muster.import_origins(device_subject, device, verdicts || own_verdicts);
        INSERT INTO muster.takeovers
        SELECT DISTINCT (content ->> 'database_id')::uuid, device_subject, device, new_ballot
        FROM unnest(verdicts::jsonb[]) AS content WHERE content ->> 'shard_key' IS NOT NULL
        ON CONFLICT (subject, device_id, database_id) DO UPDATE SET ballot = excluded.ballot, recorded_at = DEFAULT;
    END IF;
    RETURN highest_ballot;
END $$;
CREATE FUNCTION muster.add_indirect_effect(effect jsonb, statements jsonb, old_counts jsonb, table_ids oid[]) RETURNS jsonb
    LANGUAGE plpgsql STRICT
    AS $$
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
CREATE FUNCTION muster.add_rejected_dependencies(checks text[], push_subject text, push_device_id uuid, mutation_ids bigint[], dependent_indexes integer[], dependency_stream_ids uuid[], dependency_sequences bigint[], rejected_sequence bigint) RETURNS text[]
    LANGUAGE plpgsql
    AS $$
DECLARE
    dependent_index integer;
    rejected_writes jsonb;
    write_checks jsonb;
BEGIN
    FOR dependent_index, rejected_writes IN
        SELECT index, muster.describe_rejections(jsonb_agg(rejection))
        FROM unnest(dependent_indexes, dependency_stream_ids, dependency_sequences) AS dependency (index, stream_id, sequence),
             LATERAL (SELECT r AS rejection FROM muster.rejections AS r
                      WHERE (r.subject, r.device_id, r.stream_id, r.sequence) = (push_subject, push_device_id, dependency.stream_id, dependency.sequence)
                      OFFSET 0) AS r
        WHERE mutation_ids[index] IS NOT NULL AND (dependency.sequence = rejected_sequence) IS NOT FALSE
        GROUP BY index
    LOOP
        write_checks := coalesce(checks[dependent_index], '{}');
        CONTINUE WHEN write_checks ? 'rejection';
        checks[dependent_index] := write_checks || CASE
            WHEN mutation_ids[dependent_index] = 0 OR (SELECT statements -> 0 -> 'trial' <> 'null' FROM muster.mutations WHERE id = mutation_ids[dependent_index])
            THEN jsonb_build_object('rejected_writes', coalesce(write_checks -> 'rejected_writes', '[]') || rejected_writes)
            ELSE '{"rejection": {"code": "dependency_rejected", "reason": "the write rests on a value of an earlier write that was rejected"}}' END;
    END LOOP;
    RETURN checks;
END $$;
CREATE FUNCTION muster.add_removed_rows(effect jsonb) RETURNS jsonb
    LANGUAGE plpgsql STABLE STRICT
    AS $$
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
CREATE FUNCTION muster.add_seen_time(checks jsonb, seen_at_us bigint, is_in_doubt boolean) RETURNS jsonb
    LANGUAGE sql IMMUTABLE
    RETURN (checks || CASE WHEN (NOT (checks ? 'known_at_us'::text)) THEN jsonb_build_object('known_at_us', seen_at_us, 'has_seen_time', true, CASE WHEN is_in_doubt THEN 'is_in_doubt'::text ELSE 'is_current'::text END, true) WHEN is_in_doubt THEN jsonb_build_object('known_at_us', LEAST(seen_at_us, ((checks ->> 'known_at_us'::text))::bigint), 'has_seen_time', true, 'is_in_doubt', true, 'lost_at_us', (checks -> 'known_at_us'::text)) ELSE '{}'::jsonb END);
CREATE FUNCTION muster.advance_clock() RETURNS void
    LANGUAGE plpgsql
    AS $$
DECLARE
    own_zone text := current_setting('TimeZone');
BEGIN
    PERFORM set_config('TimeZone', substr(setting, length('TimeZone=') + 1), true) FROM (
        SELECT setting FROM pg_db_role_setting, unnest(setconfig) AS setting
        WHERE setrole = 0 AND setting ILIKE 'TimeZone=%'
          AND setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
        ORDER BY setdatabase DESC LIMIT 1) AS settings;
    UPDATE muster.clock
    SET instant = date_trunc(unit, now()), local_time = date_trunc(unit, localtimestamp), local_date = current_date
    WHERE unit IN (SELECT unit FROM muster.clock
                   WHERE (instant, local_time) <> (date_trunc(unit, now()), date_trunc(unit, localtimestamp))
                   -- A caller that started just before the minute ended must not set the clock back.
                   AND date_trunc(unit, now()) = date_trunc(unit, clock_timestamp()) FOR UPDATE SKIP LOCKED);
    PERFORM set_config('TimeZone', own_zone, true);
END $$;
CREATE FUNCTION muster.advance_mark(current_epoch bigint) RETURNS void
    LANGUAGE sql
    AS $$
    UPDATE muster.clock_marks
    SET next_xid = pg_current_xact_id()::text::bigint, marked_at = clock_timestamp(), own_xid = DEFAULT,
        start_lsn = coalesce(start_lsn, muster.get_start_lsn()), epochs_id = 'muster.epochs'::regclass,
        marked_lsn = pg_current_wal_insert_lsn(), database_oid = (SELECT oid FROM pg_database WHERE datname = current_database()),
        finished_xid = pg_snapshot_xmin(pg_current_snapshot())::text::bigint
    WHERE epoch = current_epoch AND NOT is_start
$$;
CREATE FUNCTION muster.advance_sequence(sequence_id oid, table_ids oid[], column_names name[], value_limits bigint[], key_count bigint) RETURNS bigint
    LANGUAGE plpgsql
    SET search_path TO 'pg_catalog', 'pg_temp'
    SET row_security TO 'off'
    AS $_$
DECLARE
    options pg_sequence := (SELECT own FROM pg_sequence AS own WHERE seqrelid = sequence_id);
    direction numeric := sign(options.seqincrement::numeric);
    issued_key numeric;
    next_key numeric;
    distance numeric;
    skipped_count bigint;
BEGIN
    EXECUTE format('SELECT last_value::numeric - (NOT is_called)::integer * $1 FROM %s', sequence_id::regclass)
    INTO issued_key USING options.seqincrement;
    SELECT min(own - direction * issued_key) INTO distance
    FROM unnest(value_limits::numeric[] || ARRAY[2147483647, 9007199254740991,
                                                 direction * CASE direction WHEN 1 THEN options.seqmax ELSE options.seqmin END]) AS own
    WHERE own >= direction * issued_key;
    -- Another shard's range may begin at any multiple of a million, unless the sequence states its own end.
    IF EXISTS (SELECT FROM muster.shard_keys) AND (CASE direction WHEN 1 THEN options.seqmax IN (2147483647, 9223372036854775807)
                                                   ELSE options.seqmin + 1 IN (-2147483647, -9223372036854775807) END)
    THEN
        distance := least(distance, 1000000 - abs(issued_key) % 1000000);
    END IF;
    FOR index IN 1 .. cardinality(table_ids) LOOP
        EXECUTE format(CASE direction WHEN 1 THEN 'SELECT min(%2$I) FROM %1$s WHERE %2$I > %3$s'
                       ELSE 'SELECT max(%2$I) FROM %1$s WHERE %2$I < %3$s' END,
                       table_ids[index]::regclass, column_names[index],
                       -- The statement's snapshot has no row with a later value of the sequence.
                       format('(SELECT coalesce(pg_sequence_last_value(%s), %s))', sequence_id, issued_key)) INTO next_key;
        distance := least(distance, abs(next_key - issued_key));
    END LOOP;
    skipped_count := least(key_count, div(distance, 10 * direction * options.seqincrement));
    -- Neither call waits for a writer. Other sessions could overtake a short step, which setval would then undo.
    IF skipped_count < 100000 THEN
        PERFORM count(nextval(sequence_id)) FROM generate_series(1, skipped_count);
    ELSE
        PERFORM setval(sequence_id, nextval(sequence_id) + (skipped_count - 1) * options.seqincrement);
    END IF;
    IF skipped_count = key_count THEN
        INSERT INTO muster.advanced_sequences VALUES (sequence_id, pg_sequence_last_value(sequence_id), muster.get_microseconds(now()))
        ON CONFLICT (id) DO UPDATE SET last_value = excluded.last_value, advanced_at_us = excluded.advanced_at_us;
    END IF;
    RETURN skipped_count;
EXCEPTION WHEN insufficient_privilege THEN
    RETURN NULL;
END $_$;
CREATE FUNCTION muster.advance_stream(push_subject text, push_device_id uuid, push_stream_id uuid, first_sequence bigint, last_sequence bigint) RETURNS void
    LANGUAGE plpgsql
    AS $$
DECLARE
    decision bigint[] := ARRAY[first_sequence, muster.get_microseconds(clock_timestamp())];
BEGIN
    IF first_sequence = 1 THEN
        INSERT INTO muster.write_streams (subject, device_id, stream_id, sequence, decisions)
        VALUES (push_subject, push_device_id, push_stream_id, last_sequence, decision) ON CONFLICT DO NOTHING;
    END IF;
    IF NOT FOUND THEN
        UPDATE muster.write_streams SET sequence = last_sequence, updated_at = now(), decisions = decision || decisions[:30]
        WHERE subject = push_subject AND device_id = push_device_id AND stream_id = push_stream_id AND sequence = first_sequence - 1;
    END IF;
    IF NOT FOUND THEN
        RAISE serialization_failure USING MESSAGE = 'another transaction has decided the write';
    END IF;
END $$;
CREATE FUNCTION muster.apply_push(push_subject text, push_device_id uuid, push_stream_id uuid, previous_stream_id uuid, previous_sequence bigint, first_sequence bigint, loss_time bigint, claims text, lock_keys bigint[], mutation_ids bigint[], argument_offsets integer[], arguments text[], checks text[], dependent_indexes integer[], dependency_stream_ids uuid[], dependency_sequences bigint[], bases jsonb, diagnoses jsonb, OUT status text, OUT decided_sequence bigint, OUT examined_ids bigint[], OUT commits_alone boolean[], OUT has_application_code boolean, OUT execution_time_s double precision) RETURNS record
    LANGUAGE plpgsql
    SET search_path TO 'public'
    SET row_security TO 'off'
    AS $_$
DECLARE
    write_count integer := cardinality(mutation_ids);
    decided_count integer := 0;
    start_time timestamptz;
    is_serializable boolean := current_setting('transaction_isolation') = 'serializable';
    node_role text := current_setting('role');
    lock_timeout interval := nullif(current_setting('lock_timeout'), '0');
    -- Per element of `examined_ids`.
    states jsonb[];
    code_version text;
    has_claims boolean := false;
    -- Of the present write.
    mutation_id bigint;
    write_checks jsonb;
    state_number integer;
    state jsonb;
    is_exclusive boolean;
    is_alone boolean := false;
    lock_deadline timestamptz;
    no_row_reason text;
    rejection jsonb;
    failure jsonb;
    error_detail text;
    error_schema text;
    error_table text;
    error_column text;
    error_constraint text;
    -- The last result of muster.find_known_time, and its input.
    known_position jsonb;
    known_at_us bigint;
    basis_count integer := 0;
    next_basis_index integer := bases #> '{0,first_index}';
    basis jsonb;
    -- The result of muster.describe_doubts for `basis`, or NULL if it must be read.
    doubts jsonb;
    write_arguments text[];
    is_in_doubt boolean;
    constraint_doubt record;
    trial_numbers jsonb;
BEGIN
    has_application_code := false;
    IF current_setting('muster.epochs_id', true) <> 'muster.epochs'::regclass::oid::text THEN
        RAISE cannot_connect_now USING MESSAGE = 'the database was restored from a dump';
    END IF;
    -- Every node takes these in ascending order before any row lock, so pushes cannot deadlock. One is the device's.
    PERFORM pg_advisory_xact_lock(lock_key) FROM unnest(lock_keys) AS lock_key;
    start_time := clock_timestamp();
    SELECT * INTO status, decided_sequence FROM muster.check_stream(
        push_subject, push_device_id, push_stream_id, previous_stream_id, previous_sequence, first_sequence, write_count, loss_time);
    IF status <> 'committed' OR decided_sequence >= first_sequence THEN
        RETURN;
    END IF;
    IF cardinality(dependent_indexes) > 0 THEN
        checks := muster.add_rejected_dependencies(
            checks, push_subject, push_device_id, mutation_ids, dependent_indexes, dependency_stream_ids, dependency_sequences, NULL);
    END IF;
    FOR index IN 1 .. write_count LOOP
        mutation_id := mutation_ids[index];
        write_checks := checks[index];
        rejection := write_checks -> 'rejection';
        IF index = next_basis_index THEN
            basis := bases -> basis_count;
            basis_count := basis_count + 1;
            next_basis_index := bases -> basis_count -> 'first_index';
            doubts := NULL;
        END IF;
        IF rejection IS NULL AND mutation_id IS NOT NULL THEN
            state_number := array_position(examined_ids, mutation_id);
            IF state_number IS NULL THEN
                IF mutation_id = 0 THEN
                    PERFORM set_config('muster.call_ids', write_checks ->> 'call_ids', true);
                END IF;
                state := muster.get_state(mutation_id);
                IF state ? 'code_version' AND write_count > 1 THEN
                    code_version := coalesce(code_version, muster.get_code_version());
                    IF state ->> 'code_version' <> code_version THEN
                        DISCARD PLANS;
                        state := muster.get_state(mutation_id);
                    END IF;
                END IF;
                IF state ? 'change' THEN
                    status := 'error';
                    EXIT WHEN index > 1;
                    RAISE USING ERRCODE = state #>> '{change,code}', MESSAGE = state #>> '{change,message}', CONSTRAINT = 'muster_wait',
                                DETAIL = coalesce(state #>> '{change,detail}', state #>> '{change,message}');
                ELSIF state ->> 'search_path' <> current_setting('search_path') THEN
                    state := state || '{"is_exclusive": true, "commits_alone": true}';
                END IF;
                examined_ids := examined_ids || mutation_id;
                commits_alone := commits_alone || (state ? 'commits_alone');
                has_application_code := has_application_code OR state -> 'is_exclusive' = 'true';
                states := states || state;
                state_number := cardinality(states);
            END IF;
            state := states[state_number];
            is_exclusive := state -> 'is_exclusive';
            -- The trials of changed claims replace the transaction's, and find the rows that it has written.
            is_alone := is_serializable OR commits_alone[state_number]
                OR is_exclusive AND (write_checks ?| '{recorded_claims,recorded_arguments,first_claims}') IS TRUE;
            EXIT WHEN is_alone AND index > 1;
            IF is_exclusive THEN
                IF NOT has_claims THEN
                    has_claims := true;
                    PERFORM muster.check_column_version(), set_config('search_path', state ->> 'search_path', true),
                            muster.set_claims(coalesce(write_checks ->> 'first_claims', claims), false);
                END IF;
                lock_deadline := clock_timestamp() + lock_timeout;
            END IF;
            IF state -> 'is_outdated' = 'true' THEN
                write_checks := coalesce(write_checks, '{}') || '{"is_outdated": true}';
            END IF;
            IF write_checks ? 'known_epoch' AND NOT write_checks ? 'latest_us' THEN
                IF known_position IS DISTINCT FROM jsonb_build_array(write_checks -> 'known_epoch', write_checks -> 'known_lsn', write_checks -> 'known_commits') THEN
                    known_position := jsonb_build_array(write_checks -> 'known_epoch', write_checks -> 'known_lsn', write_checks -> 'known_commits');
                    known_at_us := muster.find_known_time(write_checks);
                END IF;
                write_checks := CASE WHEN known_at_us IS NOT NULL THEN write_checks || jsonb_build_object('known_at_us', known_at_us)
                                     ELSE nullif(write_checks - '{known_epoch, known_lsn, known_commits, is_current}'::text[], '{}') END;
            END IF;
            IF write_checks ?| '{latest_us,known_at_us}' AND NOT is_serializable THEN
                status := 'needs_serializable';
                EXIT;
            ELSIF basis IS NOT NULL AND write_checks -> 'latest_us' IS NULL
                AND (is_serializable OR state ? 'hidden_guards' OR state -> 'has_constraint_guard' = 'true' OR basis -> 'precedes_unshown_guard' = 'true')
            THEN
                doubts := coalesce(doubts, muster.describe_doubts(basis, push_subject, push_device_id, push_stream_id, state ? 'may_follow_skip'));
                IF state -> 'hidden_guards' ? 'records_versions' AND basis -> 'precedes_unshown_guard' = 'true' THEN
                    write_checks := coalesce(write_checks, '{}') || jsonb_build_object('seen_at_us', muster.find_seen_time(basis));
                END IF;
                -- The checks of a hidden guard find the write's row versions by its transaction.
                IF write_checks ? 'seen_at_us' OR doubts ? 'rejections' AND state -> 'hidden_guards' ?| '{has_function,trigger_arguments}' THEN
                    is_alone := true;
                    EXIT WHEN index > 1;
                END IF;
                IF doubts ? 'rejections' THEN
                    write_arguments := arguments[argument_offsets[index] + 1 : coalesce(argument_offsets[index + 1], cardinality(arguments))];
                    trial_numbers := state #> '{hidden_guards,trigger_arguments}';
                    is_in_doubt := muster.is_in_doubt(mutation_id, write_arguments, state -> 'hidden_guards', doubts -> 'hidden_writers')
                        OR trial_numbers IS NOT NULL AND muster.has_key_violation_in_row(mutation_id, write_arguments, doubts -> 'rejections');
                    IF NOT is_in_doubt AND state -> 'has_constraint_guard' = 'true' THEN
                        constraint_doubt := muster.find_constraint_doubt(mutation_id, write_arguments, doubts -> 'rejections');
                        is_in_doubt := constraint_doubt.is_in_doubt IS TRUE;
                        trial_numbers := (SELECT jsonb_agg(DISTINCT value) FROM jsonb_array_elements(
                            coalesce(trial_numbers, '[]') || coalesce(constraint_doubt.trial_numbers, '[]')));
                    END IF;
                    IF NOT is_in_doubt AND trial_numbers IS NOT NULL THEN
                        is_in_doubt := true;
                        write_checks := coalesce(write_checks, '{}') || jsonb_build_object('trigger_arguments', trial_numbers);
                    END IF;
                    IF is_serializable THEN
                        write_checks := muster.add_seen_time(coalesce(write_checks, '{}'), muster.find_seen_time(basis), is_in_doubt);
                    ELSIF is_in_doubt OR doubts ? 'may_precede_doubt' THEN
                        status := 'needs_serializable';
                        EXIT;
                    END IF;
                END IF;
            END IF;
            BEGIN
                IF index > 1 AND state ? 'constraint_modes_sql' THEN
                    EXECUTE state ->> 'constraint_modes_sql';
                END IF;
                no_row_reason := CASE WHEN write_checks IS NULL THEN muster.run_mutation(mutation_id, arguments, argument_offsets[index])
                    WHEN write_checks ? 'is_in_doubt' THEN muster.run_doubtful_mutation(
                        mutation_id, arguments[argument_offsets[index] + 1 : coalesce(argument_offsets[index + 1], cardinality(arguments))],
                        write_checks, push_device_id)
                    ELSE muster.run_checked_mutation(mutation_id, arguments, argument_offsets[index], write_checks, push_device_id) END;
                IF no_row_reason IS NOT NULL THEN
                    RAISE '%', no_row_reason USING ERRCODE = 'MU000';
                END IF;
                IF is_exclusive OR state ? 'constraint_modes_sql' THEN
                    -- Check what the write's own commit would.
                    SET CONSTRAINTS ALL IMMEDIATE;
                    IF current_setting('role') <> node_role THEN
                        PERFORM set_config('role', node_role, true);
                    END IF;
                    IF is_exclusive AND clock_timestamp() >= lock_deadline THEN
                        RAISE USING ERRCODE = 'MU100';
                    END IF;
                END IF;
            EXCEPTION WHEN OTHERS OR assert_failure OR query_canceled THEN
                -- A handler may have caught the lock timeout, so the node repeats the write without it.
                IF is_exclusive AND clock_timestamp() >= lock_deadline AND SQLSTATE NOT IN ('40P01', '55P03', '57014') THEN
                    status := 'error';
                    EXIT WHEN index > 1;
                    RAISE lock_not_available USING MESSAGE = 'the write waits for a lock, or exceeds the time limit',
                        CONSTRAINT = 'muster_wait', COLUMN = 'muster_lock_timeout';
                END IF;
                GET STACKED DIAGNOSTICS error_detail = PG_EXCEPTION_DETAIL, error_schema = SCHEMA_NAME, error_table = TABLE_NAME,
                    error_column = COLUMN_NAME, error_constraint = CONSTRAINT_NAME;
                rejection := muster.read_verdict(SQLSTATE, SQLERRM);
                -- The application's code may have failed because of an earlier write of the transaction.
                IF rejection IS NULL AND error_constraint <> 'muster_wait' AND (index = 1 OR NOT is_exclusive) THEN
                    -- The statement may have waited for the change of a column.
                    PERFORM muster.check_column_version() WHERE is_exclusive AND left(SQLSTATE, 2) IN ('0A', '22', '42', 'XX');
                    failure := jsonb_build_object('sqlstate', SQLSTATE, 'message', SQLERRM, 'detail', error_detail,
                        'schema', error_schema, 'table', error_table, 'column', error_column, 'constraint', error_constraint);
                    rejection := muster.decide_failure(failure, CASE WHEN index = 1 THEN diagnoses END, mutation_id,
                        arguments[argument_offsets[index] + 1 : coalesce(argument_offsets[index + 1], cardinality(arguments))]);
                END IF;
                IF rejection IS NULL THEN
                    status := 'error';
                    EXIT WHEN index > 1;
                    RAISE;
                END IF;
            END;
        END IF;
        IF rejection IS NOT NULL THEN
            INSERT INTO muster.rejections (subject, device_id, stream_id, sequence, code, reason, detail, mutation, arguments, shown_rows)
            SELECT push_subject, push_device_id, push_stream_id, first_sequence + index - 1,
                   rejection ->> 'code', rejection ->> 'reason', rejection ->> 'detail', CASE WHEN mutation_id = 0 THEN '$transaction' ELSE deployed.name END,
                   CASE WHEN mutation_id = 0 THEN muster.describe_calls((write_checks ->> 'call_ids')::bigint[], arguments[argument_offsets[index] + 1 :])
                        ELSE jsonb_object(parameter_names, arguments[argument_offsets[index] + 1 : argument_offsets[index] + cardinality(parameter_names)]) END,
                   write_checks -> 'shown_rows'
            FROM (SELECT) AS one_row LEFT JOIN muster.mutations AS deployed ON deployed.id = mutation_id;
            doubts := NULL;
            IF first_sequence + index - 1 = ANY (dependency_sequences) THEN
                checks := muster.add_rejected_dependencies(checks, push_subject, push_device_id, mutation_ids,
                    dependent_indexes, dependency_stream_ids, dependency_sequences, first_sequence + index - 1);
            END IF;
        ELSIF state ? 'may_follow_skip' AND doubts IS NOT NULL AND write_checks ? 'cursor' THEN
            IF EXISTS (SELECT FROM muster.write_effects WHERE effect ? 'skipped_write'
                       AND (subject, device_id, stream_id, sequence) = (push_subject, push_device_id, push_stream_id, first_sequence + index - 1))
            THEN
                doubts := NULL;
            END IF;
        END IF;
        decided_count := index;
        EXIT WHEN is_alone;
    END LOOP;
    IF decided_count = 0 THEN
        RETURN;
    END IF;
    decided_sequence := first_sequence + decided_count - 1;
    PERFORM muster.advance_stream(push_subject, push_device_id, push_stream_id, first_sequence, decided_sequence);
    -- Each write from a lost history reads the marks, so a new one would conflict with all of them.
    IF NOT is_serializable THEN
        PERFORM muster.mark_push();
    END IF;
    -- A statement may have waited for DDL that the first check could not see yet. A write that is alone may run DDL itself.
    IF decided_count > 1 AND code_version <> muster.get_code_version() OR muster.has_changed_state(examined_ids, states, decided_count > 1) THEN
        RAISE serialization_failure USING MESSAGE = 'the schema changed during the push', CONSTRAINT = 'muster_wait';
    END IF;
    execution_time_s := date_part('epoch', clock_timestamp() - start_time);
END $_$;
CREATE FUNCTION muster.are_amounts_or_stamps(column_values jsonb) RETURNS boolean
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
    RETURN jsonb_typeof(column_values) = 'array' AND NOT EXISTS (
        SELECT FROM jsonb_array_elements(column_values) WHERE jsonb_typeof(value) NOT IN ('number', 'null') AND NOT EXISTS (
            SELECT FROM unnest('{timestamptz, timestamp, uuid}'::text[]) AS name
            WHERE muster.are_successive_values(array_fill(value #>> '{}', '{3}'), name)));
END $$;
CREATE FUNCTION muster.are_only_stored(mutation_id bigint, arguments text[], numbers jsonb) RETURNS boolean
    LANGUAGE plpgsql
    SET plan_cache_mode TO 'force_generic_plan'
    AS $$
DECLARE
    table_ids oid[] := muster.get_cached_table_ids();
    original record := muster.run_guard_trial(mutation_id, arguments, table_ids, NULL, NULL, NULL);
BEGIN
    FOR index IN 0 .. jsonb_array_length(numbers) - 1 LOOP
        IF NOT muster.is_only_stored(mutation_id, arguments, table_ids, (numbers -> index)::integer, original) THEN
            RETURN false;
        END IF;
    END LOOP;
    RETURN true;
END $$;
CREATE FUNCTION muster.are_successive_values(texts text[], type_name text, OUT is_successive boolean) RETURNS boolean
    LANGUAGE plpgsql STABLE
    AS $_$
BEGIN
    EXECUTE format('SELECT bool_and(own IN (own::%1$s::text, to_jsonb(own::%1$s) #>> ''{}'')) AND ($2 OR $1[2]::%1$s BETWEEN $1[1]::%1$s AND $1[3]::%1$s)
                    FROM unnest($1) AS own', type_name) INTO is_successive USING texts, type_name = 'uuid';
EXCEPTION WHEN data_exception THEN
    is_successive := false;
END $_$;
CREATE FUNCTION muster.assume_role(policy_role jsonb) RETURNS text
    LANGUAGE plpgsql STRICT
    AS $$
DECLARE
    previous_role text := current_setting('role');
    table_name text;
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
    RETURN previous_role;
END $$;
CREATE PROCEDURE muster.bind_declarations(IN mutation_ids bigint[])
    LANGUAGE plpgsql
    AS $$
DECLARE
    content jsonb;
BEGIN
    IF EXISTS (SELECT FROM muster.mutations WHERE id = ANY (mutation_ids) AND shared_functions <> '[]') THEN
        content := muster.describe_code();
        INSERT INTO muster.schema_records VALUES (sha256(convert_to(content::text, 'UTF8')), content) ON CONFLICT DO NOTHING;
    END IF;
    UPDATE muster.mutations SET code_hash = sha256(convert_to(content::text, 'UTF8')) WHERE id = ANY (mutation_ids);
END $$;
CREATE PROCEDURE muster.bind_mutations(IN compiled_ids bigint[])
    LANGUAGE plpgsql
    SET search_path TO 'public'
    AS $$
DECLARE
    deployed_path text := current_setting('search_path');
    mutation muster.mutations;
    is_compiled boolean;
    present jsonb;
    change jsonb;
BEGIN
    UPDATE muster.mutations SET schema_hash = (SELECT muster.record_schema()) WHERE schema_hash IS NULL;
    FOR mutation IN SELECT * FROM muster.mutations WHERE statements -> 0 ? 'names' LOOP
        is_compiled := mutation.id = ANY (compiled_ids);
        IF is_compiled OR mutation.search_path IS NULL THEN
            PERFORM set_config('search_path', deployed_path, true);
            -- An earlier version stored only the last deployment's path, but a plan names the schema of its target.
            SELECT concat_ws(', ', string_agg(DISTINCT relnamespace::regnamespace::text, ', '), nullif(deployed_path, ''))
            INTO mutation.search_path FROM jsonb_array_elements(mutation.statements) AS own
            JOIN pg_class ON oid = to_regclass(own ->> 'table')
            WHERE oid IS DISTINCT FROM to_regclass(own #>> '{names,target}');
            UPDATE muster.mutations SET search_path = mutation.search_path WHERE id = mutation.id;
        END IF;
        PERFORM set_config('search_path', mutation.search_path, true);
        BEGIN
            SELECT jsonb_agg(muster.resolve_statement(mutation.id, number::integer, muster.list_argument_types(own)) ORDER BY number)
            INTO present FROM jsonb_array_elements(mutation.statements) WITH ORDINALITY AS s (own, number);
        EXCEPTION WHEN syntax_error_or_access_rule_violation OR invalid_schema_name OR data_exception OR feature_not_supported THEN
            CONTINUE;  -- Its writes wait until its SQL is valid.
        END;
        SELECT own INTO change FROM generate_series(0, jsonb_array_length(present) - 1) AS index,
            muster.compare_bindings(mutation.bindings -> index, present -> index) AS own
        WHERE own IS NOT NULL AND NOT (is_compiled AND own -> 'is_gone' = 'true') LIMIT 1;
        IF change IS NULL THEN
            UPDATE muster.mutations SET bindings = present WHERE id = mutation.id AND bindings IS DISTINCT FROM present;
        ELSIF is_compiled THEN
            RAISE 'mutation % is deployed already, and its pending writes would change their meaning: %. Qualify that '
                  'name with its table or schema, or cast the arguments of a function', mutation.name, change ->> 'message'
            USING ERRCODE = change ->> 'code';
        END IF;
    END LOOP;
END $$;
CREATE FUNCTION muster.cache_outlines(mutations regclass) RETURNS jsonb
    LANGUAGE plpgsql IMMUTABLE
    AS $$
BEGIN
    RETURN muster.read_outlines();
END $$;
CREATE FUNCTION muster.cache_state(mutation_id bigint, VARIADIC tables regclass[]) RETURNS jsonb
    LANGUAGE plpgsql IMMUTABLE
    AS $$
BEGIN
    RETURN muster.read_state(mutation_id);
END $$;
CREATE FUNCTION muster.cache_table_ids() RETURNS oid[]
    LANGUAGE plpgsql IMMUTABLE
    AS $$
BEGIN
    RETURN muster.read_table_ids();
END $$;
CREATE FUNCTION muster.cache_table_versions(VARIADIC tables regclass[]) RETURNS text[]
    LANGUAGE plpgsql IMMUTABLE
    AS $$
BEGIN
    RETURN muster.read_table_versions();
END $$;
CREATE FUNCTION muster.calls_reading_function(statement jsonb, binding jsonb) RETURNS boolean
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
    RETURN statement ->> 'action' = 'Call' AND binding -> 'has_application_calls' IS DISTINCT FROM 'false' OR EXISTS (
        WITH RECURSIVE objects (class_id, id) AS (
            SELECT 'pg_class'::regclass::oid, to_regclass(own ->> 'identity')::oid FROM jsonb_array_elements(binding -> 'tables') AS own
            UNION SELECT refclassid, refobjid FROM objects JOIN pg_rewrite AS rule ON class_id = 'pg_class'::regclass AND ev_class = id
            JOIN pg_depend ON (classid, objid) = (rule.tableoid, rule.oid) WHERE ev_type = '1')
        SELECT FROM pg_proc AS routine WHERE provolatile <> 'i' AND pronargs > 0 AND NOT muster.is_native(routine) AND oid = ANY (ARRAY(
            SELECT id FROM objects WHERE class_id = 'pg_proc'::regclass
            UNION ALL
            SELECT CASE own ->> 'kind' WHEN 'function' THEN to_regprocedure(own ->> 'identity')::oid
                   WHEN 'operator' THEN (SELECT oprcode FROM pg_operator WHERE oid = to_regoperator(own ->> 'identity')) END
            FROM jsonb_array_elements(binding -> 'objects') AS own)));
END $$;
CREATE FUNCTION muster.calls_writing_function(statement jsonb) RETURNS boolean
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
    RETURN statement IS NULL OR statement ->> 'action' = 'Call' OR EXISTS (
        SELECT FROM pg_proc AS routine WHERE oid >= 16384 AND provolatile = 'v' AND NOT muster.is_native(routine)
        AND proname = ANY (ARRAY(SELECT jsonb_array_elements_text(statement -> 'calls'))::name[]));
END $$;
CREATE FUNCTION muster.can_change_column(table_id oid, column_name text) RETURNS boolean
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
    RETURN muster.has_triggers(table_id, muster.get_events('{"action": "Update"}')) OR muster.has_updating_mutation(table_id, column_name);
END $$;
CREATE FUNCTION muster.can_return_keys(table_id regclass, key_columns name[]) RETURNS boolean
    LANGUAGE plpgsql IMMUTABLE
    AS $$
BEGIN
    RETURN cardinality(key_columns) = (
        SELECT count(*) FROM pg_class AS own JOIN pg_attribute ON attrelid = own.oid
        WHERE own.oid = table_id AND NOT relhasrules AND attname = ANY (key_columns)
          AND has_column_privilege(own.oid, attnum, 'SELECT'));
END $$;
CREATE FUNCTION muster.check_argument_types(mutation_id bigint) RETURNS boolean
    LANGUAGE plpgsql
    AS $_$
BEGIN
    RETURN NOT EXISTS (
        SELECT FROM muster.mutations, jsonb_path_query(statements, '$[*].names.parameter_uses[*]') AS parameter_use
        WHERE id = mutation_id AND muster.resolve_argument_type(parameter_use) <> parameter_use ->> 'type'
    ) AND NOT EXISTS (
        SELECT FROM muster.mutations WHERE id = mutation_id AND column_lists <> muster.format_column_lists(statements));
END $_$;
CREATE FUNCTION muster.check_column_version() RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
    IF (muster.get_table_versions())[1] <> current_setting('muster.column_version', true) THEN
        RAISE 'a column has changed, and the node will repeat the push in a new session' USING ERRCODE = 'MU103';
    END IF;
END $$;
CREATE FUNCTION muster.check_device_owner() RETURNS trigger
    LANGUAGE plpgsql SECURITY DEFINER
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
BEGIN
    PERFORM FROM muster.shard_devices
    WHERE (subject, device_id) = (NEW.subject, NEW.device_id) AND is_owned FOR SHARE;
    IF NOT FOUND THEN
        RAISE 'this shard does not own the device' USING ERRCODE = '55000';
    END IF;
    RETURN NEW;
END $$;
CREATE FUNCTION muster.check_effect(first_effect jsonb, effect jsonb) RETURNS void
    LANGUAGE plpgsql STRICT
    AS $$
BEGIN
    IF (CASE
        -- An older replay may yet change the rows that it would have changed.
        WHEN first_effect = 'null' THEN effect -> 'counts' = '{}'
        ELSE first_effect -> 'rows' <> effect -> 'rows' OR EXISTS (
            SELECT FROM jsonb_each(first_effect -> 'counts') AS first FULL JOIN jsonb_each(effect -> 'counts') AS own USING (key)
            WHERE own.value -> 1 IS DISTINCT FROM first.value -> 1 OR own.value -> 0 > first.value -> 0)
        END)
    THEN
        RAISE 'the database lost this write in a restore, and applying it again would not change the same rows'
        USING ERRCODE = 'MU003';
    END IF;
END $$;
CREATE FUNCTION muster.check_move(move_id bigint, was_member boolean, is_member boolean, is_shared boolean, is_parent_update boolean) RETURNS boolean
    LANGUAGE plpgsql
    AS $$
DECLARE
    has_key boolean := (was_member OR is_member) IS TRUE AND NOT is_shared;
    own muster.key_moves;
BEGIN
    -- The switch takes it exclusively.
    IF has_key THEN
        PERFORM pg_advisory_xact_lock_shared(move_id);
    END IF;
    IF current_setting('transaction_isolation') IN ('repeatable read', 'serializable') THEN
        -- This fails if the snapshot is older than the triggers or the switch.
        SELECT * INTO own FROM muster.key_moves WHERE id = move_id FOR SHARE;
    ELSIF (was_member OR is_member) IS FALSE THEN
        RETURN false;
    ELSE
        SELECT * INTO own FROM muster.key_moves WHERE id = move_id;
    END IF;
    IF NOT FOUND THEN
        RAISE serialization_failure USING MESSAGE = 'the move of a shard key began during this transaction';
    ELSIF own.state = 'copying' AND is_parent_update AND (was_member IS TRUE) <> (is_member IS TRUE) THEN
        RAISE object_in_use USING CONSTRAINT = 'muster_wait', MESSAGE = format(
            'the shard key %s is moving, so a row through which other rows reach their key cannot get or lose it', own.shard_key);
    ELSIF own.state IN ('switched', 'finished') AND has_key AND (current_setting('session_replication_role') = 'replica'
        AND current_setting('muster.deleted_key', true) = own.shard_key) IS NOT TRUE
    THEN
        RAISE object_in_use USING CONSTRAINT = 'muster_wait', MESSAGE = format('the shard key %s has moved to another shard', own.shard_key),
            HINT = 'Write to the shard that has the key in muster.shard_keys, with is_fenced = false.';
    END IF;
    RETURN own.state = 'copying' AND NOT is_shared AND (was_member OR is_member) IS NOT FALSE;
END $$;
CREATE FUNCTION muster.check_node_role() RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
    IF NOT has_table_privilege(coalesce(nullif(current_setting('role'), 'none'), session_user), 'muster.rejections', 'INSERT')
        AND NOT has_table_privilege(session_user, 'muster.rejections', 'INSERT')
    THEN
        RAISE insufficient_privilege USING MESSAGE = 'only the role of a node may call this function';
    END IF;
END $$;
CREATE FUNCTION muster.check_stream(push_subject text, push_device_id uuid, push_stream_id uuid, previous_stream_id uuid, previous_sequence bigint, first_sequence bigint, write_count integer, loss_time bigint, OUT status text, OUT decided_sequence bigint) RETURNS record
    LANGUAGE plpgsql
    AS $$
BEGIN
    status := 'committed';
    SELECT sequence INTO decided_sequence FROM muster.write_streams
    WHERE subject = push_subject AND device_id = push_device_id AND stream_id = push_stream_id;
    IF NOT FOUND AND previous_sequence > 0 THEN
        SELECT coalesce(max(sequence), 0) INTO decided_sequence FROM muster.write_streams
        WHERE subject = push_subject AND device_id = push_device_id AND stream_id = previous_stream_id;
        IF decided_sequence < previous_sequence THEN
            status := 'previous_behind';
            RETURN;
        END IF;
        decided_sequence := NULL;
    END IF;
    decided_sequence := coalesce(decided_sequence, 0);
    IF decided_sequence < first_sequence - 1 THEN
        status := 'behind';
    ELSIF loss_time IS NOT NULL AND decided_sequence < first_sequence + write_count - 1 THEN
        -- A declaration brings revocations, which the node may not have read yet.
        IF NOT EXISTS (SELECT FROM muster.restores WHERE muster.get_microseconds(declared_at) > loss_time)
            OR EXISTS (SELECT FROM muster.revocations WHERE subject = push_subject AND (device_id = push_device_id) IS NOT FALSE)
        THEN
            status := 'restore_not_declared';
        END IF;
    END IF;
END $$;
CREATE FUNCTION muster.compare_bindings(deployed jsonb, present jsonb) RETURNS jsonb
    LANGUAGE plpgsql STABLE STRICT
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
DECLARE
    has_new_types boolean := deployed -> 'columns' <> present -> 'columns';
BEGIN
    RETURN (
        WITH old AS (SELECT own, muster.has_object(own) AS is_present FROM jsonb_array_elements(deployed -> 'objects') AS own),
        new AS (SELECT own FROM jsonb_array_elements(present -> 'objects') AS own)
        SELECT jsonb_build_object('code', code, 'message', message, 'is_gone', is_gone) FROM (
            SELECT 1, '42P01', format('the mutation was deployed for table %s, and would now use another', own ->> 'identity'),
                   NOT muster.has_object(own)
            FROM jsonb_array_elements(deployed -> 'tables') AS own
            WHERE NOT present -> 'tables' @> jsonb_build_array(own - 'id')
              AND NOT present -> 'tables' @> jsonb_build_array(own - 'identity' - 'schema')
            UNION ALL
            SELECT 2, '42703', format('the mutation was deployed for column %s, and would now use another', name), false
            FROM jsonb_object_keys(deployed -> 'columns') AS name WHERE NOT present -> 'columns' ? name
            UNION ALL
            SELECT 3, '42703', format('the mutation would now use column %s, for which it was not deployed', name), false
            FROM jsonb_object_keys(present -> 'columns') AS name WHERE NOT deployed -> 'columns' ? name
            UNION ALL
            SELECT 4, '42703', 'the * of the mutation would now select or fill other columns', false
            WHERE deployed -> 'positions' <> present -> 'positions'
            UNION ALL
            SELECT 5, '42883', format('the mutation was deployed for %s %s, and would now use another', own ->> 'kind', own ->> 'identity'),
                   NOT is_present
            FROM old WHERE own NOT IN (TABLE new) AND NOT own ? 'argument_count' AND CASE
                -- The statement is valid without a type that is gone, so only an argument had it.
                WHEN own ->> 'kind' = 'type' AND NOT is_present THEN false
                WHEN own ->> 'kind' IN ('operator', 'type') THEN NOT has_new_types
                WHEN is_present AND NOT has_new_types THEN true
                ELSE NOT EXISTS (SELECT FROM new WHERE new.own -> 'name' = old.own -> 'name') AND NOT has_new_types END
            UNION ALL
            SELECT 6, '42883', format('the mutation would now use %s %s, for which it was not deployed', own ->> 'kind', own ->> 'identity'),
                   EXISTS (SELECT FROM old WHERE NOT is_present)
            FROM new WHERE own NOT IN (SELECT own FROM old)
              AND NOT (has_new_types AND (own ->> 'kind' IN ('operator', 'type') OR EXISTS (
                  SELECT FROM pg_proc AS p WHERE oid = to_regprocedure(CASE WHEN own ->> 'kind' NOT IN ('operator', 'type') THEN own ->> 'identity' END)
                  AND muster.is_native(p))))
              AND NOT EXISTS (SELECT FROM old WHERE old.own -> 'name' = new.own -> 'name' AND (NOT is_present OR has_new_types))
              -- The objects of a CALL are all its candidates, and one with other arguments is no rival.
              AND NOT (own @> '{"is_exact": false}' AND EXISTS (SELECT FROM old WHERE old.own @> '{"is_exact": true}' AND old.own IN (TABLE new)))
              AND NOT (own ? 'argument_count' AND NOT EXISTS (
                  SELECT FROM old WHERE NOT is_present OR old.own -> 'argument_count' = new.own -> 'argument_count'))
        ) AS changes (rank, code, message, is_gone) ORDER BY rank, message LIMIT 1);
END $$;
CREATE FUNCTION muster.compare_claims(mutation_id bigint, arguments text[], checks jsonb) RETURNS text
    LANGUAGE plpgsql
    AS $$
DECLARE
    mutation record := (SELECT deployed FROM muster.find_mutation(mutation_id) AS deployed);
    recorded_arguments text[] := arguments;
    recorded_claims text := checks ->> 'recorded_claims';
    claims text := current_setting('request.jwt.claims', true);
    earlier record;
    present record;
    later record;
    default_names text[];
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
    RETURN CASE WHEN later.effect IS NOT NULL AND NOT EXISTS (
        SELECT FROM unnest(muster.list_differences(earlier.effect, present.effect)) AS name
        WHERE (name = ANY (default_names) AND earlier.effect -> name <> later.effect -> name OR muster.is_generated_difference(
            earlier.effect -> name, present.effect -> name, later.effect -> name,
            ARRAY[earlier.drawn_values, present.drawn_values, later.drawn_values])) IS NOT TRUE)
    THEN 'same' ELSE 'different' END;
END $$;
CREATE FUNCTION muster.compares_stored_version(statement jsonb) RETURNS boolean
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
    RETURN EXISTS (
        SELECT FROM jsonb_array_elements(statement -> 'paired_columns') AS paired,
                    muster.list_column_origins(to_regclass(paired ->> 'table'), paired ->> 'name')
        JOIN pg_attribute ON attrelid = table_id AND attname = origin_name::name
        WHERE NOT EXISTS (SELECT FROM pg_constraint WHERE conrelid = table_id AND attnum = ANY (conkey) AND contype IN ('p', 'f'))
          AND muster.can_change_column(table_id, origin_name));
END $$;
CREATE FUNCTION muster.compose_transaction() RETURNS jsonb
    LANGUAGE plpgsql STABLE
    AS $_$
DECLARE
    composed jsonb := nullif(current_setting('muster.composed_transaction', true), '');
BEGIN
    IF composed IS NOT NULL THEN
        RETURN composed;
    END IF;
    WITH calls AS MATERIALIZED (SELECT * FROM muster.list_calls() JOIN muster.mutations ON id = call_id)
    SELECT jsonb_build_object(
        'name', '$transaction',
        'parameter_names', ARRAY(SELECT own FROM calls, unnest(parameter_names) WITH ORDINALITY AS p (own, number) ORDER BY call_number, number),
        'statements', jsonb_agg(muster.move_statement(statement, call_form, call_number, call_offset) ORDER BY call_number, number),
        'column_lists', jsonb_agg(column_lists[number] ORDER BY call_number, number),
        'bindings', jsonb_agg(binding ORDER BY call_number, number),
        'applies_after_restore', bool_and(applies_after_restore),
        -- An application that has all the calls was compiled for the newest of their schemas.
        'schema_hash', (SELECT hash FROM muster.schema_records WHERE hash IN (SELECT schema_hash FROM calls) ORDER BY age(xmin) LIMIT 1))
    INTO composed
    FROM calls, ROWS FROM (jsonb_array_elements(statements), jsonb_array_elements(call_forms), jsonb_array_elements(bindings))
         WITH ORDINALITY AS s (statement, call_form, binding, number);
    -- The role of the first statement stands for all.
    composed := jsonb_set(composed, '{statements,0,role,tables}', jsonb_path_query_array(composed, '$.statements[*].role.tables[*]'));
    PERFORM set_config('muster.composed_transaction', composed::text, true);
    RETURN composed;
END $_$;
CREATE FUNCTION muster.count_session_changes(table_ids oid[] DEFAULT NULL::oid[]) RETURNS jsonb
    LANGUAGE plpgsql
    AS $$
BEGIN
    table_ids := coalesce(table_ids, muster.read_table_ids());
    RETURN (
        SELECT coalesce(jsonb_object_agg(id, jsonb_build_object('inserted', inserted, 'written', inserted + updated, 'deleted', deleted)), '{}')
        FROM (SELECT id, pg_stat_get_xact_tuples_inserted(id), pg_stat_get_xact_tuples_updated(id), pg_stat_get_xact_tuples_deleted(id)
              FROM unnest(table_ids) AS id) AS counts (id, inserted, updated, deleted)
        WHERE inserted + updated + deleted > 0);
END $$;
CREATE FUNCTION muster.count_table_uses(tree text, table_id oid) RETURNS integer
    LANGUAGE sql STABLE
    RETURN regexp_count(tree, ((':relid '::text || table_id) || ' (:inh \w+ )?:relkind'::text));
CREATE FUNCTION muster.create_dispatch_sql(ids bigint[], calls text[]) RETURNS text
    LANGUAGE plpgsql IMMUTABLE
    AS $$
DECLARE
    half integer := cardinality(ids) / 2;
BEGIN
    RETURN CASE
        WHEN half > 0 THEN format(
            E'IF mutation_id <= %L::bigint THEN\n%sELSE\n%sEND IF;\n', ids[half],
            muster.create_dispatch_sql(ids[:half], calls[:half]),
            muster.create_dispatch_sql(ids[half + 1:], calls[half + 1:]))
        WHEN half = 0 THEN format(E'IF mutation_id = %L::bigint THEN RETURN %s; END IF;\n', ids[1], calls[1])
    END;
END $$;
CREATE PROCEDURE muster.create_hash_secret()
    LANGUAGE sql
    AS $$
    SELECT setval('muster.hash_secret_' || number,
                  ('x' || encode(sha256(uuid_send(gen_random_uuid())), 'hex'))::bit(64)::bigint)
    FROM generate_series(1, 4) AS number
$$;
CREATE FUNCTION muster.create_key(statement jsonb, arguments text[]) RETURNS jsonb
    LANGUAGE plpgsql IMMUTABLE
    AS $$
BEGIN
    RETURN (SELECT coalesce(jsonb_object_agg(key, arguments[value::integer]), '{}')
            FROM jsonb_each_text(nullif(statement -> 'key', 'null')));
END $$;
CREATE FUNCTION muster.create_lower_json(value jsonb, variant integer) RETURNS jsonb
    LANGUAGE plpgsql IMMUTABLE
    AS $$
BEGIN
    RETURN CASE jsonb_typeof(value)
        WHEN 'object' THEN (SELECT coalesce(jsonb_object_agg(key, muster.create_lower_json(own.value, variant)), '{}') FROM jsonb_each(value) AS own)
        WHEN 'array' THEN to_jsonb(ARRAY(SELECT muster.create_lower_json(own.value, variant) FROM jsonb_array_elements(value) AS own))
        WHEN 'number' THEN muster.create_lower_text(value::text, variant)::jsonb
        WHEN 'string' THEN to_jsonb(muster.create_lower_text(value #>> '{}', variant))
        ELSE value END;
END $$;
CREATE FUNCTION muster.create_lower_text(value text, variant integer) RETURNS text
    LANGUAGE sql IMMUTABLE
    RETURN CASE variant WHEN 1 THEN regexp_replace(value, '[0-9]+'::text, '0'::text, 'g'::text) WHEN 2 THEN regexp_replace(value, '[0-9]+'::text, '1'::text, 'g'::text) WHEN 3 THEN translate(value, 'BCDEFGHIJKLMNOPQRSTUVWXYZbcdefghijklmnopqrstuvwxyz'::text, (repeat('A'::text, 25) || repeat('a'::text, 25))) ELSE '0'::text END;
CREATE FUNCTION muster.create_selection(statement jsonb, arguments text[]) RETURNS jsonb
    LANGUAGE plpgsql IMMUTABLE
    AS $$
BEGIN
    RETURN muster.create_key(jsonb_build_object('key', statement -> 'exact_equalities'), arguments)
        - ARRAY(SELECT jsonb_array_elements_text(statement -> 'written'));
END $$;
CREATE FUNCTION muster.decide_failure(failure jsonb, diagnoses jsonb, mutation_id bigint, arguments text[]) RETURNS jsonb
    LANGUAGE plpgsql
    AS $$
DECLARE
    state text := failure ->> 'sqlstate';
    message text := left(failure ->> 'message', 1000);
    detail text := left(concat_ws(E'\n', failure ->> 'message', nullif(failure ->> 'detail', '')), 4000);
    diagnosis jsonb := coalesce(diagnoses -> state, diagnoses -> left(state, 2), diagnoses -> '');
    test text := coalesce(diagnosis ->> 'test', CASE WHEN state = 'P0001' THEN 'always' WHEN left(state, 2) = '23' THEN 'values' ELSE 'never' END);
BEGIN
    IF muster.has_caused_failure(failure, test, mutation_id, arguments) THEN
        RETURN jsonb_build_object('code', state, 'reason', coalesce(diagnosis ->> 'rejection_reason', message), 'detail', detail);
    ELSIF diagnosis IS NOT NULL THEN
        RAISE USING ERRCODE = state, MESSAGE = coalesce(diagnosis ->> 'wait_reason', message), DETAIL = detail, CONSTRAINT = 'muster_wait';
    END IF;
    RETURN NULL;
END $$;
CREATE FUNCTION muster.declare_restore() RETURNS void
    LANGUAGE sql
    AS $$
    SELECT muster.accept_load();
    SELECT muster.mark_clock();
    INSERT INTO muster.restores VALUES (clock_timestamp());
    -- Another shard may have taken a device over since the backup.
    UPDATE muster.shard_devices SET is_owned = false WHERE is_owned;
$$;
CREATE FUNCTION muster.describe_calls(call_ids bigint[], arguments text[]) RETURNS jsonb
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
    RETURN (
        SELECT jsonb_build_object('calls', jsonb_agg(jsonb_build_object('mutation', name, 'arguments',
            jsonb_object(parameter_names, arguments[call_offset + 1 : call_offset + cardinality(parameter_names)])) ORDER BY call_number))
        FROM muster.list_calls(call_ids) LEFT JOIN muster.mutations ON id = call_id);
END $$;
CREATE FUNCTION muster.describe_code() RETURNS jsonb
    LANGUAGE plpgsql STABLE
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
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
                FROM pg_rewrite WHERE ev_class >= 16384
                UNION ALL
                SELECT conrelid, refobjid::regproc::text FROM pg_constraint AS checked
                JOIN pg_depend ON (classid, objid, refclassid) = (checked.tableoid, checked.oid, 'pg_proc'::regclass)
            ) AS code (table_id, part) ON table_id = c.oid
            WHERE c.oid >= 16384 AND relkind IN ('r', 'p', 'v', 'f') AND relpersistence <> 't' AND relnamespace <> 'muster'::regnamespace
            GROUP BY 1) AS objects (name, parts));
END $$;
CREATE FUNCTION muster.describe_doubts(basis jsonb, push_subject text, push_device_id uuid, push_stream_id uuid, may_follow_skip boolean) RETURNS jsonb
    LANGUAGE plpgsql
    AS $$
DECLARE
    rejections jsonb := muster.list_unknown_rejections(basis, push_subject, push_device_id, push_stream_id);
    doubts jsonb;
    hidden_writers jsonb;
BEGIN
    IF may_follow_skip THEN
        rejections := nullif(coalesce(rejections, '[]') || coalesce(muster.list_unknown_skips(basis, push_subject, push_device_id, push_stream_id), '[]'), '[]');
    END IF;
    doubts := jsonb_build_object('rejections', rejections);
    IF rejections IS NULL THEN
        RETURN '{}';
    ELSIF basis -> 'precedes_unshown_guard' = 'true' THEN
        hidden_writers := muster.filter_hidden_writers(rejections);
        IF hidden_writers IS NOT NULL AND basis -> 'has_unshown_guard' = 'true' THEN
            doubts['hidden_writers'] := hidden_writers;
        END IF;
        IF hidden_writers IS NOT NULL OR EXISTS (SELECT FROM muster.mutations WHERE statements @> '[{"action": "Call"}]') THEN
            doubts['may_precede_doubt'] := 'true';
        END IF;
    END IF;
    RETURN doubts;
END $$;
CREATE FUNCTION muster.describe_effect_scope(statements jsonb) RETURNS jsonb
    LANGUAGE plpgsql
    AS $$
DECLARE
    counted_ids oid[];
BEGIN
    IF statements @> '[{"action": "Call"}]' THEN
        RETURN '{"counts_every_table": true}';
    END IF;
    SELECT CASE WHEN bool_or(own -> 'row_count' <> 'null' OR own -> 'has_conflict_clause' = 'true') THEN array_agg(DISTINCT id) END
    INTO counted_ids
    FROM jsonb_array_elements(statements) AS own, CAST(to_regclass(own ->> 'table') AS oid) AS id WHERE id IS NOT NULL;
    IF counted_ids IS NULL AND NOT statements @> '[{"key": null}]' THEN
        RETURN NULL;
    END IF;
    RETURN (
        SELECT jsonb_build_object(
            'counted_ids', counted_ids::text, 'has_members', bool_or(relkind = 'p' OR relhassubclass),
            'names', array_agg(relname ORDER BY relname)::text)
        FROM pg_class WHERE oid = ANY (counted_ids));
END $$;
CREATE FUNCTION muster.describe_hidden_guards(mutation_id bigint) RETURNS jsonb
    LANGUAGE plpgsql STABLE
    AS $$
DECLARE
    mutation record := (SELECT deployed FROM muster.find_mutation(mutation_id) AS deployed);
BEGIN
    RETURN (
        SELECT nullif(jsonb_strip_nulls(jsonb_build_object(
            'has_function', nullif(bool_or(statement -> 'has_arguments' = 'true' AND muster.calls_reading_function(statement, binding)
                OR NOT mutation.applies_after_restore AND muster.compares_stored_version(statement)), false),
            'trigger_arguments', jsonb_agg(DISTINCT number) FILTER (WHERE number IS NOT NULL AND NOT mutation.applies_after_restore),
            'records_versions', nullif(bool_or(
                NOT mutation.applies_after_restore AND statement ->> 'action' = 'Update' AND statement -> 'has_unknown_targets' = 'false'
                AND muster.has_triggers(to_regclass(statement ->> 'table'), muster.get_events(statement))), false))), '{}')
        FROM ROWS FROM (jsonb_array_elements(mutation.statements), jsonb_array_elements(mutation.bindings)) AS parts (statement, binding)
        LEFT JOIN jsonb_array_elements(statement -> 'written_arguments') AS number ON NOT EXISTS (
            -- A reference and the key of a new row are no versions.
            SELECT FROM pg_constraint JOIN pg_attribute ON attrelid = conrelid AND attnum = ANY (conkey)
            WHERE conrelid = to_regclass(statement ->> 'table') AND statement -> 'inserted_arguments' -> attname::text = number
              AND (contype = 'f' OR contype = 'p' AND cardinality(conkey) = 1)
        ) AND (statement -> 'role' <> 'null'
            OR muster.has_triggers(to_regclass(statement ->> 'table'), muster.get_events(statement))
            OR EXISTS (SELECT FROM muster.list_called_functions(muster.list_table_expressions(statement)) AS routine
                       WHERE provolatile <> 'i' AND pronargs > 0 AND NOT muster.is_native(routine))));
END $$;
CREATE FUNCTION muster.describe_lost_write(checks jsonb, device uuid) RETURNS jsonb
    LANGUAGE plpgsql
    SET plan_cache_mode TO 'force_generic_plan'
    AS $$
DECLARE
    -- A device has no time for the writes that version 0.1.0 confirmed.
    decided_us bigint := nullif((checks -> 'latest_us')::bigint, 0);
    earliest_us bigint := coalesce(checks -> 'earliest_us', checks -> 'known_at_us');
    -- A replay can have been decided in a later history than that of its position. Without the epoch, it has seen no other replay.
    own_epoch bigint := checks ->> CASE WHEN checks ? 'latest_us' THEN 'first_epoch' ELSE 'known_epoch' END;
BEGIN
    RETURN jsonb_build_object(
        'device', device, 'decided_us', decided_us, 'earliest_us', earliest_us, 'has_seen_time', checks ? 'has_seen_time',
        'start_us', greatest(coalesce(muster.get_epoch_time(own_epoch), muster.get_empty_basis()), (
            SELECT muster.get_microseconds(max(declared_at)) FROM muster.restores WHERE muster.get_microseconds(declared_at) < earliest_us)),
        'branched_at_us', (
            SELECT min(branched_at_us) FROM muster.lost_branches
            WHERE CASE WHEN own_epoch IS NULL THEN muster.get_epoch_time(first_epoch) < coalesce(decided_us, earliest_us)
                                                   AND NOT checks ?| '{is_in_doubt,is_current}'
                       ELSE own_epoch BETWEEN first_epoch AND last_epoch AND own_epoch NOT IN (SELECT epoch FROM muster.clock_marks) END),
        'known_at_us', CASE WHEN checks ? 'latest_us' THEN coalesce(decided_us, muster.get_microseconds(muster.find_backup_time()), 0)
                            ELSE earliest_us END);
END $$;
CREATE FUNCTION muster.describe_object(class_id oid, object_id oid) RETURNS jsonb
    LANGUAGE sql STABLE
    RETURN (SELECT jsonb_build_object('kind', pg_identify_object.type, 'schema', pg_identify_object.schema, 'name', split_part(pg_identify_object.identity, '('::text, 1), 'identity', pg_identify_object.identity) AS jsonb_build_object FROM pg_identify_object(describe_object.class_id, describe_object.object_id, 0) pg_identify_object(type, schema, name, identity));
CREATE FUNCTION muster.describe_observer(routine pg_proc) RETURNS jsonb
    LANGUAGE sql STABLE
    RETURN CASE WHEN (((routine).oid < (16384)::oid) AND ((routine).proname = ANY (ARRAY['nextval'::name, 'current_setting'::name]))) THEN '{}'::jsonb ELSE jsonb_build_object('schema', (SELECT pg_namespace.nspname FROM pg_namespace WHERE (pg_namespace.oid = (describe_observer.routine).pronamespace)), 'name', (routine).proname) END;
CREATE FUNCTION muster.describe_rejections(listed jsonb) RETURNS jsonb
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
    IF jsonb_array_length(listed) >= 128 THEN
        WITH streams AS MATERIALIZED (
            SELECT stream_id, min(sequence) AS first_sequence, min(rejected_at) AS first_time
            FROM jsonb_populate_recordset(NULL::muster.rejections, listed) GROUP BY 1)
        SELECT CASE WHEN count(*) < 2000 THEN jsonb_agg(later) ELSE '[{}]' END INTO listed FROM (
            SELECT own.* FROM muster.rejections AS own LEFT JOIN streams USING (stream_id)
            WHERE (subject, device_id) = (listed #>> '{0,subject}', (listed #>> '{0,device_id}')::uuid)
              -- The margin is for the clock of another primary.
              AND (sequence >= first_sequence OR rejected_at >= (
                  SELECT min(other.first_time) - interval '1 hour' FROM streams AS other WHERE other.stream_id <> own.stream_id))
            LIMIT 2000) AS later;
    END IF;
    RETURN (SELECT jsonb_agg(own) FROM jsonb_to_recordset(listed) AS own (code text, mutation text, arguments jsonb, shown_rows jsonb));
END $$;
CREATE FUNCTION muster.describe_skipped_write(mutation_id bigint, arguments text[], row_counts bigint[], call_ids bigint[]) RETURNS jsonb
    LANGUAGE plpgsql STABLE
    AS $_$
DECLARE
    mutation record := (SELECT deployed FROM muster.find_mutation(mutation_id) AS deployed);
    statement jsonb;
    row_count bigint;
BEGIN
    FOR statement, row_count IN
        SELECT * FROM ROWS FROM (jsonb_path_query(mutation.statements, '$[*] ? (exists (@.skippable_columns[*]))'), unnest(row_counts))
    LOOP
        CONTINUE WHEN row_count >= (
            SELECT coalesce(max(CASE WHEN member -> 'is_json' = 'false' THEN cardinality(argument::text[])
                                     WHEN json_typeof(argument::json) = 'array' THEN json_array_length(argument::json) END), 1)
            FROM jsonb_array_elements(statement -> 'list_arguments') AS member, LATERAL (SELECT arguments[(member -> 'number')::integer]) AS a (argument));
        IF EXISTS (SELECT FROM muster.list_skippable_columns(jsonb_build_array(statement))
                   JOIN muster.list_compared_columns(muster.get_cached_outlines()) USING (table_id, column_name))
        THEN
            RETURN jsonb_build_object('code', 'skipped', 'mutation', mutation.name, 'arguments', CASE
                WHEN mutation_id = 0 THEN muster.describe_calls(call_ids, arguments)
                ELSE jsonb_object(mutation.parameter_names, arguments[: cardinality(mutation.parameter_names)]) END);
        END IF;
    END LOOP;
    RETURN NULL;
END $_$;
CREATE FUNCTION muster.describe_type(type_id oid, modifier integer) RETURNS jsonb
    LANGUAGE plpgsql STABLE
    AS $$
DECLARE
    type pg_type;
    is_array boolean := false;
BEGIN
    -- Lower OIDs are those of built-in types, which a node knows.
    WHILE type_id >= 10000 LOOP
        SELECT * INTO type FROM pg_type WHERE oid = type_id;
        IF NOT FOUND THEN
            RETURN NULL;
        ELSIF type.typtype = 'd' THEN
            type_id := type.typbasetype;
            modifier := type.typtypmod;
        ELSIF type.typcategory = 'A' AND type.typelem <> 0 AND NOT is_array THEN
            type_id := type.typelem;
            is_array := true;
        ELSE
            EXIT;
        END IF;
    END LOOP;
    RETURN jsonb_build_object('id', type_id::bigint, 'modifier', modifier, 'is_array', is_array,
        'enum_type', CASE WHEN type.typtype = 'e' THEN jsonb_build_object(
            'name', jsonb_build_object('name', type.typname, 'schema',
                (SELECT nspname FROM pg_namespace WHERE oid = type.typnamespace)),
            'labels', ARRAY(SELECT enumlabel FROM pg_enum WHERE enumtypid = type_id
                            ORDER BY enumsortorder)) END);
END $$;
CREATE FUNCTION muster.detect_restore(known_epoch bigint, known_lsn pg_lsn, known_marked_lsn pg_lsn, known_marked_at_us bigint, earlier_epochs bigint[] DEFAULT NULL::bigint[]) RETURNS boolean
    LANGUAGE plpgsql SECURITY DEFINER
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
DECLARE
    current_epoch bigint := muster.get_epoch();
    known_at_us bigint;
    is_lost boolean;
    is_loaded boolean;
BEGIN
    PERFORM muster.check_node_role();
    PERFORM muster.mark_clock();
    IF known_epoch IN (0, current_epoch) THEN
        RETURN true;
    ELSIF muster.get_epoch_time(known_epoch) IS NOT NULL AND current_epoch < known_epoch THEN
        RETURN false;  -- This server was already running, so the node has followed a copy of it.
    END IF;
    -- A restored cluster can start, and get its declaration, while nodes still follow the old one.
    SELECT greatest(least(known_marked_at_us, (SELECT min(muster.get_epoch_time(epoch)) FROM muster.clock_marks WHERE epoch > known_epoch)),
                    muster.get_microseconds(marked_at), muster.get_epoch_time(known_epoch)),
           epoch IS NULL OR marked_lsn < known_marked_lsn OR muster.read_replay_lsn() < known_lsn AND clock_marks.xmin = own_xid
    INTO known_at_us, is_lost FROM (SELECT) AS one LEFT JOIN muster.clock_marks ON epoch = known_epoch AND NOT is_start;
    is_loaded := (SELECT xmin = own_xid FROM muster.clock_marks WHERE epoch <> current_epoch ORDER BY marked_at DESC LIMIT 1) IS FALSE;
    IF is_lost AND NOT is_loaded THEN
        INSERT INTO muster.detected_restores AS old VALUES (known_epoch, known_at_us)
        ON CONFLICT (epoch) DO UPDATE SET known_at_us = greatest(old.known_at_us, excluded.known_at_us);
    END IF;
    IF NOT (is_loaded OR muster.is_restore_declared(known_at_us) OR known_epoch IN (SELECT epoch FROM muster.detected_restores)) THEN
        -- The node's file is not synced, so it can lack the last minute. An older one proves nothing.
        INSERT INTO muster.complete_epochs SELECT known_epoch
        WHERE greatest(known_marked_at_us, muster.get_epoch_time(known_epoch)) > known_at_us - 60000000 ON CONFLICT DO NOTHING;
        RETURN true;
    END IF;
    RETURN false;
END $$;
CREATE FUNCTION muster.estimate_lost_key_count() RETURNS bigint
    LANGUAGE sql
    AS $$
    SELECT 100000 + greatest(0, least(7 * 86400 * 100, (muster.get_microseconds(clock_timestamp()) - least(
        (SELECT muster.get_microseconds(max(marked_at)) FROM muster.clock_marks
         WHERE NOT is_start AND (marked_at < pg_postmaster_start_time() OR NOT xmin = own_xid)),
        (SELECT muster.get_microseconds(min(marked_at)) FROM muster.clock_marks JOIN muster.detected_restores USING (epoch)
         WHERE NOT is_start AND NOT muster.is_restore_declared(known_at_us)))) / 10000))
$$;
SET default_tablespace = '';
SET default_table_access_method = heap;
CREATE TABLE muster.lost_branches (
    first_epoch bigint NOT NULL,
    last_epoch bigint NOT NULL,
    branched_at_us bigint NOT NULL
);
CREATE FUNCTION muster.exchange_branches(known_branches bigint[], restored_epoch bigint) RETURNS SETOF muster.lost_branches
    LANGUAGE plpgsql SECURITY DEFINER
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
DECLARE
    current_epoch bigint := muster.get_epoch();
BEGIN
    PERFORM muster.check_node_role();
    RETURN QUERY
    WITH known (first_epoch, last_epoch, branched_at_us, is_kept) AS (
        SELECT known_branches[index], known_branches[index + 1], known_branches[index + 2],
               known_branches[index] IN (SELECT epoch FROM muster.clock_marks)
        FROM generate_series(1, cardinality(known_branches), 3) AS index WHERE known_branches[index] <> 0),
    insertion AS (
        INSERT INTO muster.lost_branches AS old SELECT first_epoch, last_epoch, branched_at_us FROM known
        WHERE NOT is_kept AND EXISTS (
            SELECT FROM muster.clock_marks WHERE epoch <= last_epoch AND muster.get_microseconds(marked_at) > branched_at_us)
        ON CONFLICT (first_epoch) DO UPDATE
        SET last_epoch = greatest(old.last_epoch, excluded.last_epoch), branched_at_us = least(old.branched_at_us, excluded.branched_at_us))
    SELECT first_epoch, CASE WHEN is_kept THEN greatest(last_epoch, current_epoch) ELSE last_epoch END, branched_at_us FROM known
    UNION
    SELECT min(epoch) FILTER (WHERE epoch > restored_epoch), current_epoch,
           coalesce(muster.get_microseconds(max(marked_at) FILTER (WHERE epoch <= restored_epoch)), 0)
    FROM muster.clock_marks HAVING current_epoch > restored_epoch
    ORDER BY 1 DESC LIMIT 4;
END $$;
CREATE PROCEDURE muster.expire_restore_records()
    LANGUAGE plpgsql
    AS $$
DECLARE
    watched_id regclass;
BEGIN
    IF EXISTS (SELECT FROM muster.restores WHERE declared_at > now() - interval '30 days') THEN
        RETURN;
    END IF;
    DELETE FROM muster.recovered_versions WHERE recorded_at < now() - interval '30 days';
    FOR watched_id IN SELECT tgrelid FROM pg_trigger JOIN pg_class ON pg_class.oid = tgrelid
                      WHERE tgname = 'muster_deletion' AND pg_has_role(relowner, 'USAGE')
    LOOP
        EXECUTE format('DROP TRIGGER muster_deletion ON %s', watched_id);
    END LOOP;
END $$;
CREATE FUNCTION muster.export_verdicts(device_subject text, device uuid) RETURNS text
    LANGUAGE sql STABLE
    AS $$
    SELECT jsonb_build_object(
        'database_id', (SELECT id FROM muster.database_ids WHERE is_own),
        'shard_key', (SELECT coalesce(last_key, shard_key) FROM muster.shard_devices
                      WHERE (subject, device_id) = (device_subject, device)),
        'streams', ARRAY(SELECT s FROM muster.write_streams AS s WHERE (subject, device_id) = (device_subject, device)),
        'rejections', ARRAY(SELECT r FROM muster.rejections AS r WHERE (subject, device_id) = (device_subject, device)),
        'effects', ARRAY(SELECT e FROM muster.write_effects AS e WHERE (subject, device_id) = (device_subject, device)),
        'claim_sets', ARRAY(SELECT c FROM muster.claim_sets AS c WHERE (subject, device_id) = (device_subject, device)),
        'waits', ARRAY(SELECT w FROM muster.waiting_writes AS w WHERE (subject, device_id) = (device_subject, device)),
        'origins', ARRAY(SELECT o FROM muster.stream_origins AS o WHERE (subject, device_id) = (device_subject, device)))::text
$$;
CREATE FUNCTION muster.extend_xid(id xid) RETURNS bigint
    LANGUAGE sql STRICT
    RETURN ((((pg_current_xact_id())::text)::bigint + age((pg_current_xact_id())::xid)) - age(id));
CREATE FUNCTION muster.filter_hidden_writers(rejections jsonb) RETURNS jsonb
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
    RETURN (
        WITH names AS MATERIALIZED (
            SELECT jsonb_agg(rejection) AS members FROM jsonb_array_elements(muster.split_transactions(rejections)) AS rejection
            GROUP BY rejection -> 'mutation', ARRAY(SELECT jsonb_object_keys(nullif(rejection -> 'arguments', 'null'))))
        SELECT jsonb_agg(member) FROM (
            SELECT members FROM names WHERE EXISTS (
                SELECT FROM muster.list_rejected_calls(jsonb_build_array(members -> 0))
                WHERE muster.calls_writing_function(statement) OR muster.has_triggers(to_regclass(statement ->> 'table'), muster.get_events(statement)))
            OFFSET 0) AS writers, jsonb_array_elements(members) AS member);
END $$;
CREATE FUNCTION muster.find_backup_end(marked_at_us bigint, committed_at_us bigint) RETURNS bigint
    LANGUAGE plpgsql STABLE
    AS $$
DECLARE
    -- A server that gets a dump or a moved key, or that is promoted, may have started before the mark.
    next_epoch_us bigint := (
        SELECT min(coalesce(muster.get_epoch_time(epoch), 0)) FROM muster.clock_marks WHERE muster.get_microseconds(marked_at) > marked_at_us);
BEGIN
    RETURN greatest(marked_at_us, (
        SELECT muster.get_microseconds(max(greatest(marked_at, muster.find_commit_time(xmin)))) FROM muster.push_marks
        WHERE xmin = own_xid AND muster.get_microseconds(started_at) <= marked_at_us AND muster.get_microseconds(marked_at) < next_epoch_us),
        least(coalesce(committed_at_us, marked_at_us), muster.get_microseconds(pg_postmaster_start_time()), next_epoch_us));
END $$;
CREATE FUNCTION muster.find_backup_time() RETURNS timestamp with time zone
    LANGUAGE sql
    AS $$
    SELECT max(marked_at) FROM muster.clock_marks
    WHERE NOT is_start AND (marked_at < (SELECT min(declared_at) FROM muster.restores)) IS NOT FALSE AND epoch <> muster.get_epoch()
$$;
CREATE FUNCTION muster.find_backup_xids(table_id oid, known_at_us bigint, OUT marked_xid bigint, OUT finished_xid bigint, OUT loaded_xid bigint) RETURNS record
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
    SELECT max(next_xid) FILTER (WHERE NOT is_loaded), max(marks.finished_xid), max(next_xid) FILTER (WHERE is_loaded) FROM (
        SELECT marked_at, next_xid, clock_marks.finished_xid, false AS is_loaded FROM muster.clock_marks WHERE xmin = own_xid
        UNION ALL SELECT marked_at, next_xid, NULL, false FROM muster.push_marks WHERE xmin = own_xid
        UNION ALL SELECT muster.find_dump_time(known_at_us), next_xid, NULL, true FROM muster.load_marks
        WHERE load_marks.table_id = find_backup_xids.table_id AND xmin = own_xid) AS marks
    WHERE muster.get_microseconds(marked_at) <= known_at_us AND pg_snapshot_xmax(pg_current_snapshot())::text::bigint - next_xid < 2147483648
    INTO marked_xid, finished_xid, loaded_xid;
END $$;
CREATE FUNCTION muster.find_changed_rows(table_id regclass, row_count bigint, is_removed boolean) RETURNS jsonb
    LANGUAGE plpgsql STABLE SECURITY DEFINER
    SET search_path TO 'pg_catalog', 'pg_temp'
    SET row_security TO 'off'
    SET jit TO 'off'
    AS $_$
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
END $_$;
CREATE FUNCTION muster.find_column_sequence(key pg_attribute) RETURNS oid
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
    RETURN (
        SELECT min(sequence_id) FROM pg_attribute JOIN muster.list_sequence_uses() ON (table_id, column_number) = (attrelid, attnum)
        WHERE attrelid = coalesce(pg_partition_root(key.attrelid)::oid, key.attrelid) AND attname = key.attname
          AND (atthasdef OR attidentity <> '') HAVING bool_and(is_direct));
END $$;
CREATE FUNCTION muster.find_commit_time(id xid) RETURNS timestamp with time zone
    LANGUAGE sql
    RETURN CASE WHEN (current_setting('track_commit_timestamp'::text))::boolean THEN pg_xact_commit_timestamp(id) ELSE NULL::timestamp with time zone END;
CREATE FUNCTION muster.find_conflict(trace jsonb, lost_write jsonb, timeout interval) RETURNS jsonb
    LANGUAGE plpgsql STABLE SECURITY DEFINER
    SET search_path TO 'pg_catalog', 'pg_temp'
    SET row_security TO 'off'
    SET plan_cache_mode TO 'force_generic_plan'
    AS $$
DECLARE
    range_sql CONSTANT text := 'ctid >= ''(%s,0)'' AND ctid < ''(%s,0)''';
    chunk_page_count CONSTANT integer := 256;
    deadline timestamptz := clock_timestamp() + timeout;
    used record;
    key_columns name[];
    chunk record;
    inspected record;
    has_newer_row boolean;
    changed_count bigint;
    end_page bigint;
    lost_key_count bigint;
    rekeyed_ids oid[] := '{}';
    basis_us bigint;
BEGIN
    PERFORM muster.check_node_role();
    FOR used IN
        SELECT * FROM jsonb_to_recordset(trace -> 'tables')
        AS tables (id oid, updated bigint, deleted bigint, unlocked_count bigint, pages bigint[], tuples tid[], is_whole boolean, is_opaque boolean)
    LOOP
        trace['conflict'] := to_jsonb(used.id::regclass::text);
        IF used.is_opaque THEN
            RETURN trace;
        END IF;
        key_columns := CASE WHEN used.updated > 0 THEN muster.list_reissuable_columns(used.id, lost_write) WHEN used.deleted > 0 THEN '{}' END;
        SELECT bool_or(result.has_newer_row) AS has_newer_row, coalesce(sum(result.changed_count), 0) AS changed_count,
               coalesce(sum(result.lost_key_count), 0) AS lost_key_count, min(result.basis_us) AS basis_us INTO inspected
        FROM (SELECT format('ctid = ANY (%L)', used.tuples) WHERE used.tuples IS NOT NULL
              UNION ALL SELECT format(range_sql, page, page + 1) FROM unnest(used.pages) AS page) AS ranges (condition),
             muster.inspect_rows(used.id, condition, key_columns, lost_write) AS result;
        IF inspected.has_newer_row THEN
            RETURN trace;
        END IF;
        lost_key_count := inspected.lost_key_count;
        basis_us := least(basis_us, inspected.basis_us);
        -- ON CONFLICT in a function reads or changes a row that no predicate lock names. So does a second change of one row.
        IF used.is_whole OR used.unlocked_count > 0 OR inspected.changed_count < used.updated + used.deleted THEN
            SELECT false, 0, 0 INTO has_newer_row, changed_count, lost_key_count;
            end_page := pg_relation_size(used.id) / current_setting('block_size')::integer;
            WHILE end_page > 0 LOOP
                chunk := muster.inspect_rows(used.id, format(range_sql, greatest(end_page - chunk_page_count, 0), end_page), key_columns, lost_write);
                end_page := end_page - chunk_page_count;
                IF chunk.has_newer_change OR chunk.has_newer_row AND used.is_whole OR end_page > 0 AND clock_timestamp() > deadline THEN
                    RETURN trace;
                END IF;
                SELECT has_newer_row OR chunk.has_newer_row, changed_count + chunk.changed_count, lost_key_count + chunk.lost_key_count,
                       least(basis_us, chunk.basis_us)
                INTO has_newer_row, changed_count, lost_key_count, basis_us;
            END LOOP;
            -- A row that was read without a lock and not changed can be any.
            IF has_newer_row AND changed_count - inspected.changed_count < used.unlocked_count THEN
                RETURN trace;
            END IF;
        END IF;
        IF lost_key_count > 0 THEN
            rekeyed_ids := rekeyed_ids || used.id;
        END IF;
    END LOOP;
    RETURN trace - 'conflict' || jsonb_build_object('rekeyed_ids', rekeyed_ids::text, 'basis_us', basis_us);
EXCEPTION WHEN insufficient_privilege THEN
    IF NOT trace ? 'conflict' THEN
        RAISE;
    END IF;
    RETURN trace;
END $$;
CREATE FUNCTION muster.find_constraint_doubt(mutation_id bigint, write_arguments text[], rejections jsonb, OUT is_in_doubt boolean, OUT trial_numbers jsonb) RETURNS record
    LANGUAGE plpgsql STABLE
    SET plan_cache_mode TO 'force_generic_plan'
    AS $$
BEGIN
    WITH rejected AS MATERIALIZED (SELECT * FROM muster.list_rejected_calls(rejections)),
    forms AS MATERIALIZED (
        SELECT statement, to_regclass(statement ->> 'table')::oid AS id, muster.has_triggers(to_regclass(statement ->> 'table'), events) AS has_trigger,
               muster.calls_writing_function(statement) OR muster.has_triggers(to_regclass(statement ->> 'table'), events, true) AS is_hidden_writer
        FROM (SELECT DISTINCT statement FROM rejected) AS statements, muster.get_events(statement) AS events)
    SELECT bool_or(trial_number IS NULL), jsonb_agg(DISTINCT trial_number) FILTER (WHERE trial_number IS NOT NULL) INTO is_in_doubt, trial_numbers
    FROM muster.list_constraint_guards(mutation_id) AS guard LEFT JOIN pg_attribute ON (attrelid, attnum) = (guard.table_id, column_number)
    WHERE is_active AND EXISTS (
        SELECT FROM forms WHERE statement IS NULL OR counts_hidden_writers AND is_hidden_writer
        OR id IN (SELECT origin.table_id FROM muster.list_column_origins(guard.table_id, '*') AS origin)
            AND (attname IS NULL OR statement ->> 'action' = 'Insert' OR counts_hidden_writers AND has_trigger
                 OR (statement -> 'written' || (statement -> 'skippable_columns')) ? attname)
            AND EXISTS (SELECT FROM rejected WHERE rejected.statement = forms.statement AND (code ^@ ANY (rejection_codes)) IS NOT FALSE
                        AND NOT muster.has_other_key(rejected.statement, arguments, row_statement, write_arguments)));
END $$;
CREATE FUNCTION muster.find_dump_time(known_at_us bigint) RETURNS timestamp with time zone
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
    RETURN (
        SELECT coalesce(max(marked_at), 'epoch') FROM muster.clock_marks WHERE NOT xmin = own_xid AND (
            EXISTS (SELECT FROM muster.detected_restores AS detected WHERE detected.known_at_us >= find_dump_time.known_at_us)
            OR EXISTS (SELECT FROM muster.restores WHERE muster.get_microseconds(declared_at) BETWEEN known_at_us AND (
                SELECT min(muster.get_epoch_time(epoch)) FROM muster.clock_marks WHERE xmin = own_xid))));
END $$;
CREATE FUNCTION muster.find_known_time(checks jsonb) RETURNS bigint
    LANGUAGE plpgsql
    AS $$
DECLARE
    known_epoch bigint := checks -> 'known_epoch';
    moved_at_us bigint := (SELECT known_at_us FROM muster.moved_epochs WHERE epoch = known_epoch);
    marked_at_us bigint := coalesce(
        (SELECT muster.get_microseconds(marked_at) FROM muster.clock_marks WHERE epoch = known_epoch AND NOT is_start),
        muster.get_epoch_time(known_epoch), muster.get_microseconds(muster.find_backup_time()), 0);
    is_lost boolean := (
        SELECT CASE WHEN bool_or(NOT is_kept) THEN true WHEN count(is_kept) = count(*) AND count(*) > 0 THEN false END
        FROM jsonb_to_recordset(checks -> 'known_commits') AS commits (epoch bigint, lsn numeric, xid bigint, time_us bigint),
             muster.has_commit(epoch, '0/0'::pg_lsn + lsn, xid, time_us) AS is_kept);
BEGIN
    IF moved_at_us IS NOT NULL THEN
        RETURN muster.find_backup_end(moved_at_us, NULL);
    -- Position::UNKNOWN, which may precede any restore.
    ELSIF known_epoch = 1 THEN
        is_lost := EXISTS (TABLE muster.restores) OR EXISTS (TABLE muster.detected_restores);
    ELSIF is_lost IS NULL THEN
        is_lost := muster.may_lack_position(known_epoch, (checks ->> 'known_lsn')::numeric, marked_at_us);
    END IF;
    RETURN CASE WHEN is_lost THEN muster.find_backup_end(marked_at_us, (checks #>> '{known_commits,0,time_us}')::bigint) END;
END $$;
CREATE FUNCTION muster.find_later_deletion(tables jsonb, lost_write jsonb) RETURNS text
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
    RETURN (
        SELECT min(id::regclass::text) FROM jsonb_to_recordset(tables) AS used (id oid, inserted bigint), muster.list_ancestors(id) AS ancestor_id
        WHERE CASE WHEN inserted > 0 AND muster.list_natural_key_columns(id) IS NOT NULL THEN
            NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = ancestor_id AND tgname = 'muster_deletion' AND tgenabled = 'A')
            OR EXISTS (SELECT FROM muster.deletions
                       WHERE (table_id = ancestor_id OR table_name = muster.format_relation(ancestor_id))
                         AND deleted_at_us > (lost_write -> 'earliest_us')::bigint
                         AND device_id IS DISTINCT FROM (lost_write ->> 'device')::uuid) END);
END $$;
CREATE FUNCTION muster.find_mutation(mutation_id bigint) RETURNS TABLE(name text, parameter_names text[], statements jsonb, column_lists text[], bindings jsonb, applies_after_restore boolean, schema_hash bytea)
    LANGUAGE sql STABLE ROWS 1
    AS $$
    SELECT name, parameter_names, statements, column_lists, bindings, applies_after_restore, schema_hash FROM muster.mutations WHERE id = mutation_id
    UNION ALL
    SELECT * FROM jsonb_to_record(muster.compose_transaction()) AS own (
        name text, parameter_names text[], statements jsonb, column_lists text[], bindings jsonb, applies_after_restore boolean, schema_hash bytea)
    WHERE mutation_id = 0
$$;
CREATE FUNCTION muster.find_reported_argument(mutation_id bigint, arguments text[], state text) RETURNS text
    LANGUAGE plpgsql
    AS $$
DECLARE
    suffix CONSTANT text := 'qzq';
    failure record := muster.try_mutation(mutation_id, arguments);
    attempt record;
    index integer;
    part text;
    changed_arguments text[];
BEGIN
    FOR index, part IN
        SELECT number, candidate FROM muster.find_mutation(mutation_id), unnest(arguments, parameter_names) WITH ORDINALITY AS parameters (argument, parameter_name, number),
            LATERAL (SELECT argument UNION SELECT (regexp_matches(argument, '\w+', 'g'))[1]) AS candidates (candidate)
        WHERE failure.state = state AND NOT starts_with(parameter_name, 'auth_')
          AND strpos(lower(failure.message), lower(candidate)) > 0
        ORDER BY length(candidate) DESC LIMIT 32
    LOOP
        changed_arguments := arguments;
        changed_arguments[index] := CASE part WHEN arguments[index] THEN part || suffix
            ELSE regexp_replace(arguments[index], '\m' || part || '\M', part || suffix, 'g') END;
        attempt := muster.try_mutation(mutation_id, changed_arguments);
        IF attempt.state = state AND attempt.message <> failure.message AND replace(lower(attempt.message), suffix, '') = replace(lower(failure.message), suffix, '') THEN
            RETURN part;
        END IF;
    END LOOP;
    RETURN NULL;
END $$;
CREATE FUNCTION muster.find_seen_time(basis jsonb) RETURNS bigint
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
    RETURN coalesce((
        SELECT muster.get_microseconds(marked_at) FROM muster.position_times
        WHERE epoch = (basis -> 'epoch')::bigint AND lsn <= '0/0'::pg_lsn + (basis -> 'lsn')::numeric ORDER BY lsn DESC LIMIT 1), 0);
END $$;
CREATE FUNCTION muster.find_undeclared_loss(commit_epoch bigint, commit_lsn pg_lsn, commit_xid bigint, committed_at_us bigint) RETURNS bigint
    LANGUAGE plpgsql
    AS $$
DECLARE
    next_epoch bigint;
    lost_after_us bigint;
BEGIN
    IF muster.has_commit(commit_epoch, commit_lsn, commit_xid, committed_at_us) IS NOT FALSE THEN
        RETURN NULL;
    END IF;
    next_epoch := (SELECT min(epoch) FROM muster.clock_marks WHERE epoch > commit_epoch);
    lost_after_us := least(committed_at_us, muster.get_epoch_time(next_epoch));
    RETURN CASE WHEN next_epoch IS NOT NULL AND NOT muster.is_restore_declared(lost_after_us) AND NOT EXISTS (
        SELECT FROM muster.clock_marks WHERE epoch < commit_epoch AND muster.get_microseconds(marked_at) > committed_at_us)
    THEN lost_after_us END;
END $$;
CREATE FUNCTION muster.find_version_basis(row_xid xid, table_id oid, lost_write jsonb, marked_xid bigint, finished_xid bigint, loaded_xid bigint) RETURNS bigint
    LANGUAGE plpgsql STABLE
    SET plan_cache_mode TO 'force_generic_plan'
    AS $$
BEGIN
    IF muster.is_xid_before(row_xid, loaded_xid) AND lost_write -> 'branched_at_us' = 'null'
        OR muster.is_committed_by(row_xid, muster.get_shared_time(lost_write), marked_xid, finished_xid)
    THEN
        RETURN muster.get_empty_basis();
    END IF;
    RETURN (
        SELECT min(own_basis_us) FROM muster.recovered_versions, muster.find_commit_time(row_xid) AS committed_at, LATERAL (
            SELECT CASE WHEN device_id = (lost_write ->> 'device')::uuid THEN basis_us
                        WHEN decided_at_us < (lost_write -> 'earliest_us')::bigint THEN least(basis_us, decided_at_us) END) AS basis (own_basis_us)
        WHERE id = (SELECT muster.extend_xid(row_xid)) AND table_id = ANY (table_ids) AND own_basis_us >= (lost_write -> 'start_us')::bigint
          AND (is_seen OR lost_write -> 'has_seen_time' = 'false')
          -- A subtransaction has the commit time of its transaction, but two transactions can commit in one microsecond.
          AND (xmin = row_xid OR muster.find_commit_time(xmin) = committed_at AND NOT EXISTS (
              SELECT FROM unnest(concurrent_xids) AS other_xid WHERE muster.find_commit_time(other_xid) = committed_at)));
END $$;
CREATE FUNCTION muster.format_argument(parameter_use jsonb, argument text) RETURNS text
    LANGUAGE plpgsql
    AS $$
BEGIN
    RETURN (
        SELECT format(
            '(%L::%s%s)',
            CASE WHEN parameter_use ->> 'type' = 'timestamp' AND type_name LIKE 'timestamp%'
                 THEN regexp_replace(argument, '(\d\d:\d\d:[\d.]+)', '\1+00', 'g') ELSE argument END,
            type_name, parameter_use ->> 'dimensions')
        FROM muster.resolve_argument_type(parameter_use) AS type_name);
END $$;
CREATE FUNCTION muster.format_code(code text) RETURNS text
    LANGUAGE sql IMMUTABLE
    RETURN COALESCE((code || chr(31)), ''::text);
CREATE FUNCTION muster.format_column_lists(statements jsonb) RETURNS text[]
    LANGUAGE sql STABLE
    RETURN ARRAY(SELECT (SELECT (('('::text || string_agg(quote_ident((columns.attname)::text), ', '::text ORDER BY columns.attnum)) || ')'::text) FROM (SELECT pg_attribute.attname, pg_attribute.attnum FROM pg_attribute WHERE ((pg_attribute.attrelid = (to_regclass((s.statement ->> 'table'::text)))::oid) AND (pg_attribute.attnum > 0) AND (NOT pg_attribute.attisdropped)) ORDER BY pg_attribute.attnum LIMIT COALESCE(((s.statement ->> 'unlisted_count'::text))::integer, 0)) columns) FROM jsonb_array_elements(format_column_lists.statements) WITH ORDINALITY s(statement, number) ORDER BY s.number);
CREATE FUNCTION muster.format_condition(columns jsonb) RETURNS text
    LANGUAGE plpgsql IMMUTABLE
    AS $$
BEGIN
    RETURN (SELECT coalesce(string_agg(format('%I = %L', key, value), ' AND '), 'true') FROM jsonb_each_text(columns));
END $$;
CREATE FUNCTION muster.format_constraint_modes(statements jsonb, reaches_any_table boolean) RETURNS text
    LANGUAGE plpgsql STABLE
    AS $$
DECLARE
    names name[] := CASE WHEN reaches_any_table THEN ARRAY(SELECT conname FROM pg_constraint WHERE condeferrable) ELSE ARRAY(
        SELECT (SELECT conname FROM pg_constraint WHERE oid = tgconstraint) FROM jsonb_array_elements(statements) AS statement
        JOIN pg_trigger ON tgrelid = to_regclass(statement ->> 'table') WHERE tgdeferrable) END;
BEGIN
    IF names = '{}' THEN
        RETURN NULL;
    END IF;
    RETURN (
        SELECT concat('SET CONSTRAINTS ALL DEFERRED', '; SET CONSTRAINTS ' || string_agg(name, ', ' ORDER BY name) || ' IMMEDIATE') FROM (
            SELECT format('%s.%I', connamespace::regnamespace, conname) FROM pg_constraint
            WHERE condeferrable AND conname = ANY (names) AND has_schema_privilege(connamespace, 'USAGE')
            -- SET CONSTRAINTS acts on every constraint of a name, so a name stays deferred if one of them is.
            GROUP BY connamespace, conname HAVING NOT bool_or(condeferred)) AS constraints (name));
END $$;
CREATE FUNCTION muster.format_failing_condition(input_sql text) RETURNS text
    LANGUAGE sql IMMUTABLE
    RETURN (('pg_catalog.to_tsvector(''pg_catalog.simple'', pg_catalog.concat('::text || input_sql) || '))::text::boolean'::text);
CREATE FUNCTION muster.format_relation(id oid) RETURNS text
    LANGUAGE sql STABLE
    RETURN (pg_identify_object(('pg_class'::regclass)::oid, id, 0)).identity;
CREATE FUNCTION muster.format_statement(part jsonb, arguments text[], assumptions jsonb, column_list text) RETURNS text
    LANGUAGE plpgsql
    AS $$
BEGIN
    RETURN (
        SELECT coalesce(string_agg((own ->> 'prefix') || CASE
            WHEN own ? 'number' THEN muster.format_argument(own, arguments[(own ->> 'number')::integer])
            WHEN own ? 'is_column_list' THEN coalesce(column_list, '')
            WHEN own ? 'assumed_comparison' THEN (assumptions -> 'true_comparisons' ? (own ->> 'assumed_comparison'))::text
            WHEN own ? 'traced_columns' THEN muster.format_trial_relation(own, assumptions)
            WHEN muster.is_traced(own, assumptions) THEN 'false'
            WHEN own -> 'open_comparison' = 'null' AND assumptions -> 'keeps_equalities' = 'true' THEN 'false'
            ELSE coalesce(muster.format_written_test(own, arguments, assumptions -> 'rejected_statements'), 'false')
        END, '' ORDER BY position), '') || (part ->> 'suffix')
        FROM jsonb_array_elements(part -> 'uses') WITH ORDINALITY AS u (own, position));
END $$;
CREATE FUNCTION muster.format_traced_relation(relation_id regclass, rejected_rows jsonb, has_role boolean) RETURNS text
    LANGUAGE plpgsql STABLE STRICT
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $_$
DECLARE
    rule_id oid := (SELECT oid FROM pg_rewrite WHERE ev_class = relation_id AND ev_type = '1');
    definition text;
    input record;
    pattern text;
    input_queries text[] := '{}';
BEGIN
    IF rule_id IS NULL THEN
        RETURN muster.format_traced_table(relation_id, (
            SELECT jsonb_agg(own) FROM jsonb_array_elements(rejected_rows) AS own
            WHERE own -> 'table_ids' ?| ARRAY(SELECT table_id::text FROM muster.list_column_origins(relation_id, '*'))));
    END IF;
    -- Under this search_path, every table has its schema. Keywords are in upper case, and aliases are not.
    definition := replace(rtrim(pg_get_viewdef(relation_id), ';'), '%', '%%');
    FOR input IN
        SELECT c.oid AS id, c.oid::regclass::text AS name, relname, muster.format_traced_relation(c.oid, rejected_rows, has_role) AS query
        FROM pg_class AS c WHERE c.oid <> relation_id AND c.oid = ANY (ARRAY(
            SELECT refobjid FROM pg_depend WHERE (classid, objid, refclassid) = ('pg_rewrite'::regclass, rule_id, 'pg_class'::regclass)))
    LOOP
        CONTINUE WHEN input.query IS NULL;
        pattern := '(?<=[ (])' || regexp_replace(replace(input.name, '%', '%%'), '[[:punct:]]', '\\\&', 'g');
        -- A view reads with the policies of its owner, and a materialized view has older rows. The range tables of the
        -- rule must have the input exactly as often as the text has its name, or a replacement would miss or invent a use.
        IF has_role OR (SELECT relkind <> 'v' FROM pg_class WHERE oid = relation_id)
            OR regexp_count(definition, pattern || '(?![\w$"])') IS DISTINCT FROM
               (SELECT nullif(muster.count_table_uses(ev_action, input.id), 0) FROM pg_rewrite WHERE oid = rule_id)
        THEN
            RAISE 'view % cannot be traced', relation_id USING ERRCODE = 'MU000';
        END IF;
        input_queries := input_queries || ARRAY[input.query, input.relname::text];
        definition := regexp_replace(definition, pattern || '(?= [a-z_"])', format('(%%%s$s)', cardinality(input_queries) - 1), 'g');
        definition := regexp_replace(definition, pattern || '(?![\w$"])',
                                     format('(%%%s$s) %%%s$I', cardinality(input_queries) - 1, cardinality(input_queries)), 'g');
    END LOOP;
    RETURN CASE WHEN input_queries <> '{}' THEN format(definition, VARIADIC input_queries) END;
END $_$;
CREATE FUNCTION muster.format_traced_table(table_id regclass, rejected_rows jsonb) RETURNS text
    LANGUAGE plpgsql STABLE STRICT
    AS $_$
BEGIN
    RETURN (
        WITH columns AS (SELECT * FROM pg_attribute WHERE attrelid = table_id AND attnum > 0 AND NOT attisdropped),
        groups AS (
            SELECT jsonb_agg(own -> 'values') AS members FROM jsonb_array_elements(rejected_rows) AS own
            GROUP BY ARRAY(SELECT jsonb_object_keys(own -> 'values'))),
        updates AS (
            SELECT name, string_agg(DISTINCT coalesce(condition, 'true'), ' OR ') AS condition
            FROM jsonb_array_elements(rejected_rows) AS own, jsonb_array_elements_text(own -> 'updated') AS name,
                 LATERAL (SELECT string_agg(format('%I = %L', key, value), ' AND ') FROM jsonb_each_text(own -> 'key')) AS k (condition)
            GROUP BY name)
        SELECT string_agg(format(
            'SELECT %s FROM pg_catalog.jsonb_array_elements(%L) AS muster_row WHERE %s UNION ALL ', (
                SELECT string_agg(format(
                    CASE WHEN members -> 0 ? attname THEN '(muster_row ->> %1$L)::%2$s AS %1$I' ELSE '(%3$s)::text::%2$s AS %1$I' END,
                    attname, format_type(atttypid, atttypmod), muster.format_failing_condition('muster_row')), ', ' ORDER BY attnum)
                FROM columns),
            members, muster.format_failing_condition('muster_row')), '') || (
                SELECT format('SELECT %s FROM %s', string_agg(format(
                    CASE WHEN condition IS NULL THEN '%I' ELSE 'CASE WHEN CASE WHEN %2$s THEN %3$s ELSE true END THEN %1$I END' END,
                    attname, condition, muster.format_failing_condition(quote_ident(attname))), ', ' ORDER BY attnum), table_id)
                FROM columns LEFT JOIN updates ON name = attname)
        FROM groups);
END $_$;
CREATE FUNCTION muster.format_trial_relation(relation_use jsonb, assumptions jsonb) RETURNS text
    LANGUAGE plpgsql STABLE
    AS $$
DECLARE
    relation_id oid;
    rejected_rows jsonb;
    query text;
BEGIN
    IF NOT muster.is_traced(relation_use, assumptions) THEN
        RETURN relation_use ->> 'table';
    END IF;
    relation_id := to_regclass(relation_use ->> 'table');
    WITH origins AS MATERIALIZED (
        SELECT DISTINCT table_id, origin_name FROM jsonb_array_elements_text(relation_use -> 'traced_columns') AS name,
            muster.list_column_origins(relation_id, nullif(name, relation_use ->> 'alias')))
    SELECT jsonb_agg(own || jsonb_build_object('table_ids', ids)) INTO rejected_rows
    FROM jsonb_array_elements(assumptions -> 'rejected_rows') AS own,
         LATERAL (SELECT array_agg(table_id::text) FROM origins WHERE muster.writes_column(own, table_id, origin_name)) AS t (ids)
    WHERE ids IS NOT NULL;
    query := muster.format_traced_relation(relation_id, rejected_rows, relation_use -> 'has_role' = 'true');
    IF query IS NULL AND rejected_rows IS NOT NULL THEN
        RAISE 'relation % cannot be traced', relation_id::regclass USING ERRCODE = 'MU000';
    END IF;
    RETURN coalesce('(' || query || ')', relation_use ->> 'table');
END $$;
CREATE FUNCTION muster.format_written_test(column_use jsonb, arguments text[], rejected_statements jsonb) RETURNS text
    LANGUAGE plpgsql STABLE
    AS $_$
DECLARE
    relation_id oid := to_regclass(column_use ->> 'table');
BEGIN
    -- A name that is no relation's is that of a WITH query, whose tables have their own tests.
    IF relation_id IS NULL AND column_use -> 'is_traceable' = 'false'
        OR muster.has_unique_key(relation_id, nullif(column_use -> 'equated_columns', 'null'))
    THEN
        RETURN NULL;
    END IF;
    RETURN (
        SELECT '((' || string_agg(DISTINCT coalesce(
            (SELECT string_agg(format(
                 CASE WHEN statement -> 'is_approximate' = 'true' OR lacks_key
                      THEN '(%1$I.%2$I = %3$L OR lower(btrim(%1$I.%2$I::text)) = lower(btrim(%3$L)))'
                      ELSE '%I.%I = %L' END,
                 column_use ->> 'alias', coalesce(key_names ->> key, key), value), ' AND ')
             -- A view without the key shows an inserted row with its inserted values, unless another row has its key.
             FROM (SELECT CASE WHEN statement ? 'inserted' AND column_use -> 'is_any_row' = 'false'
                                AND NOT key_names ?| ARRAY(SELECT jsonb_object_keys(statement -> 'key'))
                               THEN NOT muster.may_have_row(table_id, statement -> 'key') END OFFSET 0) AS v (lacks_key),
                  jsonb_each_text(statement -> CASE WHEN lacks_key THEN 'inserted' ELSE 'key' END)
             WHERE column_use -> 'is_any_row' = 'false' AND (key_names ? key) IS NOT FALSE), 'true'), ' OR ') || ') IS TRUE)'
        -- The table's own name stands for its whole row.
        FROM muster.list_column_origins(relation_id, nullif(column_use ->> 'written_column', column_use ->> 'alias')),
             jsonb_array_elements(rejected_statements) AS statement
        WHERE muster.writes_column(statement, table_id, origin_name)
          AND NOT EXISTS (
              SELECT FROM jsonb_array_elements_text(column_use -> 'inner_tables') AS inner_table, pg_attribute
              WHERE attrelid = to_regclass(inner_table) AND attname = (column_use ->> 'written_column')::name)
          AND (column_use -> 'optional_number' = 'null' OR arguments[(column_use ->> 'optional_number')::integer] IS NOT NULL));
END $_$;
CREATE FUNCTION muster.get_cached_outlines() RETURNS jsonb
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
    RETURN muster.cache_outlines('muster.mutations');
END $$;
CREATE FUNCTION muster.get_cached_state(mutation_id bigint) RETURNS jsonb
    LANGUAGE plpgsql
    AS $$BEGIN IF mutation_id <= '-7554267749841195131'::bigint THEN
IF mutation_id = '-7554267749841195131'::bigint THEN RETURN muster.cache_state('-7554267749841195131', 'muster.mutations'::regclass, 'public.tickets'::regclass); END IF;
ELSE
IF mutation_id = '4049339032466293199'::bigint THEN RETURN muster.cache_state('4049339032466293199', 'muster.mutations'::regclass, 'public.tickets'::regclass); END IF;
END IF;
 IF mutation_id = 0 THEN RETURN muster.read_transaction_state(); END IF; RETURN muster.read_state(mutation_id); END$$;
CREATE FUNCTION muster.get_cached_table_ids() RETURNS oid[]
    LANGUAGE plpgsql
    AS $$
DECLARE
    statement_name text := (SELECT name FROM pg_prepared_statements WHERE starts_with(name, 'muster_columns_'));
    cached record;
BEGIN
    IF statement_name IS NULL THEN
        RETURN muster.read_table_ids();
    END IF;
    EXECUTE 'EXECUTE ' || statement_name INTO cached;
    RETURN cached.table_ids;
END $$;
CREATE FUNCTION muster.get_code_version() RETURNS text
    LANGUAGE plpgsql
    AS $$
BEGIN
    RETURN concat(muster.get_table_versions(), (
        SELECT concat(count(*), ' ', sum(hash)) FROM (
            SELECT hashtext(xmin::text) FROM pg_proc WHERE oid >= 16384 AND pronamespace <> 'muster'::regnamespace
            UNION ALL SELECT hashtext(xmin::text) FROM pg_constraint WHERE contypid >= 16384) AS objects (hash)));
END $$;
CREATE FUNCTION muster.get_empty_basis() RETURNS bigint
    LANGUAGE sql IMMUTABLE
    RETURN '9223372036854775807'::bigint;
CREATE FUNCTION muster.get_epoch() RETURNS bigint
    LANGUAGE plpgsql SECURITY DEFINER
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
DECLARE
    ids oid[] := (SELECT ARRAY[oid, 'muster.epochs'::regclass::oid]
                  FROM pg_database WHERE datname = current_database());
    is_accepted boolean := muster.is_load_accepted();
BEGIN
    IF NOT (is_accepted AND EXISTS (SELECT FROM muster.epochs WHERE object_ids = ids)) AND (
        EXISTS (SELECT FROM pg_stat_activity WHERE datid = ids[1] AND application_name = 'pg_restore')
        OR NOT EXISTS (SELECT FROM pg_publication_rel WHERE prrelid = 'muster.write_streams'::regclass))
    THEN
        RAISE cannot_connect_now USING MESSAGE =
            'a dump is still being loaded; if it has ended without the publication, run muster deploy';
    END IF;
    IF NOT is_accepted THEN
        IF NOT EXISTS (SELECT FROM muster.accepted_load AS own, pg_event_trigger AS last
                       WHERE evtname = 'muster_repair' AND age(last.xmin) <= age(own.xmin))
        THEN
            RAISE cannot_connect_now USING MESSAGE =
                'a dump is still being loaded; if it has ended, run muster restore, or muster deploy on a copy';
        END IF;
        PERFORM muster.accept_load();
    END IF;
    PERFORM set_config('muster.epochs_id', ids[2]::text, false);
    INSERT INTO muster.epochs (started_at, object_ids, epoch)
    VALUES (pg_postmaster_start_time(), ids, (1::bigint << 52) + muster.get_microseconds(clock_timestamp()))
    ON CONFLICT DO NOTHING;
    RETURN (SELECT epoch FROM muster.epochs
            WHERE started_at = pg_postmaster_start_time() AND object_ids = ids);
END $$;
CREATE FUNCTION muster.get_epoch_time(epoch bigint) RETURNS bigint
    LANGUAGE sql IMMUTABLE
    RETURN CASE WHEN ((epoch >> 52) = 1) THEN (epoch - ((1)::bigint << 52)) ELSE NULL::bigint END;
CREATE FUNCTION muster.get_events(statement jsonb) RETURNS integer
    LANGUAGE sql IMMUTABLE
    RETURN CASE (statement ->> 'action'::text) WHEN 'Delete'::text THEN 8 WHEN 'Update'::text THEN 16 ELSE CASE (statement -> 'updated'::text) WHEN '[]'::jsonb THEN 4 ELSE (4 | 16) END END;
CREATE FUNCTION muster.get_generation_version(table_id oid, column_name name) RETURNS text
    LANGUAGE sql STABLE
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
    WITH RECURSIVE functions (id, body) AS (
        SELECT p.oid, coalesce(pg_get_function_sqlbody(p.oid), prosrc) COLLATE "C"
        FROM pg_attribute JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum),
            regexp_matches(adbin::text, ':(?:op)?funcid (\d+)', 'g') AS ids
            JOIN pg_proc AS p ON p.oid = ids[1]::oid
        WHERE attrelid = table_id AND attname = column_name AND p.oid >= 16384
        UNION
        SELECT p.oid, coalesce(pg_get_function_sqlbody(p.oid), prosrc) COLLATE "C"
        FROM functions, regexp_matches(body, '"([^"]+)"\s*\(|([^][\s".,;:()+*/<>=|-]+)\s*\(', 'g') AS names
            JOIN pg_proc AS p ON proname = coalesce(names[1], lower(names[2]))::name
        WHERE p.oid >= 16384 AND pronamespace <> 'muster'::regnamespace)
    SELECT md5(string_agg(body, ';' ORDER BY body)) FROM functions
$$;
CREATE FUNCTION muster.get_integer_limit(key pg_attribute) RETURNS numeric
    LANGUAGE sql STABLE
    AS $$
    SELECT CASE id WHEN 21 THEN 32767 WHEN 23 THEN 2147483647 WHEN 20 THEN 9223372036854775807 WHEN 1700 THEN
        CASE WHEN modifier < 4 THEN 1e19 ELSE 10::numeric ^ (((modifier - 4) >> 16) - ((modifier - 4) & 1023)) - 1 END END
    FROM jsonb_to_record(muster.describe_type(key.atttypid, key.atttypmod)) AS own (id bigint, modifier integer)
$$;
CREATE FUNCTION muster.get_microseconds(instant timestamp with time zone) RETURNS bigint
    LANGUAGE sql IMMUTABLE
    RETURN ((EXTRACT(epoch FROM (instant - '1970-01-01 00:00:00+00'::timestamp with time zone)) * (1000000)::numeric))::bigint;
CREATE FUNCTION muster.get_name_prefix(name text) RETURNS text
    LANGUAGE sql IMMUTABLE
    RETURN ((split_part(name, ' '::text, 1) || ' '::text) || split_part(name, ' '::text, 2));
CREATE FUNCTION muster.get_shared_time(lost_write jsonb) RETURNS bigint
    LANGUAGE sql IMMUTABLE
    RETURN LEAST(((lost_write ->> 'known_at_us'::text))::bigint, ((lost_write ->> 'branched_at_us'::text))::bigint);
CREATE FUNCTION muster.get_start_lsn() RETURNS pg_lsn
    LANGUAGE sql
    AS $$
    SELECT coalesce(muster.read_replay_lsn(), (
        SELECT CASE WHEN epoch NOT IN (SELECT epoch FROM muster.epochs) THEN marked_lsn END FROM muster.clock_marks
        WHERE NOT is_start AND marked_at < pg_postmaster_start_time() ORDER BY marked_at DESC LIMIT 1), checkpoint_lsn)
    FROM pg_control_checkpoint()
$$;
CREATE FUNCTION muster.get_state(mutation_id bigint) RETURNS jsonb
    LANGUAGE plpgsql
    AS $$
DECLARE
    state jsonb;
BEGIN
    state := muster.get_cached_state(mutation_id);
    IF state ->> 'name_version' <> muster.read_name_version((state ->> 'words')::name[], (state -> 'has_application_calls')::boolean) THEN
        DISCARD PLANS;
        state := muster.get_cached_state(mutation_id);
    END IF;
    RETURN state;
EXCEPTION WHEN OTHERS THEN
    -- No row of the application has been read, so the message quotes none.
    RETURN jsonb_build_object('change', jsonb_build_object('code', SQLSTATE, 'detail', SQLERRM, 'message',
        CASE WHEN left(SQLSTATE, 2) = '42' AND SQLSTATE NOT IN ('42501', '42703', '42804')
             THEN 'the mutation does not fit the schema of the database' ELSE SQLERRM END));
END $$;
CREATE FUNCTION muster.get_table_facts(plan_schema text, plan_table text, known_version text) RETURNS text
    LANGUAGE plpgsql STABLE SECURITY DEFINER
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
BEGIN
    RETURN (
        SELECT CASE
            WHEN facts IS NULL
                -- The session began before a dump replaced the tables, which may still be empty.
                OR current_setting('muster.epochs_id', true) <> 'muster.epochs'::regclass::oid::text
                OR EXISTS (SELECT FROM muster.table_changes
                           WHERE (schema_name, table_name) = (plan_schema, plan_table))
                OR EXISTS (SELECT inhrelid FROM unnest(member_ids) AS parent, LATERAL (
                               SELECT inhrelid FROM pg_inherits
                               WHERE inhparent = parent AND NOT inhdetachpending OFFSET 0) AS children
                           EXCEPT SELECT unnest(member_ids))
                THEN 'unrecorded'
            WHEN version = known_version AND problem IS NULL THEN 'known'
            ELSE (facts || jsonb_build_object('problem', problem))::text END
        FROM muster.tables WHERE (schema_name, table_name) = (plan_schema, plan_table));
END $$;
CREATE FUNCTION muster.get_table_versions() RETURNS text[]
    LANGUAGE plpgsql
    AS $$
DECLARE
    statement_name text := 'muster_columns_' || (
        SELECT oid FROM pg_class WHERE relkind IN ('r', 'p', 'c', 'v', 'f') AND relpersistence <> 't' ORDER BY oid DESC LIMIT 1);
    versions text[];
BEGIN
    EXECUTE 'EXECUTE ' || statement_name INTO versions;
    RETURN versions;
EXCEPTION WHEN invalid_sql_statement_name THEN
    EXECUTE concat((SELECT format('DEALLOCATE %s;', name) FROM pg_prepared_statements WHERE starts_with(name, 'muster_columns_')), format(
        'PREPARE %s AS SELECT muster.cache_table_versions(VARIADIC ARRAY[%s]), muster.cache_table_ids() AS table_ids', statement_name, (
        SELECT string_agg(format('%L::pg_catalog.regclass', oid), ', ') FROM pg_class
        WHERE oid >= 16384 AND relkind IN ('r', 'p', 'c', 'v', 'f') AND relpersistence <> 't')));
    EXECUTE 'EXECUTE ' || statement_name INTO versions;
    RETURN versions;
END $$;
CREATE FUNCTION muster.group_by_column(prefix text, written_rows jsonb) RETURNS jsonb
    LANGUAGE plpgsql IMMUTABLE
    AS $$
BEGIN
    RETURN (SELECT coalesce(jsonb_object_agg(prefix || ' ' || key, column_values), '{}') FROM (
        SELECT key, jsonb_agg(field.value ORDER BY field.value) AS column_values
        FROM jsonb_array_elements(written_rows) AS written_row, jsonb_each(written_row) AS field GROUP BY key) AS columns);
END $$;
CREATE FUNCTION muster.handle_ddl() RETURNS event_trigger
    LANGUAGE plpgsql SECURITY DEFINER
    SET search_path TO 'pg_catalog', 'pg_temp'
    SET jit TO 'off'
    AS $$
DECLARE
    changed record;
BEGIN
    -- Any role can assign this setting, so the second trigger must never see an earlier value.
    PERFORM set_config('muster.repairs', '', true);
    IF current_setting('muster.is_handling_ddl', true) = 'on'
        OR (SELECT bool_and(schema_name IS NOT DISTINCT FROM 'pg_temp')
            FROM pg_event_trigger_ddl_commands()) THEN
        RETURN;
    END IF;
    FOR changed IN
        INSERT INTO muster.table_changes
        SELECT schema_name, table_name
        FROM muster.tables AS t JOIN muster.table_states AS s USING (schema_name, table_name)
        WHERE (t.version, t.problem) IS DISTINCT FROM (s.version, s.problem)
        RETURNING *
    LOOP
        PERFORM muster.invalidate_table(changed.schema_name, changed.table_name);
    END LOOP;
    IF FOUND THEN
        PERFORM set_config('muster.repairs',
                           ARRAY(SELECT statement FROM muster.identity_repairs)::text, true);
    END IF;
END $$;
CREATE FUNCTION muster.handle_repairs() RETURNS event_trigger
    LANGUAGE plpgsql
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $_$
DECLARE
    statements text := current_setting('muster.repairs', true);
    parts text[];
BEGIN
    IF coalesce(statements, '') = ''
        OR NOT EXISTS (SELECT FROM pg_event_trigger WHERE evtname = 'muster_ddl' AND evtenabled = 'A') THEN
        RETURN;
    END IF;
    PERFORM set_config('muster.repairs', '', true), set_config('muster.is_handling_ddl', 'on', true);
    FOR parts IN
        SELECT regexp_match(statement, '^ALTER TABLE (.+) REPLICA IDENTITY (?:(FULL|DEFAULT|NOTHING)|USING INDEX (.+))$')
        FROM unnest(statements::text[]) AS statement
    LOOP
        BEGIN
            EXECUTE format('ALTER TABLE %s REPLICA IDENTITY %s', parts[1]::regclass,
                           coalesce(parts[2], 'USING INDEX ' || quote_ident((parse_ident(parts[3]))[1])));
        EXCEPTION WHEN OTHERS THEN
            NULL;  -- The nodes try again, and the table's queries fail with the cause meanwhile.
        END;
    END LOOP;
    PERFORM set_config('muster.is_handling_ddl', 'off', true);
END $_$;
CREATE FUNCTION muster.has_caused_failure(failure jsonb, test text, mutation_id bigint, arguments text[]) RETURNS boolean
    LANGUAGE plpgsql
    AS $$
DECLARE
    state text := failure ->> 'sqlstate';
    has_code boolean;
    statements jsonb;
    schema_record jsonb;
BEGIN
    IF test IN ('always', 'never') THEN
        RETURN test = 'always';
    END IF;
    SELECT deployed.statements, content, muster.get_cached_state(mutation_id) -> 'is_exclusive' INTO statements, schema_record, has_code
    FROM muster.find_mutation(mutation_id) AS deployed LEFT JOIN muster.schema_records ON hash = schema_hash;
    IF test <> 'values' THEN
        RETURN muster.has_unknown_name(mutation_id, arguments, state, statements, schema_record)
            OR state IN ('42601', 'XX000') AND muster.has_unreadable_argument(state, failure ->> 'message', arguments)
            OR test = 'argument' AND muster.has_failing_argument(mutation_id, arguments, state, false);
    -- The write's DDL has met that of another transaction.
    ELSIF failure ->> 'schema' = 'pg_catalog' AND failure ->> 'table' <> '' THEN
        RETURN false;
    ELSIF state = '22003' AND has_code THEN
        PERFORM FROM muster.list_drawn_values(NULL)
        WHERE abs(value::numeric) > CASE type_id WHEN 'smallint'::regtype THEN 32767 WHEN 'integer'::regtype THEN 2147483647 END;
        IF FOUND THEN
            RETURN false;
        END IF;
    END IF;
    RETURN CASE
        WHEN failure ->> 'table' = '' AND muster.has_failing_default(statements, schema_record, has_code, state, failure ->> 'message') THEN false
        WHEN state IN ('23502', '23503', '23505', '23514') THEN muster.has_caused_violation(
            mutation_id, arguments, schema_record, state, failure ->> 'schema', failure ->> 'table', failure ->> 'column', failure ->> 'constraint')
        ELSE true END;
END $$;
CREATE FUNCTION muster.has_caused_violation(mutation_id bigint, arguments text[], schema_record jsonb, state text, failed_schema text, failed_table text, failed_column text, failed_constraint text) RETURNS boolean
    LANGUAGE plpgsql
    AS $$
DECLARE
    mutation record := (SELECT deployed FROM muster.find_mutation(mutation_id) AS deployed);
    statements jsonb := mutation.statements;
    has_code boolean := muster.get_cached_state(mutation_id) -> 'is_exclusive';
    failed record;
    statement jsonb;
    numbers smallint[];
    is_validated boolean := true;
    violated record;
BEGIN
    SELECT c.oid, relkind, (SELECT relname::text FROM pg_class WHERE oid = coalesce(pg_partition_root(c.oid), c.oid)) AS root_name
    INTO failed FROM pg_class AS c JOIN pg_namespace AS n ON n.oid = relnamespace
    WHERE nspname = failed_schema::name AND relname = failed_table::name;
    -- A row for which there is no partition violates no named constraint.
    IF state = '23514' AND failed_constraint = '' AND failed.relkind = 'p' THEN
        RETURN false;
    END IF;
    -- It is NULL if only a trigger, a function or a cascade can have written the row.
    SELECT own INTO statement FROM jsonb_array_elements(statements) AS own
    WHERE own ->> 'action' <> 'Delete'
      AND to_regclass(own ->> 'table') IN (SELECT failed.oid UNION SELECT pg_partition_ancestors(failed.oid))
    ORDER BY own -> 'assigned' ? failed_column DESC LIMIT 1;
    IF state = '23505' THEN
        SELECT indkey INTO numbers FROM pg_index JOIN pg_class AS i ON i.oid = indexrelid
        WHERE indrelid = failed.oid AND relname = failed_constraint::name AND indexprs IS NULL;
        -- A new value of a sequence repeats another only if the sequence is behind its table.
        IF has_code AND statement ->> 'action' IS DISTINCT FROM 'Insert' AND EXISTS (
            SELECT FROM (SELECT failed.oid UNION SELECT pg_partition_ancestors(failed.oid)) AS tables (id),
                muster.list_drawn_values(id) AS drawn, pg_attribute AS own, pg_attribute AS indexed
            WHERE (own.attrelid, own.attnum) = (id, drawn.number) AND (indexed.attrelid, indexed.attname) = (failed.oid, own.attname)
              AND indexed.attnum = ANY (numbers))
        THEN
            RETURN false;
        -- So does one that a function draws, and the next attempt then has another key.
        ELSIF has_code AND NOT muster.has_repeatable_error(mutation_id, arguments) THEN
            RETURN false;
        END IF;
    ELSIF state <> '23502' THEN
        SELECT conkey, convalidated INTO numbers, is_validated FROM pg_constraint
        WHERE conrelid = failed.oid AND conname = failed_constraint::name;
    END IF;
    IF statement IS NULL THEN
        RETURN CASE
            -- A domain's error names no table, and muster.has_failing_default has excluded the defaults.
            WHEN failed_table = '' THEN true
            WHEN state = '23502' THEN muster.is_known_requirement(schema_record, failed.oid, failed.root_name, failed_column)
                OR muster.has_failing_argument(mutation_id, arguments, state, true)
            -- The row may be older than a constraint that is not validated.
            ELSE is_validated IS NOT FALSE OR muster.has_failing_argument(mutation_id, arguments, state, false) END;
    END IF;
    SELECT array_agg(attname::text) AS names, bool_or(attgenerated <> '') AS is_generated,
           array_agg(attname::text) FILTER (WHERE attidentity <> '' OR EXISTS (
               SELECT FROM muster.list_called_functions(adbin::text) WHERE oid = 'pg_catalog.nextval'::regproc)) AS serial_names
    INTO violated
    FROM pg_attribute LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum)
    WHERE attrelid = failed.oid AND (attnum = ANY (numbers) OR attname = failed_column::name);
    RETURN CASE
        WHEN violated.names IS NULL OR violated.is_generated THEN true
        -- A sequence that is behind its table repeats values.
        WHEN state = '23505' AND statement ->> 'action' = 'Insert' AND violated.serial_names IS NOT NULL AND NOT EXISTS (
            SELECT FROM jsonb_array_elements(statements) AS own WHERE own -> 'table' = statement -> 'table'
            AND (own -> 'assigned' ?| violated.serial_names OR own -> 'updated' ?| violated.names))
            THEN false
        WHEN EXISTS (SELECT FROM jsonb_array_elements(statements) AS own
                     WHERE own -> 'table' = statement -> 'table' AND own -> 'assigned' ?| violated.names)
            THEN true
        WHEN statement ->> 'action' = 'Insert'
         AND NOT statement -> (CASE state WHEN '23502' THEN 'required' ELSE 'columns' END) ?& violated.names
            THEN has_code AND muster.has_failing_argument(mutation_id, arguments, state, state = '23502')
        WHEN state IN ('23503', '23505') THEN true
        WHEN NOT has_code THEN false
        -- The application's code may have computed the values from the mutation's. A row that it has only updated met the constraint before.
        WHEN is_validated AND (
            NOT statements @> jsonb_build_array(jsonb_build_object('action', 'Insert', 'table', statement -> 'table')) AND (
                state <> '23502' OR muster.is_known_requirement(schema_record, failed.oid, failed.root_name, failed_column))
            OR EXISTS (
                SELECT FROM pg_trigger WHERE tgrelid = failed.oid AND tgtype & 3 = 3 AND (
                    tgtype & CASE statement ->> 'action' WHEN 'Insert' THEN 4 ELSE 16 END <> 0
                    -- An upsert may have inserted its row, so an update trigger counts only if the defaults cannot be the cause.
                    OR statement -> 'updated' <> '[]' AND tgtype & 16 <> 0 AND CASE state
                        WHEN '23502' THEN (SELECT atthasdef FROM pg_attribute WHERE attrelid = failed.oid AND attname = failed_column::name)
                        ELSE (schema_record -> 'checks' ? failed_constraint) IS NOT FALSE END)))
            THEN true
        ELSE muster.has_failing_argument(mutation_id, arguments, state, state = '23502')
    END;
END $$;
CREATE FUNCTION muster.has_changed_state(mutation_ids bigint[], states jsonb[], is_shared boolean) RETURNS boolean
    LANGUAGE plpgsql
    AS $$
DECLARE
    state jsonb;
BEGIN
    FOR index IN 1 .. coalesce(cardinality(mutation_ids), 0) LOOP
        state := muster.get_cached_state(mutation_ids[index]);
        IF state ? 'change' OR state -> 'is_outdated' <> states[index] -> 'is_outdated'
            OR is_shared AND NOT states[index] ? 'commits_alone' AND state - 'name_version' <> states[index] - 'name_version'
        THEN
            RETURN true;
        END IF;
    END LOOP;
    RETURN false;
END $$;
CREATE FUNCTION muster.has_commit(commit_epoch bigint, commit_lsn pg_lsn, commit_xid bigint, committed_at_us bigint) RETURNS boolean
    LANGUAGE plpgsql
    AS $$
DECLARE
    mark record;
BEGIN
    SELECT *, xmin INTO mark FROM muster.clock_marks WHERE epoch = commit_epoch AND NOT is_start;
    IF NOT FOUND THEN
        -- A node marks each epoch before it serves it.
        RETURN CASE WHEN muster.get_epoch_time(commit_epoch) IS NOT NULL THEN false END;
    ELSIF NOT mark.xmin = mark.own_xid OR mark.epochs_id IS DISTINCT FROM 'muster.epochs'::regclass THEN
        RETURN NULL;  -- A dump has loaded the mark.
    ELSIF mark.marked_lsn >= commit_lsn THEN
        RETURN true;
    ELSIF commit_xid = 0 OR NOT current_setting('track_commit_timestamp')::boolean
        OR mark.database_oid IS DISTINCT FROM (SELECT oid FROM pg_database WHERE datname = current_database())
    THEN
        RETURN NULL;
    ELSIF muster.get_microseconds(pg_xact_commit_timestamp(commit_xid::text::xid)) = committed_at_us THEN
        RETURN true;
    END IF;
    -- PostgreSQL has the time of every commit since the mark's, if it has that one.
    RETURN CASE WHEN pg_snapshot_xmax(pg_current_snapshot())::text::bigint - mark.next_xid < 2147483648
                 AND pg_xact_commit_timestamp(mark.xmin) IS NOT NULL THEN false END;
END $$;
CREATE FUNCTION muster.has_failing_argument(mutation_id bigint, arguments text[], state text, replaces_only_nulls boolean) RETURNS boolean
    LANGUAGE plpgsql
    AS $_$
DECLARE
    mutation record := (SELECT deployed FROM muster.find_mutation(mutation_id) AS deployed);
    failure record := muster.try_mutation(mutation_id, arguments);
    attempt record;
    substitute text;
    changed_arguments text[];
BEGIN
    FOR index IN 1 .. CASE WHEN failure.state = state THEN cardinality(mutation.parameter_names) ELSE 0 END LOOP
        CONTINUE WHEN starts_with(mutation.parameter_names[index], 'auth_') OR replaces_only_nulls AND arguments[index] IS NOT NULL
            OR jsonb_path_query_array(mutation.statements, '$[*] ? (@.action != "Insert").key.*') @> to_jsonb(index);
        changed_arguments := arguments;
        FOREACH substitute IN ARRAY ARRAY['0', '1', '{}', 'epoch', '00000000-0000-0000-0000-000000000000', '', NULL] LOOP
            changed_arguments[index] := substitute;
            attempt := muster.try_mutation(mutation_id, changed_arguments);
            IF attempt.state IS NULL AND attempt.change_count >= greatest(failure.change_count, 1) THEN
                RETURN true;
            ELSIF attempt.state = state THEN
                -- Several arguments may cause the error, so this one stays replaced.
                arguments := changed_arguments;
                EXIT;
            END IF;
        END LOOP;
    END LOOP;
    RETURN false;
END $_$;
CREATE FUNCTION muster.has_failing_default(statements jsonb, schema_record jsonb, is_indirect boolean, state text, message text) RETURNS boolean
    LANGUAGE plpgsql
    AS $$
DECLARE
    declaration text;
BEGIN
    FOR declaration IN
        SELECT DISTINCT concat_ws(' := ', format_type(atttypid, atttypmod), coalesce(pg_get_expr(adbin, 0), pg_get_expr(typdefaultbin, 0), 'NULL'))
        FROM pg_attribute JOIN pg_class AS c ON c.oid = attrelid JOIN pg_type AS t ON t.oid = atttypid
        LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum),
        LATERAL (SELECT atthasdef OR typdefaultbin IS NOT NULL) AS d (has_default)
        WHERE attnum > 0 AND attgenerated = '' AND (has_default OR typtype = 'd') AND attrelid = ANY (ARRAY(
            SELECT to_regclass(own ->> 'table')::oid FROM jsonb_array_elements(statements) AS own
            UNION ALL SELECT oid FROM pg_class WHERE is_indirect AND oid >= 16384 AND relkind IN ('r', 'p') AND NOT relispartition))
          AND (EXISTS (
                  SELECT FROM jsonb_array_elements(statements) AS own WHERE to_regclass(own ->> 'table') = attrelid AND (
                      (own #> '{names,words}' ? 'default' OR own -> 'has_conflict_clause' = 'true') AND has_default
                      OR own ->> 'action' = 'Insert' AND NOT own -> 'assigned' ? attname))
               -- A volatile default of another table could use up a sequence.
               OR is_indirect AND (has_default OR NOT muster.list_needed_columns(schema_record, relname) ? attname)
                  AND NOT EXISTS (SELECT FROM jsonb_array_elements(statements) AS own
                                  WHERE to_regclass(own ->> 'table') = attrelid AND own -> 'assigned' ? attname)
                  AND NOT EXISTS (SELECT FROM muster.list_called_functions(concat(adbin, typdefaultbin)) WHERE provolatile = 'v'))
    LOOP
        BEGIN
            -- A variable gets the assignment cast, and the error undoes the default's side effects.
            EXECUTE format('DO %L', format('DECLARE muster_value %s; BEGIN RAISE SQLSTATE ''MU100''; END', declaration));
        EXCEPTION WHEN OTHERS THEN
            IF (SQLSTATE, SQLERRM) = (state, message) THEN
                RETURN true;
            END IF;
        END;
    END LOOP;
    RETURN false;
END $$;
CREATE FUNCTION muster.has_given_keys(table_id oid, inserted_count bigint, statements jsonb, arguments text[], lost_write jsonb) RETURNS boolean
    LANGUAGE plpgsql SECURITY DEFINER
    SET search_path TO 'pg_catalog', 'pg_temp'
    SET row_security TO 'off'
    SET plan_cache_mode TO 'force_generic_plan'
    AS $$
DECLARE
    key_columns name[];
    condition text;
    given_count bigint;
BEGIN
    PERFORM muster.check_node_role();
    key_columns := CASE WHEN inserted_count > 0 THEN muster.list_reissuable_columns(table_id, lost_write) ELSE '{}' END;
    IF key_columns = '{}' THEN
        RETURN true;
    END IF;
    -- A trigger can replace a value, so the rows are read. A visible version whose transaction is running is this one's.
    SELECT string_agg((SELECT '(' || string_agg(quote_ident(key) || coalesce(' = ' || quote_literal(value), ' IS NULL'), ' AND ') || ')'
                       FROM jsonb_each_text(inserted_values) WHERE key = ANY (key_columns) OR key = ANY (unique_columns)), ' OR ')
    INTO condition FROM jsonb_array_elements(statements) AS statement, muster.list_inserted_values(statement, arguments) AS inserted_values,
        LATERAL (SELECT array_agg(attname) FROM muster.list_unique_indexes(table_id) AS numbers
                 JOIN pg_attribute ON attrelid = table_id AND attnum = ANY (numbers)) AS indexed (unique_columns)
    WHERE to_regclass(statement ->> 'table') IN (table_id, pg_partition_root(table_id)) AND inserted_values ?& key_columns::text[];
    EXECUTE format(
        'SELECT count(*) FROM ONLY %s WHERE (%s) AND CASE WHEN age(xmin) BETWEEN -1000000 AND age(pg_current_xact_id()::xid)
         THEN pg_xact_status(muster.extend_xid(xmin)::text::xid8) = ''in progress'' END', table_id::regclass, coalesce(condition, 'false'))
    INTO given_count;
    RETURN given_count >= inserted_count;
EXCEPTION WHEN insufficient_privilege OR data_exception OR undefined_function THEN
    RETURN false;
END $$;
CREATE FUNCTION muster.has_key_violation_in_row(mutation_id bigint, write_arguments text[], rejections jsonb) RETURNS boolean
    LANGUAGE plpgsql STABLE
    AS $_$
BEGIN
    rejections := jsonb_path_query_array(rejections, '$[*] ? (@.code == "23505" || @.code == "23P01")');
    IF rejections = '[]' THEN
        RETURN false;
    END IF;
    RETURN EXISTS (
        SELECT FROM muster.list_rejected_calls(rejections), muster.find_mutation(mutation_id), jsonb_array_elements(statements) AS later_statement
        WHERE statement -> 'updated' <> '[]' AND later_statement -> 'updated' <> '[]' AND statement -> 'table' = later_statement -> 'table'
          AND NOT muster.has_other_key(statement, arguments, later_statement, write_arguments));
END $_$;
CREATE FUNCTION muster.has_object(object jsonb) RETURNS boolean
    LANGUAGE plpgsql STABLE
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
BEGIN
    RETURN CASE
        WHEN object ? 'id' THEN to_regclass(object ->> 'identity') IS NOT NULL
        WHEN object ->> 'kind' = 'operator' THEN to_regoperator(object ->> 'identity') IS NOT NULL
        WHEN object ->> 'kind' = 'type' THEN to_regtype(object ->> 'identity') IS NOT NULL
        ELSE to_regprocedure(object ->> 'identity') IS NOT NULL END;
EXCEPTION WHEN undefined_object OR invalid_schema_name THEN
    RETURN false;
END $$;
CREATE FUNCTION muster.has_other_key(statement jsonb, rejected_arguments text[], later_statement jsonb, arguments text[]) RETURNS boolean
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
    IF (later_statement -> 'table' = statement -> 'table' AND later_statement -> 'has_unknown_targets' = 'false' AND statement -> 'has_unknown_targets' = 'false') IS NOT TRUE THEN
        RETURN false;
    END IF;
    RETURN EXISTS (
        -- Equal values of other types can have different texts.
        SELECT FROM jsonb_each_text(muster.create_key(later_statement, arguments)) AS part
        JOIN pg_attribute ON attrelid = to_regclass(statement ->> 'table') AND attname = part.key::name LEFT JOIN pg_collation AS c ON c.oid = attcollation
        WHERE part.value <> muster.create_key(statement, rejected_arguments) ->> part.key AND collisdeterministic IS NOT FALSE
          AND atttypid = ANY ('{smallint, integer, bigint, uuid, text, varchar, date}'::regtype[]));
END $$;
CREATE FUNCTION muster.has_repeatable_error(mutation_id bigint, arguments text[]) RETURNS boolean
    LANGUAGE plpgsql
    AS $$
DECLARE
    attempt record := muster.try_mutation(mutation_id, arguments);
BEGIN
    RETURN attempt.state IS NOT NULL AND attempt = muster.try_mutation(mutation_id, arguments);
END $$;
CREATE FUNCTION muster.has_row_now(table_id regclass, condition text, OUT is_found boolean) RETURNS boolean
    LANGUAGE plpgsql
    AS $$
BEGIN
    EXECUTE format('SELECT EXISTS (SELECT FROM ONLY %s WHERE %s)', table_id, condition) INTO is_found;
END $$;
CREATE FUNCTION muster.has_skipping_statement() RETURNS boolean
    LANGUAGE sql STABLE
    RETURN (muster.get_cached_outlines() @? '$[*]."skippable_columns"[*]?(@ != null)'::jsonpath);
CREATE FUNCTION muster.has_triggers(table_id oid, events integer, is_volatile_only boolean DEFAULT false) RETURNS boolean
    LANGUAGE plpgsql STABLE
    AS $$
DECLARE
    -- pg_partition_tree would lock each partition.
    table_ids oid[] := ARRAY(
        WITH RECURSIVE members (id) AS (SELECT table_id UNION SELECT inhrelid FROM members JOIN pg_inherits ON inhparent = id) TABLE members);
BEGIN
    RETURN EXISTS (SELECT FROM pg_class WHERE oid = ANY (table_ids) AND relhasrules) OR EXISTS (
        SELECT FROM pg_trigger JOIN pg_proc AS p ON p.oid = tgfoid
        WHERE tgrelid = ANY (table_ids) AND tgtype & events <> 0 AND NOT muster.is_checking_trigger(tgisinternal, proname)
          AND pronamespace <> 'muster'::regnamespace AND (provolatile = 'v' OR NOT is_volatile_only));
END $$;
CREATE FUNCTION muster.has_unique_key(relation_id oid, column_names jsonb) RETURNS boolean
    LANGUAGE plpgsql STABLE STRICT
    AS $$
BEGIN
    RETURN EXISTS (
        SELECT FROM muster.list_column_origins(relation_id, column_names ->> 0) JOIN pg_index ON indrelid = table_id
        WHERE indisunique AND indpred IS NULL AND indexprs IS NULL AND NOT EXISTS (
            SELECT FROM pg_attribute WHERE attrelid = indrelid AND attnum = ANY (indkey[0 : indnkeyatts - 1])
            AND (column_names ? CASE WHEN key_names IS NULL THEN attname ELSE key_names ->> attname END) IS NOT TRUE));
END $$;
CREATE FUNCTION muster.has_unknown_name(mutation_id bigint, arguments text[], state text, statements jsonb, schema_record jsonb) RETURNS boolean
    LANGUAGE plpgsql
    AS $_$
DECLARE
    part text := lower(muster.find_reported_argument(mutation_id, arguments, state));
BEGIN
    RETURN part IS NOT NULL AND NOT EXISTS (
        SELECT FROM unnest(arguments) AS argument, (
            SELECT lower(name) FROM jsonb_object_keys(schema_record -> 'required') AS name WHERE state = '42P01'
            UNION ALL SELECT label FROM jsonb_array_elements_text(jsonb_path_query_array(statements, '$[*].names.labels[*]')) AS label WHERE state = '22P02'
            UNION ALL SELECT label FROM jsonb_each(schema_record -> 'labels') AS enums (name, labels), jsonb_array_elements_text(labels) AS label
            WHERE state = '22P02' AND NOT EXISTS (
                SELECT FROM pg_enum JOIN pg_type AS t ON t.oid = enumtypid WHERE typname = enums.name::name AND enumlabel = label::name)
        ) AS names (name)
        WHERE (part = lower(name) OR part IN (SELECT (regexp_matches(lower(name), '\w+', 'g'))[1]))
          AND (strpos(CASE state WHEN '42P01' THEN lower(argument) ELSE argument END, name) > 0
               OR strpos(argument, trim('"' FROM to_json(name)::text)) > 0));
END $_$;
CREATE FUNCTION muster.has_unreadable_argument(state text, message text, arguments text[]) RETURNS boolean
    LANGUAGE plpgsql
    AS $$
BEGIN
    RETURN EXISTS (
        SELECT FROM pg_type WHERE oid >= 16384 AND typtype = 'b' AND typelem = 0 AND EXISTS (
            SELECT FROM (SELECT unnest(arguments) UNION ALL
                         SELECT regexp_replace(quoted[1], '\\(.)', '\1', 'g')
                         FROM unnest(arguments) AS argument, regexp_matches(argument, '"((?:[^"\\]|\\.)*)"', 'g') AS quoted
                         LIMIT 200) AS inputs (input)
            WHERE muster.provoke_input_error(input, oid, state) = message));
END $$;
CREATE FUNCTION muster.has_updating_mutation(table_id oid, column_name text) RETURNS boolean
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
    RETURN EXISTS (SELECT FROM jsonb_array_elements(muster.get_cached_outlines()) AS member
                   WHERE member -> 'updated' ? column_name AND to_regclass(member ->> 'table') = table_id);
END $$;
CREATE FUNCTION muster.hash_candidates(names jsonb, tables jsonb) RETURNS text
    LANGUAGE plpgsql STABLE
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
DECLARE
    words name[] := ARRAY(SELECT jsonb_array_elements_text(names -> 'words'));
BEGIN
    RETURN (SELECT encode(sha256(convert_to(coalesce(string_agg(line, E'\n' ORDER BY line COLLATE "C"), ''), 'UTF8')), 'hex') FROM (
        SELECT concat(oid::regclass, ' ', relkind) FROM pg_class WHERE relname = ANY (words) AND relpersistence <> 't'
        UNION ALL
        SELECT concat_ws(' ', attrelid::regclass, attname, atttypid::regtype,
                         CASE WHEN names -> 'has_wildcard' = 'true' THEN attnum END)
        FROM jsonb_array_elements(tables) AS own JOIN pg_attribute ON attrelid = to_regclass(own ->> 'identity')
        WHERE attnum > 0 AND NOT attisdropped
          AND (attname = ANY (words) OR 'natural' = ANY (words) OR names -> 'has_wildcard' = 'true')
        UNION ALL
        SELECT concat_ws(' ', oid::regprocedure, pronargdefaults, proargnames, prorettype::regtype, provolatile, muster.is_native(own))
        FROM pg_proc AS own WHERE proname = ANY (words) AND oid >= 16384
        UNION ALL SELECT oid::regtype::text FROM pg_type WHERE typname = ANY (words) AND oid >= 16384
        UNION ALL SELECT oid::regoperator::text FROM pg_operator WHERE oid >= 16384
        UNION ALL SELECT concat_ws(' ', castsource::regtype, casttarget::regtype, castcontext) FROM pg_cast WHERE oid >= 16384
    ) AS lines (line));
END $$;
CREATE FUNCTION muster.hash_target(target jsonb, OUT value_hashes jsonb) RETURNS jsonb
    LANGUAGE plpgsql
    SET "TimeZone" TO 'UTC'
    SET extra_float_digits TO '1'
    SET "IntervalStyle" TO 'postgres'
    AS $$
BEGIN
    EXECUTE format('SELECT jsonb_object_agg(name, hashtextextended(value::text COLLATE "C", 0))
                    FROM (SELECT to_jsonb(target.*) FROM %s AS target WHERE %s) AS rows (content), jsonb_each(content) AS c (name, value)',
                   (target ->> 'table')::regclass, muster.format_condition(target -> 'key'))
    INTO value_hashes;
END $$;
CREATE FUNCTION muster.import_origins(device_subject text, device uuid, verdicts text[]) RETURNS void
    LANGUAGE sql
    AS $$
    INSERT INTO muster.stream_origins AS old
    SELECT DISTINCT ON (stream_id, first_sequence, last_sequence) new.*
    FROM unnest(verdicts) AS shard, jsonb_populate_recordset(NULL::muster.stream_origins, shard::jsonb -> 'origins') AS new
    ORDER BY stream_id, first_sequence, last_sequence, database_id NULLS FIRST
    ON CONFLICT (subject, device_id, stream_id, first_sequence, last_sequence) DO UPDATE
    SET database_id = NULL, generation = excluded.generation
    WHERE excluded.database_id IS NULL AND old.database_id IS NOT NULL;
    -- What no range covers was decided by the first shard that reached it. That is unknown for a shard
    -- without the device's key, from which an earlier version has moved the device or its rows.
    INSERT INTO muster.stream_origins
    SELECT device_subject, device, stream_id,
           coalesce(lag(sequence) OVER (PARTITION BY stream_id ORDER BY sequence), covered_sequence) + 1, sequence,
           CASE WHEN count(DISTINCT coalesce(content ->> 'database_id', '')) = 1 AND count(content ->> 'shard_key') > 0
                THEN min(content ->> 'database_id')::uuid END,
           min(content ->> 'shard_key')
    FROM unnest(verdicts::jsonb[]) AS content,
         jsonb_to_recordset(content -> 'streams') AS own (stream_id uuid, sequence bigint),
         LATERAL (SELECT coalesce(max(last_sequence), 0) FROM muster.stream_origins AS o
                  WHERE (subject, device_id, o.stream_id) = (device_subject, device, own.stream_id)) AS c (covered_sequence)
    WHERE sequence > covered_sequence GROUP BY stream_id, sequence, covered_sequence;
    INSERT INTO muster.rejections (subject, device_id, stream_id, sequence, code, reason)
    SELECT subject, device_id, stream_id, generate_series(greatest(first_sequence, present_sequence + 1), last_sequence),
           'lost', 'a shard lost this write in a restore, after the device had changed to another shard'
    FROM muster.stream_origins AS o, LATERAL (
        SELECT max(coalesce(own.sequence, 0)) FROM unnest(verdicts::jsonb[]) AS content
        LEFT JOIN jsonb_to_recordset(content -> 'streams') AS own (stream_id uuid, sequence bigint) ON own.stream_id = o.stream_id
        WHERE (content ->> 'database_id')::uuid = coalesce(o.database_id, (
            -- The rows have moved, but a restore has made this shard serve the key as it was before that.
            SELECT id FROM muster.database_ids, muster.shard_keys AS k JOIN muster.shard_devices AS d USING (shard_key)
            WHERE is_own AND (d.subject, d.device_id, shard_key) = (device_subject, device, o.shard_key)
              AND k.generation < o.generation))) AS p (present_sequence)
    WHERE (subject, device_id) = (device_subject, device) AND present_sequence < last_sequence
    ON CONFLICT DO NOTHING;
    INSERT INTO muster.claim_sets
    SELECT new.* FROM unnest(verdicts) AS shard,
         jsonb_populate_recordset(NULL::muster.claim_sets, shard::jsonb -> 'claim_sets') AS new
    ON CONFLICT DO NOTHING;
    INSERT INTO muster.waits
    SELECT new.* FROM unnest(verdicts) AS shard, jsonb_populate_recordset(NULL::muster.waits, shard::jsonb -> 'waits') AS new
    ON CONFLICT DO NOTHING;
    INSERT INTO muster.write_effects
    SELECT new.* FROM unnest(verdicts) AS shard,
         jsonb_populate_recordset(NULL::muster.write_effects, shard::jsonb -> 'effects') AS new
    ON CONFLICT DO NOTHING;
$$;
CREATE FUNCTION muster.import_verdicts(verdicts text[]) RETURNS void
    LANGUAGE sql
    AS $$
    INSERT INTO muster.write_streams AS old
    SELECT DISTINCT ON (subject, device_id, stream_id) new.*
    FROM unnest(verdicts) AS shard,
         jsonb_populate_recordset(NULL::muster.write_streams, shard::jsonb -> 'streams') AS new
    ORDER BY subject, device_id, stream_id, sequence DESC
    ON CONFLICT (subject, device_id, stream_id) DO UPDATE
    SET sequence = excluded.sequence, updated_at = excluded.updated_at, decisions = excluded.decisions
    WHERE old.sequence < excluded.sequence;
    INSERT INTO muster.rejections
    SELECT new.*
    FROM unnest(verdicts) AS shard,
         jsonb_populate_recordset(NULL::muster.rejections, shard::jsonb -> 'rejections') AS new
    ON CONFLICT DO NOTHING;
$$;
CREATE FUNCTION muster.inspect_rows(table_id regclass, condition text, key_columns name[], lost_write jsonb, OUT has_newer_row boolean, OUT has_newer_change boolean, OUT changed_count bigint, OUT lost_key_count bigint, OUT basis_us bigint) RETURNS record
    LANGUAGE plpgsql STABLE
    AS $_$
DECLARE
    backup record := muster.find_backup_xids(table_id, muster.get_shared_time(lost_write));
BEGIN
    EXECUTE format($sql$
        SELECT bool_or(basis_us IS NULL), bool_or(basis_us IS NULL AND changed_count > 0), coalesce(sum(changed_count), 0),
               coalesce(sum(lost_key_count), 0), min(basis_us) FROM (
            SELECT muster.find_version_basis(row_xid, $1, $2, $5, $6, $7) AS basis_us, count(key_condition) AS changed_count,
                   count(*) FILTER (WHERE CASE WHEN key_condition <> '' THEN NOT muster.has_row_now($1, key_condition) END) AS lost_key_count
            FROM (SELECT xmin AS row_xid, CASE
                      WHEN NOT ($3 AND xmax <> 0 AND (age(xmax) <= $4 OR mxid_age(xmax) BETWEEN 1 AND 1000000)) THEN NULL
                      WHEN NOT muster.has_row_now($1, format('ctid = %%L', ctid)) THEN concat_ws(' AND ', NULL%s) END AS key_condition
                  FROM ONLY %s WHERE %s OFFSET 0) AS versions
            GROUP BY row_xid OFFSET 0) AS transactions $sql$,
        (SELECT string_agg(format($sql$, %L || coalesce(' = ' || quote_literal(%I), ' IS NULL')$sql$, quote_ident(name), name), '')
         FROM unnest(key_columns) AS name), table_id, condition)
    INTO has_newer_row, has_newer_change, changed_count, lost_key_count, basis_us
    USING table_id, lost_write, key_columns IS NOT NULL, age(pg_current_xact_id()::xid), backup.marked_xid, backup.finished_xid, backup.loaded_xid;
END $_$;
CREATE FUNCTION muster.invalidate_table(schema_name text, table_name text) RETURNS void
    LANGUAGE sql
    AS $$
    SELECT pg_logical_emit_message(true, 'muster_invalidation_1',
        convert_to(schema_name, 'UTF8') || decode('00', 'hex') || convert_to(table_name, 'UTF8'))
$$;
CREATE FUNCTION muster.is_bounded_key(key pg_attribute) RETURNS boolean
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
    RETURN EXISTS (
        WITH RECURSIVE holders (table_id, name) AS (
            SELECT key.attrelid, key.attname
            UNION SELECT other.* FROM holders, LATERAL (
                SELECT inhrelid, name FROM pg_inherits WHERE inhparent = table_id
                UNION ALL SELECT conrelid, other.attname FROM pg_constraint
                JOIN pg_attribute AS own ON (own.attrelid, own.attname) = (confrelid, name)
                JOIN pg_attribute AS other ON (other.attrelid, other.attnum) = (conrelid, conkey[array_position(confkey, own.attnum)])
                WHERE confrelid = table_id) AS other)
        SELECT FROM holders JOIN pg_attribute AS own ON (attrelid, attname) = (table_id, name) WHERE EXISTS (
            SELECT FROM pg_constraint WHERE conrelid = table_id AND contype = 'c' AND own.attnum = ANY (conkey)
            AND (name = key.attname OR cardinality(conkey) = 1)
            UNION ALL SELECT FROM pg_constraint WHERE conrelid = 0 AND contypid = own.atttypid AND contype = 'c'
            UNION ALL SELECT FROM pg_partitioned_table WHERE partrelid = table_id AND partstrat <> 'h' AND (own.attnum = ANY (partattrs)
                OR partexprs::text ~ format(':varattno %s ', own.attnum)))
    ) OR EXISTS (
        SELECT FROM pg_attribute AS other JOIN pg_type AS t ON t.oid = atttypid LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum)
        WHERE attrelid = key.attrelid AND attnum > 0 AND attnum <> key.attnum AND typcategory IN ('N', 'S') AND (
            attgenerated <> '' AND adbin::text ~ format(':varattno %s ', key.attnum)
            -- A trigger may compute another key from it.
            OR attnum = ANY (ARRAY(SELECT unnest(numbers) FROM muster.list_unique_indexes(attrelid) AS numbers))
               AND NOT muster.is_reference(other)
               AND EXISTS (SELECT FROM pg_trigger WHERE tgrelid = attrelid AND tgtype & 4 = 4 AND NOT tgisinternal)));
END $$;
CREATE FUNCTION muster.is_checking_trigger(is_internal boolean, function_name name) RETURNS boolean
    LANGUAGE sql IMMUTABLE
    RETURN (is_internal AND (function_name = ANY ('{RI_FKey_check_ins,RI_FKey_check_upd,RI_FKey_noaction_del,RI_FKey_noaction_upd,RI_FKey_restrict_del,RI_FKey_restrict_upd,unique_key_recheck}'::name[])));
CREATE FUNCTION muster.is_committed_by(row_xid xid, known_at_us bigint, marked_xid bigint, finished_xid bigint) RETURNS boolean
    LANGUAGE plpgsql STABLE
    AS $$
DECLARE
    committed_at_us bigint := muster.get_microseconds(muster.find_commit_time(row_xid));
BEGIN
    IF committed_at_us IS NULL THEN
        RETURN muster.is_xid_before(row_xid, marked_xid);
    END IF;
    RETURN committed_at_us <= known_at_us
        AND ((pg_xact_commit_timestamp_origin(row_xid)).roident = 0 OR muster.is_xid_before(row_xid, finished_xid));
END $$;
CREATE FUNCTION muster.is_generated_difference(first jsonb, middle jsonb, last jsonb, drawn_values jsonb[]) RETURNS boolean
    LANGUAGE plpgsql STABLE
    AS $$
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
            OR EXISTS (SELECT FROM unnest('{timestamptz, timestamp, uuid, time}'::text[]) AS name WHERE muster.are_successive_values(texts, name)) END;
END $$;
CREATE FUNCTION muster.is_identifier(table_id oid, column_number smallint) RETURNS boolean
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
    RETURN EXISTS (SELECT FROM pg_constraint WHERE conrelid = table_id AND column_number = ANY (conkey)
                   AND (contype = 'f' OR contype = 'p' AND cardinality(conkey) = 1));
END $$;
CREATE FUNCTION muster.is_in_doubt(mutation_id bigint, arguments text[], guards jsonb, hidden_writers jsonb) RETURNS boolean
    LANGUAGE plpgsql
    AS $$
BEGIN
    RETURN (guards ? 'has_function' OR muster.may_share_row(mutation_id, arguments, hidden_writers)) IS TRUE;
END $$;
CREATE FUNCTION muster.list_needed_columns(schema_record jsonb, table_name text) RETURNS jsonb
    LANGUAGE sql IMMUTABLE
    RETURN COALESCE((COALESCE((schema_record -> 'needed'::text), (schema_record -> 'required'::text)) -> table_name), '[]'::jsonb);
CREATE FUNCTION muster.is_known_requirement(schema_record jsonb, table_id oid, root_name text, column_name text) RETURNS boolean
    LANGUAGE sql STABLE
    RETURN ((EXISTS (SELECT FROM pg_attribute WHERE ((pg_attribute.attrelid = is_known_requirement.table_id) AND (pg_attribute.attname = (is_known_requirement.column_name)::name) AND pg_attribute.atthasdef))) OR (muster.list_needed_columns(schema_record, root_name) ? column_name));
CREATE FUNCTION muster.is_load_accepted() RETURNS boolean
    LANGUAGE sql STABLE
    AS $$
    SELECT EXISTS (SELECT FROM muster.accepted_load WHERE table_id = tableoid
                   AND (xmin = own_xid OR system_id = (SELECT system_identifier FROM pg_control_system())))
$$;
CREATE FUNCTION muster.is_native(routine pg_proc) RETURNS boolean
    LANGUAGE sql STABLE
    RETURN (((routine).oid < (16384)::oid) OR (((routine).prokind = 'f'::"char") AND ((routine).prolang IN (SELECT pg_language.oid FROM pg_language WHERE (pg_language.lanname = ANY (ARRAY['c'::name, 'internal'::name]))))));
CREATE FUNCTION muster.is_only_stored(mutation_id bigint, arguments text[], table_ids oid[], number integer, original record) RETURNS boolean
    LANGUAGE plpgsql
    AS $_$
DECLARE
    statements jsonb := (SELECT own.statements FROM muster.find_mutation(mutation_id) AS own);
    type_name text := (
        SELECT concat(own ->> 'type', own ->> 'dimensions') FROM jsonb_path_query(statements, '$[*].names.parameter_uses[*]') AS own
        WHERE own -> 'number' = to_jsonb(number) LIMIT 1);
    substitutes text[] := muster.list_lower_values(arguments[number], type_name);
    substitute text;
    own_names text[];
    other_names text[];
    ignored_names text[];
    attempt record;
    outcomes jsonb[];
BEGIN
    IF substitutes IS NULL OR substitutes = '{}' THEN
        RETURN substitutes IS NOT NULL;
    END IF;
    SELECT array_agg(name) FILTER (WHERE own -> 'inserted_arguments' -> key = to_jsonb(number)),
           array_agg(name) FILTER (WHERE NOT value @> to_jsonb(number)), array_agg(name) INTO own_names, other_names, ignored_names
    FROM jsonb_array_elements(statements) WITH ORDINALITY AS s (own, index), jsonb_each(own -> 'assigned_parameters'),
         concat_ws(' ', 'statement', index, key) AS name;
    IF original.written_values IS NULL THEN
        RETURN false;
    END IF;
    outcomes := ARRAY[original.written_values];
    FOR round IN 1 .. 2 LOOP
        FOREACH substitute IN ARRAY substitutes LOOP
            attempt := muster.run_guard_trial(mutation_id, arguments, table_ids, number, substitute, type_name);
            -- The conflicting transaction may have ended meanwhile, whereas a guard refuses `substitute` again.
            IF attempt.has_serialization_failure THEN
                attempt := muster.run_guard_trial(mutation_id, arguments, table_ids, number, substitute, type_name);
            END IF;
            CONTINUE WHEN attempt.is_invalid;
            IF attempt.written_values IS NULL OR muster.list_differences(original.written_values, attempt.written_values) && other_names
                OR EXISTS (SELECT FROM jsonb_each(original.counts) WHERE value > coalesce(attempt.counts -> key, '0'))
                OR EXISTS (SELECT FROM unnest(outcomes) AS own WHERE NOT muster.list_differences(own, attempt.written_values) && own_names)
            THEN
                RETURN false;
            END IF;
            outcomes := outcomes || attempt.written_values;
        END LOOP;
        FOR pass IN 1 .. CASE WHEN cardinality(outcomes) > 1 THEN 2 ELSE 0 END LOOP
            -- A column of an inserted row that differs for the same argument has something else, such as a clock in seconds.
            IF pass = 2 THEN
                attempt := muster.run_guard_trial(mutation_id, arguments, table_ids, NULL, NULL, NULL);
                ignored_names := ignored_names || ARRAY(
                    SELECT name FROM unnest(muster.list_differences(original.written_values, attempt.written_values)) AS name
                    WHERE muster.get_name_prefix(name) <> ALL (original.updated_prefixes));
            END IF;
            IF NOT muster.may_show_comparison(outcomes, ignored_names, original.updated_prefixes, round = 2) THEN
                RETURN true;
            END IF;
        END LOOP;
        EXIT WHEN cardinality(outcomes) > 2 OR round = 2;
        substitutes := ARRAY(SELECT unnest(muster.list_nearby_values(statements, number, arguments[number])) EXCEPT SELECT unnest(substitutes));
    END LOOP;
    RETURN false;
END $_$;
CREATE FUNCTION muster.is_other_row(statement jsonb, rejected_arguments text[], mutation_id bigint, arguments text[]) RETURNS boolean
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
    RETURN (NOT muster.has_triggers(to_regclass(statement ->> 'table'), muster.get_events(statement), true)
        AND (SELECT bool_and((later_statement -> 'relation_count' = '1' AND muster.has_other_key(statement, rejected_arguments, later_statement, arguments)) IS TRUE)
             FROM muster.find_mutation(mutation_id), jsonb_array_elements(statements) AS later_statement)) IS TRUE;
END $$;
CREATE FUNCTION muster.is_plain_table(table_id oid) RETURNS boolean
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
    RETURN NOT EXISTS (SELECT FROM pg_class WHERE oid = table_id AND (relkind <> 'r' OR relhasrules OR relhassubclass OR relispartition));
END $$;
CREATE FUNCTION muster.is_reference(key pg_attribute) RETURNS boolean
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
    RETURN EXISTS (SELECT FROM pg_constraint WHERE conrelid = key.attrelid AND contype = 'f' AND key.attnum = ANY (conkey));
END $$;
CREATE FUNCTION muster.is_refused_by_value(statements jsonb, arguments text[], failed_table text, failed_constraint text) RETURNS boolean
    LANGUAGE plpgsql
    AS $$
DECLARE
    own jsonb;
    target oid;
    failed_id oid;
    condition text;
    is_refused boolean;
BEGIN
    FOR own IN SELECT jsonb_array_elements(statements) LOOP
        target := to_regclass(own ->> 'table');
        SELECT oid INTO failed_id FROM pg_class WHERE relname = failed_table::name AND target IN (oid, pg_partition_root(oid));
        IF EXISTS (SELECT FROM pg_constraint WHERE conrelid = failed_id AND conname = failed_constraint::name AND contype = 'f')
            OR EXISTS (SELECT FROM pg_index JOIN pg_class ON oid = indexrelid WHERE indrelid = failed_id AND relname = failed_constraint::name)
        THEN
            RETURN true;
        END IF;
        SELECT pg_get_expr(conbin, conrelid) INTO condition FROM pg_constraint WHERE conrelid = failed_id AND conname = failed_constraint::name;
        BEGIN
            -- The row is in the select list so that its casts run.
            EXECUTE format('SELECT (%s) IS FALSE, stored FROM (SELECT %s) AS stored', coalesce(condition, 'true'), (
                SELECT string_agg(format('%L::%s AS %I', arguments[value::integer], format_type(atttypid, atttypmod), key), ', ')
                FROM jsonb_each(own -> 'inserted_arguments') JOIN pg_attribute ON attrelid = target AND attname = key::name
                WHERE jsonb_typeof(value) = 'number'))
            INTO is_refused;
        EXCEPTION
        WHEN check_violation THEN
            is_refused := true;
        WHEN OTHERS THEN
            is_refused := false;
        END;
        IF is_refused THEN
            RETURN true;
        END IF;
    END LOOP;
    RETURN false;
END $$;
CREATE FUNCTION muster.is_restore_declared(lost_after_us bigint) RETURNS boolean
    LANGUAGE sql STABLE
    AS $$
    SELECT EXISTS (SELECT FROM muster.restores WHERE muster.get_microseconds(declared_at) > lost_after_us)
$$;
CREATE FUNCTION muster.is_sequence_advanced(sequence_id oid, lost_write jsonb) RETURNS boolean
    LANGUAGE plpgsql STABLE SECURITY DEFINER
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
BEGIN
    PERFORM muster.check_node_role();
    RETURN (SELECT (pg_sequence_last_value(sequence_id)::numeric - last_value) * seqincrement >= 0
            FROM muster.advanced_sequences JOIN pg_sequence ON seqrelid = id
            WHERE id = sequence_id AND advanced_at_us > (lost_write -> 'known_at_us')::bigint) IS TRUE;
EXCEPTION WHEN insufficient_privilege THEN
    RETURN false;
END $$;
CREATE FUNCTION muster.is_shareable_function(routine pg_proc) RETURNS boolean
    LANGUAGE plpgsql STABLE
    AS $_$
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
END $_$;
CREATE FUNCTION muster.is_traced(relation_use jsonb, assumptions jsonb) RETURNS boolean
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
    IF NOT assumptions ? 'rejected_rows' OR relation_use -> 'is_traceable' IS DISTINCT FROM 'true' THEN
        RETURN false;
    END IF;
    RETURN relation_use -> 'reads_other_rows' = 'true'
        OR EXISTS (SELECT FROM pg_class WHERE oid = to_regclass(relation_use ->> 'table') AND relkind = 'v');
END $$;
CREATE FUNCTION muster.is_xid_before(row_xid xid, next_xid bigint) RETURNS boolean
    LANGUAGE sql STABLE
    RETURN (((((row_xid)::text)::bigint - next_xid) & '4294967295'::bigint) > (((((pg_snapshot_xmax(pg_current_snapshot()))::text)::bigint - next_xid) & '4294967295'::bigint) + 1000000));
CREATE FUNCTION muster.list_ancestors(table_id oid) RETURNS SETOF oid
    LANGUAGE sql STABLE
    AS $$
    WITH RECURSIVE ancestors (id) AS (SELECT table_id UNION SELECT inhparent FROM ancestors JOIN pg_inherits ON inhrelid = id)
    TABLE ancestors
$$;
CREATE FUNCTION muster.list_argument_columns(statement jsonb) RETURNS TABLE(table_id oid, column_number smallint, number integer, is_bare boolean)
    LANGUAGE plpgsql STABLE ROWS 1
    AS $_$
BEGIN
    RETURN QUERY
    SELECT attrelid, attnum, written::integer, (statement -> 'inserted_arguments' -> key = written) IS TRUE
    FROM jsonb_array_elements(statement -> 'written_arguments') AS numbers (written), jsonb_each(statement -> 'assigned_parameters'),
         muster.list_column_origins(to_regclass(statement ->> 'table'), key) AS origin,
         LATERAL (SELECT attrelid, attnum FROM pg_attribute WHERE attrelid = origin.table_id AND attname = origin_name::name OFFSET 0) AS attribute
    -- An argument can also come through a source of the statement, or through `excluded`.
    WHERE value @> written OR NOT statement -> 'inserted_arguments' ? key AND NOT statement -> 'inserted_constants' ? key
        AND NOT statement -> 'incremented' ? key AND (statement ->> 'action' = 'Insert' AND statement -> 'updated' ? key
            OR NOT jsonb_path_query_array(statement, '$.assigned_parameters.*[*]') @> written);
END $_$;
CREATE FUNCTION muster.list_argument_types(statement jsonb) RETURNS regtype[]
    LANGUAGE plpgsql
    AS $$
BEGIN
    RETURN ARRAY(SELECT muster.resolve_argument_type(own)::regtype
                 FROM jsonb_array_elements(statement #> '{names,parameter_uses}') WITH ORDINALITY AS u (own, number)
                 ORDER BY number);
END $$;
CREATE FUNCTION muster.list_assumptions(mutation_id bigint, arguments text[], rejections jsonb) RETURNS SETOF jsonb
    LANGUAGE plpgsql STABLE STRICT
    AS $_$
BEGIN
    RETURN QUERY
    SELECT jsonb_build_object('rejected_statements', rejected_statements, 'keeps_equalities', keeps_equalities, 'true_comparisons', ARRAY(
        SELECT open_id FROM unnest(open_ids) WITH ORDINALITY AS o (open_id, number)
        WHERE combination >> ((number - 1) % 4)::integer & 1 = 1))
    FROM muster.list_rejected_statements(rejections) AS rejected_statements, LATERAL (SELECT ARRAY(
             SELECT DISTINCT column_use ->> 'open_comparison'
             FROM muster.find_mutation(mutation_id), jsonb_path_query(statements, '$[*].trial.**.uses[*] ? (@.open_comparison != null)') AS column_use
             WHERE muster.format_written_test(column_use, arguments, rejected_statements) IS NOT NULL
         ) OFFSET 0) AS own (open_ids),
         generate_series(0, (1 << least(cardinality(open_ids), 4)) - 1) AS combination,
         (VALUES (false), (true)) AS modes (keeps_equalities)
    WHERE NOT keeps_equalities OR open_ids <> '{}';
END $_$;
CREATE FUNCTION muster.list_called_functions(tree text) RETURNS SETOF pg_proc
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
    RETURN QUERY SELECT * FROM pg_proc WHERE oid = ANY (ARRAY(
        SELECT own[1]::oid FROM regexp_matches(tree, ':(?:funcid|opfuncid|aggfnoid|winfnoid) (\d+)', 'g') AS own
        UNION SELECT oprcode::oid FROM regexp_matches(tree, ':opno (\d+)', 'g') AS own
        JOIN pg_operator ON oid = own[1]::oid));
END $$;
CREATE FUNCTION muster.list_calls(call_ids bigint[] DEFAULT (NULLIF(current_setting('muster.call_ids'::text, true), ''::text))::bigint[]) RETURNS TABLE(call_id bigint, call_number bigint, call_offset integer)
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
    RETURN QUERY
    SELECT own_id, number, (sum(parameter_count) OVER (ORDER BY number) - parameter_count)::integer
    FROM unnest(call_ids) WITH ORDINALITY AS calls (own_id, number),
         LATERAL (SELECT (SELECT cardinality(parameter_names) FROM muster.mutations WHERE id = own_id) OFFSET 0) AS own (parameter_count)
    ORDER BY number;
END $$;
CREATE FUNCTION muster.list_collations() RETURNS jsonb
    LANGUAGE sql STABLE
    SET jit TO 'off'
    AS $$
    SELECT coalesce(jsonb_agg(jsonb_build_object(
        'table', jsonb_build_object('schema', schema_name, 'name', table_name), 'column', key,
        'collation', value -> 'collation', 'is_deterministic', value -> 'is_deterministic')), '[]')
    FROM muster.table_states, jsonb_each(facts -> 'columns') WHERE value ->> 'collation' IS NOT NULL
$$;
CREATE FUNCTION muster.list_column_origins(relation_id oid, column_name text) RETURNS TABLE(table_id oid, origin_name text, key_names jsonb)
    LANGUAGE plpgsql STABLE
    AS $$
DECLARE
    rule record;
    branch_tree text;
    origins jsonb;
    origin jsonb;
BEGIN
    SELECT oid, ev_action::text AS tree INTO rule FROM pg_rewrite WHERE ev_class = relation_id AND ev_type = '1';
    IF NOT FOUND THEN
        RETURN QUERY
        WITH RECURSIVE members (id) AS (SELECT relation_id UNION SELECT inhrelid FROM members JOIN pg_inherits ON inhparent = id)
        SELECT id, column_name, NULL::jsonb FROM (TABLE members UNION SELECT pg_partition_ancestors(relation_id)::oid) AS own;
        RETURN;
    END IF;
    FOR branch_tree, origins IN SELECT * FROM muster.list_view_branches(relation_id, rule.tree) LOOP
        origin := nullif(origins -> column_name, 'null');
        RETURN QUERY SELECT DISTINCT source.table_id, source.origin_name, (
            SELECT coalesce(jsonb_object_agg(coalesce(inner_name.key, attname), own.key), '{}')
            FROM jsonb_each(origins) AS own
            JOIN pg_attribute ON (attrelid, attnum) = ((own.value ->> 'table')::oid, (own.value ->> 'number')::smallint)
            LEFT JOIN jsonb_each_text(source.key_names) AS inner_name ON inner_name.value = attname
            WHERE attrelid = inputs.id AND (source.key_names IS NULL OR inner_name.key IS NOT NULL)
              -- Two uses of a table can show different rows.
              AND muster.count_table_uses(branch_tree, inputs.id) = 1 AND strpos(branch_tree, ':cteList (') = 0)
        FROM (
            -- A computed column may depend on all that the view reads.
            SELECT DISTINCT refobjid, unnest(ARRAY[attname::text, CASE WHEN origin IS NULL THEN '*' END])
            FROM pg_depend LEFT JOIN pg_attribute ON (attrelid, attnum) = (refobjid, refobjsubid)
            WHERE (classid, objid, refclassid) = ('pg_rewrite'::regclass, rule.oid, 'pg_class'::regclass) AND refobjid <> relation_id
              AND (origins ? column_name OR column_name = '*') IS NOT FALSE
              AND (origin = jsonb_build_object('table', refobjid::text, 'number', refobjsubid::text)) IS NOT FALSE
        ) AS inputs (id, name), muster.list_column_origins(id, name) AS source WHERE name IS NOT NULL;
    END LOOP;
END $$;
CREATE FUNCTION muster.list_compared_columns(statements jsonb) RETURNS TABLE(table_id oid, column_name text, is_target boolean)
    LANGUAGE plpgsql STABLE
    AS $_$
BEGIN
    RETURN QUERY
    SELECT origin.table_id, origin_name, compared -> 'is_target' = 'true'
    FROM (SELECT DISTINCT jsonb_path_query(statements, '$[*].compared_columns[*] ? (@ != null)')) AS columns (compared),
         muster.list_column_origins(to_regclass(compared ->> 'table'), compared ->> 'name') AS origin;
END $_$;
CREATE FUNCTION muster.list_computed_columns(statement jsonb, binding jsonb) RETURNS TABLE(table_id oid, column_number smallint)
    LANGUAGE plpgsql STABLE ROWS 1
    AS $$
BEGIN
    RETURN QUERY
    SELECT DISTINCT origin_column.attrelid, origin_column.attnum FROM muster.list_reached_tables(statement, binding) AS reached, LATERAL (
        SELECT rule.tableoid, rule.oid, CASE WHEN ev_type = '1' AND regexp_count(ev_action::text, '\{(QUERY|AGGREF) ') = 1
            THEN regexp_replace(ev_action::text, '\{TARGETENTRY :expr \{VAR [^}]*\}|:joinaliasvars \((\{VAR [^}]*\} ?)*\)', '', 'g')
            ELSE concat(ev_qual, ev_action) END
        FROM pg_rewrite AS rule WHERE ev_class = reached.table_id AND (ev_type = '1' OR events <> 0)
        UNION ALL
        SELECT policy.tableoid, policy.oid, concat(polqual, polwithcheck) FROM pg_policy AS policy
        WHERE polrelid = reached.table_id AND statement -> 'role' <> 'null') AS code (class_id, id, tree)
    JOIN pg_depend ON (classid, objid, refclassid) = (class_id, id, 'pg_class'::regclass)
    JOIN pg_attribute AS input ON (input.attrelid, input.attnum) = (refobjid, refobjsubid) AND muster.may_read_column(tree, input),
         muster.list_column_origins(input.attrelid, input.attname) AS origin
    JOIN pg_attribute AS origin_column ON origin_column.attrelid = origin.table_id AND origin_column.attname = origin_name::name
    WHERE NOT muster.is_identifier(origin_column.attrelid, origin_column.attnum);
END $$;
CREATE FUNCTION muster.list_constraint_guards(mutation_id bigint) RETURNS TABLE(table_id oid, column_number smallint, row_statement jsonb, trial_number integer, rejection_codes text[], counts_hidden_writers boolean, is_active boolean)
    LANGUAGE plpgsql STABLE ROWS 1
    SET plan_cache_mode TO 'force_generic_plan'
    AS $$
#variable_conflict use_column
DECLARE
    mutation record := (SELECT deployed FROM muster.find_mutation(mutation_id) AS deployed);
    statement jsonb;
    binding jsonb;
    statement_number bigint;
    stored record;
    -- The numbers of the statements that can replace a stored value.
    replacing_numbers bigint[];
    has_replacing_statement boolean;
    -- The numbers of the arguments of the present statement that an expression gets beside a column.
    checked_numbers integer[];
BEGIN
    IF mutation.applies_after_restore THEN
        RETURN;
    END IF;
    replacing_numbers := ARRAY(
        SELECT number FROM jsonb_array_elements(mutation.statements) WITH ORDINALITY AS s (member, number)
        WHERE member ->> 'action' IN ('Delete', 'Call') OR ((member -> 'updated') <@ (member -> 'incremented')) IS NOT TRUE);
    FOR statement, binding, statement_number IN
        SELECT * FROM ROWS FROM (jsonb_array_elements(mutation.statements), jsonb_array_elements(mutation.bindings)) WITH ORDINALITY
    LOOP
        has_replacing_statement := statement_number <> ANY (replacing_numbers);
        checked_numbers := ARRAY(SELECT jsonb_array_elements(statement -> 'mixed_arguments')::integer);
        FOR stored IN
            WITH assigned AS MATERIALIZED (SELECT * FROM muster.list_argument_columns(statement))
            SELECT columns.*, attribute FROM (
                TABLE assigned
                UNION
                SELECT adrelid, adnum, number, false FROM assigned JOIN pg_attribute AS input ON (attrelid, attnum) = (table_id, column_number)
                JOIN pg_attrdef ON adrelid = table_id AND muster.may_read_column(adbin::text, input)
            ) AS columns JOIN pg_attribute AS attribute ON (attrelid, attnum) = (table_id, column_number)
        LOOP
            -- An expression of the argument alone is no guard. A partition or a foreign table can have constraints that its catalogs lack.
            IF NOT muster.is_plain_table(stored.table_id)
                OR NOT stored.is_bare AND EXISTS (SELECT FROM pg_type WHERE oid = (stored.attribute).atttypid AND typtype = 'd')
                OR EXISTS (SELECT FROM pg_constraint WHERE conrelid = stored.table_id AND contype = 'c'
                           AND conkey && ARRAY[0::smallint, stored.column_number] AND (conkey <> ARRAY[stored.column_number] OR NOT stored.is_bare))
                OR EXISTS (
                    SELECT FROM (SELECT adbin::text FROM pg_attrdef WHERE adrelid = stored.table_id
                                 UNION ALL SELECT unnest(ARRAY[indexprs::text, indpred::text]) FROM pg_index WHERE indrelid = stored.table_id) AS expressions (tree)
                    JOIN pg_attribute AS other ON attrelid = stored.table_id AND attnum <> stored.column_number
                    WHERE muster.may_read_column(tree, stored.attribute) AND muster.may_read_column(tree, other))
            THEN
                checked_numbers := checked_numbers || stored.number;
            END IF;
            -- A key compares the argument with other rows, so it can protect what another statement, or an insert's trigger, replaces.
            -- No trial shows that: the key refuses only the values that those rows have.
            RETURN QUERY
            SELECT indrelid, attnum, NULL::jsonb, NULL::integer, CASE WHEN is_row_id THEN '{23505}'::text[] END,
                   has_replacing_statement AND NOT is_row_id, has_replacing_statement OR statement ->> 'action' = 'Insert'
                       AND statement -> 'has_conflict_clause' = 'false' AND muster.has_triggers(indrelid, muster.get_events(statement), true)
            FROM pg_index, LATERAL (SELECT stored.is_bare AND indisprimary AND indnkeyatts = 1) AS kind (is_row_id), LATERAL (
                SELECT array_agg(attnum) FROM pg_attribute AS key WHERE attrelid = indrelid AND attnum > 0
                  AND (attnum = ANY (indkey[0 : indnkeyatts - 1]) OR muster.may_read_column(concat(indexprs, indpred), key))
            ) AS indexed (numbers), unnest(numbers) AS attnum
            WHERE indrelid = stored.table_id AND (indisunique OR indisexclusion) AND stored.column_number = ANY (numbers)
              AND NOT (stored.is_bare AND muster.is_reference(stored.attribute));
            -- A foreign key compares it with the referenced column, which is no version if it is a constant part of the primary key.
            RETURN QUERY
            SELECT attrelid, attnum, NULL::jsonb, NULL::integer, NULL::text[], true,
                   replacing_numbers <> '{}' OR muster.has_triggers(conrelid, muster.get_events(statement), true)
            FROM pg_constraint JOIN pg_attribute ON (attrelid, attnum) = (confrelid, confkey[array_position(conkey, stored.column_number)])
            WHERE conrelid = stored.table_id AND contype = 'f' AND (muster.has_updating_mutation(attrelid, attname) OR NOT EXISTS (
                SELECT FROM pg_index WHERE indrelid = attrelid AND indisprimary AND attnum = ANY (indkey[0 : indnkeyatts - 1])));
        END LOOP;
        -- Such an expression may fail for only a few values, so no trial counts after a data exception or a violation.
        IF checked_numbers <> '{}' THEN
            RETURN QUERY
            SELECT table_id, NULL::smallint, CASE WHEN statement -> 'relation_count' = '1' THEN statement END, number,
                   CASE WHEN number IS NULL THEN '{22, 23}'::text[] END, number IS NOT NULL, true
            FROM muster.list_reached_tables(statement, binding), (SELECT unnest(checked_numbers) UNION SELECT NULL) AS numbers (number);
        END IF;
        -- A view, a rule or a policy can compare a column in which a mutation stores an argument with a version. That is a column
        -- of another table, or one that can change, and an application cannot count in a boolean, a uuid or a time.
        IF statement -> 'role' <> 'null' OR EXISTS (
            SELECT FROM jsonb_array_elements(binding -> 'tables') AS bound JOIN pg_class ON oid = to_regclass(bound ->> 'identity') WHERE relhasrules)
        THEN
            RETURN QUERY
            WITH computed AS MATERIALIZED (SELECT * FROM muster.list_computed_columns(statement, binding)),
            filled AS MATERIALIZED (
                SELECT table_id, column_number FROM jsonb_array_elements(muster.get_cached_outlines()) AS member, muster.list_argument_columns(member)
                WHERE (SELECT count(*) > 1 FROM computed) AND member -> 'written_arguments' <> '[]' AND to_regclass(member ->> 'table') = ANY (ARRAY(
                    SELECT origin.table_id FROM computed, muster.list_column_origins(computed.table_id, '*') AS origin))
                INTERSECT TABLE computed)
            SELECT table_id, column_number, NULL::jsonb, NULL::integer, NULL::text[], true, true
            FROM computed JOIN pg_attribute ON (attrelid, attnum) = (table_id, column_number)
            WHERE atttypid <> ALL ('{boolean, uuid, time, timestamp, timestamptz}'::regtype[]) AND EXISTS (
                SELECT FROM filled WHERE filled.table_id <> attrelid OR filled.column_number <> attnum AND muster.can_change_column(attrelid, attname));
        END IF;
        -- The device lists a write of a compared column only until it has a verdict, unless that is a rejection.
        CONTINUE WHEN statement -> 'compared_columns' = '[]' OR NOT muster.has_skipping_statement();
        RETURN QUERY
        SELECT attrelid, attnum, CASE WHEN is_target THEN statement END, NULL::integer, '{skipped}'::text[], false, true
        FROM muster.list_compared_columns(jsonb_build_array(statement))
        JOIN muster.list_skippable_columns(muster.get_cached_outlines()) USING (table_id, column_name)
        JOIN LATERAL (SELECT attrelid, attnum FROM pg_attribute WHERE attrelid = table_id AND attname = column_name::name OFFSET 0) AS attribute ON true;
    END LOOP;
END $$;
CREATE FUNCTION muster.list_differences(hashes jsonb, other_hashes jsonb) RETURNS text[]
    LANGUAGE plpgsql IMMUTABLE
    AS $$
BEGIN
    RETURN ARRAY(SELECT name FROM jsonb_object_keys(hashes || other_hashes) AS name WHERE hashes -> name IS DISTINCT FROM other_hashes -> name);
END $$;
CREATE FUNCTION muster.list_drawn_values(table_id oid) RETURNS TABLE(number smallint, type_id oid, value bigint)
    LANGUAGE plpgsql SECURITY DEFINER
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
DECLARE
    sequence_id oid;
BEGIN
    FOR number, type_id, sequence_id IN
        SELECT attnum, atttypid, seqrelid FROM pg_sequence, LATERAL (
            SELECT adrelid, adnum FROM pg_depend JOIN pg_attrdef AS d ON (classid, objid) = (d.tableoid, d.oid)
            WHERE (refclassid, refobjid) = ('pg_class'::regclass, seqrelid)
            UNION SELECT refobjid, refobjsubid FROM pg_depend WHERE (classid, objid, deptype) = ('pg_class'::regclass, seqrelid, 'i')
        ) AS uses (owner_id, owner_number) JOIN pg_attribute ON (attrelid, attnum) = (owner_id, owner_number)
        WHERE table_id IS NULL OR attrelid = table_id
    LOOP
        BEGIN
            value := currval(sequence_id);
            RETURN NEXT;
        EXCEPTION
        WHEN object_not_in_prerequisite_state THEN NULL;
        WHEN insufficient_privilege THEN value := NULL; RETURN NEXT;
        END;
    END LOOP;
END $$;
CREATE FUNCTION muster.list_expression_observers(tree text) RETURNS SETOF jsonb
    LANGUAGE plpgsql STABLE
    AS $$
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
CREATE FUNCTION muster.list_inserted_values(statement jsonb, arguments text[]) RETURNS jsonb
    LANGUAGE sql IMMUTABLE
    AS $$
    SELECT statement -> 'inserted_constants'
        || muster.create_key(jsonb_build_object('key', jsonb_strip_nulls(statement -> 'inserted')), arguments)
$$;
CREATE FUNCTION muster.list_key_sequences() RETURNS TABLE(sequence_id oid, table_ids oid[], column_names name[], value_limits bigint[])
    LANGUAGE sql STABLE
    SET search_path TO 'pg_catalog', 'pg_temp'
    SET jit TO 'off'
    AS $$
    WITH columns AS MATERIALIZED (
        SELECT uses.*, attname, muster.get_integer_limit(key) AS value_limit,
               EXISTS (SELECT FROM pg_index WHERE indrelid = table_id AND indisunique AND attnum = ANY (indkey)) AS is_key,
               muster.is_bounded_key(key) AS is_bounded,
               (SELECT min(muster.get_integer_limit(other)) FROM pg_constraint JOIN pg_attribute AS other
                ON (other.attrelid, other.attnum) = (conrelid, conkey[array_position(confkey, key.attnum)])
                WHERE confrelid = table_id) AS reference_limit
        FROM muster.list_sequence_uses() AS uses JOIN pg_attribute AS key ON (attrelid, attnum) = (table_id, column_number))
    SELECT seqrelid, array_agg(table_id) FILTER (WHERE is_key), array_agg(attname) FILTER (WHERE is_key),
           ARRAY(SELECT least(value, 9223372036854775807)::bigint FROM unnest(array_agg(value_limit) || array_agg(reference_limit)) AS value)
    FROM pg_sequence JOIN pg_class AS c ON c.oid = seqrelid JOIN columns ON sequence_id = seqrelid
    WHERE NOT seqcycle AND relpersistence <> 't' AND relnamespace <> 'muster'::regnamespace
      AND NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = ('pg_class'::regclass, seqrelid, 'e'))
    GROUP BY seqrelid HAVING bool_or(is_key) AND bool_and(is_direct AND NOT is_bounded AND value_limit IS NOT NULL)
    ORDER BY 1
$$;
CREATE FUNCTION muster.list_label_ids(facts text) RETURNS jsonb
    LANGUAGE sql STABLE
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $_$
    SELECT coalesce(jsonb_object_agg(concat(enumtypid, ' ', enumlabel), e.oid), '{}')
    FROM pg_enum AS e JOIN pg_type AS t ON t.oid = enumtypid
    WHERE typname IN (SELECT jsonb_path_query(facts::jsonb, '$.columns.*.type.enum_type.name.name') #>> '{}')
$_$;
CREATE FUNCTION muster.list_lower_values(argument text, type_name text) RETURNS text[]
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
    IF type_name IN ('json', 'jsonb') THEN
        RETURN ARRAY(SELECT DISTINCT own::text FROM generate_series(1, 4) AS variant, muster.create_lower_json(argument::jsonb, variant) AS own
                     WHERE own <> argument::jsonb);
    ELSIF EXISTS (SELECT FROM pg_enum WHERE enumtypid = to_regtype(type_name)) THEN
        RETURN ARRAY(SELECT enumlabel::text FROM pg_enum WHERE enumtypid = to_regtype(type_name) AND enumlabel <> argument ORDER BY enumsortorder LIMIT 2);
    END IF;
    RETURN ARRAY(SELECT DISTINCT own FROM generate_series(1, 4) AS variant, muster.create_lower_text(argument, variant) AS own
                 WHERE own <> argument AND NOT (argument = '{}' AND right(type_name, 2) = '[]'));
EXCEPTION WHEN data_exception OR program_limit_exceeded THEN
    RETURN NULL;
END $$;
CREATE FUNCTION muster.list_natural_key_columns(table_id oid) RETURNS name[]
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
    RETURN (
        SELECT array_agg(DISTINCT attname)
        FROM muster.list_unique_indexes(table_id) AS numbers JOIN pg_attribute ON attrelid = table_id AND attnum = ANY (numbers)
        WHERE NOT EXISTS (
            SELECT FROM pg_attribute AS key JOIN pg_type ON pg_type.oid = atttypid WHERE attrelid = table_id AND attnum = ANY (numbers)
            AND CASE WHEN 'uuid'::regtype IN (atttypid, typbasetype) THEN NOT muster.is_reference(key)
                     ELSE muster.find_column_sequence(key) IS NOT NULL END));
END $$;
CREATE FUNCTION muster.list_nearby_values(statements jsonb, number integer, argument text, OUT nearby_values text[]) RETURNS text[]
    LANGUAGE plpgsql STABLE
    AS $_$
BEGIN
    EXECUTE format('SELECT ARRAY(SELECT DISTINCT value FROM (%s) AS sample (value) WHERE value <> $1 ORDER BY 1 LIMIT 2)', (
        SELECT coalesce(string_agg(format('(SELECT %I::text FROM %s LIMIT 100)', key, (own ->> 'table')::regclass), ' UNION ALL '), 'SELECT NULL')
        FROM jsonb_array_elements(statements) AS s (own), jsonb_each(own -> 'inserted_arguments') WHERE value = to_jsonb(number)))
    INTO nearby_values USING argument;
    nearby_values := ARRAY(SELECT unnest(nearby_values) UNION SELECT (argument::numeric + step)::text FROM unnest('{-1, 1, 2}'::integer[]) AS step);
EXCEPTION WHEN insufficient_privilege OR data_exception THEN
    nearby_values := coalesce(nearby_values, '{}');
END $_$;
CREATE FUNCTION muster.list_new_changes(old_counts jsonb, table_ids oid[] DEFAULT NULL::oid[]) RETURNS TABLE(id oid, inserted bigint, written bigint, deleted bigint)
    LANGUAGE plpgsql
    AS $$
BEGIN
    RETURN QUERY
    SELECT key::oid, (value -> 'inserted')::bigint - coalesce((old_counts -> key -> 'inserted')::bigint, 0),
           (value -> 'written')::bigint - coalesce((old_counts -> key -> 'written')::bigint, 0),
           (value -> 'deleted')::bigint - coalesce((old_counts -> key -> 'deleted')::bigint, 0)
    FROM jsonb_each(muster.count_session_changes(table_ids)) WHERE value IS DISTINCT FROM old_counts -> key;
END $$;
CREATE FUNCTION muster.list_observers(statement jsonb, binding jsonb) RETURNS jsonb[]
    LANGUAGE plpgsql STABLE
    AS $$
DECLARE
    observers jsonb[] := ARRAY(
        SELECT jsonb_array_elements(coalesce(binding -> 'observers', '[{"obstacle": "it calls a procedure"}]'))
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
CREATE FUNCTION muster.list_plain_defaults(statements jsonb, may_read_claims boolean) RETURNS text[]
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
    RETURN ARRAY(
        SELECT concat_ws(' ', 'statement', number, attname) FROM jsonb_array_elements(statements) WITH ORDINALITY AS s (own, number)
        JOIN pg_attribute ON attrelid = to_regclass(own ->> 'table') AND attnum > 0 LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum)
        WHERE NOT own -> 'assigned' ? attname AND (NOT may_read_claims OR adbin IS NOT NULL AND attgenerated = ''
            AND NOT muster.has_triggers(attrelid, muster.get_events(own)) AND NOT EXISTS (
                SELECT FROM muster.list_called_functions(adbin::text) AS routine WHERE NOT muster.is_native(routine) OR proname = 'current_setting')));
END $$;
CREATE FUNCTION muster.list_reached_tables(statement jsonb, binding jsonb) RETURNS TABLE(table_id oid, events integer)
    LANGUAGE plpgsql STABLE
    AS $$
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
CREATE FUNCTION muster.list_reissuable_columns(table_id oid, lost_write jsonb) RETURNS name[]
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
    RETURN ARRAY(
        SELECT attname FROM pg_attribute AS key JOIN pg_type ON pg_type.oid = atttypid
        WHERE attrelid = table_id AND attnum = ANY (ARRAY(SELECT unnest(numbers) FROM muster.list_unique_indexes(table_id) AS numbers))
          AND CASE WHEN typcategory IN ('N', 'S') AND NOT muster.is_reference(key)
                   THEN NOT muster.is_sequence_advanced(muster.find_column_sequence(key), lost_write) END);
END $$;
CREATE FUNCTION muster.list_rejected_calls(rejections jsonb) RETURNS TABLE(code text, statement jsonb, arguments text[], shown_row jsonb)
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
    rejections := muster.split_transactions(rejections);
    RETURN QUERY
    WITH definitions AS MATERIALIZED (
        SELECT name, parameter_names, own - '{trial, uses, names}'::text[] || jsonb_build_object('calls', own #> '{names,calls}') AS part
        FROM muster.mutations LEFT JOIN jsonb_array_elements(statements) AS own ON true
        WHERE name IN (SELECT jsonb_array_elements(rejections) ->> 'mutation'))
    SELECT rejection ->> 'code', part, own, (
        SELECT shown FROM jsonb_array_elements(nullif(rejection -> 'shown_rows', 'null')) AS shown
        WHERE shown -> 'table' = part -> 'table' AND CASE
            WHEN shown -> 'predicted_key' <> '{}' THEN part -> 'key' = 'null' AND part ->> 'action' <> 'Insert'
            WHEN part -> 'key' = 'null' THEN shown -> 'values' @> muster.create_selection(part, own)
            ELSE part -> 'has_unknown_targets' = 'false' AND shown -> 'values' @> muster.create_key(part, own) END
        ORDER BY shown -> 'predicted_key' = '{}' LIMIT 1)
    FROM jsonb_array_elements(rejections) AS rejection
    LEFT JOIN definitions ON name = rejection ->> 'mutation' AND rejection -> 'arguments' ?& parameter_names,
    LATERAL (SELECT ARRAY(SELECT rejection -> 'arguments' ->> own_name FROM unnest(parameter_names) AS own_name)) AS a (own);
END $$;
CREATE FUNCTION muster.list_rejected_rows(rejections jsonb) RETURNS jsonb
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
    RETURN (
        SELECT jsonb_agg(DISTINCT jsonb_strip_nulls(jsonb_build_object('table', statement -> 'table') || own))
        FROM muster.list_rejected_calls(rejections), LATERAL (
            SELECT CASE WHEN statement -> 'has_unknown_targets' = 'false' THEN jsonb_strip_nulls(muster.create_key(statement, arguments))
                        WHEN shown_row -> 'predicted_key' = '{}' THEN muster.create_selection(statement, arguments)
                        ELSE coalesce(shown_row -> 'predicted_key', '{}') END,
                   ARRAY(SELECT jsonb_array_elements_text(statement -> 'updated' || (statement -> 'generated'))),
                   CASE WHEN statement -> 'has_unknown_targets' = 'false' OR shown_row -> 'predicted_key' <> '{}'
                        THEN coalesce(shown_row -> 'values', '{}') ELSE '{}' END OFFSET 0
        ) AS target (key, updated, known), LATERAL (
            SELECT jsonb_build_object(
                'written', statement -> 'written' || '"*"',
                'values', muster.create_key(jsonb_build_object('key', statement -> 'inserted_arguments'), arguments))
            WHERE statement ->> 'action' = 'Insert'
            UNION ALL
            SELECT jsonb_build_object('written', '["*"]'::jsonb, 'values', known || key)
            WHERE statement ->> 'action' = 'Delete'
            UNION ALL
            SELECT jsonb_build_object(
                'written', updated, 'updated', updated, 'key', key, 'values', (known || key) - updated)
            WHERE statement -> 'updated' <> '[]'
            UNION ALL
            SELECT '{"values": {}}' WHERE statement IS NULL) AS r (own));
END $$;
CREATE FUNCTION muster.list_rejected_statements(rejections jsonb) RETURNS jsonb
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
    RETURN (
        SELECT jsonb_agg(DISTINCT jsonb_strip_nulls(jsonb_build_object(
            'table', statement -> 'table', 'key', key, 'is_approximate', is_approximate,
            'inserted', CASE WHEN statement -> 'has_conflict_clause' = 'false' AND statement ->> 'action' = 'Insert' AND code <> '23505'
                THEN muster.create_key(jsonb_build_object('key', statement -> 'inserted'), arguments) END,
            'written', CASE WHEN is_row_set THEN '["*"]' ELSE statement -> 'written' END)))
        FROM muster.list_rejected_calls(rejections), LATERAL (
            SELECT NULL::jsonb, false, true WHERE statement ->> 'action' IN ('Insert', 'Delete')
            UNION ALL
            SELECT coalesce(shown_row -> 'predicted_key', '{}') || muster.create_key(statement, arguments), false, false
            WHERE (statement ->> 'action' = 'Insert' AND statement -> 'key' = 'null') IS NOT TRUE
            UNION ALL
            SELECT muster.create_key(jsonb_build_object('key', statement -> 'equalities'), arguments), true, false
            WHERE shown_row -> 'predicted_key' <> '{}'
            UNION ALL
            SELECT muster.list_unique_keys(statement, arguments), true, false
            WHERE statement ->> 'action' = 'Insert') AS k (key, is_approximate, is_row_set));
END $$;
CREATE FUNCTION muster.list_restored_epochs() RETURNS TABLE(epoch bigint, known_at_us bigint)
    LANGUAGE sql
    AS $$
    SELECT epoch, muster.get_microseconds(marked_at) FROM muster.clock_marks
    WHERE NOT is_start AND EXISTS (SELECT FROM muster.restores WHERE declared_at > greatest(marked_at, now() - interval '30 days'))
      AND epoch NOT IN (SELECT epoch FROM muster.epochs WHERE started_at = pg_postmaster_start_time()
                        AND 'muster.epochs'::regclass = ANY (object_ids))
    UNION ALL SELECT epoch, known_at_us FROM muster.moved_epochs
$$;
CREATE FUNCTION muster.list_seen_targets(INOUT no_row_reason text, targets jsonb, seen_write jsonb, OUT replaced_rows jsonb) RETURNS record
    LANGUAGE plpgsql STABLE
    AS $_$
DECLARE
    target jsonb;
    replaced_row jsonb;
BEGIN
    replaced_rows := '[]';
    FOR target IN SELECT jsonb_array_elements(targets) WHERE no_row_reason IS NULL LOOP
        EXECUTE format(
            'SELECT jsonb_agg(jsonb_build_object(''id'', id, ''new_xid'', new_xid, ''basis_us'', basis_us))
             FROM (SELECT tableoid, xmin, xmax FROM ONLY %s WHERE %s) AS own (id, old_xid, new_xid),
                  muster.find_backup_xids($1, muster.get_shared_time($2)),
                  muster.find_version_basis(old_xid, $1, $2, marked_xid, finished_xid, loaded_xid) AS basis_us
             WHERE basis_us IS NOT NULL',
            (target ->> 'table')::regclass, muster.format_condition(target -> 'key'))
        INTO replaced_row USING (target ->> 'table')::regclass::oid, seen_write;
        replaced_rows := replaced_rows || coalesce(replaced_row, '[]');
    END LOOP;
EXCEPTION WHEN insufficient_privilege OR data_exception THEN
    NULL;
END $_$;
CREATE FUNCTION muster.list_sequence_uses() RETURNS TABLE(sequence_id oid, table_id oid, column_number integer, is_direct boolean)
    LANGUAGE sql STABLE
    AS $$
    SELECT objid, refobjid, refobjsubid, true FROM pg_depend JOIN pg_sequence ON seqrelid = objid
    WHERE classid = 'pg_class'::regclass AND refclassid = classid AND deptype IN ('a', 'i') AND refobjsubid > 0
    UNION ALL
    SELECT refobjid, adrelid, adnum,
           -- Without its table, the expression of a generated column cannot be printed.
           CASE WHEN strpos(adbin::text, '{VAR ') = 0 THEN pg_get_expr(adbin, 0) = format('nextval(%L::regclass)', refobjid::regclass) ELSE false END
    FROM pg_attrdef JOIN pg_depend ON (classid, objid) = ('pg_attrdef'::regclass, pg_attrdef.oid)
    JOIN pg_sequence ON (refclassid, refobjid) = ('pg_class'::regclass, seqrelid)
$$;
CREATE FUNCTION muster.list_skippable_columns(statements jsonb) RETURNS TABLE(table_id oid, column_name text)
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
    RETURN QUERY
    SELECT DISTINCT to_regclass(statement ->> 'table')::oid, name
    FROM jsonb_array_elements(statements) AS statement, jsonb_array_elements_text(nullif(statement -> 'skippable_columns', 'null')) AS name
    WHERE statement -> 'updated' ? name OR muster.has_triggers(to_regclass(statement ->> 'table'), muster.get_events(statement));
END $$;
CREATE FUNCTION muster.list_table_expressions(statement jsonb) RETURNS text
    LANGUAGE plpgsql STABLE
    AS $$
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
CREATE FUNCTION muster.list_table_observers(statement jsonb, table_id oid, events integer) RETURNS SETOF jsonb
    LANGUAGE plpgsql STABLE
    AS $$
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
CREATE FUNCTION muster.list_targets(mutation_id bigint, keys jsonb) RETURNS jsonb
    LANGUAGE sql STABLE
    AS $$
    SELECT coalesce(jsonb_agg(
        jsonb_build_object('table', statement -> 'table', 'key', key)
        ORDER BY number), '[]')
    FROM muster.find_mutation(mutation_id), ROWS FROM (jsonb_array_elements(statements), jsonb_array_elements(keys))
         WITH ORDINALITY AS s (statement, key, number)
    WHERE key <> '{}'
$$;
CREATE FUNCTION muster.list_undeclared_observers(observers jsonb[], declared_names jsonb) RETURNS SETOF jsonb
    LANGUAGE plpgsql IMMUTABLE
    AS $$
BEGIN
    RETURN QUERY SELECT DISTINCT observer FROM unnest(observers) AS observer WHERE observer <> '{}' AND NOT EXISTS (
        SELECT FROM jsonb_array_elements(declared_names) AS declared
        WHERE declared IN (jsonb_build_array(observer -> 'name'), jsonb_build_array(observer -> 'schema', observer -> 'name')));
END $$;
CREATE FUNCTION muster.list_unique_indexes(table_id oid) RETURNS SETOF smallint[]
    LANGUAGE sql STABLE
    AS $$
    SELECT array_agg(attnum) FROM pg_index JOIN pg_attribute ON attrelid = indrelid AND attnum > 0
    WHERE indrelid = table_id AND indisunique
      AND (attnum = ANY (indkey[0 : indnkeyatts - 1]) OR strpos(indexprs::text, format(':varattno %s ', attnum)) > 0)
    GROUP BY indexrelid
$$;
CREATE FUNCTION muster.list_unique_keys(statement jsonb, arguments text[]) RETURNS SETOF jsonb
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
    RETURN QUERY
    SELECT coalesce(jsonb_object_agg(attname, argument) FILTER (WHERE is_plain OR typcategory = 'S'), '{}')
    FROM pg_index JOIN pg_attribute ON attrelid = indrelid JOIN pg_type AS t ON t.oid = atttypid, LATERAL (
        SELECT attnum = ANY (indkey[0 : indnkeyatts - 1]), (statement -> 'inserted' ->> attname)::integer
    ) AS own (is_plain, number), LATERAL (SELECT arguments[number]) AS a (argument)
    WHERE statement ->> 'action' = 'Insert' AND indrelid = to_regclass(statement ->> 'table') AND indisunique
      AND NOT (indisprimary AND statement -> 'key' <> 'null')
      AND (is_plain OR indexprs::text ~ (':varattno ' || attnum || ' '))
    GROUP BY indexrelid
    -- A NULL or a value that the server generates equals no other.
    HAVING bool_and(statement -> 'inserted' ? attname AND (number IS NULL OR argument IS NOT NULL OR indnullsnotdistinct));
END $$;
CREATE FUNCTION muster.list_unknown_rejections(basis jsonb, own_subject text, device uuid, stream uuid) RETURNS jsonb
    LANGUAGE plpgsql STABLE
    AS $$
DECLARE
    first_sequence bigint := basis -> 'first_sequence';
    seen_at_us bigint := CASE WHEN first_sequence = 0 THEN muster.find_seen_time(basis) END;
BEGIN
    RETURN (
        SELECT jsonb_agg(jsonb_build_object('code', code, 'mutation', mutation, 'arguments', arguments)) FROM (
            SELECT code, mutation, arguments FROM muster.rejections
            WHERE (subject, device_id, stream_id) = (own_subject, device, stream) AND sequence >= first_sequence
            UNION ALL
            SELECT code, mutation, arguments FROM muster.rejections
            WHERE first_sequence = 0 AND (subject, device_id) = (own_subject, device) AND stream_id <> stream
              AND (muster.get_microseconds(muster.find_commit_time(xmin)) <= seen_at_us) IS NOT TRUE) AS rejections);
END $$;
CREATE FUNCTION muster.list_unknown_skips(basis jsonb, own_subject text, device uuid, stream uuid) RETURNS jsonb
    LANGUAGE plpgsql STABLE
    AS $$
DECLARE
    first_sequence bigint := basis -> 'first_sequence';
    seen_at_us bigint := CASE WHEN first_sequence = 0 THEN muster.find_seen_time(basis) END;
BEGIN
    RETURN (
        SELECT jsonb_agg(effect -> 'skipped_write') FROM (
            SELECT effect FROM muster.write_effects
            WHERE (subject, device_id, stream_id) = (own_subject, device, stream) AND sequence >= first_sequence
            UNION ALL
            SELECT effect FROM muster.write_effects
            WHERE first_sequence = 0 AND (subject, device_id) = (own_subject, device) AND stream_id <> stream
              AND (muster.get_microseconds(muster.find_commit_time(xmin)) <= seen_at_us) IS NOT TRUE) AS effects
        WHERE effect ? 'skipped_write');
END $$;
CREATE FUNCTION muster.list_unwatched_tables() RETURNS TABLE(table_id oid, column_names name[])
    LANGUAGE plpgsql STABLE
    SET jit TO 'off'
    AS $$
BEGIN
    RETURN QUERY
    WITH RECURSIVE targets AS MATERIALIZED (
        SELECT to_regclass(statement ->> 'table')::oid AS id, statement ->> 'action' AS action
        FROM muster.mutations, jsonb_array_elements(statements) AS statement WHERE NOT applies_after_restore),
    members (id) AS (
        SELECT id FROM targets WHERE action = 'Insert'
        UNION SELECT oid FROM pg_class
        WHERE oid >= 16384 AND relkind IN ('r', 'p') AND relpersistence <> 't' AND relnamespace <> 'muster'::regnamespace
          AND pg_has_role(relowner, 'USAGE')
          AND NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = ('pg_class'::regclass, pg_class.oid, 'e'))
          AND EXISTS (SELECT FROM targets WHERE action = 'Call' OR NOT muster.is_plain_table(id) OR EXISTS (
              SELECT FROM pg_trigger JOIN pg_proc ON pg_proc.oid = tgfoid WHERE tgrelid = id
              AND NOT muster.is_checking_trigger(tgisinternal, proname) AND pronamespace <> 'muster'::regnamespace))
        UNION SELECT inhrelid FROM members JOIN pg_inherits ON inhparent = id)
    SELECT ancestor_id, array_agg(DISTINCT attname) FILTER (WHERE attname IS NOT NULL)
    FROM members, muster.list_natural_key_columns(id) AS names, muster.list_ancestors(id) AS ancestor_id
    LEFT JOIN LATERAL (SELECT attname FROM pg_attribute WHERE attrelid = ancestor_id AND attname = ANY (names)) AS columns ON true
    WHERE names IS NOT NULL AND NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = ancestor_id AND tgname = 'muster_deletion')
    GROUP BY ancestor_id ORDER BY ancestor_id;
END $$;
CREATE FUNCTION muster.list_used_columns(tree text, table_id oid) RETURNS integer[]
    LANGUAGE sql IMMUTABLE
    RETURN (SELECT array_agg(((number.number)::integer - 7)) AS array_agg FROM string_to_table(list_used_columns.tree, ':relid '::text) part(part), LATERAL regexp_match(part.part, ':selectedCols \(b([^)]*)\) :insertedCols \(b([^)]*)\) :updatedCols \(b([^)]*)\)'::text) sets(sets), LATERAL string_to_table(TRIM(BOTH FROM array_to_string(sets.sets, ''::text)), ' '::text) number(number) WHERE starts_with(part.part, (list_used_columns.table_id || ' '::text)));
CREATE FUNCTION muster.list_used_tables(old_counters jsonb) RETURNS jsonb
    LANGUAGE plpgsql
    SET plan_cache_mode TO 'force_generic_plan'
    AS $$
BEGIN
    RETURN (
        WITH session_locks AS MATERIALIZED (SELECT * FROM pg_locks WHERE pid = pg_backend_pid()),
        -- The predicate locks of an earlier transaction outlast it.
        locks AS (SELECT * FROM session_locks WHERE virtualtransaction IN (SELECT virtualxid FROM session_locks WHERE locktype = 'virtualxid')),
        counts AS (
            SELECT key::oid AS id, new.inserted - coalesce(old.inserted, 0) AS inserted, new.updated - coalesce(old.updated, 0) AS updated,
                   new.deleted - coalesce(old.deleted, 0) AS deleted, new.fetched - coalesce(old.fetched, 0) AS fetched,
                   new.scans - coalesce(old.scans, 0) AS scans
            FROM jsonb_each(muster.read_access_counters()),
                 jsonb_to_record(value) AS new (inserted bigint, updated bigint, deleted bigint, fetched bigint, scans bigint),
                 jsonb_to_record(old_counters -> key) AS old (inserted bigint, updated bigint, deleted bigint, fetched bigint, scans bigint)
            WHERE value IS DISTINCT FROM old_counters -> key),
        uses (id, inserted, updated, deleted, scans, unlocked_count, page, tuple, is_locked, is_whole, is_opaque) AS (
            -- A materialized view takes no predicate lock, and nor does ON CONFLICT. The check of an exclusion constraint
            -- fetches the new row itself.
            SELECT coalesce(indrelid, id), inserted, updated, deleted, scans,
                   CASE WHEN NOT indisexclusion AND NOT EXISTS (SELECT FROM locks WHERE mode = 'SIReadLock' AND relation = id)
                        THEN fetched ELSE 0 END, NULL::integer, NULL::smallint, false, relkind = 'm', false
            FROM counts JOIN pg_class ON oid = id LEFT JOIN pg_index ON indexrelid = id
            UNION ALL
            SELECT coalesce(indrelid, relation), 0, 0, 0, 0, 0, CASE relkind WHEN 'r' THEN page END, tuple, mode = 'SIReadLock',
                   mode = 'SIReadLock' AND locktype = 'relation' AND relkind = 'r', mode = 'AccessExclusiveLock' OR relkind = 'f'
            FROM locks JOIN pg_class ON oid = relation LEFT JOIN pg_index ON indexrelid = relation
            WHERE mode IN ('SIReadLock', 'AccessExclusiveLock') OR relkind IN ('f', 'S'))
        SELECT coalesce(jsonb_agg(used), '[]') FROM (
            SELECT id, sum(inserted) AS inserted, sum(updated) AS updated, sum(deleted) AS deleted, sum(scans) AS scans,
                   sum(unlocked_count) AS unlocked_count,
                   array_agg(page) FILTER (WHERE page IS NOT NULL AND tuple IS NULL) AS pages,
                   array_agg(format('(%s,%s)', page, tuple)) FILTER (WHERE tuple IS NOT NULL) AS tuples,
                   bool_or(is_locked) AS is_locked, bool_or(is_whole) AS is_whole, bool_or(is_opaque) AS is_opaque
            FROM uses JOIN pg_class ON oid = id
            WHERE id >= 16384 AND relkind IN ('r', 'm', 'f', 'S') AND relpersistence <> 't' AND relnamespace <> 'muster'::regnamespace
            GROUP BY id ORDER BY id) AS used);
END $$;
CREATE FUNCTION muster.list_view_branches(view_id oid, view_tree text) RETURNS TABLE(tree text, origins jsonb)
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
    RETURN QUERY
    WITH parts AS (
        SELECT own[1] AS part, number, sum(CASE left(own[1], 1) WHEN '{' THEN 1 ELSE -1 END) OVER (ORDER BY number) AS depth
        FROM regexp_matches(view_tree, '[{}](?:[^{}\\]|\\.)*', 'g') WITH ORDINALITY AS m (own, number)),
    numbered AS (
        SELECT part, number, depth - query_depth AS depth,
               count(*) FILTER (WHERE depth = query_depth AND starts_with(part, '{QUERY ')) OVER (ORDER BY number) AS branch
        FROM parts, (SELECT CASE WHEN bool_or(depth = 1 AND part LIKE '%:setOperations ') THEN 3 ELSE 1 END FROM parts) AS q (query_depth)),
    branches AS (
        SELECT string_agg(part, '' ORDER BY number) AS content,
               string_agg(part, '' ORDER BY number) FILTER (WHERE depth IN (0, 1)) AS own_content
        FROM numbered WHERE branch > 0 GROUP BY branch)
    SELECT content, (
        SELECT jsonb_object_agg(attname, CASE
            WHEN entry[3] <> '0' AND content !~ ':hasWindowFuncs true|:limit(Count|Offset) \{|:groupingSets \('
             AND regexp_count(content, ':hasDistinctOn true') = (own_content ~ ':hasDistinctOn true'
                 AND own_content ~ (':distinctClause \([^)]*:tleSortGroupRef ' || entry[1] || ' '))::integer
            THEN jsonb_build_object('table', entry[2], 'number', entry[3]) END)
        FROM pg_attribute, regexp_match(
            own_content, ':resno ' || attnum || ' :resname \S+ :ressortgroupref (\d+) :resorigtbl (\d+) :resorigcol (\d+)') AS entry
        WHERE attrelid = view_id AND attnum > 0)
    FROM branches;
END $$;
CREATE FUNCTION muster.list_writers(member_ids oid[]) RETURNS text[]
    LANGUAGE sql
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
    WITH locks AS MATERIALIZED (SELECT * FROM pg_locks WHERE granted AND pid IS DISTINCT FROM pg_backend_pid())
    SELECT ARRAY(
        SELECT transactionid::text FROM locks
        WHERE locktype = 'transactionid' AND mode = 'ExclusiveLock' AND virtualtransaction IN (
            SELECT virtualtransaction FROM locks
            WHERE relation = ANY (member_ids) AND mode = 'RowExclusiveLock'
              AND database = (SELECT oid FROM pg_database WHERE datname = current_database())))
$$;
CREATE FUNCTION muster.mark_clock() RETURNS void
    LANGUAGE plpgsql SECURITY DEFINER
    SET search_path TO 'pg_catalog', 'pg_temp'
    SET jit TO 'off'
    AS $$
DECLARE
    current_epoch bigint := muster.get_epoch();
    is_first boolean := NOT EXISTS (SELECT FROM muster.clock_marks WHERE epoch = current_epoch);
BEGIN
    IF is_first THEN
        INSERT INTO muster.complete_epochs
        SELECT epoch FROM muster.epochs WHERE started_at <> pg_postmaster_start_time() ORDER BY epoch ON CONFLICT DO NOTHING;
        -- A server that started without recovery still has its shutdown checkpoint, if that is its own
        -- redo point. The checkpoint after a recovery has the time of the start, not of the data.
        INSERT INTO muster.clock_marks
        SELECT current_epoch, true, checkpoint_time,
               (split_part(next_xid, ':', 1)::bigint << 32) + split_part(next_xid, ':', 2)::bigint
        FROM pg_control_checkpoint()
        WHERE redo_lsn = checkpoint_lsn AND muster.read_replay_lsn('0/0') IS NULL
        ON CONFLICT DO NOTHING;
        INSERT INTO muster.clock_marks
        VALUES (current_epoch, false, clock_timestamp(), pg_current_xact_id()::text::bigint)
        ON CONFLICT DO NOTHING;
    END IF;
    PERFORM FROM muster.clock_marks WHERE epoch = current_epoch AND NOT is_start
        AND (is_first OR marked_at < now() - interval '400 ms') FOR UPDATE SKIP LOCKED;
    IF NOT FOUND THEN
        RETURN;
    END IF;
    PERFORM muster.mark_load();
    DELETE FROM muster.push_marks WHERE ctid IN (
        SELECT ctid FROM muster.push_marks
        WHERE marked_at < now() - CASE started_at WHEN pg_postmaster_start_time() THEN '1 minute'::interval ELSE '30 days' END
        FOR UPDATE SKIP LOCKED);
    PERFORM muster.advance_mark(current_epoch);
END $$;
CREATE FUNCTION muster.mark_load() RETURNS void
    LANGUAGE plpgsql
    AS $$
DECLARE
    load_age integer := (SELECT min(age(xmin)) FROM muster.clock_marks WHERE NOT xmin = own_xid);
BEGIN
    IF load_age IS NULL OR EXISTS (SELECT FROM muster.load_marks WHERE xmin = own_xid) THEN
        RETURN;
    END IF;
    DELETE FROM muster.load_marks WHERE NOT xmin = own_xid;
    INSERT INTO muster.load_marks
    SELECT own.oid, pg_current_xact_id()::text::bigint + age(pg_current_xact_id()::xid) - max(age(later_xid)) + 1
    FROM pg_class AS own, LATERAL (
        SELECT xmin FROM pg_constraint WHERE conrelid = own.oid AND contype = 'p'
        UNION ALL SELECT xmin FROM pg_publication_rel WHERE prrelid = own.oid
        UNION ALL SELECT xmin FROM pg_event_trigger WHERE evtname = 'muster_ddl' AND age(xmin) <= load_age
    ) AS later (later_xid)
    WHERE own.oid >= 16384 AND relkind = 'r' GROUP BY own.oid
    ON CONFLICT DO NOTHING;
END $$;
CREATE FUNCTION muster.mark_push() RETURNS void
    LANGUAGE plpgsql SECURITY DEFINER
    SET search_path TO 'pg_catalog', 'pg_temp'
    SET enable_seqscan TO 'off'
    AS $$
DECLARE
    location tid;
BEGIN
    INSERT INTO muster.push_marks VALUES (pg_postmaster_start_time(), pg_backend_pid(), clock_timestamp(), 0, '0')
    ON CONFLICT (started_at, process_id, period) DO UPDATE SET marked_at = excluded.marked_at
    RETURNING ctid INTO location;
    UPDATE muster.push_marks
    SET own_xid = xmin, next_xid = pg_current_xact_id()::text::bigint + age(pg_current_xact_id()::xid) - age(xmin)
    WHERE ctid = location;
EXCEPTION WHEN lock_not_available THEN
    NULL;  -- The next clock mark covers the push.
END $$;
CREATE FUNCTION muster.mark_revocation() RETURNS trigger
    LANGUAGE plpgsql SECURITY DEFINER
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
BEGIN
    -- No node follows a dump that is not accepted.
    IF muster.is_load_accepted() THEN
        PERFORM muster.mark_clock();
        PERFORM muster.advance_mark(muster.get_epoch());
    END IF;
    RETURN NULL;
END $$;
CREATE FUNCTION muster.may_have_row(table_id regclass, key jsonb, OUT is_found boolean) RETURNS boolean
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
    EXECUTE format('SELECT EXISTS (SELECT FROM %s WHERE %s)', table_id, coalesce(
        (SELECT string_agg(format('%I = %L', own.key, value), ' AND ') FROM jsonb_each_text(key) AS own), 'true')) INTO is_found;
EXCEPTION WHEN data_exception OR syntax_error_or_access_rule_violation THEN
    is_found := true;
END $$;
CREATE FUNCTION muster.may_lack_position(known_epoch bigint, known_lsn numeric, marked_at_us bigint) RETURNS boolean
    LANGUAGE plpgsql
    AS $$
DECLARE
    last_mark record;
BEGIN
    SELECT *, xmin INTO last_mark FROM muster.clock_marks
    WHERE NOT is_start AND muster.get_microseconds(marked_at) <= marked_at_us ORDER BY marked_at DESC LIMIT 1;
    RETURN (last_mark.epochs_id <> 'muster.epochs'::regclass OR NOT last_mark.xmin = last_mark.own_xid
        OR known_lsn IS NULL AND last_mark.epoch <> known_epoch
        OR muster.get_epoch_time(known_epoch) IS NOT NULL AND NOT EXISTS (SELECT FROM muster.clock_marks WHERE epoch = known_epoch)
        OR EXISTS (SELECT FROM muster.detected_restores WHERE epoch = known_epoch)
        OR known_lsn > least(muster.get_start_lsn(), (
            SELECT min(start_lsn) FROM muster.clock_marks WHERE muster.get_microseconds(marked_at) > marked_at_us)) - '0/0'
        OR last_mark.marked_lsn IS NOT NULL AND (known_lsn > last_mark.marked_lsn - '0/0') IS NOT FALSE
           AND known_epoch NOT IN (TABLE muster.complete_epochs UNION ALL SELECT epoch FROM muster.epochs)
        OR muster.is_restore_declared(marked_at_us)) IS TRUE;
END $$;
CREATE FUNCTION muster.may_read_column(tree text, attribute pg_attribute) RETURNS boolean
    LANGUAGE sql STABLE
    RETURN (strpos(tree, format(':varattno %s :vartype %s '::text, (attribute).attnum, (attribute).atttypid)) > 0);
CREATE FUNCTION muster.may_share_row(mutation_id bigint, arguments text[], rejections jsonb) RETURNS boolean
    LANGUAGE plpgsql STABLE STRICT
    AS $$
BEGIN
    RETURN EXISTS (
        SELECT FROM muster.list_rejected_calls(rejections) AS rejected
        WHERE muster.calls_writing_function(statement) OR NOT muster.is_other_row(statement, rejected.arguments, mutation_id, may_share_row.arguments));
END $$;
CREATE FUNCTION muster.may_show_comparison(outcomes jsonb[], ignored_names text[], updated_prefixes text[], are_all boolean) RETURNS boolean
    LANGUAGE plpgsql STABLE
    AS $_$
BEGIN
    RETURN EXISTS (
        SELECT FROM (SELECT jsonb_object_keys(own) FROM unnest(outcomes) AS own EXCEPT SELECT unnest(ignored_names)) AS names (name),
        LATERAL (SELECT array_agg(DISTINCT coalesce(own -> name, 'null')) FROM unnest(outcomes) AS own) AS found (column_values)
        WHERE CASE
            WHEN cardinality(column_values) = 1 THEN false
            WHEN cardinality(column_values) < cardinality(outcomes) THEN true
            WHEN muster.get_name_prefix(name) <> ALL (updated_prefixes) THEN cardinality(outcomes) = 2 AND NOT are_all
            -- A clock differs between two trials whatever their arguments.
            ELSE EXISTS (SELECT FROM unnest(column_values) AS own WHERE NOT muster.are_amounts_or_stamps(own)
                         OR cardinality(outcomes) = 2 AND (NOT are_all OR own @? '$[*] ? (@.type() == "number")')) END);
END $_$;
CREATE FUNCTION muster.may_use_counter(table_id oid, tables jsonb, lost_write jsonb) RETURNS boolean
    LANGUAGE plpgsql STABLE
    SET plan_cache_mode TO 'force_generic_plan'
    AS $$
BEGIN
    RETURN EXISTS (
        SELECT FROM jsonb_to_recordset(tables) AS used (id oid, inserted bigint, updated bigint, deleted bigint, scans bigint, is_locked boolean)
        WHERE CASE WHEN EXISTS (SELECT FROM pg_sequence WHERE seqrelid = id) THEN NOT muster.is_sequence_advanced(id, lost_write)
                   WHEN id = table_id THEN is_locked ELSE inserted + updated + deleted > 0 AND scans > 0 END);
END $$;
CREATE FUNCTION muster.measure_mutation(mutation_id bigint, arguments text[], argument_offset integer, checks jsonb, OUT no_row_reason text, OUT effect jsonb) RETURNS record
    LANGUAGE plpgsql
    AS $$
DECLARE
    scope jsonb := muster.get_cached_state(mutation_id) -> 'effect_scope';
    root_ids oid[] := scope ->> 'counted_ids';
    member_ids oid[] := root_ids;
    is_counted boolean := root_ids IS NOT NULL OR scope ? 'counts_every_table';
    old_counts jsonb;
    changed record;
    name text;
    skipped_write jsonb;
    unused text;
BEGIN
    IF NOT checks ?| '{cursor, effect}' OR NOT current_setting('track_counts')::boolean THEN
        no_row_reason := muster.run_statements(mutation_id, arguments, argument_offset, checks);
        RETURN;
    END IF;
    IF scope ? 'counts_every_table' THEN
        member_ids := muster.get_cached_table_ids();
    ELSIF scope -> 'has_members' = 'true' AND root_ids IS NOT NULL THEN
        WITH RECURSIVE members (root_id, member_id) AS (
            SELECT id, id FROM unnest(root_ids) AS id
            UNION SELECT root_id, inhrelid FROM members JOIN pg_inherits ON inhparent = member_id)
        SELECT array_agg(root_id), array_agg(member_id) INTO root_ids, member_ids FROM members;
    END IF;
    old_counts := CASE WHEN is_counted THEN muster.count_session_changes(member_ids) END;
    unused := set_config('muster.row_hashes', '', true) || set_config('muster.row_counts', '', true);
    no_row_reason := muster.run_statements(mutation_id, arguments, argument_offset, checks);
    IF no_row_reason IS NOT NULL THEN
        RETURN;
    END IF;
    effect := jsonb_strip_nulls(jsonb_build_object(
        'counts', CASE WHEN is_counted THEN '{}'::jsonb END, 'rows', nullif(current_setting('muster.row_hashes'), '')));
    IF current_setting('muster.row_counts') <> '' THEN
        skipped_write := muster.describe_skipped_write(mutation_id, arguments[argument_offset + 1:],
            string_to_array(current_setting('muster.row_counts'), ' ')::bigint[], (checks ->> 'call_ids')::bigint[]);
        effect := effect || CASE WHEN skipped_write IS NULL THEN '{}' ELSE jsonb_build_object('skipped_write', skipped_write) END;
    END IF;
    FOR changed IN SELECT * FROM muster.list_new_changes(old_counts, member_ids) WHERE is_counted LOOP
        name := muster.format_relation(coalesce(root_ids[array_position(member_ids, changed.id)], pg_partition_root(changed.id), changed.id));
        effect['counts'][name] := to_jsonb(ARRAY[
            coalesce((effect -> 'counts' -> name -> 0)::bigint, 0) + changed.inserted,
            coalesce((effect -> 'counts' -> name -> 1)::bigint, 0) + changed.written + changed.deleted]);
    END LOOP;
END $$;
CREATE FUNCTION muster.move_statement(statement jsonb, call_form jsonb, call_number bigint, call_offset integer) RETURNS jsonb
    LANGUAGE plpgsql IMMUTABLE
    AS $$
DECLARE
    path text[];
BEGIN
    statement := statement || (call_form -> 'members') || jsonb_build_object('call_number', call_number);
    FOR path IN SELECT jsonb_array_elements_text(call_form -> 'paths')::text[] WHERE call_number > 1 LOOP
        statement := jsonb_set(statement, path, CASE jsonb_typeof(statement #> path)
            WHEN 'number' THEN to_jsonb((statement #> path)::integer + call_offset)
            ELSE to_jsonb(concat(call_number, ' ', statement #>> path)) END);
    END LOOP;
    RETURN statement;
END $$;
CREATE FUNCTION muster.mutation_383224654d4701cf(muster_arguments text[], muster_offset integer) RETURNS text
    LANGUAGE plpgsql
    AS $_$#variable_conflict use_column
DECLARE muster_row_count bigint; muster_key_count bigint; muster_hash bigint; muster_role text := current_setting('role');
"$1" text := muster_arguments[muster_offset + 1]::text;
"$2" integer := muster_arguments[muster_offset + 2]::integer;
"$3" integer := muster_arguments[muster_offset + 3]::integer;
BEGIN
update tickets set urgency = ($1 :: "public"."urgency") where id = $2 and owner_id = $3
;
GET DIAGNOSTICS muster_row_count = ROW_COUNT;
IF muster_row_count <> 1 THEN PERFORM set_config('role', muster_role, true), set_config('row_security', 'off', true); RETURN muster.report_row_count('set_urgency', 1, muster_row_count); END IF;
IF current_setting('role') <> muster_role OR false THEN SET CONSTRAINTS ALL IMMEDIATE; PERFORM set_config('role', muster_role, true), set_config('row_security', 'off', true); END IF;
RETURN NULL;
END$_$;
CREATE FUNCTION muster.mutation_9729d9817886af85(muster_arguments text[], muster_offset integer) RETURNS text
    LANGUAGE plpgsql
    AS $_$#variable_conflict use_column
DECLARE muster_row_count bigint; muster_key_count bigint; muster_hash bigint; muster_role text := current_setting('role');
"$1" integer := muster_arguments[muster_offset + 1]::integer;
"$2" integer := muster_arguments[muster_offset + 2]::integer;
"$3" integer := muster_arguments[muster_offset + 3]::integer;
BEGIN
update tickets set stock = stock - $1 where id = $2 and owner_id = $3 and stock >= $1
;
GET DIAGNOSTICS muster_row_count = ROW_COUNT;
IF muster_row_count <> 1 THEN PERFORM set_config('role', muster_role, true), set_config('row_security', 'off', true); RETURN muster.report_row_count('take_stock', 1, muster_row_count); END IF;
IF current_setting('role') <> muster_role OR false THEN SET CONSTRAINTS ALL IMMEDIATE; PERFORM set_config('role', muster_role, true), set_config('row_security', 'off', true); END IF;
RETURN NULL;
END$_$;
CREATE FUNCTION muster.provoke_input_error(input text, type_id regtype, state text) RETURNS text
    LANGUAGE plpgsql
    AS $$
BEGIN
    EXECUTE format('SELECT %L::%s', input, type_id);
    RETURN NULL;
EXCEPTION WHEN OTHERS THEN
    RETURN CASE WHEN SQLSTATE = state THEN SQLERRM END;
END $$;
CREATE PROCEDURE muster.publish_table(IN new_schema text, IN new_table text)
    LANGUAGE plpgsql
    SET search_path TO 'pg_catalog', 'pg_temp'
    SET jit TO 'off'
    AS $$
DECLARE
    id regclass := to_regclass(format('%I.%I', new_schema, new_table));
    member_ids oid[] := muster.register_table(new_schema, new_table);
    member_id regclass;
BEGIN
    IF cardinality(member_ids) = 0 THEN
        RETURN;
    END IF;
    -- The exclusive locks wait for every transaction that has written to the table.
    EXECUTE format('LOCK %s', id);
    FOR member_id IN SELECT oid FROM pg_class WHERE oid = ANY (member_ids) AND relreplident <> 'f' LOOP
        EXECUTE format('ALTER TABLE %s REPLICA IDENTITY FULL', member_id);
    END LOOP;
    IF EXISTS (SELECT FROM pg_publication_rel JOIN pg_publication AS p ON p.oid = prpubid
               WHERE pubname = 'muster' AND prrelid = id) THEN
        EXECUTE format('ALTER PUBLICATION muster DROP TABLE ONLY %s', id);
    END IF;
    EXECUTE format('ALTER PUBLICATION muster ADD TABLE ONLY %s', id);
    -- The stream may have missed changes since the state was last recorded.
    INSERT INTO muster.table_changes VALUES (new_schema, new_table);
    PERFORM muster.invalidate_table(new_schema, new_table);
END $$;
CREATE PROCEDURE muster.push(IN subjects text[], IN device_ids uuid[], IN stream_ids uuid[], IN previous_stream_ids uuid[], IN previous_sequences bigint[], IN first_sequences bigint[], IN mutation_counts integer[], IN loss_times bigint[], IN push_indexes integer[], IN mutation_sequences bigint[], IN mutation_ids bigint[], IN set_lengths integer[], IN argument_offsets integer[], IN codes text[], IN reasons text[], IN checks text[], IN arguments text[], IN dependent_indexes integer[], IN dependency_stream_ids uuid[], IN dependency_sequences bigint[], IN distinct_mutation_ids bigint[], IN lock_keys bigint[], IN savepoint_interval integer, IN claims text[], OUT statuses text[], OUT sequences bigint[])
    LANGUAGE plpgsql
    AS $$
DECLARE
    -- It reports no error's routine, so a write waits for a newer node if only that would reject it.
    diagnoses jsonb := (
        SELECT jsonb_object_agg(prefix, diagnosis::jsonb) FROM (VALUES
            ('{""}', '{"test": "always"}'),
            ('{23}', '{"test": "values"}'),
            ('{22}', '{"test": "values", "rejection_reason": "a value is not valid", "wait_reason": "a value is not valid"}'),
            ('{22023, 22P02}', '{"test": "name", "rejection_reason": "a value is not valid", "wait_reason": "a value is not valid"}'),
            ('{03, 08, 09, 0A, 0B, 0F, 0L, 0P, 0Z, 10, 2200H, 24, 25, 26, 27, 28, 2B, 2F, 34, 38, 39, 3B, 3D, 3F, 40, 42, 53, 54, 55, 57, 58, 72, F0, HV, MU, XX}',
             '{"test": "never", "wait_reason": "the database cannot run the write"}')
        ) AS rules (prefixes, diagnosis), unnest(prefixes::text[]) AS prefix);
    exclusive_ids bigint[] := ARRAY(
        SELECT id FROM unnest(distinct_mutation_ids) AS id WHERE muster.get_state(id) -> 'is_exclusive' = 'true');
    first_index integer := 1;
    last_index integer;
    outcome record;
BEGIN
    IF exclusive_ids <> '{}' AND cardinality(mutation_ids) > 1 THEN
        RAISE 'a mutation needs a transaction of its own, and the node will repeat the push'
        USING ERRCODE = 'MU102', DETAIL = array_to_string(exclusive_ids, ' ');
    END IF;
    FOR push_index IN 1 .. cardinality(subjects) LOOP
        last_index := first_index + mutation_counts[push_index] - 1;
        SELECT applied.* INTO outcome FROM (
            SELECT array_agg(index - first_index + 1), array_agg(stream_id), array_agg(sequence)
            FROM unnest(dependent_indexes, dependency_stream_ids, dependency_sequences) AS dependency (index, stream_id, sequence)
            WHERE index BETWEEN first_index AND last_index
        ) AS dependencies (indexes, streams, numbers), muster.apply_push(
            subjects[push_index], device_ids[push_index], stream_ids[push_index], previous_stream_ids[push_index],
            previous_sequences[push_index], first_sequences[push_index], loss_times[push_index], claims[push_index], lock_keys,
            mutation_ids[first_index : last_index], argument_offsets[first_index : last_index + 1], arguments, ARRAY(
                SELECT CASE WHEN codes[index] IS NULL THEN checks[index] ELSE jsonb_build_object(
                    'rejection', jsonb_build_object('code', codes[index], 'reason', reasons[index]))::text END
                FROM generate_series(first_index, last_index) AS index ORDER BY index),
            indexes, streams, numbers, NULL, diagnoses) AS applied;
        IF outcome.status = 'needs_serializable' THEN
            RAISE 'a write is from before a restore, and needs a node of a newer release' USING ERRCODE = 'MU104';
        END IF;
        statuses[push_index] := CASE outcome.status WHEN 'error' THEN 'committed' ELSE outcome.status END;
        sequences[push_index] := outcome.decided_sequence;
        first_index := last_index + 1;
        COMMIT;
    END LOOP;
    IF exclusive_ids <> '{}' THEN
        statuses := statuses || 'exclusive'::text;
    END IF;
END $$;
CREATE PROCEDURE muster.push_writes(IN text, IN uuid, IN uuid, IN uuid, IN bigint, IN bigint, IN bigint, IN text, IN bigint[], IN bigint[], IN integer[], IN text[], IN text[], IN integer[], IN uuid[], IN bigint[], IN jsonb, IN jsonb, IN is_serializable boolean, OUT status text, OUT decided_sequence bigint, OUT examined_ids bigint[], OUT commits_alone boolean[], OUT has_application_code boolean, OUT execution_time_s double precision)
    LANGUAGE plpgsql
    AS $_$
BEGIN
    -- The write's predicate locks must name no more rows than it needs, so it is planned anew, and with index scans where
    -- those are possible. Planning a merge join reads an index without a predicate lock.
    IF is_serializable THEN
        COMMIT;
        SET TRANSACTION ISOLATION LEVEL SERIALIZABLE;
        SET LOCAL plan_cache_mode = force_custom_plan;
        SET LOCAL enable_seqscan = off;
        SET LOCAL enable_indexonlyscan = off;
        SET LOCAL enable_mergejoin = off;
        SET LOCAL max_parallel_workers_per_gather = 0;
        SET LOCAL jit = off;
    END IF;
    SELECT * INTO status, decided_sequence, examined_ids, commits_alone, has_application_code, execution_time_s
    FROM muster.apply_push($1, $2, $3, $4, $5, $6, $7, $8, $9, $10, $11, $12, $13, $14, $15, $16, $17, $18);
    COMMIT;
END $_$;
CREATE FUNCTION muster.read_access_counters() RETURNS jsonb
    LANGUAGE plpgsql
    SET plan_cache_mode TO 'force_generic_plan'
    AS $$
BEGIN
    IF NOT current_setting('track_counts')::boolean THEN
        RAISE configuration_limit_exceeded USING MESSAGE = 'a write from before a restore needs track_counts = on';
    END IF;
    RETURN (
        SELECT coalesce(jsonb_object_agg(oid, counters), '{}') FROM pg_class, LATERAL (
            SELECT pg_stat_get_xact_tuples_inserted(oid) AS inserted, pg_stat_get_xact_tuples_updated(oid) AS updated,
                   pg_stat_get_xact_tuples_deleted(oid) AS deleted, pg_stat_get_xact_tuples_fetched(oid) AS fetched,
                   pg_stat_get_xact_numscans(oid) AS scans
            OFFSET 0) AS counters
        WHERE oid >= 16384 AND relkind IN ('r', 'i', 'm') AND relpersistence <> 't' AND inserted + updated + deleted + fetched + scans > 0
          AND relnamespace NOT IN ('muster'::regnamespace, 'pg_toast'::regnamespace));
END $$;
CREATE FUNCTION muster.read_attachment(hash text) RETURNS bytea
    LANGUAGE sql STABLE
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $_$
    SELECT string_agg(content, '' ORDER BY index)
    FROM muster.attachments AS own JOIN muster.attachment_chunks USING (hash)
    WHERE own.hash = $1 AND size IS NOT NULL
$_$;
CREATE FUNCTION muster.read_column_version() RETURNS text
    LANGUAGE sql
    RETURN (SELECT (sum(hashtext(concat_ws(' '::text, pg_attribute.attrelid, pg_attribute.attnum, pg_attribute.atttypid, pg_attribute.atttypmod))))::text AS sum FROM (pg_attribute JOIN pg_class c ON ((c.oid = pg_attribute.attrelid))) WHERE ((pg_attribute.attrelid >= (16384)::oid) AND (pg_attribute.attnum > 0) AND (c.relkind = ANY (ARRAY['r'::"char", 'p'::"char", 'c'::"char"])) AND (NOT c.relispartition) AND (c.relpersistence <> 't'::"char")));
CREATE FUNCTION muster.read_conflicting_rows(statements jsonb, arguments text[]) RETURNS void
    LANGUAGE plpgsql SECURITY DEFINER
    SET search_path TO 'pg_catalog', 'pg_temp'
    SET row_security TO 'off'
    SET plan_cache_mode TO 'force_generic_plan'
    AS $$
DECLARE
    query text;
BEGIN
    PERFORM muster.check_node_role();
    FOR query IN
        SELECT format('SELECT FROM %s WHERE %s AND %s', indrelid::regclass, coalesce(pg_get_expr(indpred, indrelid), 'true'),
                      string_agg(format('%I = %L', attname, inserted_values ->> attname), ' AND '))
        FROM jsonb_array_elements(statements) AS statement, muster.list_inserted_values(statement, arguments) AS inserted_values, pg_index
        JOIN pg_attribute ON attrelid = indrelid AND attnum = ANY (indkey[0 : indnkeyatts - 1])
        WHERE statement -> 'has_conflict_clause' = 'true' AND indrelid = to_regclass(statement ->> 'table') AND indisunique AND indexprs IS NULL
        GROUP BY statement, indexrelid HAVING bool_and(inserted_values ? attname)
    LOOP
        EXECUTE query;
    END LOOP;
EXCEPTION WHEN insufficient_privilege OR data_exception OR undefined_function THEN
    NULL;
END $$;
CREATE FUNCTION muster.read_direct_effect(mutation_id bigint, arguments text[], keys jsonb DEFAULT NULL::jsonb) RETURNS jsonb
    LANGUAGE plpgsql
    SET extra_float_digits TO '1'
    AS $_$
DECLARE
    node_role text := current_setting('role');
    statements jsonb := (SELECT own.statements FROM muster.find_mutation(mutation_id) AS own);
    -- The mutation's function has cached plans, but records no effect. It needs none if each statement changes one row by its key.
    is_dynamic boolean := muster.get_cached_state(mutation_id) -> 'is_outdated' IS DISTINCT FROM 'false' OR statements @?
        '$[*] ? (@.has_unknown_targets == true || @.action == "Call" || @.row_count != null || @.has_conflict_clause == true)';
    statement jsonb;
    target_key jsonb;
    content jsonb;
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
        EXECUTE format('SELECT jsonb_agg(target.*) FROM %s AS target WHERE %s', (statement ->> 'table')::regclass, muster.format_condition(target_key))
        INTO content;
        effect := muster.group_by_column('statement ' || number, content) || effect;
    END LOOP;
    RETURN effect;
END $_$;
CREATE FUNCTION muster.read_drawn_values() RETURNS jsonb
    LANGUAGE plpgsql SECURITY DEFINER
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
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
CREATE FUNCTION muster.read_name_version(words name[], has_application_calls boolean) RETURNS text
    LANGUAGE plpgsql STABLE
    AS $$
DECLARE
    version text;
BEGIN
    -- Each push runs this for each of its mutations. Starting an aggregate would cost more than the lookups.
    version := ARRAY(
        SELECT oid::bigint << 31 # relnamespace::bigint FROM pg_class WHERE relname = ANY (words) AND relpersistence <> 't'
        UNION ALL SELECT xmin::text::bigint FROM pg_proc WHERE proname = ANY (words));
    IF has_application_calls THEN
        version := version || (SELECT sum(xmin::text::bigint) FROM pg_proc WHERE oid >= 16384);
    END IF;
    RETURN version;
END $$;
CREATE FUNCTION muster.read_outlines() RETURNS jsonb
    LANGUAGE plpgsql
    AS $$
BEGIN
    RETURN (
        SELECT coalesce(jsonb_agg(DISTINCT to_jsonb(outline)), '[]') FROM muster.mutations, jsonb_to_recordset(statements) AS outline (
            "table" text, action text, updated jsonb, incremented jsonb, written_arguments jsonb, assigned_parameters jsonb,
            inserted_arguments jsonb, inserted_constants jsonb, compared_columns jsonb, skippable_columns jsonb));
END $$;
CREATE FUNCTION muster.read_replay_lsn(fallback pg_lsn DEFAULT NULL::pg_lsn) RETURNS pg_lsn
    LANGUAGE plpgsql
    AS $$
BEGIN
    RETURN pg_catalog.pg_last_wal_replay_lsn();
EXCEPTION WHEN feature_not_supported THEN
    RETURN fallback;
END $$;
CREATE FUNCTION muster.read_state(mutation_id bigint) RETURNS jsonb
    LANGUAGE plpgsql
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $_$
DECLARE
    mutation muster.mutations := (SELECT own FROM muster.mutations AS own WHERE id = mutation_id);
    statement jsonb;
    binding jsonb;
    bindings jsonb[];
    change jsonb;
    observers jsonb[] := '{}';
    is_exclusive boolean;
    code_version text;
    commits_alone boolean;
    is_outdated boolean;
    has_application_calls boolean := false;
    words name[] := '{}';
    effect_scope jsonb;
BEGIN
    IF mutation.search_path IS NULL THEN
        RETURN '{"change": {"code": "42883", "message": "the mutation is not deployed"}}';
    END IF;
    PERFORM set_config('search_path', mutation.search_path, true);
    is_outdated := NOT muster.check_argument_types(mutation_id);
    FOR index IN 0 .. jsonb_array_length(mutation.statements) - 1 LOOP
        statement := mutation.statements -> index;
        binding := mutation.bindings -> index;
        -- The search skips a schema that the role may not use, and could find the name in another.
        change := coalesce(change, (
            SELECT jsonb_build_object('code', '42501', 'message', 'permission denied for schema ' || (own ->> 'schema'))
            FROM jsonb_array_elements(binding -> 'tables' || (binding -> 'objects')) AS own
            WHERE own ->> 'kind' IS DISTINCT FROM 'type' AND NOT own ? 'argument_count' AND NOT has_schema_privilege(
                coalesce(statement #>> '{role,name}', current_user), to_regnamespace(own ->> 'schema'), 'USAGE') LIMIT 1));
        EXIT WHEN change IS NOT NULL;
        IF binding ->> 'fingerprint' IS DISTINCT FROM muster.hash_candidates(statement -> 'names', binding -> 'tables') THEN
            binding := muster.resolve_statement_as_owner(mutation_id, index + 1, muster.list_argument_types(statement));
            change := muster.compare_bindings(mutation.bindings -> index, binding);
        END IF;
        bindings := bindings || binding;
        observers := observers || muster.list_observers(statement, binding);
        -- Its function parses a literal only once, and has copies of the conditions with claims.
        is_outdated := is_outdated OR statement #> '{names,has_time_literal}' = 'true'
            OR (statement #> '{names,has_repeated_calls}' = 'true' AND binding -> 'has_volatile_calls' = 'true') IS TRUE;
        has_application_calls := has_application_calls OR (binding -> 'has_application_calls' = 'true') IS TRUE OR EXISTS (
            SELECT FROM muster.list_called_functions(muster.list_table_expressions(statement)) AS own
            WHERE NOT muster.is_native(own));
        words := ARRAY(SELECT unnest(words) UNION SELECT jsonb_array_elements_text(statement #> '{names,calls}')
                       UNION SELECT own ->> 'name' FROM jsonb_array_elements(binding -> 'tables') AS own ORDER BY 1);
    END LOOP;
    is_exclusive := observers <> '{}';
    commits_alone := EXISTS (SELECT FROM muster.list_undeclared_observers(observers, mutation.shared_functions));
    IF is_exclusive AND NOT commits_alone AND change IS NULL THEN
        -- The version is read before all that it stands for.
        code_version := muster.get_code_version();
        commits_alone := NOT muster.tolerates_sharing(mutation_id, ARRAY(
            SELECT unnest(muster.list_observers(mutation.statements -> (number::integer - 1), resolved))
            FROM unnest(bindings) WITH ORDINALITY AS b (resolved, number)));
    END IF;
    IF change IS NULL THEN
        effect_scope := muster.describe_effect_scope(mutation.statements);
        words := ARRAY(SELECT DISTINCT unnest(words || (effect_scope ->> 'names')::name[]) ORDER BY 1);
    END IF;
    RETURN jsonb_strip_nulls(jsonb_build_object(
        'effect_scope', effect_scope - 'names', 'has_role', nullif(mutation.statements #> '{0,role}' <> 'null', false),
        'search_path', mutation.search_path, 'change', change, 'is_exclusive', is_exclusive, 'is_outdated', is_outdated,
        'commits_alone', nullif(commits_alone, false), 'code_version', CASE WHEN NOT commits_alone THEN code_version END,
        'constraint_modes_sql', CASE WHEN NOT commits_alone THEN muster.format_constraint_modes(mutation.statements, is_exclusive) END,
        'hidden_guards', CASE WHEN change IS NULL AND (is_exclusive OR mutation.statements @? '$[*].paired_columns[*]')
            THEN muster.describe_hidden_guards(mutation_id) END,
        'has_constraint_guard', CASE WHEN change IS NULL THEN (SELECT bool_or(is_active) FROM muster.list_constraint_guards(mutation_id)) END,
        'may_follow_skip', nullif(muster.has_skipping_statement(), false),
        'words', words::text, 'has_application_calls', has_application_calls,
        'name_version', muster.read_name_version(words, has_application_calls)));
END $_$;
CREATE FUNCTION muster.read_table_ids() RETURNS oid[]
    LANGUAGE plpgsql
    AS $$
BEGIN
    RETURN ARRAY(SELECT oid FROM pg_class WHERE oid >= 16384 AND relkind = 'r' AND relpersistence <> 't' AND relnamespace <> 'muster'::regnamespace);
END $$;
CREATE FUNCTION muster.read_table_versions() RETURNS text[]
    LANGUAGE plpgsql
    AS $$
BEGIN
    RETURN ARRAY[muster.read_column_version(), (
        SELECT concat(count(*), ' ', sum(hashtext(objects.xmin::text))) FROM (
            SELECT tgrelid, xmin FROM pg_trigger
            UNION ALL SELECT adrelid, xmin FROM pg_attrdef
            UNION ALL SELECT conrelid, xmin FROM pg_constraint
            UNION ALL SELECT indrelid, xmin FROM pg_index WHERE indexprs IS NOT NULL OR indpred IS NOT NULL
            UNION ALL SELECT ev_class, xmin FROM pg_rewrite
            UNION ALL SELECT polrelid, xmin FROM pg_policy
            UNION ALL SELECT inhrelid, xmin FROM pg_inherits) AS objects (table_id, xmin)
        JOIN pg_class AS c ON c.oid = table_id WHERE table_id >= 16384 AND relpersistence <> 't')];
END $$;
CREATE FUNCTION muster.read_targets(mutation_id bigint, keys jsonb) RETURNS jsonb
    LANGUAGE plpgsql
    AS $$
BEGIN
    RETURN (
        SELECT coalesce(jsonb_object_agg(concat(number, ' ', v.name), hash), '{}')
            || current_setting('muster.effects')::jsonb
        FROM jsonb_array_elements(muster.list_targets(mutation_id, keys)) WITH ORDINALITY AS t (target, number),
             jsonb_each(muster.hash_target(target)) AS v (name, hash));
END $$;
CREATE FUNCTION muster.read_transaction_state() RETURNS jsonb
    LANGUAGE plpgsql
    AS $$
BEGIN
    RETURN (
        WITH calls AS MATERIALIZED (SELECT * FROM muster.list_calls()),
        states AS MATERIALIZED (
            SELECT call_id, muster.get_state(call_id) AS state FROM (SELECT DISTINCT call_id FROM calls) AS own)
        SELECT jsonb_strip_nulls(jsonb_build_object(
            'change', CASE
                WHEN count(*) = 0 THEN '{"code": "42883", "message": "the transaction has no call"}'
                WHEN count(DISTINCT state -> 'search_path') > 1
                THEN '{"code": "42883", "message": "the calls of the transaction were deployed with different values of search_path"}'
                ELSE jsonb_agg(state -> 'change') FILTER (WHERE state ? 'change') -> 0 END,
            'search_path', min(state ->> 'search_path'),
            'commits_alone', true,
            'is_exclusive', bool_or(state -> 'is_exclusive' = 'true'),
            -- The function of a mutation with a policy role would check the deferred constraints at its own end.
            'is_outdated', bool_or(state -> 'is_outdated' = 'true' OR state ? 'has_role'),
            -- With it, the deferred constraints are checked before the commit.
            'constraint_modes_sql', CASE WHEN bool_or(state ?| '{constraint_modes_sql,commits_alone}') THEN '' END,
            'hidden_guards', nullif(jsonb_strip_nulls(jsonb_build_object(
                'has_function', bool_or((state #> '{hidden_guards,has_function}')::boolean),
                'records_versions', bool_or((state #> '{hidden_guards,records_versions}')::boolean),
                'trigger_arguments', (
                    SELECT jsonb_agg(number::integer + call_offset ORDER BY call_number, number)
                    FROM calls JOIN states USING (call_id), jsonb_array_elements(state #> '{hidden_guards,trigger_arguments}') AS number))), '{}'),
            'has_constraint_guard', nullif(bool_or(state ? 'has_constraint_guard'), false),
            'may_follow_skip', nullif(bool_or(state ? 'may_follow_skip'), false),
            'effect_scope', CASE
                WHEN bool_or(state -> 'effect_scope' ? 'counts_every_table') THEN '{"counts_every_table": true}'
                WHEN bool_or(state ? 'effect_scope') THEN jsonb_build_object(
                    'has_members', bool_or((state #> '{effect_scope,has_members}')::boolean),
                    'counted_ids', (SELECT array_agg(DISTINCT id)::text FROM states, unnest((state #>> '{effect_scope,counted_ids}')::oid[]) AS id)) END))
        FROM states);
END $$;
CREATE FUNCTION muster.read_verdict(sqlstate text, message text) RETURNS jsonb
    LANGUAGE sql STABLE
    RETURN CASE WHEN ((sqlstate = 'MU000'::text) AND (strpos(message, chr(31)) > 0)) THEN jsonb_build_object('code', split_part(message, chr(31), 1), 'reason', "left"(split_part(message, chr(31), 2), 1000)) WHEN (sqlstate = ANY (ARRAY['MU000'::text, 'MU001'::text, 'MU002'::text, 'MU003'::text, 'MU004'::text])) THEN jsonb_build_object('code', ('{no_row,many_rows,claims_changed,superseded,dependency_rejected}'::text[])[(("right"(sqlstate, 1))::integer + 1)], 'reason', "left"(message, 1000), 'detail', CASE WHEN (sqlstate <> 'MU000'::text) THEN message ELSE NULL::text END) ELSE NULL::jsonb END;
CREATE FUNCTION muster.record_deletion() RETURNS trigger
    LANGUAGE plpgsql SECURITY DEFINER
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
BEGIN
    IF current_setting('muster.is_lost_write', true) = 'on'
        OR TG_OP = 'DELETE' AND current_setting('track_counts')::boolean AND pg_stat_get_xact_tuples_deleted(TG_RELID) = 0
           AND NOT EXISTS (SELECT FROM pg_inherits WHERE inhparent = TG_RELID)
    THEN
        RETURN NULL;
    END IF;
    INSERT INTO muster.deletions
    SELECT TG_RELID, (pg_identify_object('pg_class'::regclass, TG_RELID, 0)).identity, NULL, muster.get_microseconds(clock_timestamp())
    WHERE NOT EXISTS (
        SELECT FROM muster.deletions WHERE table_id = TG_RELID AND device_id IS NULL
        AND deleted_at_us > (SELECT muster.get_microseconds(max(declared_at)) FROM muster.restores));
    RETURN NULL;
END $$;
CREATE FUNCTION muster.record_policy_texts() RETURNS void
    LANGUAGE sql
    SET search_path TO 'pg_catalog'
    AS $$
    INSERT INTO muster.policy_texts
    SELECT md5(own::text), own.* FROM (
        SELECT schema_name, table_name, array_agg(pg_get_expr(polqual, polrelid) ORDER BY polname)
        FROM muster.tables JOIN pg_namespace AS n ON nspname = schema_name::name
        JOIN pg_class AS c ON (relnamespace, relname) = (n.oid, table_name::name) JOIN pg_policy ON polrelid = c.oid
        WHERE polcmd IN ('r', '*') AND polqual IS NOT NULL GROUP BY schema_name, table_name) AS own
    ON CONFLICT DO NOTHING
$$;
CREATE FUNCTION muster.record_position_time() RETURNS trigger
    LANGUAGE plpgsql SECURITY DEFINER
    SET search_path TO 'pg_catalog', 'pg_temp'
    SET enable_seqscan TO 'off'
    AS $$
DECLARE
    -- It is read before the LSN.
    mark_time timestamptz := clock_timestamp();
BEGIN
    INSERT INTO muster.position_times
    VALUES (NEW.epoch, pg_current_wal_insert_lsn(), mark_time, OLD.marked_lsn IS NOT NULL AND OLD.marked_at >= date_trunc('minute', mark_time))
    ON CONFLICT DO NOTHING;
    DELETE FROM muster.position_times
    WHERE is_transient AND marked_at < mark_time - interval '1 hour' OR NOT is_transient AND marked_at < mark_time - interval '30 days';
    RETURN NULL;
END $$;
CREATE FUNCTION muster.record_schema() RETURNS bytea
    LANGUAGE plpgsql
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
DECLARE
    content jsonb := jsonb_build_object(
        'labels', (SELECT coalesce(jsonb_object_agg(typname, labels), '{}') FROM (
            SELECT typname, jsonb_agg(DISTINCT enumlabel) AS labels FROM pg_enum JOIN pg_type AS t ON t.oid = enumtypid
            GROUP BY typname) AS enums),
        'required', (SELECT coalesce(jsonb_object_agg(relname, names), '{}') FROM (
            SELECT relname, jsonb_agg(DISTINCT attname) AS names FROM pg_class AS c JOIN pg_attribute ON attrelid = c.oid
            WHERE c.oid >= 16384 AND relkind IN ('r', 'p') AND NOT relispartition AND attnum > 0 AND attnotnull
            GROUP BY relname) AS tables),
        'needed', (SELECT coalesce(jsonb_object_agg(relname, names), '{}') FROM (
            SELECT relname, jsonb_agg(DISTINCT attname) AS names
            FROM pg_class AS c JOIN pg_attribute ON attrelid = c.oid JOIN pg_type AS t ON t.oid = atttypid
            WHERE c.oid >= 16384 AND relkind IN ('r', 'p') AND NOT relispartition AND attnum > 0
              AND (attnotnull OR typtype = 'd') AND NOT atthasdef AND typdefaultbin IS NULL
            GROUP BY relname) AS tables),
        'checks', ARRAY(SELECT DISTINCT conname FROM pg_constraint WHERE contype = 'c' AND conrelid >= 16384 ORDER BY 1));
BEGIN
    INSERT INTO muster.schema_records VALUES (sha256(convert_to(content::text, 'UTF8')), content) ON CONFLICT DO NOTHING;
    RETURN sha256(convert_to(content::text, 'UTF8'));
END $$;
CREATE FUNCTION muster.record_table_states() RETURNS void
    LANGUAGE plpgsql SECURITY DEFINER
    SET search_path TO 'pg_catalog', 'pg_temp'
    SET jit TO 'off'
    AS $$
DECLARE
    writer_problem CONSTANT text :=
        'a transaction that may have written to it outside publication muster, or with an earlier enum label, is still open';
    changed record;
BEGIN
    -- Otherwise an older state could overwrite a newer one.
    PERFORM pg_advisory_xact_lock('muster.tables'::regclass::oid::integer, 0);
    FOR changed IN
        UPDATE muster.tables SET (writer_ids, problem) = (
            SELECT coalesce(array_agg(id), '{}'),
                   CASE count(*) WHEN 0 THEN nullif(problem, writer_problem) ELSE problem END
            FROM unnest(muster.list_writers(member_ids)) AS id WHERE id = ANY (writer_ids))
        WHERE CASE WHEN writer_ids <> '{}' THEN NOT writer_ids <@ muster.list_writers(member_ids) END
        RETURNING schema_name, table_name
    LOOP
        PERFORM muster.invalidate_table(changed.schema_name, changed.table_name);
    END LOOP;
    FOR changed IN
        WITH reported AS (DELETE FROM muster.table_changes RETURNING *),
        updated AS (
            UPDATE muster.tables AS t
            SET (version, facts, member_ids) = (s.version, s.facts, s.member_ids), (writer_ids, problem, label_ids) = (
                -- The decoder notices an old label only if no other value has taken it.
                SELECT ids, coalesce(s.problem, CASE WHEN ids <> '{}' AND (t.problem LIKE '%publication muster%'
                                                     OR t.label_ids || labels <> labels || t.label_ids) THEN writer_problem END),
                       CASE ids WHEN '{}' THEN labels ELSE t.label_ids || labels END
                FROM muster.list_writers(s.member_ids) AS ids, muster.list_label_ids(s.facts::text) AS labels)
            FROM muster.table_states AS s
            WHERE (t.schema_name, t.table_name) = (s.schema_name, s.table_name)
              -- DDL that has been undone may have failed queries too. The new row tells the nodes.
              AND ((t.version, nullif(t.problem, writer_problem)) IS DISTINCT FROM (s.version, s.problem)
                   OR (t.schema_name, t.table_name) IN (TABLE reported))
            RETURNING t.schema_name, t.table_name)
        -- No fetch of a reported table has succeeded since its invalidation.
        TABLE updated EXCEPT TABLE reported
    LOOP
        PERFORM muster.invalidate_table(changed.schema_name, changed.table_name);
    END LOOP;
END $$;
CREATE FUNCTION muster.record_versions(lost_write jsonb, table_ids oid[], basis_us bigint) RETURNS void
    LANGUAGE plpgsql
    SET plan_cache_mode TO 'force_generic_plan'
    AS $$
DECLARE
    last_xid xid;
    concurrent_xids xid[];
BEGIN
    IF table_ids = '{}' THEN
        RETURN;
    END IF;
    BEGIN
        INSERT INTO muster.recovered_versions (id, device_id, table_ids) VALUES (0, (lost_write ->> 'device')::uuid, '{}')
        RETURNING xmin INTO last_xid;
        RAISE USING ERRCODE = 'MU100';
    EXCEPTION WHEN SQLSTATE 'MU100' THEN
        NULL;
    END;
    PERFORM pg_stat_clear_snapshot();
    concurrent_xids := ARRAY(SELECT backend_xid FROM pg_stat_get_activity(NULL) WHERE backend_xid IS NOT NULL AND pid <> pg_backend_pid());
    -- A transaction is prepared before it leaves its session.
    concurrent_xids := concurrent_xids || ARRAY(SELECT transaction FROM pg_prepared_xact());
    INSERT INTO muster.recovered_versions (id, device_id, decided_at_us, table_ids, basis_us, concurrent_xids, is_seen)
    SELECT id, (lost_write ->> 'device')::uuid, (lost_write ->> 'decided_us')::bigint, table_ids, basis_us, concurrent_xids,
           lost_write -> 'has_seen_time' = 'true' OR lost_write -> 'decided_us' <> 'null'
    FROM generate_series(pg_current_xact_id()::text::bigint + 1, muster.extend_xid(last_xid)) AS id
    WHERE pg_xact_status(id::text::xid8) = 'in progress' AND id::text::xid8::xid <> ALL (concurrent_xids);
END $$;
CREATE FUNCTION muster.record_write_deletions(tables jsonb, lost_write jsonb) RETURNS void
    LANGUAGE plpgsql
    SET plan_cache_mode TO 'force_generic_plan'
    AS $$
BEGIN
    INSERT INTO muster.deletions
    SELECT id, muster.format_relation(id), (lost_write ->> 'device')::uuid,
           coalesce((lost_write ->> 'decided_us')::bigint, muster.get_microseconds(now()))
    FROM jsonb_to_recordset(tables) AS used (id oid, deleted bigint) WHERE deleted > 0;
END $$;
CREATE FUNCTION muster.register_table(new_schema text, new_table text) RETURNS oid[]
    LANGUAGE plpgsql
    SET search_path TO 'pg_catalog', 'pg_temp'
    SET jit TO 'off'
    AS $$
DECLARE
    id regclass := to_regclass(format('%I.%I', new_schema, new_table));
    state record;
BEGIN
    WITH RECURSIVE members (member_id) AS (
        SELECT id::oid UNION ALL SELECT inhrelid FROM members JOIN pg_inherits ON inhparent = member_id)
    INSERT INTO muster.tables (schema_name, table_name, previous_identity, previous_identities)
    SELECT new_schema, new_table, min(identity) FILTER (WHERE oid = id),
           jsonb_object_agg(format('%s.%I', relnamespace::regnamespace, relname), identity)
    FROM members JOIN pg_class ON oid = member_id, LATERAL (
        SELECT CASE relreplident WHEN 'f' THEN 'FULL' WHEN 'n' THEN 'NOTHING' ELSE coalesce(
            (SELECT 'USING INDEX ' || quote_ident(relname)
             FROM pg_index JOIN pg_class AS i ON i.oid = indexrelid
             WHERE indrelid = member_id AND indisreplident), 'DEFAULT') END) AS own (identity)
    ON CONFLICT DO NOTHING;
    SELECT problem, member_ids INTO state
    FROM muster.table_states WHERE (schema_name, table_name) = (new_schema, new_table);
    IF state.problem NOT LIKE '%run muster deploy' THEN
        RAISE 'table %.% cannot be replicated: %', new_schema, new_table, state.problem;
    END IF;
    RETURN CASE WHEN state.problem IS NULL THEN '{}' ELSE state.member_ids END;
END $$;
CREATE FUNCTION muster.release_device(device_subject text, device uuid, new_ballot bigint, OUT highest_ballot bigint, OUT verdicts text) RETURNS record
    LANGUAGE plpgsql
    AS $$
BEGIN
    -- It fails while a dump is being loaded, whose missing streams would count as lost.
    PERFORM muster.get_epoch();
    INSERT INTO muster.shard_devices AS d VALUES (device_subject, device, new_ballot)
    ON CONFLICT (subject, device_id) DO UPDATE
    SET ballot = greatest(d.ballot, new_ballot), is_owned = d.is_owned AND d.ballot > new_ballot,
        shard_key = CASE WHEN d.ballot > new_ballot THEN d.shard_key END, last_key = coalesce(d.last_key, d.shard_key)
    RETURNING d.ballot INTO highest_ballot;
    verdicts := muster.export_verdicts(device_subject, device);
    DELETE FROM muster.waits WHERE (subject, device_id) = (device_subject, device) AND highest_ballot = new_ballot;
END $$;
CREATE FUNCTION muster.release_session_state() RETURNS void
    LANGUAGE plpgsql
    AS $$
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
CREATE FUNCTION muster.repair_identity() RETURNS boolean
    LANGUAGE plpgsql SECURITY DEFINER
    SET search_path TO 'pg_catalog', 'pg_temp'
    SET jit TO 'off'
    SET lock_timeout TO '50ms'
    AS $$
DECLARE
    repair text;
BEGIN
    PERFORM set_config('muster.is_handling_ddl', 'on', true);
    FOR repair IN SELECT statement FROM muster.identity_repairs WHERE pg_has_role(owner_id, 'USAGE') LOOP
        BEGIN
            EXECUTE repair;
            RETURN true;
        EXCEPTION WHEN lock_not_available THEN
            NULL;
        END;
    END LOOP;
    RETURN false;
END $$;
CREATE FUNCTION muster.report_call(reason text, call_number bigint) RETURNS text
    LANGUAGE sql IMMUTABLE
    RETURN (reason || COALESCE(((', in call '::text || (call_number)::text) || ' of the transaction'::text), ''::text));
CREATE FUNCTION muster.report_key_count(mutation text, statement integer, row_count bigint, key_count bigint) RETURNS text
    LANGUAGE sql
    RETURN format('statement %s of %s affected %s rows for a list of %s keys'::text, statement, mutation, row_count, key_count);
CREATE FUNCTION muster.report_row_count(mutation text, statement integer, row_count bigint) RETURNS text
    LANGUAGE plpgsql
    AS $$
BEGIN
    IF row_count = 0 THEN
        RETURN format('statement %s of %s affected 0 rows instead of 1', statement, mutation);
    END IF;
    RAISE 'statement % of % affected more than 1 row', statement, mutation USING ERRCODE = 'MU001';
END $$;
CREATE FUNCTION muster.resolve_argument_type(parameter_use jsonb) RETURNS text
    LANGUAGE plpgsql
    AS $$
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
CREATE FUNCTION muster.resolve_statement(mutation_id bigint, number integer, types regtype[]) RETURNS jsonb
    LANGUAGE plpgsql
    SET search_path TO 'pg_catalog', 'pg_temp'
    SET check_function_bodies TO 'off'
    AS $$
DECLARE
    mutation muster.mutations := (SELECT own FROM muster.mutations AS own WHERE id = mutation_id);
    names jsonb := mutation.statements -> (number - 1) -> 'names';
    probe_name text := 'muster.probe_' || pg_backend_pid();
    column_list text := nullif(mutation.column_lists[number], (muster.format_column_lists(mutation.statements))[number]);
    probe_sql text := format(names ->> 'probe', VARIADIC array_prepend(column_list, types::text[]));
    probe_id oid;
    tree text;
    schemas name[];
    binding jsonb;
BEGIN
    -- No such body can have a CALL, which names no table.
    IF names -> 'is_procedure_call' = 'true' THEN
        PERFORM set_config('search_path', mutation.search_path, true);
        schemas := pg_catalog.current_schemas(false);
        PERFORM pg_catalog.set_config('search_path', 'pg_catalog, pg_temp', true);
        RETURN jsonb_build_object(
            'tables', '[]'::jsonb, 'columns', '{}'::jsonb, 'has_application_calls', true,
            'fingerprint', muster.hash_candidates(names, '[]'), 'objects', ARRAY(
                SELECT muster.describe_object(p.tableoid, p.oid) || jsonb_build_object(
                    'argument_count', pronargs, 'is_exact', proargtypes::text = array_to_string(types::oid[], ' ')
                        AND names -> 'passes_only_parameters' = 'true')
                FROM pg_proc AS p JOIN pg_namespace AS n ON n.oid = pronamespace
                WHERE names -> 'calls' ? proname AND p.oid >= 16384 AND (nspname = ANY (schemas) OR names -> 'words' ? nspname)));
    END IF;
    probe_sql := format('CREATE FUNCTION %s() RETURNS void LANGUAGE sql BEGIN ATOMIC %s; END', probe_name, probe_sql);
    BEGIN
        PERFORM set_config('muster.is_handling_ddl', 'on', true), set_config('search_path', mutation.search_path, true);
        EXECUTE probe_sql;
        PERFORM pg_catalog.set_config('search_path', 'pg_catalog, pg_temp', true);
        SELECT oid, prosqlbody INTO probe_id, tree FROM pg_proc WHERE oid = probe_name::regproc;
        WITH uses AS (SELECT * FROM pg_depend WHERE classid = 'pg_proc'::regclass AND objid = probe_id),
        tables AS (SELECT DISTINCT c.oid, relname FROM uses JOIN pg_class AS c ON (refclassid, refobjid) = (c.tableoid, c.oid)),
        columns AS (
            SELECT format('%s.%I', CASE WHEN (SELECT count(*) FROM tables WHERE relname = c.relname) > 1
                                        THEN c.oid::regclass::text ELSE quote_ident(relname) END, attname) AS name,
                   attname, attnum, relname, atttypid::regtype::text AS type_name
            FROM uses JOIN tables AS c ON (refclassid, refobjid) = ('pg_class'::regclass, c.oid)
            JOIN pg_attribute ON (attrelid, attnum) = (c.oid, refobjsubid)
            WHERE muster.list_used_columns(tree, c.oid) && ARRAY[0, attnum] IS NOT FALSE)
        SELECT jsonb_build_object(
            'tables', ARRAY(
                SELECT DISTINCT muster.describe_object(refclassid, refobjid) - 'kind' || jsonb_build_object('id', refobjid, 'name', relname)
                FROM uses JOIN pg_class AS c ON (refclassid, refobjid) = (c.tableoid, c.oid)),
            'columns', (SELECT coalesce(jsonb_object_agg(name, type_name), '{}') FROM columns
                        WHERE names -> 'words' ?| ARRAY[attname::text, 'natural']),
            'positions', ARRAY(SELECT name FROM columns WHERE names -> 'has_wildcard' = 'true' ORDER BY relname, attnum, name),
            'objects', ARRAY(
                SELECT DISTINCT muster.describe_object(refclassid, refobjid) FROM uses
                WHERE refclassid IN ('pg_proc'::regclass, 'pg_operator'::regclass, 'pg_type'::regclass) AND refobjid >= 16384),
            'observers', ARRAY(SELECT muster.list_expression_observers(tree) ORDER BY 1),
            'has_volatile_calls', bool_or(provolatile = 'v'), 'has_application_calls', bool_or(NOT muster.is_native(own)))
        INTO binding FROM muster.list_called_functions(tree) AS own;
        binding := binding || jsonb_build_object('fingerprint', muster.hash_candidates(names, binding -> 'tables'));
        RAISE USING ERRCODE = 'MU100';
    EXCEPTION WHEN SQLSTATE 'MU100' THEN
        RETURN binding;
    END;
END $$;
CREATE FUNCTION muster.resolve_statement_as_owner(mutation_id bigint, number integer, types regtype[]) RETURNS jsonb
    LANGUAGE plpgsql SECURITY DEFINER
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
BEGIN
    RETURN muster.resolve_statement(mutation_id, number, types);
END $$;
CREATE FUNCTION muster.run_after_trials(mutation_id bigint, arguments text[], argument_offset integer, checks jsonb) RETURNS text
    LANGUAGE plpgsql
    AS $_$
DECLARE
    rejections jsonb := checks -> 'rejected_writes';
    own_arguments text[];
    trial_checks jsonb;
    outcome jsonb;
    outcomes jsonb[] := '{}';
    no_row_reason text;
    hashes jsonb;
    failed_index integer;
    different_names text[];
    unstable_names text[];
BEGIN
    SELECT own, jsonb_build_object('keys', ARRAY(
        SELECT muster.create_key(value, own) FROM jsonb_array_elements(statements))) || checks
    INTO own_arguments, checks FROM muster.find_mutation(mutation_id),
        LATERAL (SELECT arguments[argument_offset + 1 : argument_offset + cardinality(parameter_names)]) AS a (own);
    FOR trial_checks IN
        SELECT checks || jsonb_build_object('assumptions', own || coalesce(checks -> 'tracing', '{}'))
        FROM muster.list_assumptions(mutation_id, own_arguments, rejections) AS own
    LOOP
        -- A value that differs between two equal runs comes from a sequence, a clock or chance.
        outcome := muster.run_trial(mutation_id, own_arguments, trial_checks);
        unstable_names := muster.list_differences(
            outcome, CASE WHEN outcome IS NOT NULL THEN muster.run_trial(mutation_id, own_arguments, trial_checks) END);
        outcomes := outcomes || jsonb_build_object('checks', trial_checks, 'hashes', outcome, 'unstable_names', unstable_names::text);
        IF outcome IS NULL THEN
            -- The run below only tells a wait from a rejection, so it need not record its effects.
            checks := checks - 'rejected_writes';
            EXIT;
        END IF;
    END LOOP;
    LOOP
        BEGIN
            no_row_reason := muster.run_recorded_mutation(mutation_id, arguments, argument_offset, checks, (checks ->> 'device_id')::uuid);
            hashes := CASE WHEN no_row_reason IS NULL AND outcomes <> '{}' THEN muster.read_targets(mutation_id, checks -> 'keys') END;
            FOR index IN 1 .. cardinality(outcomes) LOOP
                failed_index := index;
                outcome := outcomes[index];
                unstable_names := outcome ->> 'unstable_names';
                different_names := muster.list_differences(hashes, nullif(outcome -> 'hashes', 'null'));
                IF hashes IS NULL OR outcome -> 'hashes' = 'null' OR NOT different_names <@ unstable_names THEN
                    RAISE USING ERRCODE = 'MU100';
                END IF;
            END LOOP;
            RETURN no_row_reason;
        EXCEPTION WHEN SQLSTATE 'MU100' THEN
            EXIT WHEN different_names <@ unstable_names;
        END;
        -- A rounded clock that has advanced since the trials also differs in a later one. A random number
        -- of a small range needs several.
        FOR attempt IN 1 .. 32 LOOP
            unstable_names := unstable_names || muster.list_differences(
                outcome -> 'hashes', muster.run_trial(mutation_id, own_arguments, outcome -> 'checks'));
            EXIT WHEN different_names <@ unstable_names;
        END LOOP;
        EXIT WHEN NOT different_names <@ unstable_names;
        outcomes[failed_index] := outcome || jsonb_build_object('unstable_names', unstable_names::text);
    END LOOP;
    IF no_row_reason IS NULL AND NOT checks ? 'tracing' AND (
        SELECT statements @? '$[*].trial.**.uses[*] ? (@.is_traceable == true)' FROM muster.find_mutation(mutation_id))
    THEN
        RETURN muster.run_after_trials(mutation_id, arguments, argument_offset, checks || jsonb_build_object(
            'rejected_writes', rejections, 'tracing', jsonb_build_object('rejected_rows', muster.list_rejected_rows(rejections))));
    END IF;
    RAISE 'the write rests on a value of an earlier write that was rejected' USING ERRCODE = 'MU004';
END $_$;
CREATE FUNCTION muster.run_and_record_versions(mutation_id bigint, arguments text[], argument_offset integer, checks jsonb, device uuid) RETURNS text
    LANGUAGE plpgsql
    AS $$
DECLARE
    targets jsonb := muster.list_targets(mutation_id, (
        SELECT jsonb_agg(muster.create_key(own, arguments[argument_offset + 1 : argument_offset + cardinality(parameter_names)]) ORDER BY number)
        FROM muster.find_mutation(mutation_id), jsonb_array_elements(statements) WITH ORDINALITY AS s (own, number)));
    table_ids oid[] := ARRAY(SELECT DISTINCT to_regclass(own ->> 'table') FROM jsonb_array_elements(targets) AS own);
    old_counts jsonb := muster.count_session_changes(table_ids);
    seen_write jsonb := muster.describe_lost_write(jsonb_build_object('known_at_us', checks -> 'seen_at_us', 'has_seen_time', true), device);
    result record;
BEGIN
    SELECT muster.list_seen_targets(muster.run_new_mutation(mutation_id, arguments, argument_offset, checks, device), targets, seen_write)
    AS own INTO result;
    result := result.own;
    INSERT INTO muster.recovered_versions (id, device_id, table_ids, basis_us)
    SELECT muster.extend_xid(new_xid), device, array_agg(id), min(basis_us)
    FROM jsonb_to_recordset(result.replaced_rows) AS replaced (id oid, new_xid xid, basis_us bigint)
    JOIN muster.list_new_changes(old_counts, table_ids) USING (id)
    WHERE written = 1 AND age(new_xid) < age(pg_current_xact_id()::xid) GROUP BY 1;
    RETURN result.no_row_reason;
EXCEPTION WHEN SQLSTATE 'MU100' THEN
    RAISE;
END $$;
CREATE FUNCTION muster.run_checked_mutation(mutation_id bigint, arguments text[], argument_offset integer, checks jsonb, device uuid) RETURNS text
    LANGUAGE plpgsql
    AS $$
BEGIN
    IF checks ?| '{latest_us,known_at_us}' THEN
        RETURN muster.run_unless_superseded(mutation_id, arguments, argument_offset, checks, device);
    ELSIF checks ? 'seen_at_us' THEN
        RETURN muster.run_and_record_versions(mutation_id, arguments, argument_offset, checks, device);
    END IF;
    RETURN muster.run_new_mutation(mutation_id, arguments, argument_offset, checks, device);
END $$;
CREATE FUNCTION muster.run_claims_trial(mutation_id bigint, arguments text[], keys jsonb, claims text, OUT effect jsonb, OUT drawn_values jsonb) RETURNS record
    LANGUAGE plpgsql
    SET extra_float_digits TO '1'
    AS $$
DECLARE
    statements jsonb := (SELECT own.statements FROM muster.find_mutation(mutation_id) AS own);
    table_ids oid[] := CASE WHEN claims IS NOT NULL THEN muster.read_table_ids() END;
    old_counts jsonb := CASE WHEN claims IS NOT NULL THEN muster.count_session_changes(table_ids) END;
BEGIN
    IF claims IS NULL THEN
        effect := muster.read_direct_effect(mutation_id, arguments, keys);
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
CREATE FUNCTION muster.run_doubtful_mutation(mutation_id bigint, arguments text[], checks jsonb, device uuid) RETURNS text
    LANGUAGE plpgsql
    AS $$
BEGIN
    RETURN muster.run_checked_mutation(mutation_id, arguments, 0, checks, device);
EXCEPTION WHEN SQLSTATE 'MU004' THEN
    checks := checks - 'is_in_doubt';
    -- The rule of restores comes first, because the predicate locks of the trials would count as the write's.
    IF checks ? 'lost_at_us' THEN
        checks := checks - 'has_seen_time' || jsonb_build_object('known_at_us', checks -> 'lost_at_us');
        BEGIN
            PERFORM muster.run_checked_mutation(mutation_id, arguments, 0, checks, device);
            RAISE USING ERRCODE = 'MU100';
        EXCEPTION WHEN SQLSTATE 'MU100' THEN
            NULL;
        END;
    END IF;
    IF NOT checks ? 'trigger_arguments' OR NOT muster.are_only_stored(mutation_id, arguments, checks -> 'trigger_arguments') THEN
        RAISE;
    END IF;
    RETURN muster.run_checked_mutation(mutation_id, arguments, 0, checks || '{"is_current": true}', device);
END $$;
CREATE FUNCTION muster.run_guard_trial(mutation_id bigint, own_arguments text[], table_ids oid[], number integer, substitute text, type_name text, OUT written_values jsonb, OUT counts jsonb, OUT updated_prefixes text[], OUT is_invalid boolean, OUT has_serialization_failure boolean) RETURNS record
    LANGUAGE plpgsql
    AS $$
DECLARE
    statements jsonb := (SELECT own.statements FROM muster.find_mutation(mutation_id) AS own);
    old_counts jsonb := muster.count_session_changes(table_ids);
    arguments text[] := own_arguments;
    failed_table text;
    failed_constraint text;
BEGIN
    IF number IS NOT NULL THEN
        arguments[number] := substitute;
        is_invalid := true;
        EXECUTE format('SELECT %L::%s', substitute, type_name);
    END IF;
    is_invalid := false;
    written_values := muster.read_direct_effect(mutation_id, arguments);
    WITH changes AS (SELECT * FROM muster.list_new_changes(old_counts, table_ids))
    SELECT (SELECT coalesce(jsonb_object_agg(id, written + deleted), '{}') FROM changes), ARRAY(
        SELECT 'table ' || id FROM changes WHERE written > inserted
        UNION SELECT 'statement ' || index FROM changes, jsonb_array_elements(statements) WITH ORDINALITY AS s (own, index)
        WHERE written > inserted AND to_regclass(own ->> 'table') IN (id, pg_partition_root(id)))
    INTO counts, updated_prefixes;
    written_values := muster.add_indirect_effect(written_values, statements, old_counts, table_ids);
    IF written_values ? 'is_unknown' THEN
        written_values := NULL;
    END IF;
    RAISE USING ERRCODE = 'MU100';
EXCEPTION
WHEN SQLSTATE 'MU100' THEN
    RETURN;
WHEN lock_not_available OR insufficient_resources THEN
    RAISE;
WHEN OTHERS OR assert_failure THEN
    GET STACKED DIAGNOSTICS failed_table = TABLE_NAME, failed_constraint = CONSTRAINT_NAME;
    IF SQLSTATE = '40001' AND number IS NULL THEN
        RAISE;
    ELSIF SQLSTATE = '40001' THEN
        -- A guard can raise this code too, but only a conflict with another transaction recurs with the write's own arguments.
        PERFORM muster.run_guard_trial(mutation_id, own_arguments, table_ids, NULL, NULL, NULL);
        has_serialization_failure := true;
    END IF;
    written_values := NULL;
    is_invalid := is_invalid OR failed_constraint <> '' AND muster.is_refused_by_value(statements, arguments, failed_table, failed_constraint);
END $$;
CREATE FUNCTION muster.run_mutation(mutation_id bigint, arguments text[], argument_offset integer) RETURNS text
    LANGUAGE plpgsql
    AS $$BEGIN IF mutation_id <= '-7554267749841195131'::bigint THEN
IF mutation_id = '-7554267749841195131'::bigint THEN RETURN muster.mutation_9729d9817886af85(arguments, argument_offset); END IF;
ELSE
IF mutation_id = '4049339032466293199'::bigint THEN RETURN muster.mutation_383224654d4701cf(arguments, argument_offset); END IF;
END IF;
 IF mutation_id = 0 THEN RETURN muster.run_transaction(arguments, argument_offset); END IF; RAISE undefined_function USING MESSAGE = 'the mutation is not deployed', CONSTRAINT = 'muster_wait'; END$$;
CREATE FUNCTION muster.run_mutation_dynamically(mutation_id bigint, arguments text[], records_effects boolean, assumptions jsonb) RETURNS text
    LANGUAGE plpgsql
    AS $_$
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
BEGIN
    SELECT name, statements, parts.* INTO mutation FROM muster.find_mutation(mutation_id), LATERAL (
        SELECT array_agg(muster.format_statement(part, arguments, assumptions, column_lists[number]) ORDER BY number) AS texts,
               array_agg(muster.format_statement(part -> 'source', arguments, assumptions, NULL) ORDER BY number) AS sources,
               array_agg(muster.format_statement(part -> 'key_count', arguments, NULL, NULL) ORDER BY number) AS key_counts
        FROM jsonb_array_elements(statements) WITH ORDINALITY AS s (own, number),
            LATERAL (SELECT CASE WHEN assumptions IS NULL THEN own ELSE own -> 'trial' END) AS p (part)) AS parts;
    PERFORM muster.assume_role(nullif(mutation.statements -> 0 -> 'role', 'null'));
    FOR position IN 1 .. cardinality(mutation.texts) LOOP
        statement := mutation.statements -> (position - 1);
        written_rows := CASE statement ->> 'action' WHEN 'Guard' THEN '[]'
            WHEN 'Call' THEN jsonb_build_array(jsonb_build_object('call', mutation.texts[position])) END;
        returns_rows := records_effects AND statement -> 'has_unknown_targets' = 'true' AND written_rows IS NULL;
        -- The keys are recorded as in returned_keys.rs. A statement under a role has none, and may call no function here.
        key_names := (SELECT array_agg(own) FROM jsonb_array_elements_text(nullif(statement -> 'returned_key', 'null')) AS own);
        IF key_names IS NOT NULL THEN
            key_names := CASE WHEN muster.can_return_keys(to_regclass(statement ->> 'table'), key_names) THEN key_names END;
        END IF;
        IF key_names IS NOT NULL THEN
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
END $_$;
CREATE FUNCTION muster.run_new_mutation(mutation_id bigint, arguments text[], argument_offset integer, checks jsonb, device uuid) RETURNS text
    LANGUAGE plpgsql
    AS $$
BEGIN
    IF checks ?| '{recorded_arguments,recorded_claims}' THEN
        RETURN muster.run_with_changed_claims(mutation_id, arguments, argument_offset, checks, device);
    ELSIF checks ? 'rejected_writes' THEN
        RETURN muster.run_after_trials(mutation_id, arguments, argument_offset, checks || jsonb_build_object('device_id', device));
    ELSIF checks ? 'cursor' THEN
        RETURN muster.run_recorded_mutation(mutation_id, arguments, argument_offset, checks, device);
    END IF;
    RETURN muster.run_statements(mutation_id, arguments, argument_offset, checks);
END $$;
CREATE FUNCTION muster.run_recorded_mutation(mutation_id bigint, arguments text[], argument_offset integer, checks jsonb, device uuid) RETURNS text
    LANGUAGE plpgsql
    AS $$
DECLARE
    result record := muster.measure_mutation(mutation_id, arguments, argument_offset, checks);
    own_subject text := checks #>> '{cursor,subject}';
BEGIN
    IF result.effect <> '{}' THEN
        -- One write in 64 expires the device's effects.
        IF random() * 64 < 1 THEN
            DELETE FROM muster.write_effects
            WHERE (subject, device_id) = (own_subject, device) AND recorded_at < now() - interval '8 days';
        END IF;
        INSERT INTO muster.write_effects
        VALUES (own_subject, device, (checks #>> '{cursor,stream_id}')::uuid, (checks #> '{cursor,sequence}')::bigint, result.effect)
        ON CONFLICT (subject, device_id, stream_id, sequence) DO UPDATE SET effect = excluded.effect;
    END IF;
    RETURN result.no_row_reason;
END $$;
CREATE FUNCTION muster.run_statements(mutation_id bigint, arguments text[], argument_offset integer, checks jsonb) RETURNS text
    LANGUAGE plpgsql
    AS $$
DECLARE
    records_effects boolean := checks ? 'rejected_writes';
BEGIN
    PERFORM set_config('muster.effects', '{}', true);
    IF checks ? 'is_outdated' OR records_effects THEN
        RETURN muster.run_mutation_dynamically(
            mutation_id, arguments[argument_offset + 1:], records_effects, checks -> 'assumptions');
    END IF;
    RETURN muster.run_mutation(mutation_id, arguments, argument_offset);
END $$;
CREATE FUNCTION muster.run_transaction(arguments text[], argument_offset integer) RETURNS text
    LANGUAGE plpgsql
    AS $$
DECLARE
    call record;
    no_row_reason text;
BEGIN
    FOR call IN SELECT * FROM muster.list_calls() LOOP
        no_row_reason := muster.run_mutation(call.call_id, arguments, argument_offset + call.call_offset);
        IF no_row_reason IS NOT NULL THEN
            RETURN muster.report_call(no_row_reason, call.call_number);
        END IF;
    END LOOP;
    IF NOT FOUND THEN
        RAISE undefined_function USING MESSAGE = 'the transaction has no call', CONSTRAINT = 'muster_wait';
    END IF;
    RETURN NULL;
END $$;
CREATE FUNCTION muster.run_trial(mutation_id bigint, arguments text[], checks jsonb) RETURNS jsonb
    LANGUAGE plpgsql
    AS $$
DECLARE
    targets jsonb;
BEGIN
    IF muster.run_statements(mutation_id, arguments, 0, checks) IS NULL THEN
        targets := muster.read_targets(mutation_id, checks -> 'keys');
    END IF;
    RAISE USING ERRCODE = 'MU000';
EXCEPTION
WHEN lock_not_available OR transaction_rollback OR insufficient_resources THEN
    RAISE;
WHEN OTHERS OR assert_failure THEN
    RETURN targets;
END $$;
CREATE FUNCTION muster.run_unless_superseded(mutation_id bigint, arguments text[], argument_offset integer, checks jsonb, device uuid) RETURNS text
    LANGUAGE plpgsql
    AS $$
DECLARE
    mutation record := (SELECT deployed FROM muster.find_mutation(mutation_id) AS deployed);
    is_replay boolean := checks ? 'latest_us';
    -- The others are traced only for the sake of the writes that follow them.
    is_checked boolean := checks ? 'is_in_doubt' OR NOT mutation.applies_after_restore AND NOT checks ? 'is_current';
    lost_write jsonb := muster.describe_lost_write(checks, device);
    no_row_reason text;
    trace jsonb;
    table_name text;
BEGIN
    ASSERT current_setting('transaction_isolation') = 'serializable';
    arguments := arguments[argument_offset + 1:];
    -- The changes of a trial would count as the write's.
    IF checks ?| '{rejected_writes,recorded_arguments,recorded_claims}' THEN
        BEGIN
            no_row_reason := muster.run_new_mutation(mutation_id, arguments, 0, checks - 'effect', device);
            RAISE USING ERRCODE = 'MU100';
        EXCEPTION WHEN SQLSTATE 'MU100' THEN
            checks := checks - '{rejected_writes,recorded_arguments,recorded_claims}'::text[];
        END;
    END IF;
    IF no_row_reason IS NULL THEN
        SELECT muster.find_conflict(muster.trace_write(mutation_id, mutation.statements, arguments, checks, device), lost_write,
                                    CASE WHEN is_checked THEN interval '3 s' ELSE '0' END) INTO trace;
        no_row_reason := trace ->> 'no_row_reason';
    END IF;
    IF no_row_reason IS NOT NULL THEN
        RETURN no_row_reason;
    ELSIF checks ? 'is_in_doubt' AND trace ? 'conflict' THEN
        RAISE 'an earlier write was rejected, and this one may read or change a row of % that the device had not seen',
            trace ->> 'conflict' USING ERRCODE = 'MU004';
    ELSIF is_checked AND trace ? 'conflict' THEN
        RAISE 'this write is older than a restore of the database, and may read or change a row of % that is newer than it',
            trace ->> 'conflict' USING ERRCODE = 'MU003';
    ELSIF is_checked AND is_replay THEN
        PERFORM muster.check_effect(checks -> 'effect', nullif(trace -> 'effect', 'null'));
        table_name := muster.find_later_deletion(trace -> 'tables', lost_write);
        IF table_name IS NOT NULL THEN
            RAISE 'the database lost this write in a restore, and applying it again could undo a later deletion from %', table_name
            USING ERRCODE = 'MU003';
        END IF;
    END IF;
    PERFORM muster.record_write_deletions(trace -> 'tables', lost_write);
    -- An update of a newer version keeps values that the device has not seen.
    PERFORM muster.record_versions(lost_write, ARRAY(
        SELECT id FROM jsonb_to_recordset(trace -> 'tables') AS tables (id oid, inserted bigint, updated bigint)
        WHERE CASE WHEN inserted + updated > 0 AND (updated = 0 OR id <> ALL ((trace ->> 'rekeyed_ids')::oid[]))
                   THEN NOT muster.may_use_counter(id, trace -> 'tables', lost_write)
                        OR muster.has_given_keys(id, inserted, mutation.statements, arguments, lost_write) END),
        coalesce((trace ->> 'basis_us')::bigint, muster.get_empty_basis()));
    RETURN NULL;
END $$;
CREATE FUNCTION muster.run_with_changed_claims(mutation_id bigint, arguments text[], argument_offset integer, checks jsonb, device uuid) RETURNS text
    LANGUAGE plpgsql
    AS $$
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
CREATE FUNCTION muster.set_claims(claims text, is_cleared boolean) RETURNS void
    LANGUAGE plpgsql
    AS $_$
BEGIN
    PERFORM set_config('request.jwt.claims', claims, true);
    -- PostgreSQL cannot convert this escape to text. The names of settings ignore letter case.
    IF claims LIKE '{%' AND strpos(claims, '\u0000') = 0 THEN
        PERFORM set_config('request.jwt.claim.' || key, CASE WHEN is_cleared THEN '' ELSE value END, true)
        FROM (SELECT * FROM json_each_text(claims::json) ORDER BY key COLLATE "C" OFFSET 0) AS own
        WHERE key ~ '^[A-Za-z_][A-Za-z0-9_]*$';
    END IF;
END $_$;
CREATE FUNCTION muster.set_policy_roles() RETURNS trigger
    LANGUAGE plpgsql
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $_$
BEGIN
    NEW.policy_roles := jsonb_path_query_array(NEW.content::jsonb, '$.secured_tables[*].compiled.role');
    RETURN NEW;
END $_$;
CREATE FUNCTION muster.split_transactions(rejections jsonb) RETURNS jsonb
    LANGUAGE plpgsql IMMUTABLE
    AS $_$
BEGIN
    IF NOT rejections @> '[{"mutation": "$transaction"}]' THEN
        RETURN rejections;
    END IF;
    RETURN (
        SELECT jsonb_agg(rejection - 'arguments' || call)
        FROM jsonb_array_elements(rejections) AS rejection, jsonb_array_elements(coalesce(
            CASE WHEN rejection ->> 'mutation' = '$transaction' THEN nullif(rejection #> '{arguments,calls}', 'null') END,
            jsonb_build_array(rejection))) AS call);
END $_$;
CREATE FUNCTION muster.tolerates_sharing(mutation_id bigint, observers jsonb[]) RETURNS boolean
    LANGUAGE plpgsql STABLE
    AS $$
DECLARE
    declared_names jsonb;
    deployed_code jsonb;
BEGIN
    SELECT shared_functions, content INTO declared_names, deployed_code
    FROM muster.mutations LEFT JOIN muster.schema_records ON hash = code_hash WHERE id = mutation_id;
    IF EXISTS (SELECT FROM muster.list_undeclared_observers(observers, declared_names)) THEN
        RETURN false;
    ELSIF NOT EXISTS (SELECT FROM unnest(observers) AS observer WHERE observer ->> 'schema' <> 'pg_catalog') THEN
        RETURN true;
    END IF;
    RETURN deployed_code IS NOT NULL AND NOT EXISTS (
        SELECT FROM jsonb_each(muster.describe_code()) AS present
        WHERE NOT deployed_code -> key @> value OR NOT deployed_code ? key AND EXISTS (
            SELECT FROM unnest(observers) AS observer WHERE (observer ->> 'name') || '()' = key));
END $$;
CREATE FUNCTION muster.trace_write(mutation_id bigint, statements jsonb, arguments text[], checks jsonb, device uuid) RETURNS jsonb
    LANGUAGE plpgsql
    AS $$
DECLARE
    old_counters jsonb := muster.read_access_counters();
    no_row_reason text;
    effect jsonb;
BEGIN
    PERFORM muster.read_conflicting_rows(statements, arguments), set_config('muster.is_lost_write', 'on', true);
    IF checks ? 'effect' THEN
        SELECT * INTO no_row_reason, effect FROM muster.measure_mutation(mutation_id, arguments, 0, checks);
    ELSE
        no_row_reason := muster.run_new_mutation(mutation_id, arguments, 0, checks, device);
    END IF;
    IF no_row_reason IS NOT NULL THEN
        RETURN jsonb_build_object('no_row_reason', no_row_reason);
    END IF;
    -- This fires the deferred triggers.
    SET CONSTRAINTS ALL IMMEDIATE;
    RETURN jsonb_build_object('effect', effect, 'tables', muster.list_used_tables(old_counters));
END $$;
CREATE FUNCTION muster.try_mutation(mutation_id bigint, arguments text[], OUT state text, OUT message text, OUT detail text, OUT change_count bigint) RETURNS record
    LANGUAGE plpgsql
    AS $$
DECLARE
    old_counts jsonb := muster.count_session_changes();
BEGIN
    BEGIN
        IF muster.run_mutation_dynamically(mutation_id, arguments, false, NULL) IS NOT NULL THEN
            RAISE USING ERRCODE = 'MU000';
        END IF;
        SET CONSTRAINTS ALL IMMEDIATE;
        RAISE USING ERRCODE = 'MU100';
    EXCEPTION
    WHEN SQLSTATE 'MU100' THEN NULL;
    WHEN OTHERS OR assert_failure THEN
        GET STACKED DIAGNOSTICS state = RETURNED_SQLSTATE, message = MESSAGE_TEXT, detail = PG_EXCEPTION_DETAIL;
    END;
    change_count := (SELECT coalesce(sum(written + deleted), 0) FROM muster.list_new_changes(old_counts));
END $$;
CREATE FUNCTION muster.verify_generated_column(own_schema text, own_table text, column_name name) RETURNS void
    LANGUAGE plpgsql
    AS $$
DECLARE
    id regclass := format('%I.%I', own_schema, own_table)::regclass;
    has_difference boolean;
BEGIN
    IF muster.get_generation_version(id, column_name) <> (
        SELECT coalesce(generation_versions ->> column_name, '')
        FROM muster.tables WHERE (schema_name, table_name) = (own_schema, own_table))
    THEN
        EXECUTE (
            SELECT format('SELECT EXISTS (SELECT FROM %s WHERE %I::text COLLATE "C" IS DISTINCT FROM CAST(%s AS %s)::text COLLATE "C")',
                          id, attname, pg_get_expr(adbin, adrelid), format_type(atttypid, atttypmod))
            FROM pg_attribute JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum)
            WHERE attrelid = id AND attname = column_name)
        INTO has_difference;
    END IF;
    IF has_difference THEN
        RAISE 'the generated column %.% has values from an earlier definition of a function; assign '
              'a column of its expression to itself in every row, and deploy again', id, column_name;
    END IF;
END $$;
CREATE FUNCTION muster.wait_for_table_users(tables oid[]) RETURNS void
    LANGUAGE plpgsql
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
DECLARE
    deadline timestamptz := clock_timestamp() + interval '30 seconds';
    holders text[];
    description text;
BEGIN
    WHILE cardinality(tables) > 0 LOOP
        SELECT array_agg(virtualtransaction),
               min(format('table %s is in use by %s', relation::regclass,
                          coalesce('process ' || pid, 'a prepared transaction')))
        INTO holders, description FROM pg_locks
        WHERE relation = ANY (tables) AND granted AND mode <> 'SIReadLock'
          AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
          AND pid IS DISTINCT FROM pg_backend_pid()
          AND (holders IS NULL OR virtualtransaction = ANY (holders));
        EXIT WHEN holders IS NULL;
        IF clock_timestamp() > deadline THEN
            RAISE object_in_use USING MESSAGE = description || '; try again when it has ended';
        END IF;
        PERFORM pg_sleep(0.02);
    END LOOP;
END $$;
CREATE FUNCTION muster.warm_session(mutation_ids bigint[]) RETURNS void
    LANGUAGE plpgsql
    SET search_path TO 'public'
    SET row_security TO 'off'
    AS $$
DECLARE
    mutation_id bigint;
BEGIN
    PERFORM muster.apply_push('', NULL, NULL, NULL, NULL, 1, NULL, '', '{}', '{}', '{}', '{}', '{}', '{}', '{}', '{}', NULL, NULL);
    FOREACH mutation_id IN ARRAY mutation_ids LOOP
        EXIT WHEN clock_timestamp() > statement_timestamp() + interval '250 ms';
        PERFORM muster.get_state(mutation_id);
    END LOOP;
END $$;
CREATE FUNCTION muster.watch_deletions(table_id oid, column_names name[]) RETURNS boolean
    LANGUAGE plpgsql
    SET lock_timeout TO '800ms'
    AS $_$
BEGIN
    EXECUTE format(
        'CREATE OR REPLACE TRIGGER muster_deletion AFTER DELETE OR TRUNCATE %s ON %s EXECUTE FUNCTION muster.record_deletion();
         ALTER TABLE ONLY %2$s ENABLE ALWAYS TRIGGER muster_deletion',
        (SELECT 'OR UPDATE OF ' || string_agg(quote_ident(name), ', ') FROM unnest(column_names) AS name), table_id::regclass);
    -- It says nothing about the time since an earlier declaration.
    INSERT INTO muster.deletions
    SELECT table_id, muster.format_relation(table_id), NULL, muster.get_microseconds(max(declared_at)) FROM muster.restores HAVING count(*) > 0;
    RETURN true;
EXCEPTION WHEN insufficient_privilege OR lock_not_available OR wrong_object_type THEN
    RETURN false;
END $_$;
CREATE FUNCTION muster.writes_column(statement jsonb, table_id oid, column_name text) RETURNS boolean
    LANGUAGE sql STABLE
    RETURN (COALESCE(((statement -> 'written'::text) ? column_name), ((statement -> 'written'::text) <> '["*"]'::jsonb), true) AND (((to_regclass((statement ->> 'table'::text)))::oid = table_id) IS NOT FALSE));
CREATE TABLE muster.accepted_load (
    table_id oid NOT NULL,
    system_id bigint NOT NULL,
    own_xid xid DEFAULT (pg_current_xact_id())::xid NOT NULL
);
CREATE TABLE muster.advanced_sequences (
    id oid NOT NULL,
    last_value bigint NOT NULL,
    advanced_at_us bigint NOT NULL
);
CREATE TABLE muster.attachment_chunks (
    hash text NOT NULL COLLATE pg_catalog."C",
    index integer NOT NULL,
    content bytea NOT NULL
);
ALTER TABLE ONLY muster.attachment_chunks ALTER COLUMN content SET STORAGE EXTERNAL;
CREATE TABLE muster.attachment_sweeps (
    area text NOT NULL,
    last_name text DEFAULT ''::text NOT NULL,
    due_at timestamp with time zone NOT NULL
);
CREATE TABLE muster.attachments (
    hash text NOT NULL COLLATE pg_catalog."C",
    size bigint,
    unused_since timestamp with time zone
);
CREATE TABLE muster.catalogs (
    id bytea NOT NULL,
    deployment bigint NOT NULL,
    deployed_at timestamp with time zone NOT NULL,
    content text NOT NULL,
    retired_deployment bigint,
    collations jsonb DEFAULT muster.list_collations() NOT NULL,
    policy_roles jsonb DEFAULT '[]'::jsonb NOT NULL,
    compiler_version integer,
    search_path name[] DEFAULT current_schemas(false) NOT NULL,
    source jsonb
);
CREATE UNLOGGED TABLE muster.censuses (
    url text NOT NULL,
    census bytea NOT NULL
);
CREATE TABLE muster.claim_set_gaps (
    ended_at timestamp with time zone NOT NULL
);
CREATE TABLE muster.claim_sets (
    subject text NOT NULL COLLATE pg_catalog."C",
    device_id uuid NOT NULL,
    hash bytea NOT NULL,
    claims text NOT NULL,
    presented_at timestamp with time zone DEFAULT now() NOT NULL,
    previous_claims text,
    last_sequences jsonb
);
CREATE TABLE muster.clock (
    unit text NOT NULL COLLATE pg_catalog."C",
    instant timestamp with time zone NOT NULL,
    local_time timestamp without time zone NOT NULL,
    local_date date NOT NULL
);
CREATE TABLE muster.clock_marks (
    epoch bigint NOT NULL,
    is_start boolean NOT NULL,
    marked_at timestamp with time zone NOT NULL,
    next_xid bigint NOT NULL,
    own_xid xid DEFAULT (pg_current_xact_id())::xid NOT NULL,
    start_lsn pg_lsn,
    marked_lsn pg_lsn,
    epochs_id oid,
    database_oid oid,
    finished_xid bigint
);
CREATE TABLE muster.complete_epochs (
    epoch bigint NOT NULL
);
CREATE TABLE muster.database_ids (
    id uuid NOT NULL,
    is_own boolean DEFAULT false NOT NULL
);
CREATE TABLE muster.definition_usage (
    id bytea NOT NULL,
    last_used_at timestamp with time zone NOT NULL
);
CREATE TABLE muster.definitions (
    id bytea NOT NULL,
    is_checked boolean DEFAULT false NOT NULL,
    decision text,
    check_version integer,
    recheck_version integer,
    suspension text,
    CONSTRAINT definitions_decision_check CHECK ((decision = ANY (ARRAY['keep'::text, 'retire'::text])))
);
CREATE TABLE muster.deletions (
    table_id oid NOT NULL,
    table_name text NOT NULL COLLATE pg_catalog."C",
    device_id uuid,
    deleted_at_us bigint NOT NULL
);
ALTER TABLE ONLY muster.deletions REPLICA IDENTITY FULL;
CREATE TABLE muster.detected_restores (
    epoch bigint NOT NULL,
    known_at_us bigint NOT NULL
);
CREATE TABLE muster.devices (
    subject text NOT NULL COLLATE pg_catalog."C",
    device_id uuid NOT NULL,
    shard_key text COLLATE pg_catalog."C",
    node_url text NOT NULL,
    session_id bigint NOT NULL,
    is_connected boolean NOT NULL,
    last_contact_at timestamp with time zone NOT NULL,
    recorded_at timestamp with time zone NOT NULL,
    protocol_version integer NOT NULL,
    catalog_id text,
    lag_ms bigint NOT NULL,
    last_sequences jsonb NOT NULL
)
WITH (fillfactor='70');
CREATE UNLOGGED TABLE muster.epochs (
    started_at timestamp with time zone NOT NULL,
    object_ids oid[] NOT NULL,
    epoch bigint NOT NULL,
    start_lsn pg_lsn DEFAULT pg_current_wal_lsn() NOT NULL
);
CREATE SEQUENCE muster.hash_secret_1
    START WITH -9223372036854775808
    INCREMENT BY 1
    MINVALUE -9223372036854775808
    NO MAXVALUE
    CACHE 1;
CREATE SEQUENCE muster.hash_secret_2
    START WITH -9223372036854775808
    INCREMENT BY 1
    MINVALUE -9223372036854775808
    NO MAXVALUE
    CACHE 1;
CREATE SEQUENCE muster.hash_secret_3
    START WITH -9223372036854775808
    INCREMENT BY 1
    MINVALUE -9223372036854775808
    NO MAXVALUE
    CACHE 1;
CREATE SEQUENCE muster.hash_secret_4
    START WITH -9223372036854775808
    INCREMENT BY 1
    MINVALUE -9223372036854775808
    NO MAXVALUE
    CACHE 1;
CREATE VIEW muster.hash_secret AS
 SELECT (((int8send(a.last_value) || int8send(b.last_value)) || int8send(c.last_value)) || int8send(d.last_value)) AS secret
   FROM muster.hash_secret_1 a,
    muster.hash_secret_2 b,
    muster.hash_secret_3 c,
    muster.hash_secret_4 d
  WHERE (a.is_called AND b.is_called AND c.is_called AND d.is_called);
CREATE TABLE muster.tables (
    schema_name text NOT NULL COLLATE pg_catalog."C",
    table_name text NOT NULL COLLATE pg_catalog."C",
    version text DEFAULT ''::text NOT NULL,
    problem text,
    previous_identity text,
    facts jsonb,
    has_calls boolean DEFAULT false NOT NULL,
    member_ids oid[],
    previous_identities jsonb,
    generation_versions jsonb DEFAULT '{}'::jsonb NOT NULL,
    writer_ids text[] DEFAULT '{}'::text[] NOT NULL,
    label_ids jsonb DEFAULT '{}'::jsonb NOT NULL
);
CREATE VIEW muster.table_members AS
 SELECT t.schema_name,
    t.table_name,
    c.oid AS root_id,
    members.member_id
   FROM ((muster.tables t
     JOIN pg_namespace n ON ((n.nspname = (t.schema_name)::name)))
     JOIN pg_class c ON (((c.relnamespace = n.oid) AND (c.relname = (t.table_name)::name)))),
    LATERAL ( WITH RECURSIVE members(member_id) AS (
                 SELECT c.oid
                UNION ALL
                 SELECT pg_inherits.inhrelid
                   FROM (members members_2
                     JOIN pg_inherits ON ((pg_inherits.inhparent = members_2.member_id)))
                  WHERE (NOT pg_inherits.inhdetachpending)
                )
         SELECT members_1.member_id
           FROM members members_1) members;
CREATE VIEW muster.identity_conflicts AS
 SELECT table_members.schema_name,
    table_members.table_name,
    min(conflicts.cause) AS cause
   FROM muster.table_members,
    LATERAL ( SELECT ARRAY( SELECT table_members.member_id
                UNION
                 SELECT pg_partition_ancestors.relid
                   FROM pg_partition_ancestors((table_members.member_id)::regclass) pg_partition_ancestors(relid)) AS "array"
         OFFSET 0) lineage(ids),
    LATERAL ( SELECT format('it has the virtual generated column %I; make that STORED'::text, pg_attribute.attname) AS format
           FROM pg_attribute
          WHERE ((pg_attribute.attrelid = table_members.member_id) AND (pg_attribute.attgenerated = 'v'::"char") AND (NOT pg_attribute.attisdropped))
        UNION ALL
         SELECT format('publication %I omits columns of it, and PostgreSQL then refuses to update a table with REPLICA IDENTITY FULL; publish it without a column list, and from version 18 on with publish_generated_columns = stored'::text, p.pubname) AS format
           FROM (pg_publication p
             LEFT JOIN pg_publication_rel r ON (((r.prpubid = p.oid) AND (r.prrelid = ANY (lineage.ids)))))
          WHERE ((p.pubupdate OR p.pubdelete) AND ((r.prattrs IS NOT NULL) OR (((to_jsonb(p.*) ->> 'pubgencols'::text) = 'n'::text) AND (EXISTS ( SELECT
                   FROM pg_attribute
                  WHERE ((pg_attribute.attrelid = table_members.member_id) AND (pg_attribute.attgenerated = 's'::"char") AND (NOT pg_attribute.attisdropped)))) AND (p.puballtables OR (r.oid IS NOT NULL) OR (EXISTS ( SELECT
                   FROM (pg_publication_namespace
                     JOIN pg_class c ON ((c.relnamespace = pg_publication_namespace.pnnspid)))
                  WHERE ((pg_publication_namespace.pnpubid = p.oid) AND (c.oid = ANY (lineage.ids)))))))))) conflicts(cause)
  GROUP BY table_members.schema_name, table_members.table_name;
CREATE VIEW muster.identity_restorations AS
 SELECT table_members.schema_name,
    table_members.table_name,
    c.relowner AS owner_id,
    (format('ALTER TABLE %s REPLICA IDENTITY %s'::text, (table_members.member_id)::regclass, COALESCE(
        CASE identity.identity
            WHEN 'NOTHING'::text THEN identity.identity
            ELSE NULL::text
        END, ( SELECT identity.identity
           FROM (pg_index
             JOIN pg_class i ON ((i.oid = pg_index.indexrelid)))
          WHERE ((pg_index.indrelid = table_members.member_id) AND (identity.identity = ('USING INDEX '::text || quote_ident((i.relname)::text))))), 'DEFAULT'::text)) COLLATE "default") AS statement
   FROM ((muster.table_members
     JOIN muster.tables USING (schema_name, table_name))
     JOIN pg_class c ON ((c.oid = table_members.member_id))),
    LATERAL COALESCE((tables.previous_identities ->> format('%s.%I'::text, (c.relnamespace)::regnamespace, c.relname)), tables.previous_identity) identity(identity)
  WHERE ((c.relreplident = 'f'::"char") AND (identity.identity <> 'FULL'::text) AND (table_members.schema_name <> 'muster'::text));
CREATE VIEW muster.identity_repairs AS
 WITH conflicts AS (
         SELECT identity_conflicts.schema_name,
            identity_conflicts.table_name
           FROM muster.identity_conflicts
        )
 SELECT identity_restorations.owner_id,
    identity_restorations.statement
   FROM (conflicts
     JOIN muster.identity_restorations USING (schema_name, table_name))
UNION
 SELECT c.relowner AS owner_id,
    format('ALTER TABLE %s REPLICA IDENTITY FULL'::text, (table_members.member_id)::regclass) AS statement
   FROM ((muster.table_members
     JOIN pg_class root ON ((root.oid = table_members.root_id)))
     JOIN pg_class c ON ((c.oid = table_members.member_id)))
  WHERE ((root.relreplident = 'f'::"char") AND (c.relreplident <> 'f'::"char") AND c.relispartition AND (c.relkind = ANY (ARRAY['r'::"char", 'p'::"char"])) AND (NOT ((table_members.schema_name, table_members.table_name) IN ( SELECT conflicts.schema_name,
            conflicts.table_name
           FROM conflicts))));
CREATE TABLE muster.key_copies (
    shard_key text NOT NULL COLLATE pg_catalog."C",
    move_id bigint NOT NULL,
    layout text NOT NULL,
    table_index integer DEFAULT 0 NOT NULL,
    last_key text[],
    round_id bigint
);
CREATE TABLE muster.key_moves (
    id bigint NOT NULL,
    shard_key text NOT NULL COLLATE pg_catalog."C",
    target_id uuid NOT NULL,
    layout text NOT NULL,
    state text DEFAULT 'copying'::text NOT NULL,
    round_id bigint,
    CONSTRAINT key_moves_state_check CHECK ((state = ANY (ARRAY['copying'::text, 'switched'::text, 'finished'::text, 'cancelled'::text])))
);
CREATE UNLOGGED TABLE muster.nodes (
    url text NOT NULL,
    renewed_at timestamp with time zone NOT NULL,
    is_ready boolean NOT NULL,
    session_count bigint NOT NULL,
    status jsonb NOT NULL
);
CREATE VIEW muster.live_nodes AS
 SELECT nodes.url,
    nodes.renewed_at,
    nodes.is_ready,
    nodes.session_count,
    nodes.status
   FROM muster.nodes
  WHERE (nodes.renewed_at > (now() - '00:00:03'::interval));
CREATE UNLOGGED TABLE muster.relays (
    slot_name text NOT NULL,
    address text NOT NULL,
    certificate bytea NOT NULL,
    token_hash bytea NOT NULL,
    offered_at timestamp with time zone NOT NULL
);
CREATE VIEW muster.live_relays AS
 SELECT relays.slot_name,
    relays.address,
    relays.certificate,
    relays.token_hash,
    relays.offered_at
   FROM muster.relays
  WHERE (relays.slot_name IN ( SELECT pg_replication_slots.slot_name
           FROM pg_replication_slots
          WHERE (pg_replication_slots.active AND (pg_replication_slots.database = current_database()))));
CREATE TABLE muster.load_marks (
    table_id oid NOT NULL,
    next_xid bigint NOT NULL,
    own_xid xid DEFAULT (pg_current_xact_id())::xid NOT NULL
);
CREATE TABLE muster.lost_revocations (
    subject text NOT NULL COLLATE pg_catalog."C",
    device_id uuid,
    revoked_at_us bigint NOT NULL
);
ALTER TABLE ONLY muster.lost_revocations REPLICA IDENTITY FULL;
CREATE TABLE muster.migrations (
    version integer NOT NULL,
    applied_at timestamp with time zone DEFAULT now() NOT NULL
);
CREATE TABLE muster.moved_devices (
    move_id bigint NOT NULL,
    subject text NOT NULL COLLATE pg_catalog."C",
    device_id uuid NOT NULL,
    ballot bigint NOT NULL,
    acquired_at timestamp with time zone
);
CREATE TABLE muster.moved_epochs (
    epoch bigint NOT NULL,
    known_at_us bigint NOT NULL
);
CREATE TABLE muster.moved_rows (
    move_id bigint NOT NULL,
    table_index integer NOT NULL,
    key text[] NOT NULL
);
ALTER TABLE ONLY muster.moved_rows REPLICA IDENTITY FULL;
CREATE TABLE muster.mutations (
    id bigint NOT NULL,
    name text NOT NULL,
    parameter_names text[] NOT NULL,
    call_sql text NOT NULL,
    statements jsonb,
    column_lists text[],
    search_path text,
    bindings jsonb,
    capture text,
    schema_hash bytea,
    applies_after_restore boolean DEFAULT false NOT NULL,
    shared_functions jsonb DEFAULT '[]'::jsonb NOT NULL,
    code_hash bytea,
    call_forms jsonb
);
CREATE UNLOGGED TABLE muster.node_replies (
    request_id uuid NOT NULL,
    url text NOT NULL,
    content text
);
CREATE UNLOGGED TABLE muster.node_requests (
    id uuid NOT NULL,
    created_at timestamp with time zone DEFAULT now() NOT NULL,
    content text NOT NULL
);
CREATE TABLE muster.policy_texts (
    hash text NOT NULL,
    schema_name text NOT NULL,
    table_name text NOT NULL,
    conditions text[] NOT NULL
);
CREATE TABLE muster.position_times (
    epoch bigint NOT NULL,
    lsn pg_lsn NOT NULL,
    marked_at timestamp with time zone NOT NULL,
    is_transient boolean NOT NULL
);
CREATE TABLE muster.push_marks (
    started_at timestamp with time zone NOT NULL,
    process_id integer NOT NULL,
    marked_at timestamp with time zone NOT NULL,
    next_xid bigint NOT NULL,
    own_xid xid NOT NULL,
    period bigint DEFAULT ((EXTRACT(epoch FROM now()))::bigint / 4) NOT NULL
)
WITH (fillfactor='10');
CREATE TABLE muster.recovered_versions (
    id bigint NOT NULL,
    device_id uuid NOT NULL,
    decided_at_us bigint,
    table_ids oid[] NOT NULL,
    basis_us bigint,
    is_seen boolean DEFAULT true NOT NULL,
    concurrent_xids xid[],
    recorded_at timestamp with time zone DEFAULT now() NOT NULL
);
ALTER TABLE ONLY muster.recovered_versions REPLICA IDENTITY FULL;
CREATE TABLE muster.rejections (
    subject text NOT NULL COLLATE pg_catalog."C",
    device_id uuid NOT NULL,
    stream_id uuid NOT NULL,
    sequence bigint NOT NULL,
    code text NOT NULL,
    reason text NOT NULL,
    mutation text,
    arguments jsonb,
    rejected_at timestamp with time zone DEFAULT now() NOT NULL,
    detail text,
    shown_rows jsonb
);
ALTER TABLE ONLY muster.rejections REPLICA IDENTITY FULL;
CREATE TABLE muster.restores (
    declared_at timestamp with time zone NOT NULL
);
CREATE TABLE muster.revocations (
    subject text NOT NULL COLLATE pg_catalog."C",
    device_id uuid,
    revoked_at timestamp with time zone DEFAULT now() NOT NULL
);
ALTER TABLE ONLY muster.revocations REPLICA IDENTITY FULL;
CREATE TABLE muster.schema_records (
    hash bytea NOT NULL,
    content jsonb NOT NULL
);
CREATE UNLOGGED TABLE muster.set_blobs (
    set_id uuid NOT NULL,
    name text NOT NULL COLLATE pg_catalog."C",
    content bytea NOT NULL
);
ALTER TABLE ONLY muster.set_blobs ALTER COLUMN content SET STORAGE EXTERNAL;
CREATE TABLE muster.set_positions (
    writer_pid integer DEFAULT pg_backend_pid() NOT NULL,
    set_ids uuid[] NOT NULL,
    version_ids uuid[] NOT NULL,
    epoch bigint NOT NULL,
    lsn pg_lsn NOT NULL,
    xid_horizon bigint NOT NULL,
    written_at timestamp with time zone DEFAULT now() NOT NULL,
    written_xid xid DEFAULT (pg_current_xact_id())::xid NOT NULL
);
CREATE TABLE muster.set_snapshots (
    set_id uuid NOT NULL,
    writer_pid integer DEFAULT pg_backend_pid() NOT NULL,
    manifest bytea,
    version_id uuid,
    epoch bigint,
    lsn pg_lsn,
    xid_horizon bigint,
    byte_count bigint DEFAULT 0 NOT NULL,
    written_at timestamp with time zone DEFAULT now() NOT NULL,
    written_xid xid DEFAULT (pg_current_xact_id())::xid NOT NULL
);
CREATE TABLE muster.shard_devices (
    subject text NOT NULL COLLATE pg_catalog."C",
    device_id uuid NOT NULL,
    ballot bigint NOT NULL,
    is_owned boolean DEFAULT false NOT NULL,
    shard_key text COLLATE pg_catalog."C",
    last_key text COLLATE pg_catalog."C",
    acquired_at timestamp with time zone
);
CREATE TABLE muster.shard_keys (
    shard_key text NOT NULL COLLATE pg_catalog."C",
    is_fenced boolean DEFAULT false NOT NULL,
    generation bigint DEFAULT 0 NOT NULL
);
CREATE TABLE muster.shard_layouts (
    is_current boolean DEFAULT true NOT NULL,
    content text NOT NULL,
    CONSTRAINT shard_layouts_is_current_check CHECK (is_current)
);
CREATE TABLE muster.stream_origins (
    subject text NOT NULL COLLATE pg_catalog."C",
    device_id uuid NOT NULL,
    stream_id uuid NOT NULL,
    first_sequence bigint NOT NULL,
    last_sequence bigint NOT NULL,
    database_id uuid,
    shard_key text COLLATE pg_catalog."C",
    generation bigint
);
CREATE TABLE muster.table_changes (
    schema_name text NOT NULL COLLATE pg_catalog."C",
    table_name text NOT NULL COLLATE pg_catalog."C"
);
ALTER TABLE ONLY muster.table_changes REPLICA IDENTITY FULL;
CREATE VIEW muster.table_states AS
 WITH conflicts AS MATERIALIZED (
         SELECT identity_conflicts.schema_name,
            identity_conflicts.table_name,
            identity_conflicts.cause
           FROM muster.identity_conflicts
        ), triggers AS (
         SELECT ((count(*) = 2) AND (current_setting('event_triggers'::text, true) IS DISTINCT FROM 'off'::text) AND (NOT (EXISTS ( SELECT
                   FROM pg_db_role_setting,
                    LATERAL unnest(pg_db_role_setting.setconfig) setting(setting)
                  WHERE (setting.setting ~* '^event_triggers=(of|f|n|0)'::text))))) AS are_enabled,
            string_agg((pg_event_trigger.xmin)::text, ' '::text ORDER BY pg_event_trigger.evtname) AS history
           FROM pg_event_trigger
          WHERE ((pg_event_trigger.evtname = ANY (ARRAY['muster_ddl'::name, 'muster_repair'::name])) AND (pg_event_trigger.evtenabled = 'A'::"char"))
        ), functions AS (
         SELECT ARRAY[(count(*))::numeric, sum(((definitions.xmin)::text)::bigint)] AS version
           FROM ( SELECT p.xmin
                   FROM (pg_proc p
                     JOIN pg_namespace n ON ((n.oid = p.pronamespace)))
                  WHERE ((p.oid >= (16384)::oid) AND (n.nspname !~ '^(muster$|pg_temp)'::text) AND (p.prorettype <> ('trigger'::regtype)::oid))
                UNION ALL
                 SELECT a.xmin
                   FROM (pg_attribute a
                     JOIN pg_class c ON ((c.oid = a.attrelid)))
                  WHERE ((c.oid >= (16384)::oid) AND (a.attnum > 0) AND ((c.relkind = 'c'::"char") OR (c.oid IN ( SELECT pg_type.typrelid
                           FROM pg_type
                          WHERE ((pg_type.oid >= (16384)::oid) AND (pg_type.typtype = 'c'::"char") AND (EXISTS ( SELECT
                                   FROM pg_depend
                                  WHERE ((pg_depend.refclassid = ('pg_type'::regclass)::oid) AND (pg_depend.refobjid = ANY (ARRAY[pg_type.oid, pg_type.typarray])) AND (pg_depend.classid = ('pg_class'::regclass)::oid) AND (pg_depend.objsubid > 0)))))))))
                UNION ALL
                 SELECT pg_type.xmin
                   FROM pg_type
                  WHERE ((pg_type.oid >= (16384)::oid) AND (pg_type.typtype = 'd'::"char"))
                UNION ALL
                 SELECT pg_operator.xmin
                   FROM pg_operator
                  WHERE (pg_operator.oid >= (16384)::oid)
                UNION ALL
                 SELECT pg_cast.xmin
                   FROM pg_cast
                  WHERE (pg_cast.oid >= (16384)::oid)
                UNION ALL
                 SELECT pg_enum.xmin
                   FROM pg_enum
                UNION ALL
                 SELECT unnest(ARRAY[r.xmin, c.xmin]) AS unnest
                   FROM ((pg_rewrite r
                     JOIN pg_class c ON ((c.oid = r.ev_class)))
                     JOIN pg_namespace n ON ((n.oid = c.relnamespace)))
                  WHERE ((r.oid >= (16384)::oid) AND (c.relkind = 'v'::"char") AND (n.nspname !~ '^(muster$|pg_temp)'::text))
                UNION ALL
                 SELECT pg_ts_config_map.xmin
                   FROM pg_ts_config_map
                UNION ALL
                 SELECT pg_ts_dict.xmin
                   FROM pg_ts_dict) definitions
        ), overloads AS MATERIALIZED (
         SELECT md5(string_agg(objects.identity, ','::text ORDER BY objects.identity) FILTER (WHERE objects.is_built_in_name)) AS version,
            md5(string_agg(objects.identity, ','::text ORDER BY objects.identity)) AS version_with_calls
           FROM ( SELECT concat_ws(' '::text, functions.oid, functions.proname, functions.pronamespace) AS concat_ws,
                    (functions.first_id < (16384)::oid) AS "?column?"
                   FROM ( SELECT p.oid,
                            p.proname,
                            p.pronamespace,
                            min(p.oid) OVER homonyms AS first_id,
                            count(*) OVER homonyms AS count
                           FROM pg_proc p
                          WHERE (p.proname = ANY (ARRAY( SELECT pg_proc.proname
                                   FROM (pg_proc
                                     JOIN pg_namespace n ON ((n.oid = pg_proc.pronamespace)))
                                  WHERE ((pg_proc.oid >= (16384)::oid) AND (n.nspname !~ '^(muster$|pg_temp)'::text) AND (pg_proc.pronargs > 0)))))
                          WINDOW homonyms AS (PARTITION BY p.proname)) functions
                  WHERE ((functions.oid >= (16384)::oid) AND (functions.count > 1))
                UNION ALL
                 SELECT concat_ws(' '::text, pg_operator.oid, pg_operator.oprnamespace) AS concat_ws,
                    true
                   FROM pg_operator
                  WHERE (pg_operator.oid >= (16384)::oid)
                UNION ALL
                 SELECT (pg_cast.oid)::text AS oid,
                    true
                   FROM pg_cast
                  WHERE ((pg_cast.oid >= (16384)::oid) AND (pg_cast.castmethod = 'f'::"char"))) objects(identity, is_built_in_name)
        ), policy_roles AS MATERIALIZED (
         SELECT pg_roles.oid,
            pg_roles.rolname,
            (pg_roles.rolsuper OR pg_roles.rolbypassrls) AS is_exempt
           FROM pg_roles
          WHERE (to_jsonb(pg_roles.rolname) IN ( SELECT jsonb_array_elements(catalogs.policy_roles) AS jsonb_array_elements
                   FROM muster.catalogs))
        ), collations AS NOT MATERIALIZED (
         SELECT c.oid,
            c.collisdeterministic,
            format('%s (%s)'::text, c.collname, concat_ws(' '::text, COALESCE((settings.s ->> 'datlocale'::text), (settings.s ->> 'daticulocale'::text), (settings.s ->> 'datcollate'::text), (settings.s ->> 'colllocale'::text), (settings.s ->> 'colliculocale'::text), (settings.s ->> 'collcollate'::text)), (settings.s ->> 'daticurules'::text), (settings.s ->> 'collicurules'::text))) AS name
           FROM pg_collation c,
            LATERAL ( SELECT
                        CASE c.collprovider
                            WHEN 'd'::"char" THEN to_jsonb(d.*)
                            ELSE to_jsonb(c.*)
                        END AS to_jsonb
                   FROM pg_database d
                  WHERE (d.datname = current_database())
                 OFFSET 0) settings(s)
        )
 SELECT t.schema_name,
    t.table_name,
    storage.member_ids,
    all_facts.all_facts AS facts,
    encode(sha256(convert_to(concat_ws(';'::text, all_facts.all_facts, storage.version, columns.version, triggers.history, privileges.version, publication.oid, publication.history, columns.history,
        CASE
            WHEN t.has_calls THEN ( SELECT functions.version
               FROM functions)
            ELSE NULL::numeric[]
        END, ( SELECT sum(hashtext(concat_ws(' '::text, pg_collation.oid, pg_collation.collname, pg_collation.collnamespace, pg_collation.collversion))) AS sum
           FROM pg_collation
          WHERE (pg_collation.oid >= (16384)::oid)),
        CASE
            WHEN (NOT triggers.are_enabled) THEN concat_ws(';'::text, storage.history, keys.history, ( SELECT pg_namespace.xmin
               FROM pg_namespace
              WHERE (pg_namespace.oid = root.relnamespace)))
            ELSE NULL::text
        END), 'UTF8'::name)), 'hex'::text) AS version,
        CASE
            WHEN (root.oid IS NULL) THEN 'it does not exist'::text
            WHEN (NOT storage.is_logged) THEN 'it or a partition is not an ordinary logged table'::text
            WHEN storage.has_inheritance THEN 'it has inheritance children; use partitions instead'::text
            WHEN (conflicts.cause IS NOT NULL) THEN conflicts.cause
            WHEN (root.relispartition AND (EXISTS ( SELECT
               FROM muster.table_members
              WHERE ((table_members.member_id = root.oid) AND (table_members.root_id <> root.oid))))) THEN 'a query also reads its partitioned parent; read only the parent'::text
            WHEN (NOT storage.has_full_identity) THEN 'it or a partition lacks REPLICA IDENTITY FULL; run muster deploy'::text
            WHEN (publication.history IS NULL) THEN 'it is not wholly in publication muster; run muster deploy'::text
            ELSE NULL::text
        END AS problem
   FROM ((((((((((muster.tables t
     CROSS JOIN triggers)
     LEFT JOIN conflicts USING (schema_name, table_name))
     CROSS JOIN LATERAL ( SELECT min(m.root_id) AS root_id,
            array_agg(c.oid ORDER BY c.oid) AS member_ids,
            string_agg(concat_ws(' '::text, c.oid, c.relfilenode, inheritance.xmin), ','::text ORDER BY c.oid) AS version,
            string_agg((c.xmin)::text, ','::text ORDER BY c.oid) AS history,
            bool_and(((c.relkind = ANY (ARRAY['r'::"char", 'p'::"char"])) AND (c.relpersistence = 'p'::"char"))) AS is_logged,
            bool_or(((c.oid <> m.root_id) AND (NOT c.relispartition))) AS has_inheritance,
            bool_and((c.relreplident = 'f'::"char")) AS has_full_identity
           FROM ((muster.table_members m
             JOIN pg_class c ON ((c.oid = m.member_id)))
             LEFT JOIN pg_inherits inheritance ON (((inheritance.inhrelid = c.oid) AND (inheritance.inhseqno = 1))))
          WHERE ((m.schema_name = t.schema_name) AND (m.table_name = t.table_name))) storage)
     LEFT JOIN pg_class root ON ((root.oid = storage.root_id)))
     CROSS JOIN LATERAL ( SELECT jsonb_object_agg(a.attname, jsonb_build_object('type', type.type, 'collation', collations.name, 'is_deterministic', collations.collisdeterministic, 'is_nullable', ((NOT a.attnotnull) OR (EXISTS ( SELECT
                   FROM pg_constraint
                  WHERE ((pg_constraint.conrelid = a.attrelid) AND (pg_constraint.contype = 'n'::"char") AND (pg_constraint.conkey = ARRAY[a.attnum]) AND (NOT pg_constraint.convalidated))))))) AS facts,
            string_agg(concat_ws(' '::text, a.attnum, a.attname, a.atttypid, a.xmin), ','::text ORDER BY a.attnum) AS version,
            string_agg(concat(ARRAY( SELECT pg_enum.xmin
                   FROM pg_enum
                  WHERE (pg_enum.enumtypid = ((type.type ->> 'id'::text))::oid)
                  ORDER BY pg_enum.oid)), ','::text ORDER BY a.attnum) AS history
           FROM ((pg_attribute a
             CROSS JOIN LATERAL muster.describe_type(a.atttypid, a.atttypmod) type(type))
             LEFT JOIN LATERAL ( SELECT collations_1.oid,
                    collations_1.collisdeterministic,
                    collations_1.name
                   FROM collations collations_1
                  WHERE (collations_1.oid = a.attcollation)
                 OFFSET 0) collations ON (true))
          WHERE ((a.attrelid = root.oid) AND (a.attnum > 0) AND (NOT a.attisdropped))) columns)
     CROSS JOIN LATERAL ( SELECT jsonb_agg(DISTINCT ( SELECT jsonb_agg(pg_attribute.attname ORDER BY pg_attribute.attnum) AS jsonb_agg
                   FROM pg_attribute
                  WHERE ((pg_attribute.attrelid = pg_index.indrelid) AND (pg_attribute.attnum = ANY (pg_index.indkey[0:(pg_index.indnkeyatts - 1)]))))) AS facts,
            array_agg(pg_index.indexrelid ORDER BY pg_index.indexrelid) AS history
           FROM pg_index
          WHERE ((pg_index.indrelid = root.oid) AND pg_index.indisunique AND pg_index.indimmediate AND pg_index.indisvalid AND (pg_index.indpred IS NULL) AND (pg_index.indexprs IS NULL))) keys)
     CROSS JOIN LATERAL ( SELECT jsonb_agg(DISTINCT jsonb_build_object('referenced_table', jsonb_build_object('schema', n.nspname, 'name', c.relname), 'columns', ( SELECT jsonb_agg(ARRAY[own.attname, referenced.attname] ORDER BY own.attnum) AS jsonb_agg
                   FROM ((UNNEST(pg_constraint.conkey, pg_constraint.confkey) pair(own_number, referenced_number)
                     JOIN pg_attribute own ON (((own.attrelid = pg_constraint.conrelid) AND (own.attnum = pair.own_number))))
                     JOIN pg_attribute referenced ON (((referenced.attrelid = pg_constraint.confrelid) AND (referenced.attnum = pair.referenced_number))))))) AS facts
           FROM ((pg_constraint
             JOIN pg_class c ON ((c.oid = pg_constraint.confrelid)))
             JOIN pg_namespace n ON ((n.oid = c.relnamespace)))
          WHERE ((pg_constraint.conrelid = root.oid) AND (pg_constraint.contype = 'f'::"char") AND pg_constraint.convalidated AND (NOT ((pg_constraint.conparentid <> (0)::oid) AND c.relispartition)))) foreign_keys)
     CROSS JOIN LATERAL ( SELECT string_agg(concat_ws(' '::text, r.rolname, r.is_exempt, root.relforcerowsecurity, pg_has_role(r.oid, root.relowner, 'USAGE'::text), has_schema_privilege(r.oid, root.relnamespace, 'USAGE'::text), has_table_privilege(r.oid, root.oid, 'SELECT'::text), ARRAY( SELECT has_column_privilege(r.oid, pg_attribute.attrelid, pg_attribute.attnum, 'SELECT'::text) AS has_column_privilege
                   FROM pg_attribute
                  WHERE ((pg_attribute.attrelid = root.oid) AND (pg_attribute.attacl IS NOT NULL))
                  ORDER BY pg_attribute.attnum), ARRAY( SELECT pg_has_role(r.oid, id.id, 'USAGE'::text) AS pg_has_role
                   FROM pg_policy p,
                    LATERAL unnest(p.polroles) id(id)
                  WHERE ((p.polrelid = root.oid) AND (id.id <> (0)::oid))
                  ORDER BY p.oid, id.id)), ','::text ORDER BY r.rolname) AS version
           FROM policy_roles r
          WHERE (t.schema_name <> 'muster'::text)) privileges)
     CROSS JOIN LATERAL jsonb_build_object('columns', COALESCE(columns.facts, '{}'::jsonb), 'unique_keys', COALESCE(keys.facts, '[]'::jsonb), 'foreign_keys', COALESCE(foreign_keys.facts, '[]'::jsonb), 'has_row_security', COALESCE(root.relrowsecurity, false), 'overload_version', ( SELECT
                CASE
                    WHEN t.has_calls THEN overloads.version_with_calls
                    ELSE overloads.version
                END AS version
           FROM overloads), 'policy_version',
        CASE
            WHEN root.relrowsecurity THEN md5(concat(root.relacl, ARRAY( SELECT p.*::pg_policy AS p
               FROM pg_policy p
              WHERE (p.polrelid = root.oid)
              ORDER BY p.oid), ARRAY( SELECT m.*::pg_auth_members AS m
               FROM pg_auth_members m
              ORDER BY m.roleid, m.member, m.grantor)))
            ELSE NULL::text
        END) all_facts(all_facts))
     LEFT JOIN LATERAL ( SELECT r.oid,
            (p.xmin)::text AS history
           FROM (pg_publication p
             JOIN pg_publication_rel r ON ((r.prpubid = p.oid)))
          WHERE ((p.pubname = 'muster'::name) AND (r.prrelid = root.oid) AND (r.prqual IS NULL) AND (r.prattrs IS NULL) AND p.pubinsert AND p.pubupdate AND p.pubdelete AND p.pubtruncate AND ((NOT p.pubviaroot) OR ((to_regproc('muster.handle_truncation'::text) IS NOT NULL) AND (storage.member_ids <@ (root.oid || ARRAY( SELECT pg_trigger.tgrelid
                   FROM pg_trigger
                  WHERE (pg_trigger.tgname = 'muster_truncation'::name)))))))) publication ON (true));
CREATE TABLE muster.takeovers (
    database_id uuid NOT NULL,
    subject text NOT NULL COLLATE pg_catalog."C",
    device_id uuid NOT NULL,
    ballot bigint NOT NULL,
    recorded_at timestamp with time zone DEFAULT clock_timestamp() NOT NULL
);
CREATE UNLOGGED TABLE muster.view_hints (
    subject text NOT NULL COLLATE pg_catalog."C",
    is_second boolean NOT NULL,
    url text NOT NULL,
    views bytea NOT NULL,
    is_loaded boolean NOT NULL,
    written_at timestamp with time zone NOT NULL
);
CREATE UNLOGGED TABLE muster.waits (
    subject text NOT NULL COLLATE pg_catalog."C",
    device_id uuid NOT NULL,
    stream_id uuid NOT NULL,
    sequence bigint NOT NULL,
    code text NOT NULL,
    detail text NOT NULL,
    mutation text,
    arguments jsonb,
    started_at timestamp with time zone DEFAULT now() NOT NULL,
    retried_at timestamp with time zone DEFAULT now() NOT NULL
);
CREATE TABLE muster.write_streams (
    subject text NOT NULL COLLATE pg_catalog."C",
    device_id uuid NOT NULL,
    stream_id uuid NOT NULL,
    sequence bigint NOT NULL,
    updated_at timestamp with time zone DEFAULT now() NOT NULL,
    decisions bigint[]
)
WITH (fillfactor='80');
ALTER TABLE ONLY muster.write_streams REPLICA IDENTITY FULL;
CREATE VIEW muster.waiting_writes AS
 SELECT w.subject,
    w.device_id,
    w.stream_id,
    w.sequence,
    w.code,
    w.detail,
    w.mutation,
    w.arguments,
    w.started_at,
    w.retried_at
   FROM muster.waits w
  WHERE (NOT (EXISTS ( SELECT
           FROM muster.write_streams s
          WHERE (((s.subject = w.subject) AND (s.device_id = w.device_id) AND (s.stream_id = w.stream_id)) AND (s.sequence >= w.sequence)))));
CREATE TABLE muster.write_effects (
    subject text NOT NULL COLLATE pg_catalog."C",
    device_id uuid NOT NULL,
    stream_id uuid NOT NULL,
    sequence bigint NOT NULL,
    effect jsonb NOT NULL,
    recorded_at timestamp with time zone DEFAULT now() NOT NULL
);
CREATE TABLE public.desks (
    id integer NOT NULL,
    name text NOT NULL COLLATE pg_catalog."C"
);
ALTER TABLE ONLY public.desks REPLICA IDENTITY FULL;
CREATE TABLE public.tickets (
    id integer NOT NULL,
    owner_id integer NOT NULL,
    desk_id integer NOT NULL,
    urgency public.urgency DEFAULT 'low'::public.urgency NOT NULL,
    title text DEFAULT ''::text NOT NULL COLLATE pg_catalog."C",
    stock integer DEFAULT 0 NOT NULL,
    reading real DEFAULT 0 NOT NULL,
    tags integer[] DEFAULT '{}'::integer[] NOT NULL
)
PARTITION BY RANGE (id);
ALTER TABLE ONLY public.tickets REPLICA IDENTITY FULL;
CREATE TABLE public.early_tickets (
    id integer NOT NULL,
    owner_id integer NOT NULL,
    desk_id integer NOT NULL,
    urgency public.urgency DEFAULT 'low'::public.urgency NOT NULL,
    title text DEFAULT ''::text NOT NULL COLLATE pg_catalog."C",
    stock integer DEFAULT 0 NOT NULL,
    reading real DEFAULT 0 NOT NULL,
    tags integer[] DEFAULT '{}'::integer[] NOT NULL
);
ALTER TABLE ONLY public.early_tickets REPLICA IDENTITY FULL;
ALTER TABLE ONLY public.tickets ATTACH PARTITION public.early_tickets FOR VALUES FROM (0) TO (100);
COPY muster.accepted_load (table_id, system_id, own_xid) FROM stdin;
18104	7729215048818125509	809
\.
COPY muster.advanced_sequences (id, last_value, advanced_at_us) FROM stdin;
\.
COPY muster.attachment_chunks (hash, index, content) FROM stdin;
\.
COPY muster.attachment_sweeps (area, last_name, due_at) FROM stdin;
\.
COPY muster.attachments (hash, size, unused_since) FROM stdin;
\.
COPY muster.catalogs (id, deployment, deployed_at, content, retired_deployment, collations, policy_roles, compiler_version, search_path, source) FROM stdin;
\\x16e632e2f93a2b6e	1	2027-01-10 16:30:19.557375+00	{"format_version":1,"id":[22,230,50,226,249,58,43,110],"queries":[{"id":[206,245,130,126,229,165,164,106],"name":"by_urgency","parameters":[{"name":"technician_id","value_type":"Int4","is_claim":true}],"sources":[{"table":{"name":{"schema":"public","name":"tickets"},"columns":[{"name":"id","value_type":"Int4","is_nullable":false},{"name":"urgency","value_type":{"Enum":{"name":{"schema":"public","name":"urgency"},"labels":["low","high"]}},"is_nullable":false},{"name":"owner_id","value_type":"Int4","is_nullable":false}],"key":[0]},"link":null,"filter":[{"Compare":{"comparison":{"operator":"Equal","operand_type":"Int4","collation":"C"},"left":{"Column":{"source":0,"column":2}},"right":{"Parameter":0}}}],"residual":[]}],"fields":[{"name":"id","expr":{"Column":{"source":0,"column":0}},"value_type":"Int4","is_nullable":false},{"name":"urgency","expr":{"Column":{"source":0,"column":1}},"value_type":{"Enum":{"name":{"schema":"public","name":"urgency"},"labels":["low","high"]}},"is_nullable":false}],"key_fields":[0],"order":[{"index":1,"value_type":{"Enum":{"name":{"schema":"public","name":"urgency"},"labels":["low","high"]}},"collation":"C","is_descending":true,"nulls_first":true},{"index":0,"value_type":"Int4","collation":"C","is_descending":false,"nulls_first":false}],"limit":10,"spare_count":0,"output":{"Rows":{"column_count":2}},"parent":null},{"id":[254,190,239,124,248,215,87,216],"name":"urgent","parameters":[{"name":"technician_id","value_type":"Int4","is_claim":true}],"sources":[{"table":{"name":{"schema":"public","name":"tickets"},"columns":[{"name":"id","value_type":"Int4","is_nullable":false},{"name":"owner_id","value_type":"Int4","is_nullable":false},{"name":"urgency","value_type":{"Enum":{"name":{"schema":"public","name":"urgency"},"labels":["low","high"]}},"is_nullable":false}],"key":[0]},"link":null,"filter":[{"Compare":{"comparison":{"operator":"Equal","operand_type":"Int4","collation":"C"},"left":{"Column":{"source":0,"column":1}},"right":{"Parameter":0}}},{"Compare":{"comparison":{"operator":"GreaterOrEqual","operand_type":{"Enum":{"name":{"schema":"public","name":"urgency"},"labels":["low","high"]}},"collation":"C"},"left":{"Column":{"source":0,"column":2}},"right":{"Literal":[{"Text":"high"},{"Enum":{"name":{"schema":"public","name":"urgency"},"labels":["low","high"]}}]}}}],"residual":[]}],"fields":[{"name":"id","expr":{"Column":{"source":0,"column":0}},"value_type":"Int4","is_nullable":false}],"key_fields":[0],"order":[{"index":0,"value_type":"Int4","collation":"C","is_descending":false,"nulls_first":false}],"limit":null,"output":{"Rows":{"column_count":1}},"parent":null},{"id":[211,216,70,187,41,83,97,75],"name":"details","parameters":[{"name":"technician_id","value_type":"Int4","is_claim":true}],"sources":[{"table":{"name":{"schema":"public","name":"tickets"},"columns":[{"name":"id","value_type":"Int4","is_nullable":false},{"name":"urgency","value_type":{"Enum":{"name":{"schema":"public","name":"urgency"},"labels":["low","high"]}},"is_nullable":false},{"name":"title","value_type":{"Text":null},"is_nullable":false},{"name":"stock","value_type":"Int4","is_nullable":false},{"name":"owner_id","value_type":"Int4","is_nullable":false}],"key":[0]},"link":null,"filter":[{"Compare":{"comparison":{"operator":"Equal","operand_type":"Int4","collation":"C"},"left":{"Column":{"source":0,"column":4}},"right":{"Parameter":0}}}],"residual":[]}],"fields":[{"name":"id","expr":{"Column":{"source":0,"column":0}},"value_type":"Int4","is_nullable":false},{"name":"urgency","expr":{"Column":{"source":0,"column":1}},"value_type":{"Enum":{"name":{"schema":"public","name":"urgency"},"labels":["low","high"]}},"is_nullable":false},{"name":"title","expr":{"Column":{"source":0,"column":2}},"value_type":{"Text":null},"is_nullable":false},{"name":"stock","expr":{"Column":{"source":0,"column":3}},"value_type":"Int4","is_nullable":false}],"key_fields":[0],"order":[{"index":0,"value_type":"Int4","collation":"C","is_descending":false,"nulls_first":false}],"limit":null,"output":{"Rows":{"column_count":4}},"parent":null},{"id":[216,237,23,189,207,98,39,235],"name":"details_by_urgency","parameters":[{"name":"technician_id","value_type":"Int4","is_claim":true}],"sources":[{"table":{"name":{"schema":"","name":"details"},"columns":[{"name":"id","value_type":"Int4","is_nullable":false},{"name":"urgency","value_type":{"Enum":{"name":{"schema":"public","name":"urgency"},"labels":["low","high"]}},"is_nullable":false},{"name":"title","value_type":{"Text":null},"is_nullable":false},{"name":"stock","value_type":"Int4","is_nullable":false}],"key":[0]},"link":null,"filter":[],"residual":[]}],"fields":[{"name":"id","expr":{"Column":{"source":0,"column":0}},"value_type":"Int4","is_nullable":false},{"name":"urgency","expr":{"Column":{"source":0,"column":1}},"value_type":{"Enum":{"name":{"schema":"public","name":"urgency"},"labels":["low","high"]}},"is_nullable":false},{"name":"next_stock","expr":{"Call":{"function":"Add","arguments":[{"Column":{"source":0,"column":3}},{"Literal":[{"Int":1},"Int4"]}],"result_type":"Int4","collation":"C"}},"value_type":"Int4","is_nullable":true}],"key_fields":[0],"order":[{"index":1,"value_type":{"Enum":{"name":{"schema":"public","name":"urgency"},"labels":["low","high"]}},"collation":"C","is_descending":false,"nulls_first":false},{"index":0,"value_type":"Int4","collation":"C","is_descending":false,"nulls_first":false}],"limit":null,"output":{"Rows":{"column_count":3}},"parent":[211,216,70,187,41,83,97,75]},{"id":[242,13,199,248,107,254,130,1],"name":"by_title","parameters":[{"name":"technician_id","value_type":"Int4","is_claim":true}],"sources":[{"table":{"name":{"schema":"public","name":"tickets"},"columns":[{"name":"id","value_type":"Int4","is_nullable":false},{"name":"title","value_type":{"Text":null},"is_nullable":false},{"name":"owner_id","value_type":"Int4","is_nullable":false}],"key":[0]},"link":null,"filter":[{"Compare":{"comparison":{"operator":"Equal","operand_type":"Int4","collation":"C"},"left":{"Column":{"source":0,"column":2}},"right":{"Parameter":0}}}],"residual":[]}],"fields":[{"name":"id","expr":{"Column":{"source":0,"column":0}},"value_type":"Int4","is_nullable":false},{"name":"title","expr":{"Column":{"source":0,"column":1}},"value_type":{"Text":null},"is_nullable":false}],"key_fields":[0],"order":[{"index":1,"value_type":{"Text":null},"collation":"C","is_descending":false,"nulls_first":false},{"index":0,"value_type":"Int4","collation":"C","is_descending":false,"nulls_first":false}],"limit":null,"output":{"Rows":{"column_count":2}},"parent":null},{"id":[25,128,7,180,138,29,29,196],"name":"measures","parameters":[{"name":"technician_id","value_type":"Int4","is_claim":true}],"sources":[{"table":{"name":{"schema":"public","name":"tickets"},"columns":[{"name":"id","value_type":"Int4","is_nullable":false},{"name":"stock","value_type":"Int4","is_nullable":false},{"name":"reading","value_type":"Float4","is_nullable":false},{"name":"owner_id","value_type":"Int4","is_nullable":false}],"key":[0]},"link":null,"filter":[{"Compare":{"comparison":{"operator":"Equal","operand_type":"Int4","collation":"C"},"left":{"Column":{"source":0,"column":3}},"right":{"Parameter":0}}},{"Compare":{"comparison":{"operator":"NotEqual","operand_type":"Float4","collation":"C"},"left":{"Column":{"source":0,"column":2}},"right":{"Literal":[{"Float":4591870180174331904},"Float4"]}}}],"residual":[]}],"fields":[{"name":"id","expr":{"Column":{"source":0,"column":0}},"value_type":"Int4","is_nullable":false},{"name":"next_stock","expr":{"Call":{"function":"Add","arguments":[{"Column":{"source":0,"column":1}},{"Literal":[{"Int":1},"Int4"]}],"result_type":"Int4","collation":"C"}},"value_type":"Int4","is_nullable":true},{"name":"reading","expr":{"Column":{"source":0,"column":2}},"value_type":"Float4","is_nullable":false},{"name":"doubled","expr":{"Call":{"function":"Add","arguments":[{"Column":{"source":0,"column":2}},{"Column":{"source":0,"column":2}}],"result_type":"Float4","collation":"C"}},"value_type":"Float4","is_nullable":true}],"key_fields":[0],"order":[{"index":2,"value_type":"Float4","collation":"C","is_descending":false,"nulls_first":false},{"index":0,"value_type":"Int4","collation":"C","is_descending":false,"nulls_first":false}],"limit":null,"output":{"Rows":{"column_count":4}},"parent":null},{"id":[77,68,50,243,65,218,60,92],"name":"tagged","parameters":[{"name":"technician_id","value_type":"Int4","is_claim":true}],"sources":[{"table":{"name":{"schema":"public","name":"tickets"},"columns":[{"name":"id","value_type":"Int4","is_nullable":false},{"name":"tags","value_type":{"Array":"Int4"},"is_nullable":false},{"name":"owner_id","value_type":"Int4","is_nullable":false},{"name":"stock","value_type":"Int4","is_nullable":false}],"key":[0]},"link":null,"filter":[{"Compare":{"comparison":{"operator":"Equal","operand_type":"Int4","collation":"C"},"left":{"Column":{"source":0,"column":2}},"right":{"Parameter":0}}},{"Compare":{"comparison":{"operator":"Less","operand_type":"Int4","collation":"C"},"left":{"Column":{"source":0,"column":3}},"right":{"Literal":[{"Int":25},"Int4"]}}}],"residual":[]}],"fields":[{"name":"id","expr":{"Column":{"source":0,"column":0}},"value_type":"Int4","is_nullable":false},{"name":"tags","expr":{"Column":{"source":0,"column":1}},"value_type":{"Array":"Int4"},"is_nullable":false}],"key_fields":[0],"order":[{"index":0,"value_type":"Int4","collation":"C","is_descending":false,"nulls_first":false}],"limit":null,"output":{"Rows":{"column_count":2}},"parent":null},{"id":[171,221,68,121,208,92,227,224],"name":"with_desks","parameters":[{"name":"technician_id","value_type":"Int4","is_claim":true}],"sources":[{"table":{"name":{"schema":"public","name":"tickets"},"columns":[{"name":"id","value_type":"Int4","is_nullable":false},{"name":"owner_id","value_type":"Int4","is_nullable":false},{"name":"desk_id","value_type":"Int4","is_nullable":false}],"key":[0]},"link":null,"filter":[{"Compare":{"comparison":{"operator":"Equal","operand_type":"Int4","collation":"C"},"left":{"Column":{"source":0,"column":1}},"right":{"Parameter":0}}}],"residual":[]},{"table":{"name":{"schema":"public","name":"desks"},"columns":[{"name":"id","value_type":"Int4","is_nullable":false},{"name":"name","value_type":{"Text":null},"is_nullable":false}],"key":[0]},"link":{"parent":0,"kind":"InnerJoin","columns":[[2,0]],"has_foreign_key":true},"filter":[],"residual":[]}],"fields":[{"name":"id","expr":{"Column":{"source":0,"column":0}},"value_type":"Int4","is_nullable":false},{"name":"desk_id","expr":{"Column":{"source":1,"column":0}},"value_type":"Int4","is_nullable":false},{"name":"name","expr":{"Column":{"source":1,"column":1}},"value_type":{"Text":null},"is_nullable":false}],"key_fields":[0],"order":[{"index":0,"value_type":"Int4","collation":"C","is_descending":false,"nulls_first":false}],"limit":null,"output":{"Rows":{"column_count":3}},"parent":null}],"mutations":[{"id":[151,41,217,129,120,134,175,133],"name":"take_stock","parameters":[{"name":"amount","value_type":"Int4","is_claim":false},{"name":"id","value_type":"Int4","is_claim":false},{"name":"technician_id","value_type":"Int4","is_claim":true}],"statements":[{"sql":"update tickets set stock = stock - $1 where id = $2 and owner_id = $3 and stock >= $1","action":"Update","rows":[{"table":{"name":{"schema":"public","name":"tickets"},"columns":[{"name":"id","value_type":"Int4","is_nullable":false},{"name":"stock","value_type":"Int4","is_nullable":false}],"key":[0]},"key":[{"Parameter":1}]}],"assignments":[[1,{"Call":{"function":"Subtract","arguments":[{"Column":{"source":0,"column":1}},{"Parameter":0}],"result_type":"Int4","collation":"C"}}]]}]},{"id":[56,50,36,101,77,71,1,207],"name":"set_urgency","parameters":[{"name":"urgency","value_type":{"Enum":{"name":{"schema":"public","name":"urgency"},"labels":["low","high"]}},"is_claim":false},{"name":"id","value_type":"Int4","is_claim":false},{"name":"technician_id","value_type":"Int4","is_claim":true}],"statements":[{"sql":"update tickets set urgency = $1 where id = $2 and owner_id = $3","action":"Update","rows":[{"table":{"name":{"schema":"public","name":"tickets"},"columns":[{"name":"id","value_type":"Int4","is_nullable":false},{"name":"urgency","value_type":{"Enum":{"name":{"schema":"public","name":"urgency"},"labels":["low","high"]}},"is_nullable":false}],"key":[0]},"key":[{"Parameter":1}]}],"assignments":[[1,{"Parameter":0}]]}]}]}	\N	[{"table": {"name": "rejections", "schema": "muster"}, "column": "code", "collation": "default (C)", "is_deterministic": true}, {"table": {"name": "rejections", "schema": "muster"}, "column": "detail", "collation": "default (C)", "is_deterministic": true}, {"table": {"name": "rejections", "schema": "muster"}, "column": "reason", "collation": "default (C)", "is_deterministic": true}, {"table": {"name": "rejections", "schema": "muster"}, "column": "subject", "collation": "C (C)", "is_deterministic": true}, {"table": {"name": "rejections", "schema": "muster"}, "column": "mutation", "collation": "default (C)", "is_deterministic": true}, {"table": {"name": "write_streams", "schema": "muster"}, "column": "subject", "collation": "C (C)", "is_deterministic": true}, {"table": {"name": "desks", "schema": "public"}, "column": "name", "collation": "C (C)", "is_deterministic": true}, {"table": {"name": "tickets", "schema": "public"}, "column": "title", "collation": "C (C)", "is_deterministic": true}]	[]	2	{public}	{"access_text": "", "executables": {}, "queries_sql": "-- name: by_urgency\\nSELECT id, urgency FROM tickets WHERE owner_id = :auth_technician_id ORDER BY urgency DESC, id LIMIT 10;\\n\\n-- name: urgent\\nSELECT id FROM tickets WHERE owner_id = :auth_technician_id AND urgency >= 'high' ORDER BY id;\\n\\n-- name: details\\nSELECT id, urgency, title, stock FROM tickets WHERE owner_id = :auth_technician_id ORDER BY id;\\n\\n-- name: details_by_urgency\\nSELECT id, urgency, stock + 1 AS next_stock FROM details\\nORDER BY urgency, id;\\n\\n-- name: by_title\\nSELECT id, title FROM tickets WHERE owner_id = :auth_technician_id ORDER BY title, id;\\n\\n-- name: measures\\nSELECT id, stock + 1 AS next_stock, reading, reading + reading AS doubled FROM tickets\\nWHERE owner_id = :auth_technician_id AND reading <> '0.1' ORDER BY reading, id;\\n\\n-- name: tagged\\nSELECT id, tags FROM tickets WHERE owner_id = :auth_technician_id AND stock < 25 ORDER BY id;\\n\\n-- name: with_desks\\nSELECT tickets.id, desks.id AS desk_id, desks.name FROM tickets JOIN desks ON desks.id = tickets.desk_id\\nWHERE tickets.owner_id = :auth_technician_id ORDER BY tickets.id;\\n", "mutations_sql": "-- name: take_stock\\nUPDATE tickets SET stock = stock - :amount\\nWHERE id = :id AND owner_id = :auth_technician_id AND stock >= :amount;\\n\\n-- name: set_urgency\\nUPDATE tickets SET urgency = :urgency WHERE id = :id AND owner_id = :auth_technician_id;\\n", "known_identities": [], "query_statements": [{"sql": "select id, urgency from tickets where owner_id = $1 order by urgency desc, id limit 10", "name": "by_urgency", "parameter_types": ["Int4"]}, {"sql": "select id from tickets where owner_id = $1 and urgency >= 'high' order by id", "name": "urgent", "parameter_types": ["Int4"]}, {"sql": "select id, urgency, title, stock from tickets where owner_id = $1 order by id", "name": "details", "parameter_types": ["Int4"]}, {"sql": "select id, title from tickets where owner_id = $1 order by title, id", "name": "by_title", "parameter_types": ["Int4"]}, {"sql": "select id, stock + 1 as next_stock, reading, reading + reading as doubled from tickets where owner_id = $1 and reading <> '0.1' order by reading, id", "name": "measures", "parameter_types": ["Int4"]}, {"sql": "select id, tags from tickets where owner_id = $1 and stock < 25 order by id", "name": "tagged", "parameter_types": ["Int4"]}, {"sql": "select tickets.id, desks.id as desk_id, desks.name from tickets join desks on desks.id = tickets.desk_id where tickets.owner_id = $1 order by tickets.id", "name": "with_desks", "parameter_types": ["Int4"]}, {"sql": "WITH \\"details\\" AS (select id, urgency, title, stock from tickets where owner_id = $1 order by id) select id, urgency, stock + 1 as next_stock from details order by urgency, id", "name": "details_by_urgency", "parameter_types": ["Int4"]}]}
\.
COPY muster.censuses (url, census) FROM stdin;
ws://127.0.0.1:10336	\\x0000
\.
COPY muster.claim_set_gaps (ended_at) FROM stdin;
\.
COPY muster.claim_sets (subject, device_id, hash, claims, presented_at, previous_claims, last_sequences) FROM stdin;
technician-1	61b20351-1dfa-9522-1739-12ce88506ebf	\\xf9f98d2a25eb0ed031c0d8fa738ac43d1ebec3d66604f4bd0285cafe3e6b29f8	{"iss":"muster-development","aud":"muster","sub":"technician-1","technician_id":1,"depot_id":3,"region_id":1}	2027-01-10 16:30:20.366186+00	\N	\N
\.
COPY muster.clock (unit, instant, local_time, local_date) FROM stdin;
minute	2027-01-10 16:30:00+00	2027-01-10 16:30:00	2027-01-10
day	2027-01-10 00:00:00+00	2027-01-10 00:00:00	2027-01-10
\.
COPY muster.clock_marks (epoch, is_start, marked_at, next_xid, own_xid, start_lsn, marked_lsn, epochs_id, database_oid, finished_xid) FROM stdin;
6303198247097785	f	2027-01-10 16:30:21.190219+00	854	854	0/1A77F48	0/1D71E40	17743	5	854
\.
COPY muster.complete_epochs (epoch) FROM stdin;
\.
COPY muster.database_ids (id, is_own) FROM stdin;
cde0a555-261e-4de1-b45e-a03013e6a2b3	t
\.
COPY muster.definition_usage (id, last_used_at) FROM stdin;
\.
COPY muster.definitions (id, is_checked, decision, check_version, recheck_version, suspension) FROM stdin;
\\xcef5827ee5a5a46a	t	\N	2	3	\N
\\xfebeef7cf8d757d8	t	\N	2	3	\N
\\xd3d846bb2953614b	t	\N	2	3	\N
\\xd8ed17bdcf6227eb	t	\N	2	3	\N
\\xf20dc7f86bfe8201	t	\N	2	3	\N
\\x198007b48a1d1dc4	t	\N	2	3	\N
\\x4d4432f341da3c5c	t	\N	2	3	\N
\\xabdd4479d05ce3e0	t	\N	2	3	\N
\\x9729d9817886af85	t	\N	2	3	\N
\\x383224654d4701cf	t	\N	2	3	\N
\.
COPY muster.deletions (table_id, table_name, device_id, deleted_at_us) FROM stdin;
\.
COPY muster.detected_restores (epoch, known_at_us) FROM stdin;
\.
COPY muster.devices (subject, device_id, shard_key, node_url, session_id, is_connected, last_contact_at, recorded_at, protocol_version, catalog_id, lag_ms, last_sequences) FROM stdin;
\.
COPY muster.epochs (started_at, object_ids, epoch, start_lsn) FROM stdin;
2027-01-10 16:21:55.808871+00	{5,17743}	6303198247097785	0/1D6ED30
\.
COPY muster.key_copies (shard_key, move_id, layout, table_index, last_key, round_id) FROM stdin;
\.
COPY muster.key_moves (id, shard_key, target_id, layout, state, round_id) FROM stdin;
\.
COPY muster.load_marks (table_id, next_xid, own_xid) FROM stdin;
17665	804	809
17687	804	809
17727	804	809
17922	804	809
17938	804	809
17705	804	809
17743	804	809
17776	804	809
17787	804	809
17795	804	809
17803	804	809
17815	804	809
17834	804	809
17841	804	809
17848	804	809
17856	804	809
17888	804	809
17826	804	809
17965	804	809
17972	804	809
17983	804	809
17993	804	809
18000	804	809
17877	804	809
17711	804	809
17720	804	809
17735	804	809
18012	804	809
18019	804	809
18027	804	809
17752	804	809
18033	804	809
17950	804	809
17957	804	809
18049	804	809
18055	804	809
18062	804	809
18066	804	809
18074	804	809
18081	804	809
18088	804	809
18095	804	809
18104	804	809
18112	804	809
17943	804	809
18119	804	809
18126	804	809
18135	804	809
18140	804	809
18146	804	809
18155	804	809
18164	804	809
18184	804	809
18192	804	809
18198	804	809
18203	804	809
\.
COPY muster.lost_branches (first_epoch, last_epoch, branched_at_us) FROM stdin;
\.
COPY muster.lost_revocations (subject, device_id, revoked_at_us) FROM stdin;
\.
COPY muster.migrations (version, applied_at) FROM stdin;
1	2027-01-10 16:30:18.751135+00
2	2027-01-10 16:30:18.751135+00
3	2027-01-10 16:30:18.751135+00
4	2027-01-10 16:30:18.751135+00
5	2027-01-10 16:30:18.751135+00
6	2027-01-10 16:30:18.751135+00
7	2027-01-10 16:30:18.751135+00
8	2027-01-10 16:30:18.751135+00
9	2027-01-10 16:30:18.751135+00
10	2027-01-10 16:30:18.751135+00
11	2027-01-10 16:30:18.751135+00
12	2027-01-10 16:30:18.751135+00
13	2027-01-10 16:30:18.751135+00
14	2027-01-10 16:30:18.751135+00
15	2027-01-10 16:30:18.751135+00
16	2027-01-10 16:30:18.751135+00
17	2027-01-10 16:30:18.751135+00
18	2027-01-10 16:30:18.751135+00
19	2027-01-10 16:30:18.751135+00
20	2027-01-10 16:30:18.751135+00
21	2027-01-10 16:30:18.751135+00
\.
COPY muster.moved_devices (move_id, subject, device_id, ballot, acquired_at) FROM stdin;
\.
COPY muster.moved_epochs (epoch, known_at_us) FROM stdin;
\.
COPY muster.moved_rows (move_id, table_index, key) FROM stdin;
\.
COPY muster.mutations (id, name, parameter_names, call_sql, statements, column_lists, search_path, bindings, capture, schema_hash, applies_after_restore, shared_functions, code_hash, call_forms) FROM stdin;
-7554267749841195131	take_stock	{amount,id,auth_technician_id}	muster.mutation_9729d9817886af85(arguments, argument_offset)	[{"key": {"id": 2}, "sql": "update tickets set stock = stock - $1 where id = $2 and owner_id = $3 and stock >= $1", "role": null, "uses": [{"type": "integer", "column": "stock", "number": 1, "prefix": "update tickets set stock = stock - ", "tables": ["tickets"], "dimensions": ""}, {"type": "integer", "column": "id", "number": 2, "prefix": " where id = ", "tables": ["tickets"], "dimensions": ""}, {"type": "integer", "column": "owner_id", "number": 3, "prefix": " and owner_id = ", "tables": ["tickets"], "dimensions": ""}, {"type": "integer", "column": "stock", "number": 1, "prefix": " and stock >= ", "tables": ["tickets"], "dimensions": ""}], "alias": "tickets", "names": {"calls": [], "probe": "update tickets set stock = stock - (NULL::%2$s) where id = (NULL::%3$s) and owner_id = (NULL::%4$s) and stock >= (NULL::%5$s)", "words": ["and", "id", "owner_id", "set", "stock", "tickets", "update", "where"], "labels": [], "target": "tickets", "has_wildcard": false, "parameter_uses": [{"type": "integer", "column": "stock", "number": 1, "tables": ["tickets"], "dimensions": ""}, {"type": "integer", "column": "id", "number": 2, "tables": ["tickets"], "dimensions": ""}, {"type": "integer", "column": "owner_id", "number": 3, "tables": ["tickets"], "dimensions": ""}, {"type": "integer", "column": "stock", "number": 1, "tables": ["tickets"], "dimensions": ""}], "has_time_literal": false, "is_procedure_call": false, "has_repeated_calls": false, "passes_only_parameters": false}, "table": "\\"public\\".\\"tickets\\"", "trial": null, "action": "Update", "source": null, "suffix": "", "columns": ["id", "stock"], "updated": ["stock"], "written": ["stock"], "assigned": ["stock"], "inserted": {}, "required": ["id", "stock"], "generated": [], "key_count": null, "row_count": null, "equalities": {"id": 2}, "incremented": ["stock"], "returned_key": null, "has_arguments": true, "list_arguments": [], "paired_columns": [], "relation_count": 1, "unlisted_count": null, "mixed_arguments": [], "compared_columns": [{"name": "id", "table": "tickets", "is_target": true}], "exact_equalities": {"id": 2}, "skippable_columns": [], "written_arguments": [1], "inserted_arguments": {}, "inserted_constants": {}, "assigned_parameters": {"stock": [1]}, "has_conflict_clause": false, "has_unknown_targets": false}]	{NULL}	public	[{"tables": [{"id": "17672", "name": "tickets", "schema": "public", "identity": "public.tickets"}], "columns": {"tickets.id": "integer", "tickets.stock": "integer", "tickets.owner_id": "integer"}, "objects": [], "observers": [], "positions": [], "fingerprint": "8384bdfc3e4bf14e2166dfa639346969cf951dff42cf7f5b70339337cc2fb7ea", "has_volatile_calls": false, "has_application_calls": false}]	\N	\\xd74c32a45a9273d298e87f222fc370c429dd519b9b774c426ebfe854f2c50539	f	[]	\N	[{"paths": ["{\\"trial\\",\\"uses\\",\\"0\\",\\"number\\"}", "{\\"trial\\",\\"uses\\",\\"1\\",\\"number\\"}", "{\\"trial\\",\\"uses\\",\\"3\\",\\"number\\"}", "{\\"trial\\",\\"uses\\",\\"4\\",\\"number\\"}", "{\\"key\\",\\"id\\"}", "{\\"equalities\\",\\"id\\"}", "{\\"exact_equalities\\",\\"id\\"}", "{\\"written_arguments\\",\\"0\\"}", "{\\"assigned_parameters\\",\\"stock\\",\\"0\\"}", "{\\"names\\",\\"parameter_uses\\",\\"0\\",\\"number\\"}", "{\\"names\\",\\"parameter_uses\\",\\"1\\",\\"number\\"}", "{\\"names\\",\\"parameter_uses\\",\\"2\\",\\"number\\"}", "{\\"names\\",\\"parameter_uses\\",\\"3\\",\\"number\\"}", "{\\"uses\\",\\"0\\",\\"number\\"}", "{\\"uses\\",\\"1\\",\\"number\\"}", "{\\"uses\\",\\"2\\",\\"number\\"}", "{\\"uses\\",\\"3\\",\\"number\\"}"], "members": {"trial": {"uses": [{"type": "integer", "column": "stock", "number": 1, "prefix": "update tickets set stock = stock - ", "tables": ["tickets"], "dimensions": ""}, {"type": "integer", "column": "id", "number": 2, "prefix": " where  ( id = ", "tables": ["tickets"], "dimensions": ""}, {"alias": "tickets", "table": "tickets", "prefix": " and not ( ", "is_any_row": false, "inner_tables": [], "is_traceable": false, "written_column": "id", "equated_columns": null, "open_comparison": null, "optional_number": null, "reads_other_rows": false}, {"type": "integer", "column": "owner_id", "number": 3, "prefix": " ) )  and owner_id = ", "tables": ["tickets"], "dimensions": ""}, {"type": "integer", "column": "stock", "number": 1, "prefix": " and stock >= ", "tables": ["tickets"], "dimensions": ""}], "source": null, "suffix": "", "key_count": null}, "call_name": "take_stock", "call_statement": 1}}]
4049339032466293199	set_urgency	{urgency,id,auth_technician_id}	muster.mutation_383224654d4701cf(arguments, argument_offset)	[{"key": {"id": 2}, "sql": "update tickets set urgency = $1 where id = $2 and owner_id = $3", "role": null, "uses": [{"type": "\\"public\\".\\"urgency\\"", "column": "urgency", "number": 1, "prefix": "update tickets set urgency = ", "tables": ["tickets"], "dimensions": ""}, {"type": "integer", "column": "id", "number": 2, "prefix": " where id = ", "tables": ["tickets"], "dimensions": ""}, {"type": "integer", "column": "owner_id", "number": 3, "prefix": " and owner_id = ", "tables": ["tickets"], "dimensions": ""}], "alias": "tickets", "names": {"calls": [], "probe": "update tickets set urgency = (NULL::%2$s) where id = (NULL::%3$s) and owner_id = (NULL::%4$s)", "words": ["and", "id", "owner_id", "set", "tickets", "update", "urgency", "where"], "labels": ["low", "high"], "target": "tickets", "has_wildcard": false, "parameter_uses": [{"type": "\\"public\\".\\"urgency\\"", "column": "urgency", "number": 1, "tables": ["tickets"], "dimensions": ""}, {"type": "integer", "column": "id", "number": 2, "tables": ["tickets"], "dimensions": ""}, {"type": "integer", "column": "owner_id", "number": 3, "tables": ["tickets"], "dimensions": ""}], "has_time_literal": false, "is_procedure_call": false, "has_repeated_calls": false, "passes_only_parameters": false}, "table": "\\"public\\".\\"tickets\\"", "trial": null, "action": "Update", "source": null, "suffix": "", "columns": ["id", "urgency"], "updated": ["urgency"], "written": ["urgency"], "assigned": ["urgency"], "inserted": {}, "required": ["id", "urgency"], "generated": [], "key_count": null, "row_count": null, "equalities": {"id": 2}, "incremented": [], "returned_key": null, "has_arguments": true, "list_arguments": [], "paired_columns": [], "relation_count": 1, "unlisted_count": null, "mixed_arguments": [], "compared_columns": [{"name": "id", "table": "tickets", "is_target": true}], "exact_equalities": {"id": 2}, "skippable_columns": [], "written_arguments": [1], "inserted_arguments": {"urgency": 1}, "inserted_constants": {}, "assigned_parameters": {"urgency": [1]}, "has_conflict_clause": false, "has_unknown_targets": false}]	{NULL}	public	[{"tables": [{"id": "17672", "name": "tickets", "schema": "public", "identity": "public.tickets"}], "columns": {"tickets.id": "integer", "tickets.urgency": "public.urgency", "tickets.owner_id": "integer"}, "objects": [{"kind": "type", "name": "public.urgency", "schema": "public", "identity": "public.urgency"}], "observers": [], "positions": [], "fingerprint": "e5ae6e6b7b3b1bc70fe775939d469003d0819e8daf6da9f1d57de303c066154f", "has_volatile_calls": false, "has_application_calls": false}]	\N	\\xd74c32a45a9273d298e87f222fc370c429dd519b9b774c426ebfe854f2c50539	f	[]	\N	[{"paths": ["{\\"trial\\",\\"uses\\",\\"0\\",\\"number\\"}", "{\\"trial\\",\\"uses\\",\\"1\\",\\"number\\"}", "{\\"trial\\",\\"uses\\",\\"3\\",\\"number\\"}", "{\\"key\\",\\"id\\"}", "{\\"inserted_arguments\\",\\"urgency\\"}", "{\\"equalities\\",\\"id\\"}", "{\\"exact_equalities\\",\\"id\\"}", "{\\"written_arguments\\",\\"0\\"}", "{\\"assigned_parameters\\",\\"urgency\\",\\"0\\"}", "{\\"names\\",\\"parameter_uses\\",\\"0\\",\\"number\\"}", "{\\"names\\",\\"parameter_uses\\",\\"1\\",\\"number\\"}", "{\\"names\\",\\"parameter_uses\\",\\"2\\",\\"number\\"}", "{\\"uses\\",\\"0\\",\\"number\\"}", "{\\"uses\\",\\"1\\",\\"number\\"}", "{\\"uses\\",\\"2\\",\\"number\\"}"], "members": {"trial": {"uses": [{"type": "\\"public\\".\\"urgency\\"", "column": "urgency", "number": 1, "prefix": "update tickets set urgency = ", "tables": ["tickets"], "dimensions": ""}, {"type": "integer", "column": "id", "number": 2, "prefix": " where  ( id = ", "tables": ["tickets"], "dimensions": ""}, {"alias": "tickets", "table": "tickets", "prefix": " and not ( ", "is_any_row": false, "inner_tables": [], "is_traceable": false, "written_column": "id", "equated_columns": null, "open_comparison": null, "optional_number": null, "reads_other_rows": false}, {"type": "integer", "column": "owner_id", "number": 3, "prefix": " ) )  and owner_id = ", "tables": ["tickets"], "dimensions": ""}], "source": null, "suffix": "", "key_count": null}, "call_name": "set_urgency", "call_statement": 1}}]
\.
COPY muster.node_replies (request_id, url, content) FROM stdin;
\.
COPY muster.node_requests (id, created_at, content) FROM stdin;
\.
COPY muster.nodes (url, renewed_at, is_ready, session_count, status) FROM stdin;
\.
COPY muster.policy_texts (hash, schema_name, table_name, conditions) FROM stdin;
\.
COPY muster.position_times (epoch, lsn, marked_at, is_transient) FROM stdin;
6303198247097785	0/1D6F208	2027-01-10 16:30:19.731061+00	f
6303198247097785	0/1D6F8F8	2027-01-10 16:30:20.168955+00	t
6303198247097785	0/1D71870	2027-01-10 16:30:20.68402+00	t
6303198247097785	0/1D71ED0	2027-01-10 16:30:21.190272+00	t
\.
COPY muster.push_marks (started_at, process_id, marked_at, next_xid, own_xid, period) FROM stdin;
2027-01-10 16:21:55.808871+00	29662	2027-01-10 16:30:20.997923+00	852	852	449899655
\.
COPY muster.recovered_versions (id, device_id, decided_at_us, table_ids, basis_us, is_seen, concurrent_xids, recorded_at) FROM stdin;
\.
COPY muster.rejections (subject, device_id, stream_id, sequence, code, reason, mutation, arguments, rejected_at, detail, shown_rows) FROM stdin;
\.
COPY muster.relays (slot_name, address, certificate, token_hash, offered_at) FROM stdin;
muster_0dcc5f63679fc7ff	127.0.0.1:38511	\\x308201a030820126a00302010202143c9c70284cdf7d8ae824ff2f0922c7b9a83380e6300a06082a8648ce3d0403033021311f301d06035504030c16726367656e2073656c66207369676e656420636572743020170d3735303130313030303030305a180f34303936303130313030303030305a3021311f301d06035504030c16726367656e2073656c66207369676e656420636572743076301006072a8648ce3d020106052b8104002203620004018283ce46cef7a1cece0f0d1b2c4e79bdb2b62a397b744d3372a04b34d5ac1a0d3d8c036932643e683b4c9e54bb81a0285bc92aba440ea6bb5ce884c915b7d3336b971eb70fa0476f494158785d9db6f8c68f51eb02b091ccee1e79f76cf988a31d301b30190603551d1104123010820e6d75737465722d72656c61792d31300a06082a8648ce3d04030303680030650231009e9d79b76695a712b3cf1aeb6c41fa6a5882e6cca7a63904f39203351d6d92fcf7738f9005c492bf536b0dc22a9c298f02303011cbd524d37ed508c77213605b59e056418dcc0878078806d9649c83f50bf3e70bd4bfb98a3c6bcaed3e3e6b02b857	\\x1babec616271f62b90cc78e8c88a6c4ab91276a86ed29f2e8761027f85433be4	2027-01-10 16:30:20.087412+00
\.
COPY muster.restores (declared_at) FROM stdin;
\.
COPY muster.revocations (subject, device_id, revoked_at) FROM stdin;
\.
COPY muster.schema_records (hash, content) FROM stdin;
\\xd74c32a45a9273d298e87f222fc370c429dd519b9b774c426ebfe854f2c50539	{"checks": ["definitions_decision_check", "key_moves_state_check", "shard_layouts_is_current_check"], "labels": {"urgency": ["high", "low"]}, "needed": {"clock": ["instant", "local_date", "local_time", "unit"], "desks": ["id", "name"], "nodes": ["is_ready", "renewed_at", "session_count", "status", "url"], "waits": ["code", "detail", "device_id", "sequence", "stream_id", "subject"], "epochs": ["epoch", "object_ids", "started_at"], "relays": ["address", "certificate", "offered_at", "slot_name", "token_hash"], "tables": ["schema_name", "table_name"], "devices": ["device_id", "is_connected", "lag_ms", "last_contact_at", "last_sequences", "node_url", "protocol_version", "recorded_at", "session_id", "subject"], "tickets": ["desk_id", "id", "owner_id"], "catalogs": ["content", "deployed_at", "deployment", "id"], "censuses": ["census", "url"], "restores": ["declared_at"], "deletions": ["deleted_at_us", "table_id", "table_name"], "key_moves": ["id", "layout", "shard_key", "target_id"], "mutations": ["call_sql", "id", "name", "parameter_names"], "set_blobs": ["content", "name", "set_id"], "takeovers": ["ballot", "database_id", "device_id", "subject"], "claim_sets": ["claims", "device_id", "hash", "subject"], "key_copies": ["layout", "move_id", "shard_key"], "load_marks": ["next_xid", "table_id"], "migrations": ["version"], "moved_rows": ["key", "move_id", "table_index"], "push_marks": ["marked_at", "next_xid", "own_xid", "process_id", "started_at"], "rejections": ["code", "device_id", "reason", "sequence", "stream_id", "subject"], "shard_keys": ["shard_key"], "view_hints": ["is_loaded", "is_second", "subject", "url", "views", "written_at"], "attachments": ["hash"], "clock_marks": ["epoch", "is_start", "marked_at", "next_xid"], "definitions": ["id"], "revocations": ["subject"], "database_ids": ["id"], "moved_epochs": ["epoch", "known_at_us"], "node_replies": ["request_id", "url"], "policy_texts": ["conditions", "hash", "schema_name", "table_name"], "accepted_load": ["system_id", "table_id"], "lost_branches": ["branched_at_us", "first_epoch", "last_epoch"], "moved_devices": ["ballot", "device_id", "move_id", "subject"], "node_requests": ["content", "id"], "set_positions": ["epoch", "lsn", "set_ids", "version_ids", "xid_horizon"], "set_snapshots": ["set_id"], "shard_devices": ["ballot", "device_id", "subject"], "shard_layouts": ["content"], "table_changes": ["schema_name", "table_name"], "write_effects": ["device_id", "effect", "sequence", "stream_id", "subject"], "write_streams": ["device_id", "sequence", "stream_id", "subject"], "claim_set_gaps": ["ended_at"], "position_times": ["epoch", "is_transient", "lsn", "marked_at"], "schema_records": ["content", "hash"], "stream_origins": ["device_id", "first_sequence", "last_sequence", "stream_id", "subject"], "complete_epochs": ["epoch"], "definition_usage": ["id", "last_used_at"], "lost_revocations": ["revoked_at_us", "subject"], "attachment_chunks": ["content", "hash", "index"], "attachment_sweeps": ["area", "due_at"], "detected_restores": ["epoch", "known_at_us"], "advanced_sequences": ["advanced_at_us", "id", "last_value"], "recovered_versions": ["device_id", "id", "table_ids"]}, "required": {"clock": ["instant", "local_date", "local_time", "unit"], "desks": ["id", "name"], "nodes": ["is_ready", "renewed_at", "session_count", "status", "url"], "waits": ["code", "detail", "device_id", "retried_at", "sequence", "started_at", "stream_id", "subject"], "epochs": ["epoch", "object_ids", "start_lsn", "started_at"], "relays": ["address", "certificate", "offered_at", "slot_name", "token_hash"], "tables": ["generation_versions", "has_calls", "label_ids", "schema_name", "table_name", "version", "writer_ids"], "devices": ["device_id", "is_connected", "lag_ms", "last_contact_at", "last_sequences", "node_url", "protocol_version", "recorded_at", "session_id", "subject"], "tickets": ["desk_id", "id", "owner_id", "reading", "stock", "tags", "title", "urgency"], "catalogs": ["collations", "content", "deployed_at", "deployment", "id", "policy_roles", "search_path"], "censuses": ["census", "url"], "restores": ["declared_at"], "deletions": ["deleted_at_us", "table_id", "table_name"], "key_moves": ["id", "layout", "shard_key", "state", "target_id"], "mutations": ["applies_after_restore", "call_sql", "id", "name", "parameter_names", "shared_functions"], "set_blobs": ["content", "name", "set_id"], "takeovers": ["ballot", "database_id", "device_id", "recorded_at", "subject"], "claim_sets": ["claims", "device_id", "hash", "presented_at", "subject"], "key_copies": ["layout", "move_id", "shard_key", "table_index"], "load_marks": ["next_xid", "own_xid", "table_id"], "migrations": ["applied_at", "version"], "moved_rows": ["key", "move_id", "table_index"], "push_marks": ["marked_at", "next_xid", "own_xid", "period", "process_id", "started_at"], "rejections": ["code", "device_id", "reason", "rejected_at", "sequence", "stream_id", "subject"], "shard_keys": ["generation", "is_fenced", "shard_key"], "view_hints": ["is_loaded", "is_second", "subject", "url", "views", "written_at"], "attachments": ["hash"], "clock_marks": ["epoch", "is_start", "marked_at", "next_xid", "own_xid"], "definitions": ["id", "is_checked"], "revocations": ["revoked_at", "subject"], "database_ids": ["id", "is_own"], "moved_epochs": ["epoch", "known_at_us"], "node_replies": ["request_id", "url"], "policy_texts": ["conditions", "hash", "schema_name", "table_name"], "accepted_load": ["own_xid", "system_id", "table_id"], "lost_branches": ["branched_at_us", "first_epoch", "last_epoch"], "moved_devices": ["ballot", "device_id", "move_id", "subject"], "node_requests": ["content", "created_at", "id"], "set_positions": ["epoch", "lsn", "set_ids", "version_ids", "writer_pid", "written_at", "written_xid", "xid_horizon"], "set_snapshots": ["byte_count", "set_id", "writer_pid", "written_at", "written_xid"], "shard_devices": ["ballot", "device_id", "is_owned", "subject"], "shard_layouts": ["content", "is_current"], "table_changes": ["schema_name", "table_name"], "write_effects": ["device_id", "effect", "recorded_at", "sequence", "stream_id", "subject"], "write_streams": ["device_id", "sequence", "stream_id", "subject", "updated_at"], "claim_set_gaps": ["ended_at"], "position_times": ["epoch", "is_transient", "lsn", "marked_at"], "schema_records": ["content", "hash"], "stream_origins": ["device_id", "first_sequence", "last_sequence", "stream_id", "subject"], "complete_epochs": ["epoch"], "definition_usage": ["id", "last_used_at"], "lost_revocations": ["revoked_at_us", "subject"], "attachment_chunks": ["content", "hash", "index"], "attachment_sweeps": ["area", "due_at", "last_name"], "detected_restores": ["epoch", "known_at_us"], "advanced_sequences": ["advanced_at_us", "id", "last_value"], "recovered_versions": ["device_id", "id", "is_seen", "recorded_at", "table_ids"]}}
\.
COPY muster.set_blobs (set_id, name, content) FROM stdin;
\.
COPY muster.set_positions (writer_pid, set_ids, version_ids, epoch, lsn, xid_horizon, written_at, written_xid) FROM stdin;
\.
COPY muster.set_snapshots (set_id, writer_pid, manifest, version_id, epoch, lsn, xid_horizon, byte_count, written_at, written_xid) FROM stdin;
\.
COPY muster.shard_devices (subject, device_id, ballot, is_owned, shard_key, last_key, acquired_at) FROM stdin;
\.
COPY muster.shard_keys (shard_key, is_fenced, generation) FROM stdin;
\.
COPY muster.shard_layouts (is_current, content) FROM stdin;
\.
COPY muster.stream_origins (subject, device_id, stream_id, first_sequence, last_sequence, database_id, shard_key, generation) FROM stdin;
\.
COPY muster.table_changes (schema_name, table_name) FROM stdin;
\.
COPY muster.tables (schema_name, table_name, version, problem, previous_identity, facts, has_calls, member_ids, previous_identities, generation_versions, writer_ids, label_ids) FROM stdin;
muster	rejections	8975e04e90726ee7db1a02b89e7c807ca45fbb67030ad9d5634a2bd9d1feabab	\N	DEFAULT	{"columns": {"code": {"type": {"id": 25, "is_array": false, "modifier": -1, "enum_type": null}, "collation": "default (C)", "is_nullable": false, "is_deterministic": true}, "detail": {"type": {"id": 25, "is_array": false, "modifier": -1, "enum_type": null}, "collation": "default (C)", "is_nullable": true, "is_deterministic": true}, "reason": {"type": {"id": 25, "is_array": false, "modifier": -1, "enum_type": null}, "collation": "default (C)", "is_nullable": false, "is_deterministic": true}, "subject": {"type": {"id": 25, "is_array": false, "modifier": -1, "enum_type": null}, "collation": "C (C)", "is_nullable": false, "is_deterministic": true}, "mutation": {"type": {"id": 25, "is_array": false, "modifier": -1, "enum_type": null}, "collation": "default (C)", "is_nullable": true, "is_deterministic": true}, "sequence": {"type": {"id": 20, "is_array": false, "modifier": -1, "enum_type": null}, "collation": null, "is_nullable": false, "is_deterministic": null}, "arguments": {"type": {"id": 3802, "is_array": false, "modifier": -1, "enum_type": null}, "collation": null, "is_nullable": true, "is_deterministic": null}, "device_id": {"type": {"id": 2950, "is_array": false, "modifier": -1, "enum_type": null}, "collation": null, "is_nullable": false, "is_deterministic": null}, "stream_id": {"type": {"id": 2950, "is_array": false, "modifier": -1, "enum_type": null}, "collation": null, "is_nullable": false, "is_deterministic": null}, "shown_rows": {"type": {"id": 3802, "is_array": false, "modifier": -1, "enum_type": null}, "collation": null, "is_nullable": true, "is_deterministic": null}, "rejected_at": {"type": {"id": 1184, "is_array": false, "modifier": -1, "enum_type": null}, "collation": null, "is_nullable": false, "is_deterministic": null}}, "unique_keys": [["subject", "device_id", "stream_id", "sequence"]], "foreign_keys": [], "policy_version": null, "has_row_security": false, "overload_version": null}	f	{17735}	{"muster.rejections": "DEFAULT"}	{}	{}	{}
muster	write_streams	a8b029bef400a8b5ec2a4a86f0a8e525563d5d66483561444a707e8e40444892	\N	DEFAULT	{"columns": {"subject": {"type": {"id": 25, "is_array": false, "modifier": -1, "enum_type": null}, "collation": "C (C)", "is_nullable": false, "is_deterministic": true}, "sequence": {"type": {"id": 20, "is_array": false, "modifier": -1, "enum_type": null}, "collation": null, "is_nullable": false, "is_deterministic": null}, "decisions": {"type": {"id": 1016, "is_array": false, "modifier": -1, "enum_type": null}, "collation": null, "is_nullable": true, "is_deterministic": null}, "device_id": {"type": {"id": 2950, "is_array": false, "modifier": -1, "enum_type": null}, "collation": null, "is_nullable": false, "is_deterministic": null}, "stream_id": {"type": {"id": 2950, "is_array": false, "modifier": -1, "enum_type": null}, "collation": null, "is_nullable": false, "is_deterministic": null}, "updated_at": {"type": {"id": 1184, "is_array": false, "modifier": -1, "enum_type": null}, "collation": null, "is_nullable": false, "is_deterministic": null}}, "unique_keys": [["subject", "device_id", "stream_id"]], "foreign_keys": [], "policy_version": null, "has_row_security": false, "overload_version": null}	f	{17727}	{"muster.write_streams": "DEFAULT"}	{}	{}	{}
public	desks	f83878d2e0ab186fb90c976c330a723d51fa051f9e2ca2a0110c5dc97f584cc6	\N	DEFAULT	{"columns": {"id": {"type": {"id": 23, "is_array": false, "modifier": -1, "enum_type": null}, "collation": null, "is_nullable": false, "is_deterministic": null}, "name": {"type": {"id": 25, "is_array": false, "modifier": -1, "enum_type": null}, "collation": "C (C)", "is_nullable": false, "is_deterministic": true}}, "unique_keys": [["id"]], "foreign_keys": [], "policy_version": null, "has_row_security": false, "overload_version": null}	f	{17665}	{"public.desks": "DEFAULT"}	{}	{}	{}
public	tickets	407ee7943aca8602eb1094ab0d96acb5aa2ae9e46c4d6d005cc3a0d1bf25fc30	\N	DEFAULT	{"columns": {"id": {"type": {"id": 23, "is_array": false, "modifier": -1, "enum_type": null}, "collation": null, "is_nullable": false, "is_deterministic": null}, "tags": {"type": {"id": 1007, "is_array": false, "modifier": -1, "enum_type": null}, "collation": null, "is_nullable": false, "is_deterministic": null}, "stock": {"type": {"id": 23, "is_array": false, "modifier": -1, "enum_type": null}, "collation": null, "is_nullable": false, "is_deterministic": null}, "title": {"type": {"id": 25, "is_array": false, "modifier": -1, "enum_type": null}, "collation": "C (C)", "is_nullable": false, "is_deterministic": true}, "desk_id": {"type": {"id": 23, "is_array": false, "modifier": -1, "enum_type": null}, "collation": null, "is_nullable": false, "is_deterministic": null}, "reading": {"type": {"id": 700, "is_array": false, "modifier": -1, "enum_type": null}, "collation": null, "is_nullable": false, "is_deterministic": null}, "urgency": {"type": {"id": 17660, "is_array": false, "modifier": -1, "enum_type": {"name": {"name": "urgency", "schema": "public"}, "labels": ["low", "high"]}}, "collation": null, "is_nullable": false, "is_deterministic": null}, "owner_id": {"type": {"id": 23, "is_array": false, "modifier": -1, "enum_type": null}, "collation": null, "is_nullable": false, "is_deterministic": null}}, "unique_keys": [["id"]], "foreign_keys": [{"columns": [["desk_id", "id"]], "referenced_table": {"name": "desks", "schema": "public"}}], "policy_version": null, "has_row_security": false, "overload_version": null}	f	{17672,17687}	{"public.tickets": "DEFAULT", "public.early_tickets": "DEFAULT"}	{}	{}	{"17660 low": "17662", "17660 high": "17664"}
\.
COPY muster.takeovers (database_id, subject, device_id, ballot, recorded_at) FROM stdin;
\.
COPY muster.view_hints (subject, is_second, url, views, is_loaded, written_at) FROM stdin;
\.
COPY muster.waits (subject, device_id, stream_id, sequence, code, detail, mutation, arguments, started_at, retried_at) FROM stdin;
\.
COPY muster.write_effects (subject, device_id, stream_id, sequence, effect, recorded_at) FROM stdin;
\.
COPY muster.write_streams (subject, device_id, stream_id, sequence, updated_at, decisions) FROM stdin;
technician-1	61b20351-1dfa-9522-1739-12ce88506ebf	b932d8f9-6128-812d-8cb4-b4c217850f5d	2	2027-01-10 16:30:20.996346+00	{2,1799598620997520,1,1799598620477963}
\.
COPY public.desks (id, name) FROM stdin;
1	Front
\.
COPY public.early_tickets (id, owner_id, desk_id, urgency, title, stock, reading, tags) FROM stdin;
2	1	1	low	B	20	0.25	{}
3	2	1	low	c	30	1	{}
1	1	1	high	a	7	0.5	{}
\.
SELECT pg_catalog.setval('muster.hash_secret_1', 2120908027414477463, true);
SELECT pg_catalog.setval('muster.hash_secret_2', -7066336209288289304, true);
SELECT pg_catalog.setval('muster.hash_secret_3', 4667911089787414449, true);
SELECT pg_catalog.setval('muster.hash_secret_4', -2258104445587201852, true);
ALTER TABLE ONLY muster.accepted_load
    ADD CONSTRAINT accepted_load_pkey PRIMARY KEY (table_id);
ALTER TABLE ONLY muster.advanced_sequences
    ADD CONSTRAINT advanced_sequences_pkey PRIMARY KEY (id);
ALTER TABLE ONLY muster.attachment_chunks
    ADD CONSTRAINT attachment_chunks_pkey PRIMARY KEY (hash, index);
ALTER TABLE ONLY muster.attachment_sweeps
    ADD CONSTRAINT attachment_sweeps_pkey PRIMARY KEY (area);
ALTER TABLE ONLY muster.attachments
    ADD CONSTRAINT attachments_pkey PRIMARY KEY (hash);
ALTER TABLE ONLY muster.catalogs
    ADD CONSTRAINT catalogs_deployment_key UNIQUE (deployment);
ALTER TABLE ONLY muster.catalogs
    ADD CONSTRAINT catalogs_pkey PRIMARY KEY (id);
ALTER TABLE ONLY muster.censuses
    ADD CONSTRAINT censuses_pkey PRIMARY KEY (url);
ALTER TABLE ONLY muster.claim_set_gaps
    ADD CONSTRAINT claim_set_gaps_pkey PRIMARY KEY (ended_at);
ALTER TABLE ONLY muster.claim_sets
    ADD CONSTRAINT claim_sets_pkey PRIMARY KEY (subject, device_id, hash);
ALTER TABLE ONLY muster.clock_marks
    ADD CONSTRAINT clock_marks_pkey PRIMARY KEY (epoch, is_start);
ALTER TABLE ONLY muster.clock
    ADD CONSTRAINT clock_pkey PRIMARY KEY (unit);
ALTER TABLE ONLY muster.complete_epochs
    ADD CONSTRAINT complete_epochs_pkey PRIMARY KEY (epoch);
ALTER TABLE ONLY muster.database_ids
    ADD CONSTRAINT database_ids_pkey PRIMARY KEY (id);
ALTER TABLE ONLY muster.definition_usage
    ADD CONSTRAINT definition_usage_pkey PRIMARY KEY (id);
ALTER TABLE ONLY muster.definitions
    ADD CONSTRAINT definitions_pkey PRIMARY KEY (id);
ALTER TABLE ONLY muster.detected_restores
    ADD CONSTRAINT detected_restores_pkey PRIMARY KEY (epoch);
ALTER TABLE ONLY muster.devices
    ADD CONSTRAINT devices_pkey PRIMARY KEY (subject, device_id);
ALTER TABLE ONLY muster.epochs
    ADD CONSTRAINT epochs_pkey PRIMARY KEY (started_at, object_ids);
ALTER TABLE ONLY muster.key_copies
    ADD CONSTRAINT key_copies_pkey PRIMARY KEY (shard_key);
ALTER TABLE ONLY muster.key_moves
    ADD CONSTRAINT key_moves_pkey PRIMARY KEY (id);
ALTER TABLE ONLY muster.key_moves
    ADD CONSTRAINT key_moves_shard_key_key UNIQUE (shard_key);
ALTER TABLE ONLY muster.load_marks
    ADD CONSTRAINT load_marks_pkey PRIMARY KEY (table_id);
ALTER TABLE ONLY muster.lost_branches
    ADD CONSTRAINT lost_branches_pkey PRIMARY KEY (first_epoch);
ALTER TABLE ONLY muster.lost_revocations
    ADD CONSTRAINT lost_revocations_subject_device_id_revoked_at_us_key UNIQUE NULLS NOT DISTINCT (subject, device_id, revoked_at_us);
ALTER TABLE ONLY muster.migrations
    ADD CONSTRAINT migrations_pkey PRIMARY KEY (version);
ALTER TABLE ONLY muster.moved_devices
    ADD CONSTRAINT moved_devices_pkey PRIMARY KEY (move_id, subject, device_id);
ALTER TABLE ONLY muster.moved_epochs
    ADD CONSTRAINT moved_epochs_pkey PRIMARY KEY (epoch);
ALTER TABLE ONLY muster.mutations
    ADD CONSTRAINT mutations_pkey PRIMARY KEY (id);
ALTER TABLE ONLY muster.node_replies
    ADD CONSTRAINT node_replies_pkey PRIMARY KEY (request_id, url);
ALTER TABLE ONLY muster.node_requests
    ADD CONSTRAINT node_requests_pkey PRIMARY KEY (id);
ALTER TABLE ONLY muster.nodes
    ADD CONSTRAINT nodes_pkey PRIMARY KEY (url);
ALTER TABLE ONLY muster.policy_texts
    ADD CONSTRAINT policy_texts_pkey PRIMARY KEY (hash);
ALTER TABLE ONLY muster.position_times
    ADD CONSTRAINT position_times_pkey PRIMARY KEY (epoch, lsn);
ALTER TABLE ONLY muster.push_marks
    ADD CONSTRAINT push_marks_pkey PRIMARY KEY (started_at, process_id, period);
ALTER TABLE ONLY muster.rejections
    ADD CONSTRAINT rejections_pkey PRIMARY KEY (subject, device_id, stream_id, sequence);
ALTER TABLE ONLY muster.relays
    ADD CONSTRAINT relays_pkey PRIMARY KEY (slot_name);
ALTER TABLE ONLY muster.restores
    ADD CONSTRAINT restores_pkey PRIMARY KEY (declared_at);
ALTER TABLE ONLY muster.revocations
    ADD CONSTRAINT revocations_subject_device_id_key UNIQUE NULLS NOT DISTINCT (subject, device_id);
ALTER TABLE ONLY muster.schema_records
    ADD CONSTRAINT schema_records_pkey PRIMARY KEY (hash);
ALTER TABLE ONLY muster.set_blobs
    ADD CONSTRAINT set_blobs_pkey PRIMARY KEY (set_id, name);
ALTER TABLE ONLY muster.set_positions
    ADD CONSTRAINT set_positions_pkey PRIMARY KEY (writer_pid);
ALTER TABLE ONLY muster.set_snapshots
    ADD CONSTRAINT set_snapshots_pkey PRIMARY KEY (set_id);
ALTER TABLE ONLY muster.shard_devices
    ADD CONSTRAINT shard_devices_pkey PRIMARY KEY (subject, device_id);
ALTER TABLE ONLY muster.shard_keys
    ADD CONSTRAINT shard_keys_pkey PRIMARY KEY (shard_key);
ALTER TABLE ONLY muster.shard_layouts
    ADD CONSTRAINT shard_layouts_pkey PRIMARY KEY (is_current);
ALTER TABLE ONLY muster.stream_origins
    ADD CONSTRAINT stream_origins_pkey PRIMARY KEY (subject, device_id, stream_id, first_sequence, last_sequence);
ALTER TABLE ONLY muster.tables
    ADD CONSTRAINT tables_pkey PRIMARY KEY (schema_name, table_name);
ALTER TABLE ONLY muster.takeovers
    ADD CONSTRAINT takeovers_pkey PRIMARY KEY (subject, device_id, database_id);
ALTER TABLE ONLY muster.view_hints
    ADD CONSTRAINT view_hints_pkey PRIMARY KEY (subject, is_second);
ALTER TABLE ONLY muster.waits
    ADD CONSTRAINT waits_pkey PRIMARY KEY (subject, device_id, stream_id);
ALTER TABLE ONLY muster.write_effects
    ADD CONSTRAINT write_effects_pkey PRIMARY KEY (subject, device_id, stream_id, sequence);
ALTER TABLE ONLY muster.write_streams
    ADD CONSTRAINT write_streams_pkey PRIMARY KEY (subject, device_id, stream_id);
ALTER TABLE ONLY public.desks
    ADD CONSTRAINT desks_pkey PRIMARY KEY (id);
ALTER TABLE ONLY public.tickets
    ADD CONSTRAINT tickets_pkey PRIMARY KEY (id);
ALTER TABLE ONLY public.early_tickets
    ADD CONSTRAINT early_tickets_pkey PRIMARY KEY (id);
CREATE UNIQUE INDEX database_ids_is_own_idx ON muster.database_ids USING btree (is_own) WHERE is_own;
CREATE INDEX deletions_table_id_deleted_at_us_idx ON muster.deletions USING btree (table_id, deleted_at_us);
CREATE INDEX deletions_table_name_deleted_at_us_idx ON muster.deletions USING btree (table_name, deleted_at_us);
CREATE INDEX position_times_is_transient_marked_at_idx ON muster.position_times USING btree (is_transient, marked_at);
CREATE INDEX recovered_versions_id_idx ON muster.recovered_versions USING hash (id);
CREATE INDEX takeovers_database_id_recorded_at_idx ON muster.takeovers USING btree (database_id, recorded_at);
CREATE INDEX view_hints_url_is_second_idx ON muster.view_hints USING btree (url, is_second) WHERE (NOT is_loaded);
CREATE INDEX write_effects_subject_device_id_recorded_at_idx ON muster.write_effects USING btree (subject, device_id, recorded_at);
CREATE INDEX tickets_owner_id_idx ON ONLY public.tickets USING btree (owner_id);
CREATE INDEX early_tickets_owner_id_idx ON public.early_tickets USING btree (owner_id);
ALTER INDEX public.tickets_owner_id_idx ATTACH PARTITION public.early_tickets_owner_id_idx;
ALTER INDEX public.tickets_pkey ATTACH PARTITION public.early_tickets_pkey;
CREATE TRIGGER mark_revocation AFTER INSERT OR UPDATE ON muster.revocations FOR EACH STATEMENT EXECUTE FUNCTION muster.mark_revocation();
CREATE TRIGGER record_position_time AFTER UPDATE OF marked_lsn ON muster.clock_marks FOR EACH ROW EXECUTE FUNCTION muster.record_position_time();
CREATE TRIGGER set_policy_roles BEFORE INSERT OR UPDATE OF content ON muster.catalogs FOR EACH ROW EXECUTE FUNCTION muster.set_policy_roles();
ALTER TABLE ONLY muster.attachment_chunks
    ADD CONSTRAINT attachment_chunks_hash_fkey FOREIGN KEY (hash) REFERENCES muster.attachments(hash) ON DELETE CASCADE;
ALTER TABLE ONLY muster.moved_devices
    ADD CONSTRAINT moved_devices_move_id_fkey FOREIGN KEY (move_id) REFERENCES muster.key_moves(id) ON DELETE CASCADE;
ALTER TABLE ONLY muster.node_replies
    ADD CONSTRAINT node_replies_request_id_fkey FOREIGN KEY (request_id) REFERENCES muster.node_requests(id) ON DELETE CASCADE;
ALTER TABLE public.tickets
    ADD CONSTRAINT tickets_desk_id_fkey FOREIGN KEY (desk_id) REFERENCES public.desks(id);
CREATE PUBLICATION muster WITH (publish = 'insert, update, delete, truncate');
ALTER PUBLICATION muster ADD TABLE ONLY muster.rejections;
ALTER PUBLICATION muster ADD TABLE ONLY muster.write_streams;
ALTER PUBLICATION muster ADD TABLE ONLY public.desks;
ALTER PUBLICATION muster ADD TABLE ONLY public.tickets;
REVOKE USAGE ON SCHEMA public FROM PUBLIC;
CREATE EVENT TRIGGER muster_ddl ON ddl_command_end
         WHEN TAG IN ('CREATE TABLE', 'ALTER TABLE', 'DROP TABLE', 'CREATE FOREIGN TABLE', 'CREATE INDEX', 'ALTER INDEX', 'DROP INDEX', 'ALTER TYPE', 'DROP TYPE', 'DROP DOMAIN', 'ALTER COLLATION', 'DROP COLLATION', 'CREATE SCHEMA', 'ALTER SCHEMA', 'DROP SCHEMA', 'CREATE PUBLICATION', 'ALTER PUBLICATION', 'DROP PUBLICATION', 'DROP OWNED', 'CREATE POLICY', 'ALTER POLICY', 'DROP POLICY', 'GRANT', 'REVOKE')
   EXECUTE FUNCTION muster.handle_ddl();
ALTER EVENT TRIGGER muster_ddl ENABLE ALWAYS;
CREATE EVENT TRIGGER muster_repair ON ddl_command_end
         WHEN TAG IN ('CREATE TABLE', 'ALTER TABLE', 'DROP TABLE', 'CREATE FOREIGN TABLE', 'CREATE INDEX', 'ALTER INDEX', 'DROP INDEX', 'ALTER TYPE', 'DROP TYPE', 'DROP DOMAIN', 'ALTER COLLATION', 'DROP COLLATION', 'CREATE SCHEMA', 'ALTER SCHEMA', 'DROP SCHEMA', 'CREATE PUBLICATION', 'ALTER PUBLICATION', 'DROP PUBLICATION', 'DROP OWNED', 'CREATE POLICY', 'ALTER POLICY', 'DROP POLICY', 'GRANT', 'REVOKE')
   EXECUTE FUNCTION muster.handle_repairs();
ALTER EVENT TRIGGER muster_repair ENABLE ALWAYS;
