package org.australis.connectors.ingest;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.australis.client.Source;
import org.australis.core.time.Timestamps;

/**
 * Stores in a run's spool what the run knows of the streams that other inputs have extended last. Until its input has extended them,
 * no {@link StreamHistory} tells that to the next run.
 */
final class StartRecorder {
    /**
     * The stored content.
     *
     * @param sequenceNumber that of the {@link InputCursor} at which the run began
     * @param resumedRowsEnd the nanosecond after the latest row before that cursor, or BEGINNING
     * @param boundariesByStream the boundaries that those streams had then
     * @param continuedStreams those of them for which the input needs no takeover
     * @param comparedStreams those of them whose earlier rows leave the spool only for a segment, unless their span is abandoned or lost
     */
    record RunStart(
            long sequenceNumber,
            long resumedRowsEnd,
            Map<String, Long> boundariesByStream,
            Set<String> continuedStreams,
            Set<String> comparedStreams) {
        boolean hasBoundary(String stream, long boundary) {
            return Long.valueOf(boundary).equals(boundariesByStream.get(stream));
        }
    }

    private final RunDirectory directory;
    private final Source source;
    private final Continuity continuity;
    private final IngestProgress progress;
    private final RunStart start;

    /** {@code cursor} is the one at which the run begins. */
    StartRecorder(
            RunDirectory directory, InputCursor cursor, Source source, Continuity continuity, IngestProgress progress) {
        this.directory = directory;
        this.source = source;
        this.continuity = continuity;
        this.progress = progress;
        long rowsEnd = Timestamps.add(cursor.state().times().latestTime(), 1);
        start = new RunStart(cursor.sequenceNumber(), rowsEnd, new HashMap<>(), new HashSet<>(), new HashSet<>());
    }

    /** Call it before rows of {@code cursors} are held. It writes only if something is new. */
    void recordStreams(Collection<StreamCursor> cursors) {
        boolean hasChanged = false;
        for (StreamCursor cursor : cursors) {
            ResumePoint point = cursor.resumePoint;
            if (!cursor.isExtending() && !point.isUnused() && !continuity.hasExtendedStream(point)) {
                String stream = cursor.stream.name();
                hasChanged |= start.boundariesByStream().put(stream, point.boundary()) == null;
                hasChanged |=
                        !cursor.needsTakeover() && start.continuedStreams().add(stream);
                if (continuity.comparesRows()
                        && point.presentSpans().contains(Timestamps.BEGINNING, point.boundary())) {
                    hasChanged |= start.comparedStreams().add(stream);
                }
            }
        }
        if (hasChanged) {
            // The segment that has ended a takeover must be durable first.
            source.sync();
            progress.retryWrite(() -> directory.storeRunStart(start));
        }
    }
}
