package org.australis.node.admin;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.ReplicatedCatalog;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.metadata.VersionSpan;
import org.australis.core.AustralisException;
import org.australis.core.io.Futures;
import org.australis.core.time.Timestamps;
import org.australis.sql.statement.Statement;
import org.australis.transport.Endpoint;
import org.jspecify.annotations.Nullable;

/**
 * Runs consecutive CREATE OR REPLACE VIEW statements as one change, so that a column can change in a view and in those that read it.
 * The same draft replaces every query whose plan changes. The readers of a view get one boundary, which is the earliest that suits all.
 */
final class ViewReplacer {
    /**
     * A query whose plan changes, with the result of {@link QueryCreator#planReplacement}.
     *
     * @param minBoundary that of the latest version if {@code statement} is the stored one, so that scheduled SQL does not start early
     */
    private record Replacement(
            ViewEditor.Reader reader, Statement.CreateQuery statement, QueryEntry candidate, long minBoundary) {}

    private final Endpoint endpoint;
    private final ReplicatedCatalog catalog;
    private final CatalogDraft draft;
    private final QueryCreator creator;
    private final Redeployment redeployment;
    private final List<Statement.CreateView> views;
    private final Map<String, Statement.CreateQuery> laterStatementsByName = new HashMap<>();

    private final List<String> messages = new ArrayList<>();
    private final Map<String, Statement.CreateView> changedViewsByName = new LinkedHashMap<>();
    private final List<ViewEditor.Reader> failedReaders = new ArrayList<>();

    /** {@code statements} begin with the replacement of a view. A later replacement of a reader among them supplies its new SQL. */
    ViewReplacer(
            Endpoint endpoint,
            ReplicatedCatalog catalog,
            CatalogDraft draft,
            Set<String> unreachableNodes,
            List<Statement> statements) {
        this.endpoint = endpoint;
        this.catalog = catalog;
        this.draft = draft;
        creator = new QueryCreator(draft, endpoint.config(), unreachableNodes);
        redeployment = new Redeployment(draft, endpoint.config());
        List<Statement> replacements =
                statements.stream().takeWhile(SchemaStatements::isReplacement).toList();
        views = replacements.stream()
                .takeWhile(Statement.CreateView.class::isInstance)
                .map(Statement.CreateView.class::cast)
                .toList();
        for (Statement statement : replacements) {
            if (statement instanceof Statement.CreateQuery query
                    && query.options().boundary().isEmpty()) {
                laterStatementsByName.putIfAbsent(query.name(), query);
            }
        }
    }

    /** Returns one message for each of the leading replacements of views. */
    CompletableFuture<List<String>> replaceViews() {
        return endpoint.scheduler().offload(this::putViews).thenCompose(replacements -> {
            if (replacements.isEmpty()) {
                return CompletableFuture.completedFuture(describeViews(Map.of()));
            }
            List<QueryEntry> fencedVersions = replacements.stream()
                    .flatMap(replacement ->
                            QueryReplacer.listFencedVersions(
                                    draft.getSnapshot(), replacement.reader().query())
                                    .stream())
                    .toList();
            return Futures.prefixError(
                    QueryFence.editAtFence(
                            endpoint,
                            catalog,
                            draft,
                            fencedVersions,
                            fence -> describeViews(putVersions(replacements, fence))),
                    views.getFirst().position().toString());
        });
    }

    private List<Replacement> putViews() {
        ViewEditor editor = new ViewEditor(draft);
        ViewEditor earlierEditor = new ViewEditor(draft.createPreview());
        for (Statement.CreateView view : views) {
            String message = redeployment.tryKeepObject(view);
            if (message == null) {
                boolean exists = draft.findViewText(view.name()) != null;
                editor.putView(view);
                message = (exists ? "replaced view " : "created view ") + view.name();
                if (exists) {
                    changedViewsByName.put(view.name(), view);
                }
            }
            messages.add(message);
        }
        changedViewsByName.forEach((name, view) -> view.position().locateErrors(() -> {
            editor.rebindViews(name);
            return name;
        }));
        List<Replacement> replacements = new ArrayList<>();
        for (ViewEditor.Reader reader : earlierEditor.listReaders(changedViewsByName.keySet())) {
            Replacement replacement = planReplacement(reader);
            if (replacement != null) {
                requireBoundaryAfterRestore(reader);
                replacements.add(replacement);
            }
        }
        return replacements;
    }

    /** Returns null if the query keeps its version. A failed one does, since only its own replacement can continue its record. */
    private @Nullable Replacement planReplacement(ViewEditor.Reader reader) {
        QueryEntry query = reader.query();
        if (Redeployment.hasFailedProducer(draft.getSnapshot(), query)) {
            failedReaders.add(reader);
            return null;
        }
        Statement.CreateQuery later = laterStatementsByName.get(query.name());
        if (later != null) {
            try {
                return redeployment.isUnchanged(later, query)
                        ? null
                        : new Replacement(reader, later, creator.planReplacement(later, query), Timestamps.BEGINNING);
            } catch (AustralisException _) {
                // The later statement may need a view that follows. Otherwise it fails in its turn.
            }
        }
        Statement.CreateQuery stored = StoredDefinitions.parseQuery(query, draft.getSnapshot());
        try {
            return redeployment.isUnchanged(stored, query)
                    ? null
                    : new Replacement(
                            reader,
                            stored,
                            creator.planReplacement(stored, query).withDefinition(query.sql(), query.settings()),
                            query.span().from());
        } catch (AustralisException error) {
            Statement.CreateView view = getFirstView(reader);
            throw view.position()
                    .createError(
                            AustralisException.Code.CONFLICT,
                            "query '" + query.name() + "' reads view '" + view.name() + "', and cannot follow it: "
                                    + error.getMessage());
        }
    }

    private void requireBoundaryAfterRestore(ViewEditor.Reader reader) {
        if (findRequestedBoundary(reader).isEmpty()) {
            QueryReplacer.requireNoRestoreHold(draft.getSnapshot(), getFirstView(reader), reader.query());
        }
    }

    /** Returns the boundary of each replaced query. A query whose streams are all closed has ended, and keeps its version. */
    private Map<ViewEditor.Reader, Long> putVersions(List<Replacement> replacements, QueryFence fence) {
        CatalogSnapshot snapshot = draft.getSnapshot();
        List<Replacement> unfinished = replacements.stream()
                .filter(replacement -> !QueryReplacer.hasOnlyClosedStreams(
                        snapshot, replacement.reader().query(), fence))
                .toList();
        // A query without a stream has no output, and is replaced at its start.
        Map<String, Long> earliestBoundariesByName = new HashMap<>();
        List<ViewEditor.Reader> alignedReaders = new ArrayList<>();
        for (Replacement replacement : unfinished) {
            QueryEntry query = replacement.reader().query();
            if (!QueryFence.hasEmptyScan(snapshot, query)) {
                OptionalLong requested = findRequestedBoundary(replacement.reader());
                earliestBoundariesByName.put(
                        query.name(),
                        putVersion(
                                draft.createPreview(),
                                replacement,
                                fence,
                                Math.max(replacement.minBoundary(), requested.orElse(Timestamps.BEGINNING)),
                                requested.orElse(Timestamps.END)));
                alignedReaders.add(replacement.reader());
            }
        }
        Map<String, Long> boundariesByName = alignBoundaries(alignedReaders, earliestBoundariesByName);
        Map<ViewEditor.Reader, Long> boundariesByReader = new LinkedHashMap<>();
        for (Replacement replacement : unfinished) {
            ViewEditor.Reader reader = replacement.reader();
            Long boundary = boundariesByName.get(reader.query().name());
            boundariesByReader.put(
                    reader,
                    boundary == null
                            ? putVersion(draft, replacement, fence, Timestamps.BEGINNING, Timestamps.END)
                            : putVersion(
                                    draft,
                                    replacement,
                                    fence,
                                    boundary,
                                    findRequestedBoundary(reader).orElse(Timestamps.END)));
            draft.deleteFailures(reader.query());
        }
        return boundariesByReader;
    }

    /** Raises the boundaries of the queries until those that read the same view have the same one. */
    private static Map<String, Long> alignBoundaries(
            List<ViewEditor.Reader> readers, Map<String, Long> earliestBoundariesByName) {
        Map<String, Long> boundariesByName = new HashMap<>(earliestBoundariesByName);
        Map<String, Long> boundariesByView = new HashMap<>();
        for (Map<String, Long> previous = null; !boundariesByView.equals(previous); ) {
            previous = Map.copyOf(boundariesByView);
            for (ViewEditor.Reader reader : readers) {
                long boundary = reader.viewNames().stream()
                        .mapToLong(view -> boundariesByView.getOrDefault(view, Timestamps.BEGINNING))
                        .reduce(
                                Objects.requireNonNull(
                                        boundariesByName.get(reader.query().name())),
                                Math::max);
                boundariesByName.put(reader.query().name(), boundary);
                reader.viewNames().forEach(view -> boundariesByView.put(view, boundary));
            }
        }
        return boundariesByName;
    }

    private static long putVersion(
            CatalogDraft target, Replacement replacement, QueryFence fence, long minBoundary, long maxBoundary) {
        QueryEntry candidate = replacement.candidate();
        return QueryReplacer.replaceRunningVersion(
                target,
                replacement.statement(),
                replacement.reader().query(),
                candidate.withSpan(new VersionSpan("", candidate.span().inputFrom(), minBoundary, maxBoundary, false)),
                fence);
    }

    private OptionalLong findRequestedBoundary(ViewEditor.Reader reader) {
        return reader.viewNames().stream()
                .flatMapToLong(name -> getView(name).boundary().stream())
                .min();
    }

    private Statement.CreateView getFirstView(ViewEditor.Reader reader) {
        return getView(reader.viewNames().iterator().next());
    }

    private Statement.CreateView getView(String name) {
        return Objects.requireNonNull(changedViewsByName.get(name));
    }

    private List<String> describeViews(Map<ViewEditor.Reader, Long> boundariesByReader) {
        List<String> descriptions = new ArrayList<>();
        for (int index = 0; index < views.size(); index++) {
            String name = views.get(index).name();
            StringBuilder description = new StringBuilder(messages.get(index));
            boundariesByReader.entrySet().stream()
                    .filter(entry -> entry.getKey().viewNames().contains(name))
                    .collect(Collectors.groupingBy(
                            Map.Entry::getValue,
                            LinkedHashMap::new,
                            Collectors.mapping(entry -> entry.getKey().query().name(), Collectors.joining(", "))))
                    .forEach((boundary, names) ->
                            description.append("; replaced query " + names + " at " + Timestamps.format(boundary)));
            failedReaders.stream()
                    .filter(reader -> reader.viewNames().contains(name))
                    .forEach(reader -> description.append("; the failed query "
                            + reader.query().name() + " keeps the earlier definition until it is replaced"));
            descriptions.add(description.toString());
        }
        return descriptions;
    }
}
