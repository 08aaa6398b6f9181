package org.australis.runtime.security;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.security.cert.PKIXBuilderParameters;
import java.security.cert.X509Certificate;
import java.util.List;
import javax.net.ssl.CertPathTrustManagerParameters;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.australis.core.AustralisException;
import org.australis.core.config.ClusterConfig;
import org.australis.protocol.security.BearerToken;
import org.australis.runtime.ListenAddresses;
import org.jspecify.annotations.Nullable;

/** The credential files in a cluster directory. A node's or client's directory holds only those that it needs. */
public record ClusterCredentials(Path directory) {
    public Path getAdminTokenFile() {
        return directory.resolve("admin.token");
    }

    public Path getAuthorityCertificateFile() {
        return directory.resolve("ca.crt");
    }

    public Path getNodeCertificateFile(String nodeName) {
        return directory.resolve("certificates").resolve(nodeName + ".crt");
    }

    public Path getNodeKeyFile(String nodeName) {
        return directory.resolve("certificates").resolve(nodeName + ".key");
    }

    /** Creates the missing tokens. Only the nodes of a cluster without TLS have a token. */
    public void createTokens(ClusterConfig config) throws IOException {
        for (Path file :
                config.usesTls() ? List.of(getAdminTokenFile()) : List.of(getAdminTokenFile(), getNodeTokenFile())) {
            if (!Files.exists(file)) {
                SecretFiles.writeSecret(file, SecretFiles.generateSecret() + "\n");
            }
        }
    }

    /** Creates the authority unless it exists, and issues a new key and certificate to each node. */
    public void issueCertificates(ClusterConfig config) throws IOException {
        Path authorityKeyFile = directory.resolve("ca.key");
        try {
            if (!Files.exists(getAuthorityCertificateFile())) {
                writePair(CertificateAuthority.generateAuthority(), getAuthorityCertificateFile(), authorityKeyFile);
            }
            CertificateAuthority authority =
                    new CertificateAuthority(readPair(getAuthorityCertificateFile(), authorityKeyFile));
            Revocations revocations = Revocations.readFile(directory);
            for (ClusterConfig.Node node : config.nodes()) {
                List<String> hosts = List.of(
                        node.host(), ListenAddresses.parseHttpAddress(node).getHostString());
                writePair(
                        authority.issueCertificate(node.name(), hosts, revocations.getMinStart(node.name())),
                        getNodeCertificateFile(node.name()),
                        getNodeKeyFile(node.name()));
            }
        } catch (GeneralSecurityException exception) {
            throw new IOException("cannot issue certificates in " + directory, exception);
        }
    }

    /** Revokes every certificate that {@link #issueCertificates} has issued to {@code nodeName} so far. */
    public void revokeCertificates(String nodeName) throws IOException {
        try {
            Revocations.readFile(directory)
                    .addCertificate(nodeName, readCertificate(getNodeCertificateFile(nodeName)))
                    .writeFile(directory);
        } catch (GeneralSecurityException exception) {
            throw createLoadError(exception);
        }
    }

    /** Copies what a client needs besides its token, none of which is secret. */
    public void exportForClient(ClusterCredentials target) throws IOException {
        Files.copy(
                getAuthorityCertificateFile(),
                target.getAuthorityCertificateFile(),
                StandardCopyOption.REPLACE_EXISTING);
        Revocations.readFile(directory).writeFile(target.directory);
    }

    /** Copies what one node of a cluster with TLS needs. The only secret is its private key. */
    public void exportForNode(String nodeName, ClusterCredentials target) throws IOException {
        exportForClient(target);
        writePair(readNodePair(nodeName), target.getNodeCertificateFile(nodeName), target.getNodeKeyFile(nodeName));
        SecretFiles.writeSecret(target.getAdminTokenHashFile(), readAdminTokenHash() + "\n");
    }

    public String readAdminTokenHash() {
        return Files.exists(getAdminTokenHashFile())
                ? SecretFiles.readSecret(getAdminTokenHashFile())
                : BearerToken.hashSecret(SecretFiles.readSecret(getAdminTokenFile()));
    }

    /** Returns the secret that the nodes share, or an empty string if they have certificates instead. */
    public String readNodeToken(ClusterConfig config) {
        return config.usesTls() ? "" : SecretFiles.readOwnerOnlySecret(getNodeTokenFile());
    }

    /** Returns null for a cluster without TLS. {@code nodeName} is null for a client. */
    public @Nullable TlsContext loadTlsContext(ClusterConfig config, @Nullable String nodeName) {
        if (!config.usesTls()) {
            return null;
        }
        try {
            return new TlsContext(
                    SecretFiles.readSecret(getAuthorityCertificateFile()),
                    nodeName == null ? null : readNodePair(nodeName),
                    Revocations.readFile(directory));
        } catch (IOException | IllegalArgumentException exception) {
            throw createLoadError(exception);
        }
    }

    /** Returns a context for an HTTP client that trusts only the cluster's authority, and no revoked certificate. */
    public SSLContext createHttpClientContext() {
        try {
            KeyStore authorities = KeyStore.getInstance("PKCS12");
            authorities.load(null);
            authorities.setCertificateEntry("ca", readCertificate(getAuthorityCertificateFile()));
            TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
            PKIXBuilderParameters parameters = new PKIXBuilderParameters(authorities, null);
            // The authority issues no CRL, which the built-in check would require.
            parameters.setRevocationEnabled(false);
            parameters.addCertPathChecker(Revocations.readFile(directory).createPathChecker());
            trust.init(new CertPathTrustManagerParameters(parameters));
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(null, trust.getTrustManagers(), null);
            return context;
        } catch (IOException | GeneralSecurityException exception) {
            throw createLoadError(exception);
        }
    }

    private static X509Certificate readCertificate(Path file) throws IOException, GeneralSecurityException {
        try (InputStream input = Files.newInputStream(file)) {
            return (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(input);
        }
    }

    private AustralisException createLoadError(Exception cause) {
        return new AustralisException(
                AustralisException.Code.INVALID,
                "cannot load the certificates in " + directory + ": " + cause.getMessage(),
                cause);
    }

    private Path getNodeTokenFile() {
        return directory.resolve("node.token");
    }

    public Path getAdminTokenHashFile() {
        return directory.resolve("admin.token.sha256");
    }

    private CertificateAuthority.PemPair readNodePair(String nodeName) {
        return readPair(getNodeCertificateFile(nodeName), getNodeKeyFile(nodeName));
    }

    private static CertificateAuthority.PemPair readPair(Path certificateFile, Path keyFile) {
        return new CertificateAuthority.PemPair(
                SecretFiles.readSecret(certificateFile) + "\n", SecretFiles.readOwnerOnlySecret(keyFile) + "\n");
    }

    private static void writePair(CertificateAuthority.PemPair pair, Path certificateFile, Path keyFile)
            throws IOException {
        SecretFiles.writeSecret(keyFile, pair.privateKey());
        Files.writeString(certificateFile, pair.certificate());
    }
}
