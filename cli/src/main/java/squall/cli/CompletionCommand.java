package squall.cli;

import java.util.concurrent.Callable;
import picocli.AutoComplete;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    description = "Print the script that completes commands and options in bash and zsh.",
    footer = "  source <(squall completion)")
final class CompletionCommand implements Callable<Integer> {
  enum Shell {
    BASH,
    ZSH
  }

  private final Terminal terminal;

  @Parameters(arity = "0..1", paramLabel = "SHELL", description = "bash (the default) or zsh.")
  private Shell shell = Shell.BASH;

  CompletionCommand(Terminal terminal) {
    this.terminal = terminal;
  }

  @Override
  public Integer call() {
    if (shell == Shell.ZSH) {
      terminal.println("autoload -U +X compinit && compinit");
    }
    terminal.println(AutoComplete.bash("squall", Parsers.ofAll(terminal)));
    return ExitCode.OK;
  }
}
