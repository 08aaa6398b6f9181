package org.australis.protocol.source;

import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;

/** Identifies an entry of an ingest log. Logs that share a position are equal up to it. Indexes start at 1. */
public record LogPosition(Term term, long index) implements Comparable<LogPosition> {
    /** The end of an empty log. */
    public static final LogPosition NONE = new LogPosition(Term.NONE, 0);

    public static LogPosition read(WireReader reader) {
        return new LogPosition(Term.read(reader), reader.readVarLong());
    }

    public void write(WireWriter writer) {
        term.write(writer);
        writer.writeVarLong(index);
    }

    /** The log that ends at the greater position is the more complete one. */
    @Override
    public int compareTo(LogPosition other) {
        int order = term.compareTo(other.term);
        return order != 0 ? order : Long.compare(index, other.index);
    }
}
