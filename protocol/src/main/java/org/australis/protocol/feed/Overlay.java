package org.australis.protocol.feed;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.australis.core.io.Storage;
import org.australis.core.storage.FileFormat;
import org.australis.core.storage.RecordFile;
import org.australis.core.time.Span;
import org.australis.core.time.SpanSet;
import org.australis.core.time.Timestamps;
import org.jspecify.annotations.Nullable;

/** The disjoint segments of a feed beyond its stable frontier. Older rows spill to files that are never synced. */
final class Overlay {
    private static final FileFormat FORMAT = new FileFormat("AOVL", 1);
    private static final long MAX_MEMORY_BYTES = 128 << 10;
    private static final long MAX_FILE_BYTES = 8 << 20;

    /** A spill file. It is needed until the stable frontier reaches {@code end}. */
    private record SpillFile(String path, RecordFile file, long end) {}

    private final Storage storage;
    private final String directory;
    private final TreeMap<Long, Segment> segmentsByStart = new TreeMap<>();
    private final SpanSet coverage = new SpanSet();
    private final SpanSet stableCoverage = new SpanSet();
    private final ArrayDeque<Segment> unspilled = new ArrayDeque<>();
    private final ArrayDeque<SpillFile> spillFiles = new ArrayDeque<>();
    private long unspilledBytes;
    private long nextFileNumber;

    Overlay(Storage storage, String directory) {
        this.storage = storage;
        this.directory = directory;
        storage.delete(directory);
    }

    boolean isEmpty() {
        return segmentsByStart.isEmpty();
    }

    @Nullable
    Segment findLast() {
        return isEmpty() ? null : segmentsByStart.lastEntry().getValue();
    }

    @Nullable
    Segment findStartingAt(long time) {
        return segmentsByStart.get(time);
    }

    long findFirstStableStart() {
        return stableCoverage.isEmpty()
                ? Timestamps.END
                : stableCoverage.toList().getFirst().from();
    }

    List<Span> findGaps(long from, long to) {
        return coverage.findGaps(from, to);
    }

    /** Returns the whole segments that overlap {@code [from, to)}, in time order. */
    Collection<Segment> findOverlapping(long from, long to) {
        Map.Entry<Long, Segment> floor = segmentsByStart.floorEntry(from);
        return segmentsByStart
                .subMap(floor != null && floor.getValue().to() > from ? floor.getKey() : from, to)
                .values();
    }

    /** Replaces the content of the segment's span. */
    void put(Segment segment) {
        remove(segment.from(), segment.to());
        Map.Entry<Long, Segment> previous = segmentsByStart.lowerEntry(segment.from());
        Segment extended = previous == null ? null : previous.getValue().tryExtend(segment);
        Segment stored =
                extended != null ? extended : previous != null ? segment.shareMissing(previous.getValue()) : segment;
        segmentsByStart.put(stored.from(), stored);
        coverage.add(segment.from(), segment.to());
        if (segment.isStable()) {
            stableCoverage.add(segment.from(), segment.to());
        }
        if (segment.getRowCount() > 0) {
            while (unspilledBytes > MAX_MEMORY_BYTES) {
                spillOldest();
            }
            unspilled.addLast(segment);
            unspilledBytes += segment.estimateBytes();
        }
    }

    /** Removes everything before {@code time}. */
    void removeBefore(long time) {
        remove(Timestamps.BEGINNING, time);
        while (!unspilled.isEmpty() && unspilled.getFirst().to() <= time) {
            unspilledBytes -= unspilled.removeFirst().estimateBytes();
        }
        while (!spillFiles.isEmpty() && spillFiles.getFirst().end() <= time) {
            SpillFile spillFile = spillFiles.removeFirst();
            spillFile.file().close();
            storage.delete(spillFile.path());
        }
    }

    private void remove(long from, long to) {
        for (Segment segment : List.copyOf(findOverlapping(from, to))) {
            segmentsByStart.remove(segment.from());
            if (segment.from() < from) {
                segmentsByStart.put(segment.from(), segment.slice(segment.from(), from));
            }
            if (segment.to() > to) {
                segmentsByStart.put(to, segment.slice(to, segment.to()));
            }
        }
        coverage.remove(from, to);
        stableCoverage.remove(from, to);
    }

    private void spillOldest() {
        Segment segment = unspilled.getFirst();
        if (spillFiles.isEmpty() || spillFiles.getLast().file().size() >= MAX_FILE_BYTES) {
            String path = directory + "/" + nextFileNumber++;
            spillFiles.addLast(new SpillFile(path, RecordFile.open(storage, path, FORMAT), Timestamps.BEGINNING));
        }
        segment.payload().spill(spillFiles.getLast().file());
        SpillFile last = spillFiles.removeLast();
        spillFiles.addLast(new SpillFile(last.path(), last.file(), Math.max(last.end(), segment.to())));
        unspilledBytes -= unspilled.removeFirst().estimateBytes();
    }
}
