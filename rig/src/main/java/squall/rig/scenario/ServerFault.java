package squall.rig.scenario;

/**
 * One occurrence of something that befalls a server.
 *
 * @param forMs 0 for a kill, which lasts
 * @param ageMs for an old disk: how long before the kill it was copied
 */
public record ServerFault(long atMs, Target target, Effect effect, long forMs, long ageMs) {
  /** How the server is chosen when the time comes. */
  public enum Target {
    LEADER,
    ANY,
    /** The leader, and every server in its zone. */
    ZONE,
    ALL
  }

  /** What is done to it. */
  public enum Effect {
    KILL("killed"),
    PAUSE("paused"),
    SHORT_OF_CPU("left a tenth of its CPU"),
    STUTTER("paused again and again"),
    BAD_LINK("put on a bad link"),
    CUT_FROM_PEERS("cut off from its peers"),
    CUT_FROM_EVERYONE("cut off from everyone"),
    RESTART("killed, to restart"),
    RESTART_EMPTY("killed, to restart on an empty disk"),
    RESTART_OLD("killed, to restart on an old disk"),
    REPLACE("killed, for a blank machine to replace");

    private final String words;

    Effect(String words) {
      this.words = words;
    }

    public String words() {
      return words;
    }

    public boolean isCut() {
      return this == BAD_LINK || this == CUT_FROM_PEERS || this == CUT_FROM_EVERYONE;
    }

    /** Whether its process is only stopped, and later goes on. */
    public boolean isPause() {
      return this == PAUSE || this == SHORT_OF_CPU || this == STUTTER;
    }

    boolean losesData() {
      return this == KILL || this == REPLACE || this == RESTART_EMPTY || this == RESTART_OLD;
    }
  }

  boolean overlaps(ServerFault other) {
    return atMs < other.atMs + other.forMs && other.atMs < atMs + forMs;
  }
}
