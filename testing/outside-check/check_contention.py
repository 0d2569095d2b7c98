"""Checks a record of `record_contention.py`. A timeline is the database's history up to a restore, or up to the end of the load."""

import argparse
import json
import math
import re
import sys
from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Callable
from pathlib import Path

from contention_application import EDIT_STATEMENTS, TEXT_TABLES
from planted_faults import find_record
from reporting import CURRENT_AGE_MAX_S, list_run_failures, report_violations

# A node that cannot read the revocations serves nobody after 10 s.
REVOCATION_DELAY_MAX_S = 11


def list_bodies(row: dict) -> list[str]:
    """Returns every body that the row has had, oldest first."""
    return [*row.get("history", "").split(), row["body"]]


def list_reported_ids(report: dict) -> range:
    """One `lost` report covers the successive writes that a device has erased."""
    match = re.search(r"lost mutations \d+ to (\d+)", report["reason"]) if report["code"] == "lost" else None
    return range(report["mutation_id"], (int(match[1]) if match else report["mutation_id"]) + 1)


class ContentionChecker:
    def __init__(self, records: list[dict]) -> None:
        self.counts, self.violations, self.records = Counter(), [], defaultdict(list)
        for item in records:
            self.records[item["kind"]].append(item)
        self.timelines = [item["tables"] for item in self.records["tables"]]
        self.row_bodies = [{(table, row["id"]): list_bodies(row) for table in TEXT_TABLES for row in tables[table]} for tables in self.timelines]
        self.final_bodies = {body for rows in self.timelines[-1].values() for row in rows for body in list_bodies(row)}
        self.writes = {item["args"]["body"]: item for item in self.records["write"] if item["args"]["body"]}
        self.writers = self.writes | {item["body"]: item for item in self.records["office_write"]}
        self.reports = {(item["device_index"], mutation_id): report for item in self.records["final"] for report in item["rejections"]
                        for mutation_id in list_reported_ids(report)}
        # A restore may lose the commits from the start of its backup until its declaration.
        self.lost_intervals = [(start["time"], end["time"]) for start, end in zip(self.records["backup"], self.records["restore_declared"])]
        self.kept_commits = defaultdict(list)
        for item in self.records["office_commit"]:
            if not any(start <= item["time"] <= end for start, end in self.lost_intervals):
                self.kept_commits[item["owner_id"], item["table"]].append((item["time"], item["body"]))

    def record_check(self, name: str, is_kept: object, detail: object = "") -> None:
        self.counts[name] += 1
        if not is_kept:
            self.violations.append((name, str(detail)[:900]))

    def get_report(self, write: dict) -> dict | None:
        return self.reports.get((write["device_index"], write["message"].get("mutation_id")))

    def check_timeline(self, index: int, tables: dict[str, list[dict]]) -> None:
        for body, count in Counter(body for rows in tables.values() for row in rows for body in list_bodies(row) if body != "seed").items():
            self.record_check("applied_once", count == 1 and (body not in self.writes or "mutation_id" in self.writes[body]["message"]), body)
        for (table, row_id), bodies in [*self.row_bodies[index].items(), (("comments", 0), [row["body"] for row in tables["comments"]])]:
            last_ids = {}
            for replaced_body, write in ((previous, self.writes[body]) for previous, body in zip([None, *bodies], bodies) if body in self.writes):
                mutation_id = write["message"].get("mutation_id", 0)
                self.record_check("device_order", mutation_id > last_ids.get(write["device_index"], 0), (index, table, row_id, write))
                last_ids[write["device_index"]] = mutation_id
                if table in EDIT_STATEMENTS:
                    self.counts[f"applied_{table}"] += 1
                    self.record_check("edit_replaces_seen_text", replaced_body in write["seen_bodies"],
                                      (table, f"timeline {index}", replaced_body, {**write, "seen_bodies": write["seen_bodies"][-3:]}))

    def check_verdicts(self) -> None:
        saved_ids = defaultdict(list)
        for write in (item for item in self.records["write"] if "mutation_id" in item["message"]):
            saved_ids[write["device_index"]].append(write["message"]["mutation_id"])
            report, summary = self.get_report(write), {**write, "seen_bodies": None}
            self.record_check("one_verdict", bool(report) != (write["args"]["body"] in self.final_bodies), (summary, report))
            if report and report["code"] == "lost":
                erasures = self.records["sign_out"] + self.records["revocation"]
                self.record_check("lost_write_was_erased", any(item["device_index"] == write["device_index"] and item["time"] > write["start_time"]
                                                               for item in erasures), (summary, report))
            elif report:
                self.record_check("report_has_arguments", report["args"] == write["args"], (summary, report))
            if write["table"] not in EDIT_STATEMENTS:
                codes = ("lost", "superseded") if write["table"] == "comments" else ("lost",)
                self.record_check("unguarded_write_is_applied", not report or self.lost_intervals and report["code"] in codes, (summary, report))
        for device_index, ids in saved_ids.items():
            self.record_check("write_saved", ids == list(range(1, len(ids) + 1)), device_index)
        for _, body in (item for commits in self.kept_commits.values() for item in commits):
            self.record_check("sql_commit_kept", body in self.final_bodies, body)
        for item in self.records["final"]:
            self.record_check("no_write_pending", not item["status"]["pending_write_count"], item["status"])

    def find_state(self, key: tuple, bodies: list[str], lower_bound: tuple[int, int]) -> tuple[int, int] | None:
        """Returns the first timeline and body count, from `lower_bound` on, at which the row has had exactly `bodies`."""
        states = ((index, len(bodies)) for index, item in enumerate(self.row_bodies) if item.get(key, [])[:len(bodies)] == bodies)
        return next((item for item in states if item >= lower_bound), None)

    def check_text_rows(self, result: dict, lower_bounds: dict, summary: str) -> None:
        pending_indexes = {item["index"] for item in result["pending_rows"]}
        for row in (row for index, row in enumerate(result["rows"]) if index not in pending_indexes):
            key, bodies = (result["query"], row["id"]), list_bodies(row)
            self.record_check("result_is_a_state", self.find_state(key, bodies, (0, 0)), (summary, bodies[-5:]))
            state = self.find_state(key, bodies, lower_bounds.get(key, (0, 0)))
            self.record_check("result_never_moves_back", state, (summary, lower_bounds.get(key), bodies[-5:]))
            lower_bounds[key] = state or lower_bounds.get(key, (0, 0))

    def check_results(self, final: dict) -> None:
        device_index, owner_id = final["device_index"], final["owner_id"]
        writes = [item for item in self.records["write"] if item["device_index"] == device_index and "mutation_id" in item["message"]]
        revocations = [item for item in self.records["revocation"] if item["device_index"] == device_index]
        erasure_time = min([item["start_time"] - 2 for item in revocations]
                           + [item["time"] - 2 for item in self.records["sign_out"] if item["device_index"] == device_index], default=math.inf)
        lower_bounds, last_results, report_times = {}, {}, {}
        for record in (item for item in self.records["event"] if item["device_index"] == device_index):
            result, time = record["message"], record["time"]
            if result["event"] == "rejection":
                report_times.setdefault(result["mutation_id"], time)
            if result["event"] != "result":
                continue
            table, status = result["query"], result["status"]
            summary = f"device {device_index} at {time:.3f}: {table} {status} watermark {result['watermark']} {result.get('message', '')}"
            was_shown, last_results[table] = table in last_results and last_results[table]["status"] in ("current", "stale"), result
            if status in ("hidden", "loading") or status == "error" and not result["rows"]:
                self.record_check("result_stays", not result["rows"] and (not was_shown or time > erasure_time or status == "error"), summary)
                continue
            shown_bodies = Counter(body for row in result["rows"] if "body" in row for body in list_bodies(row) if body not in ("", "seed"))
            self.record_check("result_has_only_own_rows", all(self.writers.get(body, {}).get("owner_id") == owner_id for body in shown_bodies), summary)
            self.record_check("write_shows_once", max(shown_bodies.values(), default=1) == 1, (summary, shown_bodies.most_common(1)))
            for item in (item for item in revocations if item["start_time"] + REVOCATION_DELAY_MAX_S < time < item["time"]):
                self.record_check("revoked_device_gets_no_row", status != "current", summary)
            # A query that is behind a rejection may omit that write's row, if it says so.
            omitted_ids = {item["args"].get("id") for item in writes if item["table"] == table and self.get_report(item)
                           and item["message"]["mutation_id"] > result["watermark"] and item["start_time"] < time
                           and not result["is_complete"] and result["is_awaiting_confirmation"]}
            if table != "comments":
                ids = [row["id"] for row in result["rows"]]
                self.record_check("list_has_its_rows", ids == [item for item in (owner_id * 10, owner_id * 10 + 1) if item in ids or item not in omitted_ids], summary)
                self.check_text_rows(result, lower_bounds, summary)
            for write in (item for item in writes if item["table"] == table and item["time"] < time and item["args"]["body"]):
                if report_times.get(write["message"]["mutation_id"], math.inf) < time - 0.5:
                    self.record_check("rejected_write_is_rolled_back", write["args"]["body"] not in shown_bodies, (summary, write["args"], self.get_report(write)))
                elif table not in EDIT_STATEMENTS and not self.get_report(write):
                    self.record_check("own_write_stays", write["args"]["body"] in shown_bodies, (summary, write))
            commits = self.kept_commits[owner_id, table]
            required_time = time - CURRENT_AGE_MAX_S if status == "current" else (result.get("confirmed_at_ms") or 0) / 1000 - 0.25
            if (count := bisect_left(commits, (required_time,))) and not result["pending_rows"] and not omitted_ids:
                self.record_check("result_is_as_new_as_its_status", commits[count - 1][1] in shown_bodies, (summary, commits[count - 1]))
        for table, result in last_results.items():
            expected = [{column: row[column] for column in ("id", "revision", "body", "history") if column in row}
                        for row in self.timelines[-1][table] if row["owner_id"] == owner_id]
            self.record_check("settled", result["status"] == "current" and result["rows"] == expected, (device_index, result))

    def check_record(self) -> "ContentionChecker":
        for index, tables in enumerate(self.timelines):
            self.check_timeline(index, tables)
        self.check_verdicts()
        for item in self.records["final"]:
            self.check_results(item)
        for item in self.records["sign_out"]:
            self.record_check("sign_out_erases_rows", set(item["statuses"]) == {"hidden"} and not item["is_readable"], item)
        for item in self.records["store"]:
            self.record_check("only_plain_store_is_readable", item["is_readable"] == item["is_expected"], item)
        for table in EDIT_STATEMENTS:
            self.record_check("each_form_is_applied", self.counts[f"applied_{table}"], table)
        return self


def get_final_rows(records: list[dict], table: str) -> list[dict]:
    return find_record(records[::-1], "tables")["tables"][table]


def list_results(records: list[dict], table: str) -> list[dict]:
    return [item["message"] for item in records if item["kind"] == "event" and item["device_index"] == 4
            and item["message"].get("query") == table and item["message"]["status"] == "current"]


def update_records(records: list[dict], kind: str, get_fields: Callable[[dict], dict]) -> None:
    for item in (item for item in records if item["kind"] == kind):
        item.update(get_fields(item))


def remove_comments(rows: list[dict], prefix: str) -> None:
    rows[:] = [row for row in rows if not row["body"].startswith(prefix)]


def reject_every_write(records: list[dict], body_key: str) -> None:
    for item in [item for item in records if item["kind"] == "write" and "mutation_id" in item["message"]]:
        report = {"event": "rejection", "mutation_id": item["message"]["mutation_id"], "code": "no_row", "args": {body_key: item["args"]["body"]}}
        find_record(records, "final", device_index=item["device_index"])["rejections"].append(report)
        records.insert(0, {**item, "kind": "event", "message": report})


# By the check that must fail.
PLANTED_FAULTS: dict[str, Callable[[list[dict]], object]] = {
    "applied_once": lambda records: get_final_rows(records, "comments").append(get_final_rows(records, "comments")[-1]),
    "device_order": lambda records: get_final_rows(records, "comments").reverse(),
    "edit_replaces_seen_text": lambda records: update_records(records, "write", lambda item: {"seen_bodies": ["seed"]}),
    "one_verdict": lambda records: remove_comments(get_final_rows(records, "comments"), "device"),
    "report_has_arguments": lambda records: reject_every_write(records, "text"),
    "unguarded_write_is_applied": lambda records: reject_every_write(records, "body"),
    "rejected_write_is_rolled_back": lambda records: reject_every_write(records, "body"),
    "lost_write_was_erased": lambda records: (update_records(records, "sign_out", lambda _: {"time": 0}), update_records(records, "revocation", lambda _: {"time": 0}),
                                              find_record(records, "final")["rejections"][0].update(code="lost")),
    "write_saved": lambda records: records.remove(find_record(records, "write", message={"id": 1, "ok": True, "mutation_id": 1})),
    "sql_commit_kept": lambda records: remove_comments(get_final_rows(records, "comments"), "office"),
    "no_write_pending": lambda records: find_record(records, "final")["status"].update(pending_write_count=1),
    "list_has_its_rows": lambda records: list_results(records, "by_policy")[0]["rows"].pop(),
    "result_is_a_state": lambda records: list_results(records, "logs")[0]["rows"][0].update(history="seed seed"),
    "result_never_moves_back": lambda records: [item.update(rows=list_results(records, table)[0]["rows"], pending_rows=[])
                                                for table in TEXT_TABLES for item in list_results(records, table)[1::2]],
    "result_stays": lambda records: list_results(records, "logs")[1].update(status="loading"),
    "result_has_only_own_rows": lambda records: list_results(records, "comments")[0].update(rows=get_final_rows(records, "comments")),
    "write_shows_once": lambda records: (rows := list_results(records, "comments")[-1]["rows"]).append(rows[0]),
    "revoked_device_gets_no_row": lambda records: records.append({"kind": "revocation", "device_index": 4, "start_time": 0, "time": math.inf}),
    "own_write_stays": lambda records: [remove_comments(item["rows"], "device") for item in list_results(records, "comments")],
    "result_is_as_new_as_its_status": lambda records: update_records(records, "event", lambda item: {"time": item["time"] + 20}),
    "settled": lambda records: list_results(records, "comments")[-1]["rows"].pop(),
    "sign_out_erases_rows": lambda records: records.append({"kind": "sign_out", "device_index": 4, "time": 0, "statuses": ["hidden"], "is_readable": True}),
    "only_plain_store_is_readable": lambda records: find_record(records, "store", is_expected=False).update(is_readable=True),
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--plant-faults", action="store_true", help="also changes the record, and requires a violation for each change")
    options = parser.parse_args()
    lines = (options.output_directory / "record.jsonl").read_text().splitlines()
    records = list(map(json.loads, lines))
    checker = ContentionChecker(records).check_record()
    violations = list_run_failures(records) + checker.violations
    for name, plant_fault in PLANTED_FAULTS.items() if options.plant_faults else ():
        planted_records = list(map(json.loads, lines))
        plant_fault(planted_records)
        counts = [sum(item[0] == name for item in found) for found in (checker.violations, ContentionChecker(planted_records).check_record().violations)]
        checker.counts["planted_fault_is_detected"] += 1
        violations += [] if counts[1] > counts[0] else [("planted_fault_is_detected", name)]
    codes = Counter(report["code"] for report in checker.reports.values())
    sys.exit(report_violations(options.output_directory, records, codes, checker.counts, violations))


if __name__ == "__main__":
    main()
