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
    END IF;
    RETURN highest_ballot;
END $$;
CREATE FUNCTION muster.add_random_key(keys jsonb, index integer, table_id regclass, key_column name, role_name name) RETURNS jsonb
    LANGUAGE plpgsql
    AS $_$
BEGIN
    IF EXISTS (
        SELECT FROM pg_attribute JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum), pg_roles AS own
        WHERE (attrelid, attname, rolname) = (table_id, key_column, role_name) AND has_column_privilege(own.oid, table_id, attnum, 'INSERT')
          AND pg_get_expr(adbin, adrelid) ~ '^((pg_catalog|public|extensions)\.)?(gen_random_uuid|uuid_generate_v4|uuidv4)\(\)$')
    THEN
        keys := coalesce(keys, '{}') || jsonb_build_object(index, coalesce(
            nullif(current_setting('muster.first_keys', true), '')::jsonb -> index::text,
            jsonb_build_array(jsonb_build_object(key_column, pg_catalog.gen_random_uuid()))));
        PERFORM set_config('muster.inserted_keys', keys::text, true);
    END IF;
    RETURN keys;
END $_$;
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
        marked_lsn = pg_current_wal_insert_lsn()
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
    key_count := least(key_count, div(distance, 10 * direction * options.seqincrement));
    -- Neither call waits for a writer. Other sessions could overtake a short step, which setval would then undo.
    IF key_count < 100000 THEN
        PERFORM count(nextval(sequence_id)) FROM generate_series(1, key_count);
    ELSE
        PERFORM setval(sequence_id, nextval(sequence_id) + (key_count - 1) * options.seqincrement);
    END IF;
    RETURN key_count;
EXCEPTION WHEN insufficient_privilege THEN
    RETURN NULL;
END $_$;
CREATE FUNCTION muster.append_called_code(code text) RETURNS text
    LANGUAGE plpgsql STABLE STRICT
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $_$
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
END $_$;
CREATE FUNCTION muster.apply_pushes(subjects text[], device_ids uuid[], stream_ids uuid[], previous_stream_ids uuid[], previous_sequences bigint[], first_sequences bigint[], mutation_counts integer[], loss_times bigint[], push_indexes integer[], mutation_sequences bigint[], mutation_ids bigint[], set_lengths integer[], argument_offsets integer[], codes text[], reasons text[], checks text[], arguments text[], dependent_indexes integer[], dependency_stream_ids uuid[], dependency_sequences bigint[], distinct_mutation_ids bigint[], lock_keys bigint[], savepoint_interval integer, claims text[], OUT statuses text[], OUT sequences bigint[]) RETURNS record
    LANGUAGE plpgsql
    SET search_path TO 'public'
    SET row_security TO 'off'
    AS $$
DECLARE
    push_subject text;
    push_device_id uuid;
    push_stream_id uuid;
    first_sequence bigint;
    last_sequence bigint;
    decided_sequence bigint;
    -- Per push, the last sequence that must not run; NULL if all run.
    skipped_sequences bigint[];
    mutation_count integer := cardinality(mutation_ids);
    mutation_index integer := 1;
    step_length integer;
    run_start integer;
    run_end integer;
    failed_index integer := 0;
    rejection_code text;
    rejection_reason text;
    rejection_detail text;
    no_row_reason text;
    is_replay_allowed boolean;
    checked_id bigint;
    outdated_ids bigint[];
    has_new_rejections boolean := true;
    dependent_index integer;
    rejected_writes jsonb;
    error_context text;
    error_schema text;
    error_table text;
    error_column text;
    error_constraint text;
    has_deferred_constraints boolean;
    immediate_constraints text;
    state jsonb;
    checked_ids bigint[] := '{}';
    states jsonb[] := '{}';
    exclusive_ids bigint[];
    leading_ids bigint[] := '{}';
    -- The only mutation is exclusive.
    is_alone boolean;
    has_backlog_epochs boolean;
    own_checks jsonb;
    known_position jsonb;
    known_at_us bigint;
    node_role text := current_setting('role');
    lock_deadline timestamptz := clock_timestamp() + nullif(current_setting('lock_timeout'), '0')::interval;
BEGIN
    IF current_setting('muster.epochs_id', true) <> 'muster.epochs'::regclass::oid::text THEN
        RAISE cannot_connect_now USING MESSAGE = 'the database was restored from a dump';
    END IF;
    -- Every node takes these in ascending order before any row lock, so pushes cannot deadlock.
    PERFORM pg_advisory_xact_lock(lock_key) FROM unnest(lock_keys) AS lock_key;
    FOR push_index IN 1 .. cardinality(subjects) LOOP
        push_subject := subjects[push_index];
        push_device_id := device_ids[push_index];
        push_stream_id := stream_ids[push_index];
        first_sequence := first_sequences[push_index];
        last_sequence := first_sequence + mutation_counts[push_index] - 1;
        statuses[push_index] := 'committed';
        is_replay_allowed := true;
        IF loss_times[push_index] IS NOT NULL THEN
            -- A declaration brings revocations, which the node may not have read yet.
            is_replay_allowed := EXISTS (
                SELECT FROM muster.restores WHERE muster.get_microseconds(declared_at) > loss_times[push_index]
            ) AND NOT EXISTS (
                SELECT FROM muster.revocations
                WHERE subject = push_subject AND (device_id = push_device_id) IS NOT FALSE);
        END IF;
        -- The row lock fences every other attempt to apply these mutations.
        LOOP
            SELECT sequence INTO decided_sequence FROM muster.write_streams
            WHERE subject = push_subject AND device_id = push_device_id
              AND stream_id = push_stream_id FOR NO KEY UPDATE;
            EXIT WHEN FOUND;
            IF previous_sequences[push_index] > 0 THEN
                SELECT sequence INTO decided_sequence FROM muster.write_streams
                WHERE subject = push_subject AND device_id = push_device_id
                  AND stream_id = previous_stream_ids[push_index];
                decided_sequence := coalesce(decided_sequence, 0);
                IF decided_sequence < previous_sequences[push_index] THEN
                    statuses[push_index] := 'previous_behind';
                    EXIT;
                END IF;
            END IF;
            decided_sequence := 0;
            EXIT WHEN first_sequence > 1 OR last_sequence = 0 OR NOT is_replay_allowed;
            INSERT INTO muster.write_streams (subject, device_id, stream_id, sequence, decisions)
            VALUES (push_subject, push_device_id, push_stream_id, last_sequence,
                    ARRAY[1, muster.get_microseconds(clock_timestamp())])
            ON CONFLICT DO NOTHING;
            EXIT WHEN FOUND;
        END LOOP;
        IF statuses[push_index] = 'committed' AND decided_sequence < first_sequence - 1 THEN
            statuses[push_index] := 'behind';
        ELSIF statuses[push_index] = 'committed' AND decided_sequence < last_sequence
            AND NOT is_replay_allowed
        THEN
            statuses[push_index] := 'restore_not_declared';
        END IF;
        sequences[push_index] := decided_sequence;
        IF statuses[push_index] <> 'committed' THEN
            skipped_sequences[push_index] := last_sequence;
        ELSIF decided_sequence >= first_sequence THEN
            skipped_sequences[push_index] := decided_sequence;
        END IF;
        IF statuses[push_index] = 'committed' AND decided_sequence < last_sequence THEN
            sequences[push_index] := last_sequence;
            -- The clock is read under the advisory locks, so it orders the writes to each row.
            UPDATE muster.write_streams SET sequence = last_sequence, updated_at = now(),
                decisions = ARRAY[sequence + 1, muster.get_microseconds(clock_timestamp())] || decisions[:30]
            WHERE subject = push_subject AND device_id = push_device_id
              AND stream_id = push_stream_id AND sequence < last_sequence;
        END IF;
    END LOOP;
    -- Mutations that must not run become tombstones, and no set may include one.
    IF skipped_sequences IS NOT NULL THEN
        FOR index IN 1 .. mutation_count LOOP
            set_lengths[index] := 1;
            IF mutation_sequences[index] <= skipped_sequences[push_indexes[index]] THEN
                mutation_ids[index] := NULL;
                codes[index] := NULL;
            END IF;
        END LOOP;
    END IF;
    has_backlog_epochs := EXISTS (SELECT FROM muster.backlog_epochs WHERE subject = ANY (subjects) AND stream_id = ANY (stream_ids));
    FOREACH checked_id IN ARRAY distinct_mutation_ids LOOP
        CONTINUE WHEN array_position(mutation_ids, checked_id) IS NULL;
        state := muster.get_state(checked_id, mutation_count > 1);
        checked_ids := checked_ids || checked_id;
        states := states || state;
        IF state -> 'is_outdated' = 'true' THEN
            outdated_ids := outdated_ids || checked_id;
        END IF;
        IF state -> 'is_exclusive' = 'true' OR state ->> 'search_path' <> current_setting('search_path') THEN
            exclusive_ids := exclusive_ids || checked_id;
            PERFORM muster.check_column_version(state ->> 'column_version');
            IF state ? 'leading_proof' AND state ->> 'search_path' = current_setting('search_path') AND NOT has_backlog_epochs THEN
                leading_ids := leading_ids || checked_id;
            END IF;
        END IF;
    END LOOP;
    is_alone := exclusive_ids IS NOT NULL AND mutation_count = 1;
    FOR index IN 1 .. CASE WHEN exclusive_ids IS NULL OR is_alone THEN 0 ELSE mutation_count END LOOP
        CONTINUE WHEN (mutation_ids[index] = ANY (exclusive_ids)) IS NOT TRUE OR codes[index] IS NOT NULL;
        IF mutation_ids[index] <> ALL (leading_ids) OR push_indexes[index] = push_indexes[index - 1]
            OR checks[index]::jsonb - 'shown_rows' IS DISTINCT FROM '{"is_leading": true}'
        THEN
            RAISE 'a mutation needs a transaction of its own, and the node will repeat the push'
            USING ERRCODE = 'MU102', DETAIL = array_to_string(exclusive_ids, ' '), HINT = array_to_string(leading_ids, ' ');
        END IF;
        checks[index] := nullif(checks[index]::jsonb - 'is_leading', '{}');
    END LOOP;
    IF is_alone THEN
        -- A mutation that shares its transaction reads no claims but those of its parameters.
        PERFORM set_config('search_path', state ->> 'search_path', true),
                muster.set_claims(coalesce(checks[1]::jsonb ->> 'first_claims', claims[push_indexes[1]]), false);
        statuses := statuses || CASE WHEN leading_ids = '{}' THEN 'exclusive' ELSE 'leading' END;
    -- Most databases have none, and starting the aggregation costs more than the scan.
    ELSIF EXISTS (SELECT FROM pg_constraint WHERE condeferrable) THEN
        SELECT bool_or(condeferred),
               string_agg(format('%s.%I', connamespace::regnamespace, conname), ', ')
                   FILTER (WHERE NOT condeferred AND has_schema_privilege(connamespace, 'USAGE'))
        INTO has_deferred_constraints, immediate_constraints
        -- SET CONSTRAINTS acts on every constraint of a name, so a name stays deferred if one of them is.
        FROM (SELECT connamespace, conname, bool_or(condeferred) AS condeferred
              FROM pg_constraint WHERE condeferrable GROUP BY connamespace, conname) AS names;
    END IF;
    IF has_backlog_epochs THEN
        FOR index IN 1 .. mutation_count LOOP
            checks[index] := coalesce((
                SELECT (jsonb_build_object('known_epoch', epoch) || coalesce(checks[index], '{}')::jsonb)::text
                FROM muster.backlog_epochs WHERE subject = subjects[push_indexes[index]] AND device_id = device_ids[push_indexes[index]]
                  AND stream_id = stream_ids[push_indexes[index]] AND backlog_epochs.last_sequence >= mutation_sequences[index]
                  AND loss_times[push_indexes[index]] IS NULL
                ORDER BY backlog_epochs.last_sequence LIMIT 1), checks[index]);
        END LOOP;
    END IF;
    IF outdated_ids IS NOT NULL OR cardinality(checks) > 0 THEN
        FOR index IN 1 .. mutation_count LOOP
            IF mutation_ids[index] = ANY (outdated_ids) THEN
                set_lengths[index] := 1;
                checks[index] := coalesce(checks[index], '{}')::jsonb || '{"is_outdated": true}';
            END IF;
            own_checks := checks[index];
            IF own_checks ? 'known_epoch' AND NOT own_checks ? 'latest_us' THEN
                IF known_position IS DISTINCT FROM jsonb_build_array(own_checks -> 'known_epoch', own_checks -> 'known_lsn') THEN
                    known_position := jsonb_build_array(own_checks -> 'known_epoch', own_checks -> 'known_lsn');
                    known_at_us := muster.find_known_time((known_position ->> 0)::bigint, (known_position ->> 1)::numeric);
                    -- Sets ignore `known_epoch`, which is most often that before a restart or a failover.
                    IF known_at_us IS NOT NULL THEN
                        set_lengths := array_fill(1, ARRAY[mutation_count]);
                    END IF;
                END IF;
                IF known_at_us IS NOT NULL THEN
                    checks[index] := own_checks || jsonb_build_object('known_at_us', known_at_us);
                ELSE
                    checks[index] := nullif(own_checks - '{known_epoch, known_lsn, is_current}'::text[], '{}');
                END IF;
            END IF;
            -- Before any trigger of this transaction changes a row that a later replay writes.
            IF checks[index]::jsonb ? 'latest_us' AND mutation_ids[index] IS NOT NULL THEN
                BEGIN
                    PERFORM muster.record_targets(
                        muster.list_targets(mutation_ids[index], checks[index]::jsonb -> 'keys'),
                        (checks[index]::jsonb -> 'latest_us')::bigint);
                EXCEPTION WHEN OTHERS THEN
                    EXIT;  -- The mutation's own turn reports the error.
                END;
            END IF;
        END LOOP;
    END IF;
    -- A step is one mutation or one set, and a run of steps shares a savepoint. After a failure, the
    -- steps before it run again and it starts the next run. A set that fails runs as single
    -- mutations, so only a single mutation at the start of a run is ever rejected.
    WHILE mutation_index <= mutation_count LOOP
        IF has_new_rejections AND cardinality(dependent_indexes) > 0 THEN
            FOR dependent_index, rejected_writes IN
                SELECT index, muster.describe_rejections(jsonb_agg(rejection))
                FROM unnest(dependent_indexes, dependency_stream_ids, dependency_sequences)
                     AS dependency (index, stream_id, sequence),
                     LATERAL (SELECT r AS rejection FROM muster.rejections AS r
                              WHERE r.subject = subjects[push_indexes[index]]
                                AND r.device_id = device_ids[push_indexes[index]]
                                AND (r.stream_id, r.sequence) = (dependency.stream_id, dependency.sequence)
                              OFFSET 0) AS r
                WHERE index >= mutation_index AND mutation_ids[index] IS NOT NULL AND codes[index] IS NULL
                  -- After the first time, only the mutation before this one has been rejected.
                  AND (mutation_index = 1 OR dependency.sequence = mutation_sequences[mutation_index - 1])
                GROUP BY index
            LOOP
                IF (SELECT statements -> 0 -> 'trial' <> 'null' FROM muster.mutations
                    WHERE id = mutation_ids[dependent_index])
                THEN
                    checks[dependent_index] := coalesce(checks[dependent_index], '{}')::jsonb || jsonb_build_object(
                        'rejected_writes',
                        coalesce(checks[dependent_index]::jsonb -> 'rejected_writes', '[]') || rejected_writes);
                ELSE
                    codes[dependent_index] := 'dependency_rejected';
                    reasons[dependent_index] := 'the write rests on a value of an earlier write that was rejected';
                END IF;
                FOR index IN REVERSE dependent_index .. greatest(mutation_index, dependent_index - 64) LOOP
                    IF index + set_lengths[index] > dependent_index THEN
                        set_lengths[index] := 1;
                    END IF;
                END LOOP;
            END LOOP;
        END IF;
        has_new_rejections := false;
        rejection_detail := NULL;
        rejection_code := codes[mutation_index];
        rejection_reason := reasons[mutation_index];
        IF rejection_code IS NULL THEN
            run_start := mutation_index;
            run_end := CASE WHEN failed_index > run_start THEN failed_index - 1
                            ELSE least(mutation_count, run_start + savepoint_interval - 1) END;
            BEGIN
                LOOP
                    step_length := set_lengths[mutation_index];
                    IF step_length > 1 THEN
                        CASE muster.run_mutation_set(
                            mutation_ids[mutation_index], arguments,
                            argument_offsets[mutation_index : mutation_index + step_length - 1])
                        WHEN true THEN NULL;
                        WHEN false THEN step_length := 1;
                        ELSE RAISE no_data_found;
                        END CASE;
                    END IF;
                    IF step_length = 1 AND mutation_ids[mutation_index] IS NOT NULL THEN
                        IF checks[mutation_index] IS NULL THEN
                            no_row_reason := muster.run_mutation(
                                mutation_ids[mutation_index], arguments, argument_offsets[mutation_index]);
                        ELSE
                            no_row_reason := muster.run_checked_mutation(
                                mutation_ids[mutation_index], arguments, argument_offsets[mutation_index],
                                checks[mutation_index]::jsonb, device_ids[push_indexes[mutation_index]]);
                        END IF;
                        IF no_row_reason IS NOT NULL THEN
                            RAISE '%', no_row_reason USING ERRCODE = 'MU000';
                        END IF;
                    END IF;
                    -- Check what the mutation's own commit would, then restore the role or the modes.
                    IF is_alone THEN
                        SET CONSTRAINTS ALL IMMEDIATE;
                        PERFORM set_config('role', node_role, true);
                    ELSIF has_deferred_constraints THEN
                        SET CONSTRAINTS ALL IMMEDIATE;
                        SET CONSTRAINTS ALL DEFERRED;
                        IF immediate_constraints IS NOT NULL THEN
                            EXECUTE format('SET CONSTRAINTS %s IMMEDIATE', immediate_constraints);
                        END IF;
                    END IF;
                    mutation_index := mutation_index + step_length;
                    -- A leading write has a run of its own, because repeating it would skip values of its sequences.
                    EXIT WHEN mutation_index > run_end OR codes[mutation_index] IS NOT NULL
                        OR leading_ids && ARRAY[mutation_ids[mutation_index - 1], mutation_ids[mutation_index]];
                END LOOP;
            EXCEPTION WHEN OTHERS OR assert_failure OR query_canceled THEN
                -- Running the steps again after a timeout would only wait again.
                IF (step_length > 1 OR mutation_index > run_start)
                    AND SQLSTATE NOT IN ('40P01', '55P03', '57014')
                THEN
                    set_lengths[mutation_index] := 1;
                    failed_index := mutation_index;
                    mutation_index := run_start;
                ELSIF SQLSTATE = 'MU000' THEN
                    rejection_code := 'no_row';
                    rejection_reason := SQLERRM;
                ELSE
                    GET STACKED DIAGNOSTICS
                        rejection_detail = PG_EXCEPTION_DETAIL, error_context = PG_EXCEPTION_CONTEXT,
                        error_schema = SCHEMA_NAME, error_table = TABLE_NAME,
                        error_column = COLUMN_NAME, error_constraint = CONSTRAINT_NAME;
                    -- The state is read again only if a table of the mutation itself has changed.
                    PERFORM muster.check_column_version(muster.read_column_version())
                    WHERE exclusive_ids IS NOT NULL AND left(SQLSTATE, 2) IN ('0A', '22', '42', 'XX');
                    rejection_code := muster.classify_error(
                        mutation_ids[mutation_index], SQLSTATE, SQLERRM, error_context, error_schema,
                        error_table, error_column, error_constraint,
                        arguments[argument_offsets[mutation_index] + 1 :
                                  coalesce(argument_offsets[mutation_index + 1], cardinality(arguments))]);
                    rejection_reason := muster.describe_error(
                        SQLSTATE, SQLERRM, error_context, rejection_code IS NOT NULL);
                    rejection_detail := left(concat_ws(E'\n', SQLERRM, nullif(rejection_detail, '')), 4000);
                    -- Another device's row may have the same time. The node repeats each push alone.
                    IF rejection_code IS NULL OR cardinality(subjects) > 1 AND mutation_ids[mutation_index] = ANY (leading_ids) THEN
                        RAISE USING ERRCODE = SQLSTATE, MESSAGE = rejection_reason,
                                    DETAIL = rejection_detail, CONSTRAINT = 'muster_wait';
                    END IF;
                END IF;
            END;
        END IF;
        CONTINUE WHEN rejection_code IS NULL;
        INSERT INTO muster.rejections
            (subject, device_id, stream_id, sequence, code, reason, detail, mutation, arguments, shown_rows)
        SELECT subjects[push_index], device_ids[push_index], stream_ids[push_index],
               mutation_sequences[mutation_index], rejection_code, rejection_reason, rejection_detail, m.name,
               jsonb_object(m.parameter_names, arguments[
                   argument_offsets[mutation_index] + 1 :
                   argument_offsets[mutation_index] + cardinality(m.parameter_names)]),
               checks[mutation_index]::jsonb -> 'shown_rows'
        FROM (SELECT push_indexes[mutation_index] AS push_index) AS push
        LEFT JOIN muster.mutations AS m ON m.id = mutation_ids[mutation_index];
        mutation_index := mutation_index + 1;
        has_new_rejections := true;
    END LOOP;
    IF is_alone AND clock_timestamp() >= lock_deadline THEN
        PERFORM muster.refuse_timeout_handlers(exclusive_ids[1]);
    END IF;
    PERFORM muster.mark_push();
    -- A statement may have waited for DDL that the first check could not see yet. A write that is alone may run DDL itself.
    FOR index IN 1 .. cardinality(checked_ids) LOOP
        state := muster.get_cached_state(checked_ids[index]);
        IF state ? 'change' OR state -> 'is_outdated' <> states[index] -> 'is_outdated' OR NOT is_alone AND (
            state - 'name_version' - 'column_version' <> states[index] - 'name_version' - 'column_version'
            OR state #>> '{leading_proof,version}' <> muster.read_proof_version(state -> 'leading_proof'))
        THEN
            RAISE serialization_failure USING MESSAGE = 'the schema changed during the push', CONSTRAINT = 'muster_wait';
        END IF;
    END LOOP;
END $$;
CREATE FUNCTION muster.are_calls_independent(events integer[], keys jsonb[], words name[], VARIADIC targets regclass[]) RETURNS boolean
    LANGUAGE plpgsql IMMUTABLE
    AS $$
BEGIN
    RETURN muster.check_independence(targets, events, keys, words);
END $$;
CREATE FUNCTION muster.are_keys_free(id regclass, table_ids oid[], first_key bigint, last_key bigint) RETURNS boolean
    LANGUAGE plpgsql SECURITY DEFINER
    SET search_path TO 'pg_catalog', 'pg_temp'
    SET row_security TO 'off'
    AS $_$
DECLARE
    key record;
    is_taken boolean := false;
BEGIN
    PERFORM muster.check_node_role();
    FOR key IN
        SELECT table_id::regclass, column_name FROM (
            SELECT unnest(table_ids)
            UNION SELECT coalesce(pg_partition_root(adrelid)::oid, adrelid) FROM pg_depend JOIN pg_attrdef AS own ON own.oid = objid
            WHERE (refclassid, refobjid, classid) = ('pg_class'::regclass, id, 'pg_attrdef'::regclass)
        ) AS tables (table_id), muster.list_generated_keys(table_id) WHERE sequence_id = id AND is_integer
    LOOP
        EXECUTE format('SELECT EXISTS (SELECT FROM %s WHERE %I BETWEEN $1 AND $2)', key.table_id, key.column_name)
        INTO is_taken USING least(first_key, last_key), greatest(first_key, last_key);
        EXIT WHEN is_taken;
    END LOOP;
    RETURN NOT is_taken;
EXCEPTION WHEN insufficient_privilege THEN
    RETURN false;
END $_$;
CREATE FUNCTION muster.assume_role(policy_role jsonb) RETURNS text
    LANGUAGE plpgsql STRICT
    AS $$
DECLARE
    previous_role text := current_setting('role');
    table_name text;
BEGIN
    PERFORM set_config('role', policy_role ->> 'name', true), set_config('row_security', 'on', true);
    FOR index IN 0 .. jsonb_array_length(policy_role -> 'tables') - 1 LOOP
        table_name := policy_role -> 'tables' ->> index;
        IF NOT row_security_active(table_name) THEN
            RAISE 'the policies of % do not apply to role %', table_name, current_user USING ERRCODE = 'MU101';
        END IF;
    END LOOP;
    RETURN previous_role;
END $$;
CREATE FUNCTION muster.attempt_pending_write(mutation_id bigint, arguments text[], argument_offset integer, checks jsonb, device uuid, targets jsonb, version_columns jsonb) RETURNS jsonb
    LANGUAGE plpgsql
    AS $$
DECLARE
    row_count_max CONSTANT integer := 100;
    scan_size_max CONSTANT bigint := 8 << 20;
    guard_scan_size_max CONSTANT bigint := 128 << 20;
    statements jsonb := (SELECT own.statements FROM muster.mutations AS own WHERE id = mutation_id);
    old_counters jsonb;
    no_row_reason text;
    counts jsonb;
    needs_guarded_row boolean;
BEGIN
    IF version_columns <> '{}' AND current_setting('track_counts')::boolean THEN
        old_counters := muster.read_table_counters(ARRAY(
            SELECT coalesce(relid::oid, id::oid) FROM jsonb_object_keys(version_columns) AS id LEFT JOIN pg_partition_tree(id::oid) ON true));
    END IF;
    no_row_reason := muster.run_new_mutation(mutation_id, arguments, argument_offset, checks, device);
    IF no_row_reason IS NOT NULL OR old_counters IS NULL THEN
        RETURN jsonb_build_object('no_row_reason', no_row_reason, 'counts', '{}'::jsonb);
    END IF;
    targets := to_jsonb(ARRAY(
        SELECT target || jsonb_build_object('new', muster.read_target(target, false)) FROM jsonb_array_elements(targets) AS target));
    counts := muster.count_other_changes(old_counters, targets);
    -- No target is the row that the write's own guard has matched.
    needs_guarded_row := EXISTS (
        SELECT FROM jsonb_object_keys(counts) AS id, muster.get_root_id(id::oid) AS root, jsonb_array_elements_text(version_columns -> root::text) AS name
        WHERE muster.may_guard_version(statements, root, name) AND NOT EXISTS (
            SELECT FROM jsonb_to_recordset(targets) AS target (old jsonb, new jsonb, is_guarded boolean)
            WHERE is_guarded AND old ->> 'table_id' = id AND old -> 'version' <> new -> 'version'));
    RETURN (
        WITH tables AS (
            SELECT key, value, root, value::bigint <= row_count_max AND has_table_privilege(root, 'SELECT') AND NOT row_security_active(root) AS is_searched
            FROM jsonb_each(counts), muster.get_root_id(key::oid) AS root)
        SELECT jsonb_build_object(
            'targets', targets, 'counts', coalesce(jsonb_object_agg(key, value) FILTER (WHERE is_searched), '{}'),
            'needs_guarded_row', needs_guarded_row, 'scan_size_max', CASE WHEN needs_guarded_row THEN guard_scan_size_max ELSE scan_size_max END,
            'insert_counts', muster.count_other_inserts(old_counters, targets),
            'searches', ARRAY(
                SELECT jsonb_build_object('table', key, 'columns', columns)
                FROM tables JOIN jsonb_array_elements(statements) AS own (statement) ON to_regclass(statement ->> 'table') = root, LATERAL (
                    SELECT muster.create_selection(statement, arguments[argument_offset + 1:])
                    UNION ALL SELECT jsonb_strip_nulls(muster.list_unique_keys(statement, arguments[argument_offset + 1:]))) AS search (columns)
                WHERE columns <> '{}'))
        FROM tables);
END $$;
CREATE FUNCTION muster.attempt_replay(mutation_id bigint, arguments text[], argument_offset integer, checks jsonb, targets jsonb) RETURNS jsonb
    LANGUAGE plpgsql
    AS $$
DECLARE
    old_counters jsonb := muster.read_change_counters();
    result record := muster.run_with_first_keys(mutation_id, arguments, argument_offset, checks);
    insert_counts jsonb;
BEGIN
    IF result.no_row_reason IS NOT NULL THEN
        RETURN jsonb_build_object('no_row_reason', result.no_row_reason, 'counts', '{}'::jsonb);
    END IF;
    PERFORM muster.check_effect(mutation_id, checks -> 'effect', result.effect);
    -- This fires the deferred triggers. The push restores the modes.
    SET CONSTRAINTS ALL IMMEDIATE;
    -- An upsert also returns the key of a row that it has updated.
    result.targets := to_jsonb(ARRAY(
        SELECT own FROM jsonb_array_elements(result.targets) AS own WHERE NOT EXISTS (
            SELECT FROM jsonb_array_elements(targets) AS target
            WHERE target #> '{old,row_id}' = own #> '{old,row_id}' AND target #> '{old,version}' <> 'null')));
    targets := to_jsonb(ARRAY(
        SELECT target || jsonb_build_object('new', muster.read_target(target, false))
        FROM jsonb_array_elements(targets || result.targets) AS target));
    insert_counts := coalesce(muster.count_other_inserts(old_counters, targets), '{}');
    RETURN jsonb_build_object(
        'targets', targets, 'counts', muster.count_other_changes(old_counters, targets), 'insert_counts', insert_counts,
        'found', muster.list_deleted_targets(insert_counts, targets, (checks -> 'latest_us')::bigint));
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
CREATE FUNCTION muster.cache_state(mutation_id bigint, VARIADIC tables regclass[]) RETURNS jsonb
    LANGUAGE plpgsql IMMUTABLE
    AS $$
BEGIN
    RETURN muster.read_state(mutation_id);
END $$;
CREATE FUNCTION muster.calls_nextval(expression text) RETURNS boolean
    LANGUAGE plpgsql STABLE STRICT
    AS $$
BEGIN
    RETURN EXISTS (
        WITH RECURSIVE code (source) AS (
            SELECT expression COLLATE "C"
            UNION SELECT muster.get_function_code(own) FROM code, muster.list_words(source) AS word
            JOIN pg_proc AS own ON proname = word AND oid >= 16384)
        SELECT FROM code WHERE source ~* '\mnextval\M');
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
CREATE FUNCTION muster.can_supply_key(index integer, table_id regclass, key_columns name[]) RETURNS boolean
    LANGUAGE plpgsql
    AS $$
BEGIN
    RETURN jsonb_array_length(nullif(current_setting('muster.first_keys', true), '')::jsonb -> index::text) = 1
        AND NOT EXISTS (SELECT FROM muster.list_generated_keys(table_id) WHERE column_name = ANY (key_columns))
        AND cardinality(key_columns) = (
            SELECT count(*) FROM pg_attribute JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum)
            WHERE attrelid = table_id AND attname = ANY (key_columns) AND has_column_privilege(table_id, attnum, 'INSERT')
              AND CASE attgenerated WHEN '' THEN muster.append_called_code(pg_get_expr(adbin, 0)) ~* 'random|uuid|\mnow\M|_timestamp' END);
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
CREATE FUNCTION muster.check_column_version(column_version text) RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
    IF column_version <> current_setting('muster.column_version', true) THEN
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
CREATE FUNCTION muster.check_effect(mutation_id bigint, first_effect jsonb, effect jsonb) RETURNS void
    LANGUAGE plpgsql STRICT
    AS $$
BEGIN
    IF (CASE
        -- An older replay may yet change the rows that it would have changed.
        WHEN first_effect = 'null' THEN effect -> 'counts' = '{}' AND EXISTS (
            SELECT FROM muster.mutations, jsonb_array_elements(statements) AS own
            WHERE id = mutation_id AND (own ->> 'action' = 'Update' OR own -> 'key' = 'null'))
        ELSE first_effect -> 'rows' <> effect -> 'rows' OR EXISTS (
            SELECT FROM jsonb_each(first_effect -> 'counts') AS first FULL JOIN jsonb_each(effect -> 'counts') AS own USING (key)
            WHERE own.value -> 1 IS DISTINCT FROM first.value -> 1 OR own.value -> 0 > first.value -> 0)
        END)
    THEN
        RAISE 'the database lost this write in a restore, and applying it again would not change the same rows'
        USING ERRCODE = 'MU003';
    END IF;
END $$;
CREATE FUNCTION muster.check_independence(targets regclass[], events integer[], keys jsonb[], words name[]) RETURNS boolean
    LANGUAGE plpgsql
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
BEGIN
    RETURN NOT EXISTS (
        SELECT FROM unnest(targets, events, keys) AS target (id, event, key)
        JOIN pg_class AS c ON c.oid = id
        WHERE relkind <> 'r' OR relhasrules
           -- Without that key, a call that affects two rows could hide one that affects none.
           OR (SELECT key @> jsonb_agg(attname) FROM pg_constraint
               JOIN pg_attribute ON attrelid = conrelid AND attnum = ANY (conkey)
               WHERE conrelid = id AND contype = 'p') IS NOT TRUE
           OR EXISTS (SELECT FROM pg_inherits WHERE id IN (inhrelid, inhparent))
           -- The only harmless triggers check a foreign key to or from a table that is not written.
           OR EXISTS (SELECT FROM pg_trigger WHERE tgrelid = id AND tgtype & event <> 0
                      AND (NOT tgisinternal OR event = 8 OR tgconstrrelid = ANY (targets)))
           -- One update could take a unique value that a later one gives up.
           OR event = 16 AND EXISTS (SELECT FROM pg_index WHERE indrelid = id
                                     AND (indisunique AND NOT indisprimary OR indisexclusion))
           -- Rows could read a sequence or a clock in another order.
           OR event = 4 AND EXISTS (
               SELECT FROM pg_attribute JOIN pg_type AS t ON t.oid = atttypid
               LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum)
               WHERE attrelid = id AND (attidentity <> '' OR EXISTS (
                   SELECT FROM regexp_matches(
                       coalesce(pg_get_expr(adbin, adrelid), typdefault), '(\w+)"?\(', 'g') AS call
                   JOIN pg_proc ON proname = call[1]::name
                   WHERE provolatile = 'v' AND proname !~ 'random|uuid.*v4')))
    ) AND NOT EXISTS (
        SELECT FROM pg_class AS c
        WHERE relname = ANY (words) AND (relkind IN ('v', 'f') OR relrowsecurity
            -- Such a column would hide the parameter of the same name.
            OR EXISTS (SELECT FROM pg_attribute WHERE attrelid = c.oid AND attname ~ '^muster_\d'))
    ) AND NOT EXISTS (
        -- The built-in functions that run queries are volatile, except those for XML. An
        -- aggregate is marked IMMUTABLE whatever it calls.
        SELECT FROM pg_proc WHERE proname = ANY (words) AND (provolatile <> 'i' OR prokind = 'a')
        AND (provolatile = 'v' OR pronamespace <> 'pg_catalog'::regnamespace OR proname ~ 'to_xml')
    ) AND NOT EXISTS (
        -- Functions that the statements can call without naming them.
        SELECT FROM pg_depend
        JOIN pg_proc AS p ON (refclassid, refobjid) = ('pg_proc'::regclass, p.oid)
        JOIN pg_language AS l ON l.oid = prolang
        WHERE provolatile <> 'i' AND lanname NOT IN ('c', 'internal')
          AND CASE classid
              WHEN 'pg_constraint'::regclass THEN objid IN (
                  SELECT oid FROM pg_constraint WHERE conrelid = ANY (targets) OR contypid <> 0)
              WHEN 'pg_attrdef'::regclass THEN objid IN (
                  SELECT oid FROM pg_attrdef WHERE adrelid = ANY (targets))
              ELSE classid IN ('pg_operator'::regclass, 'pg_cast'::regclass, 'pg_type'::regclass) END);
END $$;
CREATE FUNCTION muster.check_key_arguments(mutation_id bigint, arguments text[], argument_offset integer, checks jsonb) RETURNS jsonb
    LANGUAGE plpgsql
    SET jit TO 'off'
    AS $$
DECLARE
    -- The writes of a transaction share the search of the catalogs.
    setting_name text := 'muster.key_arguments_' || to_hex(mutation_id);
    key_arguments jsonb := nullif(current_setting(setting_name, true), '');
    doubtful record;
    doubtful_keys jsonb[] := '{}';
BEGIN
    IF key_arguments IS NULL THEN
        key_arguments := set_config(setting_name, to_jsonb(ARRAY(SELECT own FROM muster.list_key_arguments(mutation_id) AS own))::text, true);
    END IF;
    FOR doubtful IN
        SELECT table_id, key_column, is_certain, is_inserted, key_value, columns FROM (
            SELECT table_id, key_column, is_certain, is_inserted, array_agg(DISTINCT value) AS key_values
            FROM jsonb_to_recordset(key_arguments) AS own (
                     number integer, table_id oid, key_column name, is_integer boolean, is_array boolean, is_certain boolean, is_inserted boolean),
                 LATERAL (SELECT arguments[argument_offset + number]) AS a (argument), LATERAL (
                     SELECT unnest(match) FROM regexp_matches(argument, '(-?(\d+))', 'g') AS match WHERE is_integer AND NOT is_certain
                     UNION ALL SELECT (regexp_matches(argument, '-?\d+', 'g'))[1] WHERE is_integer AND is_certain
                     UNION ALL SELECT unnest(CASE WHEN is_array THEN argument::text[] ELSE ARRAY[argument] END) WHERE NOT is_integer
                     UNION ALL SELECT (regexp_matches(argument, '"([^"]*)"', 'g'))[1] WHERE NOT is_integer AND NOT is_certain) AS v (value)
            WHERE value IS NOT NULL GROUP BY 1, 2, 3, 4) AS own, muster.list_doubtful_keys(table_id, key_column, key_values, checks)
    LOOP
        IF doubtful.is_certain AND doubtful.columns IS NOT NULL THEN
            PERFORM muster.reject_doubtful_key(doubtful.table_id);
        END IF;
        CONTINUE WHEN doubtful.columns IS NULL AND NOT doubtful.is_certain AND NOT doubtful.is_inserted;
        doubtful_keys := doubtful_keys || (to_jsonb(doubtful) || jsonb_build_object(
            'usage', muster.read_key_usage(mutation_id, doubtful.table_id, doubtful.columns)));
    END LOOP;
    RETURN to_jsonb(doubtful_keys);
END $$;
CREATE FUNCTION muster.check_key_usage(mutation_id bigint, doubtful_keys jsonb, checks jsonb) RETURNS void
    LANGUAGE plpgsql STRICT
    AS $$
DECLARE
    own record;
BEGIN
    FOR own IN
        SELECT * FROM jsonb_to_recordset(doubtful_keys)
            AS keys (table_id oid, key_column name, is_inserted boolean, key_value text, columns jsonb, usage text)
        ORDER BY is_inserted DESC
    LOOP
        IF own.columns IS NOT NULL THEN
            -- The check of a foreign key locks the row that it references. The push restores the modes.
            SET CONSTRAINTS ALL IMMEDIATE;
            CONTINUE WHEN own.usage = muster.read_key_usage(mutation_id, own.table_id, own.columns);
        ELSIF own.is_inserted THEN
            PERFORM muster.record_key(own.table_id, own.key_column, jsonb_build_object(own.key_column, own.key_value), 0, NULL);
            CONTINUE;
        ELSE
            -- Another writer may have got the key while the mutation ran.
            CONTINUE WHEN NOT EXISTS (
                SELECT FROM muster.list_doubtful_keys(own.table_id, own.key_column, ARRAY[own.key_value], checks) WHERE columns IS NOT NULL);
        END IF;
        PERFORM muster.reject_doubtful_key(own.table_id);
    END LOOP;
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
CREATE FUNCTION muster.check_replay(targets jsonb, increments jsonb, device uuid, earliest_us bigint, latest_us bigint) RETURNS void
    LANGUAGE plpgsql
    AS $$
DECLARE
    target record;
    known muster.replayed_rows;
    superseded_column text;
BEGIN
    -- Several statements can have one target.
    FOR target IN
        SELECT (old ->> 'row_id')::bytea AS row_id, min(own ->> 'table') AS table_name,
               nullif(old -> 'value_hashes', 'null') AS old, nullif(new -> 'value_hashes', 'null') AS new,
               nullif(old -> 'content', 'null') AS old_content, nullif(new -> 'content', 'null') AS new_content,
               jsonb_agg(own -> 'statement') AS statements
        FROM jsonb_array_elements(targets) AS own, jsonb_to_record(own) AS states (old jsonb, new jsonb)
        WHERE old -> 'version' <> new -> 'version' GROUP BY states.old, states.new
    LOOP
        -- The record of an earlier restore does not say what this write's backup had.
        SELECT * INTO known FROM muster.replayed_rows WHERE row_id = target.row_id AND recorded_at_us >= latest_us;
        WITH written AS (
            SELECT * FROM muster.list_written_columns(
                target.table_name::regclass, target.old_content, target.new_content, target.statements,
                increments -> (target.row_id::text))),
        insertion AS (
            INSERT INTO muster.replayed_assignments AS old
            SELECT target.row_id, name, device, is_increment,
                   coalesce(nullif(latest_us, 0), muster.get_microseconds(now()))
            FROM written
            ON CONFLICT (row_id, column_name, device_id, is_increment) DO UPDATE
            SET decided_at_us = greatest(old.decided_at_us, excluded.decided_at_us))
        SELECT min(name) INTO superseded_column FROM written AS w
        WHERE target.old -> name IS DISTINCT FROM target.new -> name AND (
            EXISTS (SELECT FROM muster.replayed_assignments AS a
                    WHERE a.row_id = target.row_id AND device_id <> device
                      AND (column_name = name OR column_name = '' AND (target.old IS NULL OR target.new IS NULL))
                      AND decided_at_us > CASE device_id WHEN '00000000-0000-0000-0000-000000000000' THEN latest_us ELSE earliest_us END
                      AND NOT (a.is_increment AND w.is_increment))
            OR target.old IS NOT NULL AND NOT is_increment
               AND (known.value_hashes -> name = target.old -> name
                    AND known.written_by_us <= latest_us) IS NOT TRUE);
        IF superseded_column IS NOT NULL THEN
            RAISE 'the database lost this write in a restore, and applying it again could overwrite '
                  'a later write to column % of %', superseded_column, target.table_name
            USING ERRCODE = 'MU003';
        END IF;
        -- A value that another writer has changed stays unknown, and has the hash null.
        INSERT INTO muster.replayed_rows
        SELECT target.row_id,
               coalesce(jsonb_object_agg(name, CASE WHEN target.old IS NULL OR known.value_hashes -> name = target.old -> name THEN hash END), '{}'),
               CASE WHEN target.old IS NULL THEN 0 ELSE coalesce(known.written_by_us, 0) END,
               coalesce(known.recorded_at_us, muster.get_microseconds(clock_timestamp()))
        FROM jsonb_each(target.new) AS n (name, hash)
        ON CONFLICT (row_id) DO UPDATE
        SET value_hashes = excluded.value_hashes, written_by_us = excluded.written_by_us,
            recorded_at_us = excluded.recorded_at_us;
    END LOOP;
END $$;
CREATE FUNCTION muster.classify_error(mutation_id bigint, state text, message text, context text, failed_schema text, failed_table text, failed_column text, failed_constraint text, arguments text[]) RETURNS text
    LANGUAGE plpgsql
    AS $_$
DECLARE
    class text := left(state, 2);
    statements jsonb;
    schema_record jsonb;
    label text;
    enum_name text;
BEGIN
    SELECT * INTO enum_name, label FROM muster.find_missing_label(message) WHERE state = '22P02';
    SELECT m.statements, content INTO statements, schema_record
    FROM muster.mutations AS m LEFT JOIN muster.schema_records ON hash = schema_hash WHERE id = mutation_id;
    RETURN CASE
        WHEN state = 'MU001' THEN 'many_rows'
        WHEN state = 'MU002' THEN 'claims_changed'
        WHEN state = 'MU003' THEN 'superseded'
        WHEN state = 'MU004' THEN 'dependency_rejected'
        WHEN CASE
            WHEN state IN ('42601', 'XX000') AND NOT muster.is_own_error(state, context)
                AND muster.has_unreadable_argument(state, message, arguments) THEN true
            -- These codes ask for another attempt, whoever raises them.
            WHEN class IN ('08', '40', '53', '57', '58', 'XX') OR state IN ('25006', '55006', '55P03', 'MU101')
                THEN false
            WHEN muster.is_own_error(state, context) THEN context !~ '^[^\n]*run_mutation\(bigint'
            WHEN state = '22003' AND EXISTS (
                SELECT FROM muster.list_drawn_values(NULL) WHERE abs(value::numeric) > CASE type_id
                    WHEN 'smallint'::regtype THEN 32767 WHEN 'integer'::regtype THEN 2147483647 END) THEN false
            WHEN class IN ('22', '23') AND failed_table = ''
                AND muster.has_failing_default(statements, muster.find_failed_source(context), state, message) THEN false
            WHEN state IN ('23502', '23503', '23505', '23514') THEN muster.has_caused_violation(
                statements, schema_record, state, context, failed_schema, failed_table, failed_column, failed_constraint)
            -- A missing privilege has this code too, and its message does not quote the table's name.
            WHEN state = '42501' THEN message LIKE '%violates row-level security policy%'
                OR statements #> '{0,role}' <> 'null' AND message !~ '^(permission denied|query would be affected)' AND EXISTS (
                    SELECT FROM pg_class WHERE relrowsecurity AND muster.has_quoted_name(message, relname))
            -- A procedure has tried to end the transaction, and a write is atomic.
            WHEN state = '2D000' THEN true
            -- sequence_generator_limit_exceeded
            WHEN state = '2200H' THEN false
            -- The write has supplied a label that did not exist at the deployment either.
            WHEN label IS NOT NULL THEN NOT statements #> '{0,names,labels}' ? label
                AND NOT coalesce(schema_record -> 'labels' -> enum_name, jsonb_path_query_array(schema_record, '$.labels.*[*]')) ? label
                AND EXISTS (SELECT FROM unnest(arguments) AS argument
                            WHERE strpos(lower(argument), lower(label)) > 0 OR strpos(argument, trim('"' FROM to_json(label)::text)) > 0)
            -- This code also reports exhausted transaction ids, MultiXacts and relation files.
            WHEN state = '54000' THEN failed_constraint <> ''
                OR message ~ 'index row|row is too big|too long|too large|array (size|dimensions)|jsonb'
                OR octet_length(array_to_string(arguments, '')) > 2000 AND message !~* 'multixact|members|4294967295'
                   AND (SELECT max(greatest(age(datfrozenxid), mxid_age(datminmxid))) FROM pg_database) < 2000000000
            -- Functions that parse their argument, or look it up as a name, report these classes too.
            WHEN state = '42601' AND message ~ 'tsquery|tsvector|jsonpath' THEN true
            WHEN state IN ('42602', '42622') OR state = '0A000' AND message ~ 'supported for type|XQuery' THEN true
            -- The argument may equal the name of a missing object by accident.
            WHEN state IN ('0A000', '3F000', '42601', '42704', '42883', '42P01') THEN EXISTS (
                SELECT FROM unnest(arguments) AS argument
                WHERE muster.has_quoted_name(message, argument) AND (state = '0A000' OR (
                    state = '42P01' AND schema_record -> 'required' ? lower(argument)
                    OR muster.has_word(muster.find_failed_source(context), argument)) IS NOT TRUE))
            -- CASE without a branch (20), cardinality (21), data (22), constraints (23, 44), PL/pgSQL (P0)
            -- and extensions' classes.
            ELSE class NOT IN (
                '03', '09', '0A', '0B', '0F', '0L', '0P', '0Z', '10', '24', '25', '26', '27', '28',
                '2B', '2D', '2F', '34', '38', '39', '3B', '3D', '3F', '42', '54', '55', '72', 'F0', 'HV')
        END THEN state
    END;
END $_$;
CREATE FUNCTION muster.classify_versions(target jsonb, names jsonb, known_at_us bigint, device uuid) RETURNS SETOF jsonb
    LANGUAGE plpgsql
    AS $$
DECLARE
    backup_id CONSTANT uuid := '00000000-0000-0000-0000-000000000000';
    own record;
BEGIN
    FOR own IN
        SELECT name, row_id, row_xid, value_hashes -> name AS hash, muster.find_version_time(row_xid, table_id) AS written_by_us
        FROM jsonb_to_record(target -> 'old') AS state (row_id bytea, row_xid xid, value_hashes jsonb, table_id oid),
             jsonb_array_elements_text(names) AS name
    LOOP
        IF own.written_by_us <= known_at_us THEN
            INSERT INTO muster.backlog_versions VALUES (own.row_id, own.name, backup_id, own.hash, own.written_by_us)
            ON CONFLICT (row_id, column_name, device_id) DO UPDATE SET value_hash = own.hash, written_by_us = own.written_by_us;
        END IF;
        RETURN NEXT target || jsonb_build_object('name', own.name, 'is_known', own.row_xid IS NULL OR EXISTS (
            SELECT FROM muster.backlog_versions WHERE (row_id, column_name, value_hash) = (own.row_id, own.name, own.hash)
            AND device_id IN (device, backup_id) AND written_by_us <= known_at_us
            UNION ALL SELECT FROM muster.replayed_rows
            WHERE row_id = own.row_id AND value_hashes -> own.name = own.hash AND known_at_us BETWEEN written_by_us AND recorded_at_us
            AND NOT EXISTS (SELECT FROM muster.replayed_assignments WHERE (row_id, column_name) = (own.row_id, own.name)
                            AND device_id <> device AND unguarded_at_us > known_at_us)
            -- A replay's function or trigger has inserted the row.
            UNION ALL SELECT FROM muster.replayed_transactions WHERE id = (SELECT muster.extend_xid(own.row_xid)) AND xmin = own_xid
            AND NOT EXISTS (SELECT FROM muster.replayed_rows WHERE row_id = own.row_id)
            UNION ALL SELECT FROM muster.backlog_transactions WHERE device_id = device AND id = own.row_xid::text::bigint AND xmin = own_xid
            AND NOT EXISTS (SELECT FROM muster.backlog_versions
                            WHERE (row_id, column_name, device_id) = (own.row_id, own.name, device) AND written_by_us > known_at_us)));
    END LOOP;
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
CREATE FUNCTION muster.count_other_changes(old_counters jsonb, targets jsonb) RETURNS jsonb
    LANGUAGE plpgsql
    AS $$
DECLARE
    counters jsonb := muster.read_table_counters(ARRAY(SELECT jsonb_object_keys(old_counters))::oid[]);
BEGIN
    IF EXISTS (SELECT FROM jsonb_each(old_counters) WHERE value -> 0 IS DISTINCT FROM counters -> key -> 0) THEN
        RAISE 'the database lost this write in a restore, and applying it again would empty or rewrite a table'
        USING ERRCODE = 'MU003';
    END IF;
    RETURN (
        SELECT coalesce(jsonb_object_agg(table_id, row_count), '{}') FROM (
            SELECT table_id, sum(row_count) AS row_count FROM (
                SELECT key, (counters -> key -> 1)::bigint - (value -> 1)::bigint FROM jsonb_each(old_counters)
                UNION ALL
                SELECT coalesce(old ->> 'table_id', new ->> 'table_id'), -greatest(
                    count(*) FILTER (WHERE statement ->> 'action' <> 'Insert' AND statement -> 'is_required' = 'true'),
                    (old -> 'version' NOT IN ('null', new -> 'version'))::integer)
                FROM jsonb_to_recordset(targets) AS target (old jsonb, new jsonb, statement jsonb) GROUP BY old, new
            ) AS changes (table_id, row_count) GROUP BY table_id) AS sums
        WHERE row_count > 0);
END $$;
CREATE FUNCTION muster.count_other_inserts(old_counters jsonb, targets jsonb) RETURNS jsonb
    LANGUAGE plpgsql
    AS $$
BEGIN
    RETURN (
        SELECT jsonb_object_agg(key, row_count) FROM (
            SELECT key, (value -> 2)::bigint - (old_counters -> key -> 2)::bigint - (
                SELECT count(DISTINCT new) FROM jsonb_to_recordset(targets) AS target (old jsonb, new jsonb)
                WHERE old -> 'version' = 'null' AND new ->> 'table_id' = key) AS row_count
            FROM jsonb_each(muster.read_table_counters(ARRAY(SELECT jsonb_object_keys(old_counters))::oid[]))
            WHERE value -> 2 <> old_counters -> key -> 2 OFFSET 0) AS own
        WHERE row_count > 0);
END $$;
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
CREATE FUNCTION muster.create_selection(statement jsonb, arguments text[]) RETURNS jsonb
    LANGUAGE plpgsql IMMUTABLE
    AS $$
BEGIN
    RETURN muster.create_key(jsonb_build_object('key', statement -> 'exact_equalities'), arguments)
        - ARRAY(SELECT jsonb_array_elements_text(statement -> 'written'));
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
CREATE FUNCTION muster.describe_effect_scope(statements jsonb) RETURNS jsonb
    LANGUAGE plpgsql
    AS $$
DECLARE
    code text;
    counted_ids oid[];
    inserted_ids oid[];
    sequences record;
BEGIN
    IF statements @> '[{"action": "Call"}]' THEN
        code := muster.read_reachable_code(statements);
        counted_ids := muster.filter_by_schema(muster.list_named_relations(code, '{r, p}'), code);
        inserted_ids := counted_ids;
    ELSE
        SELECT CASE WHEN bool_or(own -> 'row_count' <> 'null' OR own -> 'has_conflict_clause' = 'true') THEN array_agg(DISTINCT id) END,
               array_agg(DISTINCT id) FILTER (WHERE own ->> 'action' = 'Insert')
        INTO counted_ids, inserted_ids
        FROM jsonb_array_elements(statements) AS own, CAST(to_regclass(own ->> 'table') AS oid) AS id WHERE id IS NOT NULL;
        IF counted_ids IS NULL AND NOT statements @> '[{"key": null}]' THEN
            RETURN NULL;
        END IF;
    END IF;
    SELECT array_agg(DISTINCT sequence_id) AS ids, array_agg(DISTINCT sequence_id) FILTER (WHERE NOT is_direct) AS indirect_ids
    INTO sequences FROM unnest(inserted_ids) AS id, muster.list_generated_keys(id) WHERE sequence_id IS NOT NULL;
    RETURN (
        SELECT jsonb_build_object(
            'counted_ids', counted_ids::text, 'counts_every_table', muster.has_dynamic_sql(code),
            'has_members', bool_or(relkind = 'p' OR relhassubclass), 'inserted_ids', inserted_ids::text,
            'sequence_ids', sequences.ids::text, 'indirect_sequence_ids', sequences.indirect_ids::text,
            'names', array_agg(relname ORDER BY relname)::text)
        FROM pg_class WHERE oid = ANY (counted_ids || inserted_ids || sequences.ids));
END $$;
CREATE FUNCTION muster.is_own_error(state text, context text) RETURNS boolean
    LANGUAGE plpgsql
    AS $$
DECLARE
    frame text := split_part(context, E'\n', 1);
    source text;
    condition text;
BEGIN
    IF frame !~ '^[^"]*PL/pgSQL.*\mRAISE\M' THEN
        RETURN state = 'P0004' AND frame ~ '^[^"]*PL/pgSQL.*\mASSERT\M';
    END IF;
    source := muster.find_failed_source(frame);
    IF state !~ '^(0A|2[12F]|3F|42|54|55)' OR source IS NULL OR strpos(source, '''' || state || '''') > 0
        -- The code is computed.
        OR state !~ '^22' AND source ~* 'errcode\s*:?=\s*[^\s'']'
    THEN
        RETURN true;
    END IF;
    FOR condition IN
        SELECT own[1] FROM regexp_matches(source, '(?:\mraise\s+(?:exception\s+)?|errcode\s*:?=\s*'')(\w+_\w+)', 'gi') AS own
    LOOP
        BEGIN
            EXECUTE format('DO %L', format('BEGIN RAISE USING ERRCODE = %L; END', lower(condition)));
        EXCEPTION WHEN OTHERS OR query_canceled OR assert_failure THEN
            IF SQLSTATE = state THEN
                RETURN true;
            END IF;
        END;
    END LOOP;
    RETURN false;
END $$;
CREATE FUNCTION muster.describe_error(state text, message text, context text, is_rejected boolean) RETURNS text
    LANGUAGE sql
    RETURN "left"(CASE WHEN muster.is_own_error(state, context) THEN message WHEN ((state = '42501'::text) AND (message ~~ '%affected by row-level security%'::text)) THEN (message || '; the role of the nodes needs BYPASSRLS'::text) WHEN (("left"(state, 2) = ANY (ARRAY['21'::text, '23'::text, '40'::text, '44'::text, '53'::text, '55'::text, '57'::text])) OR (state = ANY (ARRAY['22001'::text, '22012'::text, '2200H'::text, '42501'::text, '42703'::text, '42804'::text, 'P0002'::text, 'P0003'::text]))) THEN message WHEN (state = ANY (ARRAY['22003'::text, '22008'::text, '22015'::text])) THEN 'a value is out of range'::text WHEN (("left"(state, 2) = '22'::text) OR (is_rejected AND ("left"(state, 2) = ANY (ARRAY['0A'::text, '20'::text, '3F'::text, '42'::text, 'XX'::text])))) THEN 'a value is not valid'::text WHEN ("left"(state, 2) = '42'::text) THEN 'the mutation does not fit the schema of the database'::text WHEN (state = '2D000'::text) THEN 'a procedure of a mutation cannot commit or roll back'::text WHEN ("left"(state, 2) = '54'::text) THEN 'a limit of the database is exceeded'::text ELSE format('the database reported SQLSTATE %s'::text, state) END, 1000);
CREATE FUNCTION muster.describe_object(class_id oid, object_id oid) RETURNS jsonb
    LANGUAGE sql STABLE
    RETURN (SELECT jsonb_build_object('kind', pg_identify_object.type, 'schema', pg_identify_object.schema, 'name', split_part(pg_identify_object.identity, '('::text, 1), 'identity', pg_identify_object.identity) AS jsonb_build_object FROM pg_identify_object(describe_object.class_id, describe_object.object_id, 0) pg_identify_object(type, schema, name, identity));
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
CREATE FUNCTION muster.detect_restore(known_epoch bigint, known_lsn pg_lsn, known_marked_lsn pg_lsn, known_marked_at_us bigint, earlier_epochs bigint[]) RETURNS boolean
    LANGUAGE plpgsql SECURITY DEFINER
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
DECLARE
    current_epoch bigint := muster.get_epoch();
    served_epochs bigint[] := array_remove(known_epoch || earlier_epochs, 0);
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
           epoch IS NULL OR marked_lsn < known_marked_lsn OR pg_last_wal_replay_lsn() < known_lsn AND clock_marks.xmin = own_xid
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
    INSERT INTO muster.earlier_epochs
    SELECT served_epochs[index], unnest(served_epochs[index + 1:]) FROM generate_subscripts(served_epochs, 1) AS index
    ON CONFLICT DO NOTHING;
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
CREATE FUNCTION muster.export_doubtful_keys() RETURNS jsonb
    LANGUAGE sql
    AS $$
    WITH epochs AS (
        SELECT epoch, muster.get_microseconds(marked_at) AS known_at_us, (
            SELECT coalesce(jsonb_object_agg(name, ARRAY[coalesce((
                SELECT last_value::numeric + 1 FROM muster.sequence_marks AS own WHERE sequence_name = name AND own.marked_at <= mark.marked_at
                ORDER BY own.marked_at DESC LIMIT 1), seqmin), coalesce(pg_sequence_last_value(seqrelid), seqmin::numeric - 1)]), '{}')
            FROM pg_sequence JOIN pg_class ON oid = seqrelid, muster.format_relation(seqrelid) AS name
            WHERE seqincrement > 0 AND relpersistence = 'p' AND has_sequence_privilege(seqrelid, 'SELECT, USAGE')
              AND relnamespace IN (SELECT to_regnamespace(quote_ident(schema_name)) FROM muster.tables)) AS key_ranges
        FROM muster.clock_marks AS mark
        WHERE NOT is_start AND EXISTS (SELECT FROM muster.restores WHERE declared_at > greatest(marked_at, now() - interval '30 days'))
          AND epoch NOT IN (SELECT epoch FROM muster.epochs WHERE started_at = pg_postmaster_start_time()
                            AND 'muster.epochs'::regclass = ANY (object_ids))
        UNION ALL TABLE muster.moved_epochs)
    SELECT jsonb_build_object('epochs', ARRAY(SELECT own FROM epochs AS own),
                              'keys', ARRAY(SELECT own FROM muster.replayed_keys AS own WHERE EXISTS (TABLE epochs)))
$$;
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
CREATE FUNCTION muster.filter_by_schema(ids oid[], code text) RETURNS oid[]
    LANGUAGE plpgsql STABLE
    AS $_$
DECLARE
    paths text := concat_ws(' ', current_setting('search_path'), (
        SELECT string_agg(array_to_string(proconfig, ' '), ' ') FROM pg_proc WHERE proname = ANY (ARRAY(SELECT muster.list_words(code)))));
BEGIN
    IF muster.has_dynamic_sql(code) OR code ~* '\m(search_path|set_config|schema)\M' OR paths ~ '\$user' THEN
        RETURN ids;
    END IF;
    RETURN ARRAY(SELECT c.oid FROM pg_class AS c JOIN pg_namespace AS n ON n.oid = relnamespace
                 WHERE c.oid = ANY (ids) AND (relkind = 'p' OR nspname !~ '^[a-z0-9_]+$'
                     OR nspname = ANY (ARRAY(SELECT muster.list_words(code || ' ' || paths))))
                 ORDER BY 1);
END $_$;
CREATE FUNCTION muster.filter_own_xids(xids xid[], insert_counts jsonb) RETURNS xid[]
    LANGUAGE plpgsql SECURITY DEFINER
    SET search_path TO 'pg_catalog', 'pg_temp'
    SET row_security TO 'off'
    SET enable_seqscan TO 'off'
    AS $_$
DECLARE
    deadline timestamptz := clock_timestamp() + interval '2 s';
    own record;
    end_page bigint;
    found_xids xid[];
    own_xids xid[] := '{}';
BEGIN
    PERFORM muster.check_node_role();
    FOR own IN SELECT key::oid::regclass AS table_id, value::bigint AS row_count FROM jsonb_each(insert_counts) LOOP
        end_page := pg_relation_size(own.table_id) / current_setting('block_size')::integer;
        WHILE own.row_count > 0 AND end_page > 0 AND clock_timestamp() < deadline AND NOT own_xids @> xids[2:] LOOP
            EXECUTE format('SELECT ARRAY(SELECT xmin FROM ONLY %s WHERE ctid >= %L AND ctid < %L AND xmin = ANY ($1))',
                           own.table_id, format('(%s,0)', greatest(end_page - 256, 0)), format('(%s,0)', end_page))
            INTO found_xids USING xids;
            own_xids := own_xids || found_xids;
            own.row_count := own.row_count - cardinality(found_xids);
            end_page := end_page - 256;
        END LOOP;
    END LOOP;
    RETURN own_xids;
EXCEPTION WHEN insufficient_privilege OR lock_not_available THEN
    RETURN own_xids;
END $_$;
CREATE FUNCTION muster.find_backup_end(marked_at_us bigint) RETURNS bigint
    LANGUAGE plpgsql STABLE
    AS $$
DECLARE
    -- A server that gets a dump or a moved key, or that is promoted, may have started before the mark.
    next_epoch_us bigint := (
        SELECT min(coalesce(muster.get_epoch_time(epoch), 0)) FROM muster.clock_marks WHERE muster.get_microseconds(marked_at) > marked_at_us);
BEGIN
    RETURN greatest(marked_at_us, (
        SELECT muster.get_microseconds(max(marked_at)) FROM muster.push_marks
        WHERE xmin = own_xid AND muster.get_microseconds(started_at) <= marked_at_us AND muster.get_microseconds(marked_at) < next_epoch_us),
        CASE WHEN current_setting('track_commit_timestamp')::boolean
             THEN least(marked_at_us + 1000000, muster.get_microseconds(pg_postmaster_start_time()), next_epoch_us) END);
END $$;
CREATE FUNCTION muster.find_backup_time() RETURNS timestamp with time zone
    LANGUAGE sql
    AS $$
    SELECT max(marked_at) FROM muster.clock_marks
    WHERE NOT is_start AND (marked_at < (SELECT max(declared_at) FROM muster.restores)) IS NOT FALSE AND epoch <> muster.get_epoch()
$$;
CREATE FUNCTION muster.find_base_column(key pg_attribute) RETURNS name
    LANGUAGE plpgsql STABLE
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $_$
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
END $_$;
CREATE FUNCTION muster.find_claim_readers(mutation_id bigint, OUT all_code text, OUT writing_code text) RETURNS record
    LANGUAGE plpgsql STABLE
    SET search_path TO 'pg_catalog', 'pg_temp'
    SET lock_timeout TO '10ms'
    AS $_$
DECLARE
    statements jsonb := (SELECT m.statements FROM muster.mutations AS m WHERE id = mutation_id);
    own_code text[] := ARRAY(SELECT own ->> 'sql' FROM jsonb_array_elements(statements) AS own);
    has_role boolean := statements #> '{0,role}' <> 'null';
    -- A keyword before a quote ends a literal, as in TG_OP = 'INSERT'. A setting can reach another function.
    write_pattern CONSTANT text := '\m((insert|merge)\M(?!'')[^;]*\minto|delete\M(?!'')[^;]*\mfrom|'
        'update\M(?!'')[^;]*\mset|truncate(?!'')|execute|set_config|set\s+(\w+\s+)?[\w"]+\.\w+)\M';
    writers text[];
    trigger_tables name[];
BEGIN
    -- A function can also pass a claim to another that writes, and so can a statement or a trigger's definition.
    WITH RECURSIVE code AS (SELECT * FROM muster.list_reachable_code(own_code, has_role) WITH ORDINALITY),
    uses AS MATERIALIZED (SELECT ordinality, object_name, muster.list_words(source) AS word FROM code),
    callers AS (
        SELECT ordinality, object_name FROM code WHERE can_write AND source ~* write_pattern
        UNION SELECT uses.ordinality, uses.object_name FROM callers JOIN uses ON word = callers.object_name)
    SELECT string_agg(source, E'\n'), array_agg(DISTINCT source) FILTER (WHERE can_write AND ordinality IN (SELECT ordinality FROM callers)),
           array_agg(DISTINCT object_name) FILTER (WHERE source ~ '^CREATE (CONSTRAINT )?TRIGGER ')
    INTO all_code, writers, trigger_tables FROM code;
    IF all_code IS NULL OR NOT muster.may_read_claims(all_code) THEN
        SELECT '', '' INTO all_code, writing_code;
        RETURN;
    END IF;
    IF cardinality(writers) > 0 THEN
        writers := writers || ARRAY(SELECT own ->> 'sql' FROM jsonb_array_elements(statements) AS own WHERE own ->> 'action' = 'Call')
            || ARRAY(SELECT match[1] FROM regexp_matches(all_code, '^CREATE .*TRIGGER .* EXECUTE FUNCTION [^(]*(\(.+\))$', 'gn') AS match);
    END IF;
    SELECT coalesce(string_agg(source, E'\n'), '') INTO writing_code FROM muster.list_reachable_code(writers, has_role, trigger_tables);
EXCEPTION WHEN lock_not_available THEN
    all_code := NULL;
END $_$;
CREATE FUNCTION muster.find_failed_source(context text) RETURNS text
    LANGUAGE plpgsql STABLE
    AS $$
DECLARE
    line text;
    source text;
BEGIN
    FOREACH line IN ARRAY string_to_array(context, E'\n') LOOP
        SELECT string_agg(coalesce(pg_get_function_sqlbody(oid), prosrc), E'\n') INTO source FROM pg_proc AS own
        WHERE oid >= 16384 AND pronamespace <> 'muster'::regnamespace AND CASE
            WHEN prolang = (SELECT oid FROM pg_language WHERE lanname = 'sql') THEN muster.has_quoted_name(line, proname)
            ELSE strpos(line, 'PL/pgSQL') > 0 AND strpos(line, quote_ident(proname) || '(') > 0 AND muster.has_word(line, proname) END;
        EXIT WHEN source IS NOT NULL;
    END LOOP;
    RETURN source;
END $$;
CREATE FUNCTION muster.find_first_ranges(mutation_id bigint, arguments text[], argument_offset integer, checks jsonb) RETURNS jsonb
    LANGUAGE plpgsql
    AS $$
DECLARE
    scope jsonb := muster.get_cached_state(mutation_id) -> 'effect_scope';
    own record;
    probed_effect jsonb;
    probed_range jsonb;
    first_key bigint;
    ranges jsonb := '{}';
    indirect_ids text[];
BEGIN
    FOR own IN
        SELECT seqrelid AS id, name, CASE seqcache WHEN 1 THEN (range -> 0)::bigint END AS first_key, (range -> 1)::bigint AS last_key
        FROM pg_sequence, muster.format_relation(seqrelid) AS name, jsonb_extract_path(checks, 'effect', 'sequences', name) AS range
        WHERE seqrelid = ANY ((scope ->> 'sequence_ids')::oid[]) AND range IS NOT NULL ORDER BY seqrelid
    LOOP
        CONTINUE WHEN NOT muster.lock_sequence(own.id);
        first_key := own.last_key;
        IF own.first_key IS DISTINCT FROM own.last_key THEN
            probed_range := muster.probe_ranges(mutation_id, arguments, argument_offset, checks, '{}') -> 'sequences' -> own.name;
            first_key := own.last_key - ((probed_range -> 1)::bigint - (probed_range -> 0)::bigint);
            CONTINUE WHEN (first_key IN (own.first_key, own.last_key)) IS NOT TRUE;
        END IF;
        IF muster.are_keys_free(own.id, (scope ->> 'inserted_ids')::oid[], first_key, own.last_key) THEN
            ranges[own.id::text] := to_jsonb(ARRAY[first_key, own.last_key]);
        END IF;
    END LOOP;
    -- Only an attempt shows whether a key that is computed from a sequence's value is free.
    indirect_ids := ARRAY(SELECT id FROM unnest((scope ->> 'indirect_sequence_ids')::text[]) AS id WHERE ranges ? id);
    IF indirect_ids <> '{}' THEN
        probed_effect := muster.probe_ranges(mutation_id, arguments, argument_offset, checks, ranges);
        IF probed_effect IS NULL OR probed_effect -> 'counts' IS DISTINCT FROM checks #> '{effect,counts}' THEN
            RETURN ranges - indirect_ids;
        END IF;
    END IF;
    RETURN ranges;
END $$;
CREATE FUNCTION muster.find_increments(mutation_id bigint, arguments text[], argument_offset integer, checks jsonb, targets jsonb) RETURNS jsonb
    LANGUAGE plpgsql
    AS $$
DECLARE
    own record;
    row_id text;
    row_ids text[];
    increments jsonb := '{}';
BEGIN
    FOR own IN
        SELECT name, jsonb_agg(change) AS changes FROM muster.list_changed_numbers(targets) AS change
        GROUP BY (target ->> 'table')::regclass, name
    LOOP
        FOR factor IN -1 .. 1 BY 2 LOOP
            row_ids := muster.probe_increments(mutation_id, arguments, argument_offset, checks, own.name, own.changes, factor);
            FOREACH row_id IN ARRAY row_ids LOOP
                increments[row_id] := coalesce(increments -> row_id, '[]') || to_jsonb(own.name);
            END LOOP;
            EXIT WHEN cardinality(row_ids) = jsonb_array_length(own.changes);
        END LOOP;
    END LOOP;
    RETURN increments;
END $$;
CREATE FUNCTION muster.find_known_time(known_epoch bigint, known_lsn numeric, trusts_recovery boolean DEFAULT false) RETURNS bigint
    LANGUAGE plpgsql
    AS $$
DECLARE
    known_at_us bigint := coalesce(
        (SELECT muster.get_microseconds(marked_at) FROM muster.clock_marks WHERE epoch = known_epoch AND NOT is_start),
        muster.get_epoch_time(known_epoch), muster.get_microseconds(muster.find_backup_time()), 0);
    last_mark record;
BEGIN
    IF known_epoch IN (SELECT epoch FROM muster.moved_epochs) THEN
        RETURN (SELECT own.known_at_us FROM muster.moved_epochs AS own WHERE epoch = known_epoch);
    END IF;
    SELECT *, xmin INTO last_mark FROM muster.clock_marks
    WHERE NOT is_start AND muster.get_microseconds(marked_at) <= known_at_us ORDER BY marked_at DESC LIMIT 1;
    RETURN CASE WHEN last_mark.epochs_id <> 'muster.epochs'::regclass OR NOT last_mark.xmin = last_mark.own_xid
        OR known_lsn IS NULL AND last_mark.epoch <> known_epoch
        OR muster.get_epoch_time(known_epoch) IS NOT NULL AND NOT EXISTS (SELECT FROM muster.clock_marks WHERE epoch = known_epoch)
        OR EXISTS (SELECT FROM muster.detected_restores WHERE epoch = known_epoch)
        OR known_lsn > least(muster.get_start_lsn(), (
            SELECT min(start_lsn) FROM muster.clock_marks WHERE muster.get_microseconds(marked_at) > known_at_us)) - '0/0'
        OR NOT trusts_recovery AND last_mark.marked_lsn IS NOT NULL AND (known_lsn > last_mark.marked_lsn - '0/0') IS NOT FALSE
           AND known_epoch NOT IN (TABLE muster.complete_epochs UNION ALL SELECT epoch FROM muster.epochs)
        OR muster.is_restore_declared(known_at_us)
    THEN known_at_us END;
END $$;
CREATE FUNCTION muster.find_missing_label(message text, OUT enum_name text, OUT label text) RETURNS record
    LANGUAGE plpgsql
    AS $$
BEGIN
    SELECT typname, substr(message, length(parts[1]) + 1, greatest(length(message) - length(parts[1] || parts[2]), 0))
    INTO enum_name, label FROM pg_type, LATERAL (SELECT CASE WHEN typtype = 'e' AND strpos(message, typname) > 0
        THEN string_to_array(muster.provoke_input_error('muster_label', oid, '22P02'), 'muster_label') END) AS template (parts)
    WHERE starts_with(message, parts[1]) AND right(message, length(parts[2])) = parts[2];
END $$;
CREATE FUNCTION muster.find_other_changes(attempt jsonb) RETURNS jsonb
    LANGUAGE plpgsql STABLE
    AS $$
DECLARE
    counts jsonb := attempt -> 'counts';
    versions text[] := ARRAY(SELECT value #>> '{old,version}' FROM jsonb_array_elements(attempt -> 'targets'));
    -- A stack, so the scans run last.
    searches jsonb[] := ARRAY(SELECT jsonb_build_object('table', key) FROM jsonb_each(counts)
                              WHERE (pg_relation_size(key::oid) > (attempt ->> 'scan_size_max')::bigint) IS NOT TRUE);
    search_count integer;
    search jsonb;
    searched_id text;
    candidate record;
    present record;
    changed jsonb[] := '{}';
BEGIN
    searches := searches || ARRAY(
        SELECT DISTINCT unnest(muster.list_linked_searches((own ->> 'table')::regclass, own -> state -> 'content', counts))
        FROM jsonb_array_elements(attempt -> 'targets') AS own, unnest('{old,new}'::text[]) AS state
        WHERE counts <> '{}') || ARRAY(SELECT jsonb_array_elements(attempt -> 'searches'));
    search_count := cardinality(searches);
    WHILE search_count > 0 LOOP
        searched_id := searches[search_count] ->> 'table';
        search_count := search_count - 1;
        CONTINUE WHEN NOT counts ? searched_id;
        FOR candidate IN SELECT * FROM muster.list_candidates(searches[search_count + 1]) LOOP
            CONTINUE WHEN candidate.version = ANY (versions);
            present := muster.read_target(candidate.target, false);
            CONTINUE WHEN present.version = candidate.version;
            CONTINUE WHEN NOT muster.is_own_version(present.row_xid);
            changed := changed || (candidate.target - 'row_xid' || jsonb_build_object('old', jsonb_build_object(
                'row_id', present.row_id, 'content', candidate.content, 'value_hashes', muster.hash_values(candidate.content),
                'row_xid', candidate.target -> 'row_xid', 'table_id', searched_id, 'version', candidate.version)));
            versions := versions || candidate.version;
            counts := jsonb_strip_nulls(
                counts || jsonb_build_object(searched_id, nullif((counts -> searched_id)::bigint - 1, 0)));
            FOREACH search IN ARRAY
                muster.list_linked_searches((candidate.target ->> 'table')::regclass, candidate.content, counts)
            LOOP
                search_count := search_count + 1;
                searches[search_count] := search;
            END LOOP;
            EXIT WHEN NOT counts ? searched_id;
        END LOOP;
    END LOOP;
    RETURN attempt || jsonb_build_object('counts', counts, 'found', coalesce(attempt -> 'found', '[]') || to_jsonb(changed));
END $$;
CREATE FUNCTION muster.get_microseconds(instant timestamp with time zone) RETURNS bigint
    LANGUAGE sql IMMUTABLE
    RETURN ((EXTRACT(epoch FROM (instant - '1970-01-01 00:00:00+00'::timestamp with time zone)) * (1000000)::numeric))::bigint;
CREATE FUNCTION muster.is_xid_before(row_xid xid, next_xid bigint) RETURNS boolean
    LANGUAGE sql STABLE
    RETURN (((((row_xid)::text)::bigint - next_xid) & '4294967295'::bigint) > (((((pg_snapshot_xmax(pg_current_snapshot()))::text)::bigint - next_xid) & '4294967295'::bigint) + 1000000));
SET default_tablespace = '';
SET default_table_access_method = heap;
CREATE TABLE muster.clock_marks (
    epoch bigint NOT NULL,
    is_start boolean NOT NULL,
    marked_at timestamp with time zone NOT NULL,
    next_xid bigint NOT NULL,
    own_xid xid DEFAULT (pg_current_xact_id())::xid NOT NULL,
    start_lsn pg_lsn,
    marked_lsn pg_lsn,
    epochs_id oid
);
CREATE TABLE muster.load_marks (
    table_id oid NOT NULL,
    next_xid bigint NOT NULL,
    own_xid xid DEFAULT (pg_current_xact_id())::xid NOT NULL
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
CREATE FUNCTION muster.find_version_time(row_xid xid, table_id oid) RETURNS bigint
    LANGUAGE sql STABLE
    RETURN muster.get_microseconds(LEAST(CASE WHEN (current_setting('track_commit_timestamp'::text))::boolean THEN pg_xact_commit_timestamp(row_xid) ELSE NULL::timestamp with time zone END, (SELECT min(marks.marked_at) AS min FROM (SELECT clock_marks.marked_at, clock_marks.next_xid FROM muster.clock_marks WHERE (clock_marks.xmin = clock_marks.own_xid) UNION ALL SELECT push_marks.marked_at, push_marks.next_xid FROM muster.push_marks WHERE (push_marks.xmin = push_marks.own_xid) UNION ALL SELECT (SELECT COALESCE(max(clock_marks.marked_at), '1970-01-02 00:00:00+00'::timestamp with time zone) AS "coalesce" FROM muster.clock_marks WHERE (NOT (clock_marks.xmin = clock_marks.own_xid))) AS "coalesce", own.next_xid FROM muster.load_marks own WHERE ((own.table_id = find_version_time.table_id) AND (own.xmin = own.own_xid))) marks WHERE (muster.is_xid_before(find_version_time.row_xid, marks.next_xid) AND ((((pg_snapshot_xmax(pg_current_snapshot()))::text)::bigint - marks.next_xid) < '2147483648'::bigint)))));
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
CREATE FUNCTION muster.format_column_lists(statements jsonb) RETURNS text[]
    LANGUAGE sql STABLE
    RETURN ARRAY(SELECT (SELECT (('('::text || string_agg(quote_ident((columns.attname)::text), ', '::text ORDER BY columns.attnum)) || ')'::text) FROM (SELECT pg_attribute.attname, pg_attribute.attnum FROM pg_attribute WHERE ((pg_attribute.attrelid = (to_regclass((s.statement ->> 'table'::text)))::oid) AND (pg_attribute.attnum > 0) AND (NOT pg_attribute.attisdropped)) ORDER BY pg_attribute.attnum LIMIT COALESCE(((s.statement ->> 'unlisted_count'::text))::integer, 0)) columns) FROM jsonb_array_elements(format_column_lists.statements) WITH ORDINALITY s(statement, number) ORDER BY s.number);
CREATE FUNCTION muster.format_condition(columns jsonb) RETURNS text
    LANGUAGE sql IMMUTABLE
    RETURN (SELECT COALESCE(string_agg(format('%I = %L'::text, jsonb_each_text.key, jsonb_each_text.value), ' AND '::text), 'true'::text) AS "coalesce" FROM jsonb_each_text(format_condition.columns) jsonb_each_text(key, value));
CREATE FUNCTION muster.format_equalities(relation jsonb, arguments text[]) RETURNS text
    LANGUAGE sql IMMUTABLE
    AS $$
    SELECT muster.format_condition(muster.create_key(jsonb_build_object('key', relation -> 'exact_equalities'), arguments))
$$;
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
        SELECT c.oid::regclass::text AS name, relname, muster.format_traced_relation(c.oid, rejected_rows, has_role) AS query
        FROM pg_class AS c WHERE c.oid <> relation_id AND c.oid = ANY (ARRAY(
            SELECT refobjid FROM pg_depend WHERE (classid, objid, refclassid) = ('pg_rewrite'::regclass, rule_id, 'pg_class'::regclass)))
    LOOP
        CONTINUE WHEN input.query IS NULL;
        pattern := '(?<=[ (])' || regexp_replace(replace(input.name, '%', '%%'), '[[:punct:]]', '\\\&', 'g');
        -- A view reads with the policies of its owner, and a materialized view has older rows.
        IF has_role OR (SELECT relkind <> 'v' FROM pg_class WHERE oid = relation_id) OR definition !~ pattern
            OR regexp_count(definition, pattern) <> regexp_count(regexp_replace(definition, '''[^'']*''', '', 'g'), pattern)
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
CREATE FUNCTION muster.get_cached_state(mutation_id bigint) RETURNS jsonb
    LANGUAGE plpgsql
    AS $$BEGIN IF mutation_id <= '-7554267749841195131'::bigint THEN
IF mutation_id = '-7554267749841195131'::bigint THEN RETURN muster.cache_state('-7554267749841195131', 'muster.mutations'::regclass, 'public.tickets'::regclass); END IF;
ELSE
IF mutation_id = '4049339032466293199'::bigint THEN RETURN muster.cache_state('4049339032466293199', 'muster.mutations'::regclass, 'public.tickets'::regclass); END IF;
END IF;
 RETURN muster.read_state(mutation_id); END$$;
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
CREATE FUNCTION muster.get_function_code(routine pg_proc) RETURNS text
    LANGUAGE sql STABLE
    RETURN concat_ws('
'::text, COALESCE(pg_get_function_sqlbody((routine).oid), (routine).prosrc), pg_get_expr((routine).proargdefaults, (0)::oid));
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
CREATE FUNCTION muster.get_root_id(table_id oid) RETURNS oid
    LANGUAGE sql STABLE
    RETURN COALESCE((pg_partition_root((table_id)::regclass))::oid, table_id);
CREATE FUNCTION muster.get_row_id(root regclass, columns jsonb, OUT row_id bytea) RETURNS bytea
    LANGUAGE plpgsql
    SET "TimeZone" TO 'UTC'
    SET extra_float_digits TO '1'
    SET "IntervalStyle" TO 'postgres'
    AS $$
BEGIN
    -- The column's type gives each key one text.
    EXECUTE (SELECT format('SELECT sha256(convert_to(concat(%L, jsonb_build_array(%s)), ''UTF8''))',
                           (pg_identify_object('pg_class'::regclass, root, 0)).identity,
                           string_agg(format('%L::%s', value, format_type(atttypid, atttypmod)), ', ' ORDER BY key))
             FROM jsonb_each_text(columns) JOIN pg_attribute ON attrelid = root AND attname = key::name)
    INTO row_id;
END $$;
CREATE FUNCTION muster.get_start_lsn() RETURNS pg_lsn
    LANGUAGE sql
    AS $$
    SELECT coalesce(pg_last_wal_replay_lsn(), (
        SELECT CASE WHEN epoch NOT IN (SELECT epoch FROM muster.epochs) THEN marked_lsn END FROM muster.clock_marks
        WHERE NOT is_start AND marked_at < pg_postmaster_start_time() ORDER BY marked_at DESC LIMIT 1), checkpoint_lsn)
    FROM pg_control_checkpoint()
$$;
CREATE FUNCTION muster.get_state(mutation_id bigint, is_shared boolean) RETURNS jsonb
    LANGUAGE plpgsql
    AS $$
DECLARE
    state jsonb;
BEGIN
    state := muster.get_cached_state(mutation_id);
    IF state ->> 'name_version' <> muster.read_name_version(
        (state ->> 'words')::name[], (state -> 'has_application_calls')::boolean)
        OR is_shared AND state #>> '{leading_proof,version}' <> muster.read_proof_version(state -> 'leading_proof')
    THEN
        DISCARD PLANS;
        state := muster.get_cached_state(mutation_id);
    END IF;
    IF state ? 'change' THEN
        RAISE USING ERRCODE = state #>> '{change,code}', MESSAGE = state #>> '{change,message}';
    ELSIF state -> 'may_hide_types' = 'true' THEN
        state['column_version'] := to_jsonb(muster.read_column_version());
    END IF;
    RETURN state;
EXCEPTION WHEN OTHERS OR query_canceled THEN
    RAISE USING ERRCODE = SQLSTATE, MESSAGE = muster.describe_error(SQLSTATE, SQLERRM, '', false),
                DETAIL = SQLERRM, CONSTRAINT = 'muster_wait';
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
CREATE FUNCTION muster.has_caused_violation(statements jsonb, schema_record jsonb, state text, context text, failed_schema text, failed_table text, failed_column text, failed_constraint text) RETURNS boolean
    LANGUAGE plpgsql
    AS $$
DECLARE
    failed record;
    statement jsonb;
    numbers smallint[];
    is_validated boolean := true;
    violated record;
    -- If a trigger or a function wrote the row: the statement of PL/pgSQL that `context` quotes, or else its source.
    code text := muster.find_failed_source(context);
BEGIN
    SELECT c.oid, relkind, relnamespace INTO failed
    FROM pg_class AS c JOIN pg_namespace AS n ON n.oid = relnamespace
    WHERE nspname = failed_schema::name AND relname = failed_table::name;
    -- A row for which there is no partition violates no named constraint.
    IF state = '23514' AND failed_constraint = '' AND failed.relkind = 'p' THEN
        RETURN false;
    END IF;
    IF code IS NOT NULL THEN
        code := coalesce(substring(lower(regexp_replace(context, '\n[^\n]*PL/pgSQL.*', ''))
                                   FROM '^[^\n"\u00ab\u00bb]*["\u00ab\u00bb]\s*((?:insert|update|merge|with)\M.*)'), code);
    END IF;
    SELECT own INTO statement FROM jsonb_array_elements(statements) AS own
    WHERE code IS NULL AND own ->> 'action' <> 'Delete'
      AND to_regclass(own ->> 'table') IN (SELECT failed.oid UNION SELECT pg_partition_ancestors(failed.oid))
    ORDER BY own -> 'assigned' ? failed_column DESC LIMIT 1;
    IF state = '23505' THEN
        SELECT indkey INTO numbers FROM pg_index JOIN pg_class AS i ON i.oid = indexrelid
        WHERE indrelid = failed.oid AND relname = failed_constraint::name AND indexprs IS NULL;
    END IF;
    IF statement IS NULL AND state = '23502' THEN
        -- A domain's error names no table, and muster.has_failing_default has excluded the defaults.
        RETURN failed_table = '' OR muster.has_word(code, failed_column)
            -- The action SET NULL or SET DEFAULT of a foreign key.
            OR split_part(context, E'\n', 1) ~ 'UPDATE ONLY .* = (NULL|DEFAULT)' AND strpos(context, '"' || failed_column || '" = ') > 0
            -- An insert without a column list.
            OR code ~* '\minsert\s+into\s+[\w."]+(\s+as\s+[\w"]+)?[\s(]+(values|select|overriding|with|table)\M'
            AND schema_record -> 'required' -> (
                SELECT relname::text FROM pg_class WHERE oid = coalesce(pg_partition_root(failed.oid), failed.oid)) ? failed_column;
    ELSIF statement IS NULL OR state = '23505' AND statement ->> 'action' = 'Update' THEN
        -- A new value of a sequence repeats another only if the sequence is behind its table.
        IF state = '23505' AND EXISTS (
            SELECT FROM (SELECT failed.oid UNION SELECT pg_partition_ancestors(failed.oid)) AS tables (id),
                muster.list_drawn_values(id) AS drawn, pg_attribute AS own, pg_attribute AS indexed
            WHERE (own.attrelid, own.attnum) = (id, drawn.number) AND (indexed.attrelid, indexed.attname) = (failed.oid, own.attname)
              AND indexed.attnum = ANY (numbers))
        THEN
            RETURN false;
        ELSIF statement IS NULL THEN
            -- The row may be older than a constraint that is not validated.
            RETURN code IS NULL OR code !~ '^update\M' OR NOT EXISTS (
                SELECT FROM pg_constraint WHERE conrelid = failed.oid AND conname = failed_constraint::name AND NOT convalidated
                AND NOT EXISTS (SELECT FROM pg_attribute
                                WHERE attrelid = conrelid AND attnum = ANY (conkey) AND muster.has_word(code, attname)));
        END IF;
    ELSIF state NOT IN ('23502', '23505') THEN
        SELECT conkey, convalidated INTO numbers, is_validated FROM pg_constraint
        WHERE conrelid = failed.oid AND conname = failed_constraint::name;
    END IF;
    SELECT array_agg(attname::text) AS names, bool_or(attgenerated <> '') AS is_generated,
           array_agg(attname::text) FILTER (WHERE attidentity <> '' OR muster.calls_nextval(pg_get_expr(adbin, adrelid))) AS serial_names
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
            THEN false
        WHEN state IN ('23503', '23505') THEN true
        -- A BEFORE ROW trigger may have computed the values from the mutation's.
        ELSE is_validated AND EXISTS (
            SELECT FROM pg_trigger WHERE tgrelid = failed.oid AND tgtype & 3 = 3 AND (
                tgtype & CASE statement ->> 'action' WHEN 'Insert' THEN 4 ELSE 16 END <> 0
                -- An upsert may have inserted its row, so an update trigger counts only if it names the column.
                OR statement -> 'updated' <> '[]' AND tgtype & 16 <> 0 AND EXISTS (
                    SELECT FROM pg_attribute, muster.append_called_code(
                        substring(pg_get_triggerdef(pg_trigger.oid) FROM ' EXECUTE FUNCTION (.*)')) AS source
                    WHERE attrelid = failed.oid AND attname = ANY (violated.names) AND muster.has_word(source, attname)
                      AND (atthasdef OR state <> '23502'))))
    END;
END $$;
CREATE FUNCTION muster.has_changed_input(mutation_id bigint, arguments text[], checks jsonb, names text[]) RETURNS boolean
    LANGUAGE plpgsql STABLE
    AS $_$
DECLARE
    statements jsonb := (SELECT m.statements FROM muster.mutations AS m WHERE id = mutation_id);
    column_names text[] := ARRAY(SELECT regexp_replace(name, '^(statement )?\d+ ', '') FROM unnest(names) AS name);
    -- Any claim of the statement can choose a source's row, unless the arguments give its key.
    inputs text[] := ARRAY(
        SELECT CASE WHEN EXISTS (SELECT FROM jsonb_array_elements(own -> 'sources') AS source
                                 WHERE muster.has_unique_key(to_regclass(source ->> 'table'), source -> 'columns') IS NOT TRUE)
                    THEN statement ELSE own END ->> 'sql'
        FROM jsonb_array_elements(statements) AS statement, jsonb_array_elements(statement -> 'inputs') AS own
        WHERE own ->> 'column' = ANY (column_names));
    code text;
BEGIN
    IF EXISTS (
        SELECT FROM jsonb_array_elements_text(checks -> 'recorded_arguments') WITH ORDINALITY AS r (argument, number), unnest(inputs) AS input
        WHERE argument IS DISTINCT FROM arguments[number] AND input ~ ('\$' || number || '\M'))
    THEN
        RETURN true;
    ELSIF checks ->> 'recorded_claims' IS NULL THEN
        RETURN false;
    END IF;
    SELECT string_agg(source, ' ') INTO code FROM muster.list_reachable_code(inputs || ARRAY(
        SELECT input FROM jsonb_array_elements(statements) AS own
        JOIN pg_attribute ON attrelid = to_regclass(own ->> 'table') AND attname = ANY (column_names)
        JOIN pg_type AS t ON t.oid = atttypid, LATERAL (
            SELECT typdefault UNION ALL SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE (adrelid, adnum) = (attrelid, attnum)
            -- A trigger that checks a claim often also stamps the row with a time or a random id.
            UNION ALL SELECT prosrc FROM pg_trigger JOIN pg_proc AS p ON p.oid = tgfoid
            WHERE tgrelid = attrelid AND tgtype & 3 = 3 AND typcategory <> 'D' AND typname <> 'uuid' AND EXISTS (
                SELECT FROM regexp_matches(prosrc, '\mnew\.(?:"[^"]+"|\w+)\s*:?=|\minto(?:\s+strict)?\s+(?:[\w."]+\s*,\s*)*[\w."]+', 'gi') AS assignment
                WHERE muster.has_word(assignment[1], attname))
        ) AS i (input) WHERE input IS NOT NULL), false);
    RETURN muster.may_read_claims(code) AND EXISTS (
        SELECT FROM unnest(muster.list_differences((checks ->> 'recorded_claims')::jsonb, current_setting('request.jwt.claims')::jsonb)) AS claim
        WHERE muster.has_word(code, claim));
END $_$;
CREATE FUNCTION muster.has_complex_column(table_id oid) RETURNS boolean
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
    RETURN EXISTS (
        SELECT FROM pg_attribute JOIN pg_type AS own ON own.oid = atttypid JOIN pg_type AS t ON t.oid IN (own.oid, own.typelem)
        WHERE attrelid = table_id AND t.oid >= 10000 AND t.typtype NOT IN ('b', 'e'));
END $$;
CREATE FUNCTION muster.has_dynamic_sql(code text) RETURNS boolean
    LANGUAGE sql IMMUTABLE
    RETURN (code ~* '\mexecute\M'::text);
CREATE FUNCTION muster.has_failing_default(statements jsonb, source text, state text, message text) RETURNS boolean
    LANGUAGE plpgsql
    AS $$
DECLARE
    declaration text;
BEGIN
    FOR declaration IN
        SELECT concat_ws(' := ', format_type(atttypid, atttypmod),
                         coalesce(pg_get_expr(adbin, adrelid), pg_get_expr(typdefaultbin, 0), 'NULL'))
        FROM (
            SELECT to_regclass(own ->> 'table'), own ->> 'action' = 'Insert', own #> '{names,words}' ?| '{default,conflict}',
                   own -> 'assigned'
            FROM jsonb_array_elements(statements) AS own
            UNION ALL
            SELECT oid, own[2] IS NOT NULL, own[2] IS NULL, to_jsonb(regexp_split_to_array(lower(own[2]), '[\s",()]+'))
            FROM regexp_matches(source, '\minsert\s+into\s+(?:[\w"]+\.)?"?(\w+)"?\s*(\([^)]*\))?', 'gi') AS own
            JOIN pg_class ON relname IN (own[1], lower(own[1]))
        ) AS targets (id, is_insert, may_name_default, assigned)
        JOIN pg_attribute ON attrelid = id AND attnum > 0
        JOIN pg_type AS t ON t.oid = atttypid
        LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum)
        WHERE attgenerated = '' AND (may_name_default AND (atthasdef OR typdefaultbin IS NOT NULL)
                                     OR is_insert AND NOT assigned ? attname AND (atthasdef OR typtype = 'd')
                                     -- An insert without a column list may omit the last columns.
                                     OR assigned IS NULL AND typtype = 'd')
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
CREATE FUNCTION muster.has_natural_key(table_id oid, counts_uuids boolean) RETURNS boolean
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
    RETURN (
        SELECT bool_and(attidentity = '' AND (pg_get_expr(adbin, 0) ~* 'nextval|random|uuid_generate|uuidv') IS NOT TRUE AND (
            counts_uuids OR atttypid <> 'uuid'::regtype
            OR EXISTS (SELECT FROM pg_constraint WHERE conrelid = table_id AND contype = 'f' AND attnum = ANY (conkey))))
        FROM pg_constraint JOIN pg_attribute ON attrelid = conrelid AND attnum = ANY (conkey)
        LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum) AND attgenerated = ''
        WHERE conrelid = table_id AND contype = 'p');
END $$;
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
CREATE FUNCTION muster.has_only_plain_statements(code text) RETURNS boolean
    LANGUAGE sql IMMUTABLE
    RETURN ((code !~ '""|[^[:ascii:]]'::text) AND (code !~* '\m(current_(date|time|timestamp)|localtime(stamp)?|[xc](min|max)|pg_\w+|muster|information_schema)\M'::text) AND (regexp_replace(code, '\m(do\s+nothing|do\s+update\s+set|update(\s+[\w."]+){1,4}\s+set|raise\s+exception)\M'::text, ' '::text, 'gi'::text) !~* '(?<!\.)\m(abort|alter|analy[sz]e|call|checkpoint|close|cluster|comment|commit|copy|create|(ref)?cursor|deallocate|discard|do|drop|exception|execute|explain|fetch|grant|import|(un)?listen|load|lock|move|notify|open|prepare|reassign|refresh|reindex|release|reset|revoke|rollback|savepoint|security|set|show|tablesample|temp(orary)?|truncate|vacuum)\M'::text));
CREATE FUNCTION muster.has_quoted_name(message text, name text) RETURNS boolean
    LANGUAGE sql IMMUTABLE
    RETURN ((name <> ''::text) AND (strpos(lower(message), lower(name)) > 0) AND (strpos(lower(regexp_replace(message, '\s?[\u00ab\u00bb\u201c-\u201e\u300c\u300d]\s?'::text, '"'::text, 'g'::text)), lower((('"'::text || name) || '"'::text))) > 0));
CREATE FUNCTION muster.has_shareable_target(statement jsonb) RETURNS boolean
    LANGUAGE plpgsql STABLE
    AS $$
DECLARE
    table_id oid := to_regclass(statement ->> 'table');
BEGIN
    RETURN muster.is_shareable_expression(muster.list_table_expressions(statement, '{}'))
        AND NOT EXISTS (
            SELECT FROM pg_trigger JOIN pg_proc AS p ON p.oid = tgfoid
            WHERE tgrelid = table_id AND tgtype & muster.get_events(statement) <> 0 AND NOT muster.is_checking_trigger(tgisinternal, proname))
        AND (statement ->> 'action' = 'Delete' OR NOT muster.has_complex_column(table_id));
END $$;
CREATE FUNCTION muster.has_shareable_text(statement jsonb, binding jsonb) RETURNS boolean
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
    RETURN to_regclass(statement ->> 'table') IS NOT NULL AND statement -> 'role' = 'null'
        AND statement #> '{names,has_time_literal}' = 'false' AND binding -> 'is_shareable' = 'true' AND NOT EXISTS (
            SELECT FROM jsonb_array_elements(binding -> 'tables') AS own WHERE NOT muster.is_plain_table(to_regclass(own ->> 'identity')));
END $$;
CREATE FUNCTION muster.has_table_column(usage jsonb) RETURNS boolean
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
    RETURN (SELECT bool_and(relkind IN ('r', 'p')) IS TRUE FROM jsonb_array_elements_text(usage -> 'tables') AS name
            JOIN pg_class AS own ON own.oid = to_regclass(name) JOIN pg_attribute ON attrelid = own.oid AND attname = (usage ->> 'column')::name);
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
CREATE FUNCTION muster.has_unreadable_argument(state text, message text, arguments text[]) RETURNS boolean
    LANGUAGE plpgsql
    AS $$
BEGIN
    RETURN EXISTS (
        SELECT FROM pg_type WHERE oid >= 16384 AND typtype = 'b' AND typelem = 0 AND (
            state = '42601' AND muster.has_word(regexp_replace(message, '".*"', ''), typname) AND NOT muster.has_quoted_name(message, typname)
            OR EXISTS (
                SELECT FROM (SELECT unnest(arguments) UNION ALL
                             SELECT regexp_replace(own[1], '\\(.)', '\1', 'g')
                             FROM unnest(arguments) AS argument, regexp_matches(argument, '"((?:[^"\\]|\\.)*)"', 'g') AS own
                             LIMIT 200) AS inputs (input)
                WHERE muster.provoke_input_error(input, oid, state) = message)));
END $$;
CREATE FUNCTION muster.has_word(content text, word text) RETURNS boolean
    LANGUAGE sql IMMUTABLE
    RETURN ((strpos(lower(content), lower(word)) > 0) AND (content ~* format('(?<![\w$])%s(?![\w$])'::text, regexp_replace(word, '[[:punct:]]'::text, '\\\&'::text, 'g'::text))));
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
CREATE FUNCTION muster.hash_values(content jsonb) RETURNS jsonb
    LANGUAGE plpgsql IMMUTABLE
    AS $$
BEGIN
    RETURN (SELECT jsonb_object_agg(name, hashtextextended(value::text COLLATE "C", 0)) FROM jsonb_each(content) AS c (name, value));
END $$;
CREATE FUNCTION muster.import_doubtful_keys(content jsonb) RETURNS void
    LANGUAGE sql
    AS $$
    INSERT INTO muster.moved_epochs SELECT * FROM jsonb_populate_recordset(NULL::muster.moved_epochs, content -> 'epochs')
    WHERE epoch NOT IN (SELECT epoch FROM muster.clock_marks)
    ON CONFLICT (epoch) DO UPDATE SET key_ranges = greatest(moved_epochs.key_ranges, excluded.key_ranges);
    INSERT INTO muster.replayed_keys SELECT * FROM jsonb_populate_recordset(NULL::muster.replayed_keys, content -> 'keys')
    ON CONFLICT DO NOTHING;
$$;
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
        SELECT FROM pg_attribute AS other JOIN pg_type AS t ON t.oid = atttypid
        WHERE attrelid = key.attrelid AND attnum > 0 AND typcategory IN ('N', 'S') AND muster.find_base_column(other) = key.attname);
END $$;
CREATE FUNCTION muster.is_checking_trigger(is_internal boolean, function_name name) RETURNS boolean
    LANGUAGE sql IMMUTABLE
    RETURN (is_internal AND (function_name ~ '^(RI_FKey_(check|noaction|restrict)_|unique_key_recheck$)'::text));
CREATE FUNCTION muster.is_guarded_version(relation jsonb, name text, is_incremented boolean) RETURNS boolean
    LANGUAGE sql IMMUTABLE
    AS $$
    SELECT CASE WHEN muster.is_version_name(name) THEN relation -> 'compared' ? name ELSE is_incremented AND relation -> 'equated' ? name END
$$;
CREATE FUNCTION muster.is_shareable_expression(tree text) RETURNS boolean
    LANGUAGE plpgsql STABLE
    AS $$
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
CREATE FUNCTION muster.is_leading_expression(tree text) RETURNS boolean
    LANGUAGE sql STABLE
    RETURN muster.is_shareable_expression(regexp_replace(tree, 'NEXTVALUEEXPR |:funcid 1574 '::text, ''::text, 'g'::text));
CREATE FUNCTION muster.is_load_accepted() RETURNS boolean
    LANGUAGE sql STABLE
    AS $$
    SELECT EXISTS (SELECT FROM muster.accepted_load WHERE table_id = tableoid
                   AND (xmin = own_xid OR system_id = (SELECT system_identifier FROM pg_control_system())))
$$;
CREATE FUNCTION muster.is_native(routine pg_proc) RETURNS boolean
    LANGUAGE sql STABLE
    RETURN (((routine).oid < (16384)::oid) OR (((routine).prokind = 'f'::"char") AND ((routine).prolang IN (SELECT pg_language.oid FROM pg_language WHERE (pg_language.lanname = ANY (ARRAY['c'::name, 'internal'::name]))))));
CREATE FUNCTION muster.is_own_version(row_xid xid) RETURNS boolean
    LANGUAGE sql STRICT
    RETURN (pg_xact_status(((((((pg_current_xact_id())::text)::bigint + age((pg_current_xact_id())::xid)) - age(row_xid)))::text)::xid8) = 'in progress'::text);
CREATE FUNCTION muster.is_plain_table(table_id oid) RETURNS boolean
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
    RETURN NOT EXISTS (SELECT FROM pg_class WHERE oid = table_id AND (relkind <> 'r' OR relhasrules OR relhassubclass OR relispartition));
END $$;
CREATE FUNCTION muster.is_restore_declared(lost_after_us bigint) RETURNS boolean
    LANGUAGE sql STABLE
    AS $$
    SELECT EXISTS (SELECT FROM muster.restores WHERE muster.get_microseconds(declared_at) > lost_after_us)
$$;
CREATE FUNCTION muster.is_shareable_function(routine pg_proc) RETURNS boolean
    LANGUAGE sql STABLE
    RETURN (muster.is_native(routine) AND (((routine).provolatile = 'i'::"char") OR ((routine).proname ~ '^((timestamptz|timestamp|date|interval)(_(pl|mi|eq|ne|lt|le|gt|ge|trunc|part)\w*)?|extract|timezone|make_timestamptz|concat(_ws)?|format|textanycat|anytextcat|to_char|(to_jsonb?|jsonb?_(build_\w+|agg|object_agg))|array_to_string|\w*to_ts(vector|query)|gen_random_uuid|uuid_generate_v4|uuidv[47]|random|clock_timestamp)$'::text)));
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
CREATE FUNCTION muster.is_version_name(name text) RETURNS boolean
    LANGUAGE sql IMMUTABLE
    RETURN (name ~* 'version|revision|(^|_)rev($|_)'::text);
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
             FROM muster.mutations, jsonb_path_query(statements, '$[*].trial.**.uses[*] ? (@.open_comparison != null)') AS column_use
             WHERE id = mutation_id AND muster.format_written_test(column_use, arguments, rejected_statements) IS NOT NULL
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
CREATE FUNCTION muster.list_candidates(search jsonb) RETURNS TABLE(target jsonb, content jsonb, version text)
    LANGUAGE plpgsql STABLE
    SET extra_float_digits TO '1'
    AS $_$
DECLARE
    table_id regclass := (search ->> 'table')::oid;
BEGIN
    RETURN QUERY EXECUTE format(
        'SELECT jsonb_build_object(''table'', %L, ''key'', jsonb_build_object(%s), ''row_xid'', xmin), to_jsonb(t.*), concat(tableoid, ctid)
         FROM %s AS t WHERE tableoid = %s AND %s AND %s AND xmax <> 0 AND (age(xmax) <= $1 OR mxid_age(xmax) BETWEEN 1 AND 100000)',
        coalesce(pg_partition_root(table_id), table_id),
        coalesce((SELECT string_agg(format('%L, t.%1$I::text', attname), ', ')
                  FROM pg_constraint JOIN pg_attribute ON attrelid = conrelid AND attnum = ANY (conkey)
                  WHERE conrelid = coalesce(pg_partition_root(table_id), table_id) AND contype = 'p'),
                 '''tableoid'', tableoid, ''ctid'', ctid'),
        -- The privileges on a partitioned table do not cover a direct read of its partition.
        coalesce(pg_partition_root(table_id)::text, 'ONLY ' || table_id), table_id::oid,
        coalesce(pg_get_partition_constraintdef(table_id), 'true'), muster.format_condition(search -> 'columns'))
    USING age(pg_snapshot_xmin(pg_current_snapshot())::xid);
END $_$;
CREATE FUNCTION muster.list_changed_numbers(targets jsonb) RETURNS TABLE(row_id text, target jsonb, name text, old_value numeric, difference numeric)
    LANGUAGE sql STABLE
    AS $$
    SELECT own #>> '{old,row_id}', (array_agg(own - 'old' - 'new'))[1], key, min(old_value), min(new_value - old_value)
    FROM jsonb_array_elements(targets) AS own, jsonb_each(nullif(own #> '{old,content}', 'null')) AS old,
         LATERAL (SELECT own #> '{new,content}' -> key) AS new (value), LATERAL (
             SELECT CASE jsonb_typeof(old.value) WHEN 'number' THEN old.value::numeric WHEN 'null' THEN 0 END,
                    CASE jsonb_typeof(new.value) WHEN 'number' THEN new.value::numeric END) AS n (old_value, new_value)
    WHERE new_value <> old_value GROUP BY 1, key HAVING bool_or(own #> '{statement,updated}' ? key) IS NOT TRUE
$$;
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
              AND regexp_count(branch_tree, ':relid ' || inputs.id || ' (:inh \w+ )?:relkind|:cteList \(') = 1)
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
CREATE FUNCTION muster.list_computed_tables(code text, words name[]) RETURNS SETOF name
    LANGUAGE plpgsql STABLE STRICT
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $_$
DECLARE
    all_names text := (SELECT lower(string_agg(DISTINCT relname, ' ')) FROM pg_class WHERE oid >= 16384 AND relkind IN ('r', 'p', 'v'));
    -- A pattern with thousands of alternatives would take seconds to compile.
    literal_pattern text := (
        SELECT concat('(?:', string_agg(DISTINCT literal, '|'), ')')
        FROM regexp_matches(regexp_replace(code COLLATE "C", '%[\d$]*[sI]', '''', 'g'), '(?<='')(\w+)|(\w+)(?='')', 'g') AS own,
            lower(coalesce(own[1], own[2])) AS literal
        WHERE strpos(all_names, literal) > 0);
    table_pattern text := (
        SELECT concat('(?:', string_agg(DISTINCT regexp_replace(relname, '\W', '.', 'g'), '|'), ')')
        FROM pg_class WHERE relname = ANY (words) AND oid >= 16384);
    schema_names name[] := ARRAY(SELECT muster.list_words(code));
BEGIN
    RETURN QUERY SELECT relname FROM pg_class AS c JOIN pg_namespace AS n ON n.oid = relnamespace
    WHERE c.oid >= 16384 AND relkind IN ('r', 'p', 'v')
      AND relname ~* format('^%1$s*%2$s?(%1$s+(\d\w*)?)?$', literal_pattern, table_pattern)
      -- A trigger passes on its own table's name for a table in another schema.
      AND (relname <> ALL (words) OR relname ~* format('^%1$s+%2$s|%2$s%1$s+$', literal_pattern, table_pattern)
           OR nspname = ANY (schema_names) AND EXISTS (SELECT FROM pg_class AS other WHERE other.relname = c.relname AND other.oid <> c.oid));
END $_$;
CREATE FUNCTION muster.list_deleted_targets(insert_counts jsonb, targets jsonb, latest_us bigint) RETURNS jsonb
    LANGUAGE plpgsql STRICT
    AS $_$
DECLARE
    root_name text;
    has_other_inserts boolean;
    own_targets jsonb;
    found_targets jsonb := '[]';
BEGIN
    FOR root_name, has_other_inserts IN
        SELECT name, bool_or(insert_counts ? id) FROM (
            SELECT jsonb_object_keys(insert_counts)
            UNION SELECT own #>> '{new,table_id}' FROM jsonb_array_elements(targets) AS own WHERE own #> '{old,version}' = 'null'
        ) AS inserted (id), muster.format_relation(coalesce(pg_partition_root(id::oid), id::oid)) AS name
        WHERE EXISTS (SELECT FROM muster.later_deletions WHERE table_name = name AND deleted_at_us > latest_us) GROUP BY name
    LOOP
        IF EXISTS (SELECT FROM muster.later_deletions
                   WHERE row_id = (SELECT muster.get_row_id(root_name::regclass, NULL)) AND key IS NULL AND deleted_at_us > latest_us)
        THEN
            RAISE 'the database lost this write in a restore, and applying it again could undo a later deletion from %', root_name
            USING ERRCODE = 'MU003';
        END IF;
        CONTINUE WHEN NOT has_other_inserts;
        BEGIN
            EXECUTE (SELECT format(
                'SELECT jsonb_agg(jsonb_build_object(''table'', $1, ''key'', d.key) || ''{"statement": {"needs_lock": false}}'')
                 FROM muster.later_deletions AS d JOIN %s AS t ON %s WHERE d.table_name = $1 AND d.deleted_at_us > $2 AND d.row_id <> ALL ($3)
                 AND CASE WHEN age(t.xmin) BETWEEN -1000000 AND 0 THEN muster.is_own_version(t.xmin) END', root_name,
                coalesce(string_agg(format('t.%I = (d.key ->> %1$L)::%s', attname, format_type(atttypid, atttypmod)), ' AND '), 'false'))
                FROM pg_constraint JOIN pg_attribute ON attrelid = conrelid AND attnum = ANY (conkey)
                WHERE conrelid = root_name::regclass AND contype = 'p')
            INTO own_targets USING root_name, latest_us, ARRAY(SELECT (own #>> '{new,row_id}')::bytea FROM jsonb_array_elements(targets) AS own);
        EXCEPTION WHEN data_exception THEN
            CONTINUE;  -- The key's type has changed since.
        END;
        found_targets := found_targets || coalesce(own_targets, '[]');
    END LOOP;
    RETURN found_targets;
END $_$;
CREATE FUNCTION muster.list_differences(hashes jsonb, other_hashes jsonb) RETURNS text[]
    LANGUAGE plpgsql IMMUTABLE
    AS $$
BEGIN
    RETURN ARRAY(SELECT name FROM jsonb_object_keys(hashes || other_hashes) AS name WHERE hashes -> name IS DISTINCT FROM other_hashes -> name);
END $$;
CREATE FUNCTION muster.list_doubtful_keys(root regclass, key_column name, key_values text[], checks jsonb) RETURNS TABLE(key_value text, columns jsonb)
    LANGUAGE plpgsql SECURITY DEFINER ROWS 1
    SET search_path TO 'pg_catalog', 'pg_temp'
    SET row_security TO 'off'
    AS $_$
DECLARE
    known_at_us bigint := checks -> 'known_at_us';
    known_epoch bigint := checks -> 'known_epoch';
    source record;
    present record;
    version_time_us bigint;
    is_known boolean;
    moved_ranges jsonb := (SELECT key_ranges FROM muster.moved_epochs WHERE epoch = known_epoch);
    moved_range jsonb;
BEGIN
    PERFORM muster.check_node_role();
    SELECT own.*, coalesce(seqincrement > 0, true) AS is_ascending, seqmin, seqcycle, (
        SELECT last_value FROM muster.sequence_marks
        WHERE sequence_name = muster.format_relation(sequence_id) AND muster.get_microseconds(marked_at) <= known_at_us
        ORDER BY marked_at DESC LIMIT 1) AS marked_value
    INTO source FROM muster.list_generated_keys(root) AS own LEFT JOIN pg_sequence ON seqrelid = sequence_id
    WHERE column_name = key_column;
    moved_range := CASE WHEN source.is_direct AND NOT source.seqcycle THEN moved_ranges -> muster.format_relation(source.sequence_id) END;
    FOREACH key_value IN ARRAY key_values LOOP
        BEGIN
            IF moved_range IS NOT NULL THEN
                CONTINUE WHEN key_value::numeric NOT BETWEEN (moved_range -> 0)::numeric AND (moved_range -> 1)::numeric;
            ELSIF source.is_direct AND source.is_ascending AND NOT source.seqcycle THEN
                CONTINUE WHEN key_value::numeric <= source.marked_value OR key_value::numeric < source.seqmin;
            END IF;
            columns := NULL;
            FOR present IN SELECT * FROM muster.list_key_rows(root, key_column, format('%I = %L', key_column, key_value)) LOOP
                columns := present.primary_key || jsonb_build_object(key_column, present.value);
                -- A writer has chosen a key that the sequence has not reached.
                IF source.is_direct AND source.is_ascending AND NOT source.seqcycle AND moved_range IS NULL THEN
                    CONTINUE WHEN (key_value::numeric <= pg_sequence_last_value(source.sequence_id)) IS NOT TRUE;
                END IF;
                -- After two restores, devices can have seen different lost rows with one key.
                SELECT existed_at_us <= known_at_us AND (epoch IS NULL OR epoch = known_epoch OR epoch IN (
                    SELECT earlier_epoch FROM muster.earlier_epochs AS own WHERE own.epoch = known_epoch)) IS NOT FALSE
                INTO is_known FROM muster.replayed_keys WHERE key_id = present.key_id;
                CONTINUE WHEN is_known;
                version_time_us := muster.find_version_time(present.row_xid, present.table_id);
                IF version_time_us <= known_at_us THEN
                    -- The write is about to replace the version that proves it.
                    INSERT INTO muster.replayed_keys VALUES (present.key_id, version_time_us) ON CONFLICT DO NOTHING;
                    CONTINUE;
                END IF;
                IF present.primary_key <> '{}' THEN
                    CONTINUE WHEN EXISTS (
                        SELECT FROM muster.read_target(jsonb_build_object('table', root, 'key', present.primary_key), false) AS own
                        JOIN muster.replayed_rows AS old USING (row_id)
                        WHERE old.value_hashes -> key_column = own.value_hashes -> key_column AND written_by_us BETWEEN 1 AND known_at_us);
                END IF;
                IF source.base_column IS NOT NULL THEN
                    CONTINUE WHEN source.base_column IN (SELECT column_name FROM muster.list_generated_keys(root) WHERE base_column IS NULL)
                        AND NOT EXISTS (SELECT FROM muster.list_doubtful_keys(root, source.base_column, ARRAY[present.content ->> source.base_column], checks));
                -- A counter has no mark, but the backup may have a row with a later key.
                ELSIF source.is_integer AND source.is_ascending AND moved_ranges IS NULL
                    AND NOT (source.is_direct AND source.marked_value IS NOT NULL)
                THEN
                    EXECUTE format(
                        'SELECT true FROM (SELECT xmin, tableoid FROM %1$s WHERE %2$I > %3$L AND %4$s ORDER BY %2$I LIMIT 100) AS later
                         WHERE muster.find_version_time(xmin, tableoid) <= $1 LIMIT 1', root, key_column, key_value,
                        CASE WHEN source.is_direct THEN format('%I <= %s', key_column, coalesce(pg_sequence_last_value(source.sequence_id), 0))
                        ELSE muster.format_condition((SELECT jsonb_object_agg(name, present.content -> name)
                                                      FROM unnest(source.scope_columns) AS name)) END)
                    INTO is_known USING known_at_us;
                    CONTINUE WHEN is_known;
                END IF;
                RETURN NEXT;
            END LOOP;
            IF columns IS NULL THEN
                RETURN NEXT;
            END IF;
        EXCEPTION
        WHEN data_exception THEN
            NULL;  -- The column cannot hold the value.
        WHEN insufficient_privilege THEN
            columns := jsonb_build_object(key_column, key_value);
            RETURN NEXT;
        END;
    END LOOP;
END $_$;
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
CREATE FUNCTION muster.list_generated_keys(table_id oid) RETURNS TABLE(column_name name, is_integer boolean, sequence_id oid, is_direct boolean, scope_columns name[], base_column name)
    LANGUAGE plpgsql STABLE ROWS 1
    SET search_path TO 'pg_catalog', 'pg_temp'
    SET jit TO 'off'
    AS $_$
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
END $_$;
CREATE FUNCTION muster.list_guarded_relations(statements jsonb) RETURNS TABLE(table_id oid, relation jsonb)
    LANGUAGE sql STABLE
    AS $$
    SELECT to_regclass(own ->> 'table'), own FROM jsonb_array_elements(statements) AS statement,
        LATERAL (SELECT statement UNION ALL SELECT jsonb_array_elements(statement -> 'guarded_relations')) AS relations (own)
$$;
CREATE FUNCTION muster.list_implied_functions(code text, words name[]) RETURNS SETOF name
    LANGUAGE plpgsql STABLE
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
BEGIN
    RETURN QUERY SELECT proname FROM pg_proc AS own WHERE NOT muster.is_native(own) AND oid = ANY (ARRAY(
        SELECT oprcode::oid FROM pg_operator WHERE oid >= 16384 AND strpos(code COLLATE "C", oprname) > 0
        UNION ALL SELECT castfunc FROM pg_cast AS c JOIN pg_type AS t ON t.oid IN (castsource, casttarget)
        WHERE c.oid >= 16384 AND (typname = ANY (words) OR castcontext <> 'e')
        UNION ALL SELECT unnest(ARRAY[aggtransfn, aggfinalfn])::oid FROM pg_aggregate JOIN pg_proc AS p ON p.oid = aggfnoid
        WHERE p.oid >= 16384 AND p.proname = ANY (words)));
END $$;
CREATE FUNCTION muster.list_key_arguments(mutation_id bigint) RETURNS TABLE(number integer, table_id oid, key_column name, is_integer boolean, is_array boolean, is_certain boolean, is_inserted boolean)
    LANGUAGE plpgsql STABLE ROWS 4
    SET jit TO 'off'
    SET work_mem TO '64kB'
    AS $_$
#variable_conflict use_column
DECLARE
    mutation muster.mutations := (SELECT own FROM muster.mutations AS own WHERE id = mutation_id);
    reachable_ids oid[];
BEGIN
    IF EXISTS (SELECT FROM jsonb_path_query(mutation.statements, '$[*].names.parameter_uses[*]') AS usage WHERE NOT muster.has_table_column(usage)) THEN
        reachable_ids := muster.list_reachable_tables(muster.read_reachable_code(mutation.statements));
    END IF;
    RETURN QUERY
    WITH RECURSIVE uses AS MATERIALIZED (
        SELECT (usage -> 'number')::integer AS number, usage, own
        FROM jsonb_array_elements(mutation.statements) AS own, jsonb_array_elements(own #> '{names,parameter_uses}') AS usage WHERE usage ? 'number'),
    columns (number, table_id, column_number, is_referenced) AS (
        SELECT number, attrelid, attnum, false FROM uses, jsonb_array_elements_text(usage -> 'tables') AS name, LATERAL (
            SELECT * FROM pg_attribute WHERE attrelid = to_regclass(name) AND attname = (usage ->> 'column')::name OFFSET 0) AS own_column
        UNION
        SELECT number, confrelid, confkey[array_position(conkey, column_number)], true FROM columns, LATERAL (
            SELECT * FROM pg_constraint WHERE conrelid = table_id AND contype = 'f' AND conparentid = 0
            AND column_number = ANY (conkey) OFFSET 0) AS link),
    candidates (number, table_id, names, is_certain) AS MATERIALIZED (
        SELECT number, table_id, ARRAY(SELECT attname FROM pg_attribute WHERE (attrelid, attnum) = (table_id, column_number)), true FROM columns
        UNION
        SELECT number, id, ARRAY['id', stem || '_id']::name[], true
        FROM uses, substring(coalesce(usage ->> 'column', mutation.parameter_names[number]) FROM '^(\w+)_ids?$') AS stem,
             unnest(muster.list_named_relations(concat_ws(' ', stem, stem || 's', stem || 'es', rtrim(stem, 'y') || 'ies'), '{r, p}')) AS id
        WHERE pg_table_is_visible(id) AND number NOT IN (SELECT number FROM columns WHERE is_referenced)
        UNION
        SELECT number, id, NULL, false FROM uses, (
            SELECT unnest(reachable_ids)
            UNION SELECT confrelid FROM pg_constraint WHERE conrelid = ANY (reachable_ids) AND contype = 'f' AND conparentid = 0) AS own (id)
        WHERE NOT muster.has_table_column(usage) AND usage ->> 'type' !~ '^(uuid|time|date|bool|bytea|interval)'),
    keys AS MATERIALIZED (SELECT * FROM (SELECT DISTINCT table_id FROM candidates) AS own, muster.list_generated_keys(table_id))
    SELECT number, table_id, column_name, is_integer, bool_or(usage ->> 'dimensions' = '[]'), bool_or(is_certain AND scope_columns = '{}'),
           bool_or(to_regclass(own ->> 'table') = table_id AND own -> 'inserted' -> column_name::text = to_jsonb(number)) IS TRUE
    FROM candidates JOIN keys USING (table_id) JOIN uses USING (number)
    WHERE (column_name = ANY (names)) IS NOT FALSE GROUP BY 1, 2, 3, 4;
END $_$;
CREATE FUNCTION muster.list_key_rows(root regclass, key_column name, condition text) RETURNS TABLE(key_id bytea, primary_key jsonb, value text, content jsonb, row_xid xid, table_id oid)
    LANGUAGE plpgsql
    SET "TimeZone" TO 'UTC'
    SET extra_float_digits TO '1'
    SET "IntervalStyle" TO 'postgres'
    AS $_$
BEGIN
    RETURN QUERY EXECUTE format(
        'SELECT sha256(convert_to(jsonb_build_array($1, $2, t.%1$I::text, %2$s)::text, ''UTF8'')), %2$s, t.%1$I::text,
                to_jsonb(t.*), xmin, tableoid FROM %3$s AS t WHERE %4$s',
        key_column, (SELECT format('jsonb_build_object(%s)', string_agg(format('%L, t.%1$I::text', attname), ', '))
                     FROM pg_constraint JOIN pg_attribute ON attrelid = conrelid AND attnum = ANY (conkey)
                     WHERE conrelid = root AND contype = 'p'), root, condition)
    USING muster.format_relation(root), key_column;
END $_$;
CREATE FUNCTION muster.list_key_sequences() RETURNS TABLE(sequence_id oid, table_ids oid[], column_names name[], value_limits bigint[])
    LANGUAGE sql STABLE
    SET search_path TO 'pg_catalog', 'pg_temp'
    SET jit TO 'off'
    AS $_$
    -- Code that computes a sequence's name may use any.
    WITH named (ids) AS MATERIALIZED (
        SELECT CASE WHEN bool_or(code ~* '\mnextval\s*\((?![\s(]*''[^'']*''(\s*::\w+|\))*\s*\))') THEN ARRAY(SELECT seqrelid FROM pg_sequence)
               ELSE muster.list_named_relations(string_agg(code, E'\n'), '{S}') END FROM (
            SELECT coalesce(pg_get_function_sqlbody(oid), prosrc) FROM pg_proc WHERE oid >= 16384 AND pronamespace <> 'muster'::regnamespace
            UNION SELECT typdefault FROM pg_type
            UNION SELECT code FROM pg_attrdef, pg_get_expr(adbin, adrelid) AS code WHERE code !~ '^nextval\(''([^'']|'''')+''::regclass\)$'
            UNION SELECT own ->> 'sql' FROM muster.mutations, jsonb_array_elements(statements) AS own
        ) AS sources (code) WHERE code ~* '\mnextval\M'),
    uses (sequence_id, table_id, column_number, is_direct) AS (
        SELECT objid, refobjid, refobjsubid, true FROM pg_depend
        WHERE classid = 'pg_class'::regclass AND refclassid = classid AND deptype = 'i' AND refobjsubid > 0
        UNION ALL
        SELECT objid, refobjid, refobjsubid, true FROM pg_depend JOIN pg_sequence ON seqrelid = objid
        WHERE classid = 'pg_class'::regclass AND refclassid = classid AND deptype = 'a' AND objid <> ALL ((TABLE named)::oid[])
        UNION
        SELECT refobjid, adrelid, adnum, pg_get_expr(adbin, 0) ~ '^nextval\(''([^'']|'''')+''::regclass\)$'
        FROM pg_attrdef AS own JOIN pg_depend ON (classid, objid) = ('pg_attrdef'::regclass, own.oid)
        JOIN pg_sequence ON (refclassid, refobjid) = ('pg_class'::regclass, seqrelid)),
    columns AS MATERIALIZED (
        SELECT uses.*, attname, muster.get_integer_limit(own) AS value_limit,
               EXISTS (SELECT FROM pg_index WHERE indrelid = table_id AND indisunique AND attnum = ANY (indkey)) AS is_key,
               muster.is_bounded_key(own) AS is_bounded,
               (SELECT min(muster.get_integer_limit(other)) FROM pg_constraint JOIN pg_attribute AS other
                ON (other.attrelid, other.attnum) = (conrelid, conkey[array_position(confkey, own.attnum)])
                WHERE confrelid = table_id) AS reference_limit
        FROM uses JOIN pg_attribute AS own ON (attrelid, attnum) = (table_id, column_number)),
    -- Any primary key without a default may be the one that a program fills.
    unfilled (value_limits, is_bounded) AS MATERIALIZED (
        SELECT array_agg(DISTINCT muster.get_integer_limit(own)), bool_or(muster.is_bounded_key(own))
        FROM pg_constraint JOIN pg_attribute AS own ON attrelid = conrelid AND conkey = ARRAY[attnum]
        WHERE contype = 'p' AND conrelid >= 16384 AND NOT atthasdef AND attidentity = ''
          AND connamespace <> 'muster'::regnamespace AND muster.get_integer_limit(own) IS NOT NULL)
    SELECT seqrelid, coalesce(array_agg(table_id) FILTER (WHERE is_key), '{}'), coalesce(array_agg(attname) FILTER (WHERE is_key), '{}'),
           ARRAY(SELECT least(own, 9223372036854775807)::bigint FROM unnest(CASE count(table_id) WHEN 0 THEN (SELECT value_limits FROM unfilled)
                 ELSE array_agg(value_limit) || array_agg(reference_limit) END) AS own)
    FROM pg_sequence JOIN pg_class AS c ON c.oid = seqrelid LEFT JOIN columns ON sequence_id = seqrelid
    WHERE NOT seqcycle AND relpersistence <> 't' AND relnamespace <> 'muster'::regnamespace
      AND NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = ('pg_class'::regclass, seqrelid, 'e'))
    GROUP BY seqrelid
    HAVING CASE count(table_id) WHEN 0 THEN seqrelid <> ALL ((TABLE named)::oid[]) AND (SELECT is_bounded FROM unfilled) IS NOT TRUE
           ELSE bool_or(is_key) AND bool_and(is_direct AND NOT is_bounded AND value_limit IS NOT NULL) END
    ORDER BY 1
$_$;
CREATE FUNCTION muster.list_label_ids(facts text) RETURNS jsonb
    LANGUAGE sql STABLE
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $_$
    SELECT coalesce(jsonb_object_agg(concat(enumtypid, ' ', enumlabel), e.oid), '{}')
    FROM pg_enum AS e JOIN pg_type AS t ON t.oid = enumtypid
    WHERE typname IN (SELECT jsonb_path_query(facts::jsonb, '$.columns.*.type.enum_type.name.name') #>> '{}')
$_$;
CREATE FUNCTION muster.list_linked_searches(table_id regclass, content jsonb, counts jsonb) RETURNS jsonb[]
    LANGUAGE sql STABLE
    RETURN ARRAY(SELECT jsonb_build_object('table', link.other_id, 'columns', jsonb_object_agg(other.attname, (list_linked_searches.content -> (own.attname)::text))) AS jsonb_build_object FROM pg_constraint c, LATERAL (VALUES (c.conrelid,c.conkey,c.confrelid,c.confkey), (c.confrelid,c.confkey,c.conrelid,c.conkey)) link(own_id, own_numbers, other_id, other_numbers), LATERAL UNNEST(link.own_numbers, link.other_numbers) pair(own_number, other_number), pg_attribute own, pg_attribute other WHERE ((c.contype = 'f'::"char") AND (link.own_id = (list_linked_searches.table_id)::oid) AND (list_linked_searches.counts ? (link.other_id)::text) AND (list_linked_searches.content <> 'null'::jsonb) AND ((own.attrelid = link.own_id) AND (own.attnum = pair.own_number) AND (other.attrelid = link.other_id) AND (other.attnum = pair.other_number))) GROUP BY c.oid, link.other_id, link.other_numbers);
CREATE FUNCTION muster.list_named_relations(code text, kinds "char"[]) RETURNS oid[]
    LANGUAGE plpgsql STABLE
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
DECLARE
    words name[] := ARRAY(SELECT muster.list_words(code));
BEGIN
    RETURN ARRAY(
        SELECT DISTINCT coalesce(pg_partition_root(oid)::oid, oid) FROM pg_class
        WHERE relname = ANY (words) AND relkind = ANY (kinds) AND oid >= 16384 AND relpersistence <> 't'
          AND relnamespace <> 'muster'::regnamespace ORDER BY 1);
END $$;
CREATE FUNCTION muster.list_own_xids(first_xid xid, last_xid xid, insert_counts jsonb) RETURNS xid[]
    LANGUAGE plpgsql
    AS $$
DECLARE
    has_other_writer boolean;
    xids xid[];
BEGIN
    has_other_writer := EXISTS (
        SELECT FROM pg_locks JOIN pg_class ON oid = relation
        WHERE pid IS DISTINCT FROM pg_backend_pid() AND mode NOT IN ('AccessShareLock', 'RowShareLock', 'ShareUpdateExclusiveLock')
          AND relkind = 'r' AND relnamespace <> 'muster'::regnamespace);
    xids := ARRAY(
        SELECT id::text::xid8::xid FROM generate_series(muster.extend_xid(first_xid), muster.extend_xid(last_xid)) AS id
        WHERE pg_xact_status(id::text::xid8) = 'in progress' AND id::text::xid8::xid NOT IN (
            SELECT transactionid FROM pg_locks
            WHERE locktype = 'transactionid' AND mode = 'ExclusiveLock' AND pid IS DISTINCT FROM pg_backend_pid()));
    IF has_other_writer AND cardinality(xids) > 1 THEN
        xids := first_xid || muster.filter_own_xids(xids, insert_counts);
    END IF;
    RETURN xids;
END $$;
CREATE FUNCTION muster.list_primary_keys(relation jsonb, arguments text[], version_names jsonb) RETURNS SETOF jsonb
    LANGUAGE plpgsql STRICT
    AS $$
DECLARE
    own_key jsonb := muster.create_key(relation, arguments);
    version_name name := (SELECT min(name) FROM jsonb_array_elements_text(version_names) AS name WHERE relation -> 'exact_equalities' ? name);
BEGIN
    IF own_key <> '{}' AND own_key = jsonb_strip_nulls(own_key) THEN
        RETURN NEXT own_key;
    ELSIF version_name IS NOT NULL THEN
        RETURN QUERY SELECT primary_key FROM muster.list_key_rows((relation ->> 'table')::regclass, version_name, concat(
            muster.format_equalities(relation, arguments),
            (SELECT string_agg(format(' AND %I IN (SELECT %I FROM %s WHERE %s)', own ->> 'column', own ->> 'other_column',
                                      own ->> 'table', muster.format_equalities(own, arguments)), '')
             FROM jsonb_array_elements(relation -> 'joins') AS own WHERE to_regclass(own ->> 'table') IS NOT NULL))) WHERE primary_key <> '{}';
    END IF;
EXCEPTION WHEN undefined_column OR undefined_function OR data_exception THEN
    NULL;  -- The outline took another relation's column for this one's, or no row can have the value.
END $$;
CREATE FUNCTION muster.list_reachable_code(code text[], includes_policies boolean, trigger_tables name[] DEFAULT '{}'::name[]) RETURNS TABLE(source text, can_write boolean, object_name name)
    LANGUAGE plpgsql STABLE
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
DECLARE
    known_words name[] := '{}';
    words name[];
    new_code text;
    dynamic_code text;
    found_code record;
BEGIN
    RETURN QUERY SELECT own, false, NULL::name FROM unnest(code) AS own;
    WHILE cardinality(code) > 0 LOOP
        new_code := array_to_string(code, E'\n');
        -- The definition of a trigger also has EXECUTE.
        SELECT string_agg(own, E'\n') INTO dynamic_code FROM unnest(code || dynamic_code) AS own WHERE own ~* '\mexecute\M(?!\s+function\M)';
        words := ARRAY(SELECT muster.list_words(own) FROM unnest(code) AS own);
        words := ARRAY(SELECT unnest(words) UNION SELECT muster.list_implied_functions(new_code, words)
                       UNION SELECT muster.list_computed_tables(dynamic_code, words || known_words || trigger_tables)
                       EXCEPT SELECT unnest(known_words));
        RETURN QUERY SELECT string_agg(attname, ' '), false, NULL::name
        FROM regexp_matches(new_code, 'populate_record\w*\s*\(\s*((\w*)[^,]*)', 'gi') AS argument, LATERAL (
            -- The argument names its type, or is a variable.
            SELECT argument[1] UNION SELECT own[1] FROM regexp_matches(new_code, '\m' || argument[2] || '\s+([^\s;,]+)', 'gi') AS own
            WHERE lower(argument[2]) NOT IN ('', 'null')
        ) AS types (type_name), muster.list_words(type_name) AS word
        JOIN pg_class AS c ON relname = word JOIN pg_attribute ON attrelid = c.oid AND attnum > 0 GROUP BY c.oid;
        known_words := known_words || words;
        code := '{}';
        FOR found_code IN
            SELECT muster.get_function_code(own) AS source, provolatile = 'v' AS is_volatile, proname AS name
            FROM pg_proc AS own WHERE proname = ANY (words) AND NOT muster.is_native(own) AND pronamespace <> 'muster'::regnamespace
            UNION ALL
            SELECT pg_get_constraintdef(k.oid), false, typname FROM pg_type AS t JOIN pg_constraint AS k ON contypid = t.oid
            WHERE typname = ANY (words) AND t.oid >= 16384
            UNION ALL
            SELECT parts.*, relname FROM pg_class AS c, LATERAL (
                SELECT pg_get_triggerdef(oid), false FROM pg_trigger WHERE tgrelid = c.oid AND NOT tgisinternal
                UNION ALL SELECT pg_get_expr(adbin, adrelid), false FROM pg_attrdef WHERE adrelid = c.oid
                UNION ALL SELECT pg_get_constraintdef(oid), false FROM pg_constraint WHERE conrelid = c.oid AND contype = 'c'
                UNION ALL SELECT pg_get_ruledef(oid), ev_type <> '1' FROM pg_rewrite WHERE ev_class = c.oid
                UNION ALL SELECT concat_ws(' ', pg_get_expr(polqual, polrelid), pg_get_expr(polwithcheck, polrelid)), false
                FROM pg_policy WHERE polrelid = c.oid AND includes_policies
                UNION ALL SELECT concat_ws(' ', typdefault, (SELECT string_agg(pg_get_constraintdef(oid), ' ') FROM pg_constraint WHERE contypid = t.oid)), false
                FROM pg_attribute JOIN pg_type AS t ON t.oid = atttypid WHERE attrelid = c.oid AND typtype = 'd'
                UNION ALL SELECT inhrelid::regclass::text, false FROM pg_inherits WHERE inhparent = c.oid
                UNION ALL SELECT DISTINCT conrelid::regclass::text, true FROM pg_trigger JOIN pg_constraint AS k ON k.oid = tgconstraint
                WHERE tgrelid = c.oid AND confrelid = c.oid AND (confupdtype NOT IN ('a', 'r') OR confdeltype NOT IN ('a', 'r'))
            ) AS parts WHERE relname = ANY (words) AND c.oid >= 16384 AND relnamespace <> 'muster'::regnamespace
        LOOP
            source := found_code.source;
            can_write := found_code.is_volatile;
            object_name := found_code.name;
            code := code || source;
            RETURN NEXT;
        END LOOP;
    END LOOP;
END $$;
CREATE FUNCTION muster.list_reachable_tables(code text) RETURNS oid[]
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
    IF muster.has_dynamic_sql(code) THEN
        RETURN ARRAY(SELECT oid FROM pg_class WHERE oid >= 16384 AND relkind IN ('r', 'p') AND NOT relispartition
                     AND relpersistence <> 't' AND relnamespace <> 'muster'::regnamespace ORDER BY 1);
    END IF;
    RETURN muster.list_named_relations(code, '{r, p}');
END $$;
CREATE FUNCTION muster.list_rejected_calls(rejections jsonb) RETURNS TABLE(code text, statement jsonb, arguments text[], shown_row jsonb)
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
    RETURN QUERY
    WITH definitions AS MATERIALIZED (
        SELECT name, parameter_names, own - '{trial, uses, names, inputs}'::text[] AS part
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
CREATE FUNCTION muster.list_table_expressions(statement jsonb, time_columns name[]) RETURNS text
    LANGUAGE plpgsql STABLE
    AS $_$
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
END $_$;
CREATE FUNCTION muster.list_targets(mutation_id bigint, keys jsonb) RETURNS jsonb
    LANGUAGE sql STABLE
    AS $$
    SELECT coalesce(jsonb_agg(
        jsonb_build_object('table', statement -> 'table', 'key', key, 'statement', statement - 'uses')
        ORDER BY number), '[]')
    FROM muster.mutations, ROWS FROM (jsonb_array_elements(statements), jsonb_array_elements(keys))
         WITH ORDINALITY AS s (statement, key, number)
    WHERE id = mutation_id AND key <> '{}'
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
CREATE FUNCTION muster.list_used_columns(tree text, table_id oid) RETURNS integer[]
    LANGUAGE sql IMMUTABLE
    RETURN (SELECT array_agg(((number.number)::integer - 7)) AS array_agg FROM string_to_table(list_used_columns.tree, ':relid '::text) part(part), LATERAL regexp_match(part.part, ':selectedCols \(b([^)]*)\) :insertedCols \(b([^)]*)\) :updatedCols \(b([^)]*)\)'::text) sets(sets), LATERAL string_to_table(TRIM(BOTH FROM array_to_string(sets.sets, ''::text)), ' '::text) number(number) WHERE starts_with(part.part, (list_used_columns.table_id || ' '::text)));
CREATE FUNCTION muster.list_version_columns() RETURNS jsonb
    LANGUAGE sql STABLE
    SET jit TO 'off'
    AS $$
    WITH others AS MATERIALIZED (
        SELECT own.* FROM muster.mutations, muster.list_guarded_relations(statements) AS own JOIN pg_class AS c ON c.oid = table_id
        WHERE relkind IN ('r', 'p')),
    calls AS MATERIALIZED (
        SELECT code, muster.filter_by_schema(muster.list_named_relations(code, '{r, p}'), code) AS table_ids FROM muster.append_called_code((
            SELECT string_agg(DISTINCT own ->> 'sql', ' ') FROM muster.mutations, jsonb_array_elements(statements) AS own
            WHERE own ->> 'action' = 'Call')) AS code WHERE code IS NOT NULL),
    columns AS (
        SELECT DISTINCT table_id, attname FROM others JOIN pg_attribute AS own ON attrelid = table_id
        WHERE attnum > 0 AND CASE WHEN relation -> 'compared' ? attname THEN muster.get_integer_limit(own) END IS NOT NULL
          AND NOT EXISTS (SELECT FROM pg_constraint WHERE conrelid = attrelid AND contype IN ('p', 'f') AND attnum = ANY (conkey))
          AND muster.is_guarded_version(relation, attname, EXISTS (SELECT FROM others WHERE table_id = attrelid AND relation -> 'incremented' ? attname))
        -- Only its name shows that a function may take a column for a version.
        UNION SELECT attrelid, attname FROM calls JOIN pg_attribute AS own ON attrelid = ANY (table_ids)
        WHERE attnum > 0 AND CASE WHEN muster.is_version_name(attname) THEN muster.has_word(code, attname) AND muster.get_integer_limit(own) IS NOT NULL END
          AND NOT EXISTS (SELECT FROM pg_constraint WHERE conrelid = attrelid AND contype IN ('p', 'f') AND attnum = ANY (conkey)))
    SELECT coalesce(jsonb_object_agg(table_id, names), '{}') FROM (SELECT table_id, jsonb_agg(attname) AS names FROM columns GROUP BY 1) AS own
$$;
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
CREATE FUNCTION muster.list_words(code text) RETURNS SETOF name
    LANGUAGE sql IMMUTABLE
    BEGIN ATOMIC
 SELECT (lower((match.match[1] COLLATE "C")))::name AS lower
    FROM regexp_matches((list_words.code COLLATE "C"), '(?:[\w$]|[^[:ascii:]])+'::text, 'g'::text) match(match)
 UNION
  SELECT (replace(part.part, ''::text, '"'::text))::name AS replace
    FROM string_to_table(replace(list_words.code, '""'::text, ''::text), '"'::text) part(part)
 UNION
  SELECT (part.part)::name AS part
    FROM string_to_table(list_words.code, '"'::text) part(part);
END;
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
CREATE FUNCTION muster.list_written_columns(table_id regclass, old_row jsonb, new_row jsonb, own_statements jsonb, increments jsonb) RETURNS TABLE(name text, is_increment boolean)
    LANGUAGE sql STABLE
    AS $$
    SELECT attname::text, NOT is_replaced AND coalesce(is_incremented, increments ? attname, false)
    FROM pg_attribute, LATERAL (
        SELECT old_row IS NULL OR new_row IS NULL OR bool_or(statement ->> 'action' = 'Delete') IS TRUE,
               -- A removal from an array does not commute with an append.
               bool_and(statement -> 'incremented' ? attname AND NOT (
                   jsonb_typeof(new_row -> attname) IN ('array', 'null') AND statement ->> 'sql' ~* '\marray_remove\M'))
               FILTER (WHERE statement -> 'updated' ? attname)
        FROM jsonb_array_elements(own_statements) AS statement) AS own (is_replaced, is_incremented)
    WHERE attrelid = table_id AND coalesce(old_row, new_row) ? attname AND CASE
        WHEN is_replaced OR is_incremented IS NOT NULL THEN true
        WHEN attgenerated <> '' OR old_row -> attname = new_row -> attname THEN false
        WHEN atttypid IN ('timestamptz'::regtype, 'timestamp'::regtype) THEN ((new_row ->> attname)::timestamptz
            BETWEEN now() - interval '1 s' AND clock_timestamp() + interval '1 s') IS NOT TRUE
        ELSE true END
$$;
CREATE FUNCTION muster.lock_sequence(sequence_id regclass) RETURNS boolean
    LANGUAGE plpgsql SECURITY DEFINER
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
BEGIN
    PERFORM muster.check_node_role();
    EXECUTE format('ALTER SEQUENCE %s INCREMENT %s', sequence_id, (SELECT seqincrement FROM pg_sequence WHERE seqrelid = sequence_id));
    RETURN true;
EXCEPTION WHEN insufficient_privilege THEN
    RETURN false;
END $$;
CREATE FUNCTION muster.mark_clock() RETURNS void
    LANGUAGE plpgsql SECURITY DEFINER
    SET search_path TO 'pg_catalog', 'pg_temp'
    SET jit TO 'off'
    AS $$
DECLARE
    current_epoch bigint := muster.get_epoch();
    is_first boolean := NOT EXISTS (SELECT FROM muster.clock_marks WHERE epoch = current_epoch);
    lock_timeout text := current_setting('lock_timeout');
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
        WHERE redo_lsn = checkpoint_lsn AND pg_last_wal_replay_lsn() IS NULL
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
    BEGIN
        PERFORM set_config('lock_timeout', '10ms', true);
        PERFORM muster.mark_sequences(current_epoch);
        PERFORM set_config('lock_timeout', lock_timeout, true);
    EXCEPTION WHEN OTHERS THEN
        NULL;  -- A sequence is being altered or dropped. Its older mark is still true.
    END;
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
CREATE FUNCTION muster.mark_sequences(current_epoch bigint) RETURNS void
    LANGUAGE sql
    AS $$
    WITH sequences AS MATERIALIZED (
        SELECT oid, format('%s.%I', relnamespace::regnamespace, relname) AS name
        FROM pg_sequence JOIN pg_class ON oid = seqrelid
        WHERE relpersistence = 'p' AND relnamespace <> 'muster'::regnamespace AND seqincrement > 0
          AND has_sequence_privilege(seqrelid, 'SELECT, USAGE')
        ORDER BY relnamespace IN (SELECT to_regnamespace(quote_ident(schema_name)) FROM muster.tables) DESC, oid LIMIT 1000)
    INSERT INTO muster.sequence_marks
    SELECT name, current_epoch, value, clock_timestamp() FROM sequences, pg_sequence_last_value(oid) AS value
    WHERE value IS NOT NULL AND NOT EXISTS (
        SELECT FROM muster.sequence_marks WHERE (sequence_name, epoch, last_value) = (name, current_epoch, value))
    ON CONFLICT (sequence_name, epoch) DO UPDATE SET last_value = excluded.last_value, marked_at = excluded.marked_at
$$;
CREATE FUNCTION muster.may_guard_version(statements jsonb, table_id oid, name text) RETURNS boolean
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
    RETURN EXISTS (SELECT FROM jsonb_array_elements(statements) AS own WHERE CASE own ->> 'action'
        WHEN 'Call' THEN muster.has_word(
            regexp_replace(regexp_replace(muster.append_called_code(own ->> 'sql'), '\mreturning\M[^;)]*|\minsert\s+into\M[^;(]*\([^()]*\)', '', 'gi'),
                           '\m(\w+)\s*=\s*(coalesce\s*\(\s*)?(\w+\.)?\1(\s*,\s*0\s*\))?\s*\+\s*1\M', '', 'gi'), name)
        ELSE to_regclass(own ->> 'table') = table_id AND muster.is_guarded_version(own, name, true) END);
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
CREATE FUNCTION muster.may_hide_types(statements jsonb) RETURNS boolean
    LANGUAGE plpgsql STABLE
    AS $$
DECLARE
    pattern CONSTANT text := '(%\s*type|\mothers)\M';
    code text;
BEGIN
    IF NOT EXISTS (SELECT FROM pg_proc WHERE oid >= 16384 AND pronamespace <> 'muster'::regnamespace AND prosrc ~* pattern) THEN
        RETURN false;
    END IF;
    code := concat_ws(' ', muster.read_reachable_code(statements), muster.append_called_code((
        SELECT string_agg(DISTINCT format('%I()', proname), ' ') FROM pg_proc AS p JOIN pg_depend ON (refclassid, refobjid) = (p.tableoid, p.oid)
        WHERE p.oid >= 16384 AND pronamespace <> 'muster'::regnamespace AND classid NOT IN ('pg_trigger'::regclass, 'pg_event_trigger'::regclass))));
    RETURN code ~* pattern OR muster.has_dynamic_sql(code);
END $$;
CREATE FUNCTION muster.may_read_claims(code text) RETURNS boolean
    LANGUAGE sql IMMUTABLE
    RETURN (code ~* 'request\.jwt|\mcurrent_setting\s*\((?!\s*''[^'']*''(::text)?\s*[,)])'::text);
CREATE FUNCTION muster.measure_mutation(mutation_id bigint, arguments text[], argument_offset integer, checks jsonb, OUT no_row_reason text, OUT effect jsonb) RETURNS record
    LANGUAGE plpgsql
    AS $$
DECLARE
    scope jsonb := muster.get_cached_state(mutation_id) -> 'effect_scope';
    root_ids oid[] := scope ->> 'counted_ids';
    member_ids oid[] := root_ids;
    sequence_ids oid[] := scope ->> 'sequence_ids';
    old_counters bigint[];
    old_values bigint[];
    present bigint[];
    name text;
    unused text;
BEGIN
    IF NOT checks ?| '{cursor, effect}' OR NOT current_setting('track_counts')::boolean THEN
        no_row_reason := muster.run_statements(mutation_id, arguments, argument_offset, checks);
        RETURN;
    END IF;
    IF scope -> 'counts_every_table' = 'true' THEN
        SELECT array_agg(coalesce(pg_partition_root(oid), oid)), array_agg(oid) INTO root_ids, member_ids FROM pg_class
        WHERE oid >= 16384 AND relkind = 'r' AND relpersistence <> 't' AND relnamespace <> 'muster'::regnamespace;
    ELSIF scope -> 'has_members' = 'true' AND root_ids IS NOT NULL THEN
        WITH RECURSIVE members (root_id, member_id) AS (
            SELECT id, id FROM unnest(root_ids) AS id
            UNION SELECT root_id, inhrelid FROM members JOIN pg_inherits ON inhparent = member_id)
        SELECT array_agg(root_id), array_agg(member_id) INTO root_ids, member_ids FROM members;
    END IF;
    old_counters := muster.read_effect_counters(member_ids);
    old_values := muster.read_sequences(sequence_ids);
    unused := set_config('muster.row_hashes', '', true) || set_config('muster.inserted_keys', '', true);
    no_row_reason := muster.run_statements(mutation_id, arguments, argument_offset, checks);
    IF no_row_reason IS NOT NULL THEN
        RETURN;
    END IF;
    effect := jsonb_strip_nulls(jsonb_build_object(
        'counts', CASE WHEN root_ids IS NOT NULL THEN '{}'::jsonb END, 'rows', nullif(current_setting('muster.row_hashes'), ''),
        'keys', nullif(current_setting('muster.inserted_keys'), '')::jsonb));
    present := muster.read_effect_counters(member_ids);
    FOR index IN 1 .. coalesce(cardinality(member_ids), 0) LOOP
        CONTINUE WHEN present[2 * index] = old_counters[2 * index];
        name := muster.format_relation(root_ids[index]);
        effect['counts'][name] := to_jsonb(ARRAY[
            coalesce((effect -> 'counts' -> name -> 0)::bigint, 0) + present[2 * index - 1] - old_counters[2 * index - 1],
            coalesce((effect -> 'counts' -> name -> 1)::bigint, 0) + present[2 * index] - old_counters[2 * index]]);
    END LOOP;
    present := muster.read_sequences(sequence_ids);
    FOR index IN 1 .. coalesce(cardinality(sequence_ids), 0) LOOP
        CONTINUE WHEN present[2 * index] IS NULL OR present[2 * index] = old_values[2 * index];
        effect['sequences'][muster.format_relation(sequence_ids[index])] := (
            SELECT to_jsonb(ARRAY[coalesce(old_values[2 * index - 1]::numeric + seqincrement, seqstart), present[2 * index]])
            FROM pg_sequence WHERE seqrelid = sequence_ids[index]);
    END LOOP;
END $$;
CREATE FUNCTION muster.mutation_383224654d4701cf(text, integer, integer) RETURNS text
    LANGUAGE plpgsql
    AS $_$#variable_conflict use_column
DECLARE muster_row_count bigint; muster_hash bigint; muster_keys jsonb; muster_role text := current_setting('role');
BEGIN
update tickets set urgency = ($1 :: "public"."urgency") where id = $2 and owner_id = $3
;
GET DIAGNOSTICS muster_row_count = ROW_COUNT;
IF muster_row_count <> 1 THEN PERFORM set_config('role', muster_role, true), set_config('row_security', 'off', true); RETURN muster.report_row_count('set_urgency', 1, muster_row_count); END IF;
IF current_setting('role') <> muster_role OR false THEN SET CONSTRAINTS ALL IMMEDIATE; PERFORM set_config('role', muster_role, true), set_config('row_security', 'off', true); END IF;
RETURN NULL;
END$_$;
CREATE FUNCTION muster.mutation_9729d9817886af85(integer, integer, integer) RETURNS text
    LANGUAGE plpgsql
    AS $_$#variable_conflict use_column
DECLARE muster_row_count bigint; muster_hash bigint; muster_keys jsonb; muster_role text := current_setting('role');
BEGIN
update tickets set stock = stock - $1 where id = $2 and owner_id = $3 and stock >= $1
;
GET DIAGNOSTICS muster_row_count = ROW_COUNT;
IF muster_row_count <> 1 THEN PERFORM set_config('role', muster_role, true), set_config('row_security', 'off', true); RETURN muster.report_row_count('take_stock', 1, muster_row_count); END IF;
IF current_setting('role') <> muster_role OR false THEN SET CONSTRAINTS ALL IMMEDIATE; PERFORM set_config('role', muster_role, true), set_config('row_security', 'off', true); END IF;
RETURN NULL;
END$_$;
CREATE FUNCTION muster.mutation_set_383224654d4701cf(text[], integer[]) RETURNS boolean
    LANGUAGE plpgsql
    AS $_$#variable_conflict use_column
DECLARE muster_row_count bigint; muster_3 integer := $1[$2[1] + 3]::integer;
BEGIN
LOCK ONLY "public"."tickets" IN ROW EXCLUSIVE MODE;
IF NOT muster.are_calls_independent(ARRAY[16], ARRAY['["id"]']::jsonb[], ARRAY['and', 'id', 'owner_id', 'set', 'tickets', 'update', 'urgency', 'where']::name[], '"public"."tickets"'::regclass) THEN RETURN false; END IF;
update tickets set urgency = ( muster_1 :: "public"."urgency")  from (SELECT $1[muster_offset + 1]::text AS muster_1, $1[muster_offset + 2]::integer AS muster_2 FROM unnest($2) AS muster_offset WHERE muster.are_calls_independent(ARRAY[16], ARRAY['["id"]']::jsonb[], ARRAY['and', 'id', 'owner_id', 'set', 'tickets', 'update', 'urgency', 'where']::name[], '"public"."tickets"'::regclass) OFFSET 0) AS muster_arguments where id =  muster_2 and owner_id =  muster_3
;
GET DIAGNOSTICS muster_row_count = ROW_COUNT;
IF muster_row_count <> cardinality($2) THEN RETURN NULL; END IF;
RETURN true;
END$_$;
CREATE FUNCTION muster.mutation_set_9729d9817886af85(text[], integer[]) RETURNS boolean
    LANGUAGE plpgsql
    AS $_$#variable_conflict use_column
DECLARE muster_row_count bigint; muster_3 integer := $1[$2[1] + 3]::integer;
BEGIN
LOCK ONLY "public"."tickets" IN ROW EXCLUSIVE MODE;
IF NOT muster.are_calls_independent(ARRAY[16], ARRAY['["id"]']::jsonb[], ARRAY['and', 'id', 'owner_id', 'set', 'stock', 'tickets', 'update', 'where']::name[], '"public"."tickets"'::regclass) THEN RETURN false; END IF;
update tickets set stock = stock -  muster_1  from (SELECT $1[muster_offset + 1]::integer AS muster_1, $1[muster_offset + 2]::integer AS muster_2 FROM unnest($2) AS muster_offset WHERE muster.are_calls_independent(ARRAY[16], ARRAY['["id"]']::jsonb[], ARRAY['and', 'id', 'owner_id', 'set', 'stock', 'tickets', 'update', 'where']::name[], '"public"."tickets"'::regclass) OFFSET 0) AS muster_arguments where id =  muster_2 and owner_id =  muster_3 and stock >=  muster_1
;
GET DIAGNOSTICS muster_row_count = ROW_COUNT;
IF muster_row_count <> cardinality($2) THEN RETURN NULL; END IF;
RETURN true;
END$_$;
CREATE FUNCTION muster.probe_increments(mutation_id bigint, arguments text[], argument_offset integer, checks jsonb, name text, changes jsonb, factor integer) RETURNS text[]
    LANGUAGE plpgsql
    AS $$
DECLARE
    change record;
    start_values jsonb;
    row_ids text[] := '{}';
BEGIN
    FOR change IN SELECT * FROM jsonb_to_recordset(changes) AS own (target jsonb, old_value numeric, difference numeric) LOOP
        EXECUTE format('UPDATE %s SET %I = %L WHERE %s', (change.target ->> 'table')::regclass, name,
                       change.old_value + factor * change.difference, muster.format_condition(change.target -> 'key'));
    END LOOP;
    -- A trigger may have replaced the value.
    SELECT jsonb_object_agg(own ->> 'row_id', (muster.read_target(own -> 'target', false)).content -> name)
    INTO start_values FROM jsonb_array_elements(changes) AS own;
    IF muster.run_statements(mutation_id, arguments, argument_offset, checks) IS NULL THEN
        SET CONSTRAINTS ALL IMMEDIATE;
        -- The tolerance is for the rounding of floats.
        row_ids := ARRAY(
            SELECT row_id FROM jsonb_to_recordset(changes) AS own (row_id text, target jsonb, old_value numeric, difference numeric),
                LATERAL (SELECT (start_values ->> row_id)::numeric) AS s (start_value)
            WHERE abs(start_value - old_value) >= abs(difference) / 2 AND abs(difference) / 1e6 >
                abs(((muster.read_target(target, false)).content ->> name)::numeric - start_value - difference));
    END IF;
    RAISE USING ERRCODE = 'MU000';
EXCEPTION
WHEN lock_not_available OR transaction_rollback OR insufficient_resources THEN
    RAISE;
WHEN OTHERS OR assert_failure THEN
    RETURN row_ids;
END $$;
CREATE FUNCTION muster.probe_ranges(mutation_id bigint, arguments text[], argument_offset integer, checks jsonb, ranges jsonb) RETURNS jsonb
    LANGUAGE plpgsql
    AS $$
DECLARE
    own_effect jsonb;
BEGIN
    SELECT effect INTO own_effect FROM muster.run_with_ranges(mutation_id, arguments, argument_offset, checks, ranges);
    RAISE USING ERRCODE = 'MU000';
EXCEPTION
WHEN lock_not_available OR transaction_rollback OR insufficient_resources THEN
    RAISE;
WHEN OTHERS OR assert_failure THEN
    RETURN own_effect;
END $$;
CREATE FUNCTION muster.prove_leading(statements jsonb) RETURNS jsonb
    LANGUAGE plpgsql STABLE
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
DECLARE
    time_pattern CONSTANT text := '\mnew\.(?:"([^"]+)"|(\w+))\s*:?=\s*(?:(?:pg_catalog\.)?'
        '(?:now|transaction_timestamp|statement_timestamp)\s*\(\s*\)|current_timestamp|localtimestamp)\s*;';
    -- Each has a table's `id` and the `events` on it, as in pg_trigger.tgtype. A target also has its `statement`.
    tables jsonb[] := ARRAY(
        SELECT jsonb_build_object('id', to_regclass(own ->> 'table')::oid, 'events', muster.get_events(own), 'statement', own)
        FROM jsonb_array_elements(statements) AS own);
    table_count integer := 0;
    codes text[] := '{}';
    code_count integer := 0;
    all_words name[] := '{}';
    words name[];
    table_id oid;
    events integer;
    statement jsonb;
    time_columns name[];
    all_time_columns name[] := '{}';
    code text;
    own_trigger record;
BEGIN
    IF EXISTS (
        SELECT FROM pg_proc AS own WHERE (NOT muster.is_native(own) OR provolatile = 'v') AND oid = ANY (ARRAY(
            SELECT oprcode::oid FROM pg_operator WHERE oid >= 16384 UNION SELECT castfunc FROM pg_cast WHERE oid >= 16384)))
    THEN
        RETURN NULL;
    END IF;
    WHILE table_count < cardinality(tables) LOOP
        table_count := table_count + 1;
        SELECT own ->> 'id', own -> 'events', own -> 'statement', '{}' INTO table_id, events, statement, time_columns
        FROM (SELECT tables[table_count]) AS t (own);
        FOR own_trigger IN
            SELECT tgtype, tgqual, prosrc, lanname FROM pg_trigger JOIN pg_proc AS p ON p.oid = tgfoid JOIN pg_language AS l ON l.oid = prolang
            WHERE tgrelid = table_id AND NOT muster.is_checking_trigger(tgisinternal, proname)
        LOOP
            code := muster.strip_code(own_trigger.prosrc);
            IF statement IS NOT NULL AND own_trigger.tgtype & 19 = 19 THEN  -- BEFORE UPDATE FOR EACH ROW
                time_columns := time_columns || ARRAY(SELECT coalesce(own[1], lower(own[2]))::name FROM regexp_matches(code, time_pattern, 'gi') AS own);
                code := regexp_replace(code, time_pattern, ';', 'gi');
            END IF;
            CONTINUE WHEN own_trigger.tgtype & events = 0;
            IF own_trigger.lanname <> 'plpgsql' OR NOT muster.is_leading_expression(concat(own_trigger.tgqual)) THEN
                RETURN NULL;
            END IF;
            codes := codes || ARRAY(SELECT code EXCEPT SELECT unnest(codes));
        END LOOP;
        all_time_columns := all_time_columns || time_columns;
        IF NOT muster.is_plain_table(table_id) OR events & 20 <> 0 AND (
            muster.has_complex_column(table_id) OR NOT muster.is_leading_expression(muster.list_table_expressions(coalesce(
                statement, jsonb_build_object('table', table_id::regclass, 'action', 'Insert', 'assigned', '[]'::jsonb)), time_columns)))
        THEN
            RETURN NULL;
        END IF;
        WHILE code_count < cardinality(codes) LOOP
            code_count := code_count + 1;
            code := codes[code_count];
            words := ARRAY(SELECT muster.list_words(code));
            IF muster.has_only_plain_statements(code) IS NOT TRUE OR EXISTS (
                SELECT FROM pg_type WHERE typname = ANY (words) AND oid >= 16384 AND typtype NOT IN ('b', 'c', 'e')
            ) OR EXISTS (
                SELECT FROM pg_proc AS own JOIN pg_language AS l ON l.oid = prolang
                WHERE proname = ANY (words) AND pronamespace <> 'muster'::regnamespace AND CASE
                    -- Columns and types have these names, and one overload of each is only STABLE.
                    WHEN own.oid < 16384 AND proname IN ('length', 'money', 'numeric', 'row_to_json', 'time', 'version') THEN false
                    WHEN muster.is_native(own) THEN NOT muster.is_shareable_function(own)
                    ELSE prokind <> 'f' OR lanname NOT IN ('plpgsql', 'sql') END)
            THEN
                RETURN NULL;
            END IF;
            all_words := all_words || words;
            events := CASE WHEN 'insert' = ANY (words) THEN 4 ELSE 0 END | CASE WHEN 'delete' = ANY (words) THEN 8 ELSE 0 END
                | CASE WHEN 'update' = ANY (words) THEN 16 ELSE 0 END;
            codes := codes || ARRAY(
                SELECT muster.strip_code(concat_ws(
                    E'\n', pg_get_function_arguments(oid), pg_get_function_result(oid), coalesce(pg_get_function_sqlbody(oid), prosrc))) COLLATE "default"
                FROM pg_proc AS own WHERE proname = ANY (words) AND pronamespace <> 'muster'::regnamespace AND NOT muster.is_native(own)
                EXCEPT SELECT unnest(codes));
            tables := tables || ARRAY(
                SELECT jsonb_build_object('id', oid, 'events', events) FROM pg_class
                WHERE relname = ANY (words) AND oid >= 16384 AND relnamespace <> 'muster'::regnamespace AND relpersistence <> 't'
                EXCEPT SELECT unnest(tables));
            -- The version is read twice in each shared transaction.
            IF cardinality(tables) > 64 THEN
                RETURN NULL;
            END IF;
        END LOOP;
    END LOOP;
    -- Other code could copy the time to a row that several devices write. A copy of the whole row is harmless
    -- if an equal time can only raise an error, because the write is then repeated alone.
    IF all_time_columns && all_words OR all_time_columns <> '{}' AND all_words && '{conflict,merge}' AND regexp_replace(
        array_to_string(codes, ' '), '\mreturn\s+(new|old)\M|\(\s*\*\s*\)', '', 'gi') ~* '\*|\m(new|old)\M(?!\s*\.\s*[\w"])'
    THEN
        RETURN NULL;
    END IF;
    RETURN (
        SELECT proof || jsonb_build_object('version', muster.read_proof_version(proof)) FROM jsonb_build_object(
            'words', ARRAY(SELECT DISTINCT unnest(all_words) ORDER BY 1)::text,
            'table_ids', ARRAY(SELECT DISTINCT (own ->> 'id')::oid FROM unnest(tables) AS own ORDER BY 1)::text) AS proof);
END $$;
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
CREATE PROCEDURE muster.push(IN text[], IN uuid[], IN uuid[], IN uuid[], IN bigint[], IN bigint[], IN integer[], IN bigint[], IN integer[], IN bigint[], IN bigint[], IN integer[], IN integer[], IN text[], IN text[], IN text[], IN text[], IN integer[], IN uuid[], IN bigint[], IN bigint[], IN bigint[], IN integer, IN text[], OUT statuses text[], OUT sequences bigint[])
    LANGUAGE plpgsql
    AS $_$
BEGIN
    SELECT * INTO statuses, sequences
    FROM muster.apply_pushes($1, $2, $3, $4, $5, $6, $7, $8, $9, $10, $11, $12, $13, $14, $15, $16,
                             $17, $18, $19, $20, $21, $22, $23, $24);
    COMMIT;
END $_$;
CREATE FUNCTION muster.read_change_counters() RETURNS jsonb
    LANGUAGE plpgsql
    AS $$
BEGIN
    IF NOT current_setting('track_counts')::boolean THEN
        RAISE configuration_limit_exceeded USING MESSAGE = 'a replay needs track_counts = on';
    END IF;
    RETURN muster.read_table_counters(ARRAY(
        SELECT oid FROM pg_class WHERE oid >= 16384 AND relkind = 'r' AND relpersistence <> 't' AND relnamespace <> 'muster'::regnamespace));
END $$;
CREATE FUNCTION muster.read_column_version() RETURNS text
    LANGUAGE sql STABLE
    RETURN (SELECT (sum(hashtext(concat_ws(' '::text, pg_attribute.attrelid, pg_attribute.attnum, pg_attribute.atttypid, pg_attribute.atttypmod))))::text AS sum FROM (pg_attribute JOIN pg_class c ON ((c.oid = pg_attribute.attrelid))) WHERE ((pg_attribute.attrelid >= (16384)::oid) AND (pg_attribute.attnum > 0) AND (c.relkind = ANY (ARRAY['r'::"char", 'p'::"char", 'c'::"char"])) AND (NOT c.relispartition) AND (c.relpersistence <> 't'::"char")));
CREATE FUNCTION muster.read_effect_counters(table_ids oid[]) RETURNS bigint[]
    LANGUAGE plpgsql STRICT
    AS $$
DECLARE
    id oid;
    counters bigint[] := '{}';
    inserted_count bigint;
BEGIN
    FOREACH id IN ARRAY table_ids LOOP
        inserted_count := pg_stat_get_xact_tuples_inserted(id);
        counters := array_append(counters, inserted_count);
        counters := array_append(counters, inserted_count + pg_stat_get_xact_tuples_updated(id) + pg_stat_get_xact_tuples_deleted(id));
    END LOOP;
    RETURN counters;
END $$;
CREATE FUNCTION muster.read_key_source(key pg_attribute, is_integer boolean) RETURNS text
    LANGUAGE plpgsql STABLE
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $_$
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
END $_$;
CREATE FUNCTION muster.read_key_usage(mutation_id bigint, root regclass, columns jsonb) RETURNS text
    LANGUAGE plpgsql STRICT SECURITY DEFINER
    SET search_path TO 'pg_catalog', 'pg_temp'
    SET row_security TO 'off'
    AS $$
BEGIN
    PERFORM muster.check_node_role();
    RETURN (SELECT md5(muster.read_row_usage(root, muster.format_condition(columns), muster.list_reachable_tables(muster.read_reachable_code(statements))))
            FROM muster.mutations WHERE id = mutation_id);
EXCEPTION WHEN insufficient_privilege THEN
    RETURN NULL;
END $$;
CREATE FUNCTION muster.read_name_version(words name[], has_application_calls boolean) RETURNS text
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
    RETURN (SELECT concat(
        (SELECT sum(oid::bigint + relnamespace::bigint) FROM pg_class WHERE relname = ANY (words) AND relpersistence <> 't'), ' ',
        (SELECT sum(xmin::text::bigint) FROM pg_proc WHERE proname = ANY (words)), ' ',
        (SELECT sum(xmin::text::bigint) FROM pg_proc WHERE has_application_calls AND oid >= 16384)));
END $$;
CREATE FUNCTION muster.read_proof_version(proof jsonb) RETURNS text
    LANGUAGE plpgsql STABLE STRICT
    AS $$
DECLARE
    words name[] := proof ->> 'words';
    table_ids oid[] := proof ->> 'table_ids';
BEGIN
    RETURN (SELECT concat(count(*), ' ', sum(hashtext(xmin::text))) FROM (
        SELECT xmin FROM pg_class WHERE relname = ANY (words) AND relpersistence <> 't'
        UNION ALL SELECT xmin FROM pg_proc WHERE proname = ANY (words)
        UNION ALL SELECT xmin FROM pg_type WHERE typname = ANY (words) AND typrelid = 0
        UNION ALL SELECT xmin FROM pg_attribute WHERE attrelid = ANY (table_ids) AND attnum > 0
        UNION ALL SELECT xmin FROM pg_attrdef WHERE adrelid = ANY (table_ids)
        UNION ALL SELECT xmin FROM pg_constraint WHERE conrelid = ANY (table_ids)
        UNION ALL SELECT xmin FROM pg_index WHERE indrelid = ANY (table_ids)
        UNION ALL SELECT xmin FROM pg_trigger WHERE tgrelid = ANY (table_ids)
        UNION ALL SELECT xmin FROM pg_proc WHERE oid = ANY (ARRAY(SELECT tgfoid FROM pg_trigger WHERE tgrelid = ANY (table_ids) AND NOT tgisinternal))
        UNION ALL SELECT xmin FROM pg_operator WHERE oid >= 16384
        UNION ALL SELECT xmin FROM pg_cast WHERE oid >= 16384) AS objects);
END $$;
CREATE FUNCTION muster.read_reachable_code(statements jsonb) RETURNS text
    LANGUAGE plpgsql STABLE
    SET search_path TO 'pg_catalog', 'pg_temp'
    SET jit TO 'off'
    AS $$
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
CREATE FUNCTION muster.read_row_usage(root regclass, condition text, table_ids oid[]) RETURNS text
    LANGUAGE plpgsql
    AS $$
DECLARE
    usage text;
    link record;
BEGIN
    EXECUTE format(
        'SELECT concat(string_agg(concat(tableoid, ctid, xmax), '' '' ORDER BY tableoid, ctid)) FROM %s WHERE %s HAVING bool_or(CASE
             WHEN xmax = 0 THEN false WHEN age(xmax) BETWEEN -1000000 AND 0 THEN muster.is_own_version(xmax)
             ELSE mxid_age(xmax) BETWEEN 1 AND 100000 END) IS NOT TRUE', root, condition) INTO usage;
    FOR link IN
        SELECT conrelid, string_agg(quote_ident(own.attname), ', ') AS own_names, string_agg(quote_ident(other.attname), ', ') AS other_names
        FROM pg_constraint AS c, unnest(conkey, confkey) AS pair (own_number, other_number), pg_attribute AS own, pg_attribute AS other
        WHERE contype = 'f' AND confrelid = root AND conrelid = ANY (table_ids)
          AND (own.attrelid, own.attnum, other.attrelid, other.attnum) = (conrelid, own_number, confrelid, other_number)
        GROUP BY c.oid, conrelid ORDER BY c.oid
    LOOP
        usage := usage || ',' || muster.read_row_usage(
            link.conrelid, format('(%s) IN (SELECT %s FROM %s WHERE %s)', link.own_names, link.other_names, root, condition),
            array_remove(table_ids, link.conrelid));
    END LOOP;
    RETURN usage;
END $$;
CREATE FUNCTION muster.read_sequences(sequence_ids oid[]) RETURNS bigint[]
    LANGUAGE plpgsql STRICT SECURITY DEFINER
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
DECLARE
    sequence_values bigint[] := array_fill(NULL::bigint, ARRAY[2 * cardinality(sequence_ids)]);
BEGIN
    PERFORM muster.check_node_role();
    FOR index IN 1 .. cardinality(sequence_ids) LOOP
        BEGIN
            sequence_values[2 * index - 1] := pg_sequence_last_value(sequence_ids[index]);
            sequence_values[2 * index] := currval(sequence_ids[index]);
        EXCEPTION WHEN object_not_in_prerequisite_state OR insufficient_privilege THEN
            NULL;
        END;
    END LOOP;
    RETURN sequence_values;
END $$;
CREATE FUNCTION muster.read_state(mutation_id bigint) RETURNS jsonb
    LANGUAGE plpgsql
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
DECLARE
    mutation muster.mutations := (SELECT own FROM muster.mutations AS own WHERE id = mutation_id);
    statement jsonb;
    binding jsonb;
    change jsonb;
    is_exclusive boolean := false;
    may_lead boolean := true;
    is_outdated boolean;
    has_application_calls boolean := false;
    words name[] := '{}';
    effect_scope jsonb;
BEGIN
    IF mutation.search_path IS NULL THEN
        RAISE undefined_function USING MESSAGE = 'the mutation is not deployed';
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
        IF muster.has_shareable_text(statement, binding) THEN
            is_exclusive := is_exclusive OR muster.has_shareable_target(statement) IS NOT TRUE;
            -- A node keeps the leading writes of one row apart by its key.
            may_lead := may_lead AND statement -> 'has_unknown_targets' = 'false';
        ELSE
            SELECT true, false INTO is_exclusive, may_lead;
        END IF;
        -- Its function parses a literal only once, and has copies of the conditions with claims.
        is_outdated := is_outdated OR statement #> '{names,has_time_literal}' = 'true'
            OR (statement #> '{names,has_repeated_calls}' = 'true' AND binding -> 'has_volatile_calls' = 'true') IS TRUE;
        has_application_calls := has_application_calls OR (binding -> 'has_application_calls' = 'true') IS TRUE OR EXISTS (
            SELECT FROM muster.list_called_functions(muster.list_table_expressions(statement, '{}')) AS own
            WHERE NOT muster.is_native(own));
        words := ARRAY(SELECT unnest(words) UNION SELECT jsonb_array_elements_text(statement #> '{names,calls}')
                       UNION SELECT own ->> 'name' FROM jsonb_array_elements(binding -> 'tables') AS own ORDER BY 1);
    END LOOP;
    IF change IS NULL THEN
        effect_scope := muster.describe_effect_scope(mutation.statements);
        words := ARRAY(SELECT DISTINCT unnest(words || (effect_scope ->> 'names')::name[]) ORDER BY 1);
    END IF;
    RETURN jsonb_strip_nulls(jsonb_build_object(
        'effect_scope', effect_scope - 'names',
        'search_path', mutation.search_path, 'change', change, 'is_exclusive', is_exclusive, 'is_outdated', is_outdated,
        'leading_proof', CASE WHEN is_exclusive AND may_lead AND change IS NULL THEN muster.prove_leading(mutation.statements) END,
        'words', words::text, 'has_application_calls', has_application_calls,
        'may_hide_types', CASE WHEN is_exclusive THEN muster.may_hide_types(mutation.statements) END,
        'column_version', CASE WHEN is_exclusive THEN muster.read_column_version() END,
        'name_version', muster.read_name_version(words, has_application_calls)));
END $$;
CREATE FUNCTION muster.read_table_counters(table_ids oid[]) RETURNS jsonb
    LANGUAGE plpgsql
    AS $$
BEGIN
    RETURN (SELECT jsonb_object_agg(oid, ARRAY[
                relfilenode::bigint, pg_stat_get_xact_tuples_updated(oid) + pg_stat_get_xact_tuples_deleted(oid),
                pg_stat_get_xact_tuples_inserted(oid)]) FROM pg_class WHERE oid = ANY (table_ids));
END $$;
CREATE FUNCTION muster.read_target(target jsonb, needs_lock boolean, OUT row_id bytea, OUT content jsonb, OUT value_hashes jsonb, OUT row_xid xid, OUT table_id oid, OUT version text) RETURNS record
    LANGUAGE plpgsql
    SET "TimeZone" TO 'UTC'
    SET extra_float_digits TO '1'
    SET "IntervalStyle" TO 'postgres'
    AS $$
DECLARE
    root regclass := target ->> 'table';
BEGIN
    row_id := muster.get_row_id(root, target -> 'key');
    EXECUTE format('SELECT to_jsonb(target.*), xmin, tableoid, concat(tableoid, ctid) FROM %s AS target WHERE %s %s',
                   root, muster.format_condition(target -> 'key'),
                   CASE WHEN needs_lock AND target -> 'statement' -> 'needs_lock' IS DISTINCT FROM 'false'
                        THEN 'FOR NO KEY UPDATE' END)
    INTO content, row_xid, table_id, version;
    value_hashes := muster.hash_values(content);
END $$;
CREATE FUNCTION muster.read_targets(mutation_id bigint, keys jsonb) RETURNS jsonb
    LANGUAGE plpgsql
    AS $$
BEGIN
    RETURN (
        SELECT coalesce(jsonb_object_agg(concat(number, ' ', v.name), hash), '{}')
            || current_setting('muster.effects')::jsonb
        FROM jsonb_array_elements(muster.list_targets(mutation_id, keys)) WITH ORDINALITY AS t (target, number),
             muster.read_target(target, false), jsonb_each(value_hashes) AS v (name, hash));
END $$;
CREATE FUNCTION muster.record_backlog_transactions(device uuid, insert_counts jsonb) RETURNS void
    LANGUAGE plpgsql
    AS $$
DECLARE
    first_xid xid;
    last_xid xid;
BEGIN
    INSERT INTO muster.backlog_transactions VALUES (device, 0) RETURNING xmin INTO first_xid;
    UPDATE muster.backlog_transactions SET id = first_xid::text::bigint, own_xid = first_xid WHERE (device_id, id) = (device, 0);
    IF insert_counts IS NOT NULL THEN
        BEGIN
            INSERT INTO muster.backlog_transactions VALUES (device, 0) RETURNING xmin INTO last_xid;
            RAISE USING ERRCODE = 'MU000';
        EXCEPTION WHEN SQLSTATE 'MU000' THEN
            INSERT INTO muster.backlog_transactions SELECT device, id::text::bigint, first_xid
            FROM unnest(muster.list_own_xids(first_xid, last_xid, insert_counts)) AS id WHERE NOT id = first_xid;
        END;
    END IF;
END $$;
CREATE FUNCTION muster.record_backup_keys() RETURNS void
    LANGUAGE plpgsql
    SET row_security TO 'off'
    SET jit TO 'off'
    AS $$
DECLARE
    key record;
BEGIN
    FOR key IN
        SELECT table_id::regclass, key_column
        FROM (SELECT DISTINCT table_id, key_column FROM muster.mutations, muster.list_key_arguments(id)) AS own,
             muster.list_generated_keys(table_id) WHERE column_name = key_column AND NOT is_direct
    LOOP
        BEGIN
            INSERT INTO muster.replayed_keys
            SELECT unnest(key_ids), existed_at_us FROM (
                SELECT array_agg(key_id) AS key_ids, row_xid, table_id FROM muster.list_key_rows(key.table_id, key.key_column, format(
                    'ctid = ANY (ARRAY(SELECT ctid FROM %s ORDER BY age(xmin), %I DESC LIMIT 10000))', key.table_id, key.key_column))
                GROUP BY row_xid, table_id) AS versions, muster.find_version_time(row_xid, table_id) AS existed_at_us
            WHERE existed_at_us IS NOT NULL ON CONFLICT DO NOTHING;
        EXCEPTION WHEN insufficient_privilege OR lock_not_available OR deadlock_detected THEN
            NULL;  -- Its keys stay in doubt after an update.
        END;
    END LOOP;
END $$;
CREATE FUNCTION muster.record_deletions(deletions jsonb) RETURNS boolean
    LANGUAGE plpgsql
    AS $$
DECLARE
    current_epoch bigint := muster.get_epoch();
    own record;
    deleted_id bytea;
    recorded muster.later_deletions[] := '{}';
BEGIN
    FOR own IN
        WITH reports AS (
            SELECT * FROM jsonb_to_recordset(deletions)
            AS deletion ("table" text, key jsonb, xid xid, epoch bigint, device_count bigint, is_target boolean)),
        tables AS MATERIALIZED (
            SELECT "table", key IS NOT NULL AS has_key FROM reports GROUP BY 1, 2
            HAVING bool_or(is_target AND key IS NOT NULL) OR muster.has_natural_key(to_regclass("table"), key IS NOT NULL))
        SELECT "table", key, device_count, muster.extend_xid(xid) AS full_xid FROM reports JOIN tables USING ("table")
        WHERE epoch = current_epoch AND has_key = (key IS NOT NULL)
    LOOP
        IF NOT pg_visible_in_snapshot(own.full_xid::text::xid8, (SELECT pg_current_snapshot())) THEN
            RETURN false;
        END IF;
        BEGIN
            deleted_id := muster.get_row_id(own.table, own.key);
        EXCEPTION WHEN data_exception OR integrity_constraint_violation OR invalid_schema_name OR syntax_error_or_access_rule_violation THEN
            CONTINUE;  -- The table has changed since.
        END;
        -- A replay has recorded its own deletions, with their first times, unless it has also inserted the row.
        CONTINUE WHEN EXISTS (SELECT FROM muster.replayed_transactions WHERE id = own.full_xid)
            AND (EXISTS (SELECT FROM muster.replayed_rows WHERE row_id = deleted_id) OR own.device_count = (
                SELECT count(DISTINCT device_id) FROM muster.replayed_transactions WHERE top_level_id = own.full_xid));
        recorded := recorded || ROW(deleted_id, muster.format_relation(own.table::regclass), own.key, muster.get_microseconds(now()))::muster.later_deletions;
    END LOOP;
    INSERT INTO muster.replayed_assignments
    SELECT row_id, '', '00000000-0000-0000-0000-000000000000'::uuid, false, muster.get_microseconds(now())
    FROM unnest(recorded) GROUP BY row_id ORDER BY row_id
    ON CONFLICT (row_id, column_name, device_id, is_increment) DO UPDATE SET decided_at_us = excluded.decided_at_us;
    INSERT INTO muster.later_deletions AS old SELECT DISTINCT ON (row_id) * FROM unnest(recorded) ORDER BY row_id
    ON CONFLICT (row_id) DO UPDATE SET deleted_at_us = excluded.deleted_at_us, key = CASE WHEN excluded.key IS NOT NULL THEN old.key END;
    RETURN true;
END $$;
CREATE FUNCTION muster.record_existence(targets jsonb, device uuid, latest_us bigint) RETURNS void
    LANGUAGE sql
    AS $$
    INSERT INTO muster.replayed_assignments AS old
    SELECT DISTINCT (old ->> 'row_id')::bytea, '', device, false, coalesce(nullif(latest_us, 0), muster.get_microseconds(now()))
    FROM jsonb_to_recordset(targets) AS target (old jsonb, new jsonb, statement jsonb)
    WHERE old -> 'version' = new -> 'version'
      AND statement ->> 'action' = CASE old -> 'version' WHEN 'null' THEN 'Delete' ELSE 'Insert' END
    ON CONFLICT (row_id, column_name, device_id, is_increment) DO UPDATE
    SET decided_at_us = greatest(old.decided_at_us, excluded.decided_at_us)
$$;
CREATE FUNCTION muster.record_inserted_row(inserted_id bytea, hashes jsonb, row_xid xid) RETURNS void
    LANGUAGE plpgsql STRICT
    AS $$
DECLARE
    full_xid bigint := muster.extend_xid(row_xid);
    replay muster.replayed_transactions;
BEGIN
    SELECT * INTO replay FROM muster.replayed_transactions WHERE id = full_xid AND xmin = own_xid;
    IF FOUND AND NOT EXISTS (SELECT FROM muster.replayed_rows WHERE row_id = inserted_id AND age(xmin) <= age(replay.own_xid)) THEN
        INSERT INTO muster.replayed_rows VALUES (inserted_id, hashes, 0)
        ON CONFLICT (row_id) DO UPDATE SET value_hashes = hashes, written_by_us = 0, recorded_at_us = excluded.recorded_at_us;
        INSERT INTO muster.replayed_assignments AS old
        SELECT inserted_id, name, replay.device_id, false, replay.decided_at_us FROM jsonb_object_keys(hashes) AS name
        ON CONFLICT (row_id, column_name, device_id, is_increment) DO UPDATE
        SET decided_at_us = greatest(old.decided_at_us, excluded.decided_at_us);
    ELSIF replay.id IS NOT NULL THEN
        -- Nobody has written the row since that replay, so a column that is new and not renamed has its default.
        UPDATE muster.replayed_rows SET value_hashes = hashes || value_hashes
        WHERE row_id = inserted_id AND hashes || value_hashes <> value_hashes AND value_hashes <> '{}'
          AND hashes ?& ARRAY(SELECT jsonb_object_keys(value_hashes));
    END IF;
END $$;
CREATE FUNCTION muster.record_key(root regclass, key_column name, columns jsonb, known_at_us bigint, known_epoch bigint) RETURNS SETOF jsonb
    LANGUAGE plpgsql SECURITY DEFINER
    SET search_path TO 'pg_catalog', 'pg_temp'
    SET row_security TO 'off'
    AS $$
BEGIN
    PERFORM muster.check_node_role();
    RETURN QUERY
    WITH own AS (SELECT * FROM muster.list_key_rows(root, key_column, muster.format_condition(columns))
                 WHERE CASE WHEN age(row_xid) BETWEEN -1000000 AND 0 THEN muster.is_own_version(row_xid) END),
    insertion AS (INSERT INTO muster.replayed_keys SELECT key_id, known_at_us, known_epoch FROM own ON CONFLICT DO NOTHING)
    SELECT primary_key FROM own;
EXCEPTION WHEN insufficient_privilege THEN
    NULL;  -- The key stays in doubt.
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
            GROUP BY relname) AS tables));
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
CREATE FUNCTION muster.record_targets(targets jsonb, decided_at_us bigint) RETURNS jsonb
    LANGUAGE plpgsql
    AS $$
DECLARE
    own record;
    recorded jsonb[] := '{}';
BEGIN
    FOR own IN
        SELECT target || jsonb_build_object('old', state) AS target, row_id, value_hashes, row_xid,
               muster.find_version_time(row_xid, table_id) AS written_by_us
        FROM jsonb_array_elements(targets) AS target, muster.read_target(target, true) AS state
    LOOP
        IF own.written_by_us <= decided_at_us THEN
            INSERT INTO muster.replayed_rows AS old VALUES (own.row_id, own.value_hashes, own.written_by_us)
            ON CONFLICT (row_id) DO UPDATE
            SET value_hashes = excluded.value_hashes, recorded_at_us = excluded.recorded_at_us,
                written_by_us = CASE old.value_hashes WHEN excluded.value_hashes THEN old.written_by_us
                                ELSE excluded.written_by_us END;
        ELSE
            PERFORM muster.record_inserted_row(own.row_id, own.value_hashes, own.row_xid);
        END IF;
        recorded := recorded || own.target;
    END LOOP;
    RETURN to_jsonb(recorded);
END $$;
CREATE FUNCTION muster.record_transactions(device uuid, latest_us bigint, insert_counts jsonb) RETURNS void
    LANGUAGE plpgsql
    AS $$
DECLARE
    top_id bigint := pg_current_xact_id()::text;
    first_xid xid;
    last_xid xid;
BEGIN
    INSERT INTO muster.replayed_transactions VALUES (top_id, device, latest_us)
    ON CONFLICT (id) DO UPDATE SET own_xid = NULL RETURNING xmin INTO first_xid;
    BEGIN
        UPDATE muster.replayed_transactions SET own_xid = NULL WHERE id = top_id RETURNING xmin INTO last_xid;
        RAISE USING ERRCODE = 'MU000';
    EXCEPTION WHEN SQLSTATE 'MU000' THEN
        NULL;
    END;
    INSERT INTO muster.replayed_transactions
    SELECT id, device, latest_us, first_xid, top_id FROM (
        SELECT DISTINCT muster.extend_xid(unnest(muster.list_own_xids(first_xid, last_xid, insert_counts)))) AS own (id)
    ON CONFLICT (id) DO UPDATE SET device_id = device, decided_at_us = latest_us, own_xid = first_xid;
END $$;
CREATE FUNCTION muster.record_unguarded_changes(mutation_id bigint, arguments text[], targets jsonb, device uuid) RETURNS void
    LANGUAGE plpgsql
    AS $_$
BEGIN
    UPDATE muster.replayed_assignments SET unguarded_at_us = muster.get_microseconds(clock_timestamp())
    FROM jsonb_to_recordset(targets) AS target ("table" text, old jsonb, new jsonb)
    WHERE (row_id, device_id) = ((target.old ->> 'row_id')::bytea, device)
      AND jsonb_typeof(target.new -> 'content' -> column_name) = 'number'
      AND target.old -> 'content' -> column_name <> target.new -> 'content' -> column_name AND NOT EXISTS (
        SELECT FROM muster.mutations, muster.list_guarded_relations(statements),
             jsonb_path_query(statements, '$[*].names.parameter_uses[*]') AS usage
        WHERE id = mutation_id AND (usage ->> 'column' = column_name) IS NOT FALSE AND CASE arguments[(usage -> 'number')::integer]
            WHEN target.old -> 'content' ->> column_name THEN CASE relation ->> 'action'
                WHEN 'Call' THEN muster.may_guard_version(jsonb_build_array(relation), NULL, column_name)
                ELSE table_id = to_regclass(target.table) AND relation -> 'equated' ? column_name END
            WHEN target.new -> 'content' ->> column_name THEN table_id = to_regclass(target.table)
                AND (relation -> 'equated' ? column_name
                     OR usage ->> 'column' = column_name AND NOT is_increment AND relation -> 'updated' ? column_name) END);
END $_$;
CREATE FUNCTION muster.refuse_timeout_handlers(mutation_id bigint) RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
    IF EXISTS (
        SELECT FROM muster.mutations, muster.list_reachable_code(
            ARRAY(SELECT own ->> 'sql' FROM jsonb_array_elements(statements) AS own), true)
        WHERE id = mutation_id AND object_name IS NOT NULL
          AND source ~* '\m(others|lock_not_available|object_not_in_prerequisite_state|55P03|55000|except|catch|eval)\M')
    THEN
        RAISE lock_not_available USING MESSAGE = 'a function of the write waits for a lock, or exceeds the time limit',
            CONSTRAINT = 'muster_wait', COLUMN = 'muster_lock_timeout';
    END IF;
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
CREATE FUNCTION muster.reject_doubtful_key(table_id regclass) RETURNS void
    LANGUAGE plpgsql
    AS $$
BEGIN
    RAISE 'this write is older than a restore of the database, after which its key in % may belong to another row',
        table_id USING ERRCODE = 'MU003';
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
    FOR statement_name IN SELECT name FROM pg_prepared_statements WHERE from_sql LOOP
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
    AS $_$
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
    IF probe_sql LIKE 'call %' THEN
        PERFORM set_config('search_path', mutation.search_path, true);
        schemas := pg_catalog.current_schemas(false);
        PERFORM pg_catalog.set_config('search_path', 'pg_catalog, pg_temp', true);
        RETURN jsonb_build_object(
            'tables', '[]'::jsonb, 'columns', '{}'::jsonb, 'has_application_calls', true,
            'fingerprint', muster.hash_candidates(names, '[]'), 'objects', ARRAY(
                SELECT muster.describe_object(p.tableoid, p.oid) || jsonb_build_object(
                    'argument_count', pronargs, 'is_exact', proargtypes::text = array_to_string(types::oid[], ' ')
                        AND names ->> 'probe' ~ '^[^(]+\(([\s,]*\(NULL::%\d+\$s\))*\s*\)$')
                FROM pg_proc AS p JOIN pg_namespace AS n ON n.oid = pronamespace
                WHERE names -> 'calls' ? proname AND p.oid >= 16384 AND (nspname = ANY (schemas) OR names -> 'words' ? nspname)));
    END IF;
    -- This asterisk would count as a use of every column.
    probe_sql := regexp_replace(probe_sql, '\mexists ?\( ?select (\w+ ?\. ?)?\* from\M', 'exists (select from', 'g');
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
            'is_shareable', muster.is_shareable_expression(tree),
            'has_volatile_calls', bool_or(provolatile = 'v'), 'has_application_calls', bool_or(NOT muster.is_native(own)))
        INTO binding FROM muster.list_called_functions(tree) AS own;
        binding := binding || jsonb_build_object('fingerprint', muster.hash_candidates(names, binding -> 'tables'));
        RAISE USING ERRCODE = 'MU100';
    EXCEPTION WHEN SQLSTATE 'MU100' THEN
        RETURN binding;
    END;
END $_$;
CREATE FUNCTION muster.resolve_statement_as_owner(mutation_id bigint, number integer, types regtype[]) RETURNS jsonb
    LANGUAGE plpgsql SECURITY DEFINER
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
BEGIN
    RETURN muster.resolve_statement(mutation_id, number, types);
END $$;
CREATE FUNCTION muster.resume_sequence(sequence_id regclass, issued_key bigint) RETURNS void
    LANGUAGE plpgsql SECURITY DEFINER
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $_$
BEGIN
    PERFORM muster.check_node_role();
    EXECUTE format('SELECT setval($1, CASE WHEN seqincrement > 0 THEN greatest(last_value, $2) ELSE least(last_value, $2) END)
                    FROM %s, pg_sequence WHERE seqrelid = $1', sequence_id) USING sequence_id, issued_key;
END $_$;
CREATE FUNCTION muster.rewind_sequence(sequence_id regclass, first_key bigint) RETURNS bigint
    LANGUAGE plpgsql SECURITY DEFINER
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $_$
DECLARE
    issued_key bigint;
BEGIN
    PERFORM muster.check_node_role();
    EXECUTE format('SELECT last_value - (NOT is_called)::integer * seqincrement FROM %s, pg_sequence WHERE seqrelid = $1', sequence_id)
    INTO issued_key USING sequence_id;
    EXECUTE format('ALTER SEQUENCE %s RESTART %s', sequence_id, first_key);
    RETURN issued_key;
END $_$;
CREATE FUNCTION muster.run_after_trials(mutation_id bigint, arguments text[], argument_offset integer, checks jsonb) RETURNS text
    LANGUAGE plpgsql
    AS $_$
DECLARE
    rejections jsonb := checks -> 'rejected_writes';
    own_arguments text[];
    trial record;
    outcome jsonb;
    outcomes jsonb[] := '{}';
    no_row_reason text;
    hashes jsonb;
    failed_index integer;
    different_names text[];
    unstable_names text[];
BEGIN
    IF checks ? 'rejected_writes' THEN
        SELECT own, jsonb_build_object('keys', ARRAY(
            SELECT muster.create_key(value, own) FROM jsonb_array_elements(statements))) || checks
        INTO own_arguments, checks FROM muster.mutations,
            LATERAL (SELECT arguments[argument_offset + 1 : argument_offset + cardinality(parameter_names)]) AS a (own)
        WHERE id = mutation_id;
    END IF;
    FOR trial IN
        SELECT true AS is_dependency, own_arguments AS arguments, checks || jsonb_build_object(
            'assumptions', own || coalesce(checks -> 'tracing', '{}')) AS checks
        FROM muster.list_assumptions(mutation_id, own_arguments, checks -> 'rejected_writes') AS own
        UNION ALL
        SELECT false, ARRAY(SELECT jsonb_array_elements_text(checks -> 'recorded_arguments')),
               checks || jsonb_build_object('trial_claims', checks -> 'recorded_claims')
        WHERE checks ? 'recorded_arguments'
    LOOP
        -- A value that differs between two equal runs comes from a sequence, a clock or chance.
        outcome := muster.run_trial(mutation_id, trial.arguments, trial.checks);
        unstable_names := muster.list_differences(
            outcome, CASE WHEN outcome IS NOT NULL THEN muster.run_trial(mutation_id, trial.arguments, trial.checks) END);
        outcomes := outcomes || (to_jsonb(trial) || jsonb_build_object('hashes', outcome, 'unstable_names', unstable_names::text));
        IF outcome IS NULL AND trial.is_dependency THEN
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
                IF hashes IS NULL OR outcome -> 'hashes' = 'null' OR NOT different_names <@ unstable_names
                    OR outcome -> 'is_dependency' = 'false' AND unstable_names <> '{}'
                    AND muster.has_changed_input(mutation_id, arguments[argument_offset + 1:], checks, unstable_names)
                THEN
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
            unstable_names := unstable_names || muster.list_differences(outcome -> 'hashes', muster.run_trial(
                mutation_id, ARRAY(SELECT jsonb_array_elements_text(outcome -> 'arguments')), outcome -> 'checks'));
            EXIT WHEN different_names <@ unstable_names OR attempt = 1 AND NOT EXISTS (
                SELECT FROM muster.mutations, muster.list_reachable_code(
                    ARRAY(SELECT own ->> 'sql' FROM jsonb_array_elements(statements) AS own), false)
                WHERE id = mutation_id AND muster.has_word(source, 'random'));
        END LOOP;
        EXIT WHEN NOT different_names <@ unstable_names;
        outcomes[failed_index] := outcome || jsonb_build_object('unstable_names', unstable_names::text);
    END LOOP;
    IF outcome -> 'is_dependency' = 'true' THEN
        IF no_row_reason IS NULL AND NOT checks ? 'tracing' AND (
            SELECT statements @? '$[*].trial.**.uses[*] ? (@.is_traceable == true)' FROM muster.mutations WHERE id = mutation_id)
        THEN
            RETURN muster.run_after_trials(mutation_id, arguments, argument_offset, checks || jsonb_build_object(
                'rejected_writes', rejections, 'tracing', jsonb_build_object('rejected_rows', muster.list_rejected_rows(rejections))));
        END IF;
        RAISE 'the write rests on a value of an earlier write that was rejected' USING ERRCODE = 'MU004';
    END IF;
    RAISE 'the claims have changed since the write was made, and it would not have the same effect'
    USING ERRCODE = 'MU002';
END $_$;
CREATE FUNCTION muster.run_checked_mutation(mutation_id bigint, arguments text[], argument_offset integer, checks jsonb, device uuid) RETURNS text
    LANGUAGE plpgsql
    AS $$
DECLARE
    doubtful_keys jsonb;
    no_row_reason text;
BEGIN
    IF checks ? 'latest_us' THEN
        checks['known_at_us'] := to_jsonb(coalesce(
            nullif((checks -> 'latest_us')::bigint, 0), muster.get_microseconds(muster.find_backup_time()), 0));
    END IF;
    IF checks ? 'known_at_us' AND NOT checks ? 'is_current' THEN
        doubtful_keys := muster.check_key_arguments(mutation_id, arguments, argument_offset, checks);
    END IF;
    IF checks ? 'latest_us' THEN
        no_row_reason := muster.run_replay(mutation_id, arguments, argument_offset, checks, device);
    ELSIF checks ? 'known_at_us' THEN
        no_row_reason := muster.run_with_known_versions(mutation_id, arguments, argument_offset, checks, device);
    ELSE
        no_row_reason := muster.run_new_mutation(mutation_id, arguments, argument_offset, checks, device);
    END IF;
    IF no_row_reason IS NULL AND doubtful_keys <> '[]' THEN
        PERFORM muster.check_key_usage(mutation_id, doubtful_keys, checks);
    END IF;
    RETURN no_row_reason;
END $$;
CREATE FUNCTION muster.run_mutation(mutation_id bigint, arguments text[], argument_offset integer) RETURNS text
    LANGUAGE plpgsql
    AS $$BEGIN IF mutation_id <= '-7554267749841195131'::bigint THEN
IF mutation_id = '-7554267749841195131'::bigint THEN RETURN muster.mutation_9729d9817886af85(arguments[argument_offset + 1]::integer, arguments[argument_offset + 2]::integer, arguments[argument_offset + 3]::integer); END IF;
ELSE
IF mutation_id = '4049339032466293199'::bigint THEN RETURN muster.mutation_383224654d4701cf(arguments[argument_offset + 1]::text, arguments[argument_offset + 2]::integer, arguments[argument_offset + 3]::integer); END IF;
END IF;
 RAISE undefined_function USING MESSAGE = 'the mutation is not deployed'; END$$;
CREATE FUNCTION muster.run_mutation_dynamically(mutation_id bigint, arguments text[], records_effects boolean, assumptions jsonb) RETURNS text
    LANGUAGE plpgsql
    AS $_$
DECLARE
    mutation record;
    muster_role text := current_setting('role');
    statement jsonb;
    row_count bigint;
    written_rows jsonb;
    effects jsonb := '{}';
    failed_number integer;
    returns_rows boolean;
    key_names name[];
    inserted_keys jsonb;
    row_hash bigint;
BEGIN
    SELECT name, statements,
           array_agg(muster.format_statement(part, arguments, assumptions, column_lists[number]) ORDER BY number) AS texts,
           array_agg(muster.format_statement(part -> 'source', arguments, assumptions, NULL) ORDER BY number) AS sources
    INTO mutation FROM muster.mutations, jsonb_array_elements(statements) WITH ORDINALITY AS s (own, number),
        LATERAL (SELECT CASE WHEN assumptions IS NULL THEN own ELSE own -> 'trial' END) AS p (part)
    WHERE id = mutation_id GROUP BY id;
    PERFORM muster.assume_role(nullif(mutation.statements -> 0 -> 'role', 'null'));
    FOR position IN 1 .. cardinality(mutation.texts) LOOP
        statement := mutation.statements -> (position - 1);
        written_rows := CASE statement ->> 'action'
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
                     bit_xor(hashtextextended(ROW(%s)::text COLLATE "C", 0)),
                     (SELECT jsonb_agg(jsonb_build_object(%s)) FROM (TABLE muster_rows LIMIT 16) AS own) FROM muster_rows',
                mutation.texts[position],
                CASE WHEN returns_rows THEN format('%I.*', statement ->> 'alias') ELSE string_agg(format('%I.%I', statement ->> 'alias', own), ', ') END,
                string_agg(quote_ident(own), ', '), string_agg(format('%L, %1$I::text', own), ', ')) FROM unnest(key_names) AS own)
            INTO row_count, written_rows, row_hash, inserted_keys USING returns_rows;
            IF statement ->> 'action' = 'Insert' THEN
                PERFORM set_config('muster.inserted_keys', (jsonb_build_object(position - 1, inserted_keys)
                    || coalesce(nullif(current_setting('muster.inserted_keys', true), ''), '{}')::jsonb)::text, true);
            ELSE
                PERFORM set_config('muster.row_hashes', concat(current_setting('muster.row_hashes', true), to_hex(row_hash), ' '), true);
            END IF;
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
        effects := effects || jsonb_build_object(concat('row count ', position), row_count) || (
            SELECT coalesce(jsonb_object_agg(concat('statement ', position, ' ', key), hash), '{}')
            FROM (SELECT key, md5(jsonb_agg(v.value ORDER BY v.value)::text) AS hash
                  FROM jsonb_array_elements(written_rows) AS own, jsonb_each(own) AS v GROUP BY key) AS hashes);
        IF row_count = 0 AND statement ? 'undecided_message' THEN
            RAISE object_in_use USING MESSAGE = statement ->> 'undecided_message', CONSTRAINT = 'muster_wait';
        END IF;
        IF row_count <> 1 AND statement -> 'row_count' = 'null' OR row_count = 0 AND statement ->> 'row_count' <> 'Any' THEN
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
    PERFORM set_config('muster.effects', effects::text, true);
    RETURN CASE WHEN failed_number > 0 THEN muster.report_row_count(mutation.name, failed_number, row_count) END;
END $_$;
CREATE FUNCTION muster.run_mutation_set(mutation_id bigint, arguments text[], argument_offsets integer[]) RETURNS boolean
    LANGUAGE plpgsql
    AS $$BEGIN IF mutation_id <= '-7554267749841195131'::bigint THEN
IF mutation_id = '-7554267749841195131'::bigint THEN RETURN muster.mutation_set_9729d9817886af85(arguments, argument_offsets); END IF;
ELSE
IF mutation_id = '4049339032466293199'::bigint THEN RETURN muster.mutation_set_383224654d4701cf(arguments, argument_offsets); END IF;
END IF;
 RETURN false; END$$;
CREATE FUNCTION muster.run_new_mutation(mutation_id bigint, arguments text[], argument_offset integer, checks jsonb, device uuid) RETURNS text
    LANGUAGE plpgsql
    AS $$
BEGIN
    IF checks ?| '{rejected_writes,recorded_arguments}' THEN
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
    IF result.effect IS NOT NULL THEN
        -- The effects of a replayed push must fit a frame.
        IF octet_length(result.effect ->> 'keys') > 4096 THEN
            result.effect := result.effect - 'keys';
        END IF;
        IF result.effect ?| '{keys, sequences}' THEN
            result.effect := result.effect || jsonb_build_object(
                'epoch', (SELECT max(epoch) FROM muster.epochs WHERE started_at = pg_postmaster_start_time()));
        END IF;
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
CREATE FUNCTION muster.run_replay(mutation_id bigint, arguments text[], argument_offset integer, checks jsonb, device uuid) RETURNS text
    LANGUAGE plpgsql
    AS $$
DECLARE
    targets jsonb := muster.list_targets(mutation_id, checks -> 'keys');
    latest_us bigint := checks -> 'latest_us';
    attempt jsonb;
    previous_counts jsonb;
    has_all_targets boolean;
    increments jsonb;
    no_row_reason text;
BEGIN
    -- Within an attempt, trials would use up the first keys and count as changes.
    IF checks ?| '{rejected_writes,recorded_arguments}' THEN
        BEGIN
            no_row_reason := muster.run_after_trials(mutation_id, arguments, argument_offset, checks - 'effect');
            RAISE USING ERRCODE = 'MU100';
        EXCEPTION WHEN SQLSTATE 'MU100' THEN
            checks := checks - '{rejected_writes,recorded_arguments}'::text[];
        END;
        IF no_row_reason IS NOT NULL THEN
            RETURN no_row_reason;
        END IF;
    END IF;
    IF checks -> 'effect' ? 'sequences' THEN
        checks['first_ranges'] := muster.find_first_ranges(mutation_id, arguments, argument_offset, checks);
    END IF;
    FOR attempt_number IN 1 .. 6 LOOP
        targets := muster.record_targets(targets, latest_us);
        BEGIN
            -- One statement, so that the search has the snapshot from before the attempt.
            SELECT muster.find_other_changes(
                muster.attempt_replay(mutation_id, arguments, argument_offset, checks, targets)) INTO attempt;
            IF attempt ? 'no_row_reason' THEN
                RETURN attempt ->> 'no_row_reason';
            END IF;
            -- Counts remain for a row that changes twice, and for one that another writer has inserted
            -- during the attempt. Only the first kind recurs without being found.
            has_all_targets := attempt -> 'found' = '[]' AND attempt -> 'counts' IN ('{}', previous_counts);
            IF has_all_targets AND (
                increments IS NOT NULL OR NOT EXISTS (SELECT FROM muster.list_changed_numbers(attempt -> 'targets')))
            THEN
                PERFORM muster.check_replay(
                    attempt -> 'targets', increments, device, (checks -> 'earliest_us')::bigint, latest_us);
                PERFORM muster.record_unguarded_changes(mutation_id, arguments[argument_offset + 1:], attempt -> 'targets', device);
                IF checks -> 'effect' = 'null' THEN
                    PERFORM muster.record_existence(attempt -> 'targets', device, latest_us);
                END IF;
                PERFORM muster.record_transactions(device, coalesce(nullif(latest_us, 0), muster.get_microseconds(now())), attempt -> 'insert_counts');
                RETURN NULL;
            END IF;
            RAISE USING ERRCODE = 'MU100';
        EXCEPTION WHEN SQLSTATE 'MU100' THEN
            targets := targets || (attempt -> 'found');
            previous_counts := attempt -> 'counts';
        END;
        IF has_all_targets THEN
            increments := muster.find_increments(mutation_id, arguments, argument_offset, checks, attempt -> 'targets');
        END IF;
    END LOOP;
    RAISE serialization_failure USING MESSAGE = 'each attempt at the replay changed other rows';
END $$;
CREATE FUNCTION muster.run_statements(mutation_id bigint, arguments text[], argument_offset integer, checks jsonb) RETURNS text
    LANGUAGE plpgsql
    AS $$
DECLARE
    records_effects boolean := checks ? 'rejected_writes' OR checks ? 'recorded_arguments'
        AND (SELECT statements @> '[{"has_unknown_targets": true}]' FROM muster.mutations WHERE id = mutation_id);
BEGIN
    PERFORM set_config('muster.effects', '{}', true);
    IF checks ? 'is_outdated' OR records_effects THEN
        RETURN muster.run_mutation_dynamically(
            mutation_id, arguments[argument_offset + 1:], records_effects, checks -> 'assumptions');
    END IF;
    RETURN muster.run_mutation(mutation_id, arguments, argument_offset);
END $$;
CREATE FUNCTION muster.run_trial(mutation_id bigint, arguments text[], checks jsonb) RETURNS jsonb
    LANGUAGE plpgsql
    AS $$
DECLARE
    targets jsonb;
BEGIN
    IF checks ->> 'trial_claims' IS NOT NULL THEN
        PERFORM muster.set_claims(current_setting('request.jwt.claims', true), true);
        PERFORM muster.set_claims(checks ->> 'trial_claims', false);
    END IF;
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
CREATE FUNCTION muster.run_with_first_keys(mutation_id bigint, arguments text[], argument_offset integer, checks jsonb, OUT no_row_reason text, OUT effect jsonb, OUT targets jsonb) RETURNS record
    LANGUAGE plpgsql
    AS $$
DECLARE
    ranges jsonb;
BEGIN
    PERFORM set_config('muster.first_keys', coalesce(checks #>> '{effect,keys}', ''), true);
    SELECT * INTO no_row_reason, effect, ranges
    FROM muster.run_with_ranges(mutation_id, arguments, argument_offset, checks, checks -> 'first_ranges');
    PERFORM set_config('muster.first_keys', '', true);
    targets := '[]';
    IF (effect ?| '{keys, sequences}') IS NOT TRUE THEN
        RETURN;
    END IF;
    WITH inserted AS MATERIALIZED (
        SELECT to_regclass(statements -> number::integer ->> 'table')::oid AS table_id, key,
               keys = checks #> ARRAY['effect', 'keys', number] AS is_first
        FROM muster.mutations, jsonb_each(effect -> 'keys') AS own (number, keys), jsonb_array_elements(keys) AS key
        WHERE id = mutation_id),
    recorded AS MATERIALIZED (
        SELECT table_id, muster.record_key(table_id, column_name, own.key, 0, (checks #> '{effect,epoch}')::bigint) AS key
        FROM unnest((muster.get_cached_state(mutation_id) #>> '{effect_scope,inserted_ids}')::oid[]) AS tables (table_id),
             muster.list_generated_keys(table_id), jsonb_extract_path(ranges, sequence_id::text) AS range, LATERAL (
                 SELECT key FROM inserted
                 WHERE inserted.table_id = tables.table_id AND (is_first AND key ? column_name OR range IS NOT NULL)
                 UNION ALL
                 SELECT jsonb_build_object(column_name, value::text)
                 FROM pg_sequence, generate_series((range -> 0)::bigint, (range -> 1)::bigint, seqincrement) AS value
                 WHERE seqrelid = sequence_id AND is_integer
                   AND NOT EXISTS (SELECT FROM inserted WHERE inserted.table_id = tables.table_id AND key ->> column_name = value::text)) AS own)
    SELECT coalesce(jsonb_agg(target || jsonb_build_object('old', jsonb_build_object(
        'row_id', (muster.read_target(target, false)).row_id, 'version', NULL))), '[]')
    INTO targets FROM (TABLE recorded UNION SELECT table_id, key FROM inserted WHERE is_first) AS own,
        jsonb_build_object('table', muster.format_relation(table_id), 'key', key) AS target
    WHERE key <> '{}' AND has_table_privilege(table_id, 'SELECT');
END $$;
CREATE FUNCTION muster.run_with_known_versions(mutation_id bigint, arguments text[], argument_offset integer, checks jsonb, device uuid) RETURNS text
    LANGUAGE plpgsql
    AS $$
DECLARE
    known_at_us bigint := muster.find_backup_end((checks -> 'known_at_us')::bigint);
    -- The writes of a transaction share the search of the catalogs.
    version_columns jsonb := nullif(current_setting('muster.version_columns', true), '');
    statements jsonb;
    own_arguments text[];
    targets jsonb[];
    attempt jsonb;
    table_name text;
BEGIN
    IF version_columns IS NULL THEN
        version_columns := set_config('muster.version_columns', muster.list_version_columns()::text, true);
    END IF;
    -- After a mere crash, any other writer's edit of another column would put the version in doubt.
    IF version_columns <> '{}' AND checks ? 'known_epoch' AND NOT muster.is_restore_declared(known_at_us)
        AND muster.find_known_time((checks ->> 'known_epoch')::bigint, (checks ->> 'known_lsn')::numeric, true) IS NULL
    THEN
        version_columns := '{}';
    END IF;
    SELECT own.statements, arguments[argument_offset + 1 : argument_offset + cardinality(parameter_names)]
    INTO statements, own_arguments FROM muster.mutations AS own WHERE id = mutation_id;
    targets := ARRAY(
        SELECT target || jsonb_build_object('is_written', relation ? 'action', 'is_guarded', muster.is_guarded_version(relation, target ->> 'name', true))
            -- muster.count_other_changes counts one change per statement.
            || jsonb_build_object('statement', CASE target -> 'name' WHEN version_columns -> table_id::text -> 0 THEN
                   jsonb_build_object('action', relation -> 'action', 'is_required', relation -> 'is_required') END)
        FROM muster.list_guarded_relations(statements),
             muster.list_primary_keys(relation, own_arguments, version_columns -> table_id::text) AS key,
             jsonb_build_object('table', relation -> 'table', 'key', key) AS own,
             to_jsonb(muster.read_target(own, (relation -> 'needs_lock' = 'true') IS TRUE)) AS state,
             muster.classify_versions(own || jsonb_build_object('old', state), version_columns -> table_id::text, known_at_us, device) AS target);
    -- The block gives the write an xid of its own, which covers the rows whose keys are unknown.
    BEGIN
        -- One statement, so that the search has the snapshot from before the write.
        SELECT muster.find_other_changes(muster.attempt_pending_write(
            mutation_id, arguments, argument_offset, checks, device, to_jsonb(targets), version_columns)) INTO attempt;
        IF attempt ->> 'no_row_reason' IS NOT NULL THEN
            RETURN attempt ->> 'no_row_reason';
        END IF;
        PERFORM muster.record_backlog_transactions(device, nullif(attempt -> 'insert_counts', 'null'));
    EXCEPTION WHEN SQLSTATE 'MU100' THEN
        RAISE;
    END;
    targets := targets || ARRAY(
        SELECT target || jsonb_build_object('is_guarded', attempt -> 'needs_guarded_row' = 'true'
            AND muster.may_guard_version(statements, table_id, target ->> 'name') AND (NOT statements @> '[{"action": "Call"}]' OR EXISTS (
                -- A function's guard needs the old or the next number in an argument.
                SELECT FROM unnest(own_arguments) AS argument, generate_series(0, 1) AS step
                WHERE muster.has_word(argument, ((target #>> ARRAY['old', 'content', target ->> 'name'])::numeric + step)::text))))
        FROM jsonb_array_elements(attempt -> 'found') AS own, CAST((own ->> 'table')::regclass AS oid) AS table_id,
             muster.classify_versions(own, version_columns -> table_id::text, known_at_us, device) AS target);
    SELECT target ->> 'table' INTO table_name FROM unnest(targets) AS target WHERE target @> '{"is_known": false, "is_guarded": true}'
    AND (target -> 'is_written' = 'false' OR (muster.read_target(target, false)).version IS DISTINCT FROM target #>> '{old,version}');
    IF FOUND AND NOT checks ? 'is_current' THEN
        RAISE 'this write is older than a restore of the database, after which another edit of % may have got its version', table_name
        USING ERRCODE = 'MU003';
    END IF;
    -- The present time keeps a version in doubt, although its row now has this write's xid.
    INSERT INTO muster.backlog_versions
    SELECT DISTINCT ON (1, 2) row_id, target ->> 'name', device, value_hashes -> (target ->> 'name'),
           CASE target -> 'is_known' WHEN 'true' THEN 0 ELSE greatest(muster.get_microseconds(now()), known_at_us + 1) END
    FROM unnest(targets) AS target, muster.read_target(target, false) WHERE version IS DISTINCT FROM target #>> '{old,version}'
    ORDER BY 1, 2, 5 DESC
    ON CONFLICT (row_id, column_name, device_id) DO UPDATE SET value_hash = excluded.value_hash, written_by_us = excluded.written_by_us;
    RETURN NULL;
END $$;
CREATE FUNCTION muster.run_with_ranges(mutation_id bigint, arguments text[], argument_offset integer, checks jsonb, ranges jsonb, OUT no_row_reason text, OUT effect jsonb, OUT repeated_ranges jsonb) RETURNS record
    LANGUAGE plpgsql
    AS $$
DECLARE
    issued_keys jsonb := (SELECT jsonb_object_agg(key, muster.rewind_sequence(key::oid, (value -> 0)::bigint)) FROM jsonb_each(ranges));
BEGIN
    -- An earlier attempt may have left the same currval.
    DISCARD SEQUENCES;
    SELECT * INTO no_row_reason, effect FROM muster.measure_mutation(mutation_id, arguments, argument_offset, checks);
    repeated_ranges := (SELECT jsonb_object_agg(key, value) FROM jsonb_each(ranges)
                        WHERE value -> 1 = effect -> 'sequences' -> muster.format_relation(key::oid) -> 1);
    PERFORM muster.resume_sequence(key::oid, value::bigint) FROM jsonb_each(issued_keys);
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
CREATE FUNCTION muster.strip_code(code text) RETURNS text
    LANGUAGE sql IMMUTABLE
    RETURN CASE WHEN (code !~* '/\*|\\|\$\w*\$|\mu&|\r(?!\n)'::text) THEN (SELECT string_agg(CASE "left"(m.part[1], 1) WHEN ''''::text THEN ''''''::text ELSE regexp_replace(m.part[1], '^--.*'::text, ' '::text) END, ''::text ORDER BY m.number) AS string_agg FROM regexp_matches(strip_code.code, '''[^'']*''|"[^"]*"|--[^\n]*|[^''"-]+|.'::text, 'g'::text) WITH ORDINALITY m(part, number)) ELSE NULL::text END;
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
CREATE FUNCTION muster.writes_column(statement jsonb, table_id oid, column_name text) RETURNS boolean
    LANGUAGE sql STABLE
    RETURN (COALESCE(((statement -> 'written'::text) ? column_name), ((statement -> 'written'::text) <> '["*"]'::jsonb), true) AND (((to_regclass((statement ->> 'table'::text)))::oid = table_id) IS NOT FALSE));
CREATE TABLE muster.accepted_load (
    table_id oid NOT NULL,
    system_id bigint NOT NULL,
    own_xid xid DEFAULT (pg_current_xact_id())::xid NOT NULL
);
CREATE TABLE muster.backlog_epochs (
    subject text NOT NULL COLLATE pg_catalog."C",
    device_id uuid NOT NULL,
    stream_id uuid NOT NULL,
    last_sequence bigint NOT NULL,
    epoch bigint NOT NULL
);
CREATE TABLE muster.backlog_transactions (
    device_id uuid NOT NULL,
    id bigint NOT NULL,
    own_xid xid
);
ALTER TABLE ONLY muster.backlog_transactions REPLICA IDENTITY FULL;
CREATE TABLE muster.backlog_versions (
    row_id bytea NOT NULL,
    column_name text NOT NULL COLLATE pg_catalog."C",
    device_id uuid NOT NULL,
    value_hash jsonb,
    written_by_us bigint NOT NULL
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
    search_path name[] DEFAULT current_schemas(false) NOT NULL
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
CREATE TABLE muster.detected_restores (
    epoch bigint NOT NULL,
    known_at_us bigint NOT NULL
);
CREATE TABLE muster.earlier_epochs (
    epoch bigint NOT NULL,
    earlier_epoch bigint NOT NULL
);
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
CREATE TABLE muster.later_deletions (
    row_id bytea NOT NULL,
    table_name text NOT NULL COLLATE pg_catalog."C",
    key jsonb,
    deleted_at_us bigint NOT NULL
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
CREATE TABLE muster.moved_epochs (
    epoch bigint NOT NULL,
    known_at_us bigint NOT NULL,
    key_ranges jsonb NOT NULL
);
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
    schema_hash bytea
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
CREATE TABLE muster.replayed_assignments (
    row_id bytea NOT NULL,
    column_name text NOT NULL COLLATE pg_catalog."C",
    device_id uuid NOT NULL,
    is_increment boolean NOT NULL,
    decided_at_us bigint NOT NULL,
    unguarded_at_us bigint
);
CREATE TABLE muster.replayed_keys (
    key_id bytea NOT NULL,
    existed_at_us bigint NOT NULL,
    epoch bigint
);
CREATE TABLE muster.replayed_rows (
    row_id bytea NOT NULL,
    value_hashes jsonb NOT NULL,
    written_by_us bigint NOT NULL,
    recorded_at_us bigint DEFAULT muster.get_microseconds(clock_timestamp()) NOT NULL
);
CREATE TABLE muster.replayed_transactions (
    id bigint NOT NULL,
    device_id uuid NOT NULL,
    decided_at_us bigint NOT NULL,
    own_xid xid,
    top_level_id bigint
);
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
CREATE TABLE muster.sequence_marks (
    sequence_name text NOT NULL COLLATE pg_catalog."C",
    epoch bigint NOT NULL,
    last_value bigint NOT NULL,
    marked_at timestamp with time zone NOT NULL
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
                 SELECT pg_ts_config_map.xmin
                   FROM pg_ts_config_map
                UNION ALL
                 SELECT pg_ts_dict.xmin
                   FROM pg_ts_dict) definitions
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
     CROSS JOIN LATERAL jsonb_build_object('columns', COALESCE(columns.facts, '{}'::jsonb), 'unique_keys', COALESCE(keys.facts, '[]'::jsonb), 'foreign_keys', COALESCE(foreign_keys.facts, '[]'::jsonb), 'has_row_security', COALESCE(root.relrowsecurity, false), 'policy_version',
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
17920	7728942496307231090	782
\.
COPY muster.backlog_epochs (subject, device_id, stream_id, last_sequence, epoch) FROM stdin;
\.
COPY muster.backlog_transactions (device_id, id, own_xid) FROM stdin;
\.
COPY muster.backlog_versions (row_id, column_name, device_id, value_hash, written_by_us) FROM stdin;
\.
COPY muster.catalogs (id, deployment, deployed_at, content, retired_deployment, collations, policy_roles, compiler_version, search_path) FROM stdin;
\\x34f0201c6f657be4	1	2027-01-09 22:44:18.655584+00	{"format_version":1,"id":[52,240,32,28,111,101,123,228],"queries":[{"id":[27,238,254,217,37,159,104,175],"name":"by_urgency","parameters":[{"name":"technician_id","value_type":"Int4","is_claim":true}],"sources":[{"table":{"name":{"schema":"public","name":"tickets"},"columns":[{"name":"id","value_type":"Int4","is_nullable":false},{"name":"urgency","value_type":{"Enum":{"name":{"schema":"public","name":"urgency"},"labels":["low","high"]}},"is_nullable":false},{"name":"owner_id","value_type":"Int4","is_nullable":false}],"key":[0]},"link":null,"filter":[{"Compare":{"comparison":{"operator":"Equal","operand_type":"Int4","collation":"C"},"left":{"Column":{"source":0,"column":2}},"right":{"Parameter":0}}}],"residual":[]}],"fields":[{"name":"id","expr":{"Column":{"source":0,"column":0}},"value_type":"Int4","is_nullable":false},{"name":"urgency","expr":{"Column":{"source":0,"column":1}},"value_type":{"Enum":{"name":{"schema":"public","name":"urgency"},"labels":["low","high"]}},"is_nullable":false}],"key_fields":[0],"order":[{"index":1,"value_type":{"Enum":{"name":{"schema":"public","name":"urgency"},"labels":["low","high"]}},"collation":"C","is_descending":true,"nulls_first":true},{"index":0,"value_type":"Int4","collation":"C","is_descending":false,"nulls_first":false}],"limit":10,"output":{"Rows":{"column_count":2}},"parent":null},{"id":[254,190,239,124,248,215,87,216],"name":"urgent","parameters":[{"name":"technician_id","value_type":"Int4","is_claim":true}],"sources":[{"table":{"name":{"schema":"public","name":"tickets"},"columns":[{"name":"id","value_type":"Int4","is_nullable":false},{"name":"owner_id","value_type":"Int4","is_nullable":false},{"name":"urgency","value_type":{"Enum":{"name":{"schema":"public","name":"urgency"},"labels":["low","high"]}},"is_nullable":false}],"key":[0]},"link":null,"filter":[{"Compare":{"comparison":{"operator":"Equal","operand_type":"Int4","collation":"C"},"left":{"Column":{"source":0,"column":1}},"right":{"Parameter":0}}},{"Compare":{"comparison":{"operator":"GreaterOrEqual","operand_type":{"Enum":{"name":{"schema":"public","name":"urgency"},"labels":["low","high"]}},"collation":"C"},"left":{"Column":{"source":0,"column":2}},"right":{"Literal":[{"Text":"high"},{"Enum":{"name":{"schema":"public","name":"urgency"},"labels":["low","high"]}}]}}}],"residual":[]}],"fields":[{"name":"id","expr":{"Column":{"source":0,"column":0}},"value_type":"Int4","is_nullable":false}],"key_fields":[0],"order":[{"index":0,"value_type":"Int4","collation":"C","is_descending":false,"nulls_first":false}],"limit":null,"output":{"Rows":{"column_count":1}},"parent":null},{"id":[211,216,70,187,41,83,97,75],"name":"details","parameters":[{"name":"technician_id","value_type":"Int4","is_claim":true}],"sources":[{"table":{"name":{"schema":"public","name":"tickets"},"columns":[{"name":"id","value_type":"Int4","is_nullable":false},{"name":"urgency","value_type":{"Enum":{"name":{"schema":"public","name":"urgency"},"labels":["low","high"]}},"is_nullable":false},{"name":"title","value_type":{"Text":null},"is_nullable":false},{"name":"stock","value_type":"Int4","is_nullable":false},{"name":"owner_id","value_type":"Int4","is_nullable":false}],"key":[0]},"link":null,"filter":[{"Compare":{"comparison":{"operator":"Equal","operand_type":"Int4","collation":"C"},"left":{"Column":{"source":0,"column":4}},"right":{"Parameter":0}}}],"residual":[]}],"fields":[{"name":"id","expr":{"Column":{"source":0,"column":0}},"value_type":"Int4","is_nullable":false},{"name":"urgency","expr":{"Column":{"source":0,"column":1}},"value_type":{"Enum":{"name":{"schema":"public","name":"urgency"},"labels":["low","high"]}},"is_nullable":false},{"name":"title","expr":{"Column":{"source":0,"column":2}},"value_type":{"Text":null},"is_nullable":false},{"name":"stock","expr":{"Column":{"source":0,"column":3}},"value_type":"Int4","is_nullable":false}],"key_fields":[0],"order":[{"index":0,"value_type":"Int4","collation":"C","is_descending":false,"nulls_first":false}],"limit":null,"output":{"Rows":{"column_count":4}},"parent":null},{"id":[216,237,23,189,207,98,39,235],"name":"details_by_urgency","parameters":[{"name":"technician_id","value_type":"Int4","is_claim":true}],"sources":[{"table":{"name":{"schema":"","name":"details"},"columns":[{"name":"id","value_type":"Int4","is_nullable":false},{"name":"urgency","value_type":{"Enum":{"name":{"schema":"public","name":"urgency"},"labels":["low","high"]}},"is_nullable":false},{"name":"title","value_type":{"Text":null},"is_nullable":false},{"name":"stock","value_type":"Int4","is_nullable":false}],"key":[0]},"link":null,"filter":[],"residual":[]}],"fields":[{"name":"id","expr":{"Column":{"source":0,"column":0}},"value_type":"Int4","is_nullable":false},{"name":"urgency","expr":{"Column":{"source":0,"column":1}},"value_type":{"Enum":{"name":{"schema":"public","name":"urgency"},"labels":["low","high"]}},"is_nullable":false},{"name":"next_stock","expr":{"Call":{"function":"Add","arguments":[{"Column":{"source":0,"column":3}},{"Literal":[{"Int":1},"Int4"]}],"result_type":"Int4","collation":"C"}},"value_type":"Int4","is_nullable":true}],"key_fields":[0],"order":[{"index":1,"value_type":{"Enum":{"name":{"schema":"public","name":"urgency"},"labels":["low","high"]}},"collation":"C","is_descending":false,"nulls_first":false},{"index":0,"value_type":"Int4","collation":"C","is_descending":false,"nulls_first":false}],"limit":null,"output":{"Rows":{"column_count":3}},"parent":[211,216,70,187,41,83,97,75]},{"id":[242,13,199,248,107,254,130,1],"name":"by_title","parameters":[{"name":"technician_id","value_type":"Int4","is_claim":true}],"sources":[{"table":{"name":{"schema":"public","name":"tickets"},"columns":[{"name":"id","value_type":"Int4","is_nullable":false},{"name":"title","value_type":{"Text":null},"is_nullable":false},{"name":"owner_id","value_type":"Int4","is_nullable":false}],"key":[0]},"link":null,"filter":[{"Compare":{"comparison":{"operator":"Equal","operand_type":"Int4","collation":"C"},"left":{"Column":{"source":0,"column":2}},"right":{"Parameter":0}}}],"residual":[]}],"fields":[{"name":"id","expr":{"Column":{"source":0,"column":0}},"value_type":"Int4","is_nullable":false},{"name":"title","expr":{"Column":{"source":0,"column":1}},"value_type":{"Text":null},"is_nullable":false}],"key_fields":[0],"order":[{"index":1,"value_type":{"Text":null},"collation":"C","is_descending":false,"nulls_first":false},{"index":0,"value_type":"Int4","collation":"C","is_descending":false,"nulls_first":false}],"limit":null,"output":{"Rows":{"column_count":2}},"parent":null},{"id":[25,128,7,180,138,29,29,196],"name":"measures","parameters":[{"name":"technician_id","value_type":"Int4","is_claim":true}],"sources":[{"table":{"name":{"schema":"public","name":"tickets"},"columns":[{"name":"id","value_type":"Int4","is_nullable":false},{"name":"stock","value_type":"Int4","is_nullable":false},{"name":"reading","value_type":"Float4","is_nullable":false},{"name":"owner_id","value_type":"Int4","is_nullable":false}],"key":[0]},"link":null,"filter":[{"Compare":{"comparison":{"operator":"Equal","operand_type":"Int4","collation":"C"},"left":{"Column":{"source":0,"column":3}},"right":{"Parameter":0}}},{"Compare":{"comparison":{"operator":"NotEqual","operand_type":"Float4","collation":"C"},"left":{"Column":{"source":0,"column":2}},"right":{"Literal":[{"Float":4591870180174331904},"Float4"]}}}],"residual":[]}],"fields":[{"name":"id","expr":{"Column":{"source":0,"column":0}},"value_type":"Int4","is_nullable":false},{"name":"next_stock","expr":{"Call":{"function":"Add","arguments":[{"Column":{"source":0,"column":1}},{"Literal":[{"Int":1},"Int4"]}],"result_type":"Int4","collation":"C"}},"value_type":"Int4","is_nullable":true},{"name":"reading","expr":{"Column":{"source":0,"column":2}},"value_type":"Float4","is_nullable":false},{"name":"doubled","expr":{"Call":{"function":"Add","arguments":[{"Column":{"source":0,"column":2}},{"Column":{"source":0,"column":2}}],"result_type":"Float4","collation":"C"}},"value_type":"Float4","is_nullable":true}],"key_fields":[0],"order":[{"index":2,"value_type":"Float4","collation":"C","is_descending":false,"nulls_first":false},{"index":0,"value_type":"Int4","collation":"C","is_descending":false,"nulls_first":false}],"limit":null,"output":{"Rows":{"column_count":4}},"parent":null},{"id":[77,68,50,243,65,218,60,92],"name":"tagged","parameters":[{"name":"technician_id","value_type":"Int4","is_claim":true}],"sources":[{"table":{"name":{"schema":"public","name":"tickets"},"columns":[{"name":"id","value_type":"Int4","is_nullable":false},{"name":"tags","value_type":{"Array":"Int4"},"is_nullable":false},{"name":"owner_id","value_type":"Int4","is_nullable":false},{"name":"stock","value_type":"Int4","is_nullable":false}],"key":[0]},"link":null,"filter":[{"Compare":{"comparison":{"operator":"Equal","operand_type":"Int4","collation":"C"},"left":{"Column":{"source":0,"column":2}},"right":{"Parameter":0}}},{"Compare":{"comparison":{"operator":"Less","operand_type":"Int4","collation":"C"},"left":{"Column":{"source":0,"column":3}},"right":{"Literal":[{"Int":25},"Int4"]}}}],"residual":[]}],"fields":[{"name":"id","expr":{"Column":{"source":0,"column":0}},"value_type":"Int4","is_nullable":false},{"name":"tags","expr":{"Column":{"source":0,"column":1}},"value_type":{"Array":"Int4"},"is_nullable":false}],"key_fields":[0],"order":[{"index":0,"value_type":"Int4","collation":"C","is_descending":false,"nulls_first":false}],"limit":null,"output":{"Rows":{"column_count":2}},"parent":null},{"id":[171,221,68,121,208,92,227,224],"name":"with_desks","parameters":[{"name":"technician_id","value_type":"Int4","is_claim":true}],"sources":[{"table":{"name":{"schema":"public","name":"tickets"},"columns":[{"name":"id","value_type":"Int4","is_nullable":false},{"name":"owner_id","value_type":"Int4","is_nullable":false},{"name":"desk_id","value_type":"Int4","is_nullable":false}],"key":[0]},"link":null,"filter":[{"Compare":{"comparison":{"operator":"Equal","operand_type":"Int4","collation":"C"},"left":{"Column":{"source":0,"column":1}},"right":{"Parameter":0}}}],"residual":[]},{"table":{"name":{"schema":"public","name":"desks"},"columns":[{"name":"id","value_type":"Int4","is_nullable":false},{"name":"name","value_type":{"Text":null},"is_nullable":false}],"key":[0]},"link":{"parent":0,"kind":"InnerJoin","columns":[[2,0]],"has_foreign_key":true},"filter":[],"residual":[]}],"fields":[{"name":"id","expr":{"Column":{"source":0,"column":0}},"value_type":"Int4","is_nullable":false},{"name":"desk_id","expr":{"Column":{"source":1,"column":0}},"value_type":"Int4","is_nullable":false},{"name":"name","expr":{"Column":{"source":1,"column":1}},"value_type":{"Text":null},"is_nullable":false}],"key_fields":[0],"order":[{"index":0,"value_type":"Int4","collation":"C","is_descending":false,"nulls_first":false}],"limit":null,"output":{"Rows":{"column_count":3}},"parent":null}],"mutations":[{"id":[151,41,217,129,120,134,175,133],"name":"take_stock","parameters":[{"name":"amount","value_type":"Int4","is_claim":false},{"name":"id","value_type":"Int4","is_claim":false},{"name":"technician_id","value_type":"Int4","is_claim":true}],"statements":[{"sql":"update tickets set stock = stock - $1 where id = $2 and owner_id = $3 and stock >= $1","action":"Update","rows":[{"table":{"name":{"schema":"public","name":"tickets"},"columns":[{"name":"id","value_type":"Int4","is_nullable":false},{"name":"stock","value_type":"Int4","is_nullable":false}],"key":[0]},"key":[{"Parameter":1}]}],"assignments":[[1,{"Call":{"function":"Subtract","arguments":[{"Column":{"source":0,"column":1}},{"Parameter":0}],"result_type":"Int4","collation":"C"}}]]}]},{"id":[56,50,36,101,77,71,1,207],"name":"set_urgency","parameters":[{"name":"urgency","value_type":{"Enum":{"name":{"schema":"public","name":"urgency"},"labels":["low","high"]}},"is_claim":false},{"name":"id","value_type":"Int4","is_claim":false},{"name":"technician_id","value_type":"Int4","is_claim":true}],"statements":[{"sql":"update tickets set urgency = $1 where id = $2 and owner_id = $3","action":"Update","rows":[{"table":{"name":{"schema":"public","name":"tickets"},"columns":[{"name":"id","value_type":"Int4","is_nullable":false},{"name":"urgency","value_type":{"Enum":{"name":{"schema":"public","name":"urgency"},"labels":["low","high"]}},"is_nullable":false}],"key":[0]},"key":[{"Parameter":1}]}],"assignments":[[1,{"Parameter":0}]]}]}]}	\N	[{"table": {"name": "rejections", "schema": "muster"}, "column": "code", "collation": "default (C)", "is_deterministic": true}, {"table": {"name": "rejections", "schema": "muster"}, "column": "detail", "collation": "default (C)", "is_deterministic": true}, {"table": {"name": "rejections", "schema": "muster"}, "column": "reason", "collation": "default (C)", "is_deterministic": true}, {"table": {"name": "rejections", "schema": "muster"}, "column": "subject", "collation": "C (C)", "is_deterministic": true}, {"table": {"name": "rejections", "schema": "muster"}, "column": "mutation", "collation": "default (C)", "is_deterministic": true}, {"table": {"name": "write_streams", "schema": "muster"}, "column": "subject", "collation": "C (C)", "is_deterministic": true}, {"table": {"name": "desks", "schema": "public"}, "column": "name", "collation": "C (C)", "is_deterministic": true}, {"table": {"name": "tickets", "schema": "public"}, "column": "title", "collation": "C (C)", "is_deterministic": true}]	[]	1	{public}
\.
COPY muster.censuses (url, census) FROM stdin;
ws://127.0.0.1:14785	\\x0000
\.
COPY muster.claim_set_gaps (ended_at) FROM stdin;
\.
COPY muster.claim_sets (subject, device_id, hash, claims, presented_at, previous_claims, last_sequences) FROM stdin;
technician-1	be880f05-2d34-28ce-a892-74252606e358	\\xf9f98d2a25eb0ed031c0d8fa738ac43d1ebec3d66604f4bd0285cafe3e6b29f8	{"iss":"muster-development","aud":"muster","sub":"technician-1","technician_id":1,"depot_id":3,"region_id":1}	2027-01-09 22:44:19.305865+00	\N	{"ea9a5710-733e-941e-59a4-2961db5b3226": 1}
\.
COPY muster.clock (unit, instant, local_time, local_date) FROM stdin;
minute	2027-01-09 22:44:00+00	2027-01-09 22:44:00	2027-01-09
day	2027-01-09 00:00:00+00	2027-01-09 00:00:00	2027-01-09
\.
COPY muster.clock_marks (epoch, is_start, marked_at, next_xid, own_xid, start_lsn, marked_lsn, epochs_id) FROM stdin;
6303134286144606	t	2027-01-09 22:44:16+00	725	793	\N	\N	\N
6303134286144606	f	2027-01-09 22:44:20.041014+00	825	825	0/15010A8	0/1B0A590	17559
\.
COPY muster.complete_epochs (epoch) FROM stdin;
\.
COPY muster.database_ids (id, is_own) FROM stdin;
f02980a2-dbdc-467d-8fdb-d1c1ad065a91	t
\.
COPY muster.definition_usage (id, last_used_at) FROM stdin;
\.
COPY muster.definitions (id, is_checked, decision, check_version, recheck_version, suspension) FROM stdin;
\\x1beefed9259f68af	t	\N	2	\N	\N
\\xfebeef7cf8d757d8	t	\N	2	\N	\N
\\xd3d846bb2953614b	t	\N	2	\N	\N
\\xd8ed17bdcf6227eb	t	\N	2	\N	\N
\\xf20dc7f86bfe8201	t	\N	2	\N	\N
\\x198007b48a1d1dc4	t	\N	2	\N	\N
\\x4d4432f341da3c5c	t	\N	2	\N	\N
\\xabdd4479d05ce3e0	t	\N	2	\N	\N
\\x9729d9817886af85	t	\N	2	\N	\N
\\x383224654d4701cf	t	\N	2	\N	\N
\.
COPY muster.detected_restores (epoch, known_at_us) FROM stdin;
\.
COPY muster.earlier_epochs (epoch, earlier_epoch) FROM stdin;
\.
COPY muster.epochs (started_at, object_ids, epoch, start_lsn) FROM stdin;
2027-01-09 22:44:16.788603+00	{5,17559}	6303134286144606	0/1B08D70
\.
COPY muster.later_deletions (row_id, table_name, key, deleted_at_us) FROM stdin;
\.
COPY muster.load_marks (table_id, next_xid, own_xid) FROM stdin;
17481	777	782
17503	777	782
17521	777	782
17527	777	782
17536	777	782
17543	777	782
17551	777	782
17559	777	782
17568	777	782
17592	777	782
17603	777	782
17611	777	782
17619	777	782
17631	777	782
17642	777	782
17650	777	782
17657	777	782
17664	777	782
17672	777	782
17693	777	782
17704	777	782
17738	777	782
17754	777	782
17759	777	782
17766	777	782
17773	777	782
17781	777	782
17788	777	782
17799	777	782
17809	777	782
17816	777	782
17828	777	782
17835	777	782
17843	777	782
17849	777	782
17865	777	782
17871	777	782
17878	777	782
17882	777	782
17890	777	782
17897	777	782
17904	777	782
17911	777	782
17920	777	782
17928	777	782
17935	777	782
17942	777	782
\.
COPY muster.lost_revocations (subject, device_id, revoked_at_us) FROM stdin;
\.
COPY muster.migrations (version, applied_at) FROM stdin;
1	2027-01-09 22:44:18.287556+00
2	2027-01-09 22:44:18.287556+00
3	2027-01-09 22:44:18.287556+00
4	2027-01-09 22:44:18.287556+00
5	2027-01-09 22:44:18.287556+00
6	2027-01-09 22:44:18.287556+00
7	2027-01-09 22:44:18.287556+00
8	2027-01-09 22:44:18.287556+00
9	2027-01-09 22:44:18.287556+00
10	2027-01-09 22:44:18.287556+00
11	2027-01-09 22:44:18.287556+00
12	2027-01-09 22:44:18.287556+00
\.
COPY muster.moved_epochs (epoch, known_at_us, key_ranges) FROM stdin;
\.
COPY muster.mutations (id, name, parameter_names, call_sql, statements, column_lists, search_path, bindings, capture, schema_hash) FROM stdin;
-7554267749841195131	take_stock	{amount,id,auth_technician_id}	muster.mutation_9729d9817886af85(arguments[argument_offset + 1]::integer, arguments[argument_offset + 2]::integer, arguments[argument_offset + 3]::integer)	[{"key": {"id": 2}, "sql": "update tickets set stock = stock - $1 where id = $2 and owner_id = $3 and stock >= $1", "role": null, "uses": [{"type": "integer", "column": "stock", "number": 1, "prefix": "update tickets set stock = stock - ", "tables": ["tickets"], "dimensions": ""}, {"type": "integer", "column": "id", "number": 2, "prefix": " where id = ", "tables": ["tickets"], "dimensions": ""}, {"type": "integer", "column": "owner_id", "number": 3, "prefix": " and owner_id = ", "tables": ["tickets"], "dimensions": ""}, {"type": "integer", "column": "stock", "number": 1, "prefix": " and stock >= ", "tables": ["tickets"], "dimensions": ""}], "alias": "tickets", "names": {"calls": [], "probe": "update tickets set stock = stock - (NULL::%2$s) where id = (NULL::%3$s) and owner_id = (NULL::%4$s) and stock >= (NULL::%5$s)", "words": ["and", "id", "owner_id", "set", "stock", "tickets", "update", "where"], "labels": [], "target": "tickets", "has_wildcard": false, "parameter_uses": [{"type": "integer", "column": "stock", "number": 1, "tables": ["tickets"], "dimensions": ""}, {"type": "integer", "column": "id", "number": 2, "tables": ["tickets"], "dimensions": ""}, {"type": "integer", "column": "owner_id", "number": 3, "tables": ["tickets"], "dimensions": ""}, {"type": "integer", "column": "stock", "number": 1, "tables": ["tickets"], "dimensions": ""}], "has_time_literal": false, "has_repeated_calls": false}, "table": "\\"public\\".\\"tickets\\"", "trial": null, "action": "Update", "inputs": [{"sql": "stock - $1", "column": "stock", "sources": []}], "source": null, "suffix": "", "columns": ["id", "stock"], "equated": ["id"], "updated": ["stock"], "written": ["stock"], "assigned": ["stock"], "compared": ["id"], "inserted": {}, "required": ["id", "stock"], "generated": [], "row_count": null, "equalities": {"id": 2}, "needs_lock": true, "incremented": ["stock"], "is_required": true, "returned_key": null, "unlisted_count": null, "exact_equalities": {"id": 2}, "guarded_relations": [], "inserted_arguments": {}, "has_conflict_clause": false, "has_unknown_targets": false}]	{NULL}	public	[{"tables": [{"id": "17488", "name": "tickets", "schema": "public", "identity": "public.tickets"}], "columns": {"tickets.id": "integer", "tickets.stock": "integer", "tickets.owner_id": "integer"}, "objects": [], "positions": [], "fingerprint": "8384bdfc3e4bf14e2166dfa639346969cf951dff42cf7f5b70339337cc2fb7ea", "is_shareable": true, "has_volatile_calls": false, "has_application_calls": false}]	\N	\\xea53aa40d9973b88c9e1c6c504675ce8b3960c018ea7001272bff4fad7c93720
4049339032466293199	set_urgency	{urgency,id,auth_technician_id}	muster.mutation_383224654d4701cf(arguments[argument_offset + 1]::text, arguments[argument_offset + 2]::integer, arguments[argument_offset + 3]::integer)	[{"key": {"id": 2}, "sql": "update tickets set urgency = $1 where id = $2 and owner_id = $3", "role": null, "uses": [{"type": "\\"public\\".\\"urgency\\"", "column": "urgency", "number": 1, "prefix": "update tickets set urgency = ", "tables": ["tickets"], "dimensions": ""}, {"type": "integer", "column": "id", "number": 2, "prefix": " where id = ", "tables": ["tickets"], "dimensions": ""}, {"type": "integer", "column": "owner_id", "number": 3, "prefix": " and owner_id = ", "tables": ["tickets"], "dimensions": ""}], "alias": "tickets", "names": {"calls": [], "probe": "update tickets set urgency = (NULL::%2$s) where id = (NULL::%3$s) and owner_id = (NULL::%4$s)", "words": ["and", "id", "owner_id", "set", "tickets", "update", "urgency", "where"], "labels": ["low", "high"], "target": "tickets", "has_wildcard": false, "parameter_uses": [{"type": "\\"public\\".\\"urgency\\"", "column": "urgency", "number": 1, "tables": ["tickets"], "dimensions": ""}, {"type": "integer", "column": "id", "number": 2, "tables": ["tickets"], "dimensions": ""}, {"type": "integer", "column": "owner_id", "number": 3, "tables": ["tickets"], "dimensions": ""}], "has_time_literal": false, "has_repeated_calls": false}, "table": "\\"public\\".\\"tickets\\"", "trial": null, "action": "Update", "inputs": [{"sql": "$1", "column": "urgency", "sources": []}], "source": null, "suffix": "", "columns": ["id", "urgency"], "equated": ["id"], "updated": ["urgency"], "written": ["urgency"], "assigned": ["urgency"], "compared": ["id"], "inserted": {}, "required": ["id", "urgency"], "generated": [], "row_count": null, "equalities": {"id": 2}, "needs_lock": true, "incremented": [], "is_required": true, "returned_key": null, "unlisted_count": null, "exact_equalities": {"id": 2}, "guarded_relations": [], "inserted_arguments": {"urgency": 1}, "has_conflict_clause": false, "has_unknown_targets": false}]	{NULL}	public	[{"tables": [{"id": "17488", "name": "tickets", "schema": "public", "identity": "public.tickets"}], "columns": {"tickets.id": "integer", "tickets.urgency": "public.urgency", "tickets.owner_id": "integer"}, "objects": [{"kind": "type", "name": "public.urgency", "schema": "public", "identity": "public.urgency"}], "positions": [], "fingerprint": "e5ae6e6b7b3b1bc70fe775939d469003d0819e8daf6da9f1d57de303c066154f", "is_shareable": true, "has_volatile_calls": false, "has_application_calls": false}]	\N	\\xea53aa40d9973b88c9e1c6c504675ce8b3960c018ea7001272bff4fad7c93720
\.
COPY muster.node_replies (request_id, url, content) FROM stdin;
\.
COPY muster.node_requests (id, created_at, content) FROM stdin;
\.
COPY muster.nodes (url, renewed_at, is_ready, session_count, status) FROM stdin;
\.
COPY muster.policy_texts (hash, schema_name, table_name, conditions) FROM stdin;
\.
COPY muster.push_marks (started_at, process_id, marked_at, next_xid, own_xid, period) FROM stdin;
2027-01-09 22:44:16.788603+00	12574	2027-01-09 22:44:19.360553+00	814	814	449883664
2027-01-09 22:44:16.788603+00	12574	2027-01-09 22:44:19.734919+00	821	821	449883665
\.
COPY muster.rejections (subject, device_id, stream_id, sequence, code, reason, mutation, arguments, rejected_at, detail, shown_rows) FROM stdin;
\.
COPY muster.relays (slot_name, address, certificate, token_hash, offered_at) FROM stdin;
muster_52a899faf071c563	127.0.0.1:34243	\\x308201a030820126a003020102021419423e2315b65a712dcaac714585575477430ee1300a06082a8648ce3d0403033021311f301d06035504030c16726367656e2073656c66207369676e656420636572743020170d3735303130313030303030305a180f34303936303130313030303030305a3021311f301d06035504030c16726367656e2073656c66207369676e656420636572743076301006072a8648ce3d020106052b8104002203620004170fa9abc7bba3f48f84d2d2a3926c9ea38cb63e7db44ae38acf7578bc40e53fb43eef10137cc74eebbf4b1f4d5876d4baa428a8a4e3dc5cd091ff2c75a4ef3a9602d1cf43e5c994f46aa1c0c4416a75946882f45467cf16004f870ccc09f09ba31d301b30190603551d1104123010820e6d75737465722d72656c61792d31300a06082a8648ce3d040303036800306502304b99643c2e2f492e992dbf572ced0e00d017434845cbc16be5b7bda66af089b0911e778b10dab15a4ac853fae589abef023100a6406a776ffadd8be971bc75edc93ebfcb9cef3808cca46ad4c04417d6f4ba9216ca6a12a78f804d59be04f5b989f4ce	\\x81da2c9fcd4eace6072cf60d45133923e9e2f2496e03a532027ecaeced9897c6	2027-01-09 22:44:18.961689+00
\.
COPY muster.replayed_assignments (row_id, column_name, device_id, is_increment, decided_at_us, unguarded_at_us) FROM stdin;
\.
COPY muster.replayed_keys (key_id, existed_at_us, epoch) FROM stdin;
\.
COPY muster.replayed_rows (row_id, value_hashes, written_by_us, recorded_at_us) FROM stdin;
\.
COPY muster.replayed_transactions (id, device_id, decided_at_us, own_xid, top_level_id) FROM stdin;
\.
COPY muster.restores (declared_at) FROM stdin;
\.
COPY muster.revocations (subject, device_id, revoked_at) FROM stdin;
\.
COPY muster.schema_records (hash, content) FROM stdin;
\\xea53aa40d9973b88c9e1c6c504675ce8b3960c018ea7001272bff4fad7c93720	{"labels": {"urgency": ["high", "low"]}, "required": {"clock": ["instant", "local_date", "local_time", "unit"], "desks": ["id", "name"], "nodes": ["is_ready", "renewed_at", "session_count", "status", "url"], "waits": ["code", "detail", "device_id", "retried_at", "sequence", "started_at", "stream_id", "subject"], "epochs": ["epoch", "object_ids", "start_lsn", "started_at"], "relays": ["address", "certificate", "offered_at", "slot_name", "token_hash"], "tables": ["generation_versions", "has_calls", "label_ids", "schema_name", "table_name", "version", "writer_ids"], "tickets": ["desk_id", "id", "owner_id", "reading", "stock", "tags", "title", "urgency"], "catalogs": ["collations", "content", "deployed_at", "deployment", "id", "policy_roles", "search_path"], "censuses": ["census", "url"], "restores": ["declared_at"], "mutations": ["call_sql", "id", "name", "parameter_names"], "set_blobs": ["content", "name", "set_id"], "claim_sets": ["claims", "device_id", "hash", "presented_at", "subject"], "load_marks": ["next_xid", "own_xid", "table_id"], "migrations": ["applied_at", "version"], "push_marks": ["marked_at", "next_xid", "own_xid", "period", "process_id", "started_at"], "rejections": ["code", "device_id", "reason", "rejected_at", "sequence", "stream_id", "subject"], "shard_keys": ["generation", "is_fenced", "shard_key"], "view_hints": ["is_loaded", "is_second", "subject", "url", "views", "written_at"], "clock_marks": ["epoch", "is_start", "marked_at", "next_xid", "own_xid"], "definitions": ["id", "is_checked"], "revocations": ["revoked_at", "subject"], "database_ids": ["id", "is_own"], "moved_epochs": ["epoch", "key_ranges", "known_at_us"], "node_replies": ["request_id", "url"], "policy_texts": ["conditions", "hash", "schema_name", "table_name"], "accepted_load": ["own_xid", "system_id", "table_id"], "node_requests": ["content", "created_at", "id"], "replayed_keys": ["existed_at_us", "key_id"], "replayed_rows": ["recorded_at_us", "row_id", "value_hashes", "written_by_us"], "set_positions": ["epoch", "lsn", "set_ids", "version_ids", "writer_pid", "written_at", "written_xid", "xid_horizon"], "set_snapshots": ["byte_count", "set_id", "writer_pid", "written_at", "written_xid"], "shard_devices": ["ballot", "device_id", "is_owned", "subject"], "table_changes": ["schema_name", "table_name"], "write_effects": ["device_id", "effect", "recorded_at", "sequence", "stream_id", "subject"], "write_streams": ["device_id", "sequence", "stream_id", "subject", "updated_at"], "backlog_epochs": ["device_id", "epoch", "last_sequence", "stream_id", "subject"], "claim_set_gaps": ["ended_at"], "earlier_epochs": ["earlier_epoch", "epoch"], "schema_records": ["content", "hash"], "sequence_marks": ["epoch", "last_value", "marked_at", "sequence_name"], "stream_origins": ["device_id", "first_sequence", "last_sequence", "stream_id", "subject"], "complete_epochs": ["epoch"], "later_deletions": ["deleted_at_us", "row_id", "table_name"], "backlog_versions": ["column_name", "device_id", "row_id", "written_by_us"], "definition_usage": ["id", "last_used_at"], "lost_revocations": ["revoked_at_us", "subject"], "detected_restores": ["epoch", "known_at_us"], "backlog_transactions": ["device_id", "id"], "replayed_assignments": ["column_name", "decided_at_us", "device_id", "is_increment", "row_id"], "replayed_transactions": ["decided_at_us", "device_id", "id"]}}
\.
COPY muster.sequence_marks (sequence_name, epoch, last_value, marked_at) FROM stdin;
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
COPY muster.stream_origins (subject, device_id, stream_id, first_sequence, last_sequence, database_id, shard_key, generation) FROM stdin;
\.
COPY muster.table_changes (schema_name, table_name) FROM stdin;
\.
COPY muster.tables (schema_name, table_name, version, problem, previous_identity, facts, has_calls, member_ids, previous_identities, generation_versions, writer_ids, label_ids) FROM stdin;
muster	rejections	e7e9dcefa59e926e5f867786ab3b703c90b6acc434b151c085c7e177b7f42f0d	\N	DEFAULT	{"columns": {"code": {"type": {"id": 25, "is_array": false, "modifier": -1, "enum_type": null}, "collation": "default (C)", "is_nullable": false, "is_deterministic": true}, "detail": {"type": {"id": 25, "is_array": false, "modifier": -1, "enum_type": null}, "collation": "default (C)", "is_nullable": true, "is_deterministic": true}, "reason": {"type": {"id": 25, "is_array": false, "modifier": -1, "enum_type": null}, "collation": "default (C)", "is_nullable": false, "is_deterministic": true}, "subject": {"type": {"id": 25, "is_array": false, "modifier": -1, "enum_type": null}, "collation": "C (C)", "is_nullable": false, "is_deterministic": true}, "mutation": {"type": {"id": 25, "is_array": false, "modifier": -1, "enum_type": null}, "collation": "default (C)", "is_nullable": true, "is_deterministic": true}, "sequence": {"type": {"id": 20, "is_array": false, "modifier": -1, "enum_type": null}, "collation": null, "is_nullable": false, "is_deterministic": null}, "arguments": {"type": {"id": 3802, "is_array": false, "modifier": -1, "enum_type": null}, "collation": null, "is_nullable": true, "is_deterministic": null}, "device_id": {"type": {"id": 2950, "is_array": false, "modifier": -1, "enum_type": null}, "collation": null, "is_nullable": false, "is_deterministic": null}, "stream_id": {"type": {"id": 2950, "is_array": false, "modifier": -1, "enum_type": null}, "collation": null, "is_nullable": false, "is_deterministic": null}, "shown_rows": {"type": {"id": 3802, "is_array": false, "modifier": -1, "enum_type": null}, "collation": null, "is_nullable": true, "is_deterministic": null}, "rejected_at": {"type": {"id": 1184, "is_array": false, "modifier": -1, "enum_type": null}, "collation": null, "is_nullable": false, "is_deterministic": null}}, "unique_keys": [["subject", "device_id", "stream_id", "sequence"]], "foreign_keys": [], "policy_version": null, "has_row_security": false}	f	{17551}	{"muster.rejections": "DEFAULT"}	{}	{}	{}
muster	write_streams	29550e4c93af4e2ec9776a048c2c1669ae5866ff845a8da95973110ffea6bb98	\N	DEFAULT	{"columns": {"subject": {"type": {"id": 25, "is_array": false, "modifier": -1, "enum_type": null}, "collation": "C (C)", "is_nullable": false, "is_deterministic": true}, "sequence": {"type": {"id": 20, "is_array": false, "modifier": -1, "enum_type": null}, "collation": null, "is_nullable": false, "is_deterministic": null}, "decisions": {"type": {"id": 1016, "is_array": false, "modifier": -1, "enum_type": null}, "collation": null, "is_nullable": true, "is_deterministic": null}, "device_id": {"type": {"id": 2950, "is_array": false, "modifier": -1, "enum_type": null}, "collation": null, "is_nullable": false, "is_deterministic": null}, "stream_id": {"type": {"id": 2950, "is_array": false, "modifier": -1, "enum_type": null}, "collation": null, "is_nullable": false, "is_deterministic": null}, "updated_at": {"type": {"id": 1184, "is_array": false, "modifier": -1, "enum_type": null}, "collation": null, "is_nullable": false, "is_deterministic": null}}, "unique_keys": [["subject", "device_id", "stream_id"]], "foreign_keys": [], "policy_version": null, "has_row_security": false}	f	{17543}	{"muster.write_streams": "DEFAULT"}	{}	{}	{}
public	desks	56186fd7e6a2d33adf0de0498c0ff1a68ce1d468d487a5f11efc615528879766	\N	DEFAULT	{"columns": {"id": {"type": {"id": 23, "is_array": false, "modifier": -1, "enum_type": null}, "collation": null, "is_nullable": false, "is_deterministic": null}, "name": {"type": {"id": 25, "is_array": false, "modifier": -1, "enum_type": null}, "collation": "C (C)", "is_nullable": false, "is_deterministic": true}}, "unique_keys": [["id"]], "foreign_keys": [], "policy_version": null, "has_row_security": false}	f	{17481}	{"public.desks": "DEFAULT"}	{}	{}	{}
public	tickets	3f98759a096fa407d661bcf7d7935dca8a0542b0d2bdbb40a0d96364db0ef709	\N	DEFAULT	{"columns": {"id": {"type": {"id": 23, "is_array": false, "modifier": -1, "enum_type": null}, "collation": null, "is_nullable": false, "is_deterministic": null}, "tags": {"type": {"id": 1007, "is_array": false, "modifier": -1, "enum_type": null}, "collation": null, "is_nullable": false, "is_deterministic": null}, "stock": {"type": {"id": 23, "is_array": false, "modifier": -1, "enum_type": null}, "collation": null, "is_nullable": false, "is_deterministic": null}, "title": {"type": {"id": 25, "is_array": false, "modifier": -1, "enum_type": null}, "collation": "C (C)", "is_nullable": false, "is_deterministic": true}, "desk_id": {"type": {"id": 23, "is_array": false, "modifier": -1, "enum_type": null}, "collation": null, "is_nullable": false, "is_deterministic": null}, "reading": {"type": {"id": 700, "is_array": false, "modifier": -1, "enum_type": null}, "collation": null, "is_nullable": false, "is_deterministic": null}, "urgency": {"type": {"id": 17477, "is_array": false, "modifier": -1, "enum_type": {"name": {"name": "urgency", "schema": "public"}, "labels": ["low", "high"]}}, "collation": null, "is_nullable": false, "is_deterministic": null}, "owner_id": {"type": {"id": 23, "is_array": false, "modifier": -1, "enum_type": null}, "collation": null, "is_nullable": false, "is_deterministic": null}}, "unique_keys": [["id"]], "foreign_keys": [{"columns": [["desk_id", "id"]], "referenced_table": {"name": "desks", "schema": "public"}}], "policy_version": null, "has_row_security": false}	f	{17488,17503}	{"public.tickets": "DEFAULT", "public.early_tickets": "DEFAULT"}	{}	{}	{"17477 low": "17478", "17477 high": "17480"}
\.
COPY muster.view_hints (subject, is_second, url, views, is_loaded, written_at) FROM stdin;
technician-1	f	ws://127.0.0.1:14785	\\x071beefed9259f68af014100febeef7cf8d757d8014100d3d846bb2953614b014100f20dc7f86bfe8201014100198007b48a1d1dc40141004d4432f341da3c5c014100abdd4479d05ce3e0014100	t	2027-01-09 22:44:19.418079+00
\.
COPY muster.waits (subject, device_id, stream_id, sequence, code, detail, mutation, arguments, started_at, retried_at) FROM stdin;
\.
COPY muster.write_effects (subject, device_id, stream_id, sequence, effect, recorded_at) FROM stdin;
\.
COPY muster.write_streams (subject, device_id, stream_id, sequence, updated_at, decisions) FROM stdin;
technician-1	be880f05-2d34-28ce-a892-74252606e358	ea9a5710-733e-941e-59a4-2961db5b3226	2	2027-01-09 22:44:19.733923+00	{2,1799534659734290,1,1799534659335882}
\.
COPY public.desks (id, name) FROM stdin;
1	Front
\.
COPY public.early_tickets (id, owner_id, desk_id, urgency, title, stock, reading, tags) FROM stdin;
2	1	1	low	B	20	0.25	{}
3	2	1	low	c	30	1	{}
1	1	1	high	a	7	0.5	{}
\.
SELECT pg_catalog.setval('muster.hash_secret_1', -8371025053529392354, true);
SELECT pg_catalog.setval('muster.hash_secret_2', 3897812415838781977, true);
SELECT pg_catalog.setval('muster.hash_secret_3', 4319243991842329005, true);
SELECT pg_catalog.setval('muster.hash_secret_4', 8096549465307427664, true);
ALTER TABLE ONLY muster.accepted_load
    ADD CONSTRAINT accepted_load_pkey PRIMARY KEY (table_id);
ALTER TABLE ONLY muster.backlog_epochs
    ADD CONSTRAINT backlog_epochs_pkey PRIMARY KEY (subject, device_id, stream_id, last_sequence);
ALTER TABLE ONLY muster.backlog_versions
    ADD CONSTRAINT backlog_versions_pkey PRIMARY KEY (row_id, column_name, device_id);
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
ALTER TABLE ONLY muster.earlier_epochs
    ADD CONSTRAINT earlier_epochs_pkey PRIMARY KEY (epoch, earlier_epoch);
ALTER TABLE ONLY muster.epochs
    ADD CONSTRAINT epochs_pkey PRIMARY KEY (started_at, object_ids);
ALTER TABLE ONLY muster.later_deletions
    ADD CONSTRAINT later_deletions_pkey PRIMARY KEY (row_id);
ALTER TABLE ONLY muster.load_marks
    ADD CONSTRAINT load_marks_pkey PRIMARY KEY (table_id);
ALTER TABLE ONLY muster.lost_revocations
    ADD CONSTRAINT lost_revocations_subject_device_id_revoked_at_us_key UNIQUE NULLS NOT DISTINCT (subject, device_id, revoked_at_us);
ALTER TABLE ONLY muster.migrations
    ADD CONSTRAINT migrations_pkey PRIMARY KEY (version);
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
ALTER TABLE ONLY muster.push_marks
    ADD CONSTRAINT push_marks_pkey PRIMARY KEY (started_at, process_id, period);
ALTER TABLE ONLY muster.rejections
    ADD CONSTRAINT rejections_pkey PRIMARY KEY (subject, device_id, stream_id, sequence);
ALTER TABLE ONLY muster.relays
    ADD CONSTRAINT relays_pkey PRIMARY KEY (slot_name);
ALTER TABLE ONLY muster.replayed_assignments
    ADD CONSTRAINT replayed_assignments_pkey PRIMARY KEY (row_id, column_name, device_id, is_increment);
ALTER TABLE ONLY muster.replayed_keys
    ADD CONSTRAINT replayed_keys_pkey PRIMARY KEY (key_id);
ALTER TABLE ONLY muster.replayed_rows
    ADD CONSTRAINT replayed_rows_pkey PRIMARY KEY (row_id);
ALTER TABLE ONLY muster.replayed_transactions
    ADD CONSTRAINT replayed_transactions_pkey PRIMARY KEY (id);
ALTER TABLE ONLY muster.restores
    ADD CONSTRAINT restores_pkey PRIMARY KEY (declared_at);
ALTER TABLE ONLY muster.revocations
    ADD CONSTRAINT revocations_subject_device_id_key UNIQUE NULLS NOT DISTINCT (subject, device_id);
ALTER TABLE ONLY muster.schema_records
    ADD CONSTRAINT schema_records_pkey PRIMARY KEY (hash);
ALTER TABLE ONLY muster.sequence_marks
    ADD CONSTRAINT sequence_marks_pkey PRIMARY KEY (sequence_name, epoch);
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
ALTER TABLE ONLY muster.stream_origins
    ADD CONSTRAINT stream_origins_pkey PRIMARY KEY (subject, device_id, stream_id, first_sequence, last_sequence);
ALTER TABLE ONLY muster.tables
    ADD CONSTRAINT tables_pkey PRIMARY KEY (schema_name, table_name);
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
CREATE INDEX backlog_transactions_device_id_id_idx ON muster.backlog_transactions USING btree (device_id, id);
CREATE UNIQUE INDEX database_ids_is_own_idx ON muster.database_ids USING btree (is_own) WHERE is_own;
CREATE INDEX later_deletions_table_name_deleted_at_us_idx ON muster.later_deletions USING btree (table_name, deleted_at_us);
CREATE INDEX replayed_transactions_top_level_id_idx ON muster.replayed_transactions USING btree (top_level_id);
CREATE INDEX view_hints_url_is_second_idx ON muster.view_hints USING btree (url, is_second) WHERE (NOT is_loaded);
CREATE INDEX write_effects_subject_device_id_recorded_at_idx ON muster.write_effects USING btree (subject, device_id, recorded_at);
CREATE INDEX tickets_owner_id_idx ON ONLY public.tickets USING btree (owner_id);
CREATE INDEX early_tickets_owner_id_idx ON public.early_tickets USING btree (owner_id);
ALTER INDEX public.tickets_owner_id_idx ATTACH PARTITION public.early_tickets_owner_id_idx;
ALTER INDEX public.tickets_pkey ATTACH PARTITION public.early_tickets_pkey;
CREATE TRIGGER mark_revocation AFTER INSERT OR UPDATE ON muster.revocations FOR EACH STATEMENT EXECUTE FUNCTION muster.mark_revocation();
CREATE TRIGGER set_policy_roles BEFORE INSERT OR UPDATE OF content ON muster.catalogs FOR EACH ROW EXECUTE FUNCTION muster.set_policy_roles();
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
