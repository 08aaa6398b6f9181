package org.australis.ingest.replication;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import org.australis.core.io.Capacities;
import org.australis.core.io.HeapBudget;

/** The memory of all {@link BacklogTransfer}s of one node, as a primary and as a backup. A split ends for all partitions at once. */
public final class TransferMemory {
    private static final int MAX_WINDOW_CREDIT_COUNT = 16;

    private final Capacities capacities;
    private final long maxUnsentBytes;
    private final List<Share> shares = new ArrayList<>();
    /** They read in turn, so that one block of any size fits sooner or later. */
    private final SequencedSet<Share> waitingShares = new LinkedHashSet<>();

    private final Deque<byte[]> freeBuffers = new ArrayDeque<>();
    private final HeapBudget.Account unsentAccount;
    private long inboxBytes;

    public TransferMemory(Capacities capacities, HeapBudget heap) {
        unsentAccount = heap.openAccount(HeapBudget.Holder.INGEST_BUFFERS);
        this.capacities = capacities;
        maxUnsentBytes = Math.max(capacities.heapBytes() / 16, 2L * capacities.creditBytes());
    }

    /** {@code turnListener} runs when a refused share may read again. It must not call back at once. */
    Share openShare(String backupName, Runnable turnListener) {
        Share share = new Share(backupName, turnListener);
        shares.add(share);
        return share;
    }

    /** Counts direct memory of a {@link BlockInbox}. Throws if the inboxes would exceed half the heap's size, which ends that round. */
    void reserveInboxBytes(int byteCount) {
        if (inboxBytes + byteCount > Math.max(capacities.heapBytes() / 2, 2L * getMaxWindowBytes())) {
            throw new UncheckedIOException(
                    new IOException("received backlog of " + inboxBytes + " bytes waits for the disk"));
        }
        inboxBytes += byteCount;
    }

    void releaseInboxBytes(long byteCount) {
        inboxBytes -= byteCount;
    }

    private long getMaxWindowBytes() {
        return Math.clamp(
                capacities.heapBytes() / 4,
                capacities.creditBytes(),
                (long) MAX_WINDOW_CREDIT_COUNT * capacities.creditBytes());
    }

    private void notifyNextShare() {
        if (!waitingShares.isEmpty() && unsentAccount.getBytes() < maxUnsentBytes) {
            waitingShares.getFirst().turnListener.run();
        }
    }

    /** The blocks of one transfer that are being read or are ready. */
    final class Share {
        private final String backupName;
        private final Runnable turnListener;
        private long unsentBytes;

        private Share(String backupName, Runnable turnListener) {
            this.backupName = backupName;
            this.turnListener = turnListener;
        }

        /** Returns how many bytes the backup may lack a sync for. */
        long computeWindowBytes() {
            long transferCount = shares.stream()
                    .filter(share -> share.backupName.equals(backupName))
                    .count();
            return Math.max(capacities.creditBytes(), getMaxWindowBytes() / transferCount);
        }

        boolean hasUnsentBlocks() {
            return unsentBytes > 0;
        }

        /** Returns whether one more block may be read, of any size. {@code hasBlock} is whether the transfer has one to read. */
        boolean tryTakeTurn(boolean hasBlock) {
            boolean isRequested = hasBlock
                    && unsentBytes
                            < Math.min(2L * capacities.creditBytes(), Math.ceilDiv(maxUnsentBytes, shares.size()));
            if (isRequested
                    && (unsentAccount.getBytes() >= maxUnsentBytes
                            || (!waitingShares.isEmpty()
                                    && !waitingShares.getFirst().equals(this)))) {
                waitingShares.add(this);
                return false;
            }
            if (waitingShares.remove(this)) {
                notifyNextShare();
            }
            return isRequested;
        }

        /** Returns a buffer of at least {@code byteCount} bytes, which counts until {@link #releaseBuffer} or {@link #close}. */
        byte[] acquireBuffer(int byteCount) {
            int pooledBytes = EntryBlock.getBufferBytes(capacities);
            byte[] buffer = byteCount > pooledBytes || freeBuffers.isEmpty()
                    ? new byte[Math.max(byteCount, pooledBytes)]
                    : freeBuffers.pop();
            unsentBytes += buffer.length;
            unsentAccount.addBytes(buffer.length);
            return buffer;
        }

        void releaseBuffer(byte[] buffer) {
            unsentBytes -= buffer.length;
            unsentAccount.addBytes(-buffer.length);
            if (buffer.length == EntryBlock.getBufferBytes(capacities)) {
                freeBuffers.push(buffer);
            }
            notifyNextShare();
        }

        /** A worker may still fill its buffers, so they are not reused. */
        void close() {
            unsentAccount.addBytes(-unsentBytes);
            unsentBytes = 0;
            shares.remove(this);
            waitingShares.remove(this);
            if (shares.isEmpty()) {
                freeBuffers.clear();
            }
            notifyNextShare();
        }
    }
}
