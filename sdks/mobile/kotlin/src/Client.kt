package muster

import kotlinx.coroutines.Dispatchers
import kotlinx.coroutines.NonCancellable
import kotlinx.coroutines.channels.consumeEach
import kotlinx.coroutines.coroutineScope
import kotlinx.coroutines.currentCoroutineContext
import kotlinx.coroutines.ensureActive
import kotlinx.coroutines.flow.Flow
import kotlinx.coroutines.flow.catch
import kotlinx.coroutines.flow.distinctUntilChanged
import kotlinx.coroutines.flow.flow
import kotlinx.coroutines.flow.map
import kotlinx.coroutines.isActive
import kotlinx.coroutines.launch
import kotlinx.coroutines.withContext
import kotlinx.coroutines.withTimeoutOrNull
import uniffi.muster_mobile.Activity
import uniffi.muster_mobile.CoreCall
import uniffi.muster_mobile.CoreChange
import uniffi.muster_mobile.CoreClient
import uniffi.muster_mobile.CoreException
import uniffi.muster_mobile.CoreResult
import uniffi.muster_mobile.CoreValue
import uniffi.muster_mobile.Verdict as CoreVerdict
import uniffi.muster_mobile.openClient

typealias BlockedWrite = uniffi.muster_mobile.BlockedWrite
typealias ConnectionStatus = uniffi.muster_mobile.ConnectionStatus
typealias Download = uniffi.muster_mobile.Download
typealias PendingWrite = uniffi.muster_mobile.PendingWrite
typealias QueryStatus = uniffi.muster_mobile.QueryStatus
typealias Rejection = uniffi.muster_mobile.Rejection
typealias SyncStatus = uniffi.muster_mobile.SyncStatus

private const val STATUS_INTERVAL_MS = 1000L

/** `code` is stable, such as `store_in_use` or `invalid_arguments`. */
class MusterException(val code: String, message: String) : Exception(message)

open class Query<R>(val name: String, val arguments: Map<String, CoreValue>, val createRow: (Row) -> R)

open class Mutation(val name: String, val arguments: Map<String, CoreValue>)

/** The `mutation` of a pending or rejected write that [Client.runTransaction] has made. */
const val TRANSACTION_NAME = "\$transaction"

/** What has become of a write. */
sealed interface Verdict {
    data object Applied : Verdict

    /** `code` and `reason` are null once the rejection is acknowledged. */
    data class Rejected(val code: String?, val reason: String?) : Verdict

    data object Undone : Verdict
}

/** `rowCount` exceeds the size of `rows` for a page or a large set. Pages with equal `revision` fit together. */
data class QueryResult<R>(
    val status: QueryStatus,
    val rows: List<R>,
    val isComplete: Boolean,
    val rowCount: Long,
    val revision: ULong?,
    /** More rows match than the query's LIMIT allows. */
    val hasMoreRows: Boolean = false,
    /** The device cannot decide what one of its writes does to this result until it is confirmed. */
    val isAwaitingConfirmation: Boolean = false,
    /** The query is `Loading`, and the rows are those of the previous one. See [subscribeKeepingRows]. */
    val hasPreviousRows: Boolean = false,
)

/** One open store. After [close], calls and flows fail with the code `closed`. */
class Client private constructor(internal val core: CoreClient) {
    companion object {
        /**
         * Does not wait for the network. `catalog` comes from `muster generate`. `encryptionKey` is 32 random bytes, and
         * replaces `previousEncryptionKey` if the store has that.
         */
        suspend fun open(
            storePath: String,
            urls: List<String>,
            token: String?,
            catalog: String? = null,
            isOnline: Boolean = true,
            attachmentCacheSize: ULong? = null,
            encryptionKey: ByteArray? = null,
            previousEncryptionKey: ByteArray? = null,
        ): Client {
            // The opening cannot be interrupted, so a cancelled call waits for it, and releases the store.
            val client = withContext(NonCancellable) {
                Client(callCore { openClient(storePath, urls, token, catalog, isOnline, attachmentCacheSize, encryptionKey, previousEncryptionKey) })
            }
            if (!currentCoroutineContext().isActive) client.close()
            currentCoroutineContext().ensureActive()
            return client
        }

        /**
         * Deletes a store that is not open. Unless `discardWrites` is true, it fails with `store_has_writes` if the
         * store has an undecided write or an unacknowledged rejection.
         */
        suspend fun deleteStore(storePath: String, discardWrites: Boolean = false, encryptionKey: ByteArray? = null) =
            withContext(Dispatchers.IO) { callCore { uniffi.muster_mobile.deleteStore(storePath, discardWrites, encryptionKey) } }
    }

    /** Subscribed while it is collected. It starts with the stored result, and a slow collector gets the newest. */
    fun <R> subscribe(query: Query<R>): Flow<QueryResult<R>> = flow {
        callCore { core.subscribe(query.name, query.arguments) }.use { subscription ->
            ResultCollector(query, subscription).use { collector ->
                coroutineScope {
                    // The events end before the last results, which are no longer current.
                    launch { collector.publishResults(activity.catch { close(); throw it }) }
                    collector.results.consumeEach { (result, change) ->
                        core.markShown(change.result.notificationNumber)
                        emit(result.copy(status = change.expiration?.let(subscription::findExpiredStatus) ?: result.status))
                    }
                }
            }
        }
    }

    /** Keeps the query up to date, without converting its rows, until the result is closed or collected as garbage. */
    suspend fun preloadQuery(query: Query<*>): AutoCloseable = callCore { core.preloadQuery(query.name, query.arguments) }

    /** Returns the write's id once it is durable on the device. A cancelled call may still save it. */
    suspend fun mutate(mutation: Mutation): ULong = callCore { core.mutate(mutation.name, mutation.arguments, core.getBasis()) }

    /** Like [mutate], for one write whose `mutations` are shown, applied and rejected together. */
    suspend fun runTransaction(mutations: List<Mutation>): ULong =
        callCore { core.runTransaction(mutations.map { CoreCall(it.name, it.arguments) }, core.getBasis()) }

    /** Returns once the write has its verdict. It waits for a network, also while the client is set offline. */
    suspend fun waitForVerdict(mutationId: ULong): Verdict = when (val verdict = callCore { core.waitForVerdict(mutationId) }) {
        is CoreVerdict.Applied -> Verdict.Applied
        is CoreVerdict.Rejected -> Verdict.Rejected(verdict.code, verdict.reason).also { core.markShown(null) }
        is CoreVerdict.Undone -> Verdict.Undone
    }

    /** Takes a write back at once. It fails with `cannot_undo` if that may have been sent, or a later write is not undone. */
    suspend fun undoWrite(mutationId: ULong) = callCore { core.undoWrite(mutationId) }

    suspend fun <R> getPage(query: Query<R>, offset: Long, limit: Int): QueryResult<R> {
        require(offset >= 0 && limit >= 0) { "offset $offset and limit $limit must not be negative" }
        val page = callCore { core.getPage(query.name, query.arguments, offset.toULong(), limit.toULong()) }
        core.markShown(page.notificationNumber)
        return convertResult(query, page)
    }

    private val activity: Flow<Activity> = flow {
        var eventCount: ULong? = null
        while (true) {
            val activity = callCore { core.waitForActivity(eventCount) }
            eventCount = activity.eventCount
            emit(activity)
        }
    }

    val status: Flow<SyncStatus> = flow {
        var eventCount: ULong? = null
        while (true) {
            // The device has no event for a change of `lastError`.
            withTimeoutOrNull(STATUS_INTERVAL_MS) { eventCount = callCore { core.waitForActivity(eventCount) }.eventCount }
            emit(callCore { core.getStatus() })
        }
    }.distinctUntilChanged()

    /** The rejections that are not acknowledged, oldest first. */
    val rejections: Flow<List<Rejection>> = activity.map { callCore { core.getRejections() } }.distinctUntilChanged()

    /** The writes that have no verdict, oldest first. `blockedWrite` of the [status] says why the first one waits. */
    val pendingWrites: Flow<List<PendingWrite>> = activity.map { callCore { core.getPendingWrites() } }.distinctUntilChanged()

    /** The unfinished downloads of large sets, and the one that progressed last. */
    val downloads: Flow<List<Download>> = activity.map { it.downloads }.distinctUntilChanged()

    /**
     * Returns once no write, upload or download is left and each collected query is current. It waits for a network,
     * and fails with `cannot_sync` if only the application can make the device connect.
     */
    suspend fun waitForSync() = callCore { core.waitForSync() }

    suspend fun acknowledgeRejection(mutationId: ULong) = callCore { core.acknowledgeRejection(mutationId) }.also { core.markShown(null) }

    /** Asks the server to reject a pending write. It is still applied if an earlier push has reached the database. */
    suspend fun discardWrite(mutationId: ULong) = callCore { core.discardWrite(mutationId) }

    suspend fun setOnline(isOnline: Boolean) = callCore { core.setOnline(isOnline) }

    suspend fun setToken(token: String) = callCore { core.setToken(token) }

    /** Deletes the token and every row. Undecided writes and unacknowledged rejections wait for the next [setToken]. */
    suspend fun signOut() = callCore { core.signOut() }

    /** Returns when the store can be opened again. */
    suspend fun close() = withContext(NonCancellable) { core.closeStore() }
}

internal inline fun <T> callCore(call: () -> T): T =
    try {
        call()
    } catch (error: CoreException.Failed) {
        throw MusterException(error.code, error.reason)
    }

/** A row that neither changed nor moved stays the same object. */
internal fun <R> applyChange(query: Query<R>, previousRows: List<R>, change: CoreChange): QueryResult<R> {
    val result = convertResult(query, change.result)
    val removedIndexes = change.removedIndexes.toSet()
    val keptRows = previousRows.filterIndexed { index, _ -> index !in removedIndexes }.iterator()
    val rows = ArrayList<R>()
    for ((index, row) in change.insertedIndexes.zip(result.rows)) {
        while (rows.size < index) rows.add(keptRows.next())
        rows.add(row)
    }
    keptRows.forEach(rows::add)
    return result.copy(rows = rows)
}

private fun <R> convertResult(query: Query<R>, result: CoreResult): QueryResult<R> {
    val rows = result.rows.map {
        query.createRow(Row(it.key.toHexString(), it.isPending, result.columns, it.values, it.predictedColumns, result.typeFamilies, it.hasUnknownRank))
    }
    return QueryResult(
        result.status,
        rows,
        result.isComplete,
        result.rowCount.toLong(),
        result.revision,
        result.hasMoreRows,
        result.isAwaitingConfirmation,
    )
}
