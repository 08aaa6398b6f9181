package org.australis.transport.rpc;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.australis.core.AustralisException;
import org.australis.core.io.Transport;
import org.australis.core.wire.Json;
import org.australis.core.wire.WireReader;
import org.australis.protocol.RpcMethod;
import org.australis.protocol.security.Principal;
import org.australis.transport.session.Session;
import org.australis.transport.session.SessionHandler;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Dispatches the requests of all accepted RPC sessions to the registered handlers. */
final class RpcServer implements SessionHandler {
    private static final Logger LOGGER = LoggerFactory.getLogger(RpcServer.class);

    private record Registration(RpcMethod<?, ?> method, BiFunction<Principal, byte[], CompletableFuture<?>> handler) {}

    private final Consumer<Throwable> failureListener;
    private final Map<String, Registration> registrations = new HashMap<>();

    RpcServer(Consumer<Throwable> failureListener) {
        this.failureListener = failureListener;
    }

    <Q, R> void register(RpcMethod<Q, R> method, BiFunction<Principal, Q, CompletableFuture<R>> handler) {
        Registration registration = new Registration(
                method, (caller, body) -> handler.apply(caller, Json.decode(body, method.requestType())));
        if (registrations.putIfAbsent(method.name(), registration) != null) {
            throw new IllegalStateException("method " + method.name() + " already has a handler");
        }
    }

    List<String> listMethodNames() {
        return registrations.keySet().stream().sorted().toList();
    }

    @Override
    public void onMessage(Session session, WireReader message) {
        long callId = message.readVarLong();
        String methodName = message.readString();
        invokeHandler(session.getPrincipal(), methodName, message.readBytes())
                .thenAccept(response -> sendResponse(session, callId, methodName, Json.encode(response)))
                .exceptionally(failure -> {
                    sendError(session, callId, convertFailure(methodName, failure));
                    return null;
                });
    }

    private CompletableFuture<?> invokeHandler(Principal caller, String methodName, byte[] body) {
        Registration registration = registrations.get(methodName);
        if (registration == null) {
            return CompletableFuture.failedFuture(new AustralisException(
                    AustralisException.Code.NOT_FOUND, "the node has no method '" + methodName + "'"));
        }
        try {
            caller.requirePermission(registration.method().permission(), methodName);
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

    private static void sendResponse(Session session, long callId, String methodName, byte[] body) {
        if (body.length > RpcChannel.MAX_RESPONSE_BYTES) {
            throw RpcChannel.createSizeError("response", methodName, body.length, RpcChannel.MAX_RESPONSE_BYTES);
        }
        if (body.length > Transport.MAX_FRAME_BYTES && !session.isWritable()) {
            throw new AustralisException(
                    AustralisException.Code.UNAVAILABLE,
                    "the response of " + methodName + " has " + body.length
                            + " bytes, and the caller has not read the earlier ones");
        }
        session.send(writer -> {
            writer.writeVarLong(callId);
            writer.writeBoolean(true);
            writer.writeBytes(body);
        });
    }

    private static void sendError(Session session, long callId, AustralisException error) {
        session.send(writer -> {
            writer.writeVarLong(callId);
            writer.writeBoolean(false);
            writer.writeEnum(error.code());
            writer.writeString(String.valueOf(error.getMessage()));
        });
    }
}
