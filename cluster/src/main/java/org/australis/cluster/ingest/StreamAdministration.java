package org.australis.cluster.ingest;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.australis.cluster.catalog.Catalog;
import org.australis.cluster.metadata.TableEntry;
import org.australis.cluster.placement.RegionTopology;
import org.australis.protocol.Endpoint;
import org.australis.protocol.admin.ClusterStatus;

/** The stream statements. Any node can run them. The futures fail with an {@code AustralisException}. */
public final class StreamAdministration {
    public StreamAdministration(Endpoint endpoint, Catalog catalog, RegionTopology topology) {}

    /** Creates all of the streams or none, and returns them with their resolved starts. */
    public CompletableFuture<List<TableEntry.Stream>> createStreams(String table, List<NewStream> streams) {
        throw new UnsupportedOperationException();
    }

    /** Pauses, resumes or closes streams. */
    public CompletableFuture<Void> changeStreamStates(String table, List<String> streamNames, StreamState state) {
        throw new UnsupportedOperationException();
    }

    /** Returns the table's latest event time, or {@code Timestamps.BEGINNING} before any input. */
    public CompletableFuture<Long> findLatestTime(String table) {
        throw new UnsupportedOperationException();
    }

    /** Returns the time below which rows of the table are trimmed, or {@code Timestamps.BEGINNING}. */
    public CompletableFuture<Long> findRetainedFrom(String table) {
        throw new UnsupportedOperationException();
    }

    /** Returns the status of each stream. The state is "unknown" where no member of the partition answers. */
    public CompletableFuture<List<ClusterStatus.StreamStatus>> listStreamStatuses(String table) {
        throw new UnsupportedOperationException();
    }
}
