"""After a restore, a write by a unique code that is computed from an identity column does not change the row that has since got that code.

Writes to the backup's and to replayed rows come back. Control: the write names its row by the identity column.
"""

from harness import require_promise, run_reproducer
from operator_support import create_base_backup, restore_with_other_writer

CODE_SQL = "'INV-' || lpad(new.id::text, 3, '0')"
TABLES = {"generated": f"GENERATED ALWAYS AS ({CODE_SQL.replace('new.', '')}) STORED", "assigned": "", "updated": ""}
SCHEMA = "".join(f"""
CREATE TABLE {name}_invoices (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, code text {clause} UNIQUE,
                              owner_id int NOT NULL, customer text NOT NULL, paid int NOT NULL DEFAULT 0);""" for name, clause in TABLES.items()) + f"""
CREATE FUNCTION assign_code() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN new.code := {CODE_SQL}; RETURN new; END $$;
CREATE TRIGGER assign_code BEFORE INSERT ON assigned_invoices FOR EACH ROW EXECUTE FUNCTION assign_code();
CREATE FUNCTION update_code() RETURNS trigger LANGUAGE plpgsql
    AS $$ BEGIN UPDATE updated_invoices SET code = {CODE_SQL} WHERE id = new.id; RETURN NULL; END $$;
CREATE TRIGGER update_code AFTER INSERT ON updated_invoices FOR EACH ROW EXECUTE FUNCTION update_code()"""
QUERIES = {f"my_{name}": f"SELECT id, code, customer, paid FROM {name}_invoices WHERE owner_id = :auth_owner_id ORDER BY id" for name in TABLES}


def format_for_tables(sql):
    return ";".join(sql.format(f"{name}_invoices") for name in TABLES)


def check(cluster, has_trigger):
    column = "code" if has_trigger else "id"
    mutations = {f"pay_{name}": f"UPDATE {name}_invoices SET paid = paid + 50 WHERE {column} = :key AND owner_id = :auth_owner_id" for name in TABLES}
    mutations |= {f"add_{name}": f"INSERT INTO {name}_invoices (owner_id, customer) VALUES (:auth_owner_id, 'own')" for name in TABLES}
    cluster.start(SCHEMA, QUERIES, mutations)
    cluster.run_sql(format_for_tables("INSERT INTO {} (owner_id, customer) VALUES (1, 'kept')"))
    device = cluster.open_device(*QUERIES)
    backup_directory = create_base_backup(cluster)
    cluster.run_sql(format_for_tables("INSERT INTO {} (owner_id, customer) VALUES (1, 'lost')"))
    for name in TABLES:
        device.run_mutation(f"add_{name}")
        device.wait_until_settled()
        for row in device.get_rows(f"my_{name}"):
            device.run_mutation(f"pay_{name}", key=row[column])
    device.wait_until_settled()
    sql = format_for_tables("UPDATE {0} SET customer = 'edited'; INSERT INTO {0} (owner_id, customer) VALUES (1, 'other')")
    restore_with_other_writer(cluster, backup_directory, device, sql)
    rows = cluster.run_sql(format_for_tables("SELECT code, customer, paid FROM {} ORDER BY id")).split()
    require_promise(rows == ["INV-001|edited|50", "INV-002|other|0", "INV-003|own|50"] * 3, f"the invoices are {rows}")


run_reproducer(check)
