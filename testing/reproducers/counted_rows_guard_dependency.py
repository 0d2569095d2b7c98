"""Regression test: a guard on a count, or on a partition, passes by accident after a rejected write of the counted rows.

The device's first write fails its second statement, and another writer changes the count in the same way.
Control: the first write is valid, and nobody else writes.
"""

from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE lists{n} (id int PRIMARY KEY, state text CHECK (state <> ''));
CREATE TABLE items{n} (id serial PRIMARY KEY, list_id int NOT NULL, size int NOT NULL) PARTITION BY RANGE (id);
CREATE TABLE first_items{n} PARTITION OF items{n} DEFAULT;
INSERT INTO lists{n} VALUES (1, 'open');
INSERT INTO items{n} (list_id, size) VALUES (1, 1), (1, 1);
"""
COUNT_SQL = "(SELECT count(*) FROM items{n} WHERE list_id = lists{n}.id AND size = 1)"
# The write of the row with the id `{id}`, the guarded value, and what the device predicts for it.
CASES = [
    ("INSERT INTO items{n} (list_id, size) VALUES (1, 1)", COUNT_SQL, 3),
    ("DELETE FROM items{n} WHERE id = {id}", COUNT_SQL, 1),
    ("UPDATE items{n} SET size = 2 WHERE id = {id}", COUNT_SQL, 1),
    ("UPDATE items{n} SET size = 2 WHERE id = 1", "(SELECT size FROM first_items{n} WHERE id = 1)", 2),
]


def check(cluster, has_trigger):
    mutations = {}
    for n, (write_sql, value_sql, _) in enumerate(CASES):
        mutations[f"change{n}"] = f"-- access: public\n{write_sql.format(n=n, id=1)};\nUPDATE lists{n} SET state = :state WHERE id = 1"
        mutations[f"close{n}"] = f"-- access: public\nUPDATE lists{n} SET state = 'closed' WHERE id = 1 AND {value_sql.format(n=n)} = :seen::int"
    cluster.start("".join(SCHEMA.format(n=n) for n in range(len(CASES))), {}, mutations)
    device = cluster.open_device(options=["--catalog", cluster.export_catalog()])
    device.set_online(False)
    for n, (write_sql, _, seen) in enumerate(CASES):
        if has_trigger:
            cluster.run_sql(write_sql.format(n=n, id=2))
        device.run_mutation(f"change{n}", state="" if has_trigger else "open")
        device.run_mutation(f"close{n}", seen=seen)
    device.set_online(True)
    device.wait_until_settled()
    states = [cluster.run_sql(f"SELECT state FROM lists{n}") for n in range(len(CASES))]
    require_promise(set(states) == {"open" if has_trigger else "closed"}, f"the lists are {states}")


run_reproducer(check)
