package org.australis.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.io.StringWriter;
import java.util.concurrent.CompletableFuture;
import org.australis.core.wire.Json;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class KeepaliveTest {
    @Test
    void paddingIsFlushedUntilTheTaskEnds() throws IOException {
        CompletableFuture<String> flushedText = new CompletableFuture<>();
        StringWriter output = new StringWriter() {
            @Override
            public void flush() {
                if (getBuffer().length() == 3) {
                    flushedText.complete(toString());
                }
            }
        };

        try (JsonGenerator generator = Json.MAPPER.createGenerator(output)) {
            assertThat(Keepalive.runTask(flushedText::join, generator, " ")).isEqualTo("   ");
        }
    }
}
