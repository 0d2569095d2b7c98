"""docs/web-sdk.md: `close()` closes the client after the calls in progress.

Trigger: the application closes the client during `mutate`, `addAttachment` (also of 20 MB) or a `runTransaction` with an `async` function.
Control: the application awaits each call before it closes the client.
"""

from clients_finds_support import run_node_program, start_application
from harness import require_promise, run_reproducer

PROGRAM = """
const setCaption = defineMutation('set_caption');
const calls = {
  mutate: (client) => client.mutate(setCaption, { id: 1, caption: 'first' }),
  smallFile: (client) => client.addAttachment(new Uint8Array(1000)),
  largeBlob: (client) => client.addAttachment(new Blob([new Uint8Array(20_000_000)])),
  transaction: (client) => client.runTransaction(async (transaction) => transaction.mutate(setCaption, { id: 1, caption: 'second' })),
};
const outcomes = {};
for (const [name, startCall] of Object.entries(calls)) {
  const client = await Client.open(createOptions('store', { isOnline: false }));
  const outcome = getOutcome(startCall(client));
  if (name === 'largeBlob') await sleep(20);
  if (!input.hasTrigger) await outcome;
  await client.close();
  outcomes[name] = await outcome;
}
return outcomes;
"""


def check(cluster, has_trigger):
    start_application(cluster)
    outcomes = run_node_program(cluster, PROGRAM, hasTrigger=has_trigger)
    require_promise(set(outcomes.values()) == {"ok"}, f"the calls that were in progress at close() gave {outcomes}")


run_reproducer(check)
