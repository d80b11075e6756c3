package squall.rig.fleet;

import java.util.function.Consumer;
import squall.rig.history.Event;
import squall.rig.part.RunClock;
import squall.rig.scenario.Slowdown;
import squall.worker.Scheduler;

/** What the rig's wrappers around one worker share. They all run on that worker's scheduler. */
record Harness(
    int machine,
    Spells spells,
    Slowdown slowdown,
    RunClock clock,
    Scheduler scheduler,
    Consumer<Event> history) {}
