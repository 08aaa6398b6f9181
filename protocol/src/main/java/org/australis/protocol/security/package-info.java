/** Principals, roles, permissions and bearer tokens. See docs/security.md. */
package org.australis.protocol.security;
