package org.australis.dataflow.feed;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.australis.core.batch.Batch;
import org.australis.core.io.Storage;
import org.australis.core.storage.FileFormat;
import org.australis.core.storage.FileFormats;
import org.australis.core.storage.RecordFile;
import org.australis.core.time.Span;
import org.australis.core.time.SpanSet;
import org.australis.core.time.Timestamps;
import org.jspecify.annotations.Nullable;

/**
 * The disjoint segments of a feed beyond its stable frontier. Older rows spill to files that are never synced. Adjacent
 * segments are merged as they spill, so the index takes about 0.5% of their size.
 */
public final class Overlay {
    private static final FileFormat FORMAT = FileFormats.OVERLAY_SPILL;
    /** A file holds this many blocks or a quarter of all, so few are open and little is left when their rows are removed. */
    private static final long MIN_FILE_BLOCK_COUNT = 8;

    /** A spill file. It is needed until the stable frontier reaches {@code end}. */
    private record SpillFile(String path, RecordFile file, long end) {}

    private final Storage storage;
    private final String directory;
    private final int blockBytes;
    private final TreeMap<Long, Segment> segmentsByStart = new TreeMap<>();
    private final SpanSet coverage = new SpanSet();
    private final SpanSet stableCoverage = new SpanSet();
    private final ArrayDeque<Segment> unspilled = new ArrayDeque<>();
    private final ArrayDeque<SpillFile> spillFiles = new ArrayDeque<>();
    private long unspilledBytes;
    private long spilledBytes;
    private long nextFileNumber;

    public Overlay(Storage storage, String directory, int blockBytes) {
        this.blockBytes = blockBytes;
        this.storage = storage;
        this.directory = directory;
        storage.delete(directory);
    }

    long getSpilledBytes() {
        return spilledBytes;
    }

    long getUnspilledBytes() {
        return unspilledBytes;
    }

    /** Moves all rows in memory to a file. */
    void spillAllRows() {
        while (!unspilled.isEmpty()) {
            spillOldest();
        }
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
    public Collection<Segment> findOverlapping(long from, long to) {
        Map.Entry<Long, Segment> floor = segmentsByStart.floorEntry(from);
        return segmentsByStart
                .subMap(floor != null && floor.getValue().to() > from ? floor.getKey() : from, to)
                .values();
    }

    /** Replaces the content of the segment's span. */
    public void put(Segment shared) {
        // Spilling ties a payload to a file of this overlay, which the caller's segment may outlive.
        Segment segment = shared.loadIntoMemory();
        if (!coverage.intersect(segment.from(), segment.to()).isEmpty()) {
            remove(segment.from(), segment.to());
        }
        Map.Entry<Long, Segment> previous = segmentsByStart.lowerEntry(segment.from());
        Segment extended = previous == null ? null : previous.getValue().tryExtend(segment);
        Segment stored =
                extended != null ? extended : previous != null ? segment.shareLabel(previous.getValue()) : segment;
        segmentsByStart.put(stored.from(), stored);
        coverage.add(segment.from(), segment.to());
        if (segment.isStable()) {
            stableCoverage.add(segment.from(), segment.to());
        }
        if (segment.getRowCount() > 0) {
            unspilled.addLast(segment);
            unspilledBytes += segment.estimateBytes();
            int residentBytes = segment.isLarge() ? 0 : segment.estimateBytes();
            while (unspilledBytes - residentBytes > blockBytes) {
                spillOldest();
            }
        }
    }

    /** Makes the segments of a span without gaps stable. Their rows stay where they are. */
    void markStable(long from, long to) {
        List<Segment> parts = findOverlapping(from, to).stream()
                .map(segment -> segment.slice(from, to).withMissing(List.of()))
                .toList();
        remove(from, to);
        parts.forEach(part -> segmentsByStart.put(part.from(), part));
        coverage.add(from, to);
        stableCoverage.add(from, to);
    }

    /** Removes everything before {@code time}. */
    public void removeBefore(long time) {
        remove(Timestamps.BEGINNING, time);
        while (!unspilled.isEmpty() && unspilled.getFirst().to() <= time) {
            unspilledBytes -= unspilled.removeFirst().estimateBytes();
        }
        while (!spillFiles.isEmpty() && spillFiles.getFirst().end() <= time) {
            SpillFile spillFile = spillFiles.removeFirst();
            spilledBytes -= spillFile.file().size() - RecordFile.HEADER_BYTES;
            spillFile.file().close();
            storage.delete(spillFile.path());
        }
    }

    /** Removes the content of {@code [from, to)}. Only {@link #removeBefore} frees spill files. */
    public void remove(long from, long to) {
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
        List<Segment> run = findMergeableRun(unspilled.getFirst());
        Segment segment = run.size() == 1
                ? run.getFirst()
                : Segment.create(
                        run.getFirst().from(),
                        run.getLast().to(),
                        Batch.concatenate(run.stream().map(Segment::decodeRows).toList()),
                        run.getFirst().getLabel());
        if (run.size() > 1 && run.stream().allMatch(part -> part.getRowCount() == 0 || part.getKnownDigest() != 0)) {
            segment.recordDigest(run.stream().mapToLong(Segment::getKnownDigest).sum());
        }
        spill(segment);
        if (run.size() > 1) {
            segmentsByStart.subMap(segment.from(), segment.to()).clear();
            segmentsByStart.put(segment.from(), segment);
        }
        Set<Payload> payloads = run.stream().map(Segment::payload).collect(Collectors.toSet());
        while (!unspilled.isEmpty() && payloads.contains(unspilled.getFirst().payload())) {
            unspilledBytes -= unspilled.removeFirst().estimateBytes();
        }
    }

    /** Returns {@code oldest} and, if it is still stored whole, the small segments that follow it and lack the same input. */
    private List<Segment> findMergeableRun(Segment oldest) {
        List<Segment> run = new ArrayList<>();
        long byteCount = 0;
        long decodedByteCount = 0;
        for (Segment next = segmentsByStart.get(oldest.from()); next != null; next = segmentsByStart.get(next.to())) {
            byteCount += next.estimateBytes();
            decodedByteCount += next.estimateDecodedBytes();
            if (byteCount > blockBytes * 3L / 4
                    || decodedByteCount > Feed.DECODING_STEP_BYTES
                    || next.payload().isSpilled()
                    || !next.payload().isWithin(next.from(), next.to())
                    || !next.getLabel()
                            .equals(
                                    run.isEmpty()
                                            ? next.getLabel()
                                            : run.getFirst().getLabel())) {
                break;
            }
            run.add(next);
        }
        return !run.isEmpty() && run.getFirst().payload().equals(oldest.payload()) ? run : List.of(oldest);
    }

    private void spill(Segment segment) {
        if (spillFiles.isEmpty()
                || spillFiles.getLast().file().size()
                        >= Math.max(MIN_FILE_BLOCK_COUNT * blockBytes, spilledBytes / 4)) {
            String path = directory + "/" + nextFileNumber++;
            spillFiles.addLast(new SpillFile(path, RecordFile.open(storage, path, FORMAT), Timestamps.BEGINNING));
        }
        RecordFile file = spillFiles.getLast().file();
        long previousSize = file.size();
        segment.payload().spill(file);
        spilledBytes += file.size() - previousSize;
        SpillFile last = spillFiles.removeLast();
        spillFiles.addLast(new SpillFile(last.path(), last.file(), Math.max(last.end(), segment.to())));
    }
}
