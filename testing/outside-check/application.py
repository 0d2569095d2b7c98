"""The application of the outside check. Each write raises its region's version first, so `journal` has the order of the commits."""

import json
import re

from harness import format_literal

REGION_IDS = (1, 2, 3)
# The tables of versioned texts. The revision is compared and raised by the statement, by a trigger, by both, and by a function.
TEXT_TABLES = ("notes", "memos", "reports", "forms")
TABLES = ("ledgers", "journal", "jobs", "tasks", "totals", "visits", "photos", "entries", "readings", *TEXT_TABLES)
SCHEMA = """
CREATE TABLE ledgers (id int PRIMARY KEY, version int NOT NULL DEFAULT 0);
CREATE TABLE journal (region_id int, version int, operation bigint NOT NULL, PRIMARY KEY (region_id, version));
CREATE TABLE jobs (id bigint PRIMARY KEY, region_id int NOT NULL, owner_id int NOT NULL, status text NOT NULL, priority int NOT NULL,
    quantity int NOT NULL DEFAULT 5 CHECK (quantity >= 0), slot int, UNIQUE (region_id, slot) DEFERRABLE INITIALLY DEFERRED);
CREATE TABLE tasks (id bigint PRIMARY KEY, job_id bigint NOT NULL REFERENCES jobs ON DELETE CASCADE, minutes int NOT NULL);
CREATE TABLE totals (id int PRIMARY KEY, change_count int NOT NULL DEFAULT 0);
CREATE TABLE visits (id bigint PRIMARY KEY, region_id int NOT NULL, minutes int NOT NULL, call_count int);
CREATE TABLE photos (id bigint PRIMARY KEY, region_id int NOT NULL, hash text NOT NULL);
CREATE TABLE entries (id bigint PRIMARY KEY, region_id int NOT NULL, amount int NOT NULL);
CREATE TABLE readings (id bigint PRIMARY KEY, region_id int NOT NULL, sensor int NOT NULL, value int NOT NULL, padding text,
    label text GENERATED ALWAYS AS (md5(id::text)) STORED);
CREATE INDEX ON entries (region_id); CREATE INDEX ON readings (region_id, value, id); CREATE INDEX ON readings (region_id, sensor);
CREATE TABLE outages (id int PRIMARY KEY);
CREATE TABLE calls (is_declared boolean, transaction_id xid8 DEFAULT pg_current_xact_id());
CREATE INDEX ON jobs (owner_id); CREATE INDEX ON tasks (job_id); CREATE INDEX ON photos (hash); CREATE INDEX ON photos (region_id);
""" + "".join(f"""
CREATE TABLE {table} (id bigint PRIMARY KEY, region_id int NOT NULL, revision int NOT NULL, body text NOT NULL CHECK (body <> ''));
CREATE INDEX ON {table} (region_id);""" for table in TEXT_TABLES) + """
CREATE FUNCTION count_change() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    UPDATE totals SET change_count = change_count + 1 WHERE id = NEW.region_id;
    INSERT INTO calls VALUES (true); RETURN NEW; END $$;
CREATE TRIGGER count_change BEFORE UPDATE OF status ON jobs FOR EACH ROW EXECUTE FUNCTION count_change();
CREATE FUNCTION check_visit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    IF EXISTS (TABLE outages) THEN RAISE object_in_use; ELSIF NEW.minutes = 13 THEN RAISE 'invalid minutes'; END IF;
    NEW.call_count := set_config('visits.call_count', (coalesce(nullif(current_setting('visits.call_count', true), ''), '0')::int + 1)::text, true);
    INSERT INTO calls VALUES (false); RETURN NEW; END $$;
CREATE TRIGGER check_visit BEFORE INSERT ON visits FOR EACH ROW EXECUTE FUNCTION check_visit();
CREATE FUNCTION raise_revision() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    IF NEW.revision <> OLD.revision THEN RAISE 'conflict'; END IF; NEW.revision := OLD.revision + 1; RETURN NEW; END $$;
CREATE TRIGGER raise_revision BEFORE UPDATE ON memos FOR EACH ROW EXECUTE FUNCTION raise_revision();
CREATE TRIGGER raise_revision BEFORE UPDATE ON reports FOR EACH ROW EXECUTE FUNCTION raise_revision();
CREATE FUNCTION edit_form(own_region_id int, form_id bigint, seen int, new_body text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
    UPDATE forms SET body = new_body, revision = revision + 1 WHERE (region_id, id, revision) = (own_region_id, form_id, seen);
    IF NOT FOUND THEN RAISE 'conflict'; END IF; END $$;
CREATE FUNCTION require_condition(is_true boolean, code text) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
    IF NOT is_true THEN RAISE SQLSTATE 'OC001' USING MESSAGE = code; END IF; END $$;
-- Returns NULL, or the code of the error. Each statement must affect one row. The write is rolled back unless `is_kept`.
CREATE FUNCTION run_write(statements text[], is_kept boolean) RETURNS text LANGUAGE plpgsql AS $$
DECLARE statement text; affected_count int; BEGIN
    FOREACH statement IN ARRAY statements LOOP
        EXECUTE statement; GET DIAGNOSTICS affected_count = ROW_COUNT;
        IF affected_count <> 1 THEN RAISE no_data_found; END IF;
    END LOOP;
    SET CONSTRAINTS ALL IMMEDIATE;
    IF NOT is_kept THEN RAISE SQLSTATE 'OC000'; END IF;
    RETURN NULL;
EXCEPTION WHEN no_data_found THEN RETURN 'no_row'; WHEN SQLSTATE 'OC001' THEN RETURN SQLERRM; WHEN OTHERS THEN RETURN nullif(SQLSTATE, 'OC000'); END $$;
"""
# Region r has the owners 10r and 10r + 1.
SEED_SQL = """
INSERT INTO ledgers VALUES ({region_id}); INSERT INTO totals VALUES ({region_id});
INSERT INTO jobs SELECT {region_id} * 1000 + n, {region_id}, {region_id} * 10 + n % 2, 'open', n * 37 % 100 FROM generate_series(1, 90) AS n;
INSERT INTO readings SELECT {region_id} * 100000 + n, {region_id}, n % 200, n * 7919 % 10007, 'seed' FROM generate_series(1, 6000) AS n;
INSERT INTO tasks SELECT id, id, id % 50 FROM jobs WHERE region_id = {region_id} AND id % 3 = 0;
""" + "".join(f"INSERT INTO {table} SELECT {{region_id}} * 1000 + n, {{region_id}}, 1, 'seed' FROM generate_series(1, 3) AS n;" for table in TEXT_TABLES)
KEY_COLUMNS = {table: "id" if table in ("ledgers", "totals") else "region_id" for table in TABLES if table != "tasks"}
LAYOUT = 'ignored = ["outages", "calls"]\nreference = { tasks = "job_id" }\n[key]\n' + "".join(f'{name} = "{key}"\n' for name, key in KEY_COLUMNS.items())
ACCESS = "link: all\nspare rows: all\nattachments: photos.hash"

OWN_REGION, OWN_JOBS = "region_id = :auth_region_id", "owner_id = :auth_owner_id"
REEXECUTED_QUERIES = {
    "job_ranks": f"SELECT id, quantity, percent_rank() OVER (ORDER BY priority) < 0.5 AS is_low FROM jobs WHERE {OWN_JOBS} ORDER BY id",
    "job_rollup": f"SELECT status, sum(quantity) AS total FROM jobs WHERE {OWN_JOBS} GROUP BY ROLLUP (status) ORDER BY status",
    "sensor_totals": f"SELECT sensor, sum(value) AS total FROM readings WHERE {OWN_REGION} AND sensor < 3 GROUP BY sensor ORDER BY sensor",
    "last_tasks": f"""SELECT j.id, t.minutes FROM jobs j, LATERAL (SELECT minutes FROM tasks WHERE job_id = j.id ORDER BY id DESC LIMIT 1) t
        WHERE {OWN_JOBS} ORDER BY j.priority, j.id LIMIT 9""",
}
# Devices preload `owned_jobs`, and show the queries that are derived from it.
PARENT_QUERIES = {"owned_jobs": f"SELECT id, status, priority FROM jobs WHERE {OWN_JOBS}"}
DERIVED_QUERIES = {"closed_jobs": "SELECT id, priority FROM owned_jobs WHERE status = 'closed' ORDER BY id"}
# A list whose transfer has several pieces, and a large set. Only devices that never write open them.
LARGE_QUERIES = {
    "reading_list": f"SELECT id, label FROM readings WHERE {OWN_REGION} ORDER BY id LIMIT 400",
    "reading_set": f"SELECT id, value FROM readings WHERE {OWN_REGION} AND sensor < 45 ORDER BY id",
}
QUERIES = {
    **LARGE_QUERIES,
    **REEXECUTED_QUERIES,
    **DERIVED_QUERIES,
    "jobs": f"SELECT id, status, priority, quantity, slot FROM jobs WHERE {OWN_JOBS} ORDER BY id",
    "top_jobs": f"SELECT id, priority FROM jobs WHERE {OWN_JOBS} AND status = 'open' ORDER BY priority DESC, id LIMIT 5",
    "job_counts": f"SELECT status, count(*) AS total FROM jobs WHERE {OWN_JOBS} GROUP BY status ORDER BY status",
    "open_tasks": f"SELECT t.id, t.job_id, j.priority FROM tasks t JOIN jobs j ON j.id = t.job_id WHERE {OWN_JOBS} AND status = 'open' ORDER BY t.id",
    "task_totals": f"""-- inputs: tasks
        SELECT j.id, sum(t.minutes) AS minutes FROM jobs j LEFT JOIN tasks t ON t.job_id = j.id WHERE {OWN_JOBS} GROUP BY j.id ORDER BY j.id""",
    "totals": "SELECT id, change_count FROM totals WHERE id = :auth_region_id",
    # Each write adds entries whose sum is 0, so a part of a transaction shows as another sum.
    "entries": f"SELECT id, amount FROM entries WHERE {OWN_REGION} ORDER BY id",
    "debits": f"SELECT id, amount FROM entries WHERE {OWN_REGION} AND amount < 0 ORDER BY id",
    "credits": f"SELECT id, amount FROM entries WHERE {OWN_REGION} AND amount > 0 ORDER BY id",
    "low_readings": f"SELECT id, value FROM readings WHERE {OWN_REGION} ORDER BY value, id LIMIT 10",
    "photos": f"SELECT id, hash FROM photos WHERE {OWN_REGION} ORDER BY id",
    **{table: f"SELECT id, revision, body FROM {table} WHERE {OWN_REGION} ORDER BY id" for table in TEXT_TABLES},
}
OWN_JOB, OWN_TEXT = f"WHERE id = :id AND {OWN_JOBS}", f"WHERE id = :id AND {OWN_REGION}"
DEVICE_STATEMENTS = {
    "create_job": "INSERT INTO jobs (id, region_id, owner_id, status, priority) VALUES (:id, :auth_region_id, :auth_owner_id, 'open', :priority)",
    "set_status": f"UPDATE jobs SET status = :status {OWN_JOB}",
    "set_priority": f"UPDATE jobs SET priority = :priority {OWN_JOB}",
    "set_slot": f"UPDATE jobs SET slot = :slot {OWN_JOB}",
    "add_quantity": f"UPDATE jobs SET quantity = quantity + :amount {OWN_JOB}",
    "divide_quantity": f"UPDATE jobs SET quantity = quantity * 3 / :amount {OWN_JOB}",
    "delete_job": f"DELETE FROM jobs {OWN_JOB}",
    "create_task": "INSERT INTO tasks (id, job_id, minutes) VALUES (:id, :job_id, :minutes)",
    "create_visit": "INSERT INTO visits (id, region_id, minutes) VALUES (:id, :auth_region_id, :minutes)",
    "create_photo": "INSERT INTO photos (id, region_id, hash) VALUES (:id, :auth_region_id, :hash)",
    "create_entry": "INSERT INTO entries (id, region_id, amount) VALUES (:id, :auth_region_id, :amount)",
    "create_entries": "INSERT INTO entries (id, region_id, amount) SELECT id, :auth_region_id, amount "
                      "FROM unnest(:ids::bigint[], :amounts::int[]) AS item (id, amount)",
    "add_quantities": "UPDATE jobs SET quantity = quantity + amount FROM jsonb_to_recordset(:items) AS item (id bigint, amount int) "
                      f"WHERE jobs.id = item.id AND {OWN_JOBS}",
    "create_job_with_task": """WITH created AS (INSERT INTO jobs (id, region_id, owner_id, status, priority)
        VALUES (:id, :auth_region_id, :auth_owner_id, 'open', :priority) RETURNING id, priority)
        INSERT INTO tasks (id, job_id, minutes) SELECT :id, id, priority FROM created""",
    "edit_notes": f"UPDATE notes SET body = :body, revision = revision + 1 {OWN_TEXT} AND revision = :seen",
    "edit_memos": f"UPDATE memos SET body = :body, revision = :seen {OWN_TEXT}",
    "edit_reports": f"UPDATE reports SET body = :body {OWN_TEXT} AND revision = :seen",
    "edit_forms": "SELECT edit_form(:auth_region_id, :id, :seen, :body)",
}
REJECTION_CODES = {"set_priority": "job_is_gone", "add_quantities": "item_is_gone"}
RANKED_JOB = f"(SELECT id FROM jobs WHERE {OWN_JOBS} ORDER BY priority DESC, id OFFSET :rank LIMIT 1)"
OFFICE_STATEMENTS = {
    "reassign_job": f"UPDATE jobs SET owner_id = owner_id # 1 WHERE id = {RANKED_JOB}",
    "reorder_job": f"UPDATE jobs SET priority = :priority, status = :status WHERE id = {RANKED_JOB}",
    "remove_job": f"DELETE FROM jobs WHERE id = {RANKED_JOB}",
    "create_job": DEVICE_STATEMENTS["create_job"],
    **{f"replace_{table}": f"UPDATE {table} SET body = :body, revision = revision + {int(table in ('notes', 'forms'))} "
       "WHERE id = :auth_region_id * 1000 + 1 + :rank % 3" for table in TEXT_TABLES},
}
# A bulk transaction runs some of these. Each may affect any number of rows.
BULK_STATEMENTS = {
    "shift_readings": f"UPDATE readings SET value = (value * 31 + :operation) % 10007 WHERE {OWN_REGION} AND sensor < :priority * 3",
    # This changes 10 MB. PostgreSQL sends a transaction of over 16 MB while it is open, and a node may summarize one of over 64 MB.
    "pad_readings": f"UPDATE readings SET value = (value + id) % 10007, padding = repeat(:operation::text, 240) WHERE {OWN_REGION}",
    "delete_readings": f"DELETE FROM readings WHERE {OWN_REGION} AND id % 7 = :rank % 7",
    "load_readings": """INSERT INTO readings SELECT :auth_region_id * 100000 + n, :auth_region_id, n % 200, (n * 13 + :operation) % 10007, 'load'
        FROM generate_series(1, 6000) AS n ON CONFLICT (id) DO UPDATE SET value = excluded.value""",
    "reassign_jobs": f"UPDATE jobs SET owner_id = owner_id # 1 WHERE {OWN_REGION} AND (id + :operation) % 9 = 0",
    "reorder_jobs": f"UPDATE jobs SET priority = (priority * 7 + :rank) % 100 WHERE {OWN_REGION}",
}


def list_statements(statement: str) -> list[str]:
    return ["UPDATE ledgers SET version = version + 1 WHERE id = :auth_region_id", statement,
            "INSERT INTO journal (region_id, version, operation) SELECT id, version, :operation FROM ledgers WHERE id = :auth_region_id"]


# check_visit and edit_form have no declaration, so their writes must commit alone.
DECLARATIONS = {"count_change": [name for name, sql in DEVICE_STATEMENTS.items() if sql.startswith("UPDATE jobs")], "raise_revision": ["edit_memos"]}
MUTATIONS = {name: "".join(f"-- shared transaction: {function}\n" for function, names in DECLARATIONS.items() if name in names)
             + "-- no version: count_change, check_visit\n-- access: public\n" + ";\n".join(list_statements(f"-- else reject: {REJECTION_CODES[name]}\n{sql}" if name in REJECTION_CODES else sql))
             for name, sql in DEVICE_STATEMENTS.items()}


def format_argument(value: object) -> str:
    if isinstance(value, list):
        return format_literal(json.dumps(value)) if isinstance(value[0], dict) else f"ARRAY{value}"
    return f"({value})" if isinstance(value, int) else format_literal(value)


def bind_parameters(sql: str, owner_id: int, arguments: dict) -> str:
    values = {"auth_owner_id": owner_id, "auth_region_id": owner_id // 10, **arguments}
    return re.sub(r"(?<![:\w]):([a-z_]+)", lambda match: format_argument(values[match[1]]), sql)


def list_call_statements(call: dict) -> list[str]:
    """Returns statements that each affect one row, or raise the call's own rejection code as their message."""
    name, elements = call["mutation"], call["args"].get("ids") or call["args"].get("items")
    sql = {**DEVICE_STATEMENTS, **OFFICE_STATEMENTS, **BULK_STATEMENTS}[name]
    if elements or name in BULK_STATEMENTS or name in REJECTION_CODES:
        condition = "true" if name in BULK_STATEMENTS else f"count(*) = {len(elements) if elements else 1}"
        sql = f"WITH changed AS ({sql} RETURNING 1) SELECT require_condition({condition}, '{REJECTION_CODES.get(name, 'no_row')}'), count(*) FROM changed"
    return list_statements(sql)


def format_write(write: dict) -> str:
    """Returns the first argument of the SQL function run_write."""
    statements = [bind_parameters(sql, write["owner_id"], call["args"]) for call in write["calls"] for sql in list_call_statements(call)]
    return f"ARRAY[{', '.join(map(format_literal, statements))}]"


def format_reference_query(name: str, owner_id: int) -> str:
    parents = f"WITH owned_jobs AS ({PARENT_QUERIES['owned_jobs']}) " if name in DERIVED_QUERIES else ""
    return format_json_query(bind_parameters(parents + QUERIES[name], owner_id, {}))


def format_json_query(sql: str) -> str:
    return f"SELECT coalesce(jsonb_agg(result), '[]') FROM ({sql}) AS result"


def format_table_query(table: str, region_id: int) -> str:
    condition = f"{KEY_COLUMNS[table]} = {region_id}" if table in KEY_COLUMNS else f"job_id IN (SELECT id FROM jobs WHERE region_id = {region_id})"
    columns = "id, sensor, value, hashtext(padding)" if table == "readings" else "*"
    return format_json_query(f"SELECT {columns} FROM {table} WHERE {condition} ORDER BY 1, 2")
