package squall.platform;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import java.util.Optional;

/**
 * Messages between the servers of one cluster, by peer address (HOST:PORT). A message may be lost,
 * and after a reconnection may be overtaken, but it is never altered, and comes only from a server
 * of the same cluster and protocol version. Any thread may call.
 */
public interface Network {
  int MAX_MESSAGE_BYTES = 64 << 20;

  /** Each kind has its own stream between two servers, so that none waits behind another. */
  enum Traffic {
    /** Heartbeats, votes, acknowledgements and polls: small and urgent. */
    CONTROL,
    /** Log entries, forwarded calls and their answers. */
    DATA,
    /** Snapshots. */
    BULK
  }

  /** A hash of the public key that this server proves to its peers. Empty if it proves none. */
  default String key() {
    return "";
  }

  /** Lets a guard refuse peers, if they prove keys. Called once, before anything is sent. */
  default void guard(PeerGuard guard) {}

  /** Why the last call to this address ended in its handshake, if it did. */
  default Optional<PeerRefusal> refusal(String address) {
    return Optional.empty();
  }

  /** Starts to accept messages. Called once. */
  void listen(Receiver receiver);

  /** Never blocks. Drops the message if the peer is away or too much is waiting for it. */
  void send(String address, Traffic traffic, ByteString message);

  /** The same as sending its bytes, which a network may be able to write with one copy less. */
  default void send(String address, Traffic traffic, MessageLite message) {
    send(address, traffic, message.toByteString());
  }

  /** Takes messages on the network's own threads, and must not block. */
  interface Receiver {
    void receive(String fromAddress, ByteString message);

    /** A hint, never proof, that the peer's process has ended: its connection was closed. */
    void disconnected(String fromAddress);
  }
}
