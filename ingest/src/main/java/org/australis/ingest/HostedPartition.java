package org.australis.ingest;

import java.io.UncheckedIOException;
import java.util.HashSet;
import java.util.Set;
import org.australis.catalog.Catalog;
import org.australis.catalog.metadata.PartitionEntry;
import org.australis.catalog.metadata.PartitionId;
import org.australis.catalog.metadata.TableEntry;
import org.australis.catalog.placement.RegionTopology;
import org.australis.core.AustralisException;
import org.australis.core.schema.ClockSkew;
import org.australis.core.schema.TableDefinition;
import org.australis.core.time.Timestamps;
import org.australis.ingest.admission.ClockGuard;
import org.australis.ingest.admission.Sequencer;
import org.australis.ingest.admission.SourceGateway;
import org.australis.ingest.admission.SpaceGuard;
import org.australis.ingest.log.ChunkUpgrader;
import org.australis.ingest.log.LogEntry;
import org.australis.ingest.log.LogScrubber;
import org.australis.ingest.log.RowTimeSearch;
import org.australis.ingest.replication.EpochGuard;
import org.australis.ingest.replication.Member;
import org.australis.ingest.replication.Primary;
import org.australis.ingest.replication.TransferMemory;
import org.australis.ingest.store.DiskSpace;
import org.australis.ingest.store.PartitionStore;
import org.australis.ingest.streams.CatalogReconciler;
import org.australis.ingest.streams.PauseFiller;
import org.australis.ingest.streams.StreamCoordinator;
import org.australis.protocol.admin.ClusterStatus;
import org.australis.transport.Endpoint;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Assembles one node's copy of a partition, and runs its periodic work. */
final class HostedPartition implements Member.Listener {
    private static final Logger LOG = LoggerFactory.getLogger(HostedPartition.class);
    private static final long MAINTENANCE_PERIOD_NANOS = 2 * Timestamps.SECOND;

    /** Checkpoints and the trim limit always trail the retention by less. */
    private static final long MIN_HOLD_NANOS = 60 * Timestamps.SECOND;

    private final Endpoint endpoint;
    private final Catalog catalog;

    private final PartitionStore store;
    private final LogScrubber scrubber;
    private final ChunkUpgrader upgrader;
    private final Member member;
    private final SpaceGuard spaceGuard;
    private final Sequencer sequencer;
    private final SourceGateway gateway;
    private final StreamCoordinator coordinator;
    private final CatalogReconciler reconciler;
    private final PauseFiller pauseFiller;

    private final String directory;
    private final Set<RetainedCopy> trimBlockers = new HashSet<>();
    private ClockSkew clockSkew;
    private long retentionNanos;
    private TrimLimit trimLimit;
    private RetentionHorizon retentionHorizon;
    private long tableVersion;
    private long nextMaintenanceNanos;
    private ClusterStatus.@Nullable TrimHold trimHold;

    HostedPartition(
            Endpoint endpoint,
            Catalog catalog,
            RegionTopology topology,
            EpochGuard epochGuard,
            TransferMemory transferMemory,
            TableDefinition table,
            PartitionEntry entry,
            String directory,
            PartitionStore store) {
        this.endpoint = endpoint;
        this.catalog = catalog;
        this.directory = directory;

        this.store = store;
        scrubber = new LogScrubber(endpoint.environment(), store.getLog());
        upgrader = new ChunkUpgrader(endpoint.environment(), store.getLog(), directory);
        member = new Member(endpoint, catalog, topology, epochGuard, transferMemory, store, directory, entry, this);
        spaceGuard = new SpaceGuard(endpoint, catalog, member);
        sequencer = new Sequencer(member, spaceGuard);
        ClockGuard clockGuard = new ClockGuard(member, endpoint.environment().clock(), () -> clockSkew);
        gateway = new SourceGateway(endpoint.environment(), catalog, member, sequencer, clockGuard);
        coordinator = new StreamCoordinator(member, gateway, clockGuard::getRefusedTime);
        reconciler = new CatalogReconciler(endpoint, catalog, member);
        pauseFiller = new PauseFiller(endpoint, catalog, member);
        clockSkew = ClockSkew.fromTable(table);
        applyRetention(table);
        adoptTable();
    }

    Member getMember() {
        return member;
    }

    String getDirectory() {
        return directory;
    }

    /** No row is trimmed while this set has an element. */
    Set<RetainedCopy> getTrimBlockers() {
        return trimBlockers;
    }

    /** Returns null unless the log keeps chunks that the retention has long passed. */
    ClusterStatus.@Nullable TrimHold findTrimHold() {
        return trimHold;
    }

    SourceGateway getGateway() {
        return gateway;
    }

    StreamCoordinator getCoordinator() {
        return coordinator;
    }

    /** Returns null until the copy has streams, so that a consumer turns to another member. */
    @Nullable
    PartitionView findView() {
        return member.isReadable() ? findStoredView() : null;
    }

    /** Returns the copy even while it cannot be read, or null until it has streams. */
    @Nullable
    PartitionView findStoredView() {
        return store.getView().getStreams().isEmpty() ? null : store.getView();
    }

    void poll() {
        try {
            if (endpoint.monotonicNanos() >= nextMaintenanceNanos) {
                nextMaintenanceNanos = endpoint.monotonicNanos() + MAINTENANCE_PERIOD_NANOS;
                runMaintenance();
            }
            pauseFiller.updateDemand();
            member.poll();
            spaceGuard.poll();
            if (member.isHistoryComplete()) {
                store.getView().analyzeGaps();
            }
            scrubber.poll();
            // A current member has a durable checkpoint that no longer needs the PauseMigration.
            if (member.getDiskSpace() == DiskSpace.AMPLE && member.isCurrent()) {
                upgrader.poll(store.getCommitted().getOutline());
            }
            gateway.updateIsolation();
            gateway.recordSourceFrames();
            gateway.resumeBacklog();
            Primary primary = member.getPrimary();
            if (primary != null) {
                sealDamagedChunk(primary);
                reconciler.poll(primary);
                pauseFiller.poll(primary);
            }
        } catch (UncheckedIOException | AustralisException exception) {
            LOG.warn(
                    "Storage error in ingest partition {}: {}",
                    member.getEntry().id(),
                    exception.getMessage());
        }
    }

    void close() {
        member.close();
        gateway.close();
    }

    @Override
    public void onCommit() {
        gateway.announceCommit(false);
    }

    @Override
    public void onRoleChange() {
        gateway.announceStatus();
    }

    /** A sole member has no peer to restore its last entries. In a sealed chunk, damage costs only the damaged entries. */
    private void sealDamagedChunk(Primary primary) {
        if (member.getEntry().members().size() == 1 && store.getLog().isActiveChunkDamaged()) {
            primary.append(new LogEntry.TermStart(primary.getTerm()));
        }
    }

    /** ALTER TABLE can add columns and change the options. */
    void adoptTable() {
        String name = member.getEntry().id().table();
        long version = catalog.getSnapshot().getEntryVersion(TableEntry.KIND, name);
        if (version != tableVersion && version != 0) {
            tableVersion = version;
            TableDefinition table =
                    catalog.getSnapshot().get(TableEntry.KIND, name).definition();
            store.applyTable(table);
            clockSkew = ClockSkew.fromTable(table);
            if (table.resolveRetentionNanos() != retentionNanos) {
                applyRetention(table);
            }
        }
    }

    /** Starts the horizon again, as a restart does, which can only delay expiry. */
    private void applyRetention(TableDefinition table) {
        retentionNanos = table.resolveRetentionNanos();
        retentionHorizon = new RetentionHorizon(endpoint.environment().clock(), retentionNanos);
        trimLimit = new TrimLimit(endpoint, catalog, table.name(), retentionNanos);
    }

    private void runMaintenance() {
        gateway.announceCommit(true);
        long expiredBefore = retentionHorizon.advanceHorizon(
                store.getCommitted().computeCompleteTime(),
                member.getClocks().getMedianTime(),
                Timestamps.BEGINNING,
                (span, callback) -> RowTimeSearch.findRowTime(store.getLog(), span, callback));
        long limit = trimLimit.requestLimit(store.getLog(), expiredBefore);
        long retentionStart = Math.min(store.getView().getConsumerFloor(), Math.min(expiredBefore, limit));
        member.setRetentionStart(retentionStart);
        store.checkpointAndTrim(trimBlockers.isEmpty() ? retentionStart : Timestamps.BEGINNING);
        store.removeDamagedEntries();
        trimHold = describeTrimHold(Timestamps.subtract(expiredBefore, MIN_HOLD_NANOS), limit);
    }

    private ClusterStatus.@Nullable TrimHold describeTrimHold(long overdueBefore, long limit) {
        long overdueEnd = store.getLog().findTrimmableEnd(overdueBefore);
        String holder;
        if (store.getView().getConsumerFloor() < overdueEnd) {
            holder = "query " + store.getView().getFloorHolder();
        } else if (limit < overdueEnd) {
            holder = "the slowest stream";
        } else if (!trimBlockers.isEmpty() && overdueEnd != Timestamps.BEGINNING) {
            holder = "a backup";
        } else {
            return null;
        }
        PartitionId id = member.getEntry().id();
        return new ClusterStatus.TrimHold(id.table(), id.region(), holder);
    }
}
