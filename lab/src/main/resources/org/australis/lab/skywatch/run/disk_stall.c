/*
 * An LD_PRELOAD library for Linux. While the first byte of the file AUSTRALIS_STALL_FLAG is not 0, it blocks the JDK's libc
 * calls on every path below AUSTRALIS_STALL_DIRECTORY, which is a real path. Otherwise a call costs one more memory read.
 */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>

/* unistd.h and fcntl.h are not included, since the definitions below have other parameter types. */
long syscall(long number, ...);
int usleep(unsigned microseconds);

enum { CURRENT_DIRECTORY = -100, READ_ONLY = 0, PROTECTION_READ = 1, MAPPING_SHARED = 1, POLL_MICROSECONDS = 20000 };

static const volatile char *stall_flag = "";
static const char *stalled_directory;

__attribute__((constructor)) static void map_stall_flag(void) {
    stalled_directory = getenv("AUSTRALIS_STALL_DIRECTORY");
    long descriptor = syscall(SYS_openat, CURRENT_DIRECTORY, getenv("AUSTRALIS_STALL_FLAG"), READ_ONLY);
    long address = syscall(SYS_mmap, 0L, 1L, PROTECTION_READ, MAPPING_SHARED, descriptor, 0L);
    if (!stalled_directory || address == -1) {
        fputs("disk_stall: expected AUSTRALIS_STALL_DIRECTORY, and a readable file in AUSTRALIS_STALL_FLAG\n", stderr);
        abort();
    }
    syscall(SYS_close, descriptor);
    stall_flag = (const char *) address;
}

static void wait_for_path(long path) {
    int saved_errno = errno;
    while (*stall_flag && path && strncmp((const char *) path, stalled_directory, strlen(stalled_directory)) == 0) {
        usleep(POLL_MICROSECONDS);
    }
    errno = saved_errno;
}

static void wait_for_descriptor(long descriptor) {
    if (*stall_flag) {
        char link[32], path[PATH_MAX] = {0};
        int saved_errno = errno;
        snprintf(link, sizeof link, "/proc/self/fd/%d", (int) descriptor);
        syscall(SYS_readlinkat, CURRENT_DIRECTORY, link, path, sizeof path - 1);
        errno = saved_errno;
        wait_for_path((long) path);
    }
}

/* Each of these functions takes at most five integers or pointers, which 64-bit Linux passes in registers. */
#define INTERCEPT(name, wait)                                                          \
    long intercept_##name(long, long, long, long, long) __asm__(#name);                \
    long intercept_##name(long first, long second, long third, long fourth, long fifth) { \
        static long (*original)(long, long, long, long, long);                         \
        if (!original) {                                                               \
            original = dlsym(RTLD_NEXT, #name);                                        \
        }                                                                              \
        wait;                                                                          \
        return original(first, second, third, fourth, fifth);                          \
    }

INTERCEPT(fdatasync, wait_for_descriptor(first))
INTERCEPT(fsync, wait_for_descriptor(first))
INTERCEPT(ftruncate64, wait_for_descriptor(first))
INTERCEPT(pread64, wait_for_descriptor(first))
INTERCEPT(pwrite64, wait_for_descriptor(first))
INTERCEPT(read, wait_for_descriptor(first))
INTERCEPT(readv, wait_for_descriptor(first))
INTERCEPT(write, wait_for_descriptor(first))
INTERCEPT(writev, wait_for_descriptor(first))

INTERCEPT(access, wait_for_path(first))
INTERCEPT(mkdir, wait_for_path(first))
INTERCEPT(open64, wait_for_path(first))
INTERCEPT(opendir, wait_for_path(first))
INTERCEPT(remove, wait_for_path(first))
INTERCEPT(rename, wait_for_path(first))
INTERCEPT(rmdir, wait_for_path(first))
INTERCEPT(statvfs64, wait_for_path(first))
INTERCEPT(unlink, wait_for_path(first))
INTERCEPT(statx, wait_for_path(second))
