package org.australis.client.subscriber;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.australis.core.io.Clock;
import org.australis.core.io.Futures;
import org.australis.core.time.Timestamps;
import org.australis.protocol.admin.AdminMethods.SessionProgress;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the time before which all input has passed through a query's sessions and into the delivered record, so that no correction
 * can still move an earlier alert. That takes one {@link SessionProgress} for each level of sessions.
 */
final class SessionEndTracker {
    private static final Logger LOG = LoggerFactory.getLogger(SessionEndTracker.class);
    private static final long REQUEST_PERIOD_NANOS = 2 * Timestamps.SECOND;

    private final Clock clock;
    private final Supplier<CompletableFuture<SessionProgress>> progressFetcher;
    private long nextRequestNanos;
    private long returnedInputEnd = Timestamps.BEGINNING;

    /** The progress over several responses. Its depth is the number of levels that they have not covered. */
    private @Nullable SessionProgress pendingProgress;

    SessionEndTracker(Clock clock, Supplier<CompletableFuture<SessionProgress>> progressFetcher) {
        this.clock = clock;
        this.progressFetcher = progressFetcher;
        nextRequestNanos = clock.monotonicNanos() + REQUEST_PERIOD_NANOS;
    }

    /** Returns that time if it has advanced for a record that is delivered up to {@code frontier}, or else {@code Timestamps.BEGINNING}. */
    long pollInputEnd(long latestVersionId, long frontier) {
        SessionProgress progress =
                pendingProgress != null && pendingProgress.versionId() == latestVersionId ? pendingProgress : null;
        pendingProgress = progress;
        if (progress == null || progress.sessionDepth() > 0) {
            requestIfDue();
        } else if (frontier >= progress.outputEnd()) {
            pendingProgress = null;
            returnedInputEnd = progress.inputEnd();
            return returnedInputEnd;
        }
        return Timestamps.BEGINNING;
    }

    private void requestIfDue() {
        if (clock.monotonicNanos() >= nextRequestNanos) {
            nextRequestNanos = Long.MAX_VALUE;
            Futures.addCallbacks(
                    progressFetcher
                            .get()
                            .whenComplete((_, _) -> nextRequestNanos = clock.monotonicNanos() + REQUEST_PERIOD_NANOS),
                    this::recordProgress,
                    error -> LOG.debug("Cannot get the progress of the sessions: {}", error.getMessage()));
        }
    }

    private void recordProgress(SessionProgress progress) {
        SessionProgress earlier = pendingProgress;
        if (earlier == null || earlier.versionId() != progress.versionId()) {
            pendingProgress = progress.inputEnd() > returnedInputEnd ? appendLevel(progress, progress) : null;
        } else if (progress.inputEnd() >= earlier.outputEnd()) {
            pendingProgress = appendLevel(earlier, progress);
        }
    }

    private static SessionProgress appendLevel(SessionProgress earlier, SessionProgress later) {
        return new SessionProgress(
                earlier.versionId(), earlier.inputEnd(), later.outputEnd(), Math.max(0, earlier.sessionDepth() - 1));
    }
}
