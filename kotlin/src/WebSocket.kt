package freezeframe

import java.io.ByteArrayOutputStream
import java.io.DataInputStream
import java.io.IOException
import java.net.InetAddress
import java.net.InetSocketAddress
import java.net.Socket
import java.net.URI
import java.nio.ByteBuffer
import java.security.MessageDigest
import java.security.SecureRandom
import java.security.cert.X509Certificate
import java.time.ZonedDateTime
import java.time.format.DateTimeFormatter.RFC_1123_DATE_TIME
import java.util.Base64
import java.util.concurrent.LinkedBlockingQueue
import javax.net.ssl.SSLSocket
import javax.net.ssl.SSLSocketFactory
import kotlin.experimental.xor

private const val ACCEPT_SALT = "258EAFA5-E914-47DA-95CA-C5AB0DC85B11"

/** Bounds what a server can make the client hold, as a handshake or as a message. */
private const val MAX_BYTES = 256 shl 10
private const val CONTINUATION = 0
private const val BINARY = 2
private const val PING = 9
private const val PONG = 10

/** A handshake that was answered with another status than 101. */
internal class Declined(status: String, val retryAfterMs: Long) : IOException("the answer was $status")

/**
 * The part of RFC 6455 that the report stream needs, since Android has no WebSocket of its own.
 * One worker dials and reads, and another writes, so no method blocks. The callbacks run on the loop.
 * It has no timeouts: its owner watches the time, and closes it.
 * Each [attempt] dials the next address of the host's name, since a silent one uses up all the time of a dial.
 */
internal class WebSocket(private val url: URI, private val tls: SSLSocketFactory?, private val attempt: Int) {
    private val tcp = Socket()
    private val outgoing = LinkedBlockingQueue<ByteArray>()
    private val random = SecureRandom()

    fun open(onOpen: () -> Unit, onMessage: (ByteArray) -> Unit, onFailure: (Throwable) -> Unit) {
        fun work(task: () -> Unit) = Loop.workers.submit { runCatching(task).onFailure { Loop.post { onFailure(it) } } }
        work {
            dial().use { socket ->
                val input = DataInputStream(socket.getInputStream().buffered())
                upgrade(socket, input)
                val writer = work { while (true) socket.getOutputStream().write(outgoing.take()) }
                try {
                    Loop.call(onOpen)
                    while (true) receive(input).let { Loop.call { onMessage(it) } }
                } finally {
                    close()
                    writer.cancel(true)
                }
            }
        }
    }

    fun send(message: ByteArray) = enqueue(BINARY, message)

    /** Closes the connection beneath TLS, whose own close would wait for a write that is stuck. */
    fun close() = shielded(tcp::close)

    private fun dial(): Socket {
        val secure = url.scheme == "https"
        val host = url.host.removeSurrounding("[", "]")
        val port = url.port.takeIf { it >= 0 } ?: if (secure) 443 else 80
        val addresses = InetAddress.getAllByName(host)
        tcp.connect(InetSocketAddress(addresses[attempt % addresses.size], port))
        tcp.tcpNoDelay = true
        if (!secure) return tcp
        val socket = (tls ?: SSLSocketFactory.getDefault() as SSLSocketFactory).createSocket(tcp, host, port, true) as SSLSocket
        socket.startHandshake()
        checkHostName(host, socket.session.peerCertificates.first() as X509Certificate)
        return socket
    }

    private fun upgrade(socket: Socket, input: DataInputStream) {
        val base64 = Base64.getEncoder()
        val key = base64.encodeToString(ByteArray(16).also(random::nextBytes))
        val request = "GET ${url.rawPath} HTTP/1.1\r\nHost: ${url.rawAuthority}\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n" +
            "User-Agent: freezeframe-kotlin\r\nSec-WebSocket-Version: 13\r\nSec-WebSocket-Key: $key\r\n\r\n"
        socket.getOutputStream().write(request.toByteArray())
        val head = StringBuilder()
        while (!head.endsWith("\r\n\r\n")) {
            if (head.length > MAX_BYTES) throw IOException("the handshake is too long")
            head.append(input.readUnsignedByte().toChar())
        }
        val lines = head.lines()
        val headers = lines.associate { it.substringBefore(':').lowercase() to it.substringAfter(':').trim() }
        if (lines[0].split(' ').getOrNull(1) != "101") throw Declined(lines[0], retryAfterMs(headers["retry-after"].orEmpty()))
        val accept = base64.encodeToString(MessageDigest.getInstance("SHA-1").digest((key + ACCEPT_SALT).toByteArray()))
        if (headers["sec-websocket-accept"] != accept) throw IOException("the answer is no WebSocket handshake")
    }

    /** The header holds seconds or a date. */
    private fun retryAfterMs(header: String): Long = header.toIntOrNull()?.times(1000L)
        ?: runCatching { ZonedDateTime.parse(header, RFC_1123_DATE_TIME).toEpochSecond() * 1000 - Clock().wall }.getOrDefault(0)

    private fun receive(input: DataInputStream): ByteArray {
        val message = ByteArrayOutputStream()
        while (true) {
            val first = input.readUnsignedByte()
            val size = when (val short = input.readUnsignedByte()) {
                in 0..125 -> short.toLong()
                126 -> input.readUnsignedShort().toLong()
                127 -> input.readLong()
                else -> throw IOException("the server masked a frame")
            }
            if (size !in 0..MAX_BYTES - message.size()) throw IOException("a message is too long")
            val body = ByteArray(size.toInt()).also(input::readFully)
            when (first and 127) {
                BINARY, CONTINUATION -> {
                    message.write(body)
                    if (first >= 128) return message.toByteArray()
                }

                PING -> enqueue(PONG, body)

                PONG -> continue

                else -> throw IOException("the server closed the connection")
            }
        }
    }

    private fun enqueue(opcode: Int, body: ByteArray) {
        val mask = ByteArray(4).also(random::nextBytes)
        val frame = ByteBuffer.allocate(body.size + 14).put((128 + opcode).toByte())
        when (body.size) {
            in 0..125 -> frame.put((128 + body.size).toByte())
            in 126..65_535 -> frame.put((128 + 126).toByte()).putShort(body.size.toShort())
            else -> frame.put((128 + 127).toByte()).putLong(body.size.toLong())
        }
        frame.put(mask).put(ByteArray(body.size) { body[it] xor mask[it % 4] })
        outgoing.add(frame.array().copyOf(frame.position()))
    }
}
