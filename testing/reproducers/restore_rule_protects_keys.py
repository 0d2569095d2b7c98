"""A write from a lost history uses no row that has got its key again, and inserts no key that was deleted since the restore.

Each case runs with and without another writer after the restore. Control: only the runs without one.
"""

from harness import run_reproducer
from restore_rule_support import Case, check_cases, confirm, queue

TABLE_SQL = "CREATE TABLE @invoices (id {} PRIMARY KEY, customer text NOT NULL, total int NOT NULL DEFAULT 0{});"
INVOICES = TABLE_SQL.format("serial", "")
FUNCTION_SQL = 'CREATE FUNCTION "@next ""id"""() RETURNS int LANGUAGE plpgsql AS $$ DECLARE result int; BEGIN {} INTO result; RETURN result; END $$;'
NEXT_ID = '"@next ""id"""()'
SEQUENCE = "CREATE SEQUENCE @numbers;" + FUNCTION_SQL.format("SELECT nextval('@numbers')")
COUNTER = "CREATE TABLE @counter (id int PRIMARY KEY, value int);"
INSERT = "INSERT INTO @invoices (customer) VALUES (:customer)"
CHARGE = "UPDATE @invoices SET total = total + 500 WHERE {} = :key"
STATE_SQL = "SELECT customer, total FROM @invoices ORDER BY 1"
CODE_SQL = "'INV-' || lpad(new.id::text, 3, '0')"
# The insert reads the counter that the other writer has changed.
REPORTED_INSERT = ("other|0", "create", "charge", "charge no_row")
APPLY = "-- after restore: apply\n"


def format_trigger(event, body):
    return f"""CREATE FUNCTION @follow() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN {body}; RETURN new; END $$;
        CREATE TRIGGER follow {event} FOR EACH ROW EXECUTE FUNCTION @follow();"""


def format_traces(sql, trace_count=1):
    """Takes as many values from the sequences as the traces of a replay of `sql` do."""
    return f"BEGIN; {sql}; ROLLBACK;" * trace_count


def create_key_case(schema, insert=INSERT, column="id", contested=("device|0, other|0", "charge", "charge"), trace_count=1):
    """The office's invoice is lost, and the device has created one and charged both. Its replayed invoice gets the office's key,
    and after another writer's invoice its own first key. A physical restore skips values, so each sequence starts again."""
    charges = [confirm("charge", key=f"SELECT {column} FROM @invoices WHERE customer = '{name}'") for name in ("lost", "device")]
    traces_sql = format_traces(insert.replace(":customer", "'traced'"), trace_count)
    return Case(schema, {"create": insert, "charge": CHARGE.format(column)},
                [traces_sql + insert.replace(":customer", "'lost'"), traces_sql, confirm("create", customer="device"), *charges], STATE_SQL,
                ["device|0", "charge", "charge no_row"], [traces_sql + insert.replace(":customer", "'other'")],
                list(contested), reissues_keys=True)


def create_use_case(sql, schema, state_sql):
    """A confirmed and a pending write name the office's lost invoice."""
    history = ["INSERT INTO @invoices (customer) VALUES ('lost')", confirm("use", id=1, key=1), queue("use", 1, id=2, key=1)]
    return Case(INVOICES + schema, {"use": sql}, history, state_sql, ["0", "use no_row", "use no_row"],
                ["INSERT INTO @invoices (customer) VALUES ('other')"], ["0", "use", "use"], reissues_keys=True)


KEY_CASES = {
    "serial": create_key_case(INVOICES),
    "function in a default": create_key_case(SEQUENCE + TABLE_SQL.format(f"int DEFAULT {NEXT_ID}", "")),
    "prefix": create_key_case(SEQUENCE + TABLE_SQL.format(f"text DEFAULT 'INV-' || {NEXT_ID}", "")),
    "step": create_key_case(TABLE_SQL.format("int GENERATED ALWAYS AS IDENTITY (INCREMENT 10)", "")),
    "trigger": create_key_case(SEQUENCE + TABLE_SQL.format("int", "") + format_trigger("BEFORE INSERT ON @invoices", f"new.id := {NEXT_ID}")),
    "trigger that replaces a given key": create_key_case(
        SEQUENCE + TABLE_SQL.format("int", "") + format_trigger("BEFORE INSERT ON @invoices", f"new.id := {NEXT_ID}"),
        "INSERT INTO @invoices (id, customer) VALUES (0, :customer)"),
    "call": create_key_case(SEQUENCE + TABLE_SQL.format("int", "") + f"""CREATE FUNCTION @insert(text) RETURNS void LANGUAGE sql
        AS 'INSERT INTO @invoices VALUES ({NEXT_ID}, $1)'""", "SELECT @insert(:customer::text)"),
    "counter": create_key_case(COUNTER + "INSERT INTO @counter VALUES (1, 0);" + FUNCTION_SQL.format(
        "UPDATE @counter SET value = value + 1 RETURNING value") + TABLE_SQL.format(f"int DEFAULT {NEXT_ID}", ""), contested=REPORTED_INSERT),
    "counter that an upsert creates": create_key_case(COUNTER + FUNCTION_SQL.format(
        "INSERT INTO @counter AS old VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET value = old.value + 1 RETURNING value")
        + TABLE_SQL.format(f"int DEFAULT {NEXT_ID}", ""), contested=REPORTED_INSERT),
    "maximum": create_key_case(FUNCTION_SQL.format("SELECT coalesce(max(id), 0) + 1 FROM @invoices") + TABLE_SQL.format(f"int DEFAULT {NEXT_ID}", ""),
                               contested=REPORTED_INSERT),
    "generated code": create_key_case(
        TABLE_SQL.format("serial", f", code text UNIQUE GENERATED ALWAYS AS ({CODE_SQL.replace('new.', '')}) STORED"), column="code"),
    "code from a trigger": create_key_case(
        TABLE_SQL.format("serial", ", code text UNIQUE") + format_trigger("BEFORE INSERT ON @invoices", f"new.code := {CODE_SQL}"), column="code"),
    "code from a trigger's update": create_key_case(TABLE_SQL.format("serial", ", code text UNIQUE") + format_trigger(
        "AFTER INSERT ON @invoices", f"UPDATE @invoices SET code = {CODE_SQL} WHERE id = new.id"), column="code", trace_count=2,
        # The other writer's trigger changes a key, which counts as a deletion.
        contested=["other|0", "create", "charge dependency_rejected", "charge dependency_rejected"]),
    "number that an update takes from a sequence": Case(
        SEQUENCE + TABLE_SQL.format("int", ", number int UNIQUE") + "INSERT INTO @invoices VALUES (1, 'lost'), (2, 'device');"
        + format_trigger("BEFORE UPDATE OF customer ON @invoices", f"new.number := {NEXT_ID}"),
        {"issue": "UPDATE @invoices SET customer = customer WHERE id = :id", "charge": CHARGE.format("number")},
        [format_traces("SELECT nextval('@numbers')") + "UPDATE @invoices SET customer = customer WHERE id = 1", confirm("issue", id=2),
         confirm("charge", key=2)],
        STATE_SQL, ["device|0, lost|0", "charge"], reissues_keys=True),
    "key through a view": create_use_case(
        "-- rows: one\nUPDATE @invoices SET total = total + :id WHERE id IN (SELECT v.id FROM @view AS v WHERE v.id = :key)",
        "CREATE VIEW @view AS TABLE @invoices", "SELECT coalesce(sum(total), 0) FROM @invoices"),
    "key of the source of DO NOTHING": create_use_case(
        "INSERT INTO @payments (id, invoice_id) SELECT :id, id FROM @invoices WHERE id = :key ON CONFLICT DO NOTHING",
        "CREATE TABLE @payments (id int PRIMARY KEY, invoice_id int REFERENCES @invoices)", "SELECT count(*) FROM @payments"),
    "key from a program's own sequence before the declaration": Case(
        TABLE_SQL.format("int", ""), {"charge": CHARGE.format("id")}, ["INSERT INTO @invoices VALUES (8, 'lost')", confirm("charge", key=8)],
        STATE_SQL, ["", "charge no_row"], [], ["other|0", "charge"], "INSERT INTO @invoices VALUES (8, 'other')"),
    "quantity that equals a reissued key": Case(
        INVOICES + """INSERT INTO @invoices (customer) VALUES ('backup'); CREATE TABLE @lines (id serial PRIMARY KEY, invoice_id int REFERENCES @invoices, quantity int);
        CREATE FUNCTION @add(int, int) RETURNS void LANGUAGE sql AS 'INSERT INTO @lines (invoice_id, quantity) VALUES ($1, $2)'""",
        {"add": "SELECT @add(:id::int, :quantity::int)"}, [confirm("add", id=1, quantity=2), queue("add", id=1, quantity=3)],
        "SELECT quantity FROM @lines WHERE invoice_id = 1 ORDER BY id", ["2, 3"],
        ["INSERT INTO @invoices VALUES (2, 'other'), (3, 'other'); SELECT @add(2, 0), @add(3, 0)"], ["2, 3"], reissues_keys=True),
}


def create_new_key_case(key_sql, insert=INSERT, constraint="", schema=""):
    """The replayed row gets a new key, so the write that names its first key finds no row."""
    return Case(TABLE_SQL.format(key_sql, constraint) + schema, {"create": insert, "charge": CHARGE.format("id")},
                [confirm("create", customer="device"), confirm("charge", key="SELECT id FROM @invoices")], STATE_SQL, ["device|0", "charge no_row"])


def create_given_key_case(schema, insert):
    """The device chooses the key, so its later writes come back."""
    return Case(schema, {"create": insert, "charge": CHARGE.format("id")},
                [confirm("create", id=8), confirm("charge", key=8), queue("charge", key=8)], STATE_SQL, ["device|1000"])


RANDOM_KEY = "uuid DEFAULT gen_random_uuid()"
GIVEN_INSERT = "INSERT INTO @invoices (id, customer) VALUES (:id, 'device')"
INSERT_FUNCTION = TABLE_SQL.format("int", "") + """CREATE FUNCTION @insert(int) RETURNS void LANGUAGE plpgsql
    AS $$ BEGIN INSERT INTO @invoices VALUES ($1, 'device'); {} END $$"""
ROW_CASES = {
    "advanced sequence": create_new_key_case("int GENERATED ALWAYS AS IDENTITY"),
    "random default": create_new_key_case(RANDOM_KEY),
    "explicit DEFAULT": create_new_key_case(RANDOM_KEY, "INSERT INTO @invoices (id, customer) VALUES (DEFAULT, :customer)"),
    "explicit random key": create_new_key_case("uuid", "INSERT INTO @invoices (id, customer) VALUES (gen_random_uuid(), :customer)"),
    "DO NOTHING with a random key": create_new_key_case(RANDOM_KEY, f"{INSERT} ON CONFLICT (customer) DO NOTHING", ", UNIQUE (customer)"),
    "policy role without SELECT": Case(
        TABLE_SQL.format(RANDOM_KEY, "") + """ALTER TABLE @invoices ENABLE ROW LEVEL SECURITY; GRANT INSERT ON @invoices TO member;
        CREATE POLICY add ON @invoices FOR INSERT WITH CHECK (true)""",
        {"create": f"-- policies of: member\n{INSERT}"}, [confirm("create", customer="device")], STATE_SQL, ["device|0"]),
    "advanced sequence with a cache": create_new_key_case("int GENERATED ALWAYS AS IDENTITY (CACHE 5)"),
    "advanced sequence that two tables share": create_new_key_case(
        "serial", schema="CREATE TABLE @credits (id int PRIMARY KEY DEFAULT nextval('@invoices_id_seq')); INSERT INTO @credits DEFAULT VALUES"),
    "given key": create_given_key_case(INVOICES, GIVEN_INSERT),
    "given key beside a number from an advanced sequence": create_given_key_case(TABLE_SQL.format("int", ", number serial UNIQUE"), GIVEN_INSERT),
    "given key beside a counter in another table": create_given_key_case(
        TABLE_SQL.format("int", "") + COUNTER + "INSERT INTO @counter VALUES (1, 0)", f"{GIVEN_INSERT};\nUPDATE @counter SET value = value + 1 WHERE id = 1"),
    "key that a function is given": create_given_key_case(INSERT_FUNCTION.format(""), "SELECT @insert(:id::int)"),
    "key that a block with a handler is given": create_given_key_case(
        INSERT_FUNCTION.format("EXCEPTION WHEN unique_violation THEN NULL;"), "SELECT @insert(:id::int)"),
    "key that a trigger copies": create_given_key_case(
        TABLE_SQL.format("int", "") + "CREATE TABLE @orders (id int PRIMARY KEY);"
        + format_trigger("AFTER INSERT ON @orders", "INSERT INTO @invoices VALUES (new.id, 'device')"), "INSERT INTO @orders (id) VALUES (:id)"),
}

OPTIONS = "CREATE TABLE @options (id int PRIMARY KEY, label text); INSERT INTO @options VALUES (1, 'backup');"
PUT = "INSERT INTO @options (id, label) VALUES (:id, 'device') ON CONFLICT (id) DO UPDATE SET label = excluded.label"
OPTION_SQL = "SELECT label FROM @options WHERE id = 8"
OFFICE_INSERT = "INSERT INTO @options VALUES (8, 'office');"
DELETION_SQL = OFFICE_INSERT + "DELETE FROM @options WHERE id = 8"


def create_deletion_case(office_sql, schema=OPTIONS, insert=PUT, contested=("", "put")):
    return Case(schema, {"put": insert}, [confirm("put", id=8)], OPTION_SQL, ["device"], [office_sql], list(contested))


DELETION_CASES = {
    "deletion": create_deletion_case(DELETION_SQL),
    "deletion by a replica's session": create_deletion_case(f"SET session_replication_role = replica; {DELETION_SQL}"),
    "deletion together with DDL": create_deletion_case(f"BEGIN; ALTER TABLE @options ADD note text; {DELETION_SQL}; COMMIT"),
    "DDL and an update": create_deletion_case("BEGIN; ALTER TABLE @options ADD note text; UPDATE @options SET note = ''; COMMIT", contested=["device"]),
    "deletion of no row": create_deletion_case("DELETE FROM @options WHERE id = 9", contested=["device"]),
    "deletion of another row": create_deletion_case("DELETE FROM @options WHERE id = 1"),
    "deletion of another row, and a guard that suffices": create_deletion_case(
        "DELETE FROM @options WHERE id = 1", insert=APPLY + PUT, contested=["device"]),
    "truncation": create_deletion_case(OFFICE_INSERT + "TRUNCATE @options"),
    "change of the key": create_deletion_case(OFFICE_INSERT + "UPDATE @options SET id = 9 WHERE id = 8"),
    "cascade": create_deletion_case(
        "INSERT INTO @options VALUES (8, 'office', 1); DELETE FROM @groups", OPTIONS + """CREATE TABLE @groups (id int PRIMARY KEY);
        INSERT INTO @groups VALUES (1); ALTER TABLE @options ADD group_id int REFERENCES @groups ON DELETE CASCADE"""),
    **{f"deletion from {table} of a partitioned table": create_deletion_case(
        OFFICE_INSERT + f"DELETE FROM @{table}", """CREATE TABLE @options (id int PRIMARY KEY, label text) PARTITION BY LIST (id);
        CREATE TABLE @part PARTITION OF @options DEFAULT""") for table in ("options", "part")},
    "insert of a function": create_deletion_case(
        DELETION_SQL, OPTIONS + "CREATE FUNCTION @put(int) RETURNS void LANGUAGE sql AS $$ INSERT INTO @options VALUES ($1, 'device') $$",
        "SELECT @put(:id::int)"),
    "marker that a trigger sets": Case(
        OPTIONS + "CREATE TABLE @unread (id int PRIMARY KEY);"
        + format_trigger("AFTER INSERT ON @options", "INSERT INTO @unread VALUES (1) ON CONFLICT DO NOTHING"),
        {"put": PUT.split(" ON ")[0]}, [confirm("put", id=key) for key in (7, 8)], OPTION_SQL, ["device"],
        ["INSERT INTO @options VALUES (9); DELETE FROM @unread"], ["", "put", "put"]),
    "upsert of a row that was deleted before the declaration": Case(
        OPTIONS, {"put": PUT}, [confirm("put", id=1)], "SELECT label FROM @options", ["device"], [], ["", "put"], "DELETE FROM @options"),
    # Nothing shows that the key existed, as docs/guarantees.md states.
    "insert and deletion before the declaration": Case(OPTIONS, {"put": PUT}, [confirm("put", id=8)], OPTION_SQL, ["device"], [], ["device"], DELETION_SQL),
    "deletions of the device's own and of earlier replays": Case(
        OPTIONS, {"put": PUT, "delete": "DELETE FROM @options WHERE id = :id"},
        [confirm("delete", 1, id=1), confirm("put", id=8), confirm("delete", id=8), confirm("put", id=8)], OPTION_SQL, ["device"], [1, 0]),
    "deletion of a later replay": Case(
        OPTIONS, {"put": PUT, "delete": "DELETE FROM @options WHERE id = :id"},
        [confirm("put", id=8), "DELETE FROM @options WHERE id = 8", confirm("put", 1, id=8), confirm("delete", 1, id=8)], OPTION_SQL, ["", "put"], [1, 0]),
    "key that one mutation inserts and deletes": Case(
        OPTIONS + "CREATE TABLE @jobs (id int PRIMARY KEY);" + format_trigger("AFTER INSERT ON @jobs", "INSERT INTO @options VALUES (new.id, 'default')"),
        {"create": "INSERT INTO @jobs (id) VALUES (:id);\nDELETE FROM @options WHERE id = :id", "put": PUT},
        [confirm("create", id=8), confirm("put", id=8)], OPTION_SQL, ["device"]),
}

run_reproducer(lambda cluster, has_trigger: check_cases(cluster, KEY_CASES | ROW_CASES | DELETION_CASES, has_trigger, "owner"))
