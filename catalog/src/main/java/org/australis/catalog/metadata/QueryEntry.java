package org.australis.catalog.metadata;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.australis.catalog.CatalogKind;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.migration.QueryEntryMigration;
import org.australis.core.time.Timestamps;
import org.australis.engine.plan.QueryPlan;
import org.jspecify.annotations.Nullable;

/**
 * A placed query, stored under its name. {@code scans} and {@code stages} are parallel to those of the plan. A deadline
 * is the age of input at which a fragment stops waiting for its other input.
 *
 * @param id never reused
 * @param span the part of the record that this version of the query produces
 * @param repair null unless this entry is in no record, and only computes a span for the replicas of another version
 * @param referenceSwitches see {@link #listReferenceSwitches}
 */
public record QueryEntry(
        long id,
        String name,
        String sql,
        QueryPlan plan,
        List<Integer> keyColumns,
        long start,
        QuerySettings settings,
        VersionState state,
        List<ScanAssignment> scans,
        List<StageAssignment> stages,
        VersionSpan span,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Repair repair,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        Map<String, List<ReferenceSwitch>> referenceSwitches) {
    public static final CatalogKind<QueryEntry> KIND =
            new CatalogKind<>("query", QueryEntry.class, false, new QueryEntryMigration());

    public static final String REPAIR_MARKER = "@repair-";

    /**
     * Identifies the version whose replicas fetch the output of a repair.
     *
     * @param streams null unless that version {@link #lacksStreamCounts lacks stream counts}
     */
    public record Repair(long versionId, @Nullable RepairStreams streams) {}

    /**
     * The streams that a repair reads.
     *
     * @param streamCounts as in {@link VersionState.Ended}
     * @param isTrial whether the repair only tests these counts, so that no replica may copy its output
     */
    public record RepairStreams(List<Integer> streamCounts, boolean isTrial) {}

    /** Creates the first version of a query. */
    public QueryEntry(
            long id,
            String name,
            String sql,
            QueryPlan plan,
            List<Integer> keyColumns,
            long start,
            QuerySettings settings,
            List<ScanAssignment> scans,
            List<StageAssignment> stages) {
        this(
                id,
                name,
                sql,
                plan,
                keyColumns,
                start,
                settings,
                new VersionState.Running(),
                scans,
                stages,
                VersionSpan.UNLIMITED,
                null,
                Map.of());
    }

    public long maxDelayNanos() {
        return settings.maxDelayNanos();
    }

    public long retentionNanos() {
        return settings.retentionNanos();
    }

    /** Returns whether this version has been dropped or has ended, so that it only completes and serves its record. */
    public boolean dropped() {
        return !(state instanceof VersionState.Running);
    }

    public VersionState.@Nullable Draining findDrain() {
        return state instanceof VersionState.Draining drain ? drain : null;
    }

    public VersionState.@Nullable Ended findRecordEnd() {
        return state instanceof VersionState.Ended recordEnd ? recordEnd : null;
    }

    /** Returns whether this version has released its input, and it is not stored which streams existed then. */
    public boolean lacksStreamCounts() {
        return state instanceof VersionState.Ended recordEnd
                ? recordEnd.streamCounts().contains(0)
                : !holdsInput();
    }

    /** Returns whether the record of this dropped version ends where it had failed before the drop. */
    public boolean hasFailedBeforeDrop() {
        return (state instanceof VersionState.Draining drain && drain.endsAtFailure())
                || (state instanceof VersionState.Ended recordEnd && recordEnd.endsAtFailure());
    }

    /** Returns whether this version failed in its drain, before the time up to which it may have delivered output. */
    public boolean hasIncompleteDrain() {
        return state instanceof VersionState.Ended recordEnd && recordEnd.end() < recordEnd.maxEnd();
    }

    /** Returns this version in {@code snapshot}, also if it has been replaced since, or null if it has been deleted. */
    public @Nullable QueryEntry findCurrent(CatalogSnapshot snapshot) {
        return findVersion(snapshot, id);
    }

    /** Returns the version or repair of this query that has {@code versionId}. */
    @Nullable
    QueryEntry findVersion(CatalogSnapshot snapshot, long versionId) {
        String queryName = resolveQueryName();
        return Stream.of(name, queryName, queryName + "@" + versionId)
                .map(candidateName -> snapshot.find(KIND, candidateName))
                .filter(entry -> entry != null && entry.id == versionId)
                .findFirst()
                .or(() -> snapshot.list(KIND).stream()
                        .filter(entry -> entry.id == versionId)
                        .findFirst())
                .orElse(null);
    }

    /** Returns the replaced versions of this query, oldest first, and then this one. */
    public List<QueryEntry> listVersions(CatalogSnapshot snapshot) {
        List<QueryEntry> versions = new ArrayList<>();
        for (QueryEntry version = this; version != null; version = snapshot.find(KIND, version.span.predecessor())) {
            versions.addFirst(version);
        }
        return versions;
    }

    /** Returns this version with its output ending at {@code boundary}, under a name that no statement can create. */
    public QueryEntry markReplaced(long boundary) {
        return copyVersion(
                name + "@" + id,
                start,
                state,
                scans,
                stages,
                new VersionSpan(span.predecessor(), span.inputFrom(), span.from(), boundary, span.isRecomputed()));
    }

    public boolean isRepair() {
        return repair != null;
    }

    public @Nullable RepairStreams findRepairStreams() {
        return repair == null ? null : repair.streams();
    }

    public boolean isTrialRepair() {
        RepairStreams streams = findRepairStreams();
        return streams != null && streams.isTrial();
    }

    /** Returns whether this repair continues a failed version with other SQL. Nothing else can compute its span, so it is kept. */
    public boolean continuesFailedVersion() {
        return isRepair() && !span.isRecomputed();
    }

    /** Returns the entries that compute lost spans of this version's record. */
    public List<QueryEntry> listRepairs(CatalogSnapshot snapshot) {
        return snapshot.list(KIND, resolveQueryName() + REPAIR_MARKER).stream()
                .filter(entry -> entry.repair != null && entry.repair.versionId() == id)
                .toList();
    }

    /** Returns the repairs that continue this version, and have not reached the end of its span. */
    public List<QueryEntry> listUnfinishedContinuations(CatalogSnapshot snapshot) {
        return listRepairs(snapshot).stream()
                .filter(entry -> entry.continuesFailedVersion() && !entry.dropped())
                .toList();
    }

    /** Returns {@link #listVersions}, with each unfinished continuation instead of the version that it continues. */
    public List<QueryEntry> listProducers(CatalogSnapshot snapshot) {
        return listVersions(snapshot).stream()
                .map(version -> version.id == id || !version.dropped()
                        ? version
                        : version.listUnfinishedContinuations(snapshot).stream()
                                .findFirst()
                                .orElse(version))
                .toList();
    }

    /** Returns the name that statements use for the query of this version or repair. */
    public String resolveQueryName() {
        return resolveQueryName(name);
    }

    public static String resolveQueryName(String entryName) {
        int index = entryName.indexOf('@');
        return index < 0 ? entryName : entryName.substring(0, index);
    }

    /** Returns all versions and repairs of the query {@code queryName}, in the order of their names. */
    public static List<QueryEntry> listEntries(CatalogSnapshot snapshot, String queryName) {
        return Stream.concat(
                        Stream.ofNullable(snapshot.find(KIND, queryName)),
                        snapshot.list(KIND, queryName + "@").stream())
                .toList();
    }

    /** Returns a running repair of {@code version} that has the SQL, plan, start and placement of this entry. */
    public QueryEntry createRepair(
            long repairId, QueryEntry version, VersionSpan repairSpan, @Nullable RepairStreams streams) {
        return new QueryEntry(
                repairId,
                version.resolveQueryName() + REPAIR_MARKER + version.id + "-" + repairId,
                sql,
                plan,
                keyColumns,
                start,
                settings.withUnlimitedRetention(),
                new VersionState.Running(),
                scans,
                stages,
                repairSpan,
                new Repair(version.id, streams),
                referenceSwitches);
    }

    /** Returns an unlimited running version with {@code nextPlan}, and with the SQL, settings, start and placement of this one. */
    public QueryEntry createSuccessor(long successorId, QueryPlan nextPlan) {
        return new QueryEntry(
                successorId,
                name,
                sql,
                nextPlan,
                keyColumns,
                start,
                settings,
                new VersionState.Running(),
                scans,
                stages,
                VersionSpan.UNLIMITED,
                null,
                referenceSwitches);
    }

    /** Returns the time from which subscribers read the last stage. */
    public long computeRecordStart() {
        return Math.max(start, span.from());
    }

    /** Returns whether this version was replaced at or before its start, so that it has no output. */
    public boolean hasEmptySpan() {
        return span.to() <= computeRecordStart();
    }

    /** Returns the time at which the feed of a step begins. */
    public long computeInputStart(QueryPlan.StageInput step) {
        return Math.max(plan.computeInputStart(step, start), span.inputFrom());
    }

    /** Returns whether this version may still compute output. */
    public boolean holdsInput() {
        return state instanceof VersionState.Running || state instanceof VersionState.Draining;
    }

    /** After its drain, a dropped query keeps only its last stage, which holds the record. */
    public int findFirstHostedStage() {
        return holdsInput() ? 0 : stages.size() - 1;
    }

    public QueryEntry withScans(List<ScanAssignment> nextScans) {
        return copyVersion(name, start, state, nextScans, stages, span);
    }

    /** Returns this version with another text of its plan. */
    public QueryEntry withDefinition(String nextSql, QuerySettings nextSettings) {
        return new QueryEntry(
                id,
                name,
                nextSql,
                plan,
                keyColumns,
                start,
                nextSettings,
                state,
                scans,
                stages,
                span,
                repair,
                referenceSwitches);
    }

    /** Returns when this version joins which rows of a reference table, in ascending order. The first switch is at {@code Timestamps.BEGINNING}. */
    public List<ReferenceSwitch> listReferenceSwitches(String table) {
        return referenceSwitches.getOrDefault(table, List.of(new ReferenceSwitch(Timestamps.BEGINNING, 0)));
    }

    /** Returns this version with {@code added} instead of the switches that do not precede it. */
    public QueryEntry addReferenceSwitch(String table, ReferenceSwitch added) {
        Map<String, List<ReferenceSwitch>> nextSwitches = new TreeMap<>(referenceSwitches);
        nextSwitches.put(
                table,
                Stream.concat(
                                listReferenceSwitches(table).stream().filter(earlier -> earlier.from() < added.from()),
                                Stream.of(added))
                        .toList());
        return new QueryEntry(
                id, name, sql, plan, keyColumns, start, settings, state, scans, stages, span, repair, nextSwitches);
    }

    public QueryEntry withStages(List<StageAssignment> nextStages) {
        return copyVersion(name, start, state, scans, nextStages, span);
    }

    /** Returns this version with an equivalent plan that has the same scans, and with the placement of its stages. */
    public QueryEntry withPlacedPlan(QueryPlan nextPlan, List<StageAssignment> nextStages) {
        return new QueryEntry(
                id,
                name,
                sql,
                nextPlan,
                keyColumns,
                start,
                settings,
                state,
                scans,
                nextStages,
                span,
                repair,
                referenceSwitches);
    }

    public QueryEntry withStart(long nextStart) {
        return copyVersion(name, nextStart, state, scans, stages, span);
    }

    public QueryEntry withSpan(VersionSpan nextSpan) {
        return copyVersion(name, start, state, scans, stages, nextSpan);
    }

    /** Throws {@link IllegalStateException} unless the current state {@link VersionState#allowsTransition allows} {@code nextState}. */
    public QueryEntry withState(VersionState nextState) {
        if (!state.allowsTransition(nextState)) {
            throw new IllegalStateException("query " + name + " cannot change from " + state + " to " + nextState);
        }
        return copyVersion(name, start, nextState, scans, stages, span);
    }

    /** Returns the state in which the record ends at {@code end} or with the span, and has read the streams of {@code snapshot}. */
    public VersionState.Ended createRecordEnd(CatalogSnapshot snapshot, long end) {
        long spanEnd = Math.min(end, span.to());
        List<Integer> streamCounts = plan.scans().stream()
                .map(scan ->
                        snapshot.get(TableEntry.KIND, scan.table()).streams().size())
                .toList();
        return new VersionState.Ended(spanEnd, spanEnd, streamCounts, false);
    }

    private QueryEntry copyVersion(
            String nextName,
            long nextStart,
            VersionState nextState,
            List<ScanAssignment> nextScans,
            List<StageAssignment> nextStages,
            VersionSpan nextSpan) {
        return new QueryEntry(
                id,
                nextName,
                sql,
                plan,
                keyColumns,
                nextStart,
                settings,
                nextState,
                nextScans,
                nextStages,
                nextSpan,
                repair,
                referenceSwitches);
    }

    public List<String> listReplicas(int stage, int partition) {
        return stages.get(stage).replicasByPartition().get(partition);
    }

    /** Returns this query with other replicas for one fragment. */
    public QueryEntry replaceReplicas(int stage, int partition, List<String> replicas) {
        List<List<String>> replicasByPartition =
                new ArrayList<>(stages.get(stage).replicasByPartition());
        replicasByPartition.set(partition, replicas);
        List<StageAssignment> nextStages = new ArrayList<>(stages);
        nextStages.set(stage, stages.get(stage).withReplicas(replicasByPartition));
        return withStages(nextStages);
    }

    /** Returns the replicas of the last stage. */
    public List<String> listOutputNodes() {
        return listReplicas(stages.size() - 1, 0);
    }

    /**
     * A scan. It runs on one member of each partition that it reads, and on others while that one fails or lacks input.
     *
     * @param lastMembershipVersion the scan ignores streams of later versions. It is {@code Long.MAX_VALUE} until a fence
     *     finds that all of the scan's streams are closed.
     */
    public record ScanAssignment(long deadlineNanos, long lastMembershipVersion) {}

    /**
     * A stage.
     *
     * @param replicasByPartition the nodes of each fragment; replica i of every fragment belongs to chain i
     * @param formerNodes the nodes of all earlier assignments; null if a release up to 8c515bd9 placed the stage
     */
    public record StageAssignment(
            long deadlineNanos,
            List<List<String>> replicasByPartition,
            @Nullable List<String> formerNodes) {
        public StageAssignment(long deadlineNanos, List<List<String>> replicasByPartition) {
            this(deadlineNanos, replicasByPartition, List.of());
        }

        StageAssignment withReplicas(List<List<String>> nextReplicasByPartition) {
            return new StageAssignment(
                    deadlineNanos,
                    nextReplicasByPartition,
                    formerNodes == null
                            ? null
                            : Stream.concat(
                                            formerNodes.stream(),
                                            replicasByPartition.stream().flatMap(List::stream))
                                    .distinct()
                                    .toList());
        }
    }
}
