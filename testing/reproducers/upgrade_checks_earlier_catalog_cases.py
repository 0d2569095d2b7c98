"""A deployment suspends a leaking definition that only a catalog of 0.3.0 has, also after 0.4.0 has kept it.

Control: the definition does not leak, because it has a restriction or an annotation.
"""

import os
import subprocess

from access_finds_support import AUTH_SCHEMA
from harness import require_promise, run_cases, run_command

SCHEMA = """
CREATE TABLE countries (code text PRIMARY KEY, name text NOT NULL);
CREATE TABLE orders (id int PRIMARY KEY, owner_id int NOT NULL, country_code text NOT NULL REFERENCES countries, data jsonb);
CREATE TABLE lines (id int PRIMARY KEY, order_id int NOT NULL REFERENCES orders, position int);
CREATE TABLE stars (owner_id int, order_id int REFERENCES orders, PRIMARY KEY (owner_id, order_id));
ALTER TABLE countries ENABLE ROW LEVEL SECURITY;
ALTER TABLE stars ENABLE ROW LEVEL SECURITY;
CREATE POLICY signed_in ON countries USING (auth.role() = 'authenticated');
CREATE POLICY own ON stars USING (owner_id = (auth.jwt() ->> 'owner_id')::int);
GRANT ALL ON countries, orders, stars TO authenticated;
"""
ROLE = "-- policies of: authenticated\n"
OWN = "orders.owner_id = :auth_owner_id"
NEW_QUERIES = {"own_orders": f"SELECT id FROM orders WHERE {OWN}"}


def check_upgrade(cluster, has_trigger, queries, mutations):
    """The definition `old` is the one that may leak."""
    cluster.start_database(AUTH_SCHEMA + SCHEMA)
    url_option = ("--database-url", cluster.database.url)
    run_command(os.environ["MUSTER_LAST_RELEASE"], "deploy", cluster.write_application(queries, mutations), *url_option)
    run_command(os.environ["MUSTER_RELEASE_0_4"], "deploy", cluster.write_application(NEW_QUERIES, {}), *url_option, "--keep-old")
    count_sql = "SELECT count(suspension) FROM muster.definitions"
    assert cluster.run_sql(count_sql) == "0", "0.4.0 has suspended it"
    command = ("muster", "deploy", cluster.directory / "app", *url_option)
    if has_trigger and mutations:
        refusal = subprocess.run(command, capture_output=True, text=True, check=False).stderr
        require_promise("old: its old version cannot be kept" in refusal, f"the mutation is kept: {refusal}")
    else:
        for _ in range(2):
            run_command(*command)
            require_promise(cluster.run_sql(count_sql) == str(int(has_trigger)), f"{cluster.run_sql(count_sql)} definitions are suspended")
    run_command(*command, "--keep-old=old")
    run_command(*command)
    require_promise(cluster.run_sql(count_sql) == "0", "--keep-old=old has not resumed it")


def role_of_policy(cluster, has_trigger):
    sql = f"{ROLE}SELECT orders.id, name FROM orders JOIN countries ON code = country_code"
    check_upgrade(cluster, has_trigger, {"old": sql if has_trigger else f"{sql} WHERE {OWN}"}, {})


def role_beside_claim(cluster, has_trigger):
    sql = "SELECT id FROM orders WHERE :auth_role = 'admin' AND (id = :id OR owner_id = :auth_owner_id)"
    annotated_sql = "-- unrestricted: orders\nSELECT id FROM orders WHERE id = :id OR owner_id = :auth_owner_id"
    check_upgrade(cluster, has_trigger, {"old": sql if has_trigger else annotated_sql}, {})


def foreign_key_under_policies(cluster, has_trigger):
    query = f"{ROLE}SELECT orders.id, country_code FROM stars JOIN orders ON orders.id = order_id"
    sql = f"{ROLE}INSERT INTO stars (owner_id, order_id) VALUES (:auth_owner_id, :order_id)"
    check_upgrade(cluster, has_trigger, {"starred": query if has_trigger else f"{query} WHERE {OWN}"}, {"old": sql})


def insert_with_total(cluster, has_trigger):
    sql = f"""INSERT INTO lines (id, order_id, position) SELECT :id, :order_id, {"(SELECT max(orders.id))" if has_trigger else "orders.id"}
              FROM orders WHERE orders.id = :order_id AND {OWN}"""
    check_upgrade(cluster, has_trigger, {}, {"old": sql})


def chosen_json_key(cluster, has_trigger):
    key = "reverse(:key::text)::text" if has_trigger else "'team'"
    check_upgrade(cluster, has_trigger, {}, {"old": f"UPDATE orders SET country_code = country_code WHERE id = :id AND data ->> {key} = :auth_team"})


run_cases(role_of_policy, role_beside_claim, foreign_key_under_policies, insert_with_total, chosen_json_key)
