package freezeframe

import java.util.concurrent.CompletableFuture
import java.util.concurrent.Future

/** Asks a peer connection for its stats, and passes them to `answer`, at once or later and on any thread. */
fun interface StatsSource {
    fun getStats(answer: (List<Stat>) -> Unit)
}

/**
 * One peer connection of a session. The stats do not say whose a track is, or who switched it off, so the app tells of each change.
 * Any thread may do so.
 */
class Peer internal constructor(private val source: StatsSource, private val onMistake: (String) -> Unit) {
    internal val sampler = Sampler(onMistake)

    @Volatile internal var detached = false
        private set
    private val asking = Any()
    private var call: Future<*>? = null

    /** Sets the connection's state. Until the first call it counts as not in use, and its link is not measured. */
    fun connection(state: Connection) = change { connection = state }

    /** Labels the track that the transceiver with this [mid] sends. Null leaves it out. */
    fun sends(mid: String, label: SentLabel?) = change { sentLabels[mid] = label?.let { checked(it, it.track) } }

    /** Labels the track that the transceiver with this [mid] receives. Null leaves it out. */
    fun receives(mid: String, label: ReceivedLabel?) = change { receivedLabels[mid] = label?.let { checked(it, it.track, it.from) } }

    /**
     * Ends the reports on this connection. The source is never called after this returns, so the connection may then be disposed of.
     * It waits for a call that is under way, and so must not be made from a callback of libwebrtc's, for which that call may be waiting.
     */
    fun detach() = synchronized(asking) { detached = true }

    /** The answer is null if the source fails. One that is still stuck in its last call is not asked again. */
    internal fun ask(): Future<List<Stat>?> {
        if (call?.isDone == false) return CompletableFuture()
        val answer = CompletableFuture<List<Stat>?>()
        val returned = CompletableFuture.runAsync({ askSource(answer) }, Loop.workers)
        call = returned
        return returned.thenCompose { answer }
    }

    private fun askSource(answer: CompletableFuture<List<Stat>?>) = synchronized(asking) {
        runCatching { if (detached) answer.complete(null) else source.getStats { answer.complete(it) } }.onFailure {
            Loop.post { onMistake("getStats: $it") }
            answer.complete(null)
        }
    }

    /** One bad label must not cost the other tracks, nor make the server refuse the report. */
    private fun <T> checked(label: T, vararg ids: String): T? {
        if (ids.all(::isId)) return label
        onMistake(BAD_ID)
        return null
    }

    private fun change(apply: Sampler.() -> Unit) = Loop.post {
        sampler.apply()
        sampler.glance()
    }
}
