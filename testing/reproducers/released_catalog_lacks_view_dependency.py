"""With a catalog that 5416902 compiled, the edit after a rejected one overwrites another writer if its guard reads a view.

That catalog does not tell the device which relations are views. Control: the new version compiles it.
"""

import os

from guard_support import EDIT_SQL, check_second_edit
from harness import run_command, run_reproducer


def check(cluster, has_trigger):
    def deploy_with_release(queries, mutations):
        cluster.queries = queries
        run_command(os.environ["MUSTER_RELEASE"], "deploy", cluster.write_application(queries, mutations), "--database-url", cluster.database.url)

    if has_trigger:
        cluster.deploy_application = deploy_with_release
    check_second_edit(cluster, f"-- access: public\n{EDIT_SQL} EXISTS (SELECT FROM live_notes AS n WHERE n.id = :id AND n.owner_id = :auth_owner_id AND n.revision = :seen)")


run_reproducer(check)
