package org.australis.dataflow;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.australis.catalog.metadata.PartitionId;
import org.australis.catalog.metadata.QueryStreams;
import org.australis.catalog.metadata.TableEntry;
import org.australis.core.io.Futures;
import org.australis.core.time.Timestamps;
import org.australis.engine.plan.QueryPlan;
import org.australis.ingest.streams.PartitionCaller;
import org.australis.ingest.streams.StreamMethods;

/**
 * The stable limit of a temporal join whose event streams are all closed. Its versions can be sent far ahead, and the next event
 * stream could not start before the stable output, so that waits after the last result of the closed streams.
 */
final class ClosedEventLimit {
    private final PartitionCaller caller;
    private final QueryPlan plan;
    private final Map<PartitionId, Set<String>> namesByPartition = new LinkedHashMap<>();
    private final Runnable changeListener;
    private long limit = Timestamps.BEGINNING;
    private boolean isRequested;

    ClosedEventLimit(PartitionCaller caller, QueryPlan plan, QueryStreams streams, Runnable changeListener) {
        this.caller = caller;
        this.plan = plan;
        this.changeListener = changeListener;
        for (int scan = 0; scan < streams.scans().size(); scan++) {
            if (!plan.readsVersions(new QueryPlan.StageInput(true, scan))) {
                for (TableEntry.Stream stream : streams.scans().get(scan).streams()) {
                    namesByPartition
                            .computeIfAbsent(
                                    new PartitionId(plan.scans().get(scan).table(), stream.region()),
                                    _ -> new HashSet<>())
                            .add(stream.name());
                }
            }
        }
    }

    /** Returns the limit, or {@code BEGINNING} until the partitions have answered. Call it only once the streams' ends are committed. */
    long findLimit() {
        if (!isRequested) {
            isRequested = true;
            Futures.addCallbacks(
                    Futures.collectAll(namesByPartition.entrySet().stream()
                            .map(entry -> fetchRowsEnd(entry.getKey(), entry.getValue()))
                            .toList()),
                    rowsEnds -> {
                        limit = plan.computeResultEnd(rowsEnds.stream().reduce(Timestamps.BEGINNING, Math::max));
                        changeListener.run();
                    },
                    _ -> {
                        isRequested = false;
                        changeListener.run();
                    });
        }
        return limit;
    }

    private CompletableFuture<Long> fetchRowsEnd(PartitionId id, Set<String> names) {
        return caller.call(id, StreamMethods.GET_BOUNDARIES, id, PartitionCaller.COMMIT_TIMEOUT_NANOS)
                .thenApply(boundaries -> names.stream()
                        .map(name -> boundaries.rowsEnds().getOrDefault(name, Timestamps.BEGINNING))
                        .reduce(Timestamps.BEGINNING, Math::max));
    }
}
