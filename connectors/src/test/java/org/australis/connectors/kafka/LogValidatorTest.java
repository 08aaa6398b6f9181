package org.australis.connectors.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.LongStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.record.TimestampType;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The offsets up to 20 were fetched in leader epoch 0. The broker is then restored from a copy that ends at offset 16. */
class LogValidatorTest {
    private static final TopicPartition PARTITION = new TopicPartition("topic", 0);
    private static final long RESUME_OFFSET = 5;
    private static final long COPY_END_OFFSET = 16;
    private static final long FETCH_END_OFFSET = 20;

    @Test
    void withoutTransactionsTheLossBeginsAtTheEndOfTheCopy() throws InterruptedException {
        assertThat(findDivergence(false, Set.of())).isEqualTo(LogValidator.Divergence.createAt(COPY_END_OFFSET));
    }

    /** The transaction at the offsets 10 and 11 has committed after the copy, and is aborted after the restore. */
    @Test
    void theLossIncludesATransactionThatWasOpenInTheCopy() throws InterruptedException {
        assertThat(findDivergence(true, Set.of(10L, 11L)).minOffset()).isLessThanOrEqualTo(10);
    }

    @Test
    @ExpectedToFail(value = "N3280", withExceptions = AssertionError.class)
    void theLossIncludesTheTransactionOfAForgottenProducer() throws InterruptedException {
        assertThat(findDivergence(false, Set.of(10L, 11L)).minOffset()).isLessThanOrEqualTo(10);
    }

    private static LogValidator.Divergence findDivergence(boolean hasTransactionalProducer, Set<Long> abortedOffsets)
            throws InterruptedException {
        PartitionCheckpoint.LogEnd fetchEnd = PartitionCheckpoint.LogEnd.createAt(0, 0)
                .addRecords(
                        FETCH_END_OFFSET,
                        0,
                        LongStream.range(0, FETCH_END_OFFSET)
                                .mapToObj(LogValidatorTest::createRecord)
                                .toList());
        try (LogValidator validator = new LogValidator(
                new RestoredLogConsumer(abortedOffsets),
                () -> new RestoredLogConsumer(Set.of()),
                _ -> hasTransactionalProducer)) {
            return Objects.requireNonNull(validator.findDivergence(PARTITION, fetchEnd, 0, RESUME_OFFSET));
        }
    }

    private static ConsumerRecord<byte[], byte[]> createRecord(long offset) {
        byte[] bytes = {(byte) offset};
        return new ConsumerRecord<>(
                PARTITION.topic(),
                PARTITION.partition(),
                offset,
                offset,
                TimestampType.CREATE_TIME,
                bytes.length,
                bytes.length,
                bytes,
                bytes,
                new RecordHeaders(),
                Optional.of(0));
    }

    /** Skips {@code abortedOffsets}, as with {@code read_committed}. */
    private static final class RestoredLogConsumer extends MockConsumer<byte[], byte[]> {
        private final Set<Long> abortedOffsets;

        RestoredLogConsumer(Set<Long> abortedOffsets) {
            super("none");
            this.abortedOffsets = abortedOffsets;
            updateBeginningOffsets(Map.of(PARTITION, 0L));
            updateEndOffsets(Map.of(PARTITION, COPY_END_OFFSET));
        }

        @Override
        public synchronized long position(TopicPartition partition) {
            long offset = super.position(partition);
            if (offset > COPY_END_OFFSET) {
                throw new LogTruncationException(
                        Map.of(partition, offset), Map.of(partition, new OffsetAndMetadata(COPY_END_OFFSET)));
            }
            return offset;
        }

        @Override
        public void seek(TopicPartition partition, OffsetAndMetadata position) {
            seek(partition, position.offset());
        }

        @Override
        public synchronized ConsumerRecords<byte[], byte[]> poll(Duration timeout) {
            long offset = position(PARTITION);
            while (abortedOffsets.contains(offset)) {
                offset++;
            }
            seek(PARTITION, offset + 1);
            return new ConsumerRecords<>(Map.of(PARTITION, List.of(createRecord(offset))), Map.of());
        }
    }
}
