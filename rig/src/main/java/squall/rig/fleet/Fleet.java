package squall.rig.fleet;

import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import squall.rig.history.Event;
import squall.rig.history.Mark;
import squall.rig.part.Actor;
import squall.rig.part.Loops;
import squall.rig.part.PartId;
import squall.rig.part.Records;
import squall.rig.part.Script;
import squall.rig.scenario.FleetEvent.Impairment;
import squall.rig.scenario.FleetPlan;
import squall.rig.scenario.FleetPlan.Life;
import squall.rig.scenario.FleetPlan.Spell;

/** One part's share of the machines. It does to each what the plan says, and records that. */
public final class Fleet implements Actor {
  /** A vanished machine's socket stays open until its requeue has been judged. */
  private static final long REMOVE_AFTER_MS = 75_000;

  private final PartId part;
  private final Script script;
  private final FleetOptions options;
  private final List<Life> lives;
  private final Machine.Maker maker;
  private @Nullable Loops loops;

  public Fleet(PartId part, Script script, FleetOptions options) {
    this.part = part;
    this.script = script;
    this.options = options;
    FleetPlan plan = new FleetPlan(script.scenario());
    lives = plan.lives().stream().filter(life -> part.owns(life.number())).toList();
    if (options.realWorkers() && script.scenario().fleet().slow().factor() > 1) {
      throw new IllegalArgumentException(
          "Only simulated machines can be slow. Leave out --real-workers.");
    }
    int peak = Math.ceilDiv(plan.peak(), part.count());
    maker =
        options.realWorkers()
            ? new WorkerProcesses(script, options, peak)
            : new SimulatedMachines(script, options.sharedPerLoop(script, plan, part));
  }

  @Override
  public void start(Consumer<Event> history) {
    Loops started = new Loops(options.threads(), script.clock(), history);
    loops = started;
    started.watch(part.toString(), maker::connections);
    for (int i = 0; i < lives.size(); i++) {
      EventLoop loop = started.all().get(i % options.threads());
      Fate fate = new Fate(lives.get(i), started, loop, history);
      started.at(lives.get(i).joinMs(), loop, fate::arrive);
    }
  }

  @Override
  public void stop() throws InterruptedException {
    if (loops != null) {
      loops.halt();
      maker.close();
      loops.stop();
    }
  }

  /** Acts out one machine's life. */
  private final class Fate {
    private final Machine.Berth berth;
    private @Nullable Machine machine;
    private int pauses;

    Fate(Life life, Loops loops, EventLoop loop, Consumer<Event> history) {
      berth = new Machine.Berth(life, loops, loop, history, () -> end(Mark.MARK_EXITED));
    }

    void arrive() {
      maker.whenReady(() -> berth.loops().at(0, berth.loop(), this::join));
    }

    private void join() {
      Life life = berth.life();
      Event.Builder joined = Records.at(script.clock()).setMachine(life.number());
      berth.history().accept(joined.setJoined(life.slots()).build());
      machine = maker.start(berth);
      life.spells().forEach(this::plan);
      at(life.warnMs(), it -> it.warn(Duration.ofMillis(life.vanishMs() - life.warnMs())));
      at(life.vanishMs(), _ -> end(Mark.MARK_VANISHED));
    }

    /** A machine's own link cuts it off, so only a pause needs anything done here. */
    private void plan(Spell spell) {
      if (spell.how() == Impairment.PAUSED) {
        at(spell.fromMs(), this::pause);
        at(spell.untilMs(), this::resume);
      } else {
        at(spell.fromMs(), _ -> record(Mark.MARK_CUT_OFF));
        at(spell.untilMs(), _ -> record(Mark.MARK_HEALED));
      }
    }

    private void pause(Machine it) {
      record(Mark.MARK_PAUSED);
      if (pauses++ == 0) {
        it.pause();
      }
    }

    private void resume(Machine it) {
      record(Mark.MARK_RESUMED);
      if (--pauses == 0) {
        it.resume();
      }
    }

    private void end(Mark how) {
      Machine gone = machine;
      if (gone != null) {
        machine = null;
        gone.vanish();
        record(how);
        long afterMs = how == Mark.MARK_VANISHED ? REMOVE_AFTER_MS : 1000;
        berth.loops().at(script.clock().nowMs() + afterMs, berth.loop(), gone::remove);
      }
    }

    private void at(long atMs, Consumer<Machine> action) {
      if (atMs != FleetPlan.NEVER) {
        berth.loops().at(atMs, berth.loop(), () -> ifAlive(action));
      }
    }

    private void ifAlive(Consumer<Machine> action) {
      if (machine != null) {
        action.accept(machine);
      }
    }

    private void record(Mark mark) {
      berth.history().accept(Records.ofMachine(script.clock(), berth.life().number(), mark));
    }
  }
}
