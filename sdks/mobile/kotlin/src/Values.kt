package muster

import java.math.BigDecimal
import java.time.Instant
import java.time.OffsetDateTime
import java.time.ZoneOffset
import java.util.UUID
import uniffi.muster_mobile.CoreValue

/** A column's value. SQL NULL is `Known(null)`. */
sealed interface Cell<out T> {
    data class Known<T>(val value: T) : Cell<T>

    /**
     * A pending write set it to something that only the database can compute, or the row is from a version of the
     * query that has no column of this name and type, or it is a `numeric` that `BigDecimal` cannot hold.
     */
    data object Unknown : Cell<Nothing>

    fun getOrNull(): T? = (this as? Known)?.value
}

/** A value of a PostgreSQL enumerated type. */
interface Labeled {
    val label: String

    companion object {
        /** Of the entry for the labels that were added after the code was generated. No real label has a NUL. */
        const val UNRECOGNIZED_LABEL = "\u0000"
    }
}

/** Converts the values of one SQL type. [canDecode] is false for a value that `T` cannot hold. */
class Codec<T>(
    val encode: (T) -> CoreValue,
    val canDecode: (CoreValue) -> Boolean,
    val decode: (CoreValue) -> T,
) {
    constructor(encode: (T) -> CoreValue, decode: (CoreValue) -> T) : this(encode, { it !is CoreValue.SqlNull }, decode)

    fun allowNull(): Codec<T?> = Codec(
        { if (it == null) CoreValue.SqlNull else encode(it) },
        { it is CoreValue.SqlNull || canDecode(it) },
        { if (it is CoreValue.SqlNull) null else decode(it) },
    )

    fun toListCodec(): Codec<List<T>> = Codec(
        { CoreValue.Elements(it.map(encode)) },
        { it is CoreValue.Elements && it.values.all(canDecode) },
        { (it as CoreValue.Elements).values.map(decode) },
    )
}

object Codecs {
    val boolean = Codec<Boolean>({ CoreValue.Logical(it) }, { (it as CoreValue.Logical).value })
    val long = Codec<Long>({ CoreValue.Integer(it) }, { (it as CoreValue.Integer).value })
    val int = Codec<Int>(
        { long.encode(it.toLong()) },
        { it is CoreValue.Integer && it.value in Int.MIN_VALUE..Int.MAX_VALUE },
        { Math.toIntExact(long.decode(it)) },
    )
    val double = Codec<Double>({ CoreValue.Real(it) }, { (it as CoreValue.Real).value })
    val json = Codec<String>({ CoreValue.Document(requireUnicode(it)) }, { (it as CoreValue.Document).json })
    val text = createTextCodec<String>({ it }, { it })
    val decimal = Codec<BigDecimal>(
        { text.encode(it.toPlainString()) },
        { it is CoreValue.Text && it.value !in listOf("NaN", "Infinity", "-Infinity") },
        { BigDecimal(text.decode(it)) },
    )
    val attachment = createTextCodec(AttachmentHash::text, ::AttachmentHash)
    val uuid = createTextCodec<UUID>(UUID::toString, UUID::fromString)
    val bytes = createTextCodec<ByteArray>({ "\\x" + it.toHexString() }, { it.drop(2).hexToByteArray() })
    val instant = createTextCodec(::formatInstant, ::parseInstant)

    fun <T : Labeled> createEnumCodec(entries: List<T>): Codec<T> =
        createTextCodec({ it.label }) { label ->
            val entry = entries.find { it.label == label } ?: entries.find { it.label == Labeled.UNRECOGNIZED_LABEL }
            requireNotNull(entry) { "the generated enum has no label $label" }
        }

    private fun <T> createTextCodec(format: (T) -> String, parse: (String) -> T) =
        Codec<T>({ CoreValue.Text(requireUnicode(format(it))) }, { parse((it as CoreValue.Text).value) })
}

private fun requireUnicode(text: String) = text.also {
    require(Charsets.UTF_8.newEncoder().canEncode(it)) { "an argument has a lone surrogate, which is not valid Unicode" }
}

/** PostgreSQL's years have no sign, and its year 1 BC is the year 0 of ISO 8601. */
private fun formatInstant(instant: Instant) = when (instant) {
    Instant.MAX -> "infinity"
    Instant.MIN -> "-infinity"
    else -> {
        val year = instant.atOffset(ZoneOffset.UTC).year
        val rest = instant.toString().drop(1).substringAfter('-')
        "${(if (year > 0) year else 1 - year).toString().padStart(4, '0')}-$rest${if (year > 0) "" else " BC"}"
    }
}

private fun parseInstant(text: String): Instant = when (text) {
    "infinity" -> Instant.MAX
    "-infinity" -> Instant.MIN
    else -> {
        val (digits, rest) = text.removeSuffix(" BC").split('-', limit = 2)
        val year = if (text.endsWith(" BC")) 1 - digits.toInt() else digits.toInt()
        OffsetDateTime.parse("2000-$rest").withYear(year).toInstant()
    }
}

/** Rows with equal contents are equal. `key` identifies a row from one result to the next. */
data class Row(
    val key: String,
    val isPending: Boolean,
    val columns: List<String>,
    val values: List<CoreValue>,
    /** The columns whose values the device has predicted, as it does for `now()`. */
    val predictedColumns: List<String> = emptyList(),
    /** By column. The types of one family, such as `integer`, differ only in their range. */
    val typeFamilies: List<String> = emptyList(),
    /** This pending row may belong at another index, or beyond the LIMIT. */
    val hasUnknownRank: Boolean = false,
) {
    /** With a [typeFamily], a column of another family is unknown. */
    fun <T> getCell(column: String, codec: Codec<T>, typeFamily: String? = null): Cell<T> {
        val index = columns.indexOf(column)
        if (index < 0 || typeFamily != null && typeFamily != typeFamilies.getOrElse(index) { typeFamily }) return Cell.Unknown
        val value = values[index]
        return if (value is CoreValue.Unknown || !codec.canDecode(value)) Cell.Unknown else Cell.Known(codec.decode(value))
    }
}
