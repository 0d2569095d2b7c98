"""Regression test: the output of `muster grants` must let a mutation use an operator of an extension in another schema.

Control: the extension is in `public`.
"""

from harness import TICKET_QUERIES, TICKET_SCHEMA, require_promise, run_reproducer, wait_until
from operator_support import run_muster

SCHEMA = """CREATE ROLE node LOGIN;
CREATE SCHEMA extensions;
CREATE EXTENSION citext SCHEMA {0};
ALTER DATABASE postgres SET search_path = public, extensions;
CREATE TABLE members (id int PRIMARY KEY, owner_id int NOT NULL, email {0}.citext, is_subscribed boolean);
INSERT INTO members VALUES (1, 1, 'a@example.com')"""
MUTATIONS = {"subscribe": "UPDATE members SET is_subscribed = true WHERE id = :id AND owner_id = :auth_owner_id AND email <> ''"}


def check(cluster, has_trigger):
    cluster.start_database(TICKET_SCHEMA + SCHEMA.format("extensions" if has_trigger else "public"))
    cluster.deploy_application(TICKET_QUERIES, MUTATIONS)
    cluster.run_sql(run_muster(cluster, "grants", "--role", "node"))
    cluster.start_node(cluster.database.url.replace("postgres@", "node@"))
    device = cluster.open_device("next_tickets")
    device.run_mutation("subscribe", id=1)
    wait_until(lambda: (status := device.get_status())["blocked_write"] or not status["pending_write_count"], "the write waits or is decided")
    require_promise(cluster.run_sql("SELECT is_subscribed FROM members") == "t", f"the write waits: {device.get_status()['blocked_write']}")


run_reproducer(check)
