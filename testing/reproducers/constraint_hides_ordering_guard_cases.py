"""The edit after a rejected one overwrites no other writer, if a trigger refuses an old revision with a constraint's error.

Control: the trigger raises a plain error.
"""

from access_support import wait_for_verdicts
from harness import OWN_ROW, require_promise, run_cases

SCHEMA = """
CREATE DOMAIN positive AS int CHECK (VALUE > 0);
CREATE TABLE notes (id int PRIMARY KEY, owner_id int NOT NULL, revision int NOT NULL, previous_revision int, body text,
    CHECK (revision > previous_revision));
INSERT INTO notes VALUES (1, 1, 1, 0, 'first');
CREATE FUNCTION check_revision() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN {body}; RETURN NEW; END $$;
CREATE TRIGGER check_revision BEFORE UPDATE ON notes FOR EACH ROW EXECUTE FUNCTION check_revision();
"""
GUARD = "IF NEW.revision <= OLD.revision THEN RAISE {error}; END IF"
QUERIES = {"notes": "SELECT id, revision, body FROM notes WHERE owner_id = :auth_owner_id"}
MUTATIONS = {"edit_note": f"UPDATE notes SET body = :body, revision = :revision {OWN_ROW}"}


def check_edits(cluster, has_trigger, body):
    cluster.start(SCHEMA.format(body=body if has_trigger else GUARD.format(error="'conflict'")), QUERIES, MUTATIONS)
    device = cluster.open_device("notes")
    device.set_online(False)
    cluster.run_sql("UPDATE notes SET body = 'office', revision = 2")
    for revision in (2, 3):
        device.run_mutation("edit_note", id=1, revision=revision, body="device")
    device.set_online(True)
    codes = [rejection["code"] for rejection in wait_for_verdicts(device)]
    require_promise(cluster.run_sql("SELECT body FROM notes") == "office", f"the office's text is overwritten; the rejections are {codes}")


def trigger_names_a_constraint(cluster, has_trigger):
    check_edits(cluster, has_trigger, GUARD.format(error="check_violation USING CONSTRAINT = 'newer_revision', TABLE = TG_TABLE_NAME"))


def constraint_reads_a_column_of_the_trigger(cluster, has_trigger):
    check_edits(cluster, has_trigger, "NEW.previous_revision := OLD.revision")


def trigger_casts_the_difference_to_a_domain(cluster, has_trigger):
    check_edits(cluster, has_trigger, "NEW.previous_revision := NEW.revision - (NEW.revision - OLD.revision)::positive")


def constraints_of_arguments_reject_no_independent_write(cluster, has_trigger):
    columns = "ADD amount positive, ADD size int CHECK (size > 4)" if has_trigger else "ADD amount int, ADD size int"
    mutations = {"resize_note": f"-- no version: check_revision\nUPDATE notes SET amount = :amount, size = :size {OWN_ROW}"}
    cluster.start(SCHEMA.format(body="NULL") + f"ALTER TABLE notes {columns}, ADD CHECK (size < 100);", QUERIES, mutations)
    device = cluster.open_device("notes")
    device.set_online(False)
    cluster.run_sql("UPDATE notes SET body = 'office'")
    for size in (100, 7):
        device.run_mutation("resize_note", id=1, amount=3, size=size)
    device.set_online(True)
    codes = [rejection["code"] for rejection in wait_for_verdicts(device)]
    require_promise(cluster.run_sql("SELECT size FROM notes") == "7", f"the second write is lost; the rejections are {codes}")


run_cases(
    trigger_names_a_constraint,
    constraint_reads_a_column_of_the_trigger,
    trigger_casts_the_difference_to_a_domain,
    constraints_of_arguments_reject_no_independent_write,
)
