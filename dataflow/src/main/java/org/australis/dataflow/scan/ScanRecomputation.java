package org.australis.dataflow.scan;

import java.util.List;
import java.util.function.Consumer;
import org.australis.core.io.Environment;
import org.australis.core.io.Futures;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.deployment.FeedProvider;
import org.australis.dataflow.deployment.FragmentFailures;
import org.australis.dataflow.feed.FeedMessage;
import org.australis.dataflow.feed.OriginTimeline;
import org.australis.dataflow.feed.Segment;
import org.australis.dataflow.lane.FragmentInput;
import org.australis.dataflow.lane.Lane;
import org.australis.dataflow.lane.StepRunner;
import org.australis.dataflow.step.FragmentProgram;
import org.australis.dataflow.step.StepResources;
import org.australis.dataflow.step.WorkMeter;
import org.australis.transport.session.Session;

/** Answers one fetch from a scan by running its operators over the ingest log again. */
final class ScanRecomputation implements FeedProvider.Transfer {

    private final RunningScan scan;
    private final Environment environment;
    private final StepResources resources;
    private final RecomputationQueue queue;
    private final Session session;
    private final FragmentProgram program;
    private final int output;
    private final Lane lane;
    private long end;
    private boolean busy;
    private boolean isDone;
    private boolean isStable = true;

    /**
     * Creates a recomputation.
     *
     * @param program one that no other lane uses, because it runs on another thread
     * @param output the partition of the consuming stage
     */
    ScanRecomputation(
            RunningScan scan,
            Environment environment,
            StepResources resources,
            RecomputationQueue queue,
            Session session,
            FragmentProgram program,
            int output,
            Span span) {
        this.scan = scan;
        this.environment = environment;
        this.resources = resources;
        this.queue = queue;
        this.session = session;
        this.program = program;
        this.output = output;
        lane = Lane.createEmpty(program, Math.max(span.from(), program.start()));
        end = span.to();
    }

    @Override
    public void onWritable() {
        if (!busy && session.isWritable()) {
            busy = true;
            queue.submit(this, lane.getCursor());
        }
    }

    /** A consumer follows a backlog that is still being committed in many fetches, and the lane's state serves them all. */
    @Override
    public boolean tryContinue(Span span) {
        if (!isDone || !isStable || scan.isClosed() || span.from() != lane.getOutputFrontier()) {
            return false;
        }
        end = span.to();
        isDone = false;
        busy = false;
        return true;
    }

    long getStateBytes() {
        return lane.getStateBytes();
    }

    boolean isOpen() {
        return session.isOpen();
    }

    RunningScan getScan() {
        return scan;
    }

    ScanInput getInput() {
        return scan.getInput();
    }

    /** Returns false after sending output from {@code buckets}, or ending the answer. It then stays busy, so it is not queued again. */
    boolean needsStep(RecomputedBuckets<RunningScan> buckets) {
        ScanInput input = scan.getInput();
        long readableTime = input.findReadableTime(lane.getCursor());
        Segment stored = buckets.findSegment(scan, output, lane.getOutputFrontier());
        if (scan.isClosed() || !session.isOpen()) {
            session.close();
        } else if (lane.getOutputFrontier() >= end) {
            session.send(new FeedMessage.FetchDone()::write);
            isDone = true;
        } else if (lane.getCursor() < readableTime) {
            session.send(new FeedMessage.Trimmed(
                    Timestamps.add(readableTime, program.lookback()), scan.isHistoryComplete())::write);
        } else if (stored != null) {
            lane.skipOutputTo(stored.to());
            sendSegment(stored);
            requestNextStep();
        } else if (lane.getOutputFrontier() >= input.getUnion().getStableFrontier() && input.isReceivingBacklog()) {
            // Tentative history would soon be outdated. The consumer asks again.
            session.close();
        } else {
            return true;
        }
        return false;
    }

    /**
     * Starts a step that reads {@code input} up to {@code limit} at most.
     *
     * @param endListener gets the segment of each output, or none after a warm-up or a failure
     */
    void startStep(FragmentInput input, long limit, Consumer<List<Segment>> endListener) {
        // A stable answer may exceed the request, which saves cutting the shared block for each consumer.
        long stepLimit = limit == Timestamps.END ? end : limit;
        long stableFrontier = getInput().getUnion().getStableFrontier();
        boolean isStableStep = isStable && lane.getCursor() < stableFrontier;
        Lane.Step step = lane.prepareStep(input, stepLimit, stableFrontier);
        resources.meter().recordStep(step.describeWork(true, WorkMeter.Purpose.RECOMPUTATION));
        Futures.addCallbacks(
                StepRunner.computeInBackground(resources, environment, step),
                segments -> {
                    long previousErrorCount = lane.getErrorCount();
                    step.advanceLane();
                    endListener.accept(segments);
                    if (!segments.isEmpty()) {
                        scan.recordErrors(segments.get(output), lane.getErrorCount() - previousErrorCount);
                        sendSegment(segments.get(output));
                    }
                    requestNextStep();
                },
                error -> {
                    endListener.accept(List.of());
                    if (isStableStep) {
                        onFailure(error);
                    } else {
                        // The answer to a tentative fetch may have gaps.
                        session.send(new FeedMessage.FetchDone()::write);
                    }
                });
    }

    void onFailure(RuntimeException error) {
        scan.onFailure(error);
        if (FragmentFailures.isPermanent(error)) {
            scan.getBroadcaster(output).limitStableFrontier(lane.getOutputFrontier());
        }
        session.close();
    }

    private void sendSegment(Segment segment) {
        isStable &= segment.isStable();
        session.send(
                new FeedMessage.Data(scan.getLabeler().labelSegment(segment), OriginTimeline.NO_ORIGIN, true)::write);
    }

    private void requestNextStep() {
        busy = false;
        onWritable();
    }
}
