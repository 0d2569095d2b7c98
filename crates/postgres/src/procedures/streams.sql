-- The steps of muster.apply_push that concern a device's streams and their earlier verdicts.

-- The `status` and the `decided_sequence` of muster.apply_push before it has decided any of `write_count` writes.
CREATE OR REPLACE FUNCTION muster.check_stream(
    push_subject text, push_device_id uuid, push_stream_id uuid, previous_stream_id uuid, previous_sequence bigint,
    first_sequence bigint, write_count integer, loss_time bigint, OUT status text, OUT decided_sequence bigint)
LANGUAGE plpgsql AS $$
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

-- Records that the transaction has decided these sequences. It fails if another one has decided the first, so no write is
-- applied twice. The clock is read while the transaction holds all its row locks, so it orders the writes to each row.
CREATE OR REPLACE FUNCTION muster.advance_stream(
    push_subject text, push_device_id uuid, push_stream_id uuid, first_sequence bigint, last_sequence bigint)
RETURNS void LANGUAGE plpgsql AS $$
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

-- `checks`, with the `rejected_writes` or the `rejection` of each write that rests on a rejected one. Only the dependencies
-- on `rejected_sequence` count, unless that is NULL.
CREATE OR REPLACE FUNCTION muster.add_rejected_dependencies(
    checks text[], push_subject text, push_device_id uuid, mutation_ids bigint[],
    dependent_indexes integer[], dependency_stream_ids uuid[], dependency_sequences bigint[], rejected_sequence bigint)
RETURNS text[] LANGUAGE plpgsql AS $$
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
