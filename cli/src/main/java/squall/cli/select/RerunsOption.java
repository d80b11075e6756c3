package squall.cli.select;

import picocli.CommandLine.Option;
import squall.api.Counts;
import squall.api.Selector;
import squall.client.SquallClient;

/** The choice to fold a sweep and its reruns into one verdict. */
public final class RerunsOption {
  @Option(
      names = "--with-reruns",
      order = 780,
      description = "Fold in the sweep's reruns: at each index, the newest job counts.")
  private boolean wanted;

  public boolean wanted() {
    return wanted;
  }

  public Counts count(SquallClient client, Selector selector) {
    return wanted ? new Family(client, selector).counts() : Selectors.count(client, selector);
  }
}
