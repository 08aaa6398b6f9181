package org.australis.ingest.state;

import org.australis.core.time.Timestamps;
import org.australis.ingest.log.LogEntry;

/** The part of a {@link StreamProgress} that every segment changes. */
final class StreamContent implements StreamRuns.Value<StreamContent> {
    final Coverage coverage;
    long firstRowTime = Timestamps.END;
    long rowsEnd = Timestamps.BEGINNING;

    StreamContent(Coverage coverage) {
        this.coverage = coverage;
    }

    void addSegment(LogEntry.Segment segment) {
        coverage.add(segment.from(), segment.to());
        firstRowTime = Math.min(firstRowTime, segment.firstRowTime());
        rowsEnd = Math.max(rowsEnd, segment.rowsEnd());
    }

    @Override
    public StreamContent createCopy() {
        StreamContent copy = new StreamContent(coverage.createCopy());
        copy.firstRowTime = firstRowTime;
        copy.rowsEnd = rowsEnd;
        return copy;
    }

    @Override
    public boolean hasEqualState(StreamContent other) {
        return firstRowTime == other.firstRowTime && rowsEnd == other.rowsEnd && coverage.hasEqualState(other.coverage);
    }
}
