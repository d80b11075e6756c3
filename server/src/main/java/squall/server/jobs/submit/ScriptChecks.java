package squall.server.jobs.submit;

import squall.api.CheckScriptsReply;
import squall.api.CheckScriptsRequest;
import squall.api.TextFiles;

/** Checks the text files of inputs for clients in other languages, so that all have one rule. */
public final class ScriptChecks {
  private static final String REMEDY = "put its path or a glob in inputs_as_is";

  /** That client would take an empty reply for a clean check of files that it never sent. */
  private static final String NO_FILES =
      "This check of an input's scripts came with no files, as the Python client of Squall 0.5.0"
          + " sends it, so a faulty script could pass unseen. Upgrade the client.";

  private ScriptChecks() {}

  /** Any thread may call this. */
  public static CheckScriptsReply check(CheckScriptsRequest request) {
    if (request.getInputsCount() == 0) {
      return CheckScriptsReply.newBuilder().setRefusal(NO_FILES).build();
    }
    try {
      TextFiles.of(request.getInputsList()).check(request.getJob(), request.getIndexes(), REMEDY);
      return CheckScriptsReply.getDefaultInstance();
    } catch (IllegalArgumentException fault) {
      return CheckScriptsReply.newBuilder().setRefusal(String.valueOf(fault.getMessage())).build();
    }
  }
}
