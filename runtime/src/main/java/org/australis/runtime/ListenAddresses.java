package org.australis.runtime;

import java.net.InetSocketAddress;
import org.australis.core.AustralisException;

/** The rule for every listener: tokens and data travel unencrypted, so it binds to loopback only. */
public final class ListenAddresses {
    private ListenAddresses() {}

    /** Resolves an address, and throws INVALID unless it is a loopback address. */
    public static InetSocketAddress resolveLoopback(String host, int port) {
        InetSocketAddress address = new InetSocketAddress(host, port);
        if (address.isUnresolved() || !address.getAddress().isLoopbackAddress()) {
            throw AustralisException.invalid("host '" + host
                    + "' is not a loopback address; connections have no TLS, so only loopback is allowed");
        }
        return address;
    }

    public static AustralisException describeBindFailure(String host, int port, Throwable cause) {
        return new AustralisException(
                AustralisException.Code.UNAVAILABLE,
                "cannot listen on " + host + ":" + port + ": " + cause.getMessage(),
                cause);
    }
}
