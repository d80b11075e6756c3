package squall.simulation.client;

import io.grpc.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import squall.api.Ability;
import squall.api.CheckpointRequest;
import squall.api.CompleteRequest;
import squall.api.Done;
import squall.api.Lease;
import squall.api.LeaseRef;
import squall.api.LeaseReply;
import squall.api.LeaseRequest;
import squall.api.NewObject;
import squall.api.ObjectRef;
import squall.api.ReleaseRequest;
import squall.api.RenewReply;
import squall.api.RenewRequest;
import squall.api.ResolveInputReply;
import squall.api.ResolveInputRequest;
import squall.api.Stored;
import squall.api.Uploader;
import squall.core.model.ObjectName;
import squall.simulation.check.Check;
import squall.simulation.check.ObjectRules;
import squall.simulation.cluster.Stage;
import squall.simulation.cluster.Wire;

/**
 * Runs the jobs that require its label, out of the history checker's sight. It saves to the store,
 * is slow to report what it has uploaded, sleeps through leases, and hands jobs back.
 */
public final class FileWorker {
  private static final int LONG_WAIT_MS = 90_000;

  private final Stage stage;
  private final Wire wire;
  private final ObjectRules rules;
  private final Porter porter;
  private final String label;
  private final Consumer<List<String>> onResolved;
  private boolean stopped;

  /** {@code onResolved} is given all the objects of each input that comes from other jobs. */
  public FileWorker(
      Stage stage, Wire wire, ObjectRules rules, String label, Consumer<List<String>> onResolved) {
    this.stage = stage;
    this.wire = wire;
    this.rules = rules;
    this.label = label;
    this.onResolved = onResolved;
    porter = new Porter(stage, wire);
    acquire();
  }

  public void stop() {
    stopped = true;
  }

  private void acquire() {
    LeaseRequest.Builder pull =
        LeaseRequest.newBuilder().setWorker(label).setSlots(8).setWaitMs(3_000);
    LeaseRequest request = pull.putLabels(label, "").addAbilities(Ability.ABILITY_FILES).build();
    wire.<LeaseReply>call(
        (front, caller) -> front.leases().acquire(request, caller),
        reply -> {
          if (reply.isOk()) {
            reply.value().getLeasesList().forEach(lease -> new Attempt(lease).begin());
          }
          if (!stopped) {
            stage.after(500, this::acquire);
          }
        });
  }

  private final class Attempt {
    private final Lease lease;
    private final Uploader uploader;
    private final List<String> resolved = new ArrayList<>();
    private long sequence;
    private boolean renewing = true;

    Attempt(Lease lease) {
      this.lease = lease;
      uploader =
          Uploader.newBuilder().setJobId(lease.getJobId()).setEpoch(lease.getEpoch()).build();
      sequence = lease.getCheckpoint().getSequence();
    }

    void begin() {
      rules.requireWhole();
      stage.repeat(stage.setup().leaseMs() / 6, () -> renewing, this::renew);
      if (lease.getSpec().getInputs(0).getJob().isEmpty()) {
        step();
      } else {
        resolve("");
      }
    }

    private void renew() {
      LeaseRef.Builder ref =
          LeaseRef.newBuilder().setJobId(lease.getJobId()).setEpoch(lease.getEpoch());
      RenewRequest request = RenewRequest.newBuilder().addLeases(ref).build();
      wire.<RenewReply>call((front, caller) -> front.leases().renew(request, caller), _ -> {});
    }

    private void resolve(String cursor) {
      ResolveInputRequest request =
          ResolveInputRequest.newBuilder()
              .setJobId(lease.getJobId())
              .setEpoch(lease.getEpoch())
              .setSource(lease.getSpec().getInputs(0).getJob())
              .setCursor(cursor)
              .build();
      wire.<ResolveInputReply>insist(
          (front, caller) -> front.objects().resolveInput(request, caller),
          reply -> {
            if (!reply.isOk()) {
              boolean stale = reply.code() == Status.Code.FAILED_PRECONDITION;
              stage.trace().require(stale, Check.OBJECTS, "An input got %s", reply);
              end();
              return;
            }
            reply
                .value()
                .getSourcesList()
                .forEach(it -> resolved.addAll(ObjectName.in(it.getFiles())));
            if (reply.value().getCursor().isEmpty()) {
              onResolved.accept(resolved);
              step();
            } else {
              resolve(reply.value().getCursor());
            }
          });
    }

    private void step() {
      renewing = renewing && !stage.oneIn(12);
      if (stage.oneIn(2)) {
        sequence += stage.between(1, 2);
        upload(NewObject.newBuilder().setCheckpoint(sequence), this::save);
      } else {
        upload(
            NewObject.newBuilder().setLabel("files"),
            stage.oneIn(5) ? _ -> release() : this::complete);
      }
    }

    private void upload(NewObject.Builder object, Consumer<ObjectRef> report) {
      int waitMs = stage.oneIn(8) ? stage.between(0, LONG_WAIT_MS) : stage.between(0, 500);
      porter.upload(
          uploader, object, stored -> stage.after(waitMs, () -> report.accept(stored)), this::end);
    }

    private void save(ObjectRef object) {
      CheckpointRequest.Builder save = CheckpointRequest.newBuilder().setId(lease.getJobId());
      var request = save.setEpoch(lease.getEpoch()).setSequence(sequence).setObject(object).build();
      report((front, caller) -> front.leases().saveCheckpoint(request, caller), this::step);
    }

    private void complete(ObjectRef object) {
      CompleteRequest request =
          CompleteRequest.newBuilder()
              .setId(lease.getJobId())
              .setEpoch(lease.getEpoch())
              .setExitCode(stage.oneIn(3) ? 1 : 0)
              .setStored(Stored.newBuilder().setFiles(Porter.asFiles(object)))
              .build();
      report((front, caller) -> front.leases().complete(request, caller), this::end);
    }

    private void release() {
      var request =
          ReleaseRequest.newBuilder().setId(lease.getJobId()).setEpoch(lease.getEpoch()).build();
      report((front, caller) -> front.leases().release(request, caller), this::end);
    }

    private void report(Wire.Call<Done> call, Runnable accepted) {
      wire.insist(
          call,
          reply -> {
            rules.requireWhole();
            if (reply.isOk()) {
              accepted.run();
            } else {
              end();
            }
          });
    }

    private void end() {
      renewing = false;
    }
  }
}
