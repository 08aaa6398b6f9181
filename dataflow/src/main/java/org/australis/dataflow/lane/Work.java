package org.australis.dataflow.lane;

import org.australis.dataflow.step.WorkMeter;

/** What a fragment can do next. */
enum Work {
    STABLE(WorkMeter.Purpose.STABLE),
    CONFIRM(WorkMeter.Purpose.STABLE),
    FORK(WorkMeter.Purpose.TENTATIVE),
    TENTATIVE(WorkMeter.Purpose.TENTATIVE),
    REVISION(WorkMeter.Purpose.REVISION);

    private final WorkMeter.Purpose purpose;

    Work(WorkMeter.Purpose purpose) {
        this.purpose = purpose;
    }

    WorkMeter.Purpose getPurpose() {
        return purpose;
    }
}
