package org.australis.connectors.listen;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.net.UnixDomainSocketAddress;
import java.net.UnknownHostException;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.australis.core.AustralisException;
import org.australis.core.value.Values;

/** Where a listener binds. Only TLS, which authenticates its senders, may be reached from beyond loopback. */
public record ListenAddress(Protocol protocol, SocketAddress socketAddress) {
    private static final Pattern FORMAT =
            Pattern.compile("(?:(tcp|udp|tls):(?://)?)?(?:(\\[[^]]+]|[^:/]*):)?(\\d{1,5})", Pattern.CASE_INSENSITIVE);

    /** The scheme of an address. */
    public enum Protocol {
        TCP,
        UDP,
        TLS,
        UNIX
    }

    /** Parses {@code unix:PATH} or {@code [tcp|udp|tls://][HOST:]PORT}, whose defaults are TCP and loopback. */
    public static ListenAddress parseAddress(String text) {
        if (text.matches("unix:.+")) {
            return new ListenAddress(Protocol.UNIX, UnixDomainSocketAddress.of(text.replaceFirst("unix:(//)?", "")));
        }
        Matcher matcher = FORMAT.matcher(text.strip());
        if (!matcher.matches() || Integer.parseInt(matcher.group(3)) > 0xFFFF) {
            throw AustralisException.invalid("--listen " + Values.quoteText(text)
                    + " is not valid; expected unix:PATH, tls://HOST:PORT, tcp://PORT or udp://PORT");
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

    /** Returns whether every user of the machine can send to it. */
    public boolean isUnauthenticated() {
        return protocol == Protocol.TCP || protocol == Protocol.UDP;
    }

    /** Returns the URL of {@code boundAddress}, which has the port that was chosen for port 0. */
    String formatUrl(SocketAddress boundAddress) {
        if (!(boundAddress instanceof InetSocketAddress address)) {
            return "unix:" + boundAddress;
        }
        String host = ((InetSocketAddress) socketAddress).getAddress().getHostAddress();
        return protocol.name().toLowerCase(Locale.ROOT) + "://" + (host.contains(":") ? "[" + host + "]" : host) + ":"
                + address.getPort();
    }
}
