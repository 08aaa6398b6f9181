package org.australis.connectors.input;

import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Names the format of an input that is not text by its first line, in which U+FFFD stands for undecodable bytes. */
final class BinaryFormats {
    private record Signature(Pattern start, String cause) {
        Signature(String start, String cause) {
            this(Pattern.compile(start, Pattern.DOTALL), cause);
        }
    }

    private static final List<Signature> SIGNATURES = List.of(
            new Signature("Obj\1", "the file is Avro, which is not supported; convert it to JSON Lines or Parquet"),
            new Signature(ParquetInput.MAGIC + ".*\0", "Parquet can be read only from a complete, regular file"),
            new Signature(
                    "\u001f\ufffd\b",
                    "the input is compressed with gzip; name the whole file, or pipe it through zcat"),
            new Signature(
                    "\\(\ufffd/",
                    "the input is compressed with Zstandard; name the whole file, or pipe it through zstdcat"),
            new Signature("PK\3\4", "the input is a ZIP archive; name the whole file, or extract it"),
            new Signature("BZh[1-9]1AY&SY", "the input is compressed with bzip2; pipe it through bzcat"),
            new Signature("\ufffd7zXZ\0", "the input is compressed with xz; pipe it through xzcat"),
            new Signature(".{1,257}\0ustar", "the input is a tar archive; extract it"));

    private BinaryFormats() {}

    static @Nullable String describeFormat(String firstLine) {
        return SIGNATURES.stream()
                .filter(signature -> signature.start().matcher(firstLine).lookingAt())
                .map(Signature::cause)
                .findFirst()
                .orElse(null);
    }
}
