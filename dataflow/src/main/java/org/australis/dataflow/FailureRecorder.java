package org.australis.dataflow;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.australis.catalog.Catalog;
import org.australis.catalog.Transaction;
import org.australis.catalog.metadata.FailureEntry;
import org.australis.core.io.Futures;
import org.australis.dataflow.deployment.DeployedQuery;
import org.australis.dataflow.deployment.FragmentId;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes the failures of this node's replicas to the catalog, and holds them until the local copy shows them. */
final class FailureRecorder {
    private static final Logger LOG = LoggerFactory.getLogger(FailureRecorder.class);

    private final String nodeName;
    private final Catalog catalog;
    private final Map<FragmentId, FailureEntry> unrecordedFailures = new LinkedHashMap<>();
    private boolean isSubmitting;

    FailureRecorder(String nodeName, Catalog catalog) {
        this.nodeName = nodeName;
        this.catalog = catalog;
    }

    void recordFailure(
            FragmentId id,
            FailureEntry.Cause cause,
            String reason,
            long stableFrontier,
            boolean isFrontierFinal,
            long retainedFrom) {
        unrecordedFailures.putIfAbsent(
                id,
                new FailureEntry(
                        id.queryId(),
                        id.stage(),
                        id.partition(),
                        nodeName,
                        cause,
                        reason,
                        stableFrontier,
                        isFrontierFinal,
                        retainedFrom));
        submitFailures();
    }

    /** Returns the failure that keeps a local replica stopped: that of its query, or else its own. */
    @Nullable
    FailureEntry findFailure(DeployedQuery query, FragmentId id) {
        FailureEntry recorded = findRecordedFailure(query, id);
        return recorded != null ? recorded : unrecordedFailures.get(id);
    }

    /** Forgets the failures that the catalog covers, so that deleting its entries restarts their replicas. */
    void applyCatalog(Map<Long, DeployedQuery> queries, Set<FragmentId> assignedFragments) {
        unrecordedFailures
                .keySet()
                .removeIf(id -> !assignedFragments.contains(id)
                        || Objects.requireNonNull(queries.get(id.queryId()))
                                .getEntry()
                                .dropped()
                        || Objects.requireNonNull(queries.get(id.queryId()))
                                        .getFailures()
                                        .findReplicaFailure(id.stage(), id.partition(), nodeName)
                                != null);
    }

    /** Submits the unrecorded failures, unless a submission is in progress. The owner repeats the call. */
    void submitFailures() {
        if (isSubmitting || unrecordedFailures.isEmpty()) {
            return;
        }
        Transaction transaction = Transaction.create();
        unrecordedFailures.values().forEach(entry -> transaction.put(FailureEntry.KIND, entry.toName(), entry));
        isSubmitting = true;
        Futures.addCallbacks(catalog.submit(transaction), _ -> isSubmitting = false, error -> {
            isSubmitting = false;
            LOG.debug("Cannot record the failure of a replica: {}", error.getMessage());
        });
    }

    private @Nullable FailureEntry findRecordedFailure(DeployedQuery query, FragmentId id) {
        FailureEntry failure = query.getFailures().findQueryFailure();
        return failure != null ? failure : query.getFailures().findReplicaFailure(id.stage(), id.partition(), nodeName);
    }
}
