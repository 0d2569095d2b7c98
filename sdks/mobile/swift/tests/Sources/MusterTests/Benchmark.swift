import Foundation
import Muster

@MainActor private func measureMilliseconds(_ action: () async throws -> Void) async throws -> Double {
    let start = ContinuousClock.now
    try await action()
    return start.duration(to: .now) / .milliseconds(1)
}

/// The writes and the download of `crates/cli/tests/cli/sdk_benchmark.rs`.
@MainActor func runBenchmark(_ cluster: Cluster) async throws {
    let key = ProcessInfo.processInfo.environment["MUSTER_BENCHMARK_ENCRYPTED"].map { _ in Data(repeating: 1, count: 32) }
    try cluster.runSql("INSERT INTO items (id, owner_id, title) SELECT n, 1, md5(n::text) FROM generate_series(1, 200) AS n")
    try cluster.insertReadings(1, rowCount: 1_000_000)
    // The node builds the set for this device, which is not timed.
    let first = try await cluster.openClient(1, name: "first")
    try await waitUntil(first.subscribe(Queries.AllReadings())) { $0.status == .current }
    await first.close()

    let client = try await cluster.openClient(1, key: key)
    let items = client.subscribe(Queries.Items())
    try await waitUntil(items) { $0.status == .current }
    try await client.setOnline(false)
    var writeTimes: [Double] = []
    for count in 1...500 {
        let start = ContinuousClock.now
        async let write = client.mutate(Mutations.IncrementCounter(id: 1))
        try await waitUntil(items) { $0.rows.last?.counter.value == count }
        writeTimes.append(start.duration(to: .now) / .milliseconds(1))
        _ = try await write
    }
    print(String(format: "swift write to result: median %.2f ms", writeTimes.sorted()[250]))
    try await client.setOnline(true)
    try await client.waitForSync()
    let downloadTime = try await measureMilliseconds {
        try await waitUntil(client.subscribe(Queries.AllReadings())) { $0.status == .current && $0.rowCount == 1_000_000 }
    }
    print(String(format: "swift million-row download: %.0f ms", downloadTime))
    await client.close()
}
