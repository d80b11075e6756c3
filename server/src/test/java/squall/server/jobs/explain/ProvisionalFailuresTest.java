package squall.server.jobs.explain;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import squall.api.Job;
import squall.core.proto.Place;
import squall.core.proto.Placement;

class ProvisionalFailuresTest {
  @Test
  void aRepeatThatAnyMachineMayRunIsNotSaidToHavePassed() {
    Job.Builder job = Job.newBuilder();
    job.addAttemptsBuilder().setWorker("a").setFailedInDoubt(true);
    Place.Builder place = Place.newBuilder();
    place.getLaneBuilder().getShapeBuilder().setPlacement(Placement.getDefaultInstance());

    assertThat(ProvisionalFailures.whileQueued(job.build(), place.build()))
        .contains("that stands")
        .doesNotContain("passed");
  }
}
