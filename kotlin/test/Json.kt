package freezeframe

typealias Json = Map<String, Any?>

private val JSON_TOKEN = Regex("\"[^\"]*\"|[\\[\\]{}]|[\\w.+-]+")

/** Reads an object of the test data, whose strings have no escapes. The JDK has no JSON parser, and the client itself needs none. */
fun parseJson(text: String): Json {
    require('\\' !in text) { "escapes are not supported" }
    val tokens = JSON_TOKEN.findAll(text).map { it.value }.iterator()
    fun until(end: String) = generateSequence { tokens.next().takeIf { it != end } }
    fun value(token: String): Any? = when (token[0]) {
        '{' -> until("}").associate { it.trim('"') to value(tokens.next()) }
        '[' -> until("]").map(::value).toList()
        '"' -> token.trim('"')
        'n' -> null
        else -> token.toBooleanStrictOrNull() ?: token.toLongOrNull() ?: token.toDouble()
    }
    return value(tokens.next()).cast()
}

@Suppress("UNCHECKED_CAST")
fun <T> Any?.cast() = this as T
