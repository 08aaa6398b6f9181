package org.australis.connectors.ingest;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import org.australis.core.batch.Batch;
import org.australis.core.io.Futures;
import org.australis.protocol.admin.AdminMethods.StreamDescription;

/**
 * Adds the streams that rows name to a run. Their statuses are fetched in the background, so that a spool gets the rows
 * that are read while the streams' ingest members are unreachable.
 */
final class StreamResolver {
    private static final int MAX_REFRESH_COUNT = 10;

    private record Request(List<StreamDescription> streams, CompletableFuture<Void> completion) {}

    private final IngestTarget target;
    private final SpoolRecovery recovery;
    private final SegmentCutter cutter;
    private final Set<String> acquiredStreams = new HashSet<>();
    private final Deque<Request> requests = new ArrayDeque<>();

    /** Requests run one at a time, so that an older status never replaces a newer one. */
    private CompletableFuture<Void> lastCompletion = CompletableFuture.completedFuture(null);

    /** Once these are spent, a stale status costs only a resend of committed rows. */
    private int remainingRefreshCount = MAX_REFRESH_COUNT;

    StreamResolver(IngestTarget target, SpoolRecovery recovery, SegmentCutter cutter) {
        this.target = target;
        this.recovery = recovery;
        this.cutter = cutter;
    }

    /** Returns the streams of {@code rows} that are not acquired. */
    List<StreamDescription> listNewStreams(Batch rows) {
        return filterNewStreams(IntStream.range(0, rows.rowCount())
                .filter(row -> cutter.findCursor(rows, row) == null)
                .mapToObj(row -> target.getStream(cutter.readStreamValue(rows, row)))
                .distinct()
                .toList());
    }

    List<StreamDescription> filterNewStreams(List<StreamDescription> streams) {
        return streams.stream()
                .filter(stream -> !acquiredStreams.contains(stream.name()))
                .toList();
    }

    /** Takes over {@code streams} from other runs, and requests their statuses. */
    void acquireStreams(List<StreamDescription> streams) throws InterruptedException {
        List<String> names = streams.stream().map(StreamDescription::name).toList();
        recovery.acquireStreams(names);
        acquiredStreams.addAll(names);
        cutter.setDefaultStream(streams.getFirst());
        requests.add(startRequest(streams, Duration.ZERO));
    }

    private Request startRequest(List<StreamDescription> streams, Duration delay) {
        lastCompletion = lastCompletion.thenRunAsync(
                () -> fetchStatuses(streams, delay),
                Thread.ofPlatform().daemon().name("ingest-status")::start);
        return new Request(streams, lastCompletion);
    }

    boolean hasAcquiredStreams() {
        return !acquiredStreams.isEmpty();
    }

    boolean hasUnresolvedStreams() {
        return !requests.isEmpty();
    }

    /** Adds the acquired streams to the cutter, as far as each status arrives within {@code timeoutNanos}. */
    void resolveStreams(long timeoutNanos) throws InterruptedException {
        long startNanos = System.nanoTime();
        while (!requests.isEmpty()) {
            try {
                requests.getFirst()
                        .completion()
                        .get(timeoutNanos - (System.nanoTime() - startNanos), TimeUnit.NANOSECONDS);
            } catch (TimeoutException _) {
                return;
            } catch (ExecutionException exception) {
                throw Futures.unwrapError(Objects.requireNonNull(exception.getCause()));
            }
            List<StreamDescription> streams = requests.removeFirst().streams();
            if (remainingRefreshCount > 0
                    && streams.stream().anyMatch(stream -> recovery.hasStaleStatus(stream.name()))) {
                remainingRefreshCount--;
                requests.addFirst(startRequest(streams, IngestTarget.RETRY_DELAY));
                continue;
            }
            for (StreamDescription stream : streams) {
                cutter.addStream(stream, recovery.resumeStream(stream));
            }
        }
    }

    private void fetchStatuses(List<StreamDescription> streams, Duration delay) {
        try {
            Thread.sleep(delay);
            target.refreshStatuses(streams);
        } catch (InterruptedException exception) {
            throw new CompletionException(exception);
        }
    }
}
