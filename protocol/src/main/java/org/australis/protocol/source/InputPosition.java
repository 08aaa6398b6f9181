package org.australis.protocol.source;

import java.util.Arrays;
import java.util.Objects;
import org.australis.core.AustralisException;
import org.australis.core.wire.WireReader;
import org.australis.core.wire.WireWriter;

/**
 * Where an input continues after a segment. It is stored in the segment's log entry, so it commits with the rows.
 *
 * @param inputName identifies the input among those of its table
 * @param ownerEpoch increases whenever another process takes over the input
 * @param checkpoint at most {@link #MAX_CHECKPOINT_BYTES}, which only the input's owner interprets. Nobody may modify the array.
 */
public record InputPosition(String inputName, long ownerEpoch, byte[] checkpoint) {
    /** A member keeps the positions of a loaded chunk's 4,096 entries in its heap. */
    public static final int MAX_CHECKPOINT_BYTES = 8 << 10;

    public static final int MAX_NAME_LENGTH = 256;

    private static final int OVERHEAD_BYTES = 96;

    /** Throws INVALID if a value is outside its range. */
    public InputPosition {
        if (inputName.length() > MAX_NAME_LENGTH || ownerEpoch < 0 || checkpoint.length > MAX_CHECKPOINT_BYTES) {
            throw new AustralisException(
                    AustralisException.Code.INVALID,
                    "an input position has a name of " + inputName.length() + " characters, the owner epoch "
                            + ownerEpoch + " and a checkpoint of " + checkpoint.length + " bytes; expected at most "
                            + MAX_NAME_LENGTH + " characters, an epoch of at least 0, and at most "
                            + MAX_CHECKPOINT_BYTES + " bytes");
        }
    }

    public static InputPosition read(WireReader reader) {
        return new InputPosition(reader.readString(), reader.readVarLong(), reader.readBytes());
    }

    public void write(WireWriter writer) {
        writer.writeString(inputName);
        writer.writeVarLong(ownerEpoch);
        writer.writeBytes(checkpoint);
    }

    /** Returns the heap size. */
    public int estimateBytes() {
        return OVERHEAD_BYTES + inputName.length() + checkpoint.length;
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof InputPosition position
                && inputName.equals(position.inputName)
                && ownerEpoch == position.ownerEpoch
                && Arrays.equals(checkpoint, position.checkpoint);
    }

    @Override
    public int hashCode() {
        return Objects.hash(inputName, ownerEpoch, Arrays.hashCode(checkpoint));
    }

    @Override
    public String toString() {
        return inputName + "@" + ownerEpoch + " (" + checkpoint.length + " bytes)";
    }
}
