import Foundation
import MusterCore

public typealias BlockedWrite = MusterCore.BlockedWrite
public typealias ConnectionStatus = MusterCore.ConnectionStatus
public typealias Download = MusterCore.Download
public typealias PendingWrite = MusterCore.PendingWrite
public typealias QueryStatus = MusterCore.QueryStatus
public typealias Rejection = MusterCore.Rejection
public typealias SyncStatus = MusterCore.SyncStatus
public typealias Verdict = MusterCore.Verdict

/// One open store. After ``close()``, calls and streams fail with the code `closed`.
public final class Client: Sendable {
    let core: CoreClient
    private let publisher: ResultPublisher

    /// Does not wait for the network. `catalog` comes from `muster generate`. `encryptionKey` is 32 random bytes, and
    /// replaces `previousEncryptionKey` if the store has that.
    public init(
        storeURL: URL, urls: [String], token: String?, catalog: String? = nil, isOnline: Bool = true,
        attachmentCacheSize: UInt64? = nil, encryptionKey: Data? = nil, previousEncryptionKey: Data? = nil
    ) async throws {
        observeSystemEvents()
        core = try await callCore {
            try await openClient(
                storePath: storeURL.path, urls: urls, token: token, catalogJson: catalog, isOnline: isOnline,
                attachmentCacheSize: attachmentCacheSize, encryptionKey: encryptionKey, previousEncryptionKey: previousEncryptionKey)
        }
        publisher = ResultPublisher(core: core)
    }

    /// Deletes a store that is not open. Unless `discardWrites` is true, it fails with `store_has_writes` if the store
    /// has an undecided write or an unacknowledged rejection.
    public static func deleteStore(at storeURL: URL, discardWrites: Bool = false, encryptionKey: Data? = nil) async throws {
        try await callCore { try MusterCore.deleteStore(storePath: storeURL.path, discardsWrites: discardWrites, encryptionKey: encryptionKey) }
    }

    /// Calls `listener` with the stored result and each later one, until the task is cancelled. The listeners of
    /// results that change together run in one job of the main actor, so a screen shows no mixed state.
    @MainActor public func observe<Definition: Query>(
        _ query: Definition, _ listener: @escaping @MainActor (QueryResult<Definition.Row>) -> Void
    ) async throws {
        try await observeDeliveries(query) { deliverResult in listener(deliverResult()) }
    }

    /// Call it as the application gets the result, which then counts as shown, and has the status of that time.
    private typealias Delivery<Element: QueryRow> = @Sendable () -> QueryResult<Element>

    @MainActor private func observeDeliveries<Definition: Query>(
        _ query: Definition, _ listener: @escaping @MainActor (@escaping Delivery<Definition.Row>) -> Void
    ) async throws {
        let subscription = try await waitForCore { try await self.core.subscribe(name: query.call.name, arguments: query.call.arguments) }
        var result = QueryResult<Definition.Row>()
        try await publisher.listen(to: subscription) { change in
            result.apply(change)
            listener { [result, core = self.core, weak subscription, number = change.result.notificationNumber, expiration = change.expiration] in
                core.markShown(notificationNumber: number)
                var result = result
                result.status = expiration.flatMap { subscription?.findExpiredStatus(expiration: $0) } ?? result.status
                return result
            }
        }
    }

    /// The results of ``observe(_:_:)``, of which a slow consumer gets the newest. Two streams do not change together.
    public func subscribe<Definition: Query>(_ query: Definition) -> AsyncThrowingStream<QueryResult<Definition.Row>, Error> {
        let deliveries: AsyncThrowingStream<Delivery<Definition.Row>, Error> = createStream { deliveries in
            try await self.observeDeliveries(query) { deliveries.yield($0) }
        }
        return AsyncThrowingStream {
            var iterator = deliveries.makeAsyncIterator()
            return try await iterator.next()?()
        }
    }

    /// Keeps the query up to date, without converting its rows, until the returned object is released.
    public func preloadQuery(_ query: some Query) async throws -> any Sendable {
        try await callCore { try await core.preloadQuery(name: query.call.name, arguments: query.call.arguments) }
    }

    /// Returns the write's id once it is durable on the device. Cancellation does not stop it.
    /// It starts on the caller's actor, so that no newer result reaches that in between.
    @discardableResult public func mutate(_ mutation: some Mutation, isolation: isolated (any Actor)? = #isolation) async throws -> UInt64 {
        let basis = core.getBasis()
        return try await callCore { try await core.mutate(name: mutation.call.name, arguments: mutation.call.arguments, basis: basis) }
    }

    /// Like ``mutate(_:isolation:)``, for one write whose `mutations` are shown, applied and rejected together.
    @discardableResult public func runTransaction(_ mutations: [any Mutation], isolation: isolated (any Actor)? = #isolation) async throws -> UInt64 {
        let basis = core.getBasis()
        let calls = mutations.map { CoreCall(name: $0.call.name, arguments: $0.call.arguments) }
        return try await callCore { try await core.runTransaction(calls: calls, basis: basis) }
    }

    /// Returns once the write has its verdict. It waits for a network until it is cancelled.
    public func waitForVerdict(_ mutationId: UInt64) async throws -> Verdict {
        let verdict = try await waitForCore { try await self.core.waitForVerdict(mutationId: mutationId) }
        if case .rejected = verdict { core.markShown(notificationNumber: nil) }
        return verdict
    }

    /// Takes a write back at once. It fails with `cannot_undo` if that may have been sent, or a later write is not undone.
    public func undoWrite(_ mutationId: UInt64) async throws {
        try await callCore { try await core.undoWrite(mutationId: mutationId) }
    }

    public func getPage<Definition: Query>(_ query: Definition, offset: UInt64, limit: UInt64) async throws -> QueryResult<Definition.Row> {
        let page = try await callCore { try await core.getPage(name: query.call.name, arguments: query.call.arguments, offset: offset, limit: limit) }
        core.markShown(notificationNumber: page.notificationNumber)
        return QueryResult(page)
    }

    public var status: AsyncThrowingStream<SyncStatus, Error> { watchValue(isPolled: true) { _ in try await self.core.getStatus() } }

    /// The rejections that are not acknowledged, oldest first.
    public var rejections: AsyncThrowingStream<[Rejection], Error> { watchValue { _ in try await self.core.getRejections() } }

    /// The writes that have no verdict, oldest first. `blockedWrite` of the ``status`` says why the first one waits.
    public var pendingWrites: AsyncThrowingStream<[PendingWrite], Error> { watchValue { _ in try await self.core.getPendingWrites() } }

    /// The unfinished downloads of large sets, and the one that progressed last.
    public var downloads: AsyncThrowingStream<[Download], Error> { watchValue { $0.downloads } }

    /// Returns once no write, upload or download is left and each observed query is current. It waits for a network
    /// until it is cancelled, and fails with `cannot_sync` if only the application can make the device connect.
    public func waitForSync() async throws {
        try await waitForCore { try await self.core.waitForSync() }
    }

    public func acknowledgeRejection(_ mutationId: UInt64) async throws {
        try await callCore { try await core.acknowledgeRejection(mutationId: mutationId) }
        core.markShown(notificationNumber: nil)
    }

    /// Asks the server to reject a pending write. It is still applied if an earlier push has reached the database.
    public func discardWrite(_ mutationId: UInt64) async throws {
        try await callCore { try await core.discardWrite(mutationId: mutationId) }
    }

    public func setOnline(_ isOnline: Bool) async throws {
        try await callCore { try await core.setOnline(isOnline: isOnline) }
    }

    public func setToken(_ token: String) async throws {
        try await callCore { try await core.setToken(token: token) }
    }

    /// Deletes the token and every row. Undecided writes and unacknowledged rejections wait for the next ``setToken(_:)``.
    public func signOut() async throws {
        try await callCore { try await core.signOut() }
    }

    /// Returns when the store can be opened again.
    public func close() async {
        await core.closeStore()
    }

    /// Reads the value after each event, or with `isPolled` each second too, and yields it if it has changed.
    func watchValue<Value: Equatable & Sendable>(
        isPolled: Bool = false, _ read: @escaping @Sendable (Activity) async throws -> Value
    ) -> AsyncThrowingStream<Value, Error> {
        createStream { values in
            var (eventCount, previous): (UInt64?, Value?)
            while !Task.isCancelled {
                let activity = try await callCore { [eventCount] in try await self.core.pollActivity(eventCount: eventCount) }
                if activity.eventCount == eventCount && !isPolled { continue }
                let value = try await callCore { try await read(activity) }
                if value != previous { values.yield(value) }
                (eventCount, previous) = (activity.eventCount, value)
            }
        }
    }
}
