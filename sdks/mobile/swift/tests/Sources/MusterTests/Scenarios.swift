import Foundation
import Muster

/// One of `sdks/scenarios`.
struct Scenario: Decodable {
    let name: String
    let owner_id: Int
    let steps: [Step]
}

struct Step: Decodable {
    let op: String
    let sql, query, mutation, error, status, value, hash, state, verdict: String?
    let mutation_id: UInt64?
    let calls: [TransactionCall]?
    let online: Bool?
    let count, size: Int?
    let rows, flags, rejections: [String]?
    let args: [String: Argument]?
}

struct TransactionCall: Decodable {
    let mutation: String
    let args: [String: Argument]
}

struct Argument: Decodable {
    let value: CoreValue

    init(from decoder: Decoder) throws {
        if let elements = try? [Argument](from: decoder) {
            value = .elements(values: elements.map(\.value))
        } else {
            value = try (try? Int(from: decoder))?.coreValue ?? String(from: decoder).coreValue
        }
    }
}

struct UntypedDefinition: Query, Mutation {
    struct Row: QueryRow { let sourceRow: Muster.Row }
    let call: Call
}

@MainActor func runScenario(_ cluster: Cluster, _ scenario: Scenario) async throws {
    var client = try await cluster.openClient(scenario.owner_id)
    var results: [String: AsyncThrowingStream<QueryResult<UntypedDefinition.Row>, Error>] = [:]
    var lastResults: [String: QueryResult<UntypedDefinition.Row>] = [:]
    var preloads: [any Sendable] = []
    for step in scenario.steps {
        let hash = AttachmentHash(step.hash ?? "")
        let content = Data((0..<(step.size ?? 0)).map { UInt8($0 % 251) })
        let errorCode = try await getErrorCode {
            switch step.op {
            case "run_sql": try cluster.runSql(step.sql!)
            case "subscribe":
                results[step.query!] = client.subscribe(UntypedDefinition(call: Call(step.query!)))
                lastResults[step.query!] = try await waitUntil(results[step.query!]!) { _ in true }
            case "preload": preloads.append(try await client.preloadQuery(UntypedDefinition(call: Call(step.query!))))
            case "set_online": try await client.setOnline(step.online!)
            case "mutate": try await client.mutate(UntypedDefinition(call: Call(step.mutation!, step.args!.mapValues(\.value))))
            case "run_transaction":
                try await client.runTransaction(step.calls!.map { UntypedDefinition(call: Call($0.mutation, $0.args.mapValues(\.value))) })
            case "undo_write": try await client.undoWrite(step.mutation_id!)
            case "expect_verdict":
                switch try await client.waitForVerdict(step.mutation_id!) {
                case .rejected(let code, _): try assertEqual(step.verdict, "rejected:\(code ?? "")")
                case let verdict: try assertEqual(step.verdict, "\(verdict)")
                }
            case "restart_offline":
                await client.close()
                client = try await cluster.openClient(scenario.owner_id, isOnline: false)
            case "expect_rows":
                while !matchesStep(lastResults[step.query!]!, step) {
                    lastResults[step.query!] = try await waitUntil(results[step.query!]!) { _ in true }
                }
            case "expect_pending": try await waitUntil(client.status) { $0.pendingWriteCount == step.count! }
            case "expect_rejections": try await waitUntil(client.rejections) { $0.map { "\($0.mutation):\($0.code)" } == step.rejections }
            case "acknowledge_rejections":
                for rejection in try await waitUntil(client.rejections, { _ in true }) { try await client.acknowledgeRejection(rejection.mutationId) }
            case "wait_for_sync": try await client.waitForSync()
            case "add_attachment": try assertEqual(hash, try await client.addAttachment(content))
            case "remove_attachment": try await client.removeAttachment(hash)
            case "prefetch_attachment": try await client.prefetchAttachments([hash])
            case "expect_attachment":
                let state = step.state!.replacingOccurrences(of: "_", with: "")
                try await waitUntil(client.watchAttachment(hash)) { "\($0.state)".lowercased() == state }
            case "get_attachment": try assertEqual(content, try await client.getAttachment(hash))
            case "expect_sql": try assertEqual(step.value, cluster.runSql(step.sql!))
            default: throw TestFailure(message: "unknown step \(step.op)")
            }
        }
        try assertEqual(step.error, errorCode)
    }
    await client.close()
}

private func matchesStep(_ result: QueryResult<UntypedDefinition.Row>, _ step: Step) -> Bool {
    let flags = [("incomplete", !result.isComplete), ("more_rows", result.hasMoreRows), ("awaiting_confirmation", result.isAwaitingConfirmation)]
    return "\(result.status)".hasPrefix(step.status!) && result.rows.map { formatRow($0.sourceRow) } == step.rows
        && flags.filter(\.1).map(\.0) == step.flags ?? []
}

private func formatRow(_ row: Row) -> String {
    let values = zip(row.columns, row.values).map { column, value in
        row.predictedColumns.contains(column) ? "~" : String(coreValue: value) ?? Int(coreValue: value).map(String.init) ?? "\(value)"
    }
    return values.joined(separator: "|") + (row.isPending ? "*" : "") + (row.hasUnknownRank ? "?" : "")
}
