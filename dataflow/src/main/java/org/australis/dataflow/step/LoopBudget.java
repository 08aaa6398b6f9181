package org.australis.dataflow.step;

import org.australis.core.io.Environment;
import org.australis.core.time.Timestamps;

/** Limits the time that the steps of a node take on its event loop. A short step runs there, since waking a worker would cost more. */
public final class LoopBudget {
    private static final int PERIODS_PER_HEARTBEAT = 5;

    private final Environment environment;
    private long periodEndNanos = Long.MIN_VALUE;
    private long usedNanos;

    public LoopBudget(Environment environment) {
        this.environment = environment;
    }

    public boolean canRunStep(long estimatedNanos) {
        long now = environment.clock().monotonicNanos();
        if (now >= periodEndNanos) {
            periodEndNanos = now + environment.timeouts().heartbeatIntervalNanos() / PERIODS_PER_HEARTBEAT;
            usedNanos = 0;
        }
        return environment.scheduler().canRunOnLoop(Timestamps.add(estimatedNanos, usedNanos));
    }

    public void recordStep(long durationNanos) {
        usedNanos += durationNanos;
    }
}
