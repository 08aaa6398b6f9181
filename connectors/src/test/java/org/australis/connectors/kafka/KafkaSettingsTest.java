package org.australis.connectors.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.apache.kafka.common.Node;
import org.junit.jupiter.api.Test;

class KafkaSettingsTest {
    @Test
    void replacedBrokersExcludeTheConfiguredOnesUnlessNoLeaderIsKnown() throws IOException {
        KafkaSettings settings = new KafkaSettings("paused:1,first:2", null);
        Node first = new Node(2, "first", 2);

        KafkaSettings replaced = settings.replaceBrokers(List.of(first, new Node(3, "::1", 3), first));

        assertThat(replaced.selectValue(null, "bootstrap.servers")).isEqualTo("first:2,[::1]:3");
        assertThat(settings.replaceBrokers(List.of()).selectValue(null, "bootstrap.servers"))
                .isEqualTo("paused:1,first:2");
    }
}
