package squall.rig.bench;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import squall.api.Counts;
import squall.api.GetJobsRequest;
import squall.api.Job;
import squall.api.JobState;
import squall.api.JobsGrpc;
import squall.api.Selector;
import squall.client.SquallClient;
import squall.client.SquallException;

/** Reads every job back from the servers, and notes in the ledger each one that is not as sent. */
record Audit(Contents contents, Ledger ledger, List<SquallClient> clients) {
  private static final int SUBMISSIONS_IN_READ = 16;

  /** Returns the servers' own counts. */
  Counts run() {
    try (ExecutorService readers = Executors.newFixedThreadPool(2 * clients.size())) {
      int turn = 0;
      for (var some : Lists.partition(List.copyOf(ledger.submissions()), SUBMISSIONS_IN_READ)) {
        SquallClient client = clients.get(turn++ % clients.size());
        readers.execute(() -> read(some, client));
      }
    }
    Counts counts =
        clients.getFirst().call(JobsGrpc.getCountMethod(), Selector.getDefaultInstance());
    if (counts.getTotal() != ledger.issued() || counts.getSucceeded() != ledger.issued()) {
      ledger.onError(
          "%d jobs were submitted, but the servers count %d, of which %d succeeded."
              .formatted(ledger.issued(), counts.getTotal(), counts.getSucceeded()));
    }
    return counts;
  }

  private void read(List<Submission> submissions, SquallClient client) {
    List<Expected> expected = new ArrayList<>();
    for (Submission submission : submissions) {
      long serial = submission.firstSerial();
      for (String id : submission.ids()) {
        expected.add(new Expected(id, serial++));
      }
    }
    var request =
        GetJobsRequest.newBuilder()
            .setBrief(true)
            .addAllIds(Lists.transform(expected, Expected::id));
    try {
      compare(expected, client.call(JobsGrpc.getGetJobsMethod(), request.build()).getJobsList());
    } catch (SquallException e) {
      ledger.onError("Jobs could not be read back: " + e.getMessage());
    }
  }

  private void compare(List<Expected> expected, List<Job> found) {
    for (int i = 0; i < expected.size(); i++) {
      if (i >= found.size() || !matches(found.get(i), expected.get(i))) {
        ledger.onError(expected.get(i).id() + " does not have the result that was sent for it.");
      }
    }
  }

  private boolean matches(Job job, Expected expected) {
    return job.getId().equals(expected.id())
        && job.getState() == JobState.JOB_STATE_SUCCEEDED
        && job.getEpoch() == HeldJob.EPOCH
        && job.getResult().getEpoch() == HeldJob.EPOCH
        && job.getResult().getExitCode() == 0
        && job.getResult().getOutputBytes().equals(contents.result(expected.serial()));
  }

  private record Expected(String id, long serial) {}
}
