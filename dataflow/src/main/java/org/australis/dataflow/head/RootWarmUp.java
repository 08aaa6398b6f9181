package org.australis.dataflow.head;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.australis.core.time.Timestamps;
import org.australis.ingest.log.StreamSet;

/**
 * The input that a stable state has in one scan of a table, and that another scan of that table must still read. Output that lacks any of
 * it is the result over no subset of the input.
 */
final class RootWarmUp {
    static final RootWarmUp NONE = new RootWarmUp(List.of());

    private record PortSpan(int port, long from, long to) {}

    private final List<PortSpan> spans;

    private RootWarmUp(List<PortSpan> spans) {
        this.spans = spans;
    }

    /** Returns that of lanes which run {@code program} from the state of {@code root}, and whose stages are at {@code rootTime}. */
    static RootWarmUp compute(StreamIndex index, LaneOperators root, HeadProgram program, long rootTime) {
        long[] starts = IntStream.range(0, program.getScans().size())
                .mapToLong(port -> Math.max(
                        program.findScanStart(port, rootTime),
                        root.runsScan(port) ? root.getScanCursor(port) : Timestamps.BEGINNING))
                .map(start -> Math.min(start, rootTime))
                .toArray();
        List<PortSpan> spans = new ArrayList<>();
        for (int port = 0; port < starts.length; port++) {
            for (int other = 0; other < starts.length; other++) {
                long from = Math.max(starts[port], Timestamps.subtract(rootTime, program.getLookback(other)));
                if (from < starts[other] && index.getTable(port).equals(index.getTable(other))) {
                    spans.add(new PortSpan(port, from, starts[other]));
                }
            }
        }
        return new RootWarmUp(spans);
    }

    /** Returns whether a lane that begins with {@code fork} omits some of this input. Before its due end, it fetches nothing. */
    boolean isOmittedBy(Fork fork, ScanInputs inputs) {
        return spans.stream().anyMatch(span -> span.from() < fork.start())
                || hasGap(
                        inputs,
                        fork.start() < fork.dueEnd()
                                ? LaneInput.Coverage::unbuffered
                                : LaneInput.Coverage::unavailable);
    }

    /** Returns whether {@code selector} yields a stream for some of this input. */
    boolean hasGap(ScanInputs inputs, Function<LaneInput.Coverage, StreamSet> selector) {
        for (PortSpan span : spans) {
            for (long time = span.from(); time < span.to(); ) {
                LaneInput.Coverage coverage = inputs.findCoverage(time, span.to());
                if (!inputs.getIndex()
                        .selectPort(span.port(), selector.apply(coverage))
                        .isEmpty()) {
                    return true;
                }
                time = coverage.to();
            }
        }
        return false;
    }

    /** Returns whether {@code lane} has omitted some of this input that can affect its next output. */
    boolean isOmittedBy(Lane lane, StreamIndex index) {
        for (PortSpan span : spans) {
            long from = Math.max(span.from(), lane.getLookbackStart());
            if (from < span.to()
                    && lane.getAbsences().listRuns(from, span.to()).stream()
                            .anyMatch(run -> !index.selectPort(span.port(), run.streams())
                                    .isEmpty())) {
                return true;
            }
        }
        return false;
    }
}
