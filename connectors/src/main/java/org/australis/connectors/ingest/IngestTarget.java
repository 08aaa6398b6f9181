package org.australis.connectors.ingest;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.australis.client.AustralisClient;
import org.australis.client.Source;
import org.australis.client.SourceOptions;
import org.australis.connectors.input.StreamAssigner;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.io.Futures;
import org.australis.core.schema.ClockSkew;
import org.australis.core.schema.TableDefinition;
import org.australis.core.time.Timestamps;
import org.australis.core.value.Values;
import org.australis.protocol.admin.AdminMethods.StreamDescription;
import org.australis.protocol.admin.AdminMethods.TableDescription;
import org.australis.protocol.admin.ClusterStatus.StreamStatus;
import org.jspecify.annotations.Nullable;

/** The table and streams that an ingest writes to. Its calls are repeated for as long as the cluster is unavailable. */
final class IngestTarget {
    static final Duration RETRY_DELAY = Duration.ofMillis(500);

    /** How long a pipe or socket waits for the cluster at the start, before it is spooled without it. */
    static final Duration START_TIMEOUT = Duration.ofSeconds(5);

    private static final String DESCRIPTION_SUFFIX = "description.v1.json";
    private static final Duration DESCRIPTION_TIMEOUT = Duration.ofSeconds(3);

    private final AustralisClient client;
    private final Consumer<String> messages;
    private final @Nullable StateFiles descriptionFiles;

    /** The description with which the run has started. An earlier run has stored it, if {@link #hasStartedOffline}. */
    private final TableDescription description;

    private final FutureTask<TableDescription> firstRequest;
    private final boolean hasStartedOffline;
    private volatile long nodeClockOffset = Timestamps.fromInstant(Instant.now()) - System.nanoTime();
    private final Map<Object, StreamDescription> streamsByValue = new ConcurrentHashMap<>();
    private final Map<String, StreamStatus> statuses = new ConcurrentHashMap<>();
    /** Each stream that was created before this time is known once {@link #descriptionRequest} is done. */
    private long descriptionNanos = System.nanoTime();

    private Future<Boolean> descriptionRequest = CompletableFuture.completedFuture(true);

    /** With {@code descriptionFiles}, it stores the table's description, and starts with a stored one if no node answers. */
    IngestTarget(
            AustralisClient client,
            String table,
            StreamSelection selection,
            @Nullable StateFiles descriptionFiles,
            Consumer<String> messages)
            throws InterruptedException {
        this.client = client;
        this.messages = messages;
        this.descriptionFiles = descriptionFiles;
        firstRequest = new FutureTask<>(() -> fetchDescription(table));
        Thread.ofVirtual().name("ingest-table").start(firstRequest);
        TableDescription stored =
                descriptionFiles == null || waitForResult(firstRequest, START_TIMEOUT.toNanos()) != null
                        ? null
                        : descriptionFiles.readObjects(DESCRIPTION_SUFFIX, TableDescription.class).stream()
                                .filter(candidate -> selection.isCoveredBy(candidate.streams()))
                                .findFirst()
                                .orElse(null);
        hasStartedOffline = stored != null;
        description = stored != null ? stored : waitForFirstDescription();
        addStreams(description);
        if (hasStartedOffline) {
            messages.accept("no node answers; spooling the input with the table's stored definition");
        }
    }

    boolean hasStartedOffline() {
        return hasStartedOffline;
    }

    /** Returns whether a node has described the table. */
    boolean isConfirmed() {
        return firstRequest.state() == Future.State.SUCCESS;
    }

    TableDefinition getTable() {
        return description.definition();
    }

    long getCreationTime() {
        return description.creationTime();
    }

    ClockSkewFilter createSkewFilter(@Nullable StateFiles stateFiles) {
        return new ClockSkewFilter(
                () -> isConfirmed() ? firstRequest.resultNow().definition() : getTable(),
                () -> nodeClockOffset,
                stateFiles);
    }

    int getStreamCount() {
        return streamsByValue.size();
    }

    /** Returns the stream that has {@code value} in the stream column. */
    StreamDescription getStream(@Nullable Object value) {
        StreamDescription stream = value == null ? null : findStream(value, System.nanoTime(), Long.MAX_VALUE);
        if (stream == null) {
            throw new AustralisException(
                    AustralisException.Code.NOT_FOUND, "stream '" + value + "' " + describeUnknownStream());
        }
        return stream;
    }

    List<String> listStreamNames() {
        return streamsByValue.values().stream().map(StreamDescription::name).toList();
    }

    /** Returns a modifiable map from stream name to the stream's part of {@code rows}. The table has a stream column. */
    Map<String, Batch> groupByStream(Batch rows) {
        int column = getTable().streamColumn();
        Map<String, IntArrayList> indexesByStream = new HashMap<>();
        for (int row = 0; row < rows.rowCount(); row++) {
            Object value = Values.readObject(
                    rows.getColumn(column), row, getTable().schema().getType(column));
            indexesByStream
                    .computeIfAbsent(getStream(value).name(), _ -> new IntArrayList())
                    .add(row);
        }
        Map<String, Batch> groups = new TreeMap<>();
        indexesByStream.forEach(
                (stream, indexes) -> groups.put(stream, rows.gather(indexes.elements(), indexes.size())));
        return groups;
    }

    List<StreamDescription> selectStreams(StreamSelection selection) {
        return selectStreams(selection.listNames((isConfirmed() ? confirmDescription() : description).streams()));
    }

    /** Returns the named streams. Without names, it returns the table's only stream, or none if the rows must tell. */
    List<StreamDescription> selectStreams(List<String> names) {
        if (streamsByValue.isEmpty()) {
            throw AustralisException.invalid("table '" + getTable().name() + "' has no streams; " + describeCreation());
        }
        List<StreamDescription> streams = names.isEmpty() && streamsByValue.size() == 1
                ? description.streams()
                : names.stream()
                        .map(name -> getStream(StreamAssigner.convertStreamName(getTable(), name)))
                        .distinct()
                        .toList();
        if (getTable().streamColumn() < 0 && streams.size() != 1) {
            throw AustralisException.invalid("table '" + getTable().name() + "' has " + streamsByValue.size()
                    + " streams and no stream_column; name one stream with --stream");
        }
        for (StreamDescription stream : streams) {
            if (!description.permitsStream(stream)) {
                throw new AustralisException(
                        AustralisException.Code.FORBIDDEN,
                        "the token is for sites " + description.callerSites()
                                + ", which does not permit sending to stream '" + stream.name() + "'");
            }
        }
        return streams;
    }

    /**
     * Returns an assigner that accepts the rows of {@code selectedStreams}, or of any stream if that is empty, and those of
     * later streams that {@code options} select.
     */
    StreamAssigner createAssigner(List<StreamDescription> selectedStreams, IngestOptions options) {
        List<StreamDescription> streams = selectedStreams.isEmpty() ? description.streams() : selectedStreams;
        String unknownStreamCause = description.callerSites().isEmpty()
                ? describeUnknownStream()
                : "is not a stream of the token's sites " + description.callerSites();
        // The later rows of a pipe or socket have no durable copy while one row waits for its stream.
        long timeoutNanos = switch (options.mode()) {
            case REPEATABLE, UNREPEATABLE -> DESCRIPTION_TIMEOUT.toNanos();
            case FILES, FOLLOWED_FILE, TOPIC -> Long.MAX_VALUE;
        };
        return new StreamAssigner(
                getTable(),
                streams.stream().filter(description::permitsStream).toList(),
                streams.size() == 1 ? streams.getFirst() : null,
                streams.size() == streamsByValue.size() ? unknownStreamCause : "is not listed in --stream",
                (value, readNanos) -> {
                    StreamDescription stream = findStream(value, readNanos, timeoutNanos);
                    return stream != null
                                    && description.permitsStream(stream)
                                    && options.streams().matchesStream(stream)
                            ? stream
                            : null;
                });
    }

    /** Returns the status of a stream from before this ingest first sent to it. */
    StreamStatus fetchInitialStatus(StreamDescription stream) throws InterruptedException {
        StreamStatus known = statuses.get(stream.name());
        return known != null ? known : retryCall(() -> fetchStatus(stream));
    }

    /** Waits until each of {@code streams} has a status. An earlier one serves if the cluster gives no current one. */
    void refreshStatuses(List<StreamDescription> streams) throws InterruptedException {
        confirmDescription();
        try {
            fetchStatuses();
        } catch (AustralisException exception) {
            if (exception.code() != AustralisException.Code.UNAVAILABLE) {
                throw exception;
            }
        }
        for (StreamDescription stream : streams) {
            fetchInitialStatus(stream);
        }
    }

    /** Makes {@link #refreshStatuses(List)} wait for current statuses of {@code streams}. */
    void forgetStatuses(List<String> streams) {
        streams.forEach(statuses::remove);
    }

    /** Returns the last status fetched, or null if no member of the stream's partition has answered. */
    @Nullable
    StreamStatus findStatus(String stream) {
        return statuses.get(stream);
    }

    void refreshStatuses() throws InterruptedException {
        retryCall(this::fetchStatuses);
    }

    void loadReferenceTable(Batch rows) throws InterruptedException {
        retryCall(() -> {
            client.loadReferenceTable(getTable().name(), rows);
            return rows;
        });
    }

    Source openSource(SourceOptions options) {
        return client.openSource(getTable(), options.withAllRows());
    }

    private @Nullable StreamDescription findStream(Object value, long readNanos, long timeoutNanos) {
        if (!streamsByValue.containsKey(value)) {
            refreshStreams(readNanos, timeoutNanos);
        }
        return streamsByValue.get(value);
    }

    private synchronized void refreshStreams(long readNanos, long timeoutNanos) {
        if (waitForDescription(timeoutNanos) && descriptionNanos - readNanos < 0) {
            descriptionNanos = System.nanoTime();
            FutureTask<Boolean> request = new FutureTask<>(() -> {
                addStreams(fetchDescription(getTable().name()));
                return true;
            });
            descriptionRequest = request;
            Thread.ofVirtual().name("ingest-streams").start(request);
            waitForDescription(timeoutNanos);
        }
    }

    /** Returns false once the pending request is older than {@code timeoutNanos}, so an outage delays the input only once. */
    private boolean waitForDescription(long timeoutNanos) {
        return waitForResult(descriptionRequest, timeoutNanos - (System.nanoTime() - descriptionNanos)) != null;
    }

    private TableDescription fetchDescription(String table) throws InterruptedException {
        TableDescription current = retryCall(() -> client.describeTable(table));
        nodeClockOffset = current.clockTime() - System.nanoTime();
        if (descriptionFiles != null) {
            descriptionFiles.writeObject(DESCRIPTION_SUFFIX, current);
        }
        return current;
    }

    private TableDescription waitForFirstDescription() {
        return Objects.requireNonNull(waitForResult(firstRequest, Long.MAX_VALUE));
    }

    /** Waits for a node's description, and throws if the run has started with that of another table or definition. */
    private TableDescription confirmDescription() {
        TableDescription current = waitForFirstDescription();
        if (hasStartedOffline) {
            Map<String, String> ignoredOptions = Map.of(ClockSkew.OPTION, "");
            if (current.creationTime() != getCreationTime()
                    || !current.definition()
                            .withOptions(ignoredOptions)
                            .equals(getTable().withOptions(ignoredOptions))) {
                throw new AustralisException(
                        AustralisException.Code.NOT_FOUND,
                        "table '" + getTable().name() + "' no longer has the stored definition with which this run has"
                                + " started. The rows that it has read are in the spool; run the command again");
            }
            addStreams(current);
        }
        return current;
    }

    /** Returns null after the timeout. */
    private static <T> @Nullable T waitForResult(Future<T> request, long timeoutNanos) {
        try {
            return request.get(timeoutNanos, TimeUnit.NANOSECONDS);
        } catch (TimeoutException _) {
            return null;
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            throw new AustralisException(
                    AustralisException.Code.UNAVAILABLE, "interrupted while listing the streams", exception);
        } catch (ExecutionException exception) {
            throw Futures.unwrapError(Objects.requireNonNull(exception.getCause()));
        }
    }

    private void addStreams(TableDescription table) {
        table.streams()
                .forEach(stream ->
                        streamsByValue.put(StreamAssigner.convertStreamName(getTable(), stream.name()), stream));
    }

    private Map<String, StreamStatus> fetchStatuses() {
        client.getStatus().streams().stream()
                .filter(status -> status.table().equals(getTable().name())
                        && !status.state().equals("unknown"))
                .forEach(status -> statuses.put(status.name(), status));
        return statuses;
    }

    private StreamStatus fetchStatus(StreamDescription stream) {
        StreamStatus status = fetchStatuses().get(stream.name());
        if (status == null) {
            throw new AustralisException(
                    AustralisException.Code.UNAVAILABLE,
                    "no ingest member of stream '" + stream.name() + "' in region " + stream.region() + " answers");
        }
        return status;
    }

    private <T> T retryCall(Supplier<T> call) throws InterruptedException {
        String reportedCause = null;
        while (true) {
            try {
                return call.get();
            } catch (AustralisException exception) {
                if (exception.code() != AustralisException.Code.UNAVAILABLE) {
                    throw exception;
                }
                if (!Objects.equals(reportedCause, exception.getMessage())) {
                    reportedCause = exception.getMessage();
                    messages.accept(reportedCause + "; retrying");
                }
                Thread.sleep(RETRY_DELAY);
            }
        }
    }

    private String describeUnknownStream() {
        return "is not a stream of table '" + getTable().name() + "'; " + describeCreation();
    }

    private String describeCreation() {
        return "create it with CREATE STREAM 'NAME' INTO " + getTable().name() + " WITH (region = 'REGION')";
    }
}
