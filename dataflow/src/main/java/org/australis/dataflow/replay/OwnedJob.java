package org.australis.dataflow.replay;

import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.WireReader;
import org.australis.dataflow.exchange.TransferTimeout;
import org.australis.transport.Endpoint;
import org.australis.transport.session.Service;
import org.australis.transport.session.Session;
import org.australis.transport.session.SessionHandler;
import org.australis.transport.session.TrafficClass;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The owner's end of one job. It passes the slices to their assignments, and gives credit for those that the lanes have consumed. */
final class OwnedJob implements SessionHandler {
    private static final Logger LOG = LoggerFactory.getLogger(OwnedJob.class);

    /** Why the session has ended. The slices that have arrived stay valid in each case. */
    enum Outcome {
        /** No task has further output, or the owner needs none. */
        FINISHED,
        REFUSED,

        /** The worker has failed, is unreachable, or cannot read the input. */
        LOST
    }

    /** Receives the events of a job. */
    interface Listener {
        void onChange();

        void onEnd(OwnedJob job, Outcome outcome);
    }

    private final Endpoint endpoint;
    private final List<Assignment> assignments;
    private final JobMessage.Start start;
    private final TransferTimeout timeout;
    private final Listener listener;
    private final Session session;
    private final long startNanos;
    private long endNanos;
    private long creditStartNanos;
    private boolean isRunning = true;
    private long receivedBytes;
    private long byteLimit;
    private long peakBytes;
    private long inputRowCount;
    private boolean hasLackedCredit;

    OwnedJob(
            Endpoint endpoint, String worker, List<Assignment> assignments, JobMessage.Start start, Listener listener) {
        this.endpoint = endpoint;
        this.assignments = assignments;
        this.start = start;
        this.listener = listener;
        startNanos = endpoint.monotonicNanos();
        creditStartNanos = startNanos;

        timeout = new TransferTimeout(endpoint);
        timeout.recordActivity();
        session = endpoint.messenger().connect(worker, Service.REPLAY, TrafficClass.BULK, this);
    }

    String getWorker() {
        return session.getPeerName();
    }

    boolean isRunning() {
        return isRunning;
    }

    boolean isRequired() {
        return start.isRequired();
    }

    /** Returns 0 until output has arrived. */
    long getPeakBytes() {
        return peakBytes;
    }

    /** Returns the rows that the job had read at its last output. */
    long getInputRowCount() {
        return inputRowCount;
    }

    long getElapsedNanos() {
        return (isRunning ? endpoint.monotonicNanos() : endNanos) - startNanos;
    }

    /** Returns the time since the worker last lacked credit. */
    long getCreditedNanos() {
        return endpoint.monotonicNanos() - creditStartNanos;
    }

    /** Returns the longest duration of any task whose output has arrived. */
    double findReceivedDuration() {
        return IntStream.range(0, assignments.size())
                .mapToDouble(index -> (double) assignments.get(index).getReceivedEnd()
                        - (double) start.tasks().get(index).from())
                .max()
                .orElseThrow();
    }

    /** Returns the longest duration of any task whose output has yet to arrive. */
    double findRemainingDuration() {
        return assignments.stream()
                .mapToDouble(assignment -> (double) assignment.getEnd() - (double) assignment.getReceivedEnd())
                .max()
                .orElseThrow();
    }

    long countBufferedBytes() {
        return assignments.stream().mapToLong(Assignment::getBufferedBytes).sum();
    }

    /** Returns the buffered bytes, and those that the worker has credit for. */
    long countReservedBytes() {
        return countBufferedBytes() + (isRunning ? Math.max(0, byteLimit - receivedBytes) : 0);
    }

    /** Returns the received bytes per nanosecond of event time, or 0 before the first output. */
    double computeOutputRate() {
        return receivedBytes / Math.max(findReceivedDuration(), Timestamps.SECOND);
    }

    long getFrom() {
        return start.tasks().getFirst().from();
    }

    /** Returns the time per task and nanosecond of its span that the job has taken at least, or 0 if it has had to wait for credit. */
    double computeUnitCost() {
        return hasLackedCredit
                ? 0
                : getElapsedNanos()
                        / start.tasks().stream()
                                .mapToDouble(task -> (double) task.to()
                                        - (double) task.from()
                                        + ReplayService.BASE_JOB_DURATION / 4.0)
                                .sum();
    }

    /** Returns whether {@code other} has started no earlier, and has computed as long a span {@code factor} times as fast, also by its rows. */
    boolean isOvertakenBy(OwnedJob other, double factor) {
        return other.startNanos >= startNanos
                && other.isComplete()
                && other.findReceivedDuration() >= findReceivedDuration() + findRemainingDuration()
                && getElapsedNanos() > factor * other.getElapsedNanos()
                && (double) other.inputRowCount * getElapsedNanos() >= factor * inputRowCount * other.getElapsedNanos();
    }

    boolean isComplete() {
        return IntStream.range(0, assignments.size())
                .allMatch(index -> assignments.get(index).getReceivedEnd()
                        == start.tasks().get(index).to());
    }

    boolean lacksCredit() {
        return session.isOpen() && receivedBytes >= byteLimit;
    }

    boolean isConsumed() {
        return assignments.stream().allMatch(Assignment::isConsumed);
    }

    /** Returns whether the job has the next slice of a reader that satisfies {@code condition}. */
    boolean isNextFor(Predicate<ReplayReader> condition) {
        return assignments.stream()
                .anyMatch(assignment -> !assignment.isConsumed()
                        && assignment.getStart() <= assignment.getReader().getCursor()
                        && condition.test(assignment.getReader()));
    }

    /** Gives credit for {@code windowBytes} of unconsumed slices, and ends a job that is no longer needed or has been silent for too long. */
    void updateSession(long windowBytes) {
        if (assignments.stream().allMatch(Assignment::isReceived)) {
            endSession(Outcome.FINISHED);
            return;
        }
        boolean lacksCredit = lacksCredit();
        if (trySendCredit(windowBytes) ? lacksCredit : lacksCredit && !isNextFor(ReplayReader::isWaiting)) {
            timeout.recordActivity();
        } else if (timeout.tryExpire()) {
            // Without credit, the slices of slow readers have kept another waiting. The next jobs separate them.
            endSession(lacksCredit ? Outcome.FINISHED : Outcome.LOST);
        }
        recordCreditState();
    }

    void endSession(Outcome outcome) {
        if (isRunning) {
            isRunning = false;
            endNanos = endpoint.monotonicNanos();
            session.close();
            for (Assignment assignment : assignments) {
                if (outcome != Outcome.FINISHED && isRequired() && !assignment.isReceived()) {
                    assignment.getReader().recordFailure();
                }
                assignment.truncateSpan();
            }
            LOG.debug(
                    "A job of {} tasks from {} on {} is {} after {} ms, with {} ms of output, {} input rows and a peak of {} bytes",
                    assignments.size(),
                    Timestamps.format(getFrom()),
                    getWorker(),
                    outcome,
                    getElapsedNanos() / Timestamps.MILLISECOND,
                    (long) findReceivedDuration() / Timestamps.MILLISECOND,
                    inputRowCount,
                    peakBytes);
            listener.onEnd(this, outcome);
        }
    }

    @Override
    public boolean borrowsMessages() {
        return true;
    }

    @Override
    public void onOpen(Session opened) {
        opened.send(start::write);
        listener.onChange();
    }

    @Override
    public void onMessage(Session sender, WireReader message) {
        timeout.recordActivity();
        switch (JobMessage.read(message)) {
            case JobMessage.Refusal _ -> endSession(Outcome.REFUSED);
            case JobMessage.Output output -> addOutput(output);
            case JobMessage.TaskFailure failure -> {
                LOG.info(
                        "Query {} continues its replay without jobs: {}",
                        start.tasks().get(failure.taskIndex()).queryId(),
                        failure.reason());
                assignments.get(failure.taskIndex()).truncateSpan();
                assignments.get(failure.taskIndex()).getReader().recordFailure();
            }
            case JobMessage.Heartbeat(boolean hasAdvanced)
            when hasAdvanced ->
                assignments.forEach(assignment -> assignment.getReader().recordJobProgress());
            case null, default -> {}
        }
        listener.onChange();
    }

    @Override
    public void onClose(Session closed) {
        endSession(Outcome.LOST);
    }

    private void addOutput(JobMessage.Output output) {
        Assignment assignment = assignments.get(output.taskIndex());
        receivedBytes += output.slice().estimateBytes();
        peakBytes = output.peakBytes();
        inputRowCount = output.inputRowCount();
        recordCreditState();

        if (!assignment.isReceived()) {
            assignment.addSlice(output.slice());
        }
    }

    private void recordCreditState() {
        if (lacksCredit()) {
            hasLackedCredit = true;
            creditStartNanos = endpoint.monotonicNanos();
        }
    }

    private boolean trySendCredit(long windowBytes) {
        long newLimit = receivedBytes - countBufferedBytes() + windowBytes;
        boolean isDue = session.isOpen()
                && newLimit > Math.max(byteLimit, receivedBytes)
                && byteLimit - receivedBytes < windowBytes * 7 / 8;
        if (isDue) {
            byteLimit = newLimit;
            session.send(new JobMessage.Credit(newLimit)::write);
        }
        return isDue;
    }
}
