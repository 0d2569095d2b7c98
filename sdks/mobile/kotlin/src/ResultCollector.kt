package muster

import java.util.WeakHashMap
import kotlin.coroutines.ContinuationInterceptor
import kotlinx.coroutines.Dispatchers
import kotlinx.coroutines.NonCancellable
import kotlinx.coroutines.channels.Channel
import kotlinx.coroutines.currentCoroutineContext
import kotlinx.coroutines.flow.Flow
import kotlinx.coroutines.sync.Mutex
import kotlinx.coroutines.sync.withLock
import kotlinx.coroutines.withContext
import kotlinx.coroutines.yield
import uniffi.muster_mobile.CoreChange
import uniffi.muster_mobile.CoreSubscription
import uniffi.muster_mobile.takeChanges

/** One collection of a query's flow. */
internal class ResultCollector<R>(private val query: Query<R>, val subscription: CoreSubscription) {
    /** Each result has the change that has led to it. */
    val results = Channel<Pair<QueryResult<R>, CoreChange>>(Channel.CONFLATED)
    private var rows = emptyList<R>()
    private lateinit var group: CollectorGroup

    /** The subscription is read only while `block` runs. */
    suspend fun use(block: suspend (ResultCollector<R>) -> Unit) {
        val dispatcher = currentCoroutineContext()[ContinuationInterceptor]
        group = synchronized(groups) { groups.getOrPut(dispatcher, ::CollectorGroup) }
        group.mutex.withLock { group.collectors.add(this) }
        try {
            block(this)
        } finally {
            withContext(NonCancellable) { group.mutex.withLock { group.collectors.remove(this@ResultCollector) } }
        }
    }

    /** If `events` fails, [results] ends with the last result and that error. */
    suspend fun publishResults(events: Flow<*>) {
        try {
            events.collect { group.publishResults() }
        } catch (error: MusterException) {
            group.publishResults()
            results.close(error)
        }
    }

    /** Returns the function that sends the changed result. An exception of `createRow` ends only this flow. */
    fun prepareResult(change: CoreChange): () -> Unit {
        val result = runCatching { applyChange(query, rows, change) }.getOrElse { error -> return { results.close(error) } }
        rows = result.rows
        return { results.trySend(result to change) }
    }
}

/**
 * The collectors of one dispatcher. One task of it resumes them all, so that on a single thread nothing runs between
 * them, and `combine` gets their results together.
 */
private class CollectorGroup {
    val mutex = Mutex()
    val collectors = ArrayList<ResultCollector<*>>()

    // A change that is taken must also reach the other collectors.
    suspend fun publishResults() = mutex.withLock {
        withContext(NonCancellable) {
            // A large result must not be converted on the collectors' thread, which may draw the screen.
            val senders = withContext(Dispatchers.Default) {
                val changes = callCore { takeChanges(collectors.map { it.subscription }) }
                collectors.zip(changes) { collector, change -> change?.let(collector::prepareResult) }
            }
            // `combine` yields after each result, and its collectors must all wait again before any gets the next.
            // The first yield leaves the task of the previous results. The second follows all that this task queued.
            repeat(2) { yield() }
            // An immediate dispatcher would resume each collector inside its send. This event loop queues them.
            withContext(Dispatchers.Unconfined) { senders.forEach { it?.invoke() } }
        }
    }
}

private val groups = WeakHashMap<ContinuationInterceptor?, CollectorGroup>()
