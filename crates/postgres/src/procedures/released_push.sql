-- What a node of 0.3.0 calls during a rolling upgrade. It has the pushes of several devices, each of which gets a transaction.
-- Such a node resets its session only after a call with one write, and learns from MU102 which mutations need that.
CREATE OR REPLACE PROCEDURE muster.push(
    subjects text[], device_ids uuid[], stream_ids uuid[], previous_stream_ids uuid[], previous_sequences bigint[],
    first_sequences bigint[], mutation_counts integer[], loss_times bigint[], push_indexes integer[], mutation_sequences bigint[],
    mutation_ids bigint[], set_lengths integer[], argument_offsets integer[], codes text[], reasons text[], checks text[],
    arguments text[], dependent_indexes integer[], dependency_stream_ids uuid[], dependency_sequences bigint[],
    distinct_mutation_ids bigint[], lock_keys bigint[], savepoint_interval integer, claims text[],
    OUT statuses text[], OUT sequences bigint[])
LANGUAGE plpgsql AS $$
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
    attachment_columns jsonb[] := ARRAY(
        SELECT DISTINCT own::jsonb FROM muster.catalogs, json_array_elements(content::json -> 'attachment_columns') AS own);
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
        -- Only a newer node checks the right to an attachment. A hash can be in any argument, also with JSON's escapes.
        IF attachment_columns <> '{}' AND EXISTS (
            SELECT FROM generate_series(first_index, last_index) AS index JOIN muster.mutations AS own ON own.id = mutation_ids[index]
            WHERE codes[index] IS NULL AND (
                array_to_string(arguments[argument_offsets[index] + 1 : coalesce(argument_offsets[index + 1], cardinality(arguments))], ' ') ~ 'blake3:|\\u00[3-7]'
                OR EXISTS (SELECT FROM unnest(attachment_columns) AS attachment, jsonb_array_elements(own.statements) AS statement
                           WHERE statement ->> 'table' = format('"%s"."%s"', replace(attachment #>> '{table,schema}', '"', '""'),
                                                                replace(attachment #>> '{table,name}', '"', '""'))
                             AND statement -> 'assigned' ? (attachment ->> 'name'))))
        THEN
            RAISE 'a write can name an attachment, and needs a node of a newer release'
            USING ERRCODE = 'MU104', CONSTRAINT = 'muster_wait';
        END IF;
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
