package org.australis.engine.plan;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.stream.Stream;
import org.australis.core.schema.Schema;
import org.australis.core.time.Timestamps;
import org.jspecify.annotations.Nullable;

/**
 * A query as a graph of scans and stages, independent of any cluster. Each scan and each stage but the last has exactly
 * one consuming port, so the graph is a tree. Stages are in topological order. There is at least one, and the last one
 * produces the result and is not partitioned.
 *
 * @param schema the result's columns, with the user's names
 * @param referenceTables the reference tables that any fragment reads
 * @param startLookback how far before the query's start input can affect the result, versions apart. It is finite, because a session
 *     that began before the start is omitted.
 * @param startDuration how long after the query's start the result can differ from that of an earlier start. A session or a partition that
 *     spans the start can differ for longer. It affects no row, and earlier releases stored none.
 * @param stateTtl the option state_ttl, which is {@code Timestamps.END} if it is unlimited, and null if it was not given
 * @param upsertLog null unless the query is a materialized view
 */
public record QueryPlan(
        Schema schema,
        List<Scan> scans,
        List<Stage> stages,
        List<String> referenceTables,
        long startLookback,
        long startDuration,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long stateTtl,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable UpsertLog upsertLog) {
    public QueryPlan(
            Schema schema,
            List<Scan> scans,
            List<Stage> stages,
            List<String> referenceTables,
            long startLookback,
            long startDuration) {
        this(schema, scans, stages, referenceTables, startLookback, startDuration, null, null);
    }

    /**
     * Returns the time at which a step's input and output begin. A consumer that begins earlier gets no rows from it until
     * then. Only the output from {@code queryStart} on is the result.
     */
    public long computeInputStart(StageInput step, long queryStart) {
        boolean hasVersions = step.scan()
                ? stages.stream()
                        .anyMatch(
                                stage -> streamVersionScans(stage, stage.root()).anyMatch(step::equals))
                : readsVersions(step);
        return hasVersions ? Timestamps.BEGINNING : Timestamps.subtract(queryStart, startLookback);
    }

    /** Returns a time from which the input of a scan suffices for the result of a running query from {@code outputFrom} on. */
    public long computeHistoryStart(int scan, long outputFrom) {
        // A start needs no input of the windows that it omits. Only startDuration covers them, which an earlier plan
        // lacks.
        boolean isDurationUnknown = startDuration == 0
                && Stream.<Step>concat(scans.stream(), stages.stream()).anyMatch(step -> hasWindow(step.root()));
        return hasStartDependentState() || isDurationUnknown
                ? Timestamps.BEGINNING
                : computeInputStart(new StageInput(true, scan), Timestamps.subtract(outputFrom, startDuration));
    }

    private static boolean hasWindow(PlanNode node) {
        return node instanceof PlanNode.WindowAssign
                || node instanceof PlanNode.WindowAggregate
                || node.inputs().stream().anyMatch(QueryPlan::hasWindow);
    }

    /** Returns a time after every result of the input rows before {@code rowsEnd}. */
    public long computeResultEnd(long rowsEnd) {
        return Timestamps.add(rowsEnd, startDuration);
    }

    /** Returns whether a step is a stage with a {@link PlanNode.TemporalJoin}, or a scan that only right sides of such joins read. */
    public boolean readsVersions(StageInput step) {
        if (!step.scan()) {
            Stage stage = stages.get(step.index());
            return streamVersionScans(stage, stage.root()).findAny().isPresent();
        }
        return stages.stream().anyMatch(stage -> {
            long versionPathCount =
                    streamVersionScans(stage, stage.root()).filter(step::equals).count();
            return versionPathCount > 0
                    && versionPathCount
                            == Forks.countPaths(stage.root())
                                    .getOrDefault(stage.inputs().indexOf(step), 0);
        });
    }

    /** Returns whether the result can differ from that of an earlier start for longer than {@code startDuration}. */
    public boolean hasStartDependentState() {
        return stages.stream().anyMatch(stage -> hasStartDependentState(stage.root()));
    }

    private static boolean hasStartDependentState(PlanNode node) {
        return node.properties().history() == NodeProperties.History.SINCE_START
                || node.inputs().stream().anyMatch(QueryPlan::hasStartDependentState);
    }

    private static Stream<StageInput> streamVersionScans(Stage stage, PlanNode node) {
        Stream<StageInput> nested = node.inputs().stream().flatMap(input -> streamVersionScans(stage, input));
        return node instanceof PlanNode.TemporalJoin join
                ? Stream.concat(nested, Stream.of(stage.inputs().get(((PlanNode.Input) join.right()).port())))
                : nested;
    }

    /** What scans and stages have in common. */
    public sealed interface Step {
        PlanNode root();

        /**
         * Returns how far back in result time input can affect output, or {@code Timestamps.END} if that is unbounded. A
         * pipeline that starts empty at {@code T - lookback} emits the right rows from T on.
         */
        long lookback();

        /** Returns the output columns whose hash selects the partition of the consuming stage. */
        List<Integer> outputKeys();
    }

    /**
     * The part of a query that runs beside each ingest partition of a table. Port 0 of {@code root} gets whole rows,
     * possibly also those of pruned streams. The lookback is finite.
     *
     * @param streamPredicate a necessary condition on the table's stream and site columns, or null to read every stream
     */
    public record Scan(
            String table, @Nullable Expression streamPredicate, PlanNode root, long lookback, List<Integer> outputKeys)
            implements Step {
        public Schema findTableSchema() {
            PlanNode leaf = root;
            while (!leaf.inputs().isEmpty()) {
                leaf = leaf.inputs().getFirst();
            }
            return leaf.schema();
        }
    }

    /**
     * A part of a query that runs as {@code partitionCount} fragments.
     *
     * @param inputs the producer of each port of {@code root}
     */
    public record Stage(
            List<StageInput> inputs, PlanNode root, int partitionCount, long lookback, List<Integer> outputKeys)
            implements Step {}

    /** Refers to {@code scans[index]} or {@code stages[index]}. */
    public record StageInput(boolean scan, int index) {}
}
