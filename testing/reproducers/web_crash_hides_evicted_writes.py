"""SD5, P1: `lostWriteCount` counts evicted unsent writes, also after a crash of the browser.

Trigger: a tab saves 3 writes offline, and Chromium is killed before it has written its cookies to disk, which takes up to 30 s.
The origin's storage is evicted before the page is opened again.
Control: Chromium is killed once the cookie is on disk.
"""

import sqlite3
from contextlib import closing, suppress

from clients_support import Browser, Tab
from harness import require_promise, run_reproducer, wait_until


def is_cookie_on_disk(cluster):
    for path in cluster.directory.glob("profile/**/Cookies"):
        journal = path.with_name("Cookies-journal")
        with suppress(sqlite3.Error), closing(sqlite3.connect(f"file:{path}?immutable=1", uri=True)) as database:
            has_cookie = database.execute("SELECT 1 FROM cookies WHERE name LIKE 'muster-%'").fetchone()
            if has_cookie and not (journal.exists() and journal.stat().st_size):
                return True
    return False


def check(cluster, has_trigger):
    cluster.start()
    browser = Browser(cluster)
    tab = browser.open_client("next_tickets")
    tab.call_function("client.setOnline", False)
    for ticket_id in (1, 2, 3):
        assert "mutationId" in tab.run_mutation("rename_ticket", id=ticket_id, title="unsent")
    if not has_trigger:
        wait_until(lambda: is_cookie_on_disk(cluster), "Chromium has written the cookie", timeout_s=90)
    browser.stop()
    browser.start()
    tab = Tab(browser)
    tab.send_command("Storage.clearDataForOrigin", origin=browser.server.origin, storageTypes="file_systems")
    tab.open_client()
    status = tab.get_status()
    assert status["lastMutationId"] == 0, f"the store was not evicted: {status}"
    require_promise(status["lostWriteCount"] == 3, f"3 saved writes are gone, and lostWriteCount is {status['lostWriteCount']}")


run_reproducer(check, known_failure="3 saved writes are gone, and lostWriteCount is 0")
