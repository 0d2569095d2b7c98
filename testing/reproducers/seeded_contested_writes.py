"""In a seeded history, no edit overwrites what its device had not seen, each write runs as plain SQL would, and none without a conflict is rejected.

A device makes backlogs of edits, transactions and bookings. Each table has another form of guard, which raises an error or skips silently.
The office edits half of the rows, before each push and under row locks during it. The last backlog follows the restore of a backup.
An edit appends a token to its row's text, which is therefore the row's history. `SEED` selects another history.
Control: the office writes nothing, so no write may be rejected.
"""

import itertools
import os
import random
from collections import Counter
from dataclasses import dataclass

from access_support import wait_for_verdicts
from harness import OWN_ROW, Cluster, require_promise, run_reproducer
from operator_support import create_base_backup, restore_base_backup

WRITE_COUNT, OFFICE_EDIT_COUNT, ROOM_COUNT = 36, 15, 200
CONTESTED_IDS, UNCONTESTED_IDS = (1,), (2,)
TABLE_SQL = """
CREATE TABLE {table} (id int PRIMARY KEY, owner_id int NOT NULL, revision int NOT NULL DEFAULT 1, body text NOT NULL DEFAULT 'first', previous int, updated_at timestamptz);
INSERT INTO {table} (id, owner_id) VALUES (1, 1), (2, 1);
"""
EDIT = "UPDATE {table} SET body = body || ' ' || :token, revision = revision + 1 " + OWN_ROW
STORED_EDIT = "UPDATE {table} SET body = body || ' ' || :token, revision = :seen + 1 " + OWN_ROW
ROUTINE_EDIT = "UPDATE {table} SET body = body || ' ' || token, revision = revision + 1 WHERE id = row_id AND revision = seen;"
KEEPING_EDIT = """UPDATE {table} SET body = CASE WHEN revision = seen THEN body || ' ' || token ELSE body END,
    revision = CASE WHEN revision = seen THEN revision + 1 ELSE revision END, updated_at = clock_timestamp() WHERE id = row_id;"""
CALL = "SELECT {table}_edit(:id, :auth_owner_id, :seen, :token)"


def create_routine(body: str, kind: str = "FUNCTION") -> str:
    result = "RETURNS void" if kind == "FUNCTION" else ""
    return f"CREATE {kind} {{table}}_edit(row_id int, owner int, seen int, token text) {result} LANGUAGE plpgsql AS $$ BEGIN {body} END $$;"


def create_trigger(action: str) -> str:
    return f"""CREATE FUNCTION {{table}}_compare() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        IF NEW.revision <> OLD.revision + 1 THEN {action}; END IF; RETURN NEW; END $$;
        CREATE TRIGGER compare BEFORE UPDATE ON {{table}} FOR EACH ROW EXECUTE FUNCTION {{table}}_compare();"""


# By table, its further DDL and its edit.
RAISING_GUARDS = {
    "by_statement": ("", EDIT + " AND revision = :seen"),
    "by_view": ("CREATE VIEW {table}_view AS TABLE {table};",
                EDIT + " AND revision = (SELECT revision FROM {table}_view AS v WHERE v.id = :id AND v.owner_id = :auth_owner_id AND v.revision = :seen)"),
    "by_check": ("ALTER TABLE {table} ADD CHECK (revision > previous);", STORED_EDIT.replace("SET", "SET previous = revision,")),
    "by_function": (create_routine(ROUTINE_EDIT + "IF NOT FOUND THEN RAISE 'conflict'; END IF;"), CALL),
    "by_procedure": (create_routine(ROUTINE_EDIT + "IF NOT FOUND THEN RAISE 'conflict'; END IF;", "PROCEDURE"), CALL.replace("SELECT", "CALL")),
    "by_trigger": (create_trigger("RAISE 'conflict'"), STORED_EDIT),
}
SILENT_GUARDS = {
    "by_any_rows": ("", "-- rows: any\n" + EDIT + " AND revision = :seen"),
    "by_case": ("", """UPDATE {table} SET body = CASE WHEN revision = :seen THEN body || ' ' || :token ELSE body END,
        revision = CASE WHEN revision = :seen THEN revision + 1 ELSE revision END """ + OWN_ROW),
    "by_missing_row": (create_routine(ROUTINE_EDIT), CALL),
    "by_logged_conflict": (create_routine(ROUTINE_EDIT + "IF NOT FOUND THEN INSERT INTO conflicts VALUES (token); END IF;"), CALL),
    "by_old_values": (create_routine(KEEPING_EDIT), CALL),
    "by_old_row": (create_trigger("RETURN OLD"), STORED_EDIT),
}
GUARDS = RAISING_GUARDS | SILENT_GUARDS
# The row lock admits one booking per room only if the count has a new snapshot.
BOOKING_SQL = f"""
CREATE TABLE conflicts (token text);
CREATE TABLE rooms (id int PRIMARY KEY);
INSERT INTO rooms SELECT generate_series(1, {ROOM_COUNT});
CREATE TABLE bookings (token text PRIMARY KEY, room_id int NOT NULL, isolation text DEFAULT current_setting('transaction_isolation'));
CREATE INDEX ON bookings (room_id);
CREATE FUNCTION book_room(room int, new_token text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
    PERFORM FROM rooms WHERE id = room FOR UPDATE;
    INSERT INTO bookings SELECT new_token, room WHERE NOT EXISTS (SELECT FROM bookings WHERE room_id = room);
END $$;
"""


@dataclass
class Edit:
    table: str
    row_id: int
    token: str
    shown_tokens: list[str]
    mutation_id: int = 0


class History:
    def __init__(self, cluster: Cluster, seed: int, has_office: bool) -> None:
        self.cluster, self.generator, self.has_office = cluster, random.Random(seed), has_office
        self.numbers, self.room_ids, self.edits, self.booked_ids = itertools.count(), itertools.count(1), [], []
        cluster.start(
            BOOKING_SQL + "".join((TABLE_SQL + sql).format(table=table) for table, (sql, _) in GUARDS.items()),
            {table: f"SELECT id, revision, body FROM {table} WHERE owner_id = :auth_owner_id ORDER BY id" for table in GUARDS},
            {f"edit_{table}": sql.format(table=table) for table, (_, sql) in GUARDS.items()} | {"book_room": "-- access: public\nSELECT book_room(:id, :token)"})
        cluster.wait_for_value("SELECT max(marked_at) > min(marked_at) + '1 s' FROM muster.position_times", "t")
        self.device, self.office = cluster.open_device(*GUARDS), cluster.database.open_session()

    def make_backlog(self) -> None:
        generator, device, pending_counts = self.generator, self.device, Counter()
        device.set_online(False)
        shown = {table: device.get_rows(table) for table in GUARDS}
        self.booked_ids = []
        for _ in range(WRITE_COUNT):
            if generator.random() < 0.1:
                self.booked_ids.append(next(self.room_ids))
                device.run_mutation("book_room", id=self.booked_ids[-1], token=f"device{next(self.numbers)}")
                continue
            table, row_id = generator.choice(list(GUARDS)), generator.choice(2 * CONTESTED_IDS + UNCONTESTED_IDS)
            row, edits, calls = shown[table][row_id - 1], [], []
            for _ in range(generator.choice([1, 1, 1, 2, 3])):
                edits.append(Edit(table, row_id, f"device{next(self.numbers)}", row["body"].split()))
                calls.append({"mutation": f"edit_{table}", "args": {"id": row_id, "token": edits[-1].token, "seen": row["revision"] + pending_counts[table, row_id]}})
                pending_counts[table, row_id] += 1
            reply = device.send_request("mutate", **calls[0]) if len(calls) == 1 else device.send_request("run_transaction", calls=calls)
            for edit in edits:
                edit.mutation_id = reply["mutation_id"]
            self.edits += edits

    def format_office_edit(self, table: str) -> str:
        return f"UPDATE {table} SET body = body || ' office{next(self.numbers)}', revision = revision + 1 WHERE id = {self.generator.choice(CONTESTED_IDS)}"

    def push_backlog(self) -> None:
        tables = list(GUARDS)
        statements = [self.format_office_edit(table) for table in self.generator.choices(tables, k=OFFICE_EDIT_COUNT)]
        statements += [f"SELECT book_room({room_id}, 'office{next(self.numbers)}')" for room_id in self.booked_ids]
        self.generator.shuffle(statements)
        if self.has_office:
            self.office.run_sql(";".join(map(self.format_office_edit, self.generator.sample(tables, len(tables) * 3 // 4))))
            self.office.send_sql(";".join(f"BEGIN; {sql}; SELECT pg_sleep(0.03); COMMIT" for sql in statements))
        self.device.set_online(True)
        wait_for_verdicts(self.device)
        if self.has_office:
            self.office.read_output()
        self.device.wait_until_settled()

    def list_problems(self) -> list[str]:
        codes = {rejection["mutation_id"]: rejection["code"] for rejection in self.device.get_rejections()}
        bodies = {table: [body.split() for body in self.cluster.run_sql(f"SELECT body FROM {table} ORDER BY id").splitlines()] for table in GUARDS}
        problems = []
        for edit in self.edits:
            tokens, code = bodies[edit.table][edit.row_id - 1], codes.get(edit.mutation_id)
            is_contested = self.has_office and edit.row_id in CONTESTED_IDS
            outcome_count = tokens.count(edit.token) + bool(code)
            earlier = tokens[:tokens.index(edit.token)] if edit.token in tokens else []
            if unseen := [token for token in earlier if token.startswith("office") and token not in edit.shown_tokens]:
                problems.append(f"{edit.token} overwrites {unseen} in {edit.table}")
            if outcome_count > 1 or outcome_count == 0 and not (is_contested and edit.table in SILENT_GUARDS) or code and not is_contested:
                problems.append(f"{edit.token} is applied {tokens.count(edit.token)} times to row {edit.row_id} of {edit.table}, and its rejection is {code}")
        return problems + self.cluster.run_sql("""
            SELECT format('room %s has %s bookings', room_id, count(*)) FROM bookings GROUP BY room_id HAVING count(*) > 1;
            SELECT format('%s has run under %s', token, isolation) FROM bookings WHERE isolation <> 'read committed'""").splitlines()


def check(cluster: Cluster, has_trigger: bool) -> str:
    history = History(cluster, int(os.environ.get("SEED", "1")), has_trigger)
    history.make_backlog()
    history.push_backlog()
    backup_directory = create_base_backup(cluster)
    history.make_backlog()
    history.push_backlog()
    problems = history.list_problems()
    history.make_backlog()
    restore_base_backup(cluster, backup_directory)
    history.office = cluster.database.open_session()
    history.push_backlog()
    problems += history.list_problems()
    require_promise(not problems, f"{len(problems)} problems in {len(history.edits)} edits: {problems[:20]}")
    return f"(rejections: {dict(Counter(rejection['code'] for rejection in history.device.get_rejections()))})"


run_reproducer(check)
