/** An endpoint: the sessions, calls and authentication that the components of one node or client share. */
package org.australis.transport;
