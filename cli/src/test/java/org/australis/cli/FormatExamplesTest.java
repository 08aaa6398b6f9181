package org.australis.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs each command of examples/formats/README.md, on its file and on other ways of saving that file. */
class FormatExamplesTest {
    private static final Path EXAMPLES = Path.of("../examples/formats");
    private static final Pattern TABLE_ROW =
            Pattern.compile("australis run -f (\\S+) --input (\\w+)=(\\S+)` \\| ([\\d,]+) \\| `?([^`|]*?)`? ?\\|");

    @TempDir
    Path directory;

    record Example(Path script, String table, Path file, int rowCount, String firstRow) {
        CommandResult runOn(Path input) {
            return CommandResult.runCommand("run", "-f", script, "--input", table + "=" + input);
        }
    }

    static List<Example> listExamples() throws IOException {
        List<Example> examples = TABLE_ROW
                .matcher(Files.readString(EXAMPLES.resolve("README.md")))
                .results()
                .map(row -> new Example(
                        EXAMPLES.resolve(row.group(1)),
                        row.group(2),
                        EXAMPLES.resolve(row.group(3)),
                        Integer.parseInt(row.group(4).replace(",", "")),
                        row.group(5)))
                .toList();
        assertThat(examples).hasSize(8);
        return examples;
    }

    @ParameterizedTest
    @MethodSource("listExamples")
    void everySpellingGivesTheDocumentedRowsOrNamesTheCause(Example example) throws IOException {
        String expected = example.runOn(example.file()).assertSuccess().output();
        assertThat(expected.lines().count()).isEqualTo(example.rowCount() + 1);
        assertThat(expected.lines().skip(1).findFirst().orElse("")).startsWith(example.firstRow());

        String text = Files.readString(example.file()).replace("\r", "");
        Path copy = directory.resolve("copy");
        String delimiter = Stream.of("\t", ";", ",", " ")
                .filter(text::contains)
                .findFirst()
                .orElseThrow();
        for (String variant : List.of(
                "\uFEFF" + text.replace("\n", "\r\n\r\n"),
                text.replace("\n", "\r"),
                text.replace(delimiter, "|").replace("#|", "# "))) {
            assertThat(example.runOn(Files.writeString(copy, variant))
                            .assertSuccess()
                            .output())
                    .isEqualTo(expected);
        }
        for (Charset charset : List.of(StandardCharsets.UTF_16, StandardCharsets.UTF_16LE)) {
            example.runOn(Files.writeString(copy, text, charset)).assertFailure("UTF-16", "save the file as UTF-8");
        }
        CommandResult titled = example.runOn(Files.writeString(copy, "Candidates of one night\n" + text));
        if (Files.readString(example.script()).contains("columns =")) {
            titled.assertFailure("line 1", "title line");
        } else {
            assertThat(titled.assertSuccess().output()).isEqualTo(expected);
        }
    }
}
