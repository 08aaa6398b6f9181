package org.australis.simulation.random;

import static org.australis.simulation.ExpectedViolations.restrictFailure;

import java.util.List;
import org.australis.simulation.invariant.Violation.Severity;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Seeds of the soak that have shown bugs in the status. */
class WrongStatusSimulationTest {
    @Test
    void stateIsNotStableWhileASourceIsSilent() {
        verifySeed(7500895, Severity.FALSE_STABLE);
    }

    @ParameterizedTest
    @ValueSource(longs = {7500240, 7500869})
    void versionNamesTheSiteOfEachOmittedRow(long seed) {
        verifySeed(seed, Severity.WRONG_STATUS);
    }

    @Test
    void scanOfALaterStageHasTheInputThatTheRootOfItsTreeHas() {
        verifySeed(94000655, Severity.WRONG_STATUS);
    }

    @Test
    void queryThatIsCreatedWhileAllSourcesAreSilentIsStalled() {
        verifySeed(4100061, Severity.WRONG_STATUS);
    }

    @Test
    void queryWhoseReplicaCrashesWhileItsSourceIsSilentIsStalled() {
        verifySeed(94001230, Severity.WRONG_STATUS);
    }

    @Test
    void subscriberThatIsCutOffBeforeItsFirstOutputIsNotStable() {
        List<FaultKind> splits = List.of(
                FaultKind.PARTIAL_SPLIT,
                FaultKind.ONE_WAY_SPLIT,
                FaultKind.BRIDGED_SPLIT,
                FaultKind.NODE_PARTIAL_SPLIT,
                FaultKind.FLAPPING,
                FaultKind.REGION_SPLIT);
        restrictFailure(Severity.FALSE_STABLE, () -> new RandomSimulation(97120044, splits, true).run());
    }

    @Test
    void queryWithoutReachableInputIsStalledDuringOverlappingFaults() {
        verifySeed(98100036, Severity.WRONG_STATUS);
    }

    /** The first stage of a temporal join has output before the second one starts, so it announces no input. */
    @ParameterizedTest
    @ValueSource(longs = {99191269, 99191348})
    void queryThatAwaitsItsStartIsNotStalled(long seed) {
        verifySeed(seed, Severity.WRONG_STATUS);
    }

    /** A source or a node restarts, and its input arrives before the next sample. */
    @ParameterizedTest
    @ValueSource(longs = {98102115, 98103015, 98104348})
    void stallEndsAsSoonAsAProcessHasRestarted(long seed) {
        verifySeed(seed, Severity.WRONG_STATUS);
    }

    @Test
    void inputOnASlowLinkPostponesAStall() {
        verifySeed(102002825, Severity.WRONG_STATUS);
    }

    @Test
    void inputThatAPausedMemberReportsAgainEndsNoStall() {
        verifySeed(102004540, Severity.WRONG_STATUS);
    }

    @Test
    void deadlineThatAnOutageHasPostponedDoesNotPostponeAStall() {
        verifySeed(102004981, Severity.WRONG_STATUS);
    }

    /** A replica returns without knowing a site whose start the other one's stable output has passed. */
    @Test
    void tentativeVersionIsTheResultThatItsLabelNames() {
        verifySeed(102002591, Severity.WRONG_STATUS);
    }

    @Test
    @ExpectedToFail(value = "N3566", withExceptions = AssertionError.class)
    void queryWithoutOneSourceIsNotStable() {
        verifySeed(551100890, Severity.FALSE_STABLE);
    }

    @Test
    @ExpectedToFail(value = "N3566", withExceptions = AssertionError.class)
    void queryWithoutReachableInputDoesNotStayCorrecting() {
        verifySeed(551101933, Severity.WRONG_STATUS);
    }

    private static void verifySeed(long seed, Severity expectedSeverity) {
        restrictFailure(expectedSeverity, () -> new RandomSimulation(seed, FaultKind.ALL, true).run());
    }
}
