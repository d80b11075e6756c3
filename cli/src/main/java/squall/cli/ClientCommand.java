package squall.cli;

import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Mixin;
import squall.client.SquallClient;

/** A command that talks to a cluster as a user. */
public abstract class ClientCommand implements Callable<Integer> {
  protected final Terminal terminal;

  @Mixin private final ConnectionOptions connection;

  protected ClientCommand(Terminal terminal) {
    this.terminal = terminal;
    this.connection = new ConnectionOptions(terminal);
  }

  /** Does the work, and returns the exit code. */
  protected abstract int run(SquallClient client) throws IOException, InterruptedException;

  /** A client of the cluster that the options name. */
  protected final SquallClient connect() {
    return connection.connect();
  }

  protected final ConnectionOptions connection() {
    return connection;
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (SquallClient client = connect()) {
      return run(client);
    }
  }
}
