package org.australis.runtime.security;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertPathValidatorException;
import java.security.cert.Certificate;
import java.security.cert.PKIXCertPathChecker;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Collection;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.australis.core.wire.Json;

/**
 * The revoked node certificates.
 *
 * @param minStartSecondsByNode the earliest {@code notBefore} of a valid certificate, in seconds since the epoch
 */
record Revocations(Map<String, Long> minStartSecondsByNode) {
    private static final String FILE_NAME = "revocations.v1.json";
    private static final String COMMON_NAME_PREFIX = "CN=";

    static Revocations readFile(Path directory) throws IOException {
        Path file = directory.resolve(FILE_NAME);
        return Files.notExists(file)
                ? new Revocations(Map.of())
                : Json.decode(Files.readAllBytes(file), Revocations.class);
    }

    void writeFile(Path directory) throws IOException {
        if (!minStartSecondsByNode.isEmpty()) {
            Files.write(directory.resolve(FILE_NAME), Json.encode(this));
        }
    }

    /** Adds {@code certificate} and all earlier ones of {@code nodeName}. */
    Revocations addCertificate(String nodeName, X509Certificate certificate) {
        Map<String, Long> updated = new TreeMap<>(minStartSecondsByNode);
        updated.merge(nodeName, certificate.getNotBefore().toInstant().getEpochSecond() + 1, Math::max);
        return new Revocations(updated);
    }

    Instant getMinStart(String nodeName) {
        return Instant.ofEpochSecond(minStartSecondsByNode.getOrDefault(nodeName, 0L));
    }

    boolean isRevoked(X509Certificate certificate) {
        return certificate.getNotBefore().toInstant().isBefore(getMinStart(readNodeName(certificate)));
    }

    /** Returns the common name, or an empty string. */
    static String readNodeName(X509Certificate certificate) {
        String subject = certificate.getSubjectX500Principal().getName();
        return subject.startsWith(COMMON_NAME_PREFIX) ? subject.substring(COMMON_NAME_PREFIX.length()) : "";
    }

    /** Returns a step of path validation that refuses the revoked certificates. */
    PKIXCertPathChecker createPathChecker() {
        return new PKIXCertPathChecker() {
            @Override
            public void init(boolean isForward) {}

            @Override
            public boolean isForwardCheckingSupported() {
                return true;
            }

            @Override
            public Set<String> getSupportedExtensions() {
                return Set.of();
            }

            @Override
            public void check(Certificate certificate, Collection<String> criticalExtensions)
                    throws CertPathValidatorException {
                if (isRevoked((X509Certificate) certificate)) {
                    throw new CertPathValidatorException(
                            "the certificate of node " + readNodeName((X509Certificate) certificate) + " is revoked");
                }
            }
        };
    }
}
