package squall.cli.select;

import picocli.CommandLine.Option;
import squall.api.Selector;

/** The choice to fold a sweep and its reruns into one verdict. */
public final class RerunsOption {
  @Option(
      names = "--with-reruns",
      order = 780,
      description =
          "Fold in the sweep's reruns: of jobs with the same index and parameters, the newest"
              + " result counts.")
  private boolean wanted;

  public Selector apply(Selector selector) {
    return selector.toBuilder().setWithReruns(wanted).build();
  }
}
