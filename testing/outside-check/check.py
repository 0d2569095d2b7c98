"""Checks a record against a new PostgreSQL database, which runs the same SQL one write at a time in the order of the commits."""

import argparse
import itertools
import json
import math
import pickle
import re
import sys
import tempfile
from bisect import bisect_left, bisect_right
from collections import Counter, defaultdict
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path

import harness
from application import (
    DERIVED_QUERIES,
    DEVICE_STATEMENTS,
    QUERIES,
    REEXECUTED_QUERIES,
    REGION_IDS,
    SCHEMA,
    SEED_SQL,
    TABLES,
    format_reference_query,
    format_table_query,
    format_write,
)
from planted_faults import PLANTED_FAULTS
from reporting import CURRENT_AGE_MAX_S, list_run_failures, report_violations

REFERENCE_SQL = """
CREATE TABLE queries (owner_id int, name text, sql text, last_rows jsonb);
CREATE TABLE rejected_writes (operation bigint PRIMARY KEY, first_version int, last_version int, statements text[], code text);
CREATE FUNCTION list_changed_results(has_readings boolean) RETURNS SETOF jsonb LANGUAGE plpgsql AS $$
DECLARE query queries; new_rows jsonb; BEGIN
    DELETE FROM rejected_writes WHERE CASE WHEN (SELECT version FROM ledgers) BETWEEN first_version AND last_version
        THEN run_write(statements, false) = code END;
    FOR query IN SELECT * FROM queries WHERE has_readings OR sql NOT LIKE '%FROM readings%' LOOP
        EXECUTE query.sql INTO new_rows;
        CONTINUE WHEN new_rows = query.last_rows;
        UPDATE queries SET last_rows = new_rows WHERE (owner_id, name) = (query.owner_id, query.name);
        RETURN NEXT jsonb_build_array('state', query.owner_id, query.name, (SELECT version FROM ledgers), new_rows);
    END LOOP; END $$;
"""
# By how much a write's basis can be older than its device's oldest result.
BASIS_LAG_MAX_S = 5
# The mutations whose effect a device may show in each query.
PREDICTED_MUTATIONS = {query: {name for name, statement in DEVICE_STATEMENTS.items()
                               if any(re.search(rf"\b{table}\b", sql) for table in re.findall(r"(?:UPDATE|INTO|DELETE FROM) (\w+)", statement))}
                       for query, sql in (QUERIES | dict.fromkeys(DERIVED_QUERIES, "jobs")).items()}
# These lists read no quantity or slot. Such a pending write may keep a reassigned row in them, and may remove none.
RETAINING_MUTATIONS = dict.fromkeys(("open_tasks", "task_totals", *DERIVED_QUERIES), frozenset({"set_slot", "add_quantity", "add_quantities", "divide_quantity"}))


def list_reported_calls(report: dict) -> list[dict]:
    return report["args"]["calls"] if report["mutation"] == "$transaction" else [{"mutation": report["mutation"], "args": report["args"]}]


def get_operation(report: dict) -> int:
    return list_reported_calls(report)[0]["args"]["operation"]


def list_row_writes(write: dict) -> list[dict]:
    """Returns `write` once for each row that a call names, with that call's `mutation` and the row's `id` in `args`."""
    return [{**write, "mutation": call["mutation"], "args": arguments} for call in write["calls"]
            for arguments in call["args"].get("items") or [{"id": item} for item in call["args"].get("ids", [])] or [call["args"]]]


def list_written_ids(row_writes: list[dict]) -> set:
    return {write["args"][column] for write in row_writes for column in ("id", "job_id") if column in write["args"]}


def remove_rows(rows: list[dict], ids: set) -> list[dict]:
    return [row for row in rows if row["id"] not in ids and row.get("job_id") not in ids] if ids else rows


def sum_amounts(result: dict) -> int:
    return sum(row["amount"] for row in result["rows"])


class RegionChecker:
    def __init__(self, region_id: int, records: list[dict]) -> None:
        self.region_id, self.records, self.counts, self.violations = region_id, records, Counter(), []
        self.device_writes, self.rejections, self.report_times = defaultdict(list), {}, {}
        self.final = next(item for item in self.list_records("tables") if item["region_id"] == region_id)
        faults = self.list_records("fault")
        self.overload_intervals = list(zip(*([item["time"] for item in faults if item["text"].startswith(text)] for text in ("node_overload", "overload_ended"))))
        self.journal = [row["operation"] for row in self.final["tables"]["journal"]]
        # Each call of a write has a version. A write's version is its last.
        self.versions = {operation: version for version, operation in enumerate(self.journal, 1)}
        self.commits = [(operation, len(list(rows))) for operation, rows in itertools.groupby(self.journal)]
        self.undo_times = {(item["owner_id"], item["mutation_id"]): item["time"] for item in self.list_records("undo") if item["message"].get("ok")}
        self.writes = {item["operation"]: item for item in self.list_records("write", "office_write")}
        commits = [(item["time"], self.versions[item["operation"]]) for item in self.list_records("office_commit") if item["operation"] in self.versions]
        self.commit_times, self.commit_versions = [time for time, _ in commits], [0, *itertools.accumulate((item for _, item in commits), max)]
        for reply in self.list_records("reply"):
            if "mutation_id" in reply["message"]:
                self.device_writes[reply["owner_id"]].append({**self.writes[reply["operation"]], "mutation_id": reply["message"]["mutation_id"],
                                                              "reply_time": reply["time"]})
        for item in self.list_records("final"):
            self.rejections |= {get_operation(report): report for report in item["rejections"]}
        for item in self.list_records("event"):
            if item["message"]["event"] == "rejection":
                self.report_times.setdefault(get_operation(item["message"]), item["time"])

    def list_records(self, *kinds: str) -> list[dict]:
        return [item for item in self.records if item["kind"] in kinds and item.get("owner_id", self.region_id * 10) // 10 == self.region_id]

    def record_check(self, name: str, is_kept: object, detail: object = "") -> None:
        self.counts[name] += 1
        if not is_kept:
            self.violations.append((name, f"region {self.region_id}: {str(detail)[:900]}"))

    def get_confirmed_version(self, time: float) -> int:
        """Returns the newest version that a SQL writer had been told of at `time`."""
        return self.commit_versions[bisect_left(self.commit_times, time)]

    def get_version_range(self, writes: list[dict], count: int) -> tuple[int, float]:
        """Returns the first and the last version that have exactly the first `count` of `writes`."""
        return (next((self.versions[item["operation"]] for item in reversed(writes[:count]) if item["operation"] in self.versions), 0),
                next((self.versions[item["operation"]] - len(item["calls"]) for item in writes[count:] if item["operation"] in self.versions),
                     len(self.journal)))

    def find_doubt_start(self, writes: list[dict], index: int) -> float:
        """Returns the time after which a rejection must have been reported to concern `writes[index]`.

        While a write of an earlier process is pending, that is the time of the write's basis, which is that of the first in a run of pending writes.
        """
        owner_id, write_time = writes[index]["owner_id"], writes[index]["time"]
        events = [item for item in self.list_records("event") if item["owner_id"] == owner_id]

        def find_watermark(time: float) -> int:
            return max((item["message"].get("watermark", 0) for item in events if item["time"] < time), default=0)

        kill_time = max((item["time"] for item in self.list_records("fault")
                         if item["text"] == f"device_kill {({'owner_id': owner_id})}" and item["time"] < write_time), default=0)
        if not any(item["time"] < kill_time for item in writes[find_watermark(write_time):index]):
            return write_time - 0.5
        while find_watermark(writes[index]["time"]) < index:
            index -= 1
        start_time = writes[index]["time"]
        results = {item["message"]["query"]: item["message"] for item in events if item["time"] < start_time and item["message"]["event"] == "result"}
        return min((start_time - CURRENT_AGE_MAX_S if item["status"] == "current" else (item.get("confirmed_at_ms") or 0) / 1000
                    for item in results.values()), default=0) - BASIS_LAG_MAX_S

    def check_verdicts(self) -> None:
        saved_operations = {item["operation"] for writes in self.device_writes.values() for item in writes}
        for operation, call_count in self.commits:
            self.record_check("all_calls_are_applied_together", call_count == len(self.writes[operation]["calls"]), (self.writes[operation], call_count))
        for operation, count in Counter(operation for operation, _ in self.commits).items():
            self.record_check("applied_once", count == 1 and (operation in saved_operations or self.writes[operation]["kind"] == "office_write"), operation)
        for item in self.list_records("office_commit"):
            if item["operation"] in self.writes:
                self.record_check("sql_commit_kept", item["operation"] in self.versions, item)
        for writes in self.device_writes.values():
            self.record_check("write_saved", [item["mutation_id"] for item in writes] == list(range(1, len(writes) + 1)), writes[0]["owner_id"])
            versions = [self.versions[item["operation"]] for item in writes if item["operation"] in self.versions]
            self.record_check("device_order", versions == sorted(versions), writes[0]["owner_id"])
            for index, write in enumerate(writes):
                report = self.rejections.get(write["operation"])
                if (write["owner_id"], write["mutation_id"]) in self.undo_times:
                    self.record_check("undone_write_is_not_run", not report and write["operation"] not in self.versions, (write, report))
                else:
                    self.record_check("one_verdict", bool(report) != (write["operation"] in self.versions), (write, report))
                if report:
                    self.record_check("report_has_arguments", list_reported_calls(report) == write["calls"], report)
                if report and report["code"] == "dependency_rejected":
                    report_times = [self.report_times.get(item["operation"], math.inf) for item in writes[:index] if item["operation"] in self.rejections]
                    self.record_check("dependency_exists", report_times and max(report_times) > self.find_doubt_start(writes, index), write)
        for item in self.list_records("final"):
            self.record_check("no_write_pending", not item["status"]["pending_write_count"], item["status"])
        self.record_check("old_shard_is_purged", not self.final["leftover_count"], self.final["leftover_count"])

    def iter_reference_statements(self) -> Iterator[str]:
        yield SCHEMA + SEED_SQL.format(region_id=self.region_id) + REFERENCE_SQL
        for owner_id, writes in self.device_writes.items():
            for name in QUERIES:
                yield f"INSERT INTO queries VALUES ({owner_id}, '{name}', {harness.format_literal(format_reference_query(name, owner_id))})"
            for index, write in enumerate(writes):
                code = self.rejections.get(write["operation"], {}).get("code")
                if code not in (None, "dependency_rejected", "attachment_denied"):
                    first_version, last_version = self.get_version_range(writes, index)
                    first_version = max(first_version, self.get_confirmed_version(write["time"]))
                    yield f"INSERT INTO rejected_writes VALUES ({write['operation']}, {first_version}, {last_version}, {format_write(write)}, '{code}')"
        yield "SELECT list_changed_results(true)"
        for index, (operation, _) in enumerate(self.commits):
            write = self.writes[operation]
            if write.get("seen_body") is not None:
                table, row_id = write["calls"][0]["mutation"].removeprefix("edit_"), write["calls"][0]["args"]["id"]
                yield f"SELECT jsonb_build_array('replaced', {operation}, body) FROM {table} WHERE id = {row_id}"
            yield f"SELECT jsonb_build_array('verdict', {operation}, run_write({format_write(write)}, true))"
            has_readings = any(call["mutation"].endswith("_readings") for call in write["calls"])
            yield f"SELECT list_changed_results({has_readings})" + "; VACUUM ANALYZE jobs, tasks, ledgers, readings, queries, rejected_writes" * (index % 50 == 0)
        yield "SELECT jsonb_build_array('unjustified', operation, first_version, last_version) FROM rejected_writes"
        for table in TABLES:
            yield f"SELECT jsonb_build_array('table', '{table}', ({format_table_query(table, self.region_id)}))"

    def run_reference(self, database: harness.Postgres) -> list[list]:
        sql = "SET client_min_messages = error; DROP SCHEMA public CASCADE; CREATE SCHEMA public;" + ";\n".join(self.iter_reference_statements())
        return [json.loads(line) for line in database.run_sql(sql).splitlines()]

    def check_reference(self, lines: list[list]) -> None:
        self.states = defaultdict(lambda: ([], []))
        self.counts["rejection_equals_sql"] = sum(item["code"] not in ("dependency_rejected", "attachment_denied") for item in self.rejections.values())
        for kind, key, *values in lines:
            if kind == "state":
                self.states[key, values[0]][0].append(values[1])
                self.states[key, values[0]][1].append(values[2])
            elif kind == "replaced":
                self.record_check("edit_replaces_seen_text", values[0] == self.writes[key]["seen_body"], (self.writes[key], values))
            elif kind == "verdict":
                self.record_check("applied_write_equals_sql", values[0] is None, (self.writes[key], values))
            elif kind == "unjustified":
                self.record_check("rejection_equals_sql", False, (self.rejections.get(key), values))
            else:
                actual, expected = self.final["tables"][key], values[0]
                self.record_check("table_equals_sql", actual == expected, (key, next((item for item in zip(actual, expected) if item[0] != item[1]), "count")))

    def find_state(self, key: tuple, first_version: int, last_version: float, rows: list[dict], ignored_ids: set, removable_ids: set) -> int | None:
        """Returns the first version in the range at which the query has `rows`, apart from those with `ignored_ids`. Only `removable_ids` may be missing."""
        (versions, states), shown_ids = self.states[key], {row.get("id") for row in rows}
        rows = remove_rows(rows, ignored_ids)
        for index in range(bisect_right(versions, first_version) - 1, bisect_right(versions, last_version) * (first_version <= last_version)):
            if rows == remove_rows(states[index], ignored_ids) and all(row.get("id") in shown_ids for row in remove_rows(states[index], removable_ids)):
                return max(versions[index], first_version)

    def check_pending_effects(self, record: dict, pending_writes: list[dict]) -> None:
        """The last write of each row shows, if the server later applies it."""
        rows = {row["id"]: row for row in record["message"]["rows"]}
        for row_id, write in {item["args"]["id"]: item for item in pending_writes}.items():
            if write["reply_time"] < record["time"] and write["operation"] in self.versions:
                row, name = rows.get(row_id), write["mutation"]
                is_shown = not row if name == "delete_job" else not name.startswith(("create_job", "create_entr")) and not row or row and all(
                    row[column] == value for column, value in write["args"].items() if column in row)
                self.record_check("pending_write_shows", is_shown, (record["time"], write, row))

    def check_awaited_verdict(self, verdict: dict, write: dict, entries: dict | None) -> None:
        """`entries` is that query's last result before the verdict."""
        report, is_applied = self.rejections.get(write["operation"], {}), write["operation"] in self.versions
        expected = "rejected" if report else "applied" if is_applied else "undone"
        self.record_check("awaited_verdict_is_final", (verdict["verdict"], verdict.get("code")) == (expected, report.get("code")), (verdict, write))
        if entries and entries["status"] in ("current", "stale"):
            shown_ids = {row["id"] for row in entries["rows"]}
            for item in (item for item in list_row_writes(write) if item["mutation"] in PREDICTED_MUTATIONS["entries"]):
                self.record_check("result_reflects_verdict", (item["args"]["id"] in shown_ids) == is_applied, (verdict, write))

    def check_balance(self, result: dict, last_results: dict[str, dict], summary: str) -> None:
        if result["query"] == "entries":
            self.record_check("all_calls_show_together", sum_amounts(result) == 0, summary)
        halves = [last_results.get(name, {}) for name in ("debits", "credits")]
        if result.get("is_last") and all(item.get("status") == "current" and not item["is_awaiting_confirmation"] for item in halves):
            self.record_check("lists_change_together", sum(map(sum_amounts, halves)) == 0, summary)

    def check_top_jobs(self, owner_id: int, version_range: tuple[int, float], result: dict, written_ids: set, summary: str) -> None:
        """The rows without a pending write are the first of those in some state, and fill the list unless it is incomplete."""
        versions, states = self.states[owner_id, "jobs"]
        ids = [row["id"] for row in remove_rows(result["rows"], written_ids)]
        is_full, is_prefix = len(result["rows"]) >= 5 or not result["is_complete"], False
        for rows in states[bisect_right(versions, version_range[0]) - 1:bisect_right(versions, version_range[1])]:
            ranked_ids = [row["id"] for row in sorted(remove_rows(rows, written_ids), key=lambda row: -row["priority"]) if row["status"] == "open"]
            if is_prefix := ids == (ranked_ids[:len(ids)] if is_full else ranked_ids):
                break
        self.record_check("window_is_a_prefix", is_prefix, f"{summary} {written_ids} {result}")

    def check_results(self, owner_id: int, writes: list[dict], events: list[dict], is_final: bool) -> None:
        lower_bounds, last_results, session_results, write_times = {}, {}, {}, [item["time"] for item in writes]
        closed_query = None
        for record in events:
            result = record["message"]
            closed_query = result.get("closed_query", closed_query)
            self.record_check("no_replay", result["event"] not in ("replay", "rejection_withdrawn"), record)
            # A killed process may have left `current` results that its successor has not opened yet.
            if result.get("connection") == "connecting":
                session_results.clear()
            if result["event"] == "verdict":
                self.check_awaited_verdict(result, writes[result["mutation_id"] - 1], last_results.get("entries"))
            if result["event"] != "result":
                continue
            name, status, rows = result["query"], result["status"], result["rows"]
            last_results[name], summary = result, f"owner {owner_id} reader {record.get('reader_index')} at {record['time']:.3f}: {name} {status} {result.get('message', '')}"
            # An overloaded node may refuse a query, which then keeps its rows.
            is_refused = status == "error" and any(start < record["time"] < end + 20 for start, end in self.overload_intervals)
            self.record_check("result_stays", status in ("current", "stale") or is_refused or status == "loading" and name not in lower_bounds, summary)
            session_results[name] = result
            # The last result of a closed query no longer changes with the others.
            self.check_balance(result, session_results | {closed_query: {}}, summary)
            if status not in ("current", "stale") and name not in lower_bounds:
                continue
            first_version, last_version = self.get_version_range(writes, result["watermark"])
            pending_writes = [item for write in writes[result["watermark"]:bisect_right(write_times, record["time"])]
                              if self.undo_times.get((owner_id, write["mutation_id"]), math.inf) > record["time"]
                              for item in list_row_writes(write) if item["mutation"] in PREDICTED_MUTATIONS[name]]
            ignored_ids = list_written_ids(pending_writes)
            removable_ids = list_written_ids([item for item in pending_writes if item["mutation"] not in RETAINING_MUTATIONS.get(name, ())
                                              or item["operation"] not in self.versions])
            # A total is unknown if the device may lack one of its rows.
            if name == "task_totals" and result["is_awaiting_confirmation"]:
                ignored_ids |= {rows[mark["index"]]["id"] for mark in result["pending_rows"] if mark["unknown_columns"]}
            if pending_writes and name == "top_jobs":
                self.check_top_jobs(owner_id, (first_version, last_version), result, ignored_ids, summary)
            if pending_writes and name in ("top_jobs", "job_counts", *REEXECUTED_QUERIES):
                self.record_check("list_not_emptied", rows or not result["is_complete"] or [] in self.states[owner_id, name][1], summary)
                continue
            if pending_writes and name in TABLES:
                self.check_pending_effects(record, pending_writes)
            required_time = record["time"] - CURRENT_AGE_MAX_S if status == "current" else (result.get("confirmed_at_ms") or 0) / 1000
            for check, bound in (("result_is_a_state", 0), ("result_never_moves_back", lower_bounds.get(name, 0)),
                                 ("result_is_as_new_as_its_status", self.get_confirmed_version(required_time))):
                first_version = self.find_state((owner_id, name), max(first_version, bound), last_version, rows, ignored_ids, removable_ids)
                self.record_check(check, first_version is not None, f"{summary} watermark {result['watermark']} bound {bound} {len(pending_writes)} pending {rows}")
                if first_version is None:
                    break
                lower_bounds[name] = max(first_version, lower_bounds.get(name, 0))
        for name, result in last_results.items() if is_final else ():
            self.record_check("settled", result["status"] == "current" and result["rows"] == self.states[owner_id, name][1][-1], (owner_id, result))

    def check_files(self) -> None:
        files = {item["hash"]: item for item in self.list_records("file")}
        for item in self.list_records("download"):
            if files[item["hash"]]["region_id"] != self.region_id:
                self.record_check("other_file_is_denied", item["digest"] is None, item)
            elif item["is_required"] or item["digest"]:
                self.record_check("file_is_kept", item["digest"] == files[item["hash"]]["digest"], item)
        for row in self.final["tables"]["photos"]:
            self.record_check("row_names_own_file", files[row["hash"]]["region_id"] == self.region_id, row)
        for operation, report in self.rejections.items():
            if report["code"] == "attachment_denied":
                self.record_check("own_file_is_accepted", files[report["args"]["hash"]]["region_id"] != self.region_id, operation)

    def check_region(self, reference_lines: list[list]) -> None:
        self.check_verdicts()
        self.check_reference(reference_lines)
        for owner_id, writes in self.device_writes.items():
            self.check_results(owner_id, writes, [item for item in self.list_records("event") if item["owner_id"] == owner_id], True)
        reader_events, final_indexes = defaultdict(list), {item["reader_index"] for item in self.list_records("final_reader")}
        for item in self.list_records("reader_event"):
            reader_events[item["reader_index"]].append(item)
        for index, events in reader_events.items():
            self.check_results(events[0]["owner_id"], [], events, index in final_indexes)
            self.counts["new_stores"] += 1
        self.check_files()


def list_undetected_faults(checker: RegionChecker, database: harness.Postgres, reference_lines: list[list]) -> list[str]:
    """Returns the planted faults that have added no violation of the check that they are named after."""
    names, region_records = [], pickle.dumps([item for item in checker.records if item.get("owner_id", 10) // 10 == checker.region_id])
    for name, (plant_fault, needs_reference) in PLANTED_FAULTS.items():
        records = pickle.loads(region_records)
        plant_fault(records)
        planted = RegionChecker(checker.region_id, records)
        planted.check_region(planted.run_reference(database) if needs_reference else reference_lines)
        if sum(item[0] == name for item in planted.violations) <= sum(item[0] == name for item in checker.violations):
            names.append(name)
    return names


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--plant-faults", action="store_true", help="also changes the record of region 1, and requires a violation for each change")
    options = parser.parse_args()
    records = [json.loads(line) for line in (options.output_directory / "record.jsonl").read_text().splitlines()]
    counts, codes, violations = Counter(), Counter(), list_run_failures(records)
    for transaction in (item for record in records if record["kind"] == "shared_transactions" for item in record["transactions"]):
        counts["only_declared_triggers_share"] += transaction["count"]
        violations += [] if transaction["is_declared"] else [("only_declared_triggers_share", str(transaction))]
    with tempfile.TemporaryDirectory() as directory, ExitStack() as stack:
        Path(directory).chmod(0o755)
        database = harness.Postgres(stack, Path(directory) / "postgres")
        database.initialize()
        database.start(fsync="off", jit="off")
        for region_id in REGION_IDS:
            checker = RegionChecker(region_id, records)
            reference_lines = checker.run_reference(database)
            checker.check_region(reference_lines)
            counts += checker.counts
            violations += checker.violations
            codes.update(item["code"] for item in checker.rejections.values())
            if options.plant_faults and region_id == 1:
                violations += [("planted_fault_is_detected", name) for name in list_undetected_faults(checker, database, reference_lines)]
                counts["planted_fault_is_detected"] = len(PLANTED_FAULTS)
    sys.exit(report_violations(options.output_directory, records, codes, counts, violations))


if __name__ == "__main__":
    main()
