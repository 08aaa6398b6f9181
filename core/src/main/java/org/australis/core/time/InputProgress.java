package org.australis.core.time;

/** The frontiers of one stream or upstream feed. */
public interface InputProgress {
    long getStableFrontier();

    /** Returns the largest boundary received, stable or not. */
    long getLiveFrontier();

    /** Returns whether the producer is reachable and has input that it has not had time to process. Its output is late, not absent. */
    default boolean isProducerBusy() {
        return false;
    }

    /** Returns whether stable input beyond the stable frontier exists and is on its way. */
    default boolean isReceivingBacklog() {
        return false;
    }
}
