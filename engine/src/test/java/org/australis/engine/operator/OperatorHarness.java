package org.australis.engine.operator;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.australis.core.batch.Batch;
import org.australis.core.batch.RowOrder;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;

/**
 * Checks the {@link Operator} contract. It runs one input under random schedules of boundaries, batch edges, row order
 * and port order, forks and restores the operator at each boundary, and requires the same rows from every schedule.
 */
public final class OperatorHarness {
    private static final int[] BOUNDARY_COUNTS = {1, 3, 10, 30, 30, 100};

    private final Supplier<? extends Operator> factory;
    private final Batch[] inputs;
    private final Random random;

    private record PortBatch(int port, Batch batch) {}

    private OperatorHarness(Supplier<? extends Operator> factory, long seed, Batch[] inputs) {
        this.factory = factory;
        this.inputs = inputs;
        this.random = new Random(seed);
    }

    /** Checks the contract for the whole input of each port, and returns the output in canonical order. */
    public static Batch verifyContract(Supplier<? extends Operator> factory, long seed, Batch... inputs) {
        OperatorHarness harness = new OperatorHarness(factory, seed, inputs);
        Operator baseline = factory.get();
        Batch expected = RowOrder.sort(harness.runStep(baseline, Timestamps.BEGINNING, Timestamps.END));
        for (int boundaryCount : BOUNDARY_COUNTS) {
            harness.runSchedule(harness.drawBoundaries(boundaryCount, expected), expected, baseline.getErrorCount());
        }
        return expected;
    }

    /** Asserts that two batches hold the same multiset of rows, result times included. */
    public static void assertSameRows(Batch actual, Batch expected) {
        assertThat(TestRow.fromBatch(RowOrder.sort(actual))).isEqualTo(TestRow.fromBatch(RowOrder.sort(expected)));
    }

    private void runSchedule(Collection<Long> boundaries, Batch expected, long expectedErrorCount) {
        Operator operator = factory.get();
        long from = Timestamps.BEGINNING;
        for (long to : boundaries) {
            Batch expectedStep = expected.slice(from, to);
            List<Operator> instances = List.of(operator, operator.fork(), restoreCheckpoint(operator));
            for (Operator instance : instances) {
                assertSameRows(runStep(instance, from, to), expectedStep);
            }
            Operator copy = instances.get(random.nextBoolean() ? 1 : 2);
            if (random.nextInt(10) == 0) {
                // A fork that runs ahead must leave its origin unchanged.
                assertSameRows(runStep(copy.fork(), to, Timestamps.END), expected.slice(to, Timestamps.END));
            }
            operator = random.nextInt(3) == 0 ? copy : operator;
            assertThat(operator.estimateStateBytes()).isNotNegative();
            from = to;
        }
        assertThat(operator.getErrorCount()).isEqualTo(expectedErrorCount);
    }

    private Operator restoreCheckpoint(Operator operator) {
        WireWriter writer = new WireWriter();
        operator.writeState(writer);
        operator.listStores().forEach(store -> store.writeState(writer));
        WireReader reader = new WireReader(writer.toByteArray());
        Operator restored = factory.get();
        restored.readState(reader);
        restored.listStores().forEach(store -> store.readState(reader));
        assertThat(reader.remaining()).as("unread checkpoint bytes").isZero();
        return restored;
    }

    /** Draws boundaries at and next to the result times of input and output rows. The last one is END. */
    private Set<Long> drawBoundaries(int count, Batch expected) {
        Set<Long> boundaries = new TreeSet<>(List.of(Timestamps.END));
        for (int index = 0; index < count; index++) {
            Batch source = random.nextBoolean() ? expected : inputs[random.nextInt(inputs.length)];
            if (!source.isEmpty()) {
                boundaries.add(source.times()[random.nextInt(source.rowCount())] + random.nextInt(-1, 3));
            }
        }
        return boundaries;
    }

    private Batch runStep(Operator operator, long from, long to) {
        List<PortBatch> batches = new ArrayList<>();
        for (int port = 0; port < inputs.length; port++) {
            Batch input = inputs[port].slice(from, to);
            int[] rows = IntArrays.shuffle(IntStream.range(0, input.rowCount()).toArray(), random);
            int maxBatchSize = random.nextBoolean() ? 4 : rows.length;
            int first = 0;
            while (first < rows.length) {
                int end = Math.min(rows.length, first + 1 + random.nextInt(maxBatchSize));
                batches.add(new PortBatch(port, input.gather(Arrays.copyOfRange(rows, first, end), end - first)));
                first = end;
            }
        }
        Collections.shuffle(batches, random);
        List<Batch> output = new ArrayList<>();
        for (PortBatch batch : batches) {
            operator.accept(batch.port(), batch.batch(), output::add);
        }
        operator.advance(to, output::add);
        return Batch.concatenate(output);
    }
}
