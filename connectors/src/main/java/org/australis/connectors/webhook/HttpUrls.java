package org.australis.connectors.webhook;

import java.net.InetAddress;
import java.net.URI;

/** Checks of the URLs to which credentials are sent. */
public final class HttpUrls {
    private HttpUrls() {}

    /** Only {@code localhost} and literal addresses count as loopback, since another name could resolve differently at a later request. */
    public static boolean leavesMachineUnencrypted(URI url) {
        try {
            return url.getScheme().equalsIgnoreCase("http")
                    && !url.getHost().equalsIgnoreCase("localhost")
                    && !InetAddress.ofLiteral(url.getHost()).isLoopbackAddress();
        } catch (IllegalArgumentException _) {
            return true;
        }
    }
}
