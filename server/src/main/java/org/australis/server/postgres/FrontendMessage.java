package org.australis.server.postgres;

import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.australis.core.AustralisException;

/**
 * A message from a client, and the read position in its body. A read beyond the body throws a CORRUPT {@link AustralisException}.
 *
 * @param type {@link #STARTUP} for a message that has no type
 */
record FrontendMessage(char type, ByteBuffer body) {
    static final char STARTUP = 0;

    byte readByte() {
        return requireBytes(Byte.BYTES).get();
    }

    int readCount() {
        return Short.toUnsignedInt(requireBytes(Short.BYTES).getShort());
    }

    int readInt() {
        return requireBytes(Integer.BYTES).getInt();
    }

    String readString() {
        int length = 0;
        while (requireBytes(length + 1).get(body.position() + length) != 0) {
            length++;
        }
        ByteBuffer bytes = readBytes(length);
        body.get();
        return decodeText(bytes);
    }

    /** Reads a length and that many bytes. It is empty for SQL NULL. */
    Optional<ByteBuffer> readValue() {
        int length = readInt();
        return length == -1 ? Optional.empty() : Optional.of(readBytes(length));
    }

    <T> List<T> readList(Supplier<T> elementReader) {
        return Stream.generate(elementReader).limit(readCount()).toList();
    }

    static String decodeText(ByteBuffer bytes) {
        try {
            return StandardCharsets.UTF_8.newDecoder().decode(bytes).toString();
        } catch (CharacterCodingException _) {
            throw AustralisException.invalid("the text is not valid UTF-8");
        }
    }

    private ByteBuffer readBytes(int length) {
        ByteBuffer bytes = requireBytes(length).slice(body.position(), length);
        body.position(body.position() + length);
        return bytes;
    }

    private ByteBuffer requireBytes(int byteCount) {
        if (byteCount < 0 || byteCount > body.remaining()) {
            throw AustralisException.corrupt(
                    "a message of type " + (int) type + " lacks " + byteCount + " bytes at offset " + body.position());
        }
        return body;
    }
}
