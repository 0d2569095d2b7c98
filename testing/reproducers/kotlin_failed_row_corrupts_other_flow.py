"""When the `createRow` of one Kotlin query throws, only that flow fails, and the other flows keep the right rows.

The application maps a note with `!!`. One transaction clears that note and reassigns ticket 3. The other list must lose
ticket 3. Control: the note keeps a value.
"""

import subprocess

from clients_support import build_kotlin_program
from harness import require_promise, run_reproducer, start_process

QUERIES = {
    "first_note": "SELECT id, note FROM tickets WHERE owner_id = :auth_owner_id ORDER BY id LIMIT 1",
    "next_tickets": "SELECT id, title FROM tickets WHERE owner_id = :auth_owner_id ORDER BY id LIMIT 5",
}
SOURCE = """
import kotlinx.coroutines.*
import kotlinx.coroutines.flow.*
import muster.*
import muster.generated.*

fun main(arguments: Array<String>) = runBlocking {
    val (storePath, url, token) = arguments
    val client = Client.open(storePath, listOf(url), token, catalog)
    val noteQuery = Query("first_note", emptyMap()) { it.getCell("note", Codecs.text).getOrNull()!! }
    val note = client.subscribe(noteQuery).mapNotNull { it.rows.firstOrNull() }.catch { emit("failed") }.stateIn(this)
    val tickets = client.subscribe(Queries.NextTickets()).stateIn(this)
    tickets.first { it.rows.size == 5 }
    println("ready")
    note.first { it != "first" }
    client.mutate(Mutations.RenameTicket(id = 1, title = "edited"))
    val result = tickets.first { it.rows[0].title.getOrNull() == "edited" && !it.rows[0].source_row.isPending }
    println("${result.status::class.simpleName} ${result.rows.map { it.id.getOrNull() }}")
    coroutineContext.cancelChildren()
    client.close()
}
"""


def check(cluster, has_trigger):
    node = cluster.start(queries=QUERIES)
    cluster.run_sql("UPDATE tickets SET note = 'first'")
    command = build_kotlin_program(cluster, "screen", SOURCE)
    process = start_process(cluster.stack, *command, cluster.directory / "store", node.url, cluster.create_token(1), stdout=subprocess.PIPE)
    assert process.stdout.readline() == "ready\n"
    note = "NULL" if has_trigger else "'second'"
    cluster.run_sql(f"BEGIN; UPDATE tickets SET note = {note} WHERE id = 1; UPDATE tickets SET owner_id = 2 WHERE id = 3; COMMIT")
    result = process.communicate(timeout=60)[0].strip()
    assert process.returncode == 0, result
    require_promise(result == "Current [1, 2, 4, 5, 6]", f"the other list is {result}; expected the ids [1, 2, 4, 5, 6]")


run_reproducer(check)
