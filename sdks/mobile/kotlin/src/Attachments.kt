package muster

import java.io.ByteArrayOutputStream
import java.io.File
import java.io.InputStream
import java.io.OutputStream
import kotlinx.coroutines.Dispatchers
import kotlinx.coroutines.flow.Flow
import kotlinx.coroutines.flow.flow
import kotlinx.coroutines.withContext
import uniffi.muster_mobile.checkAttachmentSize

typealias AttachmentState = uniffi.muster_mobile.AttachmentState
typealias AttachmentStatus = uniffi.muster_mobile.AttachmentStatus

private const val CHUNK_SIZE = 256 shl 10

/** `blake3:` and the 64 hexadecimal digits of a file's hash. */
data class AttachmentHash(val text: String) {
    override fun toString() = text
}

/** Returns once the bytes are durable on the device. A write that names the hash starts the upload. It does not close [content]. */
suspend fun Client.addAttachment(content: InputStream): AttachmentHash = withContext(Dispatchers.IO) {
    core.createAttachmentDraft().use { draft ->
        val buffer = ByteArray(CHUNK_SIZE)
        while (true) {
            val size = content.read(buffer)
            if (size < 0) break
            callCore { draft.appendBytes(buffer.copyOf(size)) }
        }
        AttachmentHash(callCore { draft.finish() })
    }
}

suspend fun Client.addAttachment(content: ByteArray): AttachmentHash = addAttachment(content.inputStream())

/** Copies [file], which the caller may delete afterwards. */
suspend fun Client.addAttachment(file: File): AttachmentHash = withContext(Dispatchers.IO) {
    callCore { checkAttachmentSize(file.length().toULong()) }
    file.inputStream().use { addAttachment(it) }
}

/**
 * Downloads the file if necessary, so it waits while the device is offline. It fails with `attachment_not_uploaded`
 * or `attachment_denied` if the node says so.
 */
suspend fun Client.getAttachment(hash: AttachmentHash): ByteArray =
    ByteArrayOutputStream().also { copyAttachment(hash, it) }.toByteArray()

/** Like [getAttachment], with only one chunk in memory. */
suspend fun Client.copyAttachment(hash: AttachmentHash, destination: OutputStream): Unit = withContext(Dispatchers.IO) {
    var offset = 0UL
    do {
        val bytes = callCore { core.readAttachment(hash.text, offset) }
        destination.write(bytes)
        offset += bytes.size.toULong()
    } while (bytes.isNotEmpty())
}

/** The file's state and progress. Collecting it starts no download. */
fun Client.watchAttachment(hash: AttachmentHash): Flow<AttachmentStatus> = flow {
    var previous: AttachmentStatus? = null
    while (true) {
        val status = callCore { core.waitForAttachmentChange(hash.text, previous) }
        previous = status
        emit(status)
    }
}

/** Downloads the files in the background, as far as the cache has room. It returns at once. */
suspend fun Client.prefetchAttachments(hashes: Collection<AttachmentHash>) =
    callCore { core.prefetchAttachments(hashes.map { it.text }) }

/** Stops the file's download, and deletes the device's copy. It fails with `attachment_in_use` if a write needs that. */
suspend fun Client.removeAttachment(hash: AttachmentHash) = callCore { core.removeAttachment(hash.text) }
