package org.australis.protocol.session;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import javax.crypto.Cipher;
import javax.crypto.Mac;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/** AES-GCM for one direction of one connection. The frame's number is its IV, so no frame can be repeated or reordered. */
final class FrameCipher {
    private static final String KEY_DERIVATION = "HmacSHA256";
    private static final int IV_BYTES = 12;
    static final int TAG_BYTES = 16;

    private final Cipher cipher;
    private final SecretKeySpec key;
    private long frameCount;

    /** {@code context} must differ for each connection and direction. */
    FrameCipher(String secret, byte[] context) {
        try {
            Mac mac = Mac.getInstance(KEY_DERIVATION);
            mac.init(new SecretKeySpec(secret.getBytes(StandardCharsets.UTF_8), KEY_DERIVATION));
            key = new SecretKeySpec(mac.doFinal(context), "AES");
            cipher = Cipher.getInstance("AES/GCM/NoPadding");
        } catch (GeneralSecurityException exception) {
            throw new IllegalStateException("the JDK lacks AES-GCM or " + KEY_DERIVATION, exception);
        }
    }

    byte[] encryptFrame(byte[] frame) {
        try {
            return transformFrame(Cipher.ENCRYPT_MODE, frame);
        } catch (GeneralSecurityException exception) {
            throw new IllegalStateException("cannot encrypt a frame of " + frame.length + " bytes", exception);
        }
    }

    /** Throws unless {@code frame} is the next one that the peer has encrypted. */
    byte[] decryptFrame(byte[] frame) throws GeneralSecurityException {
        return transformFrame(Cipher.DECRYPT_MODE, frame);
    }

    private byte[] transformFrame(int mode, byte[] frame) throws GeneralSecurityException {
        cipher.init(
                mode,
                key,
                new GCMParameterSpec(
                        TAG_BYTES * Byte.SIZE,
                        ByteBuffer.allocate(IV_BYTES).putLong(frameCount++).array()));
        return cipher.doFinal(frame);
    }
}
