package org.australis.sql;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SortedSet;
import java.util.SplittableRandom;
import java.util.TreeSet;
import org.australis.core.batch.Batch;
import org.australis.core.io.BlobStorage;
import org.australis.core.io.Capacities;
import org.australis.core.time.Timestamps;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;
import org.australis.engine.Pipeline;
import org.australis.engine.PipelineCompiler;
import org.australis.engine.PipelineFactory;
import org.australis.engine.PipelineOptions;
import org.australis.engine.plan.PlanNode;
import org.australis.engine.store.PendingMerge;
import org.australis.engine.store.StoreFiles;
import org.australis.testkit.SimulatedWorld;

/** Runs one step of a plan with all possible state in files, whatever its lookback, and with random boundaries, forks, merges and restores. */
final class DiskRun {
    private static final int BOUNDARY_COUNT = 40;

    private final StoreFiles files;
    private final PipelineFactory factory;
    private final SplittableRandom random;
    private boolean hasUsedFiles;

    DiskRun(PlanNode root, PipelineOptions options, long seed) {
        random = new SplittableRandom(seed);
        BlobStorage storage = new SimulatedWorld(seed)
                .addProcess("node", "region")
                .start()
                .storage()
                .getBlobStorage();
        files = new StoreFiles(
                storage, new Capacities(1, 1, 1, 1, 1, 8 * options.memoryQuotaBytes(), random.nextInt(1, 2000)), 0);
        factory = PipelineCompiler.compile(
                root,
                new PipelineOptions(
                        options.queryStart(),
                        options.referenceTables(),
                        options.memoryQuotaBytes(),
                        () -> false,
                        files));
    }

    boolean hasUsedFiles() {
        return hasUsedFiles;
    }

    Batch computeOutput(List<Batch> inputs) {
        long[] times = inputs.stream()
                .flatMapToLong(rows -> Arrays.stream(rows.times(), 0, rows.rowCount()))
                .toArray();
        SortedSet<Long> boundaries = new TreeSet<>(List.of(Timestamps.END));
        for (int index = 0; times.length > 0 && index < BOUNDARY_COUNT; index++) {
            boundaries.add(times[random.nextInt(times.length)] + random.nextInt(2));
        }
        List<Batch> outputs = new ArrayList<>();
        Pipeline pipeline = factory.create();
        long from = Timestamps.BEGINNING;
        for (long to : boundaries) {
            if (random.nextInt(4) == 0) {
                runStep(pipeline.fork(), inputs, from, to);
            } else if (random.nextInt(4) == 0) {
                WireWriter checkpoint = new WireWriter();
                pipeline.writeCheckpoint(checkpoint);
                pipeline = files.restoreWithFiles(
                        pipeline.listFiles(), () -> factory.restore(new WireReader(checkpoint.toByteArray())));
            }
            outputs.add(runStep(pipeline, inputs, from, to));
            hasUsedFiles |= pipeline.countFileBytes() > 0;
            for (PendingMerge merge; random.nextBoolean() && (merge = files.pollMerge()) != null; ) {
                merge.mergeFiles();
            }
            from = to;
        }
        return Batch.concatenate(outputs);
    }

    private static Batch runStep(Pipeline pipeline, List<Batch> inputs, long from, long to) {
        for (int port = 0; port < inputs.size(); port++) {
            pipeline.accept(port, inputs.get(port).slice(from, to));
        }
        return pipeline.advance(to);
    }
}
