package org.australis.engine.join;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.stream.IntStream;
import org.australis.core.batch.Batch;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.australis.engine.plan.PlanNode;

/** The right rows of a {@link PlanNode.IntervalJoin} that has a limit. */
final class IntervalLookupSide implements LookupSide {
    private final PlanNode.IntervalJoin node;
    private final JoinSide rows;

    IntervalLookupSide(PlanNode.IntervalJoin node) {
        this.node = node;
        rows = new JoinSide(new ChunkBuilder(node.rightKeys(), node.rightTime().index(), Chunk.NO_COLUMN));
    }

    @Override
    public void addPendingRows(Batch batch) {
        rows.addPendingRows(batch);
    }

    @Override
    public void advance(long timeLimit, Batch dueRows, Consumer<List<LookupSide.Part>> lookup) {
        rows.indexPendingRows();
        TimeRange range = new TimeRange(node.lower(), node.upper());
        lookup.accept(IntStream.range(0, rows.getChunkCount())
                .mapToObj(index -> new LookupSide.Part(rows.getChunk(index), range))
                .toList());
        rows.compact(Timestamps.add(timeLimit, node.computeProbeDelay()), node.computeProbeDelay() - node.lower());
    }

    @Override
    public LookupSide fork() {
        IntervalLookupSide copy = new IntervalLookupSide(node);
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
        return rows.estimateBytes();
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
