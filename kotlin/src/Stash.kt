package freezeframe

import java.io.File
import java.io.IOException
import java.nio.file.Files
import java.nio.file.StandardCopyOption.ATOMIC_MOVE
import java.util.UUID
import java.util.zip.GZIPInputStream
import java.util.zip.GZIPOutputStream

/** It names the format, so a later one takes another. Other files in the directory are left alone. */
private const val SUFFIX = ".unsent1"
private const val KEPT_SESSIONS = 4
private const val KEPT_MS = 3_600_000

/** Stored reports get so long to go out, to spare the battery. They are tried again whenever a session gets an ack. */
private const val DELIVERY_MS = 60_000L

/**
 * Keeps a session's unacknowledged reports in a file, for the system may end an app in the background with no warning.
 * They are stored with their own token and addresses, and so never count for whoever uses the app next.
 * The file is gzipped, which folds the repeated layouts, and whose checksum shows damage.
 */
internal class Stash(private val directory: File, private val options: Options, private val onProblem: (String) -> Unit) {
    private val own = File(directory, "${UUID.randomUUID()}$SUFFIX")
    private val draft = File(directory, "unsent.draft")

    /** Returns whether all that the outbox holds is now stored. */
    fun write(token: String, outbox: Outbox): Boolean {
        inUse += own.name
        val content = bytes {
            text(token)
            list(options.urls, ::text)
            list(outbox.ranges) { listOf(it.first, it.last).forEach(::uvarint) }
            list(outbox.reports) {
                listOf(it.seq, it.t).forEach(::uvarint)
                listOf(it.layout, it.row).forEach(::sized)
            }
        }
        return runCatching {
            directory.mkdirs()
            draft.outputStream().use { file -> GZIPOutputStream(file).use { it.write(content) } }
            Files.move(draft.toPath(), own.toPath(), ATOMIC_MOVE)
        }.onFailure { onProblem("reports cannot be stored: $it") }.isSuccess
    }

    fun erase() {
        own.delete()
    }

    /** Gives up this session's file, so that it is delivered like any other. */
    fun release() {
        inUse -= own.name
    }

    /** Sends what sessions that have ended left behind. A [present] token that has just saved seconds one that has expired. */
    fun deliver(present: String? = null) {
        // Writes run on this thread too, so a draft is from one that was cut short. It holds a token, and nothing else would remove it.
        draft.delete()
        val files = directory.listFiles().orEmpty().filter { it.name.endsWith(SUFFIX) }.sortedByDescending { it.lastModified() }
        for ((newer, file) in files.withIndex()) {
            when {
                file.name in inUse -> continue
                newer >= KEPT_SESSIONS || Clock().wall - file.lastModified() > KEPT_MS -> discard(file, "they are too old")
                else -> runCatching { read(file, present) }.onSuccess { it.start() }.onFailure { discard(file, it.toString()) }
            }
        }
    }

    private fun read(file: File, present: String?): Delivery = with(ByteReader(unzipped(file))) {
        val token = text()
        val urls = list { text() }
        if (urls.isEmpty() || urls.any { streamUrl(it) == null }) throw IOException("the addresses are malformed")
        val outbox = Outbox(Int.MAX_VALUE, list { uvarint()..uvarint() })
        list { Encoded(uvarint(), uvarint(), sized(), sized()) }.forEach(outbox::add)
        // The present token goes only to the present addresses.
        val seconded = present?.let { Options(options.urls, "$token.$it", tls = options.tls) }
        Delivery(file, Options(urls, token, tls = options.tls), seconded, outbox)
    }

    private fun discard(file: File, why: String) {
        file.delete()
        onProblem("dropped the stored reports in ${file.name}: $why")
    }

    private inner class Delivery(private val file: File, route: Options, private val seconded: Options?, private val outbox: Outbox) {
        private var courier = courierFor(route)
        private var alone = true
        private val deadline = Loop.after(DELIVERY_MS, ::end)

        fun start() {
            inUse += file.name
            courier.connect()
        }

        private fun courierFor(route: Options): Courier = Courier(route, outbox, Timekeeper(), { saved() }, ::failed)

        private fun saved() {
            if (!outbox.empty) return
            file.delete()
            end()
        }

        private fun failed(problem: Problem) {
            if (!problem.fatal) return
            if (!alone || problem.code != "unauthorized") {
                discard(file, problem.message)
                return end()
            }
            // Without a token that is known to be good, the file waits for the next ack.
            val next = seconded ?: return end()
            alone = false
            courier.stop()
            courier = courierFor(next)
            courier.connect()
        }

        private fun end() {
            deadline.cancel(false)
            courier.stop()
            inUse -= file.name
        }
    }

    private companion object {
        /** The files that a session of this process is writing or delivering. */
        val inUse = mutableSetOf<String>()
    }
}

private fun unzipped(file: File) = GZIPInputStream(file.readBytes().inputStream()).use { it.readBytes() }

private fun <T> ByteWriter.list(entries: List<T>, write: (T) -> Unit) {
    uvarint(entries.size.toLong())
    entries.forEach(write)
}

private fun <T> ByteReader.list(read: () -> T) = (1..uvarint()).map { read() }
