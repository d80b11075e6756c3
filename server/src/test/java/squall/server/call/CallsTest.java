package squall.server.call;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.stub.ServerCallStreamObserver;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import squall.platform.Loop;
import squall.platform.sim.World;

class CallsTest {
  private final World world = new World(1);
  private final Loop loop = world.newLoop("front");
  private final Leaver caller = new Leaver();
  private final List<String> events = new ArrayList<>();

  private CompletableFuture<String> work() {
    events.add("worked");
    return new CompletableFuture<>();
  }

  @Test
  void aServiceThatListensForItsCallersLeavingHearsOfIt() {
    Calls.answer(
        loop,
        caller,
        () -> {
          caller.setOnCancelHandler(() -> events.add("left"));
          return this::work;
        });
    world.runFor(10);
    caller.onCancel.run();

    assertThat(events).containsExactly("worked", "left");
  }

  @Test
  void nothingIsDoneForACallerThatHasLeft() {
    Calls.answerOnLoop(loop, caller, this::work);
    caller.onCancel.run();
    world.runFor(10);

    assertThat(events).isEmpty();
  }

  private static final class Leaver extends ServerCallStreamObserver<String> {
    Runnable onCancel = () -> {};

    @Override
    public void setOnCancelHandler(Runnable handler) {
      onCancel = handler;
    }

    @Override
    public boolean isCancelled() {
      return false;
    }

    @Override
    public boolean isReady() {
      return true;
    }

    @Override
    public void setCompression(String compression) {}

    @Override
    public void setOnReadyHandler(Runnable handler) {}

    @Override
    public void disableAutoInboundFlowControl() {}

    @Override
    public void request(int count) {}

    @Override
    public void setMessageCompression(boolean enable) {}

    @Override
    public void onNext(String value) {}

    @Override
    public void onError(Throwable failure) {}

    @Override
    public void onCompleted() {}
  }
}
