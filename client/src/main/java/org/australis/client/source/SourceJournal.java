package org.australis.client.source;

import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import org.australis.core.batch.Batch;
import org.australis.core.batch.BatchCodec;
import org.australis.core.io.Scheduler;
import org.australis.core.io.Storage;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;

/**
 * What a source keeps in its spool directory: the unacknowledged segments, and held rows, which no boundary has passed
 * yet. Call it on the event loop.
 */
public final class SourceJournal {
    /**
     * What earlier processes have left.
     *
     * @param boundaries for each stream, the end of its latest segment that is acknowledged or spooled
     * @param pendingSpans for each stream, the spans of the spooled segments
     * @param segmentCount the number of spooled segments, which the source sends again
     * @param heldRows may include rows before {@code boundaries}, which are also in a segment
     */
    public record Recovery(
            Map<String, Long> boundaries, Map<String, List<Span>> pendingSpans, int segmentCount, Batch heldRows) {
        public static final Recovery NONE = new Recovery(Map.of(), Map.of(), 0, Batch.EMPTY);
    }

    private record HeldBatch(Spool.Entry entry, long latestTime) {}

    private final DurableSpool segmentSpool;
    private final DurableSpool heldRowSpool;
    private final Deque<HeldBatch> heldBatches = new ArrayDeque<>();
    private final Recovery recovery;

    public SourceJournal(Storage storage, String table, Scheduler scheduler) {
        String suffix = URLEncoder.encode(table, StandardCharsets.UTF_8);
        segmentSpool = new DurableSpool(storage, "segments-" + suffix, scheduler);
        heldRowSpool = new DurableSpool(storage, "held-" + suffix, scheduler);
        List<Batch> batches = heldRowSpool.listWrittenEntries().stream()
                .map(entry -> {
                    Batch rows = BatchCodec.decode(entry.readRows());
                    addHeldBatch(entry, rows);
                    return rows;
                })
                .toList();
        recovery = new Recovery(
                Map.copyOf(segmentSpool.computeBoundaries()),
                segmentSpool.computePendingSpans(),
                segmentSpool.listWrittenEntries().size(),
                Batch.concatenate(batches));
    }

    public Recovery getRecovery() {
        return recovery;
    }

    /** Stores {@code rows}, and calls back when they are durable. */
    public void holdRows(Batch rows, Runnable callback) {
        addHeldBatch(heldRowSpool.addEntry(SegmentExtent.NONE, BatchCodec.encode(rows)), rows);
        heldRowSpool.sync(callback);
    }

    /** Releases the held batches whose rows are all before {@code time}, once the segments sent so far are durable. */
    public void releaseHeldRows(long time) {
        List<HeldBatch> batches =
                heldBatches.stream().filter(batch -> batch.latestTime() < time).toList();
        if (heldBatches.removeIf(batch -> batch.latestTime() < time)) {
            segmentSpool.sync(() -> batches.forEach(batch -> batch.entry().release(false)));
        }
    }

    /** Calls back when the segments sent so far are durable. */
    public void syncSegments(Runnable callback) {
        segmentSpool.sync(callback);
    }

    /** Calls back when all earlier changes are durable. */
    public void sync(Runnable callback) {
        segmentSpool.sync(() -> heldRowSpool.sync(callback));
    }

    DurableSpool getSegmentSpool() {
        return segmentSpool;
    }

    void close() {
        segmentSpool.close();
        heldRowSpool.close();
    }

    private void addHeldBatch(Spool.Entry entry, Batch rows) {
        heldBatches.add(new HeldBatch(
                entry, Arrays.stream(rows.times(), 0, rows.rowCount()).max().orElse(Timestamps.BEGINNING)));
    }
}
