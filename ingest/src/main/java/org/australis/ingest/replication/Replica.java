package org.australis.ingest.replication;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.australis.catalog.Catalog;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.Transaction;
import org.australis.catalog.metadata.PartitionEntry;
import org.australis.catalog.placement.RegionTopology;
import org.australis.core.batch.Batch;
import org.australis.core.storage.FileFormat;
import org.australis.core.storage.FileFormats;
import org.australis.core.storage.RecordFile;
import org.australis.core.storage.RestoreMarkers;
import org.australis.core.storage.SnapshotFile;
import org.australis.core.wire.Json;
import org.australis.ingest.PartitionView;
import org.australis.ingest.log.EncodedEntry;
import org.australis.ingest.log.RecordBlock;
import org.australis.ingest.store.DiskSpace;
import org.australis.ingest.store.PartitionStore;
import org.australis.protocol.source.LogOutline;
import org.australis.protocol.source.LogPosition;
import org.australis.protocol.source.Term;
import org.australis.transport.Endpoint;
import org.australis.transport.session.Session;
import org.jspecify.annotations.Nullable;

/** The state that the roles of one copy share, and the durable part of it. */
final class Replica {
    private static final FileFormat FORMAT = FileFormats.INGEST_MEMBERSHIP;
    private static final RestoreState NO_RESTORE = new RestoreState(List.of(), false);

    /**
     * The content of the membership file.
     *
     * @param confirmationNeeded the copy has lost committed entries, so it may also have lost a seal
     * @param trimmedEndIndex the retention has passed the entries before it; null until a holder has trimmed
     * @param restoreState null until the copy has seen a restore
     */
    record Membership(
            PartitionEntry entry,
            Term promisedTerm,
            boolean confirmationNeeded,
            @Nullable Long trimmedEndIndex,
            @Nullable RestoreState restoreState) {}

    /**
     * What a copy knows about restores of its disk.
     *
     * @param markers the {@link RestoreMarkers} at its last opening
     * @param restored whether it is from a backup, and no other copy has shown since that the partition has lost nothing
     */
    record RestoreState(List<String> markers, boolean restored) {}

    /** What the roles ask of their owner. */
    interface Owner {
        /** A peer or the catalog has reported an entry, which may be old. */
        void learnEntry(PartitionEntry entry);

        /** Ends the current role if {@code term} is later than the promised one. The promise is not yet durable. */
        void promiseTerm(Term term);

        /** Becomes the primary in a new term, if this copy is trusted or {@code promisedTerm} was sealed for it. */
        void startTerm(Term promisedTerm);

        void commit(long index);
    }

    final Endpoint endpoint;
    final Catalog catalog;
    final RegionTopology topology;
    final PartitionStore store;
    final TransferMemory transferMemory;
    final Owner owner;
    /** Distinguishes this process from earlier ones, whose acknowledgements may have been lost with a disk. */
    final long incarnation;

    final MemberTimeouts timeouts;
    final SyncMonitor syncMonitor;

    private final EpochGuard epochGuard;
    private final SnapshotFile file;
    private final PositionMemory positionMemory;
    private CopyState copyState;
    private Membership membership;
    private long usableBytes = Long.MAX_VALUE;
    private boolean trusted;
    private boolean surveyComplete;
    private boolean logSyncMonitored;
    private long demandExpiryNanos = Long.MIN_VALUE;
    private long overrideExpiryNanos = Long.MIN_VALUE;
    private long overriddenEpoch;

    Replica(
            Endpoint endpoint,
            Catalog catalog,
            RegionTopology topology,
            EpochGuard epochGuard,
            TransferMemory transferMemory,
            PartitionStore store,
            String directory,
            PartitionEntry entry,
            Owner owner) {
        this.endpoint = endpoint;
        this.catalog = catalog;
        this.topology = topology;
        this.epochGuard = epochGuard;
        this.transferMemory = transferMemory;
        this.store = store;
        this.owner = owner;
        timeouts = new MemberTimeouts(endpoint.timeouts());
        syncMonitor = new SyncMonitor(timeouts.getStallNanos(), () -> endpoint.monotonicNanos() - getObserverNanos());
        incarnation = endpoint.environment().random().nextLong();
        String path = directory + "/membership";
        file = new SnapshotFile(endpoint.storage(), path, FORMAT, endpoint.scheduler());
        byte[] stored = PartitionStore.readSnapshot(
                file, damage -> RecordFile.quarantineFile(endpoint.storage(), path, damage));
        LogPosition last = store.getLogged().getLastPosition();
        membership = stored == null
                ? new Membership(entry, last.term(), last.index() > 0, null, null)
                : Json.decode(stored, Membership.class);
        setEntry(entry.supersedes(membership.entry()) ? entry : membership.entry());

        // A backup may have copied the membership file before the log.
        setPromisedTerm(Term.max(getPromisedTerm(), last.term()));
        LogOutline outline = store.getLogged().getOutline();
        positionMemory = new PositionMemory(endpoint.environment(), entry.id(), directory, outline);
        LogPosition acknowledged = positionMemory.getPosition();
        List<String> markers = RestoreMarkers.listMarkers(endpoint.storage());
        boolean isNewRestore = !getRestoreState().markers().containsAll(markers)
                || (acknowledged != null && !outline.contains(acknowledged));
        setRestoreState(new RestoreState(markers, getRestoreState().restored() || (isNewRestore && last.index() > 0)));
        if (getRestoreState().restored()) {
            copyState = CopyState.RESTORED;
        } else if (last.index() == 0 && epochGuard.hasJoinedInThisProcess(endpoint.name(), getEntry())) {
            copyState = CopyState.CURRENT;
            recordAcknowledgement(0);
        } else {
            copyState = acknowledged == null || isNewRestore ? CopyState.UNVERIFIED : CopyState.CURRENT;
        }
    }

    PartitionEntry getEntry() {
        return membership.entry();
    }

    void setEntry(PartitionEntry entry) {
        epochGuard.recordEpoch(entry);
        membership = new Membership(
                entry,
                membership.promisedTerm(),
                membership.confirmationNeeded(),
                membership.trimmedEndIndex(),
                membership.restoreState());
    }

    Term getPromisedTerm() {
        return membership.promisedTerm();
    }

    void setPromisedTerm(Term term) {
        membership = new Membership(
                membership.entry(),
                term,
                membership.confirmationNeeded(),
                membership.trimmedEndIndex(),
                membership.restoreState());
    }

    boolean isConfirmationNeeded() {
        return membership.confirmationNeeded();
    }

    /** Returns whether this copy may lead or acknowledge: it cannot have forgotten a later epoch. */
    boolean isEligible() {
        return !isConfirmationNeeded() && isEpochConfirmed();
    }

    /** Returns whether the boot memory, the catalog or all other nodes have confirmed the epoch since the start. */
    boolean isEpochConfirmed() {
        return surveyComplete || epochGuard.isLatestKnown(getEntry());
    }

    void markSurveyComplete() {
        surveyComplete = true;
    }

    void setConfirmationNeeded(boolean needed) {
        membership = new Membership(
                membership.entry(),
                membership.promisedTerm(),
                needed,
                membership.trimmedEndIndex(),
                membership.restoreState());
    }

    /** Returns the index before which a missing entry is known to be trimmed, and not lost. */
    long getTrimmedEndIndex() {
        return Objects.requireNonNullElse(membership.trimmedEndIndex(), 0L);
    }

    void raiseTrimmedEndIndex(long index) {
        if (index > getTrimmedEndIndex()) {
            membership = new Membership(
                    membership.entry(),
                    membership.promisedTerm(),
                    membership.confirmationNeeded(),
                    index,
                    membership.restoreState());
            file.write(Json.encode(membership), () -> {});
        }
    }

    CopyState getCopyState() {
        return copyState;
    }

    /** Call it once the log is known to hold every committed entry, or a committed entry that records the possible loss. */
    void markCurrent() {
        if (copyState != CopyState.CURRENT) {
            copyState = CopyState.CURRENT;
            setRestoreState(new RestoreState(getRestoreState().markers(), false));
        }
    }

    /** Call it if the copy leads although a set may have committed entries that it lacks. */
    void markUnverified() {
        if (copyState == CopyState.CURRENT) {
            copyState = CopyState.UNVERIFIED;
            positionMemory.deletePosition();
        }
    }

    private RestoreState getRestoreState() {
        return Objects.requireNonNullElse(membership.restoreState(), NO_RESTORE);
    }

    private void setRestoreState(RestoreState state) {
        if (!state.equals(getRestoreState())) {
            membership = new Membership(
                    membership.entry(),
                    membership.promisedTerm(),
                    membership.confirmationNeeded(),
                    membership.trimmedEndIndex(),
                    state);
            file.write(Json.encode(membership), () -> {});
        }
    }

    /** Call it before the synced entries up to {@code index} count in a commit. */
    void recordAcknowledgement(long index) {
        if (copyState == CopyState.CURRENT) {
            positionMemory.storePosition(store.getLogged().getOutline().getPosition(index));
        }
    }

    /** Removes the uncommitted entries after {@code index}, which this copy may have acknowledged. */
    void truncateAfter(long index) {
        LogPosition acknowledged = positionMemory.getPosition();
        if (acknowledged != null && acknowledged.index() > index) {
            recordAcknowledgement(index);
        }
        store.truncateAfter(index);
    }

    /** Returns whether this process has counted in a commit or has led, and so has lost nothing since. */
    boolean isTrusted() {
        return trusted;
    }

    void markTrusted() {
        trusted = true;
        store.getUnrepairedFiles().markRepaired();
    }

    /** Declares this copy complete, also for the sets that it was evicted from. That expires, since they may commit again. */
    void forceTrust() {
        markTrusted();
        overriddenEpoch = getEntry().epoch();
        overrideExpiryNanos = endpoint.monotonicNanos() + timeouts.getRepairNanos();
    }

    /** Records that a source or an operator is waiting for a commit. */
    void recordDemand() {
        demandExpiryNanos = endpoint.monotonicNanos() + timeouts.getStallNanos();
    }

    boolean hasDemand() {
        return endpoint.monotonicNanos() < Math.max(demandExpiryNanos, overrideExpiryNanos);
    }

    long getUsableBytes() {
        return usableBytes;
    }

    DiskSpace getDiskSpace() {
        return DiskSpace.fromUsableBytes(usableBytes);
    }

    boolean isDiskFull() {
        return getDiskSpace() == DiskSpace.FULL;
    }

    boolean isDiskStalled() {
        return syncMonitor.getLagNanos(endpoint.monotonicNanos()) >= timeouts.getStallNanos();
    }

    void measureDiskSpace() {
        usableBytes = endpoint.storage().getUsableBytes();
        store.limitOffers(usableBytes, endpoint.monotonicNanos());
    }

    /** Returns the time by which silence is measured. It excludes the delays of this process. */
    long getObserverNanos() {
        return endpoint.messenger().getObserverNanos();
    }

    boolean isMember() {
        return getEntry().members().contains(endpoint.name());
    }

    boolean isInHomeRegion(String node) {
        return endpoint.config().findRegion(node).equals(getEntry().id().region());
    }

    /** Returns a term of the current epoch that is later than {@code term} and than the promised one. */
    Term createTermAfter(Term term) {
        Term latest = Term.max(term, getPromisedTerm());
        long epoch = getEntry().epoch();
        return new Term(
                epoch,
                latest.epoch() == epoch ? latest.generation() + 1 : 1,
                endpoint.environment().random().nextLong());
    }

    Probes.Status createStatus(boolean hasPrimary) {
        return new Probes.Status(
                getEntry(),
                epochGuard.getProcessId(),
                store.getLogged().getLastPosition(),
                getPromisedTerm(),
                trusted,
                endpoint.monotonicNanos() < overrideExpiryNanos ? overriddenEpoch : 0,
                isEligible(),
                !store.getUnrepairedFiles().isEmpty(),
                copyState == CopyState.CURRENT,
                hasPrimary,
                hasDemand(),
                usableBytes,
                isDiskStalled());
    }

    /** Probes nodes, and learns the entries that they report. */
    CompletableFuture<Map<String, Probes.Status>> probeNodes(Collection<String> nodes, Term promise) {
        return probeNodes(nodes, promise, timeouts.getProbeNanos());
    }

    CompletableFuture<Map<String, Probes.Status>> probeNodes(
            Collection<String> nodes, Term promise, long timeoutNanos) {
        return sendProbes(nodes, new Probes.Request(getEntry().id(), getEntry(), promise, false), timeoutNanos);
    }

    /** Like {@link #probeNodes}, but the nodes that are no members also test their disks. */
    CompletableFuture<Map<String, Probes.Status>> probeCandidates(Collection<String> nodes) {
        return sendProbes(
                nodes, new Probes.Request(getEntry().id(), getEntry(), Term.NONE, true), timeouts.getProbeNanos());
    }

    private CompletableFuture<Map<String, Probes.Status>> sendProbes(
            Collection<String> nodes, Probes.Request request, long timeoutNanos) {
        return Probes.probeNodes(endpoint.rpc(), nodes, request, timeoutNanos).thenApply(statuses -> {
            for (Probes.Status status : statuses.values()) {
                if (status.entry() != null) {
                    owner.learnEntry(status.entry());
                }
            }
            return statuses;
        });
    }

    /** Returns a transaction that requires the current epoch, or null if the local catalog has another. */
    @Nullable
    Transaction createTransaction() {
        CatalogSnapshot snapshot = catalog.getSnapshot();
        String name = getEntry().id().toString();
        if (!getEntry().equals(snapshot.find(PartitionEntry.KIND, name))) {
            return null;
        }
        Transaction transaction = Transaction.create();
        transaction.requireUnchanged(snapshot, PartitionEntry.KIND, name);
        return transaction;
    }

    /** Calls back when the membership, the log and a checkpoint are durable. */
    void flush(Runnable callback) {
        syncMonitor.recordSyncStart(endpoint.monotonicNanos());
        file.write(
                Json.encode(membership),
                () -> store.flush(() -> {
                    syncMonitor.recordSyncEnd(endpoint.monotonicNanos());
                    callback.run();
                }));
    }

    /** Appends an entry to the log. Call {@link #syncLog} afterwards. */
    void append(EncodedEntry entry, @Nullable Batch decodedRows, long originNanos) {
        store.append(entry, decodedRows, originNanos);
        syncMonitor.recordWrite(entry.bytes().length);
    }

    /** Like {@link #append}, for backlog. */
    void appendBlock(RecordBlock block) {
        store.appendBlock(block);
        syncMonitor.recordWrite(block.getByteCount());
    }

    /** Calls back when the log is durable. A callback that is already waiting runs once. */
    void syncLog(Runnable callback) {
        monitorLogSync();
        store.getLog().sync(callback);
    }

    private void monitorLogSync() {
        if (logSyncMonitored) {
            return;
        }
        logSyncMonitored = true;
        syncMonitor.recordSyncStart(endpoint.monotonicNanos());
        store.getLog().sync(() -> {
            logSyncMonitored = false;
            if (store.getLog().getSyncedIndex() < store.getLog().getLastIndex()) {
                monitorLogSync();
            }
            syncMonitor.recordSyncEnd(endpoint.monotonicNanos());
        });
    }

    void close() {
        file.close();
        store.close();
    }

    static long toLocalOrigin(Session session, long originNanos) {
        return originNanos == PartitionView.NO_ORIGIN ? originNanos : session.toLocalNanos(originNanos);
    }
}
