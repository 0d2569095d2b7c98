"""P4, TY4: a query whose expression builds a two-dimensional array, as for GeoJSON coordinates, gets PostgreSQL's rows.

If a function returns such an array, the query may have an error.
Control: the array has one dimension.
"""

from database_support import require_settled
from harness import run_reproducer

SCHEMA = "CREATE TABLE routes (id int PRIMARY KEY, owner_id int NOT NULL, x int NOT NULL, y int NOT NULL); INSERT INTO routes VALUES (1, 1, 2, 3)"


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA)
    array = "ARRAY[ARRAY[0, 0], ARRAY[x, y]]" if has_trigger else "ARRAY[x, y]"
    cluster.deploy_application({"routes": f"SELECT id, to_jsonb({array}) AS coordinates FROM routes WHERE owner_id = :auth_owner_id",
                                "long_routes": f"SELECT id FROM routes WHERE owner_id = :auth_owner_id AND 3 = ANY ({array})",
                                "filled": "SELECT id, to_jsonb(array_fill(x, ARRAY[2, 2])) AS grid FROM routes WHERE owner_id = :auth_owner_id"}, {})
    cluster.start_node()
    device = cluster.open_device()
    device.subscribe("routes")
    device.subscribe("long_routes")
    require_settled(device)
    if has_trigger:
        device.subscribe("filled")
        require_settled(device, is_error_allowed=True)


run_reproducer(check)
