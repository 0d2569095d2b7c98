-- A device that shows position `lsn` of `epoch` has every commit from before `marked_at`. Each clock mark adds a row. After
-- an hour only the first of each minute stays, and that for 30 days.
CREATE TABLE muster.position_times (
    epoch        bigint NOT NULL,
    lsn          pg_lsn NOT NULL,
    marked_at    timestamptz NOT NULL,
    is_transient boolean NOT NULL,
    PRIMARY KEY (epoch, lsn)
);
CREATE INDEX ON muster.position_times (is_transient, marked_at);

CREATE FUNCTION muster.record_position_time() RETURNS trigger LANGUAGE plpgsql
SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET enable_seqscan = off AS $$
DECLARE
    -- It is read before the LSN.
    mark_time timestamptz := clock_timestamp();
BEGIN
    INSERT INTO muster.position_times
    VALUES (NEW.epoch, pg_current_wal_insert_lsn(), mark_time, OLD.marked_lsn IS NOT NULL AND OLD.marked_at >= date_trunc('minute', mark_time))
    ON CONFLICT DO NOTHING;
    DELETE FROM muster.position_times
    WHERE is_transient AND marked_at < mark_time - interval '1 hour' OR NOT is_transient AND marked_at < mark_time - interval '30 days';
    RETURN NULL;
END $$;

CREATE TRIGGER record_position_time AFTER UPDATE OF marked_lsn ON muster.clock_marks
FOR EACH ROW EXECUTE FUNCTION muster.record_position_time();

-- The push functions are created again after the migrations.
DROP FUNCTION IF EXISTS muster.filter_by_schema, muster.read_effect_counters, muster.count_session_changes, muster.try_mutation,
    muster.append_called_code, muster.get_function_code, muster.has_dynamic_sql, muster.list_named_relations, muster.read_reachable_code;

-- The roles of existing nodes keep working.
DO $$
DECLARE
    node_role text;
BEGIN
    FOR node_role IN
        SELECT grantee::regrole FROM pg_class, aclexplode(relacl)
        WHERE oid = 'muster.rejections'::regclass AND privilege_type = 'INSERT' AND grantee NOT IN (0, relowner)
    LOOP
        EXECUTE format('GRANT SELECT ON muster.position_times TO %s', node_role);
    END LOOP;
END $$;
