-- Describes the application's tables for layout.rs. A partitioned table stands for its partitions. Names are quoted.
WITH sequence_uses AS MATERIALIZED (SELECT * FROM muster.list_sequence_uses())
SELECT jsonb_build_object(
    'name', format('%I.%I', nspname, relname),
    'is_partitioned', relkind = 'p',
    'columns', ARRAY(
        SELECT jsonb_build_object('name', quote_ident(attname), 'type_name', format_type(atttypid, atttypmod), 'is_generated', attgenerated <> '')
        FROM pg_attribute WHERE attrelid = own.oid AND attnum > 0 AND NOT attisdropped ORDER BY attname),
    'primary_key', ARRAY(
        SELECT quote_ident(attname) FROM pg_constraint, unnest(conkey) WITH ORDINALITY AS key (number, index), pg_attribute
        WHERE conrelid = own.oid AND contype = 'p' AND (attrelid, attnum) = (conrelid, number) ORDER BY index),
    'foreign_keys', ARRAY(
        SELECT jsonb_build_object('name', conname, 'table_name', (pg_identify_object('pg_class'::regclass, confrelid, 0)).identity, 'columns', ARRAY(
            SELECT ARRAY[quote_ident(child.attname), quote_ident(parent.attname)]
            FROM unnest(conkey, confkey) AS pair (child_number, parent_number), pg_attribute AS child, pg_attribute AS parent
            WHERE (child.attrelid, child.attnum, parent.attrelid, parent.attnum) = (conrelid, child_number, confrelid, parent_number)))
        FROM pg_constraint WHERE conrelid = own.oid AND contype = 'f' AND conparentid = 0 AND convalidated ORDER BY conname),
    'sequences', ARRAY(
        SELECT DISTINCT jsonb_build_object(
            'name', (pg_identify_object('pg_class'::regclass, seqrelid, 0)).identity, 'column', quote_ident(attname),
            'is_ascending', seqincrement > 0, 'end', CASE WHEN seqincrement > 0 THEN seqmax ELSE seqmin END)
        FROM sequence_uses JOIN pg_sequence ON seqrelid = sequence_id
        JOIN pg_attribute ON (attrelid, attnum) = (table_id, column_number) JOIN pg_type ON pg_type.oid = atttypid
        WHERE table_id = own.oid AND is_direct AND typcategory = 'N'
          AND EXISTS (SELECT FROM muster.list_unique_indexes(own.oid) AS numbers WHERE attnum = ANY (numbers))))
FROM pg_class AS own JOIN pg_namespace ON pg_namespace.oid = relnamespace
WHERE own.oid >= 16384 AND relkind IN ('r', 'p') AND relpersistence <> 't' AND NOT relispartition AND nspname <> 'muster'
  AND NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = ('pg_class'::regclass, own.oid, 'e'))
ORDER BY nspname, relname
