"""A replay changes no other writer's row, and an uncontested one comes back, however the database computes a key.

Each kind of key has a table in which another writer inserts a row after the restore, and one in which nobody does.
Control: nobody inserts a row.
"""

from harness import require_promise, run_reproducer
from operator_support import create_base_backup, list_rejection_codes, restore_with_other_writer

TABLE_SQL = "CREATE TABLE @ (id {} PRIMARY KEY, customer text NOT NULL, total int NOT NULL DEFAULT 0);"
FUNCTION_SQL = "CREATE FUNCTION next_@() RETURNS int LANGUAGE plpgsql AS $$ DECLARE result int; BEGIN {} INTO result; RETURN result; END $$;"
SEQUENCE_SQL = "CREATE SEQUENCE @_numbers;" + FUNCTION_SQL.format("SELECT nextval('@_numbers')")
INSERT_SQL = "INSERT INTO @ (customer) VALUES (:customer)"
# The schema and the insert of each kind, with @ for the table's name.
KINDS = {
    "wrapper": (SEQUENCE_SQL + TABLE_SQL.format("int DEFAULT next_@()"), INSERT_SQL),
    "prefix": (SEQUENCE_SQL + TABLE_SQL.format("text DEFAULT 'INV-' || next_@()"), INSERT_SQL),
    "step": (TABLE_SQL.format("int GENERATED ALWAYS AS IDENTITY (INCREMENT 10 CACHE 5)"), INSERT_SQL),
    "counter": ("CREATE TABLE @_counter AS SELECT 0 AS value;" + FUNCTION_SQL.format("UPDATE @_counter SET value = value + 1 RETURNING value")
                + TABLE_SQL.format("int DEFAULT next_@()"), INSERT_SQL),
    "trigger": (SEQUENCE_SQL + TABLE_SQL.format("int") + """
                CREATE FUNCTION set_@() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.id := next_@(); RETURN NEW; END $$;
                CREATE TRIGGER set_key BEFORE INSERT ON @ FOR EACH ROW EXECUTE FUNCTION set_@();""", INSERT_SQL),
    "call": (SEQUENCE_SQL + TABLE_SQL.format("int") + """
             CREATE FUNCTION insert_@(text) RETURNS void LANGUAGE sql AS 'INSERT INTO @ VALUES (next_@(), $1)';""",
             "SELECT insert_@(:customer::text)"),
    "shared": ("CREATE SEQUENCE @_numbers; CREATE TABLE @_log (id int PRIMARY KEY DEFAULT nextval('@_numbers'), customer text);"
               + TABLE_SQL.format("int DEFAULT nextval('@_numbers')"), f"{INSERT_SQL}; INSERT INTO @_log (customer) VALUES (:customer)"),
}
TABLES = {f"{kind}_{suffix}": [sql.replace("@", f"{kind}_{suffix}") for sql in pair] for kind, pair in KINDS.items() for suffix in ("taken", "free")}


def check(cluster, has_trigger):
    mutations = {}
    for table, (_, insert_sql) in TABLES.items():
        mutations[f"create_{table}"] = f"-- access: public\n{insert_sql}"
        mutations[f"charge_{table}"] = f"-- access: public\nUPDATE {table} SET total = total + 500 WHERE id = :id"
    cluster.start("".join(schema for schema, _ in TABLES.values()), {}, mutations)
    device = cluster.open_device()
    backup_directory = create_base_backup(cluster)
    for table in TABLES:
        device.run_mutation(f"create_{table}", customer="device")
        device.wait_until_settled()
        key = cluster.run_sql(f"SELECT id FROM {table}")
        for _ in range(2):
            device.run_mutation(f"charge_{table}", id=int(key) if key.isdigit() else key)
    device.wait_until_settled()
    other_sql = "".join(sql.replace(":customer", "'other'") + ";" for table, (_, sql) in TABLES.items() if table.endswith("taken"))
    # The sequences of the free keys advance too, as they do in a recovery.
    other_sql += "SELECT nextval(oid) FROM pg_class WHERE relkind = 'S' AND relname ~ '_free'"
    restore_with_other_writer(cluster, backup_directory, device, other_sql if has_trigger else "")
    rejections, differences = list_rejection_codes(device), {}
    for table in TABLES:
        rows = cluster.run_sql(f"SELECT customer, total FROM {table} ORDER BY 1").split()
        expected = (["device|0", "other|0"], 2) if has_trigger and table.endswith("taken") else (["device|1000"], 0)
        # The other writer has also changed the counter, so that insert may be reported.
        if has_trigger and table == "counter_taken" and (f"create_{table}", "superseded") in rejections:
            expected = (["other|0"], 2)
        if (rows, rejections.count((f"charge_{table}", "superseded"))) != expected:
            differences[table] = rows
    require_promise(not differences, f"customer|total is {differences}; rejections: {rejections}")


run_reproducer(check)
