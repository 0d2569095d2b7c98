import Foundation
import MusterCore

public struct MusterError: LocalizedError, Hashable {
    /// It is stable, such as `store_in_use` or `invalid_arguments`.
    public let code: String
    public let message: String

    public var errorDescription: String? { message }

    static let closed = MusterError(code: "closed", message: "the client is closed")
}

func callCore<Value: Sendable>(_ call: @Sendable () async throws -> Value) async throws -> Value {
    do {
        return try await call()
    } catch CoreError.Failed(let code, let reason) {
        throw MusterError(code: code, message: reason)
    }
}

/// For a call that can wait without limit. UniFFI cannot cancel it, so it continues until the client closes.
func waitForCore<Value: Sendable>(_ call: @escaping @Sendable () async throws -> Value) async throws -> Value {
    for try await value in createStream({ $0.yield(try await callCore(call)) }) { return value }
    throw CancellationError()
}

/// A slow consumer gets the newest element. The task of `produce` is cancelled when the consumer stops.
func createStream<Element: Sendable>(
    _ produce: @escaping @Sendable (AsyncThrowingStream<Element, Error>.Continuation) async throws -> Void
) -> AsyncThrowingStream<Element, Error> {
    AsyncThrowingStream(bufferingPolicy: .bufferingNewest(1)) { continuation in
        let task = Task {
            do {
                try await produce(continuation)
                continuation.finish()
            } catch {
                continuation.finish(throwing: error)
            }
        }
        continuation.onTermination = { _ in task.cancel() }
    }
}
