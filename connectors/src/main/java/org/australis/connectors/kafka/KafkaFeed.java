package org.australis.connectors.kafka;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.TimeoutException;
import org.australis.connectors.ingest.DisorderFilter;
import org.australis.connectors.ingest.RowFeed;
import org.australis.connectors.input.MessageConverter;
import org.australis.connectors.input.Rejection;
import org.australis.connectors.kafka.TopicProbe.CleanupPolicy;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.io.Futures;
import org.australis.core.time.Span;
import org.australis.core.time.SpanSet;
import org.australis.core.time.Timestamps;
import org.jspecify.annotations.Nullable;

/** Merges the partitions of a topic. Its boundary is that of the slowest, and it commits offsets behind acknowledgements. */
final class KafkaFeed implements RowFeed {
    private static final int MAX_PENDING_CHUNK_COUNT = 16;

    /** A partition that is this many records ahead of the slowest is paused, which bounds the rows held for sorting. */
    private static final long MAX_LEADING_RECORD_COUNT = 100_000;

    private static final long CLOCK_INTERVAL_NANOS = 200 * Timestamps.MILLISECOND;
    private static final long REQUEST_INTERVAL_NANOS = 25 * Timestamps.MILLISECOND;
    private static final long REQUEST_POLL_NANOS = 5 * Timestamps.MILLISECOND;
    private static final Duration START_TIMEOUT = Duration.ofSeconds(30);
    private static final long COMMIT_INTERVAL_NANOS = Timestamps.SECOND;
    private static final long TOPIC_CHECK_INTERVAL_NANOS = 5 * Timestamps.SECOND;
    private static final long SUSPECT_CHECK_INTERVAL_NANOS = Timestamps.SECOND;

    /** The clock's {@code boundary} holds from {@code offsets} on. It is suspended during and after an outage. */
    private record ClockProbe(long boundary, Map<TopicPartition, Long> offsets, boolean isSuspended) {}

    private final KafkaInput input;
    private final boolean keepsIncompleteBlock;
    private final IntFunction<MessageConverter> converters;
    private final Supplier<DisorderFilter> filters;
    /** That of {@code max_clock_skew}. */
    private final LongSupplier clock;

    private final TopicEvidence evidence;
    private final TopicConsumer consumer;
    private final Map<TopicPartition, PartitionReader> readers = new HashMap<>();
    private final Deque<PartitionReader.PendingChunk> chunks = new ArrayDeque<>();
    private final TopicProbe probe;

    /** The partitions that are newer than the group's position. They lack no row. */
    private final Set<TopicPartition> addedPartitions = new HashSet<>();
    /** An admin client has one request in flight per broker, so the waits behind those of {@link #probe} would count as outages. */
    private final TopicProbe clockTopicProbe;

    private final LogEndProbe logEndProbe;
    private final ReplicationMonitor replication;
    private final OutageTracker outages;
    /** The boundary of the partitions that are assigned. */
    private long assignedBoundary = Timestamps.BEGINNING;
    /** The value that {@link #assignedBoundary} had before {@link #partitionCountRequest} was sent. */
    private long requestedBoundary = Timestamps.BEGINNING;

    private @Nullable KafkaFuture<TopicDescription> partitionCountRequest;
    /** Zero until a broker has reported one. */
    private Uuid topicId = Uuid.ZERO_UUID;

    private CleanupPolicy cleanupPolicy = CleanupPolicy.UNANSWERED;
    /** The error with which the run ends once it has committed what it knows of a compaction. */
    private @Nullable AustralisException compactionError;

    /** Whether only the streams show since when Kafka may have been down: the group's offsets are absent or reset, and the clock has set no boundary. */
    private boolean needsStreamBoundary = true;

    private boolean needsCommit;
    private @Nullable CompletableFuture<ClockProbe> clockProbe;
    private long requestNanos = System.nanoTime();

    private long boundary = Timestamps.BEGINNING;
    private long acknowledgedBoundary = Timestamps.BEGINNING;
    private long boundaryAtTopicCheck = Timestamps.BEGINNING;
    private long reportedBoundary = Timestamps.END;
    private long clockNanos = System.nanoTime();
    private long commitNanos = System.nanoTime();
    private long topicCheckNanos = System.nanoTime();

    KafkaFeed(
            KafkaInput input,
            boolean keepsIncompleteBlock,
            IntFunction<MessageConverter> converters,
            Supplier<DisorderFilter> filters,
            LongSupplier clock,
            TopicEvidence evidence) {
        this.clock = clock;
        this.evidence = evidence;
        this.input = input;
        this.keepsIncompleteBlock = keepsIncompleteBlock;
        this.converters = converters;
        this.filters = filters;
        probe = new TopicProbe(input);
        consumer = new TopicConsumer(
                input, probe, () -> cleanupPolicy == CleanupPolicy.COMPACT || evidence.wasCompacted(topicId));
        clockTopicProbe = input.boundaries().maxLagNanos() == null ? probe : probe.openSeparateClient();
        logEndProbe = new LogEndProbe(
                leaders -> input.settings().replaceBrokers(leaders).createResettingConsumer());
        replication = new ReplicationMonitor(logEndProbe::fetchLogEnds);
        outages =
                new OutageTracker(Objects.requireNonNullElse(input.boundaries().maxLagNanos(), 0L), System.nanoTime());
    }

    @Override
    public Batch pollRows(long timeoutNanos, Consumer<Rejection> rejections) throws InterruptedException {
        if (needsCommit) {
            boolean isCommitted = consumer.tryCommitOffsets(collectOffsets());
            outages.recordRequest(isCommitted, System.nanoTime());
            if (!isCommitted) {
                probe.reportReachability(false);
                return Batch.EMPTY;
            }
            needsCommit = false;
        }
        if (compactionError != null) {
            throw compactionError;
        }
        if (readers.isEmpty()) {
            int partitionCount = consumer.fetchPartitionCount();
            TopicDescription topic =
                    TopicProbe.waitForResult(probe.requestDescription()).orElse(null);
            if (topic == null || !tryUpdateCleanupPolicy(START_TIMEOUT)) {
                return Batch.EMPTY;
            }
            verifyTopicId(topic);
            addNewPartitions(partitionCount);
            recordDowntime();
            topicCheckNanos = System.nanoTime();
        } else if (chunks.size() < MAX_PENDING_CHUNK_COUNT) {
            long waitNanos = assignedBoundary > boundary ? Math.min(timeoutNanos, REQUEST_POLL_NANOS) : timeoutNanos;
            try {
                fetchRecords(chunks.isEmpty() ? waitNanos : 0);
            } catch (AustralisException exception) {
                // The next run detects a truncation from the end of the fetched records.
                if (exception.getCause() instanceof LogTruncationException) {
                    boolean _ = consumer.tryCommitOffsets(collectOffsets());
                }
                throw exception;
            }
        }
        if (compactionError != null) {
            // The next call fails once that is committed. In a topic with transactions, a skipped offset is no
            // evidence.
            if (cleanupPolicy == CleanupPolicy.COMPACT || !probe.hasTransactionalProducer(readers.keySet())) {
                evidence.recordCompaction(topicId);
                readers.values().forEach(reader -> reader.cursor.recordCompaction());
            }
            needsCommit = true;
            return Batch.EMPTY;
        }
        PartitionReader.PendingChunk chunk = chunks.pollFirst();
        Batch rows = chunk == null ? Batch.EMPTY : chunk.takeRows(rejections);
        if (chunk != null && chunk.cursor().hasNewFutureRecord()) {
            // The next call commits it, unless the rejection is fatal.
            needsCommit = true;
            return rows;
        }
        readers.values().stream()
                .filter(PartitionReader::hasEnded)
                .forEach(reader -> reader.cursor.acceptSuspects(clock.getAsLong()));
        boolean hasEnded = hasEnded();
        readers.values().stream()
                .filter(reader -> hasEnded || keepsIncompleteBlock || !reader.hasEnded())
                .mapToLong(reader -> reader.cursor.getBoundary())
                .min()
                .ifPresent(slowest -> assignedBoundary = Math.max(boundary, slowest));
        if (input.exitsAtEnd()) {
            boundary = assignedBoundary;
        } else {
            confirmBoundary();
        }
        return rows;
    }

    @Override
    public long getCompleteFrom() {
        return findLatestTime(PartitionCursor::getCompleteFrom);
    }

    @Override
    public long getResumeTime() {
        return readers.values().stream()
                .mapToLong(reader -> reader.cursor.getStart().acknowledgedTime())
                .reduce(Timestamps.BEGINNING, Math::max);
    }

    @Override
    public long getStartBoundary() {
        return findLatestTime(PartitionCursor::getStartBoundary);
    }

    /** Ignores the added partitions, and those that have never had a record when the input ends. */
    private long findLatestTime(ToLongFunction<PartitionCursor> times) {
        return readers.entrySet().stream()
                .filter(entry -> !addedPartitions.contains(entry.getKey()))
                .map(Map.Entry::getValue)
                .filter(reader -> !reader.hasEnded() || reader.cursor.getOffset() > 0)
                .mapToLong(reader -> times.applyAsLong(reader.cursor))
                .max()
                .orElse(Timestamps.END);
    }

    @Override
    public List<Span> listLostSpans() {
        SpanSet spans = new SpanSet();
        readers.values()
                .forEach(reader -> reader.cursor.listLostSpans().forEach(span -> spans.add(span.from(), span.to())));
        return spans.toList();
    }

    @Override
    public boolean mayRepeatInput() {
        return readers.values().stream()
                .allMatch(reader -> reader.cursor.getStart().position().offset() == 0);
    }

    /** Without a topic id, a topic cannot be told from an earlier one of the same name. */
    @Override
    public @Nullable String getInputId() {
        return topicId.equals(Uuid.ZERO_UUID)
                ? null
                : topicId + "-"
                        + readers.values().stream()
                                .mapToLong(reader -> reader.cursor.getStart().originOffset())
                                .sum();
    }

    @Override
    public long getBoundary() {
        return boundary;
    }

    @Override
    public boolean hasEnded() {
        return !readers.isEmpty()
                && compactionError == null
                && readers.values().stream()
                        .allMatch(reader -> reader.hasEnded() || (keepsIncompleteBlock && isFarAhead(reader)));
    }

    @Override
    public boolean keepsIncompleteBlock() {
        return keepsIncompleteBlock;
    }

    /** Unchanged offsets are committed too, since Kafka expires them by the time of their last commit. */
    @Override
    public void recordAcknowledgement(long time) {
        boolean isFirst = acknowledgedBoundary == Timestamps.BEGINNING && time != Timestamps.BEGINNING;
        acknowledgedBoundary = Math.max(acknowledgedBoundary, time);
        if (isFirst) {
            needsCommit |= !consumer.tryCommitOffsets(collectOffsets());
        } else if (System.nanoTime() - commitNanos >= COMMIT_INTERVAL_NANOS) {
            commitNanos = System.nanoTime();

            consumer.commitInBackground(collectOffsets());
        }
    }

    @Override
    public void recordStreamBoundary(long time, @Nullable String inputId) {
        boolean mayBeOfTopic = inputId == null || inputId.startsWith(topicId + "-");
        if (needsStreamBoundary && mayBeOfTopic && input.boundaries().maxLagNanos() != null) {
            long clockBoundary = input.boundaries().computeClockBoundary();
            outages.recordOutage(clockBoundary - Math.clamp(time, 0, clockBoundary), System.nanoTime());
        }
    }

    @Override
    public void storeReadPosition() {
        Map<Integer, PartitionCheckpoint.LogEnd> ends = new HashMap<>();
        Set<Integer> openPartitions = new HashSet<>();
        readers.forEach((partition, reader) -> {
            Optional.ofNullable(reader.cursor.getFetchEnd()).ifPresent(end -> ends.put(partition.partition(), end));
            if (reader.cursor.mayHaveOpenTruncation(acknowledgedBoundary)) {
                openPartitions.add(partition.partition());
            }
        });
        if (!readers.isEmpty()) {
            evidence.storeEnds(topicId, ends, openPartitions);
        }
    }

    @Override
    public void finishInput() {
        consumer.commitOffsets(collectOffsets());
        if (keepsIncompleteBlock
                && readers.values().stream().anyMatch(reader -> reader.cursor.getLatestTime() >= boundary)) {
            input.messages()
                    .accept(
                            "the rows from " + Timestamps.format(boundary)
                                    + " on lack a marker in some partition, and stay in the topic for the next run. If their block has no more rows, add --until");
        }
    }

    @Override
    public void close() {
        clockTopicProbe.close();
        logEndProbe.close();
        probe.close();
        consumer.close();
    }

    /** A boundary holds for the topic only if no partition has been added by the time that the others reached it. */
    private void confirmBoundary() throws InterruptedException {
        if (partitionCountRequest != null && partitionCountRequest.isDone()) {
            Optional<TopicDescription> topic = TopicProbe.waitForResult(partitionCountRequest);
            topic.ifPresent(this::verifyTopicId);
            int partitionCount =
                    topic.map(description -> description.partitions().size()).orElse(0);
            partitionCountRequest = null;
            if (partitionCount == readers.size()) {
                boundary = requestedBoundary;
            } else {
                tryAddNewPartitions(() -> partitionCount);
            }
        } else if (partitionCountRequest == null
                && assignedBoundary > boundary
                && System.nanoTime() - requestNanos >= REQUEST_INTERVAL_NANOS) {
            requestNanos = System.nanoTime();
            requestedBoundary = assignedBoundary;
            partitionCountRequest = probe.requestDescription();
        }
    }

    /** The offsets of a deleted topic may also be valid in a new one of the same name. */
    private void verifyTopicId(TopicDescription topic) {
        Uuid currentId = Objects.requireNonNullElse(topic.topicId(), Uuid.ZERO_UUID);
        if (topicId.equals(Uuid.ZERO_UUID)) {
            topicId = currentId;
        } else if (!currentId.equals(Uuid.ZERO_UUID) && !currentId.equals(topicId)) {
            throw new AustralisException(
                    AustralisException.Code.NOT_FOUND,
                    "Kafka topic '" + input.topic() + "' was deleted and created again, so its unread rows may be lost."
                            + " The next run starts at the earliest record, after a gap");
        }
    }

    private void tryAddNewPartitions(IntSupplier partitionCount) throws InterruptedException {
        try {
            addNewPartitions(partitionCount.getAsInt());
        } catch (TimeoutException exception) {
            input.messages().accept("cannot list the partitions: " + exception.getMessage() + "; retrying");
        }
    }

    private void addNewPartitions(int partitionCount) throws InterruptedException {
        Map<TopicPartition, PartitionCheckpoint> checkpoints =
                consumer.assignNewPartitions(partitionCount, topicId, evidence.readEnds(topicId));
        if (checkpoints.isEmpty()) {
            return;
        }
        // A run on another machine learns of a truncation only from the group.
        needsCommit = true;
        requestedBoundary = boundary;
        boolean hasCompactedHistory = readers.isEmpty() && evidence.wasCompacted(topicId);
        boolean wasCompacted = checkpoints.values().stream()
                .anyMatch(start -> start.losses().compactedEnd() == PartitionLosses.UNKNOWN_END
                        || (hasCompactedHistory && start.acknowledgedTime() == Timestamps.BEGINNING));
        Map<TopicPartition, Long> endOffsets =
                input.exitsAtEnd() || wasCompacted ? probe.fetchHighWatermarks(checkpoints.keySet()) : Map.of();
        if (wasCompacted) {
            checkpoints.replaceAll((partition, start) -> start.withLosses(
                    start.losses().withCompactedEnd(Objects.requireNonNull(endOffsets.get(partition)))));
        }
        boolean hasPosition = !readers.isEmpty()
                || checkpoints.values().stream().anyMatch(start -> start.acknowledgedTime() != Timestamps.BEGINNING);
        checkpoints.forEach((partition, start) -> {
            if (hasPosition && start.isInitial()) {
                addedPartitions.add(partition);
            }
            PartitionCursor cursor = new PartitionCursor(filters.get(), start);
            cursor.advanceBoundary(boundary, "the rest of the topic");
            long endOffset = input.exitsAtEnd() ? Objects.requireNonNull(endOffsets.get(partition)) : Long.MAX_VALUE;
            readers.put(
                    partition,
                    new PartitionReader(
                            cursor,
                            converters.apply(partition.partition()),
                            endOffset,
                            chunks,
                            time -> outages.recordBacklogRow(
                                    Timestamps.subtract(Timestamps.fromInstant(Instant.now()), time),
                                    System.nanoTime())));
        });
    }

    /** Kafka may have been down for as long as no agent has asked it. The suspension of the earlier run continues too. */
    private void recordDowntime() {
        if (input.boundaries().maxLagNanos() == null) {
            return;
        }
        long clockBoundary = input.boundaries().computeClockBoundary();
        long clockTime = Timestamps.fromInstant(Instant.now());
        for (PartitionReader reader : readers.values()) {
            PartitionCheckpoint start = reader.cursor.getStart();
            long lastBoundary = start.findLatestBoundary();
            needsStreamBoundary &= lastBoundary == Timestamps.BEGINNING;
            long boundaryAgeNanos = lastBoundary == Timestamps.BEGINNING
                    ? 0
                    : clockBoundary - Math.clamp(lastBoundary, 0, clockBoundary);
            outages.recordOutage(start.availability().computeOutage(clockTime, boundaryAgeNanos), System.nanoTime());
        }
    }

    private void fetchRecords(long timeoutNanos) throws InterruptedException {
        readers.forEach((partition, reader) -> {
            reader.beginScanIfNeeded();
            consumer.setPaused(partition, isPaused(reader));
        });
        ConsumerRecords<byte[], byte[]> records = consumer.pollRecords(timeoutNanos);
        consumer.verifyRecords(this::listLastRecords);
        readers.forEach((partition, reader) -> reader.requireNoReplacedRecord(records.records(partition)));
        if (cleanupPolicy == CleanupPolicy.HIDDEN) {
            try {
                readers.forEach((partition, reader) -> reader.requireNoCompactedOffset(records.records(partition)));
            } catch (AustralisException exception) {
                compactionError = exception;
                return;
            }
        }
        records.nextOffsets()
                .forEach((partition, next) -> Objects.requireNonNull(readers.get(partition))
                        .cursor
                        .recordFetch(next, records.records(partition)));
        readers.forEach(
                (partition, reader) -> reader.submitFetch(records.records(partition), consumer.findPosition(partition))
                        .ifPresent(offset -> consumer.seekToOffset(partition, offset)));
        followClock();
        boolean needsArrivalBound = readers.values().stream().anyMatch(reader -> reader.cursor.needsArrivalBound());
        long intervalNanos = needsArrivalBound ? SUSPECT_CHECK_INTERVAL_NANOS : TOPIC_CHECK_INTERVAL_NANOS;
        if (!input.exitsAtEnd() && System.nanoTime() - topicCheckNanos >= intervalNanos) {
            checkTopic();
            boundaryAtTopicCheck = boundary;
            topicCheckNanos = System.nanoTime();
        }
    }

    /** A probe takes several round trips, so it runs beside the reading of records. */
    private void followClock() {
        if (clockProbe != null && clockProbe.isDone()) {
            if (clockProbe.isCompletedExceptionally()) {
                throw Futures.unwrapError(clockProbe.exceptionNow());
            }
            ClockProbe result = clockProbe.resultNow();
            result.offsets().forEach((partition, offset) -> {
                PartitionReader reader = Objects.requireNonNull(readers.get(partition));
                // The rows that have arrived during a suspension can extend it, also after the probe has ended.
                boolean hasCheckedRows = isPaused(reader) || reader.hasCheckedSuspendedRows(offset);
                if (result.isSuspended() || outages.isSuspended(System.nanoTime())) {
                    reader.addSuspendedBoundary(offset, result.boundary());
                } else if (hasCheckedRows) {
                    needsCommit |= reader.offerClockBoundary(offset, result.boundary());
                }
            });
            needsStreamBoundary &= result.isSuspended();
            clockProbe = null;
            clockNanos = System.nanoTime();
        } else if (clockProbe == null
                && input.boundaries().maxLagNanos() != null
                && System.nanoTime() - clockNanos >= CLOCK_INTERVAL_NANOS) {
            Set<TopicPartition> partitions = Set.copyOf(readers.keySet());
            clockProbe = CompletableFuture.supplyAsync(
                    () -> probeClock(partitions), Thread.ofPlatform().daemon().name("kafka-probe")::start);
        }
    }

    private ClockProbe probeClock(Set<TopicPartition> partitions) {
        try {
            // The interval since the previous request is no part of the next one's duration.
            outages.recordRequest(true, System.nanoTime());
            long clockBoundary = input.boundaries().computeClockBoundary();
            Map<TopicPartition, ListOffsetsResultInfo> watermarks =
                    clockTopicProbe.probeHighWatermarksAndEpochs(partitions);
            Map<TopicPartition, Long> offsets = new HashMap<>(TopicProbe.extractOffsets(watermarks));
            outages.recordRequest(!offsets.isEmpty(), System.nanoTime());
            TopicDescription topic = offsets.isEmpty()
                    ? null
                    : clockTopicProbe.probeDescription().orElse(null);
            outages.recordRequest(topic != null, System.nanoTime());
            boolean isAvailable = topic != null && !replication.hasStalledPartition(topic, watermarks);
            outages.recordRequest(isAvailable, System.nanoTime());
            if (topic != null && isAvailable) {
                isAvailable = clockTopicProbe.canReplicateRecords(topic);
                outages.recordRequest(isAvailable, System.nanoTime());
            }
            boolean isSuspended = !isAvailable || !outages.recordAnswer(System.nanoTime());
            if (!isSuspended) {
                // The next probe shows whether their records are replicated or stalled.
                offsets.keySet().removeAll(replication.getWaitingPartitions());
            }
            return new ClockProbe(clockBoundary, offsets, isSuspended);
        } catch (InterruptedException exception) {
            throw new CompletionException(exception);
        }
    }

    private Map<TopicPartition, RecordFingerprint> listLastRecords() {
        Map<TopicPartition, RecordFingerprint> records = new HashMap<>();
        readers.forEach((partition, reader) -> Optional.ofNullable(reader.cursor.getFetchEnd())
                .map(PartitionCheckpoint.LogEnd::lastRecord)
                .ifPresent(last -> records.put(partition, last)));
        return records;
    }

    private boolean isPaused(PartitionReader reader) {
        return reader.hasEnded() || isFarAhead(reader) || reader.awaitsClockBoundary();
    }

    private boolean isFarAhead(PartitionReader reader) {
        return reader.cursor.countLeadingRecords(boundary) > MAX_LEADING_RECORD_COUNT;
    }

    private void checkTopic() throws InterruptedException {
        long clockTime = clock.getAsLong();
        Map<TopicPartition, Long> endOffsets = probe.probeHighWatermarks(readers.keySet());
        if (endOffsets.isEmpty()) {
            return;
        }
        endOffsets.forEach((partition, offset) ->
                needsCommit |= Objects.requireNonNull(readers.get(partition)).offerArrivalBound(offset, clockTime));
        boolean _ = tryUpdateCleanupPolicy(TopicProbe.TIMEOUT);
        List<String> slowest = readers.entrySet().stream()
                .filter(entry -> entry.getValue().cursor.getBoundary() <= boundary)
                .map(entry -> entry.getKey().toString())
                .sorted()
                .toList();
        if (chunks.isEmpty()
                && boundary == boundaryAtTopicCheck
                && boundary != reportedBoundary
                && slowest.size() < readers.size()) {
            reportedBoundary = boundary;
            input.messages()
                    .accept("the boundary waits for the partitions " + slowest
                            + "; a quiet partition needs --marker or --max-lag");
        }
        tryAddNewPartitions(consumer::fetchPartitionCount);
    }

    /** Returns false if the brokers do not answer. */
    private boolean tryUpdateCleanupPolicy(Duration timeout) throws InterruptedException {
        CleanupPolicy policy = probe.probeCleanupPolicy(timeout);
        cleanupPolicy = policy == CleanupPolicy.UNANSWERED ? cleanupPolicy : policy;
        if (policy == CleanupPolicy.COMPACT) {
            compactionError = AustralisException.invalid("Kafka topic '" + input.topic()
                    + "' is compacted, which deletes unread rows without a trace; set its cleanup.policy to delete."
                    + " The next run leaves a gap where records are gone");
        }
        return policy != CleanupPolicy.UNANSWERED;
    }

    /** It also stores the fetched ends, since the commit may fail or be lost with the records. */
    private Map<TopicPartition, OffsetAndMetadata> collectOffsets() {
        Availability availability = input.boundaries().maxLagNanos() == null
                ? Availability.UNKNOWN
                : outages.getAvailability(Timestamps.fromInstant(Instant.now()), System.nanoTime());
        Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
        readers.forEach((partition, reader) -> offsets.put(
                partition,
                reader.cursor
                        .createCheckpoint(acknowledgedBoundary, availability)
                        .encodeOffset(topicId)));
        storeReadPosition();
        return offsets;
    }
}
