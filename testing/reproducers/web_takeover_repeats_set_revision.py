"""A large set's `revision` does not repeat after another tab takes over.

Control: the leading tab stays open.
"""

import time

from clients_support import Browser
from harness import TICKET_SCHEMA, require_promise, run_reproducer

SCHEMA = TICKET_SCHEMA.replace("generate_series(1, 60)", "generate_series(1, 25000)")


def read_page(tab, offset):
    page = tab.evaluate_expression(f"client.getPage(muster.defineQuery('all_tickets'), {{}}, {{offset: {offset}, limit: 3}})")
    return page["revision"], [row["id"] for row in page["rows"]]


def check(cluster, has_trigger):
    cluster.start(SCHEMA)
    browser = Browser(cluster)
    leader, tab = browser.open_client("all_tickets"), browser.open_client("all_tickets")
    tab.call_function("client.setOnline", False)
    first_revision, first_ids = read_page(tab, 0)
    tab.run_mutation("delete_ticket", id=1)
    if has_trigger:
        leader.close()
        time.sleep(2)
    second_revision, second_ids = read_page(tab, 3)
    require_promise(first_revision != second_revision,
                    f"the pages {first_ids} and {second_ids} both have the revision {first_revision}; row 4 is in neither")
    return first_revision, second_revision


run_reproducer(check)
