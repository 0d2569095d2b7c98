//! New sessions take the mutations' states from `muster.mutation_states`, but never an outdated one.

use crate::support::*;

/// Stores the states as `muster.warm_session` does, without its time limit.
const STORE_SQL: &str =
    "SET muster.stores_states = on; SELECT muster.get_state(id) FROM muster.mutations";
/// The number of states that a new session computes, and whether all equal those that the system catalogs give.
const COMPARISON_SQL: &str = "
    BEGIN;
    SET track_functions = 'all';
    CREATE TEMPORARY TABLE states AS SELECT id, muster.get_state(id) AS state FROM muster.mutations;
    SELECT coalesce(pg_stat_get_xact_function_calls('muster.read_state'::regproc), 0);
    SELECT bool_and(state = muster.read_state(id)) FROM states;
    COMMIT";

#[tokio::test(flavor = "multi_thread")]
async fn new_session_computes_states_only_after_a_change_of_the_schema() {
    let fixture = Fixture::start().await;
    let mutation_count = fixture.run_sql("SELECT count(*) FROM muster.mutations");
    let client = fixture.connect().await;
    let condition = "(SELECT count(mutation_id) > 0 FROM muster.warm_session(ARRAY(SELECT id FROM muster.mutations))
                     LEFT JOIN muster.mutation_states ON true)";
    wait_for_sql(&client, condition).await;
    fixture.run_sql(STORE_SQL);
    for sql in [
        "CREATE FUNCTION keep_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END'",
        "CREATE TRIGGER keep_row BEFORE UPDATE ON items FOR EACH ROW EXECUTE FUNCTION keep_row()",
        "CREATE TRIGGER keep_new_row BEFORE INSERT ON items FOR EACH ROW EXECUTE FUNCTION keep_row()",
        "ALTER FUNCTION keep_row RENAME TO return_row",
        "DROP FUNCTION return_row CASCADE",
        "ALTER TABLE items ADD created_at timestamptz",
        "ALTER TABLE items ALTER created_at SET DEFAULT now()",
        "ALTER TABLE items ADD CHECK (quantity < 1000)",
        "ALTER TABLE items ALTER quantity TYPE bigint",
        "CREATE RULE notify_items AS ON DELETE TO items DO ALSO NOTIFY items",
        "CREATE ROLE reader",
        "UPDATE muster.mutations SET shared_functions = '[[\"now\"]]'",
        // A loaded dump has other xids.
        "UPDATE muster.mutation_states SET state = state",
    ] {
        fixture.run_sql("ANALYZE");
        assert_eq!(fixture.run_sql(COMPARISON_SQL), "0\nt", "before {sql}");
        fixture.run_sql(sql);
        assert_eq!(fixture.run_sql(COMPARISON_SQL), format!("{mutation_count}\nt"), "{sql}");
        fixture.run_sql(STORE_SQL);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn session_does_not_hash_the_catalogs_of_a_large_schema() {
    let fixture = Fixture::start().await;
    let sql = "
        DO $$ BEGIN FOR number IN 1 .. 30 LOOP
            EXECUTE format('CREATE TABLE wide_%s (%s)', number,
                (SELECT string_agg(format('column_%s integer', index), ', ') FROM generate_series(1, 1000) AS index));
        END LOOP; END $$;
        BEGIN;
        SET track_functions = 'all';
        SELECT bool_or(muster.get_state(id) ? 'change') FROM muster.mutations;
        SELECT coalesce(pg_stat_get_xact_function_calls('muster.read_schema_version'::regproc), 0);
        COMMIT";
    assert_eq!(fixture.run_sql(sql), "f\n0");
}
