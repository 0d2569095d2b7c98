"""With Supabase's `extra_float_digits = 0`, a generated column with a quoted float constant differs from its stored value.

Control: PostgreSQL's default of 1.
"""

from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE parcels (id int PRIMARY KEY, owner_id int NOT NULL, pounds real NOT NULL,
                      kilograms real GENERATED ALWAYS AS (pounds * real '0.45359237') STORED);
INSERT INTO parcels VALUES (1, 1, 1000);
"""
QUERIES = {"parcels": "SELECT id, kilograms FROM parcels WHERE owner_id = :auth_owner_id ORDER BY id"}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, {}, extra_float_digits=0 if has_trigger else 1)
    device = cluster.open_device()
    device.subscribe("parcels")
    device.wait_for_status("parcels", "current")
    actual = str(device.get_rows("parcels")[0]["kilograms"])
    expected = cluster.run_sql("SET extra_float_digits = 1; SELECT kilograms FROM parcels")
    require_promise(actual == expected, f"the result is current, and kilograms is {actual}; the stored value is {expected}")


run_reproducer(check)
