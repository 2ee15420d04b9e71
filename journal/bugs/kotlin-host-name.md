# The Kotlin client could take a certificate for another host

**Found by** reading the source of Conscrypt, which is Android's TLS.

**Cause.** The client asked the platform to check the host's name. Java wraps an app's plain `X509TrustManager` in one that does. Android checks the name in its own trust manager, so with the app's it does not check at all.

**Fix.** After the handshake, and before it sends the token, the client matches the host against the certificate's subject alternative names itself.

**Why no library call.** `HttpsURLConnection.getDefaultHostnameVerifier()` verifies on Android, but refuses everything on Java, and an app can replace it with one that accepts everything. OkHttp has a verifier, but the client has no dependency.

**Test.** The driver's trust manager now checks only the chain, as Android's would, so `TestABadCertificateGetsNoToken` rests on the client's own check. A unit test has wildcards and addresses. It has still not run on a phone.

**Cost.** A private certificate that has the host only as its common name is now refused on Java too, as Android 9 and later refuse it.
