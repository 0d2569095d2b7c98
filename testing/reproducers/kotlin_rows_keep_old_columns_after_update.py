"""After an application update renames a result column, its Kotlin getter is `Unknown`, and has the value once the result is current.

Version 2 opens the store of version 1 offline, and then connects. `Unknown` holds for the stale result.
Control: version 2 opens a store that version 2 has filled.
"""

from clients_support import build_kotlin_program
from harness import require_promise, run_command, run_reproducer

QUERY = "SELECT id, title AS {} FROM tickets WHERE owner_id = :auth_owner_id ORDER BY id LIMIT 3"
SOURCE = """
import kotlinx.coroutines.flow.first
import kotlinx.coroutines.runBlocking
import muster.Client
import muster.generated.*
import uniffi.muster_mobile.QueryStatus

fun main(arguments: Array<String>) = runBlocking {
    val (storePath, url, token) = arguments
    val client = Client.open(storePath, listOf(url), token, catalog, isOnline = false)
    client.subscribe(Queries.FirstTickets()).first { result ->
        println("${result.status::class.simpleName}: ${runCatching { result.rows[0].summary }}")
        client.setOnline(true)
        result.status is QueryStatus.Current
    }
    client.close()
}
"""


def check(cluster, has_trigger):
    node = cluster.start(queries={"first_tickets": QUERY.format("title" if has_trigger else "summary")})
    device = cluster.open_device("first_tickets", options=["--catalog", cluster.export_catalog()])
    device.stop()
    cluster.deploy_application(queries={"first_tickets": QUERY.format("summary")})
    lines = run_command(*build_kotlin_program(cluster, "version2", SOURCE), device.store_path, node.url, device.token).splitlines()
    require_promise(lines[-1] == "Current: Success(Known(value=ticket))" and not any("Failure" in line for line in lines), "; ".join(lines))


run_reproducer(check)
