package org.australis.lab.skywatch.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.DoubleSummaryStatistics;
import org.australis.core.time.Span;
import org.junit.jupiter.api.Test;

class MetricHistoryTest {
    private static final String COUNTER = "australis_step_rows_total";

    private final MetricHistory history = new MetricHistory();

    private void addSample(String node, long time, int valuePerLabel) {
        history.addSample(
                node,
                time,
                "# TYPE %1$s counter\n%1$s{purpose=\"stable\"} %2$d.0\n%1$s{purpose=\"revision\"} %2$d.0\n"
                        .formatted(COUNTER, valuePerLabel));
    }

    @Test
    void sumsLabelsAndNodesAndInterpolatesAcrossARestart() {
        addSample("first", 0, 100);
        addSample("first", 10, 200);
        addSample("first", 20, 30);
        addSample("second", 0, 0);
        addSample("second", 20, 20);

        DoubleSummaryStatistics increases = history.summarizeIncreases(COUNTER, new Span(5, 15));

        assertThat(increases.getMax()).isEqualTo(100 + 30);
        assertThat(increases.getSum()).isEqualTo(130 + 20);
        assertThat(history.findMaximum(COUNTER, new Span(15, 25))).isEqualTo(60);
    }
}
