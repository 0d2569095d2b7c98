"""A freely written column must not be copied to a column that a query compares with a claim.

Control: the claim's column is named tenant_id instead of tenant, and the check refuses the application.
"""

from access_support import apply_mutation, fetch_result, start_device, try_deployment
from harness import require_promise, run_reproducer


def check(cluster, has_trigger):
    column = "tenant" if has_trigger else "tenant_id"
    cluster.start_database(f"CREATE TABLE posts (id int PRIMARY KEY, author text NOT NULL, audience text, {column} text, body text)")
    queries = {"tenant_posts": f"SELECT id, body FROM posts WHERE {column} = :auth_tenant ORDER BY id"}
    mutations = {
        "save_draft": "INSERT INTO posts (id, author, audience, body) VALUES (:id, :auth_sub, :audience, :body)",
        "publish_draft": f"UPDATE posts SET {column} = audience WHERE id = :id AND author = :auth_sub",
    }
    if try_deployment(cluster, queries, mutations):
        return "(refused at deployment)"
    cluster.start_node()
    writer = start_device(cluster, "user1", tenant="first")
    apply_mutation(writer, "save_draft", id=1, audience="second", body="written by the first tenant")
    apply_mutation(writer, "publish_draft", id=1)
    rows = fetch_result(start_device(cluster, "user2", tenant="second"), "tenant_posts")["rows"]
    require_promise(not rows, f"the list of the second tenant has {rows}")


run_reproducer(check)
