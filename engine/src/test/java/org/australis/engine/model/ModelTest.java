package org.australis.engine.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.assertj.core.data.Offset;
import org.australis.core.AustralisException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** The resource generate_models.py has written the models with scikit-learn, and their results with ONNX Runtime. */
class ModelTest {
    private static final int FEATURE_COUNT = 3;

    static Stream<String> listModels() {
        return Stream.concat(
                Stream.of("gemm"),
                Stream.of("forest", "boosting", "linear", "network")
                        .flatMap(kind -> Stream.of(kind, kind + "-2", kind + "-3")));
    }

    @ParameterizedTest
    @MethodSource("listModels")
    void resultsEqualThoseOfOnnxRuntime(String name) throws IOException {
        Model model = Model.compileFile(Model.decodeFile(Model.encodeModel(readResource(name + ".onnx"))));
        List<String> lines = new String(readResource(name + ".csv"), StandardCharsets.UTF_8)
                .lines()
                .toList();

        assertThat(lines).isNotEmpty();
        assertThat(model.getInputCount()).isEqualTo(FEATURE_COUNT);
        for (String line : lines) {
            double[] values = Arrays.stream(line.split(","))
                    .mapToDouble(Double::parseDouble)
                    .toArray();
            assertThat(model.evaluateRow(Arrays.copyOf(values, FEATURE_COUNT)))
                    .containsExactly(Arrays.copyOfRange(values, FEATURE_COUNT, values.length), Offset.offset(2e-5));
        }
    }

    @ParameterizedTest
    @CsvSource({
        "random, 'RandomNormalLike'' of the model is not supported'",
        "batch-softmax, must not depend on the other rows",
        "external, has external data"
    })
    void refusalNamesTheCause(String name, String expectedMessage) throws IOException {
        byte[] file = readResource(name + ".onnx");

        assertThatThrownBy(() -> Model.compileFile(file)).hasMessageContaining(expectedMessage);
    }

    /** A model that compiles must never throw or loop for a row, since that would stop a query. */
    @ParameterizedTest
    @MethodSource("listModels")
    void damagedFileIsRefusedOrEvaluates(String name) throws IOException {
        byte[] intact = readResource(name + ".onnx");
        SplittableRandom random = new SplittableRandom(1);
        int refusalCount = 0;
        for (int attempt = 0; attempt < 500; attempt++) {
            byte[] file = intact.clone();
            file[random.nextInt(file.length)] = (byte) (random.nextBoolean() ? random.nextInt(5) : random.nextInt(256));
            Model model;
            try {
                model = Model.compileFile(file);
            } catch (AustralisException _) {
                refusalCount++;
                continue;
            }
            assertThat(model.evaluateRow(
                            random.doubles(model.getInputCount(), -2, 2).toArray()))
                    .hasSize(model.getOutputCount());
        }
        assertThat(refusalCount).isBetween(1, 499);
    }

    @Test
    void incompressibleFileOverTheLimitIsRefused() {
        byte[] file = new byte[1 << 20];
        new SplittableRandom(1).nextBytes(file);

        assertThatThrownBy(() -> Model.encodeModel(file)).hasMessageContaining("1048576 when it is compressed");
    }

    private static byte[] readResource(String name) throws IOException {
        try (InputStream input = ModelTest.class.getResourceAsStream(name)) {
            return input.readAllBytes();
        }
    }
}
