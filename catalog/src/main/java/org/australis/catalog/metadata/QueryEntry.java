package org.australis.catalog.metadata;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.australis.catalog.CatalogKind;
import org.australis.catalog.CatalogSnapshot;
import org.australis.engine.plan.QueryPlan;
import org.jspecify.annotations.Nullable;

/**
 * A placed query, stored under its name. {@code scans} and {@code stages} are parallel to those of the plan. A deadline
 * is the age of input at which a fragment stops waiting for its other input.
 *
 * @param id never reused
 * @param retentionNanos how much event time of the record to keep, or {@code Timestamps.END}
 * @param dropped whether the query has been dropped without PURGE, so that only its record is served
 * @param span the part of the record that this version of the query produces
 * @param repair null unless this entry is in no record, and only computes a span for the replicas of another version
 */
public record QueryEntry(
        long id,
        String name,
        String sql,
        QueryPlan plan,
        List<Integer> keyColumns,
        long start,
        long maxDelayNanos,
        long retentionNanos,
        boolean dropped,
        List<ScanAssignment> scans,
        List<StageAssignment> stages,
        VersionSpan span,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Repair repair) {
    public static final CatalogKind<QueryEntry> KIND = new CatalogKind<>("query", QueryEntry.class);

    private static final String REPAIR_MARKER = "@repair-";

    /** {@code versionId} is the version whose replicas fetch the output of a repair. */
    public record Repair(long versionId) {}

    public QueryEntry {
        // Catalog formats before 6 have the version only in the name.
        int markerIndex = name.indexOf(REPAIR_MARKER);
        if (repair == null && markerIndex >= 0) {
            repair = new Repair(Long.parseLong(name, markerIndex + REPAIR_MARKER.length(), name.lastIndexOf('-'), 10));
        }
    }

    /** Creates the first version of a query. */
    public QueryEntry(
            long id,
            String name,
            String sql,
            QueryPlan plan,
            List<Integer> keyColumns,
            long start,
            long maxDelayNanos,
            long retentionNanos,
            boolean dropped,
            List<ScanAssignment> scans,
            List<StageAssignment> stages) {
        this(
                id,
                name,
                sql,
                plan,
                keyColumns,
                start,
                maxDelayNanos,
                retentionNanos,
                dropped,
                scans,
                stages,
                VersionSpan.UNLIMITED,
                null);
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
        return new QueryEntry(
                id,
                name + "@" + id,
                sql,
                plan,
                keyColumns,
                start,
                maxDelayNanos,
                retentionNanos,
                dropped,
                scans,
                stages,
                new VersionSpan(span.predecessor(), span.inputFrom(), span.from(), boundary, span.isRecomputed()),
                repair);
    }

    public boolean isRepair() {
        return repair != null;
    }

    /** Returns whether this repair continues a failed version with other SQL. Nothing else can compute its span, so it is kept. */
    public boolean continuesFailedVersion() {
        return isRepair() && !span.isRecomputed();
    }

    /** Returns the entries that compute lost spans of this version's record. */
    public List<QueryEntry> listRepairs(CatalogSnapshot snapshot) {
        return snapshot.list(KIND).stream()
                .filter(entry -> entry.repair != null && entry.repair.versionId() == id)
                .toList();
    }

    /** Returns the repairs that continue this version, and have not reached the end of its span. */
    public List<QueryEntry> listUnfinishedContinuations(CatalogSnapshot snapshot) {
        return listRepairs(snapshot).stream()
                .filter(entry -> entry.continuesFailedVersion() && !entry.dropped)
                .toList();
    }

    /** Returns {@link #listVersions}, with each unfinished continuation instead of the version that it continues. */
    public List<QueryEntry> listProducers(CatalogSnapshot snapshot) {
        return listVersions(snapshot).stream()
                .map(version -> version.id == id || !version.dropped
                        ? version
                        : version.listUnfinishedContinuations(snapshot).stream()
                                .findFirst()
                                .orElse(version))
                .toList();
    }

    /** Returns the name that statements use for the query of this version or repair. */
    public String resolveQueryName() {
        return name.replaceFirst("@.*", "");
    }

    public String formatRepairName(long repairId) {
        return resolveQueryName() + REPAIR_MARKER + id + "-" + repairId;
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
    public boolean holdsInput(CatalogSnapshot snapshot) {
        return !dropped || DrainEntry.find(snapshot, this) != null;
    }

    /** After its drain, a dropped query keeps only its last stage, which holds the record. */
    public int findFirstHostedStage(CatalogSnapshot snapshot) {
        return holdsInput(snapshot) ? 0 : stages.size() - 1;
    }

    public QueryEntry withScans(List<ScanAssignment> nextScans) {
        return new QueryEntry(
                id,
                name,
                sql,
                plan,
                keyColumns,
                start,
                maxDelayNanos,
                retentionNanos,
                dropped,
                nextScans,
                stages,
                span,
                repair);
    }

    public record Shim(org.australis.engine.plan.FallbackMode fallback) {}

    public Shim settings() {
        return new Shim(org.australis.engine.plan.FallbackMode.SPLIT);
    }

    public QueryEntry withPlacedPlan(QueryPlan p, List<StageAssignment> s) {
        return new QueryEntry(
                id, name, sql, p, keyColumns, start, maxDelayNanos, retentionNanos, dropped, scans, s, span, repair);
    }

    public QueryEntry withStart(long newStart) {
        return new QueryEntry(
                id,
                name,
                sql,
                plan,
                keyColumns,
                newStart,
                maxDelayNanos,
                retentionNanos,
                dropped,
                scans,
                stages,
                span,
                repair);
    }

    public QueryEntry withSpan(VersionSpan newSpan) {
        return new QueryEntry(
                id,
                name,
                sql,
                plan,
                keyColumns,
                start,
                maxDelayNanos,
                retentionNanos,
                dropped,
                scans,
                stages,
                newSpan,
                repair);
    }

    public QueryEntry markDropped() {
        return new QueryEntry(
                id,
                name,
                sql,
                plan,
                keyColumns,
                start,
                maxDelayNanos,
                retentionNanos,
                true,
                scans,
                stages,
                span,
                repair);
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
        return new QueryEntry(
                id,
                name,
                sql,
                plan,
                keyColumns,
                start,
                maxDelayNanos,
                retentionNanos,
                dropped,
                scans,
                nextStages,
                span,
                repair);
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
