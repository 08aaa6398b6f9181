package org.australis.core.storage;

import java.util.Arrays;
import org.australis.core.io.UnreadableDataException;

/** Reads what a disk with bad sectors still has. */
public final class IntactSectors {
    private static final int SECTOR_BYTES = 512;

    /** Reads one file, and throws {@link UnreadableDataException} if the range has a bad sector. */
    public interface RangeReader {
        void readRange(long position, byte[] target, int offset, int length);
    }

    private IntactSectors() {}

    /** Reads a range, with zeros for the sectors that the disk cannot read. */
    public static void readRange(RangeReader reader, long position, byte[] target, int offset, int length) {
        try {
            reader.readRange(position, target, offset, length);
        } catch (UnreadableDataException _) {
            long firstSector = position / SECTOR_BYTES;
            long lastSector = (position + length - 1) / SECTOR_BYTES;
            if (firstSector >= lastSector) {
                Arrays.fill(target, offset, offset + length, (byte) 0);
                return;
            }
            int headLength = (int) ((firstSector + lastSector + 1) / 2 * SECTOR_BYTES - position);
            readRange(reader, position, target, offset, headLength);
            readRange(reader, position + headLength, target, offset + headLength, length - headLength);
        }
    }
}
