/** Certificates, TLS and the files that hold secrets. See docs/operators/security.md. */
package org.australis.runtime.security;
