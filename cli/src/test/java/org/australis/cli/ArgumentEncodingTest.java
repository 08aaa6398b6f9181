package org.australis.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the launcher of a release archive, in the environments of cron and containers. */
class ArgumentEncodingTest {
    @TempDir
    Path directory;

    @BeforeEach
    void createRelease() throws IOException {
        Files.copy(Path.of("..", "australis"), directory.resolve("australis"));
        Manifest manifest = new Manifest();
        manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
        manifest.getMainAttributes()
                .put(
                        Attributes.Name.CLASS_PATH,
                        Stream.of(System.getProperty("java.class.path").split(File.pathSeparator, -1))
                                .map(entry -> Path.of(entry).toUri().toString())
                                .collect(Collectors.joining(" ")));
        Path jar = Files.createDirectory(directory.resolve("lib")).resolve("classpath.jar");
        new JarOutputStream(Files.newOutputStream(jar), manifest).close();
        Files.writeString(directory.resolve("t.csv"), "ts,name\n2027-01-01,η Car\n");
        Files.writeString(
                directory.resolve("q.sql"),
                "CREATE TABLE t (ts TIMESTAMP, name VARCHAR); CREATE QUERY q AS SELECT name FROM t");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "LC_ALL=C", "LANG=xx_YY.UTF-8"})
    void argumentIsUtf8InAnAsciiLocale(String variables) throws IOException {
        assertThat(runQuery(variables, "η Car")).contains("name\nη Car\n");
    }

    @Test
    void undecodableArgumentIsRefused() throws IOException {
        assertThat(runQuery("", "$(printf '\\351') Car")).contains("argument 5 has bytes");
    }

    private String runQuery(String variables, String fileName) throws IOException {
        Files.writeString(directory.resolve("run.sh"), """
                unset LANG LC_ALL LC_CTYPE
                file="%s.csv"
                cp t.csv "$file"
                %s bash australis run -f q.sql --input "t=$file"
                """.formatted(fileName, variables));
        ProcessBuilder builder = new ProcessBuilder("bash", "run.sh")
                .directory(directory.toFile())
                .redirectErrorStream(true);
        builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
        return new String(builder.start().getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    }
}
