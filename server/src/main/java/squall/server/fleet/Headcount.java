package squall.server.fleet;

import static com.google.common.collect.ImmutableMap.toImmutableMap;
import static java.util.Comparator.comparing;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import squall.api.Fleet;
import squall.api.FleetCounts;
import squall.api.FleetRequest;
import squall.api.Hello;
import squall.api.Limits;
import squall.api.Machine;
import squall.server.lease.Session;
import squall.server.lease.Sessions;

/** Counts one server's machines, and adds up the counts of all. */
public final class Headcount {
  private static final int MAX_LABELS = 100;
  private static final int MAX_RESOURCES = 100;
  private static final int MAX_MACHINES = 10_000;
  private static final int MAX_MACHINES_BYTES = Limits.REPLY_BYTES / 4;

  private static final Comparator<Machine> NEEDS_ATTENTION_FIRST =
      comparing((Machine machine) -> machine.getStatus().getQuarantine().isEmpty())
          .thenComparing(machine -> !machine.getStatus().getInDoubt())
          .thenComparing(machine -> !machine.getSlowness().getSure())
          .thenComparing(machine -> !machine.hasSlowness())
          .thenComparing(machine -> machine.getStatus().getFailedSetupsCount() == 0)
          .thenComparing(machine -> !machine.getDraining())
          .thenComparing(machine -> machine.getHello().getWorker());

  private Headcount() {}

  public static Fleet of(String server, Sessions sessions, FleetRequest request) {
    List<Session> chosen =
        sessions.alive().filter(s -> matches(s.hello(), request.getLabelsMap())).toList();
    Map<String, FleetCounts.Builder> byLabel = new TreeMap<>();
    Map<String, Integer> byVersion = new TreeMap<>();
    for (Session session : chosen) {
      byVersion.merge(session.hello().getVersion(), 1, Integer::sum);
      for (var label : session.hello().getLabelsMap().entrySet()) {
        String name = label.getKey() + "=" + label.getValue();
        session.countInto(byLabel.computeIfAbsent(name, _ -> FleetCounts.newBuilder()));
      }
    }
    Stream<Machine> machines =
        request.getMachines() == 0 ? Stream.of() : chosen.stream().map(s -> machine(server, s));
    FleetCounts.Builder total =
        total(chosen.stream()).toBuilder()
            .setSafeToStop((int) chosen.stream().filter(Session::isSafeToStop).count());
    for (Session session : chosen) {
      addResources(
          total, session.hello().getResourcesMap(), session.status().getBusyResourcesMap());
    }
    return fleet(total.build(), byLabel, machines, request)
        .putAllByVersion(commonest(byVersion))
        .setLateMachines(sessions.countLate())
        .addAllSlowMachines(
            firstNames(
                chosen.stream()
                    .filter(it -> it.speed().finding().slowness().getSure())
                    .map(it -> it.hello().getWorker())))
        .setUnaccounted(sessions.mayMiss(hello -> matches(hello, request.getLabelsMap())))
        .build();
  }

  public static Fleet.Builder merge(Collection<Fleet> parts, FleetRequest request) {
    Map<String, FleetCounts.Builder> byLabel = new TreeMap<>();
    Map<String, Integer> byVersion = new TreeMap<>();
    for (Fleet part : parts) {
      part.getByVersionMap().forEach((version, n) -> byVersion.merge(version, n, Integer::sum));
      part.getByLabelMap()
          .forEach(
              (label, counts) ->
                  add(byLabel.computeIfAbsent(label, _ -> FleetCounts.newBuilder()), counts));
    }
    Stream<Machine> machines = parts.stream().flatMap(part -> part.getMachinesList().stream());
    FleetCounts.Builder total = sum(parts.stream().map(Fleet::getTotal)).toBuilder();
    for (Fleet part : parts) {
      addResources(total, part.getTotal().getResourcesMap(), part.getTotal().getBusyResourcesMap());
    }
    return fleet(total.build(), byLabel, machines, request)
        .putAllByVersion(commonest(byVersion))
        .setLateMachines(parts.stream().mapToInt(Fleet::getLateMachines).sum())
        .addAllSlowMachines(
            firstNames(parts.stream().flatMap(it -> it.getSlowMachinesList().stream())))
        .setUnaccounted(parts.stream().anyMatch(Fleet::getUnaccounted));
  }

  private static List<String> firstNames(Stream<String> names) {
    return names.sorted().distinct().limit(MAX_MACHINES).toList();
  }

  private static Map<String, Integer> commonest(Map<String, Integer> machines) {
    return machines.entrySet().stream()
        .sorted(Comparator.comparingInt(entry -> -entry.getValue()))
        .limit(MAX_LABELS)
        .collect(toImmutableMap(Map.Entry::getKey, Map.Entry::getValue));
  }

  private static FleetCounts total(Stream<Session> sessions) {
    FleetCounts.Builder total = FleetCounts.newBuilder();
    sessions.forEach(session -> session.countInto(total));
    return total.build();
  }

  public static FleetCounts sum(Stream<FleetCounts> parts) {
    FleetCounts.Builder total = FleetCounts.newBuilder();
    parts.forEach(part -> add(total, part));
    return total.build();
  }

  private static Fleet.Builder fleet(
      FleetCounts total,
      Map<String, FleetCounts.Builder> byLabel,
      Stream<Machine> machines,
      FleetRequest request) {
    Fleet.Builder fleet = Fleet.newBuilder().setTotal(total);
    byLabel.entrySet().stream()
        .sorted(Comparator.comparingInt(label -> -label.getValue().getMachines()))
        .limit(MAX_LABELS)
        .forEach(label -> fleet.putByLabel(label.getKey(), label.getValue().build()));
    long listed = Math.min(MAX_MACHINES, Integer.toUnsignedLong(request.getMachines()));
    long bytes = 0;
    for (Machine machine : machines.sorted(NEEDS_ATTENTION_FIRST).limit(listed).toList()) {
      bytes += machine.getSerializedSize();
      if (bytes <= MAX_MACHINES_BYTES) {
        fleet.addMachines(machine);
      }
    }
    return fleet;
  }

  private static boolean matches(Hello hello, Map<String, String> wanted) {
    return wanted.entrySet().stream()
        .allMatch(
            label ->
                label.getValue().equals(hello.getLabelsMap().get(label.getKey()))
                    || (label.getKey().equals("name")
                        && label.getValue().equals(hello.getWorker())));
  }

  private static Machine machine(String server, Session session) {
    Machine.Builder machine = Machine.newBuilder();
    if (session.speed().finding().isSlow()) {
      machine.setSlowness(session.speed().finding().slowness());
    }
    return machine
        .setHello(session.hello())
        .setStatus(session.status())
        .setServer(server)
        .setDraining(session.isDraining())
        .setSafeToStop(session.isSafeToStop())
        .build();
  }

  private static void add(FleetCounts.Builder sum, FleetCounts more) {
    sum.setMachines(sum.getMachines() + more.getMachines())
        .setIdleMachines(sum.getIdleMachines() + more.getIdleMachines())
        .setSlots(sum.getSlots() + more.getSlots())
        .setBusySlots(sum.getBusySlots() + more.getBusySlots())
        .setQuarantined(sum.getQuarantined() + more.getQuarantined())
        .setDraining(sum.getDraining() + more.getDraining())
        .setSafeToStop(sum.getSafeToStop() + more.getSafeToStop());
  }

  private static void addResources(
      FleetCounts.Builder sum,
      Map<String, ? extends Number> all,
      Map<String, ? extends Number> busy) {
    all.forEach(
        (name, count) -> {
          if (sum.containsResources(name) || sum.getResourcesCount() < MAX_RESOURCES) {
            Number held = busy.get(name);
            sum.putResources(name, sum.getResourcesOrDefault(name, 0) + count.longValue());
            sum.putBusyResources(
                name,
                sum.getBusyResourcesOrDefault(name, 0)
                    + (held == null ? 0 : Math.clamp(held.longValue(), 0, count.longValue())));
          }
        });
  }
}
