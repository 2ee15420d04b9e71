package freezeframe

import java.util.concurrent.TimeUnit

/** A getStats() that hangs must not stop the reports. */
private const val PATIENCE_MS = 3000L

/** An answer is late if it takes this much more than twice the usual time. */
private const val SLACK_MS = 250

/** An app that is starved of time may never get a prompt answer. */
private const val TRIES = 3

/** A process that stood still for so long has yet to take in the packets that waited. Without them it would seem cut off, or asleep. */
private const val STALL_MS = 1000
private const val CATCH_UP_MS = 1000L

/** A peer's snapshot is null if it did not answer. */
internal class Reading(val interval: Interval, val snapshots: Map<Peer, List<Stat>?>)

/** Calls getStats(). Its counts are of some moment between the question and the answer, so only a prompt answer has a known time. */
internal class Reader(private val clock: Clock) {
    private var usualMs = 0L

    /** Reads all peers at one moment, and again if the app hangs meanwhile. [lateMs] is for how long this reading is overdue. */
    fun read(peers: List<Peer>, lateMs: Long, now: () -> Interval): Reading {
        val limit = 2 * usualMs + SLACK_MS
        usualMs = PATIENCE_MS
        var delay = lateMs
        var tries = 0
        while (true) {
            if (delay > STALL_MS) Thread.sleep(CATCH_UP_MS)
            val interval = now()
            val answers = peers.associateWith { it.ask() }.mapValues { (_, answer) ->
                runCatching { answer.get(interval.end + PATIENCE_MS - clock.steady, TimeUnit.MILLISECONDS) }
            }
            // With no answer, the delay is that of the timeout, which tells an app that hung from a connection that does.
            delay = maxOf(0, clock.steady - interval.end - if (answers.values.any { it.isFailure }) PATIENCE_MS else 0)
            usualMs = minOf(usualMs, delay)
            tries++
            if (delay <= limit || tries == TRIES) return Reading(interval, answers.mapValues { it.value.getOrNull() })
        }
    }
}
