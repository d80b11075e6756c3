package squall.server.lease;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.zip.Deflater;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import squall.api.CompleteRequest;
import squall.api.FollowRequest;
import squall.api.Job;
import squall.api.JobRequest;
import squall.api.JobSpec;
import squall.api.JobState;
import squall.api.Lease;
import squall.api.LeaseRequest;
import squall.api.Limits;
import squall.api.Outputs;
import squall.api.SubmitRequest;
import squall.server.TestCluster;
import squall.server.jobs.JobsService;

/** An output that its worker compressed reads as if it had been sent plain. */
final class DeflatedOutputTest {
  private static final String LONGEST = "é".repeat(Limits.OUTPUT_BYTES / 2 - 2) + "end\n";

  private final TestCluster cluster = new TestCluster(1, 1, 1, TestCluster.DEFAULTS);
  private final LeasesService service = cluster.front(0).leases();
  private final CompleteRequest.Builder result = CompleteRequest.newBuilder();

  @BeforeEach
  void lease() {
    JobSpec.Builder job = JobSpec.newBuilder().addCommand("test").setRetries(1);
    cluster.call(cluster.front(0).jobs()::submit, SubmitRequest.newBuilder().addJobs(job).build());
    LeaseRequest room =
        LeaseRequest.newBuilder().setWorker("w").setSlots(1).setWaitMs(1_000).build();
    Lease lease = cluster.call(service::acquire, room).getLeases(0);
    result.setId(lease.getJobId()).setEpoch(lease.getEpoch());
  }

  @Test
  void theLongestOutputReadsWhole() {
    Outputs.put(result, LONGEST);
    cluster.call(service::complete, result.build());

    assertThat(result.build().getSerializedSize()).isLessThan(1_000);
    assertThat(job().getResult().getOutput()).isEqualTo(LONGEST);
  }

  @Test
  void itStaysCompressedOnlyForCallersWhoAskForThat() {
    Outputs.put(result, LONGEST);
    cluster.call(service::complete, result.build());
    JobsService jobs = cluster.front(0).jobs();
    var read = JobRequest.newBuilder().setId(result.getId()).setAcceptsDeflated(true).build();
    var follow = FollowRequest.newBuilder().setAcceptsDeflated(true).build();

    Job got = cluster.call(cluster.<JobRequest, Job>onCallersLoop(0, jobs::getJob), read);
    Job followed = cluster.call(jobs::follow, follow).getJobs(0);

    assertThat(got.getSerializedSize()).isLessThan(1_000);
    assertThat(followed).isEqualTo(got);
    assertThat(Outputs.expanded(got)).isEqualTo(job());
    assertThat(cluster.call(jobs::follow, FollowRequest.getDefaultInstance()).getJobsList())
        .containsExactly(job());
  }

  @Test
  void anAttemptThatIsTriedAgainKeepsItsEndAsText() {
    Outputs.put(result.setExitCode(1), LONGEST);
    cluster.call(service::complete, result.build());

    assertThat(job().getAttempts(0).getDetail()).endsWith("ééend\n");
  }

  @Test
  void whatIsBrokenOrExpandsPastTheLimitIsRefused() {
    ByteString whole = deflate(LONGEST.getBytes(UTF_8));
    for (ByteString bad :
        List.of(
            deflate(new byte[Limits.OUTPUT_BYTES + 1]),
            deflate(new byte[10 << 20]),
            deflate(new byte[] {(byte) 0xff}),
            whole.substring(0, whole.size() / 2),
            ByteString.copyFromUtf8("not compressed"))) {
      CompleteRequest request = result.setDeflatedOutput(bad).build();
      assertThatThrownBy(() -> cluster.call(service::complete, request))
          .hasMessageContaining("must be raw DEFLATE");
    }
    CompleteRequest both = result.setDeflatedOutput(whole).setOutput("plain").build();
    assertThatThrownBy(() -> cluster.call(service::complete, both))
        .hasMessageContaining("with no `output`");
    assertThat(job().getState()).isEqualTo(JobState.JOB_STATE_RUNNING);
  }

  private Job job() {
    JobRequest request = JobRequest.newBuilder().setId(result.getId()).build();
    return cluster.call(cluster.front(0).jobs()::getJob, request);
  }

  private static ByteString deflate(byte[] plain) {
    try (Deflater deflater = new Deflater(Deflater.DEFAULT_COMPRESSION, true)) {
      deflater.setInput(plain);
      deflater.finish();
      byte[] buffer = new byte[Limits.OUTPUT_BYTES];
      return ByteString.copyFrom(buffer, 0, deflater.deflate(buffer));
    }
  }
}
