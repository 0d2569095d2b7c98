"""A large set of 14,000 rows of 40 kB (560 MB) must be read in pages in a browser, and must not close the client.

It takes about 4 GB of memory. Control: 21,000 such rows, of which a result has only the first 100.
"""

from clients_support import Browser, poll_until
from harness import TICKET_QUERIES, TICKET_SCHEMA, require_promise, run_reproducer

SCHEMA = TICKET_SCHEMA + """
CREATE TABLE manuals (id int PRIMARY KEY, owner_id int NOT NULL, body text NOT NULL);
INSERT INTO manuals SELECT n, 1, repeat(md5(n::text), 1250) FROM generate_series(1, %d) n;
CREATE INDEX ON manuals (owner_id);
"""
QUERIES = {**TICKET_QUERIES, "my_manuals": "SELECT id, body FROM manuals WHERE owner_id = :auth_owner_id"}
SUBSCRIBE = "void client.subscribe(muster.defineQuery('my_manuals'), {}, ({ status }) => (window.setStatus = status))"
SUMMARIZE = """(async () => {
  const query = muster.defineQuery('my_manuals');
  const { rows, rowCount, isComplete } = client.getResult(query, {});
  const page = await client.getPage(query, {}, { offset: 13998, limit: 2 });
  const code = await client.getPage(query, {}, { offset: 0, limit: 10000 }).then(() => 'ok', ({ code }) => code);
  return [rows.length, rowCount, isComplete, page.rows.map(({ id }) => id), code];
})()"""


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA % (14_000 if has_trigger else 21_000))
    cluster.deploy_application(QUERIES, {})
    cluster.start_node(has_proxy=False)
    tab, errors = Browser(cluster).open_client("next_tickets"), []
    for _ in range(2):
        tab.evaluate_expression(SUBSCRIBE)
        assert poll_until(lambda: tab.evaluate_expression("window.setStatus") in ("current", "error"), 100), tab.get_status()
        status = tab.get_status()
        errors += [status["lastError"]] if status["connection"] == "closed" else []
        if not errors:
            summary = tab.evaluate_expression(SUMMARIZE)
            require_promise(summary == [100, 14_000 if has_trigger else 21_000, False, [13_999, 14_000], "limit_exceeded"], str(summary))
        tab.load_page()
        tab.open_client()
    require_promise(not errors, f"the client closed in {len(errors)} of 2 openings: {errors}")


run_reproducer(check)
