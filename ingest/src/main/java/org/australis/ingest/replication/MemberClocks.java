package org.australis.ingest.replication;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.stream.LongStream;
import org.australis.core.io.Clock;
import org.australis.core.time.Timestamps;

/** The wall clocks of the members, from their heartbeats, so that no decision rests on the clock of one node. */
public final class MemberClocks {
    private final Replica replica;
    private final Clock clock;
    /** Each other node's wall clock minus the local monotonic clock. */
    private final Map<String, Long> offsetsByNode = new HashMap<>();

    MemberClocks(Replica replica) {
        this.replica = replica;
        clock = replica.endpoint.environment().clock();
    }

    /** Returns whether the clock of every member is known. */
    public boolean isComplete() {
        return replica.getEntry().members().stream()
                .allMatch(node -> node.equals(replica.endpoint.name()) || offsetsByNode.containsKey(node));
    }

    public long getLatestTime() {
        long now = clock.monotonicNanos();
        long latestTime = clock.wallNanos();
        for (String node : replica.getEntry().members()) {
            Long offset = offsetsByNode.get(node);
            latestTime = offset == null ? latestTime : Math.max(latestTime, Timestamps.add(offset, now));
        }
        return latestTime;
    }

    /** Returns the upper median of the known clocks. */
    public long getMedianTime() {
        long[] times = streamTimes().sorted().toArray();
        return times[times.length / 2];
    }

    void recordClock(String node, long wallNanos) {
        offsetsByNode.put(node, wallNanos - clock.monotonicNanos());
    }

    private LongStream streamTimes() {
        long now = clock.monotonicNanos();
        return LongStream.concat(
                LongStream.of(clock.wallNanos()),
                replica.getEntry().members().stream()
                        .map(offsetsByNode::get)
                        .filter(Objects::nonNull)
                        .mapToLong(offset -> Timestamps.add(offset, now)));
    }
}
