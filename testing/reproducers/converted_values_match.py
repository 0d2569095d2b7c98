"""Seeded queries whose values PostgreSQL converts, orders or skips implicitly equal its results, in a database with an ICU collation.

The forms are USING on two types, the text of a row's JSON, distinct objects, and casts and calls that only an aggregate or a
subquery protects.

Control: the tables' columns alone.
"""

import os
import random

from differential_support import compare_queries
from harness import run_reproducer

SEED = int(os.environ.get("REPRODUCER_SEED", "1"))
FORM_QUERY_COUNT = 30
generator = random.Random(SEED)
choose = generator.choice


def create_using_join():
    left, right = choose([("i", "n"), ("i", "m"), ("k", "f"), ("m", "n"), ("n", "m"), ("k", "b"), ("i", "r"), ("n", "i")])
    value = choose(["(z / 4)::text", "z::text", "(z * 1000000000)::numeric", "coalesce(z, 1)::text"])
    join = f"(SELECT id, g_id, {left} AS z FROM p) a {choose(['', 'LEFT '])}JOIN (SELECT id AS g_id, {right} AS z FROM g) b USING (g_id, z)"
    return choose([f"SELECT id, {value} AS y FROM {join}", f"SELECT id, sum(z / 4)::numeric AS y FROM {join} GROUP BY id"])


def create_row_text():
    columns = ", ".join(generator.sample(["i", "n", "t", "ch", "ci", "o", "e", "d", "tz", "iv", "j", "ia", "ta", 't AS "a ""b\'"'], 3))
    return choose([f"SELECT {choose(['row_to_json', 'to_json'])}(s)::text AS z FROM (SELECT id, {columns} FROM p) s",
                   f"SELECT json_agg(s ORDER BY id)::text AS z FROM (SELECT id, {columns} FROM p) s",
                   f"SELECT id, (SELECT json_agg(s) FROM (SELECT {columns} FROM c WHERE p_id = p.id ORDER BY id) s)::text AS z FROM p",
                   f"SELECT json_agg(s ORDER BY p.id)::text AS z FROM p LEFT JOIN (SELECT id, {columns} FROM g) s ON s.id = g_id",
                   f"SELECT json_agg({choose(['ia', 'ta', 'j', 'i'])} ORDER BY id)::text AS z FROM p"])


def create_distinct_objects():
    first, second, third = generator.sample(["i", "k", "t", "u", "ci", "ch", "o", "e", "d"], 3)
    members = choose([f"'name', c.{first}, 'id', c.{second}", f"'b', c.{first}, 'a', jsonb_build_object('y', c.{second}, 'x', c.{third})",
                      f"'kind', 'child', 'a', c.{first}, 'list', c.ia"])
    value = f"jsonb_agg(DISTINCT jsonb_build_object({members}))"
    return choose([f"SELECT {value} AS z FROM c", "SELECT jsonb_agg(DISTINCT s) AS z FROM (SELECT u, k FROM c) s",
                   f"SELECT p.id, {value} FILTER (WHERE c.id IS NOT NULL) AS z FROM p LEFT JOIN c ON c.p_id = p.id GROUP BY p.id"])


def create_deferred_error():
    # Each value fails exactly if k is 0.
    value = choose(["replace(p.k::text, '0', 'x')::int", "2147483647 - p.k + 1", "ln(p.k)::int", "length(chr(p.k))",
                    "gcd(12 / p.k, 4)", "extract(day FROM make_date(2030, 1, p.k))::int", "extract(hour FROM interval '6 hours' / p.k)::int"])
    return choose([f"SELECT p.k, CASE WHEN sum(p.k) > 0 THEN {value} END AS z FROM p GROUP BY p.k",
                   f"!SELECT p.k, {value} AS z FROM p GROUP BY p.k HAVING max(p.k) > 0 ORDER BY concat({value}, 'a'), p.k",
                   f"SELECT p.id, {value} AS z FROM p WHERE (SELECT max(o.k) FROM p o WHERE o.id = p.id) > 0",
                   (f"SELECT o.id, CASE WHEN (SELECT max(k) FROM p WHERE p.id = o.id) > 0 THEN (SELECT {choose(['', 'sum'])}({value}) "
                    "FROM p WHERE p.id = o.id) END AS z FROM p o")])


STATEMENTS = [create_query() for create_query in (create_using_join, create_row_text, create_distinct_objects, create_deferred_error)
              for _ in range(FORM_QUERY_COUNT)]
STATEMENTS += [f"SELECT id, z{suffix} AS y FROM (SELECT id, g_id, {left} AS z FROM p) a LEFT JOIN (SELECT id AS g_id, {right} AS z FROM g) b USING (g_id, z)"
               for left, right, suffix in [("d", "ts", ""), ("ts", "tz", ""), ("ci", "t", " = 'a'")]]


def check(cluster, has_trigger):
    statements = sorted(set(STATEMENTS)) if has_trigger else [f"SELECT * FROM {table}" for table in "gcx"]
    return compare_queries(cluster, statements, SEED, round_count=12, initdb_options=("--locale-provider=icu", "--icu-locale=en"))


run_reproducer(check)
