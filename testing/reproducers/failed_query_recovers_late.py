"""A query that exceeded `view_row_count_max` settles within 30 s after its rows fell, on a connected device.

Control: the rows never exceed the limit.
"""


from harness import TICKET_MUTATIONS, TICKET_SCHEMA, BrokenPromise, run_reproducer

QUERIES = {"ticket_count": "SELECT count(*) AS total FROM tickets WHERE owner_id = :auth_owner_id"}


def check(cluster, has_trigger):
    cluster.start_database(TICKET_SCHEMA)
    cluster.deploy_application(QUERIES, TICKET_MUTATIONS)
    cluster.start_node(view_row_count_max=1000)
    cluster.run_sql(f"INSERT INTO tickets SELECT n, 1, now(), 'bulk' FROM generate_series(100, {3000 if has_trigger else 300}) n")
    device = cluster.open_device()
    device.subscribe("ticket_count")
    device.wait_for_status("ticket_count", "error" if has_trigger else "current")
    cluster.run_sql("DELETE FROM tickets WHERE id >= 50")
    try:
        device.wait_until_settled()
    except AssertionError as error:
        raise BrokenPromise(error) from error


run_reproducer(check)
