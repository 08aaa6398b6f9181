package org.australis.engine.model;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Base64;
import java.util.List;
import java.util.zip.DeflaterInputStream;
import java.util.zip.InflaterInputStream;
import org.australis.core.AustralisException;
import org.jspecify.annotations.Nullable;

/** A compiled model. It is immutable, so several threads may evaluate it. A plan holds it as the text of {@link #encodeModel}. */
public final class Model {
    public static final int MAX_INPUT_COUNT = 256;
    public static final int MAX_FILE_BYTES = 8 << 20;

    /** The catalog has a copy for each output column that a query computes. */
    private static final int MAX_COMPRESSED_BYTES = 1 << 20;

    private final int inputCount;
    private final int outputCount;
    private final List<Step> steps;

    /** Computes a vector from the features, which are {@code slots[0]}, and from the results of the earlier steps, which follow them. */
    interface Step {
        double[] evaluate(double[][] slots);
    }

    /** The last feature of a row, and those before it. It is immutable, since a constant prefix is shared between rows. */
    public record Features(@Nullable Features previous, double value) {}

    Model(int inputCount, int outputCount, List<Step> steps) {
        this.inputCount = inputCount;
        this.outputCount = outputCount;
        this.steps = steps;
    }

    /** Compresses an ONNX file to text. Throws LIMIT_EXCEEDED if it is too large. */
    public static String encodeModel(byte[] file) {
        try (InputStream input = new DeflaterInputStream(new ByteArrayInputStream(file))) {
            byte[] compressed = input.readNBytes(MAX_COMPRESSED_BYTES + 1);
            if (file.length > MAX_FILE_BYTES || compressed.length > MAX_COMPRESSED_BYTES) {
                throw new AustralisException(
                        AustralisException.Code.LIMIT_EXCEEDED,
                        "a model has at most " + MAX_FILE_BYTES + " bytes, and " + MAX_COMPRESSED_BYTES
                                + " when it is compressed");
            }
            return Base64.getEncoder().encodeToString(compressed);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /** Returns the ONNX file of a result of {@link #encodeModel}. */
    public static byte[] decodeFile(String encoded) {
        try (InputStream input = new InflaterInputStream(
                new ByteArrayInputStream(Base64.getDecoder().decode(encoded)))) {
            return input.readNBytes(MAX_FILE_BYTES);
        } catch (IOException | IllegalArgumentException exception) {
            throw new AustralisException(
                    AustralisException.Code.CORRUPT, "a stored model cannot be decompressed", exception);
        }
    }

    /** Throws INVALID or LIMIT_EXCEEDED unless {@code file} is a supported ONNX model. */
    public static Model compileFile(byte[] file) {
        return OnnxCompiler.compileModel(file);
    }

    public int getInputCount() {
        return inputCount;
    }

    /** Returns the number of values that all outputs have for one row. */
    public int getOutputCount() {
        return outputCount;
    }

    public double[] evaluateRow(double[] features) {
        double[][] slots = new double[steps.size() + 1][];
        slots[0] = features;
        for (int index = 0; index < steps.size(); index++) {
            slots[index + 1] = steps.get(index).evaluate(slots);
        }
        return slots[steps.size()];
    }

    // Generated code calls the methods below.

    public static Features createFeatures(double first) {
        return new Features(null, first);
    }

    public static Features appendFeature(Features previous, double value) {
        return new Features(previous, value);
    }

    public static double predictValue(Model model, long outputIndex, Features last) {
        double[] features = new double[model.inputCount];
        int index = features.length;
        for (Features item = last; item != null; item = item.previous()) {
            features[--index] = item.value();
        }
        double value = model.evaluateRow(features)[(int) outputIndex];
        // The sign and the payload of a computed NaN depend on the CPU.
        return Double.isNaN(value) ? Double.NaN : value;
    }
}
