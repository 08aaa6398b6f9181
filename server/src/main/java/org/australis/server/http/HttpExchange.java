package org.australis.server.http;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.australis.core.AustralisException;
import org.australis.core.io.Futures;
import org.australis.core.wire.Json;
import org.australis.protocol.security.Principal;
import org.australis.transport.MemoryBudget;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One request and its response. Writes block while the client does not read, and throw once it has disconnected. */
public final class HttpExchange {
    private static final Logger LOGGER = LoggerFactory.getLogger(HttpExchange.class);
    private static final long WRITE_TIMEOUT_MINUTES = 10;
    /** The limit on connections bounds the smaller responses, so that a probe is answered whatever the load. */
    private static final int MAX_UNRESERVED_BYTES = 48 << 10;

    private final Channel channel;
    private final HttpRequest request;
    private final Principal principal;
    private final byte[] body;
    private final MemoryBudget.Reservation reservation;
    private volatile boolean responseStarted;
    private ChannelFuture lastWrite;
    private long writeDeadlineNanos;

    HttpExchange(
            Channel channel,
            HttpRequest request,
            Principal principal,
            byte[] body,
            MemoryBudget.Reservation reservation) {
        this.reservation = reservation;
        this.principal = principal;
        this.channel = channel;
        this.request = request;
        this.body = body;
        lastWrite = channel.newSucceededFuture();
    }

    public Principal getPrincipal() {
        return principal;
    }

    public String getMethod() {
        return request.method().name();
    }

    /** Returns the path with its percent escapes. */
    public String getRawPath() {
        return new QueryStringDecoder(request.uri()).rawPath();
    }

    /** Returns the query parameters. A '+' stays itself, as in a time zone offset. */
    public Map<String, List<String>> getParameters() {
        try {
            return QueryStringDecoder.builder()
                    .htmlQueryDecoding(false)
                    .build(request.uri())
                    .parameters();
        } catch (IllegalArgumentException exception) {
            throw AustralisException.invalid("malformed query string: " + exception.getMessage());
        }
    }

    /** Returns a header, or an empty string. */
    public String getHeader(String name) {
        return request.headers().get(name, "");
    }

    public byte[] getBody() {
        return body;
    }

    /** Completes with whether the client still waits for the response. Any thread may call it. */
    public CompletableFuture<Boolean> isClientWaiting() {
        ChannelHandlerContext context = channel.pipeline().context(DisconnectDetector.class);
        CompletableFuture<Boolean> notWaiting = CompletableFuture.completedFuture(false);
        // A closed channel has no handlers.
        return context == null
                ? notWaiting
                : DisconnectDetector.pollSocket(context)
                        .thenComposeAsync(
                                _ -> responseStarted
                                        ? notWaiting
                                        : ((DisconnectDetector) context.handler()).isConnected(context),
                                context.executor());
    }

    /** Declares what the handler holds besides the body. Throws UNAVAILABLE if the node cannot spare it. */
    public void reserveMemory(long byteCount) {
        reservation.resize(byteCount);
    }

    /** Like {@link #reserveMemory}, but a small response is never refused. */
    public void reserveResponseMemory(long byteCount) {
        if (byteCount > MAX_UNRESERVED_BYTES) {
            reserveMemory(byteCount);
        }
    }

    public void respond(String contentType, byte[] content) {
        // The array, its copy in the socket's buffer, and the value that it encodes.
        reserveResponseMemory(3L * content.length);
        sendResponse(HttpResponses.createResponse(HttpResponseStatus.OK, contentType, content));
    }

    public void respondWithJson(Object value) {
        respond(HttpResponses.JSON_TYPE, Json.encode(value));
    }

    public void refuseMethod(String allowedMethod) {
        FullHttpResponse response = HttpResponses.createErrorResponse(
                AustralisException.invalid("the method is " + getMethod() + "; expected " + allowedMethod));
        response.setStatus(HttpResponseStatus.METHOD_NOT_ALLOWED).headers().set(HttpHeaderNames.ALLOW, allowedMethod);
        sendResponse(response);
    }

    /** Starts a response of unknown length. Each write is one chunk, and closing the stream ends the response. */
    public ChunkStream openResponseStream(String contentType) throws IOException {
        HttpResponse response = new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK);
        response.headers()
                .set(HttpHeaderNames.CONTENT_TYPE, contentType)
                .set(HttpHeaderNames.CACHE_CONTROL, "no-store")
                // By default, nginx holds a response until a buffer is full.
                .set("X-Accel-Buffering", "no");
        HttpUtil.setTransferEncodingChunked(response, request.protocolVersion().equals(HttpVersion.HTTP_1_1));
        HttpUtil.setKeepAlive(response, isKeepAlive());
        responseStarted = true;
        write(response);
        return new ChunkStream();
    }

    /** Runs the handler, and returns whether the connection can serve another request. */
    boolean serve(Consumer<HttpExchange> handler) {
        try (reservation) {
            return runHandler(handler) && isKeepAlive();
        } catch (UncheckedIOException exception) {
            LOGGER.debug("the HTTP client has disconnected", exception);
            return false;
        }
    }

    /** Returns whether the client has received a complete response. */
    private boolean runHandler(Consumer<HttpExchange> handler) {
        try {
            handler.accept(this);
            return true;
        } catch (RuntimeException exception) {
            if (responseStarted && exception instanceof UncheckedIOException) {
                throw exception;
            }
            if (!(exception instanceof AustralisException)) {
                LOGGER.error("{} {} failed", getMethod(), getRawPath(), exception);
            }
            if (responseStarted) {
                return false;
            }
            sendResponse(HttpResponses.createErrorResponse(Futures.unwrapError(exception)));
            return true;
        }
    }

    private boolean isKeepAlive() {
        return HttpUtil.isKeepAlive(request) && request.protocolVersion().equals(HttpVersion.HTTP_1_1);
    }

    private void sendResponse(FullHttpResponse response) {
        HttpUtil.setKeepAlive(response, isKeepAlive());
        responseStarted = true;
        try {
            write(response);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private void write(Object message) throws IOException {
        startWrite(message);
        awaitWrite(Long.MAX_VALUE);
    }

    private void startWrite(Object message) throws IOException {
        if (!channel.isActive()) {
            throw new IOException("the connection is closed");
        }
        lastWrite = channel.writeAndFlush(message);
        writeDeadlineNanos = System.nanoTime() + TimeUnit.MINUTES.toNanos(WRITE_TIMEOUT_MINUTES);
    }

    private boolean awaitWrite(long timeoutNanos) throws IOException {
        long remainingNanos = writeDeadlineNanos - System.nanoTime();
        if (!lastWrite.awaitUninterruptibly(Math.min(timeoutNanos, remainingNanos), TimeUnit.NANOSECONDS)) {
            if (timeoutNanos < remainingNanos) {
                return false;
            }
            channel.close().awaitUninterruptibly();
        }
        if (!lastWrite.isSuccess()) {
            throw new IOException("cannot write the response", lastWrite.cause());
        }
        return true;
    }

    /** The body of a response of unknown length. */
    public final class ChunkStream extends OutputStream {
        /** Does not wait for the client. The caller must not modify {@code bytes} afterwards. */
        public void startChunk(byte[] bytes) throws IOException {
            startWrite(new DefaultHttpContent(Unpooled.wrappedBuffer(bytes)));
        }

        /** Returns whether the last chunk was written within {@code timeoutNanos}. */
        public boolean awaitChunk(long timeoutNanos) throws IOException {
            return awaitWrite(timeoutNanos);
        }

        /** Closes the connection, so that the client sees an incomplete response. */
        void abortResponse() {
            channel.close().awaitUninterruptibly();
        }

        @Override
        public void write(int value) throws IOException {
            write(new byte[] {(byte) value}, 0, 1);
        }

        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
            // The write has finished when this returns, so the array needs no copy.
            HttpExchange.this.write(new DefaultHttpContent(Unpooled.wrappedBuffer(bytes, offset, length)));
        }

        @Override
        public void close() throws IOException {
            HttpExchange.this.write(LastHttpContent.EMPTY_LAST_CONTENT);
        }
    }
}
