/** Reads a file while another process appends to it, and detects its rotations and truncations. */
package org.australis.connectors.follow;
