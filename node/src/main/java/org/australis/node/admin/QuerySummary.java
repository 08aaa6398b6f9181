package org.australis.node.admin;

import java.util.Comparator;
import java.util.List;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.dataflow.step.ScanErrors;
import org.australis.protocol.admin.Blocker;
import org.australis.protocol.admin.ClusterStatus;
import org.australis.protocol.admin.ClusterStatus.FragmentStatus;
import org.australis.protocol.admin.ClusterStatus.QueryStatus;
import org.australis.protocol.feed.FeedState;
import org.australis.protocol.feed.MissingInput;

/** Derives the status of a query from the output replicas of all of its versions. */
final class QuerySummary {
    /** The most advanced output replica of one version. */
    private record Output(
            QueryEntry version, FeedState state, long stableFrontier, long liveFrontier, List<MissingInput> missing) {
        /** Returns whether the replica cannot deliver its stable output, so that subscribers take that from another one. */
        boolean awaitsOwnDisk() {
            return missing.stream()
                    .anyMatch(input -> input.cause() == MissingInput.Cause.UNCOMMITTED
                            && input.equals(MissingInput.ofFragment(
                                    input.cause(),
                                    version.name(),
                                    version.stages().size() - 1,
                                    0,
                                    input.since())));
        }
    }

    private QuerySummary() {}

    /** {@code versions} is oldest first, and {@code fragments} and {@code fallbackHeads} may include those of other queries. */
    static QueryStatus summarizeQuery(
            List<QueryEntry> versions,
            List<FragmentStatus> fragments,
            List<ClusterStatus.FallbackStatus> fallbackHeads,
            RecordFrontier frontier,
            List<ScanErrors> scanErrors,
            BlockerDiagnosis diagnosis,
            String planProblem) {
        QueryEntry query = versions.getLast();

        List<Output> outputs = listDueOutputs(versions, fragments, frontier.time());
        return new QueryStatus(
                query.name(),
                combineStates(outputs),
                query.dropped(),
                query.maxDelayNanos(),
                frontier.time(),
                frontier.isKnown(),
                frontier.failure(),
                outputs.getLast().liveFrontier(),
                outputs.stream()
                        .flatMap(output -> output.missing().stream())
                        .distinct()
                        .toList(),
                outputs.stream()
                        .flatMap(output ->
                                diagnosis
                                        .listBlockers(output.version(), output.missing(), output.liveFrontier())
                                        .stream())
                        // The stopped replicas of a dropped query recover nothing.
                        .filter(blocker -> !query.dropped() || blocker.cause() != Blocker.Cause.RECOVERY)
                        .distinct()
                        .toList(),
                query.stages().stream()
                        .map(stage -> new ClusterStatus.StageStatus(stage.deadlineNanos(), stage.replicasByPartition()))
                        .toList(),
                listFragments(query, fragments),
                fallbackHeads.stream()
                        .filter(head -> versions.stream().anyMatch(version -> version.id() == head.queryId()))
                        .sorted(Comparator.comparing(ClusterStatus.FallbackStatus::node))
                        .toList(),
                ScanErrors.countErrors(scanErrors, query.id()),
                planProblem);
    }

    /** Returns the outputs from the version at {@code stableFrontier} to the one at the live edge. Later ones wait for their boundary. */
    private static List<Output> listDueOutputs(
            List<QueryEntry> versions, List<FragmentStatus> fragments, long stableFrontier) {
        List<Output> outputs = versions.stream()
                .filter(version -> version.span().to()
                                > Math.max(stableFrontier, version.span().from())
                        || version.id() == versions.getLast().id())
                .map(version -> findOutput(version, fragments))
                .toList();
        int lastIndex = outputs.size() - 1;
        while (lastIndex > 0 && !hasBegun(outputs.get(lastIndex), outputs.get(lastIndex - 1))) {
            lastIndex--;
        }
        return outputs.subList(0, lastIndex + 1);
    }

    private static boolean hasBegun(Output output, Output predecessor) {
        return output.liveFrontier() > output.version().computeRecordStart()
                || (predecessor.liveFrontier() >= predecessor.version().span().to()
                        && predecessor.liveFrontier() > predecessor.version().computeRecordStart());
    }

    /** Output that follows an unfinished version is not part of the stable record yet. */
    private static FeedState combineStates(List<Output> outputs) {
        if (outputs.size() == 1 || outputs.getLast().state() != FeedState.STABLE) {
            return outputs.getLast().state();
        }
        return outputs.getFirst().state() == FeedState.STALLED
                ? FeedState.TENTATIVE
                : outputs.getFirst().state();
    }

    private static Output findOutput(QueryEntry version, List<FragmentStatus> fragments) {
        int stage = version.stages().size() - 1;
        return listFragments(version, fragments).stream()
                .filter(fragment -> fragment.stage() == stage)
                .map(fragment -> new Output(
                        version,
                        fragment.state(),
                        fragment.stableFrontier(),
                        fragment.liveFrontier(),
                        fragment.missing()))
                .max(Comparator.comparing((Output output) -> output.state() != FeedState.STALLED)
                        .thenComparing(output -> !output.awaitsOwnDisk())
                        .thenComparingLong(Output::stableFrontier)
                        .thenComparingLong(Output::liveFrontier))
                .orElseGet(() -> new Output(
                        version,
                        FeedState.STALLED,
                        version.start(),
                        version.start(),
                        List.of(MissingInput.ofFragment(
                                MissingInput.Cause.ABSENT, version.name(), stage, 0, version.start()))));
    }

    private static List<FragmentStatus> listFragments(QueryEntry version, List<FragmentStatus> fragments) {
        return fragments.stream()
                .filter(fragment -> fragment.queryId() == version.id())
                .sorted(Comparator.comparingInt(FragmentStatus::stage)
                        .thenComparingInt(FragmentStatus::partition)
                        .thenComparing(FragmentStatus::node))
                .toList();
    }
}
