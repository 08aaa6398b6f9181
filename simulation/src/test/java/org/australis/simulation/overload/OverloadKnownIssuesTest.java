package org.australis.simulation.overload;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.australis.simulation.invariant.Violation.Severity;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Seeds of {@code soak --overload} that fail certain checks because of open bugs. */
class OverloadKnownIssuesTest {
    /** The checks of N842, N460 and N461. Any change of the schedule can move a seed at 70% into one of them. */
    private static final List<Enum<?>> OPEN_ISSUE_CHECKS =
            List.of(Budget.LIVE_WAN, Budget.SPAN_COMPUTATIONS, Severity.WRONG_STATUS);

    @Test
    @ExpectedToFail(value = "N842", withExceptions = AssertionError.class)
    void wanTrafficStaysWithinItsBudgetInACpuShortage() {
        assertCheckPasses(114, 70, Trigger.COLD_START, Budget.LIVE_WAN, OPEN_ISSUE_CHECKS);
    }

    @Test
    @ExpectedToFail(value = "N461", withExceptions = AssertionError.class)
    void coldStartOfLongChainsRepeatsNoSpanAndIsNoStall() {
        assertCheckPasses(115, 70, Trigger.COLD_START, Severity.WRONG_STATUS, OPEN_ISSUE_CHECKS);
    }

    @Test
    @ExpectedToFail(value = "N460", withExceptions = AssertionError.class)
    void pauseOfLongChainsRepeatsNoSpan() {
        assertCheckPasses(115, 70, Trigger.PAUSE, Budget.SPAN_COMPUTATIONS, OPEN_ISSUE_CHECKS);
    }

    @Test
    @ExpectedToFail(value = "N4000", withExceptions = AssertionError.class)
    void restartAtNinetyPercentRecoversWithinItsBound() {
        assertCheckPasses(8, 90, Trigger.RESTART, Budget.RECOVERY_TIME, List.of(Budget.RECOVERY_TIME));
    }

    /** Throws an {@link AssertionError} only if {@code seed} fails {@code check}, and none outside {@code toleratedChecks}. */
    private static void assertCheckPasses(
            long seed, int utilizationPercent, Trigger trigger, Enum<?> check, List<Enum<?>> toleratedChecks) {
        OverloadResult result;
        try {
            result = new OverloadSimulation(seed, utilizationPercent, List.of(trigger), _ -> {}).measureOverload();
        } catch (AssertionError failure) {
            throw new IllegalStateException("seed " + seed + " failed before " + check + " was checked", failure);
        }
        List<Enum<?>> failedChecks = result.listFailedChecks();
        if (!toleratedChecks.containsAll(failedChecks)) {
            throw new IllegalStateException(
                    "only " + toleratedChecks + " are expected failures of seed " + seed + ", but it failed "
                            + failedChecks,
                    result.invariantViolation());
        }
        assertThat(failedChecks).as("seed %d: %s", seed, result).doesNotContain(check);
    }
}
