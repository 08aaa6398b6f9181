package org.australis.runtime;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Removes files from, and loads them into, Linux's page cache, for which the JDK has no method. See journal/bulk-commit.md. */
final class PageCache {
    private static final Logger LOG = LoggerFactory.getLogger(PageCache.class);
    private static final int O_RDONLY = 0;
    private static final int POSIX_FADV_WILLNEED = 3;
    private static final int POSIX_FADV_DONTNEED = 4;

    private PageCache() {}

    /** Frees the clean pages of the first {@code length} bytes. It blocks. It does nothing for a missing file, or on another system. */
    static void evictPages(Path path, long length) {
        if (length > 0) {
            adviseRanges(path, new long[] {0}, length, POSIX_FADV_DONTNEED);
        }
    }

    /** Starts to read {@code length} bytes at each of {@code positions}, so that the device works on all of them at once. */
    static void loadPages(Path path, long[] positions, int length) {
        adviseRanges(path, positions, length, POSIX_FADV_WILLNEED);
    }

    private static void adviseRanges(Path path, long[] positions, long length, int advice) {
        if (!System.getProperty("os.name", "").equals("Linux")) {
            return;
        }
        try (Arena arena = Arena.ofConfined()) {
            int descriptor = (int) Libc.OPEN.invokeExact(arena.allocateFrom(path.toString()), O_RDONLY);
            if (descriptor >= 0) {
                int errorNumber = 0;
                for (int index = 0; index < positions.length && errorNumber == 0; index++) {
                    errorNumber = (int) Libc.POSIX_FADVISE.invokeExact(descriptor, positions[index], length, advice);
                }
                int _ = (int) Libc.CLOSE.invokeExact(descriptor);
                if (errorNumber != 0) {
                    LOG.debug("posix_fadvise failed for {} with error {}", path, errorNumber);
                }
            }
        } catch (Throwable error) {
            LOG.warn("Cannot advise the page cache about {}: {}", path, error.toString());
        }
    }

    /** Links the functions on first use. */
    private static final class Libc {
        static final MethodHandle OPEN = linkFunction("open", ADDRESS, JAVA_INT);
        static final MethodHandle POSIX_FADVISE =
                linkFunction("posix_fadvise", JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);
        static final MethodHandle CLOSE = linkFunction("close", JAVA_INT);

        @SuppressWarnings("restricted") // The launchers enable native access.
        private static MethodHandle linkFunction(String name, MemoryLayout... parameters) {
            Linker linker = Linker.nativeLinker();
            return linker.downcallHandle(
                    linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(JAVA_INT, parameters));
        }
    }
}
