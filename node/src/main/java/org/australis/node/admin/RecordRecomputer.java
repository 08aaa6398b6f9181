package org.australis.node.admin;

import java.util.concurrent.CompletableFuture;
import org.australis.catalog.ReplicatedCatalog;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.metadata.QueryFailures;
import org.australis.core.io.Futures;
import org.australis.core.io.Scheduler;
import org.australis.core.time.Timestamps;
import org.australis.sql.statement.StartOption;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Recomputes a record from a damaged span that no replica has, as a new version with the same plan. It changes nothing
 * unless the version is the running one and the retained input yields the same output. See journal/damaged-blocks.md.
 */
public final class RecordRecomputer {
    private static final Logger LOG = LoggerFactory.getLogger(RecordRecomputer.class);

    private final ReplicatedCatalog catalog;
    private final DraftCommitter committer;
    private boolean isCommitting;

    public RecordRecomputer(Scheduler scheduler, ReplicatedCatalog catalog) {
        this.catalog = catalog;
        committer = new DraftCommitter(catalog, scheduler);
    }

    /**
     * Returns whether a later version serves, or will serve, the output of {@code version} from {@code time}. The caller
     * repeats the request while the span is damaged.
     */
    public boolean requestRecomputation(QueryEntry version, long time) {
        if (time >= version.span().to()) {
            return true;
        }
        if (!canRecompute(new CatalogDraft(catalog.getSnapshot()), version, time)) {
            return false;
        }
        if (!isCommitting) {
            isCommitting = true;
            Futures.addCallbacks(
                    committer.commitDraft(draft -> CompletableFuture.completedFuture(editDraft(draft, version, time))),
                    _ -> isCommitting = false,
                    error -> {
                        isCommitting = false;
                        LOG.debug("Cannot recompute query {}: {}", version.name(), error.getMessage());
                    });
        }
        return true;
    }

    private static boolean editDraft(CatalogDraft draft, QueryEntry requestedVersion, long time) {
        QueryEntry version = draft.getSnapshot().find(QueryEntry.KIND, requestedVersion.name());
        if (version == null || version.id() != requestedVersion.id() || !canRecompute(draft, version, time)) {
            return false;
        }
        VersionPlanner.putVersions(
                draft,
                version,
                QueryRecoverer.createSuccessor(draft, version, findEarliestStart(draft, version)),
                time);
        LOG.warn(
                "Recomputing query {} from {}, where no replica has an intact record",
                version.name(),
                Timestamps.format(time));
        return true;
    }

    private static boolean canRecompute(CatalogDraft draft, QueryEntry version, long time) {
        if (version.dropped()
                || version.span().to() != Timestamps.END
                || time < version.computeRecordStart()
                || QueryFailures.read(draft.getSnapshot(), version).findQueryFailure() != null) {
            return false;
        }
        long earliestStart = findEarliestStart(draft, version);
        return earliestStart <= version.start()
                || (!VersionPlanner.hasUnboundedLookback(version.plan())
                        && VersionPlanner.computeEarliestBoundary(version, version.plan(), earliestStart) <= time);
    }

    private static long findEarliestStart(CatalogDraft draft, QueryEntry version) {
        return new InputTimes().resolveStart(new StartOption.Earliest(), version.plan(), draft);
    }
}
