package org.australis.client.subscriber;

import java.util.List;
import org.australis.core.AustralisException;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.feed.Label;
import org.australis.protocol.admin.AdminMethods;

/** Receives a subscription's events on the endpoint's event loop. */
public interface QueryListener {
    /** Called once, before the first event. */
    default void onStart(AdminMethods.QueryDescription query) {}

    /** Called with the latest version when the subscription learns of a replacement, before that version's output. */
    default void onReplacement(AdminMethods.QueryDescription latestVersion) {}

    /** Called before the first event and at each replacement. No later event has rows that this version has replaced. */
    default void onLatestVersion(long id) {}

    void onEvent(QueryEvent event);

    /** Returns whether to call {@link #onWithdrawalDelay} if the query's plans give no withdrawal delay. */
    default boolean needsWithdrawalDelay() {
        return false;
    }

    /** No later row belongs to an alert that is more than {@code delayNanos} before {@code frontier}, the end of the stable events. */
    default void onWithdrawalDelay(long frontier, long delayNanos) {}

    /** An event with more rows than this and one version arrives unsorted, for a listener that sorts it outside the event loop. */
    default int getMaxSortedRowCount() {
        return Integer.MAX_VALUE;
    }

    /** Precedes each tentative event with the labels of its versions as they were merged, which have the absent spans of each stream. */
    default void onTentativeLabels(List<Label> labels) {}

    /** Returns those of the nodes with a replica of the output from which to read. */
    default List<String> selectReplicas(List<String> outputNodes) {
        return outputNodes;
    }

    /** Returns the time from which retention must keep the record, if the consumer has not processed all delivered events. */
    default long getProcessedPosition() {
        return Timestamps.END;
    }

    /** Returns whether another subscription may resume at the position, so that its lease must outlast this one. */
    default boolean keepsLeaseAfterClose() {
        return false;
    }

    /** The subscription has ended for a reason that a retry cannot fix, such as an unknown or failed query. */
    void onFailure(AustralisException error);
}
