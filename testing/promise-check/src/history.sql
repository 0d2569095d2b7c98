-- Records every row change of the tables that the workload writes, in the writer's transaction.
CREATE EXTENSION pg_walinspect;
CREATE SCHEMA promise_check;
CREATE TABLE promise_check.history (
    id            bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    xid           bigint NOT NULL,
    -- With xid, this identifies the transaction, because a restored database reuses xids.
    started_at_us bigint NOT NULL,
    lsn           pg_lsn NOT NULL,
    "table"       text NOT NULL,
    is_dispatcher boolean NOT NULL,
    old           jsonb,
    new           jsonb
);

CREATE FUNCTION promise_check.get_start_time_us() RETURNS bigint
RETURN (extract(epoch FROM now()) * 1000000)::bigint;

CREATE FUNCTION promise_check.insert_change(name text, old_row jsonb, new_row jsonb) RETURNS void
LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO promise_check.history
        (xid, started_at_us, lsn, "table", is_dispatcher, old, new)
    VALUES (pg_current_xact_id()::text::bigint, promise_check.get_start_time_us(),
            pg_current_wal_flush_lsn(), name, current_setting('application_name') = 'dispatcher',
            old_row, new_row);
END;
$$;

CREATE FUNCTION promise_check.record_change() RETURNS trigger
LANGUAGE plpgsql SET timezone = 'UTC' AS $$
BEGIN
    PERFORM promise_check.insert_change(TG_TABLE_NAME, to_jsonb(OLD), to_jsonb(NEW));
    RETURN NULL;
END;
$$;

DO $$
DECLARE
    name text;
BEGIN
    FOREACH name IN ARRAY
        '{jobs,job_tasks,notes,part_usage,time_entries,depot_stock,assets,service_history}'::text[]
    LOOP
        EXECUTE format('CREATE TRIGGER record_change AFTER INSERT OR UPDATE OR DELETE ON %I
                        FOR EACH ROW EXECUTE FUNCTION promise_check.record_change()', name);
    END LOOP;
END;
$$;

-- The dispatcher changes serial numbers only here, so no list of jobs depends on the change.
CREATE TABLE promise_check.assets_without_jobs AS
SELECT id, region_id FROM assets WHERE NOT EXISTS (SELECT FROM jobs WHERE asset_id = assets.id);
