package squall.cli;

import picocli.CommandLine.Option;

/** The --json of every command that reads. */
public final class JsonOption {
  @Option(names = "--json", order = 900, description = "Print JSON.")
  private boolean wanted;

  public boolean wanted() {
    return wanted;
  }
}
