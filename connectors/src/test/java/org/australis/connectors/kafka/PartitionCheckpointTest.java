package org.australis.connectors.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.Test;

class PartitionCheckpointTest {
    @Test
    void metadataWithoutAnAnswerTimeCountsTheAgeOfItsBoundary() {
        Availability availability = PartitionCheckpoint.decodeOffset(
                        new OffsetAndMetadata(2, "australis/4 1 1 2 1@0@2@0!30"))
                .availability();
        assertThat(availability.computeOutage(10, 7)).isEqualTo(20);
        assertThat(availability.computeOutage(40, 7)).isEqualTo(7);
    }

    @Test
    void aTruncationKeepsTheAnswerTime() {
        PartitionCheckpoint checkpoint =
                PartitionCheckpoint.decodeOffset(new OffsetAndMetadata(2, "australis/5 1 1 2 1@0@2@0!30^20"));
        assertThat(PartitionCheckpoint.decodeOffset(checkpoint.truncateAt(1).encodeOffset(Uuid.ONE_UUID))
                        .availability())
                .isEqualTo(new Availability(20, 30));
    }

    @Test
    void theLossesAfterDeletedRecordsAreKept() {
        PartitionCheckpoint checkpoint = PartitionCheckpoint.createAt(2)
                .withLosses(new PartitionLosses(List.of(4L, 9L), PartitionLosses.UNKNOWN_END, 0));

        assertThat(PartitionCheckpoint.decodeOffset(checkpoint.encodeOffset(Uuid.ONE_UUID))
                        .skipTo(5)
                        .losses())
                .isEqualTo(new PartitionLosses(List.of(9L), PartitionLosses.UNKNOWN_END, 0));
    }
}
