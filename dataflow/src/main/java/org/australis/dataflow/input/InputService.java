package org.australis.dataflow.input;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.australis.catalog.Catalog;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.metadata.PartitionEntry;
import org.australis.catalog.metadata.PartitionId;
import org.australis.catalog.metadata.TableEntry;
import org.australis.catalog.placement.ScanMembers;
import org.australis.core.io.Scheduler;
import org.australis.core.schema.TableDefinition;
import org.australis.core.selection.Selection;
import org.australis.core.time.TimeGrid;
import org.australis.dataflow.deployment.DeployedQuery;
import org.australis.dataflow.input.committed.CommittedInput;
import org.australis.ingest.log.StreamSet;
import org.australis.transport.Endpoint;
import org.jspecify.annotations.Nullable;

/** The reading end of the input protocol on one node. */
public final class InputService implements InputProvider {
    /** Beyond this many for a table, further scans share one set of sessions. */
    private static final int MAX_SELECTION_COUNT = 6;

    /**
     * What the scans that share their sessions have in common. Urgent sessions go to every member. The union of selections that constrain
     * different columns could have the rows of one with the columns of the other, and each scan would have to filter all of that.
     *
     * @param isolation null unless the scans must share no fetch with a different one
     */
    private record TableKey(
            String table,
            boolean isUrgent,
            boolean needsPromptChanges,
            List<Integer> constrainedColumns,
            @Nullable Isolation isolation) {}

    private record Isolation(Selection selection, List<TableEntry.Stream> streams) {}

    private static final ScanReader.Listener IGNORING_LISTENER = new ScanReader.Listener() {
        @Override
        public void onLiveSpan(StreamSet streams, long from, long to, long originNanos) {}

        @Override
        public void onChange() {}
    };

    private final Endpoint endpoint;
    private final MemberDirectory directory;
    private final CommittedInput committedInput;
    private final BufferMemory memory;

    private final Map<TableKey, TableInput> tables = new LinkedHashMap<>();
    /** The inputs of dropped tables, until they have closed their sessions. */
    private final List<TableInput> droppedTables = new ArrayList<>();

    private Scheduler.@Nullable Timer pollTimer;

    InputService(Endpoint endpoint, MemberDirectory directory) {
        this(endpoint, directory, new BufferMemory(endpoint.environment()));
    }

    private InputService(Endpoint endpoint, MemberDirectory directory, BufferMemory memory) {
        this.endpoint = endpoint;
        this.directory = directory;
        this.memory = memory;
        committedInput = new CommittedInput(
                endpoint,
                partition -> directory.listCandidates(partition, endpoint.name().hashCode()),
                memory.getSpillMemory());
    }

    /** Creates a service whose owner passes each change of {@code catalog} to {@link #applyCatalog}. */
    public InputService(Endpoint endpoint, Catalog catalog) {
        this(endpoint, (partition, queryId) -> listCandidates(endpoint, catalog.getSnapshot(), partition, queryId));
    }

    @Override
    public ScanReader openReader(DeployedQuery query, int scan, ScanReader.Listener listener) {
        return openReader(ScanScope.describeScan(endpoint, query, scan), listener);
    }

    ScanReader openReader(ScanScope scope, ScanReader.Listener listener) {
        return openReader(findKey(scope), scope, listener);
    }

    private ScanReader openIsolatedReader(ScanScope scope) {
        return openReader(
                new TableKey(
                        scope.table().definition().name(),
                        false,
                        false,
                        List.of(),
                        new Isolation(scope.selection(), scope.streams())),
                scope,
                IGNORING_LISTENER);
    }

    private ScanReader openReader(TableKey key, ScanScope scope, ScanReader.Listener listener) {
        if (pollTimer == null) {
            pollTimer =
                    endpoint.scheduler().scheduleRepeatedly(endpoint.timeouts().heartbeatIntervalNanos(), this::poll);
        }
        return tables.computeIfAbsent(
                        key,
                        _ -> new TableInput(
                                endpoint,
                                directory,
                                new InputResources(
                                        memory,
                                        new TimeGrid(ScanReader.computeStepWidth(endpoint.timeouts()), 0),
                                        key.isolation() == null ? this::openIsolatedReader : null),
                                scope))
                .openReader(scope, listener);
    }

    public void applyCatalog(CatalogSnapshot snapshot) {
        tables.entrySet().removeIf(keyedInput -> {
            TableInput input = keyedInput.getValue();
            TableEntry entry =
                    snapshot.find(TableEntry.KIND, keyedInput.getKey().table());
            if (entry == null || !input.readsTable(entry)) {
                droppedTables.add(input);
                return true;
            }
            input.applyTable(entry);
            input.updateCandidates();
            return false;
        });
    }

    /**
     * Returns a service with sessions of its own, which shares the memory of this one. It reads only the partitions and members of the
     * regions that pass {@code regionFilter}. {@link #applyCatalog} applies a change of the filter.
     */
    public InputService restrictToRegions(Predicate<String> regionFilter) {
        return new InputService(
                endpoint,
                (partition, queryId) -> directory.listCandidates(partition, queryId).stream()
                        .filter(node -> regionFilter.test(partition.region())
                                && regionFilter.test(endpoint.config().findRegion(node)))
                        .toList(),
                memory);
    }

    public CommittedInput getCommittedInput() {
        return committedInput;
    }

    public InputStatistics getStatistics() {
        return memory.getStatistics();
    }

    private TableKey findKey(ScanScope scope) {
        TableDefinition table = scope.table().definition();
        TableKey key = new TableKey(
                table.name(),
                scope.isUrgent(),
                scope.needsPromptChanges(),
                scope.selection().filter().listConstrainedColumns().stream()
                        .filter(column -> column != table.streamColumn() && column != table.siteColumn())
                        .toList(),
                null);
        return tables.containsKey(key)
                        || tables.keySet().stream()
                                        .filter(other ->
                                                other.table().equals(table.name()) && other.isolation() == null)
                                        .count()
                                < MAX_SELECTION_COUNT
                ? key
                : new TableKey(table.name(), scope.isUrgent(), scope.needsPromptChanges(), List.of(), null);
    }

    private void poll() {
        tables.values().forEach(TableInput::poll);
        tables.values().removeIf(TableInput::isUnused);
        droppedTables.forEach(TableInput::poll);
        droppedTables.removeIf(TableInput::isUnused);
        memory.evictExpiredBlocks();
        if (tables.isEmpty() && droppedTables.isEmpty() && pollTimer != null) {
            pollTimer.cancel();
            pollTimer = null;
        }
    }

    /** A standby serves only its own region. */
    private static List<String> listCandidates(
            Endpoint endpoint, CatalogSnapshot snapshot, PartitionId id, long queryId) {
        PartitionEntry partition = snapshot.find(PartitionEntry.KIND, id.toString());
        if (partition == null) {
            return List.of();
        }
        List<String> candidates = new ArrayList<>(ScanMembers.listByPreference(endpoint.config(), partition, queryId));
        if (id.region().equals(endpoint.region())) {
            candidates.addAll(partition.listActiveStandbys(snapshot));
        }
        return candidates;
    }
}
