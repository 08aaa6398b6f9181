package org.australis.connectors.listen;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.australis.core.AustralisException;
import org.australis.core.value.Values;

/** Where a listener binds. Only TLS, which authenticates its senders, may be reached from beyond loopback. */
public record ListenAddress(Protocol protocol, InetSocketAddress socketAddress) {
    private static final Pattern FORMAT =
            Pattern.compile("(?:(tcp|udp|tls):(?://)?)?(?:(\\[[^]]+]|[^:/]*):)?(\\d{1,5})", Pattern.CASE_INSENSITIVE);

    /** The scheme of an address. */
    public enum Protocol {
        TCP,
        UDP,
        TLS
    }

    /** Parses {@code [tcp|udp|tls://][HOST:]PORT}. The defaults are TCP and loopback. */
    public static ListenAddress parseAddress(String text) {
        Matcher matcher = FORMAT.matcher(text.strip());
        if (!matcher.matches() || Integer.parseInt(matcher.group(3)) > 0xFFFF) {
            throw AustralisException.invalid("--listen " + Values.quoteText(text)
                    + " is not valid; expected PORT, udp://PORT or tls://HOST:PORT");
        }
        Protocol protocol = Protocol.valueOf(
                Objects.requireNonNullElse(matcher.group(1), "tcp").toUpperCase(Locale.ROOT));
        InetAddress host;
        try {
            host = InetAddress.getAllByName(matcher.group(2))[0];
        } catch (UnknownHostException exception) {
            throw AustralisException.invalid("--listen has an unknown host: " + exception.getMessage());
        }
        if (protocol != Protocol.TLS && !host.isLoopbackAddress()) {
            throw AustralisException.invalid(
                    "--listen " + text + " would let anyone on the network write rows; beyond loopback,"
                            + " use tls://HOST:PORT with --listen-cert, --listen-key and --listen-ca");
        }
        return new ListenAddress(protocol, new InetSocketAddress(host, Integer.parseInt(matcher.group(3))));
    }

    /** Returns the URL, with the port that was bound. */
    String formatUrl(int port) {
        String host = socketAddress.getAddress().getHostAddress();
        return protocol.name().toLowerCase(Locale.ROOT) + "://" + (host.contains(":") ? "[" + host + "]" : host) + ":"
                + port;
    }
}
