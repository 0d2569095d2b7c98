package muster.tests

import com.google.gson.JsonParser
import java.io.File
import java.math.BigDecimal
import java.time.Instant
import java.util.UUID
import kotlinx.coroutines.*
import kotlinx.coroutines.flow.*
import muster.*
import muster.generated.Mutations
import muster.generated.Queries
import uniffi.muster_mobile.QueryStatus.Current
import uniffi.muster_mobile.QueryStatus.Stale

/** The arguments are `muster`, `psql`, the cluster's directory, and the scenario file or `--benchmark`. */
fun main(arguments: Array<String>) = runBlocking {
    val cluster = Cluster(arguments[0], arguments[1], arguments[2])
    if (arguments[3] == "--benchmark") return@runBlocking runBenchmark(cluster)
    for (scenario in JsonParser.parseString(File(arguments[3]).readText()).asJsonArray.map { it.asJsonObject }) {
        runTest(scenario["name"].asString) { runScenario(cluster, scenario) }
    }
    runTest("values keep their precision, and unknown is not null") { testValues(cluster) }
    runTest("a large set reports its download and is read in pages") { testLargeSet(cluster) }
    runTest("acknowledging updates a collector of the rejections") { testAcknowledgement(cluster) }
    runTest("changes rebuild the list and keep unchanged rows") { testChanges(cluster) }
    runTest("signing out hides the rows and keeps the unsent writes") { testSignOut(cluster) }
    runTest("a waiting write is listed with its reason and can be discarded") { testDiscard(cluster) }
    runTest("an enum label that was added later is unrecognized") { testUnrecognizedLabel() }
    runTest("a numeric that is not finite is unknown") { testNonFiniteDecimals(cluster) }
    runTest("the status reports an error that no event accompanies") { testLastError(cluster) }
    runTest("a cancelled opening releases the store") { testCancelledOpening(cluster) }
    runTest("only the current key opens an encrypted store") { testEncryption(cluster) }
    runTest("a loading query has the live rows of the previous one") { testPreviousRows(cluster) }
    runTest("an edit rests on the result that its collector has") { testEditOfOldResult(cluster) }
    runTest("a result that has waited for its collector is not current") { testQueuedResult(cluster) }
    runTest("errors have codes") { testErrors(cluster) }
}

private suspend fun runTest(name: String, test: suspend () -> Unit) {
    print("test $name ... ")
    withTimeout(120_000) { test() }
    println("ok")
}

private suspend fun testValues(cluster: Cluster) = coroutineScope {
    val client = cluster.openClient(1)
    val id = 9_007_199_254_740_993L
    val results = client.subscribe(Queries.ItemValues(id)).stateIn(this)
    results.first { it.status == Current }
    client.setOnline(false)
    client.mutate(Mutations.CreateItem(id = id, title = "precise"))
    val created = results.first { it.rows.isNotEmpty() }.rows.single()
    assertEquals(Cell.Unknown, created.serialNumber)
    assertEquals(Cell.Known(null), created.amount)

    val amount = BigDecimal("12345678901234567890.123456789012345678900")
    val seenAt = Instant.parse("2030-01-31T13:45:00.123456Z")
    val (ratio, photo, relatedIds) = Triple(Double.NEGATIVE_INFINITY, byteArrayOf(0, 15, -1), listOf(Long.MIN_VALUE, null))
    client.mutate(Mutations.SetValues(id = id, amount = amount, seenAt = seenAt, ratio = ratio, photo = photo, relatedIds = relatedIds))
    val pending = results.first { it.rows.single().amount.getOrNull() != null }.rows.single()
    client.setOnline(true)
    val confirmed = results.first { !it.rows.single().source_row.isPending }.rows.single()
    for (row in listOf(pending, confirmed)) {
        val cells = listOf(row.id, row.amount, row.seenAt, row.ratio, row.relatedIds)
        assertEquals(listOf(id, amount, seenAt, ratio, relatedIds), cells.map { it.getOrNull() })
        assertEquals(photo.toList(), row.photo.getOrNull()?.toList())
    }
    assertEquals(Cell.Known(cluster.runSql("SELECT serial_number FROM items WHERE id = $id").toLong()), confirmed.serialNumber)
    assertEquals("$amount|t", cluster.runSql("SELECT amount, seen_at = '$seenAt' FROM items WHERE id = $id"))
    val uuid = "ffffffff-0000-4000-8000-00000000000a"
    assertEquals(UUID.fromString(uuid), Codecs.uuid.decode(Codecs.text.encode(uuid)))
    for (text in listOf("-0043-03-15T12:00:00.000001Z", "0000-02-29T00:00:00Z", "+10000-01-01T00:00:00Z")) {
        client.mutate(Mutations.SetValues(id = id, amount = null, seenAt = Instant.parse(text), ratio = null, photo = null, relatedIds = null))
        results.first { it.rows.single().run { !source_row.isPending && this.seenAt.getOrNull() == Instant.parse(text) } }
    }
    val documents = client.subscribe(Queries.ItemDocuments()).stateIn(this)
    for (document in listOf("""{"iccid": 89014103211118510720, "reading": 12345678.123456789012}""", "[12.50]", "null", null)) {
        client.mutate(Mutations.SetDocument(id = id, document = document, ratio = -0.0))
        documents.first { result -> result.rows.any { !it.source_row.isPending && it.id == Cell.Known(id) && it.document == Cell.Known(document) } }
        assertEquals("${document ?: "SQL NULL"}|-0", cluster.runSql("SELECT coalesce(document::text, 'SQL NULL'), ratio FROM items WHERE id = $id"))
    }
    assertEquals(true, runCatching { Mutations.CreateItem(id = 1, title = "\ud800") }.exceptionOrNull()?.message?.contains("lone surrogate"))
    coroutineContext.cancelChildren()
    client.close()
}

private suspend fun testPreviousRows(cluster: Cluster) = coroutineScope {
    cluster.runSql("INSERT INTO items (id, owner_id, title) VALUES (3101, 31, 'a'), (3102, 31, 'b')")
    val client = cluster.openClient(31)
    val patterns = MutableStateFlow("a")
    val results = client.subscribeKeepingRows(patterns.map { Queries.ItemPage(pattern = it, rowCount = 5) }).stateIn(this)
    results.first { it.status == Current }
    client.setOnline(false)
    patterns.value = "b"
    assertEquals("a", results.first { it.hasPreviousRows }.rows.single().title.getOrNull())
    client.mutate(Mutations.IncrementCounter(id = 3101))
    results.first { it.hasPreviousRows && it.rows.single().counter.getOrNull() == 1 }
    client.setOnline(true)
    assertEquals("b", results.first { !it.hasPreviousRows }.rows.single().title.getOrNull())
    coroutineContext.cancelChildren()
    client.close()
}

private suspend fun testLargeSet(cluster: Cluster) = coroutineScope {
    cluster.insertReadings(2, 30_000)
    val client = cluster.openClient(2)
    val results = client.subscribe(Queries.AllReadings()).stateIn(this)
    client.downloads.first { list -> list.any { it.query == "all_readings" && it.storedRowCount > 0UL } }
    assertEquals(false, results.first { it.status == Current && it.rowCount == 30_000L }.isComplete)
    assertEquals(listOf(29_999L, 30_000L), client.getPage(Queries.AllReadings(), 29_998, 5).rows.map { it.id.getOrNull() })
    coroutineContext.cancelChildren()
    client.close()
}

private suspend fun testAcknowledgement(cluster: Cluster) = coroutineScope {
    val client = cluster.openClient(3)
    val rejections = client.rejections.stateIn(this)
    val mutationId = client.mutate(Mutations.IncrementCounter(id = -1))
    assertEquals(mutationId, rejections.first { it.isNotEmpty() }.single().mutationId)
    client.waitUntilSettled()
    client.setOnline(false)
    client.status.first { it.connection == ConnectionStatus.OFFLINE }
    client.acknowledgeRejection(mutationId)
    rejections.first { it.isEmpty() }
    coroutineContext.cancelChildren()
    client.close()
}

private suspend fun testChanges(cluster: Cluster) = coroutineScope {
    cluster.runSql("INSERT INTO items (id, owner_id, title) SELECT n, 5, 'a' FROM generate_series(501, 540) AS n")
    val client = cluster.openClient(5)
    val results = client.subscribe(Queries.Items()).stateIn(this)
    val firstRow = results.first { it.status == Current }.rows.first()
    client.mutate(Mutations.IncrementCounter(id = 520))
    check(firstRow === results.first { it.rows.last().id.getOrNull() == 520L }.rows.first())
    client.waitUntilSettled()
    val random = kotlin.random.Random(1)
    repeat(20) {
        val (modulus, offset) = random.nextInt(2, 9) to random.nextInt(9)
        cluster.runSql(
            "UPDATE items SET counter = id * $offset % 11, owner_id = CASE WHEN (id + $offset) % 7 = 0 THEN 0 ELSE 5 END " +
                "WHERE id BETWEEN 501 AND 540 AND id % $modulus = 1",
        )
        val expected = cluster.runSql("SELECT id, counter FROM items WHERE owner_id = 5 ORDER BY counter, id").lines()
        results.first { result -> result.rows.map { "${it.id.getOrNull()}|${it.counter.getOrNull()}" } == expected }
    }
    coroutineContext.cancelChildren()
    client.close()
}

private suspend fun testSignOut(cluster: Cluster) = coroutineScope {
    val client = cluster.openClient(60)
    val results = client.subscribe(Queries.Items()).stateIn(this)
    results.first { it.status == Current }
    client.setOnline(false)
    client.mutate(Mutations.CreateItem(id = 6001, title = "unsent"))
    client.signOut()
    assertEquals(0, results.first { it.status == uniffi.muster_mobile.QueryStatus.Hidden }.rows.size)
    assertEquals(ConnectionStatus.SIGNED_OUT, client.status.first().connection)
    assertEquals("signed_out", getErrorCode { client.mutate(Mutations.IncrementCounter(id = 6001)) })
    coroutineContext.cancelChildren()
    client.close()

    val storePath = cluster.getStorePath(60)
    assertEquals("store_has_writes", getErrorCode { Client.deleteStore(storePath) })
    cluster.openClient(60).apply { waitUntilSettled() }.close()
    assertEquals("unsent", cluster.runSql("SELECT title FROM items WHERE id = 6001"))
    Client.deleteStore(storePath)
    assertEquals(false, File(storePath).exists())
}

private suspend fun testDiscard(cluster: Cluster) = coroutineScope {
    cluster.runSql(
        "CREATE FUNCTION report_full_disk() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE disk_full; END'; " +
            "CREATE TRIGGER block BEFORE INSERT ON items FOR EACH ROW WHEN (NEW.id = 7001) EXECUTE FUNCTION report_full_disk()",
    )
    val client = cluster.openClient(70)
    val pendingWrites = client.pendingWrites.stateIn(this)
    val blockedId = client.mutate(Mutations.CreateItem(id = 7001, title = "blocked"))
    client.mutate(Mutations.CreateItem(id = 7002, title = "later"))
    val blocked = client.status.mapNotNull { it.blockedWrite }.first()
    assertEquals(blockedId to "53100", blocked.mutationId to blocked.code)
    assertEquals(true, "blocked" in pendingWrites.first { it.size == 2 }.first().argumentsJson)
    client.discardWrite(blockedId)
    pendingWrites.first { it.isEmpty() }
    assertEquals("discarded", client.rejections.first().single().code)
    assertEquals("later", cluster.runSql("SELECT title FROM items WHERE owner_id = 70"))
    cluster.runSql("DROP FUNCTION report_full_disk CASCADE")
    coroutineContext.cancelChildren()
    client.close()
}

private suspend fun testNonFiniteDecimals(cluster: Cluster) {
    val client = cluster.openClient(80)
    for ((id, text) in listOf(8001L to "NaN", 8002L to "Infinity", 8003L to "-Infinity")) {
        cluster.runSql("INSERT INTO items (id, owner_id, title, amount) VALUES ($id, 80, 'a', '$text')")
        assertEquals(Cell.Unknown, client.subscribe(Queries.ItemValues(id)).first { it.rows.isNotEmpty() }.rows.single().amount)
    }
    client.close()
}

private suspend fun testLastError(cluster: Cluster) = coroutineScope {
    java.net.ServerSocket(0, 8, java.net.InetAddress.getByName("127.0.0.1")).use { server ->
        val client = Client.open(cluster.getStorePath(81), listOf("ws://127.0.0.1:${server.localPort}"), cluster.createToken(81))
        val status = client.status.stateIn(this)
        withContext(Dispatchers.IO) { server.accept().close() }
        status.first { it.lastError != null }
        coroutineContext.cancelChildren()
        client.close()
    }
}

private suspend fun testCancelledOpening(cluster: Cluster) = coroutineScope {
    val storePath = cluster.getStorePath(82)
    repeat(20) {
        launch(start = CoroutineStart.UNDISPATCHED) { Client.open(storePath, listOf("ws://127.0.0.1"), null, isOnline = false).close() }.cancelAndJoin()
        // The opening has ended by now, so it cannot create the files again or hold their lock.
        assertEquals(true, File(storePath).exists())
        Client.deleteStore(storePath)
    }
}

private suspend fun testEncryption(cluster: Cluster) {
    val (path, title) = cluster.getStorePath(9301) to "A confidential title"
    val (firstKey, secondKey) = List(2) { index -> ByteArray(32) { (index + 1).toByte() } }
    suspend fun openStore(key: ByteArray?, previousKey: ByteArray? = null) =
        Client.open(path, cluster.urls, null, isOnline = false, encryptionKey = key, previousEncryptionKey = previousKey)
    cluster.openClient(9301, isOnline = false).apply { mutate(Mutations.CreateItem(id = 930101, title = title)) }.close()
    assertEquals(true, title in File(path).readText(Charsets.ISO_8859_1))
    openStore(firstKey).close()
    assertEquals(false, title in File(path).readText(Charsets.ISO_8859_1))
    assertEquals("invalid_option", getErrorCode { openStore(ByteArray(16) { 1 }) })
    assertEquals("wrong_encryption_key", getErrorCode { openStore(secondKey) })
    openStore(secondKey, firstKey).close()
    assertEquals("store_has_writes", getErrorCode { Client.deleteStore(path, encryptionKey = secondKey) })
}

private suspend fun testEditOfOldResult(cluster: Cluster) = coroutineScope {
    cluster.runSql("INSERT INTO items (id, owner_id, title) VALUES (9401, 94, 'seed')")
    val client = cluster.openClient(94)
    val results = client.subscribe(Queries.Items()).stateIn(this)
    suspend fun renameItem(title: String) =
        client.mutate(Mutations.RenameItem(id = 9401, title = title, counter = results.value.rows.single().counter.getOrNull()!!))
    results.first { it.status == Current }
    client.setOnline(false)
    renameItem("first")
    results.first { it.rows.single().source_row.isPending }
    cluster.runSql("UPDATE items SET title = 'office', counter = 1 WHERE id = 9401")
    // The collector's thread is busy while the device reads the rejection.
    kotlin.concurrent.thread { runBlocking { client.setOnline(true); client.rejections.first { it.isNotEmpty() } } }.join()
    val verdict = client.waitForVerdict(renameItem("second"))
    assertEquals("dependency_rejected", (verdict as? Verdict.Rejected)?.code)
    results.first { it.rows.single().title.getOrNull() == "office" }
    assertEquals(Verdict.Applied, client.waitForVerdict(renameItem("third")))
    coroutineContext.cancelChildren()
    client.close()
}

private suspend fun testQueuedResult(cluster: Cluster) = coroutineScope {
    val client = cluster.openClient(95, isOnline = false)
    val results = client.subscribe(Queries.Items())
    val (hasFirstResult, canContinue) = Job() to Job()
    val collection = async {
        val statuses = results.map { it.status }.onEach { hasFirstResult.complete(); canContinue.join() }
        statuses.drop(1).onEach { client.setOnline(true) }.takeWhile { it != Current }.toList()
    }
    hasFirstResult.join()
    client.setOnline(true)
    results.first { it.status == Current }
    canContinue.complete()
    // The collector's thread is busy while the result in its queue stops being current.
    kotlin.concurrent.thread { runBlocking { client.setOnline(false); results.first { it.status is Stale } } }.join()
    assertEquals(true, collection.await().firstOrNull() is Stale)
    client.close()
}

private suspend fun testErrors(cluster: Cluster) {
    val client = cluster.openClient(4, isOnline = false)
    assertEquals("store_in_use", getErrorCode { cluster.openClient(4) })
    assertEquals("unknown_query", getErrorCode { client.subscribe(Query("missing", mapOf()) { it }).first() })
    client.close()
    assertEquals("closed", getErrorCode { client.setOnline(true) })
}
