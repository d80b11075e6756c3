package squall.server.jobs.submit;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;
import squall.api.CheckScriptsReply;
import squall.api.CheckScriptsRequest;
import squall.api.File;
import squall.api.ScriptName;

class ScriptChecksTest {
  /** It sends a blank for each file that is named, and then the whole of each that was opened. */
  @Test
  void thePythonClientOfTheLastReleaseIsLedToAFaultyFile() {
    assertThat(ScriptChecks.check(CheckScriptsRequest.getDefaultInstance()).getNamesList())
        .containsExactly(ScriptName.newBuilder().setPath("*").setForShell(true).build());
    assertThat(check("").getOpenedList()).containsExactly("src/settings");
    assertThat(check("FW=1\r\n").getRefusal()).contains("src/settings has carriage returns");
  }

  private static CheckScriptsReply check(String text) {
    File.Builder file =
        File.newBuilder().setPath("src/settings").setData(ByteString.copyFromUtf8(text));
    return ScriptChecks.check(CheckScriptsRequest.newBuilder().addInputs(file).build());
  }
}
