package org.australis.server.http;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import java.util.Locale;
import org.australis.client.subscriber.QueryDroppedException;
import org.australis.core.AustralisException;
import org.australis.core.wire.Json;

/** Builds complete responses. */
public final class HttpResponses {
    public static final String JSON_TYPE = "application/json";

    /** The JSON form of an error, in a response body and in an event stream. {@code dropped} marks the end of a dropped query's record. */
    public record ErrorBody(
            String type,
            String code,
            String message,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean dropped) {
        public static ErrorBody of(AustralisException error) {
            return new ErrorBody(
                    "error",
                    error.code().name().toLowerCase(Locale.ROOT),
                    String.valueOf(error.getMessage()),
                    error instanceof QueryDroppedException);
        }
    }

    private HttpResponses() {}

    static FullHttpResponse createResponse(HttpResponseStatus status, String contentType, byte[] body) {
        FullHttpResponse response =
                new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, status, Unpooled.wrappedBuffer(body));
        response.headers()
                .set(HttpHeaderNames.CONTENT_TYPE, contentType)
                .set(
                        HttpHeaderNames.CONTENT_SECURITY_POLICY,
                        "default-src 'self'; img-src data:; frame-ancestors 'none'")
                .setInt(HttpHeaderNames.CONTENT_LENGTH, body.length);
        return response;
    }

    static FullHttpResponse createErrorResponse(AustralisException error) {
        HttpResponseStatus status = switch (error.code()) {
            case INVALID -> HttpResponseStatus.BAD_REQUEST;
            case UNAUTHORIZED -> HttpResponseStatus.UNAUTHORIZED;
            case FORBIDDEN -> HttpResponseStatus.FORBIDDEN;
            case NOT_FOUND -> HttpResponseStatus.NOT_FOUND;
            case CONFLICT, RESTORED -> HttpResponseStatus.CONFLICT;
            case TRIMMED -> HttpResponseStatus.GONE;
            case LIMIT_EXCEEDED -> HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE;
            case UNAVAILABLE -> HttpResponseStatus.SERVICE_UNAVAILABLE;
            case CORRUPT, INTERNAL -> HttpResponseStatus.INTERNAL_SERVER_ERROR;
        };
        FullHttpResponse response = createResponse(status, JSON_TYPE, Json.encode(ErrorBody.of(error)));
        if (error.code() == AustralisException.Code.UNAUTHORIZED) {
            response.headers().set(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer");
        } else if (error.code() == AustralisException.Code.UNAVAILABLE) {
            response.headers().setInt(HttpHeaderNames.RETRY_AFTER, 1);
        }
        return response;
    }
}
