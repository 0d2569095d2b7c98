-- Decides consecutive writes of one device in one transaction, each in a savepoint. It stops before a write that must not
-- share the transaction, so the node repeats the call with the rest. A write that commits alone is the first, and only writes
-- that call no function which could observe it may follow, after a reset of the session.
--
-- `mutation_ids`, `argument_offsets` and `checks` have an element per write, and `checks` may end early. `arguments` has each write's
-- values after its offset. A write without an id is a tombstone, unless its checks have a `rejection` with a `code` and a `reason`.
-- The three arrays of dependencies say which write rests on which earlier one. `bases` is a JSON array of those that
-- divergences.sql describes, in order. `diagnoses` is described in errors.sql.
--
-- `status` is one of these, and `decided_sequence` the last one of the stream that it concerns:
--   committed                  the next write, if there is one, only needs another transaction
--   error                      the next write has failed, and must run alone for its error to count
--   needs_serializable         the next write needs a trace (traces.sql), or follows one that has
--   needs_checks               the transaction must be rolled back, and repeated with `checks_targets` in its first checks
--   behind, previous_behind    the push leaves a gap in this or the previous stream
--   restore_not_declared       the push is a replay, and no restore is declared
-- `commits_alone` has an element for each of `examined_ids`. If one of those is exclusive, `has_application_code` asks for a reset of the session.
-- `execution_time_s` begins when the transaction has `lock_keys`, and is NULL if it decides no write.
--
-- If the first write must wait, the error has the constraint name `muster_wait`, and the reason as its message.
CREATE OR REPLACE FUNCTION muster.apply_push(
    push_subject text, push_device_id uuid, push_stream_id uuid, previous_stream_id uuid, previous_sequence bigint,
    first_sequence bigint, loss_time bigint, claims text, lock_keys bigint[],
    mutation_ids bigint[], argument_offsets integer[], arguments text[], checks text[],
    dependent_indexes integer[], dependency_stream_ids uuid[], dependency_sequences bigint[], bases jsonb, diagnoses jsonb,
    OUT status text, OUT decided_sequence bigint, OUT examined_ids bigint[], OUT commits_alone boolean[],
    OUT has_application_code boolean, OUT execution_time_s double precision)
-- With row_security off, a policy that applies to this role is an error and never filters rows.
LANGUAGE plpgsql SET search_path FROM CURRENT SET row_security = off AS $$
DECLARE
    write_count integer := cardinality(mutation_ids);
    decided_count integer := 0;
    start_time timestamptz;
    -- muster.push_writes sets this for its only write: to null for the trace, and then to the trace's result.
    trace jsonb := checks[1]::jsonb -> 'trace';
    is_traced boolean := trace IS NOT NULL;
    node_role text := current_setting('role');
    lock_timeout interval := nullif(current_setting('lock_timeout'), '0');
    -- Per element of `examined_ids`.
    states jsonb[];
    table_versions text[];
    code_version text;
    -- Only the application's functions keep the types of columns.
    column_version text;
    -- These are read before the application's code can change them. A node of 0.4.0 has no `session_settings`.
    session_settings text := current_setting('muster.session_settings', true);
    search_path text := current_setting('search_path');
    follows_solitary_write boolean := false;
    unused text;
    has_claims boolean := false;
    row_security text;
    -- Of the present write.
    mutation_id bigint;
    write_checks jsonb;
    state_number integer;
    state jsonb;
    is_exclusive boolean;
    is_alone boolean := false;
    lock_deadline timestamptz;
    node_plan_mode text;
    no_row_reason text;
    rejection jsonb;
    rejected_name text;
    rejected_ids bigint[] := '{}';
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
    -- The result of muster.list_divergences for `basis`, or NULL if it must be read.
    divergences jsonb;
    has_divergence boolean;
    -- The results of muster.match_guards by state and `has_unshown_guard`, and their index for the present write.
    matches jsonb[];
    match_number integer;
    has_unshown_guard boolean;
    doubt jsonb;
    write_arguments text[];
    -- These are described in seen_versions.sql.
    seen_at_us bigint;
    counted_ids oid[];
    unchecked_ids oid[] := '{}';
    unseen_xids xid[] := '{}';
    checks_targets boolean := (checks[1]::jsonb ? 'checks_targets') IS TRUE;
    observation record;
    is_lost boolean;
    follows_hidden_guard boolean;
    is_observed boolean;
    is_only_counted boolean;
    -- The states of the applied writes that were not observed.
    unobserved_numbers integer[] := '{}';
    -- These are described in plain_writes.sql. The first has only the mutations without a guard.
    unguarded_ids bigint[];
    plain_ids bigint[];
    rowless_ids bigint[];
    plain_run record;
    -- The write that has failed in a shared savepoint, and the one that must run alone.
    failed_index integer;
    canceled_index integer;
    -- That of the write after the last decided one.
    plain_rejection jsonb;
    records_commit boolean := false;
    wait_deadline timestamptz;
    has_short_lock_timeout boolean := false;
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
        CONTINUE WHEN index <= decided_count;
        mutation_id := mutation_ids[index];
        IF mutation_id = ANY (plain_ids) AND (mutation_id = ANY (unguarded_ids) OR basis IS NULL OR divergences = '[]')
            AND checks[index] IS NULL AND failed_index IS NULL AND plain_rejection IS NULL AND NOT has_short_lock_timeout
        THEN
            -- The writes before a failure run again, so they are few, and the rest of the transaction has a savepoint per write.
            plain_run := muster.run_plain_writes(
                mutation_ids, argument_offsets, arguments, checks, index, least(index + 15, write_count, next_basis_index - 1),
                CASE WHEN basis IS NULL OR divergences = '[]' THEN plain_ids ELSE unguarded_ids END, rowless_ids, wait_deadline);
            decided_count := plain_run.next_index - 1;
            IF plain_run.no_row_reason IS NOT NULL THEN
                plain_rejection := muster.read_verdict('MU000', plain_run.no_row_reason);
            END IF;
            CONTINUE WHEN index <= decided_count;
            failed_index := plain_run.failed_index;
            canceled_index := CASE WHEN plain_run.error_code = '57014' THEN failed_index END;
        END IF;
        IF index = canceled_index THEN
            status := 'error';
            EXIT;
        END IF;
        write_checks := checks[index];
        rejection := coalesce(plain_rejection, write_checks -> 'rejection');
        plain_rejection := NULL;
        WHILE index >= next_basis_index LOOP
            IF basis IS NULL OR NOT basis @> ((bases -> basis_count) - '{first_index,precedes_unshown_guard,has_unshown_guard,unshown_guard_indexes}'::text[]) THEN
                -- Only this transaction decides the writes from its first.
                divergences := CASE WHEN has_divergence IS NULL AND (bases -> basis_count -> 'first_sequence')::bigint >= first_sequence THEN '[]' END;
                matches := NULL;
                seen_at_us := NULL;
            END IF;
            basis := bases -> basis_count;
            basis_count := basis_count + 1;
            next_basis_index := bases -> basis_count -> 'first_index';
        END LOOP;
        IF rejection IS NULL AND mutation_id IS NOT NULL THEN
            state_number := array_position(examined_ids, mutation_id);
            IF state_number IS NULL THEN
                IF mutation_id = 0 THEN
                    PERFORM set_config('muster.call_ids', write_checks ->> 'call_ids', true);
                END IF;
                state := muster.get_state(mutation_id);
                -- A write that commits alone needs its declarations only for the versions that it may compare.
                IF state ? 'code_version' AND (write_count > 1 AND NOT state ? 'commits_alone' OR (basis -> 'first_sequence')::bigint < first_sequence) THEN
                    table_versions := coalesce(table_versions, muster.get_table_versions());
                    code_version := coalesce(code_version, muster.read_code_version(table_versions));
                    IF state ? 'has_code' THEN
                        column_version := table_versions[1];
                    END IF;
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
                records_commit := records_commit OR state ?| '{precedes_guards,updates_guarded_table}' OR bases IS NOT NULL AND (write_count > 1 OR state ? 'guards');
                states := states || state;
                state_number := cardinality(states);
            END IF;
            state := states[state_number];
            is_exclusive := state -> 'is_exclusive';
            -- The trials of changed claims replace the transaction's, and find the rows that it has written.
            is_alone := is_traced OR mutation_id = 0
                OR is_exclusive AND (write_checks ?| '{recorded_claims,recorded_arguments,first_claims}') IS TRUE;
            EXIT WHEN index > 1 AND (is_alone OR commits_alone[state_number] OR follows_solitary_write AND state ? 'has_observing_function');
            -- A transaction that waits for the earlier writes' locks looks for a deadlock after twice the lock timeout, and must find none.
            wait_deadline := coalesce(wait_deadline, clock_timestamp() + 0.8 * lock_timeout);
            IF index > 1 AND clock_timestamp() > wait_deadline THEN
                EXIT WHEN is_exclusive;
                IF NOT has_short_lock_timeout THEN
                    has_short_lock_timeout := true;
                    SET LOCAL lock_timeout = 5;
                END IF;
            END IF;
            IF is_exclusive THEN
                IF NOT has_claims THEN
                    has_claims := true;
                    row_security := muster.choose_row_security();
                    IF NOT follows_solitary_write THEN
                        table_versions := coalesce(table_versions, muster.get_table_versions());
                        IF table_versions[1] <> current_setting('muster.column_version', true) THEN
                            PERFORM muster.check_column_version();
                        END IF;
                    END IF;
                    unused := concat(set_config('search_path', state ->> 'search_path', true),
                                     muster.set_claims(coalesce(write_checks ->> 'first_claims', claims), false));
                END IF;
                IF current_setting('row_security') <> row_security THEN
                    unused := set_config('row_security', row_security, true);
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
            is_lost := write_checks IS NOT NULL AND write_checks ?| '{latest_us,known_at_us}';
            doubt := NULL;
            IF basis IS NOT NULL AND state ? 'guards' AND write_checks -> 'latest_us' IS NULL AND (basis -> 'first_sequence')::bigint < first_sequence + index - 1 THEN
                IF divergences IS NULL THEN
                    divergences := muster.list_divergences(basis, push_subject, push_device_id, push_stream_id);
                    matches := NULL;
                END IF;
                IF divergences <> '[]' THEN
                    has_unshown_guard := muster.has_unshown_guard(basis, index);
                    match_number := 2 * state_number + has_unshown_guard::integer;
                    IF matches[match_number] IS NULL THEN
                        IF mutation_id = 0 THEN
                            state['guards'] := to_jsonb(ARRAY(SELECT DISTINCT muster.list_guards(0, state -> 'undeclared_code', state -> 'scopes')));
                        END IF;
                        matches[match_number] := coalesce(muster.match_guards(state, divergences, has_unshown_guard), '[]');
                        state := states[state_number];
                    END IF;
                    IF matches[match_number] <> '[]' THEN
                        doubt := muster.find_doubt(
                            matches[match_number], arguments[argument_offsets[index] + 1 : coalesce(argument_offsets[index + 1], cardinality(arguments))],
                            basis, push_subject, push_device_id, push_stream_id);
                    END IF;
                END IF;
            END IF;
            -- Its guard can match a version that undeclared code has failed to raise (hidden_skips.sql).
            follows_hidden_guard := state ?& '{conditions,precedes_guards}' AND muster.has_unshown_guard(basis, index);
            is_observed := doubt IS NOT NULL OR state ?| '{may_skip,inexact_scopes,has_conditional_version}' OR state ? 'undeclared_code' AND state ? 'guards'
                OR follows_hidden_guard
                OR basis IS NOT NULL
                   AND (checks_targets OR state ?| '{precedes_guards,updates_guarded_table}' OR state ? 'has_code' AND basis -> 'precedes_unshown_guard' = 'true')
                   AND (state ? 'has_code' OR state ? 'keyed_statements' OR mutation_id = 0)
                   -- Among rows that all devices share, further checks would find few seen versions, and hold those rows for longer.
                   AND (cardinality(unseen_xids) < 16 OR checks_targets);
            IF is_observed OR is_lost OR is_traced THEN
                IF doubt IS NOT NULL THEN
                    write_checks := coalesce(write_checks, '{}') || jsonb_build_object('doubt', jsonb_strip_nulls(doubt));
                END IF;
                IF basis IS NOT NULL AND (is_observed OR doubt IS NOT NULL) AND (seen_at_us IS NULL OR is_lost) THEN
                    -- The backup can have versions that the device of a write from a lost history had not shown.
                    seen_at_us := least(muster.find_seen_time(basis), (write_checks ->> 'known_at_us')::bigint);
                END IF;
                is_only_counted := doubt IS NULL AND NOT is_traced AND NOT state ?| '{may_skip,inexact_scopes,has_conditional_version,undeclared_code}'
                    AND NOT follows_hidden_guard AND current_setting('track_counts') = 'on';
                IF is_lost OR NOT is_only_counted THEN
                    -- A slice copies the whole array first.
                    write_arguments := arguments[argument_offsets[index] + 1 : coalesce(argument_offsets[index + 1], cardinality(arguments))];
                ELSIF counted_ids IS NULL AND state ? 'has_code' THEN
                    table_versions := coalesce(table_versions, muster.get_table_versions());
                    counted_ids := table_versions[4];
                END IF;
                IF is_lost AND NOT is_traced THEN
                    status := 'needs_serializable';
                    EXIT;
                ELSIF trace = 'null' THEN
                    PERFORM set_config('muster.trace', muster.create_trace(mutation_id, write_arguments, write_checks - 'trace', push_device_id, seen_at_us)::text, true)
                    WHERE is_lost OR doubt IS NOT NULL;
                    RETURN;
                ELSIF NOT is_lost AND doubt IS NULL THEN
                    write_checks := write_checks - 'trace';
                ELSIF is_traced THEN
                    status := 'needs_serializable';
                    -- The other writes' verdicts may have changed since the trace.
                    PERFORM muster.repeat_trace() WHERE is_lost AND doubt IS NOT NULL AND trace <> '{}' AND NOT trace ? 'doubt_trace';
                END IF;
            END IF;

            BEGIN
                IF index > 1 AND state ? 'constraint_modes_sql' THEN
                    EXECUTE state ->> 'constraint_modes_sql';
                END IF;
                -- The application's functions get the plans that they have in its own sessions, and not only generic ones.
                node_plan_mode := CASE WHEN is_exclusive AND NOT is_traced AND state ? 'has_code' THEN current_setting('plan_cache_mode') END;
                IF node_plan_mode IS NOT NULL THEN
                    SET LOCAL plan_cache_mode TO DEFAULT;
                END IF;
                IF is_observed AND mutation_id = 0 AND NOT is_only_counted THEN
                    observation := muster.run_observed_transaction(
                        write_arguments, write_checks, state, push_subject, push_device_id, push_stream_id, first_sequence + index - 1,
                        basis, muster.has_unshown_guard(basis, index), seen_at_us, checks_targets);
                    no_row_reason := observation.no_row_reason;
                ELSIF is_observed THEN
                    observation := muster.run_observed_mutation(
                        mutation_id, CASE WHEN is_only_counted THEN arguments ELSE write_arguments END, CASE WHEN is_only_counted THEN argument_offsets[index] ELSE 0 END,
                        write_checks, state, push_subject, push_device_id, push_stream_id, first_sequence + index - 1,
                        basis, follows_hidden_guard, seen_at_us, CASE WHEN is_only_counted THEN coalesce(counted_ids, '{}') END, checks_targets, unchecked_ids, unseen_xids);
                    no_row_reason := observation.no_row_reason;
                ELSE
                    no_row_reason := CASE WHEN write_checks IS NULL THEN muster.run_mutation(mutation_id, arguments, argument_offsets[index])
                        ELSE muster.run_checked_mutation(mutation_id, arguments, argument_offsets[index], write_checks, push_device_id) END;
                END IF;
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
                    ELSIF node_plan_mode IS NOT NULL THEN
                        unused := set_config('plan_cache_mode', node_plan_mode, true);
                    END IF;
                END IF;
            EXCEPTION WHEN SQLSTATE 'MU105' THEN
                status := 'needs_serializable';
                EXIT;
            WHEN SQLSTATE 'MU106' THEN
                status := 'needs_checks';
                RETURN;
            WHEN OTHERS OR assert_failure OR query_canceled THEN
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
            FROM (SELECT) AS one_row LEFT JOIN muster.mutations AS deployed ON deployed.id = mutation_id
            RETURNING mutation INTO rejected_name;
            IF mutation_id <> 0 AND basis IS NOT NULL AND mutation_id = ANY (examined_ids) AND mutation_id <> ALL (rejected_ids) THEN
                rejected_ids := rejected_ids || mutation_id;
                PERFORM muster.record_rejected_scopes((push_subject, push_device_id, rejected_name, states[array_position(examined_ids, mutation_id)] -> 'scopes',
                    push_stream_id, first_sequence + index - 1), (basis -> 'first_sequence')::bigint);
            END IF;
            has_divergence := true;
            IF mutation_id = 0 OR NOT divergences @> jsonb_build_array(jsonb_build_object('mutation', rejected_name, 'code', rejection -> 'code')) THEN
                divergences := CASE WHEN mutation_id = ANY (rejected_ids) AND (basis -> 'first_sequence')::bigint < first_sequence + index THEN divergences
                    || muster.describe_divergences(states[array_position(examined_ids, mutation_id)] -> 'scopes', rejected_name, rejection ->> 'code') END;
                matches := NULL;
            END IF;
            IF first_sequence + index - 1 = ANY (dependency_sequences) THEN
                checks := muster.add_rejected_dependencies(checks, push_subject, push_device_id, mutation_ids,
                    dependent_indexes, dependency_stream_ids, dependency_sequences, first_sequence + index - 1);
            END IF;
        ELSIF mutation_id IS NULL THEN
            NULL;
        ELSIF is_observed THEN
            unchecked_ids := observation.unchecked_ids;
            unseen_xids := observation.unseen_xids;
            IF observation.has_skip THEN
                has_divergence := true;
                divergences := NULL;
            END IF;
        ELSIF state_number <> ALL (unobserved_numbers) THEN
            unobserved_numbers := unobserved_numbers || state_number;
            unchecked_ids := muster.add_ids(unchecked_ids, (state ->> 'updated_ids')::oid[]);
            IF index < write_count AND muster.is_plain_state(state, checks_targets) THEN
                plain_ids := plain_ids || mutation_id;
                unguarded_ids := CASE WHEN state ? 'guards' THEN unguarded_ids ELSE unguarded_ids || mutation_id END;
                rowless_ids := CASE WHEN state ? 'rejects_without_changes' THEN rowless_ids || mutation_id ELSE rowless_ids END;
            END IF;
        END IF;
        decided_count := index;
        EXIT WHEN is_alone;
        IF index = 1 AND write_count > 1 AND commits_alone[1] THEN
            -- A deferred trigger that defers others would fire after the later writes, and the reset would undo a choice of the commit's mode.
            EXIT WHEN session_settings IS NULL OR table_versions[3]::boolean
                OR current_setting('synchronous_commit') <> session_settings::json ->> 'synchronous_commit';
            unused := concat(muster.reset_session(session_settings), set_config('search_path', search_path, true), set_config('row_security', 'off', true));
            follows_solitary_write := true;
            has_claims := false;
            table_versions := NULL;
            code_version := NULL;
            column_version := NULL;
        END IF;
    END LOOP;
    IF decided_count = 0 THEN
        RETURN;
    END IF;

    IF has_short_lock_timeout THEN
        PERFORM set_config('lock_timeout', (1000 * date_part('epoch', lock_timeout))::text, true);
    END IF;
    decided_sequence := first_sequence + decided_count - 1;
    -- PERFORM would start an executor for each call.
    unused := muster.advance_stream(push_subject, push_device_id, push_stream_id, first_sequence, decided_sequence);
    IF NOT is_traced OR NOT is_lost THEN
        unused := muster.mark_push();
    END IF;
    IF records_commit AND (NOT is_traced OR NOT is_lost OR is_observed AND basis IS NOT NULL) THEN
        -- The test below finds a new table if it concerns all writes.
        unused := muster.record_device_commit(push_device_id, unchecked_ids, unseen_xids,
            CASE WHEN decided_count = 1 OR column_version IS NULL OR follows_solitary_write THEN counted_ids END, basis);
    END IF;
    -- A statement may have waited for DDL that the first check could not see yet. A write that is alone may run DDL itself.
    IF decided_count > 1 AND muster.has_changed_code(code_version, column_version) OR muster.has_changed_state(examined_ids, states, decided_count > 1)
    THEN
        RAISE serialization_failure USING MESSAGE = 'the schema changed during the push', CONSTRAINT = 'muster_wait';
    END IF;
    execution_time_s := date_part('epoch', clock_timestamp() - start_time);
    IF follows_solitary_write THEN
        IF NOT has_claims THEN
            SET muster.is_reset = on;
        END IF;
        -- After the reset, the function's own search_path would outlast it, and discard the caller's plans.
        SET LOCAL search_path = pg_catalog, pg_temp;
    END IF;
END $$;

-- Has the parameters of muster.apply_push, and then whether its only write needs a trace. It commits by
-- itself: an implicit transaction would wait for the client's Sync message, with its locks held and no timeout running.
CREATE OR REPLACE PROCEDURE muster.push_writes(
    text, uuid, uuid, uuid, bigint, bigint, bigint, text, bigint[], bigint[], integer[], text[], text[], integer[], uuid[], bigint[],
    jsonb, jsonb, is_serializable boolean,
    OUT status text, OUT decided_sequence bigint, OUT examined_ids bigint[], OUT commits_alone boolean[],
    OUT has_application_code boolean, OUT execution_time_s double precision)
LANGUAGE plpgsql AS $$
DECLARE
    checks text[] := $13;
    isolation text := current_setting('muster.write_isolation', true);
BEGIN
    IF is_serializable THEN
        COMMIT;
        SET TRANSACTION ISOLATION LEVEL SERIALIZABLE;
        PERFORM muster.set_trace_planning();
        checks[1] := coalesce(checks[1], '{}')::jsonb || '{"trace": null}';
        PERFORM muster.apply_push($1, $2, $3, $4, $5, $6, $7, $8, '{}', $10, $11, $12, checks, $14, $15, $16, $17, $18);
        checks[1] := checks[1]::jsonb || jsonb_build_object('trace', coalesce(nullif(current_setting('muster.trace', true), ''), '{}')::jsonb);
        ROLLBACK;
        PERFORM muster.release_session_state();
    END IF;
    LOOP
        -- The application's code and guards may rely on the database's default level.
        IF isolation = 'serializable' THEN
            COMMIT;
            SET TRANSACTION ISOLATION LEVEL SERIALIZABLE;
        ELSIF isolation = 'repeatable read' THEN
            COMMIT;
            SET TRANSACTION ISOLATION LEVEL REPEATABLE READ;
        END IF;
        IF is_serializable THEN
            PERFORM muster.set_trace_planning();
        END IF;
        SELECT * INTO status, decided_sequence, examined_ids, commits_alone, has_application_code, execution_time_s
        FROM muster.apply_push($1, $2, $3, $4, $5, $6, $7, $8, $9, $10, $11, $12, checks, $14, $15, $16, $17, $18);
        EXIT WHEN status <> 'needs_checks';
        ROLLBACK;
        PERFORM muster.release_session_state();
        checks[1] := coalesce(checks[1], '{}')::jsonb || '{"checks_targets": true}';
    END LOOP;
    -- The node starts another backlog while this one waits for the WAL and the standbys. The server sends INFO at once, whatever client_min_messages is.
    IF cardinality($10) > 1 THEN
        RAISE INFO 'the commit begins' USING ERRCODE = 'MU200';
    END IF;
    COMMIT;
END $$;

-- Fills the caches that muster.apply_push uses, for as many of `mutation_ids` as it can in a quarter of a second. It has
-- the same search_path, on which cached plans depend.
CREATE OR REPLACE FUNCTION muster.warm_session(mutation_ids bigint[]) RETURNS void
LANGUAGE plpgsql SET search_path FROM CURRENT SET row_security = off AS $$
DECLARE
    mutation_id bigint;
BEGIN
    PERFORM muster.apply_push('', NULL, NULL, NULL, NULL, 1, NULL, '', '{}', '{}', '{}', '{}', '{}', '{}', '{}', '{}', NULL, NULL);
    -- A crash or a failover may lose the stored states.
    PERFORM set_config('muster.stores_states', 'on', true), set_config('synchronous_commit', 'off', true);
    FOREACH mutation_id IN ARRAY mutation_ids LOOP
        EXIT WHEN clock_timestamp() > statement_timestamp() + interval '250 ms';
        PERFORM muster.get_state(mutation_id);
    END LOOP;
END $$;
