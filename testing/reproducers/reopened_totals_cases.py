"""P2, P3: a composed query that reopens has the groups that it last showed, also if a write has made their conditions unknown since.

Control: the query stays open during that write.
"""

from harness import OWN_ROW, require_promise, run_cases

SCHEMA = """
CREATE TABLE lines (id int PRIMARY KEY, owner_id int NOT NULL, order_id int NOT NULL, quantity int NOT NULL);
INSERT INTO lines VALUES (1, 1, 1, 30), (2, 1, 2, 20), (3, 1, 3, 5), (4, 1, 4, 1);
CREATE FUNCTION get_quantity(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1; END';
"""
TOTALS = "-- inputs: lines\nSELECT order_id AS id, sum(quantity) AS total FROM lines WHERE owner_id = :auth_owner_id GROUP BY order_id"
QUERIES = {"large_orders": f"{TOTALS} HAVING sum(quantity) > 10 ORDER BY order_id",
           "top_orders": f"{TOTALS} ORDER BY total DESC, order_id LIMIT 2"}
MUTATIONS = {"set_quantity": f"UPDATE lines SET quantity = :quantity {OWN_ROW}",
             "set_unknown_quantity": f"UPDATE lines SET quantity = get_quantity(:quantity) {OWN_ROW}"}


def check_reopening(cluster, has_trigger, query, edit, unknown_id, expected_ids, is_edit_shown=True):
    """`edit` is the id and the quantity of the first write. The second makes line `unknown_id` unknown."""
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    device = cluster.open_device(query)
    device.set_online(False)
    if not is_edit_shown:
        device.unsubscribe(query)
    device.run_mutation("set_quantity", id=edit[0], quantity=edit[1])
    if not is_edit_shown:
        device.subscribe(query)
    device.wait_until_idle()
    assert device.get_ids(query) == expected_ids, device.get_ids(query)
    if has_trigger:
        # The process ends with the query open, and the next one writes before it opens the query.
        del device.subscriptions[query]
        device.restart("--offline")
    device.run_mutation("set_unknown_quantity", id=unknown_id, quantity=edit[1] if unknown_id == edit[0] else 5)
    if has_trigger:
        device.subscribe(query)
    device.wait_until_idle()
    require_promise(device.get_ids(query) == expected_ids, f"the orders are {device.get_ids(query)}; expected {expected_ids}")
    device.set_online(True)
    device.wait_until_settled()


def admitted_group_stays(cluster, has_trigger):
    check_reopening(cluster, has_trigger, "large_orders", (3, 15), 3, [1, 2, 3])


def removed_group_stays_out(cluster, has_trigger):
    check_reopening(cluster, has_trigger, "large_orders", (2, 3), 2, [1])


def group_removed_while_closed_stays_out(cluster, has_trigger):
    check_reopening(cluster, has_trigger, "large_orders", (2, 3), 2, [1], is_edit_shown=False)


def group_that_moved_up_stays(cluster, has_trigger):
    check_reopening(cluster, has_trigger, "top_orders", (2, 2), 3, [1, 3])


run_cases(admitted_group_stays, removed_group_stays_out, group_removed_while_closed_stays_out, group_that_moved_up_stays)
