package squall.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.List;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * A cluster's certificate authority, encrypted with a token's secret. Servers store it and cannot
 * read it, since they keep only a hash of the secret. A server that joins with that token can.
 */
public final class SealedAuthority {
  public static final String KEY = "ca.key";
  public static final String CERTIFICATE = "ca.pem";

  /**
   * The authority's first certificate, which tokens pin, once {@link #CERTIFICATE} is a later one.
   */
  public static final String PINNED = "ca-pinned.pem";

  private static final int NONCE_BYTES = 12;
  private static final int TAG_BITS = 128;

  private SealedAuthority() {}

  /** The key and then the certificates, in PEM, from the folder of `cluster init`. */
  public static String read(Path folder) throws IOException {
    StringBuilder pem = new StringBuilder();
    for (String name : List.of(KEY, CERTIFICATE, PINNED)) {
      if (!name.equals(PINNED) || Files.exists(folder.resolve(name))) {
        pem.append(Files.readString(folder.resolve(name)).strip()).append('\n');
      }
    }
    return pem.toString();
  }

  /** What tokens carry of the authority in such a text: the hash of its last certificate. */
  public static String pin(String pem) {
    String last = pem.substring(Math.max(0, pem.lastIndexOf("-----BEGIN")));
    return pin(Base64.getMimeDecoder().decode(last.replaceAll("-----[A-Z ]+-----", "")));
  }

  public static String pin(byte[] certificate) {
    byte[] digest = Hashing.sha256().hashBytes(certificate).asBytes();
    return Base64.getUrlEncoder().withoutPadding().encodeToString(digest);
  }

  public static ByteString seal(String pem, String secret) throws IOException {
    byte[] nonce = new byte[NONCE_BYTES];
    new SecureRandom().nextBytes(nonce);
    return ByteString.copyFrom(nonce)
        .concat(crypt(Cipher.ENCRYPT_MODE, secret, nonce, ByteString.copyFromUtf8(pem)));
  }

  public static String open(ByteString sealed, String secret) throws IOException {
    if (sealed.size() < NONCE_BYTES) {
      throw new IOException("The token's certificate authority is cut short.");
    }
    byte[] nonce = sealed.substring(0, NONCE_BYTES).toByteArray();
    return crypt(Cipher.DECRYPT_MODE, secret, nonce, sealed.substring(NONCE_BYTES)).toStringUtf8();
  }

  private static ByteString crypt(int mode, String secret, byte[] nonce, ByteString input)
      throws IOException {
    byte[] key = Hashing.sha256().hashString("authority " + secret, UTF_8).asBytes();
    try {
      Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
      cipher.init(mode, new SecretKeySpec(key, "AES"), new GCMParameterSpec(TAG_BITS, nonce));
      return ByteString.copyFrom(cipher.doFinal(input.toByteArray()));
    } catch (GeneralSecurityException e) {
      throw new IOException("The token does not open its certificate authority.", e);
    }
  }
}
