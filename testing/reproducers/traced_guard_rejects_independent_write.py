"""After a write of list 1's items is rejected, a valid write whose guard reads list 2's total through a view is `dependency_rejected`.

A query shows each item's list. Control: the write is an update by primary key, and the view groups by all its plain columns.
"""

from harness import require_promise, run_reproducer

SCHEMA = """
CREATE SCHEMA {s};
CREATE TABLE {s}.items (id int PRIMARY KEY, list_id int NOT NULL, size int CHECK (size > 0));
CREATE TABLE {s}.lists (id int PRIMARY KEY, name text, is_closed boolean);
CREATE VIEW {s}.totals AS SELECT l.id, l.name, sum(size) AS total FROM {s}.lists AS l JOIN {s}.items ON list_id = l.id GROUP BY {keys};
INSERT INTO {s}.lists VALUES (1, 'first', false), (2, 'second', false);
INSERT INTO {s}.items VALUES (1, 1, 1), (2, 2, 1);
"""
UPDATE_SQL = "UPDATE {s}.items SET size = :size WHERE id = :id"
CASES = {
    "upsert": ("INSERT INTO {s}.items VALUES (:id, :id, :size) ON CONFLICT (id) DO UPDATE SET size = :size", "l.id, l.name"),
    "update_by_list": ("UPDATE {s}.items SET size = :size WHERE list_id = :id", "l.id, l.name"),
    "group_by_primary_key": (UPDATE_SQL, "l.id"),
}


def check(cluster, has_trigger):
    cases = CASES if has_trigger else {"control": (UPDATE_SQL, "l.id, l.name")}
    mutations = {}
    for s, (sql, _) in cases.items():
        mutations[f"change_{s}"] = f"-- access: public\n{sql.format(s=s)}"
        mutations[f"close_{s}"] = f"""-- access: public
            UPDATE {s}.lists SET is_closed = true WHERE id = :id AND (SELECT total FROM {s}.totals WHERE totals.id = :id) = :seen::int"""
    queries = {s: f"-- access: public\nSELECT id, list_id, size FROM {s}.items ORDER BY id" for s in cases}
    cluster.start("".join(SCHEMA.format(s=s, keys=keys) for s, (_, keys) in cases.items()), queries, mutations)
    device = cluster.open_device(*queries)
    device.set_online(False)
    for s in cases:
        device.run_mutation(f"change_{s}", id=1, size=0)
        device.run_mutation(f"close_{s}", id=2, seen=1)
    device.set_online(True)
    device.wait_until_settled()
    rejected = [s for s in cases if cluster.run_sql(f"SELECT is_closed FROM {s}.lists WHERE id = 2") != "t"]
    require_promise(not rejected, f"the independent write was rejected: {rejected}")


run_reproducer(check)
