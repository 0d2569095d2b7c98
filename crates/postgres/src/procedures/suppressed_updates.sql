-- A row count omits a row that suppress_redundant_updates_trigger leaves unchanged, although it has passed the statement's guard. Such a
-- statement runs under EXPLAIN ANALYZE, which reports the calls of each trigger. Any other trigger that returns NULL still refuses its row.

-- The `name` of that trigger for `statement`, with the `next_name` of the BEFORE trigger that follows it. It is NULL without one,
-- or unless both fire for each updated row.
CREATE OR REPLACE FUNCTION muster.describe_suppression(statement jsonb) RETURNS jsonb LANGUAGE plpgsql STABLE AS $$
DECLARE
    table_id oid := to_regclass(statement ->> 'table');
BEGIN
    RETURN (
        SELECT jsonb_strip_nulls(jsonb_build_object('name', tgname, 'next_name', next_name)) FROM (
            SELECT tgname, tgfoid, is_constant, lead(tgname) OVER names AS next_name, lead(is_constant, 1, true) OVER names AS is_next_constant
            FROM pg_trigger, LATERAL (SELECT tgqual IS NULL AND cardinality(tgattr::smallint[]) = 0 AND tgenabled IN ('O', 'A')) AS kinds (is_constant)
            -- The bits are ROW, BEFORE and UPDATE.
            WHERE tgrelid = table_id AND tgtype & 19 = 19 AND tgenabled <> 'D' WINDOW names AS (ORDER BY tgname)) AS triggers
        WHERE tgfoid = 'pg_catalog.suppress_redundant_updates_trigger'::regproc AND is_constant AND is_next_constant AND statement -> 'updated' <> '[]'
          AND NOT EXISTS (SELECT FROM pg_class WHERE oid = table_id AND (relkind <> 'r' OR relhasrules OR relhassubclass))
        LIMIT 1);
END $$;

-- The SQL that explains `sql`, which is that of `statement`. It leaves a JSON array in the setting muster.returned_rows, with the row
-- count, the written rows if `returns_rows`, and the hash of the keys.
CREATE OR REPLACE FUNCTION muster.format_explained_statement(statement jsonb, sql text, returns_rows boolean) RETURNS text LANGUAGE plpgsql AS $$
DECLARE
    key_sql text := (SELECT string_agg(format('%I.%I', statement ->> 'alias', own), ', ') FROM unnest(muster.list_returned_key(statement)) AS own);
BEGIN
    RETURN format(
        'EXPLAIN (ANALYZE, TIMING off, COSTS off, FORMAT json) WITH muster_rows AS (%s %s)
         SELECT pg_catalog.set_config(''muster.returned_rows'', jsonb_build_array(count(*), %s, %s)::text, true) FROM muster_rows AS %I',
        sql, CASE WHEN statement -> 'has_returning_clause' = 'true' THEN NULL
                  WHEN returns_rows THEN format('RETURNING %I.*', statement ->> 'alias') ELSE 'RETURNING ' || coalesce(key_sql, '1') END,
        CASE WHEN returns_rows THEN format('jsonb_agg(%I.*)', statement ->> 'alias') ELSE 'NULL' END,
        coalesce('bit_xor(hashtextextended(ROW(' || key_sql || ')::text COLLATE "C", 0))', 'NULL'), statement ->> 'alias');
END $$;
