package squall.rig.fleet;

import com.google.common.base.Splitter;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import squall.rig.scenario.FleetEvent.Impairment;
import squall.rig.scenario.FleetPlan.Spell;

/** The times at which one machine is frozen or cut off. They may overlap. */
record Spells(List<Spell> all) {
  Spells {
    all = all.stream().sorted(Comparator.comparingLong(Spell::fromMs)).toList();
  }

  static Spells parse(String text) {
    return new Spells(
        Splitter.on(',')
            .omitEmptyStrings()
            .splitToStream(text)
            .map(Splitter.on(':')::splitToList)
            .map(
                words ->
                    new Spell(
                        Impairment.valueOf(words.get(0)),
                        Long.parseLong(words.get(1)),
                        Long.parseLong(words.get(2))))
            .toList());
  }

  String text() {
    return all.stream()
        .map(spell -> spell.how() + ":" + spell.fromMs() + ":" + spell.untilMs())
        .collect(Collectors.joining(","));
  }

  boolean is(Impairment how, long atMs) {
    for (Spell spell : all) {
      if (spell.how() == how && spell.fromMs() <= atMs && atMs < spell.untilMs()) {
        return true;
      }
    }
    return false;
  }

  /** A clock that stands still while the machine is frozen. */
  long awakeMs(long atMs) {
    long pausedMs = 0;
    long countedUntilMs = 0;
    for (Spell spell : all) {
      long untilMs = Math.min(atMs, spell.untilMs());
      if (spell.how() == Impairment.PAUSED && untilMs > countedUntilMs) {
        pausedMs += Math.max(0, untilMs - Math.max(countedUntilMs, spell.fromMs()));
        countedUntilMs = untilMs;
      }
    }
    return atMs - pausedMs;
  }
}
