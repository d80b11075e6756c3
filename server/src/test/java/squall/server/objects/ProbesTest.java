package squall.server.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.server.jobs.Desk.assertRefused;
import static squall.server.jobs.Desk.job;
import static squall.server.objects.Depot.by;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import squall.api.DownloadReply;
import squall.api.DownloadRequest;
import squall.api.Lease;
import squall.api.NewObject;
import squall.api.UploadReply;
import squall.api.UploadRequest;

/** The addresses by which a machine that the store has refused finds out when that is over. */
class ProbesTest {
  private final Depot depot = new Depot();

  @Test
  void aProbeDoesNotMakeAnEmptyBucketLookLikeTheStore() throws IOException {
    Lease lease = lease();
    var check = UploadRequest.newBuilder().setUploader(by(lease)).setCheck(true);
    UploadReply probes = depot.call(ObjectsService::upload, check.build());
    String output = depot.finish(lease, 0);
    for (String name : depot.bucket.names()) {
      depot.bucket.delete(List.of(depot.bucket.stat(name)));
    }

    depot.put(probes.getWriteProbeUrl(), probes.getProbeData().toByteArray());

    assertRefused(503, () -> depot.read(output));
  }

  @Test
  void aMachineThatHasNoLeaseLeftGetsFreshProbesAndNothingElse() {
    Lease lease = lease();
    String output = depot.finish(lease, 0);
    var toWrite = UploadRequest.newBuilder().setUploader(by(lease)).setOnlyProbe(true);
    toWrite.addObjects(NewObject.newBuilder().setLabel("files"));
    var toRead = DownloadRequest.newBuilder().addNames(output).setOnlyProbe(true);
    toRead.setJobId(lease.getJobId()).setEpoch(lease.getEpoch());

    UploadReply write = depot.call(ObjectsService::upload, toWrite.build());
    DownloadReply read = depot.call(ObjectsService::download, toRead.build());

    assertThat(write.getWriteProbeUrl()).isNotEmpty();
    assertThat(write.getDestinationsList()).isEmpty();
    assertThat(read.getProbeUrl()).endsWith("/README");
    assertThat(read.getUrlsList()).isEmpty();
  }

  private Lease lease() {
    depot.desk.submit(job("build").addOutputs("out"));
    return depot.lease();
  }
}
