package org.australis.node.admin;

import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.catalog.metadata.VersionSpan;
import org.australis.core.io.Futures;
import org.australis.core.time.Span;
import org.australis.core.time.Timestamps;
import org.australis.dataflow.LostRecordHandler.StoredRecord;
import org.australis.engine.plan.QueryPlan;
import org.australis.node.select.RecordReader;
import org.australis.transport.Endpoint;

/** Compares the output of a trial repair with the intact blocks and the digest of a damaged record. */
final class RecordComparison {
    /** What the record says of the trial's streams. */
    enum Verdict {
        CONTRADICTED,
        /** The intact blocks are equal, and the digest is lost or covers output that neither has. */
        POSSIBLE,
        /** The trial's rows in the damaged spans give the record its digest. */
        PROVEN
    }

    /** {@code damagedDigests} describes the output of the trial in the damaged spans from {@code trialFrom} on. */
    record Result(Verdict verdict, long trialFrom, OutputDigests damagedDigests) {}

    private final Endpoint endpoint;
    private final QueryEntry version;
    private final QueryEntry trial;
    private final StoredRecord stored;

    /** The log begins a lookback before the record, and the digest includes those rows. */
    private final long logStart;

    /** The time from which the trial computes what the version has logged. */
    private final long trialStart;

    /** Between two consecutive ones, the record and the trial each have all output or none. */
    private final TreeSet<Long> boundaries = new TreeSet<>();

    private final OutputDigests damagedDigests = new OutputDigests();
    private long digest;
    private boolean isDigestComplete;
    private boolean hasDifferentBlock;

    RecordComparison(Endpoint endpoint, QueryEntry version, QueryEntry trial, StoredRecord stored) {
        this.endpoint = endpoint;
        this.version = version;
        this.trial = trial;
        this.stored = stored;
        QueryPlan.StageInput lastStage =
                new QueryPlan.StageInput(false, version.stages().size() - 1);
        logStart = version.computeInputStart(lastStage);
        trialStart =
                trial.span().from() == version.computeRecordStart() && trial.computeInputStart(lastStage) == logStart
                        ? logStart
                        : trial.span().from();
        isDigestComplete =
                stored.digest() != 0 && stored.digestEnd() <= stored.logSpan().to();
        boundaries.addAll(List.of(
                trialStart,
                trial.span().from(),
                stored.logSpan().from(),
                stored.logSpan().to(),
                stored.digestEnd()));
        stored.damagedSpans().forEach(span -> boundaries.addAll(List.of(span.from(), span.to())));
    }

    /** Reads both outputs. The future fails if no replica serves a span for a session timeout. Call it once. */
    CompletableFuture<Result> compareOutputs() {
        return compareFrom(logStart);
    }

    private CompletableFuture<Result> compareFrom(long from) {
        if (hasDifferentBlock || from >= stored.logSpan().to()) {
            Verdict verdict = hasDifferentBlock || (isDigestComplete && digest != stored.digest())
                    ? Verdict.CONTRADICTED
                    : isDigestComplete ? Verdict.PROVEN : Verdict.POSSIBLE;
            return CompletableFuture.completedFuture(
                    new Result(verdict, trial.span().from(), damagedDigests));
        }
        Span span = new Span(from, boundaries.higher(from));
        return compareSpan(span).thenComposeAsync(_ -> compareFrom(span.to()), endpoint.scheduler()::execute);
    }

    private CompletableFuture<Void> compareSpan(Span span) {
        boolean isDamaged = stored.damagedSpans().stream()
                .anyMatch(damage -> damage.from() <= span.from() && span.from() < damage.to());
        boolean isInTrialRecord = span.from() >= trial.span().from();
        if (!isDamaged && span.from() >= stored.logSpan().from()) {
            return readDigests(version, span).thenCompose(storedDigests -> {
                addDigest(span, storedDigests.computeSum());
                return isInTrialRecord
                        ? readDigests(trial, span)
                                .thenAccept(trialDigests ->
                                        hasDifferentBlock = trialDigests.computeSum() != storedDigests.computeSum())
                        : CompletableFuture.completedFuture(null);
            });
        }
        if (span.from() < trialStart) {
            isDigestComplete = false;
            return CompletableFuture.completedFuture(null);
        }
        return readDigests(trial, span).thenAccept(trialDigests -> {
            addDigest(span, trialDigests.computeSum());
            if (isDamaged && isInTrialRecord) {
                damagedDigests.addAll(trialDigests);
            }
        });
    }

    private void addDigest(Span span, long spanDigest) {
        digest += span.from() < stored.digestEnd() ? spanDigest : 0;
    }

    /** {@code span} may include logged output that is outside the record of {@code entry}. */
    private CompletableFuture<OutputDigests> readDigests(QueryEntry entry, Span span) {
        RecordReader reader = new RecordReader(
                endpoint, List.of(entry.withStart(Timestamps.BEGINNING).withSpan(VersionSpan.UNLIMITED)), span, 1);
        CompletableFuture<OutputDigests> result = new CompletableFuture<>();
        addSteps(reader, span.to(), new OutputDigests(), result);
        return result.whenComplete((_, _) -> reader.close());
    }

    private void addSteps(
            RecordReader reader, long end, OutputDigests digests, CompletableFuture<OutputDigests> result) {
        Futures.addCallbacks(
                reader.readStep()
                        .thenCompose(step -> endpoint.scheduler()
                                .offload(() -> computeDigests(step))
                                .thenAccept(stepDigests -> {
                                    digests.addAll(stepDigests);
                                    if (step.to() == end) {
                                        result.complete(digests);
                                    } else {
                                        addSteps(reader, end, digests, result);
                                    }
                                })),
                _ -> {},
                result::completeExceptionally);
    }

    private static OutputDigests computeDigests(RecordReader.Step step) {
        OutputDigests digests = new OutputDigests();
        step.segments().forEach(segment -> segment.decodeParts().forEach(digests::addRows));
        return digests;
    }
}
