-- Runs one mutation that needs more than its function. `checks` can have:
--   is_outdated         its function is not equivalent to its SQL, as after a change of a column's type
--   recorded_arguments  the arguments with the claims that the device recorded, which the token lacks
--   recorded_claims     null, or the text of `request.jwt.claims` that goes with those
--   latest_us           it is a replay, first decided at some time from earliest_us to this one
--   cursor              its effect is recorded under this subject, stream_id and sequence
--   effect              it is a replay that must have this effect, or null if none was recorded
--   known_epoch         its device had seen this epoch when it made it, up to known_lsn if that is known
--   known_at_us         a restore has come since, which kept what the device had seen up to this time
--   keys                the key of each statement's target
--   rejected_writes     the rejections that it rests on, unless a trial shows that it is independent
--   assumptions         those of such a trial

CREATE OR REPLACE FUNCTION muster.run_statements(
    mutation_id bigint, arguments text[], argument_offset integer, checks jsonb)
RETURNS text LANGUAGE plpgsql AS $$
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

-- The hash of each value of each target, by statement number and column.
CREATE OR REPLACE FUNCTION muster.read_targets(mutation_id bigint, keys jsonb) RETURNS jsonb
LANGUAGE plpgsql AS $$
BEGIN
    RETURN (
        SELECT coalesce(jsonb_object_agg(concat(number, ' ', v.name), hash), '{}')
            || current_setting('muster.effects')::jsonb
        FROM jsonb_array_elements(muster.list_targets(mutation_id, keys)) WITH ORDINALITY AS t (target, number),
             muster.read_target(target, false), jsonb_each(value_hashes) AS v (name, hash));
END $$;

-- What the mutation would write, or NULL if it would fail. The device no longer has its recorded claims,
-- so nothing else of a trial is kept or reported.
CREATE OR REPLACE FUNCTION muster.run_trial(mutation_id bigint, arguments text[], checks jsonb) RETURNS jsonb
LANGUAGE plpgsql AS $$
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

-- Has the result of muster.run_mutation. The mutation is rejected unless it has the effect of each
-- trial: those of its rejected dependencies, and one under its recorded claims.
CREATE OR REPLACE FUNCTION muster.run_after_trials(
    mutation_id bigint, arguments text[], argument_offset integer, checks jsonb)
RETURNS text LANGUAGE plpgsql AS $$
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
        SELECT false, ARRAY(SELECT jsonb_array_elements_text(checks -> 'recorded_arguments')),
               checks || jsonb_build_object('trial_claims', checks -> 'recorded_claims')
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

-- Has the result of muster.run_mutation.
CREATE OR REPLACE FUNCTION muster.run_checked_mutation(
    mutation_id bigint, arguments text[], argument_offset integer, checks jsonb, device uuid)
RETURNS text LANGUAGE plpgsql AS $$
DECLARE
    doubtful_keys jsonb;
    no_row_reason text;
BEGIN
    IF checks ? 'latest_us' THEN
        checks['known_at_us'] := to_jsonb(coalesce(
            nullif((checks -> 'latest_us')::bigint, 0), muster.get_microseconds(muster.find_backup_time()), 0));
    END IF;
    IF checks ? 'known_at_us' THEN
        doubtful_keys := muster.check_key_arguments(mutation_id, arguments, argument_offset, checks);
    END IF;
    IF checks ? 'latest_us' THEN
        no_row_reason := muster.run_replay(mutation_id, arguments, argument_offset, checks, device);
    ELSIF checks ? 'cursor' THEN
        no_row_reason := muster.run_recorded_mutation(mutation_id, arguments, argument_offset, checks, device);
    ELSE
        no_row_reason := muster.run_after_trials(mutation_id, arguments, argument_offset, checks);
    END IF;
    IF no_row_reason IS NULL AND doubtful_keys <> '[]' THEN
        PERFORM muster.check_key_usage(mutation_id, doubtful_keys, checks);
    END IF;
    RETURN no_row_reason;
END $$;
