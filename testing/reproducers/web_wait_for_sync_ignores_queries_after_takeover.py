"""SD1, SD2: `waitForSync` waits for the tab's own queries, also after a takeover.

Trigger: a tab subscribes and calls `waitForSync` while the node does not answer. During a long task of that tab, the tab with the
worker closes, a third one takes over, and the node answers again.
Control: the tab with the worker stays open.
"""

from clients_support import Browser
from harness import require_promise, run_reproducer, wait_until

START_WAIT = """void (window.syncedResult = client.waitForSync().then(async () => {
  const { status, rowCount } = client.getResult(muster.defineQuery('all_tickets'), {});
  await client.setOnline(false);
  return { status, rowCount };
}))"""
START_LONG_TASK = "void setTimeout(() => { for (const endMs = Date.now() + 8000; Date.now() < endMs; ); }, 50)"


def check(cluster, has_trigger):
    node = cluster.start()
    node.proxy.downstream_delay_s, node.proxy.is_downstream_paused = 0.2, True
    browser, catalog = Browser(cluster), cluster.export_catalog().read_text()
    owner_tab, next_tab, tab = (browser.open_client(catalog=catalog) for _ in range(3))
    tab.subscribe("all_tickets")
    tab.evaluate_expression(START_WAIT)
    tab.evaluate_expression("client.getPendingWrites()")
    tab.evaluate_expression(START_LONG_TASK)
    next_tab.evaluate_expression("sleep(300)")
    if has_trigger:
        owner_tab.close()
        next_tab.evaluate_expression("sleep(300).then(() => client.getPendingWrites())")
    node.proxy.is_downstream_paused = False
    wait_until(lambda: next_tab.get_status()["isSynced"], "the worker is connected")
    result = tab.evaluate_expression("syncedResult")
    later_result = tab.evaluate_expression("sleep(1000).then(() => results.all_tickets)") or {"status": "loading", "rowCount": 0}
    # The long task can expire the status `current`.
    require_promise(result["rowCount"] == 60,
                    f"waitForSync resolved with the result {result}; offline, it is then {later_result['status']} with {later_result['rowCount']} rows")


run_reproducer(check)
