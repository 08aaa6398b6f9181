package org.australis.ingest.replication;

import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.australis.catalog.metadata.PartitionEntry;
import org.australis.catalog.metadata.PartitionId;
import org.australis.catalog.metadata.TableEntry;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.ingest.PartitionView;
import org.australis.ingest.log.EncodedEntry;
import org.australis.ingest.log.LogEntry;
import org.australis.ingest.log.StreamSet;
import org.australis.protocol.source.Term;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The role that orders entries, for one term. */
public final class Primary {
    private static final Logger LOG = LoggerFactory.getLogger(Primary.class);

    private record CommitWaiter(long index, CompletableFuture<Boolean> future) {}

    private final Replica replica;
    private final Term term;
    private final List<BackupLink> backups = new ArrayList<>();
    private final Deque<CommitWaiter> commitWaiters = new ArrayDeque<>();
    private final Runnable commitTask = this::advanceCommit;
    /** Nothing commits before this entry, which is appended once every backup has promised the term. */
    private long confirmationIndex = Long.MAX_VALUE;

    private long liveByteCount;
    private boolean closed;

    /** Starts a term whose promise is durable. The log must hold every committed entry. */
    Primary(Replica replica, PeerGroup peers, Term term) {
        this.replica = replica;
        this.term = term;
        boolean firstTermOfEpoch =
                replica.store.getLogged().getLastPosition().term().epoch() < term.epoch();
        if (replica.store.getLog().getLastIndex() == 0) {
            replica.markCurrent();
        }
        replica.recordAcknowledgement(replica.store.getLog().getLastIndex());
        append(new LogEntry.TermStart(term));
        if (replica.getCopyState() != CopyState.CURRENT) {
            appendRestore();
        }
        List<PartitionEntry.ReplicaSet> predecessors = replica.getEntry().predecessors();
        for (String member : replica.getEntry().members()) {
            if (!member.equals(replica.endpoint.name())) {
                boolean newcomer = firstTermOfEpoch
                        && !predecessors.isEmpty()
                        && !predecessors.getLast().members().contains(member);
                backups.add(new BackupLink(replica, peers, member, term, newcomer, commitTask));
            }
        }
    }

    public Term getTerm() {
        return term;
    }

    public void append(LogEntry entry) {
        append(EncodedEntry.encode(entry), null, PartitionView.NO_ORIGIN);
    }

    /** Appends an entry and replicates it. {@code decodedRows} are its rows if the caller has decoded them. */
    public void append(EncodedEntry entry, @Nullable Batch decodedRows, long originNanos) {
        if (closed) {
            throw new IllegalStateException("term " + term + " has ended");
        }
        replica.append(entry, decodedRows, originNanos);
        liveByteCount += originNanos == PartitionView.NO_ORIGIN ? 0 : entry.bytes().length;
        for (BackupLink backup : backups) {
            backup.replicate(replica.store.getLog().getLastIndex(), entry, originNanos);
        }
        replica.syncLog(commitTask);
    }

    /** Completes when the present log is committed, or fails with UNAVAILABLE when the term ends first. */
    public CompletableFuture<Boolean> awaitCommit() {
        long index = replica.store.getLog().getLastIndex();
        if (index <= replica.store.getCommitted().getLastIndex()) {
            return CompletableFuture.completedFuture(true);
        }
        if (commitWaiters.isEmpty() || commitWaiters.getLast().index() < index) {
            commitWaiters.add(new CommitWaiter(index, new CompletableFuture<>()));
        }
        return commitWaiters.getLast().future();
    }

    /** Returns whether every backup receives the log. Otherwise nothing commits, as in a split. */
    public boolean isReplicating() {
        return backups.stream().allMatch(BackupLink::isStreaming);
    }

    /** Returns the longest queuing delay of a backup's stream. A slow disk or a busy node does not add to it. */
    public long getQueueNanos() {
        return backups.stream().mapToLong(BackupLink::getQueueNanos).max().orElse(0);
    }

    /** Returns the total size of the live segments of this term. */
    public long getLiveByteCount() {
        return liveByteCount;
    }

    /** Returns whether an entry of this term is committed. */
    boolean isEstablished() {
        return replica.store.getCommitted().getLastIndex() >= confirmationIndex;
    }

    void adjustStripes() {
        backups.forEach(BackupLink::adjustStripes);
    }

    void close() {
        closed = true;
        backups.forEach(BackupLink::close);
        AustralisException error = new AustralisException(
                AustralisException.Code.UNAVAILABLE,
                "term " + term + " of ingest partition " + replica.getEntry().id() + " ended before the commit");
        commitWaiters.forEach(waiter -> waiter.future().completeExceptionally(error));
    }

    /** Only a known restore also applies to later streams, since it may have lost their creation. */
    private void appendRestore() {
        PartitionId id = replica.getEntry().id();
        LOG.warn("No holder of {} can prove that its disk is current. Its paused streams wait for PAUSE or RESUME", id);
        LogEntry.Restore restore = LogEntry.Restore.createAt(
                replica.endpoint.environment().clock().wallNanos(),
                replica.catalog.getSnapshot().get(TableEntry.KIND, id.table()).definition());
        StreamSet streams = new StreamSet();
        streams.set(0, replica.store.getLogged().getStreams().size());
        append(
                replica.getCopyState() == CopyState.RESTORED
                        ? restore
                        : new LogEntry.RestoreTimeChange(streams, restore.time()));
    }

    /**
     * An acknowledgement of the confirmation shows that the backup held its promise while all others held theirs. Without
     * that, members that lose their disks in turn can each acknowledge two rival terms. See journal/ingest-model.md.
     */
    private void appendConfirmation() {
        try {
            append(new LogEntry.TermStart(term));
            confirmationIndex = replica.store.getLog().getLastIndex();
        } catch (UncheckedIOException exception) {
            LOG.warn(
                    "Cannot confirm term {} of {}: {}", term, replica.getEntry().id(), exception.getMessage());
            replica.endpoint.scheduler().schedule(replica.timeouts.getProbeNanos(), commitTask);
        }
    }

    private void advanceCommit() {
        if (!closed && confirmationIndex == Long.MAX_VALUE && backups.stream().allMatch(BackupLink::hasFollowed)) {
            appendConfirmation();
        }
        long index = replica.store.getLog().getSyncedIndex();
        for (BackupLink backup : backups) {
            index = Math.min(index, backup.getAcknowledgedIndex());
        }
        // Entries of earlier terms commit only with one of this term: until then, a log that ends in a later term
        // than theirs would count as more complete without holding them.
        if (closed
                || index < confirmationIndex
                || index <= replica.store.getCommitted().getLastIndex()) {
            return;
        }
        replica.markCurrent();
        replica.recordAcknowledgement(index);
        replica.owner.commit(index);
        backups.forEach(BackupLink::announceCommit);
        while (!commitWaiters.isEmpty() && commitWaiters.getFirst().index() <= index) {
            commitWaiters.removeFirst().future().complete(true);
        }
    }
}
