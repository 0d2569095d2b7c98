"""Runs reproducers, and prints one line for each. docs/contributing/reproducers.md has the usage."""

import argparse
import os
import queue
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from harness import create_templates

DIRECTORY = Path(__file__).resolve().parent
# These take up to two minutes, so they start first.
SLOW_NAME_PREFIXES = ("wrong_clock_expires_lists", "many_closed_queries", "summary_of_long_list", "array_argument_and_bulk", "attachment_history",
                      "firefox_", "kotlin_", "web_")
# These also use other slots' cores, up to this count. Thirty idle nodes and their database need 1.4 cores.
CORE_COUNTS = {"thirty_nodes_share_300_connections": 8}


@dataclass
class Run:
    exit_code: int
    output: str

    def find_line(self, prefix):
        """Returns the rest of the last line that starts with `prefix`, or None."""
        return next((line.removeprefix(prefix) for line in reversed(self.output.splitlines()) if line.startswith(prefix)), None)

    def is_promise_kept(self):
        return self.exit_code == 0 and self.find_line("holds") is not None

    def describe(self):
        return f"exit code {self.exit_code}\n{self.output[-3000:]}"


@dataclass
class Slot:
    """The ports and cores that one script has to itself."""

    port_range: str
    cores: list[int]


def create_slots(slot_count):
    first_port, last_port = map(int, os.environ.get("REPRODUCER_PORTS", "20000-32000").split("-"))
    port_count, cores = (last_port - first_port + 1) // slot_count, sorted(os.sched_getaffinity(0))
    slots = queue.Queue()
    for index in range(slot_count):
        start_index = index * len(cores) // slot_count
        end_index = max((index + 1) * len(cores) // slot_count, start_index + 1)
        slots.put(Slot(f"{first_port + index * port_count}-{first_port + (index + 1) * port_count - 1}", cores[start_index:end_index]))
    return slots


def run_script(path, arguments, slots):
    slot = slots.get()
    environment = {**os.environ, "REPRODUCER_PORTS": slot.port_range, "PYTHONPATH": str(DIRECTORY), "PYTHONDONTWRITEBYTECODE": "1"}
    other_cores = sorted(os.sched_getaffinity(0) - set(slot.cores))
    cores = [*slot.cores, *other_cores][:max(len(slot.cores), CORE_COUNTS.get(path.stem, 0))]
    wrapper = ["taskset", "--cpu-list", ",".join(map(str, cores)), "timeout", "-k", "60", "900"]
    result = subprocess.run([*wrapper, sys.executable, "-u", path, *arguments], env=environment,
                            stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, errors="replace", check=False)
    slots.put(slot)
    return Run(result.returncode, result.stdout)


def check_script(path, arguments, has_control, slots):
    """Returns "ok", "known" or "FAILED", and a description. A known failure always runs its control."""
    run = run_script(path, arguments, slots)
    known_failure, message = run.find_line("known failure: "), run.find_line("BROKEN: ")
    if known_failure is None and not run.is_promise_kept():
        return "FAILED", run.describe()
    if known_failure is not None and not (run.exit_code == 1 and known_failure in (message or "")):
        return "FAILED", f"expected the known failure; remove known_failure if the bug is fixed: {run.describe()}"
    if has_control or known_failure:
        control = run_script(path, [*arguments, "--control"], slots)
        if not control.is_promise_kept():
            return "FAILED", f"the control failed with {control.describe()}"
    return ("known", message[:400]) if known_failure else ("ok", "")


def list_scripts():
    return [path for path in sorted(DIRECTORY.glob("*.py"))
            if path.stem not in ("harness", "run_all") and not path.stem.endswith("_support")]


def list_cases(path):
    """Returns the name, the path and the arguments of each case of a script."""
    if not path.stem.endswith("_cases"):
        return [(path.stem, path, [])]
    names = subprocess.check_output([sys.executable, "-B", path, "--list"], text=True).split()
    return [(f"{path.stem}:{name}", path, ["--case", name]) for name in names]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scripts", nargs="*", help="names or paths; by default every reproducer in this directory")
    parser.add_argument("--jobs", type=int, default=6)
    parser.add_argument("--controls", action="store_true", help="also run the controls of fixed bugs")
    options = parser.parse_args()
    paths = [Path(name) if name.endswith(".py") else DIRECTORY / f"{name}.py" for name in options.scripts] or list_scripts()
    cases, slots = [case for path in paths for case in list_cases(path)], create_slots(options.jobs)
    cases.sort(key=lambda case: not case[0].startswith(SLOW_NAME_PREFIXES))

    def report_case(case):
        name, path, arguments = case
        start_time = time.monotonic()
        outcome, detail = check_script(path, arguments, options.controls, slots)
        print(f"{outcome:6} {time.monotonic() - start_time:4.0f} s  {name}  {detail}", flush=True)
        return outcome

    with tempfile.TemporaryDirectory(prefix="reproducer_") as directory, ThreadPoolExecutor(options.jobs) as executor:
        Path(directory).chmod(0o755)
        create_templates(Path(directory) / "templates")
        os.environ["REPRODUCER_TEMPLATES"] = f"{directory}/templates"
        outcomes = list(executor.map(report_case, cases))
    failed_names = [case[0] for case, outcome in zip(cases, outcomes) if outcome == "FAILED"]
    print(f"{outcomes.count('ok')} hold, {outcomes.count('known')} fail as expected, {len(failed_names)} failed", *failed_names)
    sys.exit(bool(failed_names))


main()
