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
    private final StreamRuns<StreamContent> contents;
    private final int index;
    private final SpanSet abandonedSpans = new SpanSet();
    private boolean paused;
    private long stateChangeCount;
    private long restoreTime = Timestamps.BEGINNING;

    /** Adds the stream to {@code contents}. */
    StreamProgress(TableEntry.Stream definition, StreamRuns<StreamContent> contents, StreamContent content) {
        this.definition = definition;
        this.contents = contents;
        index = contents.getStreamCount();
        contents.addStream(content);
    }

    static StreamProgress read(WireReader reader, StreamRuns<StreamContent> contents) {
        TableEntry.Stream definition = LogEntry.StreamCreation.readStream(reader);
        boolean isPaused = reader.readBoolean();
        StreamContent content = new StreamContent(new Coverage(definition.start()));
        content.firstRowTime = reader.readLong();
        content.rowsEnd = reader.readLong();
        readSpans(reader).forEach(span -> content.coverage.add(span.from(), span.to()));
        StreamProgress stream = new StreamProgress(definition, contents, content);
        stream.paused = isPaused;
        readSpans(reader).forEach(span -> stream.abandonedSpans.add(span.from(), span.to()));
        // Earlier versions have no count. Such a stream may have been paused and resumed.
        stream.stateChangeCount =
                stream.paused || !stream.abandonedSpans.toList().isEmpty() ? 2 : 0;
        return stream;
    }

    static void write(WireWriter writer, StreamProgress stream) {
        LogEntry.StreamCreation.writeStream(writer, stream.definition);
        writer.writeBoolean(stream.paused);
        writer.writeLong(stream.getFirstRowTime());
        writer.writeLong(stream.getRowsEnd());
        writeSpans(writer, stream.getCoverage().listSpans());
        writeSpans(writer, stream.abandonedSpans.toList());
    }

    public TableEntry.Stream getDefinition() {
        return definition;
    }

    /** Other streams may share the result. Do not change it, or keep it across an append. */
    public Coverage getCoverage() {
        return contents.getValue(index).coverage;
    }

    /** Returns the spans of pauses, and the holes that an operator's pause or close has filled. */
    public SpanSet getAbandonedSpans() {
        return abandonedSpans;
    }

    /** Returns a time at or before every row of the stream. */
    public long getFirstRowTime() {
        return contents.getValue(index).firstRowTime;
    }

    /** Returns a time after every row of the stream. */
    public long getRowsEnd() {
        return contents.getValue(index).rowsEnd;
    }

    /** A stream whose source has sent its end is closed only once it has no holes. */
    public StreamState getState() {
        if (getCoverage().getFrontier() == Timestamps.END) {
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

    void addAbandonedSpan(LogEntry.Segment segment) {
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
