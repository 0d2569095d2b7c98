import Foundation
import Muster

/// The arguments are `muster`, `psql`, the cluster's directory, and the scenario file or `--benchmark`.
@main @MainActor struct Main {
    static func main() async throws {
        let arguments = CommandLine.arguments
        let cluster = try Cluster(program: arguments[1], psql: arguments[2], directory: arguments[3])
        if arguments[4] == "--benchmark" { return try await runBenchmark(cluster) }
        for scenario in try JSONDecoder().decode([Scenario].self, from: Data(contentsOf: URL(fileURLWithPath: arguments[4]))) {
            try await runTest(scenario.name) { try await runScenario(cluster, scenario) }
        }
        try await runTest("values keep their precision, and unknown is not null") { try await testValues(cluster) }
        try await runTest("changes rebuild a list, and reach all listeners in one job") { try await testListeners(cluster) }
        try await runTest("a large set reports its download and is read in pages") { try await testLargeSet(cluster) }
        try await runTest("a wait ends when its task is cancelled or its client closes") { try await testCancellation(cluster) }
        try await runTest("only the current key opens an encrypted store") { try await testEncryption(cluster) }
        try await runTest("an edit rests on the result that its consumer has taken") { try await testEditOfOldResult(cluster) }
        try await runTest("a result that has waited for its consumer is not current") { try await testQueuedResult(cluster) }
    }

    static func runTest(_ name: String, _ test: () async throws -> Void) async throws {
        let timeout = Task.detached {
            try await Task.sleep(for: .seconds(120))
            fatalError("test \(name) has not ended within 120 s")
        }
        defer { timeout.cancel() }
        FileHandle.standardError.write(Data("test swift: \(name) ... ".utf8))
        try await test()
        FileHandle.standardError.write(Data("ok\n".utf8))
    }
}

@MainActor private func testValues(_ cluster: Cluster) async throws {
    let (client, id) = (try await cluster.openClient(1), 9_007_199_254_740_993)
    let query = Queries.ItemValues(id: id)
    try await waitUntil(client.subscribe(query)) { $0.status == .current }
    try await client.setOnline(false)
    try await client.mutate(Mutations.CreateItem(id: id, title: "precise"))
    let created = try await waitUntil(client.subscribe(query)) { !$0.rows.isEmpty }.rows[0]
    try assertEqual(.unknown, created.serialNumber)
    try assertEqual(.known(nil), created.amount)

    let (amount, seenAt) = (Decimal(string: "12345678901234567890.1234567891")!, Date(timeIntervalSinceReferenceDate: 917_790_300.123456))
    let (photo, relatedIds) = (Data([0, 15, 255]), [Int.min, nil])
    try await client.mutate(Mutations.SetValues(amount: amount, seenAt: seenAt, ratio: -.infinity, photo: photo, relatedIds: relatedIds, id: id))
    try await client.mutate(Mutations.SetDocument(document: JSONDocument("[12.50]"), ratio: -.infinity, id: id))
    try await client.setOnline(true)
    try await client.waitForSync()
    let row = try await waitUntil(client.subscribe(query)) { $0.rows.first?.sourceRow.isPending == false }.rows[0]
    try assertEqual(.known(id), row.id)
    try assertEqual(.known(amount), row.amount)
    try assertEqual(.known(seenAt), row.seenAt)
    try assertEqual(.known(-.infinity), row.ratio)
    try assertEqual(.known(photo), row.photo)
    try assertEqual(.known(relatedIds), row.relatedIds)
    let sql = "SELECT amount, seen_at = '2030-01-31T13:45:00.123456Z', photo, document FROM items WHERE id = \(id)"
    try assertEqual(#"12345678901234567890.1234567891|t|\x000fff|[12.50]"#, cluster.runSql(sql))
    try await waitUntil(client.subscribe(Queries.ItemDocuments())) { $0.rows.first?.document == .known(JSONDocument("[12.50]")) }
    await client.close()

    let decimals = ["100", "12.500", "-0.010", "0.00", "Infinity", "0." + String(repeating: "7", count: 50)]
    try assertEqual(["100", "12.5", "-0.01", "0", nil, nil], decimals.map { Decimal(coreValue: $0.coreValue)?.description })
    for text in ["infinity", "-infinity", "0044-03-15T12:00:00Z BC", "1999-12-31T23:59:59.999999Z"] {
        try assertEqual(text.coreValue, Date(coreValue: text.coreValue)?.coreValue)
    }
}

@MainActor private func testListeners(_ cluster: Cluster) async throws {
    try cluster.runSql("INSERT INTO items (id, owner_id, title) SELECT n, 5, 'a' FROM generate_series(501, 540) AS n")
    let client = try await cluster.openClient(5)
    try await waitUntil(client.subscribe(Queries.Items())) { $0.status == .current }
    var (items, counts) = (QueryResult<Queries.Items.Row>(), QueryResult<Queries.ItemCount.Row>())
    // The consumer resumes in a later job than the listener.
    let (changes, change) = AsyncThrowingStream<Void, Error>.makeStream()
    let tasks = [
        Task { try await client.observe(Queries.Items()) { (items = $0, change.yield()).0 } },
        Task { try await client.observe(Queries.ItemCount()) { (counts = $0, change.yield()).0 } },
    ]
    try await waitUntil(changes) { items.status == .current && counts.status == .current }
    try await client.setOnline(false)
    for id in 541...550 {
        async let write = client.mutate(Mutations.CreateItem(id: id, title: "b"))
        repeat {
            try await waitUntil(changes) { true }
            try assertEqual(items.rows.count, counts.rows[0].itemCount.value)
        } while items.rows.last?.id != .known(id)
        _ = try await write
    }
    try await client.setOnline(true)
    try await client.waitForSync()
    for offset in 1...10 {
        try cluster.runSql(
            "UPDATE items SET counter = id * \(offset) % 11, owner_id = CASE WHEN id % (\(offset) + 1) = 0 THEN 0 ELSE 5 END WHERE id BETWEEN 501 AND 540")
        let expected = try cluster.runSql("SELECT id, counter FROM items WHERE owner_id = 5 ORDER BY counter, id")
        try await waitUntil(changes) { items.rows.map { "\($0.id.value!)|\($0.counter.value!)" }.joined(separator: "\n") == expected }
    }
    await client.close()
    for task in tasks { try assertEqual("closed", try await getErrorCode { try await task.value }) }
    try assertEqual(false, items.status == .current)
}

@MainActor private func testLargeSet(_ cluster: Cluster) async throws {
    try cluster.insertReadings(2, rowCount: 30_000)
    let client = try await cluster.openClient(2)
    let results = client.subscribe(Queries.AllReadings())
    try await waitUntil(client.downloads) { $0.contains { $0.query == "all_readings" && $0.storedRowCount > 0 } }
    try await waitUntil(results) { $0.status == .current && $0.rowCount == 30_000 }
    try assertEqual([29_999, 30_000], try await client.getPage(Queries.AllReadings(), offset: 29_998, limit: 5).rows.map(\.id.value))
    withExtendedLifetime(results) {}
    await client.close()
}

@MainActor private func testCancellation(_ cluster: Cluster) async throws {
    // No server can listen on port 0, so the client keeps connecting.
    let client = try await Client(storeURL: cluster.getStoreURL(3), urls: ["ws://127.0.0.1:0"], token: cluster.createToken(3), catalog: catalog)
    let (cancelled, closed) = (Task { try await client.waitForSync() }, Task { try await client.waitForSync() })
    try await waitUntil(client.status) { $0.lastError != nil }
    cancelled.cancel()
    guard case .failure(is CancellationError) = await cancelled.result else { throw TestFailure(message: "the wait was not cancelled") }
    await client.close()
    let code = try await getErrorCode { try await closed.value }
    try assertEqual(true, code == "closed" || code == "cannot_sync")
}

@MainActor private func testEncryption(_ cluster: Cluster) async throws {
    let (url, firstKey, secondKey) = (cluster.getStoreURL(4), Data(repeating: 1, count: 32), Data(repeating: 2, count: 32))
    let client = try await cluster.openClient(4, isOnline: false, key: firstKey)
    try await client.mutate(Mutations.CreateItem(id: 401, title: "A confidential title"))
    try assertEqual("store_in_use", try await getErrorCode { _ = try await cluster.openClient(4, key: firstKey) })
    await client.close()
    try assertEqual(nil, Data(contentsOf: url).range(of: Data("confidential".utf8)))
    try assertEqual("wrong_encryption_key", try await getErrorCode { _ = try await cluster.openClient(4, key: secondKey) })
    try await Client(storeURL: url, urls: cluster.urls, token: nil, encryptionKey: secondKey, previousEncryptionKey: firstKey).close()
    try assertEqual("store_has_writes", try await getErrorCode { try await Client.deleteStore(at: url, encryptionKey: secondKey) })
}

@MainActor private func testEditOfOldResult(_ cluster: Cluster) async throws {
    try cluster.runSql("INSERT INTO items (id, owner_id, title) VALUES (9401, 94, 'seed')")
    let client = try await cluster.openClient(94)
    let results = client.subscribe(Queries.Items())
    try await waitUntil(results) { $0.status == .current }
    try await client.setOnline(false)
    try await client.mutate(Mutations.RenameItem(title: "first", id: 9401, counter: 0))
    try await waitUntil(results) { $0.rows[0].counter == .known(1) }
    try cluster.runSql("UPDATE items SET title = 'office', counter = 1 WHERE id = 9401")
    try await client.setOnline(true)
    try await waitUntil(client.rejections) { !$0.isEmpty }
    try await client.mutate(Mutations.RenameItem(title: "second", id: 9401, counter: 1))
    try await client.waitForSync()
    try assertEqual(["no_row", "dependency_rejected"], try await waitUntil(client.rejections) { _ in true }.map(\.code))
    try await waitUntil(results) { $0.rows[0].title == .known("office") }
    let mutationId = try await client.mutate(Mutations.RenameItem(title: "third", id: 9401, counter: 1))
    try assertEqual(.applied, try await client.waitForVerdict(mutationId))
    await client.close()
}

@MainActor private func testQueuedResult(_ cluster: Cluster) async throws {
    let client = try await cluster.openClient(95, isOnline: false)
    let results = client.subscribe(Queries.Items())
    try await waitUntil(results) { $0.status == .loading }
    try await client.setOnline(true)
    try await waitUntil(client.subscribe(Queries.Items())) { $0.status == .current }
    let end = DispatchSemaphore(value: 0)
    let consumer = Task.detached {
        defer { end.signal() }
        try await client.setOnline(false)
        while try await client.getPage(Queries.Items(), offset: 0, limit: 1).status == .current {}
        var iterator = results.makeAsyncIterator()
        return try await iterator.next()?.status
    }
    // The main actor, which fills the stream, is busy while the result in it stops being current.
    func blockThread() { end.wait() }
    blockThread()
    guard case .stale = try await consumer.value else { throw TestFailure(message: "the queued result is not stale") }
    try await client.setOnline(true)
    try await waitUntil(results) { $0.status == .current }
    await client.close()
}
