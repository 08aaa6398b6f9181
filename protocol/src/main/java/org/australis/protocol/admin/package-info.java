/** The calls that clients make to any node. */
package org.australis.protocol.admin;
