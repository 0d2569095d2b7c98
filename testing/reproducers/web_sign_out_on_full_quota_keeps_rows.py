"""With a full quota in Chromium and an unused reserve, signing out erases the rows.

Control: other files leave 8 MB of the quota free.
"""

from clients_support import FILL_QUOTA, Browser, poll_until
from harness import require_promise, run_reproducer, wait_until

LIST_FILES_WITH_ROWS = """(async () => {
  const names = [];
  for await (const [name, handle] of await (await navigator.storage.getDirectory()).getDirectoryHandle('muster-store')) {
    if ((await (await handle.getFile()).text()).includes('confidential')) names.push(name);
  }
  return names;
})()"""


def check(cluster, has_trigger):
    cluster.start()
    cluster.run_sql("UPDATE tickets SET title = 'confidential'")
    browser = Browser(cluster)
    tab = browser.open_client("all_tickets")

    def get_store_size():
        return tab.send_command("Storage.getUsageAndQuota", origin=browser.server.origin)["usage"]

    wait_until(lambda: get_store_size() > 9_700_000, "the store has its receipts and its reserve")
    tab.load_page()
    tab.open_client(isOnline=False)
    tab.send_command("Storage.overrideQuotaForOrigin", origin=browser.server.origin, quotaSize=get_store_size() + 10_000_000)
    error_name = tab.evaluate_expression(FILL_QUOTA % (1000 if has_trigger else 10))
    assert error_name == ("QuotaExceededError" if has_trigger else None), error_name
    assert tab.evaluate_expression(LIST_FILES_WITH_ROWS)
    code = tab.evaluate_expression("client.signOut().catch(({ code }) => code)")
    is_erased = poll_until(lambda: not tab.evaluate_expression(LIST_FILES_WITH_ROWS), 10)
    require_promise(is_erased, f"the rows are still in {tab.evaluate_expression(LIST_FILES_WITH_ROWS)}; signOut gave {code}")


run_reproducer(check)
