-- Keeps a replay from inserting a row that another writer has deleted since the restore.

-- Whether two writers can choose one primary key, because no sequence or random default fills it. Unless
-- `counts_uuids`, a `uuid` that references nothing counts as random too.
CREATE OR REPLACE FUNCTION muster.has_natural_key(table_id oid, counts_uuids boolean) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN (
        SELECT bool_and(attidentity = '' AND (pg_get_expr(adbin, 0) ~* 'nextval|random|uuid_generate|uuidv') IS NOT TRUE AND (
            counts_uuids OR atttypid <> 'uuid'::regtype
            OR EXISTS (SELECT FROM pg_constraint WHERE conrelid = table_id AND contype = 'f' AND attnum = ANY (conkey))))
        FROM pg_constraint JOIN pg_attribute ON attrelid = conrelid AND attnum = ANY (conkey)
        LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum) AND attgenerated = ''
        WHERE conrelid = table_id AND contype = 'p');
END $$;

-- A node reports the rows that were deleted after a restore, each with its `table`, `key`, `xid` and `epoch`,
-- and the `device_count` of its transaction. The key is NULL if the change stream did not give the rows.
-- `is_target` says that a mutation inserts into the table by its key.
-- The nil device stands for their writers. Returns false, and does nothing, if one is not visible yet.
CREATE OR REPLACE FUNCTION muster.record_deletions(deletions jsonb) RETURNS boolean LANGUAGE plpgsql AS $$
DECLARE
    current_epoch bigint := muster.get_epoch();
    own record;
    deleted_id bytea;
    recorded muster.later_deletions[] := '{}';
BEGIN
    FOR own IN
        WITH reports AS (
            SELECT * FROM jsonb_to_recordset(deletions)
            AS deletion ("table" text, key jsonb, xid xid, epoch bigint, device_count bigint, is_target boolean)),
        tables AS MATERIALIZED (
            SELECT "table", key IS NOT NULL AS has_key FROM reports GROUP BY 1, 2
            HAVING bool_or(is_target AND key IS NOT NULL) OR muster.has_natural_key(to_regclass("table"), key IS NOT NULL))
        SELECT "table", key, device_count, muster.extend_xid(xid) AS full_xid FROM reports JOIN tables USING ("table")
        WHERE epoch = current_epoch AND has_key = (key IS NOT NULL)
    LOOP
        IF NOT pg_visible_in_snapshot(own.full_xid::text::xid8, (SELECT pg_current_snapshot())) THEN
            RETURN false;
        END IF;
        BEGIN
            deleted_id := muster.get_row_id(own.table, own.key);
        EXCEPTION WHEN data_exception OR integrity_constraint_violation OR invalid_schema_name OR syntax_error_or_access_rule_violation THEN
            CONTINUE;  -- The table has changed since.
        END;
        -- A replay has recorded its own deletions, with their first times, unless it has also inserted the row.
        CONTINUE WHEN EXISTS (SELECT FROM muster.replayed_transactions WHERE id = own.full_xid)
            AND (EXISTS (SELECT FROM muster.replayed_rows WHERE row_id = deleted_id) OR own.device_count = (
                SELECT count(DISTINCT device_id) FROM muster.replayed_transactions WHERE top_level_id = own.full_xid));
        recorded := recorded || ROW(deleted_id, muster.format_relation(own.table::regclass), own.key, muster.get_microseconds(now()))::muster.later_deletions;
    END LOOP;
    INSERT INTO muster.replayed_assignments
    SELECT row_id, '', '00000000-0000-0000-0000-000000000000'::uuid, false, muster.get_microseconds(now())
    FROM unnest(recorded) GROUP BY row_id ORDER BY row_id
    ON CONFLICT (row_id, column_name, device_id, is_increment) DO UPDATE SET decided_at_us = excluded.decided_at_us;
    INSERT INTO muster.later_deletions AS old SELECT DISTINCT ON (row_id) * FROM unnest(recorded) ORDER BY row_id
    ON CONFLICT (row_id) DO UPDATE SET deleted_at_us = excluded.deleted_at_us, key = CASE WHEN excluded.key IS NOT NULL THEN old.key END;
    RETURN true;
END $$;

-- The targets for the deleted keys that this transaction has written, in the tables of `insert_counts`.
-- Rejects the replay if it has inserted into a table that has lost rows whose keys are unknown.
CREATE OR REPLACE FUNCTION muster.list_deleted_targets(insert_counts jsonb, targets jsonb, latest_us bigint)
RETURNS jsonb LANGUAGE plpgsql STRICT AS $$
DECLARE
    root_name text;
    has_other_inserts boolean;
    own_targets jsonb;
    found_targets jsonb := '[]';
BEGIN
    FOR root_name, has_other_inserts IN
        SELECT name, bool_or(insert_counts ? id) FROM (
            SELECT jsonb_object_keys(insert_counts)
            UNION SELECT own #>> '{new,table_id}' FROM jsonb_array_elements(targets) AS own WHERE own #> '{old,version}' = 'null'
        ) AS inserted (id), muster.format_relation(coalesce(pg_partition_root(id::oid), id::oid)) AS name
        WHERE EXISTS (SELECT FROM muster.later_deletions WHERE table_name = name AND deleted_at_us > latest_us) GROUP BY name
    LOOP
        IF EXISTS (SELECT FROM muster.later_deletions
                   WHERE row_id = (SELECT muster.get_row_id(root_name::regclass, NULL)) AND key IS NULL AND deleted_at_us > latest_us)
        THEN
            RAISE 'the database lost this write in a restore, and applying it again could undo a later deletion from %', root_name
            USING ERRCODE = 'MU003';
        END IF;
        CONTINUE WHEN NOT has_other_inserts;
        BEGIN
            EXECUTE (SELECT format(
                'SELECT jsonb_agg(jsonb_build_object(''table'', $1, ''key'', d.key) || ''{"statement": {"needs_lock": false}}'')
                 FROM muster.later_deletions AS d JOIN %s AS t ON %s WHERE d.table_name = $1 AND d.deleted_at_us > $2 AND d.row_id <> ALL ($3)
                 AND CASE WHEN age(t.xmin) BETWEEN -1000000 AND 0 THEN muster.is_own_version(t.xmin) END', root_name,
                coalesce(string_agg(format('t.%I = (d.key ->> %1$L)::%s', attname, format_type(atttypid, atttypmod)), ' AND '), 'false'))
                FROM pg_constraint JOIN pg_attribute ON attrelid = conrelid AND attnum = ANY (conkey)
                WHERE conrelid = root_name::regclass AND contype = 'p')
            INTO own_targets USING root_name, latest_us, ARRAY(SELECT (own #>> '{new,row_id}')::bytea FROM jsonb_array_elements(targets) AS own);
        EXCEPTION WHEN data_exception THEN
            CONTINUE;  -- The key's type has changed since.
        END;
        found_targets := found_targets || coalesce(own_targets, '[]');
    END LOOP;
    RETURN found_targets;
END $$;
