package org.australis.engine.expression.function;

import java.util.Locale;
import org.australis.core.value.Values;

/** Functions of VARCHAR values. Positions and lengths count code points. */
public final class TextFunctions {
    private static final int MAX_RESULT_BYTES = 1 << 20;

    private TextFunctions() {}

    public static Text concatenate(Text left, Text right) throws EvaluationException {
        byte[] bytes = new byte[checkLength((long) left.length() + right.length())];
        System.arraycopy(left.data(), left.from(), bytes, 0, left.length());
        System.arraycopy(right.data(), right.from(), bytes, left.length(), right.length());
        return new Text(bytes, 0, bytes.length);
    }

    public static Text convertToUpperCase(Text text) {
        return Text.encode(text.toString().toUpperCase(Locale.ROOT));
    }

    public static Text convertToLowerCase(Text text) {
        return Text.encode(text.toString().toLowerCase(Locale.ROOT));
    }

    public static Text trimStart(Text text, Text characters) {
        int from = text.from();
        while (from < text.to()) {
            int next = skipCodePoints(text, from, 1);
            if (findBytes(characters, new Text(text.data(), from, next), characters.from()) < 0) {
                break;
            }
            from = next;
        }
        return new Text(text.data(), from, text.to());
    }

    public static Text trimEnd(Text text, Text characters) {
        int to = text.to();
        for (int index = to - 1; index >= text.from(); index--) {
            if (!isContinuation(text.data()[index])) {
                if (findBytes(characters, new Text(text.data(), index, to), characters.from()) < 0) {
                    break;
                }
                to = index;
            }
        }
        return new Text(text.data(), text.from(), to);
    }

    public static Text trimBoth(Text text, Text characters) {
        return trimEnd(trimStart(text, characters), characters);
    }

    public static long countCodePoints(Text text) {
        int count = 0;
        for (int index = text.from(); index < text.to(); index++) {
            count += isContinuation(text.data()[index]) ? 0 : 1;
        }
        return count;
    }

    public static Text extractSubstring(Text text, long start) {
        return new Text(text.data(), skipCodePoints(text, text.from(), Math.max(start, 1) - 1), text.to());
    }

    /** As in standard SQL, positions before the first count toward {@code length}. */
    public static Text extractSubstring(Text text, long start, long length) throws EvaluationException {
        if (length < 0) {
            throw new EvaluationException("SUBSTRING with the negative length " + length);
        }
        int from = extractSubstring(text, start).from();
        long remainingLength = start < 1 ? Math.max(start + length, 1) - 1 : length;
        return new Text(text.data(), from, skipCodePoints(text, from, remainingLength));
    }

    public static long findPosition(Text target, Text text) {
        int index = findBytes(text, target, text.from());
        return index < 0 ? 0 : countCodePoints(new Text(text.data(), text.from(), index)) + 1;
    }

    public static Text extractField(Text text, Text separator, long fieldIndex) throws EvaluationException {
        int from = text.from();
        for (long index = 0; index <= fieldIndex; index++) {
            int end = separator.length() == 0 ? -1 : findBytes(text, separator, from);
            if (index == fieldIndex) {
                return new Text(text.data(), from, end < 0 ? text.to() : end);
            }
            if (end < 0) {
                break;
            }
            from = end + separator.length();
        }
        throw new EvaluationException(Values.quoteText(text.toString()) + " has no field with index " + fieldIndex);
    }

    public static Text replaceAll(Text text, Text target, Text replacement) throws EvaluationException {
        if (target.length() == 0 || findBytes(text, target, text.from()) < 0) {
            return text;
        }
        long length = text.length();
        for (int index = findBytes(text, target, text.from());
                index >= 0;
                index = findBytes(text, target, index + target.length())) {
            length += replacement.length() - target.length();
        }
        checkLength(length);
        return Text.encode(text.toString().replace(target.toString(), replacement.toString()));
    }

    public static Text extractPrefix(Text text, long length) {
        return new Text(text.data(), text.from(), skipCodePoints(text, text.from(), length));
    }

    public static Text extractSuffix(Text text, long length) {
        return extractSubstring(text, countCodePoints(text) - Math.max(length, 0) + 1);
    }

    public static Text padStart(Text text, long length, Text padding) throws EvaluationException {
        return concatenate(createPadding(text, length, padding), extractPrefix(text, length));
    }

    public static Text padEnd(Text text, long length, Text padding) throws EvaluationException {
        return concatenate(extractPrefix(text, length), createPadding(text, length, padding));
    }

    public static Text repeatText(Text text, long count) throws EvaluationException {
        int repeatCount = Math.clamp(count, 0, Integer.MAX_VALUE);
        checkLength((long) repeatCount * text.length());
        return Text.encode(text.toString().repeat(repeatCount));
    }

    public static Text reverseText(Text text) {
        return Text.encode(new StringBuilder(text.toString()).reverse().toString());
    }

    private static Text createPadding(Text text, long length, Text padding) throws EvaluationException {
        if (length < 0 || padding.length() == 0) {
            throw new EvaluationException(
                    "cannot pad to length " + length + " with " + Values.quoteText(padding.toString()));
        }
        long missingCount = length - countCodePoints(text);
        return extractPrefix(repeatText(padding, Math.ceilDiv(missingCount, countCodePoints(padding))), missingCount);
    }

    /** Returns the offset that is {@code count} code points after {@code offset}, or the end of the text. */
    static int skipCodePoints(Text text, int offset, long count) {
        int index = offset;
        for (long remaining = count; remaining > 0 && index < text.to(); remaining--) {
            do {
                index++;
            } while (index < text.to() && isContinuation(text.data()[index]));
        }
        return index;
    }

    private static int findBytes(Text text, Text target, int offset) {
        for (int index = offset; index <= text.to() - target.length(); index++) {
            if (target.length() == 0
                    || (text.data()[index] == target.data()[target.from()]
                            && new Text(text.data(), index, index + target.length()).equals(target))) {
                return index;
            }
        }
        return -1;
    }

    private static boolean isContinuation(byte value) {
        return (value & 0xC0) == 0x80;
    }

    static int checkLength(long length) throws EvaluationException {
        if (length > MAX_RESULT_BYTES) {
            throw new EvaluationException("text of " + length + " bytes exceeds the limit of " + MAX_RESULT_BYTES);
        }
        return (int) length;
    }
}
