-- The names of `-- shared transaction:`, and the key in muster.schema_records of the code to which they are bound.
ALTER TABLE muster.mutations ADD shared_functions jsonb NOT NULL DEFAULT '[]', ADD code_hash bytea;

-- The push functions are created again after the migrations, without these.
DO $$
DECLARE
    routine text;
BEGIN
    FOR routine IN
        SELECT oid::regprocedure::text FROM pg_proc WHERE pronamespace = 'muster'::regnamespace AND (
            starts_with(proname, 'mutation_') OR proname = ANY ('{are_calls_independent, cache_column_version, check_column_version,
                check_independence, classify_error, describe_error, find_missing_label, get_column_version, get_state,
                has_caused_violation, has_complex_column, has_only_plain_statements, has_other_error_without, has_quoted_name,
                has_shareable_target, has_shareable_text, has_word, is_in_application_code, is_leading_expression, is_own_error,
                is_shareable_expression, list_quoted_names, list_table_expressions, list_words, normalize_message, prove_leading, push,
                push_serializable, read_proof_version, run_mutation_set, strip_code, try_mutation}'))
    LOOP
        EXECUTE format('DROP ROUTINE IF EXISTS %s CASCADE', routine);
    END LOOP;
END $$;
