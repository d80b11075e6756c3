package squall.replication;

/**
 * Where one server is.
 *
 * @param url where clients reach it
 * @param peerAddress HOST:PORT, where other servers reach it
 * @param zone empty if unknown
 */
public record Server(String name, String url, String peerAddress, String zone) {
  /** The refusal to add a server twice. The command knows it by these words, in every release. */
  public static String nameIsTaken(String name) {
    return "The cluster already has a server named " + name + ".";
  }
}
