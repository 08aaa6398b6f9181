package org.australis.core.storage;

/**
 * Identifies the content of a file.
 *
 * @param magic four ASCII characters
 */
public record FileFormat(String magic, int version) {}
