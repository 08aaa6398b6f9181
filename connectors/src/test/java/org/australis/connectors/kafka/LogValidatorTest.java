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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The offsets up to 20 were fetched in leader epoch 0. The broker is then restored from a copy that ends at offset 16. */
class LogValidatorTest {
    private static final TopicPartition PARTITION = new TopicPartition("topic", 0);
    private static final long RESUME_OFFSET = 5;
    private static final long COPY_END_OFFSET = 16;
    private static final long FETCH_END_OFFSET = 20;

    private long stableOffset = COPY_END_OFFSET;

    @Test
    void withoutTransactionsTheLossBeginsAtTheEndOfTheCopy() throws InterruptedException {
        assertThat(findDivergence(false, Set.of())).isEqualTo(LogValidator.Divergence.createAt(COPY_END_OFFSET));
    }

    /** The transaction at the offsets 10 and 11 has committed after the copy, and is aborted after the restore. */
    @Test
    void theLossIncludesATransactionThatWasOpenInTheCopy() throws InterruptedException {
        assertThat(findDivergence(true, Set.of(10L, 11L)).minOffset()).isLessThanOrEqualTo(10);
    }

    @ParameterizedTest
    @ValueSource(longs = {RESUME_OFFSET, 10, COPY_END_OFFSET - 2})
    void theLossIncludesTheTransactionOfAForgottenProducer(long offset) throws InterruptedException {
        assertThat(findDivergence(false, Set.of(offset, offset + 1)).minOffset())
                .isLessThanOrEqualTo(offset);
    }

    /** The request for the producers has timed out. */
    @Test
    void theLossIncludesATransactionThatIsStillOpen() throws InterruptedException {
        stableOffset = 10;

        assertThat(findDivergence(false, Set.of()).minOffset()).isLessThanOrEqualTo(10);
    }

    @Test
    void anAbortedTransactionBeforeTheGroupsOffsetIsNoLoss() throws InterruptedException {
        assertThat(findDivergence(false, Set.of(RESUME_OFFSET - 1)))
                .isEqualTo(LogValidator.Divergence.createAt(COPY_END_OFFSET));
    }

    /** Every fetched offset is in the copy. The transaction at the offsets 10 and 11 is committed again, aborted, or still open. */
    @ParameterizedTest
    @CsvSource({"false, 16, false", "true, 16, true", "false, 10, true"})
    void theOutcomeOfAFetchedTransactionIsVerifiedByTheNumberOfRecords(
            boolean isAborted, long lastStableOffset, boolean isLossExpected) throws InterruptedException {
        long endOffset = COPY_END_OFFSET - 2;
        FetchCounter counter = new FetchCounter(0);
        counter.addFetch(4, createRecords(0, 4));
        counter.addFetch(8, createRecords(4, 8));
        counter.removePassed(RESUME_OFFSET);
        counter.addFetch(6, createRecords(5, 6));
        counter.addFetch(endOffset, createRecords(6, endOffset));
        PartitionCheckpoint.LogEnd fetchEnd = PartitionCheckpoint.LogEnd.createAt(0, 0)
                .addRecords(endOffset, 0, createRecords(0, endOffset))
                .withRecordCount(counter.getRecordCount());
        try (LogValidator validator = new LogValidator(
                () -> new RestoredLogConsumer(isAborted ? Set.of(10L, 11L) : Set.of(), lastStableOffset),
                () -> new RestoredLogConsumer(Set.of(), COPY_END_OFFSET),
                _ -> true,
                () -> false)) {
            assertThat(validator.selectIntactEnds(
                            Map.of(PARTITION, fetchEnd), Map.of(PARTITION, 0L), _ -> RESUME_OFFSET))
                    .hasSize(isLossExpected ? 0 : 1);
            assertThat(validator.findDivergence(PARTITION, fetchEnd, 0, RESUME_OFFSET))
                    .isEqualTo(isLossExpected ? new LogValidator.Divergence(RESUME_OFFSET, endOffset) : null);
            assertThat(validator.findDivergence(PARTITION, fetchEnd, 0, endOffset))
                    .isNull();
        }
    }

    /** Without compaction, the offset has the marker of a transaction, also if the broker has forgotten its producer. */
    @ParameterizedTest
    @CsvSource({"false, false, 1", "true, true, 1", "true, false, 0"})
    void aFetchedOffsetWithoutARecordIsLostUnlessCompactionExplainsIt(
            boolean wasCompacted, boolean hasTransactionalProducer, int expectedLossCount) throws InterruptedException {
        try (LogValidator validator = new LogValidator(
                () -> new RestoredLogConsumer(Set.of(), COPY_END_OFFSET),
                () -> new RestoredLogConsumer(Set.of(10L), COPY_END_OFFSET),
                _ -> hasTransactionalProducer,
                () -> wasCompacted)) {
            assertThat(validator.findLostRecords(Map.of(PARTITION, RecordFingerprint.fromRecord(createRecord(10)))))
                    .hasSize(expectedLossCount);
        }
    }

    private LogValidator.Divergence findDivergence(boolean hasTransactionalProducer, Set<Long> abortedOffsets)
            throws InterruptedException {
        PartitionCheckpoint.LogEnd fetchEnd = PartitionCheckpoint.LogEnd.createAt(0, 0)
                .addRecords(FETCH_END_OFFSET, 0, createRecords(0, FETCH_END_OFFSET));
        try (LogValidator validator = new LogValidator(
                () -> new RestoredLogConsumer(abortedOffsets, stableOffset),
                () -> new RestoredLogConsumer(Set.of(), COPY_END_OFFSET),
                _ -> hasTransactionalProducer,
                () -> false)) {
            return Objects.requireNonNull(validator.findDivergence(PARTITION, fetchEnd, 0, RESUME_OFFSET));
        }
    }

    private static List<ConsumerRecord<byte[], byte[]>> createRecords(long startOffset, long endOffset) {
        return LongStream.range(startOffset, endOffset)
                .mapToObj(LogValidatorTest::createRecord)
                .toList();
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

    /** Skips {@code abortedOffsets} and stops at {@code endOffset}, as with {@code read_committed}. */
    private static final class RestoredLogConsumer extends MockConsumer<byte[], byte[]> {
        private final Set<Long> abortedOffsets;
        private final long endOffset;

        RestoredLogConsumer(Set<Long> abortedOffsets, long endOffset) {
            super("none");
            this.endOffset = endOffset;
            this.abortedOffsets = abortedOffsets;
            updateBeginningOffsets(Map.of(PARTITION, 0L));
            updateEndOffsets(Map.of(PARTITION, endOffset));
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
            if (offset >= endOffset) {
                seek(PARTITION, endOffset);
                return ConsumerRecords.empty();
            }
            seek(PARTITION, offset + 1);
            return new ConsumerRecords<>(Map.of(PARTITION, List.of(createRecord(offset))), Map.of());
        }
    }
}
