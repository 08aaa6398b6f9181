package org.australis.simulation.fuzz;

import java.util.random.RandomGenerator;
import org.australis.core.wire.WireWriter;

/** Damages byte sequences at random. */
final class Mutator {
    /** Multiplies the length of every fuzzer's run. */
    static final int SCALE = Integer.getInteger("australis.fuzz.scale", 1);

    static final long SEED = Long.getLong("australis.fuzz.seed", 1);

    private static final long[] EXTREME_VALUES = {
        0, 1, -1, 1 << 16, 1 << 22, Integer.MAX_VALUE, Integer.MIN_VALUE, Long.MAX_VALUE, Long.MIN_VALUE
    };

    private Mutator() {}

    /** Returns a copy of {@code input} after one to three edits. */
    static byte[] mutateBytes(byte[] input, RandomGenerator random) {
        byte[] bytes = input;
        for (int count = random.nextInt(1, 4); count > 0; count--) {
            bytes = replaceRange(bytes, random);
        }
        return bytes;
    }

    private static byte[] replaceRange(byte[] bytes, RandomGenerator random) {
        int from = random.nextInt(bytes.length + 1);
        long extremeValue = EXTREME_VALUES[random.nextInt(EXTREME_VALUES.length)];
        int oldByte = from < bytes.length ? bytes[from] : 0;
        WireWriter writer = new WireWriter();
        writer.writeRaw(bytes, 0, from);
        switch (random.nextInt(8)) {
            case 0 -> writer.writeByte(oldByte ^ (1 << random.nextInt(Byte.SIZE)));
            case 1 -> writer.writeByte(oldByte + random.nextInt(-4, 5));
            case 2 -> writer.writeByte(random.nextInt(16));
            case 3 -> writer.writeByte(random.nextInt(256));
            case 4 -> writer.writeVarLong(extremeValue);
            case 5 -> writer.writeInt((int) extremeValue);
            case 6 -> writer.writeLong(extremeValue);
            default -> {
                int source = random.nextInt(bytes.length + 1);
                writer.writeRaw(bytes, source, random.nextInt(Math.min(32, bytes.length - source) + 1));
            }
        }
        // Most edits keep the length, so that the lengths of the enclosing records stay valid.
        int to = Math.min(
                bytes.length,
                switch (random.nextInt(10)) {
                    case 0 -> bytes.length;
                    case 1 -> from + random.nextInt(16);
                    case 2, 3 -> from + 1;
                    default -> writer.size();
                });
        writer.writeRaw(bytes, to, bytes.length - to);
        return writer.toByteArray();
    }
}
