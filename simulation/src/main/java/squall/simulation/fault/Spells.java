package squall.simulation.fault;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import squall.simulation.cluster.Stage;

/** The faults that are in force, each with what ends it. */
final class Spells {
  private final Stage stage;
  private final Set<Spell> open = new LinkedHashSet<>();

  /** A class, since two spells are never the same one. */
  private final class Spell {
    private final String what;
    private final Runnable undo;

    Spell(String what, Runnable undo) {
      this.what = what;
      this.undo = undo;
    }

    void end() {
      if (open.remove(this)) {
        stage.trace().note("OVER: %s", what);
        undo.run();
      }
    }
  }

  Spells(Stage stage) {
    this.stage = stage;
  }

  /** From much less than an election to more than it takes to be replaced. */
  int anyLengthMs() {
    return stage.anyScale(150, 9_000);
  }

  void cast(String what, Runnable undo) {
    cast(what, anyLengthMs(), undo);
  }

  void cast(String what, long forMs, Runnable undo) {
    stage.trace().note("FAULT: %s, for %d ms", what, forMs);
    Spell spell = new Spell(what, undo);
    open.add(spell);
    stage.after(forMs, spell::end);
  }

  boolean isEmpty() {
    return open.isEmpty();
  }

  void endAll() {
    List.copyOf(open).forEach(Spell::end);
  }
}
