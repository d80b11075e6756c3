package squall.worker;

import io.grpc.Status;
import squall.api.ServerMessage;
import squall.api.WorkerMessage;

/** A worker's way to the servers. No method blocks, or calls a listener before it returns. */
public interface ServerTransport {
  int serverCount();

  /** Its URL. */
  String serverUrl(int server);

  /** Opens a Work stream to one server, counted from 0. It takes messages at once. */
  Stream open(int server, Listener listener);

  /** The sending side of a Work stream. */
  interface Stream {
    void send(WorkerMessage message);

    /** Abandons the stream. Whatever its listener hears afterwards is ignored. */
    void close();
  }

  /** The receiving side of a Work stream, called on the worker's scheduler. */
  interface Listener {
    void onMessage(ServerMessage message);

    /** The stream could not be opened, or has ended. */
    void onBreak(Status status);
  }
}
