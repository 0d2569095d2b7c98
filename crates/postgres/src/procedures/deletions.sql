-- Keeps a replay from inserting a key that another writer has inserted and deleted since the restore. No row version
-- shows that, so `muster restore` adds a trigger that records the tables which lose a key.

-- The columns of the unique indexes in which two writers can choose the same key: those without a value of a sequence, and
-- without a `uuid` that references nothing, which counts as random. NULL if there is none.
CREATE OR REPLACE FUNCTION muster.list_natural_key_columns(table_id oid) RETURNS name[] LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN (
        SELECT array_agg(DISTINCT attname)
        FROM muster.list_unique_indexes(table_id) AS numbers JOIN pg_attribute ON attrelid = table_id AND attnum = ANY (numbers)
        WHERE NOT EXISTS (
            SELECT FROM pg_attribute AS key JOIN pg_type ON pg_type.oid = atttypid WHERE attrelid = table_id AND attnum = ANY (numbers)
            AND CASE WHEN 'uuid'::regtype IN (atttypid, typbasetype) THEN NOT muster.is_reference(key)
                     ELSE muster.find_column_sequence(key) IS NOT NULL END));
END $$;

-- A table and those from which it inherits. A statement fires only the trigger of the table that it names.
CREATE OR REPLACE FUNCTION muster.list_ancestors(table_id oid) RETURNS SETOF oid LANGUAGE sql STABLE AS $$
    WITH RECURSIVE ancestors (id) AS (SELECT table_id UNION SELECT inhparent FROM ancestors JOIN pg_inherits ON inhrelid = id)
    TABLE ancestors
$$;

-- The tables that need the trigger, with its columns: the targets of the mutations' inserts, or every table of the role if a
-- mutation can run a function, a trigger or a rule. A table without the trigger takes no replayed insert.
CREATE OR REPLACE FUNCTION muster.list_unwatched_tables() RETURNS TABLE (table_id oid, column_names name[])
LANGUAGE plpgsql STABLE SET jit = off AS $$
BEGIN
    RETURN QUERY
    WITH RECURSIVE targets AS MATERIALIZED (
        SELECT to_regclass(statement ->> 'table')::oid AS id, statement ->> 'action' AS action
        FROM muster.mutations, jsonb_array_elements(statements) AS statement
        -- A transaction is checked as a whole unless all its calls apply after a restore.
        WHERE EXISTS (SELECT FROM muster.mutations WHERE NOT applies_after_restore)),
    members (id) AS (
        SELECT id FROM targets WHERE action = 'Insert'
        UNION SELECT oid FROM pg_class
        WHERE oid >= 16384 AND relkind IN ('r', 'p') AND relpersistence <> 't' AND relnamespace <> 'muster'::regnamespace
          AND pg_has_role(relowner, 'USAGE')
          AND NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = ('pg_class'::regclass, pg_class.oid, 'e'))
          AND EXISTS (SELECT FROM targets WHERE action = 'Call' OR NOT muster.is_plain_table(id) OR EXISTS (
              SELECT FROM pg_trigger JOIN pg_proc ON pg_proc.oid = tgfoid WHERE tgrelid = id
              AND NOT muster.is_checking_trigger(tgisinternal, proname) AND pronamespace <> 'muster'::regnamespace))
        UNION SELECT inhrelid FROM members JOIN pg_inherits ON inhparent = id)
    SELECT ancestor_id, array_agg(DISTINCT attname) FILTER (WHERE attname IS NOT NULL)
    FROM members, muster.list_natural_key_columns(id) AS names, muster.list_ancestors(id) AS ancestor_id
    LEFT JOIN LATERAL (SELECT attname FROM pg_attribute WHERE attrelid = ancestor_id AND attname = ANY (names)) AS columns ON true
    WHERE names IS NOT NULL AND NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = ancestor_id AND tgname = 'muster_deletion')
    GROUP BY ancestor_id ORDER BY ancestor_id;
END $$;

-- Adds the trigger to a row of muster.list_unwatched_tables. Returns false if the role may not, or if the table is in use.
CREATE OR REPLACE FUNCTION muster.watch_deletions(table_id oid, column_names name[]) RETURNS boolean
LANGUAGE plpgsql SET lock_timeout = '800ms' AS $$
DECLARE
    has_rows boolean := (SELECT relkind = 'r' FROM pg_class WHERE oid = table_id);
BEGIN
    -- An update that moves a row to another partition fires no update trigger of that row.
    EXECUTE format(
        'CREATE OR REPLACE TRIGGER muster_deletion AFTER DELETE OR TRUNCATE %s ON %s EXECUTE FUNCTION muster.record_deletion();
         ALTER TABLE ONLY %2$s ENABLE ALWAYS TRIGGER muster_deletion',
        (SELECT 'OR UPDATE OF ' || string_agg(quote_ident(name), ', ') FROM unnest(column_names) AS name WHERE NOT has_rows), table_id::regclass);
    IF has_rows AND column_names IS NOT NULL THEN
        EXECUTE format(
            'CREATE OR REPLACE TRIGGER muster_key_change AFTER UPDATE ON %s FOR EACH ROW WHEN (%s) EXECUTE FUNCTION muster.record_deletion();
             ALTER TABLE ONLY %1$s ENABLE ALWAYS TRIGGER muster_key_change',
            table_id::regclass, (SELECT string_agg(format('OLD.%1$I::text IS DISTINCT FROM NEW.%1$I::text', name), ' OR ') FROM unnest(column_names) AS name));
    END IF;
    -- It says nothing about the time since an earlier declaration.
    INSERT INTO muster.deletions
    SELECT table_id, muster.format_relation(table_id), NULL, muster.get_microseconds(max(declared_at)) FROM muster.restores HAVING count(*) > 0;
    RETURN true;
EXCEPTION WHEN insufficient_privilege OR lock_not_available OR wrong_object_type THEN
    RETURN false;
END $$;

-- Deletes the records of versions 30 days after the last declaration. A deployment calls it.
CREATE OR REPLACE PROCEDURE muster.expire_restore_records() LANGUAGE plpgsql AS $$
BEGIN
    IF EXISTS (SELECT FROM muster.restores WHERE declared_at > now() - interval '30 days') THEN
        RETURN;
    END IF;
    DELETE FROM muster.recovered_versions WHERE recorded_at < now() - interval '30 days';
END $$;

-- Records the deletions of an applied `lost_write`, for which the trigger does nothing. `tables` is the result of muster.sum_accesses.
CREATE OR REPLACE FUNCTION muster.record_write_deletions(tables jsonb, lost_write jsonb) RETURNS void LANGUAGE plpgsql SET plan_cache_mode = force_generic_plan AS $$
BEGIN
    INSERT INTO muster.deletions
    SELECT id, muster.format_relation(id), (lost_write ->> 'device')::uuid,
           coalesce((lost_write ->> 'decided_us')::bigint, muster.get_microseconds(now()))
    FROM jsonb_to_recordset(tables) AS used (id oid, deleted bigint) WHERE deleted > 0;
END $$;

-- The name of a table into which `lost_write` has inserted a key that another writer may have deleted since.
CREATE OR REPLACE FUNCTION muster.find_later_deletion(tables jsonb, lost_write jsonb) RETURNS text LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN (
        SELECT min(id::regclass::text) FROM jsonb_to_recordset(tables) AS used (id oid, inserted bigint), muster.list_ancestors(id) AS ancestor_id
        WHERE CASE WHEN inserted > 0 AND id >= 16384 AND muster.list_natural_key_columns(id) IS NOT NULL THEN
            NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = ancestor_id AND tgname = 'muster_deletion' AND tgenabled = 'A')
            OR EXISTS (SELECT FROM muster.deletions
                       WHERE (table_id = ancestor_id OR table_name = muster.format_relation(ancestor_id))
                         AND deleted_at_us > (lost_write -> 'earliest_us')::bigint
                         AND device_id IS DISTINCT FROM (lost_write ->> 'device')::uuid) END);
END $$;
