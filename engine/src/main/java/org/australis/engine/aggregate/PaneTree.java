package org.australis.engine.aggregate;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.ObjLongConsumer;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.ChunkedBytes;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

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

    /** More windows would share little more work, and each would merge the keys of all. */
    private static final int MAX_JOINT_WINDOW_COUNT = 16;

    /** The largest table that is copied for overlapping windows, because the state's estimate omits the copies. */
    private static final long MAX_COPIED_TABLE_BYTES = 1 << 20;

    private static final int MAX_TABLE_BYTES_PER_SEALED_BYTE = 16;

    /** Takes the position of the pane count of checkpoint version 3. */
    private static final long DIVIDED_STATES_MARKER = -1;

    private final Aggregation aggregation;
    private final long windowSize;
    private final long maxTableBytes;
    /** Level 0 holds the panes. The higher levels hold only a cache, and are not part of a checkpoint. */
    private final List<Level> levels = new ArrayList<>();

    private long totalBytes;
    private int lastPaneGroupCount;
    private int lastWindowGroupCount;

    /** The size of the last merged window's table, or -1 if the panes are from a checkpoint and none has been merged. */
    private long lastWindowBytes;

    /** The highest level whose blocks have all fitted {@link #maxTableBytes}. */
    private int maxCachedLevel;

    /** The encoded blocks of {@code width} nanoseconds, by start time. */
    private record Level(long width, TreeMap<Long, SealedStates> blocks) {}

    /** Merging a window throws LIMIT_EXCEEDED if its groups take over {@code maxTableBytes}. */
    PaneTree(Aggregation aggregation, long paneWidth, long windowSize, long maxTableBytes) {
        this.maxTableBytes = maxTableBytes;
        this.aggregation = aggregation;
        this.windowSize = windowSize;
        long width = paneWidth;
        levels.add(new Level(width, new TreeMap<>()));
        // A block is worth its memory only if several windows contain it.
        while (width <= windowSize / (2 * FANOUT)) {
            width *= FANOUT;
            levels.add(new Level(width, new TreeMap<>()));
        }
        maxCachedLevel = levels.size() - 1;
    }

    void addPane(long start, AggregationTable pane) {
        sealPane(pane.exportState(), start);
    }

    void addSealedPane(long start, SealedStates states, int stateCount) {
        putBlock(levels.getFirst(), start, states);
        lastPaneGroupCount = stateCount;
    }

    /**
     * Seals the panes of {@code states}, which has all of their states. Returns false, and adds nothing, unless the pane starts in
     * column 0 are ascending multiples of the pane width below {@code startLimit}.
     */
    boolean tryAddPanes(Batch states, long startLimit) {
        long[] starts = states.getLongs(0);
        int rowCount = states.rowCount();
        long paneWidth = levels.getFirst().width();
        for (int row = 0; row < rowCount; row = PaneSealer.findPaneEnd(states, row)) {
            if (starts[row] >= startLimit
                    || Math.floorMod(starts[row], paneWidth) != 0
                    || (row > 0 && starts[row] < starts[row - 1])) {
                return false;
            }
        }
        PaneSealer.forEachPane(states, this::sealPane);
        return true;
    }

    private void sealPane(Batch states, long start) {
        addSealedPane(start, SealedStates.encodeStates(states, aggregation), states.rowCount());
    }

    /** Returns the start of the first pane at or after {@code time}, or END. */
    long findPaneStart(long time) {
        return Objects.requireNonNullElse(levels.getFirst().blocks().ceilingKey(time), Timestamps.END);
    }

    /** Merges the panes in {@code [from, to)}, possibly without the groups short of a cutoff. No pane may be added to that span afterwards. */
    AggregationTable mergeWindow(long from, long to) {
        List<SealedStates> blocks = listBlocks(from, to, usesCache() ? maxCachedLevel : 0);
        KeyFilter keys = SealedStates.findRequiredKeys(blocks);
        AggregationTable window = createTable(lastWindowGroupCount);
        blocks.forEach(block -> block.mergeStates(keys, aggregation, window));
        lastWindowGroupCount = window.getGroupCount();
        lastWindowBytes = window.estimateBytes();
        return window;
    }

    /**
     * Merges the non-empty hopping window at {@code firstStart} like {@link #mergeWindow}, and any number of its successors that start before
     * {@code startLimit}. Passes them to {@code output} in order, and returns the start of the last.
     */
    long mergeWindows(long firstStart, long slide, long startLimit, ObjLongConsumer<AggregationTable> output) {
        long lastStart = firstStart;
        if (!usesCache()) {
            long commonPane = levels.getFirst().blocks().lowerKey(firstStart + windowSize);
            long maxOffset = Math.min(windowSize / 2, Math.min(commonPane, startLimit - 1) - firstStart);
            lastStart += Math.min(maxOffset / slide, MAX_JOINT_WINDOW_COUNT - 1) * slide;
        }
        if (lastStart == firstStart) {
            output.accept(mergeWindow(firstStart, firstStart + windowSize), firstStart);
        } else {
            JointWindows windows = new JointWindows(
                    slide, SealedStates.findRequiredKeys(listBlocks(firstStart, lastStart + windowSize, 0)), output);
            AggregationTable table = createTable(lastWindowGroupCount);
            windows.mergePanes(lastStart, firstStart + windowSize, table);
            windows.completeWindows(firstStart, lastStart, table);
        }
        return lastStart;
    }

    /** Overlapping windows with the keys that any of them requires. Each half of them merges its common panes once. */
    private final class JointWindows {
        private final long slide;
        private final KeyFilter keys;
        private final ObjLongConsumer<AggregationTable> output;

        JointWindows(long slide, KeyFilter keys, ObjLongConsumer<AggregationTable> output) {
            this.slide = slide;
            this.keys = keys;
            this.output = output;
        }

        /** Emits the windows from {@code firstStart} to {@code lastStart}. It consumes {@code table}, which has their common panes. */
        void completeWindows(long firstStart, long lastStart, AggregationTable table) {
            if (firstStart == lastStart) {
                lastWindowGroupCount = table.countRequiredGroups();
                lastWindowBytes = table.estimateBytes();
                output.accept(table, firstStart);
            } else if (table.estimateBytes() > MAX_COPIED_TABLE_BYTES) {
                for (long start = firstStart; start <= lastStart; start += slide) {
                    output.accept(mergeWindow(start, start + windowSize), start);
                }
            } else {
                long middle = firstStart + (lastStart - firstStart) / slide / 2 * slide;
                AggregationTable copy = createTable(0);
                copy.copyFrom(table);
                mergePanes(middle, lastStart, copy);
                completeWindows(firstStart, middle, copy);
                mergePanes(firstStart + windowSize, middle + slide + windowSize, table);
                completeWindows(middle + slide, lastStart, table);
            }
        }

        void mergePanes(long from, long to, AggregationTable table) {
            listBlocks(from, to, 0).forEach(pane -> pane.mergeStates(keys, aggregation, table));
        }
    }

    /** If a cutoff leaves few groups, merging them from every pane saves the memory of the cache. */
    private boolean usesCache() {
        long paneCount = Math.min(
                levels.getFirst().blocks().size(),
                windowSize / levels.getFirst().width());
        long uncachedCost = paneCount * (1L + lastWindowGroupCount + lastPaneGroupCount / SKIPPED_STATES_PER_MERGE);
        return aggregation.findCutoffColumn() < 0 || uncachedCost > (long) CACHED_WINDOW_COST * lastPaneGroupCount;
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
        lastWindowBytes = source.lastWindowBytes;
        maxCachedLevel = source.maxCachedLevel;
    }

    /** A chunked {@code writer} shares the panes instead of copying them. */
    void writeState(WireWriter writer) {
        List<ChunkedBytes> encodings = new ArrayList<>();
        levels.getFirst().blocks().values().forEach(pane -> encodings.add(ChunkedBytes.wrapArray(pane.getEncoding())));
        writer.writeVarLong(DIVIDED_STATES_MARKER);
        writer.writeList(levels.getFirst().blocks().keySet(), WireWriter::writeLong);
        writer.writeChunks(ChunkedBytes.concatenateParts(encodings));
    }

    void readState(WireReader reader) {
        lastWindowBytes = -1;
        if (reader.duplicate().readVarLong() != DIVIDED_STATES_MARKER) {
            for (int count = reader.readCount(reader.remaining()); count > 0; count--) {
                putBlock(levels.getFirst(), reader.readLong(), SealedStates.readUndividedStates(reader, aggregation));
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

    /** Returns about the size of the table of the next window. */
    long estimateWindowBytes() {
        return lastWindowBytes < 0 ? totalBytes * MAX_TABLE_BYTES_PER_SEALED_BYTE : lastWindowBytes;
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
                SealedStates block = levelIndex <= maxCachedLevel && start >= position && start <= to - width
                        ? findOrMergeBlock(levelIndex, start)
                        : null;
                if (block != null) {
                    blocks.add(block);
                    position = start + width;
                    break;
                }
            }
        }
        return blocks;
    }

    /** Returns null if the block is too large. It can have far more groups than a window, which omits those short of a cutoff. */
    private @Nullable SealedStates findOrMergeBlock(int levelIndex, long start) {
        Level level = levels.get(levelIndex);
        SealedStates block = level.blocks().get(start);
        if (block == null) {
            List<SealedStates> parts = listBlocks(start, start + level.width(), levelIndex - 1);
            AggregationTable table = createTable(lastPaneGroupCount);
            try {
                parts.forEach(part -> part.mergeAllStates(aggregation, table));
            } catch (AustralisException exception) {
                if (exception.code() != AustralisException.Code.LIMIT_EXCEEDED) {
                    throw exception;
                }
                maxCachedLevel = Math.min(maxCachedLevel, levelIndex - 1);
                return null;
            }
            block = SealedStates.encodeStates(table.exportState(), aggregation);
            putBlock(level, start, block);
        }
        return block;
    }

    private AggregationTable createTable(int expectedGroupCount) {
        return new AggregationTable(aggregation, expectedGroupCount, maxTableBytes);
    }

    private void putBlock(Level level, long start, SealedStates block) {
        level.blocks().put(start, block);
        totalBytes += block.estimateBytes();
    }
}
