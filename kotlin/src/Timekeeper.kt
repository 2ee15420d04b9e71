package freezeframe

import kotlin.math.abs

/** How far the wall clock may have moved since an exchange. A time service may step it, or slew it by 83 ms a second. */
private const val STEP_TOLERANCE_MS = 100

/** The longest usual intervals. A longer one means a hang, or a process that the system has frozen. */
internal const val LONGEST_HIDDEN_MS = 90_000
internal const val LONGEST_VISIBLE_MS = 10_000

/** How fast an exchange loses its worth. The server assumes the same. */
private const val DRIFT = 200e-6

/** Exchanges are made at each report until there are enough to choose from, and then with each message of gathered reports. */
private const val MAX_EXCHANGES = 4
private const val EAGER_GAP_MS = 500
private const val CALM_GAP_MS = 9000

/** A slow link has several questions under way. */
private const val OPEN_QUESTIONS = 16
private const val MAX_TIME = 1L shl 46

/** How far the server allows a clock to be off in a report with no exchange. */
private const val BELIEVED_WITHIN_MS = 3000

/** The two clocks, in ms. */
internal open class Clock {
    open val wall get() = System.currentTimeMillis()
    open val steady get() = System.nanoTime() / 1_000_000
}

/** An [overlong] interval is so long that the device may have slept in it. Its [end] is on the steady clock. */
internal class Interval(val t: Long, val dur: Long, val clock: List<Exchange>, val overlong: Boolean, val end: Long)

/** Exchanges that hold for every interval that has ended [since] a steady time. */
internal class Correction(val clock: List<Exchange>, val since: Long)

/** Stamps reports with their time, and with the best exchanges made on the same clock. */
internal class Timekeeper(private val clock: Clock = Clock()) {
    private var wall = clock.wall
    private var steady = clock.steady

    /** That of the wall clock from the steady one, when the exchanges were last forgotten. */
    private var offset = wall - steady
    private var since = steady
    private var lastEnd = steady
    private var lastAsked = steady - CALM_GAP_MS
    private var questions = emptyList<Long>()
    private var exchanges = emptyList<Exchange>()

    /** Whether there are enough exchanges that the next can wait. */
    val settled get() = exchanges.size >= MAX_EXCHANGES

    /** The exchanges, if they show the clock to be further off than the server would allow for without them. */
    val correction get() = if (exchanges.any(::farOff)) Correction(exchanges, since) else null

    /** The present interval, if it were to end now. */
    fun soFar(hidden: Boolean): Interval {
        read()
        val dur = steady - lastEnd
        val overlong = dur > if (hidden) LONGEST_HIDDEN_MS else LONGEST_VISIBLE_MS
        if (overlong) forget()
        return Interval(wall, dur, exchanges, overlong, steady)
    }

    fun beginAfter(interval: Interval) {
        lastEnd = interval.end
    }

    /** Opens an exchange if one is due, and returns its number for [answer]. No message may follow for [silenceMs]. */
    fun ask(silenceMs: Long = 0): Long? {
        read()
        val sinceLast = steady - lastAsked
        if (sinceLast < EAGER_GAP_MS || (settled && sinceLast + silenceMs < CALM_GAP_MS)) return null
        lastAsked = steady
        questions = (questions + wall).takeLast(OPEN_QUESTIONS)
        return wall
    }

    /** Closes an exchange, and keeps it if it is among the tightest. */
    fun answer(sent: Long, server: Long) {
        read()
        if (sent !in questions || wall < sent || server !in 1..<MAX_TIME) return
        val fresh = Exchange(sent, server, wall)
        // Some systems slew the steady clock too. Only the server's answer then shows that earlier exchanges are wrong.
        val agreeing = exchanges.filter { abs(ahead(it) - ahead(fresh)) <= (width(it) + width(fresh)) / 2 + STEP_TOLERANCE_MS }
        exchanges = (agreeing + fresh).sortedBy(::width).take(MAX_EXCHANGES)
    }

    /** How far the server's clock is ahead by an exchange, give or take half its [width]. */
    private fun ahead(e: Exchange) = e.server - (e.sent + e.received) / 2

    private fun farOff(e: Exchange) = maxOf(e.server - e.received, e.sent - e.server) > BELIEVED_WITHIN_MS

    private fun width(e: Exchange) = e.received - e.sent + 2 * DRIFT * (wall - e.sent)

    /** A step or a slew moves only the wall clock. So does a phone's deep sleep, for which the steady clock stops. */
    private fun read() {
        wall = clock.wall
        steady = clock.steady
        if (abs(wall - steady - offset) > STEP_TOLERANCE_MS) forget()
    }

    private fun forget() {
        offset = wall - steady
        since = steady
        exchanges = emptyList()
        questions = emptyList()
    }
}
