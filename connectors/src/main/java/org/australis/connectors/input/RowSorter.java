package org.australis.connectors.input;

import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongLongBiConsumer;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.batch.BatchBuilder;
import org.australis.core.time.Timestamps;

/** Holds rows that arrive in any order, and releases them span by span. Rows within a span are in no particular order. */
public final class RowSorter {
    /** What all sorters of a process may hold together: half of the heap. */
    public static final long MAX_BYTES = Runtime.getRuntime().maxMemory() / 2;

    private final PriorityQueue<SortedRun> runs =
            new PriorityQueue<>((left, right) -> Long.compare(left.nextTime, right.nextTime));
    private final long maxBytes;
    private long heldBytes;
    private long addedRowCount;
    private long rowsEnd = Timestamps.BEGINNING;

    /** All remaining rows before {@code to}. */
    public record Release(Batch rows, long to) {}

    /** Rows in time order, of which those from {@code nextRow} on remain. */
    private static final class SortedRun {
        final Batch rows;
        final long rowBytes;
        int firstRow;
        int nextRow;

        /** The time of {@code nextRow}, or END. The heap compares it without loading the rows. */
        long nextTime;

        SortedRun(Batch rows) {
            this.rows = rows;
            rowBytes = rows.estimateBytes() / rows.rowCount();
            nextTime = rows.times()[0];
        }

        void skipRow() {
            nextTime = ++nextRow < rows.rowCount() ? rows.times()[nextRow] : Timestamps.END;
        }
    }

    public RowSorter(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    /** Adds rows, none of which may be before the end of the last release. */
    public void addRows(Batch rows) {
        if (rows.isEmpty()) {
            return;
        }
        SortedRun run = new SortedRun(sortByTime(rows));
        heldBytes += run.rowBytes * rows.rowCount();
        if (heldBytes > maxBytes) {
            throw new AustralisException(
                    AustralisException.Code.LIMIT_EXCEEDED,
                    "sorting the input takes more than " + (maxBytes >> 20) + " MiB; raise -Xmx in"
                            + " AUSTRALIS_JAVA_OPTIONS, lower --max-disorder, or ingest it in time order from standard input");
        }
        addedRowCount += rows.rowCount();
        rowsEnd = Math.max(rowsEnd, run.rows.times()[rows.rowCount() - 1] + 1);
        runs.add(run);
    }

    public long getAddedRowCount() {
        return addedRowCount;
    }

    public long getHeldBytes() {
        return heldBytes;
    }

    /** Returns the time of the earliest remaining row, or {@code Timestamps.END}. */
    public long getNextTime() {
        return runs.isEmpty() ? Timestamps.END : runs.element().nextTime;
    }

    /** Returns the nanosecond after the latest row ever added, or {@code Timestamps.BEGINNING}. */
    public long getRowsEnd() {
        return rowsEnd;
    }

    /**
     * Removes the rows before {@code limit}, or before an earlier time if they exceed about {@code targetBytes}. Rows with
     * equal times stay together.
     */
    public Release releaseRows(long limit, long targetBytes) {
        List<SortedRun> advancedRuns = new ArrayList<>();
        long releasedBytes = 0;
        int rowCount = 0;
        long to = limit;
        while (getNextTime() < to) {
            SortedRun run = runs.remove();
            if (run.nextRow == run.firstRow) {
                advancedRuns.add(run);
            }
            long otherRunsTime = getNextTime();
            do {
                releasedBytes += run.rowBytes;
                to = releasedBytes >= targetBytes ? run.nextTime + 1 : to;
                run.skipRow();
                rowCount++;
            } while (run.nextTime < to && run.nextTime <= otherRunsTime);
            if (run.nextRow < run.rows.rowCount()) {
                runs.add(run);
            }
        }
        heldBytes -= releasedBytes;
        return new Release(rowCount == 0 ? Batch.EMPTY : copyReleasedRows(advancedRuns, rowCount), to);
    }

    /** Removes and returns the rows from {@code time} on, as if they had never been added. */
    public Batch removeRowsFrom(long time) {
        if (rowsEnd <= time) {
            return Batch.EMPTY;
        }
        Batch rows = releaseAllRows();
        addedRowCount -= rows.rowCount();
        rowsEnd = Timestamps.BEGINNING;
        addRows(rows.slice(Timestamps.BEGINNING, time));
        return rows.slice(time, Timestamps.END);
    }

    /** Passes a copy of the remaining rows of each time that has more than {@code minBytes}, by {@link Batch#estimateBytes}. */
    public void visitLargeTimes(long minBytes, Consumer<Batch> visitor) {
        // Such a time has at least its share in some run, so only few times are counted.
        Long2LongOpenHashMap bytesByTime = new Long2LongOpenHashMap();
        visitEqualTimes((time, bytes) -> {
            if (bytes * runs.size() > minBytes) {
                bytesByTime.put(time, 0);
            }
        });
        if (!bytesByTime.isEmpty()) {
            visitEqualTimes((time, bytes) -> {
                if (bytesByTime.containsKey(time)) {
                    bytesByTime.addTo(time, bytes);
                }
            });
        }
        bytesByTime
                .keySet()
                .longStream()
                .filter(time -> bytesByTime.get(time) > minBytes)
                .sorted()
                .forEach(time -> visitor.accept(Batch.concatenate(
                        runs.stream().map(run -> run.rows.slice(time, time + 1)).toList())));
    }

    /** Passes the time and the size of each range of equal times  in each run. */
    private void visitEqualTimes(LongLongBiConsumer visitor) {
        for (SortedRun run : runs) {
            long[] times = run.rows.times();
            for (int first = run.nextRow, end = first; first < run.rows.rowCount(); first = end) {
                while (end < run.rows.rowCount() && times[end] == times[first]) {
                    end++;
                }
                visitor.accept(times[first], run.rows.estimateRangeBytes(first, end));
            }
        }
    }

    public Batch releaseAllRows() {
        return releaseRows(Timestamps.END, Long.MAX_VALUE).rows();
    }

    private static Batch copyReleasedRows(List<SortedRun> advancedRuns, int rowCount) {
        Batch template = advancedRuns.getFirst().rows;
        BatchBuilder builder = new BatchBuilder(template, rowCount);
        for (SortedRun run : advancedRuns) {
            builder.appendRange(run.rows, run.firstRow, run.nextRow - run.firstRow);
            run.firstRow = run.nextRow;
        }
        return builder.buildWithTimeColumn(template.findTimeColumn());
    }

    private static Batch sortByTime(Batch rows) {
        long[] times = rows.times();
        if (IntStream.range(1, rows.rowCount()).allMatch(row -> times[row - 1] <= times[row])) {
            return rows;
        }
        int[] order = IntStream.range(0, rows.rowCount()).toArray();
        IntArrays.mergeSort(order, (left, right) -> Long.compare(times[left], times[right]));
        return rows.gather(order, order.length);
    }
}
