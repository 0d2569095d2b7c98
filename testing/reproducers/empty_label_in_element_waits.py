"""WR7: an empty string for an enum member of a JSON element is rejected.

Control: the invalid label is "unset".
"""

from database_support import push_backlog
from harness import run_reproducer
from writes_finds_support import require_rejection

SCHEMA = """
CREATE TYPE outcome AS ENUM ('passed', 'failed');
CREATE TABLE inspections (id bigint PRIMARY KEY, owner_id int NOT NULL, outcome outcome);
"""
QUERIES = {"all_inspections": "SELECT id, outcome FROM inspections WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATIONS = {"add_inspections": """INSERT INTO inspections (id, owner_id, outcome)
SELECT item.id, :auth_owner_id, item.outcome FROM jsonb_to_recordset(:items) AS item (id bigint, outcome outcome)"""}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    device = cluster.open_device("all_inspections")
    device.set_online(False)
    reply = device.try_request("mutate", mutation="add_inspections", args={"items": [{"id": 1, "outcome": "" if has_trigger else "unset"}]})
    if reply.get("error", {}).get("code") == "invalid_arguments":
        return "(the device refuses the argument)"
    push_backlog(device, ("add_inspections", {"items": [{"id": 2, "outcome": "passed"}]}))
    require_rejection(device, "22P02")


run_reproducer(check)
