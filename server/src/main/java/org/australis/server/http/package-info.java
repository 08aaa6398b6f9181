/**
 * HTTP on Netty. Sockets are served by a thread of their own, and each request by a virtual thread, so neither parsing
 * nor a slow client delays the node's event loop.
 */
package org.australis.server.http;
