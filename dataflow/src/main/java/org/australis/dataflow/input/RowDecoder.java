package org.australis.dataflow.input;

import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.function.Supplier;
import org.australis.core.batch.Batch;
import org.jspecify.annotations.Nullable;

/**
 * Turns parts of blocks into the batches of a scan, once for all of a node's queries. Only the steps that read a batch keep it in
 * memory: a cache with a lifetime would outlast a young collection, and fill the old generation.
 */
final class RowDecoder {
    /** Smaller parts are concatenated up to this size, since operators have a cost per batch. */
    private static final int MAX_JOINED_ROW_COUNT = 1 << 15;

    /** The first thread that needs the batches computes them, and the others wait. */
    private static final class SharedBatches implements Supplier<List<Batch>> {
        private final List<BlockPart> parts;
        private @Nullable List<Batch> batches;

        SharedBatches(List<BlockPart> parts) {
            this.parts = parts;
        }

        @Override
        public synchronized List<Batch> get() {
            if (batches == null) {
                batches = decodeParts(parts);
            }
            return batches;
        }
    }

    private final Map<List<BlockPart>, WeakReference<SharedBatches>> batchesByParts = new WeakHashMap<>();

    /** Returns {@link InputRows#batches}. Only the event loop may call it. */
    Supplier<List<Batch>> shareBatches(List<BlockPart> parts) {
        WeakReference<SharedBatches> reference = batchesByParts.get(parts);
        SharedBatches batches = reference == null ? null : reference.get();
        if (batches == null) {
            batches = new SharedBatches(parts);
            batchesByParts.put(parts, new WeakReference<>(batches));
        }
        return batches;
    }

    private static List<Batch> decodeParts(List<BlockPart> parts) {
        List<Batch> batches = new ArrayList<>();
        for (int first = 0, end; first < parts.size(); first = end) {
            end = findJoinEnd(parts, first);
            Batch rows = Batch.concatenate(parts.subList(first, end).stream()
                    .map(BlockPart::decodeRows)
                    .toList());
            if (!rows.isEmpty()) {
                RowBlock block = parts.get(first).block();
                batches.add(block.getVersion()
                        .selection()
                        .restoreColumns(rows, block.getMapping().getSchema()));
            }
        }
        return List.copyOf(batches);
    }

    private static int findJoinEnd(List<BlockPart> parts, int first) {
        long versionNumber = parts.get(first).block().getVersion().number();
        long rowCount = parts.get(first).estimateRowCount();
        int end = first + 1;
        for (; end < parts.size() && parts.get(end).block().getVersion().number() == versionNumber; end++) {
            rowCount += parts.get(end).estimateRowCount();
            if (rowCount > MAX_JOINED_ROW_COUNT) {
                break;
            }
        }
        return end;
    }
}
