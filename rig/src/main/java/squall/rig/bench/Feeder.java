package squall.rig.bench;

import java.util.concurrent.Semaphore;
import squall.api.JobSpec;
import squall.api.JobsGrpc;
import squall.api.SubmitRequest;
import squall.client.SquallClient;

/** Keeps one queue's window full, on a thread of its own, until it is interrupted. */
final class Feeder implements Runnable {
  private final String queue;
  private final int batch;
  private final Semaphore window;
  private final SquallClient client;
  private final Contents contents;
  private final Ledger ledger;

  Feeder(String queue, Load load, SquallClient client, Contents contents, Ledger ledger) {
    this.queue = queue;
    this.batch = load.batch();
    this.window = new Semaphore(load.window());
    this.client = client;
    this.contents = contents;
    this.ledger = ledger;
  }

  @Override
  public void run() {
    try {
      while (true) {
        window.acquire(batch);
        submit(ledger.issue(window));
      }
    } catch (InterruptedException _) {
      // The measurement is over.
    }
  }

  private void submit(Submission submission) {
    SubmitRequest.Builder request = SubmitRequest.newBuilder();
    for (int i = 0; i < batch; i++) {
      request.addJobs(
          JobSpec.newBuilder()
              .setQueue(queue)
              .addCommandBytes(contents.command(submission.firstSerial() + i)));
    }
    long sentNanos = System.nanoTime();
    var _ =
        client
            .callAsync(JobsGrpc.getSubmitMethod(), request.build())
            .whenComplete(
                (reply, failure) -> {
                  if (failure == null) {
                    ledger.onSubmitted(submission, reply.getIdsList(), sentNanos);
                  } else {
                    ledger.onError("A submission failed: " + failure.getMessage());
                  }
                });
  }
}
