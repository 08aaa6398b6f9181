package org.australis.engine.model;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.stream.DoubleStream;
import java.util.stream.LongStream;
import org.australis.core.AustralisException;

/** A TensorProto of numbers, in row-major order. */
record ConstantTensor(long[] shape, double[] values) {
    static final int FLOAT = 1;
    static final int INT32 = 6;
    static final int INT64 = 7;
    static final int DOUBLE = 11;

    private static final int DIMS = 1;
    private static final int DATA_TYPE = 2;
    private static final int FLOAT_DATA = 4;
    private static final int INT32_DATA = 5;
    private static final int INT64_DATA = 7;
    private static final int NAME = 8;
    private static final int RAW_DATA = 9;
    private static final int DOUBLE_DATA = 10;
    private static final int EXTERNAL_DATA = 13;

    static String getName(ProtoMessage tensor) {
        return tensor.getString(NAME);
    }

    static ConstantTensor parseTensor(ProtoMessage tensor) {
        String subject = "tensor '" + getName(tensor) + "' of the model ";
        if (tensor.hasField(EXTERNAL_DATA)) {
            throw AustralisException.invalid(subject + "has external data; save the model as one file");
        }
        long type = tensor.getInteger(DATA_TYPE);
        if (type != FLOAT && type != DOUBLE && type != INT32 && type != INT64) {
            throw AustralisException.invalid(
                    subject + "has the data type " + type + "; expected float, double, int32 or int64");
        }
        double[] values = tensor.listBytes(RAW_DATA).isEmpty()
                ? readTypedData(tensor, (int) type)
                : readRawData(tensor.listBytes(RAW_DATA).getLast().asReadOnlyByteBuffer(), (int) type);
        long[] shape = tensor.listIntegers(DIMS);
        if (LongStream.of(shape).anyMatch(size -> size < 1)
                || LongStream.of(shape).asDoubleStream().reduce(1, (left, right) -> left * right) != values.length) {
            throw AustralisException.invalid(
                    subject + "has " + values.length + " values, but the shape " + Arrays.toString(shape));
        }
        return new ConstantTensor(shape, values);
    }

    private static double[] readTypedData(ProtoMessage tensor, int type) {
        return switch (type) {
            case FLOAT -> tensor.listFloats(FLOAT_DATA);
            case DOUBLE -> tensor.listDoubles(DOUBLE_DATA);
            default ->
                LongStream.of(tensor.listIntegers(type == INT32 ? INT32_DATA : INT64_DATA))
                        .asDoubleStream()
                        .toArray();
        };
    }

    private static double[] readRawData(ByteBuffer data, int type) {
        data.order(ByteOrder.LITTLE_ENDIAN);
        DoubleStream.Builder values = DoubleStream.builder();
        while (data.remaining() >= (type == FLOAT || type == INT32 ? Integer.BYTES : Long.BYTES)) {
            values.add(
                    switch (type) {
                        case FLOAT -> (double) data.getFloat();
                        case INT32 -> (double) data.getInt();
                        case INT64 -> (double) data.getLong();
                        default -> data.getDouble();
                    });
        }
        return values.build().toArray();
    }
}
