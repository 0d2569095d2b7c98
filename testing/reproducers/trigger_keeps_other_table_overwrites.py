"""The edit after a rejected one overwrites no other writer if a trigger compares its version with another table's.

Each trigger publishes a draft only if the draft has the published revision, and otherwise writes that row's old values. The
trigger of `uses` is declared, so its writes are applied although the office has changed the stock.
Control: the office edits nothing and every write is valid, so each is applied.
"""

from access_support import wait_for_verdicts
from harness import OWN_ROW, require_promise, run_reproducer

UPDATE = "UPDATE {table}_pages SET body = CASE WHEN {condition} THEN NEW.body ELSE body END, revision = revision + ({condition})::int"
# By table: the page's first revision, what the trigger runs, and its condition.
FORMS = {
    "equal": (1, UPDATE, "revision = NEW.seen"),
    "ordered": (1, UPDATE, "revision <= NEW.seen"),
    "from_zero": (0, UPDATE, "revision <= NEW.seen"),
    "appended": (41, ("INSERT INTO {table}_pages SELECT id + 1, revision + ({condition})::int, CASE WHEN {condition} THEN NEW.body ELSE body END "
                      "FROM {table}_pages ORDER BY id DESC LIMIT 1"), "revision = NEW.seen"),
}
SCHEMA = """
CREATE TABLE stock AS SELECT 100 AS amount;
CREATE TABLE uses (id int PRIMARY KEY, owner_id int NOT NULL, amount int CHECK (amount > 0));
CREATE FUNCTION take_stock() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN UPDATE stock SET amount = amount - NEW.amount; RETURN NULL; END $$;
CREATE TRIGGER take_stock AFTER INSERT ON uses FOR EACH ROW EXECUTE FUNCTION take_stock();
""" + "".join(f"""
CREATE TABLE {table} (id int PRIMARY KEY, owner_id int NOT NULL, seen int, body text CHECK (body <> ''));
CREATE TABLE {table}_pages (id int PRIMARY KEY, revision int NOT NULL, body text);
INSERT INTO {table} VALUES (1, 1); INSERT INTO {table}_pages VALUES (1, {revision});
CREATE FUNCTION publish_{table}() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
    {action.format(table=table, condition=condition)}; RETURN NULL; END $$;
CREATE TRIGGER publish AFTER UPDATE ON {table} FOR EACH ROW EXECUTE FUNCTION publish_{table}();
""" for table, (revision, action, condition) in FORMS.items())
MUTATIONS = {
    **{table: f"UPDATE {table} SET body = :body, seen = :seen {OWN_ROW}" for table in FORMS},
    "use_stock": "-- no version: take_stock\nINSERT INTO uses (id, owner_id, amount) VALUES (:id, :auth_owner_id, :amount)",
}


def check(cluster, has_trigger):
    cluster.start(SCHEMA, {"uses": "SELECT id FROM uses WHERE owner_id = :auth_owner_id ORDER BY id"}, MUTATIONS)
    device = cluster.open_device("uses")
    device.set_online(False)
    if has_trigger:
        cluster.run_sql("".join(f"UPDATE {table}_pages SET body = 'office', revision = revision + 1;" for table in FORMS)
                        + "UPDATE stock SET amount = amount")
    for table, (revision, _, _) in FORMS.items():
        device.run_mutation(table, id=1, seen=revision, body="" if has_trigger else "first")
        device.run_mutation(table, id=1, seen=revision + 1, body="device")
    for amount in (1, 2, 30):
        device.run_mutation("use_stock", id=amount, amount=amount)
    device.set_online(True)
    actual = [(own["mutation"], own["code"]) for own in wait_for_verdicts(device)]
    expected_body = "office" if has_trigger else "device"
    tables = [name for name in FORMS if cluster.run_sql(f"SELECT body FROM {name}_pages ORDER BY id DESC LIMIT 1") != expected_body]
    require_promise(not tables, f"the text is not {expected_body!r} in {tables}")
    expected = [(table, code) for table in FORMS for code in ("23514", "dependency_rejected") if has_trigger]
    require_promise(actual == expected, f"the rejections are {actual}; expected {expected}")
    require_promise(cluster.run_sql("SELECT amount FROM stock") == "67", "a use of the stock was not applied")


run_reproducer(check)
