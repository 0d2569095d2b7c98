"""A script of `muster deploy --print-sql --retire-old` leaves no wider version served that was deployed after it was printed.

Control: the script is printed after the other deployment.
"""

from harness import Device, poll_until, require_promise, run_reproducer
from operator_support import run_muster

SCHEMA = """
CREATE TABLE notes (id int PRIMARY KEY, owner_id int NOT NULL, title text, body text, is_confidential boolean NOT NULL);
INSERT INTO notes VALUES (1, 1, 'confidential', 'body', true);
"""
SQL = "SELECT {} FROM notes WHERE owner_id = :auth_owner_id {} ORDER BY id"


def check(cluster, has_trigger):
    def print_script():
        application = cluster.write_application({"my_notes": SQL.format("id, title, body", "AND NOT is_confidential")}, {})
        return run_muster(cluster, "deploy", application, "--retire-old", "--print-sql")

    cluster.start(SCHEMA, {"my_notes": SQL.format("id, title", "")}, {})
    script = has_trigger and print_script()
    cluster.deploy_application({"my_notes": SQL.format("id, title, body", "")})
    catalog = cluster.export_catalog()
    try:
        cluster.run_sql(script or print_script())
    except AssertionError as error:
        if has_trigger:
            return f"(the outdated script is refused: {str(error)[:200]})"
        raise
    cluster.wait_for_nodes()
    device = Device(cluster, 1, cluster.create_token(1), ["--catalog", catalog])
    device.start()
    device.subscribe("my_notes")
    assert poll_until(lambda: device.last_results["my_notes"]["status"] in ("current", "error"), 30)
    require_promise(not device.get_rows("my_notes"), f"after the script of --retire-old, a device has read {device.get_rows('my_notes')}")


run_reproducer(check)
