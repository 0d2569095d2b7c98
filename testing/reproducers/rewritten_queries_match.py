"""Seeded queries of the forms that the compiler rewrites or delegates equal PostgreSQL's results while their tables change.

The forms are left joins with conditions on other tables, operators without parentheses, guarded divisions and casts,
ARRAY(SELECT ...), generated columns, and calls that depend on the search path.

Control: the tables' columns alone.
"""

import os
import random

from differential_support import compare_queries
from harness import run_reproducer

SEED = int(os.environ.get("REPRODUCER_SEED", "1"))
FORM_QUERY_COUNT = 25
generator = random.Random(SEED)
choose = generator.choice


def create_delegated_join():
    condition = choose(["g.u >= p.u", "g.tz::date = p.tz::date", "concat(g.t, p.v) < 'b'", "is_letter_a(g.ci)", "g.ci IS DISTINCT FROM p.ci"])
    test = choose(["g.id IS NULL", "g.id IS NOT NULL", "coalesce(g.k, 1) = 1", "(g.o OR p.k = 1)", "g.o IS NOT TRUE",
                   "NOT EXISTS (SELECT FROM c WHERE c.g_id = g.id AND c.k = 1)", "(g.id IS NULL OR g.u < 'f')"])
    return f"SELECT p.id, g.i FROM p LEFT JOIN g ON g.id = p.g_id AND {condition} WHERE {test}"


def create_join_on_child():
    condition = choose(["c.o", "c.id IS NULL", "c.k <= g.i", "coalesce(c.k, 1) = 1", "c.u < 'f'"])
    joins = f"FROM p LEFT JOIN c ON c.p_id = p.id LEFT JOIN g ON g.id = p.g_id AND {condition} LEFT JOIN x ON x.id = g.i"
    joins = joins if generator.random() < 0.3 else joins.partition(" LEFT JOIN x")[0]
    joins += choose(["", "", " WHERE g.id IS NULL", " WHERE g.i IS DISTINCT FROM 1"])
    return choose([f"SELECT p.id, c.id AS child, g.i, g.t {joins}", f"!SELECT p.id, sum(g.id) AS total, count(*) {joins} GROUP BY p.id ORDER BY 2, 1"])


def create_operator_sequence():
    has_power = generator.random() < 0.4
    prefixes = ["", "", "- ", "@ "] + ([] if has_power else ["~ "])
    operators = ["+", "-", "*"] + ([] if has_power else ["|", "&", "#"])
    operands = [choose(prefixes) + choose(["i", "id", "3"]) + (" ^ 2" if has_power and generator.random() < 0.5 else "") for _ in range(4)]
    # Adding 0 turns the float -0 into 0.
    return f"SELECT id, ({operands[0]}{''.join(f' {choose(operators)} {operand}' for operand in operands[1:])}) + 0 AS z FROM p"


def create_guarded_value():
    value = choose(["p.id / p.k", "p.id % p.k", "(7 / p.k)::text::int", "gcd(12 / p.k, 4)"])
    count = choose(["(SELECT count(*) FROM x WHERE x.p_id = p.id)", "count(c.id)"])
    form = choose([f"CASE WHEN p.k = 0 THEN 0 ELSE {value} * {count} END", f"CASE p.k WHEN 0 THEN {count} ELSE {value} END",
                   f"CASE WHEN p.k <> 0 THEN {value} ELSE {count} END", f"coalesce(CASE WHEN p.k = 0 THEN 1 END, {value}, {count})",
                   f"(p.k = 0 OR {value} > {count})", f"(p.k <> 0 AND {value} > {count})",
                   f"CASE WHEN p.k * {count} = 0 THEN 0 ELSE {value.replace('gcd', 'least')} END"])
    return f"SELECT p.id, {form} AS z FROM p" + (" LEFT JOIN c ON c.p_id = p.id GROUP BY p.id" if "c.id" in count else "")


def create_array_subquery():
    item, order = choose([("-c.i AS i", "i"), ("upper(c.t) AS t", "t DESC"), ("c.k AS i", "c.i, c.id"), ("c.u AS t", "1"),
                          ("c.k::text", "k"), ("count(*)", None), ("max(c.i) + 1", None)])
    return f"SELECT id, ARRAY(SELECT {item} FROM c WHERE c.p_id = p.id{f' ORDER BY {order}' if order else ''}) AS z FROM p"


STATEMENTS = [create_query() for create_query in (create_delegated_join, create_join_on_child, create_operator_sequence, create_guarded_value,
                                                  create_array_subquery) for _ in range(FORM_QUERY_COUNT)]
STATEMENTS += [f"SELECT id, gen{number} FROM p" for number in range(1, 11)]
STATEMENTS += [f"SELECT id, {value} AS z FROM p" for value in (
    "t ~ 'a' || 'b'", "t !~~ 'a' || '%'", "|/ 4.0 + k", "ts::seconds", 't::"char"', "nullif(ci, 'a')", "is_other_letter(ci)")]
STATEMENTS += [f"SELECT id FROM p WHERE {condition}" for condition in (
    "gen5 = interval '3721 days 02:30:01'", "gen4 = 'a'", "ci IS NOT DISTINCT FROM 'a'", "ci IS DISTINCT FROM 'b'", "is_other_letter(ci)")]
STATEMENTS += ["SELECT k, 6 / k AS z, count(*) FROM p GROUP BY k HAVING k <> 0", "SELECT id, 6 / k AS z FROM p WHERE (SELECT max(id) FROM g) * k > 0"]
STATEMENTS += [
    "!SELECT id, row_number() OVER () AS z, lag(id) OVER () AS y, count(*) OVER () FROM (SELECT id FROM p ORDER BY i DESC, id) s",
    "SELECT id, z = ci AS y FROM (SELECT id, ci, 'a' AS z FROM p) s",
    "SELECT p.id, upper(coalesce(c.u, 'é')) AS z FROM p LEFT JOIN c ON c.p_id = p.id AND c.k = 1",
    "SELECT id, CASE WHEN k = 0 THEN 0 ELSE (SELECT sum(c.i / p.k) FROM c WHERE c.p_id = p.id) END AS z FROM p",
    "SELECT id, CASE WHEN k <> 0 THEN (SELECT g.id / p.k FROM g WHERE g.id = p.g_id) END AS z FROM p",
    "SELECT id, v IN ('a'::char(3), 'b'::char(3)) AS z, ch IN ('a '::text, 'b') AS y, ci IN ('a'::text, 'b') AS x FROM p",
    "SELECT id FROM p WHERE ci IN (SELECT 'a' FROM c WHERE c.p_id = p.id)",
    "SELECT string_agg(t, (10 / k)::text ORDER BY id) FILTER (WHERE k <> 0) AS z, json_agg(DISTINCT u) AS y FROM c",
    "SELECT n FROM p UNION ALL SELECT r FROM c UNION ALL SELECT f FROM g",
    'SELECT id, z < u COLLATE "en-x-icu" AS y, w < u AS x FROM (SELECT id, t COLLATE "C" AS z, t COLLATE "default" AS w, u FROM p) s',
    "SELECT p.id, coalesce(c.v, 'a ') = p.ch AS z FROM p LEFT JOIN c ON c.p_id = p.id AND c.k = 1",
    "SELECT id, CASE WHEN (SELECT count(*) FROM c WHERE p_id = p.id) = 1 THEN (SELECT k FROM c WHERE p_id = p.id) END AS z FROM p",
    "SELECT id, CASE WHEN id < 0 THEN (SELECT k FROM c WHERE p_id = p.id) END AS z FROM p",
    "SELECT id * 2000000000 AS z, y FROM (SELECT b AS id, count(*) AS y FROM c GROUP BY b) s JOIN p USING (id)",
]


def check(cluster, has_trigger):
    statements = sorted(set(STATEMENTS)) if has_trigger else [f"SELECT * FROM {table}" for table in "gcx"]
    return compare_queries(cluster, statements, SEED, round_count=12)


run_reproducer(check)
