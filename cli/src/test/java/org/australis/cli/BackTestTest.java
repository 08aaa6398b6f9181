package org.australis.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(600)
class BackTestTest extends SingleNodeFixture {
    @Test
    void selectOfEachSkyWatchQueryEqualsItsRecord() {
        assertThat(runCommand("bench", "select", "--rate", 6000, "--duration", "12s")
                        .assertSuccess()
                        .output())
                .containsPattern("200 of 200 back-tests equal their records, which have [1-9]\\d{3,} rows");
    }
}
