package org.australis.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Function;
import org.australis.core.batch.Batch;
import org.australis.core.schema.TableDefinition;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.australis.sql.oneshot.SelectInput;
import org.jspecify.annotations.Nullable;

/** Serves tables in slices of random sizes, with no more than the requested rows and columns, and records the requests. */
final class MemoryInput implements SelectInput {
    final List<Request> requests = new ArrayList<>();
    long retainedFrom = Timestamps.BEGINNING;
    long frontier = Timestamps.END;
    long currentTime = Timestamps.MAX_ROW_TIME;
    /** The frontiers that differ from {@link #frontier}. */
    final Map<String, Long> frontiersByTable = new HashMap<>();

    Function<Batch, @Nullable Span> index = _ -> null;
    long bufferedBytesPerReader;
    int openReaderCount;
    int readRowCount;

    private final Map<String, Batch> rowsByTable;
    private final SplittableRandom random = new SplittableRandom(1);

    MemoryInput(Map<String, Batch> rowsByTable) {
        this.rowsByTable = rowsByTable;
    }

    @Override
    public long getCurrentTime() {
        return currentTime;
    }

    @Override
    public @Nullable Span findSpanWithoutKey(TableDefinition log, Batch key) {
        return index.apply(key);
    }

    @Override
    public Batch readReferenceTable(String name) {
        return rowsByTable.get(name);
    }

    @Override
    public Extent getExtent(Request request) {
        long[] times = sortTimes(rowsByTable.get(request.table().name()));
        return new Extent(
                retainedFrom,
                getFrontier(request),
                times.length == 0 ? Timestamps.BEGINNING : times[times.length - 1] + 1,
                "");
    }

    @Override
    public Reader openReader(Request request, int readerCount) {
        assertThat(request.span().from()).isBetween(retainedFrom, request.span().to() - 1);
        assertThat(request.span().to()).isLessThanOrEqualTo(getFrontier(request));
        requests.add(request);
        openReaderCount++;
        Batch rows = rowsByTable
                .get(request.table().name())
                .slice(request.span().from(), request.span().to());
        long[] times = sortTimes(rows);
        return new Reader() {
            private long from = request.span().from();
            private int endIndex;

            @Override
            public Slice readSlice() {
                endIndex += random.nextInt(1, 30);
                long to = endIndex < times.length
                        ? times[endIndex]
                        : request.span().to();
                Batch selected = request.selection().selectRows(rows.slice(from, to));
                from = to;
                readRowCount += selected.rowCount();
                return new Slice(
                        to,
                        request.selection()
                                .restoreColumns(selected, request.table().schema()));
            }

            @Override
            public long countBufferedBytes() {
                return bufferedBytesPerReader;
            }

            @Override
            public void close() {
                openReaderCount--;
            }
        };
    }

    private long getFrontier(Request request) {
        return frontiersByTable.getOrDefault(request.table().name(), frontier);
    }

    private static long[] sortTimes(Batch rows) {
        return Arrays.stream(rows.times(), 0, rows.rowCount())
                .sorted()
                .distinct()
                .toArray();
    }
}
