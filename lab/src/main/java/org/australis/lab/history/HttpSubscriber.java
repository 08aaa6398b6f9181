package org.australis.lab.history;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Flow;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.australis.core.config.ClusterConfig;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.Json;
import org.australis.lab.cluster.HttpApi;

/** Reads a query's events over HTTP, and resumes at a random node after a few seconds or after any error. */
final class HttpSubscriber {
    private static final long RETRY_DELAY_MILLIS = 200;

    private final HttpApi api;
    private final List<ClusterConfig.Node> nodes;
    private final SubscriberLog log;
    private final RunClock clock;
    private final SplittableRandom random;

    HttpSubscriber(HttpApi api, List<ClusterConfig.Node> nodes, SubscriberLog log, RunClock clock, long seed) {
        this.api = api;
        this.nodes = nodes;
        this.log = log;
        this.clock = clock;
        random = new SplittableRandom(seed);
    }

    /** Returns when the output has ended. */
    void readEvents() throws InterruptedException {
        while (!log.hasEnded()) {
            ClusterConfig.Node node = nodes.get(random.nextInt(nodes.size()));
            log.addObservation(Observation.createNote(clock.readElapsed(), Observation.Type.RECONNECTION, node.name()));
            readConnection(node);
            Thread.sleep(RETRY_DELAY_MILLIS);
        }
    }

    private void readConnection(ClusterConfig.Node node) throws InterruptedException {
        long from = log.getStableFrontier();
        String path = "/v1/queries/" + log.getQuery().getName() + "/events"
                + (from == Timestamps.BEGINNING ? "" : "?from=" + Timestamps.toInstant(from));
        LineRecorder recorder = new LineRecorder();
        CompletableFuture<HttpResponse<Void>> response = api.client()
                .sendAsync(
                        api.createRequest(node, path).build(), HttpResponse.BodyHandlers.fromLineSubscriber(recorder));
        try {
            response.get(random.nextInt(1000, 10_000), TimeUnit.MILLISECONDS);
        } catch (ExecutionException | TimeoutException exception) {
            // The node has failed, or it is time to move to another.
        } finally {
            recorder.stopRecording();
            response.cancel(true);
        }
    }

    private Observation parseEvent(JsonNode event) {
        long elapsed = clock.readElapsed();
        List<ResultRow> rows = event.path("rows")
                .valueStream()
                .map(row -> new ResultRow(
                        parseValue(row.path("time")),
                        row.path("values")
                                .valueStream()
                                .map(HttpSubscriber::parseValue)
                                .toList()))
                .toList();
        // The checker requires all rows over the input of the first version.
        List<Observation.Missing> missing = (event.has("versions")
                        ? event.path("versions").path(0)
                        : event)
                .path("missing")
                .valueStream()
                .map(input -> new Observation.Missing(
                        input.path("cause").asText(),
                        input.path("region").asText(),
                        input.path("sites").valueStream().map(JsonNode::asText).toList(),
                        input.path("fragment").asText()))
                .toList();
        return new Observation(
                elapsed,
                Observation.Type.valueOf(event.path("type").asText().toUpperCase(Locale.ROOT)),
                event.hasNonNull("from") ? parseValue(event.path("from")) : Timestamps.BEGINNING,
                event.hasNonNull("to") ? parseValue(event.path("to")) : Timestamps.END,
                rows,
                missing,
                event.path("state").asText());
    }

    private static long parseValue(JsonNode value) {
        return value.isNumber() ? value.longValue() : Timestamps.fromInstant(Instant.parse(value.asText()));
    }

    /** Records the lines of one response. */
    private final class LineRecorder implements Flow.Subscriber<String> {
        private boolean stopped;

        synchronized void stopRecording() {
            stopped = true;
        }

        @Override
        public void onSubscribe(Flow.Subscription subscription) {
            subscription.request(Long.MAX_VALUE);
        }

        @Override
        public synchronized void onNext(String line) {
            if (stopped) {
                return;
            }
            try {
                JsonNode event = Json.MAPPER.readTree(line);
                if (!event.path("type").asText().equals("error")) {
                    log.addObservation(parseEvent(event));
                } else if (!event.path("code").asText().equals("unavailable")) {
                    log.addObservation(Observation.createNote(clock.readElapsed(), Observation.Type.FAILURE, line));
                }
            } catch (IOException | RuntimeException exception) {
                log.addObservation(
                        Observation.createNote(clock.readElapsed(), Observation.Type.FAILURE, exception.toString()));
            }
        }

        @Override
        public void onError(Throwable error) {
            // The response's future fails too.
        }

        @Override
        public void onComplete() {
            // The response's future completes too.
        }
    }
}
