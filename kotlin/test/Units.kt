package freezeframe

import java.util.concurrent.CountDownLatch
import java.util.concurrent.TimeUnit
import java.util.concurrent.atomic.AtomicInteger

/** Tests what the conformance kit cannot reach: a clock that steps, a phone that sleeps, and an app's mistakes. */
fun main() {
    aStepOfTheClockVoidsTheExchanges()
    aSlewVoidsTheExchanges()
    onlyUnsentReportsOfTheSameClockGetItsFirstExchange()
    aSleepIsNoIntervalAndAHangIsOne()
    reportsOfAnEarlierStayAreNotTakenForSaved()
    badOptionsEndTheSessionWithAReason()
    aBadLabelCostsOnlyItsTrack()
    aStuckOrFailingSourceCostsOnlyItsCounts()
    aFailedConnectionSaysSoAsItIsDetached()
    aCertificateIsGoodOnlyForItsNames()
    println("ok")
}

private fun <T> same(got: T, want: T) = check(got == want) { "got $got, want $want" }

private class FakeClock(override var wall: Long = 1_800_000_000_000, override var steady: Long = 0) : Clock() {
    fun pass(ms: Long) {
        wall += ms
        steady += ms
    }
}

private fun inbound(packets: Long) = listOf(Stat("in", "inbound-rtp", mapOf("mid" to "0", "packetsReceived" to packets)))

private fun aStepOfTheClockVoidsTheExchanges() {
    val clock = FakeClock()
    val time = Timekeeper(clock)
    val first = checkNotNull(time.ask())
    clock.pass(600)
    time.answer(first, 5000)
    same(time.soFar(false).clock.map { listOf(it.sent, it.server, it.received) }, listOf(listOf(first, 5000, first + 600)))
    val second = checkNotNull(time.ask())
    clock.wall += 101
    time.answer(second, 6000)
    same(time.soFar(false).run { dur to this.clock.size }, 600L to 0)
}

private fun aSlewVoidsTheExchanges() {
    val clock = FakeClock()
    val time = Timekeeper(clock)
    time.answer(checkNotNull(time.ask()), 5000)
    for (kept in listOf(1, 0)) {
        clock.pass(1000)
        clock.wall -= 83
        same(time.soFar(false).also(time::beginAfter).clock.size, kept)
    }
}

private fun onlyUnsentReportsOfTheSameClockGetItsFirstExchange() {
    val clock = FakeClock()
    val time = Timekeeper(clock)
    val outbox = Outbox(Int.MAX_VALUE)
    val reporter = Reporter(outbox, ::error)
    // The first reading makes no report, and the clock steps after the second.
    for (step in listOf(0, 0, -300_000, 0, 0)) {
        clock.pass(1000)
        clock.wall += step
        reporter.report(Reading(time.soFar(false).also(time::beginAfter), emptyMap()), false)
    }
    repeat(2) { outbox.take() }
    outbox.recall()
    val before = outbox.reports
    time.answer(checkNotNull(time.ask()), clock.wall + 300_000)
    val correction = checkNotNull(time.correction)
    outbox.date(correction)
    same(outbox.reports.zip(before) { now, then -> now.row.contentEquals(then.row) }, listOf(true, true, false, false))
    same(outbox.reports.last().row.toList(), encode(3, Report(clock.wall, 1000, clock = correction.clock)).row.toList())
}

private fun aSleepIsNoIntervalAndAHangIsOne() {
    fun after(dur: Long, packets: Long, want: Report, dropped: Long = 0) = Loop.call {
        val clock = FakeClock()
        val time = Timekeeper(clock)
        val outbox = Outbox(Int.MAX_VALUE)
        val reporter = Reporter(outbox, ::error)
        val peer = Peer({}, ::error).apply { sampler.receivedLabels["0"] = ReceivedLabel("mic", "u-1", Kind.AUDIO) }
        for ((ms, total) in listOf(0L to 0L, 1000L to 50L, dur to 50 + packets)) {
            clock.pass(ms)
            reporter.report(Reading(time.soFar(false).also(time::beginAfter), mapOf(peer to inbound(total))), false)
        }
        same(outbox.reports.last().row.toList(), encode(1 + dropped, Report(clock.wall, want.dur, want.media)).row.toList())
        same(outbox.counts.dropped, dropped)
    }
    after(30_000, 60, Report(0, 0))
    after(30_000, 1500, Report(0, 30_000, Media(received = listOf(Received("mic", "u-1", Kind.AUDIO, packets = 1500)))))
    after(100_000, 5000, Report(0, 0), dropped = 1)
}

private fun reportsOfAnEarlierStayAreNotTakenForSaved() {
    val outbox = Outbox(Int.MAX_VALUE)
    for (seq in 0L..2) outbox.add(encode(seq, Report(100 + seq, 1000)))
    same(outbox.forget(0L..1, latestT = 100), false)
    same(outbox.waiting, 3)
    same(outbox.forget(0L..1, latestT = 101), true)
    same(outbox.reports.map { it.seq }, listOf(2L))
}

private fun badOptionsEndTheSessionWithAReason() {
    fun refused(urls: List<String>, code: String, words: String, maxBytes: Int = 1) {
        val problems = mutableListOf<Problem>()
        val session = Session(Options(urls, "<html>", maxBytes = maxBytes, onError = { problems += it }))
        same(session.close().get(2, TimeUnit.MINUTES), Counts(0, 0, 0))
        same(problems.map { Triple(it.code, it.fatal, words in it.message) }, listOf(Triple(code, true, true)))
    }
    refused(emptyList(), "app", "urls are required")
    refused(listOf("reports.invalid"), "app", "http or https")
    refused(listOf("https://reports.invalid?a=b"), "app", "http or https")
    refused(listOf("https://reports.invalid"), "app", "maxBytes", maxBytes = 0)
    refused(listOf("https://reports.invalid"), "unauthorized", "no token")
}

private fun aBadLabelCostsOnlyItsTrack() {
    val mistakes = mutableListOf<String>()
    val peer = Peer({}, mistakes::add)
    peer.receives("0", ReceivedLabel("mic", "u-1", Kind.AUDIO))
    peer.receives("1", ReceivedLabel("é".repeat(65), "u-1", Kind.VIDEO, paused = true))
    val media = Loop.call { listOf(0L, 50L).map { peer.sampler.sample(inbound(it), 1000) }.last() }
    same(media.received.map { it.track to it.packets }, listOf("mic" to 50L))
    same(mistakes, listOf(BAD_ID))
}

private fun aStuckOrFailingSourceCostsOnlyItsCounts() {
    val mistakes = mutableListOf<String>()
    val calls = AtomicInteger()
    val release = CountDownLatch(1)
    val source = StatsSource { answer ->
        calls.incrementAndGet()
        release.await()
        answer(emptyList())
    }
    val stuck = Peer(source, mistakes::add)
    val first = stuck.ask()
    val time = Timekeeper()
    same(Reader(Clock()).read(listOf(stuck), 0) { time.soFar(false) }.snapshots, mapOf(stuck to null))
    release.countDown()
    same(first.get(2, TimeUnit.MINUTES), emptyList())
    stuck.detach()
    same(stuck.ask().get(2, TimeUnit.MINUTES), null)
    same(calls.get(), 1)
    same(Peer({ error("disposed") }, mistakes::add).ask().get(2, TimeUnit.MINUTES), null)
    same(Loop.call { mistakes.toList() }, listOf("getStats: java.lang.IllegalStateException: disposed"))
}

private fun aFailedConnectionSaysSoAsItIsDetached() {
    for (state in listOf(Connection.FAILED, Connection.CONNECTED)) {
        val peer = Peer({}, ::error)
        peer.connection(state)
        peer.detach()
        same(Loop.call { peer.sampler.farewell() }.connection, state.takeIf { it == Connection.FAILED })
    }
}

private fun aCertificateIsGoodOnlyForItsNames() {
    val names = listOf("Reports.example.com", "*.edges.example.com", "*.com", "10.0.0.2", "*.0.0.3").map { listOf(DNS_NAME, it) } +
        listOf("10.0.0.1", "2001:db8:0:0:0:0:0:1").map { listOf(IP_ADDRESS, it) }
    val good = listOf("reports.EXAMPLE.com", "reports.example.com.", "a.edges.example.com", "10.0.0.1", "2001:db8::1")
    val bad = listOf("example.com", "a.reports.example.com", "edges.example.com", "a.b.edges.example.com", "10.0.0.2", "10.0.0.3", "::1")
    same((good + bad).filter { namesHost(names, it) }, good)
}
