package freezeframe

import java.io.File
import java.util.concurrent.CompletableFuture
import java.util.concurrent.TimeUnit
import java.util.zip.GZIPInputStream

/** Samples recorded stats and delivers the reports, all at once, as those of a call that began at a given time. */
fun main(args: Array<String>) {
    require(args.size == 5) { "usage: Replay URL TOKEN RELAY BEGAN_MS STEPS.jsonl.gz" }
    val (url, token, relay, began, file) = args
    val steps = GZIPInputStream(File(file).inputStream()).reader().readLines().map(::parseJson)
    val outbox = Outbox(Int.MAX_VALUE)
    val player = Player(outbox, relay)
    for (step in steps) player.play(step, began.toLong() + step["at"].cast<Long>(), last = step === steps.last())

    val done = CompletableFuture<Counts>()
    val courier = Courier(Options(listOf(url), token), outbox, Timekeeper(), { if (outbox.empty) done.complete(outbox.counts) }) {
        if (it.fatal) done.completeExceptionally(Exception(it.message)) else System.err.println(it.message)
    }
    Loop.post(courier::connect)
    println(done.get(2, TimeUnit.MINUTES))
}
