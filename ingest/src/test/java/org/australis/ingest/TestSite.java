package org.australis.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.australis.client.source.SourceSender;
import org.australis.core.batch.Batch;
import org.australis.core.batch.BatchBuilder;
import org.australis.core.batch.RowHash;
import org.australis.core.io.Futures;
import org.australis.core.io.Scheduler;
import org.australis.core.time.Timestamps;
import org.australis.transport.Endpoint;

/** A source that sends one segment for all streams of a site every 50 ms. Event time is simulated time. */
final class TestSite {
    static final long TICK = 50 * Timestamps.MILLISECOND;

    final Endpoint endpoint;
    final SourceSender sender;
    private final IngestCluster cluster;
    private final int site;
    private final long variant;
    private final NavigableMap<Long, CompletableFuture<Void>> futuresByTick = new TreeMap<>();
    private Scheduler.Timer timer;
    private long nextTick;
    private long lastAcknowledgementTime;
    private long maxAcknowledgementGap;

    /** Sources of one site send different rows if their variants differ. */
    TestSite(IngestCluster cluster, int site, String region, long variant) {
        this.cluster = cluster;
        this.site = site;
        this.variant = variant;
        endpoint = cluster.startClient(region);
        sender = new SourceSender(endpoint, IngestCluster.TABLE);
    }

    /** Builds rows from groups of time, stream, site and amount. */
    static Batch buildRows(long... values) {
        BatchBuilder builder = new BatchBuilder(IngestCluster.SCHEMA, values.length / 4);
        for (int index = 0; index < values.length; index += 4) {
            builder.getColumn(0).appendLong(values[index]);
            builder.getColumn(1).appendInt((int) values[index + 1]);
            builder.getColumn(2).appendInt((int) values[index + 2]);
            builder.getColumn(3).appendLong(values[index + 3]);
            builder.endRow(values[index]);
        }
        return builder.buildWithTimeColumn(0);
    }

    /** Returns the rows as sorted text, for comparisons. */
    static List<String> formatRows(Batch rows) {
        return IntStream.range(0, rows.rowCount())
                .mapToObj(row -> rows.times()[row] + "," + rows.getInts(1)[row] + "," + rows.getInts(2)[row] + ","
                        + rows.getLongs(3)[row])
                .sorted()
                .toList();
    }

    /** Sends the ticks that have passed, the first from the start of the streams, and then each as it ends. */
    void start() {
        lastAcknowledgementTime = cluster.world.getTime();
        timer = endpoint.scheduler().scheduleRepeatedly(TICK, () -> {
            while ((nextTick + 1) * TICK <= cluster.world.getTime()) {
                sendTick(nextTick++);
            }
        });
    }

    void stop() {
        timer.cancel();
    }

    /** Stops, and runs until every segment has an outcome. */
    void finish() {
        stop();
        futuresByTick.values().forEach(future -> cluster.world.runUntil(future::isDone, 60 * Timestamps.SECOND));
    }

    /** Finishes, and checks that all segments are acknowledged and that each member holds exactly their rows. */
    void finishAndVerify() {
        finish();
        assertThat(futuresByTick.values()).noneMatch(CompletableFuture::isCompletedExceptionally);
        assertThat(sender.getUnacknowledgedBytes()).isZero();
        cluster.awaitConvergence(getBoundary());
        for (String member : cluster.getEntry().members()) {
            assertThat(formatRows(ViewReads.readRows(cluster.findView(member), Timestamps.BEGINNING, Timestamps.END)))
                    .isEqualTo(formatRows(generateRows(0, getBoundary())));
        }
    }

    long getBoundary() {
        return nextTick * TICK;
    }

    /** Returns the end of the acknowledged prefix. */
    long getAcknowledgedBoundary() {
        return futuresByTick.entrySet().stream()
                .filter(entry -> !entry.getValue().isDone())
                .map(entry -> entry.getKey() * TICK)
                .findFirst()
                .orElse(getBoundary());
    }

    boolean isAcknowledged(long tick) {
        CompletableFuture<Void> future = futuresByTick.get(tick);
        return future != null && future.state() == java.util.concurrent.Future.State.SUCCESS;
    }

    /** Returns the longest time without an acknowledgement. */
    long getMaxAcknowledgementGap() {
        return maxAcknowledgementGap;
    }

    /** Returns the rows of the ticks in {@code [from, to)}. The first two rows of each tick are equal. */
    Batch generateRows(long from, long to) {
        List<Batch> batches = new ArrayList<>();
        for (long tick = from / TICK; tick < to / TICK; tick++) {
            long first = (long) site * IngestCluster.STREAMS_PER_SITE;
            long time = tick * TICK;
            batches.add(buildRows(
                    time,
                    first,
                    site,
                    variant,
                    time,
                    first,
                    site,
                    variant,
                    time + TICK / 2,
                    first + 1,
                    site,
                    RowHash.mix(tick),
                    time + TICK - 1,
                    first + 2,
                    site,
                    tick));
        }
        return Batch.concatenate(batches);
    }

    private void sendTick(long tick) {
        CompletableFuture<Void> future = sender.send(
                IngestCluster.listStreamNames(site),
                tick == 0 ? Timestamps.BEGINNING : tick * TICK,
                (tick + 1) * TICK,
                generateRows(tick * TICK, (tick + 1) * TICK));
        futuresByTick.put(tick, future);
        Futures.addCallbacks(
                future,
                _ -> {
                    maxAcknowledgementGap =
                            Math.max(maxAcknowledgementGap, cluster.world.getTime() - lastAcknowledgementTime);
                    lastAcknowledgementTime = cluster.world.getTime();
                },
                _ -> {});
    }
}
