"""A Kotlin screen that combines the flows of two queries on one thread never shows one from before a write and one from after it.

Each of 500 writes changes both results. Control: both values come from one flow.
"""

from clients_support import build_kotlin_program
from harness import require_promise, run_command, run_reproducer

QUERY = "SELECT id, quantity FROM tickets WHERE owner_id = :auth_owner_id ORDER BY id LIMIT {}"
SOURCE = """
import kotlinx.coroutines.*
import kotlinx.coroutines.flow.*
import muster.Client
import muster.generated.*

fun main(arguments: Array<String>) = runBlocking {
    val (storePath, url, token, hasTwoFlows) = arguments
    val client = Client.open(storePath, listOf(url), token, catalog)
    val first = client.subscribe(Queries.FirstTicket()).mapNotNull { it.rows.firstOrNull()?.quantity?.getOrNull()?.toInt() }
    val second = client.subscribe(Queries.TwoTickets()).mapNotNull { it.rows.firstOrNull()?.quantity?.getOrNull()?.toInt() }
    var mixedCount = 0
    val pairs = if (hasTwoFlows == "True") combine(first, second, ::Pair) else first.map { it to it }
    val screen = pairs.onEach { if (it.first != it.second) mixedCount++ }.stateIn(this)
    client.setOnline(false)
    for (quantity in 1..500) {
        client.mutate(Mutations.AddQuantity(id = 1, amount = 1))
        screen.first { it == quantity to quantity }
    }
    println(mixedCount)
    coroutineContext.cancelChildren()
    client.close()
}
"""


def check(cluster, has_trigger):
    node = cluster.start(queries={"first_ticket": QUERY.format(1), "two_tickets": QUERY.format(2)})
    command = build_kotlin_program(cluster, "screen", SOURCE)
    mixed_count = int(run_command(*command, cluster.directory / "store", node.url, cluster.create_token(1), str(has_trigger)))
    require_promise(mixed_count == 0, f"{mixed_count} screens show two quantities of one row")


run_reproducer(check)
