package org.australis.lab.history;

import java.io.IOException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.StringJoiner;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.australis.client.AustralisClient;
import org.australis.client.Source;
import org.australis.core.batch.Batch;
import org.australis.core.batch.BatchBuilder;
import org.australis.core.config.ClusterConfig;
import org.australis.core.time.Timestamps;
import org.australis.lab.cluster.HttpApi;
import org.australis.lab.cluster.LocalCluster;

/** Sends every site's segments in real time without waiting for acknowledgements, and records those. */
final class SourceDriver implements AutoCloseable {
    private static final long RETRY_DELAY_MILLIS = 200;

    private final Workload workload;
    private final HttpApi api;
    private final List<ClusterConfig.Node> httpNodes;
    private final List<AustralisClient> clients = new ArrayList<>();
    private final List<Source> sources = new ArrayList<>();
    private final ExecutorService httpExecutor = Executors.newVirtualThreadPerTaskExecutor();
    /** The ticks that have no answer yet, by site. */
    private final Map<Integer, NavigableSet<Integer>> pendingTicks = new ConcurrentHashMap<>();

    private final Set<Integer> refusedSites = ConcurrentHashMap.newKeySet();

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
     * Sends one segment per site and tick, and reports the first refusal of each site. The tick at which {@code
     * isLastTick} holds closes the streams. Segments are built before they are due, so that all sites send together.
     */
    void sendLoad(RunClock clock, InputLog input, BooleanSupplier isLastTick, Consumer<Violation> violationListener)
            throws InterruptedException {
        long from = Timestamps.BEGINNING;
        for (int tick = 0; from != Timestamps.END; tick++) {
            long to = isLastTick.getAsBoolean() ? Timestamps.END : Workload.getTickStart(tick + 1);
            List<InputRow> tickRows = new ArrayList<>();
            List<Supplier<CompletableFuture<Void>>> senders = new ArrayList<>();
            for (int site = 0; site < workload.countSites(); site++) {
                List<InputRow> rows = workload.generateRows(site, tick);
                tickRows.addAll(rows);
                senders.add(prepareSegment(site, tick, from, to, rows));
            }
            clock.sleepUntil((tick + 1) * Workload.TICK_DURATION);
            for (int site = 0; site < senders.size(); site++) {
                trackAcknowledgement(site, tick, senders.get(site).get(), violationListener);
            }
            input.addTick(tickRows, clock.readElapsed());
            from = to;
        }
    }

    boolean hasPendingSegment() {
        return pendingTicks.values().stream().anyMatch(ticks -> !ticks.isEmpty());
    }

    /** Reports the first unacknowledged segment of each site. */
    void reportPendingSegments(Consumer<Violation> violationListener) {
        pendingTicks.forEach((site, ticks) -> ticks.stream()
                .findFirst()
                .ifPresent(tick -> violationListener.accept(createViolation(site, tick, "is unacknowledged"))));
    }

    private void trackAcknowledgement(
            int site, int tick, CompletableFuture<Void> acknowledgement, Consumer<Violation> violationListener) {
        Set<Integer> ticks = pendingTicks.computeIfAbsent(site, _ -> new ConcurrentSkipListSet<>());
        ticks.add(tick);
        var _ = acknowledgement.whenComplete((_, error) -> {
            if (error != null && !httpExecutor.isShutdown() && refusedSites.add(site)) {
                violationListener.accept(createViolation(site, tick, "was refused: " + error));
            }
            ticks.remove(tick);
        });
    }

    private static Violation createViolation(int site, int tick, String outcome) {
        long dueTime = (tick + 1) * Workload.TICK_DURATION;
        return new Violation(
                Violation.Promise.ACKNOWLEDGEMENT, "site " + site, dueTime, dueTime, "tick " + tick + " " + outcome);
    }

    /** Returns the action that sends the segment. */
    private Supplier<CompletableFuture<Void>> prepareSegment(
            int site, int tick, long from, long to, List<InputRow> rows) {
        if (site == workload.getHttpSite()) {
            String body = formatSegments(site, from, to, rows);
            return () -> postSegments(tick, body);
        }
        Source source = sources.get(site);
        BatchBuilder builder = new BatchBuilder(source.getDefinition().schema(), rows.size());
        for (InputRow row : rows) {
            builder.getColumn(0).appendLong(row.time());
            builder.getColumn(1).appendInt(row.stream());
            builder.getColumn(2).appendInt(site);
            builder.getColumn(3).appendLong(row.id());
            builder.getColumn(4).appendInt(row.item());
            builder.getColumn(5).appendInt(row.amount());
            builder.endRow(row.time());
        }
        Batch batch = rows.isEmpty() ? Batch.EMPTY : builder.buildWithTimeColumn(0);
        List<String> streams =
                Workload.listStreams(site).stream().map(String::valueOf).toList();
        return () -> source.send(streams, from, to, batch);
    }

    /** All values are numbers or timestamps, so none needs escaping. */
    private static String formatSegments(int site, long from, long to, List<InputRow> rows) {
        Map<Long, String> formattedTimes = new HashMap<>();
        StringJoiner segments = new StringJoiner(",", "{\"segments\":[", "]}");
        for (int stream : Workload.listStreams(site)) {
            StringJoiner rowArray = new StringJoiner(",", "[", "]");
            for (InputRow row : rows) {
                if (row.stream() == stream) {
                    rowArray.add("{\"ts\":" + formattedTimes.computeIfAbsent(row.time(), SourceDriver::formatJsonTime)
                            + ",\"id\":" + row.id() + ",\"item\":" + row.item() + ",\"amount\":" + row.amount() + "}");
                }
            }
            segments.add("{\"stream\":\"" + stream + "\",\"from\":" + formatJsonTime(from) + ",\"to\":"
                    + formatJsonTime(to) + ",\"rows\":" + rowArray + "}");
        }
        return segments.toString();
    }

    private static String formatJsonTime(long time) {
        return time == Timestamps.BEGINNING || time == Timestamps.END ? "null" : "\"" + Timestamps.format(time) + "\"";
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
