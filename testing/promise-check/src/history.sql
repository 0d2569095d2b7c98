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
    is_set_based  boolean NOT NULL,
    old           jsonb,
    new           jsonb
);

CREATE FUNCTION promise_check.get_start_time_us() RETURNS bigint
RETURN (extract(epoch FROM now()) * 1000000)::bigint;

CREATE FUNCTION promise_check.insert_change(name text, old_row jsonb, new_row jsonb) RETURNS void
LANGUAGE plpgsql AS $$
DECLARE
    call_stack text;
BEGIN
    GET DIAGNOSTICS call_stack = PG_CONTEXT;
    INSERT INTO promise_check.history
        (xid, started_at_us, lsn, "table", is_dispatcher, is_set_based, old, new)
    VALUES (pg_current_xact_id()::text::bigint, promise_check.get_start_time_us(),
            pg_current_wal_flush_lsn(), name, current_setting('application_name') = 'dispatcher',
            call_stack ~ 'function [a-z.]*mutation_set_', old_row, new_row);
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
        '{jobs,job_tasks,part_usage,time_entries,depot_stock,assets,service_history}'::text[]
    LOOP
        EXECUTE format('CREATE TRIGGER record_change AFTER INSERT OR UPDATE OR DELETE ON %I
                        FOR EACH ROW EXECUTE FUNCTION promise_check.record_change()', name);
    END LOOP;
END;
$$;

-- A trigger turns set-based statements off, as does any function but an immutable one that is written
-- in C. So that `create_note` uses them, a constraint records new notes through a built-in function
-- that runs SQL, declared immutable here. Each update raises the revision.
CREATE FUNCTION promise_check.run_query(text, boolean, boolean, text) RETURNS xml
LANGUAGE internal IMMUTABLE STRICT AS 'query_to_xml';
CREATE FUNCTION promise_check.record_new_note(note notes) RETURNS boolean
LANGUAGE plpgsql SET timezone = 'UTC' AS $$
BEGIN
    PERFORM promise_check.insert_change('notes', NULL, to_jsonb(note)) WHERE note.revision = 1;
    RETURN true;
END;
$$;
ALTER TABLE notes ADD CHECK (promise_check.run_query(
    format('SELECT WHERE NOT promise_check.record_new_note(%L)', notes), false, false, '') IS NOT NULL) NOT VALID;
CREATE TRIGGER record_change AFTER UPDATE OR DELETE ON notes
FOR EACH ROW EXECUTE FUNCTION promise_check.record_change();

-- The dispatcher changes serial numbers only here, so no list of jobs depends on the change.
CREATE TABLE promise_check.assets_without_jobs AS
SELECT id, region_id FROM assets WHERE NOT EXISTS (SELECT FROM jobs WHERE asset_id = assets.id);
