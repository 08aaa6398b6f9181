package org.australis.dataflow.input;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.australis.catalog.metadata.TableEntry;
import org.australis.core.io.Futures;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.input.wire.InputRequest;
import org.australis.ingest.log.StreamSet;
import org.australis.protocol.feed.MissingInput;
import org.jspecify.annotations.Nullable;

/** The {@link ScanReader} of a node. Its {@link ReaderGroup} holds all that does not depend on the scan's selection and cursors. */
final class TableReader implements ScanReader {
    private final TableInput input;
    private final ScanScope scope;
    private final ReaderGroup group;
    private final InputResources resources;
    private final Listener listener;
    private final long minVersion;
    private final List<PartitionReader> partitions;

    /** Parallel to {@link #partitions}. */
    private final List<Refusals> refusals;

    private final List<ScanRead> pendingReads = new ArrayList<>();
    private final List<ScanReader> isolatedReaders = new ArrayList<>();
    private long neededFrom = Timestamps.BEGINNING;
    private boolean hasFetched;
    private long reportIntervalNanos;
    private @Nullable ReaderCohort cohort;
    private boolean isClosed;

    /** {@code minVersion} is the number of a {@link SelectionVersion} that contains the scan's selection. */
    TableReader(
            TableInput input,
            ScanScope scope,
            ReaderGroup group,
            long minVersion,
            InputResources resources,
            Listener listener) {
        this.input = input;
        this.scope = scope;
        this.group = group;
        this.minVersion = minVersion;
        this.resources = resources;
        this.listener = listener;
        partitions = group.getPartitions();
        refusals = partitions.stream()
                .map(partition -> new Refusals(partition.getInput().getLinks()))
                .toList();
    }

    ScanScope getScope() {
        return scope;
    }

    long getNeededFrom() {
        return neededFrom;
    }

    /** Completes the reads whose rows have arrived, and returns whether others remain. Their callbacks may call any reader. */
    boolean completeReads() {
        List.copyOf(pendingReads).forEach(ScanRead::tryComplete);
        pendingReads.removeIf(read -> read.getResult().isDone());
        return !pendingReads.isEmpty();
    }

    @Override
    public long findNewestOriginNanos() {
        long originNanos = Long.MIN_VALUE;
        for (PartitionReader partition : partitions) {
            originNanos = Math.max(originNanos, partition.getNewestOriginNanos());
        }
        return originNanos;
    }

    @Override
    public StreamSet getStreams() {
        return group.getStreams();
    }

    @Override
    public long getStableFrontier() {
        return cohort != null && cohort.isMember(listener) ? cohort.getStableFrontier() : group.getStableFrontier();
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
    public StreamSet findUncommittedStreams(long time) {
        StreamSet result = new StreamSet();
        partitions.forEach(partition -> result.or(partition.findUncommittedStreams(time)));
        return result;
    }

    @Override
    public InputCoverage findCoverage(long from, long limit) {
        return group.findCoverage(from, limit, minVersion);
    }

    @Override
    public CompletableFuture<InputRows> read(
            long from, long limit, StreamSet streams, boolean isCommittedOnly, boolean isBacklog, int maxRowCount) {
        if (from >= limit) {
            throw new IllegalArgumentException("cannot read the empty span " + new Span(from, limit));
        }
        boolean isPaced = cohort != null && !isBacklog;
        ScanRead.Request request = new ScanRead.Request(
                from,
                streams,
                isCommittedOnly,
                isBacklog,
                isPaced ? input.computePacedRowCount(maxRowCount) : maxRowCount,
                isPaced,
                minVersion);
        InputRows rows = group.findRows(request, limit);
        CompletableFuture<InputRows> result =
                rows == null ? startRead(request, limit) : CompletableFuture.completedFuture(rows);
        if (hasFetched) {
            Futures.addCallbacks(result, _ -> refusals.forEach(refusal -> refusal.recordRead(from)), _ -> {});
        }
        return result;
    }

    @Override
    public void releaseRowsBefore(long time) {
        neededFrom = time;
    }

    @Override
    public @Nullable List<MissingInput> findStallCause() {
        return group.getStallClassifier().findStallCause();
    }

    @Override
    public long findReadableFrom() {
        return refusals.stream().mapToLong(Refusals::findReadableFrom).reduce(Timestamps.BEGINNING, Math::max);
    }

    @Override
    public boolean isTrimmedEverywhere(long time) {
        return findRetainedFrom() > time;
    }

    @Override
    public long findRetainedFrom() {
        return refusals.stream().mapToLong(Refusals::findRetainedFrom).reduce(Timestamps.BEGINNING, Math::max);
    }

    @Override
    public void reportCheckpoint(int stage, int partition, long time) {
        InputRequest.CheckpointReport report =
                new InputRequest.CheckpointReport(scope.queryId(), stage, partition, time);
        partitions.forEach(reader -> reader.getInput().addCheckpointReport(report));
    }

    @Override
    public void setReportInterval(long intervalNanos) {
        if (intervalNanos != reportIntervalNanos) {
            reportIntervalNanos = intervalNanos;
            input.getScheduler().execute(this::changeCohort);
        }
    }

    private void changeCohort() {
        leaveCohort();
        if (!isClosed && reportIntervalNanos > 0) {
            cohort = group.getCohorts().addListener(listener, reportIntervalNanos);
        }
    }

    private void leaveCohort() {
        if (cohort != null) {
            cohort.removeListener(listener, !isClosed);
            cohort = null;
        }
    }

    @Override
    public void close() {
        isClosed = true;
        leaveCohort();
        input.removeReader(this, group, listener);
        List.copyOf(pendingReads).forEach(read -> read.getResult().cancel(false));
        List.copyOf(isolatedReaders).forEach(ScanReader::close);
    }

    private CompletableFuture<InputRows> startRead(ScanRead.Request request, long limit) {
        ScanRead read = new ScanRead(request, limit, group, resources);
        BlockFilter filter = new BlockFilter(minVersion, request.isCommittedOnly());
        boolean readsAllStreams = request.streams().equals(getStreams());
        for (int index = 0; index < partitions.size(); index++) {
            StreamSet streams = partitions.get(index).getStreams();
            if (streams.intersects(request.streams())) {
                read.addPartition(
                        partitions.get(index).getInput(),
                        refusals.get(index),
                        readsAllStreams ? streams : StreamSet.intersectSets(streams, request.streams()),
                        filter,
                        request.isBacklog());
            }
        }
        boolean isComplete = read.tryComplete();
        if (!isComplete) {
            hasFetched = true;
            pendingReads.add(read);
            input.addWaitingReader(this);
        }
        if (!isComplete || request.isBacklog()) {
            read.requestRows();
            input.scheduleFetches();
        }
        Function<ScanScope, ScanReader> factory = resources.isolatedReaderFactory();
        return isComplete || factory == null
                ? read.getResult()
                : repeatOnFailure(read.getResult(), request, limit, factory);
    }

    /** A shared fetch has the columns and streams of other scans, so its exceeding the quota says nothing about this read. */
    private CompletableFuture<InputRows> repeatOnFailure(
            CompletableFuture<InputRows> sharedRead,
            ScanRead.Request request,
            long limit,
            Function<ScanScope, ScanReader> factory) {
        CompletableFuture<InputRows> result = new CompletableFuture<>();
        Futures.addCallbacks(result, _ -> {}, _ -> sharedRead.cancel(false));
        Futures.addCallbacks(sharedRead, result::complete, error -> {
            if (sharedRead.isCancelled()) {
                result.cancel(false);
                return;
            }
            ScanReader reader = factory.apply(scope);
            isolatedReaders.add(reader);
            reader.releaseRowsBefore(request.from());
            Futures.addCallbacks(
                    reader.read(
                            request.from(),
                            limit,
                            request.streams(),
                            request.isCommittedOnly(),
                            request.isBacklog(),
                            request.maxRowCount()),
                    result::complete,
                    result::completeExceptionally);
            Runnable closeReader = () -> {
                isolatedReaders.remove(reader);
                reader.close();
            };
            Futures.addCallbacks(result, _ -> closeReader.run(), _ -> closeReader.run());
        });
        return result;
    }
}
