package org.australis.catalog;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.australis.core.wire.WireWriter;

/** Cuts a large value into slices that travel as small messages, and joins them. */
public final class ByteSlices {
    private ByteSlices() {}

    /** Returns at least one slice. */
    public static List<byte[]> splitBytes(byte[] bytes, int maxSliceBytes) {
        return IntStream.range(0, Math.max(1, Math.ceilDiv(bytes.length, maxSliceBytes)))
                .mapToObj(index -> Arrays.copyOfRange(
                        bytes, index * maxSliceBytes, Math.min(bytes.length, (index + 1) * maxSliceBytes)))
                .toList();
    }

    public static byte[] joinSlices(List<byte[]> slices) {
        WireWriter writer = new WireWriter();
        slices.forEach(slice -> writer.writeRaw(slice, 0, slice.length));
        return writer.toByteArray();
    }
}
