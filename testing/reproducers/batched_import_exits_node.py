"""An import in batches of 500 rows, as the manual advises, leaves the node running and its other lists updated.

30 devices of one tenant each hold 30 searches, all of which must test each of the 120,000 imported rows.

Control: the same rows are committed in one transaction.
"""

import time

from harness import TICKET_MUTATIONS, TICKET_QUERIES, TICKET_SCHEMA, require_promise, run_reproducer, wait_until
from stress_support import count_current_results, poll_until

DEVICE_COUNT, SEARCH_COUNT, ROW_COUNT = 30, 30, 120_000
SCHEMA = TICKET_SCHEMA + """
CREATE TABLE parts (id bigint PRIMARY KEY, owner_id int NOT NULL, description text NOT NULL);
CREATE INDEX ON parts (owner_id, id);
"""
QUERIES = {**TICKET_QUERIES, "search_parts": """
    SELECT id FROM parts WHERE owner_id = :auth_owner_id AND description ILIKE :pattern ORDER BY id LIMIT 20"""}
DESCRIPTION = "Stainless steel ball bearing, sealed; " * 13


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA)
    cluster.deploy_application(QUERIES, TICKET_MUTATIONS)
    node = cluster.start_node(partition_count=2)
    devices = [cluster.open_device("next_tickets", token=cluster.create_token(1, f"user{index}")) for index in range(DEVICE_COUNT)]
    for device_index, device in enumerate(devices):
        for index in range(device_index * SEARCH_COUNT, (device_index + 1) * SEARCH_COUNT):
            device.send_request("subscribe", query="search_parts", args={"pattern": f"%valve {index}%"})
        wait_until(lambda: count_current_results(device, "search_parts") == SEARCH_COUNT, "the searches are current")
    batch_size = 500 if has_trigger else ROW_COUNT
    cluster.run_sql("".join(f"INSERT INTO parts SELECT n, 1, '{DESCRIPTION}' FROM generate_series({start}, {start + batch_size - 1}) n;"
                            for start in range(0, ROW_COUNT, batch_size)) + "UPDATE tickets SET title = 'imported' WHERE id = 1")
    start_time = time.monotonic()
    is_updated = poll_until(lambda: node.process.poll() is not None
                            or devices[0].get_rows("next_tickets")[0]["title"] == "imported", 100)
    elapsed_s = time.monotonic() - start_time
    require_promise(node.process.poll() is None, f"the node exited with status {node.process.poll()} {elapsed_s:.0f} s after the import: "
                    f"{node.log_path.read_text().splitlines()[-1]}")
    require_promise(is_updated, f"{elapsed_s:.0f} s after the import, a list of another table lacks the next commit")
    return f"the node is running {elapsed_s:.0f} s after the import"


run_reproducer(check)
