/** Binary and JSON encodings that messages and stored records share. Binary values are little-endian. */
package org.australis.core.wire;
