"""Generates applications with random names, and offline histories of their devices.

Each row has a text to which guarded edits append a token, a counter, child rows, a sibling in its table, and a version that
every change of those raises. The text is therefore the row's history. An application sends the version that it showed, plus one for each
of its pending writes of the row.
"""

import itertools
import random
import string
from collections import Counter
from dataclasses import dataclass

from access_support import wait_for_verdicts
from harness import require_promise

ROW_IDS = range(1, 5)
SIBLING_OFFSET = 100
OWN_ROW = "{key} = :id AND owner_id = :auth_owner_id"
APPEND = "{text} = {text} || ' ' || "
TABLES_SQL = """
CREATE TABLE {table} ({key} int PRIMARY KEY, owner_id int NOT NULL, {version} int NOT NULL DEFAULT 1,
    {text} text NOT NULL DEFAULT 'first' CHECK ({text} NOT LIKE '%invalid%'), {counter} int NOT NULL DEFAULT 0 CHECK ({counter} >= 0));
CREATE TABLE {table}_folders (id int PRIMARY KEY, owner_id int NOT NULL);
CREATE TABLE {table}_children (token text PRIMARY KEY CHECK (token NOT LIKE '%invalid%'), parent_id int NOT NULL REFERENCES {table},
    folder_id int REFERENCES {table}_folders ON DELETE CASCADE);
INSERT INTO {table} ({key}, owner_id) SELECT n + shift, 1 FROM generate_series(1, {row_count}) AS n, (VALUES (0), ({sibling_offset})) AS shifts (shift);
INSERT INTO {table}_folders SELECT n, 1 FROM generate_series(0, {folder_count}) AS n;
INSERT INTO {table}_children SELECT 'filed' || id, 1 + id % {row_count}, id FROM {table}_folders;
CREATE INDEX ON {table}_children (folder_id);
"""
FOLDER_COUNT = 199
EDIT_BODY = ("UPDATE {table} SET " + APPEND + "token {raise_version} WHERE {key} = row_id AND owner_id = owner AND {version} = seen; "
             "IF NOT FOUND THEN RAISE 'conflict'; END IF;")
EDIT_ROUTINE = "{table}_edit(row_id int, owner int, seen int, token text) {returns} LANGUAGE plpgsql AS $$ BEGIN " + EDIT_BODY + " END $$"
EDIT = "UPDATE {table} SET " + APPEND + ":token {raise_version} WHERE " + OWN_ROW
# The DDL and the mutation of each place for the guard.
GUARDS = {
    "statement": ("", EDIT + " AND {version} = :seen"),
    "range": ("", EDIT + " AND {version} <= :seen"),
    "view": ("CREATE VIEW {table}_view AS TABLE {table}",
             EDIT + " AND EXISTS (SELECT FROM {table}_view AS v WHERE v.{key} = :id AND v.owner_id = :auth_owner_id AND v.{version} = :seen)"),
    "function": ("CREATE FUNCTION " + EDIT_ROUTINE.replace("{returns}", "RETURNS void"), "SELECT {table}_edit(:id, :auth_owner_id, :seen, :token)"),
    "procedure": ("CREATE PROCEDURE " + EDIT_ROUTINE.replace("{returns}", ""), "CALL {table}_edit(:id, :auth_owner_id, :seen, :token)"),
    "condition": ("CREATE FUNCTION {table}_has(row_id int, seen int) RETURNS boolean LANGUAGE sql STABLE AS " +
                  "$$ SELECT {version} = seen FROM {table} WHERE {key} = row_id $$", EDIT + " AND {table}_has(:id, :seen)"),
    "trigger": ("""ALTER TABLE {table} ADD {expected} {seen_type};
        CREATE FUNCTION {table}_compare() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
            IF {seen} <> OLD.{version} THEN RAISE 'conflict'; END IF; NEW.{expected} := NULL; RETURN NEW; END $$;
        CREATE TRIGGER compare BEFORE UPDATE ON {table} FOR EACH ROW EXECUTE FUNCTION {table}_compare()""",
                EDIT.replace(" WHERE ", ", {expected} = :seen WHERE ")),
    "request": ("""CREATE TABLE {table}_requests (token text PRIMARY KEY, owner_id int NOT NULL, row_id int NOT NULL REFERENCES {table}, {expected} {seen_type});
        CREATE FUNCTION """ + EDIT_ROUTINE.replace("{returns}", "RETURNS void") + """;
        CREATE FUNCTION {table}_apply() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
            PERFORM {table}_edit(NEW.row_id, NEW.owner_id, {seen}, NEW.token); RETURN NULL; END $$;
        CREATE TRIGGER apply AFTER INSERT ON {table}_requests FOR EACH ROW EXECUTE FUNCTION {table}_apply()""",
                "INSERT INTO {table}_requests (token, owner_id, row_id, {expected}) SELECT :token, owner_id, {key}, :seen FROM {table} WHERE " + OWN_ROW),
}
# The formats in which a trigger gets the version: its type, the SQL that decodes `{}`, and the function that encodes it.
FORMATS = {
    "number": ("int", "{}", int),
    "letters": ("text", "length({})", lambda version: "i" * version),
    "symbol": ("text", "ascii({}) - 20000", lambda version: chr(20000 + version)),
    "phrase": ("text", "substring({}, 'issue (.*) of')::int", "issue {} of the note".format),
    "document": ("jsonb", "({} ->> 'seen')::int", lambda version: {"seen": str(version)}),
}
VERSION_TRIGGER_SQL = """
CREATE FUNCTION {table}_raise() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.{version} := OLD.{version} + 1; RETURN NEW; END $$;
CREATE TRIGGER raise BEFORE UPDATE ON {table} FOR EACH ROW EXECUTE FUNCTION {table}_raise();
"""
TOUCH = "UPDATE {table} SET owner_id = owner_id {raise_version} WHERE {key} = "
CHILD_TRIGGER_SQL = """
CREATE FUNCTION {table}_touch() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN """ + TOUCH + """coalesce(NEW.parent_id, OLD.parent_id); RETURN NULL; END $$;
CREATE TRIGGER touch AFTER {child_events} ON {table}_children FOR EACH ROW EXECUTE FUNCTION {table}_touch();
"""
SIBLING_TRIGGER_SQL = """
CREATE FUNCTION {table}_follow() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN """ + TOUCH + """NEW.{key} - {sibling_offset}; RETURN NEW; END $$;
CREATE TRIGGER follow BEFORE UPDATE ON {table} FOR EACH ROW WHEN (NEW.{key} > {sibling_offset}) EXECUTE FUNCTION {table}_follow();
"""
CHILD_RULE_SQL = "CREATE RULE touch AS ON INSERT TO {table}_children DO ALSO " + TOUCH + "NEW.parent_id;"
OTHER_MUTATIONS = {
    "count": "UPDATE {table} SET {counter} = {counter} + :amount {raise_version} WHERE " + OWN_ROW,
    "add_child": "INSERT INTO {table}_children (token, parent_id) SELECT :token, {key} FROM {table} WHERE " + OWN_ROW,
    "delete_folder": "DELETE FROM {table}_folders WHERE id = :folder_id AND owner_id = :auth_owner_id",
}


@dataclass
class Write:
    table: "Table"
    kind: str
    row_id: int
    arguments: dict
    writer: str
    # The tokens that the device showed in the row's text.
    seen_tokens: frozenset = frozenset()
    mutation_id: int = 0
    rejection_code: str | None = None

    def __str__(self):
        return f"{self.kind} {self.arguments} of {self.writer} in {self.table.description}"


class Table:
    def __init__(self, generator, guard, has_version_trigger, version_format):
        names = {role: "x" + "".join(generator.choices(string.ascii_lowercase, k=7))
                 for role in ("table", "key", "version", "text", "counter", "expected")}
        has_rule, self.has_siblings = generator.random() < 0.3, generator.random() < 0.6
        seen_type, seen_sql, self.encode_version = FORMATS[version_format]
        self.name = names["table"]
        self.description = f"{self.name} (guard: {guard}, format: {version_format}, version trigger: {has_version_trigger}, rule: {has_rule})"
        self.names = {**names, "row_count": len(ROW_IDS), "folder_count": FOLDER_COUNT, "child_events": "DELETE" if has_rule else "INSERT OR DELETE",
                      "raise_version": "" if has_version_trigger else f", {names['version']} = {names['version']} + 1",
                      "sibling_offset": SIBLING_OFFSET, "seen_type": seen_type, "seen": seen_sql.format(f"NEW.{names['expected']}")}
        guard_sql, edit_sql = GUARDS[guard]
        self.schema = self.format_sql(TABLES_SQL + VERSION_TRIGGER_SQL * has_version_trigger + CHILD_TRIGGER_SQL + CHILD_RULE_SQL * has_rule
                                      + SIBLING_TRIGGER_SQL * self.has_siblings + guard_sql + ";")
        self.query = self.format_sql("SELECT {key} AS id, {version} AS version, {text} AS text FROM {table} WHERE owner_id = :auth_owner_id ORDER BY {key}")
        self.mutations = {f"{self.name}_{kind}": self.format_sql(sql) for kind, sql in {"edit": edit_sql, **OTHER_MUTATIONS}.items()}
        self.folder_ids = {row_id: list(range(row_id - 1, FOLDER_COUNT + 1, len(ROW_IDS))) for row_id in ROW_IDS}

    def format_sql(self, template):
        return template.format(**self.names)


class History:
    """`writes` has every write of the devices. With `has_conflicts`, the office edits rows too, and some writes are invalid."""

    def __init__(self, cluster, seed, has_conflicts, device_count=2):
        self.cluster, self.generator, self.has_conflicts, self.writes = cluster, random.Random(seed), has_conflicts, []
        self.tables = [Table(self.generator, guard, has_trigger, "number") for guard in GUARDS for has_trigger in (False, True)]
        self.tables += [Table(self.generator, guard, self.generator.random() < 0.5, version_format)
                        for guard, version_format in zip(itertools.cycle(["trigger", "request"]), list(FORMATS)[1:])]
        self.token_count = 0
        cluster.start("".join(table.schema for table in self.tables), {table.name: table.query for table in self.tables},
                      {name: sql for table in self.tables for name, sql in table.mutations.items()})
        self.devices = {f"device{number}": cluster.open_device(*(table.name for table in self.tables)) for number in range(device_count)}

    def create_token(self, writer):
        self.token_count += 1
        return f"{writer}_{self.token_count}"

    def edit_in_office(self, table, row_id):
        return table.format_sql("UPDATE {table} SET " + APPEND + f"'{self.create_token('office')}' " + "{raise_version} WHERE {key} = " + f"{row_id};")

    def make_backlog(self, writer, rows, write_count):
        """Takes the device offline, and makes writes to `rows`, which are pairs of a table and an id."""
        generator, device = self.generator, self.devices[writer]
        device.wait_until_settled()
        device.set_online(False)
        shown = {(table, row_id): device.get_rows(table.name)[row_id - 1] for table, row_id in rows}
        pending_counts = Counter()
        for _ in range(write_count):
            table, row_id = row = generator.choice(rows)
            kind = generator.choices(["edit", *OTHER_MUTATIONS], [5, 1 + table.has_siblings, 1, 1])[0]
            is_invalid = self.has_conflicts and generator.random() < (0.05 if kind == "edit" else 0.4)
            token = self.create_token(writer) + "_invalid" * is_invalid
            if kind == "delete_folder":
                arguments = {"folder_id": table.folder_ids[row_id].pop() + 1000 * is_invalid}
            elif kind == "count":
                shift = SIBLING_OFFSET * (table.has_siblings and generator.random() < 0.6)
                arguments = {"id": row_id + shift, "amount": -10_000 if is_invalid else generator.randint(1, 9)}
            else:
                seen = table.encode_version(shown[row]["version"] + pending_counts[row])
                arguments = {"id": row_id, "token": token} | ({"seen": seen} if kind == "edit" else {})
            reply = device.send_request("mutate", mutation=f"{table.name}_{kind}", args=arguments)
            self.writes.append(Write(table, kind, row_id, arguments, writer, frozenset(shown[row]["text"].split()), reply["mutation_id"]))
            pending_counts[row] += 1
            if generator.random() < 0.01:
                device.restart("--offline")

    def run_round(self, write_count):
        """The devices write to the same rows offline if the history has conflicts, and push their backlogs in turn."""
        generator = self.generator
        rows = [(table, row_id) for table in self.tables for row_id in generator.sample(ROW_IDS, 2)]
        for index, writer in enumerate(self.devices):
            own_rows = rows[index::len(self.devices)]
            self.make_backlog(writer, own_rows + generator.sample(rows, 4) * self.has_conflicts, write_count)
        if self.has_conflicts:
            self.cluster.run_sql("".join(self.edit_in_office(*row) for row in generator.choices(rows, k=len(rows))))
        for device in generator.sample(list(self.devices.values()), len(self.devices)):
            device.set_online(True)
            wait_for_verdicts(device)

    def check_writes(self):
        """No edit follows a token of another writer that it had not seen, and each write is either applied once or reported."""
        codes = {(writer, own["mutation_id"]): own["code"] for writer, device in self.devices.items() for own in device.get_rejections()}
        for write in self.writes:
            write.rejection_code = codes.get((write.writer, write.mutation_id))
        problems = [problem for table in self.tables for problem in self.list_problems(table)]
        require_promise(not problems, f"{len(problems)} problems in {len(self.writes)} writes:\n" + "\n".join(problems[:20]))

    def list_problems(self, table):
        lines = self.cluster.run_sql(table.format_sql("SELECT own.{counter} + sibling.{counter}, own.{text} FROM {table} AS own JOIN {table} AS sibling "
                                                      "ON sibling.{key} = own.{key} + {sibling_offset} ORDER BY own.{key}")).splitlines()
        children = set(self.cluster.run_sql(table.format_sql("SELECT token FROM {table}_children")).split())
        for row_id, line in zip(ROW_IDS, lines, strict=True):
            counter, tokens = int(line.split("|")[0]), line.split("|")[1].split()
            writes = [own for own in self.writes if own.table is table and own.row_id == row_id]
            if counter != sum(own.arguments["amount"] for own in writes if own.kind == "count" and not own.rejection_code):
                yield f"the counter of row {row_id} in {table.description} is {counter}, which is not the sum of the unreported amounts"
            for write in (own for own in writes if own.kind != "count"):
                token, folder_id = write.arguments.get("token"), write.arguments.get("folder_id", 0)
                applied_count = tokens.count(token) + (token in children) + (write.kind == "delete_folder" and folder_id <= FOLDER_COUNT
                                                                             and f"filed{folder_id}" not in children)
                if applied_count + bool(write.rejection_code) != 1:
                    yield f"{write} is applied {applied_count} times, and its rejection is {write.rejection_code}"
                earlier = tokens[:tokens.index(token)] if token in tokens else []
                if unseen := [own for own in earlier if own not in write.seen_tokens and not own.startswith(f"{write.writer}_")]:
                    yield f"{write} overwrites {unseen}"
