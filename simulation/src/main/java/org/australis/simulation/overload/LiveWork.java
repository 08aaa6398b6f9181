package org.australis.simulation.overload;

import java.util.function.ToLongFunction;

/**
 * Compares the work per live input row with the healthy value. During the trigger all work counts as live. Until the
 * recovery, all work does but the backlog's at its healthy cost. The larger ratio is the result.
 *
 * @param untilRecovery from the start of the trigger
 */
record LiveWork(Usage healthy, Usage duringTrigger, Usage untilRecovery, Backlog backlog) {
    Budget.Measurement measureRatio(Budget budget, ToLongFunction<Usage> work) {
        double healthyWorkPerRow = (double) work.applyAsLong(healthy) / healthy.inputRowCount();
        double triggerRatio = work.applyAsLong(duringTrigger) / healthyWorkPerRow / duringTrigger.inputRowCount();
        double recoveryRatio = (work.applyAsLong(untilRecovery) / healthyWorkPerRow - backlog.replayedRowCount())
                / (untilRecovery.inputRowCount() - backlog.withheldRowCount());
        return budget.createMeasurement(
                Math.max(triggerRatio, recoveryRatio),
                Budget.MAX_WORK_RATIO,
                triggerRatio > recoveryRatio ? "during the trigger" : "until the recovery");
    }
}
