-- A restore sets sequences and counters back, so a replayed insert can get the key that a lost row had, and that a later
-- write names. Its row counts as older than that write only if it has used no counter, or if each of its keys is
-- given, random or from an advanced sequence.

-- The column numbers of each unique index of a table.
CREATE OR REPLACE FUNCTION muster.list_unique_indexes(table_id oid) RETURNS SETOF smallint[] LANGUAGE sql STABLE AS $$
    SELECT array_agg(attnum) FROM pg_index JOIN pg_attribute ON attrelid = indrelid AND attnum > 0
    WHERE indrelid = table_id AND indisunique
      AND (attnum = ANY (indkey[0 : indnkeyatts - 1]) OR strpos(indexprs::text, format(':varattno %s ', attnum)) > 0)
    GROUP BY indexrelid
$$;

-- The columns that own a sequence or have it in their default. `is_direct` says that the default does not compute with its value.
CREATE OR REPLACE FUNCTION muster.list_sequence_uses()
RETURNS TABLE (sequence_id oid, table_id oid, column_number integer, is_direct boolean) LANGUAGE sql STABLE AS $$
    SELECT objid, refobjid, refobjsubid, true FROM pg_depend JOIN pg_sequence ON seqrelid = objid
    WHERE classid = 'pg_class'::regclass AND refclassid = classid AND deptype IN ('a', 'i') AND refobjsubid > 0
    UNION ALL
    SELECT refobjid, adrelid, adnum,
           -- Without its table, the expression of a generated column cannot be printed.
           CASE WHEN strpos(adbin::text, '{VAR ') = 0 THEN pg_get_expr(adbin, 0) = format('nextval(%L::regclass)', refobjid::regclass) ELSE false END
    FROM pg_attrdef JOIN pg_depend ON (classid, objid) = ('pg_attrdef'::regclass, pg_attrdef.oid)
    JOIN pg_sequence ON (refclassid, refobjid) = ('pg_class'::regclass, seqrelid)
$$;

-- The sequence whose values `key` gets as they are. A partition has those of its root.
CREATE OR REPLACE FUNCTION muster.find_column_sequence(key pg_attribute) RETURNS oid LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN (
        SELECT min(sequence_id) FROM pg_attribute JOIN muster.list_sequence_uses() ON (table_id, column_number) = (attrelid, attnum)
        WHERE attrelid = coalesce(pg_partition_root(key.attrelid)::oid, key.attrelid) AND attname = key.attname
          AND (atthasdef OR attidentity <> '') HAVING bool_and(is_direct));
END $$;

CREATE OR REPLACE FUNCTION muster.is_reference(key pg_attribute) RETURNS boolean LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN EXISTS (SELECT FROM pg_constraint WHERE conrelid = key.attrelid AND contype = 'f' AND key.attnum = ANY (conkey));
END $$;

-- Whether `muster restore` has advanced the sequence past the values of the history of `lost_write`.
CREATE OR REPLACE FUNCTION muster.is_sequence_advanced(sequence_id oid, lost_write jsonb) RETURNS boolean
LANGUAGE plpgsql STABLE SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    PERFORM muster.check_node_role();
    RETURN (SELECT (pg_sequence_last_value(sequence_id)::numeric - last_value) * seqincrement >= 0
            FROM muster.advanced_sequences JOIN pg_sequence ON seqrelid = id
            WHERE id = sequence_id AND advanced_at_us > (lost_write -> 'known_at_us')::bigint) IS TRUE;
EXCEPTION WHEN insufficient_privilege THEN
    RETURN false;
END $$;

-- Whether a key in `table_id` may be from a counter: a sequence, or a table that the write both reads and changes. ON CONFLICT
-- on `table_id` itself comes after the key is chosen. `tables` is the result of muster.list_used_tables.
CREATE OR REPLACE FUNCTION muster.may_use_counter(table_id oid, tables jsonb, lost_write jsonb) RETURNS boolean LANGUAGE plpgsql STABLE SET plan_cache_mode = force_generic_plan AS $$
BEGIN
    RETURN EXISTS (
        SELECT FROM jsonb_to_recordset(tables) AS used (id oid, inserted bigint, updated bigint, deleted bigint, scans bigint, is_locked boolean)
        WHERE CASE WHEN EXISTS (SELECT FROM pg_sequence WHERE seqrelid = id) THEN NOT muster.is_sequence_advanced(id, lost_write)
                   WHEN id = table_id THEN is_locked ELSE inserted + updated + deleted > 0 AND scans > 0 END);
END $$;

-- The numbers and texts of a table's unique indexes that a counter or a sequence could issue a second time since `lost_write`.
CREATE OR REPLACE FUNCTION muster.list_reissuable_columns(table_id oid, lost_write jsonb) RETURNS name[] LANGUAGE plpgsql STABLE AS $$
BEGIN
    RETURN ARRAY(
        SELECT attname FROM pg_attribute AS key JOIN pg_type ON pg_type.oid = atttypid
        WHERE attrelid = table_id AND attnum = ANY (ARRAY(SELECT unnest(numbers) FROM muster.list_unique_indexes(table_id) AS numbers))
          AND CASE WHEN typcategory IN ('N', 'S') AND NOT muster.is_reference(key)
                   THEN NOT muster.is_sequence_advanced(muster.find_column_sequence(key), lost_write) END);
END $$;

-- The values that an insert takes from its `arguments` and from constants, by column.
CREATE OR REPLACE FUNCTION muster.list_inserted_values(statement jsonb, arguments text[]) RETURNS jsonb LANGUAGE sql IMMUTABLE AS $$
    SELECT statement -> 'inserted_constants'
        || muster.create_key(jsonb_build_object('key', jsonb_strip_nulls(statement -> 'inserted')), arguments)
$$;

-- Whether the reissuable columns of all `inserted_count` new rows of a table have the values that `statements` give them.
CREATE OR REPLACE FUNCTION muster.has_given_keys(table_id oid, inserted_count bigint, statements jsonb, arguments text[], lost_write jsonb)
RETURNS boolean LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET row_security = off SET plan_cache_mode = force_generic_plan AS $$
DECLARE
    key_columns name[];
    condition text;
    given_count bigint;
BEGIN
    PERFORM muster.check_node_role();
    key_columns := CASE WHEN inserted_count > 0 THEN muster.list_reissuable_columns(table_id, lost_write) ELSE '{}' END;
    -- The elements of an argument give the keys, unless a trigger replaces them or adds rows.
    IF key_columns = '{}' OR NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = table_id AND tgtype & 7 = 7) AND inserted_count <= (
        SELECT sum(muster.count_elements(statement, arguments)) FROM jsonb_array_elements(statements) AS statement
        WHERE to_regclass(statement ->> 'table') IN (table_id, pg_partition_root(table_id)) AND statement ->> 'action' = 'Insert'
        HAVING bool_and((statement -> 'element_columns' ?& key_columns::text[]) IS TRUE))
    THEN
        RETURN true;
    END IF;
    -- A trigger can replace a value, so the rows are read. A visible version whose transaction is running is this one's.
    SELECT string_agg((SELECT '(' || string_agg(quote_ident(key) || coalesce(' = ' || quote_literal(value), ' IS NULL'), ' AND ') || ')'
                       FROM jsonb_each_text(inserted_values) WHERE key = ANY (key_columns) OR key = ANY (unique_columns)), ' OR ')
    INTO condition FROM jsonb_array_elements(statements) AS statement, muster.list_inserted_values(statement, arguments) AS inserted_values,
        LATERAL (SELECT array_agg(attname) FROM muster.list_unique_indexes(table_id) AS numbers
                 JOIN pg_attribute ON attrelid = table_id AND attnum = ANY (numbers)) AS indexed (unique_columns)
    WHERE to_regclass(statement ->> 'table') IN (table_id, pg_partition_root(table_id)) AND inserted_values ?& key_columns::text[];
    EXECUTE format(
        'SELECT count(*) FROM ONLY %s WHERE (%s) AND CASE WHEN age(xmin) BETWEEN -1000000 AND age(pg_current_xact_id()::xid)
         THEN pg_xact_status(muster.extend_xid(xmin)::text::xid8) = ''in progress'' END', table_id::regclass, coalesce(condition, 'false'))
    INTO given_count;
    RETURN given_count >= inserted_count;
EXCEPTION WHEN insufficient_privilege OR data_exception OR undefined_function THEN
    RETURN false;
END $$;
