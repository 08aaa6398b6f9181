package org.australis.transport.rpc;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import org.australis.core.AustralisException;
import org.australis.core.io.Futures;
import org.australis.core.io.Scheduler;
import org.australis.core.io.Transport;
import org.australis.core.wire.ChunkedBytes;
import org.australis.core.wire.Json;
import org.australis.core.wire.WireReader;
import org.australis.protocol.RpcMethod;
import org.australis.protocol.security.Permission;
import org.australis.transport.session.Session;
import org.australis.transport.session.SessionHandler;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Dispatches the requests of all accepted RPC sessions to the registered handlers. */
final class RpcServer {
    private static final Logger LOGGER = LoggerFactory.getLogger(RpcServer.class);
    /** A forwarding node may first wait for its own client to reconnect. */
    private static final long CHECK_TIMEOUT_NANOS = 2 * RemoteScript.CONTACT_TIMEOUT_NANOS;

    private record Registration(
            RpcMethod<?, ?> method, BiFunction<Caller, ChunkedBytes, CompletableFuture<?>> handler) {}

    private final Scheduler scheduler;
    private final Consumer<Throwable> failureListener;
    private final Map<String, Registration> registrations = new HashMap<>();

    RpcServer(Scheduler scheduler, Consumer<Throwable> failureListener) {
        this.scheduler = scheduler;
        this.failureListener = failureListener;
    }

    <Q, R> void register(RpcMethod<Q, R> method, BiFunction<Caller, Q, CompletableFuture<R>> handler) {
        Registration registration = new Registration(
                method,
                (caller, body) -> handler.apply(caller, Json.decodeStream(body.openStream(), method.requestType())));
        if (registrations.putIfAbsent(method.name(), registration) != null) {
            throw new IllegalStateException("method " + method.name() + " already has a handler");
        }
    }

    List<String> listMethodNames() {
        return registrations.keySet().stream().sorted().toList();
    }

    SessionHandler createSessionHandler() {
        return new AcceptedSession();
    }

    private final class AcceptedSession implements SessionHandler {
        private final Map<Long, CompletableFuture<Boolean>> checksById = new LinkedHashMap<>();
        private long nextCheckId;
        private boolean isClosed;

        @Override
        public void onMessage(Session session, WireReader message) {
            long callId = message.readVarLong();
            String methodName = message.readString();
            if (methodName.isEmpty()) {
                boolean waiting = message.readBoolean();
                CompletableFuture<Boolean> check = checksById.remove(callId);
                if (check != null) {
                    check.complete(waiting);
                }
                return;
            }
            Caller caller = new Caller(session.getPrincipal(), session.isForeign(), () -> checkCaller(session, callId));
            invokeHandler(caller, methodName, message.readChunks())
                    .thenAccept(response -> sendResponse(session, callId, methodName, Json.encodeChunks(response)))
                    .exceptionally(failure -> {
                        sendError(session, callId, convertFailure(methodName, failure));
                        return null;
                    });
        }

        @Override
        public void onClose(Session session) {
            isClosed = true;
            checksById.values().forEach(check -> check.completeExceptionally(createClosedError()));
            checksById.clear();
        }

        private CompletableFuture<Boolean> checkCaller(Session session, long callId) {
            if (isClosed || !session.isOpen()) {
                return CompletableFuture.failedFuture(createClosedError());
            }
            long checkId = nextCheckId++;
            CompletableFuture<Boolean> check = new CompletableFuture<>();
            checksById.put(checkId, check);
            session.send(writer -> {
                writer.writeVarLong(callId);
                writer.writeEnum(ResponseType.CALLER_CHECK);
                writer.writeVarLong(checkId);
            });
            return Futures.setTimeout(
                    check, scheduler, CHECK_TIMEOUT_NANOS, "the client did not confirm that it waits for the response");
        }
    }

    private static AustralisException createClosedError() {
        return new AustralisException(AustralisException.Code.UNAVAILABLE, "the client's connection has closed");
    }

    private CompletableFuture<?> invokeHandler(Caller caller, String methodName, ChunkedBytes body) {
        Registration registration = registrations.get(methodName);
        if (registration == null) {
            return CompletableFuture.failedFuture(new AustralisException(
                    AustralisException.Code.NOT_FOUND, "the node has no method '" + methodName + "'"));
        }
        try {
            caller.principal().requirePermission(registration.method().permission(), methodName);
            if (caller.isForeign() && registration.method().permission() != Permission.ANY_NODE) {
                throw new AustralisException(AustralisException.Code.UNAVAILABLE, Rpc.FOREIGN_CALLER_MESSAGE);
            }
            return registration.handler().apply(caller, body);
        } catch (RuntimeException exception) {
            return CompletableFuture.failedFuture(exception);
        }
    }

    private AustralisException convertFailure(String methodName, Throwable failure) {
        Throwable cause =
                failure instanceof CompletionException && failure.getCause() != null ? failure.getCause() : failure;
        if (cause instanceof AustralisException exception) {
            return exception;
        }
        LOGGER.error("The handler of {} failed", methodName, cause);
        failureListener.accept(cause);
        return new AustralisException(AustralisException.Code.INTERNAL, methodName + " failed: " + cause);
    }

    private static void sendResponse(Session session, long callId, String methodName, ChunkedBytes body) {
        if (body.getSize() > RpcChannel.MAX_RESPONSE_BYTES) {
            throw RpcChannel.createSizeError("response", methodName, body.getSize(), RpcChannel.MAX_RESPONSE_BYTES);
        }
        if (body.getSize() > Transport.MAX_FRAME_BYTES && !session.isWritable()) {
            throw new AustralisException(
                    AustralisException.Code.UNAVAILABLE,
                    "the response of " + methodName + " has " + body.getSize()
                            + " bytes, and the caller has not read the earlier ones");
        }
        // A response stays on both heaps until it has been read, even if its call has timed out and been repeated.
        boolean isCompressed = body.getSize() > Transport.MAX_FRAME_BYTES;
        ChunkedBytes payload = isCompressed ? compressBody(body) : body;
        session.send(writer -> {
            writer.writeVarLong(callId);
            writer.writeEnum(isCompressed ? ResponseType.COMPRESSED_RESULT : ResponseType.RESULT);
            writer.writeChunks(payload);
        });
    }

    private static ChunkedBytes compressBody(ChunkedBytes body) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (Deflater deflater = new Deflater(Deflater.BEST_SPEED);
                DeflaterOutputStream output = new DeflaterOutputStream(bytes, deflater)) {
            body.openStream().transferTo(output);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        return ChunkedBytes.wrapArray(bytes.toByteArray());
    }

    private static void sendError(Session session, long callId, AustralisException error) {
        session.send(writer -> {
            writer.writeVarLong(callId);
            writer.writeEnum(ResponseType.ERROR);
            writer.writeEnum(error.code());
            writer.writeString(String.valueOf(error.getMessage()));
        });
    }
}
