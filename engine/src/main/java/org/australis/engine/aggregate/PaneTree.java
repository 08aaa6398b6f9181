package org.australis.engine.aggregate;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.ObjLongConsumer;
import org.australis.core.batch.Batch;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.australis.engine.state.BatchChunks;

/**
 * The sealed panes of a hopping window, as immutable encoded state batches. Aligned blocks of 4, 16, 64, ... panes are
 * merged once and cached, so a window of n panes is merged from O(log n) parts.
 */
final class PaneTree {
    private static final int FANOUT = 4;
    private static final int ENTRY_OVERHEAD_BYTES = 96;

    private final Aggregation aggregation;
    /** Level 0 holds the panes. The higher levels hold only a cache, and are not part of a checkpoint. */
    private final List<Level> levels = new ArrayList<>();

    private long totalBytes;

    /** The encoded blocks of {@code width} nanoseconds, by start time. */
    private record Level(long width, TreeMap<Long, byte[]> blocks) {}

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
        putBlock(levels.getFirst(), start, encodeTable(pane));
    }

    /** Returns the start of the first pane at or after {@code time}, or END. */
    long findPaneStart(long time) {
        return Objects.requireNonNullElse(levels.getFirst().blocks().ceilingKey(time), Timestamps.END);
    }

    /** Merges the panes in {@code [from, to)} into {@code target}. No pane may be added to that span afterwards. */
    void mergeSpan(long from, long to, AggregationTable target) {
        mergeBlocks(from, to, levels.size() - 1, target);
    }

    void removeBefore(long time) {
        for (Level level : levels) {
            while (!level.blocks().isEmpty() && level.blocks().firstKey() < time) {
                totalBytes -= level.blocks().pollFirstEntry().getValue().length + ENTRY_OVERHEAD_BYTES;
            }
        }
    }

    /** Shares the blocks of {@code source} with this empty tree. */
    void copyFrom(PaneTree source) {
        for (int index = 0; index < levels.size(); index++) {
            levels.get(index).blocks().putAll(source.levels.get(index).blocks());
        }
        totalBytes = source.totalBytes;
    }

    void writeState(WireWriter writer) {
        writer.writeVarLong(levels.getFirst().blocks().size());
        levels.getFirst().blocks().forEach((start, block) -> {
            writer.writeLong(start);
            writer.writeBytes(block);
        });
    }

    void readState(WireReader reader) {
        for (int count = reader.readCount(reader.remaining()); count > 0; count--) {
            putBlock(levels.getFirst(), reader.readLong(), reader.readBytes());
        }
    }

    long estimateBytes() {
        return totalBytes;
    }

    void visitImmutableParts(ObjLongConsumer<Object> visitor) {
        levels.forEach(level -> level.blocks().values().forEach(block -> visitor.accept(block, block.length)));
    }

    /** Covers the non-empty panes of {@code [from, to)} with the largest blocks up to level {@code maxLevel}. */
    private void mergeBlocks(long from, long to, int maxLevel, AggregationTable target) {
        long position = from;
        for (long pane = findPaneStart(position); pane < to; pane = findPaneStart(position)) {
            for (int levelIndex = maxLevel; levelIndex >= 0; levelIndex--) {
                long width = levels.get(levelIndex).width();
                long start = pane - Math.floorMod(pane, width);
                if (start >= position && start <= to - width) {
                    byte[] block = getOrMergeBlock(levelIndex, start, target.getGroupCount());
                    target.importState(BatchChunks.readBatch(new WireReader(block)));
                    position = start + width;
                    break;
                }
            }
        }
    }

    private byte[] getOrMergeBlock(int levelIndex, long start, int expectedGroupCount) {
        Level level = levels.get(levelIndex);
        byte[] block = level.blocks().get(start);
        if (block == null) {
            AggregationTable table = new AggregationTable(aggregation, expectedGroupCount);
            mergeBlocks(start, start + level.width(), levelIndex - 1, table);
            block = encodeTable(table);
            putBlock(level, start, block);
        }
        return block;
    }

    private void putBlock(Level level, long start, byte[] block) {
        level.blocks().put(start, block);
        totalBytes += block.length + ENTRY_OVERHEAD_BYTES;
    }

    private static byte[] encodeTable(AggregationTable table) {
        Batch state = table.exportState();
        WireWriter writer = new WireWriter(Math.toIntExact(state.estimateBytes()));
        BatchChunks.writeBatch(writer, state);
        return writer.toByteArray();
    }
}
