package org.australis.ingest.state;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.australis.ingest.StreamState;
import org.australis.ingest.log.LogEntry;
import org.australis.ingest.log.StreamSet;
import org.australis.ingest.log.StreamSets;
import org.australis.protocol.source.LogOutline;
import org.australis.protocol.source.LogPosition;
import org.jspecify.annotations.Nullable;

/** The result of applying a prefix of the log. Its size does not depend on the number of segments. */
public final class PartitionState {
    /**
     * An applied fence.
     *
     * @param time consumers of an earlier version do not advance their stable output beyond it
     * @param closedStreams the streams that were closed at the fence
     */
    public record Fence(long membershipVersion, long time, StreamSet closedStreams) {}

    private final List<StreamProgress> streams = new ArrayList<>();
    private final StreamRuns<StreamContent> contents = new StreamRuns<>();

    /** A superset of the streams that are paused, or have a restore time or an abandoned span. */
    private final StreamSet interruptedStreams = new StreamSet();

    private final StreamNames streamNames = new StreamNames();
    private final List<Fence> fences = new ArrayList<>();
    private List<LogPosition> termStarts = List.of();
    private long lastIndex;
    private long latestTime = Timestamps.BEGINNING;
    private long rowsEnd = Timestamps.BEGINNING;

    /** The time of the last {@link LogEntry.Restore}, or BEGINNING if there is none. */
    private long lastRestoreTime = Timestamps.BEGINNING;

    public static PartitionState decode(byte[] bytes) {
        WireReader reader = new WireReader(bytes);
        PartitionState state = new PartitionState();
        LogOutline outline = LogOutline.read(reader);
        state.termStarts = outline.termStarts();
        state.lastIndex = outline.lastIndex();
        state.latestTime = reader.readLong();
        state.rowsEnd = reader.readLong();
        reader.readList(source -> StreamProgress.read(source, state.contents)).forEach(state::addStream);
        state.fences.addAll(
                reader.readList(source -> new Fence(source.readVarLong(), source.readLong(), StreamSets.read(source))));
        if (reader.remaining() > 0) {
            state.streams.forEach(stream -> stream.setRestoreTime(reader.readLong()));
            state.lastRestoreTime = reader.readLong();
        }
        if (reader.remaining() > 0) {
            state.streams.forEach(stream -> stream.setStateChangeCount(reader.readVarLong()));
        }
        for (int index = 0; index < state.streams.size(); index++) {
            state.updateInterruption(index);
        }
        return state;
    }

    public byte[] encode() {
        WireWriter writer = new WireWriter();
        getOutline().write(writer);
        writer.writeLong(latestTime);
        writer.writeLong(rowsEnd);
        writer.writeList(streams, StreamProgress::write);
        writer.writeList(fences, (target, fence) -> {
            target.writeVarLong(fence.membershipVersion());
            target.writeLong(fence.time());
            StreamSets.write(target, fence.closedStreams());
        });
        streams.forEach(stream -> writer.writeLong(stream.getRestoreTime()));
        writer.writeLong(lastRestoreTime);
        streams.forEach(stream -> writer.writeVarLong(stream.getStateChangeCount()));
        return writer.toByteArray();
    }

    public long getLastIndex() {
        return lastIndex;
    }

    public LogOutline getOutline() {
        return new LogOutline(termStarts, lastIndex);
    }

    public LogPosition getLastPosition() {
        return getOutline().getLastPosition();
    }

    public List<StreamProgress> getStreams() {
        return Collections.unmodifiableList(streams);
    }

    public StreamProgress getStream(int index) {
        return streams.get(index);
    }

    /** Returns an index up to which the streams from {@code index} on have equal coverage, row times and {@link StreamState}. */
    public int findEqualStreamsEnd(int index) {
        int nextInterrupted = interruptedStreams.nextSetBit(index);
        int end = contents.getRunEnd(index);
        return nextInterrupted < 0 ? end : Math.clamp(nextInterrupted, index + 1, end);
    }

    /** Returns the index of a stream, or -1. */
    public int findStreamIndex(String name) {
        return streamNames.findIndex(name);
    }

    /** Returns the indexes of the streams with {@code names}, or null if one is unknown. */
    public @Nullable StreamSet findStreamIndexes(List<String> names) {
        return streamNames.findIndexes(names);
    }

    /** Returns the indexes of the streams that are in {@code state}. */
    public StreamSet findStreams(StreamState state) {
        if (state == StreamState.PAUSED) {
            return selectInterruptedStreams(interruptedStreams, stream -> stream.getState() == state);
        }
        StreamSet indexes = new StreamSet();
        for (int index = 0; index < streams.size(); index++) {
            indexes.set(index, streams.get(index).getState() == state);
        }
        return indexes;
    }

    /** Returns those of {@code indexes} whose coverage satisfies {@code condition}. */
    public StreamSet selectStreams(StreamSet indexes, Predicate<Coverage> condition) {
        return contents.selectStreams(indexes, content -> condition.test(content.coverage));
    }

    /**
     * Returns those of {@code indexes} that satisfy {@code condition}, which must imply that the stream is paused, or has a restore time or
     * an abandoned span.
     */
    public StreamSet selectInterruptedStreams(StreamSet indexes, Predicate<StreamProgress> condition) {
        StreamSet result = new StreamSet();
        if (interruptedStreams.intersects(indexes)) {
            indexes.stream().filter(index -> condition.test(streams.get(index))).forEach(result::set);
        }
        return result;
    }

    /** Returns the fences in ascending order of version. */
    public List<Fence> getFences() {
        return Collections.unmodifiableList(fences);
    }

    /** Returns the largest finite boundary of any segment, which is after every row, or BEGINNING before any input. */
    public long getLatestTime() {
        return latestTime;
    }

    /** Returns a time after every row. */
    public long getRowsEnd() {
        return rowsEnd;
    }

    /** Returns the smallest frontier, or the latest time if every stream is closed. */
    public long computeCompleteTime() {
        long time = latestTime;
        for (StreamProgress stream : streams) {
            time = Math.min(time, stream.getCoverage().getFrontier());
        }
        return time;
    }

    /** Returns whether the span of a segment is present for all its streams. */
    public boolean containsSegment(LogEntry.Segment segment) {
        return segment.streams().length() <= streams.size()
                && findGaps(segment.streams(), segment.from(), segment.to()).isEmpty();
    }

    /** Returns the parts of a segment that are absent. */
    public List<StreamSpan> findGaps(StreamSet segmentStreams, long from, long to) {
        return contents.collectSpans(segmentStreams, content -> content.coverage.findGaps(from, to));
    }

    /** Returns the parts of a segment that are present. */
    public List<StreamSpan> findOverlaps(LogEntry.Segment segment) {
        return contents.collectSpans(
                segment.streams(), content -> content.coverage.intersect(segment.from(), segment.to()));
    }

    public void apply(LogEntry entry) {
        lastIndex++;
        switch (entry) {
            case LogEntry.Segment segment -> applySegment(segment);
            case LogEntry.TermStart start -> {
                if (termStarts.isEmpty() || !termStarts.getLast().term().equals(start.term())) {
                    termStarts = Stream.concat(termStarts.stream(), Stream.of(new LogPosition(start.term(), lastIndex)))
                            .toList();
                }
            }
            case LogEntry.StreamCreation creation -> applyCreation(creation);
            case LogEntry.PauseChange change ->
                change.streams().stream().forEach(index -> {
                    streams.get(index).setPaused(change.paused());
                    updateInterruption(index);
                });
            case LogEntry.Restore restore -> {
                lastRestoreTime = restore.time();
                interruptedStreams.set(0, streams.size());
                streams.forEach(stream -> stream.setRestoreTime(restore.time()));
            }
            case LogEntry.RestoreTimeChange change ->
                change.streams().stream().forEach(index -> {
                    streams.get(index).setRestoreTime(change.time());
                    updateInterruption(index);
                });
            case LogEntry.Fence fence ->
                fences.add(new Fence(fence.membershipVersion(), computeFenceTime(), findStreams(StreamState.CLOSED)));
        }
    }

    /** A new stream inherits the restore time, since it may be one that the restore has lost. */
    private void applyCreation(LogEntry.StreamCreation creation) {

        creation.streams().forEach(definition -> {
            StreamProgress stream =
                    new StreamProgress(definition, contents, new StreamContent(new Coverage(definition.start())));
            if (definition.start() < lastRestoreTime) {
                stream.setRestoreTime(lastRestoreTime);
            }
            addStream(stream);
            updateInterruption(streams.size() - 1);
        });
    }

    private void applySegment(LogEntry.Segment segment) {
        StreamSet indexes = segment.streams();
        contents.updateValues(indexes, content -> content.addSegment(segment));
        if (segment.abandoned()) {
            interruptedStreams.or(indexes);
        }
        if (interruptedStreams.intersects(indexes)) {
            indexes.stream().forEach(index -> streams.get(index).addAbandonedSpan(segment));
        }
        latestTime = Math.max(latestTime, segment.getFiniteEnd());
        rowsEnd = Math.max(rowsEnd, segment.rowsEnd());
    }

    /** Returns the smallest frontier, at which a new stream can still start, or the latest time if all streams are closed. */
    private long computeFenceTime() {
        long time = latestTime;
        long minFrontier = Timestamps.END;
        for (StreamProgress stream : streams) {
            time = Math.max(time, stream.getDefinition().start());
            minFrontier = Math.min(minFrontier, stream.getCoverage().getFrontier());
        }
        return Math.min(time, minFrontier);
    }

    private void updateInterruption(int index) {
        StreamProgress stream = streams.get(index);
        interruptedStreams.set(
                index,
                stream.wasPausedLast()
                        || stream.isRestored()
                        || !stream.getAbandonedSpans().isEmpty());
    }

    private void addStream(StreamProgress stream) {
        streamNames.addStream(stream.getDefinition().name(), streams.size());
        streams.add(stream);
    }
}
