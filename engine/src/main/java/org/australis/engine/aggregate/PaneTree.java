package org.australis.engine.aggregate;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.ObjLongConsumer;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.ChunkedBytes;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;

/**
 * The sealed panes of a hopping window, as {@link SealedStates}. Aligned blocks of 4, 16, 64, ... panes are
 * merged once and cached, so a window of n panes is merged from O(log n) parts.
 */
final class PaneTree {
    private static final int FANOUT = 4;

    /** About the cost of a window that is merged from cached blocks, in merges of a whole pane. */
    private static final int CACHED_WINDOW_COST = 12;

    /** How many dependent states are skipped in the time of merging one. */
    private static final int SKIPPED_STATES_PER_MERGE = 64;

    /** Takes the position of the pane count of checkpoint version 3. */
    private static final long DIVIDED_STATES_MARKER = -1;

    private final Aggregation aggregation;
    /** Level 0 holds the panes. The higher levels hold only a cache, and are not part of a checkpoint. */
    private final List<Level> levels = new ArrayList<>();

    private long totalBytes;
    private int lastPaneGroupCount;
    private int lastWindowGroupCount;

    /** The encoded blocks of {@code width} nanoseconds, by start time. */
    private record Level(long width, TreeMap<Long, SealedStates> blocks) {}

    PaneTree(Aggregation aggregation, long paneWidth, long windowSize) {
        this.aggregation = aggregation;
        long width = paneWidth;
        levels.add(new Level(width, new TreeMap<>()));
        // A block is worth its memory only if several windows contain it.
        while (width <= windowSize / (2 * FANOUT)) {
            width *= FANOUT;
            levels.add(new Level(width, new TreeMap<>()));
        }
    }

    void addPane(long start, AggregationTable pane) {
        putBlock(levels.getFirst(), start, SealedStates.encodeStates(pane.exportState(), aggregation));
        lastPaneGroupCount = pane.getGroupCount();
    }

    /** Returns the start of the first pane at or after {@code time}, or END. */
    long findPaneStart(long time) {
        return Objects.requireNonNullElse(levels.getFirst().blocks().ceilingKey(time), Timestamps.END);
    }

    /** Merges the panes in {@code [from, to)}, possibly without the groups short of a cutoff. No pane may be added to that span afterwards. */
    AggregationTable mergeWindow(long from, long to) {
        // If a cutoff leaves few groups, merging them from every pane saves the memory of the cache.
        long uncachedCost = levels.getFirst().blocks().size()
                * (1L + lastWindowGroupCount + lastPaneGroupCount / SKIPPED_STATES_PER_MERGE);
        boolean usesCache =
                aggregation.findCutoffColumn() < 0 || uncachedCost > (long) CACHED_WINDOW_COST * lastPaneGroupCount;
        AggregationTable window = new AggregationTable(aggregation, lastWindowGroupCount);
        SealedStates.mergeWindow(listBlocks(from, to, usesCache ? levels.size() - 1 : 0), aggregation, window);
        lastWindowGroupCount = window.getGroupCount();
        return window;
    }

    void removeBefore(long time) {
        for (Level level : levels) {
            while (!level.blocks().isEmpty() && level.blocks().firstKey() < time) {
                totalBytes -= level.blocks().pollFirstEntry().getValue().estimateBytes();
            }
        }
    }

    /** Shares the blocks of {@code source} with this empty tree. */
    void copyFrom(PaneTree source) {
        for (int index = 0; index < levels.size(); index++) {
            levels.get(index).blocks().putAll(source.levels.get(index).blocks());
        }
        totalBytes = source.totalBytes;
        lastPaneGroupCount = source.lastPaneGroupCount;
        lastWindowGroupCount = source.lastWindowGroupCount;
    }

    /** A chunked {@code writer} shares the panes instead of copying them. */
    void writeState(WireWriter writer) {
        List<ChunkedBytes> encodings = new ArrayList<>();
        levels.getFirst().blocks().values().forEach(pane -> pane.appendEncoding(encodings));
        writer.writeVarLong(DIVIDED_STATES_MARKER);
        writer.writeList(levels.getFirst().blocks().keySet(), WireWriter::writeLong);
        writer.writeChunks(ChunkedBytes.concatenateParts(encodings));
    }

    void readState(WireReader reader) {
        if (reader.duplicate().readVarLong() != DIVIDED_STATES_MARKER) {
            for (int count = reader.readCount(reader.remaining()); count > 0; count--) {
                putBlock(levels.getFirst(), reader.readLong(), SealedStates.readUndividedStates(reader));
            }
            return;
        }
        reader.readVarLong();
        List<Long> starts = reader.readList(WireReader::readLong);
        WireReader panes = new WireReader(reader.readChunks());
        starts.forEach(start -> putBlock(levels.getFirst(), start, SealedStates.readStates(panes, aggregation)));
    }

    long estimateBytes() {
        return totalBytes;
    }

    void visitImmutableParts(ObjLongConsumer<Object> visitor) {
        levels.forEach(level -> level.blocks().values().forEach(block -> visitor.accept(block, block.estimateBytes())));
    }

    /** Covers the non-empty panes of {@code [from, to)} with the largest blocks up to level {@code maxLevel}. */
    private List<SealedStates> listBlocks(long from, long to, int maxLevel) {
        List<SealedStates> blocks = new ArrayList<>();
        long position = from;
        for (long pane = findPaneStart(position); pane < to; pane = findPaneStart(position)) {
            for (int levelIndex = maxLevel; levelIndex >= 0; levelIndex--) {
                long width = levels.get(levelIndex).width();
                long start = pane - Math.floorMod(pane, width);
                if (start >= position && start <= to - width) {
                    blocks.add(getOrMergeBlock(levelIndex, start));
                    position = start + width;
                    break;
                }
            }
        }
        return blocks;
    }

    private SealedStates getOrMergeBlock(int levelIndex, long start) {
        Level level = levels.get(levelIndex);
        SealedStates block = level.blocks().get(start);
        if (block == null) {
            AggregationTable table = new AggregationTable(aggregation, lastPaneGroupCount);
            listBlocks(start, start + level.width(), levelIndex - 1)
                    .forEach(part -> part.mergeAllStates(aggregation, table));
            block = SealedStates.encodeStates(table.exportState(), aggregation);
            putBlock(level, start, block);
        }
        return block;
    }

    private void putBlock(Level level, long start, SealedStates block) {
        level.blocks().put(start, block);
        totalBytes += block.estimateBytes();
    }
}
