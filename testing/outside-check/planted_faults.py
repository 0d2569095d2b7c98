"""Changes to the record of region 1, which show that the checker can fail."""

from collections.abc import Callable


def find_record(records: list[dict], kind: str, **fields: object) -> dict:
    return next(item for item in records if item["kind"] == kind and fields.items() <= item.items())


def get_table(records: list[dict], table: str) -> list[dict]:
    return find_record(records, "tables", region_id=1)["tables"][table]


def list_results(records: list[dict], query: str, statuses: tuple = ("current",)) -> list[dict]:
    return [item["message"] for item in records if item["kind"] == "event" and item["owner_id"] == 10
            and item["message"].get("query") == query and item["message"]["status"] in statuses]


def list_applied_rows(records: list[dict], kind: str) -> list[dict]:
    operations = {item["operation"] for item in records if item["kind"] == kind and item["owner_id"] == 10 and len(item["calls"]) == 1}
    return [row for row in get_table(records, "journal") if row["operation"] in operations]


def swap_writes(records: list[dict]) -> None:
    first, second = list_applied_rows(records, "write")[:2]
    first["operation"], second["operation"] = second["operation"], first["operation"]


def lose_sql_commit(records: list[dict]) -> None:
    operations = {item["operation"] for item in records if item["kind"] == "office_commit"}
    get_table(records, "journal").remove(next(row for row in list_applied_rows(records, "office_write") if row["operation"] in operations))


def overwrite_unseen_text(records: list[dict]) -> None:
    for item in records:
        if item.get("seen_body"):
            item["seen_body"] = "an earlier text"


def hide_pending_writes(records: list[dict]) -> None:
    for result in list_results(records, "jobs", ("current", "stale")):
        for mark in result["pending_rows"]:
            result["rows"][mark["index"]].update(priority=-1, status="", slot=-1)


def repeat_old_result(records: list[dict]) -> None:
    results = list_results(records, "totals")
    results[-1].update(results[0])


def delay_results(records: list[dict]) -> None:
    for item in records:
        if item["kind"] == "event" and item["message"].get("query") == "totals":
            item["time"] += 10


def find_applied_calls(records: list[dict], kind: str) -> list[dict]:
    """Returns the journal's rows of the first applied write that has several calls."""
    groups = ([row for row in get_table(records, "journal") if row["operation"] == item["operation"]] for item in records if item["kind"] == kind)
    return next(item for item in groups if len(item) > 1)


def find_verdict(records: list[dict], verdict: str) -> dict:
    return next(item["message"] for item in records if item["kind"] == "event" and item["owner_id"] == 10 and item["message"].get("verdict") == verdict)


def undo_applied_write(records: list[dict]) -> None:
    find_record(records, "undo", owner_id=10).update(mutation_id=find_verdict(records, "applied")["mutation_id"], message={"ok": True})


def hide_entries(records: list[dict]) -> None:
    for result in list_results(records, "entries"):
        result["rows"] = []


def leak_file(records: list[dict]) -> None:
    other = next(item for item in records if item["kind"] == "file" and item["region_id"] != 1)
    find_record(records, "download").update(hash=other["hash"], digest=other["digest"])


# By the check that must fail: the change, and whether the reference database must run again.
PLANTED_FAULTS: dict[str, tuple[Callable[[list[dict]], object], bool]] = {
    "applied_once": (lambda records: get_table(records, "journal").append(list_applied_rows(records, "write")[0]), False),
    "all_calls_are_applied_together": (lambda records: get_table(records, "journal").remove(find_applied_calls(records, "write")[-1]), False),
    "all_calls_show_together": (lambda records: list_results(records, "entries")[-1]["rows"].pop(), False),
    "lists_change_together": (lambda records: [item["rows"].clear() for item in list_results(records, "debits")], False),
    "awaited_verdict_is_final": (lambda records: find_verdict(records, "rejected").update(verdict="applied"), False),
    "result_reflects_verdict": (hide_entries, False),
    "undone_write_is_not_run": (undo_applied_write, False),
    "one_verdict": (lambda records: get_table(records, "journal").remove(list_applied_rows(records, "write")[-1]), False),
    "device_order": (swap_writes, False),
    "sql_commit_kept": (lose_sql_commit, False),
    "rejection_equals_sql": (lambda records: find_record(records, "final", owner_id=10)["rejections"][0].update(code="40001"), True),
    "table_equals_sql": (lambda records: get_table(records, "visits")[-1].update(call_count=2), False),
    "edit_replaces_seen_text": (overwrite_unseen_text, False),
    "result_is_a_state": (lambda records: list_results(records, "top_jobs")[0].update(rows=[]), False),
    "result_never_moves_back": (repeat_old_result, False),
    "result_is_as_new_as_its_status": (delay_results, False),
    "window_is_a_prefix": (lambda records: [item["rows"].reverse() for item in list_results(records, "top_jobs", ("current", "stale"))], False),
    "result_stays": (lambda records: list_results(records, "jobs")[-1].update(status="loading"), False),
    "pending_write_shows": (hide_pending_writes, False),
    "settled": (lambda records: list_results(records, "jobs")[-1]["rows"].pop(), False),
    "file_is_kept": (lambda records: find_record(records, "download", is_required=True).update(digest=None), False),
    "other_file_is_denied": (leak_file, False),
}
