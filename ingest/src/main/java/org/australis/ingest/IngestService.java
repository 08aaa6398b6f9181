package org.australis.ingest;

import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.australis.catalog.Catalog;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.metadata.DroppedTableEntry;
import org.australis.catalog.metadata.PartitionEntry;
import org.australis.catalog.metadata.PartitionId;
import org.australis.catalog.metadata.TableEntry;
import org.australis.catalog.metadata.TableIdentityEntry;
import org.australis.catalog.placement.RegionTopology;
import org.australis.catalog.security.SiteAuthorizer;
import org.australis.core.AustralisException;
import org.australis.core.io.Futures;
import org.australis.core.io.Scheduler;
import org.australis.core.schema.TableDefinition;
import org.australis.ingest.admission.FallbackReceiverHost;
import org.australis.ingest.admission.SourceAcceptor;
import org.australis.ingest.admission.SourceGateway;
import org.australis.ingest.log.UnprovenChunks;
import org.australis.ingest.replication.DiskProbe;
import org.australis.ingest.replication.EntryChecksums;
import org.australis.ingest.replication.EpochGuard;
import org.australis.ingest.replication.Member;
import org.australis.ingest.replication.PeerAcceptor;
import org.australis.ingest.replication.Probes;
import org.australis.ingest.replication.RestoredLogCheck;
import org.australis.ingest.replication.TransferMemory;
import org.australis.ingest.store.PartitionStore;
import org.australis.ingest.streams.StreamCoordinator;
import org.australis.ingest.streams.StreamMethods;
import org.australis.protocol.admin.ClusterStatus;
import org.australis.protocol.source.LogPosition;
import org.australis.protocol.source.MemberMessage;
import org.australis.protocol.source.Term;
import org.australis.transport.Endpoint;
import org.australis.transport.rpc.Rpc;
import org.australis.transport.session.Service;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The ingest members of one node. It opens and deletes copies as the replica sets change, and routes requests to them. */
public final class IngestService implements LocalPartitions {
    private static final Logger LOG = LoggerFactory.getLogger(IngestService.class);

    private final Endpoint endpoint;
    private final Catalog catalog;
    private final RegionTopology topology;
    private final long maxChunkBytes;
    private final EpochGuard epochGuard;
    private final TransferMemory transferMemory;
    private final CopyDirectories directories;
    private final DiskProbe diskProbe;
    private final FallbackReceiverHost fallbackReceivers;
    private final Map<PartitionId, HostedPartition> partitions = new LinkedHashMap<>();
    /** The latest entry that the catalog or a peer has reported, for each partition whose table is known. */
    private final Map<PartitionId, PartitionEntry> entries = new HashMap<>();

    /** The entries of the partitions that could not be opened, as on a full disk. */
    private final Map<PartitionId, PartitionEntry> unopenedEntries = new HashMap<>();

    /** The restored copies that are not open yet, because their logs are being checked. */
    private final Map<PartitionId, RestoredLogCheck> logChecks = new HashMap<>();

    /** The last drop of each table whose copies this process has deleted. */
    private final Map<String, DroppedTableEntry> appliedDrops = new HashMap<>();

    private final Router router = new Router();
    private final DiskForecast diskForecast = new DiskForecast();
    private Scheduler.@Nullable Timer pollTimer;

    public IngestService(Endpoint endpoint, Catalog catalog, RegionTopology topology) {
        this(endpoint, catalog, topology, endpoint.capacities().chunkBytes());
    }

    /** {@code maxChunkBytes} is the size of a log file, which is the unit of trimming and of copying history. */
    public IngestService(Endpoint endpoint, Catalog catalog, RegionTopology topology, long maxChunkBytes) {
        this.endpoint = endpoint;
        this.catalog = catalog;
        this.topology = topology;
        this.maxChunkBytes = maxChunkBytes;
        epochGuard = new EpochGuard(endpoint.environment(), catalog);
        transferMemory = new TransferMemory(endpoint.capacities(), endpoint.heap());
        directories = new CopyDirectories(endpoint.environment());
        diskProbe = new DiskProbe(endpoint.environment());
        fallbackReceivers = new FallbackReceiverHost(endpoint, catalog, maxChunkBytes);
    }

    public void start() {
        endpoint.messenger().listen(Service.INGEST_REPLICATION, _ -> new PeerAcceptor(router, endpoint.capacities()));
        endpoint.messenger()
                .listen(
                        Service.SOURCE,
                        session -> new SourceAcceptor(router, new SiteAuthorizer(catalog, session.getPrincipal())));
        fallbackReceivers.start();
        Rpc rpc = endpoint.rpc();
        rpc.register(Probes.PROBE, this::handleProbe);
        rpc.register(
                StreamMethods.DESCRIBE,
                request -> coordinate(request.id(), coordinator -> coordinator.describe(request)));
        rpc.register(
                StreamMethods.GET_RETAINED_FROM,
                request -> coordinate(
                        request.id(),
                        coordinator -> coordinator.getRetainedFrom(
                                request, catalog.getSnapshot().getVersion())));
        rpc.register(StreamMethods.GET_PROGRESS, id -> coordinate(id, coordinator -> coordinator.getProgress(id)));
        rpc.register(StreamMethods.GET_BOUNDARIES, id -> coordinate(id, StreamCoordinator::getBoundaries));
        rpc.register(
                StreamMethods.LIST_CLOSED,
                request -> coordinate(request.id(), coordinator -> coordinator.listClosedStreams(request)));
        rpc.register(
                StreamMethods.FENCE,
                request -> coordinate(request.id(), coordinator -> coordinator.commitFence(request)));

        rpc.register(
                StreamMethods.PROBE_FENCE,
                request -> coordinate(request.id(), coordinator -> coordinator.probeFence(request)));
        rpc.register(
                StreamMethods.LIST_HOLES,
                request -> coordinate(request.id(), coordinator -> coordinator.listHoles(request)));
        rpc.register(
                StreamMethods.ABANDON_HOLES,
                holes -> coordinate(holes.id(), coordinator -> coordinator.abandonHoles(holes)));
        rpc.register(
                StreamMethods.GET_STATE_VERSION,
                request -> coordinate(
                        request.id(),
                        coordinator -> coordinator.getStateVersion(
                                request, !catalog.describeRestoreHold().isEmpty())));
        rpc.register(
                StreamMethods.CHANGE_STATE,
                request -> coordinate(request.id(), coordinator -> coordinator.changeState(request)));
        rpc.register(EntryChecksums.FETCH, this::readChecksums);
        rpc.register(StreamMethods.STOP_LOG_CHECK, id -> {
            RestoredLogCheck check = logChecks.get(id);
            if (check != null) {
                check.stopWaiting();
            }
            return CompletableFuture.completedFuture(check != null);
        });
        rpc.register(StreamMethods.FORCE_TRUST, id -> {
            getPartition(id).getMember().forceTrust();
            return CompletableFuture.completedFuture(true);
        });
        catalog.addListener(this::learnEntries);
        learnEntries(catalog.getSnapshot());
        epochGuard.fetchEpochs();
    }

    @Override
    public @Nullable PartitionView findPartition(PartitionId id) {
        HostedPartition partition = partitions.get(id);
        PartitionView view = partition == null ? null : partition.findView();
        return view != null ? view : fallbackReceivers.findView(id);
    }

    @Override
    public @Nullable PartitionView findStoredPartition(PartitionId id) {
        HostedPartition partition = partitions.get(id);
        return partition == null ? null : partition.findStoredView();
    }

    @Override
    public boolean isHistoryComplete(PartitionId id) {
        Member member = findMember(id);
        return member != null
                && member.isHistoryComplete()
                && member.getStore().getView().hasAnalyzedGaps();
    }

    /** Returns this node's part in a partition, or null if it holds no copy. */
    public @Nullable Member findMember(PartitionId id) {
        HostedPartition partition = partitions.get(id);
        return partition == null ? null : partition.getMember();
    }

    /** Returns the entries of the partitions of which this node is a {@linkplain Member#isCurrent current} member. */
    public List<PartitionEntry> listCurrentPartitions() {
        return partitions.values().stream()
                .map(HostedPartition::getMember)
                .filter(Member::isCurrent)
                .map(Member::getEntry)
                .toList();
    }

    /** Returns the partitions whose copy on this node may have lost acknowledged entries to damage. */
    public List<PartitionId> listUnrepairedPartitions() {
        return partitions.values().stream()
                .map(HostedPartition::getMember)
                .filter(member -> !member.getStore().getUnrepairedFiles().isEmpty())
                .map(member -> member.getEntry().id())
                .toList();
    }

    /** Suspends the trimming of each copy on this node. */
    public List<RetainedCopy> retainCopies() {
        return partitions.values().stream()
                .map(partition ->
                        new RetainedCopy(partition, endpoint.name(), () -> partitions.containsValue(partition)))
                .toList();
    }

    private void deleteDroppedCopies(DroppedTableEntry drop) {
        if (drop.equals(appliedDrops.put(drop.table(), drop))) {
            return;
        }
        Predicate<PartitionId> isOfTable = id -> id.table().equals(drop.table());
        for (PartitionId id : partitions.keySet().stream().filter(isOfTable).toList()) {
            LOG.info("Deleting the copy of {}: its table is dropped", id);
            Objects.requireNonNull(partitions.remove(id)).close();
        }
        entries.keySet().removeIf(isOfTable);
        logChecks.entrySet().stream()
                .filter(check -> isOfTable.test(check.getKey()))
                .map(Map.Entry::getValue)
                .toList()
                .forEach(RestoredLogCheck::stopWaiting);
        directories.deleteEarlierCopies(drop.table(), PartitionEntry.computeFirstEpoch(drop.dropCount()));
    }

    /** Returns whether {@code entry} belongs to the table that this node's catalog has under its name. */
    private boolean isOfKnownTable(PartitionEntry entry) {
        CatalogSnapshot snapshot = catalog.getSnapshot();
        // Only a member decodes the table, which lists every stream.
        return snapshot.getEntryVersion(TableEntry.KIND, entry.id().table()) != 0
                && entry.getGeneration()
                        == DroppedTableEntry.resolveEntry(snapshot, entry.id().table())
                                .dropCount();
    }

    private void learnEntries(CatalogSnapshot snapshot) {
        snapshot.list(DroppedTableEntry.KIND).forEach(this::deleteDroppedCopies);
        snapshot.list(PartitionEntry.KIND).forEach(this::learnEntry);
        partitions.values().forEach(HostedPartition::adoptTable);
    }

    private PartitionEntry learnEntry(PartitionEntry entry) {
        PartitionId id = entry.id();
        PartitionEntry known = entries.get(id);
        if (isOfKnownTable(entry) && (known == null || entry.supersedes(known))) {
            entries.put(id, entry);
            boolean isNeeded = entry.members().contains(endpoint.name()) || directories.hasCopy(id);
            if (isNeeded && !partitions.containsKey(id) && !logChecks.containsKey(id)) {
                openPartition(
                        catalog.getSnapshot().get(TableEntry.KIND, id.table()).definition(), entry);
            }
        }
        Member member = findMember(id);
        if (member == null) {
            return entries.getOrDefault(id, entry);
        }
        member.learnEntry(entry);
        return member.getEntry();
    }

    private void openPartition(TableDefinition table, PartitionEntry entry) {
        try {
            String directory = directories.selectDirectory(entry, candidate -> readLastPosition(table, candidate));
            PartitionStore store = new PartitionStore(
                    endpoint.environment(),
                    directory,
                    table,
                    maxChunkBytes,
                    TableIdentityEntry.findCreationTime(catalog.getSnapshot(), table.name()) == 0);
            UnprovenChunks unprovenChunks =
                    store.getLog().findUnprovenChunks(store.getLogged().getOutline());
            if (!unprovenChunks.getChunks().isEmpty()) {
                startLogCheck(table, entry, store, unprovenChunks);
                return;
            }
            unprovenChunks.markChecked();
            partitions.put(
                    entry.id(),
                    new HostedPartition(
                            endpoint, catalog, topology, epochGuard, transferMemory, table, entry, directory, store));
        } catch (UncheckedIOException | AustralisException exception) {
            retryOpening(entry, exception);
            return;
        }
        Member member = Objects.requireNonNull(findMember(entry.id()));
        // A kill during the deletion of a released copy leaves a part of its files.
        if (!isReleased(member)) {
            member.getStore().getUnrepairedFiles().reportFiles();
        }
        if (pollTimer == null) {
            pollTimer = endpoint.scheduler()
                    .scheduleRepeatedly(endpoint.timeouts().heartbeatIntervalNanos(), this::pollPartitions);
        }
    }

    private void startLogCheck(
            TableDefinition table, PartitionEntry entry, PartitionStore store, UnprovenChunks unprovenChunks) {
        Supplier<PartitionEntry> latestEntry = () -> entries.getOrDefault(entry.id(), entry);
        RestoredLogCheck check = new RestoredLogCheck(endpoint, store, unprovenChunks, latestEntry);
        logChecks.put(entry.id(), check);
        Futures.addCallbacks(
                check.start().thenRun(() -> {
                    logChecks.remove(entry.id());
                    check.applyResult();
                }),
                _ -> {
                    if (isOfKnownTable(entry)) {
                        openPartition(table, latestEntry.get());
                    } else {
                        learnEntries(catalog.getSnapshot());
                    }
                },
                error -> retryOpening(latestEntry.get(), error));
    }

    private CompletableFuture<EntryChecksums> readChecksums(EntryChecksums.Request request) {
        RestoredLogCheck check = logChecks.get(request.id());
        if (check != null) {
            return EntryChecksums.read(check.getStore(), request, false);
        }
        return directories.hasCopy(request.id())
                ? EntryChecksums.read(getPartition(request.id()).getMember().getStore(), request, true)
                : CompletableFuture.completedFuture(EntryChecksums.EMPTY);
    }

    private void retryOpening(PartitionEntry entry, RuntimeException error) {
        LOG.error("Cannot open ingest partition {}: {}", entry.id(), error.getMessage());
        // The next report of the entry tries again too.
        entries.remove(entry.id());
        scheduleOpening(entry);
    }

    private LogPosition readLastPosition(TableDefinition table, String directory) {
        PartitionStore store = new PartitionStore(endpoint.environment(), directory, table, maxChunkBytes);
        store.close();
        return store.getLogged().getLastPosition();
    }

    private void scheduleOpening(PartitionEntry entry) {
        if (!unopenedEntries.containsKey(entry.id())) {
            endpoint.scheduler()
                    .schedule(
                            endpoint.timeouts().sessionTimeoutNanos(),
                            () -> learnEntry(Objects.requireNonNull(unopenedEntries.remove(entry.id()))));
        }
        unopenedEntries.merge(entry.id(), entry, (known, reported) -> reported.supersedes(known) ? reported : known);
    }

    /** An entry that is no later than the log is outdated: the copy has lost its membership file, and the catalog copy is old. */
    private boolean isReleased(Member member) {
        return !member.getEntry().listHolders().contains(endpoint.name())
                && !member.isStandby()
                && member.getEntry().epoch()
                        > member.getStore().getLogged().getLastPosition().term().epoch();
    }

    private void pollPartitions() {
        diskForecast.recordUsableBytes(endpoint.monotonicNanos(), endpoint.storage()::getUsableBytes);
        for (HostedPartition partition : List.copyOf(partitions.values())) {
            PartitionEntry entry = partition.getMember().getEntry();
            if (!isReleased(partition.getMember())) {
                partition.poll();
                if (partition.getMember().isCurrent()) {
                    directories.deleteUnselectedDirectories(entry.id());
                }
                reopenIfDamaged(partition);
            } else {
                LOG.info("Deleting the copy of {}: the members {} have its history", entry.id(), entry.members());
                entries.put(entry.id(), entry);
                partitions.remove(entry.id());
                partition.close();
                directories.deleteCopy(entry.id());
            }
        }
    }

    /** Recovers as after a restart: the copy keeps its intact prefix, is no longer trusted, and gets the rest from a peer. */
    private void reopenIfDamaged(HostedPartition partition) {
        PartitionEntry entry = partition.getMember().getEntry();
        if (entry.members().size() > 1 && partition.getMember().getStore().hasDamagedTail()) {
            LOG.warn("Reopening the copy of {}: a read has found damage in its newest entries", entry.id());
            epochGuard.renewProcessId();
            entries.put(entry.id(), entry);
            partitions.remove(entry.id());
            partition.close();
            openPartition(
                    catalog.getSnapshot()
                            .get(TableEntry.KIND, entry.id().table())
                            .definition(),
                    entry);
        }
    }

    public ClusterStatus.DiskStatus describeDisk() {
        return new ClusterStatus.DiskStatus(
                endpoint.storage().getUsableBytes(),
                diskForecast.findSecondsUntilFull(),
                partitions.values().stream()
                        .flatMap(partition -> Stream.ofNullable(partition.findTrimHold()))
                        .toList());
    }

    /** See {@link DiskProbe#findProblem}. */
    public String findDiskProblem() {
        return diskProbe.findProblem();
    }

    /** Completes with whether this node's disk is not full, and completes a sync. */
    public CompletableFuture<Boolean> checkWritable() {
        return diskProbe.checkWritable();
    }

    private CompletableFuture<Probes.Status> handleProbe(Probes.Request request) {
        CompletableFuture<Probes.Status> status = describeCopy(request);
        Member member = findMember(request.id());
        return request.testDisk() && (member == null || !member.isMember())
                ? status.thenCombine(diskProbe.testDisk(), (value, isWorking) -> value.withDiskStalled(!isWorking))
                : status;
    }

    private CompletableFuture<Probes.Status> describeCopy(Probes.Request request) {
        PartitionEntry requested = request.entry();
        PartitionEntry latest = requested == null ? null : learnEntry(requested);
        if (requested != null && latest != null && latest.getGeneration() != requested.getGeneration()) {
            throw new AustralisException(
                    AustralisException.Code.UNAVAILABLE,
                    "node " + endpoint.name() + " has another table named "
                            + request.id().table());
        }
        Member member = findMember(request.id());
        if (member != null) {
            return member.handleProbe(request.promise());
        }
        if (latest != null && (!entries.containsKey(request.id()) || directories.hasCopy(request.id()))) {
            // This node cannot become a member yet. Its disk may hold the most complete log, so it must not appear
            // empty.
            throw new AustralisException(
                    AustralisException.Code.UNAVAILABLE, "node " + endpoint.name() + " has not opened " + request.id());
        }
        return CompletableFuture.completedFuture(Probes.Status.createWithoutCopy(
                latest,
                epochGuard.getProcessId(),
                latest != null && epochGuard.hasJoinedInThisProcess(endpoint.name(), latest),
                endpoint.storage().getUsableBytes()));
    }

    private <R> CompletableFuture<R> coordinate(
            PartitionId id, Function<StreamCoordinator, CompletableFuture<R>> call) {
        return CompletableFuture.completedFuture(getPartition(id).getCoordinator())
                .thenCompose(call)
                .exceptionallyCompose(error -> CompletableFuture.failedFuture(
                        error.getCause() instanceof UncheckedIOException exception
                                ? new AustralisException(
                                        AustralisException.Code.UNAVAILABLE,
                                        "node " + endpoint.name() + " cannot write: " + exception.getMessage(),
                                        exception)
                                : error));
    }

    private HostedPartition getPartition(PartitionId id) {
        HostedPartition partition = partitions.get(id);
        if (partition == null) {
            throw new AustralisException(
                    AustralisException.Code.UNAVAILABLE, "node " + endpoint.name() + " has no copy of " + id);
        }
        return partition;
    }

    private final class Router implements PeerAcceptor.Directory, SourceAcceptor.Directory {
        @Override
        public PartitionEntry learnEntry(PartitionEntry entry) {
            return IngestService.this.learnEntry(entry);
        }

        @Override
        public @Nullable Member findMember(PartitionId id) {
            return IngestService.this.findMember(id);
        }

        @Override
        public boolean hasCopy(PartitionId id) {
            return directories.hasCopy(id);
        }

        @Override
        public @Nullable SourceGateway findGateway(PartitionId id) {
            HostedPartition partition = partitions.get(id);
            return partition == null ? null : partition.getGateway();
        }

        @Override
        public MemberMessage.@Nullable Status findRedirection(PartitionId id) {
            PartitionEntry entry = entries.get(id);
            return entry == null
                    ? null
                    : new MemberMessage.Status(
                            entry.epoch(), entry.listReceivers(catalog.getSnapshot()), Term.NONE, Term.NONE, false);
        }
    }
}
