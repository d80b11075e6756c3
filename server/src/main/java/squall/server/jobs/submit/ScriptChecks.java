package squall.server.jobs.submit;

import java.util.List;
import squall.api.CheckScriptsReply;
import squall.api.CheckScriptsRequest;
import squall.api.GivenFiles;
import squall.api.GivenFiles.Candidate;
import squall.api.InputScripts;
import squall.api.NamedScripts;

/** Runs {@link InputScripts} for clients in other languages. */
public final class ScriptChecks {
  private ScriptChecks() {}

  /** Any thread may call this. */
  public static CheckScriptsReply check(CheckScriptsRequest request) {
    List<Candidate> ofInputs =
        request.getInputsList().stream()
            .map(
                it -> new Candidate(it.getPath(), it.getExecutable(), true, it.getData()::newInput))
            .toList();
    List<String> columns = request.getColumnsList();
    List<NamedScripts.Row> rows =
        request.getRowsMap().entrySet().stream()
            .map(row -> NamedScripts.Row.of(row.getKey(), columns, row.getValue().getValuesList()))
            .toList();
    GivenFiles given = GivenFiles.withNoDisk(request.getFiles(), ofInputs);
    NamedScripts named =
        new NamedScripts(request.getJob(), request.getIsSweep() ? columns : null, given);
    try {
      new InputScripts(request.getFiles(), ofInputs, "name it in inputs_as_is")
          .check(request.getJob(), request.getIndexes(), rows, named);
      return named.sought();
    } catch (IllegalArgumentException fault) {
      return named.sought().toBuilder().setRefusal(String.valueOf(fault.getMessage())).build();
    }
  }
}
