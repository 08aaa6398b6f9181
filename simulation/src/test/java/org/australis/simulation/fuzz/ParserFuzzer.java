package org.australis.simulation.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.australis.core.AustralisException;

/** Checks that a parser accepts an input or refuses it with an {@link AustralisException}, in bounded memory. */
final class ParserFuzzer {
    private static final int INPUT_COUNT = 3000 * Mutator.SCALE;
    private static final int MAX_CORPUS_SIZE = 2000;
    static final long SMALL_ALLOCATION_BYTES = 4 << 20;

    /** A valid batch of constant columns expands up to the value limit of {@code BatchCodec}. */
    static final long BATCH_ALLOCATION_BYTES = 128 << 20;

    private static final ThreadMXBean THREADS = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);

    private ParserFuzzer() {}

    /** Fuzzes a parser whose input contains no batch, so that every input has the small allocation limit. */
    static void fuzzParser(List<byte[]> validInputs, Consumer<byte[]> parser) {
        fuzzParser(validInputs, SMALL_ALLOCATION_BYTES, SMALL_ALLOCATION_BYTES, parser);
    }

    /** Parses mutations of {@code validInputs} and of accepted mutations, with an allocation limit for each outcome. */
    static void fuzzParser(
            List<byte[]> validInputs, long maxAcceptanceBytes, long maxRefusalBytes, Consumer<byte[]> parser) {
        assertThat(validInputs)
                .as("valid inputs; RecordedBytes must exercise each decoder")
                .isNotEmpty();
        List<byte[]> corpus = new ArrayList<>(validInputs);
        SplittableRandom random = new SplittableRandom(Mutator.SEED);
        int acceptedCount = 0;
        for (int index = 0; index < INPUT_COUNT; index++) {
            List<byte[]> candidates = random.nextBoolean() ? validInputs : corpus;
            byte[] input = Mutator.mutateBytes(candidates.get(random.nextInt(candidates.size())), random);
            if (isAccepted(input, maxAcceptanceBytes, maxRefusalBytes, parser) && ++acceptedCount < MAX_CORPUS_SIZE) {
                corpus.add(input);
            }
        }
        assertThat(acceptedCount).isStrictlyBetween(0, INPUT_COUNT);
    }

    private static boolean isAccepted(
            byte[] input, long maxAcceptanceBytes, long maxRefusalBytes, Consumer<byte[]> parser) {
        long startBytes = THREADS.getCurrentThreadAllocatedBytes();
        boolean accepted = true;
        try {
            parser.accept(input);
        } catch (RuntimeException | StackOverflowError failure) {
            if (!(failure instanceof AustralisException refusal)
                    || refusal.code() == AustralisException.Code.INTERNAL) {
                throw new AssertionError(
                        failure + " for the input " + HexFormat.of().formatHex(input), failure);
            }
            accepted = false;
        }
        long allocatedBytes = THREADS.getCurrentThreadAllocatedBytes() - startBytes;
        if (allocatedBytes > (accepted ? maxAcceptanceBytes : maxRefusalBytes)) {
            throw new AssertionError(allocatedBytes + " bytes were allocated for the input "
                    + HexFormat.of().formatHex(input));
        }
        return accepted;
    }
}
