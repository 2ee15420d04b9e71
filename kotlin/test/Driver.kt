package freezeframe

import java.io.File
import java.net.Socket
import java.security.KeyStore
import java.security.cert.CertificateFactory
import java.security.cert.X509Certificate
import java.util.concurrent.CountDownLatch
import java.util.concurrent.Semaphore
import java.util.concurrent.TimeUnit
import java.util.concurrent.atomic.AtomicLong
import javax.net.ssl.SSLContext
import javax.net.ssl.SSLEngine
import javax.net.ssl.SSLSocketFactory
import javax.net.ssl.TrustManagerFactory
import javax.net.ssl.X509ExtendedTrustManager
import javax.net.ssl.X509TrustManager

/** The conformance kit's driver: see docs/porting.md. This client's own tests also set CA_FILE and UNSENT_DIR. */
fun main(args: Array<String>) = if (args[0] == "sample") sample() else deliver(args[1].toInt(), args[2], args.drop(3))

private fun sample() {
    val outbox = Outbox(Int.MAX_VALUE)
    val player = Player(outbox)
    generateSequence(::readlnOrNull).forEach { player.play(parseJson(it), Clock().wall) }
    outbox.reports.forEach { println(bytes { report(it, null) }.toHexString()) }
}

private fun deliver(maxBytes: Int, token: String, urls: List<String>) {
    val options = Options(
        urls = urls,
        token = token,
        renewToken = { "renewed" },
        directory = System.getenv("UNSENT_DIR")?.let(::File),
        maxBytes = maxBytes,
        tls = System.getenv("CA_FILE")?.let(::trusting),
        onDrop = { println("dropped ${it.first} ${it.last}") },
        onError = { println(if (it.fatal) "fatal ${it.code}" else "problem ${it.code} ${it.message}") },
    )
    val session = Session(options)
    val freezes = AtomicLong()
    val readings = AtomicLong()
    val peer = session.attach { answer ->
        val totals = mapOf("mid" to "0", "packetsReceived" to 200 * readings.incrementAndGet(), "totalFreezesDuration" to freezes.get())
        answer(listOf(Stat("in", "inbound-rtp", totals)))
    }
    peer.receives("0", ReceivedLabel("cam", "u-1", Kind.VIDEO))
    val pause = Pause(session)
    Session::class.java.getDeclaredField("closing").apply { isAccessible = true }.set(session, pause)
    for (command in generateSequence(::readlnOrNull)) {
        when (command) {
            "freeze" -> freezes.incrementAndGet()
            "rest" -> pause.rests.release()
            "go" -> pause.goes.release()
            else -> session.setBackground(command == "hide")
        }
    }
    with(session.close(60_000).get()) { println("closed $made $saved $dropped") }
}

/** Stands in for the session's wait between two readings, and makes it last from a "rest" to the next "go". */
private class Pause(private val session: Session) : CountDownLatch(1) {
    val rests = Semaphore(0)
    val goes = Semaphore(0)

    override fun await(timeout: Long, unit: TimeUnit): Boolean {
        if (rests.tryAcquire()) {
            println("resting ${session.counts.made}")
            goes.acquire()
        }
        return super.await(timeout, unit)
    }
}

private fun trusting(file: String): SSLSocketFactory {
    val store = KeyStore.getInstance("PKCS12").apply { load(null) }
    store.setCertificateEntry("ca", File(file).inputStream().use(CertificateFactory.getInstance("X.509")::generateCertificate))
    val trust = TrustManagerFactory.getInstance("PKIX").apply { init(store) }
    val manager = ChainOnly(trust.trustManagers.single() as X509TrustManager)
    return SSLContext.getInstance("TLS").apply { init(null, arrayOf(manager), null) }.socketFactory
}

/** Checks the chain and not the name, as Android does with an app's plain X509TrustManager. Java would add the name's check to that. */
private class ChainOnly(plain: X509TrustManager) :
    X509ExtendedTrustManager(),
    X509TrustManager by plain {
    override fun checkServerTrusted(chain: Array<X509Certificate>, type: String, socket: Socket) = checkServerTrusted(chain, type)

    override fun checkServerTrusted(chain: Array<X509Certificate>, type: String, engine: SSLEngine) = checkServerTrusted(chain, type)

    override fun checkClientTrusted(chain: Array<X509Certificate>, type: String, socket: Socket) = checkClientTrusted(chain, type)

    override fun checkClientTrusted(chain: Array<X509Certificate>, type: String, engine: SSLEngine) = checkClientTrusted(chain, type)
}
