package org.australis.lab.history;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;
import org.australis.client.AustralisClient;
import org.australis.client.RowBuffer;
import org.australis.client.Source;
import org.australis.core.config.ClusterConfig;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.Json;
import org.australis.lab.cluster.LocalCluster;

/** Sends every site's segments in real time without waiting for acknowledgements, and records those. */
final class SourceDriver implements AutoCloseable {
    private static final long RETRY_DELAY_MILLIS = 200;

    private record Segment(int site, int tick, CompletableFuture<Void> acknowledgement) {}

    private final Workload workload;
    private final HttpApi api;
    private final List<ClusterConfig.Node> httpNodes;
    private final List<AustralisClient> clients = new ArrayList<>();
    private final List<Source> sources = new ArrayList<>();
    private final ExecutorService httpExecutor = Executors.newVirtualThreadPerTaskExecutor();
    private final List<Segment> segments = new ArrayList<>();

    SourceDriver(LocalCluster cluster, Workload workload, HttpApi api) {
        this.workload = workload;
        this.api = api;
        httpNodes = cluster.getConfig().listNodeNames(Workload.getRegion(workload.getHttpSite())).stream()
                .map(cluster.getConfig()::getNode)
                .toList();
        for (int site = 0; site < workload.getHttpSite(); site++) {
            clients.add(AustralisClient.connect(cluster.getDirectory(), Workload.getRegion(site), "source"));
            sources.add(clients.getLast().openSource(Workload.TABLE, Long.MAX_VALUE));
        }
    }

    /**
     * Sends one segment per site and tick. The tick at which {@code isLastTick} holds closes the streams.
     *
     * @return the elapsed time at which each tick had been sent
     */
    List<Long> sendLoad(RunClock clock, BooleanSupplier isLastTick) throws InterruptedException {
        List<Long> sendTimes = new ArrayList<>();
        long from = Timestamps.BEGINNING;
        for (int tick = 0; from != Timestamps.END; tick++) {
            clock.sleepUntil((tick + 1) * Workload.TICK_DURATION);
            long to = isLastTick.getAsBoolean() ? Timestamps.END : Workload.getTickStart(tick + 1);
            for (int site = 0; site < workload.countSites(); site++) {
                List<InputRow> rows = workload.generateRows(site, tick);
                segments.add(new Segment(
                        site,
                        tick,
                        site == workload.getHttpSite()
                                ? postSegments(tick, formatSegments(site, from, to, rows))
                                : sendSegment(site, from, to, rows)));
            }
            sendTimes.add(clock.readElapsed());
            from = to;
        }
        return sendTimes;
    }

    boolean hasPendingSegment() {
        return segments.stream().anyMatch(segment -> !segment.acknowledgement().isDone());
    }

    /** Returns the first segment of each site that was refused or is still unacknowledged. */
    List<Violation> findViolations() {
        Map<Integer, Violation> violations = new TreeMap<>();
        for (Segment segment : segments) {
            CompletableFuture<Void> future = segment.acknowledgement();
            if (!future.isDone() || future.isCompletedExceptionally()) {
                String outcome = future.isDone() ? " was refused: " + future.exceptionNow() : " is unacknowledged";
                violations.putIfAbsent(
                        segment.site(),
                        new Violation(
                                Violation.Promise.ACKNOWLEDGEMENT,
                                "site " + segment.site(),
                                "tick " + segment.tick() + outcome));
            }
        }
        return List.copyOf(violations.values());
    }

    private CompletableFuture<Void> sendSegment(int site, long from, long to, List<InputRow> rows) {
        Source source = sources.get(site);
        RowBuffer buffer = new RowBuffer(source.getDefinition());
        for (InputRow row : rows) {
            buffer.appendRow(Timestamps.toInstant(row.time()), row.stream(), site, row.id(), row.item(), row.amount());
        }
        List<String> streams =
                Workload.listStreams(site).stream().map(String::valueOf).toList();
        return source.send(streams, from, to, buffer.takeRows());
    }

    private static String formatSegments(int site, long from, long to, List<InputRow> rows) {
        ObjectNode body = Json.MAPPER.createObjectNode();
        for (int stream : Workload.listStreams(site)) {
            ArrayNode rowArray = body.withArray("segments")
                    .addObject()
                    .put("stream", Integer.toString(stream))
                    .put("from", from == Timestamps.BEGINNING ? null : Timestamps.format(from))
                    .put("to", to == Timestamps.END ? null : Timestamps.format(to))
                    .putArray("rows");
            rows.stream()
                    .filter(row -> row.stream() == stream)
                    .forEach(row -> rowArray.addObject()
                            .put("ts", Timestamps.format(row.time()))
                            .put("id", row.id())
                            .put("item", row.item())
                            .put("amount", row.amount()));
        }
        return body.toString();
    }

    /** Posts to the nodes of the site's region in turn, until one answers with anything but 503. */
    private CompletableFuture<Void> postSegments(int tick, String body) {
        return CompletableFuture.runAsync(
                () -> {
                    try {
                        for (int attempt = tick; !tryPost(httpNodes.get(attempt % httpNodes.size()), body); attempt++) {
                            Thread.sleep(RETRY_DELAY_MILLIS);
                        }
                    } catch (InterruptedException exception) {
                        throw new IllegalStateException("the run ended before tick " + tick + " was sent", exception);
                    }
                },
                httpExecutor);
    }

    private boolean tryPost(ClusterConfig.Node node, String body) throws InterruptedException {
        HttpRequest request = api.createRequest(node, "/v1/tables/" + Workload.TABLE + "/segments")
                .POST(HttpRequest.BodyPublishers.ofString(body))
                .build();
        try {
            HttpResponse<String> response = api.client().send(request, HttpResponse.BodyHandlers.ofString());
            if (response.statusCode() != 200 && response.statusCode() != 503) {
                throw new IllegalStateException(node.name() + " answered " + response.statusCode() + " "
                        + response.body().strip());
            }
            return response.statusCode() == 200;
        } catch (IOException exception) {
            return false;
        }
    }

    @Override
    public void close() {
        httpExecutor.shutdownNow();
        clients.forEach(AustralisClient::close);
    }
}
