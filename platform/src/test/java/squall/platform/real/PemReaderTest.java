package squall.platform.real;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.security.GeneralSecurityException;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.util.Base64;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PemReaderTest {
  @ParameterizedTest
  @ValueSource(strings = {"EC", "RSA"})
  void aKeyIsReadFromAmongOtherText(String algorithm) throws Exception {
    PrivateKey key = newKey(algorithm);
    String text = "Bag Attributes\r\n" + pem("PRIVATE KEY", key) + pem("CERTIFICATE", key);

    assertThat(PemReader.key(text, "a.key")).isEqualTo(key);
  }

  @ParameterizedTest
  @ValueSource(strings = {"EC PRIVATE KEY", "ENCRYPTED PRIVATE KEY", "CERTIFICATE"})
  void anotherFormIsRefusedWithTheWayToConvertIt(String label) throws Exception {
    String text = pem(label, newKey("EC"));

    assertThatIOException()
        .isThrownBy(() -> PemReader.key(text, "a.key"))
        .withMessageContainingAll("a.key", "openssl pkcs8");
  }

  @Test
  void aDamagedKeyIsRefusedByName() throws Exception {
    String text = pem("PRIVATE KEY", newKey("RSA")).replaceFirst("\r\n.{9}", "\r\n");

    assertThatIOException()
        .isThrownBy(() -> PemReader.key(text, "a.key"))
        .withMessage("a.key holds no whole EC or RSA key.");
  }

  private static PrivateKey newKey(String algorithm) throws GeneralSecurityException {
    return KeyPairGenerator.getInstance(algorithm).generateKeyPair().getPrivate();
  }

  private static String pem(String label, PrivateKey key) {
    String body = Base64.getMimeEncoder().encodeToString(key.getEncoded());
    return "-----BEGIN " + label + "-----\r\n" + body + "\r\n-----END " + label + "-----\r\n";
  }
}
