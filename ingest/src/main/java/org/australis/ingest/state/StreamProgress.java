package org.australis.ingest.state;

import java.util.List;
import org.australis.catalog.metadata.TableEntry;
import org.australis.core.time.Span;
import org.australis.core.time.SpanSet;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.australis.ingest.StreamState;
import org.australis.ingest.log.LogEntry;

/** The state of one stream. */
public final class StreamProgress {
    private final TableEntry.Stream definition;
    private final Coverage coverage;
    private final SpanSet abandonedSpans = new SpanSet();
    private boolean paused;
    private long stateChangeCount;
    private long restoreTime = Timestamps.BEGINNING;
    private long firstRowTime = Timestamps.END;
    private long rowsEnd = Timestamps.BEGINNING;

    StreamProgress(TableEntry.Stream definition) {
        this.definition = definition;
        coverage = new Coverage(definition.start());
    }

    static StreamProgress read(WireReader reader) {
        StreamProgress stream = new StreamProgress(LogEntry.StreamCreation.readStream(reader));
        stream.paused = reader.readBoolean();
        stream.firstRowTime = reader.readLong();
        stream.rowsEnd = reader.readLong();
        readSpans(reader).forEach(span -> stream.coverage.add(span.from(), span.to()));
        readSpans(reader).forEach(span -> stream.abandonedSpans.add(span.from(), span.to()));
        // Earlier versions have no count. Such a stream may have been paused and resumed.
        stream.stateChangeCount =
                stream.paused || !stream.abandonedSpans.toList().isEmpty() ? 2 : 0;
        return stream;
    }

    static void write(WireWriter writer, StreamProgress stream) {
        LogEntry.StreamCreation.writeStream(writer, stream.definition);
        writer.writeBoolean(stream.paused);
        writer.writeLong(stream.firstRowTime);
        writer.writeLong(stream.rowsEnd);
        writeSpans(writer, stream.coverage.listSpans());
        writeSpans(writer, stream.abandonedSpans.toList());
    }

    public TableEntry.Stream getDefinition() {
        return definition;
    }

    public Coverage getCoverage() {
        return coverage;
    }

    /** Returns the spans of pauses, and the holes that an operator's pause or close has filled. */
    public SpanSet getAbandonedSpans() {
        return abandonedSpans;
    }

    /** Returns a time at or before every row of the stream. */
    public long getFirstRowTime() {
        return firstRowTime;
    }

    /** Returns a time after every row of the stream. */
    public long getRowsEnd() {
        return rowsEnd;
    }

    /** A stream whose source has sent its end is closed only once it has no holes. */
    public StreamState getState() {
        if (coverage.getFrontier() == Timestamps.END) {
            return StreamState.CLOSED;
        }
        return paused ? StreamState.PAUSED : StreamState.ACTIVE;
    }

    /** Returns whether the stream is paused, or was when it was closed. */
    public boolean wasPausedLast() {
        return paused;
    }

    /** Returns the time of the last {@link LogEntry.Restore}, or BEGINNING if there is none or a pause has followed it. */
    public long getRestoreTime() {
        return restoreTime;
    }

    /** Returns whether the log may have lost spans of the stream, or the end of its pause. */
    public boolean isRestored() {
        return restoreTime != Timestamps.BEGINNING;
    }

    void setRestoreTime(long time) {
        restoreTime = time;
    }

    /** Returns the number of {@link LogEntry.PauseChange}s that have named the stream. */
    public long getStateChangeCount() {
        return stateChangeCount;
    }

    void setStateChangeCount(long count) {
        stateChangeCount = count;
    }

    void setPaused(boolean paused) {
        stateChangeCount++;
        this.paused = paused;
        if (paused) {
            restoreTime = Timestamps.BEGINNING;
        }
    }

    void addSegment(LogEntry.Segment segment) {
        coverage.add(segment.from(), segment.to());
        firstRowTime = Math.min(firstRowTime, segment.firstRowTime());
        rowsEnd = Math.max(rowsEnd, segment.rowsEnd());
        // The first release did not mark the segments of a pause.
        if (segment.abandoned() || (paused && segment.rowCount() == 0 && segment.to() != Timestamps.END)) {
            abandonedSpans.add(segment.from(), segment.to());
        }
    }

    private static List<Span> readSpans(WireReader reader) {
        return reader.readList(source -> new Span(source.readLong(), source.readLong()));
    }

    private static void writeSpans(WireWriter writer, List<Span> spans) {
        writer.writeList(spans, (target, span) -> {
            target.writeLong(span.from());
            target.writeLong(span.to());
        });
    }
}
