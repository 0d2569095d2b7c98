import Foundation
import MusterCore

public typealias AttachmentState = MusterCore.AttachmentState
public typealias AttachmentStatus = MusterCore.AttachmentStatus

private let chunkSize = 256 << 10

/// `blake3:` and the 64 hexadecimal digits of a file's hash.
public struct AttachmentHash: ColumnValue {
    public let text: String

    public init(_ text: String) { self.text = text }

    public init?(coreValue: CoreValue) {
        guard let text = String(coreValue: coreValue) else { return nil }
        self.text = text
    }

    public var coreValue: CoreValue { text.coreValue }
}

extension Client {
    /// Returns once the bytes are durable on the device. A write that names the hash starts the upload.
    public func addAttachment(_ content: Data) async throws -> AttachmentHash {
        var rest = content
        return try await addAttachment(size: UInt64(content.count)) {
            defer { rest = rest.dropFirst(chunkSize) }
            return rest.prefix(chunkSize)
        }
    }

    /// Copies the file a chunk at a time. The caller may delete it afterwards.
    public func addAttachment(contentsOf fileURL: URL) async throws -> AttachmentHash {
        let file = try FileHandle(forReadingFrom: fileURL)
        let size = try file.seekToEnd()
        try file.seek(toOffset: 0)
        return try await addAttachment(size: size) { try file.read(upToCount: chunkSize) ?? Data() }
    }

    /// Downloads the file if necessary, so it waits while the device is offline. It fails with `attachment_not_uploaded`
    /// or `attachment_denied` if the node says so.
    public func getAttachment(_ hash: AttachmentHash) async throws -> Data {
        var content = Data()
        try await readAttachment(hash) { content += $0 }
        return content
    }

    /// Like ``getAttachment(_:)``, with only one chunk in memory.
    public func readAttachment(_ hash: AttachmentHash, _ handleChunk: (Data) throws -> Void) async throws {
        var offset: UInt64 = 0
        while true {
            let bytes = try await waitForCore { [offset] in try await self.core.readAttachment(hash: hash.text, offset: offset) }
            if bytes.isEmpty { return }
            try handleChunk(bytes)
            offset += UInt64(bytes.count)
        }
    }

    /// The file's state and progress. It starts no download.
    public func watchAttachment(_ hash: AttachmentHash) -> AsyncThrowingStream<AttachmentStatus, Error> {
        watchValue { _ in try await self.core.waitForAttachmentChange(hash: hash.text, previous: nil) }
    }

    /// Downloads the files in the background, as far as the cache has room. It returns at once.
    public func prefetchAttachments(_ hashes: [AttachmentHash]) async throws {
        try await callCore { try await core.prefetchAttachments(hashes: hashes.map(\.text)) }
    }

    /// Stops the file's download, and deletes the device's copy. It fails with `attachment_in_use` if a write needs that.
    public func removeAttachment(_ hash: AttachmentHash) async throws {
        try await callCore { try await core.removeAttachment(hash: hash.text) }
    }

    private func addAttachment(size: UInt64, _ readChunk: () throws -> Data) async throws -> AttachmentHash {
        try await callCore { try checkAttachmentSize(size: size) }
        let draft = core.createAttachmentDraft()
        while case let bytes = try readChunk(), !bytes.isEmpty {
            try Task.checkCancellation()
            try await callCore { try await draft.appendBytes(bytes: bytes) }
        }
        return AttachmentHash(try await callCore { try await draft.finish() })
    }
}
