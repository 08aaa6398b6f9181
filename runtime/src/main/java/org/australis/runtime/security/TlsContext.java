package org.australis.runtime.security;

import io.netty.channel.Channel;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.security.cert.X509Certificate;
import java.util.Objects;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;

/**
 * The TLS 1.3 settings of one node or client. It trusts only the cluster's authority. Netty uses BoringSSL where its
 * native library loads, and otherwise the JDK's implementation.
 */
public final class TlsContext {
    private static final String PROTOCOL = "TLSv1.3";

    private final Revocations revocations;
    private final SslContext dialerContext;
    private final @Nullable SslContext acceptorContext;
    private final @Nullable SslContext httpContext;

    /** {@code node} is null for a client, which has no certificate and accepts no connections. */
    TlsContext(String authorityCertificate, CertificateAuthority.@Nullable PemPair node, Revocations revocations)
            throws SSLException {
        this.revocations = revocations;
        // The dialer compares the certificate with the node's name, since several nodes may share a host.
        SslContextBuilder dialer = SslContextBuilder.forClient()
                .protocols(PROTOCOL)
                .trustManager(openText(authorityCertificate))
                .endpointIdentificationAlgorithm(null);
        if (node == null) {
            acceptorContext = null;
            httpContext = null;
        } else {
            dialer.keyManager(openText(node.certificate()), openText(node.privateKey()));
            acceptorContext = createServerBuilder(node)
                    .protocols(PROTOCOL)
                    .trustManager(openText(authorityCertificate))
                    .clientAuth(ClientAuth.OPTIONAL)
                    .build();
            // Netty's BoringSSL engine also closes its output at a close_notify, which would lose the response.
            httpContext = createServerBuilder(node).sslProvider(SslProvider.JDK).build();
        }
        dialerContext = dialer.build();
    }

    /** The caller must compare {@link #getCertifiedName} with the node's name before it sends anything. */
    public SslHandler createDialerHandler(Channel channel) {
        return dialerContext.newHandler(channel.alloc());
    }

    /** Requests a certificate, which nodes present and clients do not. */
    public SslHandler createAcceptorHandler(Channel channel) {
        return Objects.requireNonNull(acceptorContext).newHandler(channel.alloc());
    }

    public SslHandler createHttpHandler(Channel channel) {
        return Objects.requireNonNull(httpContext).newHandler(channel.alloc());
    }

    /** Returns the node name in the peer's verified certificate, or an empty string if it has none or a revoked one. */
    public String getCertifiedName(SslHandler handler) {
        try {
            X509Certificate certificate =
                    (X509Certificate) handler.engine().getSession().getPeerCertificates()[0];
            return revocations.isRevoked(certificate) ? "" : Revocations.readNodeName(certificate);
        } catch (SSLPeerUnverifiedException _) {
            return "";
        }
    }

    private static SslContextBuilder createServerBuilder(CertificateAuthority.PemPair node) {
        return SslContextBuilder.forServer(openText(node.certificate()), openText(node.privateKey()));
    }

    private static InputStream openText(String text) {
        return new ByteArrayInputStream(text.getBytes(StandardCharsets.UTF_8));
    }
}
