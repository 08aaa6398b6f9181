package org.australis.engine.model;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.UnknownFieldSet;
import java.io.IOException;
import java.util.List;
import java.util.stream.LongStream;
import org.australis.core.AustralisException;

/** A Protocol Buffers message whose fields are read by number. A repeated number may be packed. */
record ProtoMessage(UnknownFieldSet fields) {
    private interface ValueReader {
        long readValue(CodedInputStream input) throws IOException;
    }

    static ProtoMessage parseMessage(ByteString bytes) {
        try {
            return new ProtoMessage(UnknownFieldSet.parseFrom(bytes));
        } catch (IOException exception) {
            throw createFormatError(exception);
        }
    }

    boolean hasField(int number) {
        return fields.hasField(number);
    }

    List<ByteString> listBytes(int number) {
        return fields.getField(number).getLengthDelimitedList();
    }

    List<String> listStrings(int number) {
        return listBytes(number).stream().map(ByteString::toStringUtf8).toList();
    }

    List<ProtoMessage> listMessages(int number) {
        return listBytes(number).stream().map(ProtoMessage::parseMessage).toList();
    }

    String getString(int number) {
        return listBytes(number).isEmpty() ? "" : listBytes(number).getLast().toStringUtf8();
    }

    ProtoMessage getMessage(int number) {
        return parseMessage(
                listBytes(number).isEmpty()
                        ? ByteString.EMPTY
                        : listBytes(number).getLast());
    }

    long getInteger(int number) {
        long[] values = listIntegers(number);
        return values.length == 0 ? 0 : values[values.length - 1];
    }

    long[] listIntegers(int number) {
        return streamValues(number, fields.getField(number).getVarintList(), CodedInputStream::readInt64)
                .toArray();
    }

    double[] listFloats(int number) {
        return streamValues(number, fields.getField(number).getFixed32List(), CodedInputStream::readFixed32)
                .mapToDouble(bits -> Float.intBitsToFloat((int) bits))
                .toArray();
    }

    double[] listDoubles(int number) {
        return streamValues(number, fields.getField(number).getFixed64List(), CodedInputStream::readFixed64)
                .mapToDouble(Double::longBitsToDouble)
                .toArray();
    }

    private LongStream streamValues(int number, List<? extends Number> unpackedValues, ValueReader reader) {
        LongStream.Builder values = LongStream.builder();
        unpackedValues.forEach(value -> values.add(value.longValue()));
        try {
            for (ByteString packed : listBytes(number)) {
                for (CodedInputStream input = packed.newCodedInput(); !input.isAtEnd(); ) {
                    values.add(reader.readValue(input));
                }
            }
        } catch (IOException exception) {
            throw createFormatError(exception);
        }
        return values.build();
    }

    private static AustralisException createFormatError(IOException cause) {
        return new AustralisException(AustralisException.Code.INVALID, "the model is not a complete ONNX file", cause);
    }
}
