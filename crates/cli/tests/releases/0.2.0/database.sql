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
CREATE FUNCTION muster.acquire_device(device_subject text, device uuid, new_ballot bigint, key text, verdicts text[]) RETURNS bigint
    LANGUAGE plpgsql
    AS $$
DECLARE
    highest_ballot bigint;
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
        UPDATE muster.shard_devices SET is_owned = true, shard_key = key
        WHERE (subject, device_id) = (device_subject, device);
        PERFORM muster.import_verdicts(verdicts);
    END IF;
    RETURN highest_ballot;
END $$;
CREATE FUNCTION muster.advance_clock() RETURNS void
    LANGUAGE sql
    AS $$
    UPDATE muster.clock
    SET instant = date_trunc(unit, now()), local_time = date_trunc(unit, localtimestamp), local_date = current_date
    WHERE unit IN (SELECT unit FROM muster.clock WHERE instant <> date_trunc(unit, now())
                   -- A caller that started just before the minute ended must not set the clock back.
                   AND date_trunc(unit, now()) = date_trunc(unit, clock_timestamp()) FOR UPDATE SKIP LOCKED)
$$;
CREATE FUNCTION muster.apply_pushes(subjects text[], device_ids uuid[], stream_ids uuid[], previous_stream_ids uuid[], previous_sequences bigint[], first_sequences bigint[], mutation_counts integer[], loss_times bigint[], push_indexes integer[], mutation_sequences bigint[], mutation_ids bigint[], set_lengths integer[], argument_offsets integer[], codes text[], reasons text[], checks text[], arguments text[], dependent_indexes integer[], dependency_stream_ids uuid[], dependency_sequences bigint[], distinct_mutation_ids bigint[], lock_keys bigint[], savepoint_interval integer, claims text[], OUT statuses text[], OUT sequences bigint[]) RETURNS record
    LANGUAGE plpgsql
    SET search_path TO '$user', 'public'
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
    rejected_write jsonb;
    error_context text;
    error_schema text;
    error_table text;
    error_column text;
    error_constraint text;
    has_deferred_constraints boolean;
    immediate_constraints text;
BEGIN
    IF current_setting('muster.epochs_id', true) <> 'muster.epochs'::regclass::oid::text THEN
        RAISE cannot_connect_now USING MESSAGE = 'the database was restored from a dump';
    END IF;
    -- Most databases have none, and starting the aggregation costs more than the scan.
    IF EXISTS (SELECT FROM pg_constraint WHERE condeferrable) THEN
        SELECT bool_or(condeferred),
               string_agg(format('%s.%I', connamespace::regnamespace, conname), ', ')
                   FILTER (WHERE NOT condeferred AND has_schema_privilege(connamespace, 'USAGE'))
        INTO has_deferred_constraints, immediate_constraints
        -- SET CONSTRAINTS acts on every constraint of a name, so a name stays deferred if one of them is.
        FROM (SELECT connamespace, conname, bool_or(condeferred) AS condeferred
              FROM pg_constraint WHERE condeferrable GROUP BY connamespace, conname) AS names;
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
                decisions = ARRAY[sequence + 1, muster.get_microseconds(clock_timestamp())] || decisions[:6]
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
    FOREACH checked_id IN ARRAY distinct_mutation_ids LOOP
        BEGIN
            CONTINUE WHEN muster.has_current_types(checked_id);
        EXCEPTION WHEN syntax_error_or_access_rule_violation OR invalid_schema_name THEN
            NULL;  -- A table is gone or forbidden, which the statement itself then reports.
        END;
        outdated_ids := outdated_ids || checked_id;
    END LOOP;
    IF outdated_ids IS NOT NULL OR cardinality(checks) > 0 THEN
        FOR index IN 1 .. mutation_count LOOP
            IF mutation_ids[index] = ANY (outdated_ids) THEN
                set_lengths[index] := 1;
                checks[index] := coalesce(checks[index], '{}')::jsonb || '{"is_outdated": true}';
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
            FOR dependent_index, rejected_write IN
                SELECT index, jsonb_build_object('mutation', r.mutation, 'arguments', r.arguments)
                FROM unnest(dependent_indexes, dependency_stream_ids, dependency_sequences)
                     AS dependency (index, stream_id, sequence),
                     LATERAL (SELECT * FROM muster.rejections AS r
                              WHERE r.subject = subjects[push_indexes[index]]
                                AND r.device_id = device_ids[push_indexes[index]]
                                AND (r.stream_id, r.sequence) = (dependency.stream_id, dependency.sequence)
                              OFFSET 0) AS r
                WHERE index >= mutation_index AND mutation_ids[index] IS NOT NULL AND codes[index] IS NULL
                  -- After the first time, only the mutation before this one has been rejected.
                  AND (mutation_index = 1 OR dependency.sequence = mutation_sequences[mutation_index - 1])
            LOOP
                IF (SELECT statements -> 0 -> 'trial' <> 'null' FROM muster.mutations
                    WHERE id = mutation_ids[dependent_index])
                THEN
                    checks[dependent_index] := coalesce(checks[dependent_index], '{}')::jsonb || jsonb_build_object(
                        'rejected_writes',
                        coalesce(checks[dependent_index]::jsonb -> 'rejected_writes', '[]') || rejected_write);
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
                    -- The step before may be another device's, or may have changed the setting.
                    IF current_setting('request.jwt.claims', true) IS DISTINCT FROM claims[push_indexes[mutation_index]] THEN
                        PERFORM set_config('request.jwt.claims', claims[push_indexes[mutation_index]], true);
                    END IF;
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
                    -- Check what the mutation's own commit would, then restore the modes.
                    IF has_deferred_constraints THEN
                        SET CONSTRAINTS ALL IMMEDIATE;
                        SET CONSTRAINTS ALL DEFERRED;
                        IF immediate_constraints IS NOT NULL THEN
                            EXECUTE format('SET CONSTRAINTS %s IMMEDIATE', immediate_constraints);
                        END IF;
                    END IF;
                    mutation_index := mutation_index + step_length;
                    EXIT WHEN mutation_index > run_end OR codes[mutation_index] IS NOT NULL;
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
                    PERFORM set_config('request.jwt.claims', claims[push_indexes[mutation_index]], true);
                    rejection_code := muster.classify_error(
                        mutation_ids[mutation_index], SQLSTATE, SQLERRM, error_context, error_schema,
                        error_table, error_column, error_constraint,
                        arguments[argument_offsets[mutation_index] + 1 :
                                  coalesce(argument_offsets[mutation_index + 1], cardinality(arguments))]);
                    rejection_reason := muster.describe_error(
                        SQLSTATE, SQLERRM, error_context, rejection_code IS NOT NULL);
                    rejection_detail := left(concat_ws(E'\n', SQLERRM, nullif(rejection_detail, '')), 4000);
                    IF rejection_code IS NULL THEN
                        RAISE USING ERRCODE = SQLSTATE, MESSAGE = rejection_reason,
                                    DETAIL = rejection_detail, CONSTRAINT = 'muster_wait';
                    END IF;
                END IF;
            END;
        END IF;
        CONTINUE WHEN rejection_code IS NULL;
        INSERT INTO muster.rejections
            (subject, device_id, stream_id, sequence, code, reason, detail, mutation, arguments)
        SELECT subjects[push_index], device_ids[push_index], stream_ids[push_index],
               mutation_sequences[mutation_index], rejection_code, rejection_reason, rejection_detail, m.name,
               jsonb_object(m.parameter_names, arguments[
                   argument_offsets[mutation_index] + 1 :
                   argument_offsets[mutation_index] + cardinality(m.parameter_names)])
        FROM (SELECT push_indexes[mutation_index] AS push_index) AS push
        LEFT JOIN muster.mutations AS m ON m.id = mutation_ids[mutation_index];
        mutation_index := mutation_index + 1;
        has_new_rejections := true;
    END LOOP;
    -- A statement may have waited for DDL that the first check could not see yet.
    FOREACH checked_id IN ARRAY distinct_mutation_ids LOOP
        CONTINUE WHEN checked_id = ANY (outdated_ids) OR muster.has_current_types(checked_id);
        RAISE serialization_failure USING MESSAGE = 'the type of a column changed during the push';
    END LOOP;
END $$;
CREATE FUNCTION muster.are_argument_types_current(mutation_id bigint, VARIADIC tables regclass[]) RETURNS boolean
    LANGUAGE plpgsql IMMUTABLE
    AS $$
BEGIN
    RETURN muster.check_argument_types(mutation_id);
END $$;
CREATE FUNCTION muster.are_calls_independent(events integer[], keys jsonb[], words name[], VARIADIC targets regclass[]) RETURNS boolean
    LANGUAGE plpgsql IMMUTABLE
    AS $$
BEGIN
    RETURN muster.check_independence(targets, events, keys, words);
END $$;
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
CREATE FUNCTION muster.attempt_replay(mutation_id bigint, arguments text[], argument_offset integer, checks jsonb, targets jsonb) RETURNS jsonb
    LANGUAGE plpgsql
    AS $$
DECLARE
    old_counters jsonb := muster.read_change_counters();
    no_row_reason text := muster.run_after_trials(mutation_id, arguments, argument_offset, checks);
BEGIN
    IF no_row_reason IS NOT NULL THEN
        RETURN jsonb_build_object('no_row_reason', no_row_reason, 'counts', '{}'::jsonb);
    END IF;
    -- This fires the deferred triggers. The push restores the modes.
    SET CONSTRAINTS ALL IMMEDIATE;
    targets := to_jsonb(ARRAY(
        SELECT target || jsonb_build_object('new', muster.read_target(target, false))
        FROM jsonb_array_elements(targets) AS target));
    RETURN jsonb_build_object('targets', targets, 'counts', muster.count_other_changes(old_counters, targets));
END $$;
CREATE FUNCTION muster.check_argument_types(mutation_id bigint) RETURNS boolean
    LANGUAGE plpgsql
    AS $_$
BEGIN
    RETURN NOT EXISTS (
        SELECT FROM muster.mutations, jsonb_path_query(statements, '$[*].uses[*]') AS parameter_use
        WHERE id = mutation_id AND muster.resolve_argument_type(parameter_use) <> parameter_use ->> 'type'
    ) AND NOT EXISTS (
        SELECT FROM muster.mutations WHERE id = mutation_id AND column_lists <> muster.format_column_lists(statements));
END $_$;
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
        SELECT * INTO known FROM muster.replayed_rows WHERE row_id = target.row_id;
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
                    WHERE a.row_id = target.row_id AND column_name = name AND device_id <> device
                      AND decided_at_us > earliest_us AND NOT (a.is_increment AND w.is_increment))
            OR target.old IS NOT NULL AND NOT is_increment
               AND (known.value_hashes -> name = target.old -> name
                    AND known.written_by_us <= latest_us) IS NOT TRUE);
        IF superseded_column IS NOT NULL THEN
            RAISE 'the database lost this write in a restore, and applying it again could overwrite '
                  'a later write to column % of %', superseded_column, target.table_name
            USING ERRCODE = 'MU003';
        END IF;
        -- A value that another writer has changed stays unknown.
        INSERT INTO muster.replayed_rows
        SELECT target.row_id, coalesce(jsonb_object_agg(name, hash), '{}'),
               CASE WHEN target.old IS NULL THEN 0 ELSE coalesce(known.written_by_us, 0) END
        FROM jsonb_each(target.new) AS n (name, hash)
        WHERE target.old IS NULL OR known.value_hashes -> name = target.old -> name
        ON CONFLICT (row_id) DO UPDATE
        SET value_hashes = excluded.value_hashes, written_by_us = excluded.written_by_us;
    END LOOP;
END $$;
CREATE FUNCTION muster.classify_error(mutation_id bigint, state text, message text, context text, failed_schema text, failed_table text, failed_column text, failed_constraint text, arguments text[]) RETURNS text
    LANGUAGE plpgsql
    AS $$
DECLARE
    class text := left(state, 2);
    statements jsonb := (SELECT m.statements FROM muster.mutations AS m WHERE id = mutation_id);
BEGIN
    RETURN CASE
        WHEN state = 'MU001' THEN 'many_rows'
        WHEN state = 'MU002' THEN 'claims_changed'
        WHEN state = 'MU003' THEN 'superseded'
        WHEN state = 'MU004' THEN 'dependency_rejected'
        WHEN CASE
            -- These codes ask for another attempt, whoever raises them.
            WHEN class IN ('08', '40', '53', '57', '58', 'XX') OR state IN ('25006', '55006', '55P03', 'MU101')
                THEN false
            WHEN muster.is_raised(context) THEN context !~ '^[^\n]*run_mutation\(bigint'
            WHEN class IN ('22', '23') AND failed_table = ''
                AND muster.has_failing_default(statements, state, message) THEN false
            WHEN state IN ('23502', '23503', '23505', '23514') THEN muster.has_caused_violation(
                statements, state, context, failed_schema, failed_table, failed_column, failed_constraint)
            -- A missing privilege has this code too.
            WHEN state = '42501' THEN message LIKE '%violates row-level security policy%'
            -- sequence_generator_limit_exceeded
            WHEN state = '2200H' THEN false
            -- Each label was valid when the definition was compiled.
            WHEN state = '22P02' THEN message NOT LIKE 'invalid input value for enum%'
            -- This code also reports exhausted transaction ids, MultiXacts and relation files.
            WHEN state = '54000' THEN failed_constraint <> ''
                OR message ~ 'index row|row is too big|too long|too large|array (size|dimensions)|jsonb'
            -- Functions that parse their argument, or look it up as a name, report these classes too.
            WHEN state = '42601' AND message ~ 'tsquery|tsvector|jsonpath' THEN true
            WHEN state IN ('42602', '42622') OR state = '0A000' AND message ~ 'supported for type|XQuery' THEN true
            WHEN state IN ('0A000', '3F000', '42601', '42704', '42883', '42P01') THEN EXISTS (
                SELECT FROM unnest(arguments) AS argument
                WHERE argument <> '' AND strpos(lower(message), lower(format('"%s"', argument))) > 0)
            -- CASE without a branch (20), cardinality (21), data (22), constraints (23, 44), PL/pgSQL (P0)
            -- and extensions' classes.
            ELSE class NOT IN (
                '03', '09', '0A', '0B', '0F', '0L', '0P', '0Z', '10', '24', '25', '26', '27', '28',
                '2B', '2D', '2F', '34', '38', '39', '3B', '3D', '3F', '42', '54', '55', '72', 'F0', 'HV')
        END THEN state
    END;
END $$;
CREATE FUNCTION muster.count_other_changes(old_counters jsonb, targets jsonb) RETURNS jsonb
    LANGUAGE plpgsql
    AS $$
DECLARE
    counters jsonb := muster.read_change_counters();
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
CREATE FUNCTION muster.declare_restore() RETURNS void
    LANGUAGE sql
    AS $$
    SELECT muster.mark_clock();
    INSERT INTO muster.restores VALUES (clock_timestamp());
    -- Another shard may have taken a device over since the backup.
    UPDATE muster.shard_devices SET is_owned = false WHERE is_owned;
$$;
CREATE FUNCTION muster.is_raised(context text) RETURNS boolean
    LANGUAGE sql IMMUTABLE
    RETURN (split_part(context, '
'::text, 1) ~ '^[^"]*PL/pgSQL.*\m(RAISE|ASSERT)\M'::text);
CREATE FUNCTION muster.describe_error(state text, message text, context text, is_rejected boolean) RETURNS text
    LANGUAGE sql IMMUTABLE
    RETURN "left"(CASE WHEN muster.is_raised(context) THEN message WHEN ((state = '42501'::text) AND (message ~~ '%affected by row-level security%'::text)) THEN (message || '; the role of the nodes needs BYPASSRLS'::text) WHEN (("left"(state, 2) = ANY (ARRAY['21'::text, '23'::text, '40'::text, '44'::text, '53'::text, '55'::text, '57'::text])) OR (state = ANY (ARRAY['22001'::text, '22012'::text, '2200H'::text, '42501'::text, '42703'::text, '42804'::text, 'P0002'::text, 'P0003'::text]))) THEN message WHEN (state = ANY (ARRAY['22003'::text, '22008'::text, '22015'::text])) THEN 'a value is out of range'::text WHEN (("left"(state, 2) = '22'::text) OR (is_rejected AND ("left"(state, 2) = ANY (ARRAY['0A'::text, '20'::text, '3F'::text, '42'::text])))) THEN 'a value is not valid'::text WHEN ("left"(state, 2) = '42'::text) THEN 'the mutation does not fit the schema of the database'::text WHEN ("left"(state, 2) = '54'::text) THEN 'a limit of the database is exceeded'::text ELSE format('the database reported SQLSTATE %s'::text, state) END, 1000);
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
CREATE FUNCTION muster.find_other_changes(attempt jsonb) RETURNS jsonb
    LANGUAGE plpgsql STABLE
    AS $$
DECLARE
    counts jsonb := attempt -> 'counts';
    versions text[] := ARRAY(SELECT value #>> '{old,version}' FROM jsonb_array_elements(attempt -> 'targets'));
    -- A stack, so the scans run last.
    searches jsonb[] := ARRAY(SELECT jsonb_build_object('table', key) FROM jsonb_each(counts));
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
        WHERE counts <> '{}');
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
            changed := changed || candidate.target;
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
    RETURN attempt || jsonb_build_object('counts', counts, 'found', changed);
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
    own_xid xid DEFAULT (pg_current_xact_id())::xid NOT NULL
);
CREATE FUNCTION muster.find_version_time(row_xid xid, table_id oid) RETURNS bigint
    LANGUAGE sql STABLE
    RETURN muster.get_microseconds(LEAST((SELECT min(clock_marks.marked_at) AS min FROM muster.clock_marks WHERE ((clock_marks.xmin = clock_marks.own_xid) AND muster.is_xid_before(find_version_time.row_xid, clock_marks.next_xid) AND ((((pg_snapshot_xmax(pg_current_snapshot()))::text)::bigint - clock_marks.next_xid) < '2147483648'::bigint))), (SELECT max(clock_marks.marked_at) AS max FROM muster.clock_marks WHERE ((NOT (clock_marks.xmin = clock_marks.own_xid)) AND (EXISTS (SELECT FROM pg_constraint c WHERE ((c.conrelid = find_version_time.table_id) AND (c.contype = 'p'::"char") AND muster.is_xid_before(find_version_time.row_xid, (((c.xmin)::text)::bigint + 1)))))))));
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
CREATE FUNCTION muster.format_statement(part jsonb, arguments text[], assumptions jsonb, column_list text) RETURNS text
    LANGUAGE plpgsql
    AS $$
BEGIN
    RETURN (
        SELECT coalesce(string_agg((own ->> 'prefix') || CASE
            WHEN own ? 'number' THEN muster.format_argument(own, arguments[(own ->> 'number')::integer])
            WHEN own ? 'is_column_list' THEN coalesce(column_list, '')
            WHEN own ? 'assumed_comparison' THEN (assumptions -> 'true_comparisons' ? (own ->> 'assumed_comparison'))::text
            ELSE coalesce(muster.format_written_test(own, arguments, assumptions -> 'rejected_statements'), 'false')
        END, '' ORDER BY position), '') || (part ->> 'suffix')
        FROM jsonb_array_elements(part -> 'uses') WITH ORDINALITY AS u (own, position));
END $$;
CREATE FUNCTION muster.format_written_test(column_use jsonb, arguments text[], rejected_statements jsonb) RETURNS text
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
    RETURN (
        SELECT '((' || string_agg(DISTINCT coalesce(
            (SELECT string_agg(format('%I.%I = %L', column_use ->> 'alias', key, value), ' AND ')
             FROM jsonb_each_text(statement -> 'key')), 'true'), ' OR ') || ') IS TRUE)'
        FROM jsonb_array_elements(rejected_statements) AS statement
        WHERE (statement -> 'written' ? (column_use ->> 'written_column')) IS NOT FALSE
          AND (to_regclass(statement ->> 'table') = to_regclass(column_use ->> 'table')) IS NOT FALSE
          AND NOT EXISTS (
              SELECT FROM jsonb_array_elements_text(column_use -> 'inner_tables') AS inner_table, pg_attribute
              WHERE attrelid = to_regclass(inner_table) AND attname = (column_use ->> 'written_column')::name)
          AND (column_use -> 'optional_number' = 'null' OR arguments[(column_use ->> 'optional_number')::integer] IS NOT NULL));
END $$;
CREATE FUNCTION muster.get_epoch() RETURNS bigint
    LANGUAGE plpgsql SECURITY DEFINER
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
DECLARE
    ids oid[] := (SELECT ARRAY[oid, 'muster.epochs'::regclass::oid]
                  FROM pg_database WHERE datname = current_database());
BEGIN
    IF NOT EXISTS (SELECT FROM muster.epochs WHERE object_ids = ids) AND (
        EXISTS (SELECT FROM pg_stat_activity WHERE datid = ids[1] AND application_name = 'pg_restore')
        OR NOT EXISTS (SELECT FROM pg_publication_rel WHERE prrelid = 'muster.write_streams'::regclass))
    THEN
        RAISE cannot_connect_now USING MESSAGE =
            'a dump is still being loaded; if it has ended without the publication, run muster deploy';
    END IF;
    PERFORM set_config('muster.epochs_id', ids[2]::text, false);
    INSERT INTO muster.epochs (started_at, object_ids, epoch)
    VALUES (pg_postmaster_start_time(), ids,
            ('x' || left(md5(gen_random_uuid()::text), 13))::bit(52)::bigint)
    ON CONFLICT DO NOTHING;
    RETURN (SELECT epoch FROM muster.epochs
            WHERE started_at = pg_postmaster_start_time() AND object_ids = ids);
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
    AS $$
DECLARE
    statements text[] := nullif(current_setting('muster.repairs', true), '');
    statement text;
BEGIN
    IF statements IS NULL THEN
        RETURN;
    END IF;
    PERFORM set_config('muster.repairs', '', true), set_config('muster.is_handling_ddl', 'on', true);
    FOREACH statement IN ARRAY statements LOOP
        BEGIN
            EXECUTE statement;
        EXCEPTION WHEN OTHERS THEN
            NULL;  -- The nodes try again, and the table's queries fail with the cause meanwhile.
        END;
    END LOOP;
    PERFORM set_config('muster.is_handling_ddl', 'off', true);
END $$;
CREATE FUNCTION muster.has_caused_violation(statements jsonb, state text, context text, failed_schema text, failed_table text, failed_column text, failed_constraint text) RETURNS boolean
    LANGUAGE plpgsql
    AS $$
DECLARE
    failed record;
    statement jsonb;
    numbers smallint[];
    is_validated boolean := true;
    violated record;
BEGIN
    SELECT c.oid, relkind, relnamespace INTO failed
    FROM pg_class AS c JOIN pg_namespace AS n ON n.oid = relnamespace
    WHERE nspname = failed_schema::name AND relname = failed_table::name;
    -- A row for which there is no partition violates no named constraint.
    IF state = '23514' AND failed_constraint = '' AND failed.relkind = 'p' THEN
        RETURN false;
    END IF;
    SELECT own INTO statement FROM jsonb_array_elements(statements) AS own
    WHERE own ->> 'action' <> 'Delete'
      AND to_regclass(own ->> 'table') IN (SELECT failed.oid UNION SELECT pg_partition_ancestors(failed.oid))
    ORDER BY own -> 'assigned' ? failed_column DESC LIMIT 1;
    IF statement IS NULL THEN
        -- A trigger wrote the row, and `context` quotes its statement.
        RETURN state <> '23502' OR context ~* format('".*\m%s\M.*"', regexp_replace(failed_column, '\W', '\\\&', 'g'));
    ELSIF state = '23505' THEN
        SELECT indkey INTO numbers FROM pg_index JOIN pg_class AS i ON i.oid = indexrelid
        WHERE indrelid = failed.oid AND relname = failed_constraint::name AND indexprs IS NULL;
    ELSIF state <> '23502' THEN
        SELECT conkey, convalidated INTO numbers, is_validated FROM pg_constraint
        WHERE conrelid = failed.oid AND conname = failed_constraint::name;
    END IF;
    SELECT array_agg(attname::text) AS names, bool_or(attgenerated <> '') AS is_generated,
           bool_or(attidentity <> '' OR pg_get_expr(adbin, adrelid) LIKE 'nextval(%') AS is_serial
    INTO violated
    FROM pg_attribute LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum)
    WHERE attrelid = failed.oid AND (attnum = ANY (numbers) OR attname = failed_column::name);
    RETURN CASE
        WHEN violated.names IS NULL OR violated.is_generated THEN true
        WHEN EXISTS (SELECT FROM jsonb_array_elements(statements) AS own
                     WHERE own -> 'table' = statement -> 'table' AND own -> 'assigned' ?| violated.names)
            THEN true
        WHEN statement ->> 'action' = 'Insert'
         AND NOT statement -> (CASE state WHEN '23502' THEN 'required' ELSE 'columns' END) ?& violated.names
            THEN false
        -- A sequence that is behind its table repeats values.
        WHEN state = '23505' THEN violated.is_serial IS NOT TRUE
        WHEN state = '23503' THEN true
        -- A BEFORE ROW trigger may have computed the values from the mutation's.
        ELSE is_validated AND EXISTS (
            SELECT FROM pg_trigger WHERE tgrelid = failed.oid AND tgtype & 3 = 3
            AND tgtype & CASE statement ->> 'action' WHEN 'Insert' THEN 4 ELSE 16 END <> 0)
    END;
END $$;
CREATE FUNCTION muster.has_current_types(mutation_id bigint) RETURNS boolean
    LANGUAGE plpgsql
    AS $$BEGIN IF mutation_id <= '-7554267749841195131'::bigint THEN
IF mutation_id = '-7554267749841195131'::bigint THEN RETURN muster.are_argument_types_current('-7554267749841195131', '"public"."tickets"'::regclass, 'tickets'::regclass); END IF;
ELSE
IF mutation_id = '4049339032466293199'::bigint THEN RETURN muster.are_argument_types_current('4049339032466293199', '"public"."tickets"'::regclass, 'tickets'::regclass); END IF;
END IF;
 RETURN true; END$$;
CREATE FUNCTION muster.has_failing_default(statements jsonb, state text, message text) RETURNS boolean
    LANGUAGE plpgsql
    AS $$
DECLARE
    declaration text;
BEGIN
    FOR declaration IN
        SELECT concat_ws(' := ', format_type(atttypid, atttypmod),
                         coalesce(pg_get_expr(adbin, adrelid), pg_get_expr(typdefaultbin, 0), 'NULL'))
        FROM jsonb_array_elements(statements) AS statement
        JOIN pg_attribute ON attrelid = to_regclass(statement ->> 'table') AND attnum > 0
        JOIN pg_type AS t ON t.oid = atttypid
        LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum)
        WHERE statement ->> 'action' = 'Insert' AND NOT statement -> 'assigned' ? attname
          AND attgenerated = '' AND (atthasdef OR typtype = 'd')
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
CREATE FUNCTION muster.is_own_version(row_xid xid) RETURNS boolean
    LANGUAGE sql STRICT
    RETURN (pg_xact_status(((((((pg_current_xact_id())::text)::bigint + age((pg_current_xact_id())::xid)) - age(row_xid)))::text)::xid8) = 'in progress'::text);
CREATE FUNCTION muster.list_assumptions(mutation_id bigint, arguments text[], rejections jsonb) RETURNS SETOF jsonb
    LANGUAGE plpgsql STABLE STRICT
    AS $_$
BEGIN
    RETURN QUERY
    SELECT jsonb_build_object('rejected_statements', rejected_statements, 'true_comparisons', ARRAY(
        SELECT open_id FROM unnest(open_ids) WITH ORDINALITY AS o (open_id, number)
        WHERE combination >> ((number - 1) % 4)::integer & 1 = 1))
    FROM muster.list_rejected_statements(rejections) AS rejected_statements, LATERAL (SELECT ARRAY(
             SELECT DISTINCT column_use ->> 'open_comparison'
             FROM muster.mutations, jsonb_path_query(statements, '$[*].trial.uses[*] ? (@.open_comparison != null)') AS column_use
             WHERE id = mutation_id AND muster.format_written_test(column_use, arguments, rejected_statements) IS NOT NULL
         ) OFFSET 0) AS own (open_ids),
         generate_series(0, (1 << least(cardinality(open_ids), 4)) - 1) AS combination;
END $_$;
CREATE FUNCTION muster.list_candidates(search jsonb) RETURNS TABLE(target jsonb, content jsonb, version text)
    LANGUAGE plpgsql STABLE
    SET extra_float_digits TO '1'
    AS $_$
DECLARE
    table_id regclass := (search ->> 'table')::oid;
BEGIN
    RETURN QUERY EXECUTE format(
        'SELECT jsonb_build_object(''table'', %L, ''key'', jsonb_build_object(%s)), to_jsonb(t.*), concat(tableoid, ctid)
         FROM ONLY %s AS t WHERE %s AND xmax <> 0 AND (age(xmax) <= $1 OR mxid_age(xmax) BETWEEN 1 AND 100000)',
        coalesce(pg_partition_root(table_id), table_id),
        coalesce((SELECT string_agg(format('%L, t.%1$I::text', attname), ', ')
                  FROM pg_constraint JOIN pg_attribute ON attrelid = conrelid AND attnum = ANY (conkey)
                  WHERE conrelid = coalesce(pg_partition_root(table_id), table_id) AND contype = 'p'),
                 '''tableoid'', tableoid, ''ctid'', ctid'),
        table_id, muster.format_condition(search -> 'columns'))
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
CREATE FUNCTION muster.list_linked_searches(table_id regclass, content jsonb, counts jsonb) RETURNS jsonb[]
    LANGUAGE sql STABLE
    RETURN ARRAY(SELECT jsonb_build_object('table', link.other_id, 'columns', jsonb_object_agg(other.attname, (list_linked_searches.content -> (own.attname)::text))) AS jsonb_build_object FROM pg_constraint c, LATERAL (VALUES (c.conrelid,c.conkey,c.confrelid,c.confkey), (c.confrelid,c.confkey,c.conrelid,c.conkey)) link(own_id, own_numbers, other_id, other_numbers), LATERAL UNNEST(link.own_numbers, link.other_numbers) pair(own_number, other_number), pg_attribute own, pg_attribute other WHERE ((c.contype = 'f'::"char") AND (link.own_id = (list_linked_searches.table_id)::oid) AND (list_linked_searches.counts ? (link.other_id)::text) AND (list_linked_searches.content <> 'null'::jsonb) AND ((own.attrelid = link.own_id) AND (own.attnum = pair.own_number) AND (other.attrelid = link.other_id) AND (other.attnum = pair.other_number))) GROUP BY c.oid, link.other_id, link.other_numbers);
CREATE FUNCTION muster.list_rejected_statements(rejections jsonb) RETURNS jsonb
    LANGUAGE plpgsql STABLE
    AS $$
BEGIN
    RETURN (
        SELECT jsonb_agg(jsonb_strip_nulls(jsonb_build_object(
            'table', statement -> 'table', 'written', statement -> 'written',
            'key', muster.create_key(statement, ARRAY(
                SELECT rejection -> 'arguments' ->> own_name FROM unnest(parameter_names) AS own_name)))))
        FROM jsonb_array_elements(rejections) AS rejection
        LEFT JOIN muster.mutations ON name = rejection ->> 'mutation' AND rejection -> 'arguments' ?& parameter_names
        LEFT JOIN jsonb_array_elements(statements) AS statement ON true);
END $$;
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
CREATE FUNCTION muster.list_written_columns(table_id regclass, old_row jsonb, new_row jsonb, own_statements jsonb, increments jsonb) RETURNS TABLE(name text, is_increment boolean)
    LANGUAGE sql STABLE
    AS $$
    SELECT attname::text, NOT is_replaced AND coalesce(is_incremented, increments ? attname, false)
    FROM pg_attribute, LATERAL (
        SELECT old_row IS NULL OR new_row IS NULL OR bool_or(statement ->> 'action' = 'Delete') IS TRUE,
               bool_and(statement -> 'incremented' ? attname) FILTER (WHERE statement -> 'updated' ? attname)
        FROM jsonb_array_elements(own_statements) AS statement) AS own (is_replaced, is_incremented)
    WHERE attrelid = table_id AND coalesce(old_row, new_row) ? attname AND CASE
        WHEN is_replaced OR is_incremented IS NOT NULL THEN true
        WHEN attgenerated <> '' OR old_row -> attname = new_row -> attname THEN false
        WHEN atttypid IN ('timestamptz'::regtype, 'timestamp'::regtype) THEN ((new_row ->> attname)::timestamptz
            BETWEEN now() - interval '1 s' AND clock_timestamp() + interval '1 s') IS NOT TRUE
        ELSE true END
$$;
CREATE FUNCTION muster.mark_clock() RETURNS void
    LANGUAGE plpgsql SECURITY DEFINER
    SET search_path TO 'pg_catalog', 'pg_temp'
    AS $$
DECLARE
    current_epoch bigint := muster.get_epoch();
BEGIN
    IF NOT EXISTS (SELECT FROM muster.clock_marks WHERE epoch = current_epoch) THEN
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
    UPDATE muster.clock_marks
    SET next_xid = pg_current_xact_id()::text::bigint, marked_at = clock_timestamp(), own_xid = DEFAULT
    WHERE (epoch, is_start) = (SELECT epoch, is_start FROM muster.clock_marks
                               WHERE epoch = current_epoch AND NOT is_start
                                 AND marked_at < now() - interval '400 ms' FOR UPDATE SKIP LOCKED);
END $$;
CREATE FUNCTION muster.mutation_383224654d4701cf(text, integer, integer) RETURNS text
    LANGUAGE plpgsql
    AS $_$#variable_conflict use_column
DECLARE muster_row_count bigint; muster_role text;
BEGIN
update tickets set urgency = ($1 :: "public"."urgency") where id = $2 and owner_id = $3
;
GET DIAGNOSTICS muster_row_count = ROW_COUNT;
IF muster_row_count <> 1 THEN RETURN muster.report_row_count('set_urgency', 1, muster_row_count); END IF;
RETURN NULL;
END$_$;
CREATE FUNCTION muster.mutation_9729d9817886af85(integer, integer, integer) RETURNS text
    LANGUAGE plpgsql
    AS $_$#variable_conflict use_column
DECLARE muster_row_count bigint; muster_role text;
BEGIN
update tickets set stock = stock - $1 where id = $2 and owner_id = $3 and stock >= $1
;
GET DIAGNOSTICS muster_row_count = ROW_COUNT;
IF muster_row_count <> 1 THEN RETURN muster.report_row_count('take_stock', 1, muster_row_count); END IF;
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
    RETURN (SELECT jsonb_object_agg(oid, ARRAY[
                relfilenode::bigint, pg_stat_get_xact_tuples_updated(oid) + pg_stat_get_xact_tuples_deleted(oid)])
            FROM pg_class WHERE oid >= 16384 AND relkind = 'r' AND relpersistence <> 't'
            AND relnamespace <> 'muster'::regnamespace);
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
    -- The column's type gives each key one text.
    EXECUTE (SELECT format('SELECT sha256(convert_to(concat(%L, jsonb_build_array(%s)), ''UTF8''))',
                           (pg_identify_object('pg_class'::regclass, root, 0)).identity,
                           string_agg(format('%L::%s', value, format_type(atttypid, atttypmod)), ', ' ORDER BY key))
             FROM jsonb_each_text(target -> 'key') JOIN pg_attribute ON attrelid = root AND attname = key::name)
    INTO row_id;
    EXECUTE format('SELECT to_jsonb(target.*), xmin, tableoid, concat(tableoid, ctid) FROM %s AS target WHERE %s %s',
                   root, muster.format_condition(target -> 'key'),
                   CASE WHEN needs_lock AND target -> 'statement' -> 'needs_lock' IS DISTINCT FROM 'false'
                        THEN 'FOR NO KEY UPDATE' END)
    INTO content, row_xid, table_id, version;
    value_hashes := (SELECT jsonb_object_agg(name, hashtextextended(value::text COLLATE "C", 0))
                     FROM jsonb_each(content) AS c (name, value));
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
CREATE FUNCTION muster.record_table_states() RETURNS void
    LANGUAGE plpgsql SECURITY DEFINER
    SET search_path TO 'pg_catalog', 'pg_temp'
    SET jit TO 'off'
    AS $$
DECLARE
    changed record;
BEGIN
    -- Otherwise an older state could overwrite a newer one.
    PERFORM pg_advisory_xact_lock('muster.tables'::regclass::oid::integer, 0);
    FOR changed IN
        WITH reported AS (DELETE FROM muster.table_changes RETURNING *),
        updated AS (
            UPDATE muster.tables AS t
            SET (version, problem, facts, member_ids) = (s.version, s.problem, s.facts, s.member_ids)
            FROM muster.table_states AS s
            WHERE (t.schema_name, t.table_name) = (s.schema_name, s.table_name)
              -- DDL that has been undone may have failed queries too. The new row tells the nodes.
              AND ((t.version, t.problem) IS DISTINCT FROM (s.version, s.problem)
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
        SELECT target || jsonb_build_object('old', state) AS target, row_id, value_hashes,
               muster.find_version_time(row_xid, table_id) AS written_by_us
        FROM jsonb_array_elements(targets) AS target, muster.read_target(target, true) AS state
    LOOP
        IF own.written_by_us <= decided_at_us THEN
            INSERT INTO muster.replayed_rows AS old VALUES (own.row_id, own.value_hashes, own.written_by_us)
            ON CONFLICT (row_id) DO UPDATE
            SET value_hashes = excluded.value_hashes, written_by_us = excluded.written_by_us
            WHERE old.value_hashes <> excluded.value_hashes;
        END IF;
        recorded := recorded || own.target;
    END LOOP;
    RETURN to_jsonb(recorded);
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
    INSERT INTO muster.tables (schema_name, table_name, previous_identity)
    VALUES (new_schema, new_table, (
        SELECT CASE relreplident WHEN 'f' THEN 'FULL' WHEN 'n' THEN 'NOTHING' ELSE coalesce(
            (SELECT 'USING INDEX ' || quote_ident(relname)
             FROM pg_index JOIN pg_class AS i ON i.oid = indexrelid
             WHERE indrelid = id AND indisreplident), 'DEFAULT') END
        FROM pg_class WHERE oid = id))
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
    INSERT INTO muster.shard_devices AS d VALUES (device_subject, device, new_ballot)
    ON CONFLICT (subject, device_id) DO UPDATE
    SET ballot = greatest(d.ballot, new_ballot), is_owned = d.is_owned AND d.ballot > new_ballot,
        shard_key = CASE WHEN d.ballot > new_ballot THEN d.shard_key END
    RETURNING d.ballot INTO highest_ballot;
    verdicts := jsonb_build_object(
        'streams', ARRAY(SELECT s FROM muster.write_streams AS s
                         WHERE (subject, device_id) = (device_subject, device)),
        'rejections', ARRAY(SELECT r FROM muster.rejections AS r
                            WHERE (subject, device_id) = (device_subject, device)));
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
CREATE FUNCTION muster.run_after_trials(mutation_id bigint, arguments text[], argument_offset integer, checks jsonb) RETURNS text
    LANGUAGE plpgsql
    AS $$
DECLARE
    own_arguments text[];
    trial record;
    outcome jsonb;
    outcomes jsonb[] := '{}';
    no_row_reason text;
BEGIN
    IF checks ? 'rejected_writes' THEN
        SELECT own, jsonb_build_object('keys', ARRAY(
            SELECT muster.create_key(value, own) FROM jsonb_array_elements(statements))) || checks
        INTO own_arguments, checks FROM muster.mutations,
            LATERAL (SELECT arguments[argument_offset + 1 : argument_offset + cardinality(parameter_names)]) AS a (own)
        WHERE id = mutation_id;
    END IF;
    FOR trial IN
        SELECT true AS is_dependency, own_arguments AS arguments, checks || jsonb_build_object('assumptions', own) AS checks
        FROM muster.list_assumptions(mutation_id, own_arguments, checks -> 'rejected_writes') AS own
        UNION ALL
        SELECT false, ARRAY(SELECT jsonb_array_elements_text(checks -> 'recorded_arguments')), checks
        WHERE checks ? 'recorded_arguments'
    LOOP
        -- A value that differs between two equal runs comes from a sequence, a clock or chance.
        outcome := muster.run_trial(mutation_id, trial.arguments, trial.checks);
        outcomes := outcomes || jsonb_build_object(
            'is_dependency', trial.is_dependency, 'first', outcome,
            'second', CASE WHEN outcome IS NOT NULL THEN muster.run_trial(mutation_id, trial.arguments, trial.checks) END);
        IF outcome IS NULL AND trial.is_dependency THEN
            -- The run below only tells a wait from a rejection, so it need not record its effects.
            checks := checks - 'rejected_writes';
            EXIT;
        END IF;
    END LOOP;
    no_row_reason := muster.run_statements(mutation_id, arguments, argument_offset, checks);
    FOREACH outcome IN ARRAY outcomes LOOP
        CONTINUE WHEN no_row_reason IS NULL AND outcome -> 'first' <> 'null' AND NOT EXISTS (
            SELECT FROM muster.read_targets(mutation_id, checks -> 'keys') AS hashes,
                        jsonb_object_keys(hashes || nullif(outcome -> 'first', 'null')) AS name
            WHERE outcome -> 'first' -> name IS NOT DISTINCT FROM outcome -> 'second' -> name
              AND outcome -> 'first' -> name IS DISTINCT FROM hashes -> name);
        IF outcome -> 'is_dependency' = 'true' THEN
            RAISE 'the write rests on a value of an earlier write that was rejected' USING ERRCODE = 'MU004';
        END IF;
        RAISE 'the claims have changed since the write was made, and it would not have the same effect'
        USING ERRCODE = 'MU002';
    END LOOP;
    RETURN no_row_reason;
END $$;
CREATE FUNCTION muster.run_checked_mutation(mutation_id bigint, arguments text[], argument_offset integer, checks jsonb, device uuid) RETURNS text
    LANGUAGE plpgsql
    AS $$
BEGIN
    IF checks ? 'latest_us' THEN
        RETURN muster.run_replay(mutation_id, arguments, argument_offset, checks, device);
    END IF;
    RETURN muster.run_after_trials(mutation_id, arguments, argument_offset, checks);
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
    AS $$
DECLARE
    mutation record;
    muster_role text;
    statement jsonb;
    row_count bigint;
    written_rows jsonb;
    effects jsonb := '{}';
    failed_number integer;
BEGIN
    SELECT name, statements,
           array_agg(muster.format_statement(part, arguments, assumptions, column_lists[number]) ORDER BY number) AS texts,
           array_agg(muster.format_statement(part -> 'source', arguments, assumptions, NULL) ORDER BY number) AS sources
    INTO mutation FROM muster.mutations, jsonb_array_elements(statements) WITH ORDINALITY AS s (own, number),
        LATERAL (SELECT CASE WHEN assumptions IS NULL THEN own ELSE own -> 'trial' END) AS p (part)
    WHERE id = mutation_id GROUP BY id;
    muster_role := muster.assume_role(nullif(mutation.statements -> 0 -> 'role', 'null'));
    FOR position IN 1 .. cardinality(mutation.texts) LOOP
        statement := mutation.statements -> (position - 1);
        written_rows := CASE statement ->> 'action'
            WHEN 'Call' THEN jsonb_build_array(jsonb_build_object('call', mutation.texts[position])) END;
        IF records_effects AND statement -> 'has_unknown_targets' = 'true' AND written_rows IS NULL THEN
            EXECUTE format(
                'WITH muster_rows AS (%s RETURNING %I.*)
                 SELECT (SELECT count(*) FROM (%s) AS source), jsonb_agg(muster_rows.*) FROM muster_rows',
                mutation.texts[position], statement ->> 'alias', coalesce(mutation.sources[position], 'TABLE muster_rows'))
            INTO row_count, written_rows;
        ELSIF mutation.sources[position] IS NOT NULL THEN
            EXECUTE format('WITH muster_insert AS (%s) SELECT count(*) FROM (%s) AS source',
                           mutation.texts[position], mutation.sources[position]) INTO row_count;
        ELSE
            EXECUTE mutation.texts[position];
            GET DIAGNOSTICS row_count = ROW_COUNT;
        END IF;
        effects := effects || jsonb_build_object(concat('row count ', position), row_count) || (
            SELECT coalesce(jsonb_object_agg(concat('statement ', position, ' ', key), hash), '{}')
            FROM (SELECT key, md5(jsonb_agg(v.value ORDER BY v.value)::text) AS hash
                  FROM jsonb_array_elements(written_rows) AS own, jsonb_each(own) AS v GROUP BY key) AS hashes);
        IF row_count <> 1 AND statement -> 'row_count' = 'null' OR row_count = 0 AND statement ->> 'row_count' <> 'Any' THEN
            failed_number := position;
            EXIT;
        END IF;
    END LOOP;
    IF muster_role IS NOT NULL THEN
        IF failed_number IS NULL THEN
            SET CONSTRAINTS ALL IMMEDIATE;
        END IF;
        PERFORM set_config('role', muster_role, true), set_config('row_security', 'off', true);
    END IF;
    PERFORM set_config('muster.effects', effects::text, true);
    RETURN CASE WHEN failed_number > 0 THEN muster.report_row_count(mutation.name, failed_number, row_count) END;
END $$;
CREATE FUNCTION muster.run_mutation_set(mutation_id bigint, arguments text[], argument_offsets integer[]) RETURNS boolean
    LANGUAGE plpgsql
    AS $$BEGIN IF mutation_id <= '-7554267749841195131'::bigint THEN
IF mutation_id = '-7554267749841195131'::bigint THEN RETURN muster.mutation_set_9729d9817886af85(arguments, argument_offsets); END IF;
ELSE
IF mutation_id = '4049339032466293199'::bigint THEN RETURN muster.mutation_set_383224654d4701cf(arguments, argument_offsets); END IF;
END IF;
 RETURN false; END$$;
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
BEGIN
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
CREATE TABLE muster.catalogs (
    id bytea NOT NULL,
    deployment bigint NOT NULL,
    deployed_at timestamp with time zone NOT NULL,
    content text NOT NULL,
    retired_deployment bigint,
    collations jsonb DEFAULT muster.list_collations() NOT NULL
);
CREATE UNLOGGED TABLE muster.censuses (
    url text NOT NULL,
    census bytea NOT NULL
);
CREATE TABLE muster.clock (
    unit text NOT NULL COLLATE pg_catalog."C",
    instant timestamp with time zone NOT NULL,
    local_time timestamp without time zone NOT NULL,
    local_date date NOT NULL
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
    CONSTRAINT definitions_decision_check CHECK ((decision = ANY (ARRAY['keep'::text, 'retire'::text])))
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
    member_ids oid[]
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
    format('ALTER TABLE %s REPLICA IDENTITY %s'::text, (table_members.member_id)::regclass, COALESCE(
        CASE tables.previous_identity
            WHEN 'NOTHING'::text THEN tables.previous_identity
            ELSE NULL::text
        END, ( SELECT tables.previous_identity
           FROM (pg_index
             JOIN pg_class i ON ((i.oid = pg_index.indexrelid)))
          WHERE ((pg_index.indrelid = table_members.member_id) AND (tables.previous_identity = ('USING INDEX '::text || quote_ident((i.relname)::text))))), 'DEFAULT'::text)) AS statement
   FROM ((muster.table_members
     JOIN muster.tables USING (schema_name, table_name))
     JOIN pg_class c ON ((c.oid = table_members.member_id)))
  WHERE ((c.relreplident = 'f'::"char") AND (tables.previous_identity <> 'FULL'::text) AND (table_members.schema_name <> 'muster'::text));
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
CREATE TABLE muster.migrations (
    version integer NOT NULL,
    applied_at timestamp with time zone DEFAULT now() NOT NULL
);
CREATE TABLE muster.mutations (
    id bigint NOT NULL,
    name text NOT NULL,
    parameter_names text[] NOT NULL,
    call_sql text NOT NULL,
    statements jsonb,
    column_lists text[]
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
    detail text
);
ALTER TABLE ONLY muster.rejections REPLICA IDENTITY FULL;
CREATE TABLE muster.replayed_assignments (
    row_id bytea NOT NULL,
    column_name text NOT NULL COLLATE pg_catalog."C",
    device_id uuid NOT NULL,
    is_increment boolean NOT NULL,
    decided_at_us bigint NOT NULL
);
CREATE TABLE muster.replayed_rows (
    row_id bytea NOT NULL,
    value_hashes jsonb NOT NULL,
    written_by_us bigint NOT NULL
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
    shard_key text COLLATE pg_catalog."C"
);
CREATE TABLE muster.shard_keys (
    shard_key text NOT NULL COLLATE pg_catalog."C",
    is_fenced boolean DEFAULT false NOT NULL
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
         SELECT (count(*) = 2) AS are_enabled,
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
                 SELECT pg_ts_config_map.xmin
                   FROM pg_ts_config_map
                UNION ALL
                 SELECT pg_ts_dict.xmin
                   FROM pg_ts_dict) definitions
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
    encode(sha256(convert_to(concat_ws(';'::text, all_facts.all_facts, storage.version, columns.version, triggers.history,
        CASE
            WHEN t.has_calls THEN ( SELECT functions.version
               FROM functions)
            ELSE NULL::numeric[]
        END,
        CASE
            WHEN (NOT triggers.are_enabled) THEN concat_ws(';'::text, storage.history, columns.history, keys.history, publication.history, ( SELECT pg_namespace.xmin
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
   FROM (((((((((muster.tables t
     CROSS JOIN triggers)
     LEFT JOIN conflicts USING (schema_name, table_name))
     CROSS JOIN LATERAL ( SELECT min(m.root_id) AS root_id,
            array_agg(c.oid ORDER BY c.oid) AS member_ids,
            string_agg(concat_ws(' '::text, c.oid, c.relfilenode), ','::text ORDER BY c.oid) AS version,
            string_agg(concat_ws(' '::text, c.xmin, inheritance.xmin), ','::text ORDER BY c.oid) AS history,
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
     LEFT JOIN LATERAL ( SELECT concat_ws(' '::text, p.xmin, r.oid) AS history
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
COPY muster.catalogs (id, deployment, deployed_at, content, retired_deployment, collations) FROM stdin;
\\x34f0201c6f657be4	1	2027-01-09 22:44:10.022268+00	{"format_version":1,"id":[52,240,32,28,111,101,123,228],"queries":[{"id":[27,238,254,217,37,159,104,175],"name":"by_urgency","parameters":[{"name":"technician_id","value_type":"Int4","is_claim":true}],"sources":[{"table":{"name":{"schema":"public","name":"tickets"},"columns":[{"name":"id","value_type":"Int4","is_nullable":false},{"name":"urgency","value_type":{"Enum":{"name":{"schema":"public","name":"urgency"},"labels":["low","high"]}},"is_nullable":false},{"name":"owner_id","value_type":"Int4","is_nullable":false}],"key":[0]},"link":null,"filter":[{"Compare":{"comparison":{"operator":"Equal","operand_type":"Int4","collation":"C"},"left":{"Column":{"source":0,"column":2}},"right":{"Parameter":0}}}],"residual":[]}],"fields":[{"name":"id","expr":{"Column":{"source":0,"column":0}},"value_type":"Int4","is_nullable":false},{"name":"urgency","expr":{"Column":{"source":0,"column":1}},"value_type":{"Enum":{"name":{"schema":"public","name":"urgency"},"labels":["low","high"]}},"is_nullable":false}],"key_fields":[0],"order":[{"index":1,"value_type":{"Enum":{"name":{"schema":"public","name":"urgency"},"labels":["low","high"]}},"collation":"C","is_descending":true,"nulls_first":true},{"index":0,"value_type":"Int4","collation":"C","is_descending":false,"nulls_first":false}],"limit":10,"output":{"Rows":{"column_count":2}},"parent":null},{"id":[254,190,239,124,248,215,87,216],"name":"urgent","parameters":[{"name":"technician_id","value_type":"Int4","is_claim":true}],"sources":[{"table":{"name":{"schema":"public","name":"tickets"},"columns":[{"name":"id","value_type":"Int4","is_nullable":false},{"name":"owner_id","value_type":"Int4","is_nullable":false},{"name":"urgency","value_type":{"Enum":{"name":{"schema":"public","name":"urgency"},"labels":["low","high"]}},"is_nullable":false}],"key":[0]},"link":null,"filter":[{"Compare":{"comparison":{"operator":"Equal","operand_type":"Int4","collation":"C"},"left":{"Column":{"source":0,"column":1}},"right":{"Parameter":0}}},{"Compare":{"comparison":{"operator":"GreaterOrEqual","operand_type":{"Enum":{"name":{"schema":"public","name":"urgency"},"labels":["low","high"]}},"collation":"C"},"left":{"Column":{"source":0,"column":2}},"right":{"Literal":[{"Text":"high"},{"Enum":{"name":{"schema":"public","name":"urgency"},"labels":["low","high"]}}]}}}],"residual":[]}],"fields":[{"name":"id","expr":{"Column":{"source":0,"column":0}},"value_type":"Int4","is_nullable":false}],"key_fields":[0],"order":[{"index":0,"value_type":"Int4","collation":"C","is_descending":false,"nulls_first":false}],"limit":null,"output":{"Rows":{"column_count":1}},"parent":null},{"id":[211,216,70,187,41,83,97,75],"name":"details","parameters":[{"name":"technician_id","value_type":"Int4","is_claim":true}],"sources":[{"table":{"name":{"schema":"public","name":"tickets"},"columns":[{"name":"id","value_type":"Int4","is_nullable":false},{"name":"urgency","value_type":{"Enum":{"name":{"schema":"public","name":"urgency"},"labels":["low","high"]}},"is_nullable":false},{"name":"title","value_type":{"Text":null},"is_nullable":false},{"name":"stock","value_type":"Int4","is_nullable":false},{"name":"owner_id","value_type":"Int4","is_nullable":false}],"key":[0]},"link":null,"filter":[{"Compare":{"comparison":{"operator":"Equal","operand_type":"Int4","collation":"C"},"left":{"Column":{"source":0,"column":4}},"right":{"Parameter":0}}}],"residual":[]}],"fields":[{"name":"id","expr":{"Column":{"source":0,"column":0}},"value_type":"Int4","is_nullable":false},{"name":"urgency","expr":{"Column":{"source":0,"column":1}},"value_type":{"Enum":{"name":{"schema":"public","name":"urgency"},"labels":["low","high"]}},"is_nullable":false},{"name":"title","expr":{"Column":{"source":0,"column":2}},"value_type":{"Text":null},"is_nullable":false},{"name":"stock","expr":{"Column":{"source":0,"column":3}},"value_type":"Int4","is_nullable":false}],"key_fields":[0],"order":[{"index":0,"value_type":"Int4","collation":"C","is_descending":false,"nulls_first":false}],"limit":null,"output":{"Rows":{"column_count":4}},"parent":null},{"id":[216,237,23,189,207,98,39,235],"name":"details_by_urgency","parameters":[{"name":"technician_id","value_type":"Int4","is_claim":true}],"sources":[{"table":{"name":{"schema":"","name":"details"},"columns":[{"name":"id","value_type":"Int4","is_nullable":false},{"name":"urgency","value_type":{"Enum":{"name":{"schema":"public","name":"urgency"},"labels":["low","high"]}},"is_nullable":false},{"name":"title","value_type":{"Text":null},"is_nullable":false},{"name":"stock","value_type":"Int4","is_nullable":false}],"key":[0]},"link":null,"filter":[],"residual":[]}],"fields":[{"name":"id","expr":{"Column":{"source":0,"column":0}},"value_type":"Int4","is_nullable":false},{"name":"urgency","expr":{"Column":{"source":0,"column":1}},"value_type":{"Enum":{"name":{"schema":"public","name":"urgency"},"labels":["low","high"]}},"is_nullable":false},{"name":"next_stock","expr":{"Call":{"function":"Add","arguments":[{"Column":{"source":0,"column":3}},{"Literal":[{"Int":1},"Int4"]}],"result_type":"Int4","collation":"C"}},"value_type":"Int4","is_nullable":true}],"key_fields":[0],"order":[{"index":1,"value_type":{"Enum":{"name":{"schema":"public","name":"urgency"},"labels":["low","high"]}},"collation":"C","is_descending":false,"nulls_first":false},{"index":0,"value_type":"Int4","collation":"C","is_descending":false,"nulls_first":false}],"limit":null,"output":{"Rows":{"column_count":3}},"parent":[211,216,70,187,41,83,97,75]},{"id":[242,13,199,248,107,254,130,1],"name":"by_title","parameters":[{"name":"technician_id","value_type":"Int4","is_claim":true}],"sources":[{"table":{"name":{"schema":"public","name":"tickets"},"columns":[{"name":"id","value_type":"Int4","is_nullable":false},{"name":"title","value_type":{"Text":null},"is_nullable":false},{"name":"owner_id","value_type":"Int4","is_nullable":false}],"key":[0]},"link":null,"filter":[{"Compare":{"comparison":{"operator":"Equal","operand_type":"Int4","collation":"C"},"left":{"Column":{"source":0,"column":2}},"right":{"Parameter":0}}}],"residual":[]}],"fields":[{"name":"id","expr":{"Column":{"source":0,"column":0}},"value_type":"Int4","is_nullable":false},{"name":"title","expr":{"Column":{"source":0,"column":1}},"value_type":{"Text":null},"is_nullable":false}],"key_fields":[0],"order":[{"index":1,"value_type":{"Text":null},"collation":"C","is_descending":false,"nulls_first":false},{"index":0,"value_type":"Int4","collation":"C","is_descending":false,"nulls_first":false}],"limit":null,"output":{"Rows":{"column_count":2}},"parent":null},{"id":[25,128,7,180,138,29,29,196],"name":"measures","parameters":[{"name":"technician_id","value_type":"Int4","is_claim":true}],"sources":[{"table":{"name":{"schema":"public","name":"tickets"},"columns":[{"name":"id","value_type":"Int4","is_nullable":false},{"name":"stock","value_type":"Int4","is_nullable":false},{"name":"reading","value_type":"Float4","is_nullable":false},{"name":"owner_id","value_type":"Int4","is_nullable":false}],"key":[0]},"link":null,"filter":[{"Compare":{"comparison":{"operator":"Equal","operand_type":"Int4","collation":"C"},"left":{"Column":{"source":0,"column":3}},"right":{"Parameter":0}}},{"Compare":{"comparison":{"operator":"NotEqual","operand_type":"Float4","collation":"C"},"left":{"Column":{"source":0,"column":2}},"right":{"Literal":[{"Float":4591870180174331904},"Float4"]}}}],"residual":[]}],"fields":[{"name":"id","expr":{"Column":{"source":0,"column":0}},"value_type":"Int4","is_nullable":false},{"name":"next_stock","expr":{"Call":{"function":"Add","arguments":[{"Column":{"source":0,"column":1}},{"Literal":[{"Int":1},"Int4"]}],"result_type":"Int4","collation":"C"}},"value_type":"Int4","is_nullable":true},{"name":"reading","expr":{"Column":{"source":0,"column":2}},"value_type":"Float4","is_nullable":false},{"name":"doubled","expr":{"Call":{"function":"Add","arguments":[{"Column":{"source":0,"column":2}},{"Column":{"source":0,"column":2}}],"result_type":"Float4","collation":"C"}},"value_type":"Float4","is_nullable":true}],"key_fields":[0],"order":[{"index":2,"value_type":"Float4","collation":"C","is_descending":false,"nulls_first":false},{"index":0,"value_type":"Int4","collation":"C","is_descending":false,"nulls_first":false}],"limit":null,"output":{"Rows":{"column_count":4}},"parent":null},{"id":[77,68,50,243,65,218,60,92],"name":"tagged","parameters":[{"name":"technician_id","value_type":"Int4","is_claim":true}],"sources":[{"table":{"name":{"schema":"public","name":"tickets"},"columns":[{"name":"id","value_type":"Int4","is_nullable":false},{"name":"tags","value_type":{"Array":"Int4"},"is_nullable":false},{"name":"owner_id","value_type":"Int4","is_nullable":false},{"name":"stock","value_type":"Int4","is_nullable":false}],"key":[0]},"link":null,"filter":[{"Compare":{"comparison":{"operator":"Equal","operand_type":"Int4","collation":"C"},"left":{"Column":{"source":0,"column":2}},"right":{"Parameter":0}}},{"Compare":{"comparison":{"operator":"Less","operand_type":"Int4","collation":"C"},"left":{"Column":{"source":0,"column":3}},"right":{"Literal":[{"Int":25},"Int4"]}}}],"residual":[]}],"fields":[{"name":"id","expr":{"Column":{"source":0,"column":0}},"value_type":"Int4","is_nullable":false},{"name":"tags","expr":{"Column":{"source":0,"column":1}},"value_type":{"Array":"Int4"},"is_nullable":false}],"key_fields":[0],"order":[{"index":0,"value_type":"Int4","collation":"C","is_descending":false,"nulls_first":false}],"limit":null,"output":{"Rows":{"column_count":2}},"parent":null},{"id":[171,221,68,121,208,92,227,224],"name":"with_desks","parameters":[{"name":"technician_id","value_type":"Int4","is_claim":true}],"sources":[{"table":{"name":{"schema":"public","name":"tickets"},"columns":[{"name":"id","value_type":"Int4","is_nullable":false},{"name":"owner_id","value_type":"Int4","is_nullable":false},{"name":"desk_id","value_type":"Int4","is_nullable":false}],"key":[0]},"link":null,"filter":[{"Compare":{"comparison":{"operator":"Equal","operand_type":"Int4","collation":"C"},"left":{"Column":{"source":0,"column":1}},"right":{"Parameter":0}}}],"residual":[]},{"table":{"name":{"schema":"public","name":"desks"},"columns":[{"name":"id","value_type":"Int4","is_nullable":false},{"name":"name","value_type":{"Text":null},"is_nullable":false}],"key":[0]},"link":{"parent":0,"kind":"InnerJoin","columns":[[2,0]],"has_foreign_key":true},"filter":[],"residual":[]}],"fields":[{"name":"id","expr":{"Column":{"source":0,"column":0}},"value_type":"Int4","is_nullable":false},{"name":"desk_id","expr":{"Column":{"source":1,"column":0}},"value_type":"Int4","is_nullable":false},{"name":"name","expr":{"Column":{"source":1,"column":1}},"value_type":{"Text":null},"is_nullable":false}],"key_fields":[0],"order":[{"index":0,"value_type":"Int4","collation":"C","is_descending":false,"nulls_first":false}],"limit":null,"output":{"Rows":{"column_count":3}},"parent":null}],"mutations":[{"id":[151,41,217,129,120,134,175,133],"name":"take_stock","parameters":[{"name":"amount","value_type":"Int4","is_claim":false},{"name":"id","value_type":"Int4","is_claim":false},{"name":"technician_id","value_type":"Int4","is_claim":true}],"statements":[{"sql":"update tickets set stock = stock - $1 where id = $2 and owner_id = $3 and stock >= $1","action":"Update","rows":[{"table":{"name":{"schema":"public","name":"tickets"},"columns":[{"name":"id","value_type":"Int4","is_nullable":false},{"name":"stock","value_type":"Int4","is_nullable":false}],"key":[0]},"key":[{"Parameter":1}]}],"assignments":[[1,{"Call":{"function":"Subtract","arguments":[{"Column":{"source":0,"column":1}},{"Parameter":0}],"result_type":"Int4","collation":"C"}}]]}]},{"id":[56,50,36,101,77,71,1,207],"name":"set_urgency","parameters":[{"name":"urgency","value_type":{"Enum":{"name":{"schema":"public","name":"urgency"},"labels":["low","high"]}},"is_claim":false},{"name":"id","value_type":"Int4","is_claim":false},{"name":"technician_id","value_type":"Int4","is_claim":true}],"statements":[{"sql":"update tickets set urgency = $1 where id = $2 and owner_id = $3","action":"Update","rows":[{"table":{"name":{"schema":"public","name":"tickets"},"columns":[{"name":"id","value_type":"Int4","is_nullable":false},{"name":"urgency","value_type":{"Enum":{"name":{"schema":"public","name":"urgency"},"labels":["low","high"]}},"is_nullable":false}],"key":[0]},"key":[{"Parameter":1}]}],"assignments":[[1,{"Parameter":0}]]}]}]}	\N	[{"table": {"name": "rejections", "schema": "muster"}, "column": "code", "collation": "default (C)", "is_deterministic": true}, {"table": {"name": "rejections", "schema": "muster"}, "column": "detail", "collation": "default (C)", "is_deterministic": true}, {"table": {"name": "rejections", "schema": "muster"}, "column": "reason", "collation": "default (C)", "is_deterministic": true}, {"table": {"name": "rejections", "schema": "muster"}, "column": "subject", "collation": "C (C)", "is_deterministic": true}, {"table": {"name": "rejections", "schema": "muster"}, "column": "mutation", "collation": "default (C)", "is_deterministic": true}, {"table": {"name": "write_streams", "schema": "muster"}, "column": "subject", "collation": "C (C)", "is_deterministic": true}, {"table": {"name": "desks", "schema": "public"}, "column": "name", "collation": "C (C)", "is_deterministic": true}, {"table": {"name": "tickets", "schema": "public"}, "column": "title", "collation": "C (C)", "is_deterministic": true}]
\.
COPY muster.censuses (url, census) FROM stdin;
ws://127.0.0.1:14852	\\x0000
\.
COPY muster.clock (unit, instant, local_time, local_date) FROM stdin;
minute	2027-01-09 22:44:00+00	2027-01-09 22:44:00	2027-01-09
day	2027-01-09 00:00:00+00	2027-01-09 00:00:00	2027-01-09
\.
COPY muster.clock_marks (epoch, is_start, marked_at, next_xid, own_xid) FROM stdin;
1328807188543187	t	2027-01-09 22:44:07+00	725	791
1328807188543187	f	2027-01-09 22:44:11.32174+00	818	818
\.
COPY muster.database_ids (id, is_own) FROM stdin;
836edec0-799d-475b-b295-70c38a589e64	t
\.
COPY muster.definition_usage (id, last_used_at) FROM stdin;
\.
COPY muster.definitions (id, is_checked, decision) FROM stdin;
\\x1beefed9259f68af	t	\N
\\xfebeef7cf8d757d8	t	\N
\\xd3d846bb2953614b	t	\N
\\xd8ed17bdcf6227eb	t	\N
\\xf20dc7f86bfe8201	t	\N
\\x198007b48a1d1dc4	t	\N
\\x4d4432f341da3c5c	t	\N
\\xabdd4479d05ce3e0	t	\N
\\x9729d9817886af85	t	\N
\\x383224654d4701cf	t	\N
\.
COPY muster.epochs (started_at, object_ids, epoch, start_lsn) FROM stdin;
2027-01-09 22:44:07.647307+00	{5,17559}	1328807188543187	0/1A1DC40
\.
COPY muster.migrations (version, applied_at) FROM stdin;
1	2027-01-09 22:44:09.713124+00
2	2027-01-09 22:44:09.713124+00
3	2027-01-09 22:44:09.713124+00
4	2027-01-09 22:44:09.713124+00
5	2027-01-09 22:44:09.713124+00
6	2027-01-09 22:44:09.713124+00
7	2027-01-09 22:44:09.713124+00
8	2027-01-09 22:44:09.713124+00
\.
COPY muster.mutations (id, name, parameter_names, call_sql, statements, column_lists) FROM stdin;
-7554267749841195131	take_stock	{amount,id,auth_technician_id}	muster.mutation_9729d9817886af85(arguments[argument_offset + 1]::integer, arguments[argument_offset + 2]::integer, arguments[argument_offset + 3]::integer)	[{"key": {"id": 2}, "sql": "update tickets set stock = stock - $1 where id = $2 and owner_id = $3 and stock >= $1", "role": null, "uses": [{"type": "integer", "column": "stock", "number": 1, "prefix": "update tickets set stock = stock - ", "tables": ["tickets"], "dimensions": ""}, {"type": "integer", "column": "id", "number": 2, "prefix": " where id = ", "tables": ["tickets"], "dimensions": ""}, {"type": "integer", "column": "owner_id", "number": 3, "prefix": " and owner_id = ", "tables": ["tickets"], "dimensions": ""}, {"type": "integer", "column": "stock", "number": 1, "prefix": " and stock >= ", "tables": ["tickets"], "dimensions": ""}], "alias": "tickets", "table": "\\"public\\".\\"tickets\\"", "trial": null, "action": "Update", "source": null, "suffix": "", "columns": ["id", "stock"], "updated": ["stock"], "written": ["stock"], "assigned": ["stock"], "required": ["id", "stock"], "row_count": null, "needs_lock": true, "incremented": ["stock"], "is_required": true, "unlisted_count": null, "has_unknown_targets": false}]	{NULL}
4049339032466293199	set_urgency	{urgency,id,auth_technician_id}	muster.mutation_383224654d4701cf(arguments[argument_offset + 1]::text, arguments[argument_offset + 2]::integer, arguments[argument_offset + 3]::integer)	[{"key": {"id": 2}, "sql": "update tickets set urgency = $1 where id = $2 and owner_id = $3", "role": null, "uses": [{"type": "\\"public\\".\\"urgency\\"", "column": "urgency", "number": 1, "prefix": "update tickets set urgency = ", "tables": ["tickets"], "dimensions": ""}, {"type": "integer", "column": "id", "number": 2, "prefix": " where id = ", "tables": ["tickets"], "dimensions": ""}, {"type": "integer", "column": "owner_id", "number": 3, "prefix": " and owner_id = ", "tables": ["tickets"], "dimensions": ""}], "alias": "tickets", "table": "\\"public\\".\\"tickets\\"", "trial": null, "action": "Update", "source": null, "suffix": "", "columns": ["id", "urgency"], "updated": ["urgency"], "written": ["urgency"], "assigned": ["urgency"], "required": ["id", "urgency"], "row_count": null, "needs_lock": true, "incremented": [], "is_required": true, "unlisted_count": null, "has_unknown_targets": false}]	{NULL}
\.
COPY muster.node_replies (request_id, url, content) FROM stdin;
\.
COPY muster.node_requests (id, created_at, content) FROM stdin;
\.
COPY muster.nodes (url, renewed_at, is_ready, session_count, status) FROM stdin;
\.
COPY muster.rejections (subject, device_id, stream_id, sequence, code, reason, mutation, arguments, rejected_at, detail) FROM stdin;
\.
COPY muster.relays (slot_name, address, certificate, token_hash, offered_at) FROM stdin;
muster_301bec35ab9df14c	127.0.0.1:34015	\\x308201a030820126a003020102021457bdf2f627a52e048a0a1aef6f7bd86a05178af3300a06082a8648ce3d0403033021311f301d06035504030c16726367656e2073656c66207369676e656420636572743020170d3735303130313030303030305a180f34303936303130313030303030305a3021311f301d06035504030c16726367656e2073656c66207369676e656420636572743076301006072a8648ce3d020106052b81040022036200048488351e4d97aee0c04315f036a028bab5a27ed827194471a61c4e547e7a6a649b54cd002b84dbd7b75b60791be15e28d59a14d6d7bbe03927456f177fb6556c7d0f05e660a70fe30e3c644a3270b38f21afbb13b3f23c15b221c1ad9796abf2a31d301b30190603551d1104123010820e6d75737465722d72656c61792d31300a06082a8648ce3d0403030368003065023045c52ed9d75990d27a351bc1eacbfcee900eeb25ab4861419485dc3cb00d40842162874f39b086a56a8866c71480fc1e023100d039578af14c9e79f7d9181a995eb8416e67b84889185e7dcf5f783dfd10b9fc8d88d597b4651b093888e6282dcca3ab	\\xc092f32fb4c3799a2ace4cbf5ef198041a1df9c75c9273c89e5de88f680bd02a	2027-01-09 22:44:10.255375+00
\.
COPY muster.replayed_assignments (row_id, column_name, device_id, is_increment, decided_at_us) FROM stdin;
\.
COPY muster.replayed_rows (row_id, value_hashes, written_by_us) FROM stdin;
\.
COPY muster.restores (declared_at) FROM stdin;
\.
COPY muster.revocations (subject, device_id, revoked_at) FROM stdin;
\.
COPY muster.set_blobs (set_id, name, content) FROM stdin;
\.
COPY muster.set_positions (writer_pid, set_ids, version_ids, epoch, lsn, xid_horizon, written_at, written_xid) FROM stdin;
\.
COPY muster.set_snapshots (set_id, writer_pid, manifest, version_id, epoch, lsn, xid_horizon, byte_count, written_at, written_xid) FROM stdin;
\.
COPY muster.shard_devices (subject, device_id, ballot, is_owned, shard_key) FROM stdin;
\.
COPY muster.shard_keys (shard_key, is_fenced) FROM stdin;
\.
COPY muster.table_changes (schema_name, table_name) FROM stdin;
\.
COPY muster.tables (schema_name, table_name, version, problem, previous_identity, facts, has_calls, member_ids) FROM stdin;
muster	rejections	be44a45ee391b12b0dcac89a2c3c6e940ae2aa2d4f0bfb4d0fd2c4c965a0305a	\N	DEFAULT	{"columns": {"code": {"type": {"id": 25, "is_array": false, "modifier": -1, "enum_type": null}, "collation": "default (C)", "is_nullable": false, "is_deterministic": true}, "detail": {"type": {"id": 25, "is_array": false, "modifier": -1, "enum_type": null}, "collation": "default (C)", "is_nullable": true, "is_deterministic": true}, "reason": {"type": {"id": 25, "is_array": false, "modifier": -1, "enum_type": null}, "collation": "default (C)", "is_nullable": false, "is_deterministic": true}, "subject": {"type": {"id": 25, "is_array": false, "modifier": -1, "enum_type": null}, "collation": "C (C)", "is_nullable": false, "is_deterministic": true}, "mutation": {"type": {"id": 25, "is_array": false, "modifier": -1, "enum_type": null}, "collation": "default (C)", "is_nullable": true, "is_deterministic": true}, "sequence": {"type": {"id": 20, "is_array": false, "modifier": -1, "enum_type": null}, "collation": null, "is_nullable": false, "is_deterministic": null}, "arguments": {"type": {"id": 3802, "is_array": false, "modifier": -1, "enum_type": null}, "collation": null, "is_nullable": true, "is_deterministic": null}, "device_id": {"type": {"id": 2950, "is_array": false, "modifier": -1, "enum_type": null}, "collation": null, "is_nullable": false, "is_deterministic": null}, "stream_id": {"type": {"id": 2950, "is_array": false, "modifier": -1, "enum_type": null}, "collation": null, "is_nullable": false, "is_deterministic": null}, "rejected_at": {"type": {"id": 1184, "is_array": false, "modifier": -1, "enum_type": null}, "collation": null, "is_nullable": false, "is_deterministic": null}}, "unique_keys": [["subject", "device_id", "stream_id", "sequence"]], "foreign_keys": [], "policy_version": null, "has_row_security": false}	f	{17551}
muster	write_streams	7fcd8901eabf5f23beb55f48ce81c14e59b00fd3c582b927311b1002331cb57e	\N	DEFAULT	{"columns": {"subject": {"type": {"id": 25, "is_array": false, "modifier": -1, "enum_type": null}, "collation": "C (C)", "is_nullable": false, "is_deterministic": true}, "sequence": {"type": {"id": 20, "is_array": false, "modifier": -1, "enum_type": null}, "collation": null, "is_nullable": false, "is_deterministic": null}, "decisions": {"type": {"id": 1016, "is_array": false, "modifier": -1, "enum_type": null}, "collation": null, "is_nullable": true, "is_deterministic": null}, "device_id": {"type": {"id": 2950, "is_array": false, "modifier": -1, "enum_type": null}, "collation": null, "is_nullable": false, "is_deterministic": null}, "stream_id": {"type": {"id": 2950, "is_array": false, "modifier": -1, "enum_type": null}, "collation": null, "is_nullable": false, "is_deterministic": null}, "updated_at": {"type": {"id": 1184, "is_array": false, "modifier": -1, "enum_type": null}, "collation": null, "is_nullable": false, "is_deterministic": null}}, "unique_keys": [["subject", "device_id", "stream_id"]], "foreign_keys": [], "policy_version": null, "has_row_security": false}	f	{17543}
public	desks	39ee395a6f5bcdac9e5ab2d8aa16ce00c6b03bda6c60d95b10ac3c9a1f28d0eb	\N	DEFAULT	{"columns": {"id": {"type": {"id": 23, "is_array": false, "modifier": -1, "enum_type": null}, "collation": null, "is_nullable": false, "is_deterministic": null}, "name": {"type": {"id": 25, "is_array": false, "modifier": -1, "enum_type": null}, "collation": "C (C)", "is_nullable": false, "is_deterministic": true}}, "unique_keys": [["id"]], "foreign_keys": [], "policy_version": null, "has_row_security": false}	f	{17481}
public	tickets	8b1c89935ceeff4a278d4bf850804a7d13ea0dbba05f73bf0b0188a528443030	\N	DEFAULT	{"columns": {"id": {"type": {"id": 23, "is_array": false, "modifier": -1, "enum_type": null}, "collation": null, "is_nullable": false, "is_deterministic": null}, "tags": {"type": {"id": 1007, "is_array": false, "modifier": -1, "enum_type": null}, "collation": null, "is_nullable": false, "is_deterministic": null}, "stock": {"type": {"id": 23, "is_array": false, "modifier": -1, "enum_type": null}, "collation": null, "is_nullable": false, "is_deterministic": null}, "title": {"type": {"id": 25, "is_array": false, "modifier": -1, "enum_type": null}, "collation": "C (C)", "is_nullable": false, "is_deterministic": true}, "desk_id": {"type": {"id": 23, "is_array": false, "modifier": -1, "enum_type": null}, "collation": null, "is_nullable": false, "is_deterministic": null}, "reading": {"type": {"id": 700, "is_array": false, "modifier": -1, "enum_type": null}, "collation": null, "is_nullable": false, "is_deterministic": null}, "urgency": {"type": {"id": 17477, "is_array": false, "modifier": -1, "enum_type": {"name": {"name": "urgency", "schema": "public"}, "labels": ["low", "high"]}}, "collation": null, "is_nullable": false, "is_deterministic": null}, "owner_id": {"type": {"id": 23, "is_array": false, "modifier": -1, "enum_type": null}, "collation": null, "is_nullable": false, "is_deterministic": null}}, "unique_keys": [["id"]], "foreign_keys": [{"columns": [["desk_id", "id"]], "referenced_table": {"name": "desks", "schema": "public"}}], "policy_version": null, "has_row_security": false}	f	{17488,17503}
\.
COPY muster.view_hints (subject, is_second, url, views, is_loaded, written_at) FROM stdin;
technician-1	f	ws://127.0.0.1:14852	\\x071beefed9259f68af014100febeef7cf8d757d8014100d3d846bb2953614b014100f20dc7f86bfe8201014100198007b48a1d1dc40141004d4432f341da3c5c014100abdd4479d05ce3e0014100	t	2027-01-09 22:44:10.698508+00
\.
COPY muster.waits (subject, device_id, stream_id, sequence, code, detail, mutation, arguments, started_at, retried_at) FROM stdin;
\.
COPY muster.write_streams (subject, device_id, stream_id, sequence, updated_at, decisions) FROM stdin;
technician-1	46922815-4c94-a94e-2766-47f86520ef14	9a788f60-c0c7-58d9-f7f4-0667ddefb055	2	2027-01-09 22:44:10.973229+00	{2,1799534650973620,1,1799534650621951}
\.
COPY public.desks (id, name) FROM stdin;
1	Front
\.
COPY public.early_tickets (id, owner_id, desk_id, urgency, title, stock, reading, tags) FROM stdin;
2	1	1	low	B	20	0.25	{}
3	2	1	low	c	30	1	{}
1	1	1	high	a	7	0.5	{}
\.
SELECT pg_catalog.setval('muster.hash_secret_1', 1640097670826128709, true);
SELECT pg_catalog.setval('muster.hash_secret_2', 1125941454700172847, true);
SELECT pg_catalog.setval('muster.hash_secret_3', 8396628830402434820, true);
SELECT pg_catalog.setval('muster.hash_secret_4', 5797235916110765942, true);
ALTER TABLE ONLY muster.catalogs
    ADD CONSTRAINT catalogs_deployment_key UNIQUE (deployment);
ALTER TABLE ONLY muster.catalogs
    ADD CONSTRAINT catalogs_pkey PRIMARY KEY (id);
ALTER TABLE ONLY muster.censuses
    ADD CONSTRAINT censuses_pkey PRIMARY KEY (url);
ALTER TABLE ONLY muster.clock_marks
    ADD CONSTRAINT clock_marks_pkey PRIMARY KEY (epoch, is_start);
ALTER TABLE ONLY muster.clock
    ADD CONSTRAINT clock_pkey PRIMARY KEY (unit);
ALTER TABLE ONLY muster.database_ids
    ADD CONSTRAINT database_ids_pkey PRIMARY KEY (id);
ALTER TABLE ONLY muster.definition_usage
    ADD CONSTRAINT definition_usage_pkey PRIMARY KEY (id);
ALTER TABLE ONLY muster.definitions
    ADD CONSTRAINT definitions_pkey PRIMARY KEY (id);
ALTER TABLE ONLY muster.epochs
    ADD CONSTRAINT epochs_pkey PRIMARY KEY (started_at, object_ids);
ALTER TABLE ONLY muster.migrations
    ADD CONSTRAINT migrations_pkey PRIMARY KEY (version);
ALTER TABLE ONLY muster.mutations
    ADD CONSTRAINT mutations_pkey PRIMARY KEY (id);
ALTER TABLE ONLY muster.node_replies
    ADD CONSTRAINT node_replies_pkey PRIMARY KEY (request_id, url);
ALTER TABLE ONLY muster.node_requests
    ADD CONSTRAINT node_requests_pkey PRIMARY KEY (id);
ALTER TABLE ONLY muster.nodes
    ADD CONSTRAINT nodes_pkey PRIMARY KEY (url);
ALTER TABLE ONLY muster.rejections
    ADD CONSTRAINT rejections_pkey PRIMARY KEY (subject, device_id, stream_id, sequence);
ALTER TABLE ONLY muster.relays
    ADD CONSTRAINT relays_pkey PRIMARY KEY (slot_name);
ALTER TABLE ONLY muster.replayed_assignments
    ADD CONSTRAINT replayed_assignments_pkey PRIMARY KEY (row_id, column_name, device_id, is_increment);
ALTER TABLE ONLY muster.replayed_rows
    ADD CONSTRAINT replayed_rows_pkey PRIMARY KEY (row_id);
ALTER TABLE ONLY muster.restores
    ADD CONSTRAINT restores_pkey PRIMARY KEY (declared_at);
ALTER TABLE ONLY muster.revocations
    ADD CONSTRAINT revocations_subject_device_id_key UNIQUE NULLS NOT DISTINCT (subject, device_id);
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
ALTER TABLE ONLY muster.tables
    ADD CONSTRAINT tables_pkey PRIMARY KEY (schema_name, table_name);
ALTER TABLE ONLY muster.view_hints
    ADD CONSTRAINT view_hints_pkey PRIMARY KEY (subject, is_second);
ALTER TABLE ONLY muster.waits
    ADD CONSTRAINT waits_pkey PRIMARY KEY (subject, device_id, stream_id);
ALTER TABLE ONLY muster.write_streams
    ADD CONSTRAINT write_streams_pkey PRIMARY KEY (subject, device_id, stream_id);
ALTER TABLE ONLY public.desks
    ADD CONSTRAINT desks_pkey PRIMARY KEY (id);
ALTER TABLE ONLY public.tickets
    ADD CONSTRAINT tickets_pkey PRIMARY KEY (id);
ALTER TABLE ONLY public.early_tickets
    ADD CONSTRAINT early_tickets_pkey PRIMARY KEY (id);
CREATE UNIQUE INDEX database_ids_is_own_idx ON muster.database_ids USING btree (is_own) WHERE is_own;
CREATE INDEX view_hints_url_is_second_idx ON muster.view_hints USING btree (url, is_second) WHERE (NOT is_loaded);
CREATE INDEX tickets_owner_id_idx ON ONLY public.tickets USING btree (owner_id);
CREATE INDEX early_tickets_owner_id_idx ON public.early_tickets USING btree (owner_id);
ALTER INDEX public.tickets_owner_id_idx ATTACH PARTITION public.early_tickets_owner_id_idx;
ALTER INDEX public.tickets_pkey ATTACH PARTITION public.early_tickets_pkey;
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
