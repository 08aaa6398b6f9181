package org.australis.ingest.replication;

import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.australis.core.AustralisException;
import org.australis.core.io.Capacities;
import org.australis.core.io.Futures;
import org.australis.core.time.Timestamps;
import org.australis.ingest.log.EntryRange;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends a range of the log to a backup as {@link EntryBlock}s, striped over several connections, within one round. The
 * backup restores their order. See journal/backlog-transfer.md.
 *
 * <p>Invariants: each block is sent once, and one that may be lost fails the round. The blocks that the backup has not
 * synced fit a window, which bounds its memory. Workers read the blocks. One task sends one block, so
 * live work passes between any two.
 */
final class BacklogTransfer implements PeerSession.Handler {
    private static final Logger LOG = LoggerFactory.getLogger(BacklogTransfer.class);
    private static final int MAX_STRIPE_COUNT = 8;
    private static final int BLOCKS_PER_CREDIT = 16;
    private static final int HEAP_TO_WINDOW_RATIO = 16;

    /** After a block that compression has not shortened, it is tried again after this many. */
    private static final int UNCOMPRESSED_BLOCK_COUNT = 64;

    private final Replica replica;
    private final String backupName;
    private final PeerMessage.Round round;
    private final Runnable failureListener;
    private final long windowBytes;
    private final long startNanos;
    /** The first is the round's own session, which this transfer does not close. */
    private final List<PeerSession> stripes = new ArrayList<>();

    private final Deque<EntryRange> unacknowledgedRanges = new ArrayDeque<>();
    private final Deque<EntryBlock> readyBlocks = new ArrayDeque<>();
    private long nextIndex;
    private long endIndex;
    private long unacknowledgedBytes;
    private long totalBytes;
    /** The blocks that are being read or are ready. */
    private int unsentBlockCount;

    private int compressionCountdown;
    private int activeStripeCount = 1;
    private int lastStripeIndex;
    private boolean stepScheduled;
    private boolean closed;

    /** {@code failureListener} must close the transfer and start another round. */
    BacklogTransfer(
            Replica replica,
            String backupName,
            PeerMessage.Round round,
            PeerSession session,
            Runnable failureListener) {
        this.replica = replica;
        this.backupName = backupName;
        this.round = round;
        this.failureListener = failureListener;
        Capacities capacities = replica.endpoint.capacities();
        windowBytes = Math.clamp(
                capacities.heapBytes() / HEAP_TO_WINDOW_RATIO,
                capacities.creditBytes(),
                (long) MAX_STRIPE_COUNT * capacities.creditBytes());
        stripes.add(session);
        startNanos = replica.endpoint.monotonicNanos();
    }

    /** Sends the entries {@code [firstIndex, newEndIndex)}. The backup must have acknowledged all earlier ones. */
    void sendRange(long firstIndex, long newEndIndex) {
        nextIndex = firstIndex;
        endIndex = newEndIndex;
        scheduleStep();
    }

    void handleAcknowledge(long index) {
        while (!unacknowledgedRanges.isEmpty()
                && unacknowledgedRanges.getFirst().endIndex() <= index + 1) {
            unacknowledgedBytes -= unacknowledgedRanges.removeFirst().byteCount();
        }
        scheduleStep();
    }

    /**
     * Adds a stripe, or halves their number if live frames to the backup are queued, since the flows then share a
     * bottleneck. Call it once per heartbeat interval.
     */
    void adjustStripes(long liveQueueNanos) {
        if (liveQueueNanos > replica.endpoint.timeouts().heartbeatIntervalNanos() / 2) {
            activeStripeCount = Math.max(1, activeStripeCount / 2);
        } else if (activeStripeCount < MAX_STRIPE_COUNT && (nextIndex < endIndex || unsentBlockCount > 0)) {
            if (activeStripeCount++ == stripes.size()) {
                stripes.add(PeerSession.connectStripe(replica, backupName, stripes.size(), this));
            }
            scheduleStep();
        }
    }

    void close() {
        LOG.info(
                "Transferred {} bytes of {} to {} in {} ms",
                totalBytes - unacknowledgedBytes,
                replica.getEntry().id(),
                backupName,
                (replica.endpoint.monotonicNanos() - startNanos) / Timestamps.MILLISECOND);
        closed = true;
        stripes.subList(1, stripes.size()).forEach(PeerSession::close);
    }

    @Override
    public void onOpen() {
        scheduleStep();
    }

    @Override
    public void onWritable() {
        scheduleStep();
    }

    @Override
    public void onClose() {
        failureListener.run();
    }

    @Override
    public void onMessage(PeerMessage message) {
        throw AustralisException.corrupt("unexpected " + message.getClass().getSimpleName() + " message on a stripe");
    }

    private void scheduleStep() {
        if (!stepScheduled) {
            stepScheduled = true;
            replica.endpoint.scheduler().execute(() -> runOrFail(this::runStep));
        }
    }

    private void runStep() {
        stepScheduled = false;
        boolean hasSent = trySendBlock();
        if (tryReadBlock() || hasSent) {
            scheduleStep();
        }
    }

    private boolean tryReadBlock() {
        if (nextIndex == endIndex || unacknowledgedBytes >= windowBytes || unsentBlockCount >= BLOCKS_PER_CREDIT) {
            return false;
        }
        int blockBytes = replica.endpoint.capacities().creditBytes() / BLOCKS_PER_CREDIT;
        EntryRange range = replica.store.getLog().findRange(nextIndex, endIndex, blockBytes);
        nextIndex = range.endIndex();
        unacknowledgedRanges.add(range);
        unacknowledgedBytes += range.byteCount();
        totalBytes += range.byteCount();
        unsentBlockCount++;
        boolean triesCompression = compressionCountdown-- <= 0;
        Futures.addCallbacks(
                replica.store
                        .getLog()
                        .readInBackground(
                                range,
                                records -> EntryBlock.encodeRecords(range.firstIndex(), records, triesCompression)),
                block -> {
                    if (triesCompression) {
                        compressionCountdown = block.isCompressed() ? 0 : UNCOMPRESSED_BLOCK_COUNT;
                    }
                    readyBlocks.add(block);
                    scheduleStep();
                },
                this::failTransfer);
        return true;
    }

    private boolean trySendBlock() {
        for (int count = 0; count < activeStripeCount && !readyBlocks.isEmpty(); count++) {
            lastStripeIndex = (lastStripeIndex + 1) % activeStripeCount;
            PeerSession stripe = stripes.get(lastStripeIndex);
            if (stripe.isWritable()) {
                EntryBlock block = readyBlocks.removeFirst();
                unsentBlockCount--;
                stripe.send(new PeerMessage.Block(round, block));
                return true;
            }
        }
        return false;
    }

    private void runOrFail(Runnable action) {
        try {
            if (!closed) {
                action.run();
            }
        } catch (AustralisException | UncheckedIOException exception) {
            failTransfer(exception);
        }
    }

    private void failTransfer(RuntimeException error) {
        if (!closed) {
            LOG.warn("Cannot read the backlog of {}: {}", replica.getEntry().id(), error.getMessage());
            failureListener.run();
        }
    }
}
