"""A pending `INSERT ... SELECT ... ON CONFLICT DO NOTHING` must keep its meaning when its columns change their types.

A `timestamp` becomes a `timestamptz`, and a `text` becomes an enum. Control: the statements have no conflict clause.
"""

from harness import TICKET_QUERIES, TICKET_SCHEMA, require_promise, run_reproducer, wait_until

SCHEMA = "CREATE TABLE visits (id int PRIMARY KEY, ticket_id bigint NOT NULL REFERENCES tickets, started_at timestamp, kind text)"
INSERT_SQL = "INSERT INTO visits (id, ticket_id, {}) SELECT :id, id, :value FROM tickets WHERE id = :ticket_id AND owner_id = :auth_owner_id"
MIGRATION = """CREATE TYPE visit_kind AS ENUM ('repair');
ALTER TABLE visits ALTER started_at TYPE timestamptz USING started_at AT TIME ZONE 'UTC', ALTER kind TYPE visit_kind USING kind::visit_kind"""


def check(cluster, has_trigger):
    clause = " ON CONFLICT DO NOTHING" if has_trigger else ""
    mutations = {"add_timed_visit": INSERT_SQL.format("started_at") + clause, "add_typed_visit": INSERT_SQL.format("kind") + clause}
    cluster.start(TICKET_SCHEMA + SCHEMA, TICKET_QUERIES, mutations, timezone="Asia/Tokyo")
    device = cluster.open_device("next_tickets")
    device.set_online(False)
    device.run_mutation("add_timed_visit", id=1, ticket_id=1, value="2030-01-01T12:00:00")
    device.run_mutation("add_typed_visit", id=2, ticket_id=1, value="repair")
    cluster.run_sql(MIGRATION)
    device.set_online(True)
    wait_until(lambda: (status := device.get_status())["blocked_write"] or not status["pending_write_count"], "the writes wait or are decided")
    stored_time = cluster.run_sql("SELECT (started_at AT TIME ZONE 'UTC')::time FROM visits WHERE id = 1")
    blocked_write = device.get_status()["blocked_write"]
    require_promise(stored_time == "12:00:00" and not blocked_write and not device.get_rejections(),
                    f"12:00:00 UTC is stored as {stored_time}, and blocked_write is {blocked_write}")


run_reproducer(check)
