package org.australis.ingest.replication;

import java.io.UncheckedIOException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.australis.catalog.Catalog;
import org.australis.catalog.metadata.PartitionEntry;
import org.australis.catalog.placement.RegionTopology;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.ingest.log.EncodedEntry;
import org.australis.ingest.log.StreamSet;
import org.australis.ingest.store.DiskSpace;
import org.australis.ingest.store.PartitionStore;
import org.australis.ingest.store.SegmentRows;
import org.australis.protocol.source.MemberMessage;
import org.australis.protocol.source.Term;
import org.australis.transport.Endpoint;
import org.australis.transport.session.Session;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One node's part in the replication of a partition. It is the primary, a backup, or waiting for either role. */
public final class Member {
    private static final Logger LOG = LoggerFactory.getLogger(Member.class);

    /** Receives changes. */
    public interface Listener {
        void onCommit();

        /** The replica set has changed, or this node has become or has ceased to be the primary. */
        void onRoleChange();
    }

    private final Replica replica;
    private final Listener listener;
    private final PeerGroup peers;
    private final SetChanger setChanger;
    private final Election election;
    private final EpochSurvey epochSurvey;
    private final EntryRestorer entryRestorer;
    private final HistoryCopier historyCopier;
    /** The pending results of {@link #confirmCommittedState}, by the log index that each awaits. */
    private final NavigableMap<Long, CompletableFuture<Boolean>> confirmationsByIndex = new TreeMap<>();

    private @Nullable Primary primary;
    private @Nullable Backup backup;
    /** The term that this node leads, or will lead once its promise is durable. */
    private @Nullable Term ownTerm;

    private boolean closed;

    /** Opens the member. {@code entry} applies unless {@code directory} holds a later one. */
    public Member(
            Endpoint endpoint,
            Catalog catalog,
            RegionTopology topology,
            EpochGuard epochGuard,
            TransferMemory transferMemory,
            PartitionStore store,
            String directory,
            PartitionEntry entry,
            Listener listener) {
        this.listener = listener;
        replica = new Replica(
                endpoint, catalog, topology, epochGuard, transferMemory, store, directory, entry, new RoleSwitch());
        peers = new PeerGroup(replica);
        setChanger = new SetChanger(replica, peers);
        election = new Election(replica, peers, setChanger);
        epochSurvey = new EpochSurvey(replica);
        entryRestorer = new EntryRestorer(replica);
        historyCopier = new HistoryCopier(replica, directory);
        peers.updatePeers();
    }

    public PartitionEntry getEntry() {
        return replica.getEntry();
    }

    public PartitionStore getStore() {
        return replica.store;
    }

    /** Returns false for a node that only keeps its copy for a later set. */
    public boolean isMember() {
        return replica.isMember();
    }

    public CopyState getCopyState() {
        return replica.getCopyState();
    }

    /** Returns whether this node is one of {@link PartitionEntry#standbys}, and has the disk space for that. */
    public boolean isStandby() {
        return getEntry().listActiveStandbys(replica.catalog.getSnapshot()).contains(replica.endpoint.name())
                && replica.getDiskSpace() == DiskSpace.AMPLE;
    }

    /** Returns whether this node stores live segments that its log lacks. */
    public boolean acceptsOffers() {
        return isMember() || isStandby();
    }

    /** See {@link PartitionEntry#listReceivers}. */
    public List<String> listReceivers() {
        return getEntry().listReceivers(replica.catalog.getSnapshot());
    }

    public @Nullable Primary getPrimary() {
        return primary;
    }

    /** Returns whether this copy has every retained entry that any holder has. */
    public boolean isHistoryComplete() {
        return historyCopier.isComplete();
    }

    /** See {@link HistoryCopier#tryRestoreEntries}. */
    public boolean tryRestoreEntries(SegmentRows resend) {
        return historyCopier.tryRestoreEntries(resend);
    }

    /** Returns the term of the primary that this backup has just heard from, or {@link Term#NONE}. */
    public Term getFollowedTerm() {
        return backup == null
                        || peers.getSilenceNanos(backup.getSession().getPeerName())
                                > MemberMessage.computeSilenceLimit(replica.endpoint.timeouts())
                ? Term.NONE
                : backup.getRound().term();
    }

    /** Returns whether this member takes part in commits, has every retained entry, and could take over alone. */
    public boolean isCurrent() {
        boolean isEstablished = primary != null ? primary.isEstablished() : backup != null && backup.isEstablished();
        return isEstablished && hasPrimary() && replica.isTrusted() && replica.isEligible() && isHistoryComplete();
    }

    /**
     * Returns whether the log has every entry that the partition has committed, unless a later epoch has evicted this member. The
     * commit index may be older: it is that of a checkpoint after a restart, and a backup learns of each commit late.
     */
    public boolean hasAllCommittedEntries() {
        return isMember()
                && getCopyState() == CopyState.CURRENT
                && replica.store.getLogged().getLastPosition().term().epoch()
                        == getEntry().epoch();
    }

    /**
     * Completes with true once the committed state provably includes all that the partition had committed before this call. Completes with
     * false if that needs a commit which does not follow promptly.
     */
    public CompletableFuture<Boolean> confirmCommittedState() {
        long index = replica.store.getLogged().getLastIndex();
        boolean isCommitted = index <= replica.store.getCommitted().getLastIndex();
        boolean mayCommit = primary == null ? hasPrimary() : primary.isReplicating();
        if (!hasAllCommittedEntries() || isCommitted || !mayCommit) {
            return CompletableFuture.completedFuture(hasAllCommittedEntries() && isCommitted);
        }
        return confirmationsByIndex.computeIfAbsent(index, _ -> {
            CompletableFuture<Boolean> confirmation = new CompletableFuture<>();
            replica.endpoint.scheduler().schedule(replica.timeouts.getPrimarySilenceNanos(), () -> {
                confirmationsByIndex.remove(index, confirmation);
                confirmation.complete(false);
            });
            return confirmation;
        });
    }

    public MemberClocks getClocks() {
        return peers.getClocks();
    }

    /** Returns how long a sync takes on the slowest disk of this member and those that it hears. */
    public long getMaxSyncNanos() {
        return Math.max(replica.syncMonitor.getSyncNanos(replica.endpoint.monotonicNanos()), peers.findMaxSyncNanos());
    }

    public DiskSpace getDiskSpace() {
        return replica.getDiskSpace();
    }

    /** Returns the member with the least free disk space. */
    public String findFullestMember() {
        return getEntry().members().stream()
                .min(Comparator.comparingLong(peers::getUsableBytes))
                .orElseThrow();
    }

    /** Returns the free disk space of a member, as of its last heartbeat. */
    public long getUsableBytes(String member) {
        return peers.getUsableBytes(member);
    }

    /** Records that input waits for the disk space of a member, which makes the primary look for a node with more. */
    public void recordSpaceDemand() {
        setChanger.recordSpaceDemand();
    }

    /** Returns whether so many writes wait for the disk that this member stores no more input. The sources keep it meanwhile. */
    public boolean isCongested() {
        return replica.endpoint.storage().isCongested();
    }

    /** Returns whether scans should read from this node. They should not if only other members have disk space. */
    public boolean isReadable() {
        return isMember() ? !replica.isDiskFull() || findFirstUsableMember() == null : isStandby();
    }

    public void setRetentionStart(long time) {
        historyCopier.setRetentionStart(time);
    }

    /** Records that a source or an operator is waiting here, which lets a remote member replace the home region. */
    public void recordDemand() {
        replica.recordDemand();
    }

    public void recordSourceActivity(StreamSet streams) {
        peers.recordSourceActivity(streams);
    }

    /** Makes a live segment that this member cannot log readable here, and from a primary also on its backups. */
    public void offerSegment(EncodedEntry entry, long originNanos) {
        if (primary != null) {
            peers.broadcastOffer(new PeerMessage.Offer(originNanos, entry));
        }
        storeOffer(entry, null, originNanos);
    }

    /** Makes a live segment readable here, without logging it. {@code decodedRows} are its rows if the caller has them. */
    public void storeOffer(EncodedEntry entry, @Nullable Batch decodedRows, long originNanos) {
        if (acceptsOffers() && !isCongested()) {
            replica.store.offer(entry, decodedRows, originNanos);
        }
    }

    /** An operator's override of the trust rule: this copy is declared to hold everything that was committed. */
    public void forceTrust() {
        LOG.warn("An operator has declared this copy of {} complete", getEntry().id());
        replica.forceTrust();
        election.postpone(0);
    }

    public void learnEntry(PartitionEntry entry) {
        if (closed
                || !entry.supersedes(getEntry())
                || entry.getGeneration() != getEntry().getGeneration()) {
            return;
        }
        boolean isNewEpoch = entry.epoch() > getEntry().epoch();
        boolean wasPrimary = ownTerm != null;
        replica.setEntry(entry);
        if (isNewEpoch) {
            LOG.info("Epoch {} of {} has the members {}", entry.epoch(), entry.id(), entry.members());
            endRole();
            election.postpone(replica.endpoint.timeouts().failureTimeoutNanos());
            if (!isMember()) {
                replica.store.getView().discardObservers();
            }
        }
        peers.updatePeers();
        listener.onRoleChange();
        if (isNewEpoch && wasPrimary) {
            startTerm(Term.NONE);
        }
        replica.flush(() -> {});
    }

    public CompletableFuture<Probes.Status> handleProbe(Term promise) {
        if (promise.equals(Term.NONE)) {
            return CompletableFuture.completedFuture(replica.createStatus(hasPrimary()));
        }
        promiseTerm(promise);
        CompletableFuture<Probes.Status> result = new CompletableFuture<>();
        replica.flush(() -> result.complete(replica.createStatus(hasPrimary())));
        return result;
    }

    /** Runs the timeouts. Call it once per heartbeat interval. */
    public void poll() {
        replica.measureDiskSpace();
        replica.syncMonitor.updateLag(peers.findMinSyncNanos(), replica.endpoint.monotonicNanos());
        if (replica.syncMonitor.isOutdated(peers.findMaxLagNanos(), replica.endpoint.monotonicNanos())) {
            replica.flush(() -> {});
        }
        if (ownTerm != null && replica.isDiskStalled()) {
            LOG.warn(
                    "Resigning from term {} of {}: the syncs of this node have stopped",
                    ownTerm,
                    getEntry().id());
            endRole();
        }
        if (!isReadable()) {
            replica.store.getView().discardObservers();
        }
        setChanger.detectSlowMember();
        peers.sendHeartbeats(isHistoryComplete());
        historyCopier.poll();
        epochSurvey.poll();
        entryRestorer.poll();
        if (replica.isConfirmationNeeded()) {
            setChanger.confirmEpoch(() -> {
                replica.setConfirmationNeeded(false);
                replica.flush(() -> {});
            });
        }
        if (primary != null) {
            primary.adjustStripes();
            setChanger.maintainSet(
                    primary.isEstablished() && isHistoryComplete() && peers.isHistoryComplete(primary.getTerm()));
        }
        if (!hasPrimary()) {
            election.poll();
            return;
        }
        election.recordPrimaryContact();
        if (backup != null) {
            backup.sendAcknowledgement();
            if (isBetterPrimaryThan(backup)) {
                startTerm(Term.NONE);
            }
        }
    }

    public void close() {
        closed = true;
        endRole();
        election.postpone(0);
        setChanger.close();
        historyCopier.close();
        peers.close();
        replica.close();
    }

    boolean isStoringHistory() {
        return historyCopier.isStoring();
    }

    long getTrimmedEndIndex() {
        return replica.getTrimmedEndIndex();
    }

    void handleMessage(Session session, PeerMessage message) {
        peers.recordMessage(session.getPeerName());
        try {
            dispatchMessage(session, message);
        } catch (UncheckedIOException exception) {
            LOG.warn("Cannot write to {}: {}", getEntry().id(), exception.getMessage());
            if (primary == null) {
                // The primary starts a new round, which resends what is missing.
                endRole();
                session.close();
            }
        }
    }

    private void dispatchMessage(Session session, PeerMessage message) {
        switch (message) {
            case PeerMessage.Heartbeat heartbeat -> peers.handleHeartbeat(session, heartbeat);
            case PeerMessage.Offer offer ->
                storeOffer(offer.entry(), null, Replica.toLocalOrigin(session, offer.originNanos()));
            case PeerMessage.Lead lead -> handleLead(session, lead);
            case PeerMessage.Append append ->
                runInRound(
                        append.round(),
                        role -> role.handleAppend(append, Replica.toLocalOrigin(session, append.originNanos())));
            case PeerMessage.Block block ->
                runInRound(block.round(), role -> role.handleBlock(session, block.entries()));
            case PeerMessage.Commit commit -> runInRound(commit.round(), role -> role.handleCommit(commit));
            case PeerMessage.Install install ->
                runInRound(install.round(), role -> {
                    role.handleInstall(install);
                    historyCopier.poll();
                });
            default ->
                throw AustralisException.corrupt(
                        "unexpected " + message.getClass().getSimpleName() + " message");
        }
    }

    private void runInRound(PeerMessage.Round round, Consumer<Backup> action) {
        if (backup != null && backup.getRound().equals(round)) {
            action.accept(backup);
        }
    }

    private void handleLead(Session session, PeerMessage.Lead lead) {
        Term term = lead.round().term();
        if (term.epoch() != getEntry().epoch() || replica.getPromisedTerm().isAfter(term)) {
            session.send(new PeerMessage.Reject(replica.getPromisedTerm())::write);
            return;
        }
        if (backup != null && backup.getRound().term().equals(term)) {
            if (backup.getRound().number() > lead.round().number()) {
                return;
            }
            backup.close();
            backup = null;
        }
        long commonIndex = replica.store.getLogged().getOutline().findCommonIndex(lead.log());
        if (commonIndex < replica.store.getCommitted().getLastIndex()) {
            LOG.error(
                    "Refusing to follow {} in {}: its log lacks the committed entries after index {}",
                    session.getPeerName(),
                    getEntry().id(),
                    commonIndex);
            return;
        }
        promiseTerm(term);
        election.recordPrimaryContact();
        backup = new Backup(replica, peers, session, lead, commonIndex);
    }

    private boolean hasPrimary() {
        return ownTerm != null
                || (backup != null
                        && backup.getSession().isOpen()
                        && peers.getSilenceNanos(backup.getSession().getPeerName())
                                < replica.timeouts.getPrimarySilenceNanos());
    }

    /** The first usable member relieves a primary whose disk is full, and a remote one, which costs two more WAN trips. */
    private boolean isBetterPrimaryThan(Backup role) {
        String self = replica.endpoint.name();
        String primaryName = role.getSession().getPeerName();
        return self.equals(findFirstUsableMember())
                && (peers.isDiskFull(primaryName)
                        || (replica.isInHomeRegion(self)
                                && !replica.isInHomeRegion(primaryName)
                                && role.isEstablished()));
    }

    private @Nullable String findFirstUsableMember() {
        return getEntry().members().stream()
                .filter(node -> !peers.isDiskFull(node)
                        && peers.getLagNanos(node) < replica.timeouts.getStallNanos()
                        && peers.getSilenceNanos(node) < replica.timeouts.getPrimarySilenceNanos())
                .findFirst()
                .orElse(null);
    }

    private void promiseTerm(Term term) {
        if (term.isAfter(replica.getPromisedTerm())) {
            replica.setPromisedTerm(term);
            endRole();
            election.postpone(replica.endpoint.timeouts().failureTimeoutNanos());
        }
    }

    private void startTerm(Term sealedTerm) {
        String self = replica.endpoint.name();
        Term term = sealedTerm;
        if (term.equals(Term.NONE)) {
            if (!isMember()
                    || !TakeoverRule.isLogComplete(getEntry(), self, Map.of(self, replica.createStatus(false)))) {
                return;
            }
            term = replica.createTermAfter(Term.NONE);
            promiseTerm(term);
        }
        if (!term.equals(replica.getPromisedTerm())
                || term.epoch() != getEntry().epoch()) {
            return;
        }
        Term newTerm = term;
        ownTerm = newTerm;
        replica.markTrusted();
        replica.flush(() -> {
            if (newTerm.equals(ownTerm)) {
                becomePrimary(newTerm);
            }
        });
    }

    private void becomePrimary(Term term) {
        try {
            primary = new Primary(replica, peers, term);
        } catch (UncheckedIOException exception) {
            LOG.warn("Cannot start term {} of {}: {}", term, getEntry().id(), exception.getMessage());
            endRole();
            return;
        }
        LOG.info("Leading {} in term {}", getEntry().id(), term);
        listener.onRoleChange();
    }

    private void endRole() {
        ownTerm = null;
        if (backup != null) {
            backup.close();
            // The primary opens a new session, and learns of the later term or epoch.
            backup.getSession().close();
            backup = null;
        }
        Primary endedPrimary = primary;
        if (endedPrimary != null) {
            primary = null;
            endedPrimary.close();
            listener.onRoleChange();
        }
    }

    private final class RoleSwitch implements Replica.Owner {
        @Override
        public void learnEntry(PartitionEntry entry) {
            Member.this.learnEntry(entry);
        }

        @Override
        public void promiseTerm(Term term) {
            Member.this.promiseTerm(term);
        }

        @Override
        public void startTerm(Term promisedTerm) {
            Member.this.startTerm(promisedTerm);
        }

        @Override
        public void commit(long index) {
            if (index > replica.store.getCommitted().getLastIndex()) {
                replica.store.commit(index);
                listener.onCommit();
                while (!confirmationsByIndex.isEmpty() && confirmationsByIndex.firstKey() <= index) {
                    confirmationsByIndex.pollFirstEntry().getValue().complete(true);
                }
            }
        }
    }
}
