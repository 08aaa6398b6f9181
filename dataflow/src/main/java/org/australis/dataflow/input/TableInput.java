package org.australis.dataflow.input;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.australis.catalog.metadata.PartitionId;
import org.australis.catalog.metadata.TableEntry;
import org.australis.core.io.Scheduler;
import org.australis.core.selection.Selection;
import org.australis.core.time.Timestamps;
import org.australis.engine.plan.Expression;
import org.australis.ingest.log.StreamSet;
import org.australis.transport.Endpoint;
import org.jspecify.annotations.Nullable;

/**
 * The readers of one table on a node, either all urgent or all not. They share one session per partition, whose selection is the
 * union of theirs.
 */
final class TableInput {
    private static final int COMMIT_AGE_HEARTBEAT_COUNT = 5;

    /** What the scans of a {@link ReaderGroup} have in common. */
    private record GroupKey(
            StreamSet streams,
            long membershipVersion,
            @Nullable Expression streamPredicate,
            boolean isFinal,
            long deadlineNanos) {}

    private final Endpoint endpoint;
    private final MemberDirectory directory;
    private final InputResources resources;
    private final Map<GroupKey, ReaderGroup> groupsByKey = new HashMap<>();
    private final Map<ReaderGroup, List<TableReader>> readersByGroup = new LinkedHashMap<>();
    private final Set<TableReader> waitingReaders = new LinkedHashSet<>();
    private final Map<String, PartitionInput> partitionsByRegion = new TreeMap<>();
    private final Set<String> changedRegions = new TreeSet<>();
    private final CoalescedTask changeReporter;
    private final CoalescedTask fetchStarter;
    private TableStreams table;
    private InputDemand demand;
    private long dueFrontier = Timestamps.BEGINNING;
    private long lastPollNanos;

    /** A decaying sum of the times by which this node has been late for its polls and its network input. */
    private long observerDelayNanos;

    /** When to release what only closed readers needed. Until then, a reader that replaces one of them finds it in place. */
    private long releaseNanos = Long.MAX_VALUE;

    TableInput(Endpoint endpoint, MemberDirectory directory, InputResources resources, ScanScope firstScope) {
        this.endpoint = endpoint;
        this.directory = directory;
        lastPollNanos = endpoint.monotonicNanos();
        this.resources = resources;
        table = new TableStreams(firstScope.table());
        demand = createDemand(new SelectionVersion(0, uniteSelections(List.of(firstScope))), List.of(firstScope));
        fetchStarter = new CoalescedTask(endpoint.scheduler(), this::startFetches);
        changeReporter = new CoalescedTask(endpoint.scheduler(), this::reportChange);
    }

    ScanReader openReader(ScanScope scope, ScanReader.Listener listener) {
        applyTable(scope.table());
        boolean keepsSelection = demand.version().selection().contains(scope.selection());
        if (!keepsSelection || scope.deadlineNanos() < demand.deadlineNanos() || releaseNanos != Long.MAX_VALUE) {
            updateDemand(Stream.concat(listScopes().stream(), Stream.of(scope)).toList(), keepsSelection);
        }
        StreamSet streams = new StreamSet();
        scope.streams().forEach(stream -> streams.set(table.findIndex(stream)));
        ReaderGroup group = groupsByKey.computeIfAbsent(
                new GroupKey(
                        streams,
                        scope.table().membershipVersion(),
                        scope.streamPredicate(),
                        scope.isFinal(),
                        scope.deadlineNanos()),
                _ -> createGroup(scope));
        TableReader reader =
                new TableReader(this, scope, group, demand.version().number(), resources, listener);
        List<TableReader> readers = readersByGroup.computeIfAbsent(group, _ -> new ArrayList<>());
        readers.add(reader);
        group.addListener(listener);
        if (scope.queryId() <= readers.getFirst().getScope().queryId()) {
            updateCandidates();
        }
        changeReporter.scheduleRun();
        return reader;
    }

    /** Has each change complete the reads of {@code reader}, until none is pending. */
    void addWaitingReader(TableReader reader) {
        waitingReaders.add(reader);
    }

    void removeReader(TableReader reader, ReaderGroup group, ScanReader.Listener listener) {
        List<TableReader> readers = readersByGroup.get(group);
        if (readers != null && readers.remove(reader) && group.removeListener(listener)) {
            readersByGroup.remove(group);
            groupsByKey.values().remove(group);
        }
        releaseNanos = Math.min(
                releaseNanos, endpoint.monotonicNanos() + endpoint.timeouts().sessionTimeoutNanos());
    }

    void applyTable(TableEntry entry) {
        if (entry.streams().size() > table.getStreams().size()
                || entry.definition().schema().size()
                        > table.getDefinition().schema().size()) {
            table = new TableStreams(entry);
            partitionsByRegion.values().forEach(partition -> partition.applyTable(table));
        }
    }

    /** Reads the members of each partition again. The chains of a query prefer the same one, which then encodes equal selections once. */
    void updateCandidates() {
        findMinimums(reader -> reader.getScope().queryId())
                .forEach((partition, queryId) ->
                        partition.getLinks().setCandidates(directory.listCandidates(partition.getId(), queryId)));
    }

    Scheduler getScheduler() {
        return endpoint.scheduler();
    }

    /** Returns the most rows of a read by a cohort. All of its scans share them, and they may take about a 64th of the heap. */
    int computePacedRowCount(int maxRowCount) {
        return Math.clamp(
                endpoint.capacities().heapBytes() / 64 / StepSizer.BYTES_PER_ROW, maxRowCount, 64 * maxRowCount);
    }

    void scheduleFetches() {
        fetchStarter.scheduleRun();
    }

    /** Returns whether {@code entry} is a version of this input's table. No stream of a later table of the same name equals an earlier one. */
    boolean readsTable(TableEntry entry) {
        List<TableEntry.Stream> streams = table.getStreams();
        return entry.definition().schema().startsWith(table.getDefinition().schema())
                && (streams.isEmpty() || entry.streams().stream().findFirst().equals(Optional.of(streams.getFirst())));
    }

    boolean isUnused() {
        return readersByGroup.isEmpty() && partitionsByRegion.isEmpty();
    }

    /** Runs the timeouts. Call it once per heartbeat interval. */
    void poll() {
        long now = endpoint.monotonicNanos();
        if (now >= releaseNanos) {
            releaseUnusedInput();
        }
        updateObserverDelay(now);
        // A quarter of a short deadline is less than the age at which a distant region's commits usually arrive.
        long commitAgeNanos = Math.max(
                demand.overdueNanos(),
                Math.min(
                        demand.deadlineNanos() / 2,
                        endpoint.timeouts().heartbeatIntervalNanos() * COMMIT_AGE_HEARTBEAT_COUNT));
        for (PartitionInput partition : partitionsByRegion.values()) {
            dueFrontier = Math.max(dueFrontier, partition.getLiveSpans().takeLastSentBy(now - commitAgeNanos));
        }
        Map<PartitionInput, Long> neededFrom = findMinimums(TableReader::getNeededFrom);
        partitionsByRegion
                .values()
                .forEach(partition ->
                        partition.poll(now, neededFrom.getOrDefault(partition, Timestamps.BEGINNING), dueFrontier));
        readersByGroup.keySet().forEach(ReaderGroup::reportChanges);
        startFetches();
    }

    /** A node that is slow to read its input would blame the members, and then get each row from several of them. */
    private void updateObserverDelay(long nowNanos) {
        long pollDelayNanos =
                Math.max(0, nowNanos - lastPollNanos - endpoint.timeouts().heartbeatIntervalNanos());
        lastPollNanos = nowNanos;
        observerDelayNanos = Math.min(
                demand.deadlineNanos() / 2,
                observerDelayNanos * 3 / 4
                        + pollDelayNanos
                        + endpoint.scheduler().getNetworkLagNanos());
        demand = demand.withObserverDelay(observerDelayNanos);
        partitionsByRegion.values().forEach(partition -> partition.getLinks().setDemand(demand));
    }

    private PartitionInput createPartition(String region) {
        PartitionInput partition = new PartitionInput(
                endpoint,
                new PartitionId(table.getDefinition().name(), region),
                table,
                demand,
                resources.memory(),
                () -> {
                    changedRegions.add(region);
                    changeReporter.scheduleRun();
                });
        endpoint.scheduler()
                .execute(() -> partition.poll(endpoint.monotonicNanos(), Timestamps.BEGINNING, dueFrontier));
        return partition;
    }

    private ReaderGroup createGroup(ScanScope scope) {
        Map<String, StreamSet> streamsByRegion = new TreeMap<>();
        scope.streams()
                .forEach(stream -> streamsByRegion
                        .computeIfAbsent(stream.region(), _ -> new StreamSet())
                        .set(table.findIndex(stream)));
        Map<PartitionInput, StreamSet> streamsByPartition = new LinkedHashMap<>();
        streamsByRegion.forEach((region, streams) ->
                streamsByPartition.put(partitionsByRegion.computeIfAbsent(region, this::createPartition), streams));
        return new ReaderGroup(endpoint, scope, streamsByPartition);
    }

    /** Returns the smallest value among the readers of each partition that has any. */
    private Map<PartitionInput, Long> findMinimums(ToLongFunction<TableReader> valueGetter) {
        Map<PartitionInput, Long> minimums = new LinkedHashMap<>();
        readersByGroup.forEach((group, readers) -> {
            long minimum = Long.MAX_VALUE;
            for (TableReader reader : readers) {
                minimum = Math.min(minimum, valueGetter.applyAsLong(reader));
            }
            for (PartitionReader partition : group.getPartitions()) {
                minimums.merge(partition.getInput(), minimum, Math::min);
            }
        });
        return minimums;
    }

    private List<ScanScope> listScopes() {
        return readersByGroup.values().stream()
                .flatMap(List::stream)
                .map(TableReader::getScope)
                .toList();
    }

    private void releaseUnusedInput() {
        releaseNanos = Long.MAX_VALUE;
        List<PartitionInput> unusedPartitions = partitionsByRegion.values().stream()
                .filter(partition -> partition.getReaders().isEmpty())
                .toList();
        partitionsByRegion.values().removeAll(unusedPartitions);
        unusedPartitions.forEach(PartitionInput::close);
        if (!readersByGroup.isEmpty()) {
            List<ScanScope> scopes = listScopes();
            updateDemand(
                    scopes, uniteSelections(scopes).contains(demand.version().selection()));
        }
    }

    private void updateDemand(List<ScanScope> scopes, boolean keepsSelection) {
        demand = createDemand(
                keepsSelection
                        ? demand.version()
                        : new SelectionVersion(demand.version().number() + 1, uniteSelections(scopes)),
                scopes);
        partitionsByRegion.values().forEach(partition -> partition.getLinks().setDemand(demand));
    }

    private InputDemand createDemand(SelectionVersion version, List<ScanScope> scopes) {
        long deadlineNanos =
                scopes.stream().mapToLong(ScanScope::deadlineNanos).min().orElseThrow();
        // A long bound must not delay a failover, since stable output waits for it too.
        long overdueNanos = Math.min(deadlineNanos / 4, 2 * endpoint.timeouts().failureTimeoutNanos());
        return new InputDemand(
                version,
                deadlineNanos,
                scopes.getFirst().isUrgent(),
                scopes.getFirst().needsPromptChanges(),
                overdueNanos,
                observerDelayNanos);
    }

    /** Adds the stream column, by which a read takes some streams from a block. */
    private static Selection uniteSelections(List<ScanScope> scopes) {
        Selection union = Selection.uniteSelections(
                scopes.stream().map(ScanScope::selection).toList());
        int streamColumn = scopes.getFirst().table().definition().streamColumn();
        return streamColumn < 0
                ? union
                : new Selection(
                        null,
                        Stream.concat(union.columns().stream(), Stream.of(streamColumn))
                                .toList(),
                        union.filter());
    }

    private void reportChange() {
        for (TableReader reader : List.copyOf(waitingReaders)) {
            if (!reader.completeReads()) {
                waitingReaders.remove(reader);
            }
        }
        readersByGroup.keySet().forEach(ReaderGroup::reportChanges);
        for (String region : changedRegions) {
            PartitionInput partition = partitionsByRegion.get(region);
            if (partition != null) {
                startFetches(partition);
            }
        }
        changedRegions.clear();
    }

    private void startFetches() {
        partitionsByRegion.values().forEach(this::startFetches);
    }

    private void startFetches(PartitionInput partition) {
        partition.getFetches().startFetches(demand, resources.memory().computeFetchBytes(partitionsByRegion.size()));
    }
}
