package squall.server;

import io.grpc.stub.StreamObserver;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import squall.api.CompleteRequest;
import squall.api.Hello;
import squall.api.Lease;
import squall.api.LeaseRef;
import squall.api.Limits;
import squall.api.Order;
import squall.api.ReleaseRequest;
import squall.api.Report;
import squall.api.ServerMessage;
import squall.api.WorkerMessage;
import squall.api.WorkerStatus;
import squall.core.model.EncodedLeases;
import squall.platform.Loop;

/**
 * The least that speaks the Work stream. A job's last argument is how many milliseconds it runs.
 */
public final class ToyMachine implements StreamObserver<ServerMessage> {
  private static final int RENEW_MS = 1_000;

  public final Set<Lease> running = new LinkedHashSet<>();
  public final List<Lease> granted = new ArrayList<>();
  public final Set<Order> orders = EnumSet.noneOf(Order.class);

  /** What it says of itself, besides its load. */
  public final WorkerStatus.Builder status = WorkerStatus.newBuilder();

  /** Its jobs stopped being movable just after it said that they were. */
  public boolean lingers;

  /** Unless 0, it times its jobs, and reports each this long after it has freed its slots. */
  public int withholdsMs;

  private final Hello hello;
  private final Loop loop;
  private final StreamObserver<WorkerMessage> server;
  private long slotsTaken;
  private long memoryTaken;
  private boolean closed;
  private boolean quiet;
  private boolean gone;

  public ToyMachine(TestCluster cluster, int server, Hello.Builder hello) {
    this.hello = hello.setProtocol(Limits.WORK_PROTOCOL).build();
    loop = cluster.world().newLoop(hello.getWorker());
    this.server = cluster.front(server).leases().work(this);
    send(WorkerMessage.newBuilder().setHello(this.hello));
    loop.execute(this::renew);
  }

  public static Hello.Builder hello(String name, int slots) {
    return Hello.newBuilder().setWorker(name).setSlots(slots);
  }

  /** It falls silent, with its stream still open. */
  public void vanish() {
    gone = true;
  }

  public boolean isGone() {
    return gone;
  }

  public int busySlots() {
    return running.stream().mapToInt(lease -> lease.getSpec().getSlots()).sum();
  }

  @Override
  public void onNext(ServerMessage message) {
    loop.execute(() -> hear(EncodedLeases.asReceived(message)));
  }

  @Override
  public void onError(Throwable failure) {
    gone = true;
  }

  @Override
  public void onCompleted() {
    gone = true;
  }

  private void hear(ServerMessage message) {
    for (Lease lease : message.getLeasesList()) {
      granted.add(lease);
      running.add(lease);
      slotsTaken += lease.getSpec().getSlots();
      memoryTaken += lease.getSpec().getMemoryMib();
      loop.schedule(Long.parseLong(lease.getCommandList().getLast()), () -> complete(lease));
    }
    Order order = message.getOrder();
    orders.add(order);
    if (order != Order.ORDER_UNSPECIFIED || message.getQuiet() || message.getLeasesCount() > 0) {
      closed = order == Order.ORDER_UNSPECIFIED ? closed : order != Order.ORDER_RESUME;
      boolean wasQuiet = quiet;
      quiet = closed && (quiet || message.getQuiet());
      if (!wasQuiet || !quiet) {
        send(WorkerMessage.newBuilder());
      }
    }
    if (order == Order.ORDER_LEAVE && !(message.getWhenMovable() && lingers)) {
      leave();
    }
  }

  private void complete(Lease lease) {
    if (running.remove(lease)) {
      var result = CompleteRequest.newBuilder().setId(lease.getJobId()).setEpoch(lease.getEpoch());
      Runnable report =
          () ->
              send(WorkerMessage.newBuilder().addReports(Report.newBuilder().setComplete(result)));
      if (withholdsMs == 0) {
        report.run();
      } else {
        result
            .setRanMs(Long.parseLong(lease.getCommandList().getLast()))
            .setWithheldMs(withholdsMs);
        send(WorkerMessage.newBuilder());
        loop.schedule(withholdsMs, report);
      }
    }
  }

  /** It hands its jobs back, and goes. */
  public void leave() {
    WorkerMessage.Builder message = WorkerMessage.newBuilder();
    for (Lease lease : running) {
      var release = ReleaseRequest.newBuilder().setId(lease.getJobId()).setEpoch(lease.getEpoch());
      message.addReports(Report.newBuilder().setRelease(release));
    }
    running.clear();
    send(message);
    server.onCompleted();
    gone = true;
  }

  private void renew() {
    WorkerMessage.Builder message = WorkerMessage.newBuilder();
    var renewal = message.getRenewalBuilder();
    running.forEach(
        lease ->
            renewal.addLeases(
                LeaseRef.newBuilder().setJobId(lease.getJobId()).setEpoch(lease.getEpoch())));
    send(message);
    loop.schedule(RENEW_MS, this::renew);
  }

  private void send(WorkerMessage.Builder message) {
    int busyMemory = running.stream().mapToInt(lease -> lease.getSpec().getMemoryMib()).sum();
    message
        .getOfferBuilder()
        .setClosed(closed)
        .setSlots(slotsTaken + hello.getSlots() - busySlots())
        .setMemoryMib(memoryTaken + hello.getMemoryMib() - busyMemory)
        .setSuspects(1);
    message
        .setStatus(status)
        .getStatusBuilder()
        .setBusySlots(busySlots())
        .setMovable(true)
        .setEmptied(quiet && running.isEmpty());
    hello
        .getResourcesMap()
        .forEach(
            (name, count) -> {
              int busy =
                  running.stream()
                      .mapToInt(lease -> lease.getSpec().getUseOrDefault(name, 0))
                      .sum();
              int taken =
                  granted.stream()
                      .mapToInt(lease -> lease.getSpec().getUseOrDefault(name, 0))
                      .sum();
              message.getOfferBuilder().putResources(name, (long) taken + count - busy);
              message.getStatusBuilder().putBusyResources(name, busy);
            });
    if (!gone) {
      server.onNext(message.build());
    }
  }
}
