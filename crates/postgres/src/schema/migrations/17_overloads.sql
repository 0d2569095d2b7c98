-- The SQL of the catalog, and the overloads that it was compiled for.
ALTER TABLE muster.catalogs ADD source jsonb;

-- `version` changes with the facts and the storage. Without the event triggers, nothing observes
-- DDL that is undone before the next poll, so it also has the `history` of the catalog rows.
CREATE OR REPLACE VIEW muster.table_states AS
WITH conflicts AS MATERIALIZED (TABLE muster.identity_conflicts),
triggers AS (
    -- From version 17 on, a setting of the server, a database or a role can disable them.
    SELECT count(*) = 2 AND current_setting('event_triggers', true) IS DISTINCT FROM 'off' AND NOT EXISTS (
               SELECT FROM pg_db_role_setting, unnest(setconfig) AS setting
               WHERE setting ~* '^event_triggers=(of|f|n|0)') AS are_enabled,
           string_agg(xmin::text, ' ' ORDER BY evtname) AS history
    FROM pg_event_trigger WHERE evtname IN ('muster_ddl', 'muster_repair') AND evtenabled = 'A'),
-- PostgreSQL does not record which functions, operators and types a function uses, so a change to
-- any counts. A device gets a composite value through a function too.
functions AS (
    SELECT ARRAY[count(*), sum(xmin::text::bigint)] AS version FROM (
        SELECT p.xmin FROM pg_proc AS p JOIN pg_namespace AS n ON n.oid = pronamespace
        WHERE p.oid >= 16384 AND nspname !~ '^(muster$|pg_temp)' AND prorettype <> 'trigger'::regtype
        UNION ALL SELECT a.xmin FROM pg_attribute AS a JOIN pg_class AS c ON c.oid = attrelid
        WHERE c.oid >= 16384 AND attnum > 0 AND (relkind = 'c' OR c.oid IN (
            -- A table's row type counts if it is the type of a column.
            SELECT typrelid FROM pg_type WHERE oid >= 16384 AND typtype = 'c' AND EXISTS (
                SELECT FROM pg_depend WHERE refclassid = 'pg_type'::regclass AND refobjid IN (pg_type.oid, typarray)
                AND classid = 'pg_class'::regclass AND objsubid > 0)))
        UNION ALL SELECT xmin FROM pg_type WHERE oid >= 16384 AND typtype = 'd'
        UNION ALL SELECT xmin FROM pg_operator WHERE oid >= 16384
        UNION ALL SELECT xmin FROM pg_cast WHERE oid >= 16384
        UNION ALL SELECT xmin FROM pg_enum
        -- A re-executed query can read any view.
        UNION ALL SELECT unnest(ARRAY[r.xmin, c.xmin]) FROM pg_rewrite AS r JOIN pg_class AS c ON c.oid = ev_class JOIN pg_namespace AS n ON n.oid = relnamespace
        WHERE r.oid >= 16384 AND relkind = 'v' AND nspname !~ '^(muster$|pg_temp)'
        UNION ALL SELECT xmin FROM pg_ts_config_map UNION ALL SELECT xmin FROM pg_ts_dict) AS definitions),
-- What PostgreSQL can prefer to another operator, function or cast. Only a delegated call can use a
-- function whose name no built-in one has.
overloads AS MATERIALIZED (
    SELECT md5(string_agg(identity, ',' ORDER BY identity) FILTER (WHERE is_built_in_name)) AS version,
           md5(string_agg(identity, ',' ORDER BY identity)) AS version_with_calls
    FROM (
        SELECT concat_ws(' ', oid, proname, pronamespace), first_id < 16384 FROM (
            SELECT p.oid, proname, pronamespace, min(p.oid) OVER homonyms AS first_id, count(*) OVER homonyms
            FROM pg_proc AS p WHERE proname = ANY (ARRAY(
                SELECT proname FROM pg_proc JOIN pg_namespace AS n ON n.oid = pronamespace
                WHERE pg_proc.oid >= 16384 AND nspname !~ '^(muster$|pg_temp)' AND pronargs > 0))
            WINDOW homonyms AS (PARTITION BY proname)) AS functions
        WHERE oid >= 16384 AND count > 1
        UNION ALL SELECT concat_ws(' ', oid, oprnamespace), true FROM pg_operator WHERE oid >= 16384
        UNION ALL SELECT oid::text, true FROM pg_cast WHERE oid >= 16384 AND castmethod = 'f'
    ) AS objects (identity, is_built_in_name)),
policy_roles AS MATERIALIZED (
    SELECT oid, rolname, rolsuper OR rolbypassrls AS is_exempt FROM pg_roles
    WHERE to_jsonb(rolname) IN (SELECT jsonb_array_elements(policy_roles) FROM muster.catalogs)),
collations AS NOT MATERIALIZED (
    SELECT c.oid, collisdeterministic, format('%s (%s)', collname, concat_ws(' ',
        coalesce(s ->> 'datlocale', s ->> 'daticulocale', s ->> 'datcollate',
                 s ->> 'colllocale', s ->> 'colliculocale', s ->> 'collcollate'),
        s ->> 'daticurules', s ->> 'collicurules')) AS name
    FROM pg_collation AS c, LATERAL (
        SELECT CASE collprovider WHEN 'd' THEN to_jsonb(d) ELSE to_jsonb(c) END
        FROM pg_database AS d WHERE datname = current_database() OFFSET 0) AS settings (s))
SELECT t.schema_name, t.table_name, storage.member_ids, all_facts AS facts,
    encode(sha256(convert_to(concat_ws(';', all_facts, storage.version, columns.version, triggers.history,
        privileges.version, publication.oid, publication.history, columns.history,
        CASE WHEN has_calls THEN (SELECT version FROM functions) END,
        -- A query can name a collation that no column has.
        (SELECT sum(hashtext(concat_ws(' ', oid, collname, collnamespace, collversion))) FROM pg_collation WHERE oid >= 16384),
        CASE WHEN NOT triggers.are_enabled THEN concat_ws(';', storage.history, keys.history,
            (SELECT xmin FROM pg_namespace WHERE oid = root.relnamespace)) END), 'UTF8')),
        'hex') AS version,
    CASE
        WHEN root.oid IS NULL THEN 'it does not exist'
        WHEN NOT storage.is_logged THEN 'it or a partition is not an ordinary logged table'
        WHEN storage.has_inheritance THEN 'it has inheritance children; use partitions instead'
        WHEN conflicts.cause IS NOT NULL THEN conflicts.cause
        WHEN root.relispartition AND EXISTS (
            SELECT FROM muster.table_members WHERE member_id = root.oid AND root_id <> root.oid)
            THEN 'a query also reads its partitioned parent; read only the parent'
        WHEN NOT storage.has_full_identity
            THEN 'it or a partition lacks REPLICA IDENTITY FULL; run muster deploy'
        WHEN publication.history IS NULL
            THEN 'it is not wholly in publication muster; run muster deploy'
    END AS problem
FROM muster.tables AS t CROSS JOIN triggers
LEFT JOIN conflicts USING (schema_name, table_name)
CROSS JOIN LATERAL (
    SELECT min(root_id) AS root_id, array_agg(c.oid ORDER BY c.oid) AS member_ids,
        string_agg(concat_ws(' ', c.oid, c.relfilenode, inheritance.xmin), ',' ORDER BY c.oid) AS version,
        string_agg(c.xmin::text, ',' ORDER BY c.oid) AS history,
        bool_and(c.relkind IN ('r', 'p') AND c.relpersistence = 'p') AS is_logged,
        bool_or(c.oid <> root_id AND NOT c.relispartition) AS has_inheritance,
        bool_and(c.relreplident = 'f') AS has_full_identity
    FROM muster.table_members AS m JOIN pg_class AS c ON c.oid = member_id
    LEFT JOIN pg_inherits AS inheritance ON inhrelid = c.oid AND inhseqno = 1
    WHERE (m.schema_name, m.table_name) = (t.schema_name, t.table_name)
) AS storage
LEFT JOIN pg_class AS root ON root.oid = storage.root_id
CROSS JOIN LATERAL (
    SELECT jsonb_object_agg(attname, jsonb_build_object(
            'type', type, 'collation', collations.name, 'is_deterministic', collisdeterministic,
            -- From version 18 on, NOT NULL can be NOT VALID.
            'is_nullable', NOT attnotnull OR EXISTS (
                SELECT FROM pg_constraint WHERE conrelid = attrelid AND contype = 'n'
                AND conkey = ARRAY[attnum] AND NOT convalidated))) AS facts,
        -- After a rolled-back savepoint, PostgreSQL before 15.20 can decode a transaction's rows with a
        -- wrong column if that transaction writes any column's catalog row. So xmin is part of this.
        string_agg(concat_ws(' ', attnum, attname, atttypid, a.xmin), ',' ORDER BY attnum) AS version,
        string_agg(concat(ARRAY(
            SELECT xmin FROM pg_enum WHERE enumtypid = (type ->> 'id')::oid ORDER BY oid)),
            ',' ORDER BY attnum) AS history
    FROM pg_attribute AS a CROSS JOIN muster.describe_type(atttypid, atttypmod) AS type
    LEFT JOIN LATERAL (SELECT * FROM collations WHERE oid = attcollation OFFSET 0) AS collations ON true
    WHERE attrelid = root.oid AND attnum > 0 AND NOT attisdropped
) AS columns
CROSS JOIN LATERAL (
    SELECT jsonb_agg(DISTINCT (
               SELECT jsonb_agg(attname ORDER BY attnum) FROM pg_attribute
               WHERE attrelid = indrelid AND attnum = ANY (indkey[0 : indnkeyatts - 1]))) AS facts,
           array_agg(indexrelid ORDER BY indexrelid) AS history
    FROM pg_index
    WHERE indrelid = root.oid AND indisunique AND indimmediate AND indisvalid
      AND indpred IS NULL AND indexprs IS NULL
) AS keys
CROSS JOIN LATERAL (
    SELECT jsonb_agg(DISTINCT jsonb_build_object(
        'referenced_table', jsonb_build_object('schema', nspname, 'name', relname),
        'columns', (SELECT jsonb_agg(ARRAY[own.attname, referenced.attname] ORDER BY own.attnum)
                    FROM unnest(conkey, confkey) AS pair (own_number, referenced_number)
                    JOIN pg_attribute AS own ON (own.attrelid, own.attnum) = (conrelid, own_number)
                    JOIN pg_attribute AS referenced
                      ON (referenced.attrelid, referenced.attnum) = (confrelid, referenced_number))))
        AS facts
    FROM pg_constraint JOIN pg_class AS c ON c.oid = confrelid
    JOIN pg_namespace AS n ON n.oid = relnamespace
    WHERE conrelid = root.oid AND contype = 'f' AND convalidated
      -- A key to a partitioned table has a copy for each partition.
      AND NOT (conparentid <> 0 AND c.relispartition)
) AS foreign_keys
-- What the table grants the roles whose policies are compiled into a query.
CROSS JOIN LATERAL (
    SELECT string_agg(concat_ws(' ', rolname, is_exempt, root.relforcerowsecurity,
        pg_has_role(r.oid, root.relowner, 'USAGE'), has_schema_privilege(r.oid, root.relnamespace, 'USAGE'),
        has_table_privilege(r.oid, root.oid, 'SELECT'),
        ARRAY(SELECT has_column_privilege(r.oid, attrelid, attnum, 'SELECT') FROM pg_attribute
              WHERE attrelid = root.oid AND attacl IS NOT NULL ORDER BY attnum),
        ARRAY(SELECT pg_has_role(r.oid, id, 'USAGE') FROM pg_policy AS p, unnest(polroles) AS id
              WHERE polrelid = root.oid AND id <> 0 ORDER BY p.oid, id)), ',' ORDER BY rolname) AS version
    FROM policy_roles AS r WHERE t.schema_name <> 'muster'
) AS privileges
CROSS JOIN LATERAL jsonb_build_object(
    'columns', coalesce(columns.facts, '{}'), 'unique_keys', coalesce(keys.facts, '[]'),
    'foreign_keys', coalesce(foreign_keys.facts, '[]'),
    'has_row_security', coalesce(root.relrowsecurity, false),
    'overload_version', (SELECT CASE WHEN has_calls THEN version_with_calls ELSE overloads.version END FROM overloads),
    -- It only makes the views reload: a fetch compares the policies that its query has compiled.
    'policy_version', CASE WHEN root.relrowsecurity THEN md5(concat(root.relacl,
        ARRAY(SELECT p FROM pg_policy AS p WHERE polrelid = root.oid ORDER BY oid),
        ARRAY(SELECT m FROM pg_auth_members AS m ORDER BY roleid, member, grantor))) END) AS all_facts
LEFT JOIN LATERAL (
    SELECT r.oid, p.xmin::text AS history
    FROM pg_publication AS p JOIN pg_publication_rel AS r ON r.prpubid = p.oid
    WHERE p.pubname = 'muster' AND r.prrelid = root.oid AND r.prqual IS NULL AND r.prattrs IS NULL
      AND p.pubinsert AND p.pubupdate AND p.pubdelete AND p.pubtruncate
      -- Until a rolling upgrade is finished, triggers report the truncations of partitions.
      AND (NOT p.pubviaroot OR to_regproc('muster.handle_truncation') IS NOT NULL AND storage.member_ids <@
           (root.oid || ARRAY(SELECT tgrelid FROM pg_trigger WHERE tgname = 'muster_truncation')))
) AS publication ON true;
