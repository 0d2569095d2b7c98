-- Finds the row versions that a write reads. A *trace* runs it alone in a SERIALIZABLE transaction, whose predicate locks name
-- them, whichever function, trigger, cascade or foreign key took them. That transaction is rolled back. The run that commits
-- has the ordinary isolation level, and is repeated unless it has read what the trace has.
--
-- A trace is a JSON object. It is empty if the write has failed, and otherwise has:
--   tables                the result of muster.list_used_tables
--   counts                that of muster.sum_accesses
--   newer_read_ids        the tables in which it may have read a version that is newer than the write (version_ages.sql)
--   newer_change_ids      those in which it may have changed one
--   basis_us              the least result of muster.find_version_basis
--   rekeyed_ids           the tables in which it has updated a key
--   versions              per table `id`, the `changed_tids` and the sum of their xids, and that of the other rows of `conditions`
--   snapshot              that of its transaction
--   lost_write            the age for which it was made
--   doubt_trace           if it is both from a lost history and in doubt, its trace for the latter

-- A write's predicate locks must name no more rows than it needs, so it is planned anew, and with index scans where those are
-- possible. Planning a merge join reads an index without a predicate lock. The run that commits must have the same plans.
CREATE OR REPLACE FUNCTION muster.set_trace_planning() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    SET LOCAL plan_cache_mode = force_custom_plan;
    SET LOCAL enable_seqscan = off;
    SET LOCAL enable_indexonlyscan = off;
    SET LOCAL enable_mergejoin = off;
    SET LOCAL max_parallel_workers_per_gather = 0;
    SET LOCAL jit = off;
END $$;

CREATE OR REPLACE FUNCTION muster.count_fetched_rows(id oid, is_index boolean) RETURNS bigint LANGUAGE sql
RETURN pg_stat_get_xact_tuples_fetched(id) + CASE WHEN is_index THEN 0 ELSE pg_stat_get_xact_tuples_returned(id) END;

-- Per member and index of the tables `names`, its `scans` and the rows `fetched`. The trigger of a shard key calls it before its own reads.
CREATE OR REPLACE FUNCTION muster.count_reads(names text[]) RETURNS jsonb LANGUAGE plpgsql SET plan_cache_mode = force_generic_plan SET jit = off AS $$
DECLARE
    table_ids oid[] := ARRAY(
        WITH RECURSIVE members (id) AS (SELECT to_regclass(unnest(names))::oid UNION SELECT inhrelid FROM members JOIN pg_inherits ON inhparent = id) TABLE members);
BEGIN
    RETURN (
        SELECT jsonb_agg(jsonb_build_object('id', id, 'is_index', is_index, 'scans', pg_stat_get_xact_numscans(id), 'fetched', muster.count_fetched_rows(id, is_index)))
        FROM (SELECT unnest(table_ids), false UNION ALL SELECT indexrelid, true FROM pg_index WHERE indrelid = ANY (table_ids)) AS relations (id, is_index));
END $$;

-- Hides from muster.read_access_counters the reads since muster.count_reads has returned `old_reads`. A rollback makes them count again.
CREATE OR REPLACE FUNCTION muster.exclude_reads(old_reads jsonb) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    excluded jsonb := current_setting('muster.excluded_reads');
BEGIN
    PERFORM set_config('muster.excluded_reads', (excluded || coalesce(jsonb_object_agg(id, jsonb_build_object(
        'scans', coalesce(earlier.scans, 0) + pg_stat_get_xact_numscans(id) - old.scans,
        'fetched', coalesce(earlier.fetched, 0) + muster.count_fetched_rows(id, is_index) - old.fetched)), '{}'))::text, true)
    FROM jsonb_to_recordset(old_reads) AS old (id oid, is_index boolean, scans bigint, fetched bigint),
         jsonb_to_record(excluded -> id::text) AS earlier (scans bigint, fetched bigint)
    WHERE pg_stat_get_xact_numscans(id) > old.scans OR muster.count_fetched_rows(id, is_index) > old.fetched;
END $$;

-- Per relation of the application that this session has used, its `scans`, and the rows `inserted`, `updated`,
-- `deleted` and `fetched`. From its first call in a transaction on, the triggers of shard keys exclude their reads.
CREATE OR REPLACE FUNCTION muster.read_access_counters() RETURNS jsonb LANGUAGE plpgsql SET plan_cache_mode = force_generic_plan AS $$
DECLARE
    excluded jsonb := coalesce(nullif(current_setting('muster.excluded_reads', true), ''), set_config('muster.excluded_reads', '{}', true));
    all_counters jsonb;
BEGIN
    IF NOT current_setting('track_counts')::boolean THEN
        RAISE configuration_limit_exceeded USING MESSAGE = 'the check of this write needs track_counts = on';
    END IF;
    all_counters := (
        SELECT coalesce(jsonb_object_agg(oid, counters), '{}') FROM pg_class, LATERAL (
            SELECT pg_stat_get_xact_tuples_inserted(oid) AS inserted, pg_stat_get_xact_tuples_updated(oid) AS updated,
                   pg_stat_get_xact_tuples_deleted(oid) AS deleted, pg_stat_get_xact_numscans(oid) AS scans,
                   muster.count_fetched_rows(oid, relkind = 'i') AS fetched
            OFFSET 0) AS counters
        WHERE (oid >= 16384 OR oid IN ('pg_largeobject'::regclass, 'pg_largeobject_loid_pn_index'::regclass))
          AND relkind IN ('r', 'i', 'm') AND relpersistence <> 't' AND inserted + updated + deleted + fetched + scans > 0
          AND relnamespace NOT IN ('muster'::regnamespace, 'pg_toast'::regnamespace));
    IF excluded = '{}' THEN
        RETURN all_counters;
    END IF;
    RETURN (
        SELECT coalesce(jsonb_object_agg(key, counters), '{}')
        FROM jsonb_each(all_counters), jsonb_to_record(excluded -> key) AS hidden (scans bigint, fetched bigint), LATERAL (
            SELECT inserted, updated, deleted, own.scans - coalesce(hidden.scans, 0) AS scans, own.fetched - coalesce(hidden.fetched, 0) AS fetched
            FROM jsonb_to_record(value) AS own (inserted bigint, updated bigint, deleted bigint, scans bigint, fetched bigint)) AS counters
        WHERE inserted + updated + deleted + counters.fetched + counters.scans > 0);
END $$;

-- The counts of each table or index `id` since muster.read_access_counters has returned `old_counters`.
CREATE OR REPLACE FUNCTION muster.list_accesses(old_counters jsonb)
RETURNS TABLE (id oid, table_id oid, inserted bigint, updated bigint, deleted bigint, fetched bigint, scans bigint)
LANGUAGE plpgsql ROWS 10 SET plan_cache_mode = force_generic_plan AS $$
BEGIN
    RETURN QUERY
    SELECT key::oid, coalesce((SELECT indrelid FROM pg_index WHERE indexrelid = key::oid), key::oid),
           new.inserted - coalesce(old.inserted, 0), new.updated - coalesce(old.updated, 0), new.deleted - coalesce(old.deleted, 0),
           new.fetched - coalesce(old.fetched, 0), new.scans - coalesce(old.scans, 0)
    FROM jsonb_each(muster.read_access_counters()),
         jsonb_to_record(value) AS new (inserted bigint, updated bigint, deleted bigint, fetched bigint, scans bigint),
         jsonb_to_record(old_counters -> key) AS old (inserted bigint, updated bigint, deleted bigint, fetched bigint, scans bigint)
    WHERE value IS DISTINCT FROM old_counters -> key;
END $$;

-- Per table `id`, the rows `inserted`, `updated`, `deleted` and `fetched` since `old_counters`, as a JSON array.
CREATE OR REPLACE FUNCTION muster.sum_accesses(old_counters jsonb) RETURNS jsonb LANGUAGE plpgsql AS $$
BEGIN
    RETURN (SELECT coalesce(jsonb_agg(sums ORDER BY id), '[]') FROM (
        SELECT table_id AS id, sum(inserted) AS inserted, sum(updated) AS updated, sum(deleted) AS deleted, sum(fetched) AS fetched
        FROM muster.list_accesses(old_counters) GROUP BY table_id HAVING sum(inserted + updated + deleted + fetched) > 0) AS sums);
END $$;

-- Per table or sequence that the transaction has used since `old_counters`: the rows `inserted`, `updated`, `deleted` and `fetched`,
-- the number of `scans`, the `pages` and `tuples` that it has read, and the `unlocked_count` of the rows that it has read without a
-- predicate lock. `unlocked_counts` replaces that for an index. `is_locked` says that it has one on the table or an index,
-- `is_whole` that it may have read any row, `is_target` that a statement could change the table, and `is_opaque` that the
-- table's versions cannot be read, because it is foreign, or the transaction has emptied or altered it.
CREATE OR REPLACE FUNCTION muster.list_used_tables(old_counters jsonb, unlocked_counts jsonb) RETURNS jsonb
LANGUAGE plpgsql SET plan_cache_mode = force_generic_plan AS $$
BEGIN
    RETURN (
        WITH session_locks AS MATERIALIZED (SELECT * FROM pg_locks WHERE pid = pg_backend_pid()),
        -- The predicate locks of an earlier transaction outlast it.
        locks AS (SELECT * FROM session_locks WHERE virtualtransaction IN (SELECT virtualxid FROM session_locks WHERE locktype = 'virtualxid')),
        uses (id, inserted, updated, deleted, fetched, scans, unlocked_count, page, tuple, is_locked, is_whole, is_target, is_opaque) AS (
            -- A materialized view and a large object take no predicate lock, and nor does ON CONFLICT. The check of an exclusion
            -- constraint fetches the new row itself.
            SELECT table_id, inserted, updated, deleted, fetched, scans, CASE
                       WHEN unlocked_counts ? id::text THEN (unlocked_counts -> id::text)::bigint
                       WHEN NOT indisexclusion AND NOT EXISTS (SELECT FROM locks WHERE mode = 'SIReadLock' AND relation = id) THEN fetched
                       ELSE 0 END,
                   NULL::integer, NULL::smallint, false, relkind = 'm', false, false
            FROM muster.list_accesses(old_counters) JOIN pg_class ON oid = id LEFT JOIN pg_index ON indexrelid = id
            UNION ALL
            SELECT coalesce(indrelid, relation), 0, 0, 0, 0, 0, 0, CASE relkind WHEN 'r' THEN page END, tuple, mode = 'SIReadLock',
                   mode = 'SIReadLock' AND locktype = 'relation' AND relkind = 'r', mode = 'RowExclusiveLock', mode = 'AccessExclusiveLock' OR relkind = 'f'
            FROM locks JOIN pg_class ON oid = relation LEFT JOIN pg_index ON indexrelid = relation
            WHERE relation >= 16384 AND (mode IN ('SIReadLock', 'RowExclusiveLock', 'AccessExclusiveLock') OR relkind IN ('f', 'S')))
        SELECT coalesce(jsonb_agg(used), '[]') FROM (
            SELECT id, sum(inserted) AS inserted, sum(updated) AS updated, sum(deleted) AS deleted, sum(fetched) AS fetched,
                   sum(scans) AS scans, sum(unlocked_count) AS unlocked_count,
                   array_agg(page) FILTER (WHERE page IS NOT NULL AND tuple IS NULL) AS pages,
                   array_agg(format('(%s,%s)', page, tuple)) FILTER (WHERE tuple IS NOT NULL) AS tuples,
                   bool_or(is_locked) AS is_locked, bool_or(is_whole) AS is_whole, bool_or(is_target) AS is_target, bool_or(is_opaque) AS is_opaque
            FROM uses JOIN pg_class ON oid = id
            WHERE relkind IN ('r', 'm', 'f', 'S') AND relpersistence <> 't' AND relnamespace <> 'muster'::regnamespace
            GROUP BY id ORDER BY id) AS used);
END $$;

-- ON CONFLICT takes no predicate lock, so this reads the rows with which the inserts of `statements` can conflict.
-- Otherwise their whole tables would count as read. The result has an element for each read, with the id of its index.
CREATE OR REPLACE FUNCTION muster.read_conflicting_rows(statements jsonb, arguments text[], OUT index_ids oid[])
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET row_security = off SET plan_cache_mode = force_generic_plan AS $$
DECLARE
    index_id oid;
    query text;
BEGIN
    PERFORM muster.check_node_role();
    FOR index_id, query IN
        SELECT indexrelid, format('SELECT FROM %s WHERE %s AND %s', indrelid::regclass, coalesce(pg_get_expr(indpred, indrelid), 'true'),
                                  string_agg(format('%I = %L', attname, inserted_values ->> attname), ' AND '))
        FROM jsonb_array_elements(statements) AS statement, muster.list_inserted_values(statement, arguments) AS inserted_values, pg_index
        JOIN pg_attribute ON attrelid = indrelid AND attnum = ANY (indkey[0 : indnkeyatts - 1])
        WHERE statement -> 'has_conflict_clause' = 'true' AND indrelid = to_regclass(statement ->> 'table') AND indisunique AND indexprs IS NULL
        GROUP BY statement, indexrelid HAVING bool_and(inserted_values ? attname)
    LOOP
        EXECUTE query;
        index_ids := index_ids || index_id;
    END LOOP;
EXCEPTION WHEN insufficient_privilege OR data_exception OR undefined_function THEN
    NULL;
END $$;

-- Has the result of muster.run_mutation, and fires the write's deferred triggers. `effect` is that of muster.measure_mutation.
CREATE OR REPLACE FUNCTION muster.run_traced_statements(
    mutation_id bigint, arguments text[], checks jsonb, device uuid, OUT no_row_reason text, OUT effect jsonb)
LANGUAGE plpgsql AS $$
DECLARE
    node_role text := current_setting('role');
BEGIN
    PERFORM set_config('muster.is_lost_write', 'on', true) WHERE checks ?| '{latest_us,known_at_us}';
    checks := checks - '{rejected_writes,recorded_arguments,recorded_claims}'::text[];
    IF checks ? 'effect' THEN
        SELECT * INTO no_row_reason, effect FROM muster.measure_mutation(mutation_id, arguments, 0, checks);
    ELSE
        no_row_reason := muster.run_new_mutation(mutation_id, arguments, 0, checks, device);
    END IF;
    IF no_row_reason IS NULL THEN
        SET CONSTRAINTS ALL IMMEDIATE;
        PERFORM set_config('role', node_role, true);
    END IF;
END $$;

-- Runs the write. Returns the `tables` and the `counts` of its trace, or NULL if a statement has found no row.
CREATE OR REPLACE FUNCTION muster.run_with_locks(mutation_id bigint, arguments text[], checks jsonb, device uuid, unlocked_counts jsonb)
RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
    old_counters jsonb := muster.read_access_counters();
BEGIN
    IF (muster.run_traced_statements(mutation_id, arguments, checks, device)).no_row_reason IS NOT NULL THEN
        RETURN NULL;
    END IF;
    RETURN jsonb_build_object('counts', muster.sum_accesses(old_counters), 'tables', muster.list_used_tables(old_counters, unlocked_counts));
END $$;

-- Runs the write and rolls it back. Returns by index the number of rows that ON CONFLICT has fetched, or NULL if there is none.
-- PostgreSQL counts the rows of a bitmap scan for the table. `read_index_ids` is the result of muster.read_conflicting_rows.
CREATE OR REPLACE FUNCTION muster.count_unlocked_reads(
    mutation_id bigint, arguments text[], checks jsonb, device uuid, read_index_ids oid[], OUT unlocked_counts jsonb)
LANGUAGE plpgsql AS $$
DECLARE
    old_counters jsonb := muster.read_access_counters();
BEGIN
    SET LOCAL enable_indexscan = off;
    SET LOCAL enable_bitmapscan = on;
    PERFORM muster.run_traced_statements(mutation_id, arguments, checks, device);
    SET LOCAL enable_indexscan = on;
    SELECT jsonb_object_agg(id, unlocked_count) INTO unlocked_counts
    FROM muster.list_accesses(old_counters) JOIN pg_index ON indexrelid = id,
         LATERAL (SELECT fetched - coalesce(cardinality(array_positions(read_index_ids, id)), 0)) AS counts (unlocked_count)
    WHERE indisunique AND unlocked_count > 0;
    RAISE USING ERRCODE = 'MU100';
EXCEPTION WHEN SQLSTATE 'MU100' THEN
    RETURN;
END $$;

-- Being VOLATILE, it sees the changes of the write.
CREATE OR REPLACE FUNCTION muster.has_row_now(table_id regclass, condition text, OUT is_found boolean) LANGUAGE plpgsql AS $$
BEGIN
    EXECUTE format('SELECT EXISTS (SELECT FROM ONLY %s WHERE %s)', table_id, condition) INTO is_found;
END $$;

-- Inspects the rows of `table_id` that meet `condition`, as they were before the write: whether one is newer than it, whether it
-- has changed such a one, which it has changed, and how many of those had values in `key_columns` that no row has now.
-- `basis_us` is the least result of muster.find_version_basis. The sums are those of the xids of the changed and the other rows.
-- `key_columns` is NULL if the write has changed no row of the table. The xmax of a changed row is recent, or a MultiXact.
CREATE OR REPLACE FUNCTION muster.inspect_rows(
    table_id regclass, condition text, key_columns name[], lost_write jsonb, OUT has_newer_row boolean, OUT has_newer_change boolean,
    OUT changed_tids text, OUT changed_count bigint, OUT lost_key_count bigint, OUT basis_us bigint, OUT changed_sum numeric, OUT unchanged_sum numeric)
LANGUAGE plpgsql STABLE AS $$
DECLARE
    backup record := muster.find_backup_xids(table_id, muster.get_shared_time(lost_write));
BEGIN
    EXECUTE format($sql$
        SELECT bool_or(basis_us IS NULL) IS TRUE, bool_or(basis_us IS NULL AND changed_count > 0) IS TRUE,
               string_agg(changed_tids, ','), coalesce(sum(changed_count), 0), coalesce(sum(lost_key_count), 0), min(basis_us),
               coalesce(sum(changed_count * number), 0), coalesce(sum((row_count - changed_count) * number), 0) FROM (
            SELECT CASE WHEN muster.is_backup_version(row_xid, $2, $5, $6, $7) THEN muster.get_empty_basis()
                        ELSE muster.find_version_basis(row_xid, $1, $2, $5, $6, $7) END AS basis_us, row_xid::text::numeric AS number,
                   count(*) AS row_count, count(key_condition) AS changed_count,
                   string_agg('"' || row_tid || '"', ',') FILTER (WHERE key_condition IS NOT NULL) AS changed_tids,
                   count(*) FILTER (WHERE CASE WHEN key_condition <> '' THEN NOT muster.has_row_now($1, key_condition) END) AS lost_key_count
            FROM (SELECT xmin AS row_xid, ctid AS row_tid, CASE
                      WHEN NOT ($3 AND xmax <> 0 AND (age(xmax) <= $4 OR mxid_age(xmax) BETWEEN 1 AND 1000000)) THEN NULL
                      WHEN NOT muster.has_row_now($1, format('ctid = %%L', ctid)) THEN concat_ws(' AND ', NULL%s) END AS key_condition
                  FROM ONLY %s WHERE %s OFFSET 0) AS versions
            GROUP BY row_xid OFFSET 0) AS transactions $sql$,
        (SELECT string_agg(format($sql$, %L || coalesce(' = ' || quote_literal(%I), ' IS NULL')$sql$, quote_ident(name), name), '')
         FROM unnest(key_columns) AS name), table_id, condition)
    INTO has_newer_row, has_newer_change, changed_tids, changed_count, lost_key_count, basis_us, changed_sum, unchanged_sum
    USING table_id, lost_write, key_columns IS NOT NULL, age(pg_current_xact_id()::xid), backup.marked_xid, backup.finished_xid, backup.loaded_xid;
END $$;

-- Completes the result of muster.run_with_locks. Being STABLE, it has the snapshot from before the write if both are called in
-- one statement. `targets` has the rows of muster.list_keyed_targets. Unless a newer version `is_decisive`, a table
-- counts as newer if it must read more than its last pages.
CREATE OR REPLACE FUNCTION muster.inspect_trace(trace jsonb, targets jsonb, lost_write jsonb, is_decisive boolean) RETURNS jsonb
LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET row_security = off SET plan_cache_mode = force_generic_plan AS $$
DECLARE
    range_sql CONSTANT text := 'ctid >= ''(%s,0)'' AND ctid < ''(%s,0)''';
    chunk_page_count CONSTANT integer := 256;
    used record;
    key_columns name[];
    conditions text[];
    inspected record;
    whole record;
    chunk record;
    end_page bigint;
    reads_other_rows boolean;
    newer_read_ids oid[] := '{}';
    newer_change_ids oid[] := '{}';
    rekeyed_ids oid[] := '{}';
    versions jsonb := '[]';
    basis_us bigint;
BEGIN
    PERFORM muster.check_node_role();
    FOR used IN
        SELECT * FROM jsonb_to_recordset(trace -> 'tables') AS tables (
            id oid, updated bigint, deleted bigint, fetched bigint, scans bigint, unlocked_count bigint, pages bigint[], tuples tid[],
            is_whole boolean, is_opaque boolean)
        WHERE (is_opaque OR is_whole OR scans + fetched > 0 OR pages IS NOT NULL OR tuples IS NOT NULL)
          AND (updated > 0 OR muster.is_in_scope(lost_write -> 'doubt', id, deleted > 0) IS NOT FALSE)
    LOOP
        IF used.is_opaque OR NOT has_table_privilege(used.id, 'SELECT') THEN
            newer_read_ids := newer_read_ids || used.id;
            newer_change_ids := newer_change_ids || used.id;
            CONTINUE;
        END IF;
        key_columns := CASE WHEN used.updated > 0 AND used.id >= 16384 THEN muster.list_reissuable_columns(used.id, lost_write)
                            WHEN used.updated + used.deleted > 0 THEN '{}' END;
        -- A statement with a key depends on no other row of its target, whichever the planner's index makes it visit.
        conditions := ARRAY(SELECT condition FROM jsonb_to_recordset(targets) AS keyed (table_id oid, condition text) WHERE table_id = used.id);
        IF used.scans BETWEEN 1 AND cardinality(conditions) THEN
            conditions := ARRAY[array_to_string(conditions, ' OR ')];
            SELECT false, 0 INTO used.is_whole, used.unlocked_count;
        ELSE
            conditions := ARRAY(SELECT format('ctid = ANY (%L)', used.tuples) WHERE used.tuples IS NOT NULL
                                UNION ALL SELECT format(range_sql, min(page), max(page) + 1)
                                FROM (SELECT page, page - dense_rank() OVER (ORDER BY page) AS run FROM unnest(used.pages) AS page) AS pages GROUP BY run);
        END IF;
        SELECT bool_or(has_newer_row) IS TRUE AS has_newer_row, bool_or(has_newer_change) IS TRUE AS has_newer_change,
               string_agg(changed_tids, ',') AS changed_tids, coalesce(sum(changed_count), 0) AS changed_count,
               coalesce(sum(lost_key_count), 0) AS lost_key_count, min(result.basis_us) AS basis_us,
               coalesce(sum(changed_sum), 0) AS changed_sum, coalesce(sum(unchanged_sum), 0) AS unchanged_sum INTO inspected
        FROM unnest(conditions) AS condition, muster.inspect_rows(used.id, condition, key_columns, lost_write) AS result;
        -- Each change needs a fetch, so without further ones the other rows of a locked page or table are unread.
        reads_other_rows := used.fetched > used.updated + used.deleted
            -- A statement's conditions on the rows that it leaves out are no hidden guards.
            AND (used.scans BETWEEN 1 AND cardinality(array_positions((lost_write ->> 'target_ids')::oid[], used.id))) IS NOT TRUE;
        IF NOT inspected.has_newer_change AND (used.is_whole OR used.unlocked_count > 0) THEN
            end_page := pg_relation_size(used.id) / current_setting('block_size')::integer;
            SELECT false AS has_newer_row, NULL::text AS changed_tids, 0::bigint AS changed_count, 0::bigint AS lost_key_count,
                   0::numeric AS changed_sum, 0::numeric AS unchanged_sum INTO whole;
            WHILE end_page > 0 AND NOT inspected.has_newer_change LOOP
                chunk := muster.inspect_rows(used.id, format(range_sql, greatest(end_page - chunk_page_count, 0), end_page), key_columns, lost_write);
                end_page := end_page - chunk_page_count;
                inspected.has_newer_change := chunk.has_newer_change OR end_page > 0 AND NOT is_decisive;
                inspected.basis_us := least(inspected.basis_us, chunk.basis_us);
                SELECT whole.has_newer_row OR chunk.has_newer_row, nullif(concat_ws(',', whole.changed_tids, chunk.changed_tids), ''),
                       whole.changed_count + chunk.changed_count, whole.lost_key_count + chunk.lost_key_count,
                       whole.changed_sum + chunk.changed_sum, whole.unchanged_sum + chunk.unchanged_sum
                INTO whole.has_newer_row, whole.changed_tids, whole.changed_count, whole.lost_key_count, whole.changed_sum, whole.unchanged_sum;
                EXIT WHEN whole.has_newer_row AND used.is_whole AND key_columns IS NULL;
            END LOOP;
            SELECT whole.changed_tids, whole.lost_key_count, whole.changed_sum INTO inspected.changed_tids, inspected.lost_key_count, inspected.changed_sum;
            -- A row that was read without a lock and not changed can be any.
            IF used.is_whole OR whole.changed_count - inspected.changed_count < used.unlocked_count THEN
                SELECT whole.has_newer_row, whole.unchanged_sum, '{true}' INTO inspected.has_newer_row, inspected.unchanged_sum, conditions;
            END IF;
        END IF;
        IF inspected.has_newer_change THEN
            newer_change_ids := newer_change_ids || used.id;
        END IF;
        IF inspected.has_newer_change OR inspected.has_newer_row AND reads_other_rows THEN
            newer_read_ids := newer_read_ids || used.id;
            reads_other_rows := false;
        END IF;
        IF inspected.lost_key_count > 0 THEN
            rekeyed_ids := rekeyed_ids || used.id;
        END IF;
        basis_us := least(basis_us, inspected.basis_us);
        CONTINUE WHEN inspected.has_newer_change;
        versions := versions || jsonb_build_object(
            'id', used.id, 'changed_tids', '{' || inspected.changed_tids || '}', 'changed_sum', inspected.changed_sum,
            'conditions', CASE WHEN reads_other_rows THEN conditions END, 'unchanged_sum', inspected.unchanged_sum);
    END LOOP;
    RETURN trace || jsonb_build_object('newer_read_ids', newer_read_ids::text, 'newer_change_ids', newer_change_ids::text,
                                       'rekeyed_ids', rekeyed_ids::text, 'versions', versions, 'basis_us', basis_us, 'lost_write', lost_write,
                                       'snapshot', pg_current_snapshot());
END $$;

-- The trace of a write, for the age that `lost_write` gives it. Its transaction is SERIALIZABLE, and must be rolled back.
CREATE OR REPLACE FUNCTION muster.trace_write(mutation_id bigint, arguments text[], checks jsonb, device uuid, lost_write jsonb) RETURNS jsonb
LANGUAGE plpgsql AS $$
DECLARE
    mutation record := (SELECT deployed FROM muster.find_mutation(mutation_id) AS deployed);
    is_checked boolean := lost_write ? 'doubt' OR muster.is_checked(checks, mutation.applies_after_restore);
    targets jsonb := (SELECT jsonb_agg(target) FROM muster.list_keyed_targets(mutation.statements, arguments) AS target);
    read_index_ids oid[] := muster.read_conflicting_rows(mutation.statements, arguments);
    unlocked_counts jsonb;
    trace jsonb;
BEGIN
    -- What the trigger of a key's move reads is no part of the write.
    PERFORM set_config('muster.is_tracing', 'on', true);
    LOOP
        BEGIN
            SELECT muster.inspect_trace(muster.run_with_locks(mutation_id, arguments, checks, device, unlocked_counts), targets, lost_write, is_checked) INTO trace;
            RAISE USING ERRCODE = 'MU100';
        EXCEPTION WHEN SQLSTATE 'MU100' THEN
            NULL;
        END;
        -- A fetch that no lock accounts for is a second read of one row, or is that of ON CONFLICT beside another use of its index.
        EXIT WHEN unlocked_counts IS NOT NULL OR NOT EXISTS (
            SELECT FROM jsonb_to_recordset(trace -> 'tables') AS used (
                id oid, fetched bigint, scans bigint, tuples tid[], is_locked boolean, is_whole boolean, is_target boolean)
            WHERE is_target AND is_locked AND NOT is_whole AND fetched > coalesce(cardinality(tuples), 0)
              AND (mutation.statements @> '[{"has_conflict_clause": true}]' OR muster.get_cached_state(mutation_id) -> 'is_exclusive' = 'true')
              AND scans > (SELECT count(*) FROM jsonb_to_recordset(targets) AS keyed (table_id oid) WHERE table_id = id));
        unlocked_counts := muster.count_unlocked_reads(mutation_id, arguments, checks, device, read_index_ids);
        EXIT WHEN unlocked_counts IS NULL;
    END LOOP;
    PERFORM set_config('muster.is_tracing', 'off', true);
    -- The run that commits counts those reads if a subtransaction undoes their exclusion. Their predicate locks last, so only a write's last trace may take them.
    IF trace IS NOT NULL AND NOT (lost_write ? 'doubt' AND checks ?| '{latest_us,known_at_us}')
        AND EXISTS (SELECT FROM pg_trigger WHERE tgname ~ '^muster_(move|guard)_')
    THEN
        BEGIN
            trace['counts'] := muster.run_with_locks(mutation_id, arguments, checks, device, unlocked_counts) -> 'counts';
            RAISE USING ERRCODE = 'MU100';
        EXCEPTION WHEN SQLSTATE 'MU100' THEN
            NULL;
        END;
    END IF;
    RETURN coalesce(trace, '{}');
EXCEPTION
WHEN lock_not_available OR deadlock_detected OR insufficient_resources THEN
    RAISE;
WHEN OTHERS OR assert_failure THEN
    RETURN '{}';
END $$;

-- Locks the rows that a trace has changed. Returns whether they still have the `versions` of that trace.
CREATE OR REPLACE FUNCTION muster.lock_changed_rows(versions jsonb) RETURNS boolean
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET row_security = off AS $$
DECLARE
    traced record;
    xid_sum numeric;
BEGIN
    PERFORM muster.check_node_role();
    FOR traced IN SELECT * FROM jsonb_to_recordset(versions) AS tables (id oid, changed_tids tid[], changed_sum numeric) WHERE changed_tids IS NOT NULL LOOP
        EXECUTE format('SELECT sum(xmin::text::numeric) FROM (SELECT xmin FROM ONLY %s WHERE ctid = ANY ($1) %s) AS changed', traced.id::regclass,
                       CASE WHEN has_any_column_privilege(traced.id, 'UPDATE') THEN 'FOR NO KEY UPDATE' END)
        INTO xid_sum USING traced.changed_tids;
        IF xid_sum IS DISTINCT FROM traced.changed_sum THEN
            RETURN false;
        END IF;
    END LOOP;
    RETURN true;
END $$;

-- Whether the rows that a trace has only read still have its `versions`, after the write has run.
CREATE OR REPLACE FUNCTION muster.has_unchanged_rows(versions jsonb) RETURNS boolean
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET row_security = off AS $$
DECLARE
    traced record;
    xid_sum numeric;
BEGIN
    PERFORM muster.check_node_role();
    FOR traced IN SELECT * FROM jsonb_to_recordset(versions) AS tables (id oid, conditions text[], unchanged_sum numeric) WHERE conditions <> '{}' LOOP
        EXECUTE format('SELECT coalesce(sum(row_xid::text::numeric), 0) FROM (%s) AS unchanged (row_xid)
                        WHERE CASE WHEN age(row_xid) > $1 THEN true ELSE NOT muster.is_running_xid(row_xid) END',
            (SELECT string_agg(format('SELECT xmin FROM ONLY %s WHERE %s', traced.id::regclass, condition), ' UNION ALL ') FROM unnest(traced.conditions) AS condition))
        INTO xid_sum USING age(pg_current_xact_id()::xid);
        IF xid_sum <> traced.unchanged_sum THEN
            RETURN false;
        END IF;
    END LOOP;
    RETURN true;
END $$;

-- Whether the run with `counts` has used no newer version that `trace` lacks. A sequence or chance can make the two differ. That is
-- harmless in a table of which neither changes a row, if the run has read none or the table has no newer one among at most 4,096 pages.
CREATE OR REPLACE FUNCTION muster.matches_trace(counts jsonb, trace jsonb) RETURNS boolean
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET row_security = off AS $$
DECLARE
    differing record;
BEGIN
    PERFORM muster.check_node_role();
    IF counts = trace -> 'counts' OR trace = '{}' THEN
        RETURN trace <> '{}';
    END IF;
    FOR differing IN
        SELECT id, coalesce(own.updated + own.deleted, 0) + coalesce(traced.updated + traced.deleted, 0) AS change_count, own.fetched
        FROM jsonb_to_recordset(counts) AS own (id oid, inserted bigint, updated bigint, deleted bigint, fetched bigint)
        FULL JOIN jsonb_to_recordset(trace -> 'counts') AS traced (id oid, inserted bigint, updated bigint, deleted bigint, fetched bigint) USING (id)
        WHERE (own.updated, own.deleted, own.fetched) IS DISTINCT FROM (traced.updated, traced.deleted, traced.fetched)
    LOOP
        CONTINUE WHEN differing.change_count = 0 AND coalesce(differing.fetched, 0) = 0;
        IF differing.change_count > 0 OR NOT has_table_privilege(differing.id, 'SELECT')
            OR pg_relation_size(differing.id) > 4096 * current_setting('block_size')::bigint
        THEN
            RETURN false;
        END IF;
        PERFORM FROM unnest(ARRAY[trace -> 'lost_write', trace #> '{doubt_trace,lost_write}']) AS lost_write
        WHERE CASE WHEN lost_write IS NOT NULL THEN (muster.inspect_rows(differing.id, 'NOT muster.is_running_xid(xmin)', NULL, lost_write)).has_newer_row END;
        IF FOUND THEN
            RETURN false;
        END IF;
    END LOOP;
    RETURN true;
END $$;

-- Makes the node repeat the write and its trace.
CREATE OR REPLACE FUNCTION muster.repeat_trace() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    RAISE serialization_failure USING MESSAGE = 'the rows of the write have changed during its check', CONSTRAINT = 'muster_wait';
END $$;
