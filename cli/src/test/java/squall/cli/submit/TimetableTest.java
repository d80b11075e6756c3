package squall.cli.submit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Random;
import org.junit.jupiter.api.Test;

class TimetableTest {
  private static long finishMs(List<Long> runsMs, long places) {
    PriorityQueue<Long> free = new PriorityQueue<>();
    long last = 0;
    for (long runMs : runsMs.stream().sorted(Comparator.reverseOrder()).toList()) {
      long endMs = (free.size() < places ? 0 : free.remove()) + runMs;
      free.add(endMs);
      last = Math.max(last, endMs);
    }
    return last;
  }

  @Test
  void itsMachinesEndTheJobsInTimeOneByOneAndNoFewerDo() {
    Random random = new Random(1);
    for (int round = 0; round < 300; round++) {
      int room = 1 + random.nextInt(7);
      List<Long> runsMs = random.longs(1 + random.nextInt(200), 1, 30).boxed().toList();
      long withinMs = 30L + random.nextInt(100);
      Timetable timetable = new Timetable(Long.MAX_VALUE);
      runsMs.forEach(ms -> timetable.add(ms, room, 1));

      Timetable.Course course = timetable.within(withinMs).orElseThrow();

      assertThat(course.finishMs())
          .isEqualTo(finishMs(runsMs, course.machines() * room))
          .isLessThanOrEqualTo(withinMs);
      if (course.machines() > 1) {
        assertThat(finishMs(runsMs, (course.machines() - 1) * room)).isGreaterThan(withinMs);
      }
      double workMs = runsMs.stream().mapToDouble(ms -> (double) ms).sum() / room;
      assertThat(course.machineMs())
          .isBetween(workMs - 1e-6, (double) course.machines() * course.finishMs());
    }
  }

  @Test
  void noMachinesMakeUpForACap() {
    Timetable timetable = new Timetable(2);
    timetable.add(10, 1, 6);

    assertThat(timetable.within(29)).isEmpty();
    assertThat(timetable.within(30)).contains(new Timetable.Course(2, 30, 60));
  }
}
