package squall.cli.inspect;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;
import squall.cli.ClientCommand;
import squall.cli.Terminal;
import squall.cli.select.Selectors;
import squall.client.JobVisit;
import squall.client.SquallClient;
import squall.client.SquallException;

@Command(
    description = {
      "Run a command beside a running job, as its user, in its folder and with its variables.",
      "SQUALL_PID is the job's own command. It passes on input, output and the exit code, with no"
          + " terminal. It needs the right 'exec', is recorded, and marks the job's result as"
          + " touched."
    },
    footer = {
      "  squall exec $sweep:17 -- ls -l",
      "  squall exec $sweep:17 -- sh -c 'gdb -batch -ex bt -p $SQUALL_PID'"
    })
final class ExecCommand extends ClientCommand {
  @Parameters(index = "0", paramLabel = "JOB", description = "A running job's ID.")
  private String id = "";

  @Parameters(
      index = "1..*",
      arity = "1..*",
      paramLabel = "COMMAND",
      description = "The program and its arguments, after --. No shell is involved.")
  private List<String> command = new ArrayList<>();

  ExecCommand(Terminal terminal) {
    super(terminal);
  }

  @Override
  protected int run(SquallClient client) throws IOException {
    JobVisit visit = client.exec(Selectors.job(id).getId(), command);
    Thread.ofPlatform().daemon().start(() -> passInput(visit));
    return Visits.copy(visit, terminal.out(), terminal.err());
  }

  private void passInput(JobVisit visit) {
    try {
      visit.copyFrom(terminal.in());
    } catch (IOException e) {
      // To end the input there would pass a part of it off as the whole.
      terminal.warn("The input could not be read: " + e.getMessage());
      visit.close();
    } catch (SquallException _) {
      visit.close(); // It has ended, or else the reader now finds out and says so.
    }
  }
}
