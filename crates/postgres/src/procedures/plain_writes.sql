-- A *plain* write needs only its mutation's function: it has no checks, runs no code of the application, and is not observed
-- (seen_versions.sql). Consecutive ones share a savepoint, which saves a subtransaction each on the primary, its standbys and in decoding.

-- Whether the writes of a mutation with `state` are plain unless they have checks or are in doubt.
CREATE OR REPLACE FUNCTION muster.is_plain_state(state jsonb, checks_targets boolean) RETURNS boolean LANGUAGE sql IMMUTABLE
RETURN state -> 'is_exclusive' = 'false' AND NOT state ?| '{commits_alone,constraint_modes_sql,has_code,may_skip,inexact_scopes,has_conditional_version}'
    AND NOT state ?& '{conditions,precedes_guards}' AND state -> 'is_outdated' = 'false' AND NOT (state ? 'keyed_statements' AND (checks_targets OR state ?| '{precedes_guards,updates_guarded_table}'));

-- Applies the writes of muster.apply_push from `first_index` to `last_index`, for as long as they are of `plain_ids`, have no checks
-- and begin before `deadline`. `next_index` is the first that it has not applied. That has a `no_row_reason` if it is of `rowless_ids`, the
-- mutations with `rejects_without_changes`. After any other failure it has applied none, and `failed_index` has the `error_code`.
CREATE OR REPLACE FUNCTION muster.run_plain_writes(
    mutation_ids bigint[], argument_offsets integer[], arguments text[], checks text[], first_index integer, last_index integer,
    plain_ids bigint[], rowless_ids bigint[], deadline timestamptz,
    OUT next_index integer, OUT no_row_reason text, OUT failed_index integer, OUT error_code text)
LANGUAGE plpgsql AS $$
BEGIN
    next_index := first_index;
    WHILE next_index <= last_index AND mutation_ids[next_index] = ANY (plain_ids) AND checks[next_index] IS NULL AND clock_timestamp() <= deadline LOOP
        no_row_reason := muster.run_mutation(mutation_ids[next_index], arguments, argument_offsets[next_index]);
        IF no_row_reason IS NOT NULL THEN
            EXIT WHEN mutation_ids[next_index] = ANY (rowless_ids);
            RAISE USING ERRCODE = 'MU000';
        END IF;
        next_index := next_index + 1;
    END LOOP;
EXCEPTION WHEN OTHERS OR query_canceled THEN
    SELECT first_index, NULL, next_index, SQLSTATE INTO next_index, no_row_reason, failed_index, error_code;
END $$;
