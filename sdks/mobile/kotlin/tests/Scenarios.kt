package muster.tests

import com.google.gson.JsonElement
import com.google.gson.JsonObject
import kotlinx.coroutines.cancelChildren
import kotlinx.coroutines.coroutineScope
import kotlinx.coroutines.flow.StateFlow
import kotlinx.coroutines.flow.first
import kotlinx.coroutines.flow.stateIn
import kotlinx.coroutines.job
import muster.*
import uniffi.muster_mobile.CoreValue

/** Runs one scenario of `sdks/scenarios`. */
suspend fun runScenario(cluster: Cluster, scenario: JsonObject) = coroutineScope {
    val ownerId = scenario["owner_id"].asInt
    var client = cluster.openClient(ownerId)
    val results = mutableMapOf<String, StateFlow<QueryResult<String>>>()
    val preloads = mutableListOf<AutoCloseable>()
    suspend fun closeClient() {
        preloads.forEach { it.close() }
        coroutineContext.cancelChildren()
        coroutineContext.job.children.forEach { it.join() }
        client.close()
    }
    for (step in scenario["steps"].asJsonArray.map { it.asJsonObject }) {
        fun getText(name: String) = step[name].asString
        fun getList(name: String) = step[name].asJsonArray.map { it.asString }
        when (getText("op")) {
            "run_sql" -> cluster.runSql(getText("sql"))
            "subscribe" ->
                results[getText("query")] = client.subscribe(Query(getText("query"), mapOf(), ::formatRow)).stateIn(this)
            "preload" -> preloads.add(client.preloadQuery(Query(getText("query"), mapOf(), ::formatRow)))
            "set_online" -> client.setOnline(step["online"].asBoolean)
            "mutate" -> assertEquals(step["error"]?.asString, getErrorCode { client.mutate(createMutation(step)) })
            "run_transaction" -> assertEquals(step["error"]?.asString, getErrorCode {
                client.runTransaction(step["calls"].asJsonArray.map { createMutation(it.asJsonObject) })
            })
            "undo_write" -> assertEquals(step["error"]?.asString, getErrorCode { client.undoWrite(step["mutation_id"].asLong.toULong()) })
            "expect_verdict" -> {
                val verdict = client.waitForVerdict(step["mutation_id"].asLong.toULong())
                assertEquals(getText("verdict"), if (verdict is Verdict.Rejected) "rejected:${verdict.code}" else "$verdict".lowercase())
            }
            "restart_offline" -> {
                closeClient()
                client = cluster.openClient(ownerId, isOnline = false)
            }
            "expect_rows" -> results.getValue(getText("query")).first {
                it.status::class.java.simpleName.lowercase() == getText("status") && it.rows == getList("rows") &&
                    listFlags(it) == (if (step.has("flags")) getList("flags") else emptyList())
            }
            "expect_pending" -> client.status.first { it.pendingWriteCount.toInt() == step["count"].asInt }
            "expect_rejections" ->
                client.rejections.first { list -> list.map { "${it.mutation}:${it.code}" } == getList("rejections") }
            "acknowledge_rejections" -> client.rejections.first().forEach { client.acknowledgeRejection(it.mutationId) }
            "wait_for_sync" -> assertEquals(step["error"]?.asString, getErrorCode { client.waitForSync() })
            "add_attachment" -> assertEquals(getText("hash"), client.addAttachment(createContent(step["size"].asInt)).text)
            "remove_attachment" ->
                assertEquals(step["error"]?.asString, getErrorCode { client.removeAttachment(AttachmentHash(getText("hash"))) })
            "prefetch_attachment" -> client.prefetchAttachments(listOf(AttachmentHash(getText("hash"))))
            "expect_attachment" -> client.watchAttachment(AttachmentHash(getText("hash"))).first { it.state.name.lowercase() == getText("state") }
            "get_attachment" -> assertEquals(step["error"]?.asString, getErrorCode {
                val content = client.getAttachment(AttachmentHash(getText("hash")))
                check(content.contentEquals(createContent(step["size"].asInt))) { "the content differs" }
            })
            "expect_sql" -> assertEquals(getText("value"), cluster.runSql(getText("sql")))
            else -> error("unknown step $step")
        }
    }
    closeClient()
}

suspend fun getErrorCode(call: suspend () -> Unit): String? =
    try {
        call()
        null
    } catch (error: MusterException) {
        error.code
    }

private fun createContent(size: Int) = ByteArray(size) { (it % 251).toByte() }

private fun createMutation(call: JsonObject) =
    Mutation(call["mutation"].asString, call["args"].asJsonObject.entrySet().associate { it.key to encodeArgument(it.value) })

private fun encodeArgument(value: JsonElement): CoreValue = when {
    value.isJsonArray -> CoreValue.Elements(value.asJsonArray.map(::encodeArgument))
    value.asJsonPrimitive.isNumber -> Codecs.long.encode(value.asLong)
    else -> Codecs.text.encode(value.asString)
}

private fun listFlags(result: QueryResult<String>) = listOfNotNull(
    "incomplete".takeUnless { result.isComplete },
    "more_rows".takeIf { result.hasMoreRows },
    "awaiting_confirmation".takeIf { result.isAwaitingConfirmation },
)

private fun formatRow(row: Row) =
    row.columns.zip(row.values).joinToString("|", postfix = (if (row.isPending) "*" else "") + (if (row.hasUnknownRank) "?" else "")) { (column, value) ->
        when {
            column in row.predictedColumns -> "~"
            value is CoreValue.Integer -> value.value.toString()
            else -> Codecs.text.decode(value)
        }
    }
