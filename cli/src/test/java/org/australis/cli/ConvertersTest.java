package org.australis.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ConvertersTest {
    @Test
    void parsesQuantitiesAsUsersTypeThem() {
        assertThat(Stream.of("1Gbit", "1 gbit/s", "1000Mbps", "1G", "1000000000bit"))
                .allMatch(text -> new Converters.BandwidthConverter().convert(text) == 1_000_000_000L);
        assertThat(Stream.of("1%", "1 %", "0.01", ".01"))
                .allMatch(text -> new Converters.ProbabilityConverter().convert(text) == 0.01);
        assertThat(Stream.of("512m", "512MiB", "0.5g"))
                .allMatch(text -> new Converters.MebibytesConverter().convert(text) == 512);
        assertThat(Stream.of("90", "90s", "1.5m"))
                .allMatch(
                        text -> new Converters.SecondsConverter().convert(text).toSeconds() == 90);
    }

    @Test
    void refusesAmbiguousQuantities() {
        assertThatThrownBy(() -> new Converters.BandwidthConverter().convert("100MB"))
                .hasMessageContaining("'100MB' is not a bandwidth");
        assertThatThrownBy(() -> new Converters.BandwidthConverter().convert("100"))
                .hasMessageContaining("'100' is not a bandwidth");
        assertThatThrownBy(() -> new Converters.DurationConverter().convert("80"))
                .hasMessageContaining("not a valid duration");
    }
}
