package org.australis.dataflow.feed;

import java.util.List;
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
    private static final int MAX_CACHED_BYTES = 4 << 20;

    private final long from;
    private final long to;
    private final List<MissingInput> missing;
    private final Payload payload;
    private final Lineage lineage;

    private Segment(long from, long to, List<MissingInput> missing, Payload payload, Lineage lineage) {
        this.lineage = lineage;
        this.from = from;
        this.to = to;
        this.missing = missing;
        this.payload = payload;
    }

    public static Segment create(long from, long to, Batch rows, List<MissingInput> missing) {
        Segment segment = new Segment(from, to, missing, Payload.encode(rows), Lineage.COMPLETE);
        if (!segment.isValid()) {
            throw new IllegalArgumentException(
                    "the span " + new Span(from, to) + " is empty or does not contain its rows");
        }
        return segment;
    }

    public static Segment read(WireReader reader) {
        Segment segment = new Segment(
                reader.readLong(),
                reader.readLong(),
                MissingInputCodec.read(reader),
                Payload.read(reader),
                Lineage.COMPLETE);
        if (!segment.isValid()) {
            throw reader.createError("the span of " + segment + " is empty or does not contain its rows");
        }
        return segment;
    }

    public void write(WireWriter writer) {
        writer.writeLong(from);
        writer.writeLong(to);
        MissingInputCodec.write(writer, missing);
        (payload.isWithin(from, to) ? payload : Payload.encode(decodeRows())).write(writer);
    }

    public long from() {
        return from;
    }

    public long to() {
        return to;
    }

    public List<MissingInput> missing() {
        return missing;
    }

    /** It is {@link Lineage#COMPLETE} also if no consumer needs it. {@link #write} omits it. */
    public Lineage getLineage() {
        return lineage;
    }

    public Segment withLineage(Lineage newLineage) {
        return lineage.equals(newLineage) ? this : new Segment(from, to, missing, payload, newLineage);
    }

    public boolean isStable() {
        return missing.isEmpty();
    }

    /** Returns the number of rows. For a slice, it is an upper bound. */
    public int getRowCount() {
        return payload.getRowCount();
    }

    public int estimateBytes() {
        return OBJECT_OVERHEAD_BYTES + payload.getByteCount();
    }

    /** Returns whether the segment exceeds what a step emits for several timestamps, so that no cache should retain it. */
    boolean isLarge() {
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
        return new Segment(
                sliceFrom, sliceTo, missing, payload.overlaps(sliceFrom, sliceTo) ? payload : Payload.EMPTY, lineage);
    }

    /** Returns this segment extended by the next one if that adds no row and no information; otherwise null. */
    @Nullable
    Segment tryExtend(Segment next) {
        boolean extendable = to == next.from
                && next.getRowCount() == 0
                && payload.isWithin(from, to)
                && missing.equals(next.missing)
                && lineage.equals(next.lineage);
        return extendable ? new Segment(from, next.to, missing, payload, lineage) : null;
    }

    public Segment withMissing(List<MissingInput> newMissing) {
        return new Segment(from, to, newMissing, payload, lineage);
    }

    /** Returns an equal segment that shares the list of missing input with {@code other}, if the lists are equal. */
    Segment shareMissing(Segment other) {
        return missing.equals(other.missing) ? new Segment(from, to, other.missing, payload, lineage) : this;
    }

    /** Returns an equal segment that does not depend on a spill file. */
    public Segment loadIntoMemory() {
        return new Segment(from, to, missing, payload.loadIntoMemory(), lineage);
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
                + (isStable() ? "" : " without " + missing);
    }
}
