"""WR4: in the web, Node.js and React Native SDKs, `waitForVerdict` resolves once the results reflect the verdict.

A subscribed re-executed query reads the written table, and its run ends after the write's checkpoint.
Control: a node maintains the query.
"""

from clients_finds_support import run_node_program
from harness import require_promise, run_reproducer

WRITE_COUNT = 5
PROGRAM = """
const client = await Client.open(createOptions('store'));
client.subscribe(defineQuery('parts'), {}, () => {});
await client.waitForSync();
const outcomes = [];
for (let id = 1000; id < 1000 + input.writeCount; id++) {
  const { mutationId } = await client.mutate(defineMutation('create_ticket'), { id, due_at: new Date() });
  const verdict = await client.waitForVerdict(mutationId, { signal: AbortSignal.timeout(10_000) }).then(({ status }) => status, () => 'timeout');
  const hasRow = client.getResult(defineQuery('parts'), {}).rows.some((row) => Number(row.id) === id);
  outcomes.push({ id, verdict, hasRow, isSynced: client.getStatus().isSynced });
  if (verdict !== 'applied') break;
}
return outcomes;
"""


def check(cluster, has_trigger):
    column = "ntile(2) OVER (ORDER BY id)" if has_trigger else "quantity"
    cluster.start(queries={"parts": f"SELECT id, {column} AS part FROM tickets WHERE owner_id = :auth_owner_id"})
    outcome = run_node_program(cluster, PROGRAM, writeCount=WRITE_COUNT)[-1]
    require_promise(outcome["verdict"] == "applied", f"waitForVerdict has not resolved 10 s after the write: {outcome}")


run_reproducer(check)
