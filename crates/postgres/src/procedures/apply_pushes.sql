-- Runs the mutations in order, and advances the stream of each push. `claims` and the first eight arrays have an
-- element per push, and the next seven one per mutation; `checks` may end early. `arguments` has every
-- mutation's values after its argument offset. A mutation with a code is rejected without being run;
-- one without an id is a tombstone. One with a set length above 1 begins that many calls of one
-- definition. The three arrays of dependencies say which mutation rests on which earlier one.
-- `claims` can end with one more element: a JSON array of the bases that hidden_dependencies.sql describes.
-- A status is `committed`, `behind`, `previous_behind` or `restore_not_declared`, with the sequence
-- of that stream. If a mutation must wait, the error names the constraint `muster_wait`. If it needs a
-- transaction of its own and has none, the error is MU102, its detail lists the ids of all such, and its
-- hint the leading ones. If it has one, `statuses` ends with the further element `exclusive` or `leading`.
-- If a mutation is from a lost history or in doubt, and is not alone in a SERIALIZABLE transaction, the error is MU104, and its
-- detail lists the indexes of such pushes.
CREATE OR REPLACE FUNCTION muster.apply_pushes(
    subjects text[], device_ids uuid[], stream_ids uuid[], previous_stream_ids uuid[],
    previous_sequences bigint[], first_sequences bigint[], mutation_counts integer[],
    loss_times bigint[], push_indexes integer[], mutation_sequences bigint[], mutation_ids bigint[],
    set_lengths integer[], argument_offsets integer[], codes text[], reasons text[], checks text[],
    arguments text[], dependent_indexes integer[], dependency_stream_ids uuid[],
    dependency_sequences bigint[], distinct_mutation_ids bigint[], lock_keys bigint[],
    savepoint_interval integer, claims text[], OUT statuses text[], OUT sequences bigint[])
-- With row_security off, a policy that applies to this role is an error and never filters rows.
LANGUAGE plpgsql SET search_path FROM CURRENT SET row_security = off AS $$
DECLARE
    push_subject text;
    push_device_id uuid;
    push_stream_id uuid;
    first_sequence bigint;
    last_sequence bigint;
    decided_sequence bigint;
    -- Per push, the last sequence that must not run; NULL if all run.
    skipped_sequences bigint[];
    -- Per push that advances its stream, the first sequence that it decides.
    first_decided_sequences bigint[];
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
    bases jsonb := claims[cardinality(subjects) + 1];
    basis jsonb;
    has_hidden_guards boolean := false;
    hidden_writers jsonb;
    may_precede_doubt boolean;
    is_in_doubt boolean;
    has_deferred_constraints boolean;
    immediate_constraints text;
    state jsonb;
    checked_ids bigint[] := '{}';
    states jsonb[] := '{}';
    exclusive_ids bigint[];
    leading_ids bigint[] := '{}';
    -- The only mutation is exclusive.
    is_alone boolean;
    own_checks jsonb;
    known_position jsonb;
    known_at_us bigint;
    lost_push_indexes integer[];
    is_serializable boolean := current_setting('transaction_isolation') = 'serializable';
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
            INSERT INTO muster.write_streams (subject, device_id, stream_id, sequence)
            VALUES (push_subject, push_device_id, push_stream_id, last_sequence)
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
            first_decided_sequences[push_index] := decided_sequence + 1;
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
        CONTINUE WHEN array_position(mutation_ids, checked_id) IS NULL;
        state := muster.get_state(checked_id, mutation_count > 1);
        checked_ids := checked_ids || checked_id;
        states := states || state;
        has_hidden_guards := has_hidden_guards OR state ? 'hidden_guards';
        IF state -> 'is_outdated' = 'true' THEN
            outdated_ids := outdated_ids || checked_id;
        END IF;
        IF state -> 'is_exclusive' = 'true' OR state ->> 'search_path' <> current_setting('search_path') THEN
            exclusive_ids := exclusive_ids || checked_id;
            PERFORM muster.check_column_version(state ->> 'column_version');
            IF state ? 'leading_proof' AND state ->> 'search_path' = current_setting('search_path') THEN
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
    IF outdated_ids IS NOT NULL OR cardinality(checks) > 0 THEN
        FOR index IN 1 .. mutation_count LOOP
            IF mutation_ids[index] = ANY (outdated_ids) THEN
                set_lengths[index] := 1;
                checks[index] := coalesce(checks[index], '{}')::jsonb || '{"is_outdated": true}';
            END IF;
            own_checks := checks[index];
            IF own_checks ? 'known_epoch' AND NOT own_checks ? 'latest_us' THEN
                IF known_position IS DISTINCT FROM jsonb_build_array(own_checks -> 'known_epoch', own_checks -> 'known_lsn', own_checks -> 'known_commits') THEN
                    known_position := jsonb_build_array(own_checks -> 'known_epoch', own_checks -> 'known_lsn', own_checks -> 'known_commits');
                    known_at_us := muster.find_known_time(own_checks);
                END IF;
                IF known_at_us IS NOT NULL THEN
                    checks[index] := own_checks || jsonb_build_object('known_at_us', known_at_us);
                ELSE
                    checks[index] := nullif(own_checks - '{known_epoch, known_lsn, known_commits, is_current}'::text[], '{}');
                END IF;
            END IF;
            IF checks[index]::jsonb ?| '{latest_us,known_at_us}' AND mutation_ids[index] IS NOT NULL AND codes[index] IS NULL THEN
                lost_push_indexes := lost_push_indexes || push_indexes[index];
            END IF;
        END LOOP;
    END IF;
    IF lost_push_indexes IS NOT NULL AND NOT (is_serializable AND mutation_count = 1) THEN
        RAISE 'a write is from before a restore, and the node will repeat the push with muster.push_serializable'
        USING ERRCODE = 'MU104', DETAIL = array_to_string(lost_push_indexes, ' ');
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
        FOR number IN 1 .. CASE WHEN has_new_rejections THEN coalesce(jsonb_array_length(bases), 0) ELSE 0 END LOOP
            basis := bases -> (number - 1);
            CONTINUE WHEN NOT (has_hidden_guards OR is_serializable OR basis -> 'precedes_unshown_guard' = 'true');
            dependent_index := basis -> 'last_index';
            -- After the first time, only the mutation before this one has been rejected.
            CONTINUE WHEN dependent_index < mutation_index OR push_indexes[dependent_index] <> push_indexes[mutation_index - 1];
            FOR index IN greatest((basis -> 'first_index')::integer, mutation_index) .. dependent_index LOOP
                EXIT WHEN NOT (has_hidden_guards AND basis -> 'precedes_unshown_guard' = 'true');
                IF states[array_position(checked_ids, mutation_ids[index])] -> 'hidden_guards' ? 'records_versions' THEN
                    checks[index] := coalesce(checks[index], '{}')::jsonb || jsonb_build_object('seen_at_us', muster.find_seen_time(basis));
                END IF;
            END LOOP;
            rejected_writes := muster.list_unknown_rejections(basis, subjects[push_indexes[dependent_index]],
                device_ids[push_indexes[dependent_index]], stream_ids[push_indexes[dependent_index]]);
            CONTINUE WHEN rejected_writes IS NULL;
            hidden_writers := CASE WHEN basis -> 'precedes_unshown_guard' = 'true' THEN muster.filter_hidden_writers(rejected_writes) END;
            may_precede_doubt := basis -> 'precedes_unshown_guard' = 'true'
                AND (hidden_writers IS NOT NULL OR EXISTS (SELECT FROM muster.mutations WHERE statements @> '[{"action": "Call"}]'));
            CONTINUE WHEN NOT (has_hidden_guards OR is_serializable OR may_precede_doubt);
            FOR index IN greatest((basis -> 'first_index')::integer, mutation_index) .. dependent_index LOOP
                CONTINUE WHEN mutation_ids[index] IS NULL OR codes[index] IS NOT NULL OR checks[index]::jsonb ?| '{latest_us,known_at_us}';
                is_in_doubt := muster.is_in_doubt(
                    mutation_ids[index], arguments[argument_offsets[index] + 1 : coalesce(argument_offsets[index + 1], cardinality(arguments))],
                    states[array_position(checked_ids, mutation_ids[index])] -> 'hidden_guards', rejected_writes,
                    CASE WHEN basis -> 'has_unshown_guard' = 'true' THEN hidden_writers END);
                IF is_serializable AND mutation_count = 1 THEN
                    -- The others are traced, so that their versions count as seen for the writes in doubt that follow.
                    checks[index] := coalesce(checks[index], '{}')::jsonb || jsonb_build_object(
                        'known_at_us', muster.find_seen_time(basis), CASE WHEN is_in_doubt THEN 'is_in_doubt' ELSE 'is_current' END, true);
                ELSIF is_in_doubt OR may_precede_doubt THEN
                    RAISE 'a write may depend on a rejected one, and the node will repeat the push with muster.push_serializable'
                    USING ERRCODE = 'MU104', DETAIL = push_indexes[index];
                END IF;
            END LOOP;
        END LOOP;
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
                    -- The statement may have waited for the change of a column.
                    PERFORM muster.check_column_version(muster.get_column_version())
                    WHERE exclusive_ids IS NOT NULL AND left(SQLSTATE, 2) IN ('0A', '22', '42', 'XX');
                    IF muster.is_own_error(SQLSTATE, error_context) IS NULL THEN
                        RAISE;  -- The node reads the error's routine, and repeats the push.
                    END IF;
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

    -- A handler may have caught the lock timeout, so the node repeats the write without it.
    IF is_alone AND clock_timestamp() >= lock_deadline THEN
        RAISE lock_not_available USING MESSAGE = 'the write waits for a lock, or exceeds the time limit',
            CONSTRAINT = 'muster_wait', COLUMN = 'muster_lock_timeout';
    END IF;
    -- The clock is read while the transaction has the lock of each row that it has changed, so it orders the writes to a row.
    FOR push_index IN 1 .. cardinality(subjects) LOOP
        CONTINUE WHEN first_decided_sequences[push_index] IS NULL;
        UPDATE muster.write_streams SET sequence = sequences[push_index], updated_at = now(),
            decisions = ARRAY[first_decided_sequences[push_index], muster.get_microseconds(clock_timestamp())] || decisions[:30]
        WHERE subject = subjects[push_index] AND device_id = device_ids[push_index] AND stream_id = stream_ids[push_index];
    END LOOP;
    -- Each write from a lost history reads the marks, so a new one would conflict with all of them.
    IF NOT is_serializable THEN
        PERFORM muster.mark_push();
    END IF;

    -- A statement may have waited for DDL that the first check could not see yet. A write that is alone may run DDL itself.
    FOR index IN 1 .. cardinality(checked_ids) LOOP
        state := muster.get_cached_state(checked_ids[index]);
        IF state ? 'change' OR state -> 'is_outdated' <> states[index] -> 'is_outdated' OR NOT is_alone AND (
            state - 'name_version' <> states[index] - 'name_version' - 'column_version'
            OR state #>> '{leading_proof,version}' <> muster.read_proof_version(state -> 'leading_proof'))
        THEN
            RAISE serialization_failure USING MESSAGE = 'the schema changed during the push', CONSTRAINT = 'muster_wait';
        END IF;
    END LOOP;
END $$;

-- Commits by itself: an implicit transaction would wait for the client's Sync message, with its
-- locks held and no timeout running.
CREATE OR REPLACE PROCEDURE muster.push(
    text[], uuid[], uuid[], uuid[], bigint[], bigint[], integer[], bigint[], integer[], bigint[],
    bigint[], integer[], integer[], text[], text[], text[], text[], integer[], uuid[], bigint[],
    bigint[], bigint[], integer, text[], OUT statuses text[], OUT sequences bigint[])
LANGUAGE plpgsql AS $$
BEGIN
    SELECT * INTO statuses, sequences
    FROM muster.apply_pushes($1, $2, $3, $4, $5, $6, $7, $8, $9, $10, $11, $12, $13, $14, $15, $16,
                             $17, $18, $19, $20, $21, $22, $23, $24);
    COMMIT;
END $$;

-- For one write from a lost history. Its predicate locks must name no more rows than it needs, so it is planned
-- anew, and with index scans where those are possible. Planning a merge join reads an index without a predicate lock.
CREATE OR REPLACE PROCEDURE muster.push_serializable(
    text[], uuid[], uuid[], uuid[], bigint[], bigint[], integer[], bigint[], integer[], bigint[],
    bigint[], integer[], integer[], text[], text[], text[], text[], integer[], uuid[], bigint[],
    bigint[], bigint[], integer, text[], OUT statuses text[], OUT sequences bigint[])
LANGUAGE plpgsql AS $$
BEGIN
    COMMIT;
    SET TRANSACTION ISOLATION LEVEL SERIALIZABLE;
    SET LOCAL plan_cache_mode = force_custom_plan;
    SET LOCAL enable_seqscan = off;
    SET LOCAL enable_indexonlyscan = off;
    SET LOCAL enable_mergejoin = off;
    SET LOCAL max_parallel_workers_per_gather = 0;
    SET LOCAL jit = off;
    CALL muster.push($1, $2, $3, $4, $5, $6, $7, $8, $9, $10, $11, $12, $13, $14, $15, $16,
                     $17, $18, $19, $20, $21, $22, $23, $24, statuses, sequences);
END $$;
