"""A token whose array claim is reordered or has grown leaves a derived list its rows during the new scan.

Control: the refreshed token has the same order.
"""


from harness import TICKET_MUTATIONS, TICKET_SCHEMA, require_promise, run_reproducer

SCHEMA = TICKET_SCHEMA + """
CREATE TABLE assets (id int PRIMARY KEY, depot_id int NOT NULL, wear int NOT NULL, serial_number text NOT NULL);
INSERT INTO assets SELECT n, 1, n % 9973, md5(n::text) FROM generate_series(1, 200000) n;
CREATE INDEX ON assets (depot_id);
"""
QUERIES = {"depot_assets": "SELECT id, wear, serial_number FROM assets WHERE depot_id = ANY (:auth_depot_ids)",
           "worn_assets": "SELECT id, wear FROM depot_assets ORDER BY wear DESC, id LIMIT 20"}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, TICKET_MUTATIONS)

    def create_token(depot_ids):
        return cluster.create_token(1, extra_claims=["--claim", f"depot_ids={depot_ids}"])
    device = cluster.open_device(token=create_token([1, 2]))
    device.subscribe("worn_assets")
    device.wait_for_status("worn_assets", "current")
    start_index = len(device.events)
    device.send_request("set_token", token=create_token([2, 1] if has_trigger else [1, 2]))
    device.wait_for_commits()
    device.wait_for_status("worn_assets", "current")
    shown = [(result["status"], len(result["rows"])) for result in device.list_results("worn_assets", start_index)]
    require_promise(all(row_count == 20 for _, row_count in shown), f"the status and row count of each result: {shown}")


run_reproducer(check)
