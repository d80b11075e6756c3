package squall.cli;

import com.google.protobuf.Message;
import java.util.function.Supplier;
import picocli.CommandLine.Option;

/** The --json of every command that reads. */
public final class JsonOption {
  @Option(names = "--json", order = 900, description = "Print JSON.")
  private boolean wanted;

  public boolean wanted() {
    return wanted;
  }

  /** Prints the message if JSON is wanted, and otherwise the text. */
  public void print(Terminal terminal, Message message, Supplier<String> text) {
    if (wanted) {
      terminal.printJson(message);
    } else {
      terminal.println(text.get());
    }
  }
}
