package muster.tests

import com.google.gson.JsonParser
import java.io.File
import kotlinx.coroutines.flow.first
import muster.Client
import muster.generated.catalog

/** The running `muster dev` whose data is in `directory`. */
class Cluster(private val program: String, private val psql: String, private val directory: String) {
    private val description = JsonParser.parseString(File(directory, "cluster.json").readText()).asJsonObject
    val urls = description["nodes"].asJsonArray.map { it.asJsonObject["url"].asString }

    fun runSql(sql: String) = runProgram(psql, "-XAt", "-c", sql, description["database_urls"].asJsonArray[0].asString)

    fun createToken(ownerId: Int) =
        runProgram(program, "token", "--data-directory=$directory", "--subject=$ownerId", "--claim=owner_id=$ownerId")

    suspend fun openClient(ownerId: Int, isOnline: Boolean = true, token: String = createToken(ownerId), name: String = "store") =
        Client.open(getStorePath(ownerId, name), urls, token, catalog, isOnline, encryptionKey = benchmarkKey)

    private val benchmarkKey = System.getenv("MUSTER_BENCHMARK_ENCRYPTED")?.let { ByteArray(32) { 1 } }

    fun getStorePath(ownerId: Int, name: String = "store") = "$directory/$name-$ownerId"

    fun insertReadings(ownerId: Int, rowCount: Int) = runSql(
        "INSERT INTO readings SELECT n, $ownerId, n / 10, date '2030-01-01' + n % 1000, n * 7919::bigint % 100000 / 10.0, " +
            "'Checked ' || md5(n::text) FROM generate_series(1, $rowCount) AS n",
    )
}

private fun runProgram(vararg command: String): String {
    val process = ProcessBuilder(*command).redirectError(ProcessBuilder.Redirect.INHERIT).start()
    val output = process.inputStream.bufferedReader().readText().trim()
    check(process.waitFor() == 0) { "${command.first()} failed" }
    return output
}

suspend fun Client.waitUntilSettled() = status.first { it.pendingWriteCount == 0UL }

fun assertEquals(expected: Any?, actual: Any?) = check(expected == actual) { "expected $expected, got $actual" }
