package org.australis.engine.join;

import org.australis.core.batch.Batch;

/**
 * The contents of a reference table over result time. Any thread may call it. The answer for a time can change only until a stable step
 * has passed that time.
 */
public interface ReferenceSchedule {
    /** The rows that apply up to {@code to}. Equal contents are the same instance of {@code rows} while that is reachable. */
    record Content(Batch rows, long to) {}

    Content findContent(long resultTime);
}
