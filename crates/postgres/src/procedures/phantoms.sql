-- A *phantom* is a row that another transaction has put into the range of an index scan between a trace (traces.sql) and the run
-- that commits. It changes that run's counts, unless the scan ends early, as for `ORDER BY revision DESC LIMIT 1`, and so fetches it
-- in the place of a traced row. The index then has a new version next to that row.

-- Whether a visible version was committed after `snapshot` was taken, or is this transaction's.
CREATE OR REPLACE FUNCTION muster.is_after_snapshot(row_xid xid, snapshot pg_snapshot) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
    IF muster.is_xid_before(row_xid, pg_snapshot_xmin(snapshot)::text::bigint) THEN
        RETURN false;
    END IF;
    -- A snapshot lists no subtransaction, which has the commit time of its transaction.
    RETURN NOT muster.is_xid_before(row_xid, pg_snapshot_xmax(snapshot)::text::bigint) OR muster.find_commit_time(row_xid) IS NULL
        OR EXISTS (SELECT FROM pg_snapshot_xip(snapshot) AS running_xid WHERE muster.find_commit_time(running_xid::xid) = muster.find_commit_time(row_xid));
END $$;

-- Whether any transaction has committed since `snapshot` was taken.
CREATE OR REPLACE FUNCTION muster.has_later_commit(snapshot pg_snapshot) RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
    RETURN EXISTS (
        SELECT FROM (SELECT pg_snapshot_xip(snapshot)
                     UNION ALL SELECT generate_series(pg_snapshot_xmax(snapshot)::text::bigint, pg_snapshot_xmax(pg_current_snapshot())::text::bigint - 1)::text::xid8) AS later (id)
        WHERE pg_xact_status(id) = 'committed');
END $$;

-- The column or expression of each key of an index, from `number` 0, in a form that its operators take.
CREATE OR REPLACE FUNCTION muster.list_index_operands(index_id oid) RETURNS TABLE (number integer, operand text, category "char")
LANGUAGE plpgsql STABLE ROWS 3 SET plan_cache_mode = force_generic_plan AS $$
BEGIN
    RETURN QUERY
    SELECT position, concat('(', pg_get_indexdef(index_id, position + 1, false), ')', '::' || CASE WHEN depth > 0 THEN id::regtype END,
                            ' COLLATE ' || nullif(indcollation[position], 0)::regcollation), typcategory
    FROM pg_index, generate_series(0, indnkeyatts - 1) AS position, LATERAL (
        WITH RECURSIVE types (id, depth) AS (
            SELECT atttypid, 0 FROM pg_attribute
            WHERE (attrelid, attnum) = (CASE indkey[position] WHEN 0 THEN indexrelid ELSE indrelid END, coalesce(nullif(indkey[position], 0), position + 1))
            UNION ALL SELECT typbasetype, depth + 1 FROM types JOIN pg_type ON oid = id WHERE typtype = 'd')
        SELECT id, depth, (SELECT typcategory FROM pg_type WHERE oid = id) FROM types ORDER BY depth DESC LIMIT 1) AS base
    WHERE indexrelid = index_id;
END $$;

-- A query for the rows next to those of `traced_rows` that are newer than the snapshot $1. The keys of those are `key0` and so on, and are NULL
-- where `null_keys` says so. $3 is the age of this transaction, and $4 that of the snapshot's oldest.
-- In a B-tree, each column has a next value in either direction among the rows with equal earlier columns. That counts unless an older row
-- has it too, which the scan would have met first. A row of this transaction counts only if `is_changed`, and the index has more than a unique column.
-- Another index has an order only by distance. If that can be a number's or a time's, each row counts that shares another key.
CREATE OR REPLACE FUNCTION muster.format_neighbor_query(index_id oid, null_keys boolean[]) RETURNS text
LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan AS $$
BEGIN
    RETURN (
        WITH operands AS MATERIALIZED (SELECT * FROM muster.list_index_operands(index_id)),
        comparisons AS MATERIALIZED (
            SELECT number, strategy, operand, operator, is_ordered, CASE
                       WHEN null_keys[number + 1] THEN operand || CASE strategy WHEN 3 THEN ' IS NULL' ELSE ' IS NOT NULL' END
                       ELSE format('%s %s traced.key%s', operand, operator, number) END AS comparison,
                   -- The bits of indoption are DESC and NULLS FIRST.
                   (indoption[number] IN (1, 2)) = (strategy = 1) AS has_nulls_first
            FROM pg_index, operands, pg_index_column_has_property(index_id, number + 1, 'orderable') AS is_ordered,
                 LATERAL (SELECT CASE WHEN is_ordered THEN amopstrategy ELSE 3 END AS strategy, format('OPERATOR(%s.%s)', oprnamespace::regnamespace, oprname) AS operator
                          FROM pg_opclass AS class JOIN pg_amop ON (amopfamily, amoplefttype, amoprighttype) = (opcfamily, opcintype, opcintype)
                          JOIN pg_operator AS own ON own.oid = amopopr
                          WHERE class.oid = indclass[number] AND CASE WHEN is_ordered THEN amopstrategy IN (1, 3, 5) ELSE oprname = '=' END OFFSET 0) AS operators
            WHERE indexrelid = index_id)
        SELECT string_agg(query, ' UNION ALL ') FROM pg_index,
            format('FROM ONLY %s AS neighbor WHERE %s', indrelid::regclass, coalesce(pg_get_expr(indpred, indrelid), 'true')) AS source, LATERAL (
            SELECT format($sql$
                SELECT FROM (SELECT DISTINCT is_changed, %1$s FROM traced_rows) AS traced, LATERAL (
                    SELECT xmin, %2$s %3$s AND %4$s AND (age(xmin) > $3 OR traced.is_changed AND %5$L OR NOT muster.is_running_xid(xmin))
                    ORDER BY %2$s USING %6$s NULLS %7$s LIMIT 1) AS next (row_xid, key)
                WHERE CASE WHEN age(next.row_xid) <= $4 AND muster.is_after_snapshot(next.row_xid, $1)
                           THEN NOT EXISTS (SELECT %3$s AND %2$s %8$s next.key AND NOT muster.is_after_snapshot(xmin, $1)) END $sql$,
                (SELECT string_agg('key' || number, ', ') FROM operands WHERE number <= ordering.number), ordering.operand,
                concat_ws(' AND ', source, (SELECT string_agg(comparison, ' AND ') FROM comparisons WHERE number < ordering.number AND strategy = 3)),
                bound.comparison, indnkeyatts > 1 OR NOT indisunique, ordering.operator, CASE WHEN ordering.has_nulls_first THEN 'FIRST' ELSE 'LAST' END,
                (SELECT operator FROM comparisons WHERE (number, strategy) = (ordering.number, 3)))
            FROM comparisons AS ordering JOIN comparisons AS bound ON (bound.number, bound.strategy) = (ordering.number, 6 - ordering.strategy)
            WHERE ordering.strategy <> 3
            UNION ALL
            SELECT format('SELECT FROM traced_rows AS traced WHERE EXISTS (
                               SELECT %s AND (%s) AND muster.is_after_snapshot(xmin, $1) AND (traced.is_changed OR NOT muster.is_running_xid(xmin)) OFFSET 0)',
                          source, (SELECT coalesce(string_agg(comparison, ' OR '), 'true') FROM comparisons WHERE number <> operands.number))
            FROM operands WHERE category IN ('N', 'D', 'T') AND pg_index_column_has_property(index_id, number + 1, 'distance_orderable')) AS queries (query)
        WHERE indexrelid = index_id);
END $$;

-- Whether a row with the `versions` of a trace has a neighbor in one of `index_ids` that is newer than the trace's `snapshot`. A row
-- that the trace has changed is only found if the run has not, and may then have changed a phantom. If an index cannot be read, all rows are neighbors.
CREATE OR REPLACE FUNCTION muster.has_new_neighbor(versions jsonb, snapshot pg_snapshot, index_ids oid[]) RETURNS boolean
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET row_security = off SET plan_cache_mode = force_generic_plan AS $$
DECLARE
    searched record;
    null_keys boolean[];
    query text;
    is_found boolean;
BEGIN
    PERFORM muster.check_node_role();
    IF index_ids = '{}' OR NOT muster.has_later_commit(snapshot) THEN
        RETURN false;
    END IF;
    FOR searched IN
        SELECT index_id, id::regclass AS table_id, null_tests, (
            SELECT string_agg(format('SELECT %s, ctid = ANY (%L) AS is_changed FROM ONLY %s WHERE %s', keys, coalesce(changed_tids, '{}'), id::regclass,
                                     concat_ws(' AND ', '(' || condition || ')', pg_get_expr(indpred, indrelid))), ' UNION ALL ')
            -- The sum of a whole table's xids has its phantoms.
            FROM unnest(array_remove(conditions, 'true') || CASE WHEN changed_tids IS NOT NULL THEN ARRAY[format('ctid = ANY (%L)', changed_tids)] END) AS condition) AS rows_sql
        FROM unnest(index_ids) AS index_id JOIN pg_index ON indexrelid = index_id
        JOIN jsonb_to_recordset(versions) AS tables (id oid, conditions text[], changed_tids tid[]) ON id = indrelid, LATERAL (
            SELECT string_agg(format('%s AS key%s', operand, number), ', '), string_agg(format('num_nulls(key%s) = 1', number), ', ' ORDER BY number)
            FROM muster.list_index_operands(index_id)) AS operands (keys, null_tests)
    LOOP
        CONTINUE WHEN searched.rows_sql IS NULL;
        BEGIN
            FOR null_keys IN EXECUTE format('SELECT DISTINCT ARRAY[%s] FROM (%s) AS traced', searched.null_tests, searched.rows_sql) LOOP
                query := muster.format_neighbor_query(searched.index_id, null_keys);
                EXIT WHEN query IS NULL;
                EXECUTE format('WITH traced_rows AS MATERIALIZED (SELECT * FROM (%s) AS traced WHERE ARRAY[%s] = $2) SELECT EXISTS (%s)',
                               searched.rows_sql, searched.null_tests, query)
                INTO is_found USING snapshot, null_keys, age(pg_current_xact_id()::xid), age(pg_snapshot_xmin(snapshot)::xid);
                EXIT WHEN is_found;
            END LOOP;
        EXCEPTION WHEN syntax_error_or_access_rule_violation OR data_exception THEN
            EXECUTE format('SELECT EXISTS (SELECT FROM ONLY %s WHERE muster.is_after_snapshot(xmin, $1) AND NOT muster.is_running_xid(xmin))', searched.table_id)
            INTO is_found USING snapshot;
        END;
        IF is_found THEN
            RETURN true;
        END IF;
    END LOOP;
    RETURN false;
END $$;

-- The indexes that the write has scanned since `old_counters`, unless the keys of its statements and its foreign keys account for
-- all scans of their table.
CREATE OR REPLACE FUNCTION muster.list_searched_indexes(mutation_id bigint, arguments text[], old_counters jsonb) RETURNS oid[]
LANGUAGE plpgsql SET plan_cache_mode = force_generic_plan AS $$
DECLARE
    target_ids oid[] := ARRAY(SELECT target.table_id FROM muster.find_mutation(mutation_id), muster.list_keyed_targets(statements, arguments) AS target);
BEGIN
    RETURN ARRAY(
        SELECT unnest(array_agg(id) FILTER (WHERE id <> table_id)) FROM muster.list_accesses(old_counters) WHERE scans > 0 GROUP BY table_id
        HAVING CASE WHEN sum(scans) > cardinality(array_positions(target_ids, table_id))
                    THEN sum(scans) > cardinality(array_positions(target_ids, table_id)) + muster.count_reference_checks(mutation_id, arguments, table_id) END);
END $$;
