package squall.server.fleet;

import static java.util.stream.Collectors.joining;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import squall.api.CountedThings;
import squall.api.FitReply;
import squall.api.Fleet;
import squall.api.Limits;
import squall.api.Machine;
import squall.api.SetupFailure;
import squall.api.Tail;
import squall.api.WorkerStatus;
import squall.core.model.JobId;
import squall.core.model.MachineIds;
import squall.core.proto.Ruling;
import squall.core.proto.Shape;
import squall.server.FrontParts;
import squall.server.board.Fit;
import squall.server.dispatch.Pull;
import squall.server.lease.Session;
import squall.server.lease.Sessions;
import squall.server.lease.Tails;
import squall.server.proto.FitCount;
import squall.server.proto.SlowQuestion;
import squall.server.proto.TailRequest;
import squall.server.route.LeaseChecks;
import squall.server.route.Partitions;

/** Answers questions about machines by asking every server about its own. */
public final class SurveyedMachines implements Machines {
  /** The last line of the output says whether by its image or by its setup script. */
  private static final String SETUP_FAILED = "failed to prepare for it: ";

  private static final int SLOW_NAMED = 5;

  private final Sessions sessions;
  private final LeaseChecks leases;
  private final Partitions partitions;
  private final Survey<SlowQuestion, Fleet> slowOnes;
  private final FleetGrowth growth = new FleetGrowth();
  private final Survey<Shape, FitCount> fits;
  private final Survey<TailRequest, Tail> tails;

  public SurveyedMachines(FrontParts parts, Sessions sessions) {
    this.sessions = sessions;
    partitions = parts.partitions();
    leases = new LeaseChecks(partitions);
    Recent<SlowQuestion, Fleet> recentSlow = new Recent<>(parts.loop(), sessions, this::findSlow);
    slowOnes = new Survey<>(parts, "slow", SlowQuestion.parser(), Fleet.parser(), recentSlow);
    Recent<Shape, FitCount> recentFits = Recent.sliced(parts.loop(), sessions, this::countFits);
    fits = new Survey<>(parts, "fit", Shape.parser(), FitCount.parser(), recentFits);
    tails = new Survey<>(parts, "tail", TailRequest.parser(), Tail.parser(), this::askWorkers);
  }

  @Override
  public CompletableFuture<FitReply> fit(Shape shape) {
    return fits.ask(shape).thenApply(results -> merge(results.answers().values()));
  }

  @Override
  public CompletableFuture<Integer> abstaining(Shape shape, String sweep, String queue) {
    return fits.ask(shape)
        .thenApply(
            results ->
                results.answers().values().stream()
                    .mapToInt(
                        it ->
                            it.getAbstaining()
                                + it.getBarredOrDefault(sweep, 0)
                                + it.getBarredQueuesOrDefault(queue, 0))
                    .sum());
  }

  /** How many fit, how many of those are in doubt, and whether that may not be all. */
  CompletableFuture<FitCount> count(Shape shape) {
    return fits.ask(shape)
        .thenApply(
            results -> {
              Collection<FitCount> parts = results.answers().values();
              FitReply sum = merge(parts);
              return FitCount.newBuilder()
                  .setFitting(sum.getFitting())
                  .setInDoubt(sum.getInDoubt())
                  .setIncomplete(
                      !results.silent().isEmpty()
                          || parts.stream().anyMatch(FitCount::getIncomplete))
                  .build();
            });
  }

  @Override
  public CompletableFuture<Optional<Tail>> ask(TailRequest request) {
    return tails.askUntil(request, tail -> !tail.getAbsent());
  }

  @Override
  public CompletableFuture<List<Machine>> slow(String name) {
    return slowOnes
        .ask(SlowQuestion.newBuilder().setMachine(name).build())
        .thenApply(
            results ->
                results.answers().values().stream()
                    .flatMap(part -> part.getMachinesList().stream())
                    .limit(SLOW_NAMED)
                    .toList());
  }

  private Fleet findSlow(SlowQuestion question) {
    Fleet.Builder found = Fleet.newBuilder();
    sessions
        .alive()
        .filter(it -> it.speed().finding().isSlow())
        .filter(
            it ->
                question.getMachine().isEmpty()
                    || question.getMachine().equals(it.hello().getWorker()))
        .limit(SLOW_NAMED)
        .forEach(
            it ->
                found
                    .addMachinesBuilder()
                    .setHello(it.hello())
                    .setStatus(it.status())
                    .setSlowness(it.speed().finding().slowness()));
    return found.build();
  }

  @Override
  public FleetGrowth growth() {
    return growth;
  }

  /** Names need not be unique, so every worker of that name is asked. */
  private CompletableFuture<Tail> askWorkers(TailRequest request) {
    Tail.Builder question = Tail.newBuilder().setJobId(request.getJobId());
    if (request.hasQuestion()) {
      question.setQuestion(request.getQuestion());
    }
    Stream<Session> workers =
        request.hasInstance()
            ? Stream.ofNullable(
                sessions.newestOf(MachineIds.of(request.getWorker(), request.getInstance())))
            : sessions.aliveNamed(Set.of(request.getWorker()));
    return Survey.first(
            workers.map(it -> askWorker(it, question)).toList(), tail -> !tail.getAbsent())
        .thenApply(heard -> heard.orElse(Tails.ABSENT));
  }

  /**
   * Any worker can take another's name, so a visit goes only to one that has the lease's secret.
   * Once the lease has ended none can begin, and those that go on name their worker's instance.
   */
  private CompletableFuture<Tail> askWorker(Session worker, Tail.Builder question) {
    JobId job = JobId.parse(question.getJobId(), partitions.count());
    if (job == null || question.getQuestion().getVisit().isEmpty()) {
      return worker.tails().ask(question);
    }
    return leases
        .judgeHolder(job, question.getQuestion().getEpoch(), worker.pull().secret)
        .exceptionally(_ -> Ruling.RULING_NOT_HOLDER)
        .thenCompose(
            ruling ->
                ruling == Ruling.RULING_NOT_HOLDER
                    ? CompletableFuture.completedFuture(Tails.ABSENT)
                    : worker.tails().ask(question));
  }

  private CompletableFuture<FitCount> countFits(Shape shape) {
    FitCount.Builder count = FitCount.newBuilder();
    Map<String, Integer> lacks = new TreeMap<>();
    return sessions
        .visitAlive(session -> countFit(session, shape, count, lacks))
        .thenApply(late -> count.putAllLacks(lacks).setIncomplete(late > 0).build());
  }

  private static void countFit(
      Session session, Shape shape, FitCount.Builder count, Map<String, Integer> lacks) {
    String lack = lack(session, shape);
    count.setMachines(count.getMachines() + 1);
    countIfAbstaining(session, shape, count);
    if (lack == null) {
      count.setFitting(count.getFitting() + 1);
      count.setInDoubt(count.getInDoubt() + (session.status().getInDoubt() ? 1 : 0));
      count.setShortOfMemory(
          count.getShortOfMemory() + (isShortOfMemory(session.pull(), shape) ? 1 : 0));
      count.setShortOfResources(
          count.getShortOfResources() + (session.pull().resourcesFor(shape) == 0 ? 1 : 0));
    } else {
      addLack(lacks, lack, 1);
    }
  }

  private static void countIfAbstaining(Session session, Shape shape, FitCount.Builder count) {
    WorkerStatus status = session.status();
    if (status.getBusySlots() + shape.getSlots() > session.hello().getSlots()
        || session.pull().lack(shape) != null) {
      return;
    }
    if (status.getOnlySecondRuns() || !status.getQuarantine().isEmpty()) {
      count.setAbstaining(count.getAbstaining() + 1);
    } else {
      session
          .pull()
          .barredSweeps()
          .forEach(it -> count.putBarred(it, count.getBarredOrDefault(it, 0) + 1));
      status.getBarredQueuesList().stream()
          .limit(Limits.BARRED_SWEEPS)
          .forEach(it -> count.putBarredQueues(it, count.getBarredQueuesOrDefault(it, 0) + 1));
    }
  }

  private static boolean isShortOfMemory(Pull pull, Shape shape) {
    long neededMib = Integer.toUnsignedLong(shape.getMemoryMib());
    return neededMib > 0
        && pull.freeSlots() >= shape.getSlots()
        && pull.freeMemoryMib() < neededMib;
  }

  private static FitReply merge(Collection<FitCount> counts) {
    Map<String, Integer> lacks = new TreeMap<>();
    counts.forEach(count -> count.getLacksMap().forEach((lack, n) -> addLack(lacks, lack, n)));
    int fitting = counts.stream().mapToInt(FitCount::getFitting).sum();
    int machines = counts.stream().mapToInt(FitCount::getMachines).sum();
    String lack =
        lacks.entrySet().stream()
            .map(entry -> "%d of %d %s".formatted(entry.getValue(), machines, entry.getKey()))
            .collect(joining("; "));
    return FitReply.newBuilder()
        .setFitting(fitting)
        .setMachines(machines)
        .setShortOfMemory(counts.stream().mapToInt(FitCount::getShortOfMemory).sum())
        .setShortOfResources(counts.stream().mapToInt(FitCount::getShortOfResources).sum())
        .setInDoubt(counts.stream().mapToInt(FitCount::getInDoubt).sum())
        .setLack(fitting > 0 ? "" : machines == 0 ? "no machine is connected" : lack)
        .build();
  }

  /** One setup script's output stands for all. */
  private static void addLack(Map<String, Integer> lacks, String lack, int machines) {
    String key =
        lack.startsWith(SETUP_FAILED)
            ? lacks.keySet().stream().filter(k -> k.startsWith(SETUP_FAILED)).findAny().orElse(lack)
            : lack;
    lacks.merge(key, machines, Integer::sum);
  }

  public static @Nullable String lack(Session session, Shape shape) {
    Pull.Lack lack = session.pull().lack(shape);
    if (lack == null) {
      boolean quarantined = !session.status().getQuarantine().isEmpty();
      return quarantined ? "are quarantined" : session.isDraining() ? "are draining" : null;
    }
    return switch (lack) {
      case DEDICATED -> "are dedicated to jobs that require their labels or use their resources";
      case SLOTS -> "have fewer than " + shape.getSlots() + " slots";
      case MEMORY -> "have less than " + shape.getMemoryMib() + " MiB of memory";
      case LABELS ->
          new TreeMap<>(shape.getRequireMap())
              .entrySet().stream()
                  .map(Object::toString)
                  .collect(joining(", ", "lack a label of ", ""));
      case SECRETS -> "lack a secret of " + String.join(", ", shape.getSecretsList());
      case RESOURCES -> "lack the resource " + CountedThings.describe(shape.getUseMap());
      case FILES -> "cannot reach the store, or run a worker too old to use it";
      case EARLIER_STORE -> "cannot reach the earlier store that has its inputs or checkpoint";
      case IMAGES -> "cannot run images";
      case REPORTS -> "cannot read reports of test cases without an upgrade";
      case WATCH -> "cannot heed --silence, --on-timeout or --memory-up-to without an upgrade";
      case PLACEMENT -> "may not give it a second run";
      case SETUP ->
          session.status().getFailedSetupsList().stream()
              .filter(it -> Fit.bars(Fit.withGroups(Set.of(it.getSetupKey())), shape.getSetupKey()))
              .map(SetupFailure::getOutput)
              .collect(joining("", SETUP_FAILED, ""));
    };
  }
}
