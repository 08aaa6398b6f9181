package org.australis.simulation.overload;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Seeds of {@code soak --overload 70} that fail one check each because of an open bug. */
class OverloadKnownIssuesTest {
    private static final int UTILIZATION_PERCENT = 70;

    @Test
    @ExpectedToFail(value = "N842", withExceptions = AssertionError.class)
    void wanTrafficStaysWithinItsBudgetInACpuShortage() {
        assertCheckPasses(118, Trigger.SLOW_CPU, Budget.LIVE_WAN);
    }

    /** Throws an {@link AssertionError} only if {@code check} is the only failure of {@code seed}. */
    private static void assertCheckPasses(long seed, Trigger trigger, Enum<?> check) {
        OverloadResult result;
        try {
            result = new OverloadSimulation(seed, UTILIZATION_PERCENT, List.of(trigger), _ -> {}).measureOverload();
        } catch (AssertionError failure) {
            throw new IllegalStateException("seed " + seed + " failed before " + check + " was checked", failure);
        }
        List<Enum<?>> failedChecks = result.listFailedChecks();
        if (!List.of(check).containsAll(failedChecks)) {
            throw new IllegalStateException(
                    "only " + check + " is an expected failure of seed " + seed + ", but it failed " + failedChecks,
                    result.invariantViolation());
        }
        assertThat(failedChecks).as("seed %d: %s", seed, result).doesNotContain(check);
    }
}
