-- Returns the reason if `row_count` is 0, and raises it otherwise.
CREATE OR REPLACE FUNCTION muster.report_row_count(mutation text, statement integer, row_count bigint)
RETURNS text LANGUAGE plpgsql AS $$
DECLARE
    reason text := format('statement %s of %s affected %s rows instead of 1',
                          statement, mutation, row_count);
BEGIN
    IF row_count = 0 THEN
        RETURN reason;
    END IF;
    RAISE '%', reason USING ERRCODE = 'MU001';
END $$;

-- The code to record for a failed mutation, or NULL if the mutation is not at fault and must be
-- retried. The rejections are errors of cardinality (21), data (22), constraints (23, 44), an
-- oversized value (54000) and RAISE (P0, and any class that PostgreSQL does not define).
CREATE OR REPLACE FUNCTION muster.get_rejection_code(state text) RETURNS text
LANGUAGE sql IMMUTABLE RETURN CASE
    WHEN state = 'MU000' THEN 'no_row'
    WHEN state = 'MU001' THEN 'many_rows'
    WHEN state = '54000' OR left(state, 2) NOT IN (
        '03', '08', '09', '0A', '0B', '0F', '0L', '0P', '0Z', '10', '20', '24', '25', '26', '27',
        '28', '2B', '2D', '2F', '34', '38', '39', '3B', '3D', '3F', '40', '42', '53', '54', '55',
        '57', '58', '72', 'F0', 'HV', 'XX') THEN state
END;

-- Advances the stream of each push, then runs the mutations in order. The first seven arrays have an
-- element per push, and the others one per mutation, except `arguments`, which has every mutation's
-- values after its argument offset. A mutation with a code is rejected without being run; one without
-- an id is a tombstone. One with a set length above 1 begins that many calls of one definition.
-- A status is `committed`, `behind` or `previous_behind`, with the sequence of that stream.
CREATE OR REPLACE FUNCTION muster.apply_pushes(
    subjects text[], device_ids uuid[], stream_ids uuid[], previous_stream_ids uuid[],
    previous_sequences bigint[], first_sequences bigint[], mutation_counts integer[],
    push_indexes integer[], mutation_sequences bigint[], mutation_ids bigint[],
    set_lengths integer[], argument_offsets integer[], arguments text[], codes text[],
    reasons text[], lock_keys bigint[], savepoint_interval integer,
    OUT statuses text[], OUT sequences bigint[])
LANGUAGE plpgsql SET search_path FROM CURRENT AS $$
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
    no_row_reason text;
    has_deferred_constraints boolean;
    immediate_constraints text;
BEGIN
    SELECT bool_or(condeferred),
           string_agg(format('%s.%I', connamespace::regnamespace, conname), ', ')
               FILTER (WHERE NOT condeferred AND has_schema_privilege(connamespace, 'USAGE'))
    INTO has_deferred_constraints, immediate_constraints
    -- SET CONSTRAINTS acts on every constraint of a name, so a name stays deferred if one of them is.
    FROM (SELECT connamespace, conname, bool_or(condeferred) AS condeferred
          FROM pg_constraint WHERE condeferrable GROUP BY connamespace, conname) AS names;

    -- Every node takes these in ascending order before any row lock, so pushes cannot deadlock.
    PERFORM pg_advisory_xact_lock(lock_key) FROM unnest(lock_keys) AS lock_key;

    FOR push_index IN 1 .. cardinality(subjects) LOOP
        push_subject := subjects[push_index];
        push_device_id := device_ids[push_index];
        push_stream_id := stream_ids[push_index];
        first_sequence := first_sequences[push_index];
        last_sequence := first_sequence + mutation_counts[push_index] - 1;
        statuses[push_index] := 'committed';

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
            EXIT WHEN first_sequence > 1 OR last_sequence = 0;
            INSERT INTO muster.write_streams (subject, device_id, stream_id, sequence)
            VALUES (push_subject, push_device_id, push_stream_id, last_sequence)
            ON CONFLICT DO NOTHING;
            EXIT WHEN FOUND;
        END LOOP;
        IF statuses[push_index] = 'committed' AND decided_sequence < first_sequence - 1 THEN
            statuses[push_index] := 'behind';
        END IF;
        sequences[push_index] := decided_sequence;

        IF statuses[push_index] <> 'committed' THEN
            skipped_sequences[push_index] := last_sequence;
        ELSIF decided_sequence >= first_sequence THEN
            skipped_sequences[push_index] := decided_sequence;
        END IF;
        IF statuses[push_index] = 'committed' AND decided_sequence < last_sequence THEN
            sequences[push_index] := last_sequence;
            UPDATE muster.write_streams SET sequence = last_sequence, updated_at = now()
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

    -- A step is one mutation or one set, and a run of steps shares a savepoint. After a failure, the
    -- steps before it run again and it starts the next run. A set that fails runs as single
    -- mutations, so only a single mutation at the start of a run is ever rejected.
    WHILE mutation_index <= mutation_count LOOP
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
                        no_row_reason := muster.run_mutation(
                            mutation_ids[mutation_index], arguments, argument_offsets[mutation_index]);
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
            EXCEPTION
            WHEN lock_not_available OR deadlock_detected THEN
                RAISE;
            WHEN OTHERS OR assert_failure THEN
                IF step_length = 1 AND muster.get_rejection_code(SQLSTATE) IS NULL THEN
                    RAISE;
                ELSIF step_length > 1 OR mutation_index > run_start THEN
                    set_lengths[mutation_index] := 1;
                    failed_index := mutation_index;
                    mutation_index := run_start;
                ELSE
                    rejection_code := muster.get_rejection_code(SQLSTATE);
                    -- Not the detail, which can quote columns that the device may not read.
                    rejection_reason := left(SQLERRM, 1000);
                END IF;
            END;
        END IF;
        CONTINUE WHEN rejection_code IS NULL;
        INSERT INTO muster.rejections
        SELECT subjects[push_index], device_ids[push_index], stream_ids[push_index],
               mutation_sequences[mutation_index], rejection_code, rejection_reason, m.name,
               jsonb_object(m.parameter_names, arguments[
                   argument_offsets[mutation_index] + 1 :
                   argument_offsets[mutation_index] + cardinality(m.parameter_names)])
        FROM (SELECT push_indexes[mutation_index] AS push_index) AS push
        LEFT JOIN muster.mutations AS m ON m.id = mutation_ids[mutation_index];
        mutation_index := mutation_index + 1;
    END LOOP;
END $$;

-- Commits by itself: an implicit transaction would wait for the client's Sync message, with its
-- locks held and no timeout running.
CREATE OR REPLACE PROCEDURE muster.push(
    text[], uuid[], uuid[], uuid[], bigint[], bigint[], integer[], integer[], bigint[], bigint[],
    integer[], integer[], text[], text[], text[], bigint[], integer,
    OUT statuses text[], OUT sequences bigint[])
LANGUAGE plpgsql AS $$
BEGIN
    SELECT * INTO statuses, sequences
    FROM muster.apply_pushes(
        $1, $2, $3, $4, $5, $6, $7, $8, $9, $10, $11, $12, $13, $14, $15, $16, $17);
    COMMIT;
END $$;
