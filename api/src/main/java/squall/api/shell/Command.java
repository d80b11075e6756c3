package squall.api.shell;

import com.google.common.collect.Streams;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A simple command. The words after "for", "case", "[[" and "((" make one too, with that as the
 * first word, and the patterns of a case's branch make another "case".
 */
public final class Command {
  /** For "<<" and "<<<", the target is the text itself. */
  public record Redirection(String operator, Word target) {}

  private static final Set<String> DECLARES =
      Set.of("export", "local", "readonly", "declare", "typeset");
  private static final Pattern RUNS_NOTHING =
      Pattern.compile(
          "|for|case|\\[\\[?|\\(\\(|test|local|tar|zip|gzip|bzip2|xz|zstd|7z|chmod|chown|chgrp|rm"
              + "|touch|mkdir|wc|du|stat|cmp|diff|md5sum|sha\\d++sum|shellcheck");
  private static final Set<String> PRINTS =
      Set.of("echo", "printf", "cat", "ls", "head", "tail", "grep", "file");

  final List<Word> assignments = new ArrayList<>();
  final List<Word> words = new ArrayList<>();
  final List<Redirection> redirections = new ArrayList<>();
  @Nullable Command feeder;
  boolean isCaptured;

  private final Block block;

  Command(Block block) {
    this.block = block;
  }

  /** One that no shell reads, such as a job's own. */
  public static Command of(List<String> arguments) {
    Command command = new Command(new Block(null, null, ""));
    for (String argument : arguments) {
      command.words.add(new Word(List.of(new Word.Text(argument, Word.Quoting.SINGLE))));
    }
    return command;
  }

  /** Those before its words. */
  public List<Word> assignments() {
    return assignments;
  }

  /** The assignments that outlast it. */
  public List<Word> settings() {
    return words.isEmpty()
        ? assignments
        : words.stream()
            .filter(word -> DECLARES.contains(words.get(0).bare()) && !word.assigns().isEmpty())
            .toList();
  }

  public List<Word> words() {
    return words;
  }

  public List<Redirection> redirections() {
    return redirections;
  }

  public Stream<Word> allWords() {
    return Streams.concat(
        assignments.stream(), words.stream(), redirections.stream().map(Redirection::target));
  }

  public Arguments arguments() {
    return new Arguments(words.stream().map(Word::text).toList());
  }

  public Block block() {
    return block;
  }

  /** The one before it in a pipe. */
  public @Nullable Command feeder() {
    return feeder;
  }

  public boolean writesTo(Word word) {
    return redirections.stream()
        .anyMatch(it -> it.operator().contains(">") && it.target().equals(word));
  }

  /** Whether it is known to run none of its arguments, nor to pass them on to what might. */
  public boolean runsNothingElse() {
    Arguments arguments = arguments();
    String program = arguments.name(arguments.program());
    return (RUNS_NOTHING.matcher(program).matches() && (!words.isEmpty() || redirections.isEmpty()))
        || (PRINTS.contains(program) && !isCaptured());
  }

  /** Whether its output goes on to another command or to a file. */
  public boolean isCaptured() {
    return isCaptured
        || redirections.stream()
            .anyMatch(
                it -> it.operator().matches("&?>[>|]?") && !it.target().text().startsWith("/dev/"));
  }
}
