package squall.server.host.transport;

import com.google.protobuf.Message;
import io.grpc.Metadata;
import io.grpc.Status;
import java.util.concurrent.CompletableFuture;

/**
 * A protocol's side of one call. It is used on the call's event loop, and runs each {@code sent}
 * there, once the bytes have left or never will.
 */
public interface Exchange {
  /** The memory that the protocol keeps for an open call. */
  int overheadBytes();

  /** About how many bytes a reply takes for each byte of its protobuf form. */
  default int expansion() {
    return 1;
  }

  /** Any thread may call this one. It may throw a refusal. */
  default Message parse(ApiMethod endpoint, byte[] request) {
    return endpoint.parse(request);
  }

  /** Sends one message of a stream. */
  void send(Message message, Runnable sent);

  /** Ends a single call with its reply. The result completes on the loop, once that is encoded. */
  CompletableFuture<?> reply(Outgoing reply, Runnable sent);

  /** Ends the call with no reply. */
  void end(Status status, Metadata trailers, Runnable sent);
}
