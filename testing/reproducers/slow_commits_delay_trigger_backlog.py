"""A backlog of 500 writes that fire a trigger settles within 30 s although each commit takes 100 ms.

`commit_delay` stands for a synchronous standby in another region.

Control: the table has no trigger, so the writes share transactions.
"""

from harness import SETTLE_TIMEOUT_S, TICKET_SCHEMA, require_promise, run_reproducer
from stress_support import poll_until

TRIGGER_SQL = """
CREATE FUNCTION record_time() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.note := now(); RETURN NEW; END $$;
CREATE TRIGGER record_time BEFORE UPDATE ON tickets FOR EACH ROW EXECUTE FUNCTION record_time();
"""


def check(cluster, has_trigger):
    cluster.start(TICKET_SCHEMA + (TRIGGER_SQL if has_trigger else ""))
    device = cluster.open_device("all_tickets")
    device.set_online(False)
    for index in range(500):
        device.run_mutation("add_quantity", id=index % 50 + 1, amount=1)
    cluster.run_sql("ALTER SYSTEM SET commit_delay = 100000; ALTER SYSTEM SET commit_siblings = 0; SELECT pg_reload_conf()")
    device.set_online(True)
    is_settled = poll_until(lambda: not device.get_status()["pending_write_count"], SETTLE_TIMEOUT_S)
    require_promise(is_settled, f"{device.get_status()['pending_write_count']} writes are pending after {SETTLE_TIMEOUT_S} s")


run_reproducer(check, known_failure="writes are pending after")
