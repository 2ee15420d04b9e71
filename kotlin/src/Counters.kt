package freezeframe

import kotlin.math.abs

private const val MAX_NUMBER = 1e12

/** How many vanished objects are remembered. */
private const val REMEMBERED = 1024

/** One object of a getStats() result, as libwebrtc's RTCStats has it. Its numbers may be of any class, BigInteger included. */
class Stat(val id: String, val type: String, val members: Map<String, Any?>) {
    internal fun number(field: String) = (members[field] as? Number)?.toDouble()?.takeIf { it.isFinite() }
}

/** The sum of the values that are known, if any is. */
internal fun List<Number?>.total(): Double? = filterNotNull().ifEmpty { null }?.sumOf { it.toDouble() }

/** Scales a value to a whole number that the server takes, or else makes it unknown. */
internal fun Double?.whole(scale: Double = 1.0): Long? = this?.times(scale)?.takeIf { abs(it) <= MAX_NUMBER }?.let(Math::round)

/** Turns the running totals of two successive snapshots of one peer connection into changes. */
internal class Counters {
    private var now = emptyMap<String, Stat>()
    private var before = now
    private var vanished = emptyList<String>()

    val empty get() = now.isEmpty()

    fun advance(snapshot: List<Stat>) {
        vanished = (before.keys.filter { it !in now } + vanished).take(REMEMBERED)
        before = now
        now = snapshot.associateBy { it.id }
    }

    fun all(type: String) = now.values.filter { it.type == type }

    /** The object that a field of another refers to. */
    fun linked(stat: Stat, field: String) = now[stat.members[field]]

    fun total(stats: List<Stat>, field: String) = stats.map { change(it, field) }.total()

    /**
     * How much a counter has grown. A stream that is new, or has started again, counts from zero. Where the
     * starting point is in doubt the answer is unknown, since a call's total would pass for one second's freeze.
     */
    fun change(stat: Stat, field: String): Double? {
        val value = stat.number(field) ?: return null
        val earlier = before[stat.id] ?: return value.takeIf { stat.id !in vanished }
        if (restarted(stat)) return value
        // Only loss may shrink, as late and repeated packets arrive.
        val mayShrink = field == "packetsLost" && !restarted(linked(stat, "localId"))
        return (value - (earlier.number(field) ?: 0.0)).takeIf { it >= 0 || mayShrink }
    }

    private fun restarted(stat: Stat?) = listOf("packetsSent", "packetsReceived").any { field ->
        val value = stat?.number(field)
        val earlier = before[stat?.id]?.number(field)
        value != null && earlier != null && value < earlier / 2
    }
}
