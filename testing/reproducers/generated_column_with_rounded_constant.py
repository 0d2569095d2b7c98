"""P4: the settings that change how PostgreSQL prints a constant change no generated column, default or delegated call.

Control: PostgreSQL's default settings.
"""

from harness import require_promise, run_reproducer

SETTINGS = {"extra_float_digits": 0, "DateStyle": "SQL, DMY", "IntervalStyle": "sql_standard", "bytea_output": "escape",
            "quote_all_identifiers": "on"}
SCHEMA = r"""
CREATE TABLE parcels (id int PRIMARY KEY, owner_id int NOT NULL, pounds real NOT NULL DEFAULT real '1234.5679',
                      sent_on date NOT NULL DEFAULT '2030-02-01', delay interval NOT NULL DEFAULT '-1 day -2 hours', seal bytea NOT NULL DEFAULT '\x5c00',
                      kilograms real GENERATED ALWAYS AS (pounds * real '0.45359237') STORED,
                      age int GENERATED ALWAYS AS (sent_on - date '2030-01-02') STORED,
                      due_at timestamp GENERATED ALWAYS AS (sent_on + interval '-1 day -2 hours') STORED,
                      label bytea GENERATED ALWAYS AS (seal || '\x5cff') STORED);
INSERT INTO parcels (id, owner_id) VALUES (1, 1);
"""
COLUMNS = "pounds, sent_on, delay, seal, kilograms, age, due_at, label, power(pounds, float8 '1.0000000000000002') AS scaled"
QUERIES = {"parcels": f"SELECT id, {COLUMNS} FROM parcels WHERE owner_id = :auth_owner_id ORDER BY id"}
MUTATIONS = {"add_parcel": "INSERT INTO parcels (id, owner_id) VALUES (:id, :auth_owner_id)"}
DEFAULT_SETTINGS_SQL = "SET extra_float_digits = 1; SET DateStyle = ISO; SET IntervalStyle = postgres; SET bytea_output = hex"


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA)
    for name, value in SETTINGS.items() if has_trigger else ():
        cluster.run_sql(f"ALTER DATABASE postgres SET {name} = '{value}'")
    cluster.deploy_application(QUERIES, MUTATIONS)
    cluster.start_node()
    device = cluster.open_device()
    device.subscribe("parcels")
    device.wait_for_status("parcels", "current")
    device.set_online(False)
    device.run_mutation("add_parcel", id=2)
    expected = cluster.run_sql(f"{DEFAULT_SETTINGS_SQL}; SELECT {COLUMNS} FROM parcels").split("|")
    confirmed, pending = ([str(value).replace("T", " ").removesuffix("Z") for value in row.values()][1:] for row in device.get_rows("parcels"))
    require_promise(confirmed == expected, f"the result is current with {confirmed}; PostgreSQL has {expected}")
    require_promise(pending[:-1] == expected[:-1], f"the pending row has {pending}; PostgreSQL gives {expected}")


run_reproducer(check)
