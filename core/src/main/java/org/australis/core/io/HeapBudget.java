package org.australis.core.io;

import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Counts what one process retains in its heap. The quotas of the holders overlap, so each also stays within what the holders of the same or
 * a higher priority leave of one common capacity. It is thread-safe. See journal/heap-budget.md.
 */
public final class HeapBudget {
    /** In descending order of priority. */
    private enum Priority {
        DEFINITION,
        STABLE,
        BUFFER,
        TENTATIVE,
        REPLAY,
        CLIENT,
        CHECKPOINT,
        CACHE
    }

    /** A kind of retained memory. The lower-case names are the labels of a metric. */
    public enum Holder {
        CATALOG(Priority.DEFINITION),
        REFERENCE_TABLES(Priority.DEFINITION),
        REPLICAS(Priority.DEFINITION),
        STABLE_STATE(Priority.STABLE),
        INPUT(Priority.BUFFER),
        STEPS(Priority.BUFFER),
        FEEDS(Priority.BUFFER),
        MESSAGES(Priority.BUFFER),
        INGEST_BUFFERS(Priority.BUFFER),
        INGEST_OFFERS(Priority.BUFFER),
        INGEST_BACKLOG(Priority.BUFFER),
        TENTATIVE_STATE(Priority.TENTATIVE),
        REPLAY_JOBS(Priority.REPLAY),
        REQUESTS(Priority.CLIENT),
        SELECTS(Priority.CLIENT),
        SUBSCRIBERS(Priority.CLIENT),
        CHECKPOINTS(Priority.CHECKPOINT),
        FEED_HISTORY(Priority.CACHE),
        INGEST_ROWS(Priority.CACHE),
        INGEST_INDEXES(Priority.CACHE);

        private static final Holder[] VALUES = values();

        private final Priority priority;

        Holder(Priority priority) {
            this.priority = priority;
        }
    }

    /** The bytes of one object of a holder. Its owner must set them to 0 before it drops the account. */
    public final class Account {
        private final Holder holder;
        private final AtomicLong byteCount = new AtomicLong();

        private Account(Holder holder) {
            this.holder = holder;
        }

        public long getBytes() {
            return byteCount.get();
        }

        public void setBytes(long newByteCount) {
            bytesByHolder.addAndGet(holder.ordinal(), newByteCount - byteCount.getAndSet(newByteCount));
        }

        /** A negative {@code addedBytes} releases memory. */
        public void addBytes(long addedBytes) {
            byteCount.addAndGet(addedBytes);
            bytesByHolder.addAndGet(holder.ordinal(), addedBytes);
        }

        /** Returns the bytes of all accounts of this holder. */
        public long getHolderBytes() {
            return HeapBudget.this.getBytes(holder);
        }

        /** See {@link HeapBudget#computeLimitBytes}. */
        public long computeLimitBytes() {
            return HeapBudget.this.computeLimitBytes(holder);
        }

        /** Returns the heap's size divided by {@code quotaDivisor}, or this holder's limit if that is lower, but at least 0. */
        public long computeQuotaBytes(int quotaDivisor) {
            return Math.clamp(computeLimitBytes(), 0, heapBytes / quotaDivisor);
        }

        public boolean isHolderOverQuota(int quotaDivisor) {
            return getHolderBytes() > computeQuotaBytes(quotaDivisor);
        }
    }

    private final long heapBytes;
    private final AtomicLongArray bytesByHolder = new AtomicLongArray(Holder.VALUES.length);

    public HeapBudget(long heapBytes) {
        this.heapBytes = heapBytes;
    }

    public long getHeapBytes() {
        return heapBytes;
    }

    /** A node's old generation has at least three quarters of its heap. The rest of that holds the objects of an idle process. */
    public long getCapacityBytes() {
        return heapBytes / 3 * 2;
    }

    public long getBytes(Holder holder) {
        return bytesByHolder.get(holder.ordinal());
    }

    /** Returns the most that {@code holder} may have now. It is negative if the other holders exceed the capacity. */
    public long computeLimitBytes(Holder holder) {
        long limitBytes = getCapacityBytes();
        for (Holder other : Holder.VALUES) {
            if (other != holder && other.priority.compareTo(holder.priority) <= 0) {
                limitBytes -= getBytes(other);
            }
        }
        return limitBytes;
    }

    public Account openAccount(Holder holder) {
        return new Account(holder);
    }
}
