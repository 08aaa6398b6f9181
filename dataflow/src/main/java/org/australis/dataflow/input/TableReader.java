package org.australis.dataflow.input;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.australis.catalog.metadata.TableEntry;
import org.australis.core.io.Clock;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.input.wire.BitSets;
import org.australis.dataflow.input.wire.InputRequest;
import org.australis.protocol.feed.MissingInput;
import org.jspecify.annotations.Nullable;

/** The {@link ScanReader} of a node: it combines one {@link PartitionReader} per region. */
final class TableReader implements ScanReader {
    private final TableInput input;
    private final ScanScope scope;
    private final InputResources resources;
    private final Listener listener;
    private final long minVersion;
    private final List<PartitionReader> partitions;
    private final BitSet streams = new BitSet();
    private final BitSet rejectedStreams = new BitSet();
    private final StallClassifier stallClassifier;
    private final List<ScanRead> pendingReads = new ArrayList<>();

    /** {@code minVersion} is the number of a {@link SelectionVersion} that contains the scan's selection. */
    TableReader(
            Clock clock,
            TableInput input,
            ScanScope scope,
            List<PartitionReader> partitions,
            long minVersion,
            InputResources resources,
            Listener listener) {
        this.input = input;
        this.scope = scope;
        this.partitions = partitions;
        this.minVersion = minVersion;
        this.resources = resources;
        this.listener = listener;
        stallClassifier = new StallClassifier(clock, scope, partitions);
        partitions.forEach(partition -> streams.or(partition.getStreams()));
        List<TableEntry.Stream> tableStreams = scope.table().streams();
        for (int index = streams.nextClearBit(0);
                index < tableStreams.size();
                index = streams.nextClearBit(index + 1)) {
            rejectedStreams.set(index, !scope.matcher().test(tableStreams.get(index)));
        }
    }

    ScanScope getScope() {
        return scope;
    }

    /** Completes the reads whose rows have arrived. Their callbacks may call any reader. */
    void completeReads() {
        if (!pendingReads.isEmpty()) {
            List.copyOf(pendingReads).forEach(ScanRead::tryComplete);
            pendingReads.removeIf(read -> read.getResult().isDone());
        }
    }

    void reportChange() {
        listener.onChange();
    }

    @Override
    public BitSet getStreams() {
        return streams;
    }

    @Override
    public long getStableFrontier() {
        long frontier = Timestamps.END;
        for (PartitionReader partition : partitions) {
            frontier = Math.min(frontier, partition.getStableFrontier());
        }
        return frontier;
    }

    @Override
    public long findClosedRowsEnd() {
        return partitions.stream()
                .mapToLong(PartitionReader::findClosedRowsEnd)
                .reduce(Timestamps.BEGINNING, Math::max);
    }

    @Override
    public Map<String, Long> getStableLimits() {
        Map<String, Long> limits = new TreeMap<>();
        for (PartitionReader partition : partitions) {
            if (partition.getStableLimit() != Timestamps.END) {
                limits.put(partition.getInput().getId().region(), partition.getStableLimit());
            }
        }
        return limits;
    }

    @Override
    public List<TableEntry.Stream> listUnreadStreams() {
        return partitions.stream()
                .flatMap(partition -> partition.getInput().getLinks().listLinks().stream())
                .flatMap(link -> link.getSession().getCatalogStreams().stream())
                .filter(scope::isUnreadStream)
                .distinct()
                .toList();
    }

    @Override
    public BitSet findUncommittedStreams(long time) {
        BitSet result = new BitSet();
        partitions.forEach(partition -> result.or(partition.findUncommittedStreams(time)));
        return result;
    }

    @Override
    public InputCoverage findCoverage(long from, long limit) {
        if (from >= scope.rowsEnd()) {
            return new InputCoverage(limit, streams, new BitSet());
        }
        BlockFilter filter = new BlockFilter(minVersion, false);
        long to = Math.min(limit, scope.rowsEnd());
        BitSet buffered = new BitSet(streams.length());
        BitSet fetchable = new BitSet(streams.length());
        for (PartitionReader partition : partitions) {
            InputCoverage coverage = partition.findCoverage(from, to, filter);
            to = coverage.to();
            buffered.or(coverage.buffered());
            fetchable.or(coverage.fetchable());
        }
        return new InputCoverage(to, buffered, fetchable);
    }

    @Override
    public CompletableFuture<InputRows> read(
            long from, long limit, BitSet readStreams, boolean isCommittedOnly, boolean isBacklog, int maxRowCount) {
        if (from >= limit) {
            throw new IllegalArgumentException("cannot read the empty span " + new Span(from, limit));
        }
        boolean readsAllStreams = readStreams.equals(streams);
        boolean needsRows = from < scope.rowsEnd();
        ScanRead read = new ScanRead(
                from, needsRows ? Math.min(limit, scope.rowsEnd()) : limit, maxRowCount, rejectedStreams, resources);
        BlockFilter filter = new BlockFilter(minVersion, isCommittedOnly);
        for (PartitionReader partition : partitions) {
            if (isCommittedOnly) {
                partition.recordCommittedRead(from);
            }
            if (needsRows && partition.getStreams().intersects(readStreams)) {
                read.addPartition(
                        partition,
                        readsAllStreams
                                ? partition.getStreams()
                                : BitSets.intersectSets(partition.getStreams(), readStreams),
                        filter,
                        isBacklog);
            }
        }
        boolean isComplete = read.tryComplete();
        if (!isComplete) {
            pendingReads.add(read);
        }
        if (!isComplete || isBacklog) {
            read.requestRows();
            input.scheduleFetches();
        }
        return read.getResult();
    }

    @Override
    public @Nullable List<MissingInput> findStallCause() {
        return stallClassifier.findStallCause();
    }

    @Override
    public boolean isTrimmed(long time) {
        return partitions.stream().anyMatch(partition -> partition.getRefusals().isTrimmed(time));
    }

    @Override
    public boolean isTrimmedEverywhere(long time) {
        return findRetainedFrom() > time;
    }

    @Override
    public long findRetainedFrom() {
        return partitions.stream()
                .mapToLong(partition -> partition.getRefusals().findRetainedFrom())
                .reduce(Timestamps.BEGINNING, Math::max);
    }

    @Override
    public void reportCheckpoint(int stage, int partition, long time) {
        InputRequest.CheckpointReport report =
                new InputRequest.CheckpointReport(scope.queryId(), stage, partition, time);
        partitions.forEach(reader -> reader.getInput().addCheckpointReport(report));
    }

    @Override
    public void close() {
        partitions.forEach(partition -> partition.getInput().removeReader(partition));
        input.removeReader(this);
        List.copyOf(pendingReads).forEach(read -> read.getResult().cancel(false));
    }
}
