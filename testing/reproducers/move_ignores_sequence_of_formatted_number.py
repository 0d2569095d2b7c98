"""A move fails if a unique formatted number may be ahead of the target's sequence.

Control: the column is an integer with the default `nextval`.
"""

from harness import require_promise, run_reproducer
from operator_support import ShardSet

SCHEMA = """
CREATE TABLE jobs (id int PRIMARY KEY, region_id int NOT NULL);
CREATE SEQUENCE invoice_numbers;
CREATE TABLE invoices (id uuid PRIMARY KEY DEFAULT gen_random_uuid(), region_id int NOT NULL, number {} UNIQUE);
"""
TRIGGER_SQL = "text DEFAULT 'INV-' || nextval('invoice_numbers')"
CONTROL_SQL = "bigint DEFAULT nextval('invoice_numbers')"
QUERIES = {"jobs": "SELECT id FROM jobs WHERE region_id = :auth_region_id"}
LAYOUT = 'key = { jobs = "region_id", invoices = "region_id" }'
SOURCE_SQL = "INSERT INTO invoices (region_id) VALUES (2), (1)"
TARGET_SQL = "INSERT INTO invoices (region_id) VALUES (3)"
EXPECTED_ERROR = "invoices"
INSERT_SQL = "INSERT INTO invoices (region_id) VALUES (3)"


def check(cluster, has_trigger):
    shard_set = ShardSet(cluster, SCHEMA.format(TRIGGER_SQL if has_trigger else CONTROL_SQL), QUERIES, {}, LAYOUT)
    source, target = shard_set.add_shard(), shard_set.add_shard()
    source.run_sql(SOURCE_SQL)
    target.run_sql(TARGET_SQL)
    for region_id, shard_index in ((1, 0), (2, 0), (3, 1)):
        shard_set.run_command("assign", region_id, shard_index)
    try:
        shard_set.run_command("move", 1, 1)
    except AssertionError as error:
        assert EXPECTED_ERROR in str(error), error
        return "(the move was refused)"
    try:
        target.run_sql(INSERT_SQL)
    except AssertionError as error:
        require_promise("duplicate key" not in str(error), f"the move succeeded, and the next insert of another key fails: {' '.join(str(error).split())}")
        raise
    return None


run_reproducer(check)
