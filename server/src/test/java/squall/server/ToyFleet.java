package squall.server;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import squall.api.GetSweepRequest;
import squall.api.Hello;
import squall.api.Job;
import squall.api.JobRequest;
import squall.api.JobSpec;
import squall.api.Lease;
import squall.api.SubmitRequest;
import squall.api.SubmitSweepRequest;
import squall.api.Sweep;

/** A test cluster with toy machines, dealt over its servers in turn. */
public final class ToyFleet {
  public final TestCluster cluster = new TestCluster(1, 3, 6, TestCluster.DEFAULTS);
  public final List<ToyMachine> machines = new ArrayList<>();

  public static JobSpec.Builder job(String queue, long runMs) {
    return JobSpec.newBuilder().setQueue(queue).addCommand("sleep").addCommand("" + runMs);
  }

  public ToyMachine add(Hello.Builder hello) {
    machines.add(new ToyMachine(cluster, machines.size(), hello));
    return machines.getLast();
  }

  public void add(int count, int slots) {
    for (int i = 0; i < count; i++) {
      add(ToyMachine.hello("m" + machines.size(), slots));
    }
    cluster.advance(100);
  }

  /** One submission, which lives in one partition. */
  public List<String> submit(JobSpec.Builder job, int count) {
    return submit(Collections.nCopies(count, job.build()));
  }

  public List<String> submit(List<JobSpec> jobs) {
    SubmitRequest request = SubmitRequest.newBuilder().addAllJobs(jobs).build();
    return cluster.call(cluster.front(0).jobs()::submit, request).getIdsList();
  }

  public String sweep(JobSpec.Builder job, int count) {
    var request = SubmitSweepRequest.newBuilder().setJob(job).setIndexes("1-" + count).build();
    return cluster.call(cluster.front(1).jobs()::submitSweep, request).getId();
  }

  public Job job(String id) {
    return cluster.call(cluster.front(2).jobs()::getJob, JobRequest.newBuilder().setId(id).build());
  }

  public Sweep status(String sweep) {
    var request = GetSweepRequest.newBuilder().setId(sweep).build();
    return cluster.call(cluster.front(2).jobs()::getSweep, request);
  }

  public Stream<Lease> running() {
    return machines.stream().flatMap(machine -> machine.running.stream());
  }

  public long running(String queue) {
    return running().filter(lease -> lease.getSpec().getQueue().equals(queue)).count();
  }
}
