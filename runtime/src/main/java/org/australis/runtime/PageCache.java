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

/** Removes files from Linux's page cache, for which the JDK has no method. See journal/bulk-commit.md. */
final class PageCache {
    private static final Logger LOG = LoggerFactory.getLogger(PageCache.class);
    private static final int O_RDONLY = 0;
    private static final int POSIX_FADV_DONTNEED = 4;

    private PageCache() {}

    /** Frees the clean pages of the first {@code length} bytes. It blocks. It does nothing for a missing file, or on another system. */
    static void evictPages(Path path, long length) {
        if (length <= 0 || !System.getProperty("os.name", "").equals("Linux")) {
            return;
        }
        try (Arena arena = Arena.ofConfined()) {
            int descriptor = (int) Libc.OPEN.invokeExact(arena.allocateFrom(path.toString()), O_RDONLY);
            if (descriptor >= 0) {
                int errorNumber = (int) Libc.POSIX_FADVISE.invokeExact(descriptor, 0L, length, POSIX_FADV_DONTNEED);
                int _ = (int) Libc.CLOSE.invokeExact(descriptor);
                if (errorNumber != 0) {
                    LOG.debug("posix_fadvise failed for {} with error {}", path, errorNumber);
                }
            }
        } catch (Throwable error) {
            LOG.warn("Cannot remove {} from the page cache: {}", path, error.toString());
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
