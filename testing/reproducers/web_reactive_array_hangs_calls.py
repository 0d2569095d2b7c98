"""WR1, SD2: calls accept a reactive array, and a request that cannot be cloned fails alone.

Trigger: the page passes a `Proxy` array, as Vue, Svelte and MobX keep one, to `prefetchAttachments` and as `urls`, and a function as a hash.
It saves a write in the same task.
Control: the arrays are plain, and the invalid hash is a string.
"""

import json

from clients_finds_support import start_application
from clients_support import Browser
from harness import require_promise, run_reproducer

CALLS = """(async (hasTrigger, urls) => {
  const createArray = (elements) => (hasTrigger ? new Proxy(elements, {}) : elements);
  const getOutcome = (promise) => Promise.race([promise.then(() => 'ok', (error) => error.code), sleep(25_000).then(() => 'timeout')]);
  const [prefetch, invalid, mutate] = await Promise.all([
    getOutcome(client.prefetchAttachments(createArray([`blake3:${'ab'.repeat(32)}`]))),
    getOutcome(client.getAttachmentStatus(hasTrigger ? () => {} : 'no hash')),
    getOutcome(client.mutate(muster.defineMutation('set_caption'), { id: 1, caption: 'edited' })),
  ]);
  const [close, open] = await Promise.all([getOutcome(client.close()), getOutcome(muster.Client.open({ name: 'other', urls: createArray(urls) }))]);
  return { prefetch, invalid, mutate, close, open };
})"""


def check(cluster, has_trigger):
    node = start_application(cluster)
    cluster.run_sql("INSERT INTO photos (id, owner_id) VALUES (1, 1)")
    tab = Browser(cluster).open_client("my_photos")
    outcomes = tab.evaluate_expression(f"{CALLS}(...{json.dumps([has_trigger, [node.url]])})")
    expected = {"prefetch": "ok", "invalid": "invalid_request", "mutate": "ok", "close": "ok", "open": "ok"}
    require_promise(outcomes == expected, f"the outcomes after 25 s each are {outcomes}")


run_reproducer(check)
