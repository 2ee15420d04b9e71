package example

import freezeframe.Connection
import freezeframe.Kind
import freezeframe.Options
import freezeframe.ReceivedLabel
import freezeframe.SentLabel
import freezeframe.Session
import freezeframe.Stat
import org.webrtc.PeerConnection
import java.io.File

class CallMonitor(url: String, token: String, noBackupFilesDir: File, connection: PeerConnection) {
    private val session = Session(Options(listOf(url), token, relay = "fra-3", directory = File(noBackupFilesDir, "freezeframe")))
    private val peer = session.attach { answer ->
        connection.getStats { report -> answer(report.statsMap.values.map { Stat(it.id, it.type, it.members) }) }
    }

    // Call this from PeerConnection.Observer.
    fun onConnectionChange(state: PeerConnection.PeerConnectionState) {
        Connection.entries.find { it.name == state.name }?.let(peer::connection)
    }

    // Call these when a track is negotiated, and again whenever it is switched off or on.
    fun onCamera(mid: String, on: Boolean) = peer.sends(mid, SentLabel("anna-video", Kind.VIDEO, muted = !on))

    fun onTile(mid: String, shown: Boolean) = peer.receives(mid, ReceivedLabel("host-video", from = "u-1", Kind.VIDEO, paused = !shown))

    // Call this from the call screen's onStart and onStop.
    fun onVisible(visible: Boolean) = session.setBackground(!visible)

    // Call this before connection.dispose(), and not from a callback of libwebrtc's.
    fun leave() {
        peer.detach()
        session.close()
    }
}
