package org.australis.core.wire;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import org.junit.jupiter.api.Test;

class LongTextTest {
    record Script(@LongText String text) {}

    @Test
    void surrogatePairsSurviveThePartBoundaries() {
        for (String text : new String[] {"", "x" + "🔭".repeat(100_000), "🔭".repeat(100_000)}) {
            assertThat(Json.decode(Json.encode(new Script(text)), Script.class)).isEqualTo(new Script(text));
        }
    }

    @Test
    void decodingAllocatesOnlyThePartsAndTheResult() {
        Script script = new Script("€" + " ".repeat(16 << 20));
        byte[] bytes = Json.encode(script);
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        long initialBytes = threads.getCurrentThreadAllocatedBytes();

        Script decoded = Json.decode(bytes, Script.class);

        assertThat(threads.getCurrentThreadAllocatedBytes() - initialBytes).isLessThan(4L * bytes.length);
        assertThat(decoded).isEqualTo(script);
    }
}
