package squall.rig.fleet;

import io.grpc.Status;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import squall.api.Lease;
import squall.api.ServerMessage;
import squall.api.WorkerMessage;
import squall.rig.check.WorkerTap;
import squall.rig.history.Granted;
import squall.rig.scenario.Behaviour;
import squall.rig.scenario.FleetEvent.Impairment;
import squall.rig.scenario.Slowdown;
import squall.rig.scenario.Workload;
import squall.rig.trace.Trace;
import squall.worker.connection.ServerTransport;

/**
 * Sits between a worker and its sockets. It records what passes, and lets nothing pass while the
 * machine is cut off. As with TCP, what was held back arrives late if its stream is still open.
 */
final class TappedLink implements ServerTransport {
  private final ServerTransport transport;
  private final Harness harness;
  private final WorkerTap tap;
  private final ArrayDeque<Runnable> outbound = new ArrayDeque<>(0);
  private final ArrayDeque<Runnable> inbound = new ArrayDeque<>(0);
  private final List<Line> connected = new ArrayList<>(1);
  private boolean healingPlanned;
  private boolean passesIn = true;

  TappedLink(ServerTransport transport, Harness harness) {
    this.transport = transport;
    this.harness = harness;
    tap =
        new WorkerTap(
            harness.machine(), lease -> describe(lease, harness.slowdown()), harness.history());
  }

  @Override
  public List<String> given() {
    return transport.given();
  }

  @Override
  public Stream open(String server, Listener listener) {
    Line line = new Line(listener);
    pass(outbound, () -> line.open(server));
    return line;
  }

  @Override
  public List<String> listed() {
    return transport.listed();
  }

  /** From now on grants are only recorded, and the worker hears nothing. */
  void stopPassingIn() {
    passesIn = false;
  }

  /** Closes the streams that are open, whatever the worker thinks. */
  void hangUp() {
    List.copyOf(connected).forEach(Line::closeWire);
  }

  private static Granted.@Nullable Builder describe(Lease lease, Slowdown slowdown) {
    Behaviour job = Workload.behaviour(lease.getCommandList());
    if (job == null) {
      return null;
    }
    return Granted.newBuilder()
        .setToken(job.token())
        .setSource(job.recipe().source())
        .setQueue(job.queue())
        .setRunMs(job.runMs())
        .setExtraTime((float) slowdown.factor() - 1)
        .setRestartMs(lease.hasCheckpoint() ? job.recipe().restartMs() : 0)
        .setSlots(Math.max(1, lease.getSpec().getSlots()));
  }

  private void pass(ArrayDeque<Runnable> way, Runnable traffic) {
    if (way.isEmpty() && isOpen(way)) {
      traffic.run();
    } else {
      way.add(traffic);
      planHealing();
    }
  }

  @SuppressWarnings("ReferenceEquality") // The two ways are told apart by identity.
  private boolean isOpen(ArrayDeque<Runnable> way) {
    if (harness.spells().all().isEmpty()) {
      return true;
    }
    long nowMs = harness.clock().nowMs();
    return !harness.spells().is(Impairment.CUT_OFF, nowMs)
        && (way == outbound || !harness.spells().is(Impairment.DEAF, nowMs));
  }

  private void planHealing() {
    if (!healingPlanned) {
      healingPlanned = true;
      long nowMs = harness.clock().nowMs();
      long waitMs =
          harness.spells().all().stream()
              .mapToLong(spell -> spell.untilMs() - nowMs)
              .filter(ms -> ms >= 0)
              .min()
              .orElse(0);
      harness.scheduler().schedule(waitMs + 1, this::heal);
    }
  }

  private void heal() {
    healingPlanned = false;
    release(outbound);
    release(inbound);
  }

  private void release(ArrayDeque<Runnable> way) {
    while (!way.isEmpty() && isOpen(way)) {
      way.remove().run();
    }
    if (!way.isEmpty()) {
      planHealing();
    }
  }

  private final class Line implements Stream, Listener {
    private final Listener worker;
    private @Nullable Stream wire;
    private boolean carriedReports;
    private boolean closed;
    private String server = "";
    private int renewEveryMs;
    private int gatherMs;

    Line(Listener worker) {
      this.worker = worker;
    }

    void open(String server) {
      if (!closed) {
        this.server = server;
        trace("opened", holdsLeases() ? "with leases" : "");
        wire = transport.open(server, this);
        connected.add(this);
      }
    }

    private void trace(String what, String detail) {
      Trace.note(harness.clock().nowMs(), what, harness.machine(), server, detail);
    }

    private void tracePace(ServerMessage message) {
      if (message.getRenewEveryMs() > 0
          && (message.getRenewEveryMs() != renewEveryMs || message.getGatherMs() != gatherMs)) {
        renewEveryMs = message.getRenewEveryMs();
        gatherMs = message.getGatherMs();
        trace("paced", renewEveryMs + " " + gatherMs);
      }
    }

    @Override
    public boolean holdsLeases() {
      return worker.holdsLeases();
    }

    void closeWire() {
      if (wire != null) {
        wire.close();
        wire = null;
        connected.remove(this);
      }
    }

    @Override
    public void send(WorkerMessage message) {
      carriedReports |= message.getReportsCount() > 0;
      tap.sent(message, harness.clock().nowMs());
      pass(
          outbound,
          () -> {
            if (wire != null) {
              wire.send(message);
            }
          });
    }

    @Override
    public void close() {
      closed = true;
      trace("closed", "");
      if (carriedReports) {
        tap.streamEnded();
      }
      pass(outbound, this::closeWire);
    }

    @Override
    public void onMessage(ServerMessage message) {
      tracePace(message);
      if (!passesIn) {
        var grants = ServerMessage.newBuilder().addAllLeases(message.getLeasesList());
        tap.received(grants.build(), harness.clock().nowMs());
        return;
      }
      pass(
          inbound,
          () -> {
            if (!closed) {
              tap.received(message, harness.clock().nowMs());
              worker.onMessage(message);
            }
          });
    }

    @Override
    public void onBreak(Status status) {
      trace("broke", status.getCode() + " " + status.getDescription());
      if (passesIn) {
        pass(inbound, () -> worker.onBreak(status));
      }
    }
  }
}
