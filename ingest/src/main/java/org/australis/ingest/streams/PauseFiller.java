package org.australis.ingest.streams;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.australis.catalog.Catalog;
import org.australis.catalog.CatalogSnapshot;
import org.australis.catalog.metadata.PartitionEntry;
import org.australis.catalog.metadata.PartitionId;
import org.australis.core.AustralisException;
import org.australis.core.io.Futures;
import org.australis.core.io.Scheduler;
import org.australis.core.time.Timestamps;
import org.australis.ingest.PartitionView;
import org.australis.ingest.StreamState;
import org.australis.ingest.log.LogEntry;
import org.australis.ingest.log.StreamSet;
import org.australis.ingest.replication.Member;
import org.australis.ingest.replication.Primary;
import org.australis.ingest.state.PartitionState;
import org.australis.ingest.state.StreamProgress;
import org.australis.ingest.state.StreamSpan;
import org.australis.transport.Endpoint;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * On the primary, logs empty, abandoned spans for paused streams, so that queries do not wait for them. A paused stream follows
 * the median of the active ones: a few that are down do not hold it back, and a few with a fast clock do not make it
 * refuse rows after it is resumed. It also keeps up with the other input of each query that reads it, in any table.
 */
public final class PauseFiller {
    private static final Logger LOG = LoggerFactory.getLogger(PauseFiller.class);
    private static final long REMOTE_TIMEOUT_NANOS = Timestamps.SECOND;

    private final Catalog catalog;
    private final Member member;
    private final PartitionCaller caller;
    private final Scheduler scheduler;
    private final Map<PartitionId, StreamMethods.Boundaries> remoteBoundaries = new HashMap<>();

    /** The partitions whose last call has failed. Their last answers still limit a query, but do not count for the table's median. */
    private final Set<PartitionId> unreachablePartitions = new HashSet<>();

    /** The other partitions that the current poll has needed. */
    private final Set<PartitionId> neededPartitions = new LinkedHashSet<>();

    private List<QueryInput> queryInputs = List.of();
    private long queryInputsVersion = -1;
    private boolean isListingInputs;

    public PauseFiller(Endpoint endpoint, Catalog catalog, Member member) {
        scheduler = endpoint.scheduler();
        this.catalog = catalog;
        this.member = member;
        caller = new PartitionCaller(endpoint, catalog);
    }

    static StreamMethods.Boundaries computeBoundaries(PartitionState state, long clockTime) {
        Map<String, Long> activeBoundaries = new LinkedHashMap<>();
        Map<String, Long> rowsEnds = new LinkedHashMap<>();
        for (StreamProgress stream : state.getStreams()) {
            if (stream.getState() == StreamState.ACTIVE) {
                long boundary = stream.getCoverage().getLastBoundary();
                activeBoundaries.put(
                        stream.getDefinition().name(),
                        boundary == Timestamps.END ? stream.getCoverage().getFrontier() : boundary);
            } else {
                rowsEnds.put(stream.getDefinition().name(), stream.getRowsEnd());
            }
        }
        return new StreamMethods.Boundaries(
                SiteTimes.computeLatest(state, clockTime),
                activeBoundaries.isEmpty() ? null : SiteTimes.computeActive(state, clockTime),
                activeBoundaries,
                rowsEnds);
    }

    /** Returns the paused streams, except those whose {@code RESUME} a restore may have lost. */
    static StreamSet findFilledStreams(PartitionState state) {
        StreamSet streams = new StreamSet();
        state.findStreams(StreamState.PAUSED).stream()
                .filter(index -> !state.getStream(index).isRestored())
                .forEach(streams::set);
        return streams;
    }

    static void fillStreams(Primary primary, PartitionState logged, StreamSet streams, long time, boolean abandoned) {
        for (StreamSpan gap : logged.findGaps(streams, Timestamps.BEGINNING, time)) {
            primary.append(LogEntry.Segment.createEmpty(gap.streams(), gap.from(), gap.to(), abandoned));
        }
    }

    /**
     * Polled on every member. No source waits for the commits of a query that reads only paused and closed streams here,
     * so this lets a remote member replace a lost home region for it.
     */
    public void updateDemand() {
        PartitionState committed = member.getStore().getCommitted();
        if (committed.findStreams(StreamState.PAUSED).isEmpty()) {
            queryInputs = List.of();
            queryInputsVersion = -1;
            return;
        }

        updateQueryInputs();
        if (queryInputs.stream()
                .anyMatch(input -> readsStreamInState(input, committed, StreamState.PAUSED)
                        && !readsStreamInState(input, committed, StreamState.ACTIVE))) {
            member.recordDemand();
        }
    }

    private boolean readsStreamInState(QueryInput input, PartitionState state, StreamState streamState) {
        return findStreamIndexes(input, state)
                .anyMatch(index -> state.getStream(index).getState() == streamState);
    }

    private IntStream findStreamIndexes(QueryInput input, PartitionState state) {
        return input.streams().getOrDefault(member.getEntry().id(), Set.of()).stream()
                .mapToInt(state::findStreamIndex)
                .filter(index -> index >= 0);
    }

    public void poll(Primary primary) {
        fillPausedStreams(primary);
        requestRemoteBoundaries();
    }

    private void fillPausedStreams(Primary primary) {
        neededPartitions.clear();
        PartitionState logged = member.getStore().getLogged();
        StreamSet pausedStreams = findFilledStreams(logged);
        if (pausedStreams.isEmpty()) {
            remoteBoundaries.clear();
            return;
        }

        groupByFillTime(logged, pausedStreams)
                .forEach((time, streams) -> fillStreams(primary, logged, streams, time, true));
        remoteBoundaries.keySet().retainAll(neededPartitions);
    }

    private Map<Long, StreamSet> groupByFillTime(PartitionState logged, StreamSet pausedStreams) {
        PartitionId ownId = member.getEntry().id();
        long clockTime = member.getClocks().getMedianTime();
        StreamMethods.Boundaries own = computeBoundaries(logged, clockTime);
        long[] fillTimes = new long[logged.getStreams().size()];
        long tableTime = findTableTime(own);
        Arrays.fill(fillTimes, tableTime);
        for (QueryInput input : queryInputs) {
            long time = input.findFillTime(
                    ownId, tableTime, id -> id.equals(ownId) ? own : findRemoteBoundaries(id), clockTime);
            if (time > tableTime) {
                findStreamIndexes(input, logged).forEach(index -> fillTimes[index] = Math.max(fillTimes[index], time));
            }
        }

        Map<Long, StreamSet> streamsByTime = new TreeMap<>();
        pausedStreams.stream()
                .forEach(index -> streamsByTime
                        .computeIfAbsent(fillTimes[index], _ -> new StreamSet())
                        .set(index));
        return streamsByTime;
    }

    private void updateQueryInputs() {
        CatalogSnapshot snapshot = catalog.getSnapshot();
        if (isListingInputs || snapshot.getVersion() == queryInputsVersion) {
            return;
        }

        isListingInputs = true;
        PartitionId id = member.getEntry().id();
        Futures.addCallbacks(
                scheduler.offload(() -> QueryInput.listInputs(snapshot, id)),
                inputs -> {
                    isListingInputs = false;
                    queryInputs = inputs;
                    queryInputsVersion = snapshot.getVersion();
                },
                error -> {
                    isListingInputs = false;
                    LOG.warn("Cannot list the queries that read {}: {}", id, error.getMessage());
                });
    }

    /** Returns the last answer of a partition, and makes this poll ask it again. */
    private StreamMethods.@Nullable Boundaries findRemoteBoundaries(PartitionId id) {
        neededPartitions.add(id);
        return remoteBoundaries.get(id);
    }

    /** Returns the time that the table's other streams have reached, whichever queries read them. */
    private long findTableTime(StreamMethods.Boundaries own) {
        SiteTimes local = own.active();
        if (local != null && !local.isAllImplausible() && hasResponsiveSource()) {
            return local.resolveTime();
        }
        List<PartitionEntry> partitions = PartitionCaller.listPartitions(
                catalog.getSnapshot(), member.getEntry().id().table());
        List<StreamMethods.Boundaries> remote = partitions.stream()
                .map(PartitionEntry::id)
                .filter(id -> !id.equals(member.getEntry().id()))
                .flatMap(id ->
                        Stream.ofNullable(findRemoteBoundaries(id)).filter(_ -> !unreachablePartitions.contains(id)))
                .toList();
        boolean hasAllDescriptions = remote.size() == partitions.size() - 1;
        List<SiteTimes> active = new ArrayList<>(remote.stream()
                .map(StreamMethods.Boundaries::active)
                .filter(Objects::nonNull)
                .toList());
        long plausibleTime = SiteTimes.findMedian(active.stream().mapToLong(SiteTimes::plausibleTime));
        if (local != null) {
            plausibleTime = Math.max(plausibleTime, local.plausibleTime());
            active.add(local);
        }
        if (!hasAllDescriptions) {
            // The missing partitions may have the only correct clocks.
            return plausibleTime;
        }
        if (active.isEmpty()) {
            // The table has no active stream, so queries may finish the input of the closed ones.
            return SiteTimes.resolveLatest(
                    Stream.concat(Stream.of(own.latest()), remote.stream().map(StreamMethods.Boundaries::latest))
                            .toList());
        }
        return SiteTimes.mergePartitions(active, plausibleTime).resolveTime();
    }

    private boolean hasResponsiveSource() {
        List<? extends PartitionView.StreamView> views =
                member.getStore().getView().getStreams();
        return member.getStore().getCommitted().findStreams(StreamState.ACTIVE).stream()
                .anyMatch(index -> views.get(index).isSourceResponsive());
    }

    /** Does not wait for earlier answers: the fill would then advance once per round trip, which a tight deadline does not allow. */
    private void requestRemoteBoundaries() {
        for (PartitionId id : List.copyOf(neededPartitions)) {
            Futures.addCallbacks(
                    caller.call(id, StreamMethods.GET_BOUNDARIES, id, REMOTE_TIMEOUT_NANOS),
                    boundaries -> applyBoundaries(id, boundaries),
                    error -> {
                        unreachablePartitions.add(id);
                        LOG.debug("Cannot read the frontier of {}: {}", id, error.getMessage());
                    });
        }
    }

    private void applyBoundaries(PartitionId id, StreamMethods.Boundaries boundaries) {
        unreachablePartitions.remove(id);
        remoteBoundaries.put(id, boundaries);
        Primary primary = member.getPrimary();
        if (primary != null) {
            try {
                fillPausedStreams(primary);
            } catch (UncheckedIOException | AustralisException exception) {
                LOG.debug("Cannot fill the paused streams until the next poll: {}", exception.getMessage());
            }
        }
    }
}
