"""One device's slow join keeps no other device of its partition from connecting.

One user opens a join of 5,000 rows whose subquery has no index. Another user then reconnects with one offline
write to an unrelated table, and must settle within 30 s.

Control: the join has 1,500 rows and a larger partner table, so its statement takes as long.
"""

import time

from harness import SETTLE_TIMEOUT_S, TICKET_MUTATIONS, TICKET_QUERIES, TICKET_SCHEMA, require_promise, run_reproducer
from stress_support import poll_until

QUERIES = {**TICKET_QUERIES, "faulty_assets": """
    SELECT a.id, a.name FROM assets a WHERE a.owner_id = :auth_owner_id
    AND EXISTS (SELECT 1 FROM faults f WHERE f.asset_id = a.id) ORDER BY a.id"""}


def check(cluster, has_trigger):
    asset_count, fault_count = (5000, 600_000) if has_trigger else (1500, 2_000_000)
    cluster.start_database(TICKET_SCHEMA + f"""
        CREATE TABLE assets (id bigint PRIMARY KEY, owner_id int NOT NULL, name text NOT NULL);
        CREATE INDEX ON assets (owner_id);
        CREATE TABLE faults (id bigint PRIMARY KEY, asset_id bigint NOT NULL);
        INSERT INTO assets SELECT n, 2, 'asset' FROM generate_series(1, {asset_count}) n UNION ALL SELECT 0, 3, 'other';
        INSERT INTO faults SELECT n, 0 FROM generate_series(1, {fault_count}) n;
        ALTER TABLE faults ADD FOREIGN KEY (asset_id) REFERENCES assets;
        VACUUM ANALYZE;""")
    cluster.deploy_application(QUERIES, TICKET_MUTATIONS)
    cluster.start_node(partition_count=1)
    device = cluster.open_device("next_tickets")
    device.set_online(False)
    device.run_mutation("rename_ticket", id=1, title="offline")
    cluster.run_sql("UPDATE tickets SET owner_id = 9 WHERE id = 2")
    join_device = cluster.open_device("next_tickets", owner_id=2)
    join_device.subscribe("faulty_assets")
    time.sleep(2)
    device.set_online(True)
    start_time = time.monotonic()
    is_settled = poll_until(lambda: not device.get_status()["pending_write_count"] and not device.find_difference("next_tickets"),
                            SETTLE_TIMEOUT_S)
    status = device.get_status()
    active_count = cluster.run_sql("SELECT count(*) FROM pg_stat_activity WHERE state = 'active' "
                                   "AND query LIKE '%faults%' AND pid <> pg_backend_pid()")
    require_promise(is_settled, f"{SETTLE_TIMEOUT_S} s after reconnecting, the device is {status['connection']}, has "
                    f"{status['pending_write_count']} pending write, and {device.find_difference('next_tickets')}; "
                    f"{active_count} of 8 fetch connections run the other user's join")
    return f"settled in {time.monotonic() - start_time:.1f} s while the join is {join_device.last_results['faulty_assets']['status']}"


run_reproducer(check)
