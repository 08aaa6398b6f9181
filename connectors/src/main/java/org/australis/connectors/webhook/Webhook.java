package org.australis.connectors.webhook;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.australis.core.AustralisException;
import org.jspecify.annotations.Nullable;

/** An HTTP receiver. Its URL and headers can be secrets, so no message has more than its host. */
public final class Webhook implements AutoCloseable {
    private static final String KEY_HEADER = "Idempotency-Key";
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(30);
    private static final long MIN_RETRY_DELAY_MILLIS = 100;
    private static final long MAX_RETRY_DELAY_MILLIS = 5000;
    private static final long MAX_REQUESTED_DELAY_SECONDS = 300;

    /** The JDK fails such an exchange without passing on its status. */
    private static final String JDK_ERROR_OF_204_WITH_BODY = "unexpected content length header with 204 response";

    private record Failure(String cause, long requestedDelayMillis) {}

    private final HttpRequest.Builder template;
    private final String host;
    private final Consumer<String> messages;
    private final HttpClient client;

    /** Each non-blank one of {@code headerLines} is {@code Name: value}. Throws INVALID for a malformed argument and, unless {@code allowsPlainHttp}, if credentials could leave the machine unencrypted. */
    public Webhook(String url, List<String> headerLines, boolean allowsPlainHttp, Consumer<String> messages) {
        this.messages = messages;
        try {
            URI uri = URI.create(url);
            if (uri.getHost() == null && String.valueOf(uri.getRawAuthority()).contains("_")) {
                throw AustralisException.invalid(
                        "the webhook's host name has an underscore, which Java's HTTP client refuses; use an alias without one, or the IP address");
            }
            template = HttpRequest.newBuilder(uri).header("Content-Type", "application/json");
            host = uri.getHost();
            if (uri.getUserInfo() != null) {
                throw AustralisException.invalid(
                        "the webhook's URL has a user name; give an Authorization header in --webhook-headers instead");
            }
            boolean mayHaveCredentials =
                    uri.getRawQuery() != null || !headerLines.stream().allMatch(String::isBlank);
            if (mayHaveCredentials && !allowsPlainHttp && HttpUrls.leavesMachineUnencrypted(uri)) {
                throw AustralisException.invalid("the webhook's headers or query would reach " + host
                        + " unencrypted; use https://, or pass --allow-plain-http");
            }
        } catch (IllegalArgumentException _) {
            throw AustralisException.invalid("the webhook's URL must have the form http[s]://HOST[:PORT][/PATH]");
        }
        for (int index = 0; index < headerLines.size(); index++) {
            if (!headerLines.get(index).isBlank() && !tryAddHeader(headerLines.get(index))) {
                throw AustralisException.invalid("line " + (index + 1)
                        + " of the webhook's headers is not 'Name: value', or names a header that cannot be set");
            }
        }
        client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    }

    /** Repeats the request until the receiver answers with a status of 2xx. */
    void postUntilAccepted(String idempotencyKey, String json) throws InterruptedException {
        HttpRequest request = template.copy()
                .header(KEY_HEADER, idempotencyKey)
                .POST(HttpRequest.BodyPublishers.ofString(json))
                .build();
        String reportedCause = "";
        long delayMillis = MIN_RETRY_DELAY_MILLIS;
        for (Failure failure = sendRequest(request); failure != null; failure = sendRequest(request)) {
            if (!failure.cause().equals(reportedCause)) {
                reportedCause = failure.cause();
                messages.accept(
                        host + " has not accepted change " + idempotencyKey + ": " + reportedCause + "; retrying");
            }
            Thread.sleep(Math.max(delayMillis, failure.requestedDelayMillis()));
            delayMillis = Math.min(2 * delayMillis, MAX_RETRY_DELAY_MILLIS);
        }
        if (!reportedCause.isEmpty()) {
            messages.accept(host + " has accepted change " + idempotencyKey);
        }
    }

    @Override
    public void close() {
        client.shutdownNow();
    }

    private boolean tryAddHeader(String line) {
        String[] parts = line.split(":", 2);
        if (parts.length < 2 || parts[0].strip().equalsIgnoreCase(KEY_HEADER)) {
            return false;
        }
        try {
            template.setHeader(parts[0].strip(), parts[1].strip());
            return true;
        } catch (IllegalArgumentException _) {
            return false;
        }
    }

    /** Returns the delay of a {@code Retry-After} header, which is a number of seconds or a date. */
    static long parseRetryDelayMillis(String value, Instant now) {
        try {
            Duration delay = value.matches("[0-9]{1,9}")
                    ? Duration.ofSeconds(Long.parseLong(value))
                    : Duration.between(now, DateTimeFormatter.RFC_1123_DATE_TIME.parse(value, Instant::from));
            return Math.clamp(delay.toMillis(), 0, TimeUnit.SECONDS.toMillis(MAX_REQUESTED_DELAY_SECONDS));
        } catch (DateTimeParseException _) {
            return 0;
        }
    }

    /** The timeout of a request would not cover the body of its response. */
    private @Nullable Failure sendRequest(HttpRequest request) throws InterruptedException {
        // The status decides, even if the body of the response fails.
        AtomicBoolean isAccepted = new AtomicBoolean();
        CompletableFuture<HttpResponse<Void>> exchange = client.sendAsync(request, response -> {
            isAccepted.set(response.statusCode() / 100 == 2);
            return HttpResponse.BodySubscribers.discarding();
        });
        try {
            HttpResponse<Void> response = exchange.get(REQUEST_TIMEOUT.toSeconds(), TimeUnit.SECONDS);
            String retryAfter = response.headers().firstValue("Retry-After").orElse("0");
            return isAccepted.get()
                    ? null
                    : new Failure("status " + response.statusCode(), parseRetryDelayMillis(retryAfter, Instant.now()));
        } catch (ExecutionException exception) {
            String cause = String.valueOf(exception.getCause());
            return isAccepted.get() || cause.endsWith(JDK_ERROR_OF_204_WITH_BODY) ? null : new Failure(cause, 0);
        } catch (TimeoutException _) {
            return isAccepted.get() ? null : new Failure("no response within " + REQUEST_TIMEOUT.toSeconds() + " s", 0);
        } finally {
            exchange.cancel(true);
        }
    }
}
