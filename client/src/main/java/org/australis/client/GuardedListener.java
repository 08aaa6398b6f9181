package org.australis.client;

import java.util.List;
import java.util.function.Supplier;
import org.australis.client.subscriber.QueryEvent;
import org.australis.client.subscriber.QueryListener;
import org.australis.core.AustralisException;
import org.australis.core.time.Timestamps;
import org.australis.protocol.admin.AdminMethods;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes an exception of the application's listener fail its own subscription, instead of the client's event loop. */
final class GuardedListener implements QueryListener {
    private static final Logger LOG = LoggerFactory.getLogger(GuardedListener.class);

    private final QueryListener listener;
    private final Runnable closeAction;
    private boolean failed;

    GuardedListener(QueryListener listener, Runnable closeAction) {
        this.listener = listener;
        this.closeAction = closeAction;
    }

    @Override
    public void onStart(AdminMethods.QueryDescription query) {
        runCallback(() -> listener.onStart(query));
    }

    @Override
    public void onReplacement(AdminMethods.QueryDescription latestVersion) {
        runCallback(() -> listener.onReplacement(latestVersion));
    }

    @Override
    public void onLatestVersion(long id) {
        runCallback(() -> listener.onLatestVersion(id));
    }

    @Override
    public void onEvent(QueryEvent event) {
        runCallback(() -> listener.onEvent(event));
    }

    @Override
    public boolean needsWithdrawalDelay() {
        return callListener(listener::needsWithdrawalDelay, false);
    }

    @Override
    public void onWithdrawalDelay(long frontier, long delayNanos) {
        runCallback(() -> listener.onWithdrawalDelay(frontier, delayNanos));
    }

    @Override
    public List<String> selectReplicas(List<String> outputNodes) {
        return callListener(() -> listener.selectReplicas(outputNodes), outputNodes);
    }

    @Override
    public long getProcessedPosition() {
        return callListener(listener::getProcessedPosition, Timestamps.END);
    }

    @Override
    public int getMaxSortedRowCount() {
        return callListener(listener::getMaxSortedRowCount, Integer.MAX_VALUE);
    }

    @Override
    public boolean keepsLeaseAfterClose() {
        return callListener(listener::keepsLeaseAfterClose, false);
    }

    @Override
    public void onFailure(AustralisException error) {
        try {
            if (!failed) {
                failed = true;
                listener.onFailure(error);
            }
        } catch (RuntimeException exception) {
            LOG.error("A listener's onFailure has thrown an exception", exception);
        }
    }

    private <T> T callListener(Supplier<T> call, T fallback) {
        try {
            return call.get();
        } catch (RuntimeException exception) {
            failSubscription(exception);
            return fallback;
        }
    }

    private void runCallback(Runnable callback) {
        try {
            if (!failed) {
                callback.run();
            }
        } catch (RuntimeException exception) {
            failSubscription(exception);
        }
    }

    private void failSubscription(RuntimeException cause) {
        closeAction.run();
        onFailure(new AustralisException(
                AustralisException.Code.INTERNAL, "the subscription's listener has thrown " + cause, cause));
    }
}
