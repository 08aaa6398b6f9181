package org.australis.protocol.source;

import java.util.Comparator;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;

/**
 * The period in which one process is the primary of an ingest partition.
 *
 * @param epoch the epoch of the replica set
 * @param generation orders the terms of one epoch
 * @param nonce random, because a member that lost its disk may choose a generation again
 */
public record Term(long epoch, long generation, long nonce) implements Comparable<Term> {
    /** Precedes every term. */
    public static final Term NONE = new Term(0, 0, 0);

    private static final Comparator<Term> ORDER = Comparator.comparingLong(Term::epoch)
            .thenComparingLong(Term::generation)
            .thenComparingLong(Term::nonce);

    public static Term read(WireReader reader) {
        return new Term(reader.readVarLong(), reader.readVarLong(), reader.readLong());
    }

    public static Term max(Term first, Term second) {
        return first.isAfter(second) ? first : second;
    }

    public void write(WireWriter writer) {
        writer.writeVarLong(epoch);
        writer.writeVarLong(generation);
        writer.writeLong(nonce);
    }

    public boolean isAfter(Term other) {
        return compareTo(other) > 0;
    }

    @Override
    public int compareTo(Term other) {
        return ORDER.compare(this, other);
    }

    @Override
    public String toString() {
        return epoch + "." + generation;
    }
}
