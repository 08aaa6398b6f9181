package org.australis.dataflow.head;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;
import static org.australis.dataflow.chain.Timeliness.BLOCKED;
import static org.australis.dataflow.chain.Timeliness.DELAYED;

import org.junit.jupiter.api.Test;

class TimelinessRuleTest {
    private final TimelinessRule rule = new TimelinessRule();

    @Test
    void laneThatIsLateForItsInputOrABacklogNeedsATreeAtOnce() {
        assertThat(rule.classifyLateness(0, 0, SECOND, true, false)).isEqualTo(BLOCKED);
        assertThat(rule.classifyLateness(5 * SECOND, 0, 20 * SECOND, false, false))
                .isEqualTo(BLOCKED);
    }

    @Test
    void slowLaneNeedsATreeOnlyOnceItsInputStops() {
        assertThat(rule.classifyLateness(0, 0, SECOND, false, false)).isEqualTo(DELAYED);
        assertThat(rule.classifyLateness(20 * SECOND, 0, 20 * SECOND, true, false))
                .isEqualTo(DELAYED);
        assertThat(rule.classifyLateness(21 * SECOND, 0, 21 * SECOND, true, true))
                .isEqualTo(BLOCKED);
    }

    @Test
    void slowLaneNeedsATreeOnceItsBacklogIsLong() {
        assertThat(rule.classifyLateness(0, 0, SECOND, false, false)).isEqualTo(DELAYED);
        assertThat(rule.classifyLateness(70 * SECOND, 0, 70 * SECOND, false, false))
                .isEqualTo(BLOCKED);
    }
}
