package org.australis.simulation.history;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.australis.client.source.SourceSender;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.io.Futures;
import org.australis.core.time.Timestamps;
import org.australis.simulation.workload.InputData;
import org.australis.simulation.workload.Reference;
import org.australis.transport.Endpoint;

/** The source of one site. It sends one segment per table and tick, and records the outcomes. */
public final class SourceHistory {
    private record Segment(String table, int tick, long from, long to, Batch rows) {}

    private final int site;
    private final InputData input;
    private final Reference reference;
    private final long retentionNanos;
    private final Map<String, SourceSender> senders = new LinkedHashMap<>();

    private final BitSet suspendedTicks = new BitSet();
    private final List<String> refusals = new ArrayList<>();
    private final List<Segment> segments = new ArrayList<>();
    private final BitSet outstandingIndexes = new BitSet();
    private final Map<Integer, Integer> sendTicksByTick = new HashMap<>();
    private final Map<Integer, Integer> acknowledgementTicksByTick = new HashMap<>();
    private final List<CompletableFuture<Void>> futureSegments = new ArrayList<>();
    private Endpoint endpoint;
    /** The segments from this index on are held back, because the source is silent or its clock is behind. */
    private int releasedCount;

    private int currentTick;
    private int nextTick;
    private int clockOffsetTicks;
    private long rowCount;

    private boolean silent;
    private boolean futureSegmentAcknowledged;
    private boolean suspended;
    private boolean draining;
    private boolean awaited = true;
    private long boundary = Timestamps.BEGINNING;
    private long start = Timestamps.END;
    private int firstTick = Integer.MAX_VALUE;

    /** Creates a source that adds all that it sends to {@code reference}. */
    public SourceHistory(Endpoint endpoint, int site, InputData input, Reference reference, long retentionNanos) {
        this.endpoint = endpoint;
        this.site = site;
        this.input = input;
        this.reference = reference;
        this.retentionNanos = retentionNanos;
    }

    /** Makes the source send the ticks that begin at or after the start of its streams. */
    public void start(long streamStart) {
        start = streamStart;
        InputData.listTables(site).forEach(table -> senders.put(table, new SourceSender(endpoint, table)));
    }

    /** A suspended source has no rows and sends nothing. Its next segment also covers that time. */
    public void setSuspended(boolean isSuspended) {
        suspended = isSuspended;
    }

    /** A silent source stays connected and holds its input back. It sends all of that when the silence ends. */
    public void setSilent(boolean isSilent) {
        silent = isSilent;
    }

    /** Returns the number of rows that the source has created, whether or not it has sent them. */
    public long getRowCount() {
        return rowCount;
    }

    public boolean isSilent() {
        return silent;
    }

    /**
     * Makes the source send each tick early or, if {@code offsetTicks} is negative, late. When its clock steps back, it
     * sends nothing until the clock has reached its boundary again.
     */
    public void setClockOffset(int offsetTicks) {
        clockOffsetTicks = offsetTicks;
    }

    /** Returns whether the source sends each tick when a perfect clock says so. */
    public boolean isPunctual() {
        return !silent && clockOffsetTicks == 0 && nextTick <= currentTick + 1 && releasedCount == segments.size();
    }

    /** Returns whether the source has created a tick that has not ended yet. Independent boundaries also extend into such a tick. */
    public boolean isAhead() {
        return input.hasIndependentBoundaries() || nextTick > currentTick + 1;
    }

    /** Sends the events of {@code tick}, which is beyond {@code max_clock_skew}, with the span from its boundary or alone. */
    public void sendFutureSegment(int tick, boolean extendsBoundary) {
        CompletableFuture<Void> result = Objects.requireNonNull(senders.get(InputData.EVENTS))
                .send(
                        input.listStreams(InputData.EVENTS, site),
                        extendsBoundary ? boundary : InputData.getTickStart(tick),
                        InputData.getTickStart(tick + 1),
                        input.generateRows(InputData.EVENTS, site, tick));
        futureSegments.add(result);
        Futures.addCallbacks(result, _ -> futureSegmentAcknowledged = true, _ -> {});
    }

    /** Stops resending the segments of {@link #sendFutureSegment}. */
    public void cancelFutureSegments() {
        futureSegments.forEach(result -> result.cancel(false));
        futureSegments.clear();
    }

    public boolean isFutureSegmentAcknowledged() {
        return futureSegmentAcknowledged;
    }

    public String getProcessName() {
        return endpoint.name();
    }

    /** Notes whether queries may wait for the streams. They do not while the streams are known to be paused or closed. */
    public void setAwaited(boolean isAwaited) {
        awaited = isAwaited;
    }

    public boolean isAwaitedWhileSuspended() {
        return suspended && awaited;
    }

    /** Returns whether the source has had its first acknowledgement, is punctual, and is neither down nor suspended. */
    public boolean isActive() {
        return isAcknowledged(firstTick) && !senders.isEmpty() && !suspended && !draining && isPunctual();
    }

    /** Returns whether the source had begun to send by a tick, and was not suspended in it. */
    public boolean isSending(int tick) {
        return firstTick <= tick && !suspendedTicks.get(tick);
    }

    /** Makes the following segments empty, in preparation for {@link #stopSending}. */
    public void beginDraining() {
        draining = true;
    }

    /** Returns whether all rows are acknowledged. */
    public boolean isDrained() {
        return outstandingIndexes.stream()
                .allMatch(index -> segments.get(index).rows().isEmpty());
    }

    /** Disconnects a drained source. After {@link #resumeSending}, its first segment covers the time since its last rows. */
    public void stopSending() {
        suspended = true;
        draining = false;
        boundary = outstandingIndexes.stream()
                .mapToLong(index -> segments.get(index).from())
                .reduce(boundary, Math::min);
        // Acknowledgements can overtake each other. Pausing fills the holes before the last rows.
        boundary = segments.stream()
                .filter(segment -> !segment.rows().isEmpty())
                .mapToLong(Segment::to)
                .reduce(boundary, Math::max);
        outstandingIndexes.clear();
        sendTicksByTick.keySet().retainAll(acknowledgementTicksByTick.keySet());
        senders.values().forEach(SourceSender::close);
        senders.clear();
    }

    public void resumeSending() {
        suspended = false;
        start(start);
    }

    /** Notes that the process is down. Its input accumulates until {@link #restart}. */
    public void recordCrash() {
        senders.clear();
    }

    /** Sends all input from {@code fromTick} on again in a new process, and any earlier input that is unacknowledged. */
    public void restart(Endpoint newEndpoint, int fromTick) {
        endpoint = newEndpoint;
        start(start);
        for (int index = 0; index < releasedCount; index++) {
            if (outstandingIndexes.get(index) || segments.get(index).tick() >= fromTick) {
                sendSegment(index);
            }
        }
    }

    public boolean isStarted() {
        return start != Timestamps.END;
    }

    /** Returns the first tick sent, or {@code Integer.MAX_VALUE}. */
    public int getFirstTick() {
        return firstTick;
    }

    /** Sends what is due at the end of a tick. The last one also closes the streams. */
    public void sendTick(int tick, boolean last) {
        currentTick = tick;
        for (nextTick = Math.max(nextTick, tick); nextTick <= tick + Math.max(0, clockOffsetTicks); nextTick++) {
            createSegments(nextTick, last);
        }
        while (!silent
                && releasedCount < segments.size()
                && segments.get(releasedCount).tick() <= tick + clockOffsetTicks) {
            sendTicksByTick.put(segments.get(releasedCount).tick(), tick + 1);
            sendSegment(releasedCount++);
        }
    }

    /** Returns the tick at whose start the input of {@code tick} was first sent. */
    public int getSendTick(int tick) {
        return sendTicksByTick.getOrDefault(tick, tick + 1);
    }

    /** Returns whether the events of {@code tick} were sent, and still unacknowledged in {@code laterTick}. */
    public boolean isAwaitingAcknowledgement(int tick, int laterTick) {
        return sendTicksByTick.containsKey(tick)
                && acknowledgementTicksByTick.getOrDefault(tick, Integer.MAX_VALUE) > laterTick;
    }

    private void createSegments(int tick, boolean last) {
        suspendedTicks.set(tick, tick + 2, suspended);
        if (InputData.getTickStart(tick) < start || (suspended && !(last && awaited))) {
            return;
        }
        firstTick = Math.min(firstTick, tick);
        long from = boundary;
        long to = last ? Timestamps.END : InputData.getTickStart(tick + 1);
        boundary = to;
        for (String table : InputData.listTables(site)) {
            Batch rows = draining ? Batch.EMPTY : input.generateRows(table, site, tick);
            rowCount += rows.rowCount();
            reference.addInput(table, site, tick, rows);
            segments.add(new Segment(table, tick, from, to, rows));
        }
    }

    private void sendSegment(int index) {
        Segment segment = segments.get(index);
        outstandingIndexes.set(index);
        SourceSender sender = senders.get(segment.table());
        if (sender != null) {
            Futures.addCallbacks(
                    Futures.recoverError(
                            transmitSegment(sender, segment),
                            AustralisException.Code.TRIMMED,
                            _ -> checkTrimmedOutcome(segment)),
                    _ -> {
                        outstandingIndexes.clear(index);
                        if (segment.table().equals(InputData.EVENTS)) {
                            acknowledgementTicksByTick.putIfAbsent(segment.tick(), currentTick + 1);
                        }
                    },
                    error -> {
                        if (outstandingIndexes.get(index)) {
                            refusals.add(
                                    "tick " + segment.tick() + " of " + segment.table() + ": " + error.getMessage());
                        }
                    });
        }
    }

    private CompletableFuture<Void> transmitSegment(SourceSender sender, Segment segment) {
        List<String> streams = input.listStreams(segment.table(), site);
        if (!input.hasIndependentBoundaries() || !segment.table().equals(InputData.EVENTS)) {
            return sender.send(streams, segment.from(), segment.to(), segment.rows());
        }
        List<CompletableFuture<Void>> results = new ArrayList<>();
        for (String name : streams) {
            int stream = Integer.parseInt(name);
            long offset = input.getBoundaryOffset(stream);
            results.add(sender.send(
                    List.of(name),
                    Timestamps.add(segment.from(), offset),
                    Timestamps.add(segment.to(), offset),
                    InputData.selectStreamRows(segment.rows(), stream)));
        }
        return Futures.collectAll(results).thenAccept(_ -> {});
    }

    public List<String> listEventStreams() {
        return input.listStreams(InputData.EVENTS, site);
    }

    /** TRIMMED is a refusal unless the segment begins before the retention. Resends are identical, so it is then committed. */
    private void checkTrimmedOutcome(Segment segment) {
        if (retentionNanos == Timestamps.END
                || segment.from() >= Timestamps.subtract(InputData.getTickStart(nextTick), retentionNanos)) {
            refusals.add("tick " + segment.tick() + " of " + segment.table() + ": TRIMMED within the retention");
        }
    }

    public boolean isAcknowledged(int tick) {
        return acknowledgementTicksByTick.containsKey(tick);
    }

    /** Returns the number of segments that have not been acknowledged. */
    public int getOutstandingCount() {
        return outstandingIndexes.cardinality();
    }

    public List<String> getRefusals() {
        return refusals;
    }
}
