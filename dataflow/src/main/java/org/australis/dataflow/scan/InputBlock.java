package org.australis.dataflow.scan;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.ObjIntConsumer;
import org.australis.core.batch.Batch;
import org.australis.core.io.Scheduler;
import org.australis.core.time.InputProgress;
import org.australis.core.time.Span;
import org.australis.dataflow.lane.FragmentInput;
import org.australis.protocol.feed.MissingInput;

/** The rows of a span that is stable for a set of streams. The recomputations that pass the span together share it. */
final class InputBlock implements FragmentInput {
    private final ScanInput.Key key;
    private final Span span;
    private final CompletableFuture<Batch> rows;

    /** Reads a block that begins at {@code from} and ends by {@code limit}, and decodes it outside the loop. */
    InputBlock(Scheduler scheduler, ScanInput input, long from, long limit, int rowCount) {
        key = input.getKey();
        span = new Span(from, input.findStepEnd(from, limit, rowCount));
        rows = input.readBacklog(from, span.to()).thenCompose(scheduler::offloadInBackground);
    }

    long getEnd() {
        return span.to();
    }

    CompletableFuture<Batch> getRows() {
        return rows;
    }

    boolean contains(ScanInput input, long time) {
        return span.from() <= time
                && time < span.to()
                && key.partition().equals(input.getKey().partition())
                && key.rowsEnd() == input.getKey().rowsEnd()
                && key.excludedStreams().equals(input.getKey().excludedStreams())
                && key.streamIndexes().equals(input.getKey().streamIndexes());
    }

    @Override
    public List<? extends InputProgress> getChannels() {
        return List.of();
    }

    @Override
    public long findStepEnd(long from, long limit, int maxRowCount) {
        return Math.min(limit, span.to());
    }

    @Override
    public List<MissingInput> read(long from, long to, ObjIntConsumer<Batch> sink) {
        sink.accept(rows.resultNow(), 0);
        return List.of();
    }

    @Override
    public Batch selectRows(Batch blockRows, long from, long to) {
        return span.equals(new Span(from, to)) ? blockRows : blockRows.slice(from, to);
    }
}
