package org.australis.dataflow.head;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;

import java.util.List;
import org.australis.core.time.Span;
import org.australis.dataflow.input.ScanReader;
import org.australis.ingest.log.StreamSet;
import org.junit.jupiter.api.Test;

class ScanInputsTest implements ScanReader.Listener {
    private final StreamSet liveStreams = new StreamSet();

    @Test
    void streamThatOneScanOfATableLacksIsAbsentFromTheOther() {
        List<InMemoryScanReader> readers = List.of(new InMemoryScanReader(), new InMemoryScanReader());
        ScanInputs inputs = new HeadFixture(0).createInputs(readers, this);
        Span span = new Span(0, SECOND);

        readers.getFirst().receiveSegment(1, span, 1, 0);
        assertThat(inputs.getIndex().convertToTable(1, liveStreams)).hasToString("{1}");
        readers.forEach(reader -> reader.receiveSegment(0, span, 1, 0));

        LaneInput.Coverage coverage = inputs.findCoverage(0, SECOND);
        for (int port = 0; port < readers.size(); port++) {
            assertThat(inputs.getIndex().convertToTable(port, coverage.unbuffered()))
                    .hasToString("{1}");
            assertThat(inputs.getIndex().convertToTable(port, coverage.unavailable()))
                    .hasToString("{1}");
        }
    }

    @Override
    public void onLiveSpan(StreamSet streams, long from, long to, long originNanos) {
        liveStreams.or(streams);
    }

    @Override
    public void onChange() {}
}
