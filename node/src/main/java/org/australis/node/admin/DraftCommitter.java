package org.australis.node.admin;

import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.australis.catalog.ReplicatedCatalog;
import org.australis.core.AustralisException;
import org.australis.core.io.Scheduler;

/** Builds and submits drafts one at a time, and builds one again when another node's change came first. */
final class DraftCommitter {

    private static final int MAX_ATTEMPT_COUNT = 10;

    private final ReplicatedCatalog catalog;
    private final Scheduler scheduler;
    private CompletableFuture<?> lastCommit = CompletableFuture.completedFuture(true);

    DraftCommitter(ReplicatedCatalog catalog, Scheduler scheduler) {
        this.catalog = catalog;
        this.scheduler = scheduler;
    }

    /** Returns the result of the call of {@code editor} whose draft was committed. */
    <T> CompletableFuture<T> commitDraft(Function<CatalogDraft, CompletableFuture<T>> editor) {
        // Without a leader, a draft fails after one timeout, however many are queued before it.
        CompletableFuture<?> admission = lastCommit.isDone()
                ? CompletableFuture.completedFuture(true)
                : catalog.readCommittedState(ReplicatedCatalog.CHANGE_TIMEOUT_NANOS);
        CompletableFuture<Boolean> predecessor = lastCommit.handleAsync((result, error) -> true, scheduler::execute);
        CompletableFuture<T> commit =
                admission.thenCompose(_ -> predecessor).thenCompose(_ -> attemptCommit(editor, 1));
        lastCommit = CompletableFuture.allOf(predecessor, commit);
        return commit;
    }

    private <T> CompletableFuture<T> attemptCommit(Function<CatalogDraft, CompletableFuture<T>> editor, int attempt) {
        if (attempt > MAX_ATTEMPT_COUNT) {
            throw new AustralisException(
                    AustralisException.Code.UNAVAILABLE,
                    "concurrent catalog changes came first in " + MAX_ATTEMPT_COUNT + " attempts; nothing was changed");
        }
        return catalog.readCommittedState(ReplicatedCatalog.CHANGE_TIMEOUT_NANOS)
                .thenCompose(state -> {
                    CatalogDraft draft = new CatalogDraft(state, catalog.getOpenTime());
                    return editor.apply(draft)
                            .thenCompose(result -> draft.isEmpty()
                                    ? CompletableFuture.completedFuture(result)
                                    : catalog.commitTransaction(draft.createTransaction())
                                            .thenCompose(applied -> applied
                                                    ? CompletableFuture.completedFuture(result)
                                                    : attemptCommit(editor, attempt + 1)));
                });
    }
}
