"""`lostWriteCount` must report unsent writes that are evicted while their tab is frozen.

Control: the tab is closed during the eviction instead of frozen.
"""

import time

from clients_support import Browser, Tab
from harness import require_promise, run_reproducer

WRITE_COUNT = 3


def check(cluster, has_trigger):
    node = cluster.start()
    browser = Browser(cluster)
    tab, blank_tab = browser.open_client("all_tickets"), Tab(browser)
    node.stop()
    for _ in range(WRITE_COUNT):
        assert "mutationId" in tab.run_mutation("add_quantity", id=1, amount=1)
    tab.set_frozen(True) if has_trigger else tab.close()
    time.sleep(3)
    blank_tab.send_command("Storage.clearDataForOrigin", origin=browser.server.origin, storageTypes="file_systems,indexeddb,cache_storage")
    node.start()

    reported_counts = []
    if has_trigger:
        tab.set_frozen(False)
        time.sleep(5)
        reported_counts.append(tab.get_status()["lostWriteCount"])
        tab.close()
    reported_counts.append(browser.open_client("all_tickets").get_status()["lostWriteCount"])
    time.sleep(2)
    lost_count = WRITE_COUNT - int(cluster.run_sql("SELECT quantity FROM tickets WHERE id = 1"))
    require_promise(reported_counts[-1] == lost_count,
                    f"{lost_count} saved writes are lost; lostWriteCount is {reported_counts} after the resume and after a new opening")
    return f"({lost_count} lost, {reported_counts} reported)"


run_reproducer(check)
