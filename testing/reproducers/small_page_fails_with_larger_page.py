"""P4, LS6: a page within the view limits is confirmed, although the device has a longer page that has since exceeded them.

Control: the device has never opened the long page.
"""

from harness import poll_until, require_promise, run_reproducer

SCHEMA = """CREATE TABLE sites (id int PRIMARY KEY, owner_id int NOT NULL, name text NOT NULL);
CREATE TABLE jobs (id int PRIMARY KEY, owner_id int NOT NULL, site_id int NOT NULL REFERENCES sites);
CREATE INDEX ON jobs (owner_id, id); CREATE INDEX ON jobs (site_id);
INSERT INTO sites VALUES (1, 1, 'site');
INSERT INTO jobs SELECT n, 1, 1 FROM generate_series(1, 100) n"""
QUERIES = {"page": "SELECT j.id, s.name FROM jobs j JOIN sites s ON s.id = j.site_id WHERE j.owner_id = :auth_owner_id ORDER BY j.id DESC LIMIT :row_count"}


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA)
    cluster.deploy_application(QUERIES, {})
    node = cluster.start_node(view_row_count_max=8000)
    device = cluster.open_device()
    if has_trigger:
        device.subscribe("page", row_count=10_000)
        device.wait_until_settled()
        device.unsubscribe("page")
    cluster.run_sql("INSERT INTO jobs SELECT n, 1, 1 FROM generate_series(101, 9000) n")
    node.stop()
    node.start()
    device.restart()
    device.subscribe("page", row_count=20)
    poll_until(lambda: not device.find_difference("page"), 30)
    require_promise(not device.find_difference("page"), f"after 30 s, {device.find_difference('page')}; its first ids are {device.get_ids('page')[:3]}")


run_reproducer(check)
