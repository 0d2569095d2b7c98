"""DW3: the edit after one that undeclared code has silently skipped overwrites no other writer, and harmless code is applied.

The code updates the row with its old values, or writes to another table. The tables are too large for a scan.
Control: the office edits nothing, so each write is applied.
"""

from access_support import wait_for_verdicts
from harness import OWN_ROW, Cluster, Device, require_promise, run_cases
from hidden_code_support import push_writes

SCHEMA = """
CREATE TABLE notes (id int PRIMARY KEY, owner_id int NOT NULL, revision int NOT NULL DEFAULT 1, title text DEFAULT 'first', body text DEFAULT 'first',
    attempt_count int DEFAULT 0, line_count int DEFAULT 0, total int DEFAULT 0, updated_at timestamptz, padding text DEFAULT repeat('x', 1000));
INSERT INTO notes (id, owner_id) SELECT n, least(n, 2) FROM generate_series(1, 700) AS n;
CREATE TABLE lines (id int PRIMARY KEY, owner_id int NOT NULL, note_id int NOT NULL REFERENCES notes, amount int CHECK (amount >= 0), seen int, body text);
INSERT INTO lines VALUES (100, 1, 1, 0);
CREATE TABLE conflicts (note_id int, body text);
"""
QUERIES = {"notes": "SELECT id, revision, body FROM notes WHERE owner_id = :auth_owner_id ORDER BY id"}
OFFICE_SQL = "UPDATE notes SET body = 'office', revision = revision + 1 WHERE id = 1"
KEEP_SQL = "UPDATE notes SET {column} = CASE WHEN revision = seen THEN new_text ELSE {column} END, revision = revision + (revision = seen)::int {more} WHERE id = note_id"
LOG_SQL = """UPDATE notes SET {column} = new_text, revision = revision + 1 WHERE id = note_id AND revision = seen;
    IF NOT FOUND THEN INSERT INTO conflicts VALUES (note_id, new_text); END IF"""
CALLS = {f"edit_{column}": f"SELECT edit_{column}(:id, :auth_owner_id, :seen, :text)" for column in ("title", "body")}
UPDATE_BODY = {"update_body": f"UPDATE notes SET body = :text, revision = revision + 1 {OWN_ROW} AND revision = :seen"}
CLOCK_SQL = """CREATE FUNCTION set_time() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.updated_at := now(); RETURN NEW; END $$;
    CREATE TRIGGER set_time BEFORE UPDATE ON notes FOR EACH ROW EXECUTE FUNCTION set_time();"""
ADD_LINE = {"add_line": "-- access: public\nINSERT INTO lines VALUES (:id, :auth_owner_id, :note_id, :amount, :seen, :text)"}


def create_functions(template: str, more: str = "") -> str:
    return "".join(f"""CREATE FUNCTION edit_{column}(note_id int, owner int, seen int, new_text text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
        {template.format(column=column, more=more)}; END $$;""" for column in ("title", "body"))


def create_line_trigger(statement: str) -> str:
    return f"""CREATE FUNCTION apply_line() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN {statement} WHERE id = NEW.note_id; RETURN NULL; END $$;
        CREATE TRIGGER apply_line AFTER INSERT OR UPDATE ON lines FOR EACH ROW EXECUTE FUNCTION apply_line();"""


def create_edits(first_mutation: str = "edit_body", second_mutation: str = "edit_body") -> list[tuple[str, dict]]:
    return [(first_mutation, {"id": 1, "seen": 1, "text": "second"}), (second_mutation, {"id": 1, "seen": 2, "text": "device"})]


def create_line(line_id: int, amount: int = 1, seen: int = 0, text: str = "") -> tuple[str, dict]:
    return "add_line", {"id": line_id, "note_id": 1, "amount": amount, "seen": seen, "text": text}


def open_offline_device(cluster: Cluster, schema: str, mutations: dict[str, str], office_sql: str) -> Device:
    cluster.start(SCHEMA + schema, QUERIES, mutations)
    cluster.wait_for_value("SELECT max(marked_at) > min(marked_at) + '1 s' FROM muster.position_times", "t")
    device = cluster.open_device("notes")
    device.set_online(False)
    cluster.run_sql(office_sql)
    return device


def require_body(cluster: Cluster, has_trigger: bool, codes: list[str]) -> None:
    body = cluster.run_sql("SELECT body FROM notes WHERE id = 1")
    expected = ("office", ["dependency_rejected"]) if has_trigger else ("device", [])
    require_promise((body, codes) == expected, f"the body is {body!r}, and the rejections are {codes}")


def check_edits(cluster: Cluster, has_trigger: bool, schema: str, writes: list, mutations: dict = CALLS, is_transaction: bool = False) -> None:
    device = open_offline_device(cluster, schema, mutations, OFFICE_SQL * has_trigger)
    if is_transaction:
        device.send_request("run_transaction", calls=[{"mutation": mutation, "args": arguments} for mutation, arguments in writes])
    require_body(cluster, has_trigger, push_writes(device, [] if is_transaction else writes))


def check_applied(cluster: Cluster, has_trigger: bool, schema: str, writes: list, mutations: dict, expected_codes: list[str] | None = None) -> None:
    device = open_offline_device(cluster, schema, mutations, "UPDATE notes SET total = 7, line_count = 1 WHERE id = 1" * has_trigger)
    codes = push_writes(device, writes)
    require_promise(codes == (expected_codes or []), f"the rejections are {codes}")


def function_sets_time(cluster: Cluster, has_trigger: bool) -> None:
    check_edits(cluster, has_trigger, create_functions(KEEP_SQL, more=", updated_at = now()"), create_edits())


def function_counts_attempts(cluster: Cluster, has_trigger: bool) -> None:
    check_edits(cluster, has_trigger, create_functions(KEEP_SQL, more=", attempt_count = attempt_count + 1"), create_edits())


def other_function_follows_old_values(cluster: Cluster, has_trigger: bool) -> None:
    check_edits(cluster, has_trigger, create_functions(KEEP_SQL, more=", attempt_count = attempt_count + 1"), create_edits("edit_title"))


def other_function_follows_logged_conflict(cluster: Cluster, has_trigger: bool) -> None:
    check_edits(cluster, has_trigger, create_functions(LOG_SQL), create_edits("edit_title"))


def statement_follows_function(cluster: Cluster, has_trigger: bool) -> None:
    check_edits(cluster, has_trigger, create_functions(KEEP_SQL), create_edits("edit_title", "update_body"), CALLS | UPDATE_BODY)


def list_follows_function(cluster: Cluster, has_trigger: bool) -> None:
    sql = "-- rows: all\nUPDATE notes SET body = :text, revision = revision + 1 WHERE id = ANY (:ids) AND owner_id = :auth_owner_id AND revision = :seen"
    writes = [create_edits()[0], ("update_bodies", {"ids": [1], "seen": 2, "text": "device"})]
    check_edits(cluster, has_trigger, create_functions(KEEP_SQL), writes, CALLS | {"update_bodies": sql})


def transaction_follows_function(cluster: Cluster, has_trigger: bool) -> None:
    device = open_offline_device(cluster, create_functions(KEEP_SQL), CALLS | UPDATE_BODY | ADD_LINE, OFFICE_SQL * has_trigger)
    (mutation, arguments), second_edit = create_edits("edit_title", "update_body")
    device.run_mutation(mutation, **arguments)
    device.send_request("run_transaction", calls=[{"mutation": name, "args": own} for name, own in (create_line(1), second_edit)])
    require_body(cluster, has_trigger, push_writes(device, []))


def trigger_updates_other_table(cluster: Cluster, has_trigger: bool) -> None:
    trigger = create_line_trigger("UPDATE notes SET body = CASE WHEN revision = NEW.seen THEN NEW.body ELSE body END, revision = revision + (revision = NEW.seen)::int")
    check_edits(cluster, has_trigger, trigger, [create_line(1, seen=1, text="second"), create_line(2, seen=2, text="device")], ADD_LINE)


def function_looks_up_its_row(cluster: Cluster, has_trigger: bool) -> None:
    """The argument is the key of a line, which references the note."""
    functions = create_functions("note_id := (SELECT lines.note_id FROM lines WHERE id = $1);" + KEEP_SQL) + "UPDATE notes SET revision = 1001 WHERE id = 1"
    mutations = {"edit_body": "-- access: public\nSELECT edit_body(:id, 0, :seen, :text)"}
    check_edits(cluster, has_trigger, functions, [(name, own | {"id": 100, "seen": own["seen"] + 1000}) for name, own in create_edits()], mutations)


def transaction_keeps_old_values(cluster: Cluster, has_trigger: bool) -> None:
    check_edits(cluster, has_trigger, create_functions(KEEP_SQL), create_edits(), is_transaction=True)


def transaction_logs_conflict(cluster: Cluster, has_trigger: bool) -> None:
    check_edits(cluster, has_trigger, create_functions(LOG_SQL), create_edits(), is_transaction=True)


def transaction_has_conditional_statement(cluster: Cluster, has_trigger: bool) -> None:
    sql = f"UPDATE notes SET body = CASE WHEN revision = :seen THEN :text ELSE body END, revision = CASE WHEN revision = :seen THEN revision + 1 ELSE revision END {OWN_ROW}"
    check_edits(cluster, has_trigger, "", create_edits(), UPDATE_BODY | {"edit_body": sql}, is_transaction=True)


def office_commits_during_skip(cluster: Cluster, has_trigger: bool) -> None:
    """The first edit waits for the office's lock, so its snapshot has the version that the device has seen."""
    device = open_offline_device(cluster, create_functions(KEEP_SQL), CALLS, "")
    for mutation, arguments in create_edits():
        device.run_mutation(mutation, **arguments)
    office = cluster.database.open_session()
    office.run_sql(f"BEGIN; {OFFICE_SQL}")
    device.set_online(True)
    office.run_sql(f"""DO $$ BEGIN WHILE NOT EXISTS (SELECT FROM pg_locks WHERE NOT granted) LOOP PERFORM pg_sleep(0.01); END LOOP; END $$;
        {'COMMIT' if has_trigger else 'ROLLBACK'}""")
    require_body(cluster, has_trigger, [rejection["code"] for rejection in wait_for_verdicts(device)])


def shared_totals_are_applied(cluster: Cluster, has_trigger: bool) -> None:
    """The first line changes no total."""
    trigger = create_line_trigger("UPDATE notes SET total = total + NEW.amount, line_count = line_count + sign(NEW.amount)")
    check_applied(cluster, has_trigger, trigger, [create_line(line_id, amount=line_id) for line_id in range(4)], ADD_LINE)
    require_promise(cluster.run_sql("SELECT total FROM notes WHERE id = 1") == str(6 + 7 * has_trigger), "the total is wrong")


def unguarded_saves_are_applied(cluster: Cluster, has_trigger: bool) -> None:
    functions = create_functions("UPDATE notes SET {column} = new_text, attempt_count = seen, updated_at = now() WHERE id = note_id")
    writes = [("edit_title", {"id": 1, "seen": 0, "text": "first"}), *create_edits("edit_title"), *create_edits()]
    check_applied(cluster, has_trigger, functions, writes, CALLS)


def shown_version_is_applied_after_total(cluster: Cluster, has_trigger: bool) -> None:
    schema = CLOCK_SQL + create_line_trigger("UPDATE notes SET total = total + NEW.amount")
    check_applied(cluster, has_trigger, schema, [create_line(1), *create_edits("update_body", "update_body")], ADD_LINE | UPDATE_BODY)


def shown_version_is_applied_after_function(cluster: Cluster, has_trigger: bool) -> None:
    """One function reads the note, and another adds to its total."""
    functions = create_functions(LOG_SQL) + """
        CREATE FUNCTION add_comment(note int) RETURNS void LANGUAGE sql AS 'INSERT INTO conflicts SELECT id, title FROM notes WHERE id = note';
        CREATE FUNCTION add_amount(note int, amount int) RETURNS void LANGUAGE sql AS 'UPDATE notes SET total = total + amount WHERE id = note';"""
    mutations = CALLS | {"add_comment": "-- access: public\nSELECT add_comment(:id)", "add_amount": "-- access: public\nSELECT add_amount(:id, :amount)"}
    check_applied(cluster, has_trigger, functions, [("add_comment", {"id": 1}), ("add_amount", {"id": 1, "amount": 5}), *create_edits()], mutations)


def constant_guard_is_applied_after_list(cluster: Cluster, has_trigger: bool) -> None:
    """The first write changes nothing but the time."""
    mutations = {"set_titles": "-- rows: all\nUPDATE notes SET title = :title WHERE id = ANY (:ids) AND owner_id = :auth_owner_id",
                 "close_note": f"UPDATE notes SET body = 'closed', attempt_count = 9 {OWN_ROW} AND body = 'first'"}
    check_applied(cluster, has_trigger, CLOCK_SQL, [("set_titles", {"ids": [1], "title": "first"}), ("close_note", {"id": 1})], mutations)


def own_total_is_found_by_reference(cluster: Cluster, has_trigger: bool) -> None:
    """No argument names the note, and the device is the only writer."""
    trigger = create_line_trigger("UPDATE notes SET total = total + NEW.amount - OLD.amount")
    writes = [("set_amount", {"id": 100, "amount": amount}) for amount in (5, -1 if has_trigger else 6, 7)]
    check_applied(cluster, False, trigger, writes, {"set_amount": "-- access: public\nUPDATE lines SET amount = :amount WHERE id = :id"}, ["23514"] * has_trigger)


run_cases(function_sets_time, function_counts_attempts, other_function_follows_old_values, other_function_follows_logged_conflict,
          statement_follows_function, list_follows_function, transaction_follows_function,
          trigger_updates_other_table, function_looks_up_its_row, transaction_keeps_old_values,
          transaction_logs_conflict,
          transaction_has_conditional_statement, office_commits_during_skip, shared_totals_are_applied, unguarded_saves_are_applied,
          shown_version_is_applied_after_total, shown_version_is_applied_after_function, constant_guard_is_applied_after_list,
          own_total_is_found_by_reference)
