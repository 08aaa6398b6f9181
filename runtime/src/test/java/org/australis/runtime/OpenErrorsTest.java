package org.australis.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.FileSystemException;
import java.nio.file.Path;
import org.australis.core.io.UnreadableDataException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OpenErrorsTest {
    @ParameterizedTest
    @CsvSource({"Input/output error, true", "Structure needs cleaning, true", "Too many open files, false", ", false"})
    void onlyAnErrorOfTheDeviceOrTheFileSystemIsDamage(String reason, boolean isDamage) {
        FileSystemException cause = new FileSystemException("file", null, reason);

        assertThat(OpenErrors.createReadError(Path.of("file"), 0, 1, cause) instanceof UnreadableDataException)
                .isEqualTo(isDamage);
    }
}
