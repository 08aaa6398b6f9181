package org.australis.dataflow;

import java.util.ArrayDeque;
import org.australis.core.time.Timestamps;
import org.australis.protocol.admin.ClusterStatus;

/** Estimates a correction's progress and remaining time from the rate at which the stable frontier gains on the live one. */
final class CorrectionEstimator {
    private static final long SAMPLE_PERIOD_NANOS = 500 * Timestamps.MILLISECOND;
    private static final int MAX_SAMPLE_COUNT = 16;

    private record Sample(long nanos, long stableFrontier, long liveFrontier) {
        double getBacklog() {
            return (double) liveFrontier - stableFrontier;
        }
    }

    private final ArrayDeque<Sample> samples = new ArrayDeque<>();
    private long initialStableFrontier = Timestamps.BEGINNING;

    void recordFrontiers(long now, long stableFrontier, long liveFrontier) {
        if (stableFrontier >= liveFrontier || initialStableFrontier == Timestamps.BEGINNING) {
            initialStableFrontier = stableFrontier;
            samples.clear();
        } else if (samples.isEmpty() || now - samples.getLast().nanos() >= SAMPLE_PERIOD_NANOS) {
            // The time for which the stable lane was blocked says nothing about the speed of the redo.
            while (samples.size() >= MAX_SAMPLE_COUNT
                    || (!samples.isEmpty() && samples.getFirst().stableFrontier() == stableFrontier)) {
                samples.removeFirst();
            }
            samples.addLast(new Sample(now, stableFrontier, liveFrontier));
        }
    }

    ClusterStatus.Correction estimateCorrection() {
        if (samples.isEmpty()) {
            return new ClusterStatus.Correction(0, null);
        }
        Sample first = samples.getFirst();
        Sample last = samples.getLast();
        double gain = first.getBacklog() - last.getBacklog();
        double corrected = (double) last.stableFrontier() - initialStableFrontier;
        return new ClusterStatus.Correction(
                corrected > 0 ? corrected / (corrected + last.getBacklog()) : 0,
                gain > 0 ? Long.valueOf(Math.round(last.getBacklog() / gain * (last.nanos() - first.nanos()))) : null);
    }
}
