"""After an application update renames a result column, `current` web rows have the new column name.

Version 2 of the page, with its bundled catalog, opens the store of version 1.
Control: version 2 opens a new store.
"""

from clients_support import Browser, poll_until
from harness import require_promise, run_reproducer

QUERY = "SELECT id, title AS {} FROM tickets WHERE owner_id = :auth_owner_id ORDER BY id LIMIT 3"


def check(cluster, has_trigger):
    node = cluster.start(queries={"tickets_by_id": QUERY.format("title")})
    node.proxy.downstream_delay_s = 0.1
    browser = Browser(cluster)
    browser.open_client("tickets_by_id", catalog=cluster.export_catalog().read_text()).close()

    cluster.deploy_application(queries={"tickets_by_id": QUERY.format("summary")})
    tab = browser.open_client("tickets_by_id", catalog=cluster.export_catalog().read_text(), name="store" if has_trigger else "new")
    cluster.run_sql("UPDATE tickets SET title = 'changed' WHERE id = 2")

    def get_rows():
        return [{name: value for name, value in row.items() if name[0] != "$"} for row in tab.get_result("tickets_by_id")["rows"]]

    expected = [{"id": 1, "summary": "ticket"}, {"id": 2, "summary": "changed"}, {"id": 3, "summary": "ticket"}]
    require_promise(poll_until(lambda: get_rows() == expected, 30),
                    f"the result is {tab.get_result('tickets_by_id')['status']} with the rows {get_rows()}; expected {expected}")


run_reproducer(check)
