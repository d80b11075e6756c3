package squall.api.scripts;

import com.google.common.base.CharMatcher;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import squall.api.Files;
import squall.api.JobSpec;
import squall.api.TextFault;
import squall.api.TextFiles;
import squall.api.scripts.shell.Arguments;
import squall.api.scripts.shell.Code;
import squall.api.scripts.shell.ShellCode;
import squall.api.scripts.shell.Word;

/**
 * Refuses a job that could pass without having tested, because its command, its scripts or a file
 * that is shipped with it was saved on Windows, or written for another scheduler.
 *
 * <p>Each method throws IllegalArgumentException, with a message for the user.
 */
public final class JobScripts {
  private static final CharMatcher RETURN = CharMatcher.is('\r');
  private static final Pattern CUT_VARIABLE = Pattern.compile("\\$\\{?SQUALL_PARAM_\\w*+\\p{L}");
  private static final String REMEDY =
      "send it as it is: add --file-as-is with its path or a glob, or in a program set its as_is";

  private final String indexes;
  private final TextFiles shipped;

  /** For all jobs of one submission. {@code indexes} are an array's, and otherwise empty. */
  public JobScripts(Files submitted, String indexes) {
    this.indexes = indexes;
    shipped = TextFiles.of(submitted.getFilesList());
  }

  /** Every submitted job comes here, so each file is read once, and a plain command hardly. */
  public void check(JobSpec job) {
    check(job, job.getCommandList(), job::containsEnv);
  }

  /** The same for a job whose command and variables are kept apart from its other settings. */
  public void check(JobSpec job, List<String> command, Predicate<String> isSet) {
    List<TextFault> faults = new ArrayList<>();
    findFaults("The setup script", job.getSetupScript(), true, faults);
    findFaults("The finally script", job.getFinallyScript(), true, faults);
    findFaults("The on-timeout script", job.getOnTimeoutScript(), true, faults);
    Arguments arguments = new Arguments(command);
    String code = arguments.firstShell() < 0 ? "" : shellCodeIn(arguments);
    command.forEach(word -> findFaults("The command", word, word.equals(code), faults));
    Predicate<String> isGiven = OtherSchedulers.givenTo(job, command, isSet);
    for (TextFault fault : faults) {
      if (fault.harms(indexes, isGiven)) {
        throw new IllegalArgumentException(fault.where() + " " + fault.problem());
      }
    }
    shipped.check(indexes, isGiven, REMEDY);
  }

  private static String shellCodeIn(Arguments arguments) {
    return Code.in(arguments).stream().filter(Code::isShell).map(Code::text).findFirst().orElse("");
  }

  /** Such a text cannot be sent as it is, so its comments and strings are spared. */
  private static void findFaults(String name, String text, boolean isShell, List<TextFault> found) {
    boolean mayBeFaulty =
        isShell && (text.contains("\n") || !CharMatcher.ascii().matchesAllOf(text));
    if (!mayBeFaulty && !OtherSchedulers.mayUseIndex(text)) {
      return;
    }
    Script script = new Script(name, text, isShell);
    if (isShell && text.startsWith("\ufeff")) {
      found.add(new TextFault.Certain(name, TextFiles.HAS_MARK));
    }
    if (isShell && text.contains("\r\n") && hasBareReturn(text)) {
      found.add(new TextFault.Certain(name, TextFiles.HAS_RETURNS));
    }
    if (isShell
        && text.contains("SQUALL_PARAM_")
        && script.code().anyMatch(CUT_VARIABLE.asPredicate())) {
      found.add(new TextFault.Certain(name, TextFiles.HAS_CUT_VARIABLE));
    }
    found.addAll(OtherSchedulers.directives(name, text));
    for (TextFault.UnlessSet use : OtherSchedulers.variables(name, text)) {
      if (!OtherSchedulers.doesWithout(script, use.variable())) {
        found.add(use);
      }
    }
  }

  /** Whether some carriage return is in no string. */
  private static boolean hasBareReturn(String text) {
    int quoted =
        ShellCode.read(text).commands().stream()
            .flatMap(it -> Stream.concat(it.assignments().stream(), it.words().stream()))
            .flatMap(word -> word.parts().stream())
            .mapToInt(
                part ->
                    part instanceof Word.Text it && it.quoting() != Word.Quoting.NONE
                        ? RETURN.countIn(it.text())
                        : 0)
            .sum();
    return quoted != RETURN.countIn(text);
  }
}
