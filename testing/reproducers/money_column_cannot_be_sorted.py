"""A query cannot sort by a `money` column, and the error says that ORDER BY is not supported on `text`.

The cast to `numeric` is refused too, so no form of the query deploys. An error that names `money` counts as correct, if the
form with the cast works.

Control: the column is a `numeric`.
"""

from database_support import require_settled, try_deploy
from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE parts (id bigint PRIMARY KEY, owner_id int NOT NULL, price {price_type} NOT NULL, note text);
CREATE INDEX ON parts (owner_id);
INSERT INTO parts VALUES (1, 1, 1000), (2, 1, 9.5), (3, 1, 80);
"""
QUERY_SQL = "-- inputs: parts\nSELECT id FROM parts WHERE owner_id = :auth_owner_id ORDER BY {sort_key}, id LIMIT 2"
MUTATIONS = {"set_note": "UPDATE parts SET note = :note WHERE id = :id AND owner_id = :auth_owner_id"}


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA.format(price_type="money" if has_trigger else "numeric"))
    if refusal := try_deploy(cluster, {"cheapest_parts": QUERY_SQL.format(sort_key="price")}, MUTATIONS):
        cast_refusal = try_deploy(cluster, {"cheapest_parts": QUERY_SQL.format(sort_key="price::numeric")}, MUTATIONS)
        require_promise("money" in refusal.split("cheapest_parts:")[-1] and not cast_refusal,
                        " ".join(f"ORDER BY price {refusal}; ORDER BY price::numeric {cast_refusal}".split()))
    cluster.start_node()
    device = cluster.open_device()
    device.subscribe("cheapest_parts")
    require_settled(device)


run_reproducer(check)
