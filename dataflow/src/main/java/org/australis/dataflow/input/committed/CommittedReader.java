package org.australis.dataflow.input.committed;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.australis.core.batch.Batch;
import org.australis.core.io.Scheduler;
import org.australis.core.time.Timestamps;
import org.australis.transport.Endpoint;
import org.jspecify.annotations.Nullable;

/** Reads several sources in parallel, each within a window of bytes, and returns their rows in common steps. Only the event loop may call it. */
public final class CommittedReader {
    /**
     * The rows of one source in one step.
     *
     * @param rowCount an estimate, which is 0 only if there are no rows
     * @param decoder returns the rows in the selected columns. Any thread may call it.
     */
    public record SourceRows(int rowCount, Supplier<Batch> decoder) {}

    /** All rows from the end of the previous step until {@code to}, for each source. */
    public record Step(long to, List<SourceRows> rowsBySource) {
        /** Returns an estimate, which is 0 only if there are no rows. */
        public long countRows() {
            return rowsBySource.stream().mapToLong(SourceRows::rowCount).sum();
        }
    }

    private final Endpoint endpoint;
    private final List<SourceReader> readers;
    private final long end;
    private final Scheduler.Timer timer;
    private @Nullable CompletableFuture<Step> pendingStep;

    CommittedReader(
            Endpoint endpoint,
            List<CommittedInput.Source> sources,
            BiFunction<CommittedInput.Source, Runnable, SourceReader> readerFactory) {
        this.endpoint = endpoint;
        readers = sources.stream()
                .map(source -> readerFactory.apply(source, this::completeStep))
                .toList();
        end = sources.stream().mapToLong(source -> source.span().to()).max().orElse(Timestamps.END);
        timer = endpoint.scheduler()
                .scheduleRepeatedly(endpoint.timeouts().heartbeatIntervalNanos(), this::pollReaders);
        pollReaders();
    }

    /**
     * Returns the next step, which has about {@code Capacities.stepRowCount} rows of each source or fewer. The last one ends with the
     * latest span, or at {@code END} if there is no source. The future fails with UNAVAILABLE if no member of some partition serves
     * its next rows, with NOT_FOUND if all have trimmed them, and with LIMIT_EXCEEDED if one timestamp exceeds a member's memory quota.
     */
    public CompletableFuture<Step> readStep() {
        CompletableFuture<Step> step = new CompletableFuture<>();
        pendingStep = step;
        completeStep();
        return step;
    }

    /** Returns the size of the rows that have arrived, and that no step has returned. */
    public long countBufferedBytes() {
        return readers.stream().mapToLong(SourceReader::getBufferedBytes).sum();
    }

    /** A pending step never completes. */
    public void close() {
        pendingStep = null;
        timer.cancel();
        readers.forEach(SourceReader::close);
    }

    private void pollReaders() {
        readers.forEach(SourceReader::checkTimeouts);
        completeStep();
    }

    private void completeStep() {
        CompletableFuture<Step> step = pendingStep;
        if (step == null) {
            return;
        }
        for (SourceReader reader : readers) {
            if (reader.lacksRows() && reader.getFailure() != null) {
                close();
                step.completeExceptionally(reader.getFailure());
                return;
            }
        }
        if (readers.stream().noneMatch(SourceReader::lacksRows)) {
            long to = readers.stream()
                    .mapToLong(
                            reader -> reader.findStepEnd(endpoint.capacities().stepRowCount()))
                    .reduce(end, Math::min);
            pendingStep = null;
            step.complete(new Step(
                    to, readers.stream().map(reader -> reader.takeRows(to)).toList()));
        }
    }
}
