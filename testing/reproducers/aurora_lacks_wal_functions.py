"""Commands and nodes work although pg_walfile_name and pg_last_wal_replay_lsn raise 0A000, as they do on Aurora.

Control: the functions are unchanged.
"""

from harness import TICKET_MUTATIONS, TICKET_QUERIES, TICKET_SCHEMA, BrokenPromise, run_reproducer

SIGNATURES = {"pg_last_wal_replay_lsn": "() RETURNS pg_lsn", "pg_walfile_name": "(lsn pg_lsn) RETURNS text"}


def check(cluster, has_trigger):
    cluster.start_database(TICKET_SCHEMA)
    for name in SIGNATURES if has_trigger else []:
        # The function manager resolves a built-in OID without the catalog, so the replacement needs a new OID.
        cluster.run_sql(f"""
            UPDATE pg_proc SET proname = 'original_{name}' WHERE proname = '{name}';
            CREATE FUNCTION pg_catalog.{name}{SIGNATURES[name]} LANGUAGE plpgsql AS $$ BEGIN
                RAISE feature_not_supported USING MESSAGE = 'Function {name}() is currently not supported for Aurora';
            END $$""")
    try:
        cluster.deploy_application(TICKET_QUERIES, TICKET_MUTATIONS)
        cluster.start_node()
    except AssertionError as error:
        raise BrokenPromise(str(error)) from error
    device = cluster.open_device("all_tickets")
    device.run_mutation("set_note", id=1, note="note")
    device.wait_until_settled()
    cluster.database.stop()
    cluster.database.start()
    device.run_mutation("set_note", id=1, note="after a restart")
    device.wait_until_settled()
    device.assert_no_rejection()


run_reproducer(check)
