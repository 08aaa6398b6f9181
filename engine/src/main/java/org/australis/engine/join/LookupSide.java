package org.australis.engine.join;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import org.australis.core.batch.Batch;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.australis.engine.store.KeyedStore;

/** The right input of a {@link LookupJoinOperator}. */
interface LookupSide {
    /** Right rows, and the bounds of their time minus that of a left row with which they can pair. */
    record Part(Chunk chunk, TimeRange range) {}

    void addPendingRows(Batch batch);

    /**
     * Passes to {@code lookup} the partners of {@code dueRows}, the left rows whose times are from the previous limit up to
     * {@code timeLimit}, and then drops what no later left row needs.
     */
    void advance(long timeLimit, Batch dueRows, Consumer<List<Part>> lookup);

    /** See {@code Operator.listStores}. */
    default List<KeyedStore> listStores() {
        return List.of();
    }

    LookupSide fork();

    void writeState(WireWriter writer);

    void readState(WireReader reader);

    long estimateBytes();

    long estimateExpiredBytes();

    void freeExpiredRows();

    void visitImmutableParts(ObjLongConsumer<Object> visitor);
}
