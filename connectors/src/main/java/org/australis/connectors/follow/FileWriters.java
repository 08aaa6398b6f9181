package org.australis.connectors.follow;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.File;
import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.australis.connectors.input.SystemCalls;
import org.jspecify.annotations.Nullable;

/** Finds the descriptors with which processes write to a file, as far as Linux's {@code /proc} shows them to this user. */
final class FileWriters {
    private static final int O_ACCMODE = 0x3;
    private static final int O_APPEND = 0x400;
    private static final Pattern DESCRIPTOR_INFO = Pattern.compile("pos:\\s+(\\d+)\\s+flags:\\s+([0-7]+)");

    /** The C library has no function for {@code kcmp}. */
    private static final Map<String, Long> KCMP_NUMBERS_BY_ARCHITECTURE = Map.of("amd64", 312L, "aarch64", 272L);

    private static final long KCMP_FILE = 0;
    private static final MethodHandle SYSCALL = SystemCalls.linkFunction(
            "syscall",
            FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
            Linker.Option.firstVariadicArg(1));

    /** {@code infoFile} is {@code /proc/PROCESS/fdinfo/DESCRIPTOR}. */
    private record Writer(Path infoFile, long position, boolean isAppending) {
        long parsePathNumber(int index) {
            return Long.parseLong(infoFile.getName(index).toString());
        }
    }

    private FileWriters() {}

    /** Returns whether {@code path} has been opened for writing twice, and at least once not for appending. A duplicated descriptor counts once. */
    static boolean hasOverwritingSecondWriter(Path path) throws IOException {
        List<Writer> writers = listWriters(path);
        if (writers.stream().allMatch(Writer::isAppending)) {
            return false;
        }
        Writer first = writers.getFirst();
        // Duplicates share one position, which may have advanced during the listing.
        long lastPosition =
                Objects.requireNonNullElse(readWriter(first.infoFile()), first).position();
        for (Writer writer : writers) {
            if (writer.isAppending() != first.isAppending()
                    || writer.position() < first.position()
                    || writer.position() > lastPosition
                    || haveSeparateOpens(first, writer)) {
                return true;
            }
        }
        return false;
    }

    /** Returns false if the kernel does not tell, as in some containers. */
    private static boolean haveSeparateOpens(Writer first, Writer second) throws IOException {
        Long number = KCMP_NUMBERS_BY_ARCHITECTURE.get(System.getProperty("os.arch"));
        return number != null
                && new SystemCalls("cannot compare two descriptors")
                                .tryCallFunction(
                                        SYSCALL,
                                        number,
                                        first.parsePathNumber(1),
                                        second.parsePathNumber(1),
                                        KCMP_FILE,
                                        first.parsePathNumber(3),
                                        second.parsePathNumber(3))
                        > 0;
    }

    private static List<Writer> listWriters(Path path) {
        List<Writer> writers = new ArrayList<>();
        Path realPath;
        try {
            realPath = path.toRealPath();
        } catch (IOException _) {
            return writers;
        }
        for (File process : listEntries(new File("/proc"))) {
            for (File descriptor : listEntries(new File(process, "fd"))) {
                Writer writer = isLinkTo(descriptor.toPath(), realPath)
                        ? readWriter(process.toPath().resolve("fdinfo").resolve(descriptor.getName()))
                        : null;
                if (writer != null) {
                    writers.add(writer);
                }
            }
        }
        return writers;
    }

    /** A process of another user, or one that has ended, has none. */
    private static List<File> listEntries(File directory) {
        return List.of(Objects.requireNonNullElse(
                directory.listFiles((_, name) -> Character.isDigit(name.charAt(0))), new File[0]));
    }

    /** It does not follow the link, whose target may be on a file system that hangs. */
    private static boolean isLinkTo(Path link, Path target) {
        try {
            return Files.readSymbolicLink(link).equals(target);
        } catch (IOException _) {
            return false;
        }
    }

    /** Returns null if the descriptor is closed or read-only. */
    private static @Nullable Writer readWriter(Path infoFile) {
        try {
            Matcher info = DESCRIPTOR_INFO.matcher(Files.readString(infoFile));
            long flags = info.lookingAt() ? Long.parseLong(info.group(2), 8) : 0;
            return (flags & O_ACCMODE) == 0
                    ? null
                    : new Writer(infoFile, Long.parseLong(info.group(1)), (flags & O_APPEND) != 0);
        } catch (IOException _) {
            return null;
        }
    }
}
