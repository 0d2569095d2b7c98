"""A generated column never differs from its stored value after its function is redefined.

Control: the function is not redefined.
"""


from database_support import require_settled, try_deploy
from harness import run_reproducer

FUNCTION_SQL = "CREATE OR REPLACE FUNCTION add_tax(net int) RETURNS int LANGUAGE sql IMMUTABLE RETURN net * {percent} / 100;"
SCHEMA = FUNCTION_SQL.format(percent=121) + """
CREATE TABLE invoices (id bigint PRIMARY KEY, owner_id int NOT NULL, net int NOT NULL, gross int GENERATED ALWAYS AS (add_tax(net)) STORED);
CREATE INDEX ON invoices (owner_id);
INSERT INTO invoices VALUES (1, 1, 10000);
"""
QUERIES = {"invoices": "SELECT id, gross FROM invoices WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATIONS = {"set_net": "UPDATE invoices SET net = :net WHERE id = :id AND owner_id = :auth_owner_id"}


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA)
    if refusal := try_deploy(cluster, QUERIES, MUTATIONS):
        return refusal
    cluster.start_node()
    device = cluster.open_device("invoices")
    if has_trigger:
        cluster.run_sql(FUNCTION_SQL.format(percent=123))
    cluster.wait_for_nodes()
    device.wait_for_commits()
    require_settled(device, is_error_allowed=has_trigger)


run_reproducer(check)
