"""Seeded histories with four restores, through which the nodes run. No write changes what it has not seen, and each is applied or reported.

Each seed has its own tables, with random column names, a guard in the statement or in a function, a version that the statement
or a trigger raises, and keys from a counter or a sequence. Each write carries a token, and the token that its device saw in the row.
A trigger logs the token that the write really found. One device has the SDK of 0.3.0, and the office's
edit also exists as a mutation with `-- after restore: apply`. HISTORY_SEED and HISTORY_COUNT choose the seeds.
Control: no restore.
"""

import collections
import os
import random
import shutil
import string
from concurrent.futures import ThreadPoolExecutor

from harness import Device, require_promise, run_command, run_reproducer, wait_until
from operator_support import create_base_backup, run_muster, wait_for_database
from release_support import LastReleaseDevice

FIRST_SEED, SEED_COUNT = int(os.environ.get("HISTORY_SEED", "0")), int(os.environ.get("HISTORY_COUNT", "12"))
DEVICE_COUNT, NOTE_COUNT, STEP_COUNT = 3, 3, 10
SCHEMA = """
CREATE TABLE @notes (id int PRIMARY KEY, {number} int NOT NULL DEFAULT 1, {text} text NOT NULL DEFAULT 'first');
CREATE TABLE @invoices (id int PRIMARY KEY, {label} text NOT NULL, {text} text);
CREATE TABLE @counter (id int PRIMARY KEY, value int);
CREATE SEQUENCE @numbers;
CREATE TABLE @log (token text, found_token text);
INSERT INTO @notes (id) SELECT generate_series(1, {note_count});
INSERT INTO @counter VALUES (1, 0);
CREATE FUNCTION @create_key() RETURNS int LANGUAGE plpgsql AS $$ DECLARE key int; BEGIN {key_sql} INTO key; RETURN key; END $$;
ALTER TABLE @invoices ALTER id SET DEFAULT @create_key();
CREATE FUNCTION @edit(key int, seen int, token text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
    UPDATE @notes SET {text} = token {increment} WHERE id = key AND {number} = seen;
    IF NOT FOUND THEN RAISE 'conflict'; END IF; END $$;
CREATE FUNCTION @log_note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    INSERT INTO @log VALUES (NEW.{text}, OLD.{text}); {trigger_increment} RETURN NEW; END $$;
CREATE TRIGGER log_note BEFORE UPDATE ON @notes FOR EACH ROW EXECUTE FUNCTION @log_note();
CREATE FUNCTION @log_invoice() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    INSERT INTO @log VALUES (coalesce(NEW.{text}, NEW.{label}), OLD.{label}); RETURN NULL; END $$;
CREATE TRIGGER log_invoice AFTER INSERT OR UPDATE ON @invoices FOR EACH ROW EXECUTE FUNCTION @log_invoice();"""
KEY_SQLS = ["UPDATE @counter SET value = value + 1 WHERE id = 1 RETURNING value", "SELECT coalesce(max(id), 0) + 1 FROM @invoices", "SELECT nextval('@numbers')"]
EDIT_SQLS = ["UPDATE @notes SET {text} = :token {increment} WHERE id = :id AND {number} = :seen", "SELECT @edit(:id::int, :seen::int, :token::text)"]
OVERWRITE_SQL = "UPDATE @notes SET {text} = :token {increment} WHERE id = :id"

Write = collections.namedtuple("Write", "device_index mutation_id token seen_token")


class History:
    def __init__(self, cluster, seed):
        self.cluster, self.seed, self.random, self.prefix = cluster, seed, random.Random(seed), f"s{seed}_"
        self.names = {name: "c_" + "".join(self.random.choices(string.ascii_lowercase, k=6)) for name in ("number", "text", "label")}
        has_trigger_increment, number = self.random.random() < 0.5, self.names["number"]
        self.names |= {"increment": "" if has_trigger_increment else f", {number} = {number} + 1",
                       "trigger_increment": f"NEW.{number} := OLD.{number} + 1;" * has_trigger_increment,
                       "key_sql": self.random.choice(KEY_SQLS), "note_count": NOTE_COUNT}
        self.mutations = {"edit": self.random.choice(EDIT_SQLS), "create": "INSERT INTO @invoices ({label}) VALUES (:token)",
                          "charge": "UPDATE @invoices SET {text} = :token WHERE id = :id", "overwrite": "-- after restore: apply\n" + OVERWRITE_SQL}
        self.queries = {"notes": "SELECT id, {number} AS number, {text} AS token FROM @notes ORDER BY id",
                        "invoices": "SELECT id, {label} AS token FROM @invoices ORDER BY id"}
        self.writes, self.token_count, self.is_online = [], 0, [True] * DEVICE_COUNT

    def expand(self, sql):
        return sql.format(**self.names).replace("@", self.prefix)

    def list_definitions(self, definitions):
        return {self.prefix + name: "-- access: public\n" + self.expand(sql) for name, sql in definitions.items()}

    def open_devices(self):
        owner_ids = range(self.seed * DEVICE_COUNT, (self.seed + 1) * DEVICE_COUNT)
        self.devices = [(Device if index else LastReleaseDevice)(self.cluster, owner_id, self.cluster.create_token(owner_id))
                        for index, owner_id in enumerate(owner_ids)]
        for device in self.devices:
            device.start()
            for query in self.list_definitions(self.queries):
                device.subscribe(query)
            device.wait_until_settled()

    def set_online(self, index, is_online):
        self.devices[index].set_online(is_online)
        self.is_online[index] = is_online
        if is_online:
            wait_for_database(self.cluster, self.devices[index])

    def create_token(self):
        self.token_count += 1
        return f"t{self.token_count}"

    def write_as_office(self):
        sql = self.random.choice([OVERWRITE_SQL] * 2 + [self.mutations["create"]])
        sql = self.expand(sql).replace(":token", f"'{self.create_token()}'").replace(":id", str(self.random.randint(1, NOTE_COUNT)))
        self.cluster.run_sql(sql)

    def write_as_device(self, index):
        """The device edits a row without a pending write, because it cannot predict what a function or a trigger assigns."""
        device, token = self.devices[index], self.create_token()
        pending_ids = {write["args"].get("id") for write in device.send_request("get_pending_writes")["writes"] if write["mutation"].endswith(("edit", "overwrite"))}
        notes = [row for row in device.get_rows(self.prefix + "notes") if row["id"] not in pending_ids]
        invoices = [row for row in device.get_rows(self.prefix + "invoices") if row["id"] is not None]
        name = self.random.choice(["create"] + ["edit", "edit", "edit", "overwrite"] * bool(notes) + ["charge"] * 2 * bool(invoices))
        row = {"create": [{}], "edit": notes, "overwrite": notes, "charge": invoices[-2:]}[name]
        row = self.random.choice(row)
        arguments = {key: row[column] for key, column in (("id", "id"), ("seen", "number"))[:1 + (name == "edit")] if column in row}
        device.run_mutation(self.prefix + name, token=token, **arguments)
        self.writes.append(Write(index, device.get_status()["last_mutation_id"], token, None if name == "overwrite" else row.get("token", "")))

    def run_steps(self):
        for _ in range(STEP_COUNT):
            index = self.random.randrange(DEVICE_COUNT + 2)
            if index >= DEVICE_COUNT:
                self.write_as_office()
                continue
            if self.is_online[index] or self.random.random() < 0.5:
                self.set_online(index, True)
                if self.random.random() < 0.3:
                    self.set_online(index, False)
            self.write_as_device(index)
            if self.is_online[index]:
                self.devices[index].wait_until_settled()

    def disconnect_devices(self):
        for index in range(DEVICE_COUNT):
            self.set_online(index, False)

    def check_writes(self):
        """Returns the problems, and the number of writes by verdict."""
        for index in self.random.sample(range(DEVICE_COUNT), DEVICE_COUNT):
            self.set_online(index, True)
        log = [line.split("|") for line in self.cluster.run_sql(self.expand("TABLE @log")).splitlines()]
        codes = [{report["mutation_id"]: report["code"] for report in device.get_rejections()} for device in self.devices]
        problems, counts = [], collections.Counter()
        for write in self.writes:
            found_tokens = [found_token for token, found_token in log if token == write.token]
            code = codes[write.device_index].get(write.mutation_id)
            counts[code or "applied"] += 1
            expected_tokens = [] if code else [write.seen_token]
            if found_tokens != expected_tokens if write.seen_token is not None else code or len(found_tokens) != 1:
                problems.append(f"seed {self.seed}: {write} has the verdict {code or 'applied'}, and found {found_tokens}")
        return problems, counts


def restore_under_running_nodes(cluster, backup_directory):
    cluster.database.stop("immediate")
    shutil.rmtree(cluster.database.directory)
    run_command("cp", "-a", backup_directory, cluster.database.directory)
    cluster.database.start()
    run_muster(cluster, "restore", "--no-revocations")
    wait_until(lambda: all(node.is_ready() for node in cluster.nodes), "the nodes follow the restored database")


def check(cluster, has_trigger):
    histories = [History(cluster, seed) for seed in range(FIRST_SEED, FIRST_SEED + SEED_COUNT)]
    cluster.start("".join(history.expand(SCHEMA) for history in histories),
                  {name: sql for history in histories for name, sql in history.list_definitions(history.queries).items()},
                  {name: sql for history in histories for name, sql in history.list_definitions(history.mutations).items()})
    cluster.start_node()
    with ThreadPoolExecutor(6) as executor:
        def run_on_each(method):
            return list(executor.map(method, histories))
        run_on_each(History.open_devices)
        backup_directory = create_base_backup(cluster)
        for restore_index in range(4):
            run_on_each(History.run_steps)
            # Three restores use the first backup, and the fourth one that has a part of the replays.
            if restore_index == 3:
                backup_directory = create_base_backup(cluster, "second_backup")
                run_on_each(History.run_steps)
            run_on_each(History.disconnect_devices)
            if has_trigger:
                restore_under_running_nodes(cluster, backup_directory)
        run_on_each(History.run_steps)
        results = run_on_each(History.check_writes)
    problems, counts = [problem for problems, _ in results for problem in problems], sum((counts for _, counts in results), collections.Counter())
    require_promise(not problems, f"{len(problems)} writes: " + "\n".join(problems[:10]))
    assert counts["applied"] > counts["superseded"] / 2 and bool(counts["superseded"]) == has_trigger, counts
    return dict(counts)


run_reproducer(check)
