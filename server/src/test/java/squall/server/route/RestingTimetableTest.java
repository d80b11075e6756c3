package squall.server.route;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import squall.platform.Loop;
import squall.platform.sim.World;
import squall.server.call.SocketLoop;

class RestingTimetableTest {
  private final World world = new World(1);
  private final Loop loop = world.newLoop("callers");
  private final Linger beat = new Linger(loop, 12, 1);
  private final List<Long> rests = new ArrayList<>();
  private final Timetable timetable = new RestingTimetable(new SocketLoop(loop, rests::add), beat);

  private void depart(int shipments) {
    loop.execute(
        () -> {
          for (int i = 0; i < shipments; i++) {
            timetable.at(beat.next(loop.nowMs()), () -> {});
          }
        });
    world.runFor(100);
  }

  @Test
  void aLoneCallerNeverFindsTheLoopAsleep() {
    depart(1);

    assertThat(rests).isEmpty();
  }

  @Test
  void aBusyLoopSleepsOnlyUntilABeatFindsItIdle() {
    depart(4);

    assertThat(rests).hasSize(1);
  }

  @Test
  void aCallThatIsReadLateInItsBeatStillLeavesOnIt() {
    List<Long> arrivals = new ArrayList<>();
    loop.execute(
        () -> {
          long beatMs = beat.next(loop.nowMs() + 1);
          timetable.at(beatMs, () -> {});
          arrivals.add(timetable.arrivalMs(beatMs + 3) - beatMs);
        });
    world.runFor(100);

    assertThat(arrivals).containsExactly(0L);
  }
}
