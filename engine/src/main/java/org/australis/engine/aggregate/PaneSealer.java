package org.australis.engine.aggregate;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.ObjLongConsumer;
import java.util.stream.Stream;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.WireReader;
import org.australis.engine.plan.PlanNode;
import org.australis.engine.plan.QueryPlan;
import org.jspecify.annotations.Nullable;

/**
 * Seals the panes in a scan's output for the hopping or cumulative window that reads them. That needs no state, so it can run in
 * parallel on other nodes, and the stage only retains the bytes. The result has one row per pane, with the pane's result time and the
 * columns: encoded states, key hashes, pane start, state count. Any thread may use an instance.
 */
public final class PaneSealer {
    private final Aggregation aggregation;

    /** Receives one row of a sealed batch. */
    interface PaneConsumer {
        void acceptPane(long start, SealedStates states, int stateCount);
    }

    private PaneSealer(Aggregation aggregation) {
        this.aggregation = aggregation;
    }

    /** Returns null unless the scan's only reader is one partition of a window that seals the same panes. */
    public static @Nullable PaneSealer tryCreate(QueryPlan plan, int scanIndex) {
        for (QueryPlan.Stage stage : plan.stages()) {
            int port = stage.inputs().indexOf(new QueryPlan.StageInput(true, scanIndex));
            List<PlanNode> readers =
                    streamReaders(stage.root(), port).distinct().toList();
            if (stage.partitionCount() == 1
                    && readers.size() == 1
                    && readers.getFirst() instanceof PlanNode.WindowAggregate window
                    && WindowAggregateOperator.canSealInput(window)
                    && plan.scans().get(scanIndex).root() instanceof PlanNode.WindowAggregate partial
                    && Timestamps.computeGcd(partial.slide(), partial.size())
                            == Timestamps.computeGcd(window.slide(), window.size())) {
                return new PaneSealer(Aggregation.create(window.input().schema(), window.keys(), window.calls(), true));
            }
        }
        return null;
    }

    private static Stream<PlanNode> streamReaders(PlanNode node, int port) {
        return node.inputs().stream()
                .flatMap(input -> input instanceof PlanNode.Input leaf && leaf.port() == port
                        ? Stream.of(node)
                        : streamReaders(input, port));
    }

    /** Returns the equivalent of {@code states}, the output of one step of the pipeline that reads all rows of the scan. */
    public Batch sealPanes(Batch states) {
        List<Batch> panes = new ArrayList<>();
        forEachPane(states, (pane, start) -> {
            SealedStates sealed = SealedStates.encodeStates(pane, aggregation);
            panes.add(new Batch(1, new long[] {pane.times()[0]}, new Column[] {
                wrapBytes(sealed.getEncoding()),
                wrapBytes(sealed.encodeHashes()),
                new Column.Longs(new long[] {start}, null),
                new Column.Ints(new int[] {pane.rowCount()}, null)
            }));
        });
        return Batch.concatenate(panes);
    }

    /** Passes each run of {@code states} with one pane start in column 0 to {@code consumer}. */
    static void forEachPane(Batch states, ObjLongConsumer<Batch> consumer) {
        for (int first = 0, end; first < states.rowCount(); first = end) {
            end = findPaneEnd(states, first);
            consumer.accept(states.copyRange(first, end), states.getLongs(0)[first]);
        }
    }

    /** Returns the first row after {@code first} with another pane start, or the row count. */
    static int findPaneEnd(Batch states, int first) {
        long[] starts = states.getLongs(0);
        int rowCount = states.rowCount();
        int offset = Arrays.mismatch(starts, first, rowCount - 1, starts, first + 1, rowCount);
        return offset < 0 ? rowCount : first + 1 + offset;
    }

    /** Tells a non-empty result of {@link #sealPanes} from a state batch, which begins with the pane start. */
    static boolean isSealed(Batch batch) {
        return batch.getColumn(0) instanceof Column.Bytes;
    }

    /** Reads a result of {@link #sealPanes}. A pane that has the whole array of its column retains it without a copy. */
    static void readPanes(Batch batch, PaneConsumer consumer) {
        Column.Bytes encodings = (Column.Bytes) batch.getColumn(0);
        Column.Bytes hashes = (Column.Bytes) batch.getColumn(1);
        for (int row = 0; row < batch.rowCount(); row++) {
            byte[] encoding = encodings.getLength(row) == encodings.data().length
                    ? encodings.data()
                    : Arrays.copyOfRange(
                            encodings.data(),
                            encodings.offsets()[row],
                            encodings.offsets()[row + 1]);
            consumer.acceptPane(
                    batch.getLongs(2)[row],
                    SealedStates.wrapEncoding(
                            encoding, new WireReader(hashes.data(), hashes.offsets()[row], hashes.getLength(row))),
                    batch.getInts(3)[row]);
        }
    }

    private static Column wrapBytes(byte[] value) {
        return new Column.Bytes(new int[] {0, value.length}, value, null);
    }
}
