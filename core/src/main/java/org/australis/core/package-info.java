/** Types, batches, wire format and the injected I/O interfaces. */
package org.australis.core;
