package squall.server.jobs;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.server.jobs.Desk.array;
import static squall.server.jobs.Desk.assertRefused;
import static squall.server.jobs.Desk.id;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import squall.api.ActRequest;
import squall.api.Exported;
import squall.api.Release;
import squall.api.Verb;

/** A delete that goes by an export takes no rerun or waiver that came after it. */
class DeleteExportedTest {
  private final Desk desk = new Desk();

  @ParameterizedTest
  @CsvSource({"1,200", "2,200", "3,1500", "4,1500"})
  void onlyTheLatestExportDeletes(int seed, int size) {
    Random random = new Random(seed);
    String sweep = desk.submit(array("1-" + size));
    desk.run(index -> index <= 12 ? 1 : 0);
    List<String> members = new ArrayList<>(List.of(sweep));
    Exported.Builder export = Exported.newBuilder().setApiLevel(Release.API_LEVEL);

    for (int step = 1; step <= 10; step++) {
      ActRequest.Builder outdated = delete(sweep, export);
      String member = members.get(random.nextInt(members.size()));
      if (random.nextInt(3) == 0) {
        members.add(desk.rerun(id(member)));
        desk.run(_ -> 1);
        export.addReruns(members.getLast());
      } else {
        export.setWaived(export.getWaived() + desk.waive(id(member + ":" + step), "known"));
      }
      assertRefused(409, () -> desk.act(outdated)).contains(sweep + " was kept");
    }

    assertRefused(409, () -> desk.act(delete(sweep, export.clone().setMayLackRuns(true))));
    assertThat(desk.act(delete(sweep, export))).isEqualTo(size);
  }

  @Test
  void jobsThatWereSubmittedTogetherGoByTheirWaivers() {
    List<String> ids = desk.submit(Desk.jobs(3, "q"));
    desk.run(_ -> 1);
    desk.waive(id(ids.getLast()), "known");
    Exported.Builder export = Exported.newBuilder().setApiLevel(Release.API_LEVEL);

    assertRefused(409, () -> desk.act(delete(ids.getFirst(), export).addAllAlongWith(ids)));
    assertThat(desk.act(delete(ids.getFirst(), export.setWaived(1)).addAllAlongWith(ids)))
        .isEqualTo(3);
  }

  @Test
  void anOlderCommandDeletesNothingByItsOwnExport() {
    String sweep = desk.submit(array("1"));
    desk.run(_ -> 0);

    assertRefused(409, () -> desk.act(delete(sweep, Exported.newBuilder())))
        .contains("older than the servers", "Upgrade the command");
    assertThat(desk.act(delete(sweep, Exported.newBuilder().setApiLevel(Release.API_LEVEL))))
        .isOne();
  }

  private static ActRequest.Builder delete(String id, Exported.Builder export) {
    return ActRequest.newBuilder()
        .setVerb(Verb.VERB_DELETE)
        .setSelector(id(id))
        .setExported(export);
  }
}
