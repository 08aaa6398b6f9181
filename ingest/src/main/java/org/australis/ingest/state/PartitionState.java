package org.australis.ingest.state;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.australis.ingest.StreamState;
import org.australis.ingest.log.LogEntry;
import org.australis.ingest.log.StreamSets;
import org.australis.protocol.source.LogOutline;
import org.australis.protocol.source.LogPosition;

/** The result of applying a prefix of the log. Its size does not depend on the number of segments. */
public final class PartitionState {
    /**
     * An applied fence.
     *
     * @param time consumers of an earlier version do not advance their stable output beyond it
     * @param closedStreams the streams that were closed at the fence
     */
    public record Fence(long membershipVersion, long time, BitSet closedStreams) {}

    private final List<StreamProgress> streams = new ArrayList<>();
    private final Map<String, Integer> streamIndexes = new HashMap<>();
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
        reader.readList(StreamProgress::read).forEach(state::addStream);
        state.fences.addAll(
                reader.readList(source -> new Fence(source.readVarLong(), source.readLong(), StreamSets.read(source))));
        if (reader.remaining() > 0) {
            state.streams.forEach(stream -> stream.setRestoreTime(reader.readLong()));
            state.lastRestoreTime = reader.readLong();
        }
        if (reader.remaining() > 0) {
            state.streams.forEach(stream -> stream.setStateChangeCount(reader.readVarLong()));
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

    /** Returns the index of a stream, or -1. */
    public int findStreamIndex(String name) {
        return streamIndexes.getOrDefault(name, -1);
    }

    /** Returns the indexes of the streams that are in {@code state}. */
    public BitSet findStreams(StreamState state) {
        BitSet indexes = new BitSet();
        for (int index = 0; index < streams.size(); index++) {
            indexes.set(index, streams.get(index).getState() == state);
        }
        return indexes;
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
    public List<StreamSpan> findGaps(BitSet segmentStreams, long from, long to) {
        return StreamSpan.collect(
                segmentStreams, index -> streams.get(index).getCoverage().findGaps(from, to));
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
                change.streams().stream().forEach(index -> streams.get(index).setPaused(change.paused()));
            case LogEntry.Restore restore -> {
                lastRestoreTime = restore.time();
                streams.forEach(stream -> stream.setRestoreTime(restore.time()));
            }
            case LogEntry.RestoreTimeChange change ->
                change.streams().stream().forEach(index -> streams.get(index).setRestoreTime(change.time()));
            case LogEntry.Fence fence ->
                fences.add(new Fence(fence.membershipVersion(), computeFenceTime(), findStreams(StreamState.CLOSED)));
        }
    }

    /** A new stream inherits the restore time, since it may be one that the restore has lost. */
    private void applyCreation(LogEntry.StreamCreation creation) {

        creation.streams().forEach(definition -> {
            StreamProgress stream = new StreamProgress(definition);
            if (definition.start() < lastRestoreTime) {
                stream.setRestoreTime(lastRestoreTime);
            }
            addStream(stream);
        });
    }

    private void applySegment(LogEntry.Segment segment) {
        BitSet indexes = segment.streams();
        for (int index = indexes.nextSetBit(0); index >= 0; index = indexes.nextSetBit(index + 1)) {
            streams.get(index).addSegment(segment);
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

    private void addStream(StreamProgress stream) {
        streamIndexes.put(stream.getDefinition().name(), streams.size());
        streams.add(stream);
    }
}
