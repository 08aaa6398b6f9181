package org.australis.catalog;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.australis.catalog.metadata.RestoreHoldEntry;
import org.australis.core.AustralisException;
import org.australis.core.io.Scheduler;
import org.australis.core.time.Timestamps;

/** A catalog without consensus or storage, for tests of its users. */
public final class InMemoryCatalog {
    private final List<NodeView> views = new ArrayList<>();
    private CatalogState state = CatalogState.EMPTY;

    public CatalogSnapshot getSnapshot() {
        return state;
    }

    /** Applies a transaction at once. Each reachable view sees it after its delay. */
    public boolean apply(Transaction transaction) {
        CatalogState nextState = state.apply(transaction);
        if (nextState == null) {
            return false;
        }
        state = nextState;
        views.forEach(NodeView::scheduleUpdate);
        return true;
    }

    public <T> void put(CatalogKind<T> kind, String name, T value) {
        Transaction transaction = Transaction.create();
        transaction.put(kind, name, value);
        apply(transaction);
    }

    /** Returns a node's access, which starts with the current state and is {@code delayNanos} from the catalog. */
    public NodeView createView(Scheduler scheduler, long delayNanos) {
        NodeView view = new NodeView(scheduler, delayNanos);
        views.add(view);
        return view;
    }

    /** One node's copy. */
    public final class NodeView implements Catalog {
        private final Scheduler scheduler;
        private final long delayNanos;
        private final List<Consumer<CatalogSnapshot>> listeners = new ArrayList<>();
        private CatalogState copy = state;
        private boolean reachable = true;

        private NodeView(Scheduler scheduler, long delayNanos) {
            this.scheduler = scheduler;
            this.delayNanos = delayNanos;
        }

        /** While the catalog is unreachable, the copy does not change and {@code submit} fails after 3 s. */
        public void setReachable(boolean reachable) {
            this.reachable = reachable;
            scheduleUpdate();
        }

        @Override
        public CatalogSnapshot getSnapshot() {
            return copy;
        }

        @Override
        public String describeRestoreHold() {
            return RestoreHoldEntry.describeHold(copy);
        }

        @Override
        public void addListener(Consumer<CatalogSnapshot> listener) {
            listeners.add(listener);
        }

        @Override
        public CompletableFuture<Boolean> submit(Transaction transaction) {
            CompletableFuture<Boolean> result = new CompletableFuture<>();
            scheduler.schedule(delayNanos, () -> {
                if (!reachable) {
                    scheduler.schedule(
                            3 * Timestamps.SECOND,
                            () -> result.completeExceptionally(new AustralisException(
                                    AustralisException.Code.UNAVAILABLE, "the catalog is unreachable")));
                    return;
                }
                boolean applied = apply(transaction);
                CatalogState nextState = state;
                scheduler.schedule(delayNanos, () -> {
                    install(nextState);
                    result.complete(applied);
                });
            });
            return result;
        }

        private void scheduleUpdate() {
            if (reachable) {
                CatalogState nextState = state;
                scheduler.schedule(delayNanos, () -> install(nextState));
            }
        }

        private void install(CatalogState nextState) {
            if (nextState.getVersion() > copy.getVersion()) {
                copy = nextState;
                List.copyOf(listeners).forEach(listener -> listener.accept(nextState));
            }
        }
    }
}
