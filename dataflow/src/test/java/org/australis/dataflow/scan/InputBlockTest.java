package org.australis.dataflow.scan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.dataflow.scan.ScanFixture.TICK;

import java.util.BitSet;
import org.australis.catalog.metadata.PartitionId;
import org.australis.core.io.Environment;
import org.australis.core.time.TimeGrid;
import org.australis.core.time.Timestamps;
import org.australis.testkit.SimulatedWorld;
import org.junit.jupiter.api.Test;

class InputBlockTest {
    private final ScanFixture fixture = new ScanFixture(ScanFixture.PANE);
    private final Environment environment =
            new SimulatedWorld(1).addProcess("node", "region").start();

    @Test
    void endedQueryDoesNotWarmUpOnABlockWithRowsOfALaterStream() {
        fixture.commitEntry(ScanFixture.createSegment(0, 0, 1));
        fixture.createStream("later", 1);
        fixture.commitEntry(ScanFixture.createSegment(1, 1, 1));

        InputBlock block = new InputBlock(environment.scheduler(), createInput(Timestamps.END), 0, 2 * TICK, 100);

        assertThat(block.contains(createInput(Timestamps.END), TICK)).isTrue();
        assertThat(block.contains(createInput(TICK), 0)).isFalse();
    }

    private ScanInput createInput(long rowsEnd) {
        ScanInput.Key key = new ScanInput.Key(
                new PartitionId("events", "region"),
                false,
                BitSet.valueOf(new long[] {1}),
                new BitSet(),
                rowsEnd,
                Timestamps.END,
                0,
                Timestamps.SECOND,
                TimeGrid.FINEST);
        return new ScanInput(environment, key, fixture.store.getView(), () -> {});
    }
}
