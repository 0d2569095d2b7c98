"""Of the queries that 5416902 deployed, the miscompiled ones are never `current`, and the others have PostgreSQL's results.

One that has the plan of a miscompiled query fails until it is deployed again. The device has the old catalog bundled.

Control: the new version deploys the queries.
"""

import os

from database_support import require_within
from differential_support import RUN_QUERY_SQL, find_difference, run_query, start_filled_database
from harness import require_promise, run_command, run_reproducer

CHILDREN = "FROM c WHERE c.p_id = p.id"
USING_JOIN = "FROM p LEFT JOIN (SELECT id AS g_id, {} AS i FROM g) s USING (g_id, i)"


def select_values(*values):
    return [f"SELECT id, {value} AS z FROM p" for value in values]


WRONG_STATEMENTS = [
    *select_values("-i ^ 2", "-2 ^ k", "@ i - 5", "2 * @ i - 5", "~ i + 1", "|/ 4.0 + k", "t ~ 'a' || 'b'", 't::"char"', "ch = v",
                   f"ARRAY(SELECT count(*) {CHILDREN})", f"ARRAY(SELECT -c.i AS i {CHILDREN} ORDER BY i)",
                   f"ARRAY(SELECT c.k AS i {CHILDREN} ORDER BY i)"),
    "SELECT id FROM p WHERE @ i - 5 > 1",
    "SELECT sum(-i ^ 2) AS z FROM p",
    "SELECT id, v IN ('a'::char(3), 'b'::char(3)) AS z FROM p",
    "SELECT n FROM p UNION ALL SELECT r FROM c UNION ALL SELECT f FROM g",
    "SELECT row_to_json(s)::text AS z FROM (SELECT id, t FROM p) s",
    "SELECT json_agg(s ORDER BY id)::text AS z FROM (SELECT id, t FROM p) s",
    "SELECT json_agg(ia ORDER BY id)::text AS z FROM p",
    "SELECT id, row_number() OVER () AS z FROM (SELECT id FROM p ORDER BY i DESC, id) s",
    "SELECT p.id, upper(coalesce(c.u, 'é')) AS z FROM p LEFT JOIN c ON c.p_id = p.id AND c.k = 1",
    "SELECT p.id, initcap(coalesce(c.u, 'é')) AS z FROM p LEFT JOIN c ON c.p_id = p.id AND c.k = 1",
    "SELECT p.id, c.id AS child, g.i FROM p LEFT JOIN c ON c.p_id = p.id LEFT JOIN g ON g.id = p.g_id AND c.o",
    "SELECT id, (i / 2)::text AS z " + USING_JOIN.format("n"),
]
REFUSED_STATEMENTS = ["SELECT jsonb_agg(DISTINCT ci) AS z FROM p", "SELECT jsonb_agg(DISTINCT iv) AS z FROM p"]
# Their plans show nothing of what is missing.
INCOMPLETE_STATEMENTS = ["SELECT id, ts::seconds AS z FROM p", "SELECT id, z = ci AS y FROM (SELECT id, ci, 'a' AS z FROM p) s",
                         f"SELECT id FROM p WHERE ch IN (SELECT 'a ' {CHILDREN})",
                         "SELECT id, ci IN ('a'::text, 'b') AS z FROM p",
                         'SELECT id, z < u COLLATE "en-x-icu" AS y FROM (SELECT id, t COLLATE "C" AS z, u FROM p) s']
AMBIGUOUS_STATEMENTS = select_values("-(i ^ 2) + 0", "(@ i) - 5", "t ~ ('a' || 'b')", "t::char(1)", "ch = t", "json_build_object('a', i)::text",
                                     f"ARRAY(SELECT c.k {CHILDREN} ORDER BY c.id)", f"ARRAY(SELECT to_json(c) {CHILDREN} ORDER BY c.id)",
                                     f"CASE WHEN now() > tz THEN ARRAY(SELECT c.k * 2 {CHILDREN} ORDER BY c.id) END", "ch LIKE v")
# An incomplete statement can have these plans.
AMBIGUOUS_STATEMENTS += [*select_values("ch = 'a'", "ci = 'a'", "ci = 'a'::text", "ts", "ts::timestamp(0)"),
                         "SELECT p.id, c.u < 'f' AS z FROM p LEFT JOIN c ON c.p_id = p.id"]
RIGHT_STATEMENTS = [
    *select_values("(-i) ^ 2", "-i * 2 + k", "@ (i - 5)", "1 - i ^ 2", "abs(i) - 5", "t ~ 'a'", "t || v || 'a'",
                   "t::char(2)", "concat(ch, v)", "j -> 'a' ->> 'b' || 'x'", "json_build_object('a', i)",
                   f"ARRAY(SELECT c.u {CHILDREN} ORDER BY u)", f"(SELECT array_agg(c.k ORDER BY c.id) {CHILDREN})",
                   f"(SELECT json_agg(s) FROM (SELECT id, t {CHILDREN} ORDER BY id) s)"),
    "SELECT id FROM p WHERE t ~ ('^' || v) OR t !~ ('a' || v)",
    "SELECT id, row_number() OVER (ORDER BY i, id) AS z, count(*) OVER () FROM p ORDER BY id",
    "SELECT p.id, upper(c.u) AS z, initcap(c.u) AS y, json_build_object('u', c.u) AS x FROM p LEFT JOIN c ON c.p_id = p.id",
    "SELECT p.id, c.i * p.k AS z FROM p LEFT JOIN c ON c.p_id = p.id",
    "SELECT jsonb_agg(DISTINCT t) AS z, jsonb_agg(DISTINCT jsonb_build_object('a', i, 'b', t)) AS y FROM p",
    "SELECT id, i " + USING_JOIN.format("b"),
    f"SELECT id, i {USING_JOIN.format('n')} WHERE i > 1",
    "SELECT row_to_json(s) ->> 't' AS z FROM (SELECT id, t FROM p) s",
]
NAMES = {sql: f"q{index}" for index, sql in
         enumerate(WRONG_STATEMENTS + REFUSED_STATEMENTS + INCOMPLETE_STATEMENTS + AMBIGUOUS_STATEMENTS + RIGHT_STATEMENTS)}


def deploy_statements(cluster, program, statements):
    queries = {NAMES[sql]: f"-- access: public\n-- inputs: all\n{sql}" for sql in statements}
    run_command(program, "deploy", cluster.write_application(queries, {}), "--database-url", cluster.database.url, "--keep-old")


def require_outcomes(device, session, matching, failing):
    expected = {sql: run_query(session, sql) for sql in matching}
    for sql in matching + failing:
        if NAMES[sql] not in device.subscriptions:
            device.subscribe(NAMES[sql])

    def list_problems():
        results = {sql: device.last_results[NAMES[sql]] for sql in matching + failing}
        problems = [find_difference(sql, results[sql], expected[sql]) for sql in matching]
        problems += [f"{sql} is {results[sql]['status']}" for sql in failing if "miscompiled" not in results[sql].get("message", "")]
        return "\n".join(filter(None, problems))

    require_within(lambda: not list_problems(), list_problems)


def check(cluster, has_trigger):
    start_filled_database(cluster)
    session = cluster.database.open_session()
    session.run_sql(RUN_QUERY_SQL)
    accepted = [sql for sql in NAMES if sql not in REFUSED_STATEMENTS]
    deploy_statements(cluster, *((os.environ["MUSTER_RELEASE"], NAMES) if has_trigger else ("muster", accepted)))
    cluster.start_node(audit_interval_ms=0)
    if has_trigger:
        device = cluster.open_device(options=("--catalog", cluster.export_catalog()))
        wrong = WRONG_STATEMENTS + REFUSED_STATEMENTS + INCOMPLETE_STATEMENTS
        require_outcomes(device, session, RIGHT_STATEMENTS, wrong + AMBIGUOUS_STATEMENTS)
        deploy_statements(cluster, "muster", accepted)
        require_outcomes(device, session, RIGHT_STATEMENTS + AMBIGUOUS_STATEMENTS, wrong)
        served = [sql for sql in wrong if any(result["status"] == "current" for result in device.list_results(NAMES[sql]))]
        require_promise(not served, f"an old plan was current: {served}")
    require_outcomes(cluster.open_device(owner_id=2), session, accepted, [])


run_reproducer(check)
