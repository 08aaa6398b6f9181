package org.australis.connectors.listen;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Supplier;
import javax.net.ssl.SSLEngine;
import org.australis.core.AustralisException;
import org.australis.runtime.security.SecretFiles;

/**
 * The PEM files of a TLS listener.
 *
 * @param authority the certificates of the senders, or of the authorities that sign them
 */
public record ListenerCredentials(Path certificate, Path key, Path authority) {
    /**
     * A TLS 1.3 ticket lasts at most 7 days, so the JDK sends none with this timeout. A sender that closes its socket with an
     * unread ticket resets the connection, and discards the bytes that it has not yet transmitted.
     */
    private static final int SESSION_TIMEOUT_SECONDS = 8 * 24 * 3600;

    /** Its engines require TLS 1.3 and a trusted certificate from each sender. */
    Supplier<SSLEngine> createEngineFactory() throws IOException {
        String _ = SecretFiles.readOwnerOnlySecret(key);
        try {
            JdkSslContext context = (JdkSslContext) SslContextBuilder.forServer(certificate.toFile(), key.toFile())
                    .trustManager(authority.toFile())
                    .sslProvider(SslProvider.JDK)
                    .build();
            context.sessionContext().setSessionTimeout(SESSION_TIMEOUT_SECONDS);
            return () -> {
                SSLEngine engine = context.context().createSSLEngine();
                engine.setUseClientMode(false);
                engine.setEnabledProtocols(new String[] {"TLSv1.3"});
                engine.setNeedClientAuth(true);
                return engine;
            };
        } catch (IllegalArgumentException exception) {
            throw new AustralisException(
                    AustralisException.Code.INVALID, String.valueOf(exception.getMessage()), exception);
        }
    }
}
