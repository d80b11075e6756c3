package squall.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import squall.api.Release;

class VersionTest {
  @Test
  void theCommandTheJarsAndThePythonClientHaveOneVersion() {
    assertThat(new Desk(Map.of()).run("--version").out().strip())
        .isEqualTo("squall " + Release.VERSION);
    assertThat(Path.of("../pom.xml"))
        .content()
        .containsIgnoringWhitespaces("squall-parent</artifactId><version>" + Release.VERSION + "<");
    assertThat(Path.of("../clients/python/pyproject.toml"))
        .content()
        .contains("version = \"" + Release.VERSION + "\"");
  }
}
