package squall.replication;

/**
 * Where one server is.
 *
 * @param url where clients reach it
 * @param peerAddress HOST:PORT, where other servers reach it
 * @param zone ZONE or REGION/ZONE, or empty if unknown
 */
public record Server(String name, String url, String peerAddress, String zone) {
  /** The region that a zone names, or else an empty text. */
  public static String regionOf(String zone) {
    return zone.substring(0, Math.max(0, zone.indexOf('/')));
  }

  /** The refusal to add a server twice. The command knows it by these words, in every release. */
  public static String nameIsTaken(String name) {
    return "The cluster already has a server named " + name + ".";
  }
}
