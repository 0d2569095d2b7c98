"""WR11: a write is rejected if its two sets of claims give the same values to different rows.

Control: the statement writes only the present depot's row.
"""

from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE memberships (id int PRIMARY KEY, owner_id int NOT NULL, depot_id int NOT NULL, is_default boolean NOT NULL DEFAULT false);
INSERT INTO memberships VALUES (1, 1, 3), (2, 1, 4);
"""
QUERIES = {"memberships": "SELECT id, depot_id, is_default FROM memberships WHERE owner_id = :auth_owner_id ORDER BY id"}


def check(cluster, has_trigger):
    condition = "" if has_trigger else " AND depot_id = :auth_depot_id"
    cluster.start(SCHEMA, QUERIES, {"choose_depot": f"UPDATE memberships SET is_default = (depot_id = :auth_depot_id) WHERE owner_id = :auth_owner_id{condition}"})
    device = cluster.open_device("memberships", token=cluster.create_token(1, extra_claims=("--claim", "depot_id=3")))
    device.set_online(False)
    device.run_mutation("choose_depot")
    shown_ids = [row["depot_id"] for row in device.get_rows("memberships") if row["is_default"]]
    device.send_request("set_token", token=cluster.create_token(1, extra_claims=("--claim", "depot_id=4")))
    device.set_online(True)
    device.wait_until_settled()
    codes = [rejection["code"] for rejection in device.get_rejections()]
    stored_ids = cluster.run_sql("SELECT depot_id FROM memberships WHERE is_default").split()
    require_promise(codes == ["claims_changed"], f"the device showed the default depots {shown_ids}; the rejections are {codes}, and the database has {stored_ids}")


run_reproducer(check)
