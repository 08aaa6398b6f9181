package org.australis.connectors.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import org.australis.dataflow.exchange.FeedReceiver;
import org.junit.jupiter.api.Test;

class KafkaPublisherTest {
    @Test
    void theDropOfAFailedQueryIsNoCompleteOutput() {
        assertThat(KafkaPublisher.isCompleteDrop("query q was dropped", "q")).isTrue();
        assertThat(KafkaPublisher.isCompleteDrop(FeedReceiver.describeDropAfterFailure("q"), "q"))
                .isFalse();
        assertThat(KafkaPublisher.isCompleteDrop("query q failed at the end of its record, and was dropped", "q"))
                .isFalse();
    }
}
