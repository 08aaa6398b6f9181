package org.australis.transport.rpc;

/** The kinds of message that a server sends for a call. The ordinal is the wire encoding. */
enum ResponseType {
    ERROR,
    RESULT,
    /** Asks whether the call is still outstanding. The answer is a request with an empty method name. */
    CALLER_CHECK,
    /** A {@link #RESULT} in the zlib format. */
    COMPRESSED_RESULT
}
