package org.australis.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.regex.Pattern;

/** Assertions on the {@code report.json} of a benchmark on real processes. */
final class BenchmarkAssertions {
    /** A correct cluster misses these bounds if the machine denies it the CPU. {@link SimulatedSkyWatchTest} requires them. */
    private static final Pattern MISSED_TIME_BOUND = Pattern.compile(String.join(
            "|",
            "required rows were late or missing",
            "required rows arrived within max_delay only with other values",
            "tentative spans were sent without a fault",
            "were not stable and current",
            "were not told within max_delay",
            "were not stable from 5 s after the cut"));

    private BenchmarkAssertions() {}

    /** Requires the gate, every promise that holds at any speed, and the matching {@code exitCode}. */
    static void assertUntimedPromises(JsonNode report, int exitCode) {
        assertThat(report.get("gate_failures")).isEmpty();
        assertThat(report.get("broken_promises"))
                .allSatisfy(promise -> assertThat(promise.asText()).containsPattern(MISSED_TIME_BOUND));
        assertThat(exitCode).isEqualTo(report.get("broken_promises").isEmpty() ? 0 : 1);
    }
}
