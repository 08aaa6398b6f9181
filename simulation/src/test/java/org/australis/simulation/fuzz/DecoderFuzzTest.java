package org.australis.simulation.fuzz;

import static org.assertj.core.api.Assertions.assertThat;
import static org.australis.core.time.Timestamps.BEGINNING;

import com.tngtech.archunit.core.domain.JavaMethod;
import com.tngtech.archunit.core.domain.JavaModifier;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.lang.reflect.Method;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.australis.core.wire.WireReader;
import org.australis.engine.PipelineCompiler;
import org.australis.engine.PipelineFactory;
import org.australis.engine.PipelineOptions;
import org.australis.engine.plan.PlanNode;
import org.australis.simulation.workload.InputData;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.platform.commons.support.ReflectionSupport;

/** Fuzzes every decoder of messages, batches, log records and checkpoints. A new decoder is found by its signature. */
@Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class DecoderFuzzTest {
    private static final RecordedBytes RECORDING = new RecordedBytes();

    /** Lists the static methods that take only a {@link WireReader}, and those named {@code decode} that take only bytes. */
    static Stream<Named<Method>> listDecoders() {
        List<Named<Method>> decoders = new ClassFileImporter()
                .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS).importPackages("org.australis").stream()
                        .flatMap(type -> type.getMethods().stream())
                        .filter(DecoderFuzzTest::isDecoder)
                        .sorted(Comparator.comparing(JavaMethod::getFullName))
                        .map(method ->
                                Named.of(method.getOwner().getSimpleName() + "." + method.getName(), method.reflect()))
                        .toList();
        assertThat(decoders).map(Named::getName).contains("BatchCodec.read", "PeerMessage.read", "Checkpoint.read");
        return decoders.stream();
    }

    static Stream<Named<PlanNode>> listStages() {
        return RECORDING.getQueries().stream()
                .flatMap(query -> query.plan().stages().stream().map(stage -> Named.of(query.name(), stage.root())));
    }

    @ParameterizedTest
    @MethodSource("listDecoders")
    void decoderAcceptsOrRefusesDamagedInput(Method method) {
        boolean takesBytes = method.getParameterTypes()[0] == byte[].class;
        fuzzDecoder(ParserFuzzer.SMALL_ALLOCATION_BYTES, reader -> {
            Object argument = takesBytes ? reader.readRaw(reader.remaining()) : reader;
            ReflectionSupport.invokeMethod(method, null, argument);
        });
    }

    @ParameterizedTest
    @MethodSource("listStages")
    void operatorsRestoreOrRefuseDamagedState(PlanNode root) {
        PipelineFactory factory = PipelineCompiler.compile(
                root,
                new PipelineOptions(BEGINNING, Map.of(InputData.LABELS, InputData.createLabels()), Long.MAX_VALUE));
        // Valid batches may precede the damage.
        fuzzDecoder(ParserFuzzer.BATCH_ALLOCATION_BYTES, factory::restore);
    }

    private static void fuzzDecoder(long maxRefusalBytes, Consumer<WireReader> decoder) {
        ParserFuzzer.fuzzParser(
                RECORDING.findValidInputs(decoder),
                ParserFuzzer.BATCH_ALLOCATION_BYTES,
                maxRefusalBytes,
                bytes -> decoder.accept(new WireReader(bytes)));
    }

    /** The engine has one entry point for bytes, which is {@code PipelineFactory.restore}. */
    private static boolean isDecoder(JavaMethod method) {
        return !method.getFullName().startsWith("org.australis.engine.")
                && method.getModifiers().contains(JavaModifier.STATIC)
                && !method.getModifiers().contains(JavaModifier.PRIVATE)
                && method.getRawParameterTypes().size() == 1
                && method.getRawParameterTypes()
                        .getFirst()
                        .isEquivalentTo(method.getName().equals("decode") ? byte[].class : WireReader.class);
    }
}
