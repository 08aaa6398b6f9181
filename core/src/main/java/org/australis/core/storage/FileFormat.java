package org.australis.core.storage;

/**
 * Identifies the content of a file. The formats of the product are in {@link FileFormats}.
 *
 * @param magic four ASCII characters
 * @param version the version that is written, from 1 to 127
 * @param oldestVersion the oldest version that can be read
 */
public record FileFormat(String magic, int version, int oldestVersion) {
    public FileFormat(String magic, int version) {
        this(magic, version, version);
    }
}
