package squall.api.scripts.shell;

import com.google.common.collect.Streams;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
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

  final List<Word> assignments = new ArrayList<>();
  final List<Word> words = new ArrayList<>();
  final List<Redirection> redirections = new ArrayList<>();
  @Nullable Command feeder;
  boolean isCaptured;

  private final Block block;

  Command(Block block) {
    this.block = block;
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

  /** Whether its output goes on to another command or to a file. */
  public boolean isCaptured() {
    return isCaptured
        || redirections.stream()
            .anyMatch(
                it -> it.operator().matches("&?>[>|]?") && !it.target().text().startsWith("/dev/"));
  }
}
