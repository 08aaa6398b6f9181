package org.australis.dataflow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.SECOND;

import org.australis.protocol.admin.ClusterStatus;
import org.junit.jupiter.api.Test;

class CorrectionEstimatorTest {
    @Test
    void remainingTimeFollowsTheRedoAndNotTheOutage() {
        CorrectionEstimator estimator = new CorrectionEstimator();
        for (long second = 0; second <= 96; second++) {
            estimator.recordFrontiers(second * SECOND, 0, second * SECOND);
        }
        assertThat(estimator.estimateCorrection()).isEqualTo(new ClusterStatus.Correction(0, null));

        for (long second = 1; second <= 4; second++) {
            estimator.recordFrontiers((96 + second) * SECOND, 9 * second * SECOND, (96 + second) * SECOND);
        }
        assertThat(estimator.estimateCorrection()).isEqualTo(new ClusterStatus.Correction(0.36, 8 * SECOND));
    }
}
