package org.australis.lab.skywatch.deployed;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.PackedHistogram;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RunFilesTest {
    @TempDir
    Path directory;

    @Test
    void packedHistogramsKeepLatenciesOfUpToAnHour() throws IOException {
        RunFiles files = new RunFiles(directory, "seed 1");
        SplittableRandom random = new SplittableRandom(1);
        Histogram expected = new Histogram(3);
        Histogram sum = new PackedHistogram(3);
        for (long maxMicros = 1; maxMicros < 5_000_000_000L; maxMicros *= 4) {
            Histogram part = new PackedHistogram(3);
            random.longs(5000, 0, maxMicros).forEach(micros -> {
                expected.recordValue(micros);
                part.recordValue(micros);
            });
            files.writeFile("part", part);
            sum.add(files.readFile("part", Histogram.class));
        }
        Histogram actual = new Histogram(3);
        actual.add(sum);
        assertThat(actual).isEqualTo(expected);
    }
}
