package org.australis.server.select;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.australis.catalog.CatalogKind;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.metadata.PartitionEntry;
import org.australis.catalog.metadata.PartitionId;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.metadata.QueryIdentityEntry;
import org.australis.catalog.metadata.ReferenceTableEntry;
import org.australis.catalog.metadata.RoutineEntry;
import org.australis.catalog.metadata.TableEntry;
import org.australis.catalog.metadata.TrimLimitEntry;
import org.australis.catalog.metadata.VersionState;
import org.australis.catalog.metadata.ViewEntry;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.batch.BatchCodec;
import org.australis.core.batch.Column;
import org.australis.core.io.Futures;
import org.australis.core.schema.RoutineDefinition;
import org.australis.core.schema.Schema;
import org.australis.core.schema.TableDefinition;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.feed.Segment;
import org.australis.dataflow.input.committed.CommittedInput;
import org.australis.dataflow.input.committed.CommittedReader;
import org.australis.engine.StreamMatcher;
import org.australis.engine.plan.Expression;
import org.australis.ingest.streams.StreamMethods;
import org.australis.node.select.RecordLeases;
import org.australis.node.select.RecordReader;
import org.australis.node.select.StoredData;
import org.australis.protocol.admin.ClusterStatus.FragmentStatus;
import org.australis.runtime.ProcessEnvironment;
import org.australis.sql.catalog.RecordTable;
import org.australis.sql.oneshot.SelectInput;
import org.jspecify.annotations.Nullable;

/** The input of one SELECT on a cluster. It asks each partition and replica for its progress once, and decodes rows on the calling thread. */
final class ClusterInput implements SelectInput, AutoCloseable {
    private static final long RECORD_SLICE_BYTES = 256 << 10;

    /** The last slices of the input, and what the operators have derived from them. */
    private static final int SLICE_COPY_COUNT = 2;

    private final ProcessEnvironment process;
    private final StoredData storedData;
    private final StoredData.CatalogRead catalogRead;
    private final CatalogSnapshot snapshot;
    private final SelectCatalog catalog;
    private final SelectCursor cursor;
    private final SelectResources.Grant grant;
    private final Map<PartitionId, CompletableFuture<StreamMethods.Progress>> partitionStatuses = new HashMap<>();
    private final Map<String, CompletableFuture<Boolean>> regionProbes = new HashMap<>();
    private final Map<Long, CompletableFuture<List<FragmentStatus>>> versionStatuses = new HashMap<>();
    private final Map<StreamFilter, List<ReadStream>> streamsByFilter = new HashMap<>();
    private final Map<String, Batch> referenceTables = new HashMap<>();
    private final Map<String, RecordLeases> leasesByQuery = new HashMap<>();
    /** The statuses that were fetched under a lease, and so have a first retained time that holds until the end of the statement. */
    private final Map<Long, CompletableFuture<List<FragmentStatus>>> leasedStatuses = new HashMap<>();

    private final List<SuspendableReader> openReaders = new ArrayList<>();

    private record StreamFilter(String table, @Nullable Expression predicate) {}

    private record ReadStream(TableEntry.Stream definition, StreamMethods.ProgressGroup progress) {
        long getFrontier() {
            return progress.committedFrontier();
        }
    }

    ClusterInput(
            ProcessEnvironment process,
            StoredData storedData,
            StoredData.CatalogRead catalogRead,
            SelectCatalog catalog,
            SelectCursor cursor,
            SelectResources.Grant grant) {
        this.process = process;
        this.storedData = storedData;
        this.catalogRead = catalogRead;
        snapshot = catalogRead.snapshot();
        this.catalog = catalog;
        this.cursor = cursor;
        this.grant = grant;
    }

    /**
     * Fails unless the tables and views of {@code dependencies} are those of the current catalog. A stale copy could lack streams, or have a
     * dropped view or reference table. A cut-off node still serves records.
     */
    void requireCurrentDefinitions(List<String> dependencies) {
        if (catalogRead.isConfirmed()) {
            return;
        }
        List<String> names = dependencies.stream()
                .filter(name -> snapshot.find(TableEntry.KIND, name) != null
                        || snapshot.find(ViewEntry.KIND, name) != null
                        || RoutineDefinition.findRoutineName(name) != null)
                .toList();
        if (names.isEmpty()) {
            return;
        }
        CatalogSnapshot current = cursor.await(Futures.prefixError(
                process.submit(storedData::readConfirmedCatalog),
                "cannot confirm the definition of " + String.join(", ", names)));
        for (String name : names) {
            String routineName = RoutineDefinition.findRoutineName(name);
            String key = routineName == null ? name : routineName;
            Stream<CatalogKind<?>> kinds = routineName == null
                    ? Stream.of(TableEntry.KIND, ViewEntry.KIND, ReferenceTableEntry.KIND)
                    : Stream.of(RoutineEntry.KIND);
            if (kinds.anyMatch(kind -> current.getEntryVersion(kind, key) != snapshot.getEntryVersion(kind, key))) {
                throw new AustralisException(
                        AustralisException.Code.UNAVAILABLE,
                        "the definition of " + name + " has changed during the SELECT; send it again");
            }
        }
    }

    /** Waits for admission if {@code dependencies} has a stream table or a record, and asks for their progress, so that all are read as of now. */
    void requestProgress(List<String> dependencies) {
        for (String name : dependencies) {
            QueryEntry query = findQuery(name);
            TableEntry table = snapshot.find(TableEntry.KIND, name);
            if (query != null) {
                grant.acquireReadSlot();
                query.listVersions(snapshot).forEach(version -> {
                    var _ = fetchRecordStatuses(version, versionStatuses);
                });
            } else if (table != null && !table.definition().reference()) {
                grant.acquireReadSlot();
                table.streams().stream()
                        .map(TableEntry.Stream::region)
                        .distinct()
                        .forEach(region -> {
                            var _ = fetchStatuses(new PartitionId(name, region));
                        });
            }
        }
    }

    @Override
    public long getCurrentTime() {
        return process.getEnvironment().clock().wallNanos();
    }

    @Override
    public Batch readReferenceTable(String name) {
        return referenceTables.computeIfAbsent(name, _ -> {
            if (snapshot.find(TableEntry.KIND, name) == null) {
                return SystemTables.readRows(name, catalog);
            }
            ReferenceTableEntry entry = snapshot.find(ReferenceTableEntry.KIND, name);
            if (entry == null) {
                throw new AustralisException(
                        AustralisException.Code.NOT_FOUND, "reference table " + name + " is not loaded");
            }
            grant.acquireReadSlot();
            Batch rows = BatchCodec.decode(entry.batch());
            grant.addReferenceBytes(rows.estimateBytes());
            return rows;
        });
    }

    @Override
    public void addIndexBytes(long byteCount) {
        grant.addReferenceBytes(byteCount);
    }

    @Override
    public @Nullable Span findSpanWithoutKey(TableDefinition log, Batch key) {
        QueryEntry view = Objects.requireNonNull(findQuery(log.name()));
        return cursor.await(process.submit(() -> storedData.findLastUpdate(view, key)))
                .map(update -> new Span(Timestamps.add(update.time(), 1), update.cursor()))
                .orElse(null);
    }

    @Override
    public Extent getExtent(Request request) {
        QueryEntry query = findQuery(request.table().name());
        return query == null ? getTableExtent(request) : getRecordExtent(query, request.span());
    }

    @Override
    public SelectInput.Reader openReader(Request request, int readerCount) {
        QueryEntry query = findQuery(request.table().name());
        SuspendableReader reader = new SuspendableReader(
                request.span(),
                span -> query == null
                        ? openTable(request.withSpan(span), readerCount)
                        : openRecord(query, request.withSpan(span), readerCount),
                openReaders::remove);
        openReaders.add(reader);
        return reader;
    }

    /** Makes the readers discard their buffers. */
    void suspendReaders() {
        openReaders.forEach(SuspendableReader::suspendReading);
    }

    /** Returns the memory that {@link #suspendReaders} does not free. */
    long countRetainedBytes() {
        return SLICE_COPY_COUNT
                        * openReaders.stream()
                                .mapToLong(SuspendableReader::getSliceBytes)
                                .sum()
                + referenceTables.values().stream()
                        .mapToLong(Batch::estimateBytes)
                        .sum();
    }

    @Override
    public void close() {
        leasesByQuery.values().forEach(leases -> process.execute(leases::close));
    }

    /** Returns null if {@code table} is no record. */
    private @Nullable QueryEntry findQuery(String table) {
        String queryName = RecordTable.findQueryName(table);
        return queryName == null ? null : snapshot.get(QueryEntry.KIND, queryName);
    }

    private Extent getTableExtent(Request request) {
        List<ReadStream> streams = listStreams(request);
        streams.forEach(stream -> requireReadable(stream, request));
        long rowsEnd = streams.stream()
                .mapToLong(stream -> stream.progress().rowsEnd())
                .reduce(Timestamps.BEGINNING, Math::max);
        long retainedFrom = TrimLimitEntry.findLimit(snapshot, request.table().name());
        ReadStream slowest = streams.stream()
                .filter(ClusterInput::isActive)
                .min(Comparator.comparingLong(ReadStream::getFrontier))
                .orElse(null);
        if (slowest != null) {
            return new Extent(
                    retainedFrom,
                    slowest.getFrontier(),
                    rowsEnd,
                    "the boundary of stream '" + slowest.definition().name() + "'");
        }
        // As a continuous query does, a SELECT does not wait for a paused stream.
        OptionalLong pausedFrontier = streams.stream()
                .mapToLong(ReadStream::getFrontier)
                .filter(frontier -> frontier != Timestamps.END)
                .max();
        return pausedFrontier.isPresent()
                ? new Extent(
                        retainedFrom,
                        Math.max(pausedFrontier.getAsLong(), rowsEnd),
                        rowsEnd,
                        "its open streams are paused")
                : new Extent(retainedFrom, Timestamps.END, rowsEnd, "");
    }

    private static boolean isActive(ReadStream stream) {
        return !stream.progress().state().equals("paused") && stream.getFrontier() != Timestamps.END;
    }

    private void requireReadable(ReadStream stream, Request request) {
        if (request.span().to() <= stream.getFrontier()) {
            return;
        }
        String subject = "stream '" + stream.definition().name() + "' of table "
                + request.table().name();
        String region = stream.definition().region();
        if (stream.progress().firstHole() != null) {
            throw new AustralisException(
                    AustralisException.Code.UNAVAILABLE,
                    subject + " has the hole " + stream.progress().firstHole()
                            + "; fill or abandon it, or select other streams or earlier times");
        }
        if (isActive(stream) && !cursor.await(probeRegion(region))) {
            throw new AustralisException(
                    AustralisException.Code.UNAVAILABLE,
                    "region " + region + " is unreachable, so " + subject + " is known only up to "
                            + Timestamps.format(stream.getFrontier())
                            + "; select other streams or earlier times");
        }
    }

    private CompletableFuture<Boolean> probeRegion(String region) {
        return regionProbes.computeIfAbsent(region, _ -> process.submit(() -> storedData.probeRegion(region)));
    }

    private List<ReadStream> listStreams(Request request) {
        return streamsByFilter.computeIfAbsent(
                new StreamFilter(request.table().name(), request.streamPredicate()), filter -> {
                    StreamMatcher matcher = StreamMatcher.compile(request.table(), filter.predicate());
                    List<TableEntry.Stream> streams = snapshot.get(TableEntry.KIND, filter.table()).streams().stream()
                            .filter(stream -> matcher.matches(stream.name(), stream.site()))
                            .toList();
                    Map<String, CompletableFuture<StreamMethods.Progress>> answers = streams.stream()
                            .map(TableEntry.Stream::region)
                            .distinct()
                            .collect(Collectors.toMap(
                                    region -> region,
                                    region -> fetchStatuses(new PartitionId(filter.table(), region))));
                    answers.keySet().forEach(region -> {
                        var _ = probeRegion(region);
                    });
                    Map<List<String>, StreamMethods.ProgressGroup> statuses = new HashMap<>();
                    answers.forEach((region, answer) -> cursor.await(answer)
                            .groups()
                            .forEach(group ->
                                    group.names().forEach(name -> statuses.put(List.of(region, name), group))));
                    return streams.stream()
                            .map(stream -> {
                                StreamMethods.ProgressGroup status =
                                        statuses.get(List.of(stream.region(), stream.name()));
                                if (status == null) {
                                    throw new AustralisException(
                                            AustralisException.Code.UNAVAILABLE,
                                            "stream '" + stream.name() + "' of table " + filter.table()
                                                    + " is not ready yet");
                                }
                                return new ReadStream(stream, status);
                            })
                            .toList();
                });
    }

    private CompletableFuture<StreamMethods.Progress> fetchStatuses(PartitionId id) {
        return partitionStatuses.computeIfAbsent(
                id,
                _ -> process.submit(() -> storedData.fetchProgress(snapshot.get(PartitionEntry.KIND, id.toString()))));
    }

    private SelectInput.Reader openTable(Request request, int readerCount) {
        Span span = request.span();
        Map<Map.Entry<String, Long>, List<TableEntry.Stream>> streamsBySource = new LinkedHashMap<>();
        for (ReadStream stream : listStreams(request)) {
            long end = Math.min(span.to(), stream.getFrontier());
            if (span.from() < end) {
                streamsBySource
                        .computeIfAbsent(Map.entry(stream.definition().region(), end), _ -> new ArrayList<>())
                        .add(stream.definition());
            }
        }
        List<CommittedInput.Source> sources = new ArrayList<>();
        streamsBySource.forEach((key, streams) -> sources.add(new CommittedInput.Source(
                new PartitionId(request.table().name(), key.getKey()),
                streams,
                request.selection(),
                new Span(span.from(), key.getValue()))));
        CommittedReader reader = process.compute(() -> storedData.openTable(sources, readerCount))
                .join();
        return new SelectInput.Reader() {
            private volatile long bufferedBytes;

            @Override
            public long countBufferedBytes() {
                return bufferedBytes;
            }

            @Override
            public Slice readSlice() {
                CommittedReader.Step step =
                        cursor.await(process.submit(() -> reader.readStep().thenApply(result -> {
                            bufferedBytes = reader.countBufferedBytes();
                            return result;
                        })));
                Batch rows = Batch.concatenate(step.rowsBySource().stream()
                        .map(source -> source.decoder().get())
                        .toList());
                boolean isLast =
                        sources.stream().allMatch(source -> source.span().to() <= step.to());
                return new Slice(
                        isLast ? span.to() : step.to(),
                        request.selection().restoreColumns(rows, request.table().schema()));
            }

            @Override
            public void close() {
                process.execute(reader::close);
            }
        };
    }

    private Extent getRecordExtent(QueryEntry query, Span span) {
        List<QueryEntry> versions = query.listVersions(snapshot);
        boolean needsLease = span.from() == Timestamps.BEGINNING
                && versions.stream().anyMatch(version -> version.retentionNanos() != Timestamps.END);
        if (needsLease && !leasesByQuery.containsKey(query.name())) {
            leaseRecord(query, versions);
        }
        boolean hasExpiredVersion =
                QueryIdentityEntry.resolveIdentity(snapshot, query).firstId()
                        != versions.getFirst().id();
        long retainedFrom = hasExpiredVersion ? versions.getFirst().computeRecordStart() : Timestamps.BEGINNING;
        long frontier = Timestamps.END;
        String cause = "";
        for (int index = 0; index < versions.size() && frontier == Timestamps.END; index++) {
            QueryEntry version = versions.get(index);
            long start = version.computeRecordStart();
            if (version.hasEmptySpan() || version.span().to() <= span.from() || span.to() <= start) {
                continue;
            }
            List<FragmentStatus> replicas = cursor.await(fetchRecordStatuses(version, versionStatuses));
            List<FragmentStatus> retaining =
                    needsLease ? cursor.await(fetchRecordStatuses(version, leasedStatuses)) : replicas;
            if (replicas.isEmpty() || retaining.isEmpty()) {
                throw new AustralisException(
                        AustralisException.Code.UNAVAILABLE,
                        "the record of " + query.name() + " is unreachable: none of its replicas "
                                + version.listOutputNodes() + " answers");
            }
            long trimmedEnd = retaining.stream()
                    .mapToLong(FragmentStatus::retainedFrom)
                    .min()
                    .orElseThrow();
            retainedFrom = trimmedEnd > start ? trimmedEnd : retainedFrom;
            long stableEnd =
                    replicas.stream().mapToLong(FragmentStatus::stableFrontier).reduce(start, Math::max);
            if (stableEnd < version.span().to()) {
                frontier = stableEnd;
                boolean endsRecord =
                        versions.subList(index + 1, versions.size()).stream().noneMatch(this::mayHaveOutput);
                boolean isIncomplete = mayContinueAfterDrop(version, stableEnd);
                boolean hasSilentReplica =
                        replicas.size() < version.listOutputNodes().size();
                if (!endsRecord && stableEnd < span.to()) {
                    requireNoGap(query, version, stableEnd, isIncomplete && hasSilentReplica);
                }
                cause = endsRecord && version.dropped() && !isIncomplete
                        ? "the query is dropped"
                        : !isIncomplete && replicas.stream().allMatch(FragmentStatus::hasStopped)
                                ? "the query has failed"
                                : "its stable frontier";
            }
        }
        // No node knows the time of a finished record's last row.
        long rowsEnd = frontier != Timestamps.END ? frontier : getCurrentTime();
        return new Extent(retainedFrom, frontier, rowsEnd, cause);
    }

    private CompletableFuture<List<FragmentStatus>> fetchRecordStatuses(
            QueryEntry version, Map<Long, CompletableFuture<List<FragmentStatus>>> cache) {
        return cache.computeIfAbsent(version.id(), _ -> process.submit(() -> storedData.fetchRecordStatuses(version)));
    }

    /** All versions are leased, since the retention of a later one deletes the earlier ones. */
    private void leaseRecord(QueryEntry query, List<QueryEntry> versions) {
        List<FragmentStatus> replicas = versions.stream()
                .flatMap(version -> cursor.await(fetchRecordStatuses(version, versionStatuses)).stream())
                .toList();
        RecordLeases leases =
                process.compute(() -> storedData.createLeases(replicas)).join();
        leasesByQuery.put(query.name(), leases);
        cursor.await(process.submit(leases::renewLeases));
    }

    /** Returns false if {@code version} is dropped, and neither the catalog nor a replica that answers knows of any output. */
    private boolean mayHaveOutput(QueryEntry version) {
        long start = version.computeRecordStart();
        VersionState.Ended recordEnd = version.findRecordEnd();
        if (!version.dropped() || (recordEnd != null && recordEnd.end() > start)) {
            return true;
        }
        List<FragmentStatus> replicas = cursor.await(fetchRecordStatuses(version, versionStatuses));
        return !version.hasEmptySpan()
                && (replicas.isEmpty() || replicas.stream().anyMatch(replica -> replica.stableFrontier() > start));
    }

    /** Returns whether the catalog lets the record of a dropped {@code version} go beyond {@code stableEnd}, which the replicas that answer have. */
    private boolean mayContinueAfterDrop(QueryEntry version, long stableEnd) {
        VersionState.Draining drain = version.findDrain();
        VersionState.Ended recordEnd = version.findRecordEnd();
        return drain == null
                ? recordEnd != null && stableEnd < recordEnd.end()
                : stableEnd < drain.end() || !(drain.isEndFinal() || drain.endsAtFailure());
    }

    /** A replaced version that has stopped at {@code stableEnd} for good does not end the record, since later versions have rows. */
    private void requireNoGap(QueryEntry query, QueryEntry version, long stableEnd, boolean isRestUnreachable) {
        if (isRestUnreachable) {
            throw new AustralisException(
                    AustralisException.Code.UNAVAILABLE,
                    "the record of " + query.name() + " is unreachable after " + Timestamps.format(stableEnd)
                            + ": no replica of " + version.listOutputNodes() + " that answers has it yet");
        }
        if (version.dropped() && version.listUnfinishedContinuations(snapshot).isEmpty()) {
            throw new AustralisException(
                    AustralisException.Code.NOT_FOUND,
                    "the record of " + query.name() + " has the gap "
                            + new Span(stableEnd, version.span().to()) + "; select a result_time before or after it");
        }
    }

    private SelectInput.Reader openRecord(QueryEntry query, Request request, int readerCount) {
        List<QueryEntry> versions = query.listVersions(snapshot);
        Schema recordSchema =
                request.table().schema().selectPrefix(request.table().timeColumn());
        RecordReader reader = process.compute(() -> storedData.openRecord(versions, request.span(), readerCount))
                .join();
        return new SelectInput.Reader() {
            private final ArrayDeque<Segment> segments = new ArrayDeque<>();
            private long stepEnd;

            @Override
            public long countBufferedBytes() {
                return segments.stream().mapToLong(Segment::estimateBytes).sum();
            }

            @Override
            public Slice readSlice() {
                if (segments.isEmpty()) {
                    RecordReader.Step step = cursor.await(process.submit(reader::readStep));
                    segments.addAll(step.segments());
                    stepEnd = step.to();
                }
                List<Batch> parts = new ArrayList<>();
                for (long byteCount = 0; byteCount < RECORD_SLICE_BYTES && !segments.isEmpty(); ) {
                    for (Batch storedRows : segments.remove().decodeParts()) {
                        Batch rows = storedRows.conformTo(recordSchema);
                        Column[] columns = Arrays.copyOf(rows.columns(), rows.columns().length + 1);
                        columns[columns.length - 1] = new Column.Longs(rows.times(), null);
                        parts.add(request.selection().selectRows(new Batch(rows.rowCount(), rows.times(), columns)));
                        byteCount += parts.getLast().estimateBytes();
                    }
                }
                return new Slice(
                        segments.isEmpty() ? stepEnd : segments.getFirst().from(),
                        request.selection()
                                .restoreColumns(
                                        Batch.concatenate(parts),
                                        request.table().schema()));
            }

            @Override
            public void close() {
                process.execute(reader::close);
            }
        };
    }
}
