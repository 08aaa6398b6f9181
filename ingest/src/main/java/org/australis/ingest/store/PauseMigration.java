package org.australis.ingest.store;

import java.util.HashMap;
import java.util.Map;
import org.australis.core.AustralisException;
import org.australis.core.time.SpanSet;
import org.australis.core.time.Timestamps;
import org.australis.ingest.log.EntryLog;
import org.australis.ingest.log.LogEntry;
import org.australis.ingest.log.StreamSet;
import org.australis.ingest.state.PartitionState;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The first release logged a pause as ordinary empty segments. This adds their spans to the abandoned ones of its checkpoint. */
final class PauseMigration {
    private static final Logger LOG = LoggerFactory.getLogger(PauseMigration.class);

    private final PartitionState state;
    private final StreamSet pausedStreams = new StreamSet();
    /** The streams whose pause may have begun in a trimmed entry. A {@code PauseChange} or a segment with rows decides it. */
    private final StreamSet undecidedStreams = new StreamSet();

    private final Map<Integer, SpanSet> undecidedSpans = new HashMap<>();

    private PauseMigration(PartitionState state) {
        this.state = state;
        undecidedStreams.set(0, state.getStreams().size());
    }

    /** Reads the indexes of the chunks that {@code state} covers, if the first release has created the table or written the oldest. */
    static void markAbandonedSpans(EntryLog log, PartitionState state, boolean isTableOfFirstRelease) {
        PauseMigration migration = new PauseMigration(state);
        try {
            if (!isTableOfFirstRelease && !log.beginsInFirstRelease()) {
                return;
            }
            for (long index = log.getContiguousStart(); index <= state.getLastIndex(); index++) {
                migration.applyEntry(log.getEntry(index));
            }
        } catch (AustralisException damage) {
            LOG.warn("Cannot read all pauses of the first release: {}", damage.getMessage());
            return;
        }
        migration.undecidedStreams.stream()
                .filter(stream -> state.getStream(stream).wasPausedLast())
                .forEach(migration::abandonUndecidedSpans);
    }

    private void applyEntry(LogEntry entry) {
        if (entry instanceof LogEntry.PauseChange change) {
            for (int stream : change.streams().stream().toArray()) {
                if (undecidedStreams.get(stream) && !change.paused()) {
                    abandonUndecidedSpans(stream);
                }
                undecidedStreams.clear(stream);
                pausedStreams.set(stream, change.paused());
            }
        } else if (entry instanceof LogEntry.Segment segment) {
            applySegment(segment);
        }
    }

    private void applySegment(LogEntry.Segment segment) {
        StreamSet streams = segment.streams();
        if (segment.rowCount() > 0) {
            undecidedStreams.andNot(streams);
        } else if (segment.to() != Timestamps.END
                && (streams.intersects(pausedStreams) || streams.intersects(undecidedStreams))) {
            streams.stream().forEach(stream -> {
                if (pausedStreams.get(stream)) {
                    state.getStream(stream).getAbandonedSpans().add(segment.from(), segment.to());
                } else if (undecidedStreams.get(stream)) {
                    undecidedSpans.computeIfAbsent(stream, _ -> new SpanSet()).add(segment.from(), segment.to());
                }
            });
        }
    }

    private void abandonUndecidedSpans(int stream) {
        undecidedSpans
                .getOrDefault(stream, new SpanSet())
                .toList()
                .forEach(span -> state.getStream(stream).getAbandonedSpans().add(span.from(), span.to()));
    }
}
