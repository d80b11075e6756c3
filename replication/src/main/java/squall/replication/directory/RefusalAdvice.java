package squall.replication.directory;

import java.util.Map;
import squall.platform.PeerRefusal;

/** Words for an operator about a server that answers, but with which this one cannot talk. */
final class RefusalAdvice {
  /** A greeting names no release, so add each as the protocol moves on from it. */
  private static final Map<Integer, String> RELEASES = Map.of(8, "0.4.0", 9, "0.5.0");

  private RefusalAdvice() {}

  static String describe(String name, PeerRefusal refusal) {
    return switch (refusal) {
      case PeerRefusal.OtherProtocol(int theirs, int ours) when theirs < ours ->
          "Server %s runs %s, which cannot talk with this one (peer protocol %d, not %d). Its data is not lost. Stop it, and start it with this release."
              .formatted(
                  name,
                  RELEASES.containsKey(theirs)
                      ? "release " + RELEASES.get(theirs)
                      : "an earlier release",
                  theirs,
                  ours);
      case PeerRefusal.OtherProtocol(int theirs, int ours) ->
          "Server %s runs a later release, which cannot talk with this one (peer protocol %d, not %d). Its data is not lost. Stop this server, and start it with that release."
              .formatted(name, theirs, ours);
      case PeerRefusal.CertificateDates(String reason) ->
          "Server %s answers, but by this server's clock its certificate is not valid (%s). Set this server's clock, or renew that certificate."
              .formatted(name, reason);
      case PeerRefusal.Stranger(String reason) ->
          "Server %s cannot be reached, and what answers at its address is refused: %s."
              .formatted(name, reason);
    };
  }
}
