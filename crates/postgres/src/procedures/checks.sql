-- Runs one mutation that needs more than its function. `checks` can have:
--   is_outdated         its function is not equivalent to its SQL, as after a change of a column's type
--   recorded_arguments  the arguments with the claims that the device recorded, which the token lacks
--   recorded_claims     the text of `request.jwt.claims` that the device recorded, if the token has another
--   lacks_claim_proof   no node has seen those claims
--   latest_us           it is a replay, first decided at some time from earliest_us to this one
--   first_epoch         null, or the epoch of that decision or a later one
--   first_claims        the text of `request.jwt.claims` for that replay, if it is not the token's
--   cursor              its effect is recorded under this subject, stream_id and sequence
--   device_id           the device of that cursor, for a mutation that has trials
--   effect              it is a replay that must have this effect, or null if none was recorded
--   known_epoch         its device had seen this epoch when it made it, up to known_lsn if that is known
--   known_commits       the last commit that the device has seen of that epoch and of each later one
--   known_at_us         a restore has come since, which kept what the device had seen up to this time
--   is_current          those three are a later write's, for which it only records its versions
--   trace               what it has read in a run that was rolled back (traces.sql)
--   keys                the key of each statement's target
--   doubt               the result of muster.find_doubt
--   rejected_writes     the rejections that it rests on, unless a trial shows that it is independent
--   assumptions         those of such a trial
--   tracing             further assumptions, with which such trials are traced (read_tracing.sql)
--   call_ids            the mutations that it calls, if it is a transaction (transactions.sql)
--   is_call             it is one of those calls, so its deferred triggers wait
--   shown_rows          the rows for which its device predicted it, which its rejection records

CREATE OR REPLACE FUNCTION muster.run_statements(
    mutation_id bigint, arguments text[], argument_offset integer, checks jsonb)
RETURNS text LANGUAGE plpgsql AS $$
DECLARE
    records_effects boolean := checks ? 'rejected_writes';
    unused text := set_config('muster.effects', '{}', true);
BEGIN
    IF checks ? 'is_outdated' OR records_effects THEN
        RETURN muster.run_mutation_dynamically(
            mutation_id, arguments[argument_offset + 1:], records_effects, checks -> 'assumptions');
    END IF;
    RETURN muster.run_mutation(mutation_id, arguments, argument_offset);
END $$;

-- The hash of each value of each target, by statement number and column.
CREATE OR REPLACE FUNCTION muster.read_targets(mutation_id bigint, keys jsonb) RETURNS jsonb
LANGUAGE plpgsql AS $$
BEGIN
    RETURN (
        SELECT coalesce(jsonb_object_agg(concat(number, ' ', v.name), hash), '{}')
            || current_setting('muster.effects')::jsonb
        FROM jsonb_array_elements(muster.list_targets(mutation_id, keys)) WITH ORDINALITY AS t (target, number),
             jsonb_each(muster.hash_target(target)) AS v (name, hash));
END $$;

-- What the mutation would write, or NULL if it would fail.
CREATE OR REPLACE FUNCTION muster.run_trial(mutation_id bigint, arguments text[], checks jsonb) RETURNS jsonb
LANGUAGE plpgsql AS $$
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

-- The names that have different hashes in two results of muster.read_targets.
CREATE OR REPLACE FUNCTION muster.list_differences(hashes jsonb, other_hashes jsonb) RETURNS text[] LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN
    RETURN ARRAY(SELECT name FROM jsonb_object_keys(hashes || other_hashes) AS name WHERE hashes -> name IS DISTINCT FROM other_hashes -> name);
END $$;

-- Has the result of muster.run_mutation. The mutation is rejected unless it has the effect of each trial of its
-- rejected dependencies.
CREATE OR REPLACE FUNCTION muster.run_after_trials(
    mutation_id bigint, arguments text[], argument_offset integer, checks jsonb)
RETURNS text LANGUAGE plpgsql AS $$
DECLARE
    rejections jsonb := muster.filter_rejections(mutation_id, arguments[argument_offset + 1:], checks -> 'rejected_writes');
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
    IF rejections IS NULL THEN
        RETURN muster.run_recorded_mutation(mutation_id, arguments, argument_offset, checks - 'rejected_writes', (checks ->> 'device_id')::uuid);
    END IF;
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
END $$;

-- Has the result of muster.run_mutation, without the rule of restores.
CREATE OR REPLACE FUNCTION muster.run_new_mutation(
    mutation_id bigint, arguments text[], argument_offset integer, checks jsonb, device uuid)
RETURNS text LANGUAGE plpgsql AS $$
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

-- Has the result of muster.run_mutation.
CREATE OR REPLACE FUNCTION muster.run_checked_mutation(
    mutation_id bigint, arguments text[], argument_offset integer, checks jsonb, device uuid)
RETURNS text LANGUAGE plpgsql AS $$
BEGIN
    IF checks ? 'trace' THEN
        RETURN muster.run_unless_superseded(mutation_id, arguments, argument_offset, checks, device);
    END IF;
    RETURN muster.run_new_mutation(mutation_id, arguments, argument_offset, checks, device);
END $$;
