package org.australis.core.time;

/** The frontiers of one stream or upstream feed. */
public interface InputProgress {
    long getStableFrontier();

    /** Returns the largest boundary received, stable or not. */
    long getLiveFrontier();

    /** Returns whether stable input beyond the stable frontier exists and is on its way. */
    default boolean isReceivingBacklog() {
        return false;
    }
}
