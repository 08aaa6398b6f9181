package org.australis.benchmarks;

import java.io.IOException;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.australis.core.wire.Json;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of every comparison. */
final class CommonOptions {
    @Option(names = "--seed", description = "The seed of the first repetition. Default: random.")
    long seed = new SplittableRandom().nextInt(1_000_000);

    @Option(names = "--report", paramLabel = "FILE", description = "Write the figures as JSON.")
    @Nullable
    Path reportFile;

    void writeReport(Object report) throws IOException {
        if (reportFile != null) {
            Json.MAPPER.writerWithDefaultPrettyPrinter().writeValue(reportFile.toFile(), report);
        }
    }
}
