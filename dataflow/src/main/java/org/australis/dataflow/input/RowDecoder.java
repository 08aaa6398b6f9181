package org.australis.dataflow.input;

import java.lang.ref.Reference;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.australis.core.batch.Batch;
import org.australis.engine.sharing.WeakBatch;

/**
 * Turns the parts of one read into batches. Reads that have the same parts of a large partition get the same batch, on which their scans
 * share work and state. Only its users keep a batch in memory: a cache would outlast young collections, and fill the old generation.
 */
final class RowDecoder implements Supplier<List<Batch>> {
    /** Partitions with fewer rows are concatenated, since operators have a cost per batch. */
    private static final int MIN_ROW_COUNT = 1 << 11;

    private static final int MAX_ROW_COUNT = 1 << 15;

    private record SharedBatch(List<BlockPart> parts, WeakBatch batch) {
        Batch decodeParts() {
            List<Batch> batches = new ArrayList<>(parts.size());
            for (BlockPart part : parts) {
                batches.add(part.decodeRows());
            }
            RowBlock block = parts.getFirst().block();
            return block.getVersion()
                    .selection()
                    .restoreColumns(
                            Batch.concatenate(batches), block.getMapping().getSchema());
        }
    }

    private final List<SharedBatch> batches = new ArrayList<>();
    private final List<Object> readTokens = new ArrayList<>();
    private List<BlockPart> parts = new ArrayList<>();

    private long rowCount;

    void addPart(BlockPart part) {
        if (!parts.isEmpty()
                && (rowCount + part.estimateRowCount() > MAX_ROW_COUNT
                        || part.block().getVersion().number()
                                != parts.getFirst().block().getVersion().number())) {
            endBatch();
        }
        parts.add(part);
        readTokens.add(part.block().acquireReadToken());

        rowCount += part.estimateRowCount();
    }

    void endPartition() {
        if (rowCount >= MIN_ROW_COUNT) {
            endBatch();
        }
    }

    void endBatch() {
        if (!parts.isEmpty()) {
            batches.add(new SharedBatch(parts, parts.getFirst().block().getSharedBatch(parts)));
            parts = new ArrayList<>();

            rowCount = 0;
        }
    }

    /** See {@link InputRows#batches}. It must follow {@link #endBatch}. */
    @Override
    public List<Batch> get() {
        List<Batch> result = new ArrayList<>(batches.size());
        try {
            for (SharedBatch shared : batches) {
                Batch batch = shared.batch().getOrDecode(shared::decodeParts);
                if (!batch.isEmpty()) {
                    result.add(batch);
                }
            }
        } finally {
            Reference.reachabilityFence(readTokens);
        }
        return result;
    }
}
