"""P4, ST3, QU5: a re-executed query whose view reads the time through `('now'::text)::timestamptz` advances each minute.

Control: the view uses `now()`.
"""

import time

from database_support import try_deploy
from harness import run_reproducer
from results_finds_support import OWN, require_rows_or_error

SCHEMA = """
CREATE TABLE offers (id int PRIMARY KEY, owner_id int NOT NULL, expires_at timestamptz NOT NULL);
INSERT INTO offers VALUES (1, 1, 'infinity'), (2, 1, 'infinity');
CREATE VIEW valid_offers AS SELECT id, owner_id FROM offers WHERE expires_at > {time};
"""
QUERIES = {"my_offers": f"SELECT id FROM valid_offers WHERE {OWN} ORDER BY id"}


def check_clock(cluster, has_trigger):
    cluster.start_database(SCHEMA.format(time="('now'::text)::timestamptz" if has_trigger else "now()"))
    if refusal := try_deploy(cluster, QUERIES, {}):
        assert has_trigger, refusal
        return refusal
    cluster.start_node()
    device = cluster.open_device("my_offers")
    expiry_s = time.time() + 5
    cluster.run_sql(f"UPDATE offers SET expires_at = to_timestamp({expiry_s}) WHERE id = 2")
    time.sleep((expiry_s // 60 + 1) * 60 - time.time())  # The time of a query advances at the start of a minute.
    assert device.get_expected_rows("my_offers") == [{"id": 1}]
    require_rows_or_error(device, "my_offers", lambda rows: rows == [{"id": 1}], "only offer 1, as in PostgreSQL")


run_reproducer(check_clock)
