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

-- That of the server on which the restore was declared.
ALTER TABLE muster.restores ADD epoch bigint;
ALTER TABLE muster.restores ALTER epoch SET DEFAULT muster.get_epoch();

CREATE INDEX ON muster.write_effects (subject, device_id, stream_id, sequence) WHERE effect ? 'skipped_write';

-- The push functions are created again after the migrations.
DROP FUNCTION IF EXISTS muster.has_triggers, muster.list_constraint_guards, muster.read_conflicting_rows, muster.inspect_rows,
    muster.list_used_tables, muster.trace_write, muster.find_conflict, muster.tolerates_sharing, muster.describe_doubts,
    muster.calls_reading_function, muster.compares_stored_version, muster.describe_hidden_guards, muster.has_other_key, muster.is_other_row,
    muster.calls_writing_function, muster.filter_hidden_writers, muster.may_share_row, muster.is_in_doubt, muster.add_seen_time,
    muster.list_unknown_rejections, muster.list_seen_targets, muster.run_and_record_versions, muster.create_lower_text,
    muster.create_lower_json, muster.list_lower_values, muster.list_nearby_values, muster.is_refused_by_value, muster.run_guard_trial,
    muster.get_name_prefix, muster.are_amounts_or_stamps, muster.may_show_comparison, muster.is_only_stored, muster.are_only_stored,
    muster.run_doubtful_mutation, muster.find_constraint_doubt, muster.has_key_violation_in_row, muster.has_skipping_statement,
    muster.list_unknown_skips, muster.has_repeatable_error;

-- The roles of existing nodes keep working.
DO $$
DECLARE
    node_role text;
BEGIN
    FOR node_role IN
        SELECT grantee::regrole FROM pg_class, aclexplode(relacl)
        WHERE oid = 'muster.rejections'::regclass AND privilege_type = 'INSERT' AND grantee NOT IN (0, relowner)
    LOOP
        EXECUTE format('GRANT SELECT, INSERT, UPDATE, DELETE ON muster.device_commits, muster.possible_skips, muster.rejected_scopes TO %s', node_role);
    END LOOP;
END $$;
