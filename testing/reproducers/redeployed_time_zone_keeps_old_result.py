"""P4, QU1: after the database's time zone is changed and the application is deployed again, a re-executed result has the new zone.

Control: the query selects its sort column, so a node maintains it.
"""

from harness import run_command, run_reproducer
from results_finds_support import OWN, require_rows_or_error

SCHEMA = """
ALTER DATABASE postgres SET TimeZone = 'UTC';
CREATE TABLE visits (id int PRIMARY KEY, owner_id int NOT NULL, starts_at timestamptz NOT NULL, rank int NOT NULL DEFAULT 0);
INSERT INTO visits VALUES (1, 1, '2030-01-01 20:00Z');
"""


def check_time_zone(cluster, has_trigger):
    queries = {"my_visits": f"SELECT id, starts_at::date AS day{'' if has_trigger else ', rank'} FROM visits WHERE {OWN} ORDER BY rank, id"}
    cluster.start(SCHEMA, queries, {})
    device = cluster.open_device("my_visits")
    cluster.run_sql("ALTER DATABASE postgres SET TimeZone = 'Asia/Tokyo'")
    run_command("muster", "deploy", cluster.write_application(queries, {}), "--database-url", cluster.database.url, "--keep-old")
    cluster.wait_for_nodes()
    device.restart()  # It gets the new catalog.
    assert cluster.run_sql("SELECT starts_at::date FROM visits") == "2030-01-02"
    require_rows_or_error(device, "my_visits", lambda rows: rows[0]["day"] == "2030-01-02", "the day 2030-01-02, as in PostgreSQL")


run_reproducer(check_time_zone)
