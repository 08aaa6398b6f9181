package org.australis.ingest.log;

/** The entries {@code [firstIndex, endIndex)} of one chunk, and their bytes in its file. */
public record EntryRange(long firstIndex, long endIndex, String path, long position, int byteCount) {}
