package freezeframe

private const val MAX_TRACKS = 256

/** Joins the parts of a session's peer connections. It is to see each interval once. */
internal class Merger(onMistake: (String) -> Unit) {
    private val sent = Roster(Sent::track, Sent::muted, { it.copy(wasMuted = true) }, onMistake)
    private val received = Roster(Received::track, Received::paused, { it.copy(wasPaused = true) }, onMistake)

    /** For how long no connection has heard from the relay, if every one in use can tell. */
    var unheardMs: Long? = null
        private set

    fun merge(parts: List<Media>, dur: Long): Media {
        val heard = parts.filter { it.connection != null }.map { it.heard }
        unheardMs = when {
            true in heard -> 0
            heard.isEmpty() || null in heard -> null
            else -> (unheardMs ?: 0) + dur
        }
        return Media(
            rttMs = parts.mapNotNull { it.rttMs }.maxOrNull(),
            uplinkKbps = parts.map { it.uplinkKbps }.total().whole(),
            connection = parts.mapNotNull { it.connection }.maxOrNull(),
            responses = parts.map { it.responses }.total().whole(),
            sent = sent.list(parts.flatMap { it.sent }),
            received = received.list(parts.flatMap { it.received }),
        )
    }
}

/** Makes one of a report's two lists. Tracks that are switched off give way to those that are on. */
private class Roster<T>(val id: (T) -> String, val off: (T) -> Boolean, val markWasOff: (T) -> T, val onMistake: (String) -> Unit) {
    /** The ids that the report before had both on and off. */
    private var twins = emptySet<String>()

    fun list(all: List<T>): List<T> {
        val before = twins
        // A track that has moved to another transceiver leaves one behind, whose flag would excuse its every freeze.
        twins = all.filter(off).map(id) intersect all.filterNot(off).map(id).toSet()
        val tracks = all.filterNot { off(it) && id(it) in twins }.map { if (id(it) in twins && id(it) !in before) markWasOff(it) else it }
        if (tracks.size <= MAX_TRACKS) return tracks
        onMistake("only $MAX_TRACKS tracks each way are reported, and first those that are switched on")
        return tracks.sortedBy(off).take(MAX_TRACKS)
    }
}
