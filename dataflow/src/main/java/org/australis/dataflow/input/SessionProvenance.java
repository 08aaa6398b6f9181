package org.australis.dataflow.input;

import java.util.Map;
import org.australis.ingest.log.StreamSet;

/** For each session, the streams whose unvouched rows a read took from it. */
record SessionProvenance(Map<InputSession, StreamSet> streamsBySession, boolean hasOrphanedRows) implements Provenance {
    @Override
    public boolean vouchesFor(long to) {
        return !hasOrphanedRows
                && streamsBySession.entrySet().stream()
                        .allMatch(entry -> entry.getKey().findCommittedFrontier(entry.getValue()) >= to);
    }

    @Override
    public boolean canVouchFor(long to) {
        return !hasOrphanedRows
                && streamsBySession.entrySet().stream()
                        .allMatch(entry -> entry.getKey().getState() != InputSession.State.CLOSED
                                || entry.getKey().findCommittedFrontier(entry.getValue()) >= to);
    }
}
