"""`get_row` finds the row for the key 'P5' of a `char(8)` primary key, as PostgreSQL and mutations do.

Control: the key is padded to 8 characters.
"""

from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE parts (code char(8) PRIMARY KEY, owner_id int NOT NULL);
CREATE INDEX ON parts (owner_id);
INSERT INTO parts SELECT 'P' || n, 1 FROM generate_series(1, 11000) n;
"""


def check(cluster, has_trigger):
    cluster.start(SCHEMA, {"my_parts": "SELECT code FROM parts WHERE owner_id = :auth_owner_id"}, {})
    device, key = cluster.open_device(), "P5" if has_trigger else "P5".ljust(8)
    device.subscribe("my_parts")
    device.wait_for_status("my_parts", "current")
    assert cluster.run_sql(f"SELECT count(*) FROM parts WHERE code = '{key}'") == "1"
    reply = device.send_request("get_row", query="my_parts", args={}, key=[key])
    require_promise(len(reply["rows"]) == 1, f"get_row({key!r}) is {reply['status']} with the rows {reply['rows']}; PostgreSQL has one")


run_reproducer(check)
