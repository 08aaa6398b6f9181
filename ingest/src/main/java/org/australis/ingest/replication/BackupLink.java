package org.australis.ingest.replication;

import java.util.LinkedHashMap;
import java.util.Objects;
import org.australis.ingest.PartitionView;
import org.australis.ingest.log.EncodedEntry;
import org.australis.ingest.log.EntryLog;
import org.australis.protocol.source.Term;
import org.australis.transport.session.TrafficClass;
import org.jspecify.annotations.Nullable;

/**
 * The primary's side of one backup: one ordered stream of entries on the INGEST connection, limited only by that
 * connection's credit. Entries that wait for credit stay in the log, not in memory.
 *
 * <p>A round passes through the {@link State}s in their order. It sends each entry once. Only before it is CURRENT, a live
 * segment is also sent as an offer, because the entries of a whole outage may precede it. A late acknowledgement never
 * changes the state. See journal/commit-path.md.
 */
final class BackupLink {
    /** Older live entries that still wait for credit are sent as backlog. */
    private static final int MAX_UNSENT_ORIGIN_COUNT = 1 << 12;

    /** A CURRENT backup gets blocks once this many credits wait for the stream. */
    private static final int MAX_UNSENT_CREDIT_COUNT = 2;

    private enum State {
        /** The backup has not yet reported a log that the stream can continue. */
        HANDSHAKE,
        /** A {@link BacklogTransfer} carries the entries, in passes, while they exceed the credit of one connection. */
        TRANSFERRING,
        /** The stream carries the remaining entries that were logged before the round, and then those logged meanwhile. */
        CATCHING_UP,
        CURRENT
    }

    private final Replica replica;
    private final PeerGroup peers;
    private final String name;
    private final Term term;
    private final boolean newcomer;
    private final Runnable progressListener;
    private final PeerSession session;
    private final LinkedHashMap<Long, Long> unsentOriginsByIndex = new LinkedHashMap<>();
    private PeerMessage.Round round;
    private @Nullable Long incarnation;
    /** Not null while TRANSFERRING, and while a CURRENT backup gets blocks because the stream has fallen behind. */
    private @Nullable BacklogTransfer transfer;

    private State state = State.HANDSHAKE;
    private long nextIndex;
    private long acknowledgedIndex;
    private long queueNanos;
    private long passEndIndex;
    private long passEntryCount;

    BackupLink(Replica replica, PeerGroup peers, String name, Term term, boolean newcomer, Runnable progressListener) {
        this.replica = replica;
        this.peers = peers;
        this.name = name;
        this.term = term;
        this.newcomer = newcomer;
        this.progressListener = progressListener;
        round = new PeerMessage.Round(term, 0);
        session = new PeerSession(replica, name, TrafficClass.INGEST, new StreamHandler());
    }

    boolean isStreaming() {
        return state != State.HANDSHAKE;
    }

    /** Returns whether a process of the backup has promised the term. No other process can acknowledge in it. */
    boolean hasFollowed() {
        return incarnation != null;
    }

    /** Returns the last index that the backup has acknowledged in the current round, or 0. */
    long getAcknowledgedIndex() {
        return acknowledgedIndex;
    }

    /** Returns the queuing delay of the stream, as of the last acknowledgement. */
    long getQueueNanos() {
        return queueNanos;
    }

    /** Replicates the entry that the primary has just appended. */
    void replicate(long index, EncodedEntry entry, long originNanos) {
        if (isAppending() && nextIndex == index && session.isWritable()) {
            session.send(new PeerMessage.Append(round, nextIndex++, originNanos, entry));
        } else if (state == State.CURRENT && transfer == null && originNanos != PartitionView.NO_ORIGIN) {
            unsentOriginsByIndex.put(index, originNanos);
            if (unsentOriginsByIndex.size() > MAX_UNSENT_ORIGIN_COUNT) {
                unsentOriginsByIndex.pollFirstEntry();
            }
        }
        if (state != State.CURRENT && originNanos != PartitionView.NO_ORIGIN) {
            peers.sendOffer(name, new PeerMessage.Offer(originNanos, entry));
        }
    }

    void announceCommit() {
        if (isStreaming()) {
            session.send(new PeerMessage.Commit(round, getCommitIndex()));
        }
    }

    /** Call it once per heartbeat interval. */
    void adjustStripes() {
        if (transfer != null) {
            transfer.adjustStripes(peers.getLiveQueueNanos(name));
        } else if (state == State.CURRENT && hasUnsentCredits(MAX_UNSENT_CREDIT_COUNT)) {
            // One connection carries one credit per round trip, which saturated loops extend to several turns.
            unsentOriginsByIndex.clear();
            startTransferPass();
        }
    }

    void close() {
        closeTransfer();
        session.close();
    }

    private boolean isAppending() {
        return transfer == null && (state == State.CATCHING_UP || state == State.CURRENT);
    }

    private void closeTransfer() {
        if (transfer != null) {
            transfer.close();
            transfer = null;
        }
    }

    private long getCommitIndex() {
        return replica.store.getCommitted().getLastIndex();
    }

    private void startRound() {
        round = new PeerMessage.Round(term, round.number() + 1);
        state = State.HANDSHAKE;
        closeTransfer();
        acknowledgedIndex = 0;
        unsentOriginsByIndex.clear();
        session.send(new PeerMessage.Lead(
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
            session.send(
                    new PeerMessage.Install(round, replica.store.getCommitted().encode()));
            return;
        }
        state = State.TRANSFERRING;
        nextIndex = follow.lastIndex() + 1;
        passEntryCount = Long.MAX_VALUE;
        startCatchUpPass(follow.lastIndex());
        announceCommit();
        progressListener.run();
    }

    private void handleAcknowledge(long index) {
        acknowledgedIndex = index;
        if (transfer != null) {
            transfer.handleAcknowledge(index);
            if (transfer.isRangeRead()) {
                // Only single entries have to wait until the backup has acknowledged every block.
                tryStartTransferPass();
            }
        }
        if (isStreaming() && state != State.CURRENT && index >= passEndIndex) {
            startCatchUpPass(index);
        } else if (transfer != null && index >= passEndIndex) {
            closeTransfer();
            sendLoggedEntries();
        }
        progressListener.run();
    }

    /** Each pass covers the entries logged during the previous one. The backup is current once passes stop shrinking. */
    private void startCatchUpPass(long syncedIndex) {
        if (state == State.TRANSFERRING && tryStartTransferPass()) {
            return;
        }
        closeTransfer();
        state = isPassShrinking(syncedIndex) ? State.CATCHING_UP : State.CURRENT;
        recordPass(syncedIndex);
        sendLoggedEntries();
    }

    private boolean tryStartTransferPass() {
        boolean isNeeded = (state == State.CURRENT || isPassShrinking(nextIndex - 1)) && hasUnsentCredits(1);
        if (isNeeded) {
            startTransferPass();
        }
        return isNeeded;
    }

    private void startTransferPass() {
        if (transfer == null) {
            transfer = new BacklogTransfer(replica, name, round, session, this::startRound);
        }
        recordPass(nextIndex - 1);
        transfer.sendRange(nextIndex, passEndIndex + 1);
        nextIndex = passEndIndex + 1;
    }

    private boolean hasUnsentCredits(int creditCount) {
        return replica.store
                .getLog()
                .hasBytesFrom(
                        nextIndex, creditCount * replica.endpoint.capacities().creditBytes());
    }

    /** Returns whether the log has entries after {@code priorIndex}, but fewer than the last pass. */
    private boolean isPassShrinking(long priorIndex) {
        long entryCount = replica.store.getLog().getLastIndex() - priorIndex;
        return entryCount > 0 && entryCount < passEntryCount;
    }

    private void recordPass(long priorIndex) {
        passEndIndex = replica.store.getLog().getLastIndex();
        passEntryCount = passEndIndex - priorIndex;
    }

    private void sendLoggedEntries() {
        EntryLog log = replica.store.getLog();
        while (isAppending() && nextIndex <= log.getLastIndex() && session.isWritable()) {
            long originNanos =
                    Objects.requireNonNullElse(unsentOriginsByIndex.remove(nextIndex), PartitionView.NO_ORIGIN);
            session.send(new PeerMessage.Append(round, nextIndex, originNanos, log.readEntry(nextIndex)));
            nextIndex++;
        }
    }

    private final class StreamHandler implements PeerSession.Handler {
        @Override
        public void onOpen() {
            startRound();
        }

        @Override
        public void onWritable() {
            if (transfer != null) {
                transfer.onWritable();
            }
            sendLoggedEntries();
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
                    && isStreaming()) {
                queueNanos = ack.queueNanos();
                handleAcknowledge(ack.index());
            }
        }
    }
}
