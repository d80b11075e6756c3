package squall.rig.scenario;

/**
 * Calls that go out when they are due, on connections of their own, and are not repeated when they
 * are refused.
 *
 * @param flood whether they are meant to be more than the servers can take
 */
public record Traffic(
    Kind kind, boolean flood, double perMs, long startMs, long endMs, int connections) {

  /** What the calls are. */
  public sealed interface Kind {}

  /** Status reads, of which a share ask for a submitter's latest change. */
  public record Reads(double own) implements Kind {}

  /** Each opens a connection, makes one status read on it, and leaves it open for a while. */
  public record Connections(long holdMs) implements Kind {}

  /** Large pages of a listing, of which each connection takes only so much. */
  public record Pages(double bytesPerMs) implements Kind {}

  /** The jobs of one source, one to a call. */
  public record Submissions(Source source) implements Kind {}

  /** Its kind, as a report shows it. */
  public String name() {
    return switch (kind) {
      case Reads _ -> "reads";
      case Connections _ -> "connections";
      case Pages _ -> "pages";
      case Submissions(var source) -> "submissions of " + source.name();
    };
  }

  /** About how many of the rig's threads it keeps busy. */
  public double threads() {
    double callsPerMsOnOneThread =
        switch (kind) {
          case Reads _, Pages _ -> 30;
          case Connections _ -> 1;
          case Submissions _ -> 20;
        };
    return perMs / callsPerMsOnOneThread;
  }
}
