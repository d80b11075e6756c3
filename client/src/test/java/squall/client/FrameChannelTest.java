package squall.client;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.StatusRuntimeException;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelFactory;
import io.netty.channel.DefaultEventLoop;
import java.net.InetAddress;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import squall.api.Frames;
import squall.api.JobRequest;
import squall.api.JobsGrpc;

final class FrameChannelTest {
  @Test
  @Timeout(30)
  void withNoDescriptorForASocketEachCallFailsAsUnavailable() {
    ChannelFactory<Channel> none =
        () -> {
          throw new ChannelException("Too many open files");
        };
    var greeting =
        new FrameChannel.Greeting(
            Frames.WORKER_PROTOCOL, "token", new AtomicReference<>(""), PositionKeeper.NONE, null);
    try (DefaultEventLoop loop = new DefaultEventLoop();
        FrameChannel channel =
            new FrameChannel(
                new Bootstrap().channelFactory(none),
                new HostNames(InetAddress::getAllByName),
                loop,
                ServerUrl.parse("http://127.0.0.1:1"),
                greeting)) {
      for (int call = 0; call < 2; call++) {
        assertThatThrownBy(
                () -> JobsGrpc.newBlockingStub(channel).getJob(JobRequest.getDefaultInstance()))
            .isInstanceOf(StatusRuntimeException.class)
            .hasMessageStartingWith("UNAVAILABLE")
            .hasRootCauseMessage("Too many open files");
      }
    }
  }
}
