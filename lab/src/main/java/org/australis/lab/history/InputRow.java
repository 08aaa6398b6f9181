package org.australis.lab.history;

/** A row of the table {@code events}. Only exact duplicates share an {@code id}. */
record InputRow(long time, int stream, int site, long id, int item, int amount) {
    long getSiteMask() {
        return 1L << site;
    }
}
