package squall.simulation.cluster;

import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.StreamObserver;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import squall.api.ServerMessage;
import squall.api.WorkerMessage;
import squall.core.model.EncodedLeases;
import squall.replication.Cluster;
import squall.rig.check.WorkerTap;
import squall.simulation.check.RenewalAges;
import squall.simulation.check.Trace;
import squall.worker.connection.ServerTransport;

/** A worker's streams, over a {@link Wire}. Like TCP, a stream keeps its order or breaks. */
public final class SimLink implements ServerTransport {
  private final Stage stage;
  private final Servers servers;
  private final Wire wire;
  private final Executor worker;
  private final WorkerTap tap;
  private final List<String> given;
  private final List<Long> openedAtMs = new ArrayList<>();
  private @Nullable Connection current;
  private List<String> listed = List.of();
  private int renewals;

  public SimLink(Stage stage, Servers servers, Wire wire, Executor worker, WorkerTap tap) {
    this.stage = stage;
    this.servers = servers;
    this.wire = wire;
    this.worker = worker;
    this.tap = tap;
    given = servers.all().stream().map(SimLink::urlOf).toList();
  }

  @Override
  public List<String> given() {
    return given;
  }

  @Override
  public List<String> listed() {
    return listed;
  }

  private static String urlOf(SimServer server) {
    return Servers.listing(server.name()).url();
  }

  @Override
  public Stream open(String url, Listener listener) {
    Connection connection = new Connection(listener);
    current = connection;
    openedAtMs.add(stage.nowMs());
    connection.out.send(() -> connection.arrive(url));
    return connection;
  }

  /** When it tried to open each of its streams. */
  public List<Long> openedAtMs() {
    return List.copyOf(openedAtMs);
  }

  /** How many renewals it has sent. */
  public int renewals() {
    return renewals;
  }

  /** Breaks the stream in hand, and loses what is on its way to the worker. */
  public void reset() {
    Connection connection = current;
    if (connection != null) {
      worker.execute(() -> connection.broken(Status.UNAVAILABLE));
    }
  }

  /** Shows that seeds reach what a server does only for a large fleet. */
  private void countModes(ServerMessage message) {
    Trace trace = stage.trace();
    trace.count("workers told to gather", message.getGatherMs() > 0 ? 1 : 0);
    trace.count(
        "credits for heavy saves",
        message.getCreditsList().stream().filter(it -> !it.getQueue().isEmpty()).count());
    trace.count("workers pointed to a server", message.getEmptierServer().isEmpty() ? 0 : 1);
  }

  /** One direction of a stream. */
  private final class Pipe {
    private final Gate gate;

    /** Timers for the same millisecond may fire in any order, and a stream keeps its own. */
    private final Queue<Runnable> onTheWay = new ArrayDeque<>();

    private long lastArrivalMs;

    Pipe(Gate gate) {
      this.gate = gate;
    }

    void send(Runnable arrival) {
      lastArrivalMs = Math.max(lastArrivalMs, stage.nowMs() + wire.drawDelayMs());
      onTheWay.add(arrival);
      stage.after(lastArrivalMs - stage.nowMs(), () -> gate.pass(onTheWay.remove()));
    }
  }

  private final class Connection implements Stream {
    final Pipe out = new Pipe(wire.out());
    private final Pipe back = new Pipe(wire.back());
    private final Gate admission = new Gate();
    private final List<RenewalAges.Sent> unconfirmed = new ArrayList<>();
    private final Listener listener;
    private @Nullable ServerProcess process;
    private @Nullable ServerEnd<ServerMessage> serverEnd;
    private @Nullable StreamObserver<WorkerMessage> service;
    private boolean carriedReports;
    private boolean closed;

    Connection(Listener listener) {
      this.listener = listener;
    }

    void arrive(String url) {
      SimServer server =
          servers.all().stream().filter(it -> urlOf(it).equals(url)).findFirst().orElse(null);
      if (server == null) {
        accept(null);
        return;
      }
      admission.shut();
      server
          .entrance()
          .enter(
              () -> !closed,
              () -> {
                accept(server.process());
                admission.open();
              },
              () -> accept(null));
    }

    private void accept(@Nullable ServerProcess found) {
      if (found == null || !found.isListening()) {
        ended(Status.UNAVAILABLE.asRuntimeException());
        return;
      }
      ServerEnd<ServerMessage> end =
          new ServerEnd<>(
              found,
              message -> {
                var urls = found.node().members().stream().map(Cluster.Member::url).toList();
                toWorker(() -> hear(EncodedLeases.asReceived(message), urls));
              },
              this::ended);
      process = found;
      serverEnd = end;
      found.opened(end);
      found.withFront(front -> service = front.leases().work(end));
    }

    @Override
    public void send(WorkerMessage message) {
      if (message.hasRenewal()) {
        renewals++;
        unconfirmed.add(stage.audit().renewalAges().sent(message.getRenewal()));
      }
      carriedReports |= message.getReportsCount() > 0;
      tap.sent(message, stage.nowMs());
      toServer(
          () -> {
            if (process != null) {
              process.withFront(_ -> deliver(message));
            }
          });
    }

    @Override
    public void close() {
      if (!closed) {
        closed = true;
        if (carriedReports) {
          tap.streamEnded();
        }
        toServer(
            () -> {
              if (serverEnd != null) {
                serverEnd.cancel();
              }
            });
      }
    }

    void broken(Status status) {
      if (!closed) {
        close();
        listener.onBreak(status);
      }
    }

    private void deliver(WorkerMessage message) {
      if (service != null) {
        service.onNext(message);
      }
    }

    private void ended(StatusRuntimeException how) {
      toWorker(() -> broken(how.getStatus()));
    }

    private void toServer(Runnable arrival) {
      out.send(() -> admission.pass(arrival));
    }

    private void toWorker(Runnable news) {
      back.send(() -> worker.execute(news));
    }

    private void hear(ServerMessage message, List<String> urls) {
      if (!closed) {
        listed = urls;
        current = this;
        tap.received(message, stage.nowMs());
        countModes(message);
        message.getRenewalsList().forEach(answer -> unconfirmed.removeIf(it -> it.hear(answer)));
        listener.onMessage(message);
      }
    }
  }
}
