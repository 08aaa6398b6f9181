package org.australis.connectors.webhook;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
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

    private record Failure(String cause, long requestedDelayMillis) {}

    private final HttpRequest.Builder template;
    private final String host;
    private final Consumer<String> messages;
    private final HttpClient client;

    /** Each non-blank one of {@code headerLines} is {@code Name: value}. Throws INVALID for a malformed argument. */
    public Webhook(String url, List<String> headerLines, Consumer<String> messages) {
        this.messages = messages;
        try {
            URI uri = URI.create(url);
            template = HttpRequest.newBuilder(uri).header("Content-Type", "application/json");
            host = uri.getHost();
            if (uri.getUserInfo() != null) {
                throw AustralisException.invalid(
                        "the webhook's URL has a user name; give an Authorization header in --webhook-headers instead");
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

    /** The timeout of a request would not cover the body of its response. */
    private @Nullable Failure sendRequest(HttpRequest request) throws InterruptedException {
        CompletableFuture<HttpResponse<Void>> exchange =
                client.sendAsync(request, HttpResponse.BodyHandlers.discarding());
        try {
            HttpResponse<Void> response = exchange.get(REQUEST_TIMEOUT.toSeconds(), TimeUnit.SECONDS);
            long delaySeconds = response.headers()
                    .firstValue("Retry-After")
                    .filter(value -> value.matches("[0-9]{1,9}"))
                    .map(Long::parseLong)
                    .orElse(0L);
            return response.statusCode() / 100 == 2
                    ? null
                    : new Failure(
                            "status " + response.statusCode(),
                            TimeUnit.SECONDS.toMillis(Math.min(delaySeconds, MAX_REQUESTED_DELAY_SECONDS)));
        } catch (ExecutionException exception) {
            return new Failure(String.valueOf(exception.getCause()), 0);
        } catch (TimeoutException _) {
            return new Failure("no response within " + REQUEST_TIMEOUT.toSeconds() + " s", 0);
        } finally {
            exchange.cancel(true);
        }
    }
}
