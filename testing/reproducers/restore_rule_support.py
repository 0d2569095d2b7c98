"""Runs many cases of the restore rule on one cluster with one restore."""

import re
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field

from harness import require_promise, run_command, wait_until
from operator_support import REWIND_SQL, create_base_backup, restore_base_backup, run_muster, wait_for_database

ROLE_SQL = """CREATE ROLE node LOGIN NOINHERIT BYPASSRLS; CREATE ROLE member; CREATE ROLE owner LOGIN;
GRANT CREATE ON DATABASE postgres TO owner; GRANT CREATE ON SCHEMA public TO owner"""
TICK_SCHEMA = "CREATE TABLE ticks (id serial PRIMARY KEY)"
TICK_QUERY = "-- access: public\n-- spare rows: 0\nSELECT id FROM ticks ORDER BY id DESC LIMIT 1"


@dataclass
class Write:
    """A write that the restore loses after its confirmation, or that is pending at the restore."""
    mutation: str
    arguments: dict
    device_index: int
    is_pending: bool


def confirm(mutation, device_index=0, **arguments):
    return Write(mutation, arguments, device_index, False)


def queue(mutation, device_index=0, **arguments):
    return Write(mutation, arguments, device_index, True)


@dataclass
class Case:
    """`@` in SQL stands for a prefix that is unique to the case. It runs twice: with and without the SQL of `after_restore`.

    `history` has the writes and the other programs' SQL between the backup and the restore. `after_restore` has SQL, and the
    indexes of the devices that return; the others return last. An outcome is the result of `state_sql`, followed by each
    rejected mutation with its code, unless that is `superseded`. A case without `contested` runs only without the SQL.
    """
    schema: str
    mutations: dict
    history: list
    state_sql: str
    uncontested: list
    after_restore: list = field(default_factory=list)
    contested: list | None = None
    # The other programs' SQL before `muster restore`.
    undeclared_sql: str = ""
    # The sequences issue the keys of the lost rows again.
    reissues_keys: bool = False
    # A repeated transaction takes further values of a sequence, so a write that names a reissued key may find no row instead.
    may_skip_keys: bool = False


class Run:
    def __init__(self, cluster, name, case, is_contested, prefix):
        self.cluster, self.case, self.is_contested, self.prefix = cluster, case, is_contested, prefix
        self.name = f"{name}, {'contested' if is_contested else 'uncontested'}"
        self.devices = {}

    def expand(self, sql):
        return sql.replace("@", self.prefix)

    def open_devices(self, first_owner_id):
        for index in sorted({step.device_index for step in self.case.history if isinstance(step, Write)}):
            self.devices[index] = self.cluster.open_device(owner_id=first_owner_id + index)
            self.devices[index].subscribe("last_tick")

    def show_present(self, device):
        tick = int(self.cluster.run_sql("INSERT INTO ticks DEFAULT VALUES RETURNING id"))
        wait_until(lambda: max(device.get_ids("last_tick"), default=0) >= tick, f"{self.name}: the device shows tick {tick}")

    def write_history(self):
        offline_indexes = set()
        for step in self.case.history:
            if isinstance(step, str):
                self.cluster.run_sql(self.expand(step))
                continue
            device = self.devices[step.device_index]
            if step.is_pending and step.device_index not in offline_indexes:
                self.show_present(device)
                device.set_online(False)
                offline_indexes.add(step.device_index)
            arguments = {name: self.cluster.run_sql(self.expand(value)) if str(value).startswith("SELECT ") else value
                         for name, value in step.arguments.items()}
            device.run_mutation(self.prefix + step.mutation, **arguments)
            if not step.is_pending:
                wait_until(lambda device=device: not device.get_status()["pending_write_count"], f"{self.name}: {step} is decided")
                assert not device.get_rejections(), f"{self.name}: {device.get_rejections()}"
        for device in self.devices.values():
            device.set_online(False)

    def find_problem(self):
        for step in [*self.case.after_restore, *self.devices]:
            if isinstance(step, int):
                self.devices[step].set_online(True)
                wait_for_database(self.cluster, self.devices[step])
            elif self.is_contested:
                self.cluster.run_sql(self.expand(step))
        outcome = [self.cluster.run_sql(self.expand(self.case.state_sql)).replace("\n", ", ")] + [
            f"{report['mutation'].removeprefix(self.prefix)} {report['code']}".removesuffix(" superseded")
            for device in self.devices.values() for report in device.get_rejections()]
        expected = self.case.contested if self.is_contested else self.case.uncontested
        if self.case.may_skip_keys:
            outcome, expected = ([item.removesuffix(" no_row") for item in items] for items in (outcome, expected))
        return f"{self.name}: got {outcome}, expected {expected}" if outcome != expected else None


def check_cases(cluster, cases, has_other_writers, owner="postgres"):
    """The node has the role that `muster grants` describes, and the privileges that the cases' functions need. `owner` deploys."""
    variants = [(name, case, is_contested) for name, case in cases.items()
                for is_contested in (False, True) if not is_contested or has_other_writers and case.contested]
    runs = [Run(cluster, *variant, f"c{index}_") for index, variant in enumerate(variants)]
    cluster.start_database(";\n".join([ROLE_SQL, f"SET ROLE {owner}", TICK_SCHEMA, *(run.expand(run.case.schema) for run in runs)]))
    cluster.queries = {"last_tick": TICK_QUERY}
    directory = cluster.write_application(cluster.queries, {
        run.prefix + name: "-- access: public\n" + run.expand(sql) for run in runs for name, sql in run.case.mutations.items()})
    run_command("muster", "deploy", directory, "--database-url", cluster.database.url.replace("postgres@", f"{owner}@"))
    cluster.run_sql(run_muster(cluster, "grants", "--role", "node")
                    + "GRANT ALL ON ALL TABLES IN SCHEMA public TO node; GRANT USAGE ON ALL SEQUENCES IN SCHEMA public TO node")
    cluster.start_node(cluster.database.url.replace("postgres@", "node@"))
    with ThreadPoolExecutor(6) as executor:
        list(executor.map(Run.open_devices, runs, range(1, 10 * len(runs), 10)))
        backup_directory = create_base_backup(cluster)
        list(executor.map(Run.write_history, runs))
        restore_base_backup(cluster, backup_directory, is_declared=False)
        cluster.run_sql(";\n".join(run.expand(run.case.undeclared_sql) for run in runs if run.is_contested))
        rewind_lines = cluster.run_sql(REWIND_SQL).splitlines()
        run_muster(cluster, "restore", "--no-revocations")
        cluster.run_sql("\n".join(line for run in runs if run.case.reissues_keys
                                  for line in rewind_lines if re.search(rf"\b{run.prefix}", line)))
        problems = list(filter(None, executor.map(Run.find_problem, runs)))
    require_promise(not problems, f"{len(problems)} of {len(runs)} cases: " + "\n".join(problems))
    return f"({len(runs)} cases)"
