package org.australis.dataflow.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;

import org.australis.ingest.PartitionView;
import org.australis.ingest.log.StreamSet;
import org.australis.ingest.state.StreamSpan;
import org.junit.jupiter.api.Test;

class LiveSpansTest {
    private static final long EXPIRY_NANOS = PartitionView.ARRIVAL_HISTORY_NANOS + SECOND;

    private final LiveSpans spans = new LiveSpans(_ -> true);

    @Test
    void expiredSpanIsNotNewWhileItsRowsAreNeeded() {
        spans.addSpan(createSpan(0, 10), 0, 0);
        spans.removeExpired(EXPIRY_NANOS, 0);

        assertThat(spans.listEntries()).isEmpty();
        assertThat(spans.addSpan(createSpan(0, 20), EXPIRY_NANOS, EXPIRY_NANOS)).containsExactly(createSpan(10, 20));
    }

    @Test
    void laterExpiryReleasesTheSpansThatAreNoLongerNeeded() {
        spans.addSpan(createSpan(0, 10), 0, 0);
        spans.removeExpired(EXPIRY_NANOS, 0);
        spans.addSpan(createSpan(10, 20), EXPIRY_NANOS, EXPIRY_NANOS);
        spans.removeExpired(2 * EXPIRY_NANOS, 15);

        assertThat(spans.addSpan(createSpan(0, 20), 0, 2 * EXPIRY_NANOS)).containsExactly(createSpan(0, 15));
    }

    private static StreamSpan createSpan(long from, long to) {
        return new StreamSpan(StreamSet.fromIndexes(0, 1), from, to);
    }
}
