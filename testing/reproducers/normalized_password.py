"""A node starts with every password that psql accepts in the same URL.

Control: the password has only ASCII letters.
"""

import signal
from urllib.parse import quote

from harness import TICKET_MUTATIONS, TICKET_QUERIES, TICKET_SCHEMA, format_literal, require_promise, run_command, run_reproducer

# SASLprep changes the last one: U+00B2 becomes 2, and U+00B5 becomes U+03BC.
PASSWORDS = ["a@b:c/d?e#f%g&h+i j'k\"l\\m,n=o", "p\u00e4ssw\u00f6rd\u20ac", "pass\u00b2word\u00b5"]


def check(cluster, has_trigger):
    cluster.start_database(TICKET_SCHEMA + 'CREATE ROLE "sync node@1" LOGIN SUPERUSER')
    cluster.deploy_application(TICKET_QUERIES, TICKET_MUTATIONS)
    rules_path = cluster.database.directory / "pg_hba.conf"
    rules_path.write_text('host all "sync node@1" 127.0.0.1/32 scram-sha-256\n' + rules_path.read_text())
    problems = []
    for password in PASSWORDS if has_trigger else ["password"]:
        cluster.run_sql(f'ALTER ROLE "sync node@1" PASSWORD {format_literal(password)}; SELECT pg_reload_conf(), pg_sleep(0.3)')
        url = cluster.database.url.replace("postgres@", f"{quote('sync node@1', safe='')}:{quote(password, safe='')}@")
        run_command("psql", url, "-XAtqc", "SELECT 1")
        try:
            cluster.start_node(url)
            cluster.open_device("all_tickets").stop()
        except AssertionError as error:
            problems.append(f"{password!a}: {str(error)[-250:]}")
        cluster.nodes.pop().stop(signal.SIGKILL)
    require_promise(not problems, "; ".join(problems).replace("\n", " "))


run_reproducer(check)
