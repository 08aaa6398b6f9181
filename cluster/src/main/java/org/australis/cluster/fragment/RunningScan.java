package org.australis.cluster.fragment;

import java.util.ArrayList;
import java.util.List;
import org.australis.core.batch.Batch;
import org.australis.core.time.Timestamps;
import org.australis.dpc.Bucket;
import org.australis.dpc.Fragment;
import org.australis.dpc.FragmentInput;
import org.australis.dpc.FragmentProgram;
import org.australis.dpc.Lane;
import org.australis.engine.plan.QueryPlan;
import org.australis.protocol.Endpoint;
import org.australis.protocol.exchange.BacklogSender;
import org.australis.protocol.exchange.LiveBroadcaster;
import org.australis.protocol.feed.FeedMessage;
import org.australis.protocol.feed.OriginTimeline;
import org.australis.protocol.feed.Segment;
import org.australis.protocol.session.Session;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One query's scan on one ingest member. It has no log and no checkpoint: its lanes follow the live edge, and each
 * fetch recomputes its span from the ingest log.
 */
final class RunningScan implements FeedProvider, Fragment.Output {
    private static final Logger LOG = LoggerFactory.getLogger(RunningScan.class);
    /** Backlog is sent in segments of about this size, since a message costs more than many rows. */
    private static final long BACKLOG_SEGMENT_BYTES = 64 << 10;

    private static final int BACKLOG_SEGMENT_STEP_COUNT = 32;

    private final DeployedQuery query;
    private final QueryPlan.StageInput step;
    private final ScanInput input;
    private final FragmentProgram program;
    private final List<LiveBroadcaster> broadcasters = new ArrayList<>();
    private final Fragment fragment;
    private boolean closed;

    /** Creates a scan whose live output begins no earlier than is needed by a consumer at {@code consumerFrontier}. */
    RunningScan(Endpoint endpoint, DeployedQuery query, int scan, ScanInput input, long consumerFrontier) {
        this.query = query;
        this.input = input;
        step = new QueryPlan.StageInput(true, scan);
        program = query.compile(step, input.describeBacklog());
        long stableFrontier = input.getChannels().stream()
                .mapToLong(FragmentInput.Channel::getStableFrontier)
                .reduce(input.getStableLimit(), Math::min);
        long outputFrom = Math.max(program.start(), Math.min(consumerFrontier, stableFrontier));
        for (int output = 0; output < query.countOutputs(step); output++) {
            broadcasters.add(new LiveBroadcaster(endpoint, outputFrom));
        }
        fragment = new Fragment(
                endpoint.environment(),
                program,
                input.getUnion(),
                Lane.createEmpty(program, outputFrom),
                Fragment.Backlog.SKIP,
                this);
    }

    void start() {
        fragment.start();
        publishStall();
    }

    ScanInput getInput() {
        return input;
    }

    boolean isClosed() {
        return closed;
    }

    boolean hasSubscribers() {
        return broadcasters.stream().anyMatch(LiveBroadcaster::hasSubscribers);
    }

    void publishStall() {
        broadcasters.forEach(broadcaster -> broadcaster.setStalledOn(input.getStalledOn()));
    }

    void close() {
        closed = true;
        fragment.close();
        broadcasters.forEach(LiveBroadcaster::close);
    }

    @Override
    public LiveBroadcaster getBroadcaster(int output) {
        return broadcasters.get(output);
    }

    @Override
    public BacklogSender.Cursor openCursor(int output, long from, long to) {
        return new RecomputingCursor(output, Math.max(from, program.start()), to);
    }

    @Override
    public void emit(Bucket bucket, long originNanos, boolean isRevision) {
        List<Segment> segments = query.partitionOutput(step, broadcasters.size(), bucket);
        for (int output = 0; output < segments.size(); output++) {
            broadcasters.get(output).publish(segments.get(output), originNanos, isRevision);
        }
    }

    @Override
    public void announceSkippedBacklog(long frontier) {
        broadcasters.forEach(broadcaster -> broadcaster.announceStableFrontier(frontier));
    }

    @Override
    public void onFailure(RuntimeException error) {
        if (FragmentFailures.isPermanent(error)) {
            String reason = FragmentFailures.report(
                    query.getEntry().name() + ", scan of " + input.getKey().partition(), error);
            fragment.close();
            broadcasters.forEach(broadcaster -> broadcaster.announceFailure(reason));
        } else {
            LOG.debug("Restarting a scan of query {}: {}", query.getEntry().name(), error.getMessage());
            close();
        }
    }

    /** Answers a fetch with a lane of its own. */
    private final class RecomputingCursor implements BacklogSender.Cursor {
        private final int output;
        private final long end;
        private final Lane lane;
        private final List<Bucket> unsentBuckets = new ArrayList<>();
        private long unsentBytes;

        RecomputingCursor(int output, long from, long to) {
            this.output = output;
            end = to;
            lane = Lane.createEmpty(program, from);
        }

        @Override
        public long getPosition() {
            return lane.getCursor();
        }

        @Override
        public boolean sendNext(Session session) {
            if (closed) {
                session.close();
                return false;
            }
            if (lane.getOutputFrontier() >= end) {
                sendBuckets(session);
                session.send(new FeedMessage.FetchDone()::write);
                return false;
            }
            if (lane.getCursor() < input.getRetainedFrom()) {
                session.send(
                        new FeedMessage.Trimmed(Timestamps.add(input.getRetainedFrom(), program.lookback()))::write);
                return false;
            }
            try {
                Bucket bucket = lane.step(input, end, input.getUnion().getStableFrontier());
                if (bucket != null) {
                    addBucket(session, bucket);
                }
            } catch (RuntimeException exception) {
                onFailure(exception);
                session.close();
                return false;
            }
            return true;
        }

        private void addBucket(Session session, Bucket bucket) {
            if (!unsentBuckets.isEmpty() && !unsentBuckets.getLast().missing().equals(bucket.missing())) {
                sendBuckets(session);
            }
            unsentBuckets.add(bucket);
            unsentBytes += bucket.rows().estimateBytes();
            if (unsentBytes >= BACKLOG_SEGMENT_BYTES || unsentBuckets.size() >= BACKLOG_SEGMENT_STEP_COUNT) {
                sendBuckets(session);
            }
        }

        private void sendBuckets(Session session) {
            if (unsentBuckets.isEmpty()) {
                return;
            }
            Batch rows =
                    Batch.concatenate(unsentBuckets.stream().map(Bucket::rows).toList());
            Bucket merged = new Bucket(
                    unsentBuckets.getFirst().from(),
                    unsentBuckets.getLast().to(),
                    rows,
                    unsentBuckets.getLast().missing());
            Segment segment =
                    query.partitionOutput(step, broadcasters.size(), merged).get(output);
            session.send(new FeedMessage.Data(segment, OriginTimeline.NO_ORIGIN, true)::write);
            unsentBuckets.clear();
            unsentBytes = 0;
        }
    }
}
