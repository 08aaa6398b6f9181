package org.australis.dpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;

import org.junit.jupiter.api.Test;

class HealingWaitTest {
    @Test
    void waitsBrieflyForTheOtherInputsAndNotAgainForOneThatFlaps() {
        HealingWait wait = new HealingWait();
        assertThat(wait.update(0, 11)).isFalse();
        assertThat(wait.update(60 * SECOND, 10)).isTrue();
        assertThat(wait.update(61 * SECOND, 1)).isTrue();
        assertThat(wait.update(62 * SECOND, 1)).isFalse();
        assertThat(wait.update(65 * SECOND, 2)).isFalse();
        assertThat(wait.update(70 * SECOND, 1)).isFalse();
    }
}
