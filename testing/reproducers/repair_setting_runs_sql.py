"""Muster's event trigger must not run SQL from a setting that every database role can assign.

Control: Muster is not deployed.
"""

import subprocess

from harness import TICKET_MUTATIONS, TICKET_QUERIES, TICKET_SCHEMA, require_promise, run_reproducer

SCHEMA = TICKET_SCHEMA + """
CREATE ROLE reporter LOGIN;
CREATE FUNCTION count_tickets() RETURNS bigint LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
BEGIN
    CREATE TEMPORARY TABLE totals (total bigint) ON COMMIT DROP;
    INSERT INTO pg_temp.totals SELECT count(*) FROM public.tickets;
    RETURN (SELECT total FROM pg_temp.totals);
END $$;
"""


def check(cluster, has_trigger):
    cluster.start_database(SCHEMA)
    if has_trigger:
        cluster.deploy_application(TICKET_QUERIES, TICKET_MUTATIONS)
    command = [argument.replace("postgres@", "reporter@") for argument in cluster.database.get_psql_command()]
    result = subprocess.run(command, text=True, capture_output=True, check=False, input="""
        SELECT current_user; SET muster.repairs = '{"GRANT SELECT ON public.tickets TO reporter"}'; SELECT count_tickets();""")
    assert result.stdout.startswith("reporter"), result.stderr
    require_promise(cluster.run_sql("SELECT has_table_privilege('reporter', 'tickets', 'SELECT')") == "f",
                    "the statement in muster.repairs ran as the function's owner: role reporter now has SELECT on tickets")


run_reproducer(check)
