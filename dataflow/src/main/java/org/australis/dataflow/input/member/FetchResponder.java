package org.australis.dataflow.input.member;

import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.australis.catalog.metadata.TableEntry;
import org.australis.core.AustralisException;
import org.australis.core.io.Environment;
import org.australis.core.io.Futures;
import org.australis.core.io.Scheduler;
import org.australis.core.time.Span;
import org.australis.dataflow.input.wire.EncodedRows;
import org.australis.dataflow.input.wire.InputMessage;
import org.australis.dataflow.input.wire.InputRequest;
import org.australis.ingest.LocalPartitions;
import org.australis.ingest.PartitionView;
import org.australis.ingest.log.StreamSet;
import org.australis.ingest.state.StreamSpan;
import org.australis.transport.session.Session;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers the fetches of one session, in steps and under its credit. The rows are read, selected and encoded off the event loop. */
final class FetchResponder {
    private static final Logger LOG = LoggerFactory.getLogger(FetchResponder.class);

    /** A reader keeps one decoded part of each partition, so parts are smaller than the steps that read the log. */
    private static final int PARTS_PER_STEP = 4;

    /** A busy member takes far longer for a background task and a thread switch than for a step, so a read has several in one turn. */
    private static final int MAX_STEPS_PER_TURN = 16;

    private enum State {
        IDLE,
        AWAITING_CREDIT,
        READING
    }

    private final Environment environment;
    private final LocalPartitions partitions;
    private final ReadSlots slots;
    private final Session session;
    private final MembershipSender membership;
    private State state = State.IDLE;
    private @Nullable Answer answer;

    FetchResponder(Environment environment, LocalPartitions partitions, ReadSlots slots, Session session) {
        this.environment = environment;
        this.partitions = partitions;
        this.slots = slots;
        this.session = session;
        membership = new MembershipSender(session);
    }

    /** Closes the session if this node cannot read the partition, or has another copy than that of the earlier answers. */
    void startFetch(InputRequest.Fetch request) {
        PartitionView view = partitions.findPartition(request.partition());
        if (view != null && tryStartAnswer(new Answer(request, view, false))) {
            membership.sendAdditions(view, new StreamSet());
            resumeFetch();
        } else {
            session.close();
        }
    }

    /** Like {@link #startFetch}. It also closes the session if the log lacks one of the streams. */
    void startRead(InputRequest.Read request) {
        PartitionView view = partitions.findPartition(request.partition());
        Set<TableEntry.Stream> streams = new HashSet<>(request.streams());
        StreamSet indexes = new StreamSet();
        for (int index = 0; view != null && index < view.getStreams().size(); index++) {
            indexes.set(index, streams.remove(view.getStreams().get(index).getDefinition()));
        }
        StreamSpan span =
                new StreamSpan(indexes, request.span().from(), request.span().to());
        InputRequest.Fetch fetch = new InputRequest.Fetch(
                request.partition(), request.selection(), span, request.creditBytes(), false, true);
        if (view != null && streams.isEmpty() && tryStartAnswer(new Answer(fetch, view, true))) {
            resumeFetch();
        } else {
            session.close();
        }
    }

    void addCredit(long byteCount) {
        if (answer != null) {
            answer.creditBytes += byteCount;
            resumeFetch();
        }
    }

    void resumeFetch() {
        if (state == State.AWAITING_CREDIT && answer != null && !answer.isPaused() && session.isWritable()) {
            state = State.READING;
            answer.scheduleStep();
        }
    }

    private boolean tryStartAnswer(Answer next) {
        boolean isValid = state == State.IDLE
                && (answer == null || answer.view.equals(next.view))
                && next.request.span().streams().length()
                        <= next.view.getStreams().size()
                && next.request.selection().isValidFor(next.view.getTable().schema());
        if (isValid) {
            answer = next;
            state = State.AWAITING_CREDIT;
        }
        return isValid;
    }

    private void endAnswer(InputMessage message) {
        state = State.IDLE;
        session.send(message::write);
    }

    private void onFailure(AustralisException error) {
        LOG.debug("Cannot answer a fetch of {}: {}", session.getPeerName(), error.getMessage());
        endAnswer(
                error.code() == AustralisException.Code.LIMIT_EXCEEDED
                        ? new InputMessage.FetchFailure(String.valueOf(error.getMessage()))
                        : new InputMessage.FetchEnd());
    }

    private record PreparedStep(StreamSpan span, CompletableFuture<Supplier<EncodedRows>> rows) {}

    private final class Answer {
        private final InputRequest.Fetch request;
        private final PartitionView view;
        private final RowEncoder encoder;

        /** Whether it answers a {@link InputRequest.Read}. */
        private final boolean isRead;

        private long cursor;
        private long creditBytes;
        private long lastPartBytes;

        Answer(InputRequest.Fetch request, PartitionView view, boolean isRead) {
            this.isRead = isRead;
            creditBytes = request.maxBytes();
            lastPartBytes = Math.max(1, 2 * creditBytes / MAX_STEPS_PER_TURN);
            this.request = request;
            this.view = view;
            encoder = new RowEncoder(
                    view.getTable(),
                    request.selection(),
                    Math.ceilDiv(environment.capacities().stepRowCount(), PARTS_PER_STEP));
            cursor = request.span().from();
        }

        boolean isPaused() {
            return isRead && creditBytes <= 0;
        }

        void scheduleStep() {
            Scheduler scheduler = environment.scheduler();
            Futures.addCallbacks(
                    view.prefetchIndexes(
                            cursor,
                            request.span().to(),
                            countNextSteps() * environment.capacities().stepRowCount()),
                    _ -> {
                        if (request.isBacklog()) {
                            slots.acquireSlot(cursor, () -> runStep(slots::releaseSlot));
                        } else {
                            scheduler.executeComputation(
                                    environment.timeouts().failureTimeoutNanos(), () -> runStep(() -> {}));
                        }
                    },
                    FetchResponder.this::onFailure);
        }

        private void runStep(Runnable endListener) {
            CompletableFuture<List<InputMessage.FetchedRows>> step = tryBeginStep();
            if (step == null) {
                endListener.run();
            } else {
                Futures.addCallbacks(
                        step.whenComplete((_, _) -> endListener.run()), this::sendStep, FetchResponder.this::onFailure);
            }
        }

        /** Returns null if it has ended the answer instead. */
        private @Nullable CompletableFuture<List<InputMessage.FetchedRows>> tryBeginStep() {
            if (!session.isOpen() || !view.equals(partitions.findPartition(request.partition()))) {
                session.close();
                return null;
            }
            try {
                long readableTime = view.findReadableTime(cursor);
                long committedEnd = findCommonEnd(PartitionView.StreamView::getCommittedFrontier);
                long end = committedEnd > cursor || !request.includesUncommitted()
                        ? committedEnd
                        : findCommonEnd(this::findHeldEnd);
                if (readableTime > cursor) {
                    endAnswer(
                            new InputMessage.Trimmed(readableTime, partitions.isHistoryComplete(request.partition())));
                } else if (end <= cursor) {
                    endAnswer(new InputMessage.FetchEnd());
                } else if (isRead) {
                    return readSteps(end);
                } else {
                    long stepEnd = view.findStepEnd(
                            cursor, end, environment.capacities().stepRowCount());
                    return readStep(new StreamSpan(request.span().streams(), cursor, stepEnd), committedEnd > cursor);
                }
            } catch (AustralisException | UncheckedIOException exception) {
                onFailure(Futures.unwrapError(exception));
            }
            return null;
        }

        private long findCommonEnd(ToLongFunction<PartitionView.StreamView> endFinder) {
            return request.span().streams().stream()
                    .mapToLong(index -> endFinder.applyAsLong(view.getStreams().get(index)))
                    .reduce(request.span().to(), Math::min);
        }

        private long findHeldEnd(PartitionView.StreamView stream) {
            long end = Math.max(cursor, stream.getCommittedFrontier());
            for (Span span : stream.listUncommittedSpans()) {
                end = span.from() <= end ? Math.max(end, span.to()) : end;
            }
            return end;
        }

        private CompletableFuture<List<InputMessage.FetchedRows>> readStep(StreamSpan span, boolean isCommitted) {
            BiFunction<StreamSpan, EncodedRows, InputMessage.FetchedRows> messageFactory =
                    (part, rows) -> new InputMessage.FetchedRows(part, isCommitted, rows);
            return prepareRows(span, isCommitted, PartitionView.SegmentConsumer.NONE)
                    .thenCompose(rows -> offloadWork(() -> encoder.encodeSpan(span, rows.get(), messageFactory)));
        }

        /** A worker reads the steps one after the other, until they have used up the credit. */
        private CompletableFuture<List<InputMessage.FetchedRows>> readSteps(long end) {
            ArrayDeque<PreparedStep> steps = new ArrayDeque<>();
            long from = cursor;
            do {
                StreamSpan span = new StreamSpan(
                        request.span().streams(),
                        from,
                        view.findStepEnd(from, end, environment.capacities().stepRowCount()));
                steps.add(new PreparedStep(span, prepareTranscoding(span)));
                from = span.to();
            } while (from < end
                    && steps.size() < countNextSteps()
                    && steps.getLast().rows().isDone()
                    && view.findReadableTime(from) == from);
            long maxBytes = creditBytes;
            return steps.getLast()
                    .rows()
                    .thenCompose(_ -> offloadWork(() -> {
                        List<InputMessage.FetchedRows> parts = new ArrayList<>();
                        for (long byteCount = 0;
                                !steps.isEmpty() && byteCount < maxBytes;
                                byteCount += parts.getLast().rows().estimateBufferedBytes()) {
                            PreparedStep step = steps.remove();
                            parts.add(new InputMessage.FetchedRows(
                                    step.span(), true, step.rows().join().get()));
                        }
                        return parts;
                    }));
        }

        private CompletableFuture<Supplier<EncodedRows>> prepareTranscoding(StreamSpan span) {
            SegmentTranscoder transcoder = new SegmentTranscoder(
                    view.getTable().schema().size(), request.selection(), new Span(span.from(), span.to()));
            return prepareRows(span, true, transcoder)
                    .thenApply(rows -> () -> transcoder.finishStep(encoder.selectRows(rows.get())));
        }

        private int countNextSteps() {
            return isRead ? Math.clamp(Math.ceilDiv(creditBytes, lastPartBytes), 1, MAX_STEPS_PER_TURN) : 1;
        }

        private CompletableFuture<Supplier<List<PartitionView.StreamRows>>> prepareRows(
                StreamSpan span, boolean isCommitted, PartitionView.SegmentConsumer consumer) {
            return view.readStreamsAsynchronously(
                    span, isCommitted, request.selection().findReadColumns()::get, consumer);
        }

        private <T> CompletableFuture<T> offloadWork(Supplier<T> work) {
            return request.isBacklog()
                    ? environment.scheduler().offloadInBackground(work)
                    : environment.scheduler().offload(work);
        }

        private void sendStep(List<InputMessage.FetchedRows> messages) {
            for (InputMessage.FetchedRows message : messages) {
                session.send(message::write);
                lastPartBytes = message.rows().estimateBufferedBytes();
                creditBytes -= lastPartBytes;
                cursor = message.span().to();
            }
            if (cursor >= request.span().to()
                    || (creditBytes <= 0 && !isRead)
                    || !view.equals(partitions.findPartition(request.partition()))) {
                endAnswer(new InputMessage.FetchEnd());
            } else {
                state = State.AWAITING_CREDIT;
                resumeFetch();
            }
        }
    }
}
