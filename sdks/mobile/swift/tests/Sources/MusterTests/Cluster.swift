import Foundation
import Muster

struct TestFailure: Error { let message: String }

func assertEqual<Value: Equatable>(_ expected: Value, _ actual: Value, file: String = #fileID, line: Int = #line) throws {
    if expected != actual { throw TestFailure(message: "\(file):\(line): expected \(expected), got \(actual)") }
}

@MainActor func getErrorCode(_ call: () async throws -> Void) async throws -> String? {
    do {
        try await call()
        return nil
    } catch let error as MusterError {
        return error.code
    }
}

@discardableResult @MainActor
func waitUntil<Element: Sendable>(_ stream: AsyncThrowingStream<Element, Error>, _ condition: (Element) -> Bool) async throws -> Element {
    for try await element in stream where condition(element) { return element }
    throw TestFailure(message: "the stream has ended")
}

/// The running `muster dev` whose data is in `directory`.
struct Cluster {
    private struct Description: Decodable {
        struct Node: Decodable { let url: String }
        let nodes: [Node]
        let database_urls: [String]
    }

    private let program: String, psql: String, directory: String, description: Description
    var urls: [String] { description.nodes.map(\.url) }

    init(program: String, psql: String, directory: String) throws {
        (self.program, self.psql, self.directory) = (program, psql, directory)
        description = try JSONDecoder().decode(Description.self, from: Data(contentsOf: URL(fileURLWithPath: "\(directory)/cluster.json")))
    }

    @discardableResult func runSql(_ sql: String) throws -> String { try runProgram(psql, "-XAt", "-c", sql, description.database_urls[0]) }

    func createToken(_ ownerId: Int) throws -> String {
        try runProgram(program, "token", "--data-directory=\(directory)", "--subject=\(ownerId)", "--claim=owner_id=\(ownerId)")
    }

    func getStoreURL(_ ownerId: Int, name: String = "store") -> URL { URL(fileURLWithPath: "\(directory)/\(name)-\(ownerId)") }

    func openClient(_ ownerId: Int, isOnline: Bool = true, name: String = "store", key: Data? = nil) async throws -> Client {
        try await Client(
            storeURL: getStoreURL(ownerId, name: name), urls: urls, token: createToken(ownerId), catalog: catalog, isOnline: isOnline, encryptionKey: key)
    }

    func insertReadings(_ ownerId: Int, rowCount: Int) throws {
        try runSql(
            "INSERT INTO readings SELECT n, \(ownerId), n / 10, date '2030-01-01' + n % 1000, n * 7919::bigint % 100000 / 10.0, "
                + "'Checked ' || md5(n::text) FROM generate_series(1, \(rowCount)) AS n")
    }
}

/// It uses `popen`, because Foundation's `Process` waits through the caller's run loop, which runs other jobs of the main actor.
private func runProgram(_ words: String...) throws -> String {
    let command = words.map { "'" + $0.replacingOccurrences(of: "'", with: #"'\''"#) + "'" }.joined(separator: " ")
    guard let pipe = popen(command, "r") else { throw TestFailure(message: "cannot start \(command)") }
    let output = try FileHandle(fileDescriptor: fileno(pipe)).readToEnd() ?? Data()
    guard pclose(pipe) == 0 else { throw TestFailure(message: "\(command) failed") }
    return String(decoding: output, as: UTF8.self).trimmingCharacters(in: .newlines)
}
