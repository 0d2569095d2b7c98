"""MU2: a row that `suppress_redundant_updates_trigger` leaves unchanged counts as affected, and one that fails its guard does not.

`tickets` has only that trigger. In `tasks`, another one follows it, and refuses a title by returning NULL.
Control: the tables lack the first trigger.
"""

from access_support import wait_for_verdicts
from harness import OWN_ROW, TICKET_MUTATIONS, TICKET_QUERIES, TICKET_SCHEMA, require_promise, run_reproducer

SCHEMA = """
CREATE TABLE tasks (id int PRIMARY KEY, owner_id int NOT NULL, title text);
INSERT INTO tasks VALUES (1, 1, 'task'), (2, 1, 'task');
CREATE FUNCTION refuse_title() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RETURN CASE WHEN NEW.title <> 'refused' THEN NEW END; END $$;
CREATE TRIGGER z_refuse_title BEFORE UPDATE ON tasks FOR EACH ROW EXECUTE FUNCTION refuse_title();
"""
TRIGGER_SQL = "CREATE TRIGGER skip_unchanged BEFORE UPDATE ON {} FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger();"
MUTATIONS = TICKET_MUTATIONS | {
    "rename_tickets": "-- rows: all\nUPDATE tickets SET title = :title WHERE id = ANY (:ids) AND owner_id = :auth_owner_id",
    "save_ticket": """INSERT INTO tickets (id, owner_id, due_at, title) VALUES (:id, :auth_owner_id, '2030-01-01Z', :title)
        ON CONFLICT (id) DO UPDATE SET title = excluded.title WHERE tickets.owner_id = :auth_owner_id""",
    "rename_task": f"UPDATE tasks SET title = :title {OWN_ROW} RETURNING id",
}
# Each has whether it is applied.
WRITES = [
    ("rename_tickets", {"ids": [1, 3], "title": "edited"}, True), ("rename_tickets", {"ids": [1, 99], "title": "edited"}, False),
    ("save_ticket", {"id": 1, "title": "edited"}, True), ("save_ticket", {"id": 70, "title": "new"}, True), ("rename_ticket", {"id": 99, "title": "x"}, False),
    ("rename_task", {"id": 1, "title": "task"}, True), ("rename_task", {"id": 1, "title": "refused"}, False), ("rename_task", {"id": 2, "title": "edited"}, True),
]


def check(cluster, has_trigger):
    cluster.start(TICKET_SCHEMA + SCHEMA + (TRIGGER_SQL.format("tickets") + TRIGGER_SQL.format("tasks")) * has_trigger, TICKET_QUERIES, MUTATIONS)
    cluster.wait_for_value("SELECT max(marked_at) > min(marked_at) + '1 s' FROM muster.position_times", "t")
    device = cluster.open_device("all_tickets")
    device.send_request("run_transaction", calls=[{"mutation": "rename_ticket", "args": {"id": 1, "title": "edited"}},
                                                  {"mutation": "rename_ticket", "args": {"id": 2, "title": "ticket"}}])
    for mutation, arguments, _ in WRITES:
        wait_for_verdicts(device)
        device.run_mutation(mutation, **arguments)
    rejections = [(rejection["mutation_id"], rejection["code"]) for rejection in wait_for_verdicts(device)]
    expected = [(mutation_id, "no_row") for mutation_id, (*_, is_applied) in enumerate(WRITES, 2) if not is_applied]
    require_promise(rejections == expected, f"the rejections are {rejections}; expected {expected}")
    titles = cluster.run_sql("SELECT title FROM tickets WHERE id IN (1, 2, 3, 70) ORDER BY id; SELECT title FROM tasks ORDER BY id").split()
    require_promise(titles == ["edited", "ticket", "edited", "new", "task", "edited"], f"the titles are {titles}")


run_reproducer(check)
