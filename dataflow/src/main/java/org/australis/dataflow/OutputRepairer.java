package org.australis.dataflow;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.australis.core.time.Span;
import org.australis.core.time.SpanSet;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.WireReader;
import org.australis.dataflow.feed.Feed;
import org.australis.dataflow.feed.FeedId;
import org.australis.dataflow.feed.FeedMessage;
import org.australis.dataflow.feed.FeedRequest;
import org.australis.dataflow.feed.Segment;
import org.australis.transport.Endpoint;
import org.australis.transport.session.Service;
import org.australis.transport.session.Session;
import org.australis.transport.session.SessionHandler;
import org.australis.transport.session.TrafficClass;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fetches the damaged spans of a replica's outputs from its peers, one at a time and from each peer in turn. A span is
 * <em>lost</em> once every peer has answered that its own copy is damaged or trimmed, unless it is recomputed.
 * Silence never counts as that answer.
 */
final class OutputRepairer {
    private static final Logger LOG = LoggerFactory.getLogger(OutputRepairer.class);
    private static final long MAX_BUFFERED_BYTES = 1 << 20;

    private record PeerOutput(String peer, int output) {}

    private final Endpoint endpoint;
    private final FragmentId id;
    private final List<Feed> outputs;
    private final Supplier<List<String>> peerSupplier;
    private final LongPredicate recomputer;
    private final Map<PeerOutput, SpanSet> refusedSpans = new HashMap<>();
    private @Nullable Fetch fetch;
    private int attemptCount;
    private int scrubCount;
    private long nextAttemptNanos;

    /** {@code recomputer} requests the recomputation of the output from a time, and returns whether that is possible. */
    OutputRepairer(
            Endpoint endpoint,
            FragmentId id,
            List<Feed> outputs,
            Supplier<List<String>> peerSupplier,
            LongPredicate recomputer) {
        this.endpoint = endpoint;
        this.id = id;
        this.outputs = outputs;
        this.peerSupplier = peerSupplier;
        this.recomputer = recomputer;
    }

    /** Abandons a fetch that cannot connect, and starts one that is due. */
    void poll() {
        long now = endpoint.monotonicNanos();
        if (fetch != null) {
            if (!fetch.session.isOpen() && now >= nextAttemptNanos + ReplicaDownload.CONNECT_TIMEOUT_NANOS) {
                fetch.finish();
            }
        } else if (now >= nextAttemptNanos) {
            nextAttemptNanos = now + ReplicaRecovery.RETRY_NANOS;
            startFetch();
        }
    }

    /** Verifies the next few blocks of one output. */
    void scrubOutput() {
        outputs.get(Math.floorMod(scrubCount++, outputs.size())).scrubNextBlocks();
    }

    /** Returns whether no peer has the damaged span of {@code output} at {@code time}, and it cannot be recomputed. */
    boolean isLost(int output, long time) {
        return isRefusedByAllPeers(output, time) && !recomputer.test(time);
    }

    private boolean isRefusedByAllPeers(int output, long time) {
        return peerSupplier.get().stream()
                .allMatch(peer -> getRefusedSpans(peer, output).contains(time, time + 1));
    }

    void close() {
        if (fetch != null) {
            fetch.session.close();
            fetch = null;
        }
    }

    private void startFetch() {
        record Candidate(String peer, int output, Span span) {}
        List<Candidate> candidates = new ArrayList<>();
        for (int output = 0; output < outputs.size(); output++) {
            for (Span damage : outputs.get(output).findDamagedSpans(Timestamps.BEGINNING, Timestamps.END)) {
                if (isRefusedByAllPeers(output, damage.from()) && recomputer.test(damage.from())) {
                    continue;
                }
                for (String peer : peerSupplier.get()) {
                    for (Span span : getRefusedSpans(peer, output).findGaps(damage.from(), damage.to())) {
                        candidates.add(new Candidate(peer, output, span));
                    }
                }
            }
        }
        if (!candidates.isEmpty()) {
            Candidate candidate = candidates.get(Math.floorMod(attemptCount++, candidates.size()));
            fetch = new Fetch(candidate.peer(), candidate.output(), candidate.span());
        }
    }

    private SpanSet getRefusedSpans(String peer, int output) {
        return refusedSpans.computeIfAbsent(new PeerOutput(peer, output), _ -> new SpanSet());
    }

    /** One request. It ends at the first span that the peer does not have as stable output. */
    private final class Fetch implements SessionHandler {
        private final int output;
        private final Span span;
        private final Session session;
        private final List<Segment> segments = new ArrayList<>();
        private long bufferedBytes;
        private long position;

        Fetch(String peer, int output, Span span) {
            this.output = output;
            this.span = span;
            position = span.from();
            session = endpoint.messenger().connect(peer, Service.FEED, TrafficClass.BULK, this);
        }

        @Override
        public void onOpen(Session opened) {
            FeedId feed = new FeedId.Stage(id.queryId(), id.stage(), id.partition(), output);
            opened.send(new FeedRequest.Fetch(feed, span.from(), span.to())::write);
        }

        @Override
        public void onMessage(Session source, WireReader reader) {
            switch (FeedMessage.read(reader)) {
                case FeedMessage.Data data
                when data.segment().isStable() && data.segment().from() == position -> addSegment(data.segment());
                case FeedMessage.Damaged damaged -> recordRefusal(damaged.end());
                case FeedMessage.Trimmed trimmed -> recordRefusal(trimmed.retainedFrom());
                default -> finish();
            }
        }

        @Override
        public void onClose(Session closed) {
            finish();
        }

        void finish() {
            close();
            storeSegments();
        }

        private void addSegment(Segment segment) {
            segments.add(segment);
            position = segment.to();
            bufferedBytes += segment.estimateBytes();
            if (bufferedBytes >= MAX_BUFFERED_BYTES) {
                storeSegments();
            }
        }

        private void recordRefusal(long end) {
            LOG.warn(
                    "{} lacks the damaged output of {} from {}",
                    session.getPeerName(),
                    id,
                    Timestamps.format(position));
            getRefusedSpans(session.getPeerName(), output).add(position, end);
            finish();
        }

        private void storeSegments() {
            if (segments.isEmpty()) {
                return;
            }
            Span repairedSpan = new Span(segments.getFirst().from(), position);
            try {
                outputs.get(output).repair(segments);
                LOG.info("Repaired {} of {} from {}", repairedSpan, id, session.getPeerName());
            } catch (UncheckedIOException exception) {
                LOG.warn("Cannot repair {} of {}: {}", repairedSpan, id, exception.getMessage());
                close();
            }
            segments.clear();
            bufferedBytes = 0;
        }
    }
}
