package org.australis.dataflow.replay;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.australis.catalog.metadata.PartitionEntry;
import org.australis.catalog.metadata.PartitionId;
import org.australis.catalog.metadata.TableEntry;
import org.australis.core.selection.RangeFilter;
import org.australis.core.selection.Selection;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.input.committed.CommittedInput;
import org.australis.dataflow.input.committed.CommittedReader;
import org.australis.ingest.streams.StreamMethods;
import org.australis.transport.Endpoint;

/** The latest committed rows of a partition, over which a worker warms up. */
record WarmUpSample(PartitionId partition, Span span) {
    private static final long DURATION = 2 * ReplayService.BASE_JOB_DURATION;

    /** With fewer times {@code Capacities.stepRowCount} rows in {@link #DURATION}, cold operators correct an outage soon enough. */
    private static final int MIN_STEP_COUNT = 8;

    /** A sample of a denser partition is shorter. */
    private static final int MAX_STEP_COUNT = 64;

    private static final Selection TIMES = new Selection(null, List.of(), RangeFilter.ALL_ROWS);

    /** Finds the samples of one node. */
    static final class Finder {
        private final Endpoint endpoint;
        private final CommittedInput input;
        private final Function<String, List<TableEntry.Stream>> streamsByTable;
        private long sparseEnd = Timestamps.BEGINNING;

        Finder(Endpoint endpoint, CommittedInput input, Function<String, List<TableEntry.Stream>> streamsByTable) {
            this.endpoint = endpoint;
            this.input = input;
            this.streamsByTable = streamsByTable;
        }

        /** The result is empty if the partition has too few recent rows. */
        CompletableFuture<Optional<WarmUpSample>> findSample(PartitionEntry partition) {
            return endpoint.rpc()
                    .call(
                            partition.members().getFirst(),
                            StreamMethods.GET_PROGRESS,
                            partition.id(),
                            endpoint.timeouts().sessionTimeoutNanos())
                    .thenCompose(progress -> readSample(partition.id(), findEnd(progress)));
        }

        private static long findEnd(StreamMethods.Progress progress) {
            return Math.min(
                    progress.groups().stream()
                            .mapToLong(StreamMethods.ProgressGroup::committedFrontier)
                            .reduce(Timestamps.END, Math::min),
                    progress.groups().stream()
                            .mapToLong(StreamMethods.ProgressGroup::rowsEnd)
                            .reduce(Timestamps.BEGINNING, Math::max));
        }

        private CompletableFuture<Optional<WarmUpSample>> readSample(PartitionId partition, long end) {
            if (end <= Timestamps.MIN_ROW_TIME + DURATION || end == sparseEnd) {
                return CompletableFuture.completedFuture(Optional.empty());
            }
            Span span = new Span(end - DURATION, end);
            List<TableEntry.Stream> streams = streamsByTable.apply(partition.table()).stream()
                    .filter(stream -> stream.region().equals(partition.region()))
                    .toList();
            CommittedReader reader = input.openReader(partition.table(), streams, TIMES, span);
            return countRows(reader, new WarmUpSample(partition, span), 0).whenComplete((_, _) -> reader.close());
        }

        private CompletableFuture<Optional<WarmUpSample>> countRows(
                CommittedReader reader, WarmUpSample sample, long previousRowCount) {
            return reader.readStep()
                    .thenComposeAsync(
                            step -> {
                                long rowCount = previousRowCount + step.countRows();
                                long stepRowCount = endpoint.capacities().stepRowCount();
                                Span span = sample.span();
                                if (step.to() < span.to() && rowCount < MAX_STEP_COUNT * stepRowCount) {
                                    return countRows(reader, sample, rowCount);
                                }
                                if (rowCount < MIN_STEP_COUNT * stepRowCount) {
                                    sparseEnd = span.to();
                                    return CompletableFuture.completedFuture(Optional.empty());
                                }
                                return CompletableFuture.completedFuture(Optional.of(new WarmUpSample(
                                        sample.partition(), new Span(span.from(), Math.min(step.to(), span.to())))));
                            },
                            endpoint.scheduler()::execute);
        }
    }
}
