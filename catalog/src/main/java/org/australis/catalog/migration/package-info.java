/** Converts the entries of earlier catalog formats when they are decoded, so that other code sees only the current format. */
package org.australis.catalog.migration;
