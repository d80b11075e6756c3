package squall.server.host.sso;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.URI;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** It only reads the text of these addresses. */
class ProviderLinkTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "http://provider",
        "http://localhost.invalid",
        "http://localhost@provider",
        "file:/keys",
        "/keys"
      })
  void plainHttpIsForLoopbackOnly(String url) {
    assertThatThrownBy(() -> ProviderLink.checkProtected(URI.create(url)))
        .hasMessageContaining("https://");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "https://provider/realms/a",
        "http://localhost:1",
        "http://127.0.0.2",
        "http://[::1]:1"
      })
  void theseAreProtected(String url) {
    assertThatCode(() -> ProviderLink.checkProtected(URI.create(url))).doesNotThrowAnyException();
  }
}
