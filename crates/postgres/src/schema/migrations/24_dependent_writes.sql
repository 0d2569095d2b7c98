-- The names of the mutation's `-- no version:`.
ALTER TABLE muster.mutations ADD versionless_functions jsonb NOT NULL DEFAULT '[]';

-- A transaction of a device's writes, which committed soon after `recorded_at`. The device has seen the row versions that it has
-- made, except those of the subtransactions `unseen_xids`, and perhaps those in the tables `unchecked_ids`, where 0 stands for all.
-- A loaded dump has another xmin than `own_xid`.
CREATE TABLE muster.device_commits (
    device_id     uuid NOT NULL,
    recorded_at   timestamptz NOT NULL,
    unchecked_ids oid[] NOT NULL,
    unseen_xids   xid[] NOT NULL,
    own_xid       xid NOT NULL DEFAULT pg_current_xact_id()::xid,
    PRIMARY KEY (device_id, recorded_at)
);

-- A device's last applied write that may have skipped a row of `scope`.
CREATE TABLE muster.possible_skips (
    subject    text COLLATE "C" NOT NULL,
    device_id  uuid NOT NULL,
    scope_hash bytea NOT NULL,
    scope      jsonb NOT NULL,
    stream_id  uuid NOT NULL,
    sequence   bigint NOT NULL,
    started_at timestamptz NOT NULL,
    PRIMARY KEY (subject, device_id, scope_hash)
);

-- A row that a device had not seen, and in which the undeclared `functions` of its writes have changed the columns `changed_names`. They
-- compare none of `cleared_names`. `numbers` are the integers among their arguments. Without `is_contested`, it may have seen the row.
CREATE TABLE muster.unseen_rows (
    subject       text COLLATE "C" NOT NULL,
    device_id     uuid NOT NULL,
    table_name    text COLLATE "C" NOT NULL,
    row_hash      bytea NOT NULL,
    code_hash     bytea NOT NULL,
    functions     jsonb NOT NULL,
    changed_names text[] NOT NULL,
    cleared_names text[] NOT NULL,
    numbers       text[] NOT NULL,
    is_contested  boolean NOT NULL,
    stream_id     uuid NOT NULL,
    sequence      bigint NOT NULL,
    recorded_at   timestamptz NOT NULL,
    PRIMARY KEY (subject, device_id, table_name, row_hash, code_hash)
);

-- What a device's recent rejected write of `mutation` would have changed. A new session would need milliseconds for each mutation.
CREATE TABLE muster.rejected_scopes (
    subject   text COLLATE "C" NOT NULL,
    device_id uuid NOT NULL,
    mutation  text NOT NULL,
    scopes    jsonb NOT NULL,
    stream_id uuid NOT NULL,
    sequence  bigint NOT NULL,
    PRIMARY KEY (subject, device_id, mutation)
);

-- The last long result of muster.summarize_diverging_calls for a device, which covers its stream up to `last_sequence`.
CREATE TABLE muster.divergence_summaries (
    subject        text COLLATE "C" NOT NULL,
    device_id      uuid NOT NULL,
    stream_id      uuid NOT NULL,
    first_sequence bigint NOT NULL,
    seen_at_us     bigint,
    last_sequence  bigint NOT NULL,
    calls          jsonb NOT NULL,
    PRIMARY KEY (subject, device_id)
);

-- The skips of the devices, for another shard. A file of this one says nothing about the versions there.
CREATE FUNCTION muster.export_skips(subjects text[], device_ids uuid[]) RETURNS jsonb LANGUAGE sql STABLE AS $$
    SELECT jsonb_build_object(
        'possible_skips', ARRAY(SELECT to_jsonb(own) #- '{scope,file_id}' FROM unnest(subjects, device_ids) AS devices (subject, device_id)
                                JOIN muster.possible_skips AS own USING (subject, device_id)),
        'unseen_rows', ARRAY(SELECT own FROM unnest(subjects, device_ids) AS devices (subject, device_id) JOIN muster.unseen_rows AS own USING (subject, device_id)))
$$;

CREATE FUNCTION muster.import_skips(skips jsonb) RETURNS void LANGUAGE sql AS $$
    INSERT INTO muster.possible_skips AS old SELECT * FROM jsonb_populate_recordset(NULL::muster.possible_skips, skips -> 'possible_skips')
    ON CONFLICT (subject, device_id, scope_hash) DO UPDATE
    SET scope = excluded.scope, stream_id = excluded.stream_id, sequence = excluded.sequence, started_at = excluded.started_at
    WHERE old.started_at < excluded.started_at;

    INSERT INTO muster.unseen_rows AS old SELECT * FROM jsonb_populate_recordset(NULL::muster.unseen_rows, skips -> 'unseen_rows')
    ON CONFLICT (subject, device_id, table_name, row_hash, code_hash) DO UPDATE
    SET changed_names = excluded.changed_names, cleared_names = excluded.cleared_names, numbers = excluded.numbers,
        is_contested = excluded.is_contested, stream_id = excluded.stream_id, sequence = excluded.sequence, recorded_at = excluded.recorded_at
    WHERE old.recorded_at < excluded.recorded_at;
$$;

CREATE OR REPLACE FUNCTION muster.export_verdicts(device_subject text, device uuid) RETURNS text LANGUAGE sql STABLE AS $$
    SELECT jsonb_build_object(
        'database_id', (SELECT id FROM muster.database_ids WHERE is_own),
        'shard_key', (SELECT coalesce(last_key, shard_key) FROM muster.shard_devices WHERE (subject, device_id) = (device_subject, device)),
        'streams', ARRAY(SELECT s FROM muster.write_streams AS s WHERE (subject, device_id) = (device_subject, device)),
        'rejections', ARRAY(SELECT r FROM muster.rejections AS r WHERE (subject, device_id) = (device_subject, device)),
        'effects', ARRAY(SELECT e FROM muster.write_effects AS e WHERE (subject, device_id) = (device_subject, device)),
        'skips', muster.export_skips(ARRAY[device_subject], ARRAY[device]),
        'claim_sets', ARRAY(SELECT c FROM muster.claim_sets AS c WHERE (subject, device_id) = (device_subject, device)),
        'waits', ARRAY(SELECT w FROM muster.waiting_writes AS w WHERE (subject, device_id) = (device_subject, device)),
        'origins', ARRAY(SELECT o FROM muster.stream_origins AS o WHERE (subject, device_id) = (device_subject, device)))::text
$$;

CREATE OR REPLACE FUNCTION muster.import_verdicts(verdicts text[]) RETURNS void LANGUAGE sql AS $$
    INSERT INTO muster.write_streams AS old
    SELECT DISTINCT ON (subject, device_id, stream_id) new.*
    FROM unnest(verdicts) AS shard, jsonb_populate_recordset(NULL::muster.write_streams, shard::jsonb -> 'streams') AS new
    ORDER BY subject, device_id, stream_id, sequence DESC
    ON CONFLICT (subject, device_id, stream_id) DO UPDATE
    SET sequence = excluded.sequence, updated_at = excluded.updated_at, decisions = excluded.decisions
    WHERE old.sequence < excluded.sequence;

    INSERT INTO muster.rejections
    SELECT new.* FROM unnest(verdicts) AS shard, jsonb_populate_recordset(NULL::muster.rejections, shard::jsonb -> 'rejections') AS new
    ON CONFLICT DO NOTHING;

    SELECT muster.import_skips(shard::jsonb -> 'skips') FROM unnest(verdicts) AS shard;
$$;

-- That of the server on which the restore was declared.
ALTER TABLE muster.restores ADD epoch bigint;
ALTER TABLE muster.restores ALTER epoch SET DEFAULT muster.get_epoch();

CREATE INDEX ON muster.write_effects (subject, device_id, stream_id, sequence) WHERE effect ? 'skipped_write';

-- The push functions are created again after the migrations. After `pg_restore --clean` of an older dump, a name has the forms of both versions.
DO $$
DECLARE
    routine regprocedure;
BEGIN
    FOR routine IN
        SELECT oid FROM pg_proc WHERE pronamespace = 'muster'::regnamespace AND proname = ANY ('{
            has_triggers, list_constraint_guards, read_conflicting_rows, inspect_rows, list_used_tables, trace_write, find_conflict,
            tolerates_sharing, describe_doubts, calls_reading_function, compares_stored_version, describe_hidden_guards, has_other_key, is_other_row,
            calls_writing_function, filter_hidden_writers, may_share_row, is_in_doubt, add_seen_time, list_unknown_rejections, list_seen_targets,
            run_and_record_versions, create_lower_text, create_lower_json, list_lower_values, list_nearby_values, is_refused_by_value,
            run_guard_trial, get_name_prefix, are_amounts_or_stamps, may_show_comparison, is_only_stored, are_only_stored, run_doubtful_mutation,
            find_constraint_doubt, has_key_violation_in_row, has_skipping_statement, list_unknown_skips, has_repeatable_error,
            list_compared_columns}')
    LOOP
        EXECUTE format('DROP FUNCTION %s', routine);
    END LOOP;
END $$;

-- The roles of existing nodes keep working.
DO $$
DECLARE
    node_role text;
BEGIN
    FOR node_role IN
        SELECT grantee::regrole FROM pg_class, aclexplode(relacl)
        WHERE oid = 'muster.rejections'::regclass AND privilege_type = 'INSERT' AND grantee NOT IN (0, relowner)
    LOOP
        EXECUTE format('GRANT SELECT, INSERT, UPDATE, DELETE ON muster.device_commits, muster.possible_skips, muster.unseen_rows, muster.rejected_scopes,
                        muster.divergence_summaries TO %s', node_role);
    END LOOP;
END $$;
