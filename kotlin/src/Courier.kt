package freezeframe

import java.net.URI
import java.util.concurrent.Callable
import java.util.concurrent.TimeUnit

/** The first back-off spreads the clients of a dead server. The longest keeps them inside the lateness allowance. */
private val BACKOFFS_MS = listOf(500L, 1000L, 2000L, 4000L, 5000L)

/** Bounds how long a mistaken server can keep a client away. */
private const val LONGEST_RETRY_AFTER_MS = 300_000L

/** A dead address costs the first. Once all have failed, the client's own link may be what is slow. */
private const val DIAL_MS = 5000L
private const val SLOW_DIAL_MS = 15_000L
private const val RENEWAL_MS = 30_000L

/** An app that fetches its token may get a proxy's error page instead, which a server would refuse for good. */
private val TOKEN = Regex("[A-Za-z0-9_.~+/=-]{1,1024}")
private const val NO_TOKEN = "that is no token: check that it is not an error page, or wrapped in JSON"

/** Where a server takes the report stream, or null if [base] is no plain http or https URL. */
internal fun streamUrl(base: String): URI? = runCatching { URI(base.trimEnd('/') + "/v1/stream") }.getOrNull()?.takeIf {
    it.scheme in listOf("http", "https") && it.host != null && listOfNotNull(it.userInfo, it.query, it.fragment).isEmpty()
}

/**
 * Gets an outbox to some server: it picks addresses, backs off and renews the token. It goes on until it is stopped, or has told
 * of a fatal problem. [onSaved] hears of each ack.
 */
internal class Courier(
    private val options: Options,
    private val outbox: Outbox,
    private val time: Timekeeper,
    private val onSaved: () -> Unit,
    private val onProblem: (Problem) -> Unit,
) {
    var token = options.token.trim()
        private set
    private var turn = options.urls.indices.randomOrNull() ?: 0

    /** When each address that has asked for a wait may be used again, in ms. */
    private val freeAt = LongArray(options.urls.size) { Long.MIN_VALUE }

    /** Counts the failures in a row. Only an ack resets it, as a server that welcomes clients and saves nothing must not be hammered. */
    private var failures = 0
    private var stream: Stream? = null
    private var stopped = false
    private val url get() = options.urls[turn]

    fun connect() {
        if (stopped) return
        if (!TOKEN.matches(token)) return refused(Refusal(Action.STOP, code = "unauthorized", reason = NO_TOKEN))
        val open = stream?.takeUnless { it.ended }
        if (open != null) return open.greet(token)
        val saved = {
            failures = 0
            onSaved()
        }
        val socket = WebSocket(checkNotNull(streamUrl(url)), options.tls, failures / options.urls.size)
        stream = Stream(socket, outbox, time, saved, ::refused)
        stream?.open(token, if (failures < options.urls.size) DIAL_MS else SLOW_DIAL_MS)
    }

    fun send(hurry: Boolean) {
        stream?.send(hurry)
    }

    fun stop() {
        stopped = true
        stream?.close()
    }

    private fun refused(refusal: Refusal) {
        val renewToken = options.renewToken?.takeIf { refusal.code == "unauthorized" }
        val fatal = refusal.action == Action.STOP && renewToken == null
        onProblem(Problem(refusal.code, "$url: ${refusal.reason}", fatal))
        if (fatal) return
        val asked = refusal.waitMs.coerceIn(0, LONGEST_RETRY_AFTER_MS)
        val jitter = (0..BACKOFFS_MS[minOf(failures, BACKOFFS_MS.lastIndex)]).random()
        val waitMs = (if (refusal.action == Action.RETRY) asked else leave(asked)) + jitter
        failures++
        Loop.workers.execute {
            if (renewToken != null) renew(renewToken)
            Loop.after(waitMs, ::connect)
        }
    }

    /**
     * Moves on to the next address that is free, or will be first, and returns how long to wait for it.
     * A short wait holds for all, since they may be as overloaded. A long one keeps the client only from the address that asked for it.
     */
    private fun leave(askedMs: Long): Long {
        val now = TimeUnit.NANOSECONDS.toMillis(System.nanoTime())
        freeAt[turn] = now + askedMs
        turn = (1..freeAt.size).map { (turn + it) % freeAt.size }.minBy { maxOf(freeAt[it], now) }
        return maxOf(maxOf(freeAt[turn], now) - now, minOf(askedMs, BACKOFFS_MS.last()))
    }

    private fun renew(fetch: () -> String) {
        runCatching { Loop.workers.invokeAny(listOf(Callable(fetch)), RENEWAL_MS, TimeUnit.MILLISECONDS).trim() }
            .mapCatching { it.also { require(TOKEN.matches(it)) { NO_TOKEN } } }
            .onSuccess { Loop.post { token = it } }
            .onFailure { Loop.post { onProblem(Problem("app", "renewToken: ${it.cause ?: it}")) } }
    }
}
