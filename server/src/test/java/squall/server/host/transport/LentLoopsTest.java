package squall.server.host.transport;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import squall.platform.Loop;
import squall.platform.real.ThreadLoop;
import squall.server.call.SocketLoop;

@Timeout(30)
class LentLoopsTest {
  private final CompletableFuture<Throwable> halted = new CompletableFuture<>();
  @AutoClose private final ThreadLoop host = new ThreadLoop("host", halted::complete);
  private final LentLoops lent = new LentLoops(host);
  private final EventLoopGroup threads =
      new MultiThreadIoEventLoopGroup(1, lent.lend(NioIoHandler.newFactory()));
  private final SocketLoop sockets = requireNonNull(lent.of(threads.next()));
  private final Loop loop = sockets.loop();

  @AfterEach
  void stop() {
    threads.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  @Test
  void noRestHoldsUpATaskOrATimer() throws Exception {
    long hourMs = Duration.ofHours(1).toMillis();
    CompletableFuture.runAsync(() -> sockets.restUntil().accept(loop.nowMs() + hourMs), loop).get();
    for (int i = 0; i < 10_000; i++) {
      CompletableFuture.runAsync(() -> {}, loop).get();
    }
    CompletableFuture<Long> tookMs = new CompletableFuture<>();
    long startMs = loop.nowMs();
    loop.execute(() -> loop.schedule(20, () -> tookMs.complete(loop.nowMs() - startMs)));

    assertThat(tookMs.get()).isGreaterThanOrEqualTo(20);
  }

  @Test
  void aLoopStaysAwakeForACallerWhoseCallsWouldPileUp() {
    SimulatedPort port = new SimulatedPort(100_000);
    port.beatMs = 10;
    ClientConnection caller = port.connect();
    for (int perMs : new int[] {1, 3}) {
      for (int i = 0; i < 20 * perMs; i++) {
        port.call(caller, port.submit, () -> {}, _ -> {});
        if (i % perMs == 0) {
          port.passOneMs();
        }
      }
      assertThat(port.wouldRest()).isEqualTo(perMs == 1);
    }
  }

  @Test
  void aTaskThatThrowsStopsTheServer() throws Exception {
    RuntimeException bug = new IllegalStateException();
    loop.execute(
        () -> {
          throw bug;
        });

    assertThat(halted.get()).hasCause(bug);
  }
}
