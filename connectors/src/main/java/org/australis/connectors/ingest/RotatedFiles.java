package org.australis.connectors.ingest;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The names that a rotation gives to the file {@code NAME}, such as {@code NAME.1} or {@code NAME-20270108.gz}. */
final class RotatedFiles {
    private static final String GZIP_SUFFIX = ".gz";

    private RotatedFiles() {}

    /** Returns the non-empty files in {@code directory} that have a rotated name of {@code path}, last modified first. */
    static List<Path> listFiles(Path directory, Path path) throws IOException {
        if (!Files.isReadable(directory)) {
            return List.of();
        }
        Pattern pattern = Pattern.compile(
                Pattern.quote(String.valueOf(path.getFileName())) + "([-._][-._\\d]*\\d(\\.gz)?|\\.gz)");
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

    /** The source of a compression is deleted once {@code file} is complete. */
    private static boolean isBeingCompressed(Path file, Path path) {
        if (!isCompressed(file)) {
            return false;
        }
        String name = file.toString();
        Path source = Path.of(name.substring(0, name.length() - GZIP_SUFFIX.length()));
        return !source.endsWith(path.getFileName()) && Files.exists(source);
    }
}
