package org.australis.cluster.fragment;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;
import org.australis.cluster.metadata.PartitionId;
import org.australis.core.batch.Batch;
import org.australis.core.io.Scheduler;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.australis.dpc.FragmentInput;
import org.australis.protocol.admin.Futures;
import org.australis.protocol.feed.MissingInput;
import org.jspecify.annotations.Nullable;

/**
 * Runs the steps of {@link ScanRecomputation}s outside the event loop, so a redo uses idle cores. The step that is
 * earliest in event time runs first, and one that needs a new block of input waits until the others have reached it. So
 * the recomputations move through the log together, and each block is read and decoded once.
 */
final class RecomputationQueue {
    /** Each block costs a few turns of a busy event loop, whatever its size. */
    private static final int BLOCK_ROW_COUNT = 98_304;

    private static final int MAX_BLOCK_COUNT = 2;
    /** Longer than the deadlines of live lanes, whose steps therefore run first. */
    private static final long DISPATCH_TIMEOUT_NANOS = 3 * Timestamps.SECOND;
    /** Live input that arrives older than this, beyond its usual age, shows that the node is overloaded. */
    private static final long MAX_EXCESS_INPUT_AGE_NANOS = 120 * Timestamps.MILLISECOND;

    private static final long OVERLOAD_PAUSE_NANOS = 50 * Timestamps.MILLISECOND;
    private static final int MAX_PAUSE_COUNT = 20;

    private record Entry(ScanInput input, long position, long sequence, Supplier<CompletableFuture<?>> step) {}

    /** The rows of a span that is stable for a set of streams. */
    private record Block(PartitionId partition, BitSet streamIndexes, Span span, Batch rows) {}

    private final Scheduler scheduler;
    private final PriorityQueue<Entry> entries =
            new PriorityQueue<>(Comparator.comparingLong(Entry::position).thenComparingLong(Entry::sequence));
    private final ArrayDeque<Block> blocks = new ArrayDeque<>();
    private long nextSequence;
    private int runningCount;
    private boolean dispatchScheduled;
    private int pauseCount;

    RecomputationQueue(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** Queues a step, which reads its input on the loop and returns a future of the rest. It handles its own errors. */
    void submit(ScanInput input, long position, Supplier<CompletableFuture<?>> step) {
        entries.add(new Entry(input, position, nextSequence++, step));
        scheduleDispatch();
    }

    /** Returns the input for a step from {@code position}: the shared block, if the input is stable there. */
    FragmentInput selectInput(ScanInput input, long position) {
        long limit =
                Math.min(input.getUnion().getStableFrontier(), input.getKey().rowsEnd());
        if (position >= limit) {
            return input;
        }
        Block block = findBlock(input, position);
        if (block == null) {
            long end = input.findStepEnd(position, limit, BLOCK_ROW_COUNT);
            block = new Block(
                    input.getKey().partition(),
                    input.getKey().streamIndexes(),
                    new Span(position, end),
                    input.readRows(position, end));
            blocks.addFirst(block);
            if (blocks.size() > MAX_BLOCK_COUNT) {
                blocks.removeLast();
            }
        }
        return new BlockInput(block, limit);
    }

    /** Frees the blocks if no recomputation is running. */
    void releaseBlocks() {
        if (runningCount == 0 && entries.isEmpty()) {
            blocks.clear();
        }
    }

    private record BlockInput(Block block, long stableFrontier) implements FragmentInput {
        @Override
        public List<? extends Channel> getChannels() {
            return List.of();
        }

        @Override
        public long findStepEnd(long from, long limit, int maxRowCount) {
            return Math.min(Math.min(limit, stableFrontier), block.span().to());
        }

        @Override
        public List<MissingInput> read(long from, long to, ObjIntConsumer<Batch> sink) {
            sink.accept(block.rows(), 0);
            return List.of();
        }

        @Override
        public Batch selectRows(Batch rows, long from, long to) {
            return block.span().equals(new Span(from, to)) ? rows : rows.slice(from, to);
        }
    }

    private @Nullable Block findBlock(ScanInput input, long position) {
        for (Block block : blocks) {
            if (block.span().from() <= position
                    && position < block.span().to()
                    && block.partition().equals(input.getKey().partition())
                    && block.streamIndexes().equals(input.getKey().streamIndexes())) {
                return block;
            }
        }
        return null;
    }

    private void scheduleDispatch() {
        if (!dispatchScheduled) {
            dispatchScheduled = true;
            scheduler.executeComputation(DISPATCH_TIMEOUT_NANOS, this::dispatchSteps);
        }
    }

    private void dispatchSteps() {
        // Freshness comes before the correction, but the correction is never starved.
        if (!entries.isEmpty()
                && pauseCount < MAX_PAUSE_COUNT
                && entries.element().input().getExcessInputAgeNanos() > MAX_EXCESS_INPUT_AGE_NANOS) {
            pauseCount++;
            scheduler.schedule(OVERLOAD_PAUSE_NANOS, this::dispatchSteps);
            return;
        }
        pauseCount = 0;
        dispatchScheduled = false;
        for (Entry entry = entries.peek();
                entry != null && (runningCount == 0 || findBlock(entry.input(), entry.position()) != null);
                entry = entries.peek()) {
            entries.remove();
            runningCount++;
            Futures.addCallbacks(entry.step().get(), _ -> finishStep(), _ -> finishStep());
        }
    }

    private void finishStep() {
        runningCount--;
        scheduleDispatch();
    }
}
