package squall.server.renting;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import squall.api.Ability;
import squall.api.Limits;
import squall.api.WaitingJobs;
import squall.core.model.BatchIds;
import squall.core.model.Shapes;
import squall.core.proto.Shape;
import squall.server.board.Board;
import squall.server.board.Startable;

/** The jobs that would start if there were machines for them, by what they need. */
final class Demand {
  private static final int MAX_EXACT_SETS = 5_000;
  private static final int MAX_SETS = 10_000;
  private static final int MAX_BYTES = Limits.REPLY_BYTES / 8;
  private static final String MANY_SETUPS = "*";

  /** Rounding keeps this many bits of a size, and so loses under an eighth of it. */
  private static final int MEMORY_BITS = 4;

  /** {@code sweep} is 0 unless the jobs are of one that has lanes of its own. */
  private record Alike(Shape shape, long sweep) {}

  private Demand() {}

  /** The largest sets first. */
  static List<WaitingJobs> of(Board board) {
    Map<Alike, Double> jobs = new LinkedHashMap<>();
    Startable.forEach(
        board,
        (line, count) ->
            jobs.merge(
                new Alike(
                    line.key().getShape().toBuilder().clearPool().build(), line.key().getSweep()),
                count,
                Double::sum));
    if (jobs.size() > MAX_EXACT_SETS) {
      for (var set : largestFirst(jobs).subList(MAX_EXACT_SETS, jobs.size())) {
        jobs.remove(set.getKey());
        jobs.merge(new Alike(coarse(set.getKey().shape), 0), set.getValue(), Double::sum);
      }
    }
    List<WaitingJobs> sets = new ArrayList<>();
    long bytes = 0;
    for (var set : largestFirst(jobs).subList(0, Math.min(MAX_SETS, jobs.size()))) {
      WaitingJobs waiting = describe(set.getKey(), set.getValue());
      if (bytes + waiting.getSerializedSize() <= MAX_BYTES) {
        bytes += waiting.getSerializedSize();
        sets.add(waiting);
      }
    }
    return sets;
  }

  private static List<Map.Entry<Alike, Double>> largestFirst(Map<Alike, Double> jobs) {
    return jobs.entrySet().stream()
        .map(Map.Entry::copyOf)
        .sorted(Map.Entry.<Alike, Double>comparingByValue().reversed())
        .toList();
  }

  private static Shape coarse(Shape shape) {
    int memoryMib = shape.getMemoryMib();
    int dropped = Math.max(0, Integer.SIZE - Integer.numberOfLeadingZeros(memoryMib) - MEMORY_BITS);
    return shape.toBuilder()
        .setMemoryMib(memoryMib >>> dropped << dropped)
        .setSetupKey(shape.getSetupKey().isEmpty() ? "" : MANY_SETUPS)
        .build();
  }

  private static List<Ability> abilities(Shape shape) {
    List<Ability> needed = new ArrayList<>();
    if (Shapes.needsStore(shape)) {
      needed.add(Ability.ABILITY_FILES);
    }
    if (shape.getImage()) {
      needed.add(Ability.ABILITY_IMAGES);
    }
    if (shape.getReports()) {
      needed.addAll(List.of(Ability.ABILITY_REPORTS, Ability.ABILITY_OWED_CASES));
    }
    if (shape.getWatched()) {
      needed.add(Ability.ABILITY_WATCH);
    }
    return needed;
  }

  private static WaitingJobs describe(Alike alike, double jobs) {
    Shape shape = alike.shape;
    return WaitingJobs.newBuilder()
        .setJobs(Math.max(1, Math.round(jobs)))
        .setSlots(shape.getSlots())
        .setMemoryMib(shape.getMemoryMib())
        .putAllRequire(shape.getRequireMap())
        .addAllSecrets(shape.getSecretsList())
        .putAllUse(shape.getUseMap())
        .setSetupKey(shape.getSetupKey())
        .addAllAbilities(abilities(shape))
        .setSweep(alike.sweep == 0 ? "" : BatchIds.sweepText(alike.sweep))
        .build();
  }
}
