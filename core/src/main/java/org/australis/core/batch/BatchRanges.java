package org.australis.core.batch;

import java.util.Iterator;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.australis.core.wire.WireReader;
import org.jspecify.annotations.Nullable;

/** The rows of a batch as consecutive ranges. A small batch is one decoded range. A large one stays encoded, and each use decodes one range at a time. */
public interface BatchRanges extends Iterable<Batch> {
    /** A batch with more values, counting its times, is large. */
    int MAX_DECODED_VALUE_COUNT = 1 << 20;

    static BatchRanges wrapBatch(Batch batch) {
        return new Decoded(batch);
    }

    /** Reads the form of {@link BatchCodec}. The result may share the reader's array, and may throw CORRUPT for a range later. */
    static BatchRanges read(WireReader reader) {
        return readColumns(reader, _ -> true);
    }

    /** Like {@link #read}, but it may omit columns as {@link BatchCodec#readColumns} does. */
    static BatchRanges readColumns(WireReader reader, IntPredicate isNeeded) {
        BatchRanges ranges = EncodedRanges.tryRead(reader.duplicate());
        return ranges != null ? ranges : wrapBatch(BatchCodec.readColumns(reader, isNeeded));
    }

    /** Returns whether {@link #read} would decode a large batch whole, because it has compact columns. */
    static boolean isLargeAndCompact(WireReader reader) {
        return EncodedRanges.isLarge(reader.duplicate()) && EncodedRanges.tryRead(reader.duplicate()) == null;
    }

    /** Returns all rows, or null if they stay encoded. */
    @Nullable
    Batch findDecodedBatch();

    /** Passes on the rows whose time is in {@code [from, to)}, in ranges. */
    void visitSlices(long from, long to, Consumer<Batch> visitor);

    /** Replaces each range by the result of {@code mapper} for it and the index of its first row. That may be called repeatedly. */
    BatchRanges mapRanges(BiFunction<Batch, Integer, Batch> mapper);

    byte[] encodeRows();

    /** Returns the approximate heap size of what this object holds. */
    long estimateBytes();

    /** One range. */
    record Decoded(Batch batch) implements BatchRanges {
        @Override
        public Batch findDecodedBatch() {
            return batch;
        }

        @Override
        public void visitSlices(long from, long to, Consumer<Batch> visitor) {
            visitor.accept(batch.slice(from, to));
        }

        @Override
        public BatchRanges mapRanges(BiFunction<Batch, Integer, Batch> mapper) {
            return new Decoded(mapper.apply(batch, 0));
        }

        @Override
        public byte[] encodeRows() {
            return BatchCodec.encode(batch);
        }

        @Override
        public long estimateBytes() {
            return batch.estimateBytes();
        }

        @Override
        public Iterator<Batch> iterator() {
            return List.of(batch).iterator();
        }
    }
}
