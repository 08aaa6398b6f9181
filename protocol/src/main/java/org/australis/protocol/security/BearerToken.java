package org.australis.protocol.security;

import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A token without its secret. The text of a token is {@code SECRET} or {@code CATALOG_VERSION.SECRET}.
 *
 * @param catalogVersion a catalog version that includes the token's creation, or 0 if the text has none
 * @param hash the SHA-256 of the secret, in hexadecimal. A secret is 256 random bits, so it needs no salt.
 */
public record BearerToken(long catalogVersion, String hash) {
    private static final Pattern HASH = Pattern.compile("[0-9a-f]{64}");
    private static final Pattern VERSIONED = Pattern.compile("([0-9]{1,18})\\.(.+)");

    public static BearerToken parse(String text) {
        Matcher matcher = VERSIONED.matcher(text);
        return matcher.matches()
                ? new BearerToken(Long.parseLong(matcher.group(1)), hashSecret(matcher.group(2)))
                : new BearerToken(0, hashSecret(text));
    }

    public static boolean isValidHash(String text) {
        return HASH.matcher(text).matches();
    }

    public static String formatText(long catalogVersion, String secret) {
        return catalogVersion + "." + secret;
    }

    public static String hashSecret(String secret) {
        try {
            return HexFormat.of()
                    .formatHex(MessageDigest.getInstance("SHA-256").digest(secret.getBytes(StandardCharsets.UTF_8)));
        } catch (NoSuchAlgorithmException exception) {
            throw new IllegalStateException("the JDK has no SHA-256", exception);
        }
    }
}
