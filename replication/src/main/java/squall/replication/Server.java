package squall.replication;

/**
 * Where one server is.
 *
 * @param url where clients reach it
 * @param peerAddress HOST:PORT, where other servers reach it
 * @param zone empty if unknown
 */
public record Server(String name, String url, String peerAddress, String zone) {}
