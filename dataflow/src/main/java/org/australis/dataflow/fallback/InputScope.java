package org.australis.dataflow.fallback;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.australis.transport.Endpoint;

/**
 * The regions whose input the fallback heads of a node read. A region that returns while heads run is added only if they are still needed
 * some seconds later. Otherwise every host would fetch all regions at healing, when the correction needs the links and the cores.
 */
final class InputScope {
    private final Endpoint endpoint;
    private final SplitDetector detector;
    private final Set<String> regions = new HashSet<>();
    private final Map<String, Long> firstAnswerNanosByRegion = new HashMap<>();
    private boolean isKnown;

    InputScope(Endpoint endpoint, SplitDetector detector) {
        this.endpoint = endpoint;
        this.detector = detector;
    }

    boolean containsRegion(String region) {
        return regions.contains(region);
    }

    /** Returns whether every region had been probed at the last {@link #updateRegions}. */
    boolean isKnown() {
        return isKnown;
    }

    /**
     * Probes all regions, and returns whether the scope has changed.
     *
     * @param isInUse whether a head reads input
     * @param isHeadNeeded whether some head still has no reachable chain
     */
    boolean updateRegions(boolean isInUse, boolean isHeadNeeded) {
        long now = endpoint.monotonicNanos();
        boolean hasChanged = false;
        isKnown = true;
        for (String region : endpoint.config().listRegions()) {
            SplitDetector.RegionState state = detector.probeRegion(region);
            isKnown &= state != SplitDetector.RegionState.UNKNOWN;
            if (state != SplitDetector.RegionState.ANSWERS) {
                firstAnswerNanosByRegion.remove(region);
                hasChanged |= regions.remove(region);
                continue;
            }
            long answerDurationNanos = now - firstAnswerNanosByRegion.computeIfAbsent(region, _ -> now);
            if (!isInUse
                    || (isHeadNeeded
                            && answerDurationNanos >= endpoint.timeouts().sessionTimeoutNanos())) {
                hasChanged |= regions.add(region);
            }
        }
        return hasChanged;
    }

    /** Leaves no region, so that the sessions of closed readers end. */
    void reset() {
        regions.clear();
        firstAnswerNanosByRegion.clear();
    }
}
