package org.australis.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ScaledStormTest {
    /** These queries read nearly every row. With 8 jobs per owner on one connection per member, they took 14.9 s. */
    @Test
    void windowsAllowTheCorrectionOfTenMinutesInTenSeconds() {
        assertThat(new ScaledStorm(1, "beam_health_0[0-5]", 1500, 5).healSplit().stableSeconds())
                .isLessThan(10);
    }
}
