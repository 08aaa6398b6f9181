package org.australis.server.postgres;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.handler.ssl.SslHandler;
import java.io.UncheckedIOException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.australis.core.AustralisException;
import org.australis.core.io.HeapBudget;
import org.australis.protocol.security.Permission;
import org.australis.protocol.security.Principal;
import org.australis.runtime.security.TlsContext;
import org.australis.server.api.LocalNode;
import org.australis.transport.Authenticator;
import org.australis.transport.MemoryBudget;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Authenticates the PostgreSQL connections of a node, routes cancellation requests, and closes a connection when its token is revoked. */
@SuppressWarnings("FutureReturnValueIgnored") // Nothing depends on a close.
public final class PostgresServer {
    private static final Logger LOGGER = LoggerFactory.getLogger(PostgresServer.class);
    private static final int PROTOCOL_VERSION = 3 << 16;
    private static final int CANCEL_REQUEST_CODE = 80877102;
    private static final int MAX_SESSION_COUNT = 128;
    private static final long AUTHENTICATION_TIMEOUT_SECONDS = 60;

    private final LocalNode node;
    private final @Nullable TlsContext tls;
    private final Authenticator authenticator;
    private final SecureRandom random = new SecureRandom();
    private final MemoryBudget budget;
    private final CatalogReservations catalogs;
    private final Semaphore sessionPermits = new Semaphore(MAX_SESSION_COUNT);
    /** The key is the process id and the secret that a cancellation request has. */
    private final Map<Long, PostgresSession> sessionsByKey = new ConcurrentHashMap<>();

    public PostgresServer(LocalNode node, @Nullable TlsContext tls) {
        this.node = node;
        this.tls = tls;
        HeapBudget heap = node.endpoint().heap();
        budget = new MemoryBudget(
                "the PostgreSQL messages and prepared statements",
                heap.getHeapBytes() / 8,
                heap,
                HeapBudget.Holder.SELECTS);
        catalogs = new CatalogReservations(budget, heap.getHeapBytes() / 32);
        authenticator = node.endpoint().authenticator();
        authenticator.addRevocationListener(() -> sessionsByKey.values().forEach(this::closeIfRevoked));
    }

    /** Call it on the channel's event loop, before its first byte is read. */
    public void acceptConnection(Channel channel) {
        // An idle session has no timeout, so only keepalive probes free that of a client that has vanished.
        channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
        MessageReceiver receiver = new MessageReceiver(channel, tls, budget.reserveBytes(0));
        channel.pipeline().addLast(receiver);
        Future<?> timeout = channel.eventLoop()
                .schedule(
                        () -> {
                            if (!receiver.isAuthenticated()) {
                                channel.close();
                            }
                        },
                        AUTHENTICATION_TIMEOUT_SECONDS,
                        TimeUnit.SECONDS);
        channel.closeFuture().addListener(_ -> timeout.cancel(false));
        Thread.ofVirtual().name("postgres-session").start(() -> serveConnection(channel, receiver));
    }

    private void serveConnection(Channel channel, MessageReceiver receiver) {
        MessageSender sender = new MessageSender(channel);
        try {
            try {
                FrontendMessage startup = receiver.takeMessage();
                int version = startup.readInt();
                if (version == CANCEL_REQUEST_CODE) {
                    cancelStatement(startup);
                } else {
                    Map<String, String> parameters = negotiateVersion(channel, version, startup, sender);
                    Principal principal = authenticateClient(receiver, sender);
                    TransactionState transaction = new TransactionState(Settings.checkStartupParameters(parameters));
                    runSession(
                            new PostgresSession(node, principal, transaction, channel, sender, budget, catalogs),
                            receiver,
                            sender);
                }
            } catch (AustralisException error) {
                sender.sendError(error, true);
                sender.flush();
            }
        } catch (UncheckedIOException | InterruptedException | RejectedExecutionException exception) {
            LOGGER.debug("The PostgreSQL connection of {} has ended", channel.remoteAddress(), exception);
        } catch (RuntimeException exception) {
            LOGGER.error("Closing the PostgreSQL connection of {}", channel.remoteAddress(), exception);
        } finally {
            channel.close();
        }
    }

    private void cancelStatement(FrontendMessage request) {
        PostgresSession session =
                sessionsByKey.get(((long) request.readInt() << 32) | Integer.toUnsignedLong(request.readInt()));
        if (session != null) {
            session.cancelStatement();
        }
    }

    /** Returns the parameters of the start-up message. */
    private Map<String, String> negotiateVersion(
            Channel channel, int version, FrontendMessage startup, MessageSender sender) {
        if (version >>> 16 != PROTOCOL_VERSION >>> 16) {
            throw AustralisException.corrupt("the protocol's major version is " + (version >>> 16) + "; expected 3");
        }
        if (tls != null && channel.pipeline().get(SslHandler.class) == null) {
            throw new AustralisException(
                    AustralisException.Code.UNAUTHORIZED,
                    "this cluster requires TLS; connect with sslmode=verify-full");
        }
        Map<String, String> parameters = new HashMap<>();
        List<String> protocolOptions = new ArrayList<>();
        for (String name = startup.readString(); !name.isEmpty(); name = startup.readString()) {
            parameters.put(name, startup.readString());
            if (name.startsWith("_pq_.")) {
                protocolOptions.add(name);
            }
        }
        if (version != PROTOCOL_VERSION || !protocolOptions.isEmpty()) {
            sender.sendMessage('v', body -> {
                body.writeInt(PROTOCOL_VERSION).writeInt(protocolOptions.size());
                protocolOptions.forEach(name -> MessageSender.writeString(body, name));
            });
        }
        return parameters;
    }

    /** The password is a token. A node stores only its hash, which rules out SCRAM. */
    private Principal authenticateClient(MessageReceiver receiver, MessageSender sender) throws InterruptedException {
        sender.sendMessage('R', body -> body.writeInt(3));
        sender.flush();
        FrontendMessage password = receiver.takeMessage();
        if (password.type() != 'p') {
            throw AustralisException.corrupt("expected a password, but got a message of type " + (int) password.type());
        }
        String token = password.readString().strip();
        if (authenticator.needsResolution(token)) {
            node.process()
                    .submit(() -> authenticator.resolveToken(token).thenApply(_ -> true))
                    .join();
        }
        Principal principal = authenticator.authenticateClient(token);
        principal.requirePermission(Permission.READ, "the PostgreSQL protocol");
        return principal;
    }

    private void runSession(PostgresSession session, MessageReceiver receiver, MessageSender sender)
            throws InterruptedException {
        if (!sessionPermits.tryAcquire()) {
            throw new AustralisException(
                    AustralisException.Code.UNAVAILABLE,
                    "this node already has " + MAX_SESSION_COUNT + " PostgreSQL sessions; use another node");
        }
        long key = random.nextLong() >>> 1;
        sessionsByKey.put(key, session);
        try {
            closeIfRevoked(session);
            receiver.markAuthenticated();
            sender.sendMessage('R', body -> body.writeInt(0));
            Settings.REPORTED_VALUES.forEach((name, value) -> sender.sendStrings('S', name, value));
            sender.sendMessage('K', body -> body.writeLong(key));
            session.serveMessages(receiver);
        } finally {
            sessionsByKey.remove(key);
            sessionPermits.release();
        }
    }

    private void closeIfRevoked(PostgresSession session) {
        if (authenticator.isOwnNodeRemoved() || authenticator.isRevoked(session.getPrincipal())) {
            session.getChannel().close();
        }
    }
}
