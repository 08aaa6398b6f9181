package org.australis.connectors.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.Test;

class PartitionCheckpointTest {
    @Test
    void theLossesAfterDeletedRecordsAreKept() {
        PartitionCheckpoint checkpoint = PartitionCheckpoint.createAt(2)
                .withLosses(new PartitionLosses(List.of(4L, 9L), PartitionLosses.UNKNOWN_END));

        assertThat(PartitionCheckpoint.decodeOffset(checkpoint.encodeOffset(Uuid.ONE_UUID))
                        .skipTo(5)
                        .losses())
                .isEqualTo(new PartitionLosses(List.of(9L), PartitionLosses.UNKNOWN_END));
    }
}
