package squall.platform;

/** Why this server will not talk with what answers at a peer's address. */
public sealed interface PeerRefusal {
  /** For a log or a status. It reads on from "Cannot talk with the peer: ". */
  String reason();

  /** It is a server of this cluster, but of a release with another protocol. */
  record OtherProtocol(int theirs, int ours) implements PeerRefusal {
    @Override
    public String reason() {
      return "its protocol version is " + theirs + ", not " + ours;
    }
  }

  /** Its certificate has expired or is not valid yet, by this machine's clock. */
  record CertificateDates(String reason) implements PeerRefusal {}

  /** Nothing shows that it is the server which was called. */
  record Stranger(String reason) implements PeerRefusal {}
}
