package squall.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.StatusRuntimeException;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelFactory;
import io.netty.channel.DefaultEventLoop;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import squall.api.Frames;
import squall.api.JobRequest;
import squall.api.JobsGrpc;

final class FrameChannelTest {
  @Test
  @Timeout(30)
  void onlyAWorkersFirstHelloSaysThatItHoldsNoLease() throws IOException {
    try (ServerSocket server = new ServerSocket(0, 10, InetAddress.getLoopbackAddress())) {
      ServerUrl url = new ServerUrl(true, "127.0.0.1", server.getLocalPort());
      try (Channels channels = new Channels(ConnectionSettings.of(url.toString(), "t"), 1);
          FrameChannel holder = channels.openForWorker(url, true);
          FrameChannel newcomer = channels.openForWorker(url, false)) {
        assertThat(hello(holder, server)).doesNotContain(Frames.NEW_WORKER_PROTOCOL);
        assertThat(hello(newcomer, server)).contains(Frames.NEW_WORKER_PROTOCOL);
        assertThat(hello(newcomer, server))
            .contains(Frames.WORKER_PROTOCOL)
            .doesNotContain(Frames.NEW_WORKER_PROTOCOL);
      }
    }
  }

  /** Makes a call, which fails once its connection's first record has been read. */
  private static String hello(FrameChannel channel, ServerSocket server) throws IOException {
    var call = JobsGrpc.newFutureStub(channel).getJob(JobRequest.getDefaultInstance());
    byte[] record;
    try (Socket socket = server.accept()) {
      DataInputStream in = new DataInputStream(socket.getInputStream());
      in.skipNBytes(3);
      record = in.readNBytes(in.readUnsignedShort());
    }
    assertThatThrownBy(call::get).hasMessageContaining("UNAVAILABLE");
    return new String(record, StandardCharsets.ISO_8859_1);
  }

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
