package org.australis.dataflow.feed;

import java.lang.ref.SoftReference;
import java.util.List;
import java.util.function.Supplier;
import org.australis.core.batch.Batch;
import org.australis.core.batch.RowHash;
import org.australis.core.time.Span;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.australis.protocol.feed.MissingInput;
import org.jspecify.annotations.Nullable;

/** All rows of one feed with a result time in {@code [from, to)}. It is stable if no input is missing. */
public final class Segment {
    private static final int OBJECT_OVERHEAD_BYTES = 96;
    private static final int MAX_CACHED_BYTES = 128 << 10;

    private final long from;
    private final long to;
    private final Label label;
    private final Payload payload;

    private Segment(long from, long to, Label label, Payload payload) {
        this.from = from;
        this.to = to;
        this.label = label;
        this.payload = payload;
    }

    public static Segment create(long from, long to, Batch rows, List<MissingInput> missing) {
        return create(from, to, rows, Label.of(missing));
    }

    public static Segment create(long from, long to, Batch rows, Label label) {
        Segment segment = new Segment(from, to, label, Payload.encode(rows));
        if (!segment.isValid()) {
            throw new IllegalArgumentException(
                    "the span " + new Span(from, to) + " is empty or does not contain its rows");
        }
        return segment;
    }

    /** Reads a segment whose label refers to no earlier one. */
    public static Segment read(WireReader reader) {
        return read(reader, new LabelCodec());
    }

    public static Segment read(WireReader reader, LabelCodec labels) {
        Segment segment = new Segment(reader.readLong(), reader.readLong(), labels.read(reader), Payload.read(reader));
        if (!segment.isValid()) {
            throw reader.createError("the span of " + segment + " is empty or does not contain its rows");
        }
        return segment;
    }

    public void write(WireWriter writer) {
        write(writer, new LabelCodec());
    }

    public void write(WireWriter writer, LabelCodec labels) {
        writer.writeLong(from);
        writer.writeLong(to);
        labels.write(writer, label);
        (payload.isWithin(from, to) ? payload : Payload.encode(decodeRows())).write(writer);
    }

    public long from() {
        return from;
    }

    public long to() {
        return to;
    }

    public List<MissingInput> missing() {
        return label.missing();
    }

    public Label getLabel() {
        return label;
    }

    public boolean isStable() {
        return label.isStable();
    }

    /** Returns whether this segment may lack input that {@code other} has, within this one's span. */
    public boolean lacksInputOf(Segment other) {
        return label.lacksInputOf(other.label, from, to);
    }

    /** Returns the number of rows. For a slice, it is an upper bound. */
    public int getRowCount() {
        return payload.getRowCount();
    }

    public int estimateBytes() {
        return OBJECT_OVERHEAD_BYTES + payload.getByteCount();
    }

    /** Returns an upper bound of the heap that {@link #decodeParts} allocates. Constant columns take no encoded bytes per row. */
    public long estimateDecodedBytes() {
        return payload.getDecodedByteCount();
    }

    /**
     * Returns a reference for a holder that no quota counts, and whose readers can fetch the segment from its feed instead. It
     * yields null if the segment is large and the collector has needed its memory.
     */
    public Supplier<@Nullable Segment> createReclaimableReference() {
        return isLarge() ? new SoftReference<>(this)::get : () -> this;
    }

    /** Returns whether the segment is too large for every feed of a process to retain one. */
    public boolean isLarge() {
        return estimateBytes() > MAX_CACHED_BYTES;
    }

    public Batch decodeRows() {
        return Batch.concatenate(decodeParts());
    }

    /** Returns the rows in several batches if they are many, which saves a copy. A batch may be empty. */
    public List<Batch> decodeParts() {
        return payload.decodeParts(from, to);
    }

    /** Remembers {@link RowHash#computeDigest} of the rows, so that a confirmation need not read them. 0 means that it is unknown. */
    public void recordDigest(long digest) {
        if (payload.isWithin(from, to)) {
            payload.setDigest(digest);
        }
    }

    /** Returns the recorded digest, or 0. */
    long getKnownDigest() {
        return payload.isWithin(from, to) ? payload.getDigest() : 0;
    }

    long computeDigest() {
        return getKnownDigest() != 0
                ? getKnownDigest()
                : decodeParts().stream().mapToLong(RowHash::computeDigest).sum();
    }

    /** Returns the part of this segment in a span that overlaps it, without copying rows. */
    public Segment slice(long spanFrom, long spanTo) {
        if (spanFrom <= from && spanTo >= to) {
            return this;
        }
        long sliceFrom = Math.max(from, spanFrom);
        long sliceTo = Math.min(to, spanTo);
        return new Segment(sliceFrom, sliceTo, label, payload.overlaps(sliceFrom, sliceTo) ? payload : Payload.EMPTY);
    }

    /** Returns this segment extended by the next one if that adds no row and no information; otherwise null. */
    public @Nullable Segment tryExtend(Segment next) {
        boolean extendable =
                to == next.from && next.getRowCount() == 0 && payload.isWithin(from, to) && label.equals(next.label);
        return extendable ? new Segment(from, next.to, label, payload) : null;
    }

    public Segment withMissing(List<MissingInput> newMissing) {
        return new Segment(from, to, Label.of(newMissing), payload);
    }

    /** Returns an equal segment that shares the label of {@code other}, if the labels are equal. */
    Segment shareLabel(Segment other) {
        return label.equals(other.label) ? new Segment(from, to, other.label, payload) : this;
    }

    /** Returns an equal segment that does not depend on a spill file. */
    public Segment loadIntoMemory() {
        return new Segment(from, to, label, payload.loadIntoMemory());
    }

    Payload payload() {
        return payload;
    }

    private boolean isValid() {
        return from < to && payload.isWithin(from, to);
    }

    @Override
    public String toString() {
        return (isStable() ? "stable " : "tentative ") + new Span(from, to) + " with " + getRowCount() + " rows"
                + (isStable() ? "" : " without " + label.missing());
    }
}
