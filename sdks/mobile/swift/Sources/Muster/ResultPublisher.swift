import MusterCore

/// Gives the listeners of one client all results that changed together, in one job of the main actor.
@MainActor final class ResultPublisher {
    private struct Listener {
        let subscription: CoreSubscription
        let handleChange: (CoreChange) -> Void
        let end: AsyncThrowingStream<Never, Error>.Continuation
    }

    private var listeners: [ObjectIdentifier: Listener] = [:]
    private var isClosed = false
    private let signal: AsyncStream<Void>.Continuation

    nonisolated init(core: CoreClient) {
        let (signals, signal) = AsyncStream<Void>.makeStream(bufferingPolicy: .bufferingNewest(1))
        self.signal = signal
        Task {
            var eventCount: UInt64?
            while let activity = try? await core.waitForActivity(eventCount: eventCount) {
                eventCount = activity.eventCount
                signal.yield()
            }
            // The events end before the last results, which are no longer current.
            await core.closeStore()
            signal.yield()
            signal.finish()
        }
        Task { await publishResults(signals) }
    }

    /// Returns when its task is cancelled, and fails when the client closes.
    func listen(to subscription: CoreSubscription, _ handleChange: @escaping (CoreChange) -> Void) async throws {
        if isClosed { throw MusterError.closed }
        let (id, (ending, end)) = (ObjectIdentifier(subscription), AsyncThrowingStream<Never, Error>.makeStream())
        listeners[id] = Listener(subscription: subscription, handleChange: handleChange, end: end)
        defer { listeners[id] = nil }
        signal.yield()
        for try await _ in ending {}
    }

    private func publishResults(_ signals: AsyncStream<Void>) async {
        for await _ in signals {
            let subscriptions = listeners.values.map(\.subscription)
            guard let changes = try? await takeChanges(subscriptions: subscriptions) else { break }
            for case (let subscription, let change?) in zip(subscriptions, changes) {
                listeners[ObjectIdentifier(subscription)]?.handleChange(change)
            }
        }
        isClosed = true
        listeners.values.forEach { $0.end.finish(throwing: MusterError.closed) }
    }
}
