package org.australis.connectors.ingest;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import org.jspecify.annotations.Nullable;

/** The names that a rotation gives to the file {@code NAME}, such as {@code NAME.1}, {@code NAME-20270108.gz} or {@code STEM-20270108.EXTENSION}. */
final class RotatedFiles {
    private static final String GZIP_SUFFIX = ".gz";
    private static final Pattern COMPRESSION_SUFFIX = Pattern.compile("\\.(gz|xz|bz2|zst|lz4|lzma|zip|Z)$");

    private RotatedFiles() {}

    /** Returns the non-empty files in {@code directory} that have a rotated name of {@code path}, last modified first. */
    static List<Path> listFiles(Path directory, Path path) throws IOException {
        if (!Files.isReadable(directory)) {
            return List.of();
        }
        Pattern pattern = createNamePattern(String.valueOf(path.getFileName()));
        try (Stream<Path> files = Files.list(directory)) {
            return files.filter(file ->
                            pattern.matcher(String.valueOf(file.getFileName())).matches())
                    .filter(file ->
                            Files.isRegularFile(file) && file.toFile().length() > 0 && !isBeingCompressed(file, path))
                    .sorted(Comparator.comparingLong(
                                    (Path file) -> file.toFile().lastModified())
                            .reversed())
                    .toList();
        }
    }

    static boolean isCompressed(Path file) {
        return file.toString().endsWith(GZIP_SUFFIX);
    }

    /** Returns false for a compression format other than gzip. */
    static boolean isSupported(Path file) {
        return isCompressed(file)
                || !COMPRESSION_SUFFIX.matcher(file.toString()).find();
    }

    static InputStream openFile(Path file) throws IOException {
        InputStream stream = Files.newInputStream(file);
        try {
            return isCompressed(file) ? new GZIPInputStream(stream) : stream;
        } catch (IOException exception) {
            stream.close();
            throw exception;
        }
    }

    static long countContentBytes(Path file) throws IOException {
        try (InputStream stream = openFile(file)) {
            return stream.transferTo(OutputStream.nullOutputStream());
        }
    }

    /** Returns null if {@code file} does not exist. */
    static @Nullable Object readFileKey(Path file) throws IOException {
        try {
            return Files.readAttributes(file, BasicFileAttributes.class).fileKey();
        } catch (NoSuchFileException _) {
            return null;
        }
    }

    /** Only a date may precede the extension, since {@code beam-2.csv} is no rotation of {@code beam.csv}. */
    private static Pattern createNamePattern(String name) {
        int extensionIndex = name.lastIndexOf('.') > 0 ? name.lastIndexOf('.') : name.length();
        String datedName = Pattern.quote(name.substring(0, extensionIndex))
                + "[-._]20\\d\\d([-._]?\\d\\d){2}[-._:T\\d]*" + Pattern.quote(name.substring(extensionIndex));
        return Pattern.compile("(%1$s[-._][-._:T\\d]*\\d|%2$s)(%3$s)?|%1$s%3$s"
                .formatted(Pattern.quote(name), datedName, COMPRESSION_SUFFIX.pattern()));
    }

    /** The source of a compression is deleted once {@code file} is complete. */
    private static boolean isBeingCompressed(Path file, Path path) {
        Path source = Path.of(COMPRESSION_SUFFIX.matcher(file.toString()).replaceFirst(""));
        return !source.equals(file) && !source.endsWith(path.getFileName()) && Files.exists(source);
    }
}
