package squall.server.jobs.submit;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;
import static squall.server.call.Refusal.Kind.INVALID;
import static squall.server.jobs.input.Checks.quote;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import squall.api.Columns;
import squall.api.File;
import squall.api.Files;
import squall.api.ImageName;
import squall.api.Input;
import squall.api.JobSpec;
import squall.api.RowSetting;
import squall.api.SweepOptions;
import squall.api.scripts.Script;
import squall.core.model.Materials;
import squall.core.model.Templates;
import squall.core.proto.BatchHeader;
import squall.server.jobs.input.Checks;
import squall.server.jobs.input.FileSettings;

/**
 * What a rerun keeps of its original's {@link Materials}. A gate goes by a job's columns, so a job
 * with a new value must not test the old one. Nothing tells which of them holds the old one, so the
 * caller must replace each or vouch for it. See journal/wrong-passes-at-submission.md.
 *
 * @param oldFiles the original's
 * @param rerun its job, in which anything that was given again unchanged is still kept
 * @param files those that the rerun will have
 * @param oldRows the parameters of some of the selected jobs
 */
record KeptInputs(
    BatchHeader original,
    Files oldFiles,
    JobSpec rerun,
    Files files,
    List<Map<String, String>> oldRows) {

  /** Has a digit. A short number, like a plain word, is too often in a script by chance. */
  private static final Pattern VERSION = Pattern.compile("(?!\\d{1,3}$)(?=.*\\d).{3,}");

  /** Where a text only asks which value it has been given: in a test, a comparison or a case. */
  private static final Pattern COMPARISON =
      Pattern.compile(
          "\\[ [^\\]\n]{1,200} ]|\\s!?={1,2}\\s\\S++(?=\\s*+(&&|\\|\\|))|\\s[=!]=\\s*+\\S++"
              + "|(?m)(^|;|\\sin\\s)\\s*+(\"[^\"\n]{0,200}+\"|[\\w.*|-]++)\\)");

  /** Each is looked for in up to a megabyte. */
  private static final int OLD_VALUES = 20;

  /** The changes are by the columns' exact names. */
  void check(Map<String, String> changes) {
    for (String column : changes.keySet()) {
      Optional<String> doubt = isSetting(column) ? Optional.empty() : doubt(column, changes);
      if (doubt.isPresent()) {
        throw INVALID.because(
            ("The jobs might still test the old %s, since %s If they do go by the new value, add"
                    + " --reuse (in the API, `reuse`).")
                .formatted(quote(column), doubt.get()));
      }
    }
  }

  private Optional<String> doubt(String column, Map<String, String> changes) {
    return keptSetting()
        .or(() -> keptInputs(changes.keySet()))
        .or(() -> unused(column))
        .or(this::keptFile)
        .or(() -> writtenOut(column, requireNonNull(changes.get(column))));
  }

  private Optional<String> keptSetting() {
    Materials now = Materials.of(rerun);
    if (!now.setupScript().isEmpty() && now.setupScript().equals(before().setupScript())) {
      return Optional.of("they keep the original's setup script. Give another with --setup.");
    }
    if (!now.folder().isEmpty()) {
      return Optional.of("they run in the original's folder, " + quote(now.folder()) + ".");
    }
    // An archive is one of the inputs.
    if (!now.image().isEmpty() && !now.image().startsWith(ImageName.ARCHIVE)) {
      return Optional.of(
          "they keep the original's image, %s. For another, submit them anew."
              .formatted(quote(now.image())));
    }
    return Optional.empty();
  }

  private Optional<String> keptInputs(Set<String> changed) {
    List<Input> old = original.getSpec().getInputsList();
    List<Input> oldBytes = old.stream().map(FileSettings::asRepeated).toList();
    List<Input> oldTests = Materials.byContent(old);
    String kept =
        rerun.getInputsList().stream()
            .filter(
                input ->
                    oldBytes.contains(FileSettings.asRepeated(input))
                        || oldTests.containsAll(Materials.byContent(List.of(input))))
            .filter(input -> changed.stream().noneMatch(column -> fills(input.getPath(), column)))
            .map(input -> quote(input.getName()))
            .collect(joining(", "));
    return kept.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "they keep these inputs of the original: %s. Replace each with --input."
                .formatted(Checks.abridge(kept)));
  }

  /** Anything new that the jobs are given may stand for the value. */
  private Optional<String> unused(String column) {
    boolean given =
        !rerun.getSetupScript().isEmpty()
            || rerun.getInputsCount() > 0
            || files.getFilesList().stream().anyMatch(file -> !isOld(file));
    return given || isUsed(column)
        ? Optional.empty()
        : Optional.of(
            "no argument or shipped script uses {%s} or %s."
                .formatted(column, Columns.variable(column)));
  }

  private Optional<String> keptFile() {
    return files.getFilesList().stream()
        .filter(file -> !file.getData().isEmpty() && Script.of(file).isEmpty() && isOld(file))
        .findFirst()
        .map(
            file ->
                "they keep the original's file %s. Name all files, with the new ones, in --file."
                    .formatted(quote(file.getPath())));
  }

  private boolean isOld(File file) {
    return oldFiles.getFilesList().stream()
        .anyMatch(it -> it.getPath().equals(file.getPath()) && it.getData().equals(file.getData()));
  }

  /** A text that has the new value too is taken to choose between them. */
  private Optional<String> writtenOut(String column, String value) {
    List<String> old =
        oldRows.stream()
            .map(row -> row.getOrDefault(column, value))
            .filter(it -> !it.equals(value) && VERSION.matcher(it).matches())
            .distinct()
            .limit(OLD_VALUES)
            .toList();
    for (Script script : old.isEmpty() ? List.<Script>of() : texts()) {
      String text = script.isShell() ? script.statements().collect(joining("\n")) : script.text();
      String rest = COMPARISON.matcher(text).replaceAll(" ");
      Optional<String> found = old.stream().filter(it -> has(rest, it)).findFirst();
      if (found.isPresent() && !has(text, value)) {
        return Optional.of("%s is written in %s.".formatted(quote(found.get()), script.name()));
      }
    }
    return Optional.empty();
  }

  /** Those with {@code isShell} may have comments. */
  private List<Script> texts() {
    List<Script> texts = new ArrayList<>();
    texts.add(new Script("their command", String.join(" ", rerun.getCommandList()), false));
    rerun.getEnvMap().forEach((name, text) -> texts.add(new Script(quote(name), text, false)));
    texts.add(new Script("their setup script", rerun.getSetupScript(), true));
    for (Input input : rerun.getInputsList()) {
      texts.add(new Script("the path of " + quote(input.getName()), input.getPath(), false));
    }
    files.getFilesList().stream()
        .flatMap(file -> Script.of(file).stream())
        .forEach(script -> texts.add(new Script(quote(script.name()), script.text(), true)));
    return texts;
  }

  /** "v4.2" has 4.2, but "14.2" and "4.2.1" do not. */
  private static boolean has(String text, String value) {
    return text.contains(value)
        && Pattern.compile("(?<!\\d|\\d\\.)" + Pattern.quote(value) + "(?!\\.?\\d)")
            .matcher(text)
            .find();
  }

  private Materials before() {
    return Materials.of(original.getSpec());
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
