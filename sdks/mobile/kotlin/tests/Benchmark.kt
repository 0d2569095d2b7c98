package muster.tests

import kotlin.time.DurationUnit
import kotlin.time.measureTime
import kotlinx.coroutines.CoroutineStart
import kotlinx.coroutines.cancelChildren
import kotlinx.coroutines.coroutineScope
import kotlinx.coroutines.flow.first
import kotlinx.coroutines.flow.stateIn
import kotlinx.coroutines.launch
import muster.generated.Mutations
import muster.generated.Queries
import uniffi.muster_mobile.QueryStatus.Current

private inline fun measureMs(action: () -> Unit) = measureTime(action).toDouble(DurationUnit.MILLISECONDS)

/** The same steps as `crates/cli/tests/cli/sdk_benchmark.rs`, on the data of the web SDK's benchmark. */
suspend fun runBenchmark(cluster: Cluster) = coroutineScope {
    cluster.runSql("INSERT INTO items (id, owner_id, title) SELECT n, 1, md5(n::text) FROM generate_series(1, 200) AS n")
    cluster.insertReadings(1, 1_000_000)
    val token = cluster.createToken(1)
    // The node builds the set for this device, which is not timed.
    cluster.openClient(1, true, token, "first").apply { subscribe(Queries.AllReadings()).first { it.status == Current } }.close()
    cluster.openClient(1, true, token).apply { subscribe(Queries.Items()).first { it.status == Current } }.close()
    val openTimes = List(21) {
        val start = System.nanoTime()
        val client = cluster.openClient(1, false, token)
        assertEquals(200, client.subscribe(Queries.Items()).first().rows.size)
        ((System.nanoTime() - start) / 1e6).also { client.close() }
    }
    println("kotlin open: median %.2f ms".format(openTimes.sorted()[10]))

    val client = cluster.openClient(1, false, token)
    val items = client.subscribe(Queries.Items()).stateIn(this)
    val writeTimes = (1..500).map { count ->
        val write = launch(start = CoroutineStart.LAZY) { client.mutate(Mutations.IncrementCounter(1)) }
        measureMs {
            write.start()
            items.first { it.rows.last().counter.getOrNull() == count }
        }.also { write.join() }
    }
    println("kotlin write to result: median %.2f ms".format(writeTimes.sorted()[250]))
    val reconnectTime = measureMs {
        client.setOnline(true)
        items.first { it.status == Current && !it.rows.last().source_row.isPending }
    }
    assertEquals("500", cluster.runSql("SELECT counter FROM items WHERE id = 1"))
    println("kotlin 500-write reconnect: %.0f ms".format(reconnectTime))
    val downloadTime = measureMs {
        client.subscribe(Queries.AllReadings()).first { it.status == Current && it.rowCount == 1_000_000L }
    }
    println("kotlin million-row download: %.0f ms".format(downloadTime))
    coroutineContext.cancelChildren()
    client.close()
}
