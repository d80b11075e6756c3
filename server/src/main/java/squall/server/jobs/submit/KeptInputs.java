package squall.server.jobs.submit;

import static squall.server.call.Refusal.Kind.INVALID;
import static squall.server.jobs.input.Checks.quote;

import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import squall.api.Columns;
import squall.api.Files;
import squall.api.JobSpec;
import squall.api.RowSetting;
import squall.api.Script;
import squall.api.SweepOptions;
import squall.core.model.Templates;
import squall.core.proto.BatchHeader;
import squall.server.objects.FileSettings;

/**
 * What a rerun keeps of its original. A gate goes by a job's columns, so a job with a new value
 * must not test the old one. Nothing tells whether a setup, a folder or a data file holds the old
 * one, so the caller must replace those or vouch for them. See
 * journal/wrong-passes-at-submission.md.
 *
 * @param rerun its job, in which a setup or files that were given again unchanged are still kept
 * @param files those that the rerun will have
 */
record KeptInputs(BatchHeader original, JobSpec rerun, Files files) {

  void check(Set<String> changedColumns) {
    for (String column : changedColumns) {
      Optional<String> doubt = isSetting(column) ? Optional.empty() : doubt(column);
      if (doubt.isPresent()) {
        throw INVALID.because(
            ("The jobs might still test the old %s, since %s If they do go by the new value, add"
                    + " --reuse (in the API, `reuse`).")
                .formatted(quote(column), doubt.get()));
      }
    }
  }

  private Optional<String> doubt(String column) {
    JobSpec spec = original.getSpec();
    boolean hasSetup = !rerun.getSetupScript().isEmpty();
    if (hasSetup && rerun.getSetupScript().equals(spec.getSetupScript())) {
      return Optional.of("they keep the original's setup script. Give another with --setup.");
    }
    if (!spec.getCwd().isEmpty()) {
      return Optional.of("they run in the original's folder, " + quote(spec.getCwd()) + ".");
    }
    if ((files.getFilesCount() > 0 && !rerun.getFilesDigest().equals(spec.getFilesDigest()))
        || !FileSettings.asRepeated(rerun)
            .getInputsList()
            .equals(FileSettings.asRepeated(spec).getInputsList())
        || spec.getInputsList().stream().anyMatch(input -> fills(input.getPath(), column))) {
      return Optional.empty();
    }
    if (spec.getInputsCount() > 0) {
      return Optional.of("they keep the original's inputs. Replace one with --input.");
    }
    if (!hasSetup && !isUsed(column)) {
      return Optional.of(
          "no argument or shipped script uses {%s} or %s."
              .formatted(column, Columns.variable(column)));
    }
    return files.getFilesList().stream()
        .filter(file -> !file.getData().isEmpty() && Script.of(file).isEmpty())
        .findFirst()
        .map(
            file ->
                "they keep the original's file %s. Name all files, with the new ones, in --file."
                    .formatted(quote(file.getPath())));
  }

  private boolean isUsed(String column) {
    String variable = Columns.variable(column);
    return Templates.of(original).stream()
            .anyMatch(text -> fills(text, column) || text.contains(variable))
        || files.getFilesList().stream()
            .flatMap(file -> Script.of(file).stream())
            .anyMatch(script -> script.mentions(variable));
  }

  /** No text has a NUL of its own. */
  private static boolean fills(String text, String column) {
    return Columns.filler(0, Map.of(column, "\0")).apply(text).contains("\0");
  }

  /** Squall itself obeys such a column. */
  private boolean isSetting(String column) {
    SweepOptions options = original.getSweep().getOptions();
    return Stream.concat(
            Stream.of(original.getSpec().getTimeoutColumn(), options.getEstimateColumn()),
            RowSetting.ALL.stream().map(setting -> setting.column(options)))
        .anyMatch(column::equalsIgnoreCase);
  }
}
