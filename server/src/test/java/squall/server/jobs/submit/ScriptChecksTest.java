package squall.server.jobs.submit;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;
import squall.api.CheckScriptsReply;
import squall.api.CheckScriptsRequest;
import squall.api.File;

class ScriptChecksTest {
  /** It first asks with no files, and then sends only those that the reply names. */
  @Test
  void aClientThatWouldSendNoFileIsRefusedByName() {
    assertThat(ScriptChecks.check(CheckScriptsRequest.getDefaultInstance()).getRefusal())
        .contains("Python client of Squall 0.5.0", "Upgrade the client");
  }

  @Test
  void filesThatAreSentAreJudged() {
    assertThat(check("FW=1\n")).isEqualTo(CheckScriptsReply.getDefaultInstance());
    assertThat(check("FW=1\r\n").getRefusal()).contains("src/settings has carriage returns");
  }

  private static CheckScriptsReply check(String text) {
    File.Builder file =
        File.newBuilder().setPath("src/settings").setData(ByteString.copyFromUtf8(text));
    return ScriptChecks.check(CheckScriptsRequest.newBuilder().addInputs(file).build());
  }
}
