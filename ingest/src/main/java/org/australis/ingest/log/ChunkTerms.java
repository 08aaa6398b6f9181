package org.australis.ingest.log;

import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.australis.protocol.source.LogOutline;
import org.australis.protocol.source.Term;

/**
 * The terms around consecutive entries, as 64-bit ids. One process writes all entries of a term, so two logs that have
 * the same term at one index are equal up to that index. See journal/restored-copies.md.
 *
 * @param priorId the term of the entry before the first one
 * @param lastId the term of the last entry, or {@code priorId} if there is none
 */
record ChunkTerms(long priorId, long lastId) {
    /** Earlier format versions store no terms. */
    static final long UNKNOWN_ID = -1;

    static final int BYTES = 2 * Long.BYTES;

    static ChunkTerms createEmpty(long priorId) {
        return new ChunkTerms(priorId, priorId);
    }

    /** Reads the terms that follow a {@link ChunkSummary}, which are unknown if {@code reader} is at its end. */
    static ChunkTerms read(WireReader reader) {
        return reader.remaining() == 0 ? createEmpty(UNKNOWN_ID) : new ChunkTerms(reader.readLong(), reader.readLong());
    }

    /** Returns the id of the term that the entry at {@code index} has in {@code outline}. */
    static long computeId(LogOutline outline, long index) {
        return computeId(outline.getPosition(index).term());
    }

    /** Returns the term of {@code entry}, whose predecessor has the term {@code priorId}. */
    static long computeNextId(long priorId, LogEntry entry) {
        return entry instanceof LogEntry.TermStart start ? computeId(start.term()) : priorId;
    }

    /** Returns whether both ids are known and differ. */
    static boolean areDifferent(long firstId, long secondId) {
        return firstId != secondId && firstId != UNKNOWN_ID && secondId != UNKNOWN_ID;
    }

    ChunkTerms appendEntry(LogEntry entry) {
        long nextId = computeNextId(lastId, entry);
        return nextId == lastId ? this : new ChunkTerms(priorId, nextId);
    }

    void write(WireWriter writer) {
        writer.writeLong(priorId);
        writer.writeLong(lastId);
    }

    private static long computeId(Term term) {
        return term.nonce() + (term.epoch() << 48) + (term.generation() << 24);
    }
}
