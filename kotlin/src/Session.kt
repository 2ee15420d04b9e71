package freezeframe

import java.util.concurrent.CompletableFuture
import java.util.concurrent.CountDownLatch
import java.util.concurrent.TimeUnit

/** After a late reading, an interval of a few ms would show nothing but zeros. */
private const val SHORTEST_INTERVAL_MS = 750

/** Bounds the memory of the problems that are told only once. */
private const val TOLD_ONCE = 32
private const val CLOSE_PATIENCE_MS = 5000L

/**
 * One participant's stay in one room. It starts to report at once, and goes on until [close].
 * Any thread may call it. Nothing here blocks or throws: failures go to [Options.onError].
 */
class Session(private val options: Options) {
    private val clock = Clock()
    private val time = Timekeeper(clock)
    private val outbox = Outbox(options.maxBytes) { shielded { options.onDrop(it) } }
    private val reporter = Reporter(outbox, ::mistake)
    private val courier = Courier(options, outbox, time, ::saved, ::tell)
    private val stash = options.directory?.let { directory -> Stash(directory, options) { tellOnce(Problem("stored", it)) } }
    private val closing = CountDownLatch(1)
    private val result = CompletableFuture<Counts>()
    private var told = emptyList<Problem>()
    private var lastMade = false
    private var finished = false

    @Volatile private var patienceMs = CLOSE_PATIENCE_MS

    /** Servers put off their acks, so `saved` may be 10 to 35 s behind `made` while all is well. */
    val counts: Counts get() = outbox.counts

    init {
        setRelay(options.relay)
        Loop.post(::start)
    }

    /** Reports on a peer connection until it is detached. */
    fun attach(source: StatsSource): Peer = Peer(source, ::mistake).also { Loop.post { reporter.peers += it } }

    /** Names the relay server that the session is now attached to. */
    fun setRelay(id: String?) = Loop.post {
        reporter.relay = id?.takeIf(::isId)
        if (reporter.relay != id) mistake(BAD_ID)
    }

    /** Says whether the app is in the background. While it is, reports are marked hidden, go at once, and are stored until saved. */
    fun setBackground(background: Boolean) = Loop.post {
        reporter.hidden = background
        courier.send(true)
        if (!finished) store(background)
    }

    /** Makes the last report, and waits up to [patienceMs] for the acks. What is unacknowledged then is stored, or else dropped. */
    @JvmOverloads
    fun close(patienceMs: Long = CLOSE_PATIENCE_MS): CompletableFuture<Counts> {
        this.patienceMs = patienceMs
        closing.countDown()
        // Whatever the app chains to the result must not run on the loop.
        return result.thenApplyAsync({ it }, Loop.workers)
    }

    private fun start() {
        val flaw = when {
            options.urls.isEmpty() -> "urls are required"
            options.maxBytes <= 0 -> "maxBytes must be a positive number"
            else -> options.urls.find { streamUrl(it) == null }?.let { "$it is not a plain http or https URL" }
        }
        if (flaw != null) return tell(Problem("app", flaw, fatal = true))
        courier.connect()
        stash?.deliver()
        Loop.workers.execute {
            runCatching(::readUntilClosed).onFailure { Loop.post { tell(Problem("app", "the stats cannot be read: $it", fatal = true)) } }
        }
    }

    /** This runs on a worker, as it waits for the time and for getStats(). */
    private fun readUntilClosed() {
        val reader = Reader(clock)
        var due = clock.steady
        do {
            val last = closing.await(due - clock.steady, TimeUnit.MILLISECONDS)
            val peers = Loop.call { reporter.peers.toList().takeUnless { finished } } ?: return
            val reading = reader.read(peers, clock.steady - due) { Loop.call { time.soFar(reporter.wasHidden) } }
            Loop.call { record(reading, last) }
            due = maxOf(due + INTERVAL_MS, clock.steady + SHORTEST_INTERVAL_MS)
        } while (!last)
    }

    private fun record(reading: Reading, last: Boolean) {
        if (finished) return
        time.beginAfter(reading.interval)
        lastMade = last
        courier.send(reporter.report(reading, last))
        if (reporter.hidden || last) store(true)
        if (last) Loop.after(patienceMs, ::finish)
    }

    private fun saved() {
        if (reporter.hidden) store(true)
        stash?.deliver(courier.token)
        if (lastMade && outbox.empty) finish()
    }

    /** Brings the file up to date, or removes it if none is [wanted]. Returns whether reports are stored. */
    private fun store(wanted: Boolean): Boolean {
        if (wanted && !outbox.empty) return stash?.write(courier.token, outbox) ?: false
        stash?.erase()
        return false
    }

    private fun finish(deliverable: Boolean = true) {
        if (finished) return
        finished = true
        closing.countDown()
        courier.stop()
        val stored = store(deliverable)
        stash?.release()
        if (stored) stash?.deliver() else outbox.dropAll()
        result.complete(outbox.counts)
    }

    private fun mistake(message: String): Unit = tellOnce(Problem("app", message))

    /** A bad label or a full disk comes up at every report. */
    private fun tellOnce(problem: Problem) {
        if (problem in told) return
        told = (told + problem).takeLast(TOLD_ONCE)
        tell(problem)
    }

    private fun tell(problem: Problem) {
        shielded { options.onError(problem) }
        if (problem.fatal) finish(deliverable = false)
    }
}
