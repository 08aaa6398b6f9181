package org.australis.runtime;

import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.SocketException;
import java.net.URI;
import java.net.URISyntaxException;
import org.australis.core.AustralisException;
import org.australis.core.config.ClusterConfig;

/** The rule for every listener: without TLS, it binds to loopback only. */
public final class ListenAddresses {
    private ListenAddresses() {}

    /** Resolves an address, and throws INVALID unless it is a loopback address. */
    public static InetSocketAddress resolveLoopback(String host, int port) {
        InetSocketAddress address = new InetSocketAddress(host, port);
        if (address.isUnresolved() || !address.getAddress().isLoopbackAddress()) {
            throw AustralisException.invalid("host '" + host + "' is not a loopback address; "
                    + "other addresses need TLS, which https:// URLs in cluster.yaml select");
        }
        return address;
    }

    /**
     * Returns the address at which a node that others reach as {@code host} listens. A DNS name, or an address that no local
     * interface has, may be translated on the way, so with TLS it selects all interfaces.
     */
    public static InetSocketAddress selectAddress(String host, int port, boolean usesTls) {
        if (!usesTls || isLoopback(host)) {
            return resolveLoopback(host, port);
        }
        InetAddress address = NetUtil.createInetAddressFromIpAddressString(host);
        try {
            return address != null && NetworkInterface.getByInetAddress(address) != null
                    ? new InetSocketAddress(address, port)
                    : new InetSocketAddress(port);
        } catch (SocketException exception) {
            throw describeBindFailure(host, port, exception);
        }
    }

    /** Returns whether {@code host} is {@code localhost} or a loopback address. It does not query DNS. */
    static boolean isLoopback(String host) {
        InetAddress address = NetUtil.createInetAddressFromIpAddressString(host);
        return address == null ? host.equals("localhost") : address.isLoopbackAddress();
    }

    /** Returns the unresolved host and port of the node's URL, or throws INVALID. */
    public static InetSocketAddress parseHttpAddress(ClusterConfig.Node node) {
        String message = "'url' of node '" + node.name() + "' is '" + node.url()
                + "'; expected http://HOST:PORT or https://HOST:PORT";
        try {
            URI uri = new URI(node.url());
            if (!node.url().matches("https?://.*") || uri.getHost() == null || uri.getPort() <= 0) {
                throw AustralisException.invalid(message);
            }
            return InetSocketAddress.createUnresolved(
                    uri.getHost().replace("[", "").replace("]", ""), uri.getPort());
        } catch (URISyntaxException | IllegalArgumentException exception) {
            throw new AustralisException(AustralisException.Code.INVALID, message, exception);
        }
    }

    public static AustralisException describeBindFailure(String host, int port, Throwable cause) {
        return new AustralisException(
                AustralisException.Code.UNAVAILABLE,
                "cannot listen on " + host + ":" + port + ": " + cause.getMessage(),
                cause);
    }
}
