"""Kotlin flows change together on an immediate dispatcher too, as `viewModelScope` and `lifecycleScope` have it.

The JVM lacks `Dispatchers.Main.immediate`, so the program defines the same: one thread, and no dispatch from that thread.
Each write changes both results: 200 in turn with the screen, then 500 from another thread while the screen is slow.
The program has one CPU, so that a conversion often preempts the screen's thread and ends before its caller suspends.

Control: the same thread always dispatches, as `Dispatchers.Main` does.
"""

import os

from clients_support import build_kotlin_program
from harness import require_promise, run_command, run_reproducer

QUERY = "SELECT id, quantity FROM tickets WHERE owner_id = :auth_owner_id ORDER BY id LIMIT {}"
SOURCE = """
import java.util.concurrent.Executors
import kotlin.coroutines.CoroutineContext
import kotlinx.coroutines.*
import kotlinx.coroutines.flow.*
import muster.Client
import muster.generated.*

class ScreenDispatcher(private val isImmediate: Boolean) : CoroutineDispatcher() {
    private val executor = Executors.newSingleThreadExecutor { Thread(it, "screen").apply { isDaemon = true } }
    override fun isDispatchNeeded(context: CoroutineContext) = !isImmediate || Thread.currentThread().name != "screen"
    override fun dispatch(context: CoroutineContext, block: Runnable) = executor.execute(block)
}

fun main(arguments: Array<String>) = runBlocking(ScreenDispatcher(arguments[3] == "True")) {
    val (storePath, url, token) = arguments
    val client = Client.open(storePath, listOf(url), token, catalog)
    val first = client.subscribe(Queries.FirstTicket()).mapNotNull { it.rows.firstOrNull()?.quantity?.getOrNull() }
    val second = client.subscribe(Queries.TwoTickets()).mapNotNull { it.rows.firstOrNull()?.quantity?.getOrNull() }
    var mixedCount = 0
    val screen = combine(first, second, ::Pair).onEach { if (it.first != it.second) mixedCount++ }.stateIn(this)
    client.setOnline(false)
    for (quantity in 1..200) {
        client.mutate(Mutations.AddQuantity(id = 1, amount = 1))
        screen.first { it == quantity to quantity }
    }
    launch(Dispatchers.Default) { repeat(500) { client.mutate(Mutations.AddQuantity(id = 1, amount = 1)) } }
    screen.onEach { Thread.sleep(5) }.first { it == 700 to 700 }
    println(mixedCount)
    coroutineContext.cancelChildren()
    client.close()
}
"""


def check(cluster, has_trigger):
    node = cluster.start(queries={"first_ticket": QUERY.format(1), "two_tickets": QUERY.format(2)})
    command = build_kotlin_program(cluster, "screen", SOURCE)
    os.sched_setaffinity(0, {max(os.sched_getaffinity(0))})
    mixed_count = int(run_command(*command, cluster.directory / "store", node.url, cluster.create_token(1), str(has_trigger)))
    require_promise(mixed_count == 0, f"{mixed_count} screens show two quantities of one row")


run_reproducer(check)
