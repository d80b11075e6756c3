package squall.cli.training;

import com.google.protobuf.Message;
import io.grpc.MethodDescriptor;
import io.grpc.ServerServiceDefinition;
import io.grpc.ServiceDescriptor;
import io.grpc.stub.ServerCalls;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;
import squall.api.AdminGrpc;
import squall.api.Attempt;
import squall.api.Counts;
import squall.api.FailureGroup;
import squall.api.FailuresReply;
import squall.api.Fleet;
import squall.api.FleetsGrpc;
import squall.api.Job;
import squall.api.JobSpec;
import squall.api.JobState;
import squall.api.JobsGrpc;
import squall.api.ListJobsReply;
import squall.api.ListQueuesReply;
import squall.api.ListSweepsReply;
import squall.api.LogsReply;
import squall.api.Machine;
import squall.api.Outcome;
import squall.api.Queue;
import squall.api.Result;
import squall.api.SubmitReply;
import squall.api.SubmitSweepReply;
import squall.api.Sweep;
import squall.server.host.http.LoopbackServer;
import squall.server.host.security.Authority;
import squall.server.host.security.TlsFiles;

/** Gives every call one fixed answer, so that commands can be run through without a cluster. */
final class StandIn {
  private static final JobSpec SPEC =
      JobSpec.newBuilder().addCommand("true").putEnv("A", "b").setMemoryMib(1).build();

  private static final Job JOB =
      Job.newBuilder()
          .setId("s1:1")
          .setIndex(1)
          .setState(JobState.JOB_STATE_FAILED)
          .setSpec(SPEC)
          .putParams("a", "b")
          .addAttempts(Attempt.newBuilder().setOutcome(Outcome.OUTCOME_FAILED))
          .setResult(Result.newBuilder().setExitCode(1).setOutput("\033[1mfailed\n"))
          .build();

  private static final Sweep SWEEP =
      Sweep.newBuilder().setId("s1").setTotal(1).setFailed(1).setJob(SPEC).build();

  private static final List<Message> ANSWERS =
      List.of(
          JOB,
          SWEEP,
          Counts.newBuilder().setTotal(1).setFailed(1).build(),
          SubmitReply.newBuilder().addIds("j1").build(),
          SubmitSweepReply.newBuilder().setId("s1").build(),
          ListJobsReply.newBuilder().addJobs(JOB).build(),
          ListSweepsReply.newBuilder().addSweeps(SWEEP).build(),
          LogsReply.newBuilder().setOutput("failed\n").build(),
          FailuresReply.newBuilder().setFailed(1).addGroups(FailureGroup.newBuilder()).build(),
          ListQueuesReply.newBuilder().addQueues(Queue.newBuilder()).build(),
          Fleet.newBuilder().addMachines(Machine.newBuilder()).build());

  private StandIn() {}

  /** Prints a plain URL, one with TLS and a token, and serves until its input is closed. */
  static void main(String[] args) throws IOException {
    Authority authority = Authority.create("training", List.of());
    Authority.Issued issued = authority.issue("server", List.of("127.0.0.1"));
    IO.println(serve(null).url());
    IO.println(serve(new TlsFiles(issued.chain(), issued.key(), Instant.MAX)).url());
    IO.println("t." + authority.pin());
    System.in.transferTo(OutputStream.nullOutputStream());
    System.exit(0);
  }

  private static LoopbackServer serve(@Nullable TlsFiles tls) throws IOException {
    return new LoopbackServer(
        tls,
        Runnable::run,
        List.of(
            service(JobsGrpc.getServiceDescriptor()),
            service(FleetsGrpc.getServiceDescriptor()),
            service(AdminGrpc.getServiceDescriptor()),
            new OneLease().bindService()));
  }

  private static ServerServiceDefinition service(ServiceDescriptor descriptor) {
    var service = ServerServiceDefinition.builder(descriptor);
    descriptor.getMethods().forEach(method -> add(service, method));
    return service.build();
  }

  private static <Q, R> void add(
      ServerServiceDefinition.Builder service, MethodDescriptor<Q, R> method) {
    var replies = (MethodDescriptor.PrototypeMarshaller<R>) method.getResponseMarshaller();
    Class<R> type = replies.getMessageClass();
    R answer =
        ANSWERS.stream()
            .filter(type::isInstance)
            .map(type::cast)
            .findFirst()
            .orElseGet(replies::getMessagePrototype);
    service.addMethod(
        method,
        ServerCalls.asyncUnaryCall(
            (_, reply) -> {
              reply.onNext(answer);
              reply.onCompleted();
            }));
  }
}
