package org.australis.simulation.fuzz;

import static org.australis.core.time.Timestamps.SECOND;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.australis.catalog.metadata.QueryEntry;
import org.australis.client.lifecycle.AlertLifecycle;
import org.australis.client.subscriber.QueryEvent;
import org.australis.core.AustralisException;
import org.australis.core.batch.Batch;
import org.australis.core.batch.Column;
import org.australis.core.io.Storage;
import org.australis.core.schema.AlertTiming;
import org.australis.core.schema.DataType;
import org.australis.core.schema.Field;
import org.australis.core.schema.KeyTolerance;
import org.australis.core.schema.Schema;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.australis.protocol.admin.AdminMethods.QueryDescription;
import org.australis.simulation.Simulation;
import org.australis.simulation.workload.QuerySpec;
import org.australis.simulation.workload.QueryTemplate;
import org.australis.simulation.workload.Topology;
import org.australis.testkit.SimulatedProcess;
import org.australis.testkit.SimulatedWorld;

/** The frames and files of a simulation with faults, as a source of valid input for any decoder. */
final class RecordedBytes {
    private static final int MAX_FRAME_BYTES = 8192;
    private static final int MAX_OFFSET = 72;
    private static final int SHORT_FRAME_BYTES = 192;
    private static final int MAX_INPUT_COUNT = 200;

    /** One frame per first byte and approximate length, which is a cheap way to get every kind of message. */
    private final Map<List<Integer>, byte[]> framesByShape = new LinkedHashMap<>();

    private final List<byte[]> samples = new ArrayList<>();
    private final List<QueryEntry> queries;

    RecordedBytes() {
        SimulatedWorld world = new SimulatedWorld(Mutator.SEED);
        world.getNetwork().setInterceptor((_, frame) -> {
            addFrame(frame);
            return frame;
        });
        Simulation simulation = new Simulation(
                world,
                new Topology(3, 1, 1),
                QueryTemplate.STANDARD.stream().map(QuerySpec::of).toList());
        simulation.getNetwork().isolate("r2");
        simulation.runFor(5 * SECOND);
        simulation.healAll();
        simulation.runFor(3 * SECOND);
        world.getProcess("r3-n1").eraseDisk();
        simulation.healAll();
        simulation.runFor(8 * SECOND);
        world.listProcesses().forEach(this::addFiles);
        samples.addAll(framesByShape.values());
        samples.add(encodeAlertState());
        // Small values are valid in most formats, also in those that the simulation does not write.
        SplittableRandom random = world.createRandom();
        for (int index = 0; index < 20; index++) {
            byte[] sample = new byte[SHORT_FRAME_BYTES];
            random.ints(4L * index, 0, sample.length).forEach(position -> sample[position]++);
            samples.add(sample);
        }
        queries = simulation.getCluster().getCatalog().list(QueryEntry.KIND);
    }

    List<QueryEntry> getQueries() {
        return queries;
    }

    /** Tries a decoder at the first offsets of each sample, and returns the shortest and longest ranges consumed. */
    List<byte[]> findValidInputs(Consumer<WireReader> decoder) {
        NavigableMap<Integer, byte[]> inputsByLength = new TreeMap<>();
        for (byte[] sample : samples) {
            for (int offset = 0; offset < Math.min(sample.length, MAX_OFFSET); offset++) {
                WireReader reader = new WireReader(sample, offset, sample.length - offset);
                if (isDecodable(reader, decoder)) {
                    inputsByLength.put(
                            reader.position(), Arrays.copyOfRange(sample, offset, offset + reader.position()));
                }
            }
        }
        return Stream.of(inputsByLength, inputsByLength.descendingMap())
                .flatMap(inputs -> inputs.values().stream().limit(MAX_INPUT_COUNT / 2))
                .toList();
    }

    static byte[] readFile(Storage storage, String path) {
        Storage.File file = storage.open(path);
        byte[] bytes = new byte[(int) file.size()];
        file.read(0, bytes, 0, bytes.length);
        file.close();
        return bytes;
    }

    private static boolean isDecodable(WireReader reader, Consumer<WireReader> decoder) {
        try {
            decoder.accept(reader);
            return true;
        } catch (AustralisException refusal) {
            return false;
        }
    }

    /** The simulation has no subscriber whose key has a tolerance. */
    private static byte[] encodeAlertState() {
        Schema schema = Schema.of(new Field("dm", DataType.BIGINT));
        List<KeyTolerance> tolerances = List.of(new KeyTolerance(List.of(0), BigDecimal.ONE));
        AlertLifecycle lifecycle = new AlertLifecycle(
                new QueryDescription(
                        1, "q", schema, List.of(0), 0, 1, false, 0, List.of(), 1, tolerances, AlertTiming.UNBOUNDED),
                0);
        Batch rows = new Batch(1, new long[] {5}, new Column[] {new Column.Longs(new long[] {300}, null)});
        lifecycle.applyEvent(new QueryEvent.Stable(0, 10, rows), 0);
        WireWriter writer = new WireWriter();
        lifecycle.writeState(writer);
        return writer.toByteArray();
    }

    private void addFiles(SimulatedProcess process) {
        process.getDisk()
                .listFiles()
                .forEach(path -> samples.add(readFile(process.getEnvironment().storage(), path)));
    }

    private void addFrame(byte[] bytes) {
        if (bytes.length <= MAX_FRAME_BYTES) {
            int length = bytes.length < SHORT_FRAME_BYTES ? bytes.length : bytes.length - bytes.length % 64;
            framesByShape.put(List.of((int) bytes[0], length), bytes);
        }
    }
}
