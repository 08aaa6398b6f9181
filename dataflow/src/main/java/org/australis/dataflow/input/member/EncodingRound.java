package org.australis.dataflow.input.member;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.io.Environment;
import org.australis.core.io.Futures;
import org.australis.core.schema.TableDefinition;
import org.australis.core.selection.Selection;
import org.australis.dataflow.input.wire.EncodedRows;
import org.australis.ingest.PartitionView;
import org.australis.ingest.state.StreamSpan;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The rows that the subscriptions of a partition push in one round. Each span is read once, and encoded once per distinct selection.
 *
 * <p>The event loop takes the segments of a span when the round starts, and workers get only those immutable values. So no later change
 * of the member's log affects a result, and no result outlasts its messages.
 */
final class EncodingRound {
    private static final Logger LOG = LoggerFactory.getLogger(EncodingRound.class);

    /** A round whose rows times selections are at most this many steps costs less than a millisecond, and runs on the event loop. */
    private static final int MAX_LOOP_STEP_COUNT = 2;

    /** Segments with fewer rows on average are concatenated first, since each selection has a cost per batch. */
    private static final int MIN_BATCH_ROW_COUNT = 512;

    private static final int CORES_PER_WORKER = 3;

    /** The rows of one span under one selection. Only the event loop may use it. */
    static final class Result {
        private boolean isDone;
        private @Nullable EncodedRows rows;

        boolean isDone() {
            return isDone;
        }

        /** Returns null if the rows could not be read, and must be fetched. */
        @Nullable
        EncodedRows getRows() {
            return rows;
        }
    }

    private record Request(int maxRowCount, Map<Selection, Result> results) {}

    /** The work of one span, which any thread may run. */
    private record Task(
            TableDefinition table,
            StreamSpan span,
            Supplier<List<PartitionView.StreamRows>> reader,
            List<Selection> selections) {
        /** Returns the rows of each selection, or none after an error. */
        List<EncodedRows> encodeRows() {
            try {
                List<PartitionView.StreamRows> parts = joinSmallParts(reader.get());
                return selections.stream()
                        .map(selection -> new RowEncoder(table, selection, Integer.MAX_VALUE).encodeRows(span, parts))
                        .toList();
            } catch (AustralisException | UncheckedIOException exception) {
                logFailure(span, exception);
                return List.of();
            }
        }

        private List<PartitionView.StreamRows> joinSmallParts(List<PartitionView.StreamRows> parts) {
            long rowCount = 0;
            List<Batch> batches = new ArrayList<>(parts.size());
            for (PartitionView.StreamRows part : parts.reversed()) {
                rowCount += part.rows().rowCount();
                batches.add(part.rows());
            }
            return table.streamColumn() < 0 || rowCount >= (long) MIN_BATCH_ROW_COUNT * parts.size()
                    ? parts
                    : List.of(new PartitionView.StreamRows(span.streams(), Batch.concatenate(batches)));
        }
    }

    private final Environment environment;
    private final PartitionView view;
    private final Map<StreamSpan, Request> requests = new LinkedHashMap<>();

    EncodingRound(Environment environment, PartitionView view) {
        this.environment = environment;
        this.view = view;
    }

    /** {@code span} must have been readable, and have no rows if {@code maxRowCount} is 0. */
    Result requestRows(StreamSpan span, int maxRowCount, Selection selection) {
        return requests.computeIfAbsent(span, _ -> new Request(maxRowCount, new LinkedHashMap<>()))
                .results()
                .computeIfAbsent(selection, _ -> new Result());
    }

    /**
     * Encodes all requested rows, and completes when each {@link Result} is done.
     *
     * @param progressListener runs when a worker has finished some of them
     */
    CompletableFuture<?> encodeRequests(Runnable progressListener) {
        List<Task> tasks = new ArrayList<>();
        long workRowCount = 0;
        for (Map.Entry<StreamSpan, Request> entry : requests.entrySet()) {
            Request request = entry.getValue();
            tasks.add(prepareTask(entry.getKey(), request));
            workRowCount += (long) request.maxRowCount() * request.results().size();
        }
        if (workRowCount
                <= (long) MAX_LOOP_STEP_COUNT * environment.capacities().stepRowCount()) {
            tasks.forEach(task -> recordRows(task, task.encodeRows()));
            return CompletableFuture.completedFuture(true);
        }
        int workerCount = Math.clamp(environment.scheduler().getCoreCount() / CORES_PER_WORKER, 1, tasks.size());
        List<CompletableFuture<Boolean>> completions = new ArrayList<>();
        for (int worker = 0; worker < workerCount; worker++) {
            List<Task> share =
                    tasks.subList(tasks.size() * worker / workerCount, tasks.size() * (worker + 1) / workerCount);
            completions.add(environment
                    .scheduler()
                    .offloadUrgently(() -> share.stream().map(Task::encodeRows).toList())
                    .handle((results, error) -> {
                        if (error != null) {
                            LOG.warn(
                                    "Cannot encode live rows of {}",
                                    view.getTable().name(),
                                    error);
                        }
                        for (int index = 0; index < share.size(); index++) {
                            recordRows(share.get(index), results == null ? List.of() : results.get(index));
                        }
                        progressListener.run();
                        return true;
                    }));
        }
        return Futures.collectAll(completions);
    }

    private Task prepareTask(StreamSpan span, Request request) {
        try {
            if (!view.isReceived(span.streams(), span.from(), span.to())) {
                throw new AustralisException(AustralisException.Code.UNAVAILABLE, "an offer of the span has expired");
            }
            return new Task(
                    view.getTable(),
                    span,
                    request.maxRowCount() == 0 ? List::of : view.prepareRead(span),
                    List.copyOf(request.results().keySet()));
        } catch (AustralisException | UncheckedIOException exception) {
            logFailure(span, exception);
            return new Task(view.getTable(), span, List::of, List.of());
        }
    }

    /** {@code rows} are those of the task's selections, or empty after an error. */
    private void recordRows(Task task, List<EncodedRows> rows) {
        int index = 0;
        for (Result result :
                Objects.requireNonNull(requests.get(task.span())).results().values()) {
            result.rows = rows.isEmpty() ? null : rows.get(index++);
            result.isDone = true;
        }
    }

    private static void logFailure(StreamSpan span, RuntimeException exception) {
        LOG.debug("Cannot push {}, which must be fetched: {}", span, exception.getMessage());
    }
}
