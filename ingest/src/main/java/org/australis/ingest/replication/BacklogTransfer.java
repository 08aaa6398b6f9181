package org.australis.ingest.replication;

import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.EnumMap;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import org.australis.core.AustralisException;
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
 * synced fit a window, which bounds its {@link BlockInbox}. Unsent ones count in the node's {@link TransferMemory}. Workers read the blocks, at normal
 * priority because commits wait for them.
 */
final class BacklogTransfer {
    private static final Logger LOG = LoggerFactory.getLogger(BacklogTransfer.class);
    private static final int MAX_STRIPE_COUNT = 8;

    /** A queue on the link delays this many heartbeats in succession. A pause of either process delays fewer. */
    private static final int CONGESTED_HEARTBEAT_COUNT = 3;

    /** After a block that compression has not shortened, it is tried on only one in this many. */
    private static final int COMPRESSION_PROBE_PERIOD = 64;

    /** What the next block waits for. The log has their frequencies, which show what to enlarge. */
    private enum Limit {
        READ,
        CONNECTIONS,
        BACKUP_SYNC
    }

    private record ReadyBlock(PeerMessage.Block message, long endIndex, byte[] buffer) {}

    private final Replica replica;
    private final String backupName;
    private final PeerMessage.Round round;
    private final Runnable failureListener;
    private final TransferMemory.Share memory;
    private final long startNanos;
    private final PacedTask task;
    /** Has the stripe index 0. This transfer does not close it. */
    private final PeerSession roundSession;

    /** Those with the stripe indexes from 1 on. */
    private final List<Stripe> stripes = new ArrayList<>();

    private final Deque<EntryRange> unacknowledgedRanges = new ArrayDeque<>();
    private final Deque<ReadyBlock> readyBlocks = new ArrayDeque<>();
    private final Map<Limit, Integer> heartbeatCountsByLimit = new EnumMap<>(Limit.class);
    private final IntSummaryStatistics stripeCounts = new IntSummaryStatistics();
    private long nextIndex;
    private long endIndex;
    private long acknowledgedIndex;
    private long unacknowledgedBytes;
    private long totalBytes;
    private long probeBlockCount;
    private boolean isCompressible = true;
    private int delayedHeartbeatCount;
    private int activeStripeCount = 1;
    private int lastStripeIndex;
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
        roundSession = session;
        task = new PacedTask(replica.endpoint, this::runStep);
        memory = replica.transferMemory.openShare(backupName, task::scheduleSteps);
        startNanos = replica.endpoint.monotonicNanos();
    }

    /** Returns whether the range has been read to its end. Its blocks may still be unsent. */
    boolean isRangeRead() {
        return nextIndex == endIndex;
    }

    /** Sends the entries {@code [firstIndex, newEndIndex)}, which follow the previous range. See {@link #isRangeRead}. */
    void sendRange(long firstIndex, long newEndIndex) {
        nextIndex = firstIndex;
        endIndex = newEndIndex;
        task.scheduleSteps();
    }

    void handleAcknowledge(long index) {
        acknowledgedIndex = index;
        while (!unacknowledgedRanges.isEmpty()
                && unacknowledgedRanges.getFirst().endIndex() <= index + 1) {
            unacknowledgedBytes -= unacknowledgedRanges.removeFirst().byteCount();
        }
        task.scheduleSteps();
    }

    /**
     * Adds a stripe, or halves their number if live frames to the backup stay queued, since the flows then share a
     * bottleneck. Call it once per heartbeat interval.
     */
    void adjustStripes(long liveQueueNanos) {
        heartbeatCountsByLimit.merge(findLimit(), 1, Integer::sum);
        stripeCounts.accept(activeStripeCount);
        if (liveQueueNanos > replica.endpoint.timeouts().heartbeatIntervalNanos() / 2) {
            if (++delayedHeartbeatCount >= CONGESTED_HEARTBEAT_COUNT) {
                activeStripeCount = Math.max(1, activeStripeCount / 2);
            }
            return;
        }
        delayedHeartbeatCount = 0;
        if (activeStripeCount < MAX_STRIPE_COUNT && (!isRangeRead() || memory.hasUnsentBlocks())) {
            if (activeStripeCount++ > stripes.size()) {
                stripes.add(new Stripe(stripes.size() + 1));
            }
            task.scheduleSteps();
        }
    }

    void close() {
        LOG.info(
                "Transferred {} bytes of {} to {} in {} ms, on {} connections on average; heartbeats by limit: {}",
                totalBytes - unacknowledgedBytes,
                replica.getEntry().id(),
                backupName,
                (replica.endpoint.monotonicNanos() - startNanos) / Timestamps.MILLISECOND,
                Math.max(1, Math.round(stripeCounts.getAverage())),
                heartbeatCountsByLimit);
        closed = true;
        memory.close();
        stripes.forEach(stripe -> stripe.session.close());
    }

    /** Call it when the round's session has credit again. */
    void onWritable() {
        task.scheduleSteps();
    }

    private Limit findLimit() {
        if (!readyBlocks.isEmpty()) {
            return Limit.CONNECTIONS;
        }
        return isRangeRead() || unacknowledgedBytes >= memory.computeWindowBytes() ? Limit.BACKUP_SYNC : Limit.READ;
    }

    private boolean runStep() {
        try {
            boolean hasSent = !closed && trySendBlock();
            return (!closed && tryReadBlock()) || hasSent;
        } catch (AustralisException | UncheckedIOException exception) {
            failTransfer(exception);
            return false;
        }
    }

    private boolean tryReadBlock() {
        if (!memory.tryTakeTurn(!isRangeRead() && unacknowledgedBytes < memory.computeWindowBytes())) {
            return false;
        }
        // With the entry that exceeds blockBytes, a block usually fits the reused buffers.
        int blockBytes = EntryBlock.getBufferBytes(replica.endpoint.capacities()) * 3 / 4;
        EntryRange range = replica.store.getLog().findRange(nextIndex, endIndex, blockBytes);
        nextIndex = range.endIndex();
        unacknowledgedRanges.add(range);
        unacknowledgedBytes += range.byteCount();
        totalBytes += range.byteCount();
        byte[] buffer = memory.acquireBuffer(Math.toIntExact(range.byteCount()));
        boolean triesCompression = isCompressible || ++probeBlockCount % COMPRESSION_PROBE_PERIOD == 0;
        Futures.addCallbacks(
                replica.store
                        .getLog()
                        .createReader(range)
                        .prepareRead(length -> length <= buffer.length ? buffer : new byte[length])
                        .thenCompose(reader -> replica.endpoint
                                .scheduler()
                                .offload(() ->
                                        EntryBlock.encodeRecords(range.firstIndex(), reader.get(), triesCompression))),
                block -> {
                    if (triesCompression) {
                        isCompressible = block.isCompressed();
                    }
                    readyBlocks.add(new ReadyBlock(new PeerMessage.Block(round, block), range.endIndex(), buffer));
                    task.scheduleSteps();
                },
                this::failTransfer);
        return true;
    }

    private boolean trySendBlock() {
        for (int count = 0; count < activeStripeCount && !readyBlocks.isEmpty(); count++) {
            lastStripeIndex = (lastStripeIndex + 1) % activeStripeCount;
            if (trySendBlockOn(lastStripeIndex, readyBlocks.getFirst())) {
                memory.releaseBuffer(readyBlocks.removeFirst().buffer());
                return true;
            }
        }
        return false;
    }

    private boolean trySendBlockOn(int stripeIndex, ReadyBlock block) {
        if (stripeIndex > 0) {
            return stripes.get(stripeIndex - 1).trySendBlock(block);
        }
        if (!roundSession.isWritable()) {
            return false;
        }
        roundSession.send(block.message());
        return true;
    }

    private void failTransfer(RuntimeException error) {
        if (!closed) {
            LOG.warn("Cannot read the backlog of {}: {}", replica.getEntry().id(), error.getMessage());
            failureListener.run();
        }
    }

    /** An additional connection. Its loss fails the round only if it has carried a block that is not acknowledged. */
    private final class Stripe implements PeerSession.Handler {
        private final PeerSession session;
        private long sentEndIndex;

        Stripe(int stripeIndex) {
            session = PeerSession.connectStripe(replica, backupName, stripeIndex, this);
        }

        boolean trySendBlock(ReadyBlock block) {
            if (!session.isPeerReading() || !session.isWritable()) {
                return false;
            }
            sentEndIndex = Math.max(sentEndIndex, block.endIndex());
            session.send(block.message());
            return true;
        }

        @Override
        public void onOpen() {
            session.optimizeForThroughput();
            task.scheduleSteps();
        }

        @Override
        public void onWritable() {
            task.scheduleSteps();
        }

        @Override
        public void onClose() {
            if (sentEndIndex > acknowledgedIndex + 1) {
                failureListener.run();
            }
        }

        @Override
        public void onMessage(PeerMessage message) {
            throw AustralisException.corrupt(
                    "unexpected " + message.getClass().getSimpleName() + " message on a stripe");
        }
    }
}
