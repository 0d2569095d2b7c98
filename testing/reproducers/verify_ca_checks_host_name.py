"""`sslmode=verify-ca` accepts a certificate of the right authority that does not name the host, as libpq does, and no other.

Cloud SQL's certificates do not name the instance's IP address. Needs `openssl`.
Control: the certificate names the host.
"""

import shutil

from database_support import try_deploy
from harness import (
    POSTGRES_ACCOUNT,
    TICKET_MUTATIONS,
    TICKET_QUERIES,
    TICKET_SCHEMA,
    require_promise,
    run_command,
    run_reproducer,
    wait_until,
)


def create_certificate(directory, name, *options):
    run_command("openssl", "req", "-x509", "-nodes", "-days", "2", "-newkey", "rsa:2048", "-subj", f"/CN=project:{name}",
                "-out", f"{name}.crt", "-keyout", f"{name}.key", *options, cwd=directory)


def check(cluster, has_trigger):
    cluster.start_database(TICKET_SCHEMA)
    directory, plain_url = cluster.database.directory, cluster.database.url
    for name in ("root", "other"):
        create_certificate(directory, name)
    create_certificate(directory, "server", "-CA", "root.crt", "-CAkey", "root.key", "-addext", "basicConstraints=CA:FALSE",
                       *([] if has_trigger else ["-addext", "subjectAltName=IP:127.0.0.1"]))
    (directory / "server.key").chmod(0o600)
    if POSTGRES_ACCOUNT:
        shutil.chown(directory / "server.key", "nobody")
    cluster.run_sql("ALTER SYSTEM SET ssl = on; SELECT pg_reload_conf()")
    wait_until(lambda: cluster.run_sql("SHOW ssl") == "on", "the server has TLS")
    for mode, root, is_accepted in [("verify-ca", "other", False), ("verify-full", "root", not has_trigger), ("verify-ca", "server", True),
                                    ("require", "root", True), ("verify-ca", "root", True)]:
        cluster.database.url = plain_url.replace("disable", f"{mode}&sslrootcert={directory}/{root}.crt")
        refusal = try_deploy(cluster, TICKET_QUERIES, TICKET_MUTATIONS)
        require_promise(not refusal if is_accepted else "certificate" in (refusal or ""), f"{mode} with {root}.crt: {refusal or 'accepted'}")
    cluster.start_node()
    device = cluster.open_device("all_tickets")
    device.run_mutation("set_note", id=1, note="note")
    device.wait_until_settled()
    is_encrypted = cluster.run_sql("SELECT bool_and(ssl) FROM pg_stat_ssl JOIN pg_stat_replication USING (pid)")
    require_promise(is_encrypted == "t", "the change stream has no TLS")


run_reproducer(check)
