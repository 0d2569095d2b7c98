"""What the two checkers share."""

from collections import Counter
from pathlib import Path

from harness import SETTLE_TIMEOUT_S

# A current result is at most 5 s behind. The rest is for the pipe to the recorder.
CURRENT_AGE_MAX_S = 6


def list_run_failures(records: list[dict]) -> list[tuple[str, str]]:
    texts = [record["text"] for record in records if record["kind"] == "fault"]
    return [("no_process_fails", text) for text in texts if text.startswith(("unexpected", "recorder_error"))] + [
        ("settles_within_30_s", str(record)) for record in records if record["kind"] == "settling" and record["duration_s"] > SETTLE_TIMEOUT_S]


def report_violations(output_directory: Path, records: list[dict], codes: Counter, counts: Counter, violations: list[tuple[str, str]]) -> bool:
    """Prints the counts and the first violation of each check, and returns whether there is one."""
    kinds = Counter(item["kind"] for item in records)
    faults = Counter(item["text"].split()[0] for item in records if item["kind"] == "fault")
    result_count = sum(item["kind"].endswith("event") and item["message"]["event"] == "result" for item in records)
    print("faults:", dict(sorted(faults.items())), "\nrejections:", dict(codes), "\nchecks:", dict(counts))
    for name, count in Counter(name for name, _ in violations).items():
        print(f"VIOLATED {name} {count} times:", next(detail for item, detail in violations if item == name))
    print(f"{'FAILED' if violations else 'PASSED'}: {len(violations)} violations in {kinds['write']} writes of devices, {kinds['office_commit']} SQL commits and "
          f"{result_count} results, with {sum(count for name, count in faults.items() if name.startswith(('node_', 'database_')))} faults of nodes, "
          f"links and databases, {faults['device_kill']} kills of devices, {faults['move_finished']} moves and {faults['database_restore']} restores; "
          f"{counts['planted_fault_is_detected']} planted faults")
    (output_directory / "violations.txt").write_text("".join(f"{name} {detail}\n" for name, detail in violations))
    return bool(violations)
