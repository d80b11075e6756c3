package squall.api.scripts.shell;

import java.util.ArrayList;
import java.util.List;

/**
 * Shell code as sh and bash read it. Any text can be read, in linear time: what is not closed runs
 * to the end, and what closes nothing is skipped.
 *
 * @param commands all of them, as written, but that a substitution's come before its own command
 * @param comments where each starts and ends
 */
public record ShellCode(String text, List<Command> commands, List<Comment> comments) {
  /** How often code that is passed on as an argument, as to "sh -c", is read in its turn. */
  public static final int MOST_LAYERS = 6;

  public record Comment(int start, int end) {}

  public static ShellCode read(String text) {
    ShellCode code = new ShellCode(text, new ArrayList<>(), new ArrayList<>());
    new CommandReader(code, new Block(null, ""), 0).readAll();
    return code;
  }

  /** These commands, each followed by those that it gives to eval, trap or another shell. */
  public static List<Command> withInner(List<Command> commands) {
    List<Command> all = new ArrayList<>();
    addWithInner(commands, MOST_LAYERS, all);
    return all;
  }

  private static void addWithInner(List<Command> commands, int layers, List<Command> all) {
    for (Command command : commands) {
      all.add(command);
      for (Code code : layers == 0 ? List.<Code>of() : Code.givenTo(command)) {
        if (code.isShell()) {
          addWithInner(read(code.text()).commands(), layers - 1, all);
        }
      }
    }
  }

  public String withoutComments() {
    StringBuilder rest = new StringBuilder();
    int from = 0;
    for (Comment comment : comments) {
      rest.append(text, from, comment.start());
      from = comment.end();
    }
    return rest.append(text, from, text.length()).toString();
  }
}
