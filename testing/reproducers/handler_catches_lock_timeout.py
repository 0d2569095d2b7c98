"""Regression test: `EXCEPTION WHEN OTHERS` turns the lock timeout of a push into a rejection, or into a skipped effect.

A function that is only slow must still be applied, and only once.
Control: the functions catch another error.
"""

from harness import TICKET_SCHEMA, require_promise, run_reproducer, wait_until

FUNCTION_SQL = """
INSERT INTO counters VALUES ('{name}', 0);
CREATE FUNCTION {name}(owner int) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
    UPDATE counters SET total = total + 1 WHERE name = '{name}';
    PERFORM pg_sleep(0.7) WHERE '{name}' = 'run_slowly';
EXCEPTION WHEN {condition} THEN {handler}; END $$;
"""
HANDLERS = {"wrap_error": "RAISE EXCEPTION 'cannot count'", "ignore_error": "NULL", "run_slowly": "NULL"}


def check(cluster, has_trigger):
    condition = "OTHERS" if has_trigger else "unique_violation"
    cluster.start(TICKET_SCHEMA + "CREATE TABLE counters (name text PRIMARY KEY, total int);"
                  + "".join(FUNCTION_SQL.format(name=name, condition=condition, handler=own) for name, own in HANDLERS.items()),
                  mutations={name: f"SELECT {name}(:auth_owner_id)" for name in HANDLERS})
    session = cluster.database.open_session()
    for name in HANDLERS:
        device = cluster.open_device("next_tickets")
        session.run_sql("BEGIN; SELECT FROM counters WHERE name <> 'run_slowly' FOR UPDATE")
        device.run_mutation(name)
        wait_until(lambda own=device: (status := own.get_status())["blocked_write"] or not status["pending_write_count"], "a wait or a verdict")
        session.run_sql("COMMIT")
        device.wait_until_settled()
    totals = cluster.run_sql("SELECT name, total FROM counters WHERE total <> 1").split()
    require_promise(not totals, f"writes were not applied exactly once: {totals}")


run_reproducer(check)
