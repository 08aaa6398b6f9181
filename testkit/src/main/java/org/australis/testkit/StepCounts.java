package org.australis.testkit;

/** The steps that a process has prepared since it started, and their input rows. */
public record StepCounts(long stepCount, long rowCount) {
    public static final StepCounts ZERO = new StepCounts(0, 0);
}
