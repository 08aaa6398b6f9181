package org.australis.runtime;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.australis.core.AustralisException;
import org.australis.core.io.Storage;

/** Storage whose calls block on the file system, except syncs. Its directory is created on first use, for its owner only. */
final class FileStorage implements Storage, AutoCloseable {
    private final Path root;
    private final StorageThread thread;
    private final DiskSyncer syncer;
    /** The open files that still have a path. */
    private final Map<Path, OpenFile> filesByPath = new HashMap<>();

    private final Set<OpenFile> openFiles = new HashSet<>();

    FileStorage(Path root, StorageThread thread, String name) {
        this.root = root.toAbsolutePath().normalize();
        this.thread = thread;
        syncer = new DiskSyncer(thread, this.root, name);
    }

    @Override
    public File open(String path) {
        Path absolutePath = resolve(path);
        OpenFile file = filesByPath.get(absolutePath);
        if (file == null) {
            try {
                Directories.createUnsynced(DiskSyncer.getParent(absolutePath));
                file = new OpenFile(absolutePath, thread.executor(), syncer, this::release);
            } catch (IOException exception) {
                throw new UncheckedIOException("cannot open " + absolutePath, exception);
            }
            filesByPath.put(absolutePath, file);
            openFiles.add(file);
        }
        return file.createHandle();
    }

    @Override
    public boolean exists(String path) {
        return Files.exists(resolve(path));
    }

    @Override
    public List<String> list(String directory) {
        try (Stream<Path> entries = Files.list(resolve(directory))) {
            return entries.map(entry -> String.valueOf(entry.getFileName()))
                    .sorted()
                    .toList();
        } catch (NoSuchFileException | NotDirectoryException _) {
            return List.of();
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot list " + resolve(directory), exception);
        }
    }

    @Override
    public List<String> listFiles(String directory) {
        List<String> paths = new ArrayList<>();
        for (String name : list(directory)) {
            String path = directory + "/" + name;
            paths.addAll(Files.isDirectory(resolve(path)) ? listFiles(path) : List.of(path));
        }
        return paths.stream().sorted().toList();
    }

    @Override
    public void delete(String path) {
        Path absolutePath = resolve(path);
        if (Files.isDirectory(absolutePath)) {
            syncer.invalidateDirectories();
            filesByPath.keySet().removeIf(filePath -> filePath.startsWith(absolutePath));
        } else {
            filesByPath.remove(absolutePath);
        }
        Directories.deleteRecursively(absolutePath);
    }

    @Override
    public void rename(String source, String target, Runnable callback) {
        Path sourcePath = resolve(source);
        Path targetPath = resolve(target);
        try {
            Directories.createUnsynced(DiskSyncer.getParent(targetPath));
            Files.move(sourcePath, targetPath, StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot rename " + sourcePath + " to " + targetPath, exception);
        }
        List<Path> movedPaths = List.of(sourcePath);
        if (Files.isDirectory(targetPath)) {
            syncer.invalidateDirectories();
            movedPaths = filesByPath.keySet().stream()
                    .filter(filePath -> filePath.startsWith(sourcePath))
                    .toList();
        }
        for (Path oldPath : movedPaths) {
            Path newPath = targetPath.resolve(sourcePath.relativize(oldPath));
            OpenFile file = filesByPath.remove(oldPath);
            filesByPath.remove(newPath);
            if (file != null) {
                file.setPath(newPath);
                filesByPath.put(newPath, file);
            }
        }
        syncer.sync(targetPath, null, List.of(targetPath, sourcePath), callback);
    }

    @Override
    public long getUsableBytes() {
        Path directory = root;
        while (!Files.exists(directory)) {
            directory = DiskSyncer.getParent(directory);
        }
        return directory.toFile().getUsableSpace();
    }

    DiskSyncer getSyncer() {
        return syncer;
    }

    /** Call it after the storage's thread has stopped. */
    @Override
    public void close() {
        syncer.close();
        openFiles.forEach(OpenFile::closeChannel);
    }

    private void release(OpenFile file) {
        filesByPath.remove(file.getPath(), file);
        openFiles.remove(file);
    }

    Path resolve(String path) {
        Path absolutePath = root.resolve(path).normalize();
        if (!absolutePath.startsWith(root)) {
            throw AustralisException.invalid("path '" + path + "' is outside the data directory");
        }
        return absolutePath;
    }
}
