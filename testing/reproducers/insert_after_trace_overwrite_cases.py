"""An edit that follows a rejection must not pass a guard on the newest row of a log through a row that the office inserts during its check.

The function waits for the office's lock only in a run after the trace, which stands for an unlucky commit between the two runs.
Control: the office inserts before the device connects.
"""

from access_support import wait_for_verdicts
from harness import require_promise, run_cases

SCHEMA = """
CREATE EXTENSION btree_gist;
CREATE TYPE state AS ENUM ('open');
CREATE DOMAIN known_state AS state;
CREATE TABLE revisions (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, owner_id int NOT NULL, note text NOT NULL, number int NOT NULL, body text NOT NULL,
    branch text, state known_state NOT NULL DEFAULT 'open');
CREATE INDEX ON revisions {index};
INSERT INTO revisions (owner_id, note, number, body) VALUES (1, 'a', 1, 'first'), (1, 'b', 1, 'first'), (1, 'c', 1, 'first');
CREATE SEQUENCE trace_count;
CREATE FUNCTION edit_note(name text, owner int, seen int, new_body text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    ASSERT new_body <> '';
    IF current_setting('transaction_isolation') = 'serializable' THEN
        PERFORM nextval('trace_count');
    ELSIF pg_sequence_last_value('trace_count') > 0 THEN
        WHILE NOT pg_try_advisory_xact_lock_shared(7) LOOP
            PERFORM pg_sleep(0.02);
        END LOOP;
    END IF;
    {statement};
END $$;
"""
QUERIES = {"revisions": "SELECT id, note, number, body FROM revisions WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATIONS = {"edit_note": "SELECT edit_note(:note, :auth_owner_id, :seen, :body)"}
OFFICE_SQL = "INSERT INTO revisions (owner_id, note, number, body) VALUES (1, 'b', 2, 'office')"
LATEST_SQL = "FROM revisions WHERE owner_id = owner AND note = name ORDER BY number DESC {} LIMIT 1"
APPEND_SQL = f"INSERT INTO revisions (owner_id, note, number, body) SELECT owner, name, seen + 1, new_body WHERE seen >= (SELECT number {LATEST_SQL})"


def check_edit(cluster, has_trigger, statement, index="(owner_id, note, number)", nulls="", office_sql=OFFICE_SQL):
    cluster.start(SCHEMA.format(index=index, statement=statement.format(nulls)), QUERIES, MUTATIONS)
    device = cluster.open_device("revisions")
    device.wait_for_commits()
    device.set_online(False)
    device.run_mutation("edit_note", note="b", seen=1, body="")
    device.run_mutation("edit_note", note="b", seen=2, body="device")
    office = cluster.database.open_session()
    office.run_sql(f"BEGIN; SELECT pg_advisory_xact_lock(7); {office_sql}")
    if has_trigger:
        device.set_online(True)
        cluster.wait_for_value("SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'", 1)
    office.run_sql("COMMIT")
    device.set_online(True)
    codes = [rejection["code"] for rejection in wait_for_verdicts(device)]
    body = cluster.run_sql("SELECT body FROM revisions WHERE note = 'b' ORDER BY number DESC LIMIT 1")
    require_promise(body == "office", f"the body is {body!r}, and the rejections are {codes}")


def check_appended_row(cluster, has_trigger):
    check_edit(cluster, has_trigger, APPEND_SQL)


def check_updated_row(cluster, has_trigger):
    check_edit(cluster, has_trigger, f"UPDATE revisions SET body = CASE WHEN number = seen THEN new_body ELSE body END WHERE ctid = (SELECT ctid {LATEST_SQL})")


def check_descending_index(cluster, has_trigger):
    check_edit(cluster, has_trigger, APPEND_SQL, "(note text_pattern_ops, owner_id DESC, number DESC NULLS LAST)", "NULLS LAST")


def check_subtransaction(cluster, has_trigger):
    check_edit(cluster, has_trigger, APPEND_SQL, office_sql=f"SAVEPOINT edit; {OFFICE_SQL}; RELEASE edit")


def check_null_prefix(cluster, has_trigger):
    check_edit(cluster, has_trigger, APPEND_SQL.replace("ORDER BY", "AND branch IS NULL ORDER BY branch DESC,"), "(owner_id, note, branch, number)")


def check_expression_prefix(cluster, has_trigger):
    check_edit(cluster, has_trigger, APPEND_SQL.replace("note = name", "lower(note) = name"), "(owner_id, lower(note), number, state)")


def check_distance_order(cluster, has_trigger):
    check_edit(cluster, has_trigger, APPEND_SQL.replace("number DESC", "number <-> 1000000"), "USING gist (number, note); ALTER DATABASE postgres SET enable_sort = off")


run_cases(check_appended_row, check_updated_row, check_descending_index, check_subtransaction, check_null_prefix, check_expression_prefix, check_distance_order)
