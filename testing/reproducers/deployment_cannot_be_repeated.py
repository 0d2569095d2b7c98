"""After `muster deploy --retire-old=NAME` has failed on one of two shards, the same command succeeds.

Control: the option has no name.
"""

import subprocess

from harness import TICKET_MUTATIONS, TICKET_QUERIES, TICKET_SCHEMA, require_promise, run_reproducer
from operator_support import ShardSet

SCHEMA = TICKET_SCHEMA + "CREATE TABLE notes (id int PRIMARY KEY, owner_id int NOT NULL);"
QUERIES = {"next_tickets": TICKET_QUERIES["next_tickets"], "my_notes": "SELECT id FROM notes WHERE owner_id = :auth_owner_id ORDER BY id"}


def check(cluster, has_trigger):
    shard_set = ShardSet(cluster, SCHEMA, TICKET_QUERIES, TICKET_MUTATIONS)
    shards = [shard_set.add_shard(), shard_set.add_shard()]
    command = ["muster", "deploy", shards[0].write_application(QUERIES, TICKET_MUTATIONS),
               "--retire-old=all_tickets" if has_trigger else "--retire-old",
               *(word for shard in shards for word in ("--database-url", shard.database.url))]
    session = shards[1].database.open_session()
    session.run_sql("BEGIN; SELECT FROM notes")
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    assert result.returncode == 1 and "run it again" in result.stderr, result.stderr
    session.run_sql("COMMIT")
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    require_promise(result.returncode == 0, f"the repeated deployment failed: {result.stderr[-200:]}")


run_reproducer(check)
