package squall.rig.run;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Multimap;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Parser;
import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import squall.rig.history.Chunk;
import squall.rig.history.Greeting;
import squall.rig.history.Hit;
import squall.rig.part.Part;
import squall.rig.part.PartId;
import squall.rig.part.RunClock;
import squall.rig.part.Script;
import squall.rig.servers.Targets;

/** Receives the parts' histories. Every expected part ends with exactly one PartEnded. */
final class Intake implements AutoCloseable {
  private static final int BACKLOG = 4096;
  private static final int MAX_MESSAGE_BYTES = 256 << 20;
  private static final long BEAT_EVERY_MS = 1000;

  private final ServerSocket listener = new ServerSocket();
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final RunClock clock;
  private final long runId;
  private final BlockingQueue<Delivery> deliveries;
  private final Consumer<String> notes;
  private final Map<String, PartId> awaited = new HashMap<>();
  private final Map<PartId, Socket> connected = new HashMap<>();
  private final Set<PartId> toldToStop = new HashSet<>();
  private final Multimap<PartId, Hit> untold = ArrayListMultimap.create();

  Intake(
      InetSocketAddress address,
      Script script,
      List<PartId> parts,
      BlockingQueue<Delivery> deliveries,
      Consumer<String> notes)
      throws IOException {
    this.clock = script.clock();
    this.runId = script.runId();
    this.deliveries = deliveries;
    this.notes = notes;
    parts.forEach(part -> awaited.put(part.toString(), part));
    listener.setReuseAddress(true);
    listener.bind(address, BACKLOG);
    Future<?> _ = threads.submit(this::acceptAll);
    Future<?> _ = threads.submit(this::giveUpOnAbsentees);
  }

  InetSocketAddress address() {
    return new InetSocketAddress(listener.getInetAddress(), listener.getLocalPort());
  }

  /** Tells some parts each fault's targets when they are chosen, or later once the part is here. */
  void announce(Targets targets, List<PartId> keepers) {
    Future<?> _ =
        threads.submit(
            () -> {
              targets.chooseInTime(hit -> keepers.forEach(keeper -> tell(keeper, hit)));
              return null;
            });
  }

  /** A run that was cut short has no more faults, which would only hit the reading back. */
  private synchronized void tell(PartId part, Hit hit) {
    if (!toldToStop.isEmpty()) {
      return;
    }
    untold.put(part, hit);
    try {
      if (connected.containsKey(part)) {
        beat(part, connected.get(part));
      }
    } catch (IOException _) {
      // It has gone, which its reader reports.
    }
  }

  /** Hangs up on some parts. Each then stops, and sends what it still has. */
  synchronized void stop(List<PartId> parts) {
    toldToStop.addAll(parts);
    parts.stream().map(connected::get).filter(Objects::nonNull).forEach(Intake::hangUp);
  }

  @Override
  public void close() throws IOException {
    listener.close();
    threads.shutdownNow();
  }

  private static void hangUp(Socket socket) {
    try {
      socket.shutdownOutput();
    } catch (IOException _) {
      // It has gone already, which its reader reports.
    }
  }

  private @Nullable Void acceptAll() throws IOException {
    while (true) {
      Socket socket = listener.accept();
      Future<?> _ = threads.submit(() -> serve(socket));
    }
  }

  private @Nullable Void giveUpOnAbsentees() throws InterruptedException {
    clock.sleepUntil(Part.LOST_AFTER_MS);
    List<PartId> absent;
    synchronized (this) {
      absent = List.copyOf(awaited.values());
      awaited.clear();
    }
    for (PartId part : absent) {
      deliveries.put(new Delivery.PartEnded(part, true, 0));
    }
    return null;
  }

  private @Nullable Void serve(Socket socket) throws IOException, InterruptedException {
    try (socket) {
      socket.setSoTimeout(Part.LOST_AFTER_MS);
      InputStream in = new BufferedInputStream(socket.getInputStream(), 1 << 16);
      PartId part = admit(read(in, Greeting.parser()), socket);
      if (part != null) {
        deliveries.put(receive(part, socket, in));
      }
    }
    return null;
  }

  private synchronized @Nullable PartId admit(Greeting greeting, Socket socket) {
    String why;
    if (greeting.getVersion() != Part.VERSION) {
      why = "it speaks version " + greeting.getVersion() + " of the history, not " + Part.VERSION;
    } else if (greeting.getRun() != runId) {
      why = "its scenario, scale, speed or start time is not this run's";
    } else if (!awaited.containsKey(greeting.getPart())) {
      why = "this run has no such part, has it already, or has given up on it";
    } else {
      PartId part = awaited.remove(greeting.getPart());
      connected.put(part, socket);
      return part;
    }
    notes.accept("Refused " + greeting.getPart() + " from " + socket.getInetAddress() + ": " + why);
    return null;
  }

  private Delivery.PartEnded receive(PartId part, Socket socket, InputStream in)
      throws InterruptedException {
    long heardMs = clock.nowMs();
    long beatMs = heardMs;
    try {
      beat(part, socket);
      for (Chunk chunk = Chunk.getDefaultInstance(); !chunk.getLast(); ) {
        chunk = read(in, Chunk.parser());
        heardMs = clock.nowMs();
        deliveries.put(new Delivery.Events(chunk.getEventsList(), heardMs));
        if (heardMs - beatMs >= BEAT_EVERY_MS) {
          beatMs = heardMs;
          beat(part, socket);
        }
      }
      return new Delivery.PartEnded(part, false, heardMs);
    } catch (IOException _) {
      return new Delivery.PartEnded(part, true, heardMs);
    }
  }

  private synchronized void beat(PartId part, Socket socket) throws IOException {
    if (!socket.isOutputShutdown()) {
      Hit.getDefaultInstance().writeDelimitedTo(socket.getOutputStream());
      for (Hit hit : untold.removeAll(part)) {
        hit.writeDelimitedTo(socket.getOutputStream());
      }
      if (toldToStop.contains(part)) {
        hangUp(socket);
      }
    }
  }

  private static <M> M read(InputStream in, Parser<M> parser) throws IOException {
    int first = in.read();
    int size = first < 0 ? -1 : CodedInputStream.readRawVarint32(first, in);
    if (size < 0 || size > MAX_MESSAGE_BYTES) {
      throw new EOFException();
    }
    byte[] bytes = in.readNBytes(size);
    if (bytes.length < size) {
      throw new EOFException();
    }
    return parser.parseFrom(bytes);
  }
}
