package org.australis.dataflow.replay;

import java.util.ArrayDeque;

/** The span of a {@link ReplayReader} that one job computes, with the slices that have arrived and have not been consumed. */
final class Assignment {
    private final ReplayReader reader;
    private final ArrayDeque<ReplaySlice> slices = new ArrayDeque<>();
    private long from;
    private long receivedEnd;
    private long to;
    private long bufferedBytes;

    Assignment(ReplayReader reader, long from, long to) {
        this.reader = reader;
        this.from = from;
        this.to = to;
        receivedEnd = from;
    }

    ReplayReader getReader() {
        return reader;
    }

    /** Returns the start of the part that has not been consumed. */
    long getStart() {
        return from;
    }

    long getEnd() {
        return to;
    }

    long getReceivedEnd() {
        return receivedEnd;
    }

    long getBufferedBytes() {
        return bufferedBytes;
    }

    boolean isReceived() {
        return receivedEnd == to;
    }

    boolean isConsumed() {
        return from == to;
    }

    Iterable<ReplaySlice> getSlices() {
        return slices;
    }

    void addSlice(ReplaySlice slice) {
        slices.add(slice);
        bufferedBytes += slice.estimateBytes();
        receivedEnd = slice.to();
    }

    void releaseSlices(long end) {
        while (!slices.isEmpty() && slices.getFirst().to() <= end) {
            from = slices.getFirst().to();
            bufferedBytes -= slices.removeFirst().estimateBytes();
        }
    }

    /** Leaves the part that has not arrived to another job. */
    void truncateSpan() {
        to = receivedEnd;
    }

    /** Leaves the whole span to another job. */
    void discardSpan() {
        truncateSpan();
        releaseSlices(to);
    }
}
