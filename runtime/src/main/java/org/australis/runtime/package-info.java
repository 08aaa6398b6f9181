/** The real event loop, sockets and files. */
package org.australis.runtime;
