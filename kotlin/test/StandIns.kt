package org.webrtc

// These stand in for the parts of libwebrtc's Java API that CallMonitor.kt uses, so that it can be compiled.

class RTCStats(val type: String, val id: String, val members: Map<String, Any>)

class RTCStatsReport(val statsMap: Map<String, RTCStats>)

fun interface RTCStatsCollectorCallback {
    fun onStatsDelivered(report: RTCStatsReport)
}

interface PeerConnection {
    enum class PeerConnectionState { NEW, CONNECTING, CONNECTED, DISCONNECTED, FAILED, CLOSED }

    fun getStats(callback: RTCStatsCollectorCallback)
}
