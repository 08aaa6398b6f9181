package org.australis.server.api;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.australis.client.Source;
import org.australis.core.AustralisException;
import org.australis.core.io.Futures;
import org.australis.server.api.RequestParser.Segment;
import org.australis.server.api.RequestParser.SegmentRequest;

/** Sends the segments of one request. When a call returns or throws, the source holds none of them. */
record SegmentDelivery(Source source, SegmentMerger merger, SegmentRequest request) {
    private static final long ACKNOWLEDGEMENT_TIMEOUT_SECONDS = 5;

    /** Sends each list of segment indexes as one segment. A refused list is bisected to find the segment at fault. */
    void sendGroups(List<IntList> groups) {
        List<CompletableFuture<Void>> acknowledgements = new ArrayList<>();
        try {
            groups.forEach(group -> acknowledgements.add(sendGroup(group)));
            long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(ACKNOWLEDGEMENT_TIMEOUT_SECONDS);
            AustralisException trimmedOutcome = null;
            for (int index = 0; index < groups.size(); index++) {
                try {
                    waitForGroup(groups.get(index), acknowledgements.get(index), deadlineNanos);
                } catch (AustralisException error) {
                    if (error.code() != AustralisException.Code.TRIMMED) {
                        throw error;
                    }
                    // It says that all spans of the request are committed, so the other outcomes come first.
                    trimmedOutcome = trimmedOutcome == null ? error : trimmedOutcome;
                }
            }
            if (trimmedOutcome != null) {
                throw trimmedOutcome;
            }
        } finally {
            acknowledgements.forEach(acknowledgement -> acknowledgement.cancel(false));
        }
    }

    private CompletableFuture<Void> sendGroup(IntList group) {
        List<Segment> parts =
                group.intStream().mapToObj(request.segments()::get).toList();
        return source.send(
                parts.stream().flatMap(part -> part.streams().stream()).toList(),
                parts.getFirst().from(),
                parts.getFirst().to(),
                merger.mergeRows(request.rows(), parts));
    }

    private void waitForGroup(IntList group, CompletableFuture<Void> acknowledgement, long deadlineNanos) {
        String position = "segments[" + group.getInt(0) + "]: ";
        try {
            acknowledgement.get(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
        } catch (ExecutionException exception) {
            AustralisException error = Futures.unwrapError(Objects.requireNonNull(exception.getCause()));
            if (group.size() == 1
                    || error.code() == AustralisException.Code.UNAVAILABLE
                    || error.code() == AustralisException.Code.TRIMMED) {
                throw new AustralisException(error.code(), position + error.getMessage(), error);
            }
            int middle = group.size() / 2;
            sendGroups(List.of(group.subList(0, middle), group.subList(middle, group.size())));
        } catch (TimeoutException | InterruptedException exception) {
            throw new AustralisException(
                    AustralisException.Code.UNAVAILABLE,
                    position + "not committed within " + ACKNOWLEDGEMENT_TIMEOUT_SECONDS + " s; send the request again",
                    exception);
        }
    }
}
