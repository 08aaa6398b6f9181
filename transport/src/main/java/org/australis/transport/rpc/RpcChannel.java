package org.australis.transport.rpc;

import java.io.InputStream;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.zip.InflaterInputStream;
import org.australis.core.AustralisException;
import org.australis.core.io.Futures;
import org.australis.core.io.Scheduler;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.ChunkedBytes;
import org.australis.core.wire.Json;
import org.australis.core.wire.WireReader;
import org.australis.protocol.RpcMethod;
import org.australis.transport.session.Messenger;
import org.australis.transport.session.Service;
import org.australis.transport.session.Session;
import org.australis.transport.session.SessionHandler;
import org.australis.transport.session.TrafficClass;
import org.jspecify.annotations.Nullable;

/** The outstanding calls to one node. */
final class RpcChannel implements SessionHandler {
    private static final long IDLE_TIMEOUT_NANOS = 30 * Timestamps.SECOND;
    /** Leaves room for the call id and the method name. */
    private static final int HEADER_BYTES = 1024;

    static final int MAX_RESPONSE_BYTES = Session.MAX_MESSAGE_BYTES - HEADER_BYTES;

    private record Call<R>(
            RpcMethod<?, R> method,
            ChunkedBytes body,
            CompletableFuture<R> result,
            Scheduler.Timer timer,
            CallerCheck upstreamCheck) {
        void complete(InputStream response) {
            try {
                result.complete(Json.decodeStream(response, method.responseType()));
            } catch (AustralisException exception) {
                result.completeExceptionally(exception);
            }
        }
    }

    private final Scheduler scheduler;
    private final Session session;
    private final int maxRequestBytes;
    private final Runnable closeListener;
    /** While the session is open, all of these have been sent. While it is not, none has. */
    private final Map<Long, Call<?>> calls = new LinkedHashMap<>();

    private Scheduler.@Nullable Timer idleTimer;
    private long nextCallId;
    private long openCount;

    RpcChannel(Messenger messenger, Scheduler scheduler, String nodeName, int maxMessageBytes, Runnable closeListener) {
        maxRequestBytes = maxMessageBytes - HEADER_BYTES;
        this.scheduler = scheduler;
        this.closeListener = closeListener;
        session = messenger.connect(nodeName, Service.RPC, TrafficClass.CONTROL, this);
    }

    <R> CompletableFuture<R> call(
            RpcMethod<?, R> method, Object request, long timeoutNanos, CallerCheck upstreamCheck) {
        ChunkedBytes body = Json.encodeChunks(request);
        if (body.getSize() > maxRequestBytes) {
            scheduleCloseIfIdle();
            return CompletableFuture.failedFuture(
                    createSizeError("request", method.name(), body.getSize(), maxRequestBytes));
        }
        long callId = nextCallId++;
        Scheduler.Timer timer = scheduler.schedule(
                timeoutNanos,
                () -> failAsUnavailable(callId, "no response within " + timeoutNanos / Timestamps.MILLISECOND + " ms"));
        Call<R> call = new Call<>(method, body, new CompletableFuture<>(), timer, upstreamCheck);
        calls.put(callId, call);
        sendRequest(callId, call);
        return call.result();
    }

    static AustralisException createSizeError(String bodyKind, String methodName, int byteCount, int maxBytes) {
        return new AustralisException(
                AustralisException.Code.LIMIT_EXCEEDED,
                "the %s of %s has %s bytes, but the limit is %s".formatted(bodyKind, methodName, byteCount, maxBytes));
    }

    @Override
    public void onOpen(Session session) {
        openCount++;
        calls.forEach(this::sendRequest);
    }

    @Override
    public void onMessage(Session session, WireReader message) {
        long callId = message.readVarLong();
        switch (message.readEnum(ResponseType.values())) {
            case RESULT -> {
                ChunkedBytes response = message.readChunks();
                finishCall(callId, call -> call.complete(response.openStream()));
            }
            case COMPRESSED_RESULT -> {
                ChunkedBytes response = message.readChunks();
                finishCall(callId, call -> call.complete(new InflaterInputStream(response.openStream())));
            }
            case ERROR ->
                fail(
                        callId,
                        new AustralisException(
                                message.readEnum(AustralisException.Code.values()), message.readString()));
            case CALLER_CHECK -> answerCheck(callId, message.readVarLong());
        }
    }

    private void answerCheck(long callId, long checkId) {
        Call<?> call = calls.get(callId);
        long initialOpenCount = openCount;
        Consumer<Boolean> sender = waiting -> {
            // The ids of checks start again in a new session.
            if (openCount == initialOpenCount) {
                session.send(writer -> {
                    writer.writeVarLong(checkId);
                    writer.writeString("");
                    writer.writeBoolean(waiting);
                });
            }
        };
        if (call == null) {
            sender.accept(false);
        } else {
            Futures.addCallbacks(call.upstreamCheck().isWaiting(), sender, _ -> sender.accept(false));
        }
    }

    @Override
    public void onRefusal(Session session, AustralisException cause) {
        List.copyOf(calls.keySet()).forEach(callId -> fail(callId, cause));
    }

    @Override
    public void onClose(Session session) {
        List.copyOf(calls.keySet()).forEach(callId -> failAsUnavailable(callId, "the connection closed"));
    }

    private void sendRequest(long callId, Call<?> call) {
        session.send(writer -> {
            writer.writeVarLong(callId);
            writer.writeString(call.method().name());
            writer.writeChunks(call.body());
        });
    }

    private void failAsUnavailable(long callId, String cause) {
        finishCall(callId, call -> {
            String message = "call " + call.method().name() + " to node " + session.getPeerName() + " failed: " + cause;
            call.result().completeExceptionally(new AustralisException(AustralisException.Code.UNAVAILABLE, message));
        });
    }

    private void fail(long callId, AustralisException cause) {
        finishCall(callId, call -> call.result().completeExceptionally(cause));
    }

    private void finishCall(long callId, Consumer<Call<?>> completion) {
        Call<?> call = calls.remove(callId);
        if (call != null) {
            call.timer().cancel();
            completion.accept(call);
            scheduleCloseIfIdle();
        }
    }

    /** A session that is not open closes at once, so that nothing keeps dialing an unreachable node. */
    private void scheduleCloseIfIdle() {
        if (!calls.isEmpty()) {
            return;
        }
        if (idleTimer != null) {
            idleTimer.cancel();
        }
        idleTimer = scheduler.schedule(session.isOpen() ? IDLE_TIMEOUT_NANOS : Timestamps.SECOND, () -> {
            if (calls.isEmpty()) {
                session.close();
                closeListener.run();
            }
        });
    }
}
