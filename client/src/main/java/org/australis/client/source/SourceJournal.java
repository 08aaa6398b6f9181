package org.australis.client.source;

import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.australis.core.batch.Batch;
import org.australis.core.batch.BatchCodec;
import org.australis.core.io.Scheduler;
import org.australis.core.io.Storage;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;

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
     * @param cursor the last one that was stored with held rows, or empty
     */
    public record Recovery(
            Map<String, Long> boundaries,
            Map<String, List<Span>> pendingSpans,
            int segmentCount,
            Batch heldRows,
            String cursor) {
        public static final Recovery NONE = new Recovery(Map.of(), Map.of(), 0, Batch.EMPTY, "");
    }

    private record HeldBatch(Spool.Entry entry, long latestTime, boolean hasCursor) {}

    private final DurableSpool segmentSpool;
    private final DurableSpool heldRowSpool;
    private final Deque<HeldBatch> heldBatches = new ArrayDeque<>();
    private final Recovery recovery;

    public SourceJournal(Storage storage, String table, Scheduler scheduler) {
        String suffix = URLEncoder.encode(table, StandardCharsets.UTF_8);
        segmentSpool = new DurableSpool(storage, "segments-" + suffix, scheduler);
        heldRowSpool = new DurableSpool(storage, "held-" + suffix, scheduler);
        List<Batch> batches = new ArrayList<>();
        String cursor = "";
        for (Spool.Entry entry : heldRowSpool.listWrittenEntries()) {
            WireReader reader = new WireReader(entry.readRows());
            batches.add(BatchCodec.read(reader));
            addHeldBatch(entry, batches.getLast(), reader.remaining() > 0);
            cursor = reader.remaining() > 0 ? reader.readString() : cursor;
        }
        recovery = new Recovery(
                Map.copyOf(segmentSpool.computeBoundaries()),
                segmentSpool.computePendingSpans(),
                segmentSpool.listWrittenEntries().size(),
                Batch.concatenate(batches),
                cursor);
    }

    public Recovery getRecovery() {
        return recovery;
    }

    /** Stores {@code rows} and, unless it is empty, {@code cursor} in one record. It calls back when that is durable. */
    public void holdRows(Batch rows, String cursor, Runnable callback) {
        WireWriter writer = new WireWriter(Math.toIntExact(rows.estimateBytes() + 2L * cursor.length()));
        BatchCodec.write(writer, rows);
        if (!cursor.isEmpty()) {
            writer.writeString(cursor);
        }
        addHeldBatch(heldRowSpool.addEntry(SegmentExtent.NONE, writer.toByteArray()), rows, !cursor.isEmpty());
        heldRowSpool.sync(callback);
    }

    /** Releases the held batches whose rows are all before {@code time}, once all earlier changes are durable. The last cursor stays. */
    public void releaseHeldRows(long time) {
        HeldBatch lastWithCursor = heldBatches.reversed().stream()
                .filter(HeldBatch::hasCursor)
                .findFirst()
                .orElse(null);
        Predicate<HeldBatch> isReleased = batch -> batch.latestTime() < time && !batch.equals(lastWithCursor);
        List<HeldBatch> batches = heldBatches.stream().filter(isReleased).toList();
        if (heldBatches.removeIf(isReleased)) {
            sync(() -> batches.forEach(batch -> batch.entry().release(false)));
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

    private void addHeldBatch(Spool.Entry entry, Batch rows, boolean hasCursor) {
        heldBatches.add(new HeldBatch(
                entry, Arrays.stream(rows.times(), 0, rows.rowCount()).max().orElse(Timestamps.BEGINNING), hasCursor));
    }
}
