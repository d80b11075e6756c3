package squall.server.jobs.follow;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import squall.core.proto.JournalRun;
import squall.core.proto.PlacedRun;
import squall.core.proto.QueryReply;

class RecentRunsTest {
  private final SplittableRandom random = new SplittableRandom(1);
  private final RecentRuns recent = new RecentRuns(0, 0, 0);
  private final List<PlacedRun> all = new ArrayList<>();

  @Test
  void itGivesAllOfATopicsRunsAfterAPlaceOrSaysThatItCannot() {
    int known = 0;
    int unknown = 0;
    for (int step = 0; step < 3_000; step++) {
      add();
      PlacedRun some = all.get(random.nextInt(all.size()));
      Topic topic = Topic.of(some).get(random.nextInt(3));
      Place place = Place.decode("", 1).getFirst();
      place.position = Math.max(0, recent.end() - random.nextInt(2_000));

      RecentRuns.Runs runs = recent.after(topic, place);

      if (runs == null) {
        assertThat(recent.couldHold(recent.end() - place.position)).isFalse();
        unknown++;
        continue;
      }
      List<PlacedRun> expected =
          all.stream()
              .filter(run -> run.getPosition() + run.getJobs() > place.position)
              .filter(run -> Topic.of(run).contains(topic))
              .map(run -> run.toBuilder().clearQueue().build())
              .toList();
      assertThat(runs.list()).isEqualTo(expected);
      assertThat(runs.jobs()).isEqualTo(expected.stream().mapToLong(PlacedRun::getJobs).sum());
      known++;
    }
    assertThat(known).isPositive();
    assertThat(unknown).isPositive();
  }

  private void add() {
    int batch = 1 + random.nextInt(40);
    JournalRun.Builder run = JournalRun.newBuilder().setBatch(batch).setEndedAt(random.nextInt(2));
    random.ints(1 + random.nextInt(5), 0, 1_000).forEach(run::addIndexes);
    all.add(
        PlacedRun.newBuilder()
            .setPosition(recent.end())
            .setJobs(run.getIndexesCount())
            .setRun(run)
            .setQueue("queue" + batch % 7)
            .build());
    long end = recent.end() + run.getIndexesCount();
    recent.add(QueryReply.newBuilder().addRuns(all.getLast()).setPosition(end).build());
  }
}
