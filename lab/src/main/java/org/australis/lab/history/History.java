package org.australis.lab.history;

import java.util.List;
import java.util.stream.IntStream;

/**
 * The record of a run.
 *
 * @param sendTimes for each tick, the elapsed time at which the last site had sent it
 * @param warmupEnd the elapsed time before which no time bound is checked, since the JVMs are cold
 * @param replicas the placement at the start. A replacement stays in its region, and no fault is long enough for one.
 */
record History(
        Workload workload,
        List<Long> sendTimes,
        long warmupEnd,
        List<Fault> faults,
        List<Replica> replicas,
        List<SubscriberLog> subscribers) {
    /** One replica of a fragment. */
    record Replica(CheckedQuery query, int stage, int partition, String node, String region) {}

    /** Returns the most by which a tick after the warm-up was sent late. */
    long computeMaxSendDelay() {
        return IntStream.range((int) (warmupEnd / Workload.TICK_DURATION), sendTimes.size())
                .mapToLong(tick -> sendTimes.get(tick) - (tick + 1) * Workload.TICK_DURATION)
                .max()
                .orElse(0);
    }

    /** Returns the elapsed time at which all sites had sent their input up to and including {@code eventTime}. */
    long getSendTime(long eventTime) {
        return sendTimes.get(
                Math.clamp((eventTime - Workload.START_TIME) / Workload.TICK_DURATION, 0, sendTimes.size() - 1));
    }
}
