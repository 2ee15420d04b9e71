package freezeframe

/** The usual rate is the median of so many intervals, which neither a quiet second nor a burst moves. */
private const val REMEMBERED = 10

/** Packets a second, under which the flow is too uneven to tell. Speech has 50. */
private const val LEAST_RATE = 20L

/** The interval of a sleep has about two waking seconds. More than this of packets, or of audio played without them, is a hang. */
private const val WAKING_MS = 4000

/** A relay answers a check every 2.5 s, and a few more just after a sleep. */
private const val WAKING_RESPONSES = 4

/** Tells an app that hung from one that slept. Both give one long interval, but only in a hang does the call go on. */
internal class Wakefulness {
    private var rates = emptyList<Long>()

    /** Says whether an interval shows no sign of a call that went on. It is to see each one. */
    fun slept(interval: Interval, parts: List<Media>): Boolean {
        val counts = parts.flatMap { part -> part.sent.map { it.packets ?: 0 } + part.received.map { it.packets ?: 0 } }
        val rate = counts.sum() * INTERVAL_MS / maxOf(interval.dur, INTERVAL_MS)
        val usual = rates.sorted().getOrNull(rates.size / 2) ?: 0
        if (interval.overlong || (interval.dur > LONGEST_VISIBLE_MS && usual >= LEAST_RATE && counts.isNotEmpty())) {
            val flowed = rate >= maxOf(LEAST_RATE, usual / 2)
            val flowedLong = usual >= LEAST_RATE && counts.sum() * INTERVAL_MS > usual * WAKING_MS
            return !(flowed || flowedLong || parts.any(::ranWithoutPackets))
        }
        rates = (rates + rate).takeLast(REMEMBERED)
        return false
    }

    /** An outage stops the packets as a sleep does, but not the loudspeaker, and not the relay's answers if it is elsewhere. */
    private fun ranWithoutPackets(part: Media) = part.received.any { it.inventedMs > WAKING_MS } || (part.responses ?: 0) > WAKING_RESPONSES
}
