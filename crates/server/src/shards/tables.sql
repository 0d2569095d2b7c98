-- Describes the application's tables for layout.rs. A partitioned table stands for its partitions. Names are quoted.
WITH sequence_uses AS MATERIALIZED (SELECT * FROM muster.list_sequence_uses()),
relations AS MATERIALIZED (
    SELECT c.oid, coalesce(pg_partition_root(c.oid), c.oid) AS root_id, format('%I.%I', nspname, relname) AS name, relkind,
           CASE WHEN relispartition THEN ARRAY(
               WITH RECURSIVE tree (id) AS (SELECT c.oid UNION ALL SELECT inhrelid FROM tree JOIN pg_inherits ON inhparent = id)
               SELECT id::bigint FROM tree) END AS partition_ids
    FROM pg_class AS c JOIN pg_namespace ON pg_namespace.oid = relnamespace
    WHERE c.oid >= 16384 AND relkind IN ('r', 'p') AND relpersistence <> 't' AND nspname <> 'muster')
SELECT jsonb_build_object(
    'name', own.name,
    'is_partitioned', relkind = 'p',
    'columns', ARRAY(
        SELECT jsonb_strip_nulls(jsonb_build_object(
            'name', quote_ident(attname), 'type_name', format_type(atttypid, atttypmod), 'is_generated', attgenerated <> '',
            'virtual_expression', (SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE (adrelid, adnum, attgenerated) = (attrelid, attnum, 'v'))))
        FROM pg_attribute WHERE attrelid = own.oid AND attnum > 0 AND NOT attisdropped ORDER BY attname),
    'primary_key', ARRAY(
        SELECT quote_ident(attname) FROM pg_constraint, unnest(conkey) WITH ORDINALITY AS key (number, index), pg_attribute
        WHERE conrelid = own.oid AND contype = 'p' AND (attrelid, attnum) = (conrelid, number) ORDER BY index),
    'key_collations', (
        SELECT concat(array_agg(md5(CASE collprovider
            WHEN 'd' THEN to_jsonb(d) - '{oid,datname,datdba,datfrozenxid,datminmxid,dattablespace,datacl,datconnlimit,dathasloginevt}'::text[]
            ELSE to_jsonb(c) - '{oid,collnamespace,collowner}'::text[] END::text) ORDER BY attname))
        FROM pg_constraint JOIN pg_attribute ON attrelid = conrelid AND attnum = ANY (conkey) JOIN pg_collation AS c ON c.oid = attcollation,
             pg_database AS d WHERE conrelid = own.oid AND contype = 'p' AND datname = current_database()),
    'foreign_keys', ARRAY(
        SELECT jsonb_build_object(
            'name', conname, 'table_name', (pg_identify_object('pg_class'::regclass, parent.root_id, 0)).identity,
            'is_validated', convalidated, 'is_deferrable', condeferrable,
            'partition_ids', child.partition_ids, 'referenced_partition_ids', parent.partition_ids, 'columns', ARRAY(
                SELECT ARRAY[quote_ident(child.attname), quote_ident(parent.attname)]
                FROM unnest(conkey, confkey) AS pair (child_number, parent_number), pg_attribute AS child, pg_attribute AS parent
                WHERE (child.attrelid, child.attnum, parent.attrelid, parent.attnum) = (conrelid, child_number, confrelid, parent_number)))
        FROM pg_constraint JOIN relations AS child ON child.oid = conrelid JOIN relations AS parent ON parent.oid = confrelid
        WHERE child.root_id = own.oid AND contype = 'f' AND conparentid = 0 ORDER BY conname),
    -- An unqualified column is that of `other`, or of `own` in a subquery.
    'deferrable_constraints', ARRAY(
        SELECT jsonb_build_object('name', conname, 'conflict', format(
            '%1$s AND EXISTS (SELECT FROM %2$s AS other WHERE (other.tableoid, other.ctid) <> (own.tableoid, own.ctid) AND %3$s AND %4$s)
             AND (SELECT %4$s FROM (SELECT own.*) AS new)',
            coalesce('own.tableoid = ANY (' || quote_literal(member.partition_ids) || ')', 'true'),
            CASE member.relkind WHEN 'r' THEN 'ONLY ' ELSE '' END || member.name,
            (SELECT string_agg(format(
                        CASE WHEN indnullsnotdistinct THEN '(%1$s OPERATOR(%2$s.%3$s) %4$s OR num_nulls(%1$s, %4$s) = 2)' ELSE '%s OPERATOR(%s.%s) %s' END,
                        '(' || expression || ')', oprnamespace::regnamespace, oprname, format('(SELECT %s FROM (SELECT own.*) AS new)', expression)), ' AND ')
             FROM generate_series(1, indnkeyatts) AS number, pg_get_indexdef(conindid, number, false) AS expression, pg_operator
             WHERE pg_operator.oid = coalesce(conexclop[number], (
                 SELECT amopopr FROM pg_opclass JOIN pg_amop ON (amopfamily, amoplefttype, amoprighttype, amopstrategy) = (opcfamily, opcintype, opcintype, 3)
                 WHERE pg_opclass.oid = indclass[number - 1]))),
            coalesce(pg_get_expr(indpred, indrelid), 'true')))
        FROM pg_constraint JOIN relations AS member ON member.oid = conrelid JOIN pg_index ON indexrelid = conindid
        WHERE member.root_id = own.oid AND contype IN ('p', 'u', 'x') AND condeferrable AND conparentid = 0 ORDER BY conname),
    'replica_hook', (
        SELECT min(hook) FROM relations AS member, LATERAL (
            SELECT 'trigger ' || quote_ident(tgname) FROM pg_trigger JOIN pg_proc ON pg_proc.oid = tgfoid
            WHERE tgrelid = member.oid AND tgenabled IN ('A', 'R') AND tgtype & (4 | 8) <> 0 AND pronamespace <> 'muster'::regnamespace
            UNION ALL SELECT 'rule ' || quote_ident(rulename) FROM pg_rewrite
            WHERE ev_class = member.oid AND ev_enabled IN ('A', 'R') AND ev_type = '4') AS hooks (hook)
        WHERE member.root_id = own.oid),
    'sequences', ARRAY(
        SELECT jsonb_build_object(
            'name', (pg_identify_object('pg_class'::regclass, seqrelid, 0)).identity, 'column', quote_ident(attname),
            'is_ascending', seqincrement > 0, 'start', seqstart, 'end', CASE WHEN seqincrement > 0 THEN seqmax ELSE seqmin END,
            'expression', CASE WHEN NOT are_direct OR typcategory <> 'N' THEN pg_get_expr(adbin, adrelid) END)
        FROM (SELECT sequence_id, column_number, bool_and(is_direct) AS are_direct FROM sequence_uses WHERE table_id = own.oid GROUP BY 1, 2) AS uses
        JOIN pg_sequence ON seqrelid = sequence_id
        JOIN pg_attribute ON (attrelid, attnum) = (own.oid, column_number) JOIN pg_type ON pg_type.oid = atttypid
        LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum)
        WHERE (typcategory = 'N' OR adbin IS NOT NULL)
          AND EXISTS (SELECT FROM muster.list_unique_indexes(own.oid) AS numbers WHERE attnum = ANY (numbers))
        -- A function or a trigger can fill a unique integer column from a sequence that no default names.
        UNION ALL SELECT jsonb_build_object(
            'name', (pg_identify_object('pg_class'::regclass, seqrelid, 0)).identity, 'column', quote_ident(attname),
            'is_ascending', seqincrement > 0, 'start', seqstart, 'end', CASE WHEN seqincrement > 0 THEN seqmax ELSE seqmin END, 'is_possible_source', true)
        FROM pg_sequence JOIN pg_class AS c ON c.oid = seqrelid, pg_attribute AS key
        WHERE relpersistence <> 't' AND relnamespace <> 'muster'::regnamespace AND has_sequence_privilege(seqrelid, 'SELECT')
          AND attrelid = own.oid AND ARRAY[attnum] IN (SELECT muster.list_unique_indexes(own.oid))
          AND muster.get_integer_limit(key) IS NOT NULL AND NOT muster.is_reference(key)
          AND NOT EXISTS (SELECT FROM sequence_uses WHERE sequence_id = seqrelid OR (table_id, column_number) = (attrelid, attnum))))
FROM relations AS own
WHERE own.oid = root_id AND NOT EXISTS (SELECT FROM pg_depend WHERE (classid, objid, deptype) = ('pg_class'::regclass, own.oid, 'e'))
ORDER BY name
