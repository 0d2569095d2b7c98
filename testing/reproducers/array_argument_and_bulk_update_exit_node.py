"""OPS-3, P4, P5: one user's query and one bulk update neither stop other users' large sets nor end the node.

A user has two large sets of `id = ANY (:ids)`, each with 12,000 ids. The office then updates that user's 250,000 assets in one
statement. Another user's large set, of another table, must show the next change.

Control: the queries select the same rows by `id <= :last_id`.
"""

from harness import run_reproducer, wait_until
from limits_finds_support import ASSET_QUERIES, SELECTED_ASSET_COUNT, create_asset_schema, require_note_follows
from stress_support import count_current_results

SET_COUNT = 2


def check(cluster, has_trigger):
    cluster.start(create_asset_schema(250_000), ASSET_QUERIES, {})
    device, other_device = cluster.open_device(), cluster.open_device("all_notes", owner_id=2)
    query = "selected_assets" if has_trigger else "asset_range"
    for last_id in range(SELECTED_ASSET_COUNT, SELECTED_ASSET_COUNT + SET_COUNT):
        device.send_request("subscribe", query=query, args={"ids": list(range(1, last_id + 1))} if has_trigger else {"last_id": last_id})
    wait_until(lambda: count_current_results(device, query) == SET_COUNT, "the sets are current")
    cluster.run_sql("UPDATE assets SET quantity = 1")
    return require_note_follows(cluster, other_device, "all_notes")


run_reproducer(check)
