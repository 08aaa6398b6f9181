/** The node process and its HTTP API. */
package org.australis.server;
