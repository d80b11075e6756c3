package squall.rig.scenario;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import squall.rig.scenario.FleetEvent.Impairment;

/**
 * The whole life of every machine, worked out from the scenario alone. Each part of the rig makes
 * the same plan and acts out its own share, so parts need no word from each other.
 */
public final class FleetPlan {
  public static final long NEVER = Long.MAX_VALUE;

  /** A time for which a machine is frozen or cut off. */
  public record Spell(Impairment how, long fromMs, long untilMs) {}

  /** One machine. Numbers count from 0, in the order of joining. */
  public record Life(
      int number,
      int slots,
      int zone,
      long joinMs,
      long warnMs,
      long vanishMs,
      List<Spell> spells,
      Slowdown slowdown) {
    private Life doomed(long atMs, long warningMs) {
      long warn = warningMs == 0 ? warnMs : Math.min(warnMs, atMs);
      long vanish = Math.min(vanishMs, atMs + warningMs);
      return new Life(number, slots, zone, joinMs, warn, vanish, spells, slowdown);
    }
  }

  private record Step(double atMs, long order, Runnable action) {}

  private final Scenario scenario;
  private final RandomGenerator random;
  private final PriorityQueue<Step> steps =
      new PriorityQueue<>(Comparator.comparingDouble(Step::atMs).thenComparingLong(Step::order));
  private final List<Life> lives = new ArrayList<>();
  private final long[] closedUntilMs;
  private long stepsMade;
  private double nowMs;
  private int cap;
  private int existing;
  private int peak;

  public FleetPlan(Scenario scenario) {
    this.scenario = scenario;
    random = Seeds.random(scenario.seed(), "fleet");
    closedUntilMs = new long[scenario.fleet().zones().size()];
    cap = scenario.fleet().cap();
    for (int i = 0; i < scenario.fleet().initial(); i++) {
      join();
    }
    scenario.fleetEvents().forEach(event -> at((double) event.atMs(), () -> happen(event)));
    planRefill();
    planReclaim();
    for (Step step; (step = steps.poll()) != null && step.atMs() <= scenario.durationMs(); ) {
      nowMs = step.atMs();
      step.action().run();
    }
  }

  public List<Life> lives() {
    return Collections.unmodifiableList(lives);
  }

  /** The most machines that exist at once. */
  public int peak() {
    return peak;
  }

  private void at(double atMs, Runnable action) {
    steps.add(new Step(atMs, stepsMade++, action));
  }

  private void planRefill() {
    if (scenario.fleet().joinsPerMs() > 0) {
      at(nowMs + 1 / scenario.fleet().joinsPerMs(), this::refill);
    }
  }

  private void refill() {
    if (existing < cap) {
      join();
    }
    planRefill();
  }

  private void planReclaim() {
    if (scenario.reclaim().perMs() > 0) {
      at(nowMs + Seeds.nextGapMs(random, scenario.reclaim().perMs()), this::reclaim);
    }
  }

  /** Reclaims come at the rate of a full fleet, and miss as often as the fleet falls short. */
  private void reclaim() {
    if (random.nextDouble() * cap < existing) {
      int victim;
      do {
        victim = random.nextInt(lives.size());
      } while (lives.get(victim).vanishMs() < nowMs - 1);
      boolean warned = random.nextDouble() < scenario.reclaim().warned();
      doom(victim, warned ? scenario.reclaim().warningMs() : 0);
    }
    planReclaim();
  }

  private void join() {
    join(false);
  }

  private void join(boolean surelySlow) {
    Weights zones = scenario.fleet().zones();
    if (IntStream.range(0, zones.size()).noneMatch(zone -> isOpen(zone) && zones.share(zone) > 0)) {
      return;
    }
    int zone;
    do {
      zone = zones.draw(random);
    } while (!isOpen(zone));
    int slots = scenario.fleet().shapeSlots().get(scenario.fleet().shapes().draw(random));
    lives.add(
        new Life(
            lives.size(),
            slots,
            zone,
            (long) nowMs,
            NEVER,
            NEVER,
            new ArrayList<>(0),
            slowdown(surelySlow)));
    peak = Math.max(peak, ++existing);
  }

  /** It is drawn apart, so that the same machines come and go whether or not some are slow. */
  private Slowdown slowdown(boolean surelySlow) {
    Scenario.SlowMachines slow = scenario.fleet().slow();
    RandomGenerator own = Seeds.random(Seeds.mix(scenario.seed(), lives.size()), "slow");
    return surelySlow || own.nextDouble() < slow.share()
        ? new Slowdown(slow.factor(), !surelySlow && own.nextDouble() < slow.starved())
        : Slowdown.NONE;
  }

  private boolean isOpen(int zone) {
    return closedUntilMs[zone] <= nowMs;
  }

  private void doom(int number, long warningMs) {
    Life before = lives.get(number);
    Life after = before.doomed((long) nowMs, warningMs);
    lives.set(number, after);
    if (after.vanishMs() < before.vanishMs()) {
      at(Math.max(nowMs, (double) after.vanishMs()), () -> vanish(after));
    }
  }

  private void vanish(Life life) {
    boolean takenSooner = lives.get(life.number()).vanishMs() < life.vanishMs();
    if (!takenSooner) {
      existing--;
    }
  }

  private void happen(FleetEvent event) {
    switch (event) {
      case FleetEvent.ZoneLoss loss -> loseZone(loss);
      case FleetEvent.Impair impair -> {
        Spell spell = new Spell(impair.how(), impair.atMs(), impair.atMs() + impair.forMs());
        choose(impair.targets()).forEach(life -> life.spells().add(spell));
      }
      case FleetEvent.Join join -> {
        for (int i = 0; i < join.count(); i++) {
          at(nowMs + (double) join.overMs() * i / join.count(), () -> joinExtra(join.slow()));
        }
      }
    }
  }

  private void joinExtra(boolean slow) {
    cap++;
    join(slow);
  }

  private void loseZone(FleetEvent.ZoneLoss loss) {
    List<Life> victims = choose(loss.targets());
    for (int i = 0; i < victims.size(); i++) {
      int number = victims.get(i).number();
      at(nowMs + (double) loss.overMs() * i / victims.size(), () -> doom(number, loss.warningMs()));
    }
    for (int zone = 0; zone < closedUntilMs.length; zone++) {
      if (loss.targets().covers(zone)) {
        closedUntilMs[zone] = Math.max(closedUntilMs[zone], loss.atMs() + loss.closedMs());
      }
    }
  }

  private List<Life> choose(FleetEvent.Targets targets) {
    List<Life> candidates = new ArrayList<>(lives);
    candidates.removeIf(life -> life.vanishMs() <= nowMs || !targets.covers(life.zone()));
    Collections.shuffle(candidates, random);
    return candidates.subList(0, (int) Math.ceil(candidates.size() * targets.share() - 1e-9));
  }
}
