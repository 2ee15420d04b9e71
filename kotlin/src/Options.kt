package freezeframe

import java.io.File
import javax.net.ssl.SSLSocketFactory

/** Says where a session's reports go. [onDrop] and [onError] run on the client's own thread, and must not block. */
class Options(
    /** Edges or nodes, such as "https://reports.example.com". The client starts at a random one. */
    val urls: List<String>,
    /** What the backend got when it registered the session. */
    val token: String,
    /** Fetches a new token for the same session, after a server has refused the old one. It may block, and may throw. */
    val renewToken: (() -> String)? = null,
    /** The relay server that the session is attached to at first. */
    val relay: String? = null,
    /** A private folder in which unacknowledged reports outlive the process. Without it they end with the session. */
    val directory: File? = null,
    /** Bounds the memory of unacknowledged reports. Beyond it the oldest are dropped. The default holds about an hour with six tracks. */
    val maxBytes: Int = 2 shl 20,
    /** For private certificates. Null trusts the system's. */
    val tls: SSLSocketFactory? = null,
    /** Hears of the seqs of reports that the client gave up on. */
    val onDrop: (LongRange) -> Unit = { log.warning("dropped reports $it") },
    /** Hears of failures. */
    val onError: (Problem) -> Unit = { if (it.fatal || it.code == "app" || it.code == "stored") log.warning(it.message) },
)

data class Problem(
    /** "network", "app" for a bad option, label or callback, "stored" for trouble with stored reports, or a server's code. */
    val code: String,
    val message: String,
    /** The session has ended. After any other problem the client carries on by itself. */
    val fatal: Boolean = false,
)

/** Counts a session's reports. Those that it leaves in its directory are neither saved nor dropped. */
data class Counts(val made: Long, val saved: Long, val dropped: Long)
