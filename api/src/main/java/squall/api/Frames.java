package squall.api;

/**
 * The protocol between Squall's own programs and a server. It carries the same calls as gRPC, on
 * the same port, for a fraction of the work and memory.
 *
 * <p>A connection begins with its protocol's name: by ALPN under TLS, and otherwise as its first
 * bytes. Then each frame is a 32-bit length of its payload, a 32-bit number that the client gave
 * the call, a byte for its kind, and the payload. Opening a number in use ends the connection.
 */
public final class Frames {
  /** A worker's connection, which a server keeps on threads that callers never use. */
  public static final String WORKER_PROTOCOL = "squall-worker/1";

  /** What a worker that holds no lease calls that in its TLS hello. Its handshake can wait. */
  public static final String NEW_WORKER_PROTOCOL = WORKER_PROTOCOL + " new";

  public static final String CLIENT_PROTOCOL = "squall-client/1";

  public static final int HEADER_BYTES = 9;

  /** The client's first frame, with its token. It is answered as a ping is. */
  public static final byte TOKEN = 1;

  /** Empty. The server answers with one of its own. */
  public static final byte PING = 2;

  /** Begins a call. The payload is the method's full name. */
  public static final byte OPEN = 3;

  /** One protobuf message. */
  public static final byte MESSAGE = 4;

  /** From the server: a message that also ends its call with success. */
  public static final byte LAST_MESSAGE = 5;

  /** From the client, on a stream: it will send no more. */
  public static final byte HALF_CLOSE = 6;

  /**
   * Ends a call. The client's is empty. The server's has a byte for the gRPC code, 32 bits for the
   * milliseconds to wait before a retry or 0, and the message in UTF-8.
   */
  public static final byte CLOSE = 7;

  /**
   * From the server, outside any call: the URLs of the cluster's servers, with commas between them.
   * It is sent once the token is recognised, and again with the first frames after a change.
   */
  public static final byte SERVERS = 8;

  /**
   * Opaque text that says how far the cluster has come, outside any call. A client shows the last
   * that it got from any server, or nothing. From then on this server sends it newer ones.
   */
  public static final byte POSITION = 9;

  /**
   * One position tells of about 30 partitions. A client that shows this text as one gets as many as
   * name them all, in one frame. It must show each in a frame of its own.
   */
  public static final String ALL_POSITIONS = "*";

  public static final String BETWEEN_POSITIONS = ",";

  /**
   * From the server, outside any call: one byte, which is 1 while callers should prefer another
   * server, as this one is slow or stopping. It is sent as {@link #SERVERS} is, after a change.
   */
  public static final byte AVOID = 10;

  /**
   * Outside any call. A client asks with an empty one. The server's has the {@link Leaders} as
   * text, and is then sent as {@link #SERVERS} is.
   */
  public static final byte LEADERS = 11;

  /**
   * From a client, before its first call: its {@link Release#API_LEVEL} as text. Clients of levels
   * below 5 send none, and a server refuses them the answers that they would misread.
   */
  public static final byte API_LEVEL = 12;

  private Frames() {}
}
