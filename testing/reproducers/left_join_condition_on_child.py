"""A LEFT JOIN whose ON reads a column of an earlier one-to-many LEFT JOIN is evaluated for each child.

A job's rate applies only to its billable visits.

Control: the same results, with the condition in a CASE instead of the ON clause.
"""

from harness import run_reproducer
from sql_support import check_queries

SCHEMA = """
CREATE TABLE rates (id int PRIMARY KEY, hourly_price int NOT NULL);
CREATE TABLE jobs (id int PRIMARY KEY, owner_id int NOT NULL, rate_id int REFERENCES rates);
CREATE TABLE visits (id int PRIMARY KEY, job_id int NOT NULL REFERENCES jobs, hours int NOT NULL, is_billable boolean NOT NULL);
CREATE INDEX ON jobs (owner_id);
CREATE INDEX ON visits (job_id);
INSERT INTO rates VALUES (1, 50);
INSERT INTO jobs VALUES (1, 1, 1), (2, 1, 1);
INSERT INTO visits VALUES (1, 1, 2, true), (2, 1, 3, false);
"""


def check(cluster, has_trigger):
    price = "r.hourly_price" if has_trigger else "CASE WHEN v.is_billable THEN r.hourly_price END"
    joins = f"""FROM jobs j LEFT JOIN visits v ON v.job_id = j.id
                LEFT JOIN rates r ON r.id = j.rate_id {'AND v.is_billable' if has_trigger else ''} WHERE j.owner_id = :auth_owner_id"""
    queries = {"visit_prices": f"SELECT j.id, v.id AS visit_id, {price} AS price {joins} ORDER BY j.id, v.id",
               "job_totals": f"-- inputs: all\nSELECT j.id, sum(v.hours) * max({price}) AS total {joins} GROUP BY j.id ORDER BY j.id"}
    return check_queries(cluster, SCHEMA, queries, has_trigger)


run_reproducer(check)
