"""P3: a statement that changes each row that it names, or is rejected, shows offline although no list has the column of its guard.

Control: the statements name each row by its primary key.
"""

from functools import partial

from harness import require_promise, run_reproducer, select_case

SCHEMA = """CREATE TABLE assets (id int PRIMARY KEY, code int NOT NULL UNIQUE, line int NOT NULL, slot int NOT NULL, owner_id int NOT NULL,
                                 depot_id int NOT NULL, status text NOT NULL, UNIQUE (line, slot));
INSERT INTO assets SELECT n, n, n % 2, n, 1, 7, 'due' FROM generate_series(1, 4) n"""
QUERIES = {"my_assets": "SELECT id, code, line, slot, status FROM assets WHERE owner_id = :auth_owner_id ORDER BY id"}
# The annotation, the condition, and the arguments of the update and of the deletion.
FORMS = {
    "array": ("-- rows: all\n", "id = ANY (:ids)", {"ids": [1, 3]}, {"ids": [4]}),
    "unnest": ("-- rows: all\n", "id IN (SELECT unnest(CAST(:ids AS int[])))", {"ids": [1, 3]}, {"ids": [4]}),
    "scalars": ("-- rows: all\n", "id IN (:first, :second)", {"first": 1, "second": 3}, {"first": 4, "second": 2}),
    "composite_key": ("-- rows: all\n", "line = :line AND slot = ANY (:ids)", {"line": 1, "ids": [1, 3]}, {"line": 0, "ids": [4]}),
    "unique_key": ("", "code = :id", {"id": 1}, {"id": 4}),
}


def check_form(form, cluster, has_trigger):
    annotation, condition, update_arguments, delete_arguments = form if has_trigger else ("", "id = :id", {"id": 1}, {"id": 4})
    condition += " AND depot_id = :auth_depot_id"
    cluster.start(SCHEMA, QUERIES, {"inspect": f"{annotation}UPDATE assets SET status = 'inspected' WHERE {condition}",
                                    "remove": f"{annotation}DELETE FROM assets WHERE {condition}"})
    device = cluster.open_device("my_assets", token=cluster.create_token(1, extra_claims=("--claim", "depot_id=7")))
    device.set_online(False)
    device.run_mutation("inspect", **update_arguments)
    device.run_mutation("remove", **delete_arguments)
    device.wait_until_idle()
    offline_rows = device.get_rows("my_assets")
    device.set_online(True)
    device.wait_until_settled()
    device.assert_no_rejection()
    require_promise(offline_rows == device.get_rows("my_assets"), f"the device has shown {offline_rows} for {device.get_rows('my_assets')}")


run_reproducer(partial(check_form, FORMS[select_case(FORMS)]))
