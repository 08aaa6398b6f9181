package org.australis.cluster.ingest.replication;

import it.unimi.dsi.fastutil.ints.IntArrayFIFOQueue;
import org.australis.cluster.ingest.PartitionView;
import org.australis.cluster.ingest.log.EncodedEntry;
import org.australis.cluster.ingest.log.EntryLog;
import org.australis.cluster.ingest.log.LogEntry;
import org.australis.protocol.session.TrafficClass;
import org.australis.protocol.source.Term;
import org.jspecify.annotations.Nullable;

/**
 * The primary's side of one backup. A backup that keeps up gets live entries on the LIVE connection. One that is behind
 * gets the log from disk on the BULK connection, and each live segment also as an offer, so that its scans stay fresh.
 */
final class BackupLink {
    private static final long MAX_UNACKNOWLEDGED_BYTES = 32 << 20;
    /** Bounds what the backup buffers while a live entry waits for earlier ones on the other connection. */
    private static final long MAX_UNACKNOWLEDGED_LIVE_BYTES = 4 << 20;

    private final Replica replica;
    private final Term term;
    private final boolean newcomer;
    private final Runnable progressListener;
    private final PeerSession liveSession;
    private final PeerSession bulkSession;
    private final IntArrayFIFOQueue unacknowledgedSizes = new IntArrayFIFOQueue();
    private PeerMessage.Round round;
    private @Nullable Long incarnation;
    private boolean streaming;
    private long nextIndex;
    private long acknowledgedIndex;
    private long unacknowledgedBytes;

    BackupLink(Replica replica, String name, Term term, boolean newcomer, Runnable progressListener) {
        this.replica = replica;
        this.term = term;
        this.newcomer = newcomer;
        this.progressListener = progressListener;
        round = new PeerMessage.Round(term, 0);
        liveSession = new PeerSession(replica, name, TrafficClass.LIVE, new LiveHandler());
        bulkSession = new PeerSession(replica, name, TrafficClass.BULK, new BulkHandler());
    }

    /** Returns whether a process of the backup has promised the term. No other process can acknowledge in it. */
    boolean hasFollowed() {
        return incarnation != null;
    }

    /** Returns the last index that the backup has acknowledged in the current round, or 0. */
    long getAcknowledgedIndex() {
        return acknowledgedIndex;
    }

    /** Replicates the entry that the primary has just appended. */
    void replicate(long index, EncodedEntry entry, long originNanos) {
        boolean isLive = originNanos != PartitionView.NO_ORIGIN;
        boolean isBacklog = !isLive && entry.entry() instanceof LogEntry.Segment segment && segment.rowCount() > 0;
        if (streaming
                && nextIndex == index
                && !isBacklog
                && unacknowledgedBytes < MAX_UNACKNOWLEDGED_LIVE_BYTES
                && liveSession.isWritable()) {
            sendNextEntry(liveSession, entry, originNanos);
            return;
        }
        if (isLive && liveSession.isWritable()) {
            liveSession.send(new PeerMessage.Offer(originNanos, entry));
        }
        sendBacklog();
    }

    void announceCommit() {
        if (streaming) {
            liveSession.send(new PeerMessage.Commit(round, getCommitIndex()));
        }
    }

    void close() {
        liveSession.close();
        bulkSession.close();
    }

    private long getCommitIndex() {
        return replica.store.getCommitted().getLastIndex();
    }

    private void startRound() {
        round = new PeerMessage.Round(term, round.number() + 1);
        streaming = false;
        acknowledgedIndex = 0;
        unacknowledgedBytes = 0;
        unacknowledgedSizes.clear();
        liveSession.send(new PeerMessage.Lead(
                round,
                replica.store.getLogged().getOutline(),
                getCommitIndex(),
                newcomer,
                replica.store.getView().getConsumerFloor()));
    }

    private void handleFollow(PeerMessage.Follow follow) {
        if (incarnation != null && incarnation != follow.incarnation()) {
            // The earlier process may have started a term, and the other backups may have promised it, before it lost
            // its disk. Only a new term makes their acknowledgements valid again.
            replica.owner.startTerm(Term.NONE);
            return;
        }
        incarnation = follow.incarnation();
        if (follow.lastIndex() < getCommitIndex()) {
            liveSession.send(
                    new PeerMessage.Install(round, replica.store.getCommitted().encode()));
            return;
        }
        streaming = true;
        nextIndex = follow.lastIndex() + 1;
        announceCommit();
        sendBacklog();
        progressListener.run();
    }

    private void handleAcknowledge(long index) {
        acknowledgedIndex = index;
        while (nextIndex - unacknowledgedSizes.size() <= index) {
            unacknowledgedBytes -= unacknowledgedSizes.dequeueInt();
        }
        sendBacklog();
        progressListener.run();
    }

    private void sendBacklog() {
        EntryLog log = replica.store.getLog();
        while (streaming
                && nextIndex <= log.getLastIndex()
                && unacknowledgedBytes < MAX_UNACKNOWLEDGED_BYTES
                && bulkSession.isWritable()) {
            sendNextEntry(bulkSession, log.readEntry(nextIndex), PartitionView.NO_ORIGIN);
        }
    }

    private void sendNextEntry(PeerSession session, EncodedEntry entry, long originNanos) {
        session.send(new PeerMessage.Append(round, nextIndex++, originNanos, entry));
        unacknowledgedSizes.enqueue(entry.bytes().length);
        unacknowledgedBytes += entry.bytes().length;
    }

    private final class LiveHandler implements PeerSession.Handler {
        @Override
        public void onOpen() {
            startRound();
        }

        @Override
        public void onClose() {
            startRound();
        }

        @Override
        public void onMessage(PeerMessage message) {
            if (message instanceof PeerMessage.Reject reject) {
                replica.owner.promiseTerm(reject.promisedTerm());
            } else if (message instanceof PeerMessage.Follow follow
                    && follow.round().equals(round)) {
                handleFollow(follow);
            } else if (message instanceof PeerMessage.Acknowledge ack
                    && ack.round().equals(round)
                    && streaming) {
                handleAcknowledge(ack.index());
            }
        }
    }

    private final class BulkHandler implements PeerSession.Handler {
        @Override
        public void onOpen() {
            sendBacklog();
        }

        @Override
        public void onWritable() {
            sendBacklog();
        }

        @Override
        public void onClose() {
            startRound();
        }

        @Override
        public void onMessage(PeerMessage message) {
            // A backup answers on the LIVE session only.
        }
    }
}
