package squall.server.lease;

import static org.assertj.core.api.Assertions.assertThat;
import static squall.server.jobs.Desk.assertRefused;

import io.grpc.stub.StreamObserver;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import squall.api.Ability;
import squall.api.ExecRequest;
import squall.api.Limits;
import squall.api.Offer;
import squall.api.Question;
import squall.api.Role;
import squall.api.ServerMessage;
import squall.api.Tail;
import squall.api.Token;
import squall.api.Visit;
import squall.api.WorkerMessage;
import squall.api.WriteVisitRequest;
import squall.platform.Loop;
import squall.server.TestCluster;
import squall.server.ToyMachine;
import squall.server.jobs.Desk;
import squall.server.jobs.JobsService;

/** A visit goes only to the worker that holds the job, whoever else has taken its name. */
class VisitedWorkersTest {
  private final Desk desk = new Desk(new TestCluster());
  private final String id = desk.submit(Desk.job("sim"));
  private final Namesake holder = new Namesake(0, 1, 7);
  private final ExecRequest exec = ExecRequest.newBuilder().setId(id).addCommand("gdb").build();

  VisitedWorkersTest() {
    desk.cluster.useToken(Token.newBuilder().setName("ana").setRole(Role.ROLE_ADMIN).build());
  }

  @Test
  void aNamesakeHearsNothingOfACommand() {
    List<Namesake> strangers = List.of(new Namesake(0, 2, 8), new Namesake(1, 3, 0));

    desk.call(JobsService::exec, exec);

    assertThat(holder.asked).anyMatch(Question::hasExec);
    strangers.forEach(stranger -> assertThat(stranger.asked).isEmpty());
  }

  @Test
  void norOfItsInputThoughItKnowsTheHoldersInstance() {
    Visit visit = desk.call(JobsService::exec, exec);
    var write = WriteVisitRequest.newBuilder().setVisit(visit.getVisit()).build();
    desk.call(JobsService::writeVisit, write);
    Namesake stranger = new Namesake(0, 1, 8);

    assertRefused(503, () -> desk.call(JobsService::writeVisit, write));

    assertThat(stranger.asked).isEmpty();
  }

  /** It takes a job if one waits, and agrees to whatever it is asked. */
  private final class Namesake implements StreamObserver<ServerMessage> {
    final List<Question> asked = new ArrayList<>();
    private final StreamObserver<WorkerMessage> stream;

    Namesake(int server, long instance, int secret) {
      var hello = ToyMachine.hello("w", 1).setProtocol(Limits.WORK_PROTOCOL).setInstance(instance);
      hello.addAbilities(Ability.ABILITY_UPLOADS_WITH_SECRET);
      stream = desk.cluster.front(server).leases().work(this);
      stream.onNext(
          WorkerMessage.newBuilder()
              .setHello(hello)
              .setSecret(secret)
              .setOffer(Offer.newBuilder().setSlots(1))
              .build());
      renewAlways(desk.cluster.world().newLoop("w-" + secret));
      desk.cluster.advance(1_000);
    }

    private void renewAlways(Loop loop) {
      WorkerMessage.Builder message = WorkerMessage.newBuilder();
      var _ = message.getRenewalBuilder();
      stream.onNext(message.build());
      loop.schedule(1_000, () -> renewAlways(loop));
    }

    @Override
    public void onNext(ServerMessage message) {
      for (Tail tail : message.getTailsList()) {
        asked.add(tail.getQuestion());
        WorkerMessage.Builder reply = WorkerMessage.newBuilder();
        var _ = reply.addTailsBuilder().setId(tail.getId()).getAnswerBuilder();
        stream.onNext(reply.build());
      }
    }

    @Override
    public void onError(Throwable failure) {}

    @Override
    public void onCompleted() {}
  }
}
