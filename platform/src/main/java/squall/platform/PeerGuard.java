package squall.platform;

/** Decides whom a server talks with, by the keys that they prove. Any thread may call. */
public interface PeerGuard {
  /** For a network that nobody guards. */
  PeerGuard NONE =
      new PeerGuard() {
        @Override
        public Standing judge(String address, Credential shown) {
          return Standing.WELCOME;
        }

        @Override
        public long version() {
          return 0;
        }

        @Override
        public void dismissed(Standing own, long version) {}
      };

  /**
   * What a certificate proves of its holder.
   *
   * @param key a hash of the public key
   * @param name the server that the cluster's own authority made it for; empty for another's
   */
  record Credential(String key, String name) {}

  /** What one server thinks of another's credential. */
  enum Standing {
    WELCOME,
    /** It was made for another server than the one at that address. */
    MISPLACED,
    REMOVED,
    /** A spare has taken its place, and others hold all that it had. */
    SUPERSEDED
  }

  /** It is asked at each connection, and twice a second while that lasts. */
  Standing judge(String address, Credential shown);

  /** Of the list by which it judges. A key that has left may be let in again by a later one. */
  long version();

  /** A peer that is welcome here says that this server has left, by that version of the list. */
  void dismissed(Standing own, long version);
}
