package org.australis.simulation.lifecycle;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.australis.core.time.SpanSet;
import org.australis.core.time.Timestamps;
import org.australis.simulation.membership.QueryShape;

/**
 * Checks a delivered record against the acknowledged rows and the statements' replies. It reads no catalog. Where a timeout or an
 * overlap of statements leaves several outcomes possible, one of them must explain the whole record.
 */
final class RecordOracle {
    /**
     * The result of a version over one set of streams.
     *
     * @param sqlNumber that of the version, or of a later one whose SQL fills the rest of its span after a failure
     * @param requiresStop whether only a replaced or dropped version can have it
     * @param mayFail whether its SQL has input on which it can exceed the memory quota
     */
    private record Result(
            QueryVersion version,
            int sqlNumber,
            Map<Long, List<DeliveredRecord.Values>> rowsByTime,
            boolean requiresStop,
            boolean mayFail) {
        boolean continuesResult(Result failed) {
            return failed.mayFail && version.equals(failed.version) && sqlNumber > failed.sqlNumber;
        }
    }

    /** An explanation of the record so far: the index of its current result, and the numbers of all versions that it has used. */
    private record State(int resultIndex, Set<Integer> usedNumbers) {}

    private final List<QueryVersion> versions;
    private final List<Result> results = new ArrayList<>();
    private final SpanSet uncertainTimes = new SpanSet();
    private final boolean isDropped;

    /** {@code start} is that of the first version. {@code dropRequestTime} is when DROP was first sent, or {@code Timestamps.END}. */
    RecordOracle(List<QueryVersion> versions, List<? extends StreamHistory> streams, long start, long dropRequestTime) {
        this.versions = versions;
        for (QueryVersion version : versions) {
            long stopRequestTime = versions.stream()
                    .filter(other -> !other.equals(version) && other.replyTime() > version.requestTime())
                    .mapToLong(QueryVersion::requestTime)
                    .reduce(dropRequestTime, Math::min);
            for (QueryVersion source : versions) {
                if (source.equals(version)
                        || (mayFail(version, version, streams) && canFollowReplacement(version, source))) {
                    addResults(
                            version,
                            source,
                            streams.stream().filter(source.shape()::matches).toList(),
                            start,
                            stopRequestTime);
                }
            }
        }
        isDropped = dropRequestTime != Timestamps.END;
    }

    /** Throws a safety violation unless the record is a sequence of versions, each with its exact result. */
    void checkRecord(DeliveredRecord record) {
        NavigableSet<Long> times = new TreeSet<>(record.getRowsByTime().keySet());
        results.forEach(result -> times.addAll(result.rowsByTime().keySet()));
        times.removeIf(time -> !record.containsTime(time) || uncertainTimes.contains(time, time + 1));
        Set<State> states = Set.of(new State(-1, Set.of()));
        long previousTime = Timestamps.BEGINNING;
        for (long time : times) {
            List<DeliveredRecord.Values> actual = record.getRowsByTime().getOrDefault(time, List.of());
            Set<State> candidates = listSuccessors(states, previousTime, time);
            previousTime = time;
            states = candidates.stream()
                    .filter(state -> findRows(state, time).equals(actual))
                    .collect(Collectors.toSet());
            if (states.isEmpty()) {
                throw record.createViolation("has " + actual + " at " + Timestamps.format(time) + "; expected "
                        + candidates.stream()
                                .map(state -> findRows(state, time).toString())
                                .distinct()
                                .sorted()
                                .collect(Collectors.joining(" or ")));
            }
        }
        if (!isDropped
                && listSuccessors(states, previousTime, Timestamps.END).stream()
                        .allMatch(state -> results.get(state.resultIndex()).requiresStop())) {
            throw record.createViolation("has ignored a new stream in a version that was neither replaced nor dropped");
        }
    }

    private List<DeliveredRecord.Values> findRows(State state, long time) {
        return results.get(state.resultIndex()).rowsByTime().getOrDefault(time, List.of());
    }

    /** Each state keeps its result, or turns to a version that it has not used. */
    private Set<State> listSuccessors(Set<State> states, long previousTime, long time) {
        Set<State> successors = new HashSet<>();
        for (int index = 0; index < results.size(); index++) {
            QueryVersion version = results.get(index).version();
            if (!canProduce(version, time)) {
                continue;
            }
            for (State state : states) {
                Set<Integer> usedNumbers = new HashSet<>(state.usedNumbers());
                if (state.resultIndex() == index
                        || (usedNumbers.add(version.number())
                                ? canTakeOver(version, state, previousTime)
                                : results.get(index).continuesResult(results.get(state.resultIndex())))) {
                    successors.add(new State(index, usedNumbers));
                }
            }
        }
        return successors;
    }

    /** A confirmed version takes over at its boundary or never, and no version follows one whose statement came after its reply. */
    private boolean canTakeOver(QueryVersion version, State state, long previousTime) {
        return (!version.isConfirmed() || state.usedNumbers().isEmpty() || previousTime < version.boundary())
                && versions.stream()
                        .noneMatch(used -> state.usedNumbers().contains(used.number())
                                && version.replyTime() < used.requestTime());
    }

    /** Returns whether another statement can have replaced {@code version} before {@code source}. A direct successor fills no span. */
    private boolean canFollowReplacement(QueryVersion version, QueryVersion source) {
        return source.number() > version.number()
                && versions.stream()
                        .anyMatch(middle -> !middle.equals(version)
                                && !middle.equals(source)
                                && version.requestTime() < middle.replyTime()
                                && middle.requestTime() < source.replyTime());
    }

    /** Returns whether the SQL of {@code source} can fail in the span of {@code version}, which needs a burst of rows in one second. */
    private static boolean mayFail(QueryVersion version, QueryVersion source, List<? extends StreamHistory> streams) {
        return source.canFail()
                && streams.stream().filter(source.shape()::matches).anyMatch(stream -> {
                    List<Long> seconds = Stream.concat(
                                    stream.getAcknowledgedSeconds().stream(), stream.getUncertainSeconds().stream())
                            .filter(second -> !precedesStatement(second * Timestamps.SECOND, version))
                            .toList();
                    return Set.copyOf(seconds).size() < seconds.size();
                });
    }

    /** Returns whether the replies allow that {@code version} produces the record at {@code time}. */
    private boolean canProduce(QueryVersion version, long time) {
        return version.boundary() <= time
                && versions.stream()
                        .filter(QueryVersion::isConfirmed)
                        .noneMatch(other -> other.boundary() <= time
                                ? version.replyTime() < other.requestTime()
                                        || (version.isConfirmed() && precedesStatement(version.boundary(), other))
                                : other.replyTime() < version.requestTime() && precedesStatement(time, other));
    }

    /** A boundary can be one window ahead of its statement, and a later replacement can cancel the version before that. */
    private static boolean precedesStatement(long time, QueryVersion version) {
        return time < Timestamps.subtract(version.boundary(), QueryShape.WINDOW_SECONDS * Timestamps.SECOND);
    }

    /**
     * A version reads all matching streams, except those that were created after it had ended: after all others were closed, or after
     * {@code stopRequestTime}.
     */
    private void addResults(
            QueryVersion version,
            QueryVersion source,
            List<? extends StreamHistory> streams,
            long start,
            long stopRequestTime) {
        streams.stream()
                .flatMap(stream -> stream.getUncertainSeconds().stream())
                .forEach(second -> uncertainTimes.add(
                        second * Timestamps.SECOND, (second + QueryShape.WINDOW_SECONDS) * Timestamps.SECOND));
        Set<Result> distinctResults = new LinkedHashSet<>();
        for (int ignoredMask = 0; ignoredMask < 1 << streams.size(); ignoredMask++) {
            List<StreamHistory> read = new ArrayList<>();
            long latestEnd = Timestamps.END;
            for (int index = 0; index < streams.size(); index++) {
                if ((ignoredMask >> index & 1) == 0) {
                    read.add(streams.get(index));
                } else {
                    latestEnd = Math.min(latestEnd, streams.get(index).getConfirmationTime());
                }
            }
            long creationTime =
                    read.stream().mapToLong(StreamHistory::getRequestTime).reduce(version.requestTime(), Math::max);
            long closeTime = read.stream()
                    .mapToLong(StreamHistory::getCloseRequestTime)
                    .max()
                    .orElse(Timestamps.END);
            if (Math.max(creationTime, Math.min(closeTime, stopRequestTime)) <= latestEnd) {
                distinctResults.add(new Result(
                        version,
                        source.number(),
                        computeRows(source, read, start),
                        closeTime > latestEnd || !source.equals(version),
                        mayFail(version, source, streams)));
            }
        }
        results.addAll(distinctResults);
    }

    private static Map<Long, List<DeliveredRecord.Values>> computeRows(
            QueryVersion version, List<StreamHistory> streams, long start) {
        return version.shape().computeResult(streams, start).stream()
                .collect(Collectors.groupingBy(
                        version.shape()::computeResultTime,
                        Collectors.mapping(
                                row -> new DeliveredRecord.Values(row.value(), version.number()),
                                Collectors.toList())));
    }
}
