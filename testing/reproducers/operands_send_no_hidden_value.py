"""The operands and members that a device gets for its pending writes contain no value that the query masks, filters or removes.

Control: a query selects the column, so the search of the store finds it.
"""

import signal

from access_support import fetch_result, read_store_bytes, start_device
from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE cards (id int PRIMARY KEY, owner_id int NOT NULL, number text NOT NULL, is_shown boolean NOT NULL, label text, amount int NOT NULL);
INSERT INTO cards VALUES (1, 1, 'MASKED_PREFIX_1111', false, NULL, 5), (2, 1, 'SHOWN_2222', true, 'work', 6);
"""
VALUES = [
    "max(right(number, 4))",
    "sum(CASE WHEN number IS NOT NULL THEN amount END)",
    "sum(length(number) * amount)",
    "count(*) FILTER (WHERE number > label), sum(amount)",
    "json_agg(json_build_object('digits', right(number, 4), 'amount', amount) ORDER BY amount)",
    "json_agg(json_build_object('number', number)) FILTER (WHERE is_shown), sum(amount)",
    "json_agg(CASE WHEN is_shown THEN json_build_object('number', number) END ORDER BY amount)",
    "json_agg(json_build_object('number', CASE WHEN is_shown THEN number END) ORDER BY amount)",
    "jsonb_agg(to_jsonb(c) - 'number' ORDER BY amount)",
    "jsonb_agg(to_jsonb(c) - ARRAY['number', 'label'] ORDER BY amount)",
    "jsonb_agg(to_jsonb(c) || jsonb_build_object('number', 'hidden') ORDER BY amount)",
    "jsonb_agg(jsonb_build_object('number', number, 'number', amount) ORDER BY amount)",
    "array_agg(label || number ORDER BY amount)",
    "array_agg(concat_ws(label, number, amount) ORDER BY amount)",
    "array_agg(format('%2$s', number, amount) ORDER BY amount)",
]


def check(cluster, has_trigger):
    values = VALUES if has_trigger else ["array_agg(number)"]
    queries = {f"cards_{index}": f"-- inputs: cards\nSELECT {value} FROM cards c WHERE owner_id = :auth_owner_id" for index, value in enumerate(values)}
    cluster.start(SCHEMA, queries, {})
    device = start_device(cluster, "user1", owner_id=1)
    for name in queries:
        assert fetch_result(device, name)["status"] == "current", name
    device.stop(signal.SIGTERM)
    has_number = b"MASKED_PREFIX" in read_store_bytes(device)
    require_promise(has_number != has_trigger, f"the store contains the masked number: {has_number}")


run_reproducer(check)
