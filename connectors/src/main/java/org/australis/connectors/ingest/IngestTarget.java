package org.australis.connectors.ingest;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.australis.client.AustralisClient;
import org.australis.client.Source;
import org.australis.client.SourceOptions;
import org.australis.connectors.input.RejectionLog;
import org.australis.connectors.input.StreamAssigner;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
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

    private interface Listing {
        void listStreams() throws InterruptedException;
    }

    private final AustralisClient client;
    private final Consumer<String> messages;

    /** The description with which the command has started. */
    private final TableDescription description;

    private final DefinitionLease lease;

    /** It changes only between runs. */
    private volatile TableDefinition definition;

    private volatile long nodeClockOffset = Timestamps.fromInstant(Instant.now()) - System.nanoTime();
    private final Map<Object, StreamDescription> streamsByValue = new ConcurrentHashMap<>();
    private final Map<String, StreamStatus> statuses = new ConcurrentHashMap<>();
    private volatile boolean hasRetried;
    /** Whether the last listing may lack a stream, since its node could not reach the catalog's leader. */
    private volatile boolean mayLackStreams;

    /** The regions of the streams in the last answer. */
    private final Set<String> answeringRegions = new HashSet<>();

    /** Each stream that was created before this time is known. */
    private long descriptionNanos = System.nanoTime();

    IngestTarget(AustralisClient client, String table, Consumer<String> messages) throws InterruptedException {
        this.client = client;
        this.messages = messages;
        description = fetchDescription(table);
        definition = description.definition();
        lease = new DefinitionLease(definition, descriptionNanos, this::describeCurrentTable);
        addStreams(description);
    }

    TableDefinition getTable() {
        return definition;
    }

    /** Returns whether the table has a column that {@link #getTable} lacks. See {@link DefinitionLease#fetchDefinition}. */
    boolean hasAddedColumn() throws InterruptedException {
        return lease.fetchDefinition().schema().size() > definition.schema().size();
    }

    /** Makes {@link #getTable} return the added columns too. No run may be open. */
    void updateDefinition() throws InterruptedException {
        definition = lease.fetchDefinition();
        messages.accept("the table has an added column; continuing with it");
    }

    /** Returns whether a call has had to wait for the cluster. */
    boolean hasRetried() {
        return hasRetried;
    }

    long getCreationTime() {
        return description.creationTime();
    }

    /** Returns the later one of this machine's clock and a node's, since either may be wrong. */
    long readLatestClock() {
        return Math.max(Timestamps.fromInstant(Instant.now()), nodeClockOffset + System.nanoTime());
    }

    int getStreamCount() {
        return streamsByValue.size();
    }

    /** Returns the stream that has {@code value} in the stream column. */
    StreamDescription getStream(@Nullable Object value) {
        StreamDescription stream = value == null ? null : findConfirmedStream(value, System.nanoTime());
        if (stream == null) {
            throw new AustralisException(
                    AustralisException.Code.NOT_FOUND, "stream '" + value + "' " + describeUnknownStream());
        }
        return stream;
    }

    StreamDescription getStreamByName(String name) {
        return getStream(StreamAssigner.convertStreamName(getTable(), name));
    }

    /** Returns whether some of {@code values} name a stream, and the token permits none of those. */
    boolean hasOnlyForbiddenStreams(Set<Object> values) {
        List<StreamDescription> streams = values.stream()
                .map(streamsByValue::get)
                .filter(Objects::nonNull)
                .toList();
        return !streams.isEmpty() && streams.stream().noneMatch(description::permitsStream);
    }

    /** Returns an assigner that accepts the rows of all known streams, whatever the token permits. */
    StreamAssigner createOpenAssigner() {
        return new StreamAssigner(getTable(), List.copyOf(streamsByValue.values()), null, describeUnknownStream());
    }

    boolean hasForbiddenStream(Predicate<StreamDescription> isSelected) {
        return streamsByValue.values().stream()
                .filter(isSelected)
                .anyMatch(stream -> !description.permitsStream(stream));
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
        indexesByStream.forEach((stream, indexes) -> groups.put(stream, SegmentCutter.selectRows(rows, indexes)));
        return groups;
    }

    /** Returns the named streams. Without names, it returns the table's only stream, or none if the rows must tell. */
    List<StreamDescription> selectStreams(StreamSelection selection) {
        List<String> names = selection.listNames(description.streams());
        if (streamsByValue.isEmpty()) {
            throw AustralisException.invalid("table '" + getTable().name() + "' has no streams; " + describeCreation());
        }
        List<StreamDescription> streams = names.isEmpty() && streamsByValue.size() == 1
                ? description.streams()
                : names.stream().map(this::getStreamByName).distinct().toList();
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
     * later streams that {@code options} select. Live input that skips bad rows does not wait until a stream's absence is confirmed,
     * and adds its value to {@code unconfirmedStreams} instead.
     */
    StreamAssigner createAssigner(
            List<StreamDescription> selectedStreams, IngestOptions options, UnconfirmedStreams unconfirmedStreams) {
        boolean skipsRows = options.errorPolicy() == RejectionLog.ErrorPolicy.SKIP
                && !options.mode().isFinite();
        List<StreamDescription> streams = selectedStreams.isEmpty() ? description.streams() : selectedStreams;
        String unknownStreamCause = description.callerSites().isEmpty()
                ? describeUnknownStream()
                : "is not a stream of the token's sites " + description.callerSites();

        return new StreamAssigner(
                getTable(),
                streams.stream().filter(description::permitsStream).toList(),
                streams.size() == 1 ? streams.getFirst() : null,
                streams.size() == streamsByValue.size() ? unknownStreamCause : "is not listed in --stream",
                (value, readNanos) -> {
                    StreamDescription stream =
                            skipsRows ? findStream(value, readNanos) : findConfirmedStream(value, readNanos);
                    if (stream == null && mayLackStreams) {
                        unconfirmedStreams.addValue(value);
                    }
                    return stream != null
                                    && description.permitsStream(stream)
                                    && options.streams().matchesStream(stream)
                            ? stream
                            : null;
                });
    }

    /**
     * Waits until each of {@code streams} has a status. An earlier one serves if the cluster gives no current one. {@code substitutes}
     * may supply one for a stream whose region does not answer while another does, so that a split blocks no reachable stream.
     */
    void refreshStatuses(
            List<StreamDescription> streams, Function<StreamDescription, @Nullable StreamStatus> substitutes)
            throws InterruptedException {
        try {
            fetchStatuses();
        } catch (AustralisException exception) {
            if (exception.code() != AustralisException.Code.UNAVAILABLE) {
                throw exception;
            }
        }
        for (StreamDescription stream : streams) {
            if (findStatus(stream, substitutes) == null) {
                retryCall(() -> fetchStatus(stream, substitutes));
            }
        }
    }

    /** Returns the last status that {@link #refreshStatuses(List, Function)} has fetched. */
    StreamStatus getStatus(String stream) {
        return Objects.requireNonNull(statuses.get(stream));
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

    String replaceReferenceRows(Batch rows, @Nullable Long boundary) throws InterruptedException {
        return retryCall(() -> client.replaceReferenceRows(getTable().name(), rows, boundary));
    }

    Source openSource(SourceOptions options) {
        return client.openSource(getTable(), options.withAllRows());
    }

    /** Lists the streams again unless the last listing has begun after {@code readNanos}. It waits through an outage. */
    private @Nullable StreamDescription findStream(Object value, long readNanos) {
        if (!streamsByValue.containsKey(value)) {
            refreshStreams(readNanos);
        }
        return streamsByValue.get(value);
    }

    /** Like {@link #findStream}, and waits while the stream may exist beyond a split. */
    private @Nullable StreamDescription findConfirmedStream(Object value, long readNanos) {
        if (findStream(value, readNanos) == null && mayLackStreams) {
            listStreams(() -> retryCall(() -> {
                refreshStreams(System.nanoTime());
                if (!streamsByValue.containsKey(value) && mayLackStreams) {
                    throw new AustralisException(
                            AustralisException.Code.UNAVAILABLE,
                            "no node can confirm that stream '" + value + "' does not exist");
                }
                return value;
            }));
        }
        return streamsByValue.get(value);
    }

    private synchronized void refreshStreams(long readNanos) {
        if (descriptionNanos - readNanos < 0) {
            descriptionNanos = System.nanoTime();
            listStreams(() -> addStreams(fetchDescription(getTable().name())));
        }
    }

    private static void listStreams(Listing listing) {
        try {
            listing.listStreams();
        } catch (InterruptedException | AustralisException exception) {
            // The conversion of a row would take an AustralisException for a fault of that row.
            throw new UncheckedIOException(
                    new IOException("cannot list the streams: " + exception.getMessage(), exception));
        }
    }

    private TableDescription fetchDescription(String table) throws InterruptedException {
        TableDescription current = retryCall(() -> client.describeTable(table));
        nodeClockOffset = current.clockTime() - System.nanoTime();
        return current;
    }

    /** A later table of the same name has no columns for this command. */
    private TableDefinition describeCurrentTable() {
        TableDescription current = client.describeStreams(definition.name(), List.of());
        return current.creationTime() == getCreationTime() ? current.definition() : definition;
    }

    private void addStreams(TableDescription table) {
        table.streams()
                .forEach(stream ->
                        streamsByValue.put(StreamAssigner.convertStreamName(getTable(), stream.name()), stream));
        mayLackStreams = table.mayBeStale();
    }

    private Map<String, StreamStatus> fetchStatuses() {
        answeringRegions.clear();
        client.getStatus().streams().stream()
                .filter(status -> status.table().equals(getTable().name())
                        && !status.state().equals("unknown"))
                .forEach(status -> {
                    statuses.put(status.name(), status);
                    answeringRegions.add(status.region());
                });
        return statuses;
    }

    private @Nullable StreamStatus findStatus(
            StreamDescription stream, Function<StreamDescription, @Nullable StreamStatus> substitutes) {
        boolean isCutOff = !answeringRegions.isEmpty() && !answeringRegions.contains(stream.region());
        return statuses.computeIfAbsent(stream.name(), _ -> isCutOff ? substitutes.apply(stream) : null);
    }

    private StreamStatus fetchStatus(
            StreamDescription stream, Function<StreamDescription, @Nullable StreamStatus> substitutes) {
        fetchStatuses();
        StreamStatus status = findStatus(stream, substitutes);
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
                hasRetried = true;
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
