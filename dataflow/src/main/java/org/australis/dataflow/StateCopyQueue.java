package org.australis.dataflow;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.australis.core.io.Environment;
import org.australis.core.io.HeapBudget;
import org.australis.core.io.Scheduler;

/**
 * Admits the copies of stable state that a node makes, in order of request and within the heap budget. One copy of any size is always
 * admitted. A holder must not wait for an admission on another node, which could be waiting for this one.
 */
final class StateCopyQueue {
    /** A fork of the state and its encoding, or an encoding and the state that is read from it. */
    private static final int COPY_COUNT = 2;

    private static final int QUOTA_DIVISOR = 4;

    /** Each has a minimum that needs no turn, so that a stalled disk or a slow link delays only large copies of another purpose. */
    enum Purpose {
        CHECKPOINT,
        UPLOAD,
        DOWNLOAD
    }

    private record Request(LongSupplier stateSizer, Runnable grantListener) {}

    /** The memory of one copy at a time. */
    final class Reservation {
        private final Purpose purpose;
        private long heldBytes;

        private Reservation(Purpose purpose) {
            this.purpose = purpose;
        }

        /** Runs {@code grantListener}, possibly at once, when the copies of a state of the size that {@code stateSizer} returns fit. */
        void acquireMemory(LongSupplier stateSizer, Runnable grantListener) {
            Request request = new Request(stateSizer, grantListener);
            if (canGrant(this, stateSizer.getAsLong(), requests.isEmpty())) {
                grantRequest(request);
            } else {
                requests.put(this, request);
            }
        }

        /** Reserves the copies of {@code stateBytes} only if they need no turn. */
        boolean tryAcquireMinimum(long stateBytes) {
            boolean isGranted = canGrant(this, stateBytes, false);
            if (isGranted) {
                setBytes(COPY_COUNT * stateBytes);
            }
            return isGranted;
        }

        /** Grants a waiting request at once. */
        void skipQueue() {
            Request request = requests.remove(this);
            if (request != null) {
                grantRequest(request);
                scheduleGrants();
            }
        }

        /** Keeps only {@code byteCount}, once the other copy is no longer held. */
        void retainBytes(long byteCount) {
            setBytes(byteCount);
            scheduleGrants();
        }

        /** Frees the memory, or withdraws the request. */
        void releaseMemory() {
            requests.remove(this);
            retainBytes(0);
        }

        private void grantRequest(Request request) {
            setBytes(COPY_COUNT * request.stateSizer().getAsLong());
            request.grantListener().run();
        }

        private void setBytes(long byteCount) {
            account.addBytes(byteCount - heldBytes);
            bytesByPurpose[purpose.ordinal()] += byteCount - heldBytes;
            heldBytes = byteCount;
        }
    }

    private final Scheduler scheduler;
    private final HeapBudget.Account account;
    private final long maxUnqueuedStateBytes;
    private final long minBytesPerPurpose;
    private final long[] bytesByPurpose = new long[Purpose.values().length];
    private final Map<Reservation, Request> requests = new LinkedHashMap<>();
    private boolean isGrantScheduled;

    StateCopyQueue(Environment environment) {
        scheduler = environment.scheduler();
        account = environment.heap().openAccount(HeapBudget.Holder.CHECKPOINTS);
        maxUnqueuedStateBytes = environment.capacities().blockBytes();
        minBytesPerPurpose = environment.capacities().heapBytes() / 32;
    }

    Reservation createReservation(Purpose purpose) {
        return new Reservation(purpose);
    }

    private boolean canGrant(Reservation reservation, long stateBytes, boolean isFirst) {
        long byteCount = COPY_COUNT * stateBytes;
        return stateBytes <= maxUnqueuedStateBytes
                || bytesByPurpose[reservation.purpose.ordinal()] + byteCount <= minBytesPerPurpose
                || (isFirst
                        && (account.getBytes() <= minBytesPerPurpose
                                || account.getBytes() + byteCount <= account.computeQuotaBytes(QUOTA_DIVISOR)));
    }

    /** A listener may release its memory at once, so a direct call could recurse through all requests. */
    private void scheduleGrants() {
        if (!requests.isEmpty() && !isGrantScheduled) {
            isGrantScheduled = true;
            scheduler.execute(this::grantRequests);
        }
    }

    private void grantRequests() {
        isGrantScheduled = false;
        boolean isFirst = true;
        List<Reservation> waiting = new ArrayList<>(requests.keySet());
        for (Reservation reservation : waiting) {
            Request request = requests.get(reservation);
            if (request != null && canGrant(reservation, request.stateSizer().getAsLong(), isFirst)) {
                requests.remove(reservation);
                reservation.grantRequest(request);
            } else if (request != null) {
                isFirst = false;
            }
        }
    }
}
