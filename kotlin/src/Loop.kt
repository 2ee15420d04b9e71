package freezeframe

import java.util.concurrent.Callable
import java.util.concurrent.ExecutorService
import java.util.concurrent.Executors
import java.util.concurrent.Future
import java.util.concurrent.ScheduledThreadPoolExecutor
import java.util.concurrent.ThreadFactory
import java.util.concurrent.TimeUnit
import java.util.logging.Level
import java.util.logging.Logger

internal val log: Logger = Logger.getLogger("freezeframe")

/**
 * One thread owns the state of all sessions, so that state needs no locks, and no call of the app's waits for it.
 * Whatever may wait for the network or for the app runs on one of the [workers], and posts its result here.
 */
internal object Loop {
    private val daemons = ThreadFactory { Thread(it, "freezeframe").apply { isDaemon = true } }
    private val owner = ScheduledThreadPoolExecutor(1, daemons).apply { removeOnCancelPolicy = true }
    val workers: ExecutorService = Executors.newCachedThreadPool(daemons)

    fun post(task: () -> Unit) {
        after(0, task)
    }

    fun after(ms: Long, task: () -> Unit): Future<*> = owner.schedule({ shielded(task) }, ms, TimeUnit.MILLISECONDS)

    /** Waits for a task's result. It is for other threads than the loop's. */
    fun <T> call(task: () -> T): T = owner.submit(Callable(task)).get()
}

/** A task or a callback that throws must neither end the app nor break off the client's other work. */
internal fun shielded(task: () -> Unit) {
    runCatching(task).onFailure { log.log(Level.WARNING, "a task failed", it) }
}
