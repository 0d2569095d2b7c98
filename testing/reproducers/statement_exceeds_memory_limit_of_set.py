"""P3: a pending statement that matches over 100,000 rows of a large set is shown. A result that lacks it says that it is incomplete.

Control: the statement matches 100 rows, and is shown.
"""

from harness import Cluster, require_promise, run_reproducer, wait_until
from set_statement_support import MUTATIONS, QUERIES, ROW_COUNT, SCHEMA, check_statements

MATCH_COUNT = 100001
EXPECTED_ROWS = [{"id": MATCH_COUNT - offset, "amount": 1} for offset in (0, 1)]


def check_skipped_statement(cluster: Cluster) -> None:
    cluster.start(SCHEMA.replace(str(ROW_COUNT), str(MATCH_COUNT)), QUERIES, MUTATIONS)
    device = cluster.open_device()
    device.subscribe("stocked_items")
    device.wait_for_status("stocked_items", "current")
    device.set_online(False)

    def require_result(step: str, rows: list[dict[str, int]], is_exact: bool) -> None:
        result = device.last_results["stocked_items"]
        is_shown = not is_exact and result["rows"] == EXPECTED_ROWS
        require_promise(is_shown or (result["rows"], result["is_complete"], result["is_awaiting_confirmation"]) == (rows, is_exact, not is_exact),
                        f"after {step}, the result is {result}")

    device.run_mutation("restock", last_id=MATCH_COUNT)
    pending_rows = device.get_rows("stocked_items")
    require_result("the write", [], False)
    device.restart("--offline")
    device.wait_for_status("stocked_items", "stale")
    require_result("a restart", [], False)
    device.set_online(True)
    wait_until(lambda: device.last_results["stocked_items"]["watermark"] == 1, "the set has the write")
    require_result("the verdict", EXPECTED_ROWS, True)
    require_promise(pending_rows == device.get_rows("stocked_items"), f"the pending statement is not shown: the result had {pending_rows}")


run_reproducer(lambda cluster, has_trigger: check_skipped_statement(cluster) if has_trigger else check_statements(cluster, 100),
               known_failure="the pending statement is not shown")
