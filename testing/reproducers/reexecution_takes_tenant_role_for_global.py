"""A role beside a tenant's claim grants no other table, also if the query could be re-executed.

The claim has the form `data ->> 'team' = :auth_team`, and no key or link leads to `users`.
Control: the team is a plain column.
"""

from access_support import apply_mutation, fetch_result, start_device, try_deployment
from harness import require_promise, run_reproducer

SCHEMA = """
CREATE TABLE jobs (id int PRIMARY KEY, team text NOT NULL, data jsonb NOT NULL, reviewer_id int NOT NULL);
CREATE TABLE users (id int PRIMARY KEY, team text NOT NULL, email text NOT NULL);
INSERT INTO jobs VALUES (1, 'one', '{"team": "one"}', 1);
INSERT INTO users VALUES (1, 'one', 'own@one.test'), (2, 'two', 'secret@two.test');
"""
QUERY = "SELECT jobs.id, users.email FROM jobs JOIN users ON users.id = jobs.reviewer_id WHERE {team} = :auth_team AND :auth_role = 'admin'"
MUTATION = "UPDATE jobs SET reviewer_id = :reviewer_id WHERE id = :id AND {team} = :auth_team"


def check(cluster, has_trigger):
    cluster.access = ""
    cluster.start_database(SCHEMA)
    team = "jobs.data ->> 'team'" if has_trigger else "jobs.team"
    if try_deployment(cluster, {"reviewers": QUERY.format(team=team)}, {"set_reviewer": MUTATION.format(team=team)}):
        return "(refused)"
    cluster.start_node()
    device = start_device(cluster, "user1", team="one", role="admin")
    fetch_result(device, "reviewers")
    apply_mutation(device, "set_reviewer", id=1, reviewer_id=2)
    device.wait_for_commits()
    require_promise("secret" not in str(device.events), f"the query was deployed, and the administrator of team one sees {device.get_rows('reviewers')}")


run_reproducer(check)
