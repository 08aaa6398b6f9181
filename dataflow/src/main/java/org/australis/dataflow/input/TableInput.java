package org.australis.dataflow.input;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.australis.catalog.metadata.PartitionId;
import org.australis.catalog.metadata.TableEntry;
import org.australis.core.selection.Selection;
import org.australis.core.time.Timestamps;
import org.australis.transport.Endpoint;

/**
 * The readers of one table on a node, either all urgent or all not. They share one session per partition, whose selection is the
 * union of theirs.
 */
final class TableInput {
    private final Endpoint endpoint;
    private final MemberDirectory directory;
    private final InputResources resources;
    private final List<TableReader> readers = new ArrayList<>();
    private final Map<String, PartitionInput> partitionsByRegion = new TreeMap<>();
    private final CoalescedTask changeReporter;
    private final CoalescedTask fetchStarter;
    private TableStreams table;
    private InputDemand demand;
    private long dueFrontier = Timestamps.BEGINNING;

    /** When to release what only closed readers needed. Until then, a reader that replaces one of them finds it in place. */
    private long releaseNanos = Long.MAX_VALUE;

    TableInput(Endpoint endpoint, MemberDirectory directory, InputResources resources, ScanScope firstScope) {
        this.endpoint = endpoint;
        this.directory = directory;
        this.resources = resources;
        table = new TableStreams(firstScope.table());
        demand = createDemand(new SelectionVersion(0, uniteSelections(List.of(firstScope))), List.of(firstScope));
        fetchStarter = new CoalescedTask(endpoint.scheduler(), this::startFetches);
        changeReporter = new CoalescedTask(endpoint.scheduler(), this::reportChange);
    }

    ScanReader openReader(ScanScope scope, ScanReader.Listener listener) {
        applyTable(scope.table());
        updateDemand(
                Stream.concat(readers.stream().map(TableReader::getScope), Stream.of(scope))
                        .toList(),
                demand.version().selection().contains(scope.selection()));
        Map<String, BitSet> streamsByRegion = new TreeMap<>();
        scope.streams()
                .forEach(stream -> streamsByRegion
                        .computeIfAbsent(stream.region(), _ -> new BitSet())
                        .set(table.findIndex(stream)));
        List<PartitionReader> partitionReaders = new ArrayList<>();
        streamsByRegion.forEach((region, streams) -> partitionReaders.add(openPartitionReader(
                partitionsByRegion.computeIfAbsent(region, this::createPartition), scope, streams, listener)));
        readers.add(new TableReader(
                endpoint.environment().clock(),
                this,
                scope,
                partitionReaders,
                demand.version().number(),
                resources,
                listener));
        changeReporter.scheduleRun();
        return readers.getLast();
    }

    void removeReader(TableReader reader) {
        readers.remove(reader);
        releaseNanos = Math.min(
                releaseNanos, endpoint.monotonicNanos() + endpoint.timeouts().sessionTimeoutNanos());
    }

    void applyTable(TableEntry entry) {
        if (entry.streams().size() > table.getStreams().size()) {
            table = new TableStreams(entry);
            partitionsByRegion.values().forEach(partition -> partition.applyTable(table));
        }
    }

    /** Reads the members of each partition again. */
    void updateCandidates() {
        partitionsByRegion.values().forEach(this::updateCandidates);
    }

    void scheduleFetches() {
        fetchStarter.scheduleRun();
    }

    boolean isUnused() {
        return readers.isEmpty() && partitionsByRegion.isEmpty();
    }

    /** Runs the timeouts. Call it once per heartbeat interval. */
    void poll() {
        long now = endpoint.monotonicNanos();
        if (now >= releaseNanos) {
            releaseUnusedInput();
        }
        for (PartitionInput partition : partitionsByRegion.values()) {
            dueFrontier = Math.max(dueFrontier, partition.getLiveSpans().findLastSentBy(now - demand.overdueNanos()));
        }
        partitionsByRegion.values().forEach(partition -> partition.poll(now, dueFrontier));
        startFetches();
    }

    private PartitionInput createPartition(String region) {
        PartitionInput partition = new PartitionInput(
                endpoint,
                new PartitionId(table.getDefinition().name(), region),
                table,
                demand,
                resources.memory(),
                changeReporter::scheduleRun);
        endpoint.scheduler().execute(() -> partition.poll(endpoint.monotonicNanos(), dueFrontier));
        return partition;
    }

    private PartitionReader openPartitionReader(
            PartitionInput partition, ScanScope scope, BitSet streams, ScanReader.Listener listener) {
        PartitionReader reader =
                new PartitionReader(endpoint.environment().clock(), scope, partition, streams, listener);
        partition.addReader(reader);
        updateCandidates(partition);
        List<LiveSpans.Entry> recentSpans = partition.getLiveSpans().listEntries();
        endpoint.scheduler().execute(() -> {
            if (partition.getReaders().contains(reader)) {
                recentSpans.forEach(entry -> reader.replayLiveSpan(entry.span(), entry.originNanos()));
            }
        });
        return reader;
    }

    /** The chains of a query prefer the same member, which then encodes equal selections once. */
    private void updateCandidates(PartitionInput partition) {
        partition.getReaders().stream()
                .mapToLong(PartitionReader::getQueryId)
                .min()
                .ifPresent(queryId ->
                        partition.getLinks().setCandidates(directory.listCandidates(partition.getId(), queryId)));
    }

    private void releaseUnusedInput() {
        releaseNanos = Long.MAX_VALUE;
        List<PartitionInput> unusedPartitions = partitionsByRegion.values().stream()
                .filter(partition -> partition.getReaders().isEmpty())
                .toList();
        partitionsByRegion.values().removeAll(unusedPartitions);
        unusedPartitions.forEach(PartitionInput::close);
        if (!readers.isEmpty()) {
            List<ScanScope> scopes = readers.stream().map(TableReader::getScope).toList();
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
        return new InputDemand(version, deadlineNanos, scopes.getFirst().isUrgent(), overdueNanos);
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
        List.copyOf(readers).forEach(TableReader::completeReads);
        readers.forEach(TableReader::reportChange);
        startFetches();
    }

    private void startFetches() {
        for (PartitionInput partition : partitionsByRegion.values()) {
            partition
                    .getFetches()
                    .startFetches(demand, resources.memory().computeFetchBytes(partitionsByRegion.size()));
        }
    }
}
