"""B1, ST2, QU8: the list of `useInfiniteQuery` never moves to an earlier state of the database, so a reassigned row does not return.

The user once scrolled beyond 25 rows. Later the first page shows a reassignment, and the user scrolls offline. Control: the user has never scrolled.
"""

from clients_finds_support import run_node_program
from harness import require_promise, run_reproducer

PROGRAM = """
const { createRequire } = await import('node:module');
const { execFileSync } = await import('node:child_process');
const require = createRequire(`${process.env.MUSTER_CHECKOUT}/sdks/web/`);
const [React, { createRoot }] = [require('react'), require('react-dom/client')];
const { MusterProvider, useInfiniteQuery } = await import(`${process.env.MUSTER_CHECKOUT}/sdks/web/dist/react.js`);
// A component that renders nothing needs only these parts of a DOM.
globalThis.window = { HTMLIFrameElement: class {} };
const client = await Client.open(createOptions('store'));
const query = defineQuery('page');
let list;
const mountList = () => {
  const root = createRoot({ nodeType: 1, tagName: 'div', addEventListener() {}, ownerDocument: { addEventListener() {}, defaultView: window } });
  const List = () => ((list = useInfiniteQuery(query, (row_count) => ({ row_count }), { pageSize: 20 })), null);
  list = undefined;
  root.render(React.createElement(MusterProvider, { client }, React.createElement(List)));
  return root;
};
const waitUntil = async (predicate) => {
  for (const deadlineMs = Date.now() + 30_000; !predicate(); await sleep(20)) if (Date.now() > deadlineMs) throw new Error(`timeout: ${predicate}`);
};
const getIds = () => list.rows.slice(0, 3).map((row) => Number(row.id));
const root = mountList();
await waitUntil(() => list?.status === 'current');
if (input.hasTrigger) {
  list.loadMoreRows();
  await waitUntil(() => list.status === 'current' && list.rows.length === 40);
}
root.unmount();
// A query stays subscribed for 1 s after its last listener.
await sleep(2000);
mountList();
await client.getPendingWrites();
execFileSync(input.psql[0], input.psql.slice(1), { input: `UPDATE tickets SET owner_id = 2 WHERE id = 1; INSERT INTO tickets VALUES (0, 1, now(), 'new')` });
await waitUntil(() => list?.status === 'current' && getIds().join() === '0,2,3');
await client.setOnline(false);
list.loadMoreRows();
await sleep(2000);
return { ids: getIds(), status: list.status, rowCount: list.rows.length };
"""


def check(cluster, has_trigger):
    cluster.start(queries={"page": "SELECT id, title FROM tickets WHERE owner_id = :auth_owner_id ORDER BY id LIMIT :row_count"})
    result = run_node_program(cluster, PROGRAM, hasTrigger=has_trigger, psql=cluster.database.get_psql_command())
    require_promise(result["ids"] == [0, 2, 3], f"the list began with [0, 2, 3], and after loadMoreRows it is {result}")


run_reproducer(check)
