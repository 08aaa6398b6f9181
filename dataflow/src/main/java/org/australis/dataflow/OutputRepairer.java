package org.australis.dataflow;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.core.time.Span;
import org.australis.core.time.SpanSet;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.WireReader;
import org.australis.dataflow.deployment.DeployedQuery;
import org.australis.dataflow.deployment.FragmentId;
import org.australis.dataflow.exchange.TransferTimeout;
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

    /** A peer, or a replica of a {@link QueryEntry#isRepair repair}. */
    private record Source(long queryId, int stage, String node, int output) {}

    private record Candidate(Source source, Span span) {}

    private final Endpoint endpoint;
    private final FragmentId id;
    private final TransferTimeout timeout;
    private final List<Feed> outputs;
    private final Supplier<List<String>> peerSupplier;
    private final DeployedQuery query;
    private final LostRecordHandler lostRecordHandler;
    private final Supplier<LostRecordHandler.StoredRecord> recordDescriber;
    private final Map<Source, SpanSet> refusedSpans = new HashMap<>();
    private Map<Long, Span> spansByRepairId = Map.of();
    private @Nullable Fetch fetch;
    private int attemptCount;
    private int scrubCount;
    private long nextAttemptNanos;

    OutputRepairer(
            Endpoint endpoint,
            DeployedQuery query,
            FragmentId id,
            List<Feed> outputs,
            Supplier<List<String>> peerSupplier,
            LostRecordHandler lostRecordHandler,
            Supplier<LostRecordHandler.StoredRecord> recordDescriber) {
        this.recordDescriber = recordDescriber;
        this.endpoint = endpoint;
        this.id = id;
        timeout = new TransferTimeout(endpoint);
        this.outputs = outputs;
        this.peerSupplier = peerSupplier;
        this.query = query;
        this.lostRecordHandler = lostRecordHandler;
    }

    /** Abandons a fetch that cannot connect or is silent, and starts one that is due. */
    void poll() {
        long now = endpoint.monotonicNanos();
        if (fetch != null) {
            if (timeout.tryExpire(fetch.session)) {
                fetch.finish();
            }
        } else if (now >= nextAttemptNanos) {
            nextAttemptNanos = now + 2 * endpoint.timeouts().retryIntervalNanos();
            if (listRepairs().size() > 1) {
                // The number of a record's repairs is limited, so further ones must not wait for the scrub.
                deleteCopiedRepairs();
            }
            startFetch();
        }
    }

    /** Verifies the next few blocks of one output, and deletes the repairs that have been copied. */
    void scrubOutput() {
        outputs.get(Math.floorMod(scrubCount++, outputs.size())).scrubNextBlocks();
        deleteCopiedRepairs();
    }

    private void deleteCopiedRepairs() {
        Feed feed = outputs.getFirst();
        for (QueryEntry repair : listRepairs()) {
            if (!repair.continuesFailedVersion()
                    && feed.getStableFrontier() >= repair.span().to()
                    && feed.findDamagedSpans(repair.span().from(), repair.span().to())
                            .isEmpty()) {
                lostRecordHandler.deleteRepair(repair);
            }
        }
    }

    /** Returns the end of the damaged span from {@code time} that no peer has and that cannot be recomputed, or {@code time}. */
    long findLostEnd(int output, long time) {
        Span lostSpan = findRefusedPrefix(
                output,
                outputs.get(output).findDamagedSpans(time, Timestamps.END).getFirst());
        if (lostSpan == null) {
            return time;
        }
        long repairStart = listRepairCandidates(lostSpan).stream()
                .mapToLong(candidate -> candidate.span().from())
                .reduce(lostSpan.to(), Math::min);
        return repairStart == time ? time : Math.min(repairStart, requestRepair(lostSpan));
    }

    /** Returns the start of the first damaged span that a peer may still have, or {@code Timestamps.END}. */
    long findUnresolvedDamageStart() {
        // The log of a record begins one lookback before the span that is read.
        long neededFrom = isRecord() ? query.getEntry().computeRecordStart() : Timestamps.BEGINNING;
        long start = Timestamps.END;
        for (int output = 0; output < outputs.size(); output++) {
            for (Span damage : outputs.get(output).findDamagedSpans(neededFrom, Timestamps.END)) {
                start = listPeerCandidates(output, damage).stream()
                        .mapToLong(candidate -> candidate.span().from())
                        .reduce(start, Math::min);
            }
        }
        return start;
    }

    private List<Candidate> listPeerCandidates(int output, Span damage) {
        return peerSupplier.get().stream()
                .flatMap(peer -> listCandidates(new Source(id.queryId(), id.stage(), peer, output), damage).stream())
                .toList();
    }

    /** Returns the first part of {@code damage} if every peer lacks it; otherwise null. */
    private @Nullable Span findRefusedPrefix(int output, Span damage) {
        long end = peerSupplier.get().stream()
                .mapToLong(peer -> getRefusedSpans(new Source(id.queryId(), id.stage(), peer, output))
                        .findContiguousEnd(damage.from()))
                .reduce(damage.to(), Math::min);
        return end > damage.from() ? new Span(damage.from(), end) : null;
    }

    private long requestRepair(Span lostSpan) {
        return isRecord()
                ? lostRecordHandler.requestRepair(query.getEntry(), lostSpan, recordDescriber.get())
                : lostSpan.to();
    }

    private boolean isRecord() {
        return id.stage() == query.getEntry().stages().size() - 1;
    }

    private List<QueryEntry> listRepairs() {
        return isRecord() ? query.listRepairs() : List.of();
    }

    void close() {
        if (fetch != null) {
            fetch.session.close();
            fetch = null;
        }
    }

    private void startFetch() {
        List<Candidate> candidates = new ArrayList<>();
        for (int output = 0; output < outputs.size(); output++) {
            for (Span damage : outputs.get(output).findDamagedSpans(Timestamps.BEGINNING, Timestamps.END)) {
                expireRefusals();
                Span lostSpan = findRefusedPrefix(output, damage);
                if (lostSpan != null) {
                    requestRepair(lostSpan);
                }
                candidates.addAll(listPeerCandidates(output, damage));
                candidates.addAll(listRepairCandidates(damage));
            }
        }
        if (!candidates.isEmpty()) {
            Candidate candidate = candidates.get(Math.floorMod(attemptCount++, candidates.size()));
            fetch = new Fetch(candidate.source(), candidate.span());
        }
    }

    /** A repair is deleted when a replica has copied it, and that replica's refusal of its span is then outdated. */
    private void expireRefusals() {
        Map<Long, Span> currentSpans = new HashMap<>();
        if (isRecord()) {
            query.listTransitiveRepairIds()
                    .forEach(repairId -> currentSpans.put(repairId, new Span(Timestamps.BEGINNING, Timestamps.END)));
            listRepairs()
                    .forEach(repair -> currentSpans.put(
                            repair.id(),
                            new Span(repair.span().from(), repair.span().to())));
        }
        spansByRepairId.forEach((repairId, span) -> {
            if (!currentSpans.containsKey(repairId)) {
                refusedSpans.keySet().removeIf(source -> source.queryId() == repairId);
                refusedSpans.values().forEach(spans -> spans.remove(span.from(), span.to()));
            }
        });
        spansByRepairId = currentSpans;
    }

    private List<Candidate> listRepairCandidates(Span damage) {
        List<Candidate> candidates = new ArrayList<>();
        for (QueryEntry repair : listRepairs()) {
            long from = Math.max(damage.from(), repair.span().from());
            long to = Math.min(damage.to(), repair.span().to());
            if (from < to) {
                repair.listOutputNodes()
                        .forEach(node -> candidates.addAll(listCandidates(
                                new Source(repair.id(), repair.stages().size() - 1, node, 0), new Span(from, to))));
            }
        }
        return candidates;
    }

    private List<Candidate> listCandidates(Source source, Span span) {
        return getRefusedSpans(source).findGaps(span.from(), span.to()).stream()
                .map(gap -> new Candidate(source, gap))
                .toList();
    }

    private SpanSet getRefusedSpans(Source source) {
        return refusedSpans.computeIfAbsent(source, _ -> new SpanSet());
    }

    /** One request. It ends at the first span that the peer does not have as stable output. */
    private final class Fetch implements SessionHandler {
        private final Source source;
        private final Span span;
        private final Session session;
        private final List<Segment> segments = new ArrayList<>();
        private long bufferedBytes;
        private long position;

        Fetch(Source source, Span span) {
            this.source = source;
            this.span = span;
            position = span.from();
            timeout.recordActivity();
            session = endpoint.messenger().connect(source.node(), Service.FEED, TrafficClass.BULK, this);
        }

        @Override
        public void onOpen(Session opened) {
            FeedId feed = new FeedId(source.queryId(), source.stage(), id.partition(), source.output());
            opened.send(new FeedRequest.Fetch(feed, span.from(), span.to())::write);
        }

        @Override
        public void onMessage(Session sender, WireReader reader) {
            timeout.recordActivity();
            switch (FeedMessage.read(reader)) {
                case FeedMessage.Data data
                when data.segment().isStable() && data.segment().from() == position -> addSegment(data.segment());
                // A continuation may still recompute its own damaged span.
                case FeedMessage.Damaged damaged
                when source.queryId() == id.queryId() || damaged.isLost() -> recordRefusal(damaged.end());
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
            getRefusedSpans(source).add(position, end);
            finish();
        }

        private void storeSegments() {
            if (segments.isEmpty()) {
                return;
            }
            Span repairedSpan = new Span(segments.getFirst().from(), position);
            try {
                outputs.get(source.output()).repair(segments);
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
