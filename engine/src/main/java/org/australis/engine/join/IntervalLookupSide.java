package org.australis.engine.join;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.stream.IntStream;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.australis.engine.plan.PlanNode;
import org.australis.engine.store.KeyedStore;
import org.australis.engine.store.StoreFiles;
import org.jspecify.annotations.Nullable;

/** The right rows of a {@link PlanNode.IntervalJoin} that has a limit. */
final class IntervalLookupSide implements LookupSide {
    private final PlanNode.IntervalJoin node;
    private final JoinSide rows;
    private final StoredRows storedRows;
    private final long quotaBytes;

    IntervalLookupSide(PlanNode.IntervalJoin node, @Nullable StoreFiles files) {
        this(
                node,
                new StoredRows(createChunkBuilder(node), node.right().schema(), computeRetention(node), files),
                files == null ? Long.MAX_VALUE : files.getQuotaBytes());
    }

    private IntervalLookupSide(PlanNode.IntervalJoin node, StoredRows storedRows, long quotaBytes) {
        this.node = node;
        this.storedRows = storedRows;
        this.quotaBytes = quotaBytes;
        rows = new JoinSide(createChunkBuilder(node));
    }

    private static ChunkBuilder createChunkBuilder(PlanNode.IntervalJoin node) {
        return new ChunkBuilder(node.rightKeys(), node.rightTime().index(), Chunk.NO_COLUMN);
    }

    private static long computeRetention(PlanNode.IntervalJoin node) {
        return node.computeProbeDelay() - node.lower();
    }

    @Override
    public void addPendingRows(Batch batch) {
        rows.addPendingRows(batch);
    }

    @Override
    public void advance(long timeLimit, Batch dueRows, Consumer<List<LookupSide.Part>> lookup) {
        KeyedStore store = storedRows.getStore();
        if (rows.shouldMoveTo(store, estimateBytes())) {
            rows.moveChunksTo(storedRows);
        }
        rows.indexPendingRows();
        TimeRange range = new TimeRange(node.lower(), node.upper());
        List<Chunk> chunks = readStoredChunks(dueRows, range);
        IntStream.range(0, rows.getChunkCount()).mapToObj(rows::getChunk).forEach(chunks::add);
        lookup.accept(
                chunks.stream().map(chunk -> new LookupSide.Part(chunk, range)).toList());
        if (!store.isEmpty()) {
            rows.moveChunksTo(storedRows);
            store.expireBefore(Timestamps.add(timeLimit, node.lower()));
        }
        rows.compact(Timestamps.add(timeLimit, node.computeProbeDelay()), computeRetention(node));
    }

    /** The first pairs of a row are known only after all of its partners, so they are in memory together. */
    private List<Chunk> readStoredChunks(Batch dueRows, TimeRange range) {
        List<Chunk> chunks = new ArrayList<>();
        if (!dueRows.isEmpty() && !storedRows.getStore().isEmpty()) {
            Chunk probing = new Chunk(dueRows, node.leftKeys(), node.leftTime().index());
            long[] byteCount = {0};
            storedRows.readPartners(
                    probing, probing.selectRows(_ -> true), node.leftKeys(), range, _ -> false, chunk -> {
                        chunks.addFirst(chunk);
                        byteCount[0] += chunk.estimateBytes();
                        if (byteCount[0] > quotaBytes) {
                            throw new AustralisException(
                                    AustralisException.Code.LIMIT_EXCEEDED,
                                    "the rows that one step of a join with LIMIT reads exceed the memory quota of "
                                            + quotaBytes + " bytes");
                        }
                    });
        }
        return chunks;
    }

    @Override
    public List<KeyedStore> listStores() {
        return List.of(storedRows.getStore());
    }

    @Override
    public LookupSide fork() {
        IntervalLookupSide copy = new IntervalLookupSide(node, new StoredRows(storedRows), quotaBytes);
        copy.rows.copyFrom(rows);
        return copy;
    }

    @Override
    public void writeState(WireWriter writer) {
        rows.writeState(writer);
    }

    @Override
    public void readState(WireReader reader) {
        rows.readState(reader);
    }

    @Override
    public long estimateBytes() {
        return rows.estimateBytes() + storedRows.getStore().estimateHeapBytes();
    }

    @Override
    public long estimateExpiredBytes() {
        return rows.estimateExpiredBytes();
    }

    @Override
    public void freeExpiredRows() {
        rows.freeExpiredRows();
    }

    @Override
    public void visitImmutableParts(ObjLongConsumer<Object> visitor) {
        rows.visitImmutableParts(visitor);
    }
}
