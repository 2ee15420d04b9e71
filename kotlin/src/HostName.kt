package freezeframe

import java.net.InetAddress
import java.security.cert.X509Certificate
import javax.net.ssl.SSLHandshakeException

/** The kinds of subject alternative name, as RFC 5280 numbers them. */
internal const val DNS_NAME = 2
internal const val IP_ADDRESS = 7

/** A host that is an address, and so is parsed with no look-up. */
private val addressLiteral = Regex("[0-9.]+|.*:.*")

/**
 * Refuses a certificate that is for another host. The platform cannot be left to do that: Android checks the name in its own
 * trust manager, and so not at all if the app passes a plain one. Its default HostnameVerifier is the app's to replace,
 * and Java's refuses everything.
 */
internal fun checkHostName(host: String, certificate: X509Certificate) {
    if (!namesHost(certificate.subjectAlternativeNames.orEmpty(), host)) throw SSLHandshakeException("the certificate is not for $host")
}

/** Matches as RFC 9525 does. Each of [names] is a kind and a value. */
internal fun namesHost(names: Collection<List<*>>, host: String): Boolean {
    fun ofKind(kind: Int) = names.filter { it[0] == kind }.map { it[1] as String }
    if (addressLiteral.matches(host)) return ofKind(IP_ADDRESS).any { InetAddress.getByName(it) == InetAddress.getByName(host) }
    val name = host.removeSuffix(".").lowercase()
    val parent = name.substringAfter('.', "")
    // A wildcard stands for one whole label, and not right under a top-level domain.
    val fitting = if ('.' in parent) listOf(name, "*.$parent") else listOf(name)
    return ofKind(DNS_NAME).any { it.lowercase() in fitting }
}
