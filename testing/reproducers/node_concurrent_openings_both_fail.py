"""SD7: of two concurrent openings of a store in Node.js, exactly one succeeds.

Control: the second opening starts after the first has ended.
"""

from clients_finds_support import run_node_program
from harness import require_promise, run_reproducer

PROGRAM = """
const openClient = () => Client.open(createOptions('store', { isOnline: false })).catch((error) => error.code);
for (let round = 1; round <= 30; round++) {
  const outcomes = input.hasTrigger ? await Promise.all([openClient(), openClient()]) : [await openClient(), await openClient()];
  const clients = outcomes.filter((outcome) => typeof outcome !== 'string');
  if (clients.length !== 1) return `in round ${round}, the openings gave ${outcomes}`;
  await clients[0].close();
}
return null;
"""


def check(cluster, has_trigger):
    cluster.start()
    problem = run_node_program(cluster, PROGRAM, hasTrigger=has_trigger)
    require_promise(problem is None, problem)


run_reproducer(check)
