package org.australis.ingest.replication;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;
import org.australis.core.AustralisException;
import org.australis.core.time.Timestamps;
import org.australis.ingest.PartitionView;
import org.australis.ingest.log.EntryLog;
import org.australis.ingest.log.RecordBlock;
import org.australis.ingest.store.PartitionStore;
import org.australis.transport.session.Session;
import org.jspecify.annotations.Nullable;

/** The role that follows a primary, for one round. */
final class Backup {

    private final Replica replica;
    private final PeerGroup peers;
    private final PartitionStore store;
    private final Session session;
    private final PeerMessage.Lead lead;
    private final Runnable acknowledgeTask = this::sendAcknowledgement;
    /** The blocks that have overtaken an earlier one, by first index. The window of their transfer bounds them. */
    private final Map<Long, EntryBlock> earlyBlocks = new HashMap<>();

    private boolean following;
    private boolean closed;
    private long acknowledgedIndex;
    private long queueNanos;
    private long installDeadlineNanos = Long.MIN_VALUE;

    /** Follows a primary whose term has been promised, and whose log equals the local one up to {@code commonIndex}. */
    Backup(Replica replica, PeerGroup peers, Session session, PeerMessage.Lead lead, long commonIndex) {
        this.replica = replica;
        this.peers = peers;
        this.store = replica.store;
        this.session = session;
        this.lead = lead;
        replica.truncateAfter(commonIndex);
        if (commonIndex < lead.commitIndex() && !lead.newcomer()) {
            replica.setConfirmationNeeded(true);
        }
        replica.owner.commit(Math.min(commonIndex, lead.commitIndex()));
        flushAndFollow();
    }

    PeerMessage.Round getRound() {
        return lead.round();
    }

    Session getSession() {
        return session;
    }

    /** Returns whether an entry of the primary's term is committed. */
    boolean isEstablished() {
        return store.getCommitted().getLastPosition().term().equals(lead.round().term());
    }

    void handleInstall(PeerMessage.Install install) {
        following = false;
        store.installState(install.state());
        // A member that lacks rows above the consumer floor copies them for at most this long before it counts.
        installDeadlineNanos =
                replica.endpoint.monotonicNanos() + replica.endpoint.timeouts().failureTimeoutNanos();
        flushAndFollow();
    }

    void handleAppend(PeerMessage.Append append, long originNanos) {
        EntryLog log = store.getLog();
        if (append.index() != log.getLastIndex() + 1) {
            throw AustralisException.corrupt("entry " + append.index() + " of round " + append.round()
                    + " does not follow the last index " + log.getLastIndex());
        }
        requireCapacity();
        replica.append(append.entry(), null, originNanos);
        queueNanos = Math.max(
                0, Timestamps.subtract(session.getFrameAgeNanos(), peers.getFrameAgeNanos(session.getPeerName())));
        replica.syncLog(acknowledgeTask);
    }

    void handleBlock(EntryBlock block) {
        requireCapacity();
        earlyBlocks.put(block.firstIndex(), block);
        for (EntryBlock next = takeNextBlock(); next != null; next = takeNextBlock()) {
            RecordBlock records = next.decodeRecords();
            records.getEntries()
                    .forEach(entry -> replica.append(records.copyEntry(entry), null, PartitionView.NO_ORIGIN));
            replica.syncLog(acknowledgeTask);
        }
    }

    void handleCommit(PeerMessage.Commit commit) {
        replica.owner.commit(commit.index());
        if (isEstablished()) {
            // The primary has seen no other process of this node in its term, so this process has counted.
            replica.markTrusted();
            replica.markCurrent();
            replica.recordAcknowledgement(Math.max(acknowledgedIndex, commit.index()));
        }
    }

    /** Acknowledges the synced entries, unless this member may not count yet. */
    void sendAcknowledgement() {
        long index = store.getLog().getSyncedIndex();
        boolean installing = store.getLog().getRetainedFrom() > lead.consumerFloor()
                && replica.endpoint.monotonicNanos() < installDeadlineNanos;
        if (following && !closed && index > acknowledgedIndex && !installing && replica.isEligible()) {
            acknowledgedIndex = index;
            replica.recordAcknowledgement(index);
            session.send(new PeerMessage.Acknowledge(lead.round(), index, queueNanos)::write);
        }
    }

    void close() {
        closed = true;
    }

    /** The exception ends the round. The next one begins with a sync, so the primary sends nothing until the queue has drained. */
    private void requireCapacity() {
        if (replica.endpoint.storage().isCongested()) {
            throw new UncheckedIOException(new IOException("the write queue is full"));
        }
    }

    private @Nullable EntryBlock takeNextBlock() {
        return earlyBlocks.remove(store.getLog().getLastIndex() + 1);
    }

    private void flushAndFollow() {
        replica.flush(() -> {
            if (!closed) {
                following = true;
                session.send(new PeerMessage.Follow(
                        lead.round(), replica.incarnation, store.getLog().getLastIndex())::write);
                sendAcknowledgement();
            }
        });
    }
}
