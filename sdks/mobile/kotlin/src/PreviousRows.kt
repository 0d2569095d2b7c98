package muster

import kotlinx.coroutines.Job
import kotlinx.coroutines.flow.Flow
import kotlinx.coroutines.flow.channelFlow
import kotlinx.coroutines.flow.conflate
import kotlinx.coroutines.launch
import kotlinx.coroutines.sync.Mutex
import kotlinx.coroutines.sync.withLock
import uniffi.muster_mobile.QueryStatus.Loading

/**
 * The results of the newest of `queries`. While that is `Loading`, the previous query stays subscribed, and the result
 * has its rows.
 */
fun <R> Client.subscribeKeepingRows(queries: Flow<Query<R>>): Flow<QueryResult<R>> = channelFlow {
    val mutex = Mutex()
    var newest: Job? = null
    var shown: Pair<Job, QueryResult<R>>? = null
    suspend fun receiveResult(job: Job, result: QueryResult<R>) = mutex.withLock {
        val previous = shown
        val isShown = job == previous?.first
        if (!isShown && job != newest) return@withLock
        if (isShown || result.status != Loading) {
            if (!isShown) previous?.first?.cancel()
            shown = job to result
        }
        val (source, rows) = shown ?: (job to result)
        send(if (source == newest) rows else rows.copy(status = Loading, isComplete = false, hasPreviousRows = true))
    }
    queries.collect { query ->
        mutex.withLock {
            newest?.takeIf { it != shown?.first }?.cancel()
            newest = launch { subscribe(query).collect { receiveResult(coroutineContext[Job]!!, it) } }
        }
    }
}.conflate()
