"""P1, P3: an inserted row whose primary key the device only predicts is shown once, before and after its confirmation.

Control: a parameter gives the key.
"""

from harness import OWN_ROW, require_promise, run_reproducer

SCHEMA = """
CREATE TABLE jobs (id int PRIMARY KEY, owner_id int NOT NULL, number int); INSERT INTO jobs VALUES (1, 1, 7), (2, 1, 8);
CREATE TABLE invoices (id int PRIMARY KEY, owner_id int NOT NULL); INSERT INTO invoices VALUES (50, 1);
CREATE TABLE visits (id int, has_started boolean, owner_id int NOT NULL, PRIMARY KEY (id, has_started));
"""
INVOICES = "SELECT id FROM invoices WHERE owner_id = :auth_owner_id ORDER BY id"
QUERIES = {"jobs": "SELECT id, number FROM jobs WHERE owner_id = :auth_owner_id", "invoices": INVOICES,
           "first_invoices": f"{INVOICES} LIMIT 5", "invoice_page": f"{INVOICES} LIMIT :row_count",
           "visits": "SELECT id, has_started FROM visits WHERE owner_id = :auth_owner_id ORDER BY id"}


def check(cluster, has_trigger):
    key, has_started = ("number", "now() > '2020-01-01Z'") if has_trigger else ("id + 6", "true")
    cluster.start(SCHEMA, QUERIES, {
        "create_invoice": f"INSERT INTO invoices (id, owner_id) SELECT {key}, :auth_owner_id FROM jobs {OWN_ROW}",
        "create_visit": f"INSERT INTO visits VALUES (:id, {has_started}, :auth_owner_id)"})
    device = cluster.open_device("jobs", "invoices", "first_invoices", "visits")
    device.subscribe("invoice_page", row_count=5)
    device.wait_for_commits()
    device.set_online(False)
    for job_id in (1, 2):
        device.run_mutation("create_invoice", id=job_id)
        device.run_mutation("create_visit", id=job_id)
    start_index = len(device.events)
    device.restart("--offline")
    device.set_online(True)
    cluster.wait_for_value("SELECT count(*) FROM visits", 2)
    device.wait_for_commits()
    for query, expected in {"invoices": [7, 8, 50], "first_invoices": [7, 8, 50], "invoice_page": [7, 8, 50], "visits": [1, 2]}.items():
        history = device.list_shown_ids(query, start_index)
        require_promise(all(ids == expected for ids in history), f"{query} has shown {history}; expected only {expected}")


run_reproducer(check)
