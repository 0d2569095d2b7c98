"""ARRAY(SELECT ...) sorts by its result column, and keeps an aggregate as its only element.

Control: ORDER BY repeats the expression, and the count is ARRAY[(SELECT count(*) ...)].
"""

from harness import run_reproducer
from sql_support import check_queries

SCHEMA = """
CREATE TABLE posts (id int PRIMARY KEY, owner_id int NOT NULL);
CREATE TABLE tags (id int PRIMARY KEY, post_id int NOT NULL REFERENCES posts, name text NOT NULL);
CREATE INDEX ON posts (owner_id);
CREATE INDEX ON tags (post_id);
INSERT INTO posts VALUES (1, 1), (2, 1);
INSERT INTO tags VALUES (1, 1, 'apple'), (2, 1, 'Zebra'), (3, 1, 'mango');
"""


def check(cluster, has_trigger):
    count = "(SELECT count(*) FROM tags t WHERE t.post_id = p.id)"
    values = {
        "sorted_names": f"ARRAY(SELECT lower(t.name) AS name FROM tags t WHERE t.post_id = p.id ORDER BY {'name' if has_trigger else 'lower(t.name)'})",
        "tag_counts": f"ARRAY{count}" if has_trigger else f"ARRAY[{count}]",
    }
    queries = {name: f"-- inputs: all\nSELECT p.id, {value} AS value FROM posts p WHERE p.owner_id = :auth_owner_id ORDER BY p.id"
               for name, value in values.items()}
    return check_queries(cluster, SCHEMA, queries, has_trigger)


run_reproducer(check)
