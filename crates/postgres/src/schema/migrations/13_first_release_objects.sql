-- Removes what only the nodes of 0.1.0 used. A later release has done so already, unless such a node
-- ran at its last deployment.
DROP VIEW IF EXISTS muster.previous_table_states;

DO $$
BEGIN
    IF to_regproc('muster.handle_truncation') IS NULL THEN
        RETURN;
    END IF;
    PERFORM muster.wait_for_table_users(
        ARRAY(SELECT tgrelid FROM pg_trigger WHERE tgname = 'muster_truncation'));
    DROP FUNCTION IF EXISTS muster.handle_truncation, muster.refuse_new_definitions CASCADE;
    DROP FUNCTION IF EXISTS muster.prepare_partitions, muster.find_table_problem;
    DROP PROCEDURE IF EXISTS muster.push(
        text[], uuid[], uuid[], uuid[], bigint[], bigint[], integer[], integer[], bigint[], bigint[],
        integer[], integer[], text[], text[], text[], bigint[], integer);
    ALTER TABLE muster.tables DROP unique_keys, DROP nullable_columns, DROP nondeterministic_columns;
    -- The stream reports their rows under a partition's name from now on, so a node of 0.1.0 that
    -- still runs must fetch them again, which fails.
    PERFORM muster.invalidate_table(schema_name, table_name)
    FROM muster.table_members JOIN pg_class ON oid = root_id WHERE member_id = root_id AND relkind = 'p';
END $$;
