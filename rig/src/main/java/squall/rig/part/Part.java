package squall.rig.part;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import squall.rig.history.Chunk;
import squall.rig.history.Event;
import squall.rig.history.Greeting;
import squall.rig.history.Hit;

/**
 * Runs an actor and streams its history to the checker, until the checker hangs up.
 *
 * <p>The checker sends a byte a second, and tells keepers the targets of faults. A part that stops
 * hearing it stops its actor, so the checker can be sure that the machines of a part it has lost
 * are really gone.
 */
public final class Part {
  /** The version of history.proto. */
  public static final int VERSION = 2;

  /** The checker gives up on a part that is silent for this long. */
  public static final int LOST_AFTER_MS = 15_000;

  private static final int STOP_AFTER_MS = 20_000;

  /** A part has certainly stopped by this long after the checker last heard from it. */
  public static final int STOPPED_AFTER_MS = LOST_AFTER_MS + STOP_AFTER_MS + 2_000;

  private static final int SEND_EVERY_MS = 50;
  private static final int EVENTS_IN_CHUNK = 2_000;
  private static final int MAX_UNSENT = 2_000_000;

  private final PartId id;
  private final Script script;
  private final BlockingQueue<Event> unsent = new LinkedBlockingQueue<>(MAX_UNSENT);

  /** Completes with the reason if the run did not end in good order, or else with "". */
  private final CompletableFuture<String> over = new CompletableFuture<>();

  private volatile boolean stopped;

  public Part(PartId id, Script script) {
    this.id = id;
    this.script = script;
  }

  /** Returns when the run is over, or throws if this part lost touch with the checker. */
  public void run(Actor actor, InetSocketAddress checker) throws IOException, InterruptedException {
    try (Socket socket = connect(checker)) {
      Thread sender = Thread.ofPlatform().daemon().name("rig-send").start(() -> send(socket));
      Thread.ofVirtual().start(() -> listen(socket, actor));
      try {
        actor.start(this::record);
        over.join();
      } finally {
        actor.stop();
      }
      stopped = true;
      if (!over.join().isEmpty()) {
        throw new IOException("Part " + id + " has stopped: " + over.join());
      }
      sender.join(STOP_AFTER_MS);
    }
  }

  private void record(Event event) {
    if (!unsent.offer(event)) {
      over.complete("the checker cannot keep up with its records.");
    }
  }

  private Socket connect(InetSocketAddress checker) throws IOException, InterruptedException {
    while (true) {
      Socket socket = new Socket();
      try {
        socket.connect(checker, LOST_AFTER_MS);
        socket.setSoTimeout(STOP_AFTER_MS);
        Greeting.newBuilder()
            .setVersion(VERSION)
            .setPart(id.toString())
            .setRun(script.runId())
            .build()
            .writeDelimitedTo(socket.getOutputStream());
        if (socket.getInputStream().read() < 0) {
          throw new IllegalArgumentException(
              "The checker refused part " + id + ". Its own output says why.");
        }
        return socket;
      } catch (IOException e) {
        socket.close();
        if (script.clock().nowMs() > LOST_AFTER_MS) {
          throw new IOException("No checker answered at " + checker + ": " + e.getMessage(), e);
        }
        Thread.sleep(500);
      }
    }
  }

  private void listen(Socket socket, Actor actor) {
    try {
      for (Hit hit; (hit = Hit.parseDelimitedFrom(socket.getInputStream())) != null; ) {
        if (hit.getFault() > 0) {
          actor.hear(hit);
        }
      }
      over.complete("");
    } catch (IOException e) {
      over.complete("it lost touch with the checker (" + e.getMessage() + ").");
    }
  }

  private void send(Socket socket) {
    try {
      OutputStream out = new BufferedOutputStream(socket.getOutputStream(), 1 << 16);
      long sentMs = Long.MIN_VALUE;
      for (boolean last = false; !last; ) {
        boolean complete = stopped && over.join().isEmpty();
        List<Event> events = new ArrayList<>();
        boolean drained = unsent.drainTo(events, EVENTS_IN_CHUNK) < EVENTS_IN_CHUNK;
        last = complete && drained;
        if (last || !events.isEmpty() || script.clock().nowMs() > sentMs + 1000) {
          Chunk.newBuilder().addAllEvents(events).setLast(last).build().writeDelimitedTo(out);
          out.flush();
          sentMs = script.clock().nowMs();
        }
        if (drained && !last) {
          Thread.sleep(SEND_EVERY_MS);
        }
      }
    } catch (IOException | InterruptedException e) {
      over.complete("it could not send its records (" + e.getMessage() + ").");
    }
  }
}
