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

-- A query for the xids of the rows next to the row `traced` in a B-tree: for each column, the next one in either direction
-- among those with equal earlier columns. It is NULL for another kind of index, and ends at a column that is an expression.
-- A row of this transaction counts only if `traced.is_changed`, and the index has more than a unique column.
CREATE OR REPLACE FUNCTION muster.format_neighbor_query(index_id oid) RETURNS text LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan AS $$
BEGIN
    RETURN (
        WITH comparisons AS MATERIALIZED (
            SELECT number, amopstrategy AS strategy, operand, operator, format('%s %s (traced.source).%I', operand, operator, attname) AS comparison,
                   -- The bits of indoption are DESC and NULLS FIRST.
                   (indoption[number] IN (1, 2)) = (amopstrategy = 1) AS has_nulls_first
            FROM pg_index, generate_series(0, indnkeyatts - 1) AS number,
                 LATERAL (SELECT attname FROM pg_attribute WHERE (attrelid, attnum) = (indrelid, indkey[number]) OFFSET 0) AS attribute,
                 LATERAL (SELECT amopstrategy, format('OPERATOR(%s.%s)', oprnamespace::regnamespace, oprname) AS operator
                          FROM pg_opclass AS class JOIN pg_am AS method ON method.oid = opcmethod
                          JOIN pg_amop ON (amopfamily, amoplefttype, amoprighttype) = (opcfamily, opcintype, opcintype) JOIN pg_operator AS own ON own.oid = amopopr
                          WHERE class.oid = indclass[number] AND amname = 'btree' AND amopstrategy IN (1, 3, 5) OFFSET 0) AS operators,
                 concat(quote_ident(attname), ' COLLATE ' || nullif(indcollation[number], 0)::regcollation) AS operand
            WHERE indexrelid = index_id AND 0 <> ALL (indkey[0 : number]))
        SELECT string_agg(format(
            '(SELECT xmin FROM ONLY %s AS neighbor WHERE %s AND (traced.is_changed AND %L OR NOT muster.is_running_xid(xmin)) ORDER BY %s USING %s NULLS %s LIMIT 1)',
            indrelid::regclass, concat_ws(' AND ', pg_get_expr(indpred, indrelid), bound.comparison, (
                SELECT string_agg(comparison, ' AND ') FROM comparisons WHERE number < ordering.number AND strategy = 3)),
            indnkeyatts > 1 OR NOT indisunique, ordering.operand, ordering.operator, CASE WHEN ordering.has_nulls_first THEN 'FIRST' ELSE 'LAST' END), ' UNION ALL ')
        FROM pg_index, comparisons AS ordering JOIN comparisons AS bound ON (bound.number, bound.strategy) = (ordering.number, 6 - ordering.strategy)
        WHERE indexrelid = index_id AND ordering.strategy <> 3);
END $$;

-- Whether a row with the `versions` of a trace has a neighbor in one of `index_ids` that is newer than the trace's `snapshot`. A row
-- that the trace has changed is only found if the run has not, and may then have changed a phantom.
CREATE OR REPLACE FUNCTION muster.has_new_neighbor(versions jsonb, snapshot pg_snapshot, index_ids oid[]) RETURNS boolean
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET row_security = off SET plan_cache_mode = force_generic_plan AS $$
DECLARE
    query text;
    is_found boolean;
BEGIN
    PERFORM muster.check_node_role();
    FOR query IN
        SELECT (SELECT 'SELECT EXISTS (SELECT FROM (' || string_agg(format(
                    'SELECT own.*::%2$s AS source, ctid = ANY (%1$L) AS is_changed FROM ONLY %2$s AS own WHERE %3$s',
                    coalesce(changed_tids, '{}'), id::regclass, condition), ' UNION ALL ')
                    || ') AS traced, LATERAL (' || muster.format_neighbor_query(indexrelid) || ') AS neighbors (row_xid) WHERE muster.is_after_snapshot(row_xid, $1))'
                -- The sum of a whole table's xids has its phantoms.
                FROM unnest(array_remove(conditions, 'true') || CASE WHEN changed_tids IS NOT NULL THEN ARRAY[format('ctid = ANY (%L)', changed_tids)] END) AS condition)
        FROM unnest(index_ids) AS index_id JOIN pg_index ON indexrelid = index_id
        JOIN jsonb_to_recordset(versions) AS tables (id oid, conditions text[], changed_tids tid[]) ON id = indrelid
    LOOP
        CONTINUE WHEN query IS NULL;
        EXECUTE query INTO is_found USING snapshot;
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
