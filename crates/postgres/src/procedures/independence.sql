-- Whether calls of a mutation that succeed as a set have the outcome of running one at a time. That
-- holds if a call can observe no row that another writes. The caller has checked that the statements
-- name their targets only as targets, so this looks for the indirect ways to read one.
-- `events` has the pg_trigger.tgtype bit of each target's statement: 4 INSERT, 8 DELETE, 16 UPDATE.
-- `keys` has a JSON array of the columns of each target's primary key, as it was compiled.
CREATE OR REPLACE FUNCTION muster.check_independence(
    targets regclass[], events integer[], keys jsonb[], words name[])
RETURNS boolean LANGUAGE plpgsql VOLATILE SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    RETURN NOT EXISTS (
        SELECT FROM unnest(targets, events, keys) AS target (id, event, key)
        JOIN pg_class AS c ON c.oid = id
        WHERE relkind <> 'r' OR relhasrules
           -- Without that key, a call that affects two rows could hide one that affects none.
           OR (SELECT key @> jsonb_agg(attname) FROM pg_constraint
               JOIN pg_attribute ON attrelid = conrelid AND attnum = ANY (conkey)
               WHERE conrelid = id AND contype = 'p') IS NOT TRUE
           OR EXISTS (SELECT FROM pg_inherits WHERE id IN (inhrelid, inhparent))
           -- The only harmless triggers check a foreign key to or from a table that is not written.
           OR EXISTS (SELECT FROM pg_trigger WHERE tgrelid = id AND tgtype & event <> 0 AND tgfoid <> 'muster.record_deletion'::regproc
                      AND (NOT tgisinternal OR event = 8 OR tgconstrrelid = ANY (targets)))
           -- One update could take a unique value that a later one gives up.
           OR event = 16 AND EXISTS (SELECT FROM pg_index WHERE indrelid = id
                                     AND (indisunique AND NOT indisprimary OR indisexclusion))
           -- Rows could read a sequence or a clock in another order.
           OR event = 4 AND EXISTS (
               SELECT FROM pg_attribute JOIN pg_type AS t ON t.oid = atttypid
               LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum)
               WHERE attrelid = id AND (attidentity <> '' OR EXISTS (
                   SELECT FROM regexp_matches(
                       coalesce(pg_get_expr(adbin, adrelid), typdefault), '(\w+)"?\(', 'g') AS call
                   JOIN pg_proc ON proname = call[1]::name
                   WHERE provolatile = 'v' AND proname !~ 'random|uuid.*v4')))
    ) AND NOT EXISTS (
        SELECT FROM pg_class AS c
        WHERE relname = ANY (words) AND (relkind IN ('v', 'f') OR relrowsecurity
            -- Such a column would hide the parameter of the same name.
            OR EXISTS (SELECT FROM pg_attribute WHERE attrelid = c.oid AND attname ~ '^muster_\d'))
    ) AND NOT EXISTS (
        -- The built-in functions that run queries are volatile, except those for XML. An
        -- aggregate is marked IMMUTABLE whatever it calls.
        SELECT FROM pg_proc WHERE proname = ANY (words) AND (provolatile <> 'i' OR prokind = 'a')
        AND (provolatile = 'v' OR pronamespace <> 'pg_catalog'::regnamespace OR proname ~ 'to_xml')
    ) AND NOT EXISTS (
        -- Functions that the statements can call without naming them.
        SELECT FROM pg_depend
        JOIN pg_proc AS p ON (refclassid, refobjid) = ('pg_proc'::regclass, p.oid)
        JOIN pg_language AS l ON l.oid = prolang
        WHERE provolatile <> 'i' AND lanname NOT IN ('c', 'internal')
          AND CASE classid
              WHEN 'pg_constraint'::regclass THEN objid IN (
                  SELECT oid FROM pg_constraint WHERE conrelid = ANY (targets) OR contypid <> 0)
              WHEN 'pg_attrdef'::regclass THEN objid IN (
                  SELECT oid FROM pg_attrdef WHERE adrelid = ANY (targets))
              ELSE classid IN ('pg_operator'::regclass, 'pg_cast'::regclass, 'pg_type'::regclass) END);
END $$;

-- IMMUTABLE makes the planner evaluate a call once. DDL on a table that the call names as a regclass
-- constant, or on anything else that the calling statement uses, discards that plan, and the volatile
-- function then reads the catalogs in a new snapshot.
CREATE OR REPLACE FUNCTION muster.are_calls_independent(
    events integer[], keys jsonb[], words name[], VARIADIC targets regclass[])
RETURNS boolean LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN
    RETURN muster.check_independence(targets, events, keys, words);
END $$;

