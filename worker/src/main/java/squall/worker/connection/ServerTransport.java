package squall.worker.connection;

import io.grpc.Status;
import java.util.List;
import squall.api.ServerMessage;
import squall.api.WorkerMessage;

/** A worker's way to the servers. No method blocks, or calls a listener before it returns. */
public interface ServerTransport {
  /** The URLs that the worker was started with. */
  List<String> given();

  /** The URLs of the cluster's servers, as one of them last told. Empty until then. */
  List<String> listed();

  /** Opens a Work stream to one server. It takes messages at once. */
  Stream open(String url, Listener listener);

  /** The sending side of a Work stream. */
  interface Stream {
    void send(WorkerMessage message);

    /** Abandons the stream. Whatever its listener hears afterwards is ignored. */
    void close();
  }

  /** The receiving side of a Work stream, called on the worker's scheduler. */
  interface Listener {
    void onMessage(ServerMessage message);

    /** Asked as the stream opens, since a busy server takes such workers first. */
    default boolean holdsLeases() {
      return true;
    }

    /** The stream could not be opened, or has ended. */
    void onBreak(Status status);
  }
}
