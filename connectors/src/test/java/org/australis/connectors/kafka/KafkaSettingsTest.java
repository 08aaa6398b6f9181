package org.australis.connectors.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.Node;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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

    /** The login reads the token from a file, and no broker is contacted. */
    @Test
    void aClientCanLogInWithOAuth(@TempDir Path directory) throws IOException {
        Base64.Encoder encoder = Base64.getUrlEncoder().withoutPadding();
        String token = Stream.of("{\"alg\":\"none\"}", "{\"sub\":\"site\",\"iat\":1,\"exp\":99999999999}", "signature")
                .map(part -> encoder.encodeToString(part.getBytes(StandardCharsets.UTF_8)))
                .collect(Collectors.joining("."));
        Path tokenFile = Files.writeString(directory.resolve("token"), token);
        Path config = Files.writeString(directory.resolve("client.properties"), """
                security.protocol=SASL_PLAINTEXT
                sasl.mechanism=OAUTHBEARER
                sasl.jaas.config=org.apache.kafka.common.security.oauthbearer.OAuthBearerLoginModule required;
                sasl.login.callback.handler.class=org.apache.kafka.common.security.oauthbearer.OAuthBearerLoginCallbackHandler
                sasl.oauthbearer.token.endpoint.url=file:""" + tokenFile);
        try (var consumer = new KafkaSettings("127.0.0.1:1", config).createConsumer(null)) {
            assertThat(consumer.assignment()).isEmpty();
        }
    }
}
