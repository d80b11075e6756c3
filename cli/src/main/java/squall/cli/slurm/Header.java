package squall.cli.slurm;

import com.google.common.base.Splitter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The #SBATCH lines of a script. As in Slurm, the last of a name counts. */
final class Header {
  private static final String MARK = "#SBATCH";
  private static final Pattern WORD =
      Pattern.compile("#.*|(?:\\\\.|[^\\s\"'#\\\\]++|\"[^\"]*+\"|'[^']*+')++|\\S");
  private static final Pattern QUOTED = Pattern.compile("\"([^\"]*+)\"|'([^']*+)'|\\\\(.)");
  private static final Pattern OPTION = Pattern.compile("--([\\w-]++)(?:=(.*))?|-([a-zA-Z])(.+)?");
  private static final Map<String, String> LONG_NAMES =
      Splitter.on(' ')
          .withKeyValueSeparator('=')
          .split(
              "A=account a=array C=constraint c=cpus-per-task D=chdir d=dependency e=error G=gpus"
                  + " J=job-name L=licenses N=nodes n=ntasks o=output p=partition Q=quiet t=time"
                  + " W=wait b=begin H=hold i=input M=clusters m=distribution q=qos w=nodelist"
                  + " x=exclude tasks-per-node=ntasks-per-node workdir=chdir");

  final Map<Directive, String> values = new EnumMap<>(Directive.class);

  /** Each names a directive, and says what is wrong with it. */
  final List<String> refusals = new ArrayList<>();

  final List<String> warnings = new ArrayList<>();

  /** The directives that it has, but that are to be ignored, with their values. */
  final Map<String, String> passedOver = new HashMap<>();

  private final Collection<String> ignored;

  Header(String script, Collection<String> ignored) {
    this.ignored = ignored.stream().map(name -> longName(name.replaceFirst("^-+", ""))).toList();
    boolean inHeader = true;
    for (String line : script.lines().toList()) {
      inHeader &= line.isBlank() || line.strip().startsWith("#");
      if (inHeader && line.startsWith(MARK)) {
        read(line);
      } else if (inHeader && (line.startsWith("#PBS") || line.startsWith("#BSUB"))) {
        warnings.add("'%s' is skipped, though Slurm reads it.".formatted(line.strip()));
      } else if (line.strip().startsWith(MARK)) {
        warnings.add(
            "'%s' is indented or follows a command, so it is skipped, as Slurm skips it."
                .formatted(line.strip()));
      }
    }
  }

  /** The value of a directive, by its long name, whether it is obeyed or passed over. */
  Optional<String> written(String name) {
    return Directive.named(name)
        .filter(it -> it.word().equals(name))
        .map(values::get)
        .or(() -> Optional.ofNullable(passedOver.get(name)));
  }

  boolean ignores(Directive directive) {
    return ignored.contains(directive.word());
  }

  private static String longName(String typed) {
    String name = LONG_NAMES.getOrDefault(typed, typed);
    return name.length() == 1 ? name : Directive.named(name).map(Directive::word).orElse(name);
  }

  private void read(String line) {
    Deque<String> words = new ArrayDeque<>();
    WORD.matcher(line.substring(MARK.length()))
        .results()
        .filter(word -> !word.group().startsWith("#"))
        .forEach(word -> words.add(QUOTED.matcher(word.group()).replaceAll("$1$2$3")));
    while (!words.isEmpty()) {
      String word = words.remove();
      Matcher option = OPTION.matcher(word);
      if (!option.matches()) {
        refusals.add("%s: '%s' is no option".formatted(line.strip(), word));
        return;
      }
      int group = option.group(1) != null ? 1 : 3;
      String value = option.group(group + 1);
      if (value == null) {
        value = words.isEmpty() || OPTION.matcher(words.element()).matches() ? "" : words.remove();
      }
      add(longName(option.group(group)), value);
    }
  }

  private void add(String name, String value) {
    if (ignored.contains(name)) {
      passedOver.put(name, value);
      return;
    }
    Optional<Directive> known = Directive.named(name).filter(it -> it.word().equals(name));
    if (known.isEmpty()) {
      refusals.add((name.length() == 1 ? "-" : "--") + name + ": Squall has nothing like it");
    } else if (known.get().isFlag() != value.isEmpty()) {
      refusals.add("--" + name + (value.isEmpty() ? ": it needs a value" : ": it takes no value"));
    } else {
      values.put(known.get(), value);
      if (known.get() == Directive.REQUEUE) {
        values.remove(Directive.NO_REQUEUE);
      }
    }
  }
}
