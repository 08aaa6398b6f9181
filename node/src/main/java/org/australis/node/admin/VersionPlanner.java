package org.australis.node.admin;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.metadata.DisplacementEntry;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.metadata.QueryIdentityEntry;
import org.australis.catalog.metadata.ReplacementEntry;
import org.australis.catalog.metadata.VersionSpan;
import org.australis.core.AustralisException;
import org.australis.core.schema.Field;
import org.australis.core.schema.Schema;
import org.australis.core.time.Timestamps;
import org.australis.engine.plan.QueryPlan;
import org.australis.sql.statement.QueryOptions;

/** Chooses where a query's new version takes over, and how far back it reads so that no window is cut at the boundary. */
final class VersionPlanner {
    private VersionPlanner() {}

    /**
     * Ends {@code oldVersion} in the draft, and continues it with the plan and placement of {@code candidate}.
     *
     * @param candidate its start is the earliest that the retained input and the statement allow, and its span has the requested start and the range of allowed boundaries
     * @param minBoundary the old version has no stable output after it, or the new version has the same
     * @return the boundary
     */
    static long putVersions(CatalogDraft draft, QueryEntry oldVersion, QueryEntry candidate, long minBoundary) {
        QueryPlan plan = candidate.plan();
        long boundary = Math.max(minBoundary, computeEarliestBoundary(draft.getSnapshot(), oldVersion, candidate));
        long requestedBoundary = candidate.span().to();
        if (boundary > requestedBoundary) {
            throw new AustralisException(
                    AustralisException.Code.CONFLICT,
                    "query " + oldVersion.name() + " cannot be replaced at " + Timestamps.format(requestedBoundary)
                            + "; the earliest boundary is " + Timestamps.format(boundary));
        }
        long start = computeStart(draft.getSnapshot(), oldVersion, candidate);
        long inputFrom = computeInputFrom(plan, boundary);
        draft.putEntry(
                QueryIdentityEntry.KIND,
                oldVersion.name(),
                QueryIdentityEntry.resolveIdentity(draft.getSnapshot(), oldVersion));
        QueryEntry replaced = oldVersion.markReplaced(boundary);
        draft.putEntry(QueryEntry.KIND, replaced.name(), replaced);
        draft.putEntry(
                QueryEntry.KIND,
                candidate.name(),
                candidate
                        .withStart(start)
                        .withSpan(new VersionSpan(
                                replaced.name(),
                                inputFrom,
                                boundary,
                                Timestamps.END,
                                candidate.span().isRecomputed())));
        // A recomputation runs the stored plan, which is checked again if it may be outdated.
        if (!candidate.span().isRecomputed() || draft.isPlanCurrent(oldVersion)) {
            draft.markPlanCurrent(candidate);
        }
        renameReferences(draft, replaced);
        return boundary;
    }

    /**
     * Ends {@code failed} at {@code recordEnd}, and fills the rest of its span by a repair with the plan of {@code candidate}.
     *
     * @param failed the replaced {@code version}, or an earlier continuation of it
     */
    static void putContinuation(
            CatalogDraft draft, QueryEntry version, QueryEntry failed, QueryEntry candidate, long recordEnd) {
        QueryPlan plan = candidate.plan();
        VersionSpan span = failed.span();
        // The version keeps its span, since its replicas copy the continuation and serve it to subscribers.
        QueryEntry ended = failed.isRepair()
                ? failed.withSpan(
                        new VersionSpan("", span.inputFrom(), span.from(), Math.min(recordEnd, span.to()), false))
                : failed;
        draft.putState(ended, ended.createRecordEnd(draft.getSnapshot(), Timestamps.END));
        long from = Math.max(recordEnd, computeEarliestBoundary(draft.getSnapshot(), version, candidate));
        if (from >= span.to()) {
            return;
        }
        QueryEntry continuation = candidate
                .withStart(computeStart(draft.getSnapshot(), version, candidate))
                .createRepair(
                        draft.allocateQueryId(),
                        version,
                        new VersionSpan("", computeInputFrom(plan, from), from, span.to(), false),
                        null);
        draft.putCompanionEntry(QueryEntry.KIND, continuation.name(), continuation);
    }

    private static long computeStart(CatalogSnapshot snapshot, QueryEntry oldVersion, QueryEntry candidate) {
        long queryStart = resolveQueryStart(snapshot, oldVersion, candidate);
        if (!hasUnboundedLookback(candidate.plan())) {
            return queryStart;
        }
        // Only a requested start lets a version read earlier input than its predecessor.
        long requestedStart = candidate.span().inputFrom();
        long minStart = requestedStart == Timestamps.BEGINNING
                ? oldVersion.start()
                : Math.min(oldVersion.start(), Math.max(queryStart, requestedStart));
        return Math.max(minStart, candidate.start());
    }

    /** Returns the time before which the successor's windows may be omitted. A recomputation must repeat the output of {@code oldVersion}. */
    private static long resolveQueryStart(CatalogSnapshot snapshot, QueryEntry oldVersion, QueryEntry candidate) {
        return candidate.span().isRecomputed()
                ? oldVersion.start()
                : QueryIdentityEntry.resolveStart(snapshot, oldVersion);
    }

    /** Returns the earliest time at which {@code candidate} can take over. Its start is the earliest that its input allows. */
    static long computeEarliestBoundary(CatalogSnapshot snapshot, QueryEntry oldVersion, QueryEntry candidate) {
        long earliestStart = Math.max(candidate.start(), computeStart(snapshot, oldVersion, candidate));
        return Math.max(
                candidate.span().from(),
                computeEarliestBoundary(
                        resolveQueryStart(snapshot, oldVersion, candidate), candidate.plan(), earliestStart));
    }

    /** Returns the earliest time from which {@code plan} has every window after {@code queryStart}, if its input allows {@code earliestStart}. */
    static long computeEarliestBoundary(long queryStart, QueryPlan plan, long earliestStart) {
        if (earliestStart <= queryStart) {
            return queryStart;
        }
        if (hasUnboundedLookback(plan)) {
            // The new version starts at earliestStart, and so omits the windows that begin before it.
            return Timestamps.add(earliestStart, plan.startDuration());
        }
        // The old version continues until every open window lies within the input that the new one can read.
        return Math.max(
                earliestStart,
                Timestamps.add(Timestamps.subtract(earliestStart, plan.startLookback()), computeLookback(plan)));
    }

    /** Returns the {@link VersionSpan#inputFrom} of a version whose output begins at {@code boundary}. */
    static long computeInputFrom(QueryPlan plan, long boundary) {
        return hasUnboundedLookback(plan) ? Timestamps.BEGINNING : Timestamps.subtract(boundary, computeLookback(plan));
    }

    static boolean hasUnboundedLookback(QueryPlan plan) {
        return computeLookback(plan) == Timestamps.END;
    }

    static long computeLookback(QueryPlan plan) {
        return computeLookback(
                plan, new QueryPlan.StageInput(false, plan.stages().size() - 1));
    }

    /** Returns the key of a successor of {@code oldVersion}. A default key keeps its columns when others are appended, so that alerts keep their ids. */
    static List<Integer> resolveKeyColumns(QueryEntry oldVersion, QueryOptions options, Schema schema) {
        Map<String, String> oldOptions = oldVersion.settings().declaredOptions();
        boolean hadDefaultKey = oldOptions != null
                ? !oldOptions.containsKey("key")
                : oldVersion
                        .keyColumns()
                        .equals(IntStream.range(0, oldVersion.plan().schema().size())
                                .boxed()
                                .toList());
        return hadDefaultKey && options.keyTerms().isEmpty()
                ? oldVersion.keyColumns()
                : options.resolveKeyColumns(schema);
    }

    /** Throws INVALID unless a subscriber of {@code oldVersion} can read the rows of {@code candidate}. */
    static void requireCompatibleResult(QueryEntry oldVersion, QueryEntry candidate) {
        if (oldVersion.plan().upsertLog() != null || candidate.plan().upsertLog() != null) {
            throw AustralisException.invalid(
                    "a materialized view can neither be changed nor replace a query, since the rows of the old version would remain; drop "
                            + oldVersion.name() + " with PURGE and create it again, or use another name");
        }
        Schema expected = oldVersion.plan().schema();
        Schema actual = candidate.plan().schema();
        if (actual.size() < expected.size() || !acceptsRowsOf(expected, actual.selectPrefix(expected.size()))) {
            throw AustralisException.invalid(
                    "query " + oldVersion.name() + " has the columns " + formatColumns(expected)
                            + ", but its replacement has " + formatColumns(actual)
                            + "; it can only append columns, so match the others with AS, CAST or COALESCE, or create a query with another name");
        }
        if (!oldVersion.keyColumns().equals(candidate.keyColumns())) {
            throw AustralisException.invalid("query " + oldVersion.name() + " has the key "
                    + formatColumns(expected.select(oldVersion.keyColumns()))
                    + "; its replacement needs the same option key");
        }
    }

    static boolean acceptsRowsOf(Schema expected, Schema actual) {
        return expected.size() == actual.size()
                && IntStream.range(0, expected.size())
                        .allMatch(index -> acceptsValuesOf(expected.getField(index), actual.getField(index)));
    }

    private static boolean acceptsValuesOf(Field expected, Field actual) {
        return expected.equals(actual)
                || expected.equals(new Field(actual.name(), actual.type().withNullable(true)));
    }

    private static String formatColumns(Schema schema) {
        return schema.fields().stream()
                .map(field -> field.name() + " " + field.type() + (field.type().nullable() ? "" : " NOT NULL"))
                .collect(Collectors.joining(", ", "(", ")"));
    }

    /** Returns how far back the tables can affect a step's output, or {@code Timestamps.END}. */
    private static long computeLookback(QueryPlan plan, QueryPlan.StageInput step) {
        if (plan.readsVersions(step)) {
            return Timestamps.END;
        }
        if (step.scan()) {
            return plan.scans().get(step.index()).lookback();
        }
        QueryPlan.Stage stage = plan.stages().get(step.index());
        long inputLookback = stage.inputs().stream()
                .mapToLong(input -> computeLookback(plan, input))
                .max()
                .orElse(0);
        return stage.lookback() == Timestamps.END ? Timestamps.END : Timestamps.add(inputLookback, stage.lookback());
    }

    private static void renameReferences(CatalogDraft draft, QueryEntry replaced) {
        for (ReplacementEntry entry : draft.getSnapshot().list(ReplacementEntry.KIND)) {
            if (entry.queryId() == replaced.id()) {
                draft.putEntry(
                        ReplacementEntry.KIND,
                        entry.toName(),
                        new ReplacementEntry(
                                replaced.name(),
                                entry.queryId(),
                                entry.stage(),
                                entry.partition(),
                                entry.oldNode(),
                                entry.newNode(),
                                entry.move()));
            }
        }
        for (DisplacementEntry entry : draft.getSnapshot().list(DisplacementEntry.KIND)) {
            if (entry.queryId() == replaced.id()) {
                draft.putEntry(
                        DisplacementEntry.KIND,
                        entry.toName(),
                        new DisplacementEntry(
                                replaced.name(),
                                entry.queryId(),
                                entry.stage(),
                                entry.partition(),
                                entry.node(),
                                entry.homeRegion()));
            }
        }
    }
}
