"""The edit after a rejected one overwrites no other writer, whatever the format of a version that only a trigger compares.

In `siblings`, a BEFORE trigger of row 2 raises the revision of row 1. The trigger of `plain` is declared, so its edit is
applied although the office has changed the row.
Control: the office edits nothing and every write is valid, so each is applied.
"""

from access_support import wait_for_verdicts
from harness import OWN_ROW, require_promise, run_reproducer

RAISE, DIFFERS = "RAISE 'conflict'", "NEW.revision <> OLD.revision"
# By table: the type of its revision, its first three values, the condition of a conflict, and what the trigger then does.
FORMS = {
    "letters": ("text", ["A", "B", "C"], DIFFERS, RAISE),
    "ordered_letters": ("char(1)", ["a", "b", "c"], "NEW.revision < OLD.revision", RAISE),
    "greek_letters": ("text", ["\u03b1", "\u03b2", "\u03b3"], DIFFERS, RAISE),
    "words": ("text CHECK (revision IN ('one', 'two', 'three'))", ["one", "two", "three"], DIFFERS, RAISE),
    "phrases": ("text", ["draft 1", "draft 2", "draft 3"], "substring(NEW.revision, 'draft (.*)') < substring(OLD.revision, 'draft (.*)')", RAISE),
    "labels": ("stage", ["first", "second", "third"], DIFFERS, RAISE),
    "dates": ("date", ["2027-01-01", "2027-01-02", "2027-01-03"], DIFFERS, RAISE),
    "documents": ("jsonb", [{"v1": "A"}, {"v1": "B"}, {"v1": "C"}], "NEW.revision ->> 'v1' <> OLD.revision ->> 'v1'", RAISE),
    "skipped": ("text", ["A", "B", "C"], DIFFERS, "RETURN NULL"),
    "kept": ("int", [1, 2, 3], DIFFERS, "RETURN OLD"),
    "merged": ("int", [1, 2, 3], DIFFERS, "NEW.body := OLD.body; RETURN NEW"),
    "coded": ("int", [1, 2, 3], "NEW.revision < OLD.revision", "RAISE check_violation"),
}
FORM_SQL = """
CREATE TABLE {table} (id int PRIMARY KEY, owner_id int NOT NULL, revision {type}, body text CHECK (body <> ''));
INSERT INTO {table} VALUES (1, 1, {0});
CREATE FUNCTION compare_{table}() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    IF {condition} THEN {action}; END IF;
    IF OLD.revision = {0} THEN NEW.revision := {1}; ELSE NEW.revision := {2}; END IF; RETURN NEW; END $$;
CREATE TRIGGER compare BEFORE UPDATE ON {table} FOR EACH ROW EXECUTE FUNCTION compare_{table}();
"""
SCHEMA = """
CREATE TYPE stage AS ENUM ('first', 'second', 'third');
CREATE TABLE siblings (id int PRIMARY KEY, owner_id int NOT NULL, revision int, body text CHECK (body <> ''));
INSERT INTO siblings VALUES (1, 1, 1), (2, 1, 1);
CREATE FUNCTION raise_revision() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    UPDATE siblings SET revision = revision + 1 WHERE id = 1; RETURN NEW; END $$;
CREATE TRIGGER raise_revision BEFORE UPDATE ON siblings FOR EACH ROW WHEN (NEW.id = 2) EXECUTE FUNCTION raise_revision();
CREATE TABLE plain (id int PRIMARY KEY, owner_id int NOT NULL, body text, title text, status text CHECK (status IN ('open', 'done')),
    priority int CHECK (priority BETWEEN 3 AND 5), stage stage, tags text[], form jsonb, due_on date, updated_at timestamptz);
INSERT INTO plain (id, owner_id, status, priority) VALUES (1, 1, 'open', 3);
CREATE SEQUENCE ticks;
CREATE TABLE audit (id serial, content jsonb, second bigint DEFAULT nextval('ticks') / 2);
CREATE FUNCTION record_audit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    NEW.updated_at := clock_timestamp(); INSERT INTO audit (content) VALUES (to_jsonb(NEW)); RETURN NEW; END $$;
CREATE TRIGGER record_audit BEFORE UPDATE ON plain FOR EACH ROW EXECUTE FUNCTION record_audit();
""" + "".join(FORM_SQL.format(*("'" + str(own).replace("'", '"') + "'" for own in values), table=table, type=type_sql, condition=condition, action=action)
              for table, (type_sql, values, condition, action) in FORMS.items())
PLAIN_VALUES = {"title": "Pump 7 leaks", "status": "done", "priority": 5, "stage": "third", "tags": [], "form": {"reading": 12.5, "unit": "bar"},
                "due_on": "2027-03-04"}
TABLES = [*FORMS, "siblings"]
QUERIES = {name: f"SELECT id, body FROM {name} WHERE owner_id = :auth_owner_id ORDER BY id" for name in TABLES}
MUTATIONS = {
    **{table: f"UPDATE {table} SET body = :body, revision = :seen {OWN_ROW}" for table in FORMS},
    "siblings": f"UPDATE siblings SET body = :body {OWN_ROW} AND revision = :seen",
    "plain": f"-- no version: record_audit\nUPDATE plain SET {', '.join(f'{name} = :{name}' for name in PLAIN_VALUES)} {OWN_ROW}",
}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, QUERIES, MUTATIONS)
    device = cluster.open_device(*QUERIES)
    device.set_online(False)
    first_body = "" if has_trigger else "first"
    if has_trigger:
        cluster.run_sql("".join(f"UPDATE {table} SET body = 'office';" for table in [*FORMS, "plain"])
                        + "UPDATE siblings SET body = 'office', revision = 2 WHERE id = 1")
    device.run_mutation("siblings", id=2, seen=1, body=first_body)
    device.run_mutation("siblings", id=1, seen=2, body="device")
    for table, (_, values, _, action) in FORMS.items():
        # A trigger that ignores a stale edit rejects nothing, so that edit is left out, as if an invalid write had been one of this row.
        if not (has_trigger and action.endswith(("OLD", "NEW"))):
            device.run_mutation(table, id=1, seen=values[0], body="first")
        device.run_mutation(table, id=1, seen=values[1], body="device")
    device.run_mutation("plain", id=1, **PLAIN_VALUES)
    device.set_online(True)
    rejections = wait_for_verdicts(device)
    expected = "office" if has_trigger else "device"
    tables = [name for name in TABLES if cluster.run_sql(f"SELECT body FROM {name} WHERE id = 1") != expected]
    require_promise(not tables, f"the text is not {expected!r} in {tables}")
    dependent = {own["mutation"] for own in rejections if own["code"] == "dependency_rejected"}
    require_promise(dependent == set(TABLES if has_trigger else []), f"the writes of {sorted(dependent)} are dependency_rejected")
    require_promise(cluster.run_sql("SELECT status FROM plain") == "done", "the edit without a version was not applied")


run_reproducer(check)
