package org.australis.ingest.replication;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Finds a member whose syncs complete, but delay every commit beyond the failure timeout. It judges only the lag of {@link SyncMonitor}, which
 * compares with the other members and excludes the delays of the event loop. So neither an overload nor equally slow disks make a member slow.
 */
final class SlowMemberDetector {
    /** A slow node is no candidate for an optional set change for this many repair periods. */
    private static final int AVOIDANCE_PERIOD_COUNT = 60;

    private final MemberTimeouts timeouts;
    private final Map<String, Long> avoidanceEndsByNode = new HashMap<>();
    private String laggingMember = "";
    private long firstLagNanos;
    private long lastLagNanos;

    SlowMemberDetector(MemberTimeouts timeouts) {
        this.timeouts = timeouts;
    }

    /** Call it once per heartbeat interval. */
    void recordLags(List<String> members, ToLongFunction<String> lagFinder, long nowNanos) {
        if (nowNanos - lastLagNanos > timeouts.getStallNanos() || !members.contains(laggingMember)) {
            laggingMember = "";
        }
        for (String member : members) {
            if (lagFinder.applyAsLong(member) >= timeouts.base().failureTimeoutNanos()) {
                // If two members lag, replacing one speeds up no commit.
                firstLagNanos = member.equals(laggingMember) ? firstLagNanos : nowNanos;
                laggingMember = member;
                lastLagNanos = nowNanos;
            }
        }
        String slowMember = findSlowMember();
        if (slowMember != null) {
            avoidanceEndsByNode.put(slowMember, nowNanos + AVOIDANCE_PERIOD_COUNT * timeouts.getRepairNanos());
        }
        avoidanceEndsByNode.values().removeIf(endNanos -> endNanos < nowNanos);
    }

    /** Returns the member that alone has lagged again and again for a repair period, or null. */
    @Nullable
    String findSlowMember() {
        return !laggingMember.isEmpty() && lastLagNanos - firstLagNanos >= timeouts.getRepairNanos()
                ? laggingMember
                : null;
    }

    boolean wasSlow(String node) {
        return avoidanceEndsByNode.containsKey(node);
    }
}
