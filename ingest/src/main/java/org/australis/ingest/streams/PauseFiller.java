package org.australis.ingest.streams;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.australis.catalog.Catalog;
import org.australis.catalog.metadata.PartitionEntry;
import org.australis.catalog.metadata.PartitionId;
import org.australis.core.io.Futures;
import org.australis.core.time.Timestamps;
import org.australis.ingest.PartitionView;
import org.australis.ingest.StreamState;
import org.australis.ingest.log.LogEntry;
import org.australis.ingest.replication.Member;
import org.australis.ingest.replication.Primary;
import org.australis.ingest.state.PartitionState;
import org.australis.ingest.state.StreamSpan;
import org.australis.transport.Endpoint;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * On the primary, logs empty, abandoned spans for paused streams, so that queries do not wait for them. A paused stream follows
 * the median of the active ones: a few that are down do not hold it back, and a few with a fast clock do not make it
 * refuse rows after it is resumed.
 */
public final class PauseFiller {
    private static final Logger LOG = LoggerFactory.getLogger(PauseFiller.class);
    private static final long REMOTE_TIMEOUT_NANOS = Timestamps.SECOND;

    private final Catalog catalog;
    private final Member member;
    private final PartitionCaller caller;
    private final Map<PartitionId, StreamMethods.Description> remoteDescriptions = new HashMap<>();
    private final Set<PartitionId> pendingPartitions = new HashSet<>();

    public PauseFiller(Endpoint endpoint, Catalog catalog, Member member) {
        this.catalog = catalog;
        this.member = member;
        caller = new PartitionCaller(endpoint, catalog);
    }

    /** Returns the boundaries of the active streams, or null if no stream is active. */
    static @Nullable SiteTimes findActiveTimes(PartitionState state, long clockTime) {
        return state.findStreams(StreamState.ACTIVE).isEmpty() ? null : SiteTimes.computeActive(state, clockTime);
    }

    static void fillStreams(Primary primary, PartitionState logged, BitSet streams, long time, boolean abandoned) {
        for (StreamSpan gap : logged.findGaps(streams, Timestamps.BEGINNING, time)) {
            primary.append(LogEntry.Segment.createEmpty(gap.streams(), gap.from(), gap.to(), abandoned));
        }
    }

    public void poll(Primary primary) {
        PartitionState logged = member.getStore().getLogged();
        BitSet pausedStreams = logged.findStreams(StreamState.PAUSED);
        if (pausedStreams.isEmpty()) {
            remoteDescriptions.clear();
            return;
        }
        fillStreams(primary, logged, pausedStreams, findFillTime(logged), true);
    }

    private long findFillTime(PartitionState logged) {
        long clockTime = member.getClocks().getMedianTime();
        SiteTimes local = findActiveTimes(logged, clockTime);
        if (local != null && !local.isAllImplausible() && hasResponsiveSource()) {
            return local.resolveTime();
        }
        List<PartitionEntry> partitions = PartitionCaller.listPartitions(
                catalog.getSnapshot(), member.getEntry().id().table());
        requestRemoteDescriptions(partitions);
        boolean hasAllDescriptions = remoteDescriptions.size() == partitions.size() - 1;
        List<SiteTimes> active = new ArrayList<>(remoteDescriptions.values().stream()
                .map(StreamMethods.Description::active)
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
            return SiteTimes.resolveLatest(Stream.concat(
                            Stream.of(SiteTimes.computeLatest(logged, clockTime)),
                            remoteDescriptions.values().stream().map(StreamMethods.Description::latest))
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

    private void requestRemoteDescriptions(List<PartitionEntry> partitions) {
        PartitionId ownId = member.getEntry().id();
        for (PartitionEntry entry : partitions) {
            PartitionId id = entry.id();
            if (!id.equals(ownId) && pendingPartitions.add(id)) {
                Futures.addCallbacks(
                        caller.call(
                                id,
                                StreamMethods.DESCRIBE,
                                new StreamMethods.DescribeRequest(id, false),
                                REMOTE_TIMEOUT_NANOS),
                        description -> {
                            pendingPartitions.remove(id);
                            remoteDescriptions.put(id, description);
                        },
                        error -> {
                            pendingPartitions.remove(id);
                            remoteDescriptions.remove(id);
                            LOG.debug("Cannot read the frontier of {}: {}", id, error.getMessage());
                        });
            }
        }
    }
}
