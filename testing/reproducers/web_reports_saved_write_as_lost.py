"""A tab that opens while another tab writes must report no lost writes.

Control: the first tab has finished its writes before the second one opens.
"""

from clients_support import Browser, Tab
from harness import require_promise, run_reproducer

START_WRITER = """void (window.writer = (async () => {
  let writeCount = 0;
  for (window.isWriting = true; isWriting; writeCount++) await runMutation('add_quantity', { id: 1, amount: 1 });
  return writeCount;
})())"""
STOP_WRITER = "(window.isWriting = false, writer)"


def check(cluster, has_trigger):
    cluster.start()
    browser = Browser(cluster)
    first_tab = browser.open_client("all_tickets")
    first_tab.evaluate_expression(START_WRITER)
    if not has_trigger:
        first_tab.evaluate_expression("sleep(1000)")
        first_tab.evaluate_expression(STOP_WRITER)
    second_tab = Tab(browser)
    for opening_count in range(1, 61):
        second_tab.load_page()
        # The page renders for 30 ms at a time while the client opens.
        second_tab.evaluate_expression("void setInterval(() => { for (const end = performance.now() + 30; performance.now() < end; ); }, 1)")
        second_tab.open_client()
        if second_tab.get_status()["lostWriteCount"]:
            break
    write_count = first_tab.evaluate_expression(STOP_WRITER)
    cluster.wait_for_value("SELECT quantity FROM tickets WHERE id = 1", write_count)
    lost_counts = [tab.get_status()["lostWriteCount"] for tab in (first_tab, second_tab)]
    require_promise(lost_counts == [0, 0],
                    f"all {write_count} writes are applied, but after opening {opening_count} the tabs have lostWriteCount {lost_counts}")


run_reproducer(check)
