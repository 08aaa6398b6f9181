package org.australis.runtime;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileVisitOption;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The names of a data directory, in memory. Paths are normalized and relative; that of the root is empty. */
final class FileTree {
    /** Only root can read this directory, which exists if the data directory is a mount point. */
    private static final String LOST_AND_FOUND = "lost+found";

    private final NavigableMap<String, BufferedFile> files = new TreeMap<>();
    private final NavigableSet<String> directories = new TreeSet<>();

    /** Adds what exists below {@code root}. {@code fileFactory} takes a path and a size. */
    void scan(Path root, BiFunction<String, Long, BufferedFile> fileFactory) {
        try {
            Files.walkFileTree(
                    root, Set.of(FileVisitOption.FOLLOW_LINKS), Integer.MAX_VALUE, new SimpleFileVisitor<>() {
                        @Override
                        public FileVisitResult preVisitDirectory(Path directory, BasicFileAttributes attributes) {
                            directories.add(root.relativize(directory).toString());
                            return FileVisitResult.CONTINUE;
                        }

                        @Override
                        public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
                            String path = root.relativize(file).toString();
                            files.put(path, fileFactory.apply(path, attributes.size()));
                            return FileVisitResult.CONTINUE;
                        }

                        @Override
                        public FileVisitResult visitFileFailed(Path file, IOException exception) throws IOException {
                            if (!file.endsWith(LOST_AND_FOUND)) {
                                throw exception;
                            }
                            return FileVisitResult.CONTINUE;
                        }
                    });
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot list the data directory " + root + ": " + exception, exception);
        }
    }

    @Nullable
    BufferedFile findFile(String path) {
        return files.get(path);
    }

    boolean isDirectory(String path) {
        return directories.contains(path);
    }

    boolean exists(String path) {
        return files.containsKey(path) || isDirectory(path);
    }

    /** Returns whether none of the ancestors of {@code path} is a file. */
    boolean canCreate(String path) {
        return listAncestors(path).stream().noneMatch(files::containsKey);
    }

    List<String> listNames(String directory) {
        int prefixLength = directory.isEmpty() ? 0 : directory.length() + 1;
        return Stream.concat(
                        selectDescendants(files.navigableKeySet(), directory).stream(),
                        selectDescendants(directories, directory).stream())
                .filter(path -> path.indexOf('/', prefixLength) < 0)
                .map(path -> path.substring(prefixLength))
                .sorted()
                .toList();
    }

    List<String> listFiles(String directory) {
        return List.copyOf(selectDescendants(files.navigableKeySet(), directory));
    }

    /** Returns the file at {@code path}, or those below it, by their paths. */
    Map<String, BufferedFile> findFiles(String path) {
        Map<String, BufferedFile> found = new TreeMap<>(files.subMap(path, true, path, true));
        listFiles(path).forEach(descendant -> found.put(descendant, files.get(descendant)));
        return found;
    }

    void add(String path, BufferedFile file) {
        directories.addAll(listAncestors(path));
        files.put(path, file);
    }

    void remove(String path) {
        files.remove(path);
        directories.remove(path);
        selectDescendants(files.navigableKeySet(), path).clear();
        selectDescendants(directories, path).clear();
    }

    void move(String source, String target) {
        Map<String, BufferedFile> movedFiles = findFiles(source);
        List<String> movedDirectories = new ArrayList<>(selectDescendants(directories, source));
        movedDirectories.addAll(directories.subSet(source, true, source, true));
        remove(source);
        directories.addAll(listAncestors(target));
        movedDirectories.forEach(path -> directories.add(target + path.substring(source.length())));
        movedFiles.forEach((path, file) -> files.put(target + path.substring(source.length()), file));
    }

    private static NavigableSet<String> selectDescendants(NavigableSet<String> paths, String directory) {
        // '0' is the character after '/'.
        return directory.isEmpty()
                ? paths.tailSet("", false)
                : paths.subSet(directory + "/", true, directory + "0", false);
    }

    private static List<String> listAncestors(String path) {
        List<String> ancestors = new ArrayList<>(List.of(""));
        for (int end = path.indexOf('/'); end >= 0; end = path.indexOf('/', end + 1)) {
            ancestors.add(path.substring(0, end));
        }
        return ancestors;
    }
}
