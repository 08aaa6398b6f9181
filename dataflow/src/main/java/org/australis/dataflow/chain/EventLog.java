package org.australis.dataflow.chain;

import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.australis.core.io.Clock;
import org.australis.core.io.HeapBudget;

/** The recent events of one tree as a producer emits them, with the position of each consumer. */
public final class EventLog {
    /** With short queues, a slow stage makes the head late, which then takes longer steps or skips. */
    static final int MAX_QUEUED_EVENT_COUNT = 12;

    /** Bounds the events that the logs of one node keep for consumers that are behind or not connected. */
    static final class Memory {
        private final long quotaBytes;
        private final HeapBudget.Account account;
        private int logCount;

        Memory(HeapBudget heap) {
            quotaBytes = heap.getHeapBytes() / 64;
            account = heap.openAccount(HeapBudget.Holder.INPUT);
        }

        /** Returns how many bytes of one tree a consumer gets beyond those that it has acknowledged. */
        long getWindowBytes() {
            return quotaBytes / 8;
        }
    }

    private record Entry(LaneEvent event, long byteCount, long appendNanos) {}

    /** The position of one consumer. */
    private static final class Cursor {
        final LongArrayFIFOQueue unacknowledgedSizes = new LongArrayFIFOQueue();
        long unacknowledgedBytes;
        long nextSequence;
        LaneMessage.Flow flow = LaneMessage.Flow.OPEN;
    }

    private final Memory memory;
    private final Clock clock;
    private final Runnable appendListener;
    private final List<Entry> entries = new ArrayList<>();
    private final Map<LaneSender.Subscriber, Cursor> cursors = new LinkedHashMap<>();
    private long firstSequence;
    private long byteCount;

    EventLog(Memory memory, Clock clock, Runnable appendListener) {
        this.memory = memory;
        this.clock = clock;
        this.appendListener = appendListener;
        memory.logCount++;
    }

    public void appendEvent(LaneEvent event) {
        entries.add(new Entry(event, event.estimateBytes(), clock.monotonicNanos()));
        addBytes(entries.getLast().byteCount());
        appendListener.run();
    }

    /** Returns false while the producer must pause, because all connected replicas of some consumer are behind. */
    public boolean isWritable() {
        long neededSequence = findNeededSequence();
        long unsentBytes = 0;
        for (long sequence = neededSequence; sequence < getEndSequence(); sequence++) {
            unsentBytes += getEntry(sequence).byteCount();
        }
        return getEndSequence() - neededSequence < MAX_QUEUED_EVENT_COUNT && unsentBytes < memory.getWindowBytes() / 4;
    }

    void addSubscriber(LaneSender.Subscriber subscriber) {
        cursors.put(subscriber, new Cursor());
    }

    void removeSubscriber(LaneSender.Subscriber subscriber) {
        cursors.remove(subscriber);
    }

    /** Returns whether the log still has the next event of {@code subscriber}. */
    boolean canContinue(LaneSender.Subscriber subscriber) {
        return getCursor(subscriber).nextSequence >= firstSequence;
    }

    /** {@code sequence} is beyond what was sent if the subscriber has those events from another replica. */
    void recordAcknowledgement(LaneSender.Subscriber subscriber, long sequence, LaneMessage.Flow flow) {
        Cursor cursor = getCursor(subscriber);
        cursor.flow = flow;
        while (cursor.unacknowledgedSizes.size() > Math.max(0, cursor.nextSequence - sequence)) {
            cursor.unacknowledgedBytes -= cursor.unacknowledgedSizes.dequeueLong();
        }
        cursor.nextSequence = Math.max(cursor.nextSequence, sequence);
    }

    /** Sends {@code subscriber} its next events, as far as its window and its connection allow. */
    void sendEvents(long treeId, LaneSender.Subscriber subscriber) {
        Cursor cursor = getCursor(subscriber);
        while (cursor.flow == LaneMessage.Flow.OPEN
                && cursor.nextSequence >= firstSequence
                && cursor.nextSequence < getEndSequence()
                && cursor.unacknowledgedBytes < memory.getWindowBytes()
                && subscriber.isWritable()) {
            Entry entry = getEntry(cursor.nextSequence);
            subscriber.sendEvent(treeId, cursor.nextSequence++, entry.byteCount(), entry.event());
            cursor.unacknowledgedSizes.enqueue(entry.byteCount());
            cursor.unacknowledgedBytes += entry.byteCount();
        }
    }

    /** Removes events that a replica of each connected consumer has, if they are older than {@code retentionNanos} or memory is scarce. */
    void expireEvents(long retentionNanos) {
        long oldestNanos = clock.monotonicNanos() - retentionNanos;
        long neededSequence = findNeededSequence();
        while (firstSequence < neededSequence
                && (entries.getFirst().appendNanos() < oldestNanos
                        || (memory.account.getBytes() > memory.quotaBytes
                                && byteCount > memory.quotaBytes / memory.logCount))) {
            addBytes(-entries.removeFirst().byteCount());
            firstSequence++;
        }
    }

    void close() {
        addBytes(-byteCount);
        memory.logCount--;
    }

    /** Returns the first event that some consumer needs, and that none of its replicas has been sent. */
    private long findNeededSequence() {
        Map<PlanFragment, Long> sequencesByConsumer = new TreeMap<>();
        cursors.forEach((subscriber, cursor) -> {
            if (cursor.nextSequence >= firstSequence && cursor.flow != LaneMessage.Flow.CLOSED) {
                sequencesByConsumer.merge(subscriber.getFragment(), cursor.nextSequence, Math::max);
            }
        });
        long sequence = getEndSequence();
        for (long consumerSequence : sequencesByConsumer.values()) {
            sequence = Math.min(sequence, consumerSequence);
        }
        return sequence;
    }

    private long getEndSequence() {
        return firstSequence + entries.size();
    }

    private Entry getEntry(long sequence) {
        return entries.get((int) (sequence - firstSequence));
    }

    private Cursor getCursor(LaneSender.Subscriber subscriber) {
        return Objects.requireNonNull(cursors.get(subscriber));
    }

    private void addBytes(long count) {
        byteCount += count;
        memory.account.addBytes(count);
    }
}
