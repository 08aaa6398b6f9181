package org.australis.dataflow.head;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.australis.catalog.metadata.TableEntry;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.feed.OriginTimeline;
import org.australis.dataflow.input.InputCoverage;
import org.australis.dataflow.input.InputRows;
import org.australis.dataflow.input.Provenance;
import org.australis.dataflow.input.ScanReader;
import org.australis.ingest.log.StreamSet;
import org.australis.protocol.feed.MissingInput;

/** Streams whose rows have only a timestamp. All that has been received is buffered, and belongs to the current session. */
final class InMemoryScanReader implements ScanReader {
    private static final class InputSession implements Provenance {
        private long vouchedEnd = Timestamps.BEGINNING;
        private boolean isClosed;

        @Override
        public boolean vouchesFor(long to) {
            return to <= vouchedEnd;
        }

        @Override
        public boolean canVouchFor(long to) {
            return !isClosed || vouchesFor(to);
        }
    }

    private record StreamRow(int stream, long time) {}

    private StreamSet streams = new StreamSet();
    private final StreamSpans received = new StreamSpans();
    private final List<StreamRow> rows = new ArrayList<>();
    private Listener listener;
    private long newestOriginNanos = OriginTimeline.NO_ORIGIN;
    private Runnable decodeListener = () -> {};
    private InputSession session = new InputSession();
    private long committedFrontier = Timestamps.BEGINNING;

    /** Stands for a new reader of the same rows, at a version with {@code tableStreams}. */
    ScanReader reopen(List<TableEntry.Stream> tableStreams, Listener newListener) {
        listener = newListener;
        streams = new StreamSet();
        for (int stream = 0; stream < tableStreams.size(); stream++) {
            streams.set(stream);
            StreamSet addedStream = new StreamSet();
            addedStream.set(stream);
            received.addSpan(
                    addedStream, Timestamps.BEGINNING, tableStreams.get(stream).start());
        }
        return this;
    }

    /** Runs {@code task} once, after the next step has started and before it ends. */
    void runDuringNextStep(Runnable task) {
        decodeListener = () -> {
            decodeListener = () -> {};
            task.run();
        };
    }

    void receiveSegment(int stream, Span span, int rowCount, long originNanos) {
        StreamSet segmentStreams = new StreamSet();
        segmentStreams.set(stream);
        received.addSpan(segmentStreams, span.from(), span.to());
        IntStream.range(0, rowCount).forEach(index -> rows.add(new StreamRow(stream, span.from() + index)));
        if (originNanos != OriginTimeline.NO_ORIGIN) {
            newestOriginNanos = Math.max(newestOriginNanos, originNanos);
            listener.onLiveSpan(segmentStreams, span.from(), span.to(), originNanos);
        }
        listener.onChange();
    }

    void commitRows(long frontier) {
        committedFrontier = frontier;
        session.vouchedEnd = frontier;
        listener.onChange();
    }

    void replaceSession() {
        session.isClosed = true;
        session = new InputSession();
    }

    @Override
    public long findNewestOriginNanos() {
        return newestOriginNanos;
    }

    @Override
    public StreamSet getStreams() {
        return streams;
    }

    @Override
    public long getStableFrontier() {
        return committedFrontier;
    }

    @Override
    public StreamSet findUncommittedStreams(long time) {
        return time > committedFrontier ? streams : StreamSet.EMPTY;
    }

    @Override
    public long findClosedRowsEnd() {
        return Timestamps.END;
    }

    @Override
    public List<TableEntry.Stream> listUnreadStreams() {
        return List.of();
    }

    @Override
    public Map<String, Long> getStableLimits() {
        return Map.of();
    }

    @Override
    public InputCoverage findCoverage(long from, long limit) {
        List<StreamSpans.Run> runs = received.listRuns(from, limit);
        return runs.isEmpty() || runs.getFirst().from() > from
                ? new InputCoverage(runs.isEmpty() ? limit : runs.getFirst().from(), StreamSet.EMPTY, StreamSet.EMPTY)
                : new InputCoverage(runs.getFirst().to(), runs.getFirst().streams(), StreamSet.EMPTY);
    }

    @Override
    public CompletableFuture<InputRows> read(
            long from, long limit, StreamSet readStreams, boolean isCommittedOnly, boolean isBacklog, int maxRowCount) {
        long[] times = rows.stream()
                .filter(row -> readStreams.get(row.stream()) && row.time() >= from && row.time() < limit)
                .mapToLong(StreamRow::time)
                .toArray();
        Batch batch = new Batch(times.length, times, new Column[] {new Column.Longs(times, null)});
        return CompletableFuture.completedFuture(new InputRows(
                limit,
                times.length,
                () -> {
                    decodeListener.run();
                    return List.of(batch);
                },
                session));
    }

    @Override
    public List<MissingInput> findStallCause() {
        return List.of();
    }

    @Override
    public long findReadableFrom() {
        return Timestamps.BEGINNING;
    }

    @Override
    public boolean isTrimmedEverywhere(long time) {
        return false;
    }

    @Override
    public long findRetainedFrom() {
        return Timestamps.BEGINNING;
    }

    @Override
    public void reportCheckpoint(int stage, int partition, long time) {}

    @Override
    public void releaseRowsBefore(long time) {}

    @Override
    public void close() {}
}
