package org.australis.engine;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.io.Capacities;
import org.australis.core.schema.Schema;
import org.australis.core.storage.ImmutableFile;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.australis.engine.operator.Operator;
import org.australis.engine.operator.SelectionReader;
import org.australis.engine.operator.TableReader;
import org.australis.engine.state.RowSelection;
import org.australis.engine.store.KeyedStore;
import org.jspecify.annotations.Nullable;

/** Pushes batches through one instance of an {@link OperatorGraph}, and enforces its memory quota. */
final class OperatorPipeline implements Pipeline {
    /** Covers the state format of every operator. */
    private static final int CHECKPOINT_VERSION = 4;

    /** Has the state of all stores after that of the operators. It is written only if a store has entries. */
    private static final int STORES_CHECKPOINT_VERSION = 5;

    /** Differs only in the sealed panes, whose reader tells the forms apart. */
    private static final int MIN_CHECKPOINT_VERSION = 3;

    private static final int COLUMN_OVERHEAD_BYTES = 48;

    /** Bounds what a step holds, encodes and sends at once. */
    private static final long MAX_CHUNK_BYTES = 4 << 20;

    /** Abandons an attempt of {@link #runStep}. */
    private static final class StepOverflow extends RuntimeException {
        private static final long serialVersionUID = 1L;

        StepOverflow() {
            super(null, null, false, false);
        }
    }

    private final OperatorGraph graph;
    private final long chunkBytes;

    @SuppressWarnings("VolatileArrayField") // The array is replaced whole, and its elements never change.
    private volatile Operator[] operators;

    /** The number of pipelines that hold {@link #operators} since a fork, or null if this one owns them. Only an owner modifies them. */
    private volatile @Nullable AtomicInteger holderCount;

    private volatile boolean isCancelled;
    private final List<Consumer<Batch>> outputs = new ArrayList<>();
    private final List<Batch> pendingOutput = new ArrayList<>();
    private long pendingOutputBytes;
    private long lastBoundary;

    /** The state before the current step. A fork of state that met the quota can be larger, and no shorter step would help. */
    private long initialStateBytes;

    private boolean hasAcceptedRows;
    /** Whether the running step can be abandoned and repeated. */
    private boolean isStepRepeatable;

    OperatorPipeline(OperatorGraph graph, Operator[] operators, long lastBoundary) {
        this.graph = graph;
        this.operators = operators;
        this.lastBoundary = lastBoundary;
        chunkBytes = Math.min(MAX_CHUNK_BYTES, graph.memoryQuotaBytes() / 8);
        connectOperators();
    }

    /** Copies the operators unless no other pipeline holds them. */
    private void acquireOperators() {
        AtomicInteger count = holderCount;
        if (count == null) {
            return;
        }
        if (count.get() > 1) {
            operators = forkOperators();
            count.decrementAndGet();
            connectOperators();
        }
        holderCount = null;
        if (isCancelled) {
            cancel();
        }
    }

    private boolean sharesOperators() {
        AtomicInteger count = holderCount;
        return count != null && count.get() > 1;
    }

    private void connectOperators() {
        outputs.clear();
        for (OperatorGraph.Vertex vertex : graph.vertices()) {
            outputs.add(createOutput(vertex.consumers()));
        }
    }

    private Consumer<Batch> createOutput(List<OperatorGraph.Edge> consumers) {
        OperatorGraph.Edge edge = consumers.getFirst();
        return consumers.size() == 1 && !edge.isOutput() && operators[edge.vertex()] instanceof SelectionReader reader
                ? new SelectionOutput(consumers, reader)
                : batch -> deliverBatch(batch, consumers);
    }

    /** The output of an operator whose only consumer also reads selections. */
    private final class SelectionOutput implements Consumer<Batch>, SelectionReader {
        private final List<OperatorGraph.Edge> consumers;
        private final SelectionReader reader;

        SelectionOutput(List<OperatorGraph.Edge> consumers, SelectionReader reader) {
            this.consumers = consumers;
            this.reader = reader;
        }

        @Override
        public void accept(Batch batch) {
            deliverBatch(batch, consumers);
        }

        @Override
        public void acceptSelection(Batch batch, RowSelection selection) {
            reader.acceptSelection(batch, selection);
            checkMemoryQuota();
        }
    }

    @Override
    public void accept(int port, Batch batch) {
        // The planner may have simplified away the part of the plan that reads a port.
        if (!batch.isEmpty() && port < graph.consumersByPort().size()) {
            acquireOperators();
            hasAcceptedRows = true;

            Schema tableSchema = graph.tableSchema();
            Batch rows = tableSchema == null ? batch : PlannedRows.conformRows(batch, tableSchema);
            if (operators.length > 0 && operators[operators.length - 1] instanceof TableReader reader) {
                rows = reader.takeRows(rows);
                checkMemoryQuota();
            }
            deliverBatch(rows, graph.consumersByPort().get(port));
        }
    }

    @Override
    public Batch advance(long boundary) {
        if (boundary < lastBoundary || (boundary == lastBoundary && hasAcceptedRows)) {
            throw new IllegalArgumentException("boundary " + Timestamps.format(boundary)
                    + " does not follow the last boundary " + Timestamps.format(lastBoundary));
        }
        if (boundary == lastBoundary) {
            return Batch.EMPTY;
        }
        acquireOperators();
        for (int index = 0; index < operators.length; index++) {
            operators[index].advance(boundary, outputs.get(index));
        }
        checkMemoryQuota();
        Batch output = Batch.concatenate(pendingOutput);
        discardPendingOutput();
        lastBoundary = boundary;
        return output;
    }

    /** A step that can overflow runs beside a fork of the state, from which it is repeated with an earlier boundary. */
    @Override
    public @Nullable Chunk runStep(List<PortBatch> input, long from, long limit, boolean allowsLargeOutput) {
        List<PortBatch> readInput = omitUnreadColumns(input);
        boolean isCompactionDue = isCompactionDue(readInput);
        boolean canOverflow =
                Timestamps.add(from, graph.safeStepDuration()) < limit || isLargeInput(readInput, from, limit);
        if (!allowsLargeOutput
                && needsLargeCopies(
                        readInput,
                        canOverflow || sharesOperators(),
                        isCompactionDue,
                        graph.stateGrowth().canEmitTable(from, limit))) {
            return null;
        }
        acquireOperators();
        if (isCompactionDue) {
            Stream.of(operators).forEach(Operator::freeExpiredRows);
        }
        for (long boundary = limit; ; ) {
            boolean isSingleTimestamp = boundary <= from + 1;
            isStepRepeatable = canOverflow && !(isSingleTimestamp && allowsLargeOutput);
            Operator[] backup = isStepRepeatable ? forkOperators() : operators;
            initialStateBytes = estimateStateBytes();
            try {
                for (PortBatch batch : input) {
                    accept(
                            batch.port(),
                            boundary == limit ? batch.rows() : batch.rows().slice(from, boundary));
                }
                return new Chunk(boundary, advance(boundary));
            } catch (StepOverflow | AustralisException exception) {
                if (exception instanceof AustralisException error
                        && !(isStepRepeatable && error.code() == AustralisException.Code.LIMIT_EXCEEDED)) {
                    throw error;
                }
                boundary = Math.max(from + 1, findMedianTime(input, from, boundary));
                operators = backup;
                connectOperators();
                discardPendingOutput();
                if (isCancelled) {
                    cancel();
                }
                if (isSingleTimestamp) {
                    return null;
                }
            } finally {
                isStepRepeatable = false;
                initialStateBytes = 0;
            }
        }
    }

    private List<PortBatch> omitUnreadColumns(List<PortBatch> input) {
        List<Integer> columns = graph.inputColumns();
        if (columns == null) {
            return input;
        }
        List<PortBatch> result = new ArrayList<>(input.size());
        for (PortBatch batch : input) {
            if (!batch.rows().isEmpty()) {
                result.add(new PortBatch(batch.port(), batch.rows().selectColumns(columns)));
            }
        }
        return result;
    }

    /** Operators let expired rows double their state, since freeing them copies the rest. Near a quota, a sixteenth is the most. */
    private boolean isCompactionDue(List<PortBatch> input) {
        long stateBytes = estimateStateBytes();
        return stateBytes > 0
                && !hasAcceptedRows
                && (stateBytes + 2 * PortBatch.estimateTotalBytes(input) > graph.memoryQuotaBytes() / 4 * 3
                        || graph.isStateScarce().getAsBoolean())
                && Stream.of(operators)
                                .mapToLong(Operator::estimateExpiredBytes)
                                .sum()
                        > stateBytes / 16;
    }

    /** Operators copy their input into their state. A fork, a compaction, a resize of a table, or its output, copies the state. */
    private boolean needsLargeCopies(
            List<PortBatch> input, boolean needsFork, boolean needsCompaction, boolean canEmitTable) {
        long limitBytes = graph.memoryQuotaBytes() / 4;
        return PortBatch.estimateTotalBytes(input) > limitBytes
                || (canEmitTable && estimateTemporaryBytes() > limitBytes)
                || (estimateStateBytes() > limitBytes
                        && (canEmitTable
                                || needsCompaction
                                || estimateResizeBytes(input) > limitBytes
                                || (needsFork && estimateForkBytes() > limitBytes)));
    }

    private long estimateResizeBytes(List<PortBatch> input) {
        long rowCount =
                input.stream().mapToLong(batch -> batch.rows().rowCount()).sum();
        return Stream.of(operators)
                .mapToLong(operator -> operator.estimateResizeBytes(rowCount))
                .sum();
    }

    /** Returns whether the input exceeds a chunk, or could fill the quota with state that shorter steps would release in time. */
    private boolean isLargeInput(List<PortBatch> input, long from, long limit) {
        long growthBytes = 0;
        for (PortBatch batch : input) {
            growthBytes += graph.stateGrowth().estimateMaxBytes(batch.rows(), from, limit);
        }
        return PortBatch.estimateTotalBytes(input) > chunkBytes
                || estimateStateBytes() + growthBytes > graph.memoryQuotaBytes();
    }

    private long estimateTemporaryBytes() {
        long maxBytes = 0;
        for (Operator operator : operators) {
            maxBytes = Math.max(maxBytes, operator.estimateTemporaryBytes());
        }
        return maxBytes;
    }

    @Override
    public void cancel() {
        isCancelled = true;
        if (holderCount == null) {
            Stream.of(operators).forEach(Operator::cancel);
        }
    }

    /** Returns the median result time of the pending output, or else of the input before {@code boundary}. */
    private long findMedianTime(List<PortBatch> input, long from, long boundary) {
        long[] times = (pendingOutput.isEmpty() ? input.stream().map(PortBatch::rows) : pendingOutput.stream())
                .flatMapToLong(batch -> Arrays.stream(batch.times(), 0, batch.rowCount()))
                .filter(time -> time < boundary)
                .sorted()
                .toArray();
        return times.length > 0 ? times[times.length / 2] : (from >> 1) + (boundary >> 1);
    }

    private void discardPendingOutput() {
        pendingOutput.clear();
        pendingOutputBytes = 0;
        hasAcceptedRows = false;
    }

    private Operator[] forkOperators() {
        Operator[] forks = new Operator[operators.length];
        Arrays.setAll(forks, index -> operators[index].fork());
        return forks;
    }

    /** The quota is checked after each batch on each edge, so an operator with unbounded output is stopped early. */
    private void deliverBatch(Batch batch, List<OperatorGraph.Edge> consumers) {
        if (isCancelled) {
            throw new CancellationException("the step after " + Timestamps.format(lastBoundary) + " was cancelled");
        }
        if (batch.isEmpty()) {
            return;
        }
        for (int index = 0; index < consumers.size(); index++) {
            OperatorGraph.Edge edge = consumers.get(index);
            if (edge.isOutput()) {
                pendingOutput.add(batch);
                pendingOutputBytes += batch.estimateBytes() + COLUMN_OVERHEAD_BYTES * (batch.columns().length + 1L);
            } else {
                operators[edge.vertex()].accept(edge.port(), batch, outputs.get(edge.vertex()));
            }
        }
        checkMemoryQuota();
    }

    private void checkMemoryQuota() {
        long stateBytes = estimateStateBytes();
        boolean exceedsQuota = stateBytes + pendingOutputBytes > Math.max(graph.memoryQuotaBytes(), initialStateBytes);
        if (isStepRepeatable && (exceedsQuota || pendingOutputBytes > chunkBytes)) {
            throw new StepOverflow();
        }
        if (pendingOutputBytes > Capacities.MAX_SEGMENT_BYTES) {
            pendingOutput.clear();
            throw new AustralisException(
                    AustralisException.Code.LIMIT_EXCEEDED,
                    "the output of one step after boundary " + Timestamps.format(lastBoundary)
                            + " exceeds the limit of " + Capacities.MAX_SEGMENT_BYTES + " bytes");
        }
        if (exceedsQuota) {
            pendingOutput.clear();
            throw new AustralisException(
                    AustralisException.Code.LIMIT_EXCEEDED,
                    "the query holds " + stateBytes + " bytes of state and " + pendingOutputBytes
                            + " bytes of pending output after boundary " + Timestamps.format(lastBoundary)
                            + ", which exceeds its memory quota of " + graph.memoryQuotaBytes() + " bytes");
        }
    }

    @Override
    public Pipeline fork() {
        checkAtBoundary("fork");
        AtomicInteger count = Objects.requireNonNullElseGet(holderCount, () -> new AtomicInteger(1));
        count.incrementAndGet();
        holderCount = count;
        OperatorPipeline copy = new OperatorPipeline(graph, operators, lastBoundary);
        copy.holderCount = count;

        return copy;
    }

    @Override
    public long estimateForkBytes() {
        return new StateFootprint(operators).getMutableBytes();
    }

    @Override
    public StateFootprint measureFootprint() {
        return new StateFootprint(operators);
    }

    @Override
    public void writeCheckpoint(WireWriter writer) {
        checkAtBoundary("writeCheckpoint");
        acquireOperators();
        boolean hasStoredEntries = streamStores().anyMatch(store -> !store.isEmpty());
        writer.writeVarLong(hasStoredEntries ? STORES_CHECKPOINT_VERSION : CHECKPOINT_VERSION);
        writer.writeVarLong(operators.length);
        writer.writeLong(lastBoundary);
        for (Operator operator : operators) {
            operator.writeState(writer);
        }
        if (hasStoredEntries) {
            for (Operator operator : operators) {
                writer.writeList(operator.listStores(), (output, store) -> store.writeState(output));
            }
        }
    }

    @Override
    public List<ImmutableFile> listFiles() {
        return streamStores().flatMap(store -> store.listFiles().stream()).toList();
    }

    @Override
    public long countFileBytes() {
        long total = 0;
        for (Operator operator : operators) {
            for (KeyedStore store : operator.listStores()) {
                total += store.getFileBytes();
            }
        }
        return total;
    }

    @Override
    public boolean mayBlock() {
        for (Operator operator : operators) {
            for (KeyedStore store : operator.listStores()) {
                if (store.mayBlock() || store.shouldTakeState(operator.estimateStateBytes())) {
                    return true;
                }
            }
        }
        return false;
    }

    private Stream<KeyedStore> streamStores() {
        return Stream.of(operators).flatMap(operator -> operator.listStores().stream());
    }

    void readCheckpoint(WireReader reader) {
        long version = reader.readVarLong();
        if (version < MIN_CHECKPOINT_VERSION || version > STORES_CHECKPOINT_VERSION) {
            throw reader.createError("pipeline checkpoint has version " + version + "; expected "
                    + MIN_CHECKPOINT_VERSION + " to " + STORES_CHECKPOINT_VERSION);
        }
        long operatorCount = reader.readVarLong();
        if (operatorCount != operators.length) {
            throw reader.createError(
                    "pipeline checkpoint has " + operatorCount + " operators; the plan has " + operators.length);
        }
        lastBoundary = reader.readLong();
        try {
            for (Operator operator : operators) {
                operator.readState(reader);
            }
            if (version == STORES_CHECKPOINT_VERSION) {
                // A later release may give an operator further stores, which begin empty.
                for (Operator operator : operators) {
                    List<KeyedStore> stores = operator.listStores();
                    stores.subList(0, reader.readCount(stores.size())).forEach(store -> store.readState(reader));
                }
            }
        } catch (RuntimeException exception) {
            // Batches describe their own columns, so one that does not fit the plan fails only where an operator uses
            // it.
            throw new AustralisException(
                    AustralisException.Code.CORRUPT,
                    "the operator state before byte " + reader.position() + " of a pipeline checkpoint is malformed: "
                            + exception,
                    exception);
        }
    }

    private void checkAtBoundary(String methodName) {
        if (hasAcceptedRows) {
            throw new IllegalStateException(methodName + " was called between accept and advance");
        }
    }

    @Override
    public long estimateStateBytes() {
        long total = 0;
        for (Operator operator : operators) {
            total += operator.estimateStateBytes();
        }
        return total;
    }

    @Override
    public @Nullable ToLongFunction<Batch> forkUpdateIndex() {
        checkAtBoundary("forkUpdateIndex");
        return operators.length > 0 && operators[operators.length - 1] instanceof UpdateIndexOperator index
                ? index.forkIndex()
                : null;
    }

    @Override
    public long getOpenSessionStart() {
        long start = Timestamps.END;
        for (Operator operator : operators) {
            start = Math.min(start, operator.getOpenSessionStart());
        }
        return start;
    }

    @Override
    public long getErrorCount() {
        long total = 0;
        for (Operator operator : operators) {
            total += operator.getErrorCount();
        }
        return total;
    }
}
