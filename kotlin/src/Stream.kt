package freezeframe

import java.util.concurrent.Future

private const val VERSION = 1L
private const val LAYOUT_VERSION = 4

private const val HELLO = 2
private const val LAYOUT = 3
private const val ROW = 4
private const val DROPPED = 5
private const val ASK_TIME = 6
private const val FLUSH = 7
private const val ASK_SAVED = 9
private const val ALARM = 10
private const val WELCOME = 32
private const val ACK = 33
private const val TIME = 34
private const val SET_PACE = 35
private const val REFUSAL = 36

/** How many items may await their ack. It is a few minutes of backlog in one round trip. */
private const val WINDOW = 256

/** The size at which a message is closed. */
private const val MESSAGE_BYTES = 32 shl 10

/** The same until the first ack. On a slow line, a large message would outlast the wait for its ack on every connection. */
private const val FIRST_MESSAGE_BYTES = 4 shl 10

/** How long an answer may be overdue before another server is tried. An election takes less. */
private const val SILENCE_MS = 10_000L

internal enum class Action { RETRY, ELSEWHERE, STOP }

/** Why reports were not taken, and what to do next. The client makes its own for failures of the network. */
internal class Refusal(val action: Action = Action.ELSEWHERE, val waitMs: Long = 0, val code: String = "network", val reason: String)

private fun ByteWriter.frame(kind: Int, vararg numbers: Long, tail: ByteArray = byteArrayOf()) {
    write(kind)
    sized(bytes { numbers.forEach(::uvarint) } + tail)
}

/** Writes a report's frames. The layout is left out if it is the one [inForce]. */
internal fun ByteWriter.report(report: Encoded, inForce: ByteArray?) {
    if (!report.layout.contentEquals(inForce)) frame(LAYOUT, tail = report.layout)
    frame(ROW, tail = report.row)
}

/**
 * One connection, over which an outbox is emptied. When a channel ends, all that is unacknowledged is back in the outbox.
 * After a refusal that says to retry, the connection stays open for the next Hello. By its age, a gateway tells how long it has
 * kept the client waiting, and so when to send it elsewhere.
 */
internal class Stream(
    private val socket: WebSocket,
    private val outbox: Outbox,
    private val time: Timekeeper,
    private val onSaved: () -> Unit,
    private val onEnd: (Refusal) -> Unit,
) {
    var ended = false
        private set

    /** The last channel was refused, and no Hello has followed yet. */
    private var refused = false
    private var welcomed = false
    private var pace = 1L
    private var ackDelayMs = 0L
    private var acked = 0L
    private var urgent = false
    private var layout: ByteArray? = null
    private var watchdog: Future<*>? = null

    /** Sends the gathered reports once the oldest has waited for the pace, however few have followed it. */
    private var overdue: Future<*>? = null
    private val message = ByteWriter()

    /** Decides with which seqs the gathered reports go. It is drawn by chance, so that a room's clients are never in step. */
    private val phase = (0..65_535).random()

    fun open(token: String, dialMs: Long) {
        watch(dialMs)
        socket.open({ greet(token) }, ::receive) { fail(it.toString(), (it as? Declined)?.retryAfterMs ?: 0) }
    }

    /** Sends what is due. Healthy reports wait for the server's pace, unless hurried. */
    fun send(hurry: Boolean) {
        if (!welcomed || ended) return
        val turn = (outbox.counts.made + phase) % pace == 0L
        val due = urgent || hurry || outbox.waiting >= pace || turn
        if (due) writeItems()
        urgent = due && outbox.waiting > 0
        if (due) {
            stopGathering()
        } else if (outbox.waiting > 0 && overdue == null) {
            overdue = Loop.after(pace * INTERVAL_MS) { send(true) }
        }
        if (outbox.gatherer.alarm && message.size() > 0) {
            message.frame(ALARM)
            outbox.gatherer.alarm = false
        }
        // A question for the time can go with the reports that are gathered.
        if (due || !time.settled) transmit(if (turn && message.size() > 0) (pace - 1) * INTERVAL_MS else 0)
    }

    fun close() {
        ended = true
        socket.close()
        endChannel()
    }

    fun greet(token: String) {
        if (ended) return
        refused = false
        watch(SILENCE_MS)
        if (outbox.unsure) message.frame(ASK_SAVED)
        message.frame(HELLO, VERSION, tail = token.toByteArray())
        transmit()
    }

    private fun endChannel() {
        welcomed = false
        acked = 0
        layout = null
        stopGathering()
        watch(null)
        outbox.recall()
    }

    private fun stopGathering() {
        overdue?.cancel(false)
        overdue = null
    }

    private fun writeItems() {
        time.correction?.let(outbox::date)
        if (outbox.waiting > 0 && outbox.flying == 0) watch(ackDelayMs + SILENCE_MS)
        while (outbox.waiting > 0 && outbox.flying < WINDOW) {
            if (message.size() > if (acked > 0) MESSAGE_BYTES else FIRST_MESSAGE_BYTES) transmit()
            when (val item = outbox.take()) {
                is Item.Gap -> message.frame(DROPPED, item.seqs.first, item.seqs.last)

                is Item.Kept -> {
                    message.report(item.report, layout)
                    layout = item.report.layout
                }
            }
            if (outbox.flying == WINDOW) message.frame(FLUSH)
        }
    }

    private fun transmit(silenceMs: Long = 0) {
        time.ask(silenceMs)?.let { message.frame(ASK_TIME, it) }
        if (message.size() > 0) socket.send(message.toByteArray())
        message.reset()
    }

    private fun receive(bytes: ByteArray) {
        val reader = ByteReader(bytes)
        val frames = buildList { while (reader.more) add(reader.byte() to ByteReader(reader.sized())) }
        // The time comes first, so that the backlog which a Welcome releases can have it.
        for ((kind, body) in frames.sortedBy { it.first != TIME }) {
            if (ended || refused) return
            when (kind) {
                WELCOME -> welcome(body)

                ACK -> acknowledge(body.uvarint() - acked)

                TIME -> time.answer(body.uvarint(), body.uvarint())

                SET_PACE -> {
                    readPace(body)
                    send(false)
                }

                REFUSAL -> {
                    val action = Action.entries.getOrNull(body.uvarint().toInt()) ?: Action.ELSEWHERE
                    end(Refusal(action, body.uvarint(), body.text(), body.restAsText()))
                }
            }
        }
    }

    private fun readPace(body: ByteReader) {
        pace = body.uvarint().coerceIn(1L..WINDOW)
    }

    private fun welcome(body: ByteReader) {
        if (welcomed) return
        body.uvarint() // The protocol has only one version.
        readPace(body)
        ackDelayMs = body.uvarint()
        val layouts = if (body.more) body.uvarint() else 1
        if (layouts < LAYOUT_VERSION) return end(Refusal(code = "app", reason = "this client needs a server of release 4.0.0 or later"))
        val saved = body.more && outbox.forget(body.uvarint()..<body.uvarint(), body.uvarint())
        welcomed = true
        outbox.unsure = false
        watch(null)
        send(true)
        if (saved) onSaved()
    }

    private fun acknowledge(count: Long) {
        if (count > outbox.flying) return fail("the server acknowledged more than was sent")
        if (count <= 0) return
        acked += count
        outbox.acknowledge(count.toInt())
        watch(if (outbox.flying > 0) ackDelayMs + SILENCE_MS else null)
        if (urgent) send(true)
        onSaved()
    }

    /** Gives the server so long for its next answer, or with null expects none. */
    private fun watch(ms: Long?) {
        watchdog?.cancel(false)
        watchdog = ms?.let { Loop.after(it) { fail("the server does not answer") } }
    }

    private fun fail(reason: String, waitMs: Long = 0) {
        if (ended) return
        if (refused) return close()
        if (outbox.flying > 0) outbox.unsure = true
        end(Refusal(waitMs = waitMs, reason = reason))
    }

    private fun end(refusal: Refusal) {
        refused = true
        if (refusal.action == Action.RETRY) endChannel() else close()
        onEnd(refusal)
    }
}
