package org.australis.dataflow.scan;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.australis.core.io.Capacities;
import org.australis.core.io.Futures;
import org.australis.core.io.Scheduler;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.step.ReplayGate;
import org.jspecify.annotations.Nullable;

/**
 * Runs the steps of {@link ScanRecomputation}s outside the event loop, so a redo uses idle cores. The step that is
 * earliest in event time runs first, and the others are at most one block ahead of it. So the recomputations move through
 * the log together, and each block is read and decoded once. Groups that are too far apart for that take turns, so a backfill does not starve a correction.
 */
final class RecomputationQueue {
    /** Enough to keep the threads busy between two turns of the loop, and few enough to end soon after the gate closes. */
    private static final int MAX_RUNNING_STEP_COUNT = 24;

    private static final int HEAP_BYTES_PER_CACHE_BYTE = 32;

    private static final int TURN_BLOCK_COUNT = 2;
    /** A recomputation waits for another that is up to this many blocks behind it, to share the blocks that follow. */
    private static final int MAX_GROUP_BLOCK_COUNT = 32;

    private record Entry(ScanRecomputation recomputation, long position, long sequence) {}

    private final Scheduler scheduler;
    private final ReplayGate gate;
    private final int blockRowCount;
    private final RecomputedBuckets<RunningScan> buckets;
    /** For each scan that has a running step, the recomputations that may need no step after it. */
    private final Map<RunningScan, List<Entry>> waitersByScan = new HashMap<>();

    private final TreeSet<Entry> entries =
            new TreeSet<>(Comparator.comparingLong(Entry::position).thenComparingLong(Entry::sequence));
    /** The number of running steps of each block, oldest block first. */
    private final LinkedHashMap<InputBlock, Integer> stepCounts = new LinkedHashMap<>();

    /** Precedes the next block. */
    private @Nullable CompletableFuture<Void> indexPrefetch;

    private final RecomputationMemory memory;

    /** The steps that wait until other recomputations have released memory. */
    private final List<Entry> deferredEntries = new ArrayList<>();

    /** The steps from this position on have the current turn. */
    private long turnFrom = Timestamps.BEGINNING;

    private long nextTurnFrom;
    private int turnBlockCount;

    private long nextSequence;
    private int runningStepCount;
    private boolean dispatchScheduled;

    RecomputationQueue(Scheduler scheduler, ReplayGate gate, Capacities capacities) {
        this.gate = gate;
        memory = new RecomputationMemory(capacities.heapBytes() / 8);
        buckets = new RecomputedBuckets<>(capacities.heapBytes() / HEAP_BYTES_PER_CACHE_BYTE);
        // Each block costs a few turns of the event loop, but larger ones outlive a young collection and are promoted.
        blockRowCount = capacities.stepRowCount() * 5 / 2;
        this.scheduler = scheduler;
    }

    /** Queues the step of a recomputation that begins at {@code position}. */
    void submit(ScanRecomputation recomputation, long position) {
        entries.add(new Entry(recomputation, position, nextSequence++));
        scheduleDispatch();
    }

    /** Retries the deferred steps, and frees the blocks if no recomputation is running. */
    void releaseBlocks() {
        memory.removeClosedRecomputations();
        if (!deferredEntries.isEmpty()) {
            entries.addAll(deferredEntries);
            deferredEntries.clear();
            scheduleDispatch();
        }
        buckets.removeClosedScans(RunningScan::isClosed);
        if (entries.isEmpty()) {
            stepCounts.values().removeIf(count -> count == 0);
        }
    }

    private void scheduleDispatch() {
        if (!dispatchScheduled && !entries.isEmpty()) {
            dispatchScheduled = true;
            // Dispatching is cheap and other nodes wait for it, so it precedes the redo of any lane.
            gate.runWhenOpen(() -> scheduler.executeInBackground(Timestamps.BEGINNING, this::dispatchNextStep));
        }
    }

    private void dispatchNextStep() {
        dispatchScheduled = false;
        Entry entry = Objects.requireNonNullElse(findFirstEntryFrom(turnFrom), entries.getFirst());
        entries.remove(entry);
        try {
            List<Entry> waiters = waitersByScan.get(entry.recomputation().getScan());
            if (waiters != null) {
                waiters.add(entry);
            } else if (entry.recomputation().needsStep(buckets) && !tryStartOrDeferStep(entry)) {
                entries.add(entry);
                return;
            }
        } catch (RuntimeException exception) {
            entry.recomputation().onFailure(Futures.unwrapError(exception));
        }
        scheduleDispatch();
    }

    private @Nullable Entry findFirstEntryFrom(long position) {
        return entries.isEmpty()
                ? null
                : entries.ceiling(new Entry(entries.getFirst().recomputation(), position, -1));
    }

    /** Starts the turn of the next group, or of the first. Returns whether the step at {@code position} must be queued again. */
    private boolean startNextTurn(long position) {
        long previousFrom = turnFrom;
        turnBlockCount = 0;
        turnFrom = position < nextTurnFrom && findFirstEntryFrom(nextTurnFrom) == null
                ? Timestamps.BEGINNING
                : nextTurnFrom;
        return turnFrom != previousFrom && !entries.isEmpty();
    }

    /** Returns false if the step must wait for running work, whose end dispatches again. */
    private boolean tryStartOrDeferStep(Entry entry) {
        if (memory.isFull()) {
            if (runningStepCount > 0) {
                return false;
            }
            if (!memory.hasLargestState(entry.recomputation())) {
                deferredEntries.add(entry);
                return true;
            }
        }
        return tryStartStep(entry.recomputation(), entry.position());
    }

    private boolean tryStartStep(ScanRecomputation recomputation, long position) {
        if (runningStepCount == MAX_RUNNING_STEP_COUNT) {
            return false;
        }
        ScanInput input = recomputation.getInput();
        long stableEnd =
                Math.min(input.getUnion().getStableFrontier(), input.getKey().rowsEnd());
        if (position >= stableEnd) {

            recomputation.startStep(input, Timestamps.END, _ -> {
                runningStepCount--;
                memory.recordState(recomputation, 0);
                scheduleDispatch();
            });
            runningStepCount++;
            return true;
        }
        InputBlock block = findOrReadBlock(input, position, stableEnd);
        if (block == null || !block.getRows().isDone()) {
            return false;
        }
        block.getRows().join();
        RunningScan scan = recomputation.getScan();
        recomputation.startStep(block, stableEnd, segments -> {
            runningStepCount--;
            memory.recordState(recomputation, 0);
            stepCounts.merge(block, -1, Integer::sum);
            List<Entry> waiters = waitersByScan.remove(scan);
            if (waiters != null) {
                entries.addAll(waiters);
                if (!segments.isEmpty() && segments.getFirst().isStable()) {
                    buckets.addBucket(scan, segments);
                }
            }
            scheduleDispatch();
        });
        runningStepCount++;
        memory.recordState(recomputation, block.getRows().join().estimateBytes());
        stepCounts.merge(block, 1, Integer::sum);
        waitersByScan.put(scan, new ArrayList<>());
        return true;
    }

    private @Nullable InputBlock findOrReadBlock(ScanInput input, long position, long stableEnd) {
        for (InputBlock block : stepCounts.keySet()) {
            if (block.contains(input, position)) {
                return block;
            }
        }
        stepCounts.values().removeIf(count -> count == 0);
        if (turnBlockCount >= TURN_BLOCK_COUNT && startNextTurn(position)) {
            scheduleDispatch();
            return null;
        }
        // Only the successor of a running block is read ahead, so a recomputation that is behind catches up.
        if (!stepCounts.keySet().stream().allMatch(block -> block.contains(input, position - 1))) {
            return null;
        }
        if (indexPrefetch == null) {
            indexPrefetch = input.prefetchIndexes(position, stableEnd, blockRowCount);
            Futures.addCallbacks(indexPrefetch, _ -> scheduleDispatch(), _ -> scheduleDispatch());
        }
        if (!indexPrefetch.isDone()) {
            return null;
        }
        indexPrefetch = null;
        InputBlock block = new InputBlock(scheduler, input, position, stableEnd, blockRowCount);
        stepCounts.put(block, 0);
        turnBlockCount++;
        nextTurnFrom = (long) (block.getEnd() + MAX_GROUP_BLOCK_COUNT * ((double) block.getEnd() - position));
        Futures.addCallbacks(block.getRows(), _ -> scheduleDispatch(), _ -> scheduleDispatch());
        return block;
    }
}
