package squall.server.jobs.submit;

import squall.api.CheckScriptsReply;
import squall.api.CheckScriptsRequest;
import squall.api.File;
import squall.api.ScriptName;
import squall.api.TextFiles;

/** Checks the text files of inputs for clients in other languages, so that all have one rule. */
public final class ScriptChecks {
  private static final String REMEDY = "put its path or a glob in inputs_as_is";

  private static final ScriptName EVERY_FILE =
      ScriptName.newBuilder().setPath("*").setForShell(true).build();

  private ScriptChecks() {}

  /** Any thread may call this. */
  public static CheckScriptsReply check(CheckScriptsRequest request) {
    try {
      TextFiles.of(request.getInputsList()).check(request.getJob(), request.getIndexes(), REMEDY);
      // The Python client of 0.5.0 sends only files that a reply names, and then opens.
      return CheckScriptsReply.newBuilder()
          .addNames(EVERY_FILE)
          .addAllOpened(request.getInputsList().stream().map(File::getPath).toList())
          .build();
    } catch (IllegalArgumentException fault) {
      return CheckScriptsReply.newBuilder().setRefusal(String.valueOf(fault.getMessage())).build();
    }
  }
}
