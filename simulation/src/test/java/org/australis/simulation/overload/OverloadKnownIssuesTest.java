package org.australis.simulation.overload;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.australis.simulation.invariant.Violation.Severity;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Seeds of {@code soak --overload 70} that fail certain checks because of open bugs. */
class OverloadKnownIssuesTest {
    private static final int UTILIZATION_PERCENT = 70;

    @Test
    @ExpectedToFail(value = "N842", withExceptions = AssertionError.class)
    void wanTrafficStaysWithinItsBudgetInACpuShortage() {
        assertChecksPass(114, Trigger.COLD_START, Budget.LIVE_WAN);
    }

    @Test
    @ExpectedToFail(value = "N461", withExceptions = AssertionError.class)
    void coldStartOfLongChainsRepeatsNoSpanAndIsNoStall() {
        assertChecksPass(115, Trigger.COLD_START, Severity.WRONG_STATUS);
    }

    @Test
    @ExpectedToFail(value = "N460", withExceptions = AssertionError.class)
    void pauseOfLongChainsRepeatsNoSpan() {
        assertChecksPass(115, Trigger.PAUSE, Budget.SPAN_COMPUTATIONS);
    }

    /** Throws an {@link AssertionError} only if {@code seed} fails some of {@code expectedFailures} and no other check. */
    private static void assertChecksPass(long seed, Trigger trigger, Enum<?>... expectedFailures) {
        List<Enum<?>> checks = List.of(expectedFailures);
        OverloadResult result;
        try {
            result = new OverloadSimulation(seed, UTILIZATION_PERCENT, List.of(trigger), _ -> {}).measureOverload();
        } catch (AssertionError failure) {
            throw new IllegalStateException("seed " + seed + " failed before " + checks + " were checked", failure);
        }
        List<Enum<?>> failedChecks = result.listFailedChecks();
        if (!checks.containsAll(failedChecks)) {
            throw new IllegalStateException(
                    "only " + checks + " are expected failures of seed " + seed + ", but it failed " + failedChecks,
                    result.invariantViolation());
        }
        assertThat(failedChecks).as("seed %d: %s", seed, result).isEmpty();
    }
}
