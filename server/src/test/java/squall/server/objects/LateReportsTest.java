package squall.server.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.server.jobs.Desk.assertRefused;
import static squall.server.jobs.Desk.job;
import static squall.server.objects.Depot.by;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import squall.api.Lease;
import squall.api.NewObject;
import squall.api.ObjectRef;
import squall.api.Outcome;
import squall.api.Stored;
import squall.server.jobs.Desk;

class LateReportsTest {
  private static final String OTHER = "s3://other";

  private final Depot depot = new Depot();
  private final Desk desk = depot.desk;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aPassWhoseFilesHaveGoneRunsAgain(boolean samePath) throws IOException {
    String id = desk.submit(job("build").addOutputs("out"));
    Lease lease = depot.lease();
    Stored.Builder stored = upload(lease);

    loseStore(samePath);
    assertRefused(409, () -> depot.complete(lease, 0, stored));

    Lease next = depot.lease();
    assertThat(next.hasProvisional()).isFalse();
    depot.complete(next, 0, upload(next));
    assertThat(depot.read(desk.get(id).getResult().getFiles(0).getObject())).isEqualTo("built");
  }

  @Test
  void oneThatMayNotRunAgainIsInterrupted() throws IOException {
    desk.submit(job("build").addOutputs("out").setAtMostOnce(true));
    Lease lease = depot.lease();
    Stored.Builder stored = upload(lease);

    loseStore(true);
    assertRefused(409, () -> depot.complete(lease, 0, stored));

    assertThat(depot.lease().getProvisional().getOutcome()).isEqualTo(Outcome.OUTCOME_INTERRUPTED);
  }

  @Test
  void aFailureStandsWithoutThem() throws IOException {
    String id = desk.submit(job("build").addOutputs("out"));
    Lease lease = depot.lease();
    Stored.Builder stored = upload(lease);

    loseStore(false);
    depot.complete(lease, 1, stored);

    assertThat(desk.get(id).getResult().getLacksFiles()).isTrue();
    assertThat(desk.get(id).getResult().getFilesList()).isEmpty();
  }

  @Test
  void aCheckpointThatHasGoneIsRefused() throws IOException {
    desk.submit(job("build"));
    Lease lease = depot.lease();
    ObjectRef lost = uploadCheckpoint(lease);

    loseStore(true);

    assertRefused(400, () -> depot.save(lease, 1, lost)).contains("given up");
    depot.save(lease, 1, uploadCheckpoint(lease));
  }

  @Test
  void whatWentToAStoreThatIsStillReadCounts() {
    desk.submit(job("first").addOutputs("out"));
    Lease first = depot.lease();
    Stored.Builder inOld = upload(first);
    depot.moveTo(OTHER);
    depot.complete(first, 0, inOld);

    desk.submit(job("second").addOutputs("out"));
    Lease second = depot.lease();
    Stored.Builder inNew = upload(second);
    depot.setOnlyStore(OTHER);
    depot.complete(second, 0, inNew);

    assertThat(depot.leaseAll()).isEmpty();
    assertThat(inNew.getGeneration()).isNotEqualTo(inOld.getGeneration());
  }

  @Test
  void whatWentToAStoreThatIsKeptCounts() {
    String id = desk.submit(job("build").addOutputs("out"));
    Lease lease = depot.lease();
    Stored.Builder stored = upload(lease);

    depot.setOnlyStore(OTHER);
    depot.complete(lease, 0, stored);

    assertThat(depot.read(desk.get(id).getResult().getFiles(0).getObject())).isEqualTo("built");
  }

  private void loseStore(boolean samePath) throws IOException {
    for (String name : depot.bucket.names()) {
      depot.bucket.delete(List.of(depot.bucket.stat(name)));
    }
    if (samePath) {
      depot.setStore(Depot.URL);
    } else {
      depot.moveTo(OTHER);
      depot.setOnlyStore(OTHER, Depot.URL);
    }
  }

  private Stored.Builder upload(Lease lease) {
    return Stored.newBuilder()
        .setFiles(depot.files(by(lease), "built"))
        .setGeneration(generation(lease));
  }

  private ObjectRef uploadCheckpoint(Lease lease) {
    return depot.uploadCheckpoint(lease, 1).toBuilder().setGeneration(generation(lease)).build();
  }

  private int generation(Lease lease) {
    return depot.ask(by(lease), NewObject.newBuilder().setLabel("a")).getGeneration();
  }
}
