package freezeframe

/** Plays the steps of a conformance vector, as docs/porting.md describes them, into an outbox. Each step takes one second. */
internal class Player(outbox: Outbox, relay: String? = null) {
    private val reporter = Reporter(outbox, System.err::println).also { it.relay = relay }
    private val peers = mutableListOf<Peer>()

    fun play(step: Json, t: Long, last: Boolean = false) {
        val snapshots = step["stats"].cast<List<List<Json>?>>().map { it?.map(::stat) }
        while (peers.size < snapshots.size) {
            peers += Peer({}, System.err::println)
            Loop.call { reporter.peers += peers.last() }
        }
        step["changes"].cast<List<Json>?>()?.forEach { change(peers[it["peer"].cast<Long>().toInt()], it) }
        // The stats were recorded on the true clock, which an exchange with no offset says.
        val interval = Interval(t, INTERVAL_MS, listOf(Exchange(t, t, t)), overlong = false, end = t)
        val reading = Reading(interval, peers.zip(snapshots).toMap().filterKeys { !it.detached })
        Loop.call { reporter.report(reading, last) }
    }

    private fun change(peer: Peer, change: Json) {
        fun Json.kind() = Kind.valueOf(this["kind"].cast<String>().uppercase())
        change["connection"].cast<String?>()?.let { peer.connection(Connection.valueOf(it.uppercase())) }
        for ((mid, label) in change["sent"].cast<Map<String, Json?>?>().orEmpty()) {
            peer.sends(mid, label?.let { SentLabel(it["track"].cast(), it.kind(), it["muted"] == true, it["failed"] == true) })
        }
        for ((mid, label) in change["received"].cast<Map<String, Json?>?>().orEmpty()) {
            peer.receives(mid, label?.let { ReceivedLabel(it["track"].cast(), it["from"].cast(), it.kind(), it["paused"] == true) })
        }
        if (change["closed"] == true) peer.detach()
    }

    /** On Android, libwebrtc gives its unsigned 64-bit counters as BigInteger, and the signed loss as Int. */
    private fun stat(json: Json): Stat {
        val members = (json - "id" - "type").mapValues { (name, value) ->
            when {
                value !is Long -> value
                name.startsWith("bytes") || "Samples" in name -> value.toBigInteger()
                name == "packetsLost" -> value.toInt()
                else -> value
            }
        }
        return Stat(json["id"].cast(), json["type"].cast(), members)
    }
}
