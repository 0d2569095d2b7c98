"""UPG-1: the upgrade's deployment succeeds beside a running node of 0.3.0, also on a slow server. It needs MUSTER_LAST_RELEASE.

Trigger: each change of `muster.clock_marks` or `muster.mutations` takes longer than the interval of the node's polls. Control: no delay.
"""

import os
import subprocess
from pathlib import Path
from unittest.mock import patch

from harness import require_promise, run_reproducer

DELAY_SQL = """
CREATE FUNCTION delay_change() RETURNS event_trigger LANGUAGE plpgsql AS $$ BEGIN
    PERFORM pg_sleep(0.7) FROM pg_event_trigger_ddl_commands() WHERE object_identity IN ('muster.clock_marks', 'muster.mutations'); END $$;
CREATE EVENT TRIGGER delay_change ON ddl_command_end WHEN TAG IN ('ALTER TABLE') EXECUTE FUNCTION delay_change()"""


def check(cluster, has_trigger):
    with patch.dict(os.environ, PATH=f"{Path(os.environ['MUSTER_LAST_RELEASE']).parent}:{os.environ['PATH']}"):
        cluster.start()
    if has_trigger:
        cluster.run_sql(DELAY_SQL)
    command = ["muster", "deploy", "--keep-old", cluster.directory / "app", "--database-url", cluster.database.url]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    require_promise(result.returncode == 0, f"the deployment fails: {result.stderr[-100:]}")
    return f"({result.stderr.count('is waiting')} retries)"


run_reproducer(check)
