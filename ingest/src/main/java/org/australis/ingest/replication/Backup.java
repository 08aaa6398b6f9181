package org.australis.ingest.replication;

import java.io.IOException;
import java.io.UncheckedIOException;
import org.australis.core.AustralisException;
import org.australis.core.time.Timestamps;
import org.australis.ingest.log.EntryLog;
import org.australis.ingest.log.RecordBlock;
import org.australis.ingest.store.PartitionStore;
import org.australis.transport.session.Session;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The role that follows a primary, for one round. */
final class Backup {
    private static final Logger LOG = LoggerFactory.getLogger(Backup.class);

    /** Every write of the node queues behind the blocks that its storage has not written, so they have at most this many credits. */
    private static final int MAX_UNWRITTEN_CREDIT_COUNT = 2;

    private final Replica replica;
    private final PeerGroup peers;
    private final PartitionStore store;
    private final Session session;
    private final PeerMessage.Lead lead;
    private final Runnable acknowledgeTask = this::sendAcknowledgement;
    private final PacedTask appendTask;

    /** Not null from the first block of a transfer to the next single entry after its last. */
    private @Nullable BlockInbox inbox;

    private long unwrittenBlockBytes;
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
        appendTask = new PacedTask(replica.endpoint, this::tryAppendBlock);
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
        if (inbox != null && inbox.isEmpty()) {
            closeInbox();
        } else if (inbox != null) {
            // Its blocks have overtaken this entry.
            appendTask.scheduleSteps();
        }
        replica.append(append.entry(), null, originNanos);
        measureQueueDelay(session);
        replica.syncLog(acknowledgeTask);
    }

    /** {@code sender} is the session of the round or of a stripe. */
    void handleBlock(Session sender, EntryBlock block) {
        if (closed) {
            return;
        }
        if (inbox == null) {
            inbox = new BlockInbox(replica.endpoint.capacities(), replica.transferMemory);
        }
        inbox.addBlock(block);
        if (!sender.equals(session)) {
            sender.optimizeForThroughput();
        }
        measureQueueDelay(sender);
        appendTask.scheduleSteps();
    }

    void handleCommit(PeerMessage.Commit commit) {
        replica.owner.commit(commit.index());
        if (!replica.isInHomeRegion(replica.endpoint.name()) && replica.isInHomeRegion(session.getPeerName())) {
            // Readers prefer home members, and writing to reused pages of the cache is several times cheaper than to
            // new ones.
            store.getLog().evictOldEntries(commit.index());
        }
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
        closeInbox();
    }

    /** Call it for each entry or block that arrives, since the primary's window follows the last result for as long as it is repeated. */
    private void measureQueueDelay(Session sender) {
        queueNanos = Math.max(
                0, Timestamps.subtract(sender.getFrameAgeNanos(), peers.getFrameAgeNanos(sender.getPeerName())));
    }

    private void closeInbox() {
        if (inbox != null) {
            inbox.close();
            inbox = null;
        }
    }

    /** The exception ends the round. The next one begins with a sync, so the primary sends nothing until the queue has drained. */
    private void requireCapacity() {
        if (replica.endpoint.storage().isCongested()) {
            throw new UncheckedIOException(new IOException("the write queue is full"));
        }
    }

    private boolean tryAppendBlock() {
        if (inbox == null
                || unwrittenBlockBytes
                        >= (long) MAX_UNWRITTEN_CREDIT_COUNT
                                * replica.endpoint.capacities().creditBytes()) {
            return false;
        }
        try {
            RecordBlock block = inbox.takeBlock(store.getLog().getLastIndex() + 1);
            if (block != null) {
                appendBlock(block);
            }
            return block != null;
        } catch (AustralisException | UncheckedIOException exception) {
            LOG.warn("Cannot append the backlog of {}: {}", replica.getEntry().id(), exception.getMessage());
            // The primary starts a new round, which resends what is missing.
            close();
            session.close();
            return false;
        }
    }

    private void appendBlock(RecordBlock block) {
        requireCapacity();
        replica.appendBlock(block);
        replica.syncLog(acknowledgeTask);
        int byteCount = block.getByteCount();
        unwrittenBlockBytes += byteCount;
        replica.endpoint.storage().awaitWrites(() -> {
            unwrittenBlockBytes -= byteCount;
            appendTask.scheduleSteps();
        });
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
