package org.australis.node.admin;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.ReplicatedCatalog;
import org.australis.catalog.metadata.DroppedStreamsEntry;
import org.australis.catalog.metadata.TableEntry;
import org.australis.core.AustralisException;
import org.australis.core.config.ClusterConfig;
import org.australis.core.io.Futures;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.australis.ingest.NewStream;
import org.australis.ingest.StreamAdministration;
import org.australis.ingest.StreamState;
import org.australis.protocol.admin.AdminMethods.StatementResult;
import org.australis.sql.statement.StartOption;
import org.australis.sql.statement.Statement;
import org.australis.sql.syntax.Position;
import org.jspecify.annotations.Nullable;

/** Runs CREATE STREAM, ALTER STREAM and ALTER SITE. A group of statements on one table succeeds or fails as a whole. */
final class StreamStatements {
    private final ClusterConfig config;
    private final ReplicatedCatalog catalog;
    private final StreamAdministration streams;

    StreamStatements(ClusterConfig config, ReplicatedCatalog catalog, StreamAdministration streams) {
        this.catalog = catalog;
        this.config = config;
        this.streams = streams;
    }

    CompletableFuture<List<StatementResult>> createStreams(
            List<Statement.CreateStream> statements, CatalogSnapshot snapshot) {
        Statement.CreateStream first = statements.getFirst();
        TableEntry table = getStreamTable(first.table(), first.position(), snapshot);
        Map<String, String> regionsBySite = new HashMap<>();
        table.streams().forEach(stream -> regionsBySite.put(stream.site(), stream.region()));
        List<String> regions = config.listRegions();
        List<NewStream> newStreams = new ArrayList<>();
        Set<String> names =
                table.streams().stream().map(TableEntry.Stream::name).collect(Collectors.toCollection(HashSet::new));
        Set<String> droppedNames = DroppedStreamsEntry.findNames(snapshot, first.table());
        for (Statement.CreateStream statement : statements) {
            if (droppedNames.contains(statement.name())) {
                throw statement
                        .position()
                        .createError(
                                AustralisException.Code.CONFLICT,
                                "stream '" + statement.name()
                                        + "' was dropped, and its rows keep that name; use another one");
            }
            if (!names.add(statement.name()) && statement.onExisting() == Statement.OnExisting.SKIP) {
                continue;
            }
            String region = resolveRegion(statement, regions, regionsBySite);
            regionsBySite.putIfAbsent(statement.site(), region);
            newStreams.add(new NewStream(
                    statement.name(), statement.site(), region, resolveStart(statement.start()), statement.paused()));
        }
        CompletableFuture<List<TableEntry.Stream>> creation = newStreams.isEmpty()
                ? CompletableFuture.completedFuture(List.of())
                : streams.createStreams(first.table(), newStreams);
        return locateFailure(statements, creation).thenApply(created -> {
            Map<String, String> messagesByName = new HashMap<>();
            created.forEach(stream -> messagesByName.put(
                    stream.name(),
                    "created stream '" + stream.name() + "' in region " + stream.region() + " with start "
                            + Timestamps.format(stream.start())));
            return statements.stream()
                    .map(statement -> StatementResults.createMessage(Objects.requireNonNullElse(
                            messagesByName.remove(statement.name()),
                            "stream '" + statement.name() + "' already exists")))
                    .toList();
        });
    }

    /** See {@link StreamAdministration#recordVersions}. It omits the streams that this node's copy lacks, which the script may create. */
    CompletableFuture<?> recordVersions(List<Statement> script) {
        List<Statement> statements = script.stream()
                .map(statement -> statement instanceof Statement.DropStream drop ? drop.toClose() : statement)
                .toList();
        if (statements.stream()
                .noneMatch(statement ->
                        statement instanceof Statement.AlterStream || statement instanceof Statement.AlterSite)) {
            return CompletableFuture.completedFuture(true);
        }
        return catalog.trySynchronize()
                .thenCompose(copy -> Futures.collectAll(Arrays.stream(Statement.StreamAction.values())
                        .map(action -> streams.recordVersions(
                                listAlteredStreams(copy, statements, action),
                                action == Statement.StreamAction.ABANDON_HOLES ? null : convertAction(action)))
                        .toList()));
    }

    private static Map<String, List<String>> listAlteredStreams(
            CatalogSnapshot snapshot, List<Statement> statements, Statement.StreamAction action) {
        Set<List<String>> targets = new HashSet<>();
        for (Statement statement : statements) {
            if (statement instanceof Statement.AlterStream alter && alter.action() == action) {
                targets.add(List.of(alter.table(), alter.name()));
            } else if (statement instanceof Statement.AlterSite site && site.action() == action) {
                listSiteStreams(snapshot, site)
                        .forEach((table, names) -> names.forEach(name -> targets.add(List.of(table, name))));
            }
        }
        Map<String, List<String>> namesByTable = new TreeMap<>();
        for (TableEntry table : snapshot.list(TableEntry.KIND)) {
            String tableName = table.definition().name();
            namesByTable.put(
                    tableName,
                    table.streams().stream()
                            .map(TableEntry.Stream::name)
                            .filter(name -> targets.contains(List.of(tableName, name)))
                            .toList());
        }
        return namesByTable;
    }

    /** It needs the catalog's leader only if this node's copy lacks one of the streams. */
    CompletableFuture<List<StatementResult>> alterStreams(List<Statement.AlterStream> statements) {
        return catalog.trySynchronize()
                .thenCompose(copy -> hasStreams(copy, statements)
                        ? CompletableFuture.completedFuture(copy)
                        : locateFailure(
                                statements,
                                Futures.prefixError(
                                        catalog.synchronize(ReplicatedCatalog.LOOKUP_TIMEOUT_NANOS),
                                        "a stream is not in this node's copy of the catalog, which may be stale")))
                .thenCompose(snapshot -> alterListedStreams(statements, snapshot));
    }

    /** Changes the streams in this node's copy at once, but has a result only when the leader has confirmed that there are no others. */
    CompletableFuture<List<StatementResult>> alterSite(Statement.AlterSite statement) {
        return catalog.trySynchronize().thenCompose(copy -> {
            CompletableFuture<List<StatementResult>> attempt = CompletableFuture.completedFuture(copy)
                    .thenCompose(snapshot -> alterListedSite(statement, snapshot));
            return locateFailure(
                            List.of(statement),
                            Futures.prefixError(
                                    catalog.readCommittedState(ReplicatedCatalog.CHANGE_TIMEOUT_NANOS),
                                    "at most the streams of site '" + statement.site()
                                            + "' in this node's copy of the catalog have changed, and that copy may be stale"))
                    .thenCompose(committed -> listSiteStreams(committed, statement)
                                    .equals(listSiteStreams(copy, statement))
                            ? attempt
                            : attempt.handle((_, _) -> true)
                                    .thenCompose(_ -> catalog.synchronize(ReplicatedCatalog.CHANGE_TIMEOUT_NANOS))
                                    .thenCompose(snapshot -> alterListedSite(statement, snapshot)));
        });
    }

    static boolean hasStreams(CatalogSnapshot snapshot, List<Statement.AlterStream> statements) {
        TableEntry table = snapshot.find(TableEntry.KIND, statements.getFirst().table());
        return table != null
                && table.streams().stream()
                        .map(TableEntry.Stream::name)
                        .collect(Collectors.toSet())
                        .containsAll(statements.stream()
                                .map(Statement.AlterStream::name)
                                .toList());
    }

    /** Returns the names of the statement's streams by table. */
    private static Map<String, List<String>> listSiteStreams(CatalogSnapshot snapshot, Statement.AlterSite statement) {
        Map<String, List<String>> namesByTable = new TreeMap<>();
        for (TableEntry table : snapshot.list(TableEntry.KIND)) {
            String tableName = table.definition().name();
            List<String> names = table.streams().stream()
                    .filter(stream -> stream.site().equals(statement.site()))
                    .map(TableEntry.Stream::name)
                    .toList();
            if (!names.isEmpty() && (statement.table() == null || tableName.equals(statement.table()))) {
                namesByTable.put(tableName, names);
            }
        }
        return namesByTable;
    }

    private CompletableFuture<List<StatementResult>> alterListedStreams(
            List<Statement.AlterStream> statements, CatalogSnapshot snapshot) {
        Statement.AlterStream first = statements.getFirst();
        getStreamTable(first.table(), first.position(), snapshot);
        List<String> names =
                statements.stream().map(Statement.AlterStream::name).toList();
        if (first.action() == Statement.StreamAction.ABANDON_HOLES) {
            return locateFailure(statements, streams.abandonHoles(Map.of(first.table(), names)))
                    .thenApply(partitions -> names.stream()
                            .map(name -> describeAbandonedSpans(
                                    "stream '" + name + "'",
                                    partitions.stream()
                                            .flatMap(holes ->
                                                    holes.spansByStream().getOrDefault(name, List.of()).stream())
                                            .toList()))
                            .toList());
        }
        StreamState state = convertAction(first.action());
        return locateFailure(
                        statements,
                        streams.changeStreamStates(
                                first.table(), names.stream().distinct().toList(), state))
                .thenApply(Set::copyOf)
                .thenApply(closedNames -> names.stream()
                        .map(name -> StatementResults.createMessage("stream '" + name + "' is "
                                + formatState(closedNames.contains(name) ? StreamState.CLOSED : state)))
                        .toList());
    }

    private CompletableFuture<List<StatementResult>> alterListedSite(
            Statement.AlterSite statement, CatalogSnapshot snapshot) {
        if (statement.table() != null) {
            getStreamTable(statement.table(), statement.position(), snapshot);
        }
        Map<String, List<String>> namesByTable = listSiteStreams(snapshot, statement);
        if (namesByTable.isEmpty()) {
            throw statement
                    .position()
                    .createError(
                            AustralisException.Code.NOT_FOUND, "no stream has the site '" + statement.site() + "'");
        }
        if (statement.action() == Statement.StreamAction.ABANDON_HOLES) {
            return locateFailure(List.of(statement), streams.abandonHoles(namesByTable))
                    .thenApply(partitions -> List.of(describeAbandonedSpans(
                            "site '" + statement.site() + "'",
                            partitions.stream()
                                    .flatMap(holes -> holes.spansByStream().values().stream())
                                    .flatMap(List::stream)
                                    .toList())));
        }
        StreamState state = convertAction(statement.action());
        return locateFailure(List.of(statement), streams.changeSiteState(namesByTable, state))
                .thenApply(closedNames -> {
                    int unclosedCount =
                            namesByTable.values().stream().mapToInt(List::size).sum() - closedNames.size();
                    return List.of(StatementResults.createMessage("site '" + statement.site() + "' is "
                            + formatState(unclosedCount == 0 ? StreamState.CLOSED : state) + "; streams: "
                            + (unclosedCount == 0 ? closedNames.size() : unclosedCount)));
                });
    }

    CompletableFuture<List<StatementResult>> forceRecovery(
            Statement.ForceRecovery statement, CatalogSnapshot snapshot) {
        getStreamTable(statement.table(), statement.position(), snapshot);
        return locateFailure(List.of(statement), streams.forceRecovery(statement.table(), statement.region()))
                .thenApply(node -> List.of(StatementResults.createMessage("the copy of table '" + statement.table()
                        + "' on " + node + " now counts as complete for region " + statement.region())));
    }

    private static TableEntry getStreamTable(String name, Position position, CatalogSnapshot snapshot) {
        TableEntry table = position.locateErrors(() -> snapshot.get(TableEntry.KIND, name));
        if (table.definition().reference()) {
            throw position.createError("'" + name + "' is a reference table, which has no streams");
        }
        return table;
    }

    private static String resolveRegion(
            Statement.CreateStream statement, List<String> regions, Map<String, String> regionsBySite) {
        String region = statement.region();
        if (region == null && !statement.site().isEmpty()) {
            region = regionsBySite.get(statement.site());
        }
        if (region == null && regions.size() == 1) {
            return regions.getFirst();
        }
        if (region == null || !regions.contains(region)) {
            throw statement
                    .position()
                    .createError((region == null ? "option region is required" : "there is no region '" + region + "'")
                            + "; the regions are " + String.join(", ", regions));
        }
        return region;
    }

    private static @Nullable Long resolveStart(StartOption start) {
        return switch (start) {
            case StartOption.Earliest() -> Timestamps.BEGINNING;
            case StartOption.Latest() -> null;
            case StartOption.At(long timestamp) -> timestamp;
        };
    }

    private static StreamState convertAction(Statement.StreamAction action) {
        return switch (action) {
            case PAUSE -> StreamState.PAUSED;
            case RESUME -> StreamState.ACTIVE;
            case CLOSE -> StreamState.CLOSED;
            case ABANDON_HOLES -> throw new IllegalArgumentException(action + " changes no state");
        };
    }

    private static StatementResult describeAbandonedSpans(String subject, List<Span> spans) {
        if (spans.isEmpty()) {
            return StatementResults.createMessage(subject + " has no hole");
        }
        return StatementResults.createMessage("abandoned " + spans.size() + (spans.size() == 1 ? " hole" : " holes")
                + " of " + subject
                + " between "
                + Timestamps.format(spans.stream().mapToLong(Span::from).min().orElseThrow())
                + " and "
                + Timestamps.format(spans.stream().mapToLong(Span::to).max().orElseThrow()));
    }

    private static String formatState(StreamState state) {
        return state.name().toLowerCase(Locale.ROOT);
    }

    private static <T> CompletableFuture<T> locateFailure(
            List<? extends Statement> statements, CompletableFuture<T> future) {
        String location = statements.size() == 1
                ? statements.getFirst().position().toString()
                : "the statements of lines " + statements.getFirst().position().line() + " to "
                        + statements.getLast().position().line();
        return Futures.prefixError(future, location);
    }
}
