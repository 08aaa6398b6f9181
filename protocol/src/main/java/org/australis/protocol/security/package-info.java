/** Principals, roles, permissions and bearer tokens. See docs/operators/security.md. */
package org.australis.protocol.security;
