package org.australis.engine.state;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.ObjLongConsumer;
import java.util.stream.IntStream;
import org.australis.core.batch.Batch;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;

/** Holds rows until their time column is complete, and releases them in its order. */
public final class PendingRows {
    /** As the time column, it stands for the result times. */
    public static final int RESULT_TIME = -1;

    private static final int RUN_OVERHEAD_BYTES = 256;

    private final int timeColumn;
    private final PriorityQueue<Run> runs = new PriorityQueue<>(Comparator.comparingLong(Run::getFirstTime));
    private long totalBytes;

    /** The rows of a sorted batch from {@code firstRow} on. */
    private record Run(Batch batch, int firstRow) {
        long getFirstTime() {
            return batch.times()[firstRow];
        }

        long estimateBytes() {
            return batch.estimateBytes() + RUN_OVERHEAD_BYTES;
        }
    }

    public PendingRows(int timeColumn) {
        this.timeColumn = timeColumn;
    }

    public void addRows(Batch batch) {
        if (!batch.isEmpty()) {
            long[] times = timeColumn == RESULT_TIME ? batch.times() : batch.getLongs(timeColumn);
            addRun(new Run(sortByTime(new Batch(batch.rowCount(), times, batch.columns())), 0));
        }
    }

    /** Removes the rows whose time column is below {@code limit}. The result's times are that column, ascending. */
    public Batch removeBefore(long limit) {
        List<Batch> ranges = new ArrayList<>();
        while (!runs.isEmpty() && runs.element().getFirstTime() < limit) {
            Run run = runs.remove();
            totalBytes -= run.estimateBytes();
            int end = run.firstRow();
            while (end < run.batch().rowCount() && run.batch().times()[end] < limit) {
                end++;
            }
            ranges.add(run.batch().copyRange(run.firstRow(), end));
            if (end < run.batch().rowCount()) {
                addRun(new Run(run.batch(), end));
            }
        }
        return sortByTime(Batch.concatenate(ranges));
    }

    /** Adds the rows of {@code source}, and shares their arrays. */
    public void copyFrom(PendingRows source) {
        source.runs.forEach(this::addRun);
    }

    public void writeState(WireWriter writer) {
        List<Batch> ranges = runs.stream()
                .map(run -> run.batch().copyRange(run.firstRow(), run.batch().rowCount()))
                .toList();
        BatchChunks.writeBatch(writer, Batch.concatenate(ranges));
    }

    public void readState(WireReader reader) {
        addRows(BatchChunks.readBatch(reader));
    }

    public long estimateBytes() {
        return totalBytes;
    }

    public void visitImmutableParts(ObjLongConsumer<Object> visitor) {
        runs.forEach(run -> visitor.accept(run.batch(), run.estimateBytes()));
    }

    private void addRun(Run run) {
        runs.add(run);
        totalBytes += run.estimateBytes();
    }

    private static Batch sortByTime(Batch batch) {
        long[] times = batch.times();
        int sortedCount = 1;
        while (sortedCount < batch.rowCount() && times[sortedCount - 1] <= times[sortedCount]) {
            sortedCount++;
        }
        if (sortedCount >= batch.rowCount()) {
            return batch;
        }
        int[] rows = IntStream.range(0, batch.rowCount()).toArray();
        LongArrays.quickSortIndirect(rows, times, 0, rows.length);
        return batch.gather(rows, rows.length);
    }
}
