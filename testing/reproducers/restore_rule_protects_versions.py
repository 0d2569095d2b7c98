"""A write from a lost history is applied only if every row version that it reads or changes is older than it.

Each case runs with and without another writer after the restore. Control: only the runs without one.
"""

from harness import run_reproducer
from restore_rule_support import Case, check_cases, confirm, queue

NOTES = """CREATE TABLE @notes (id int PRIMARY KEY, code int UNIQUE, n int NOT NULL DEFAULT 1, body text NOT NULL DEFAULT 'backup', total int DEFAULT 0);
INSERT INTO @notes (id, code) VALUES (1, 1), (2, 2);"""
LINES = "CREATE TABLE @lines (id int PRIMARY KEY, note_id int REFERENCES @notes ON DELETE CASCADE, body text);"
# Over 8 MB.
FILL_SQL = "INSERT INTO @notes (id) SELECT generate_series(1000, 250000);"
SET_BODY = "UPDATE @notes SET body = :body WHERE id = :id"
EDIT = "UPDATE @notes SET body = 'device', n = n + 1 WHERE id = :id AND n = :seen"
ADD_LINE = "INSERT INTO @lines (id, note_id) VALUES (:id, :id)"
INCREMENT = "UPDATE @notes SET total = total + 1 WHERE id = :id"
APPLY = "-- after restore: apply\n"
LOST_SQL, OFFICE_SQL = (f"UPDATE @notes SET body = '{body}', n = n + 1 WHERE id = 1" for body in ("lost", "office"))
BODY_SQL = "SELECT body FROM @notes WHERE id = 1"
TOTAL_SQL = "SELECT body, total FROM @notes WHERE id = 1"


def format_function(body, parameters="key int, seen int", result="void", name="run"):
    return f"CREATE FUNCTION @{name}({parameters}) RETURNS {result} LANGUAGE plpgsql AS $$ BEGIN {body}; END $$;"


def format_trigger(event, body, clause=""):
    return (format_function(body, "", "trigger", "follow")
            + f"CREATE {'CONSTRAINT' if clause else ''} TRIGGER follow {event} {clause} FOR EACH ROW EXECUTE FUNCTION @follow();")


def create_guard_case(sql, schema="", state_sql=BODY_SQL, applied="device", refused="office"):
    """A pending write whose guard has the backup's value of `n`. The other writer changes the row, and ends with that value again."""
    return Case(NOTES + schema, {"edit": sql}, [queue("edit", id=1, seen=1)], state_sql, [applied],
                ["UPDATE @notes SET body = 'office', n = 1 WHERE id = 1"], [refused, "edit"])


def create_read_case(body, schema=""):
    """The function compares `n` in a row that it does not change."""
    return create_guard_case("SELECT @run(:id::int, :seen::int)", "CREATE TABLE @approvals (id int);" + schema + format_function(body),
                             "SELECT count(*) FROM @approvals", "1", "0")


def create_earlier_write_case(sql, schema, reports):
    """An earlier pending write changes note 1 without its key, which must not make the other writer's version the device's own."""
    history = [queue("touch", id=1), queue("edit", id=1, seen=1)]
    return Case(NOTES + LINES + schema, {"touch": sql, "edit": EDIT}, history, BODY_SQL, ["device"],
                ["UPDATE @notes SET body = 'office' WHERE id = 1"], ["office", *reports])


CALL = "SELECT @run(:id::int, :seen::int)"
EDIT_BODY = "UPDATE @notes SET body = 'device', n = n + 1 WHERE id = key AND n = seen"
APPROVE_BODY = "INSERT INTO @approvals SELECT id FROM {} WHERE id = key AND n = seen"
ADD_TOTAL = "UPDATE @notes SET total = total + 1 WHERE id = NEW.note_id; RETURN NULL"
UPSERT_BODY = "INSERT INTO @notes AS old (id) VALUES (key) ON CONFLICT (id) DO UPDATE SET body = 'device' WHERE old.n = seen"
POLICY = """ALTER TABLE @notes ENABLE ROW LEVEL SECURITY; GRANT ALL ON @notes TO member; CREATE POLICY visible ON @notes TO member USING (true);"""
LINE_STATE_SQL = "SELECT count(*) FROM @lines WHERE body = 'device'"
# Like a logical replication worker, it commits with the publisher's time.
ORIGIN_SQL = """SELECT pg_replication_origin_create('@erp') WHERE pg_replication_origin_oid('@erp') IS NULL;
SELECT pg_replication_origin_session_setup('@erp'); BEGIN; SELECT pg_replication_origin_xact_setup('0/1', '2020-01-01'); {}; COMMIT"""
TAGS = "CREATE TABLE @jobs (id int PRIMARY KEY, tags text[] NOT NULL); INSERT INTO @jobs VALUES (1, '{urgent}')"

GUARD_CASES = {
    "guard by the primary key": create_guard_case(EDIT),
    "guard by a unique column": create_guard_case(EDIT.replace("id = :id", "code = :id")),
    "guard by <=": create_guard_case(EDIT.replace("n = :seen", "n <= :seen")),
    "guard by <": create_guard_case(EDIT.replace("n = :seen", "n < :seen + 1")),
    "guard of a deletion": create_guard_case("DELETE FROM @notes WHERE id = :id AND n = :seen", applied=""),
    "guard of an upsert": create_guard_case(
        "INSERT INTO @notes (id, code) VALUES (9, :id) ON CONFLICT (code) DO UPDATE SET body = 'device' WHERE @notes.n = :seen"),
    "guard in a function": create_guard_case(CALL, format_function(EDIT_BODY)),
    "guard in a function under a policy role": create_guard_case(f"-- policies of: member\n{CALL}", POLICY + format_function(EDIT_BODY)),
    "guard of an upsert in a function": create_guard_case(CALL, format_function(UPSERT_BODY)),
    "row that changes twice": create_guard_case(CALL, format_function(f"{EDIT_BODY}; UPDATE @notes SET total = 1 WHERE id = key")),
    **{f"other row than that of {name}": Case(NOTES + format_function(body), {"edit": CALL}, [queue("edit", id=2, seen=1)],
                                              "SELECT body FROM @notes WHERE id = 2", ["device"], [OFFICE_SQL], ["device"])
       for name, body in (("an upsert in a function", UPSERT_BODY), ("two changes", f"{EDIT_BODY}; UPDATE @notes SET total = 1 WHERE id = key"))},
    "upsert in a function that only reads": create_read_case(
        "INSERT INTO @notes AS note (id) VALUES (key) ON CONFLICT (id) DO UPDATE SET n = 0 WHERE note.n <> seen; "
        "IF NOT FOUND THEN INSERT INTO @approvals VALUES (key); END IF"),
    "guard on the parent": create_guard_case(
        "UPDATE @lines SET body = 'device' WHERE id = :id AND EXISTS (SELECT 1 FROM @notes WHERE @notes.id = note_id AND n = :seen)",
        LINES + "INSERT INTO @lines VALUES (1, 1)", LINE_STATE_SQL, "1", "0"),
    "guard on the source of an insert": create_guard_case(
        "INSERT INTO @lines (id, note_id, body) SELECT 1, id, 'device' FROM @notes WHERE id = :id AND n = :seen", LINES, LINE_STATE_SQL, "1", "0"),
    "function that only reads": create_read_case(APPROVE_BODY.format("@notes")),
    "read through a view": create_read_case(APPROVE_BODY.format("@view"), "CREATE VIEW @view AS TABLE @notes;"),
    "read without an index": create_read_case("INSERT INTO @approvals SELECT id FROM @notes WHERE id + 0 = key AND n = seen"),
    "read of a large table without an index": create_read_case(
        "INSERT INTO @approvals SELECT id FROM @notes WHERE id + 0 = key AND n = seen", FILL_SQL),
    "dynamic read in a block that is rolled back": create_read_case(
        "EXECUTE 'SELECT 1 / (n - $2) FROM @no' || 'tes WHERE id = $1' USING key, seen; "
        "EXCEPTION WHEN division_by_zero THEN INSERT INTO @approvals VALUES (key)"),
    "materialized view": Case(
        NOTES + "CREATE MATERIALIZED VIEW @view AS TABLE @notes; CREATE TABLE @approvals (id int);" + format_function(APPROVE_BODY.format("@view")),
        {"edit": CALL}, [queue("edit", id=1, seen=1)], "SELECT count(*) FROM @approvals", ["1"], ["REFRESH MATERIALIZED VIEW @view"], ["0", "edit"]),
    "truncation": Case(NOTES + format_function("TRUNCATE @notes"), {"clear": CALL}, [queue("clear", id=1, seen=1)], BODY_SQL, ["backup", "clear"]),
    "version of a lost edit": Case(NOTES, {"edit": EDIT}, [LOST_SQL, queue("edit", id=1, seen=2)], BODY_SQL,
                                   ["backup", "edit no_row"], [OFFICE_SQL], ["office", "edit"]),
    "version that a trigger raises": Case(
        NOTES + format_trigger("BEFORE UPDATE ON @notes", "NEW.n := OLD.n + 1; RETURN NEW"), {"edit": EDIT.replace(", n = n + 1", "")},
        [LOST_SQL, queue("edit", id=1, seen=2)], BODY_SQL, ["backup", "edit no_row"], [OFFICE_SQL], ["office", "edit"]),
    "version of a lost edit that a later replay produces": Case(
        NOTES, {"edit": EDIT, "append": "UPDATE @notes SET body = body || ' appended', n = n + 1 WHERE id = :id"},
        [LOST_SQL, queue("edit", id=1, seen=2), confirm("append", 1, id=1)], BODY_SQL, ["backup appended", "edit"], [1, 0]),
    "version of the device's own replays and pending writes": Case(
        NOTES, {"edit": EDIT, "create": "INSERT INTO @notes (id, code) VALUES (:id, :id)"},
        [confirm("edit", id=1, seen=1), confirm("create", id=6), queue("create", id=7),
         *(queue("edit", id=key, seen=seen + (key == 1)) for key in (1, 2, 6, 7) for seen in (1, 2))],
        "SELECT n FROM @notes ORDER BY id", ["4, 3, 3, 3"]),
    "version of another device's earlier replay": Case(
        NOTES, {"edit": EDIT, "touch": "UPDATE @notes SET n = n + 1 WHERE id = :id"},
        [confirm("edit", 1, id=1, seen=1), confirm("touch", 1, id=1), queue("edit", id=1, seen=3)], "SELECT n FROM @notes WHERE id = 1", ["4"], [1, 0]),
    "two calls under a policy role": Case(
        NOTES + POLICY + format_function(EDIT_BODY), {"edit": f"-- policies of: member\n{CALL}"},
        [queue("edit", id=1, seen=seen) for seen in (1, 2)], "SELECT n FROM @notes WHERE id = 1", ["3"]),
}

EARLIER_WRITE_CASES = {
    "child's trigger in a large table": create_earlier_write_case(
        ADD_LINE, FILL_SQL + format_trigger("AFTER INSERT ON @lines", ADD_TOTAL), ["touch", "edit"]),
    "child's deferred trigger": create_earlier_write_case(
        ADD_LINE, format_trigger("AFTER INSERT ON @lines", ADD_TOTAL, "INITIALLY DEFERRED"), ["touch", "edit"]),
    "block with a handler in a large table": create_earlier_write_case("SELECT @run(:id::int)", FILL_SQL + format_function(
        "UPDATE @notes SET total = 1 WHERE id = key; EXCEPTION WHEN numeric_value_out_of_range THEN RAISE 'too large'", "key int"), ["touch", "edit"]),
    "update of 20,000 rows": create_earlier_write_case(
        "-- rows: any\nUPDATE @notes SET total = 1 WHERE id >= :id", "INSERT INTO @notes (id) SELECT generate_series(3, 20000)", ["touch", "edit"]),
    "earlier write whose guard suffices": create_earlier_write_case(APPLY + INCREMENT, "", ["edit"]),
    "upsert of a child's trigger in a partition": Case(
        "CREATE TABLE @notes (id int PRIMARY KEY, n int DEFAULT 1, body text) PARTITION BY LIST (id);"
        "CREATE TABLE @all_notes PARTITION OF @notes DEFAULT; INSERT INTO @notes VALUES (1);" + LINES + format_trigger(
            "BEFORE INSERT ON @lines", "INSERT INTO @notes AS note VALUES (NEW.note_id) ON CONFLICT (id) DO UPDATE SET n = note.n + 1; RETURN NEW"),
        {"touch": ADD_LINE, "edit": EDIT}, [queue("touch", id=1), queue("edit", id=1, seen=2)], BODY_SQL, ["device"],
        [OFFICE_SQL], ["office", "touch", "edit"]),
}

REPLAY_CASES = {
    "assignment": Case(NOTES, {"set": SET_BODY}, [confirm("set", id=1, body="device")], BODY_SQL, ["device"], [OFFICE_SQL], ["office", "set"]),
    "edit of another row": Case(NOTES, {"set": SET_BODY}, [confirm("set", id=2, body="device")], "SELECT body FROM @notes WHERE id = 2",
                                ["device"], [OFFICE_SQL], ["device"]),
    "edit before the declaration": Case(NOTES, {"set": SET_BODY}, [confirm("set", id=1, body="device")], BODY_SQL, ["device"],
                                        [], ["office", "set"], OFFICE_SQL),
    "edit with the commit time of a replication origin": Case(
        NOTES, {"set": SET_BODY}, [confirm("set", id=1, body="device")], BODY_SQL, ["device"], [ORIGIN_SQL.format(OFFICE_SQL)], ["office", "set"],
        backup_sql=ORIGIN_SQL.format("UPDATE @notes SET total = 1")),
    "edit that the backup has as prepared": Case(
        NOTES, {"set": SET_BODY}, ["ROLLBACK PREPARED '@edit'", confirm("set", id=1, body="device")], BODY_SQL, ["office", "set"],
        recovery_sql="COMMIT PREPARED '@edit'", backup_sql=f"BEGIN; {OFFICE_SQL}; PREPARE TRANSACTION '@edit'"),
    "edit of a replication origin that is open at the backup's last clock mark": Case(
        NOTES, {"set": SET_BODY}, ["ROLLBACK PREPARED '@edit'", confirm("set", id=1, body="device")], BODY_SQL, ["office", "set"],
        recovery_sql=ORIGIN_SQL.replace("BEGIN;", "").replace("{}; COMMIT", "COMMIT PREPARED '@edit'"),
        backup_sql=f"BEGIN; {OFFICE_SQL}; PREPARE TRANSACTION '@edit'"),
    "value that is set and set back after an earlier replay": Case(
        NOTES, {"set": SET_BODY, "add": INCREMENT}, [confirm("add", 1, id=1), confirm("set", id=1, body="device")], BODY_SQL, ["device"],
        [1, OFFICE_SQL, "UPDATE @notes SET body = 'backup', n = 1"], ["backup", "set"]),
    "later replay of another device": Case(
        NOTES, {"set": SET_BODY}, [confirm("set", id=1, body="older"), confirm("set", 1, id=1, body="newer")], BODY_SQL, ["newer", "set"], [1, 0]),
    "later pending write that assigns the backup's value": Case(
        NOTES, {"set": SET_BODY}, [confirm("set", id=1, body="older"), queue("set", 1, id=1, body="backup")], BODY_SQL, ["backup", "set"], [1, 0]),
    "removal before a later append": Case(
        TAGS, {name: f"UPDATE @jobs SET tags = array_{name}(tags, :tag) WHERE id = :id" for name in ("remove", "append")},
        [confirm("remove", id=1, tag="urgent"), confirm("append", 1, id=1, tag="urgent")], "SELECT tags FROM @jobs", ["{urgent,urgent}", "remove"], [1, 0]),
    "increment": Case(NOTES, {"add": INCREMENT}, [confirm("add", id=1)], TOTAL_SQL, ["backup|1"], [OFFICE_SQL], ["office|0", "add"]),
    "increment whose guard suffices": Case(NOTES, {"add": APPLY + INCREMENT}, [confirm("add", id=1), queue("add", id=1)], TOTAL_SQL, ["backup|2"],
                                           ["UPDATE @notes SET body = 'office', total = 10"], ["office|12"]),
    "guard that suffices and fails": Case(NOTES, {"edit": APPLY + EDIT}, [confirm("edit", id=1, seen=1)], BODY_SQL, ["device"],
                                          [OFFICE_SQL], ["office", "edit no_row"]),
    "edit of a row whose insert has a guard that suffices": Case(
        NOTES + LINES, {"add": APPLY + ADD_LINE, "set": "UPDATE @lines SET body = 'device' WHERE id = :id"},
        [confirm("add", id=1), confirm("set", id=1)], LINE_STATE_SQL, ["1"], [OFFICE_SQL], ["1"]),
    "foreign key": Case(NOTES + LINES, {"add": ADD_LINE}, [confirm("add", id=1)], "SELECT count(*) FROM @lines", ["1"], [OFFICE_SQL], ["0", "add"]),
    "cascade": Case(NOTES + LINES, {"delete": "DELETE FROM @notes WHERE id = :id"}, [confirm("delete", id=1)], "SELECT count(*) FROM @notes", ["1"],
                    ["INSERT INTO @lines VALUES (1, 1)"], ["2", "delete"]),
    "upserts by a unique column": Case(
        "CREATE TABLE @notes (id serial PRIMARY KEY, name text UNIQUE, body text); INSERT INTO @notes (name) SELECT generate_series(1, 20)",
        {"put": "INSERT INTO @notes (name, body) VALUES (:name, 'device') ON CONFLICT (name) DO UPDATE SET body = excluded.body"},
        [confirm("put", name=str(number)) for number in range(1, 21)], "SELECT count(*) FROM @notes WHERE body = 'device'", ["20"],
        ["UPDATE @notes SET body = 'office' WHERE name = '1'"], ["19", "put"]),
    "column that is added between two replays": Case(
        NOTES, {"set": SET_BODY, "delete": "DELETE FROM @notes WHERE id = :id"}, [confirm("set", 1, id=1, body="device"), confirm("delete", id=1)],
        BODY_SQL, [""], [1, "ALTER TABLE @notes ADD reference text"], [""]),
    "migration that rewrites the table": Case(NOTES, {"set": SET_BODY}, [confirm("set", id=1, body="device")], BODY_SQL, ["device"],
                                              ["ALTER TABLE @notes ALTER total TYPE bigint"], ["backup", "set"]),
}

run_reproducer(lambda cluster, has_trigger: check_cases(cluster, GUARD_CASES | EARLIER_WRITE_CASES | REPLAY_CASES, has_trigger))
