package org.australis.core.storage;

/**
 * Identifies the content of a file.
 *
 * @param magic four ASCII characters
 * @param version from 1 to 255
 */
public record FileFormat(String magic, int version) {}
