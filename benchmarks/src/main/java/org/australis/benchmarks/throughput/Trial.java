package org.australis.benchmarks.throughput;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.australis.benchmarks.workload.InputReplay;
import org.australis.benchmarks.workload.ResultDigest;
import org.australis.benchmarks.workload.Workload;
import org.australis.core.wire.Json;
import org.australis.runtime.Directories;

/** One run of one engine on one workload. */
public record Trial(Engine engine, String workloadName, long seed, Settings settings) {
    /**
     * What all trials of a comparison share.
     *
     * @param rateFactor multiplies the tuples per second of event time
     */
    public record Settings(
            long warmUpMillis, long durationMillis, double rateFactor, boolean narrow, List<String> jvmOptions) {}

    /** The figures of a trial, and by query name the digests of the seconds whose input was complete. */
    record Result(
            double tuplesPerCpuSecond, double allocatedBytesPerTuple, Map<String, List<ResultDigest.Second>> digests) {}

    /** Runs the trial whose JSON is the first argument, and writes the result to the file that the second names. */
    public static void main(String[] arguments) throws Exception {
        Thread.currentThread().setUncaughtExceptionHandler((thread, exception) -> {
            thread.getThreadGroup().uncaughtException(thread, exception);
            // A peer's threads would keep the process alive.
            Runtime.getRuntime().exit(1);
        });
        Trial trial = Json.MAPPER.readValue(arguments[0], Trial.class);
        Files.write(Path.of(arguments[1]), Json.encode(trial.runInThisProcess()));
        System.exit(0);
    }

    Result runInThisProcess() throws Exception {
        Workload workload = Workload.create(workloadName, settings.narrow());
        InputReplay input = new InputReplay(
                workload,
                workload.recordInput(seed, settings.rateFactor()),
                Duration.ofMillis(settings.warmUpMillis()),
                Duration.ofMillis(settings.durationMillis()));
        Map<String, ResultDigest> digests = new LinkedHashMap<>();
        workload.listQueries().forEach(query -> digests.put(query.name(), new ResultDigest()));
        engine.runWorkload(workload, input, List.copyOf(digests.values()));
        Map<String, List<ResultDigest.Second>> seconds = new LinkedHashMap<>();
        digests.forEach((name, digest) ->
                seconds.put(name, digest.listSeconds(engine == Engine.INPUT ? 0 : input.getSecondCount())));
        return new Result(input.computeTuplesPerCpuSecond(), input.computeAllocatedBytesPerTuple(), seconds);
    }

    Result runInNewProcess() throws IOException, InterruptedException {
        Path directory = Files.createTempDirectory("australis-trial-");
        Path resultFile = directory.resolve("result.json");
        Path logFile = directory.resolve("trial.log");
        Process process = new ProcessBuilder(buildCommand(directory, resultFile))
                .redirectErrorStream(true)
                .redirectOutput(logFile.toFile())
                .start();
        try {
            if (process.waitFor() != 0) {
                throw new IOException(engine.formatName() + " failed on workload " + workloadName + " with exit code "
                        + process.exitValue() + ":\n" + Files.readString(logFile));
            }
            return Json.decode(Files.readAllBytes(resultFile), Result.class);
        } finally {
            process.destroyForcibly().waitFor();
            Directories.deleteRecursively(directory);
        }
    }

    private List<String> buildCommand(Path temporaryDirectory, Path resultFile) throws IOException {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        // The serial collector uses the least CPU. Only Linux knows the option for huge pages.
        command.addAll(List.of(
                "-XX:+UseSerialGC",
                "-XX:+IgnoreUnrecognizedVMOptions",
                "-XX:+UseTransparentHugePages",
                "-XX:+AlwaysPreTouch"));
        command.addAll(engine.listHeapOptions());
        command.addAll(settings.jvmOptions());
        command.addAll(List.of("-Djava.io.tmpdir=" + temporaryDirectory, "-cp", System.getProperty("java.class.path")));
        command.addAll(List.of(Trial.class.getName(), Json.MAPPER.writeValueAsString(this), resultFile.toString()));
        return command;
    }
}
