/** Checksummed, versioned file formats on top of the injected storage. */
package org.australis.core.storage;
