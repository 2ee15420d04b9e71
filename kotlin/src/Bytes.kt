package freezeframe

import java.io.ByteArrayOutputStream
import java.io.IOException

internal fun bytes(write: ByteWriter.() -> Unit): ByteArray = ByteWriter().apply(write).toByteArray()

internal class ByteWriter : ByteArrayOutputStream() {
    fun uvarint(value: Long) {
        var rest = value
        while (rest >= 128) {
            write(rest.toInt() or 128)
            rest = rest shr 7
        }
        write(rest.toInt())
    }

    fun varint(value: Long) = uvarint(if (value < 0) -2 * value - 1 else 2 * value)

    fun sized(bytes: ByteArray) {
        uvarint(bytes.size.toLong())
        write(bytes)
    }

    fun text(text: String) = sized(text.toByteArray())
}

/** Every method throws an IOException if the bytes run out. */
internal class ByteReader(private val bytes: ByteArray) {
    private var at = 0

    val more get() = at < bytes.size

    fun byte() = if (more) bytes[at++].toInt() and 255 else malformed()

    fun uvarint(): Long {
        var value = 0L
        for (shift in 0..49 step 7) {
            val byte = byte()
            value += (byte and 127).toLong() shl shift
            if (byte < 128) return value
        }
        malformed()
    }

    fun sized(): ByteArray {
        val size = uvarint()
        if (size > bytes.size - at) malformed()
        at += size.toInt()
        return bytes.copyOfRange(at - size.toInt(), at)
    }

    fun text() = sized().decodeToString()

    fun restAsText() = bytes.decodeToString(at)

    private fun malformed(): Nothing = throw IOException("the bytes are malformed")
}
