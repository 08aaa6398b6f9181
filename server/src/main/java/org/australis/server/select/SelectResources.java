package org.australis.server.select;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.batch.DividedBatchCodec;
import org.australis.core.io.HeapBudget;
import org.australis.transport.MemoryBudget;
import org.jspecify.annotations.Nullable;

/**
 * The slots and the memory that the SELECTs of a node share. An operator's step allocates before it is counted, so a statement computes only
 * while it holds a slot. It is thread-safe.
 */
final class SelectResources {
    private static final long SLOT_TIMEOUT_SECONDS = 300;
    private static final long CONSTANT_SLICE_MILLIS = 200;
    /** What one reading SELECT may count on, for its buffered input and the steps of its operators. */
    private static final long HEAP_BYTES_PER_SLOT = 128 << 20;

    private final long quotaBytes;
    private final long constantQuotaBytes;
    private final long referenceQuotaBytes;
    private final MemoryBudget budget;
    private final MemoryBudget stepBudget;
    private final MemoryBudget suspendedBudget;
    private final SlotQueue readSlots;
    /** Small statements that read no stored rows take turns at each step, and so never wait for a long one. A long step moves to a free read slot. */
    private final SlotQueue constantSlots = new SlotQueue(1);

    SelectResources(HeapBudget heap, int maxStatementCount) {
        long heapBytes = heap.getHeapBytes();
        quotaBytes = Math.min(heapBytes / 8, 1L << 30);
        constantQuotaBytes = quotaBytes / maxStatementCount;
        referenceQuotaBytes = heapBytes / 4;
        budget = new MemoryBudget("the SELECTs", heapBytes / 6, heap, HeapBudget.Holder.SELECTS);
        stepBudget = new MemoryBudget("the plans and steps of the SELECTs", heapBytes, heap, HeapBudget.Holder.SELECTS);
        suspendedBudget = new MemoryBudget(
                "the SELECTs whose clients do not read, and that are", heapBytes / 16, heap, HeapBudget.Holder.SELECTS);
        readSlots = new SlotQueue(Math.clamp(heapBytes / HEAP_BYTES_PER_SLOT, 2, maxStatementCount));
    }

    long getQuotaBytes() {
        return quotaBytes;
    }

    /** Throws UNAVAILABLE if the heap budget lacks {@code statementBytes}, which the statement holds even while it waits for a slot. */
    Grant openGrant(SelectCursor cursor, long statementBytes) {
        return new Grant(cursor, stepBudget.reserveBytes(statementBytes));
    }

    /** What one statement holds. Only its computing thread may call it. */
    final class Grant implements AutoCloseable {
        private final SelectCursor cursor;
        private final MemoryBudget.Reservation statementReservation;
        private final MemoryBudget.Reservation reservation = budget.reserveBytes(0);
        private final MemoryBudget.Reservation stepReservation = stepBudget.reserveBytes(0);
        private final MemoryBudget.Reservation suspendedReservation = suspendedBudget.reserveBytes(0);
        private final MemoryBudget.Reservation referenceReservation = stepBudget.reserveBytes(0);
        private SlotQueue.@Nullable Ticket ticket;
        private boolean needsReadSlot;
        private long operatorBytes;
        private long referenceBytes;
        /** The size of the batch that the client is receiving, if it is one large row. */
        private long sentRowBytes;

        private Grant(SelectCursor cursor, MemoryBudget.Reservation statementReservation) {
            this.cursor = cursor;
            this.statementReservation = statementReservation;
        }

        /** Blocks until the statement may compute. */
        void acquireSlot() {
            if (ticket != null) {
                return;
            }
            ticket = (needsReadSlot ? readSlots : constantSlots).createTicket();
            CompletableFuture<Boolean> grant = ticket.requestSlot(SLOT_TIMEOUT_SECONDS);
            while (!needsReadSlot
                    && !grant.isDone()
                    && !cursor.await(
                            grant.copy().completeOnTimeout(false, CONSTANT_SLICE_MILLIS, TimeUnit.MILLISECONDS))) {
                constantSlots.tryMoveSlowHolder(readSlots, TimeUnit.MILLISECONDS.toNanos(CONSTANT_SLICE_MILLIS));
            }
            if (!cursor.await(grant)) {
                throw new AustralisException(
                        AustralisException.Code.UNAVAILABLE,
                        "the SELECT has waited " + SLOT_TIMEOUT_SECONDS
                                + " s for others on this node; use another node");
            }
        }

        /** Blocks until the statement may read stored rows. */
        void acquireReadSlot() {
            if (!needsReadSlot) {
                releaseSlot();
                needsReadSlot = true;
            }
            acquireSlot();
        }

        /** Counts a decoded reference table or an index, or releases it if {@code byteCount} is negative. */
        void addReferenceBytes(long byteCount) {
            long totalBytes = referenceBytes + byteCount;
            if (totalBytes > referenceQuotaBytes) {
                throw new AustralisException(
                        AustralisException.Code.LIMIT_EXCEEDED,
                        "the reference tables of the SELECT and their indexes take at least " + totalBytes
                                + " bytes of memory; the limit is " + referenceQuotaBytes
                                + ", a quarter of the node's heap");
            }
            referenceReservation.resize(totalBytes);
            referenceBytes = totalBytes;
        }

        void setOperatorBytes(long byteCount) {
            operatorBytes = byteCount;
            reserveBytes(sentRowBytes);
            if (!needsReadSlot) {
                releaseSlot();
                needsReadSlot = byteCount > constantQuotaBytes;
                acquireSlot();
            }
        }

        /**
         * Passes {@code rows} to the client. If that is idle while others wait, the statement gives up its slot and its buffered input.
         *
         * @param stepSizer returns the memory of the running step, which the slot bounds instead of the quota
         * @param inputSuspender discards the buffered input
         */
        void emitRows(Batch rows, LongSupplier stepSizer, Runnable inputSuspender) {
            long batchBytes = rows.estimateBytes();
            long rowBytes = batchBytes > DividedBatchCodec.MAX_PART_BYTES ? batchBytes : 0;
            reserveBytes(sentRowBytes + rowBytes);
            if (!needsReadSlot) {
                releaseSlot();
            }
            cursor.awaitReader(() -> {
                requireCapacity();
                if (ticket != null) {
                    long idleBytes = stepSizer.getAsLong() + batchBytes - rowBytes;
                    if (readSlots.hasWaitingRequest()) {
                        inputSuspender.run();
                        stepReservation.resize(0);
                        suspendedReservation.resize(idleBytes);
                        releaseSlot();
                    } else {
                        stepReservation.resize(idleBytes);
                    }
                }
            });
            sentRowBytes = rowBytes;
            reserveBytes(sentRowBytes);
            cursor.emitRows(rows);
            acquireSlot();
            stepReservation.resize(0);
            suspendedReservation.resize(0);
        }

        /** Releases all but the memory of the last row, and blocks until the client has read that. */
        void emitEnd(String completeness) {
            releaseSlot();
            operatorBytes = 0;
            referenceReservation.close();
            reserveBytes(sentRowBytes);
            cursor.awaitReader(this::requireCapacity);
            close();
            cursor.emitEnd(completeness);
        }

        @Override
        public void close() {
            reservation.close();
            referenceReservation.close();
            statementReservation.close();
            stepReservation.close();
            suspendedReservation.close();
            // The next statement may need that memory at once.
            releaseSlot();
        }

        /** The operator that emits a row also counts it, but may finish before the client has read it. */
        private void reserveBytes(long outputBytes) {
            reservation.resize(Math.max(operatorBytes, outputBytes));
        }

        /** An idle statement must not keep memory that the continuous queries need. */
        private void requireCapacity() {
            reservation.requireCapacity();
            statementReservation.requireCapacity();
            stepReservation.requireCapacity();
            suspendedReservation.requireCapacity();
        }

        private void releaseSlot() {
            if (ticket != null) {
                ticket.close();
                ticket = null;
            }
        }
    }
}
